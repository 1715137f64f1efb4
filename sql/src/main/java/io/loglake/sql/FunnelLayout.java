package io.loglake.sql;

import java.util.List;

/**
 * The columns, by index, of a result that counts units by their {@code window_funnel} level.
 *
 * @param stepCount the number of the funnel's conditions
 * @param countColumns counts of the units whose last step is the level, which can be accumulated
 * @param groupColumns the grouping keys that the level does not determine
 */
public record FunnelLayout(
    int levelColumn, int stepCount, List<Integer> countColumns, List<Integer> groupColumns) {}
