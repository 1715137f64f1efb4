package io.loglake.writer;

import io.loglake.catalog.Checkpoint;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.SourcePosition.OpenTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a partition share, from a committed position on. Its ranges commit in order. Once
 * it is invalid its uncommitted rows are dropped, and a new session reads them again.
 */
final class ReadSession {
  final PartitionShare share;
  private volatile boolean isValid = true;
  private volatile boolean hasReachedLogEnd;

  /** The committed offset that the session's next commit expects, or -1 while one is in flight. */
  private volatile long expectedCommittedOffset;

  /**
   * The offsets of a session in a converted batch or a checkpoint.
   *
   * @param firstEventsByProducerId the first transaction event of each producer; empty unless the
   *     share is striped
   */
  record Range(
      ReadSession session,
      SourcePosition start,
      SourcePosition end,
      Map<Long, OpenTransactions.Event> firstEventsByProducerId) {
    int getPartition() {
      return session.share.partition();
    }

    Checkpoint.SourceRange toSourceRange() {
      return new Checkpoint.SourceRange(
          getPartition(), start.nextOffset(), end, true, start.fingerprint());
    }

    Range appendRange(Range next) {
      Map<Long, OpenTransactions.Event> firstEvents = new HashMap<>(next.firstEventsByProducerId);
      firstEvents.putAll(firstEventsByProducerId);
      return new Range(session, start, next.end, firstEvents);
    }

    /**
     * Adds the transactions that the preceding stripe left open, which this range's reader did not
     * know. Returns null if the range contradicts one.
     */
    @Nullable Range inheritTransactions(List<OpenTransaction> inherited) {
      if (firstEventsByProducerId.values().stream()
          .anyMatch(event -> OpenTransactions.findContradiction(inherited, event) != null)) {
        return null;
      }
      List<OpenTransaction> transactions = new ArrayList<>(end.openTransactions());
      for (OpenTransaction transaction : inherited) {
        if (!firstEventsByProducerId.containsKey(transaction.producerId())
            && OpenTransactions.findTransaction(transactions, transaction.producerId()) == null) {
          transactions.add(transaction);
        }
      }
      return new Range(
          session, start, end.withOpenTransactions(transactions), firstEventsByProducerId);
    }
  }

  ReadSession(PartitionShare share, long startOffset) {
    this.share = share;
    expectedCommittedOffset = startOffset;
  }

  boolean isValid() {
    return isValid;
  }

  void invalidate() {
    isValid = false;
  }

  /** Returns whether any fetch of this session has reached the last stable offset. */
  boolean hasReachedLogEnd() {
    return hasReachedLogEnd;
  }

  void recordLogEnd() {
    hasReachedLogEnd = true;
  }

  long getExpectedCommittedOffset() {
    return expectedCommittedOffset;
  }

  void setExpectedCommittedOffset(long offset) {
    expectedCommittedOffset = offset;
  }
}
