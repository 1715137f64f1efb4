package io.loglake.ingest.fetch;

import io.loglake.core.table.SourcePosition;
import io.loglake.ingest.fetch.FetchResult.SourceBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;

/** The fetched batches of one partition that wait for a transaction marker. */
final class ReadAheadBuffer {
  private final List<SourceBatch> batches = new ArrayList<>();
  private SourcePosition startPosition;
  private long sizeBytes;

  /** The number of leading batches that no longer refer to the buffer of their whole response. */
  private int copiedCount;

  ReadAheadBuffer(SourcePosition startPosition) {
    this.startPosition = startPosition;
  }

  /** Returns the position after the last batch that was taken. */
  SourcePosition getStartPosition() {
    return startPosition;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns false if a marker contradicts a batch, which is discarded with all later ones. */
  boolean addBatches(List<SourceBatch> added) {
    boolean wasEmpty = batches.isEmpty();
    batches.addAll(added);
    // ValidatedBatches has checked the markers within one response.
    List<SourceBatch> discarded =
        batches.subList(
            wasEmpty ? batches.size() : TransactionMarkers.countConsistentBatches(batches),
            batches.size());
    boolean isConsistent = discarded.isEmpty();
    discarded.clear();
    sizeBytes = countBytes(batches);
    return isConsistent;
  }

  List<SourceBatch> takeAllBatches() {
    return takeBatches(batches.size());
  }

  /** Takes all batches if {@code isFull}. */
  List<SourceBatch> takeConfirmedBatches(BooleanSupplier isFull) {
    int confirmedCount = TransactionMarkers.countConfirmedBatches(batches);
    if (confirmedCount == batches.size() || isFull.getAsBoolean()) {
      return takeAllBatches();
    }
    List<SourceBatch> confirmed = takeBatches(confirmedCount);
    batches.subList(copiedCount, batches.size()).replaceAll(ReadAheadBuffer::copyBatch);
    copiedCount = batches.size();
    return confirmed;
  }

  private List<SourceBatch> takeBatches(int count) {
    if (count == 0) {
      return List.of();
    }
    List<SourceBatch> taken = List.copyOf(batches.subList(0, count));
    batches.subList(0, count).clear();
    copiedCount = Math.max(0, copiedCount - count);
    sizeBytes = countBytes(batches);
    SourceBatch last = taken.getLast();
    startPosition =
        new SourcePosition(
            startPosition.topicId(),
            last.header().nextOffset(),
            last.header().partitionLeaderEpoch(),
            last.createFingerprint());
    return taken;
  }

  private static long countBytes(List<SourceBatch> batches) {
    return batches.stream().mapToLong(batch -> batch.header().sizeInBytes()).sum();
  }

  private static SourceBatch copyBatch(SourceBatch batch) {
    ByteBuffer bytes = ByteBuffer.wrap(Utils.toArray(batch.bytes()));
    return new SourceBatch(
        MemoryRecords.readableRecords(bytes).firstBatch(), bytes, batch.isVisible());
  }
}
