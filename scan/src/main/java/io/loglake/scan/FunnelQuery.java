package io.loglake.scan;

import io.loglake.core.table.TimeRange;
import io.loglake.scan.filter.Condition;
import java.util.List;

/**
 * The parameters of a funnel. Times are clamped so that no difference overflows.
 *
 * @param minTime the first time of a selected row; {@link #NULL_TIME} if NULL times are selected
 * @param hasSimpleSteps whether each step is one condition, so that the steps of a run are known
 * @param needsExactSteps whether the output has the steps that each entity's rows satisfy
 */
record FunnelQuery(
    int stepCount,
    long windowMillis,
    long minTime,
    long maxTime,
    boolean hasSimpleSteps,
    boolean needsExactSteps) {
  /** Stands for NULL or no time. It is more than any window before each valid time. */
  static final long NULL_TIME = -(1L << 61);

  /** Longer than any span of valid times. */
  private static final long MAX_MILLIS = 1L << 59;

  static FunnelQuery create(
      List<List<Condition>> steps, long windowMillis, TimeRange times, boolean needsExactSteps) {
    return new FunnelQuery(
        steps.size(),
        Math.min(windowMillis, MAX_MILLIS),
        times.minMillis() == Long.MIN_VALUE
            ? NULL_TIME
            : Math.clamp(times.minMillis(), -MAX_MILLIS, MAX_MILLIS),
        Math.clamp(times.maxMillis(), -MAX_MILLIS, MAX_MILLIS),
        steps.stream().allMatch(step -> step.size() == 1),
        needsExactSteps);
  }

  /** Returns the first time at which a row can satisfy a step. */
  long getMinStepTime() {
    return Math.max(minTime, -MAX_MILLIS);
  }

  /**
   * Adds a row to one entity's chains, and returns the rank that it proves. Rows come in time
   * order.
   *
   * @param chainStarts from {@code offset}, per step, the latest start of a chain that reaches it
   */
  long extendChain(long[] chainStarts, int offset, int step, long time) {
    long start = step == 0 ? time : chainStarts[offset + step - 1];
    chainStarts[offset + step] = start;
    return FunnelState.encodeRank(step + 2) & ~((windowMillis - (time - start)) >> 63);
  }
}
