package io.loglake.ingest.fetch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * The batches of a fetch response up to the first invalid one.
 *
 * @param error why the next batch is invalid, or null if all are valid
 */
record ValidatedBatches(List<FetchResult.SourceBatch> batches, @Nullable String error) {
  static final String GAP_REMEDY =
      ". If the topic has cleanup.policy=compact, or no Kafka node can restore the records, accept the loss with ALTER TABLE ... SET (kafka_allow_compacted = 'true'). That skips every gap in every partition, so unless the topic is compacted, set it to 'false' once next_offset has passed this gap";

  /**
   * Checks checksums, and that offsets are consecutive: log compaction leaves gaps, and the
   * checksum does not cover a batch's base offset. An aborted transaction runs from its first
   * offset to its producer's next marker.
   *
   * @param startsAtBatch whether {@code offset} is known to be the first offset of a batch
   */
  static ValidatedBatches splitRecords(
      MemoryRecords records,
      List<FetchResponseData.AbortedTransaction> abortedTransactions,
      long offset,
      boolean startsAtBatch,
      boolean allowsGaps) {
    PriorityQueue<FetchResponseData.AbortedTransaction> notStarted =
        new PriorityQueue<>(
            Comparator.comparingLong(FetchResponseData.AbortedTransaction::firstOffset));
    notStarted.addAll(abortedTransactions);
    Set<Long> abortingProducerIds = new HashSet<>();
    List<FetchResult.SourceBatch> batches = new ArrayList<>();
    ByteBuffer bytes = records.buffer();
    int position = bytes.position();
    long nextOffset = offset;
    try {
      for (RecordBatch batch : records.batches()) {
        batch.ensureValid();
        // Message formats 0 and 1 have no record count.
        if (batch.countOrNull() instanceof Integer recordCount) {
          boolean repeatsOffsets =
              batch.baseOffset() < nextOffset && (startsAtBatch || !batches.isEmpty());
          if (!batches.isEmpty()
              && (allowsGaps ? batch.baseOffset() < nextOffset : batch.baseOffset() != nextOffset)
              && !isLastBaseOffsetConfirmed(batches, offset, startsAtBatch, batch)) {
            batches.removeLast();
          }
          if (repeatsOffsets) {
            throw new CorruptRecordException("its base offset is " + batch.baseOffset());
          }
          if (!allowsGaps
              && (batch.baseOffset() > nextOffset
                  || recordCount < batch.nextOffset() - batch.baseOffset())) {
            return new ValidatedBatches(batches, describeGap(nextOffset, batch) + GAP_REMEDY);
          }
        }
        while (!notStarted.isEmpty() && notStarted.element().firstOffset() <= batch.lastOffset()) {
          abortingProducerIds.add(notStarted.remove().producerId());
        }
        if (batch.isControlBatch()) {
          abortingProducerIds.remove(batch.producerId());
        }
        boolean isAborted =
            batch.isTransactional() && abortingProducerIds.contains(batch.producerId());
        batches.add(
            new FetchResult.SourceBatch(
                batch,
                bytes.slice(position, batch.sizeInBytes()),
                !batch.isControlBatch() && !isAborted));
        position += batch.sizeInBytes();
        nextOffset = batch.nextOffset();
      }
    } catch (KafkaException exception) {
      return new ValidatedBatches(
          batches,
          "The batch at offset %d is corrupt: %s".formatted(nextOffset, exception.getMessage()));
    }
    return new ValidatedBatches(batches, null);
  }

  /**
   * Adds the markers to {@code markers}, and returns the leading batches whose visibility those
   * confirm. The broker's list of aborted transactions comes from an index without a checksum. The
   * result has no error if it ends at a batch whose marker is not yet known.
   */
  ValidatedBatches confirmByMarkers(MarkerIndex markers) {
    markers.addBatches(batches);
    List<FetchResult.SourceBatch> confirmed = new ArrayList<>(batches);
    for (int index = 0; index < batches.size(); index++) {
      RecordBatch header = batches.get(index).header();
      if (header.isControlBatch() || !TransactionMarkers.isPartOfTransaction(header)) {
        continue;
      }
      MarkerIndex.Outcome outcome = markers.findOutcome(header.producerId(), header.lastOffset());
      if (outcome == null) {
        return new ValidatedBatches(confirmed.subList(0, index), null);
      }
      if (batches.get(index).isVisible() != (outcome == MarkerIndex.Outcome.COMMITTED)) {
        return new ValidatedBatches(
            confirmed.subList(0, index),
            "The transaction index is corrupt: it contradicts the marker of the batch at offset "
                + header.baseOffset());
      }
      if (markers.findUnmarkedEndOffset(header.producerId(), header.lastOffset())
          instanceof Long endOffset) {
        FetchResult.SourceBatch batch = batches.get(index);
        confirmed.set(
            index,
            new FetchResult.SourceBatch(header, batch.bytes(), batch.isVisible(), endOffset));
      }
    }
    return new ValidatedBatches(confirmed, error);
  }

  /** Describes the gap from {@code nextOffset} to {@code batch}, or else the one inside it. */
  private static String describeGap(long nextOffset, RecordBatch batch) {
    return batch.baseOffset() > nextOffset
        ? "The records at offsets %d to %d are missing"
            .formatted(nextOffset, batch.baseOffset() - 1)
        : "Some records between offsets %d and %d are missing"
            .formatted(batch.baseOffset(), batch.lastOffset());
  }

  /** Returns false if the last of {@code batches}, and not {@code next}, may be the corrupt one. */
  private static boolean isLastBaseOffsetConfirmed(
      List<FetchResult.SourceBatch> batches, long offset, boolean startsAtBatch, RecordBatch next) {
    long baseOffset = batches.getLast().header().baseOffset();
    if (batches.size() > 1) {
      return baseOffset == batches.get(batches.size() - 2).header().nextOffset();
    }
    // After an earlier batch whose base offset was raised, the next one starts at or below offset.
    return baseOffset == offset && (offset == 0 || (startsAtBatch && next.baseOffset() > offset));
  }
}
