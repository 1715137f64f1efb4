package io.loglake.cache;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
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
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  /**
   * Kernels read blocks without bounds checks, so the checksum also covers the code that lays them
   * out: a build that changes it starts cold.
   */
  private static final List<String> LAYOUT_CLASSES =
      List.of(
          "ClusterColumns",
          "KeyRows",
          "RowCursor",
          "RowOrder",
          "SegmentBuilder",
          "block/Block",
          "column/CodeColumnEncoder",
          "column/ColumnCodec",
          "column/FixedColumn",
          "column/NumberColumnEncoder",
          "column/PackedCodes",
          "column/PackedIntegers",
          "column/RowExtents",
          "column/RowMapping",
          "column/Runs",
          "column/Runs$Builder",
          "column/TimeColumn",
          "column/TimeColumn$Builder",
          "column/VariableColumn");

  private final Path path;

  private record Content(List<TableManifest> tables) {}

  ManifestFile(Path path) {
    this.path = path;
  }

  List<TableManifest> readTables() {
    try {
      ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(path));
      if (file.remaining() >= HEADER_BYTES && file.getInt() == VERSION) {
        byte[] json = Arrays.copyOfRange(file.array(), HEADER_BYTES, file.limit());
        if (file.getLong() == computeChecksum(json)) {
          return Json.decode(json, Content.class).tables;
        }
      }
      LOGGER.info("Discarding a disk cache that is corrupt or from another build: path={}", path);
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
              .putInt(VERSION)
              .putLong(computeChecksum(json))
              .put(json)
              .array());
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      LOGGER.warn("Cannot write the cache manifest: path={}, cause={}", path, exception.toString());
    }
  }

  private static long computeChecksum(byte[] json) throws IOException {
    Hasher hasher = Hashing.murmur3_128().newHasher().putBytes(json);
    for (String name : LAYOUT_CLASSES) {
      hasher.putBytes(
          Resources.toByteArray(Resources.getResource(ManifestFile.class, name + ".class")));
    }
    return hasher.hash().asLong();
  }
}
