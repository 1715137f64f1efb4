package io.loglake.catalog.raft;

import com.google.common.collect.Comparators;

/** A member's current term and the last entry of its log. */
record Progress(long term, LogPosition lastEntry) {
  static final Progress EMPTY = new Progress(0, LogPosition.EMPTY);

  boolean isAtLeast(Progress other) {
    return term >= other.term && lastEntry.compareTo(other.lastEntry) >= 0;
  }

  Progress computeMaximum(Progress other) {
    return new Progress(Math.max(term, other.term), Comparators.max(lastEntry, other.lastEntry));
  }
}
