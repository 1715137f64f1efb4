package io.loglake.ingest.resume;

import io.loglake.catalog.ReusedOffsets.Range;
import io.loglake.core.table.SourcePosition;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the catalog knows about the records that a table has read from one partition.
 *
 * @param position the last position in the log that is searched
 * @param hasSameTopicId whether the searched topic has the id of {@code position}
 * @param maxDivergentOffset the current log differs from that of {@code position} at this offset or
 *     before it
 * @param lostRanges the offsets that the table read in other versions of this topic's log
 * @param readRanges one range for each time that the table read an offset, in any topic
 */
record ReadHistory(
    int partition,
    SourcePosition position,
    boolean hasSameTopicId,
    long maxDivergentOffset,
    List<Range> lostRanges,
    List<Range> readRanges) {
  /** Returns the offset from which the table has read no version of the log. */
  long getEndOffset() {
    return lostRanges.stream().mapToLong(Range::endOffset).reduce(position.nextOffset(), Math::max);
  }

  /** Returns the timestamp of the last batch that was read up to {@code position}. */
  static Optional<Long> findLastTimestamp(SourcePosition position) {
    return Stream.concat(
            Stream.ofNullable(position.lostTimestampMillis()),
            Stream.ofNullable(position.fingerprint())
                .map(SourcePosition.Fingerprint::timestampMillis))
        .filter(timestampMillis -> timestampMillis >= 0)
        .max(Long::compare);
  }

  /** A missing row proves nothing, because it may have expired or been deleted. */
  boolean isUnread(SampledRecord record) {
    if (record.hasEqualRow()) {
      return isEqualReplacement(record)
          && position.leaderEpoch() >= 0
          && record.leaderEpoch > position.leaderEpoch();
    }
    if (record.getDifferentRowCount() >= countRanges(readRanges, record.offset)) {
      return true;
    }
    boolean isNewer =
        record.hasAppendTime
            && record.timestampMillis > findLastTimestamp(position).orElse(Long.MAX_VALUE);
    return countRanges(lostRanges, record.offset) > 0
        ? isNewer && record.getDifferentRowCount() > 0
        : isNewer || record.offset >= Math.min(maxDivergentOffset, position.nextOffset());
  }

  /**
   * Returns whether {@code record} equals a row although the log differs at or before its offset.
   * Only a broker's timestamp tells two records with equal values apart.
   */
  boolean isEqualReplacement(SampledRecord record) {
    return hasSameTopicId
        && record.hasEqualRow()
        && !record.hasAppendTime
        && record.offset >= maxDivergentOffset
        && countRanges(lostRanges, record.offset) == 0;
  }

  private static long countRanges(List<Range> ranges, long offset) {
    return ranges.stream().filter(range -> range.containsOffset(offset)).count();
  }
}
