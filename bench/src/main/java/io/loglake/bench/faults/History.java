package io.loglake.bench.faults;

import com.google.common.hash.Hashing;
import io.loglake.core.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that clients sent and received in one run. Times are monotonic microseconds since its
 * start.
 *
 * @param sends the outcome of each record, by id
 * @param finalRows the table and its rejected records once the run has converged
 * @param finalDeletionIds the rows of the {@link Deleter}'s log table at that time
 */
record History(
    int formatVersion,
    TestRecord.Generator generator,
    List<Send> sends,
    List<Read> reads,
    List<Fault> faults,
    List<Row> finalRows,
    List<Deletion> deletions,
    List<Long> finalDeletionIds) {
  static final int FORMAT_VERSION = 2;

  /**
   * One transaction of the {@link Deleter}. If {@code sqlState} is set, it failed with {@code
   * message} and may have committed.
   */
  record Deletion(
      long deletionId,
      List<Integer> recordIds,
      long startMicros,
      long endMicros,
      @Nullable String sqlState,
      String message) {}

  /**
   * {@code offset} is -1 if Kafka did not report one; the record may then be in the topic or not.
   */
  record Send(int partition, long offset, long completedMicros) {}

  /**
   * One statement.
   *
   * @param snapshotId the pinned id, or the one that a COVERAGE query returned (0 if it returned no
   *     row)
   * @param sqlState null if it succeeded; {@code rows} otherwise holds the error message
   */
  record Read(
      String client,
      Query query,
      long startMicros,
      long endMicros,
      long snapshotId,
      List<String> rows,
      @Nullable String sqlState) {}

  /** {@code endMicros} is when the affected nodes served again. */
  record Fault(FaultKind kind, String description, long startMicros, long endMicros) {}

  /** {@code contentHash} covers all columns of a row, or the payload of a rejected record. */
  record Row(int partition, long offset, long id, boolean isRejected, long contentHash) {
    static Row of(int partition, long offset, TestRecord record) {
      return new Row(
          partition,
          offset,
          record.id(),
          record.isMalformed(),
          hashContent(
              record.isMalformed()
                  ? new String(record.encodeJson(), StandardCharsets.UTF_8)
                  : record.formatRow()));
    }

    static long hashContent(String content) {
      return Hashing.murmur3_128().hashUnencodedChars(content).asLong();
    }
  }

  /** Returns the longest time from a record's scheduled send to its outcome. */
  double computeMaxSendSeconds() {
    return IntStream.range(0, sends.size())
        .mapToDouble(
            id ->
                sends.get(id).completedMicros() / 1e6 - (double) id / generator.recordsPerSecond())
        .max()
        .orElse(0);
  }

  double computeMaxReadSeconds() {
    return reads.stream()
        .mapToDouble(read -> (read.endMicros() - read.startMicros()) / 1e6)
        .max()
        .orElse(0);
  }

  void writeFile(Path path) throws IOException {
    try (var output = new GZIPOutputStream(Files.newOutputStream(path))) {
      Json.MAPPER.writeValue(output, this);
    }
  }
}
