package io.loglake.catalog.raft;

import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** The term and index of a log entry, in Raft's "at least as up to date" order. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The position of an empty log. Every entry has a term of at least 1. */
  static final LogPosition EMPTY = new LogPosition(0, 0);

  static LogPosition of(@Nullable TermIndex entry) {
    return entry == null || entry.getTerm() <= 0
        ? EMPTY
        : new LogPosition(entry.getTerm(), entry.getIndex());
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
