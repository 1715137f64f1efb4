package io.loglake.ingest.fetch;

import io.loglake.core.table.SourcePosition.Fingerprint;
import io.loglake.core.table.SourcePosition.ReadSpan;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** What one fetch returned for one partition. */
public sealed interface FetchResult {
  int partition();

  /**
   * Whole batches in offset order. The first may start before the requested offset.
   *
   * @param lagRecords the offsets between the last batch and the last stable offset
   */
  record Batches(int partition, List<SourceBatch> batches, long lagRecords)
      implements FetchResult {}

  /** The last fetch failed. The fetcher retries, on another replica if there is one. */
  record Failed(int partition, String cause) implements FetchResult {}

  /** The next batch waits for its marker, which is at {@code searchOffset} or later. */
  record AwaitingMarker(int partition, long searchOffset) implements FetchResult {
    public static final String CAUSE_PREFIX =
        "Searching for the marker of a long transaction: offset=";

    public String formatCause() {
      return CAUSE_PREFIX + searchOffset;
    }
  }

  /** A fetch succeeded without records, and is the partition's first or follows a failure. */
  record Idle(int partition) implements FetchResult {}

  /** The requested offset is below the start or beyond the end of the log. Fetching has stopped. */
  record OutOfRange(int partition) implements FetchResult {}

  /**
   * The log differs from what was read, from {@code maxDivergentOffset} or an earlier offset on.
   * Fetching has stopped.
   */
  record Diverged(int partition, long maxDivergentOffset) implements FetchResult {}

  /**
   * {@code isVisible} is false for a transaction marker and for a batch of an aborted transaction.
   *
   * @param nextTransactionOffset null unless Kafka wrote no marker for the batch's transaction.
   *     Then it is the start of the producer's next one, whose outcome {@code isVisible} reports.
   * @param isCompacted whether the batch is invisible because log compaction has removed it from
   *     another replica, which says nothing about the outcome of its transaction
   */
  record SourceBatch(
      RecordBatch header,
      ByteBuffer bytes,
      boolean isVisible,
      @Nullable Long nextTransactionOffset,
      boolean isCompacted) {
    public SourceBatch(
        RecordBatch header,
        ByteBuffer bytes,
        boolean isVisible,
        @Nullable Long nextTransactionOffset) {
      this(header, bytes, isVisible, nextTransactionOffset, false);
    }

    public SourceBatch(RecordBatch header, ByteBuffer bytes, boolean isVisible) {
      this(header, bytes, isVisible, null);
    }

    public boolean lacksMarker() {
      return nextTransactionOffset != null;
    }

    /**
     * Returns {@code span}, which ends at {@code spanEndOffset}, with this batch. It starts again
     * after records that log compaction removed, because another replica may still have them.
     */
    public ReadSpan extendSpan(@Nullable ReadSpan span, long spanEndOffset) {
      if (HeaderConfirmation.isRewritten(header)) {
        return new ReadSpan(header.nextOffset(), RecordBatch.NO_TIMESTAMP);
      }
      return span == null || header.baseOffset() > spanEndOffset
          ? new ReadSpan(header.baseOffset(), header.maxTimestamp())
          : new ReadSpan(
              span.firstOffset(), Math.max(span.maxTimestampMillis(), header.maxTimestamp()));
    }

    public Fingerprint createFingerprint() {
      return new Fingerprint(
          header.baseOffset(), header.nextOffset(), header.checksum(), header.maxTimestamp());
    }
  }
}
