package io.loglake.kafka.log;

import io.loglake.core.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The epochs of the latest control batches of a metadata log, which their checksums omit. Each
 * epoch begins with such a batch. An entry identifies its batch by the checksum, so it says nothing
 * about a log that lacks the batch after a crash, a truncation or a rollback.
 */
public final class LeaderChanges {
  static final String FILE_NAME = "leader-changes.v1";

  private static final int MAX_ENTRY_COUNT = 100;

  private final Path file;
  private List<Entry> entries;

  private record Entry(long baseOffset, long batchChecksum, int epoch) {
    boolean describesBatch(RecordBatch batch) {
      return baseOffset == batch.baseOffset() && batchChecksum == batch.checksum();
    }
  }

  private record Content(List<Entry> entries) {}

  public LeaderChanges(Path directory) {
    file = directory.resolve(FILE_NAME);
    try {
      entries =
          ChecksummedJson.readFile(file, Content.class).map(Content::entries).orElse(List.of());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Must precede the append of {@code batches}. */
  public void recordBatches(Iterable<? extends RecordBatch> batches) {
    List<Entry> updated = new ArrayList<>(entries);
    for (RecordBatch batch : batches) {
      if (batch.isControlBatch()) {
        updated.removeIf(entry -> entry.describesBatch(batch));
        updated.add(new Entry(batch.baseOffset(), batch.checksum(), batch.partitionLeaderEpoch()));
      }
    }
    if (!updated.equals(entries)) {
      updated.subList(0, Math.max(0, updated.size() - MAX_ENTRY_COUNT)).clear();
      try {
        ChecksummedJson.writeFile(file, Json.encode(new Content(updated)));
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      entries = updated;
    }
  }

  boolean contradictsEpoch(RecordBatch batch) {
    return batch.isControlBatch()
        && entries.stream()
            .anyMatch(
                entry ->
                    entry.describesBatch(batch) && entry.epoch() != batch.partitionLeaderEpoch());
  }
}
