package io.loglake.ingest.writer;

import io.loglake.catalog.Checkpoint;
import io.loglake.core.table.SourcePosition;

/**
 * One pass over a partition share, from a committed position on. Its ranges commit in order. Once
 * it is invalid its uncommitted rows are dropped, and a new session reads them again.
 */
final class ReadSession {
  final PartitionShare share;
  private volatile boolean isValid = true;

  /** The committed offset that the session's next commit expects, or -1 while one is in flight. */
  private volatile long expectedCommittedOffset;

  /** The offsets of a session in a segment or a checkpoint. */
  record Range(ReadSession session, SourcePosition start, SourcePosition end) {
    int getPartition() {
      return session.share.partition();
    }

    Checkpoint.SourceRange toSourceRange() {
      return new Checkpoint.SourceRange(getPartition(), start.nextOffset(), end, true);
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

  long getExpectedCommittedOffset() {
    return expectedCommittedOffset;
  }

  void setExpectedCommittedOffset(long offset) {
    expectedCommittedOffset = offset;
  }
}
