package io.loglake.core.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The next offset to read from a source partition, and the content that precedes it. Kafka can
 * reuse offsets and leader epochs, so only {@code fingerprint} identifies the log.
 *
 * @param leaderEpoch the leader epoch of the last record, or -1
 * @param fingerprint null at offset 0, and in a position that an earlier version stored
 * @param openTransactions the transactions with a batch before {@code nextOffset} and no marker
 * @param lostTimestampMillis set from a RESUME INGEST that moved the position back until the next
 *     batch is read: the timestamp of the last batch that Kafka had lost. A next batch that is not
 *     newer may be a saved one that has returned.
 * @param readSpan null until a batch is read from a start, a stripe's start or an earlier version's
 *     position
 */
public record SourcePosition(
    String topicId,
    long nextOffset,
    int leaderEpoch,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Fingerprint fingerprint,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<OpenTransaction> openTransactions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long lostTimestampMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ReadSpan readSpan) {
  /**
   * The log was read whole from {@code firstOffset} up to the position, and had no timestamp above
   * {@code maxTimestampMillis} there. A log with one is another log, even if log compaction has
   * removed the batch of the fingerprint. A span that starts at the end of that batch states that
   * log compaction had rewritten it.
   */
  public record ReadSpan(long firstOffset, long maxTimestampMillis) {}

  /**
   * The offset range, CRC and highest timestamp of the batch that holds {@code nextOffset - 1}, or
   * of an adjacent batch if log compaction removed that offset. {@code endOffset} is exclusive. An
   * empty range states that the log started there.
   */
  public record Fingerprint(long baseOffset, long endOffset, long checksum, long timestampMillis) {
    public static Fingerprint ofLogStart(long offset) {
      return new Fingerprint(offset, offset, 0, -1);
    }

    public boolean isLogStart() {
      return baseOffset == endOffset;
    }
  }

  /**
   * @param isAborted the outcome that the broker's transaction index reported
   * @param isResumed whether RESUME INGEST has accepted that Kafka wrote no marker for it
   */
  public record OpenTransaction(
      long producerId,
      short producerEpoch,
      long firstOffset,
      boolean isAborted,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isResumed) {}

  public SourcePosition {
    openTransactions = List.copyOf(Objects.requireNonNullElse(openTransactions, List.of()));
  }

  public SourcePosition(
      String topicId, long nextOffset, int leaderEpoch, @Nullable Fingerprint fingerprint) {
    this(topicId, nextOffset, leaderEpoch, fingerprint, List.of(), null, null);
  }

  public SourcePosition(String topicId, long nextOffset, int leaderEpoch) {
    this(topicId, nextOffset, leaderEpoch, null);
  }

  public boolean lacksFingerprint() {
    return fingerprint == null && nextOffset > 0;
  }

  public SourcePosition withOpenTransactions(List<OpenTransaction> transactions) {
    return new SourcePosition(
        topicId, nextOffset, leaderEpoch, fingerprint, transactions, lostTimestampMillis, readSpan);
  }

  public SourcePosition withoutReadSpan() {
    return new SourcePosition(
        topicId, nextOffset, leaderEpoch, fingerprint, openTransactions, lostTimestampMillis, null);
  }

  public SourcePosition withLostTimestamp(@Nullable Long timestampMillis) {
    return new SourcePosition(
        topicId, nextOffset, leaderEpoch, fingerprint, openTransactions, timestampMillis, readSpan);
  }
}
