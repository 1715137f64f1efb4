package io.loglake.workload.profile;

import org.jspecify.annotations.Nullable;

/** A cursor over one sequence of related rows, such as a session, in arrival order. */
public interface RowCursor {
  /** Moves to the first or the next row; returns false after the last one. */
  boolean advance();

  long getArrivalMillis();

  /** Returns whether the user is one of the few that have a large share of all rows. */
  default boolean isBot() {
    return false;
  }

  /** Returns a Long, Double, BigDecimal, String, Instant or Map, or null for NULL. */
  @Nullable Object getValue(String column);
}
