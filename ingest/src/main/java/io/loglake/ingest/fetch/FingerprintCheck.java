package io.loglake.ingest.fetch;

import io.loglake.core.table.SourcePosition.Fingerprint;
import java.util.List;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The outcome of a fetch from the last offset of a {@link Fingerprint}. */
enum FingerprintCheck {
  /** The replica has the batch. */
  PASSED,

  /**
   * The replica lacks the batch, as it does if log compaction removed or rewrote it on any replica.
   */
  REMOVED,

  /** The replica has other records at those offsets. */
  DIVERGED,

  /** The batch or the next one has a corrupt header on this replica. */
  CORRUPT;

  static FingerprintCheck compareHeaders(
      Fingerprint expected,
      boolean isExpectedRewritten,
      List<RecordBatch> headers,
      boolean allowsGaps) {
    for (int index = 0; index < headers.size(); index++) {
      RecordBatch header = headers.get(index);
      if (hasSameOffsets(expected, header) && header.checksum() == expected.checksum()) {
        return index + 1 < headers.size()
                && headers.get(index + 1).baseOffset() < expected.endOffset()
            ? CORRUPT
            : PASSED;
      }
    }
    if (headers.isEmpty() || headers.getFirst().checksum() == expected.checksum()) {
      return CORRUPT;
    }
    RecordBatch first = headers.getFirst();
    if (first.baseOffset() >= expected.endOffset()
        || (hasSameOffsets(expected, first)
            && (!first.isValid() || isExpectedRewritten || HeaderConfirmation.isRewritten(first)))
        // Log compaction does not preserve the offset range in message formats 0 and 1.
        || (allowsGaps && first.magic() < RecordBatch.MAGIC_VALUE_V2)) {
      return REMOVED;
    }
    return first.isValid() ? DIVERGED : CORRUPT;
  }

  private static boolean hasSameOffsets(Fingerprint expected, RecordBatch header) {
    return header.baseOffset() == expected.baseOffset()
        && header.nextOffset() == expected.endOffset();
  }
}
