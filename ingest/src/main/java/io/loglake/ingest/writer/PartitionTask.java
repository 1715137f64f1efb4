package io.loglake.ingest.writer;

import io.loglake.core.table.SourcePosition;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The read state of one partition share. It can move between the readers of a writer without
 * reading anything twice. Non-volatile fields belong to the reader that holds the task.
 */
final class PartitionTask {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  final PartitionShare share;
  final AtomicReference<@Nullable SourceReader> holder = new AtomicReference<>();

  /** Null while the task waits to start, or is stopped. */
  volatile @Nullable ReadSession session;

  /** The records behind the end of the log at the last fetch. */
  volatile long lagRecords;

  /** Why the last attempt to read failed, or null if it succeeded. */
  volatile @Nullable String failure;

  final AtomicLong recentRecordCount = new AtomicLong();

  /** Where the session started. */
  SourcePosition sessionStart;

  /** The start of the range that is not yet in a segment, and its end. */
  SourcePosition rangeStart;

  SourcePosition position;

  /** Whether the next segment carries this task's range even if it is empty. */
  boolean isRangeRequired;

  /** Whether the fetcher is positioned for this task. */
  boolean isFetching;

  long nextAttemptNanos = System.nanoTime();

  PartitionTask(PartitionShare share) {
    this.share = share;
    sessionStart = rangeStart = position = new SourcePosition("", 0, -1);
  }

  void startSession(SourcePosition committed) {
    long firstOffset = share.findNextOffset(committed.nextOffset());
    sessionStart = committed;
    rangeStart =
        position =
            firstOffset == committed.nextOffset()
                ? committed
                : new SourcePosition(committed.topicId(), firstOffset, -1);
    session = new ReadSession(share, firstOffset);
    nextAttemptNanos = System.nanoTime();
  }

  /** Ends the session without invalidating its rows. The next one starts after a delay. */
  void endSession() {
    session = null;
    isFetching = false;
    lagRecords = 0;
    nextAttemptNanos = System.nanoTime() + RETRY_DELAY.toNanos();
  }

  /**
   * Returns whether the position is the start of a stripe whose predecessor may not be committed.
   */
  boolean followsOtherStripe() {
    return share.isStriped()
        && !position.equals(sessionStart)
        && position.nextOffset() % share.stripeLength() == 0;
  }

  boolean hasValidSession() {
    ReadSession current = session;
    return current != null && current.isValid();
  }

  void invalidateSession() {
    ReadSession current = session;
    if (current != null) {
      current.invalidate();
    }
  }
}
