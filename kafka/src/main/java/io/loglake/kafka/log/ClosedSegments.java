package io.loglake.kafka.log;

import io.loglake.core.DurableFiles;
import io.loglake.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.storage.internals.log.LogFileUtils;

/**
 * The sizes of a log's synced segments before the active one, in a file of its directory. The file
 * is deleted before any intended change of those segments, so at any moment a difference is damage.
 */
public final class ClosedSegments {
  /** Kafka deletes a file with this suffix when it loads the log, before it changes a segment. */
  public static final String FILE_NAME = "closed-segments.v1" + LogFileUtils.DELETED_FILE_SUFFIX;

  /** The byte counts by base offset. */
  private record Content(Map<Long, Long> segmentSizes) {}

  private ClosedSegments() {}

  public static void writeSizes(Path partitionDirectory, Map<Long, Long> sizes) throws IOException {
    ChecksummedJson.writeFile(
        partitionDirectory.resolve(FILE_NAME), Json.encode(new Content(sizes)));
  }

  /** Needs no free space, so that a full disk can be trimmed. */
  public static void deleteSizes(Path partitionDirectory) throws IOException {
    if (Files.deleteIfExists(partitionDirectory.resolve(FILE_NAME))) {
      DurableFiles.forceFile(partitionDirectory);
    }
  }

  static Map<Long, Long> readSizes(Path partitionDirectory) throws IOException {
    return ChecksummedJson.readFile(partitionDirectory.resolve(FILE_NAME), Content.class)
        .map(Content::segmentSizes)
        .orElse(Map.of());
  }
}
