package io.loglake.query.plan;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides funnels of hot keys without moving their events. The best level within any one stripe is
 * a lower bound of a group's level, and the leading conditions seen in all stripes together are an
 * upper bound. The bounds meet for groups with many events; only the others need their events
 * merged.
 */
final class FunnelBounds {
  /**
   * This many keys, those with the most rows of bounds, are filtered by group and not by key alone.
   */
  private static final int MAX_HOT_KEY_COUNT = 16;

  private final PlanNode.Aggregate funnel;
  private final int keyPosition;
  private final int groupCount;

  private FunnelBounds(PlanNode.Aggregate funnel, int keyPosition) {
    this.funnel = funnel;
    this.keyPosition = keyPosition;
    groupCount = funnel.groupColumns().size();
  }

  /**
   * Returns null unless {@code aggregate} is one plain funnel grouped by one of {@code keyColumns}.
   */
  static @Nullable FunnelBounds tryMatch(PlanNode.Aggregate aggregate, Set<Integer> keyColumns) {
    Set<Integer> keyPositions =
        Relation.findIndexes(aggregate.groupColumns(), keyColumns::contains);
    boolean isFunnel =
        aggregate.calls().size() == 1
            && aggregate.calls().getFirst().function().equals(AggregateCall.FUNNEL_FUNCTION)
            // The bounds do not hold for modes, which are the second constant.
            && aggregate.calls().getFirst().constants().size() == 1
            && aggregate.calls().getFirst().filterColumn() < 0;
    boolean hasPlainGroups =
        aggregate.getOutputTypes().stream()
            .allMatch(type -> type.isLongBacked() || type.equals(DataType.VARCHAR));
    return isFunnel && hasPlainGroups && !keyPositions.isEmpty()
        ? new FunnelBounds(aggregate, Collections.min(keyPositions))
        : null;
  }

  /**
   * Returns the plan for one stripe: the groups, the level and the bit mask of the conditions seen.
   */
  PlanNode createStripePlan() {
    AggregateCall level = funnel.calls().getFirst();
    return new PlanNode.Aggregate(
        funnel.input(),
        funnel.groupColumns(),
        List.of(
            level,
            createCall(AggregateCall.FUNNEL_STEPS_FUNCTION, level.arguments(), DataType.BIGINT)));
  }

  /** Merges the stripes' rows, and appends to each group the number of stripes that have it. */
  PlanNode createMergePlan(PlanNode stripeRows) {
    return new PlanNode.Aggregate(
        stripeRows,
        IntStream.range(0, groupCount).boxed().toList(),
        List.of(
            createCall("max", List.of(groupCount), funnel.calls().getFirst().type()),
            createCall("bit_or", List.of(groupCount + 1), DataType.BIGINT),
            createCall("count", List.of(), DataType.BIGINT)));
  }

  /** Returns the merged rows whose bounds differ. */
  List<List<@Nullable Object>> findUndecidedGroups(List<List<@Nullable Object>> mergedRows) {
    return mergedRows.stream()
        .filter(
            row ->
                getLong(row, groupCount)
                    < Long.numberOfTrailingZeros(~getLong(row, groupCount + 1)))
        .toList();
  }

  /** Returns a predicate over {@code columns} that accepts at least the undecided groups. */
  private Expression createPredicate(
      List<List<@Nullable Object>> mergedRows, List<Integer> columns) {
    Map<Optional<Object>, Long> weightByKey =
        mergedRows.stream()
            .collect(
                Collectors.groupingBy(
                    this::getKey, Collectors.summingLong(row -> getLong(row, groupCount + 2))));
    List<List<List<@Nullable Object>>> groupsByKey =
        findUndecidedGroups(mergedRows).stream()
            .collect(Collectors.groupingBy(this::getKey))
            .entrySet()
            .stream()
            .sorted(
                Comparator.comparingLong(entry -> -weightByKey.getOrDefault(entry.getKey(), 0L)))
            .map(Map.Entry::getValue)
            .toList();
    int hotKeyCount = groupCount == 1 ? 0 : Math.min(MAX_HOT_KEY_COUNT, groupsByKey.size());
    List<Expression> alternatives = new ArrayList<>();
    for (List<List<@Nullable Object>> groups : groupsByKey.subList(0, hotKeyCount)) {
      alternatives.add(
          combine(
              "and",
              IntStream.range(0, groupCount)
                  .mapToObj(position -> matchValues(groups, position, columns))
                  .toList()));
    }
    if (hotKeyCount < groupsByKey.size()) {
      alternatives.add(
          matchValues(
              groupsByKey.stream().skip(hotKeyCount).flatMap(List::stream).toList(),
              keyPosition,
              columns));
    }
    return combine("or", alternatives);
  }

  /** Returns the funnel over the rows of the groups that {@link #createPredicate} accepts. */
  PlanNode.Aggregate restrictFunnel(List<List<@Nullable Object>> mergedRows) {
    // The separate conjunct on the key lets the scan skip all other keys.
    Expression predicate =
        combine(
            "and",
            Stream.of(
                    matchValues(
                        findUndecidedGroups(mergedRows), keyPosition, funnel.groupColumns()),
                    createPredicate(mergedRows, funnel.groupColumns()))
                .distinct()
                .toList());
    return new PlanNode.Aggregate(
        new PlanNode.Filter(funnel.input(), predicate), funnel.groupColumns(), funnel.calls());
  }

  /** Returns the funnel's output for the groups that {@link #restrictFunnel} leaves out. */
  PlanNode selectDecidedGroups(PlanNode merged, List<List<@Nullable Object>> mergedRows) {
    PlanNode levels =
        new PlanNode.Project(merged, Expressions.createReferences(funnel.getOutputTypes()));
    if (findUndecidedGroups(mergedRows).isEmpty()) {
      return levels;
    }
    Expression isRecomputed =
        new Call(
            "is_true",
            List.of(createPredicate(mergedRows, IntStream.range(0, groupCount).boxed().toList())),
            DataType.BOOLEAN);
    return new PlanNode.Filter(levels, new Call("not", List.of(isRecomputed), DataType.BOOLEAN));
  }

  private Expression matchValues(
      List<List<@Nullable Object>> rows, int position, List<Integer> columns) {
    Expression column =
        new Expression.ColumnReference(
            columns.get(position), funnel.getOutputTypes().get(position));
    List<Expression> arguments = new ArrayList<>(List.of(column));
    rows.stream()
        .map(row -> row.get(position))
        .filter(Objects::nonNull)
        .distinct()
        .forEach(value -> arguments.add(new Literal(value, column.type())));
    List<Expression> alternatives = new ArrayList<>();
    if (arguments.size() > 1) {
      alternatives.add(new Call("in", arguments, DataType.BOOLEAN));
    }
    if (rows.stream().anyMatch(row -> row.get(position) == null)) {
      alternatives.add(new Call("is_null", List.of(column), DataType.BOOLEAN));
    }
    return combine("or", alternatives);
  }

  private Optional<Object> getKey(List<@Nullable Object> row) {
    return Optional.ofNullable(row.get(keyPosition));
  }

  private static Expression combine(String operator, List<Expression> operands) {
    return operands.size() == 1
        ? operands.getFirst()
        : new Call(operator, operands, DataType.BOOLEAN);
  }

  private static long getLong(List<@Nullable Object> row, int position) {
    return (Long) Objects.requireNonNull(row.get(position));
  }

  private static AggregateCall createCall(String function, List<Integer> arguments, DataType type) {
    return new AggregateCall(function, arguments, List.of(), false, -1, List.of(), type);
  }
}
