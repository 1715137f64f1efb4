package io.loglake.ingest.importer;

import io.loglake.core.table.TableDefinition;
import io.loglake.ingest.importer.ImportProducer.Marker;
import io.loglake.ingest.importer.ImportState.Progress;
import java.time.Duration;
import java.util.BitSet;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the missing records of one {@link ImportState} exactly once. Each Kafka transaction is
 * recorded in the catalog as pending before it commits, and as committed afterwards. See
 * journal/import.md.
 */
final class ImportAttempt {
  private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(1);

  private final ImportHistory history;
  private final ImportProducer producer;
  private final CheckedFile file;
  private final String topicId;
  private final IntConsumer validCountConsumer;
  private final BitSet rejectedIndexes = new BitSet();
  private ImportHistory.Entry entry;
  private int readCount;
  private int nextIndex;
  private int rejectedCount;
  private int uncommittedCount;
  private int uncommittedValidCount;
  private long commitDeadlineNanos;

  /** {@code validCountConsumer} receives the number of valid records of each commit. */
  ImportAttempt(
      ImportHistory history,
      ImportHistory.Entry entry,
      ImportProducer producer,
      CheckedFile file,
      String topicId,
      IntConsumer validCountConsumer) {
    this.history = history;
    this.entry = entry;
    this.producer = producer;
    this.file = file;
    this.topicId = topicId;
    this.validCountConsumer = validCountConsumer;
  }

  /** Throws {@link ConcurrentModificationException} if another attempt changes the state. */
  void sendRecords(TableDefinition table) {
    Marker marker = producer.fenceProducers();
    entry = history.readEntry(entry.key());
    // This fails if a newer attempt exists, whose state the marker would not describe.
    Progress known = entry.state().committed();
    producer.prepareCommit(marker == null ? createMarker(known) : marker);
    Progress progress = recoverProgress(marker);
    // From here on a missing marker has expired: it cannot mean that no transaction committed.
    producer.commitTransaction();
    if (!entry.state().equals(entry.state().withCommitted(progress))) {
      writeState(entry.state().withCommitted(progress));
    }
    nextIndex = progress.nextIndex();
    rejectedCount = progress.rejectedCount();
    rejectedIndexes.or(progress.decodeRejectedIndexes());
    file.getInput().readRecords(table, (record, _) -> sendIfMissing(record, readCount++), _ -> {});
    if (uncommittedCount > 0) {
      commitRecords();
    }
    if (nextIndex < entry.state().content().recordCount()) {
      throw file.getInput().createError("it was truncated during the import");
    }
  }

  private Progress recoverProgress(@Nullable Marker marker) {
    Progress committed = entry.state().committed();
    Progress pending = entry.state().pending();
    if (marker == null && pending == null) {
      return committed;
    }
    if (marker == null || marker.transactionCount() < committed.transactionCount()) {
      throw file.getInput()
          .createError(
              "an earlier import sent %d records, and Kafka has lost the outcome of its last transaction; %s"
                  .formatted(committed.nextIndex(), ImportHistory.NEW_ID_HINT));
    }
    if (marker.equals(createMarker(committed))) {
      return committed;
    }
    if (pending != null && marker.equals(createMarker(pending))) {
      return pending;
    }
    // The catalog was restored from a backup, and writers read the later transactions again.
    long sentRejectedCount =
        IntStream.range(entry.state().content().startIndex(), marker.nextIndex())
            .filter(file::isRejected)
            .count();
    return new Progress(
        marker.transactionCount(),
        marker.nextIndex(),
        (int) sentRejectedCount,
        "",
        topicId,
        Map.of());
  }

  private void sendIfMissing(byte[] record, int index) {
    boolean isRejected = file.isRejected(index);
    if (index == nextIndex && index < entry.state().content().recordCount()) {
      nextIndex++;
      rejectedCount += isRejected ? 1 : 0;
    } else if (rejectedIndexes.get(index) && !isRejected) {
      rejectedCount--;
    } else {
      commitIfDue();
      return;
    }
    rejectedIndexes.set(index, isRejected);
    producer.sendRecord(record);
    uncommittedValidCount += isRejected ? 0 : 1;
    if (uncommittedCount++ == 0) {
      commitDeadlineNanos = System.nanoTime() + COMMIT_INTERVAL.toNanos();
    }
    commitIfDue();
  }

  private void commitIfDue() {
    if (uncommittedCount > 0 && System.nanoTime() - commitDeadlineNanos >= 0) {
      commitRecords();
    }
  }

  private void commitRecords() {
    file.getInput().requireUnchanged();
    Progress committed = entry.state().committed();
    long transactionCount = committed.transactionCount() + 1;
    Map<Integer, Long> endOffsets = new HashMap<>(committed.endOffsets());
    endOffsets.putAll(producer.prepareCommit(new Marker(transactionCount, nextIndex)));
    Progress progress =
        new Progress(
            transactionCount,
            nextIndex,
            rejectedCount,
            Progress.encodeBitmap(rejectedIndexes),
            topicId,
            endOffsets);
    writeState(entry.state().withPending(progress));
    producer.commitTransaction();
    validCountConsumer.accept(uncommittedValidCount);
    uncommittedCount = 0;
    uncommittedValidCount = 0;
    writeState(entry.state().withCommitted(progress));
  }

  private void writeState(ImportState state) {
    boolean isWritten = history.compareAndSet(entry, state);
    entry = history.readEntry(entry.key());
    if (!isWritten || !entry.state().equals(state)) {
      throw new ConcurrentModificationException("another import of the same file is running");
    }
  }

  private static Marker createMarker(Progress progress) {
    return new Marker(progress.transactionCount(), progress.nextIndex());
  }
}
