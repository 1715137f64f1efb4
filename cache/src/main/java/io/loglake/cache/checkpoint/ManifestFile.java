package io.loglake.cache.checkpoint;

import com.google.common.hash.Hashing;
import io.loglake.core.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index of the disk tier: a version, a checksum, and the {@link TableManifest}s as JSON. It is
 * replaced atomically, and each block in it has its own checksum, so neither a crash nor an old
 * disk gives wrong rows. A file that cannot be used costs only a cold cache.
 */
final class ManifestFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManifestFile.class);

  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  /**
   * Increment it with every change to the bytes of a structure or column block, or to the row
   * order. Kernels read blocks without bounds checks, so a tier of another version is discarded.
   */
  private static final int LAYOUT_VERSION = 7;

  private final Path path;
  private final long maxReadBytes;

  private record Content(List<TableManifest> tables) {}

  ManifestFile(Path path, long maxReadBytes) {
    this.path = path;
    this.maxReadBytes = maxReadBytes;
  }

  List<TableManifest> readTables() {
    try {
      if (Files.size(path) > maxReadBytes) {
        LOGGER.warn(
            "Discarding a disk cache whose manifest is too large for the heap: path={}, maxBytes={}",
            path,
            maxReadBytes);
        Files.delete(path);
        return List.of();
      }
      ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(path));
      if (file.remaining() >= HEADER_BYTES && file.getInt() == LAYOUT_VERSION) {
        byte[] json = Arrays.copyOfRange(file.array(), HEADER_BYTES, file.limit());
        if (file.getLong() == computeChecksum(json)) {
          return Json.decode(json, Content.class).tables;
        }
      }
      LOGGER.info("Discarding a disk cache that is corrupt or of another layout: path={}", path);
    } catch (NoSuchFileException exception) {
      LOGGER.debug("No disk cache: path={}", path);
    } catch (IOException | RuntimeException exception) {
      LOGGER.warn("Cannot read the cache manifest: path={}, cause={}", path, exception.toString());
    }
    return List.of();
  }

  synchronized void writeTables(List<TableManifest> tables) {
    byte[] json = Json.encode(new Content(tables));
    Path temporary = path.resolveSibling(path.getFileName() + ".tmp");
    try {
      Files.write(
          temporary,
          ByteBuffer.allocate(HEADER_BYTES + json.length)
              .putInt(LAYOUT_VERSION)
              .putLong(computeChecksum(json))
              .put(json)
              .array());
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      LOGGER.warn("Cannot write the cache manifest: path={}, cause={}", path, exception.toString());
    }
  }

  private static long computeChecksum(byte[] json) {
    return Hashing.murmur3_128().hashBytes(json).asLong();
  }
}
