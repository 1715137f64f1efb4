package io.loglake.scan.funnel;

import org.jspecify.annotations.Nullable;

/**
 * The results of the units of one part. The next part overwrites the arrays.
 *
 * @param groups the output group of each unit; unspecified if the funnel has none
 * @param levels the level of each unit, or {@link FunnelUnits#ABSENT}
 * @param seenSteps the steps that each unit's rows satisfy, if the query needs them
 * @param eventResults the step times or the state of each unit, if the query needs either
 */
record UnitResults(
    int count,
    int[] ordinals,
    int[] groups,
    int[] levels,
    int[] seenSteps,
    @Nullable Object[] eventResults) {
  static final UnitResults EMPTY =
      new UnitResults(0, new int[0], new int[0], new int[0], new int[0], new Object[0]);
}
