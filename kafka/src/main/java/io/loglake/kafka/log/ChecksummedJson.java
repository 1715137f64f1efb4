package io.loglake.kafka.log;

import com.google.common.hash.Hashing;
import io.loglake.core.DurableFiles;
import io.loglake.core.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files with one non-empty JSON object, whose last field is a checksum of the text before it. A
 * reader that ignores unknown fields, such as Kafka, needs no change.
 */
public final class ChecksummedJson {
  private static final Logger LOG = LoggerFactory.getLogger(ChecksummedJson.class);
  private static final String FIELD_NAME = "\"checksum\"";

  private ChecksummedJson() {}

  /** Replaces {@code file} durably. {@code json} must end with its closing brace. */
  public static void writeFile(Path file, byte[] json) throws IOException {
    String text = appendChecksum(new String(json, StandardCharsets.ISO_8859_1));
    DurableFiles.writeFile(file, text.getBytes(StandardCharsets.ISO_8859_1));
  }

  /** Returns no value if {@code file} is missing or corrupt. */
  static <T> Optional<T> readFile(Path file, Class<T> type) throws IOException {
    Optional<String> json;
    try {
      json = removeChecksum(Files.readString(file, StandardCharsets.ISO_8859_1));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    if (json.isEmpty()) {
      LOG.warn("Ignoring the corrupt file {}", file);
    }
    return json.map(text -> Json.decode(text.getBytes(StandardCharsets.ISO_8859_1), type));
  }

  /** Returns false for a file without a checksum. */
  static boolean hasWrongChecksum(Path file) throws IOException {
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    return text.contains(FIELD_NAME) && removeChecksum(text).isEmpty();
  }

  private static String appendChecksum(String json) {
    return "%s,%s:\"%s\"}"
        .formatted(
            json.substring(0, json.length() - 1),
            FIELD_NAME,
            Hashing.crc32c().hashString(json, StandardCharsets.ISO_8859_1));
  }

  private static Optional<String> removeChecksum(String text) {
    String json = text.substring(0, Math.max(0, text.lastIndexOf("," + FIELD_NAME))) + "}";
    return appendChecksum(json).equals(text) ? Optional.of(json) : Optional.empty();
  }
}
