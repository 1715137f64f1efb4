package io.loglake.ingest.writer;

import io.loglake.core.table.SourcePosition;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The read state of one partition share. It can move between the readers of a writer without
 * reading anything twice. Non-volatile fields belong to the reader that holds the task.
 */
final class PartitionTask {
  final PartitionShare share;
  final AtomicReference<@Nullable SourceReader> holder = new AtomicReference<>();

  /** Null while the task waits to start, or is stopped. */
  volatile @Nullable ReadSession session;

  /** The records behind the end of the log at the last fetch. */
  volatile long lagRecords;

  final AtomicLong recentRecordCount = new AtomicLong();

  /** Where the session started. */
  SourcePosition sessionStart;

  /** The start of the range that is not yet in a segment, and its end. */
  SourcePosition rangeStart;

  SourcePosition position;

  /** Whether the next segment carries this task's range even if it is empty. */
  boolean isRangeRequired;

  /** Whether the consumer is positioned for this task. */
  boolean isFetching;

  long nextAttemptNanos = System.nanoTime();

  PartitionTask(PartitionShare share) {
    this.share = share;
    sessionStart = rangeStart = position = new SourcePosition("", 0, -1);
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
