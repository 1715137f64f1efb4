package io.loglake.scan.funnel;

import io.loglake.core.vector.ColumnVector;

/**
 * The results of a side aggregate for the units of one part.
 *
 * @param values the result for no rows, and then that of each unit with a row
 * @param positions by unit, the position of its result in {@code values}
 */
record SideResults(ColumnVector values, int[] positions) {
  ColumnVector gatherValues(int[] units) {
    int[] selected = new int[units.length];
    for (int index = 0; index < units.length; index++) {
      selected[index] = positions[units[index]];
    }
    return values.gather(selected, selected.length);
  }
}
