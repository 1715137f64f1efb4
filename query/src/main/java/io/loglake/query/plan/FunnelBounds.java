package io.loglake.query.plan;

import io.loglake.core.type.DataType;
import io.loglake.engine.AggregateSplit;
import io.loglake.engine.AggregateSplitter;
import io.loglake.engine.aggregate.FunnelDefinition;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.task.ScanPredicates;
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
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides funnels of hot keys without moving their events. The best level within any one stripe is
 * a lower bound of a group's level, and the leading conditions seen in all stripes together are an
 * upper bound. The bounds meet for groups with many events; only the others need their events
 * merged, in a second stage. The ordinary keys of a hot bucket would need that stage in nearly
 * every funnel, so they send their few events in the first.
 */
final class FunnelBounds {
  /**
   * This many keys, those with the most rows of bounds, are filtered by group and not by key alone.
   */
  private static final int MAX_HOT_KEY_COUNT = 16;

  /** With more undecided groups, their predicate would be too large, and all events are merged. */
  static final int MAX_UNDECIDED_COUNT = 100_000;

  private final PlanNode.Aggregate aggregate;
  private final int callIndex;

  /** {@link #aggregate} with only the call at {@link #callIndex}. */
  private final PlanNode.Aggregate funnel;

  private final int keyPosition;
  private final int groupCount;

  private FunnelBounds(PlanNode.Aggregate aggregate, int callIndex, int keyPosition) {
    this.aggregate = aggregate;
    this.callIndex = callIndex;
    funnel =
        new PlanNode.Aggregate(
            aggregate.input(), aggregate.groupColumns(), List.of(aggregate.calls().get(callIndex)));
    this.keyPosition = keyPosition;
    groupCount = funnel.groupColumns().size();
  }

  /**
   * Returns the bounds of the first funnel of {@code aggregate} that has any, or null. A group
   * column must be one of {@code keyColumns}.
   */
  static @Nullable FunnelBounds tryMatch(PlanNode.Aggregate aggregate, Set<Integer> keyColumns) {
    Set<Integer> keyPositions =
        StageBuilder.findIndexes(aggregate.groupColumns(), keyColumns::contains);
    boolean hasPlainGroups =
        aggregate.getOutputTypes().stream()
            .limit(aggregate.groupColumns().size())
            .allMatch(GroupPredicates::supportsType);
    // The bounds need a level that more rows never lower. That holds for every mode except strict
    // order, where a row of another stripe can interrupt a chain.
    return aggregate.calls().stream()
        .filter(
            call ->
                call.function().equals(AggregateCall.FUNNEL_FUNCTION)
                    && !FunnelDefinition.parseCall(call).readsAllRows())
        .findFirst()
        .filter(_ -> hasPlainGroups && !keyPositions.isEmpty())
        .map(
            call ->
                new FunnelBounds(
                    aggregate, aggregate.calls().indexOf(call), Collections.min(keyPositions)))
        .orElse(null);
  }

  List<Integer> listGroupColumns() {
    return IntStream.range(0, groupCount).boxed().toList();
  }

  /** Returns the aggregate without this funnel, or null if it has no other call. */
  PlanNode.@Nullable Aggregate tryCreateSideAggregate() {
    List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
    calls.remove(callIndex);
    return calls.isEmpty()
        ? null
        : new PlanNode.Aggregate(aggregate.input(), aggregate.groupColumns(), calls);
  }

  /** Returns the output of the whole aggregate, from one row a group of each of the two inputs. */
  PlanNode attachSideResults(PlanNode levels, PlanNode sideRows) {
    List<DataType> types = aggregate.getOutputTypes();
    int levelColumn = groupCount + callIndex;
    List<Expression> sideColumns =
        new ArrayList<>(Expressions.createReferences(sideRows.getOutputTypes()));
    sideColumns.add(levelColumn, new Literal(null, types.get(levelColumn)));
    List<Expression> levelColumns =
        new ArrayList<>(Expressions.createReferences(levels.getOutputTypes()));
    List<AggregateCall> calls = new ArrayList<>();
    for (int column = groupCount; column < types.size(); column++) {
      if (column != levelColumn) {
        levelColumns.add(column, new Literal(null, types.get(column)));
      }
      calls.add(createCall("any_value", List.of(column), types.get(column)));
    }
    return new PlanNode.Aggregate(
        new PlanNode.UnionAll(
            List.of(
                new PlanNode.Project(levels, levelColumns),
                new PlanNode.Project(sideRows, sideColumns))),
        listGroupColumns(),
        calls);
  }

  /**
   * Returns the plan for one stripe. Its columns are the groups, a state, a level and the bit mask
   * of the conditions seen. Each group has a row without the state. A group with one of {@code
   * lightKeys} has a second row with only the state, which holds its events.
   */
  PlanNode createStripePlan(PlanNode lightKeys) {
    AggregateCall level = funnel.calls().getFirst();
    PlanNode bounds =
        new PlanNode.Aggregate(
            funnel.input(),
            funnel.groupColumns(),
            List.of(
                level,
                new AggregateCall(
                    AggregateCall.FUNNEL_STEPS_FUNCTION,
                    level.arguments(),
                    List.of(),
                    false,
                    level.filterColumn(),
                    List.of(),
                    DataType.BIGINT)));
    List<Expression> boundColumns =
        new ArrayList<>(Expressions.createReferences(bounds.getOutputTypes()));
    boundColumns.add(groupCount, new Literal(null, DataType.BINARY));
    // A semi-join would deduplicate the keys again, which takes their count out of the kernel.
    PlanNode lightRows =
        new PlanNode.Join(
            PlanNode.JoinType.INNER,
            funnel.input(),
            lightKeys,
            List.of(funnel.groupColumns().get(keyPosition)),
            List.of(0),
            null);
    PlanNode states = splitFunnel().getPartial().withChildren(List.of(lightRows));
    List<Expression> stateColumns =
        new ArrayList<>(Expressions.createReferences(states.getOutputTypes()));
    stateColumns.add(new Literal(null, level.type()));
    stateColumns.add(new Literal(null, DataType.BIGINT));
    return new PlanNode.UnionAll(
        List.of(
            new PlanNode.Project(bounds, boundColumns),
            new PlanNode.Project(states, stateColumns)));
  }

  /**
   * Merges the stripes' rows into the groups, a lower bound of the level, the conditions seen, and
   * the number of stripes that have the group. That number is 1 if all of them sent its events.
   */
  PlanNode createMergePlan(PlanNode stripeRows) {
    DataType levelType = funnel.calls().getFirst().type();
    PlanNode stateLevels = splitFunnel().createFinish(stripeRows).getChildren().getFirst();
    PlanNode merged =
        new PlanNode.Aggregate(
            stripeRows,
            listGroupColumns(),
            List.of(
                ((PlanNode.Aggregate) stateLevels).calls().getFirst(),
                createCall("max", List.of(groupCount + 1), levelType),
                createCall("bit_or", List.of(groupCount + 2), DataType.BIGINT),
                createCall("count", List.of(groupCount + 1), DataType.BIGINT),
                createCall("count", List.of(), DataType.BIGINT)));
    List<Expression> columns = Expressions.createReferences(merged.getOutputTypes());
    Expression stripeCount = columns.get(groupCount + 3);
    Expression hasAllEvents =
        FunctionCatalog.createCall(
            "=",
            List.of(
                columns.get(groupCount + 4),
                FunctionCatalog.createCall("+", List.of(stripeCount, stripeCount))));
    List<Expression> outputs = new ArrayList<>(columns.subList(0, groupCount));
    outputs.add(
        FunctionCatalog.createCall("greatest", columns.subList(groupCount, groupCount + 2)));
    outputs.add(columns.get(groupCount + 2));
    outputs.add(
        new Expression.Call(
            "case",
            List.of(hasAllEvents, new Literal(1L, DataType.BIGINT), stripeCount),
            DataType.BIGINT));
    return new PlanNode.Project(merged, outputs);
  }

  private AggregateSplit splitFunnel() {
    return AggregateSplitter.split(funnel, Set.of()).orElseThrow();
  }

  /** Returns the merged rows of groups that are in several stripes and have their next step. */
  PlanNode selectUndecidedGroups(PlanNode merged) {
    List<Expression> columns = Expressions.createReferences(merged.getOutputTypes());
    Expression one = new Literal(1L, DataType.BIGINT);
    List<Long> levels = LongStream.rangeClosed(0, Integer.SIZE).boxed().toList();
    Expression nextStepBit =
        Expressions.createLookup(
            columns.get(groupCount),
            levels,
            levels.stream().map(level -> 1L << level).toList(),
            DataType.BIGINT);
    Expression nextSteps =
        FunctionCatalog.createCall("/", List.of(columns.get(groupCount + 1), nextStepBit));
    PlanNode undecided =
        new PlanNode.Filter(
            merged,
            GroupPredicates.combinePredicates(
                "and",
                List.of(
                    FunctionCatalog.createCall(">", List.of(columns.get(groupCount + 2), one)),
                    FunctionCatalog.createCall(
                        "=",
                        List.of(
                            FunctionCatalog.createCall(
                                "%", List.of(nextSteps, new Literal(2L, DataType.BIGINT))),
                            one)))));
    return new PlanNode.Sort(undecided, List.of(), 0, MAX_UNDECIDED_COUNT + 1);
  }

  PlanNode.Aggregate getFunnel() {
    return funnel;
  }

  /** Returns the buckets of the keys of {@code undecidedRows}. */
  Set<Integer> findBuckets(List<List<@Nullable Object>> undecidedRows) {
    return undecidedRows.stream()
        .map(row -> ScanPredicates.computeBucket(row.get(keyPosition)))
        .collect(Collectors.toSet());
  }

  /** Returns a predicate over {@code columns} that accepts at least the undecided groups. */
  private Expression createPredicate(
      List<List<@Nullable Object>> undecidedRows, List<Integer> columns) {
    Map<Optional<Object>, Long> weightByKey =
        undecidedRows.stream()
            .collect(
                Collectors.groupingBy(
                    this::getKey, Collectors.summingLong(row -> getLong(row, groupCount + 2))));
    List<List<List<@Nullable Object>>> groupsByKey =
        undecidedRows.stream().collect(Collectors.groupingBy(this::getKey)).entrySet().stream()
            .sorted(
                Comparator.comparingLong(entry -> -weightByKey.getOrDefault(entry.getKey(), 0L)))
            .map(Map.Entry::getValue)
            .toList();
    int hotKeyCount = groupCount == 1 ? 0 : Math.min(MAX_HOT_KEY_COUNT, groupsByKey.size());
    List<Expression> alternatives = new ArrayList<>();
    for (List<List<@Nullable Object>> groups : groupsByKey.subList(0, hotKeyCount)) {
      alternatives.add(
          GroupPredicates.combinePredicates(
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
    return GroupPredicates.combinePredicates("or", alternatives);
  }

  /** Returns the funnel over the rows of the groups that {@link #createPredicate} accepts. */
  PlanNode.Aggregate restrictFunnel(List<List<@Nullable Object>> undecidedRows) {
    // The separate conjunct on the key lets the scan skip all other keys.
    Expression predicate =
        GroupPredicates.combinePredicates(
            "and",
            Stream.of(
                    matchValues(undecidedRows, keyPosition, funnel.groupColumns()),
                    createPredicate(undecidedRows, funnel.groupColumns()))
                .distinct()
                .toList());
    return new PlanNode.Aggregate(
        new PlanNode.Filter(funnel.input(), predicate), funnel.groupColumns(), funnel.calls());
  }

  /** Returns the funnel's output for the groups that {@link #restrictFunnel} leaves out. */
  PlanNode selectDecidedGroups(PlanNode merged, List<List<@Nullable Object>> undecidedRows) {
    PlanNode levels =
        new PlanNode.Project(merged, Expressions.createReferences(funnel.getOutputTypes()));
    if (undecidedRows.isEmpty()) {
      return levels;
    }
    return new PlanNode.Filter(
        levels,
        GroupPredicates.createComplement(createPredicate(undecidedRows, listGroupColumns())));
  }

  private Expression matchValues(
      List<List<@Nullable Object>> rows, int position, List<Integer> columns) {
    return GroupPredicates.matchValues(
        new Expression.ColumnReference(
            columns.get(position), funnel.getOutputTypes().get(position)),
        rows,
        position);
  }

  private Optional<Object> getKey(List<@Nullable Object> row) {
    return Optional.ofNullable(row.get(keyPosition));
  }

  private static long getLong(List<@Nullable Object> row, int position) {
    return (Long) Objects.requireNonNull(row.get(position));
  }

  static AggregateCall createCall(String function, List<Integer> arguments, DataType type) {
    return new AggregateCall(function, arguments, List.of(), false, -1, List.of(), type);
  }
}
