package io.loglake.engine.plan;

import static io.loglake.core.ShortLists.mapList;

import io.loglake.core.type.DataType;
import java.util.List;
import java.util.Set;

/**
 * An aggregate or window function over input columns. {@code count(*)} has no argument.
 *
 * @param arguments input column indexes; for {@code window_funnel}, the time and then the
 *     conditions
 * @param constants constant parameters, such as the funnel's window or a percentile's fraction
 * @param filterColumn the index of the BOOLEAN column of the FILTER clause, or -1
 * @param ordering the ORDER BY or WITHIN GROUP clause of the call
 */
public record AggregateCall(
    String function,
    List<Integer> arguments,
    List<Expression.Literal> constants,
    boolean distinct,
    int filterColumn,
    List<SortKey> ordering,
    DataType type) {
  /** The function that returns the number of funnel steps that a group completes. */
  public static final String FUNNEL_FUNCTION = "window_funnel";

  /** The function that returns the time of each funnel step that a group completes. */
  public static final String FUNNEL_TIMES_FUNCTION = "window_funnel_times";

  /** The functions that take a window, optional modes, a time and conditions. */
  public static final Set<String> FUNNEL_FUNCTIONS = Set.of(FUNNEL_FUNCTION, FUNNEL_TIMES_FUNCTION);

  /** The internal function that returns a bit mask of the funnel steps that occur in a group. */
  public static final String FUNNEL_STEPS_FUNCTION = "window_funnel_steps";

  /**
   * Returns this call over an input that has only {@code columns}; an absent sort column becomes
   * -1.
   */
  public AggregateCall selectInputColumns(List<Integer> columns) {
    return new AggregateCall(
        function,
        mapList(arguments, columns::indexOf),
        constants,
        distinct,
        columns.indexOf(filterColumn),
        mapList(
            ordering,
            key -> new SortKey(columns.indexOf(key.column()), key.descending(), key.nullsFirst())),
        type);
  }
}
