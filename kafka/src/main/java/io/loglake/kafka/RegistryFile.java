package io.loglake.kafka;

import com.google.common.hash.Hashing;
import io.loglake.core.DurableFiles;
import io.loglake.core.Json;
import io.loglake.ingest.KafkaRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copy of the {@link KafkaRegistry}, and its checksum, which earlier versions lack. */
final class RegistryFile {
  private static final Logger LOG = LoggerFactory.getLogger(RegistryFile.class);

  private final Path file;
  private final Path checksumFile;

  RegistryFile(Path dataDirectory) {
    file = dataDirectory.resolve("registry.v1");
    checksumFile = dataDirectory.resolve("registry-checksum.v1");
  }

  /** Returns null if the file is missing or corrupt. */
  @Nullable KafkaRegistry readRegistry() throws IOException {
    if (Files.notExists(file)) {
      return null;
    }
    byte[] content = Files.readAllBytes(file);
    if (Files.exists(checksumFile) && !hasContent(checksumFile, computeChecksum(content))) {
      LOG.warn("Ignoring {}, because its checksum does not match", file);
      return null;
    }
    try {
      return Json.decode(content, KafkaRegistry.class);
    } catch (RuntimeException exception) {
      LOG.warn("Ignoring the malformed file {}: {}", file, exception.toString());
      return null;
    }
  }

  /** Writes only what differs. A crash leaves a readable file. */
  void storeRegistry(KafkaRegistry registry) throws IOException {
    byte[] content = Json.encode(registry);
    if (!hasContent(file, content)) {
      Files.deleteIfExists(checksumFile);
      DurableFiles.writeFile(file, content);
    }
    if (!hasContent(checksumFile, computeChecksum(content))) {
      DurableFiles.writeFile(checksumFile, computeChecksum(content));
    }
  }

  private static boolean hasContent(Path path, byte[] content) throws IOException {
    return Files.exists(path) && Arrays.equals(Files.readAllBytes(path), content);
  }

  private static byte[] computeChecksum(byte[] content) {
    return Hashing.crc32c().hashBytes(content).asBytes();
  }
}
