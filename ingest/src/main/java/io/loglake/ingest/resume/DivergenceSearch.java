package io.loglake.ingest.resume;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Searches one partition for the first record that the table has not read. The records that it has
 * read are a prefix of the log, so each round narrows the range to one sampled interval.
 */
final class DivergenceSearch {
  private final ReadHistory history;

  /** The offsets that the next round samples. */
  private long startOffset;

  private long endOffset;

  /** The bounds of the result, both inclusive. */
  private long minOffset;

  private long maxOffset;
  private @Nullable SampledRecord precedingRecord;
  private boolean hasContradiction;
  private List<RecordSampler.Sample> samples = List.of();

  DivergenceSearch(ReadHistory history, long startOffset, long endOffset) {
    this.history = history;
    this.startOffset = minOffset = startOffset;
    this.endOffset = maxOffset = Math.max(startOffset, endOffset);
  }

  boolean isFinished() {
    return startOffset >= endOffset || hasContradiction;
  }

  /** Returns the records that must be compared with the saved rows before {@link #finishRound}. */
  List<SampledRecord> startRound(RecordSampler sampler) {
    samples = sampler.readSamples(history.partition(), startOffset, endOffset);
    return samples.stream().flatMap(sample -> sample.records().stream()).toList();
  }

  void finishRound() {
    startOffset = endOffset;
    for (RecordSampler.Sample sample : samples) {
      for (SampledRecord record : sample.records()) {
        if (record.offset >= maxOffset) {
          hasContradiction |= record.hasEqualRow() && !history.isEqualReplacement(record);
        } else if (history.isUnread(record)) {
          maxOffset = record.offset;
        } else {
          precedingRecord = record;
          minOffset = record.hasEqualRow() ? record.offset + 1 : minOffset;
          startOffset = sample.unreadOffset();
          endOffset = sample.endOffset();
        }
      }
    }
    endOffset = Math.min(endOffset, maxOffset);
  }

  /** Returns the offset after the last record that is known to be saved. */
  long getMinOffset() {
    return minOffset;
  }

  /** Returns the first offset that is known to be unread. */
  long getMaxOffset() {
    return maxOffset;
  }

  /** Returns the last record before {@link #getMaxOffset}. */
  @Nullable SampledRecord findPrecedingRecord() {
    return precedingRecord;
  }

  /** Returns whether the last record that passes for saved is known to be another one. */
  boolean endsWithEqualReplacement() {
    return precedingRecord != null && history.isEqualReplacement(precedingRecord);
  }

  /** Returns whether a record equals its row although an earlier one is unread. */
  boolean hasContradiction() {
    return hasContradiction;
  }
}
