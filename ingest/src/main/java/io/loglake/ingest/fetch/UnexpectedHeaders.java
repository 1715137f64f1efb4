package io.loglake.ingest.fetch;

import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Finds the batch headers that need confirmation, and probes those of the only readable replica.
 */
final class UnexpectedHeaders {
  private UnexpectedHeaders() {}

  /**
   * Returns whether a base offset or leader epoch in {@code batches} does not follow from the
   * adjacent batches or the current leader.
   */
  static boolean hasUnexpectedHeader(
      Cursor cursor, List<FetchResult.SourceBatch> batches, int leaderEpoch, long endOffset) {
    long expectedOffset = cursor.isAtBatchStart || cursor.offset == 0 ? cursor.offset : -1;
    for (int index = 0; index < batches.size(); index++) {
      RecordBatch header = batches.get(index).header();
      if (header.baseOffset() != expectedOffset
          || !isEpochExpected(cursor, batches, index, leaderEpoch, endOffset)) {
        return true;
      }
      expectedOffset = header.nextOffset();
    }
    return false;
  }

  private static boolean isEpochExpected(
      Cursor cursor,
      List<FetchResult.SourceBatch> batches,
      int index,
      int leaderEpoch,
      long endOffset) {
    RecordBatch header = batches.get(index).header();
    int epoch = header.partitionLeaderEpoch();
    if (leaderEpoch < 0 || epoch == leaderEpoch) {
      return true;
    }
    int previousEpoch =
        index == 0 ? cursor.lastEpoch : batches.get(index - 1).header().partitionLeaderEpoch();
    boolean isLastOfEpoch =
        index + 1 < batches.size()
            ? batches.get(index + 1).header().partitionLeaderEpoch() != epoch
            : header.nextOffset() >= endOffset;
    return epoch == previousEpoch && (epoch < 0 || !isLastOfEpoch);
  }

  /**
   * Returns the leading batches of the only readable replica that need no further probe. If there
   * are none, it starts the probe of the first.
   */
  static List<FetchResult.SourceBatch> confirmByProbes(
      Cursor cursor,
      Node node,
      List<FetchResult.SourceBatch> batches,
      int leaderEpoch,
      long endOffset,
      boolean allowsGaps) {
    for (int index = 0; index < batches.size(); index++) {
      RecordBatch header = batches.get(index).header();
      boolean checksBaseOffset =
          !allowsGaps
              && !cursor.isAtBatchStart
              && cursor.offset > 0
              && batches.size() == 1
              && header.magic() >= RecordBatch.MAGIC_VALUE_V2
              && header.nextOffset() != endOffset;
      if (checksBaseOffset || !isEpochExpected(cursor, batches, index, leaderEpoch, endOffset)) {
        var probe =
            new HeaderProbe.Successor(
                header.nextOffset(), header.partitionLeaderEpoch(), checksBaseOffset);
        if (index > 0 || cursor.startProbe(node, probe)) {
          return batches.subList(0, index);
        }
      }
    }
    return batches;
  }

  /** Returns false if the base offset of {@code header} is confirmed, or nothing precedes it. */
  static boolean startBatchStartProbe(
      Cursor cursor, Node node, RecordBatch header, long logStartOffset) {
    if (cursor.isAtBatchStart || header.magic() < RecordBatch.MAGIC_VALUE_V2) {
      return false;
    }
    long offset =
        Math.max(Math.min(header.baseOffset(), cursor.offset) - 1, Math.max(0, logStartOffset));
    return offset < cursor.offset
        && cursor.startProbe(
            node, new HeaderProbe.BatchStart(offset, header.baseOffset(), header.lastOffset()));
  }

  /**
   * Returns false unless a gap precedes {@code header}, in which the broker may have passed over a
   * batch with a lowered base offset.
   */
  static boolean startGapProbe(Cursor cursor, Node node, RecordBatch header, long logStartOffset) {
    return header.baseOffset() > cursor.offset
        && cursor.createLastBatchProbe() instanceof HeaderProbe probe
        && probe.offset() >= logStartOffset
        && cursor.startProbe(node, probe);
  }
}
