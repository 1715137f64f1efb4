package io.loglake.engine;

import static java.util.Objects.requireNonNull;

import io.loglake.core.type.DataType;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.aggregate.AggregateStep;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanNode.Aggregate;
import io.loglake.engine.plan.PlanNode.Filter;
import io.loglake.engine.plan.PlanNode.Project;
import io.loglake.engine.plan.PlanNode.UnionAll;
import io.loglake.engine.plan.SemiJoins;
import io.loglake.engine.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rewrites an aggregation for distribution. The partial output has the group columns, then the
 * arguments of DISTINCT calls that may repeat across shards, then one column per partial result.
 * Each such DISTINCT argument list has its own branch of a UNION ALL, in which the other columns
 * are NULL. Only a repeatable scan is read once per branch; the rows of any other input are
 * replicated.
 */
public final class AggregateSplitter {
  private final Aggregate aggregate;
  private final Set<Integer> lowCardinalityColumns;
  private final List<DataType> inputTypes;
  private final int groupCount;
  private final List<DistinctInput> distinctInputs = new ArrayList<>();
  private final List<AggregateCall> partialCalls = new ArrayList<>();
  private final List<AggregateCall> combineCalls = new ArrayList<>();

  /** The calls of the aggregation that turns combined rows into results, if one is needed. */
  private final List<AggregateCall> regroupingCalls = new ArrayList<>();

  private final List<Expression> results = new ArrayList<>();
  private final Map<Integer, AggregateSplit.Measure> measureByOutputColumn = new HashMap<>();
  private int keyCount;
  private boolean needsRegrouping;

  private record DistinctInput(List<Integer> arguments, int filterColumn) {}

  private AggregateSplitter(Aggregate aggregate, Set<Integer> lowCardinalityColumns) {
    this.lowCardinalityColumns = lowCardinalityColumns;
    this.aggregate = aggregate;
    inputTypes = aggregate.input().getOutputTypes();
    groupCount = aggregate.groupColumns().size();
    keyCount = groupCount;
  }

  /**
   * Returns empty if a call needs all rows of a group in one place.
   *
   * @param disjointColumns input columns of which each value occurs in only one shard
   */
  public static Optional<AggregateSplit> split(Aggregate aggregate, Set<Integer> disjointColumns) {
    return split(aggregate, disjointColumns, Set.of());
  }

  /**
   * Like {@link #split(Aggregate, Set)}. If all DISTINCT calls have one argument of {@code
   * lowCardinalityColumns}, it becomes a group column of all calls, and the input is read once.
   */
  public static Optional<AggregateSplit> split(
      Aggregate aggregate, Set<Integer> disjointColumns, Set<Integer> lowCardinalityColumns) {
    if (!aggregate.calls().stream().allMatch(AggregateSplitter::isSplittable)) {
      return Optional.empty();
    }
    return Optional.of(
        new AggregateSplitter(aggregate, lowCardinalityColumns)
            .createSplit(
                call ->
                    call.distinct()
                        && !AggregateRegistry.ignoresDuplicates(call)
                        && Collections.disjoint(call.arguments(), disjointColumns)
                        && Collections.disjoint(aggregate.groupColumns(), disjointColumns)));
  }

  private static boolean isSplittable(AggregateCall call) {
    String function = call.function();
    return !AggregateRegistry.isOrderSensitive(call)
        && !(call.distinct() && function.endsWith("_agg"))
        && (function.equals("avg")
            || AggregateRegistry.findCombiningFunction(function) != null
            || AggregateRegistry.findStateFunction(function) != null);
  }

  private AggregateSplit createSplit(Predicate<AggregateCall> repeatsAcrossShards) {
    Map<DistinctInput, Integer> firstColumns = new HashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      DistinctInput input = new DistinctInput(call.arguments(), call.filterColumn());
      if (repeatsAcrossShards.test(call) && firstColumns.putIfAbsent(input, keyCount) == null) {
        distinctInputs.add(input);
        keyCount += call.arguments().size();
      }
    }
    needsRegrouping =
        !distinctInputs.isEmpty()
            || aggregate.calls().stream()
                .anyMatch(call -> AggregateRegistry.findStateFunction(call.function()) != null);
    results.addAll(
        Expressions.createReferences(
            aggregate.groupColumns().stream().map(inputTypes::get).toList()));
    for (AggregateCall call : aggregate.calls()) {
      if (repeatsAcrossShards.test(call)) {
        int firstColumn =
            requireNonNull(
                firstColumns.get(new DistinctInput(call.arguments(), call.filterColumn())));
        if (call.function().equals("count")) {
          measureByOutputColumn.put(results.size(), new AggregateSplit.Measure(firstColumn, true));
        }
        results.add(
            addRegroupingCall(
                new AggregateCall(
                    call.function(),
                    IntStream.range(firstColumn, firstColumn + call.arguments().size())
                        .boxed()
                        .toList(),
                    call.constants(),
                    false,
                    -1,
                    moveOrdering(call, firstColumn),
                    call.type())));
      } else {
        results.add(splitCall(call));
        if (call.function().equals("count")
            || (call.function().equals("sum") && !call.type().equals(DataType.INTERVAL))) {
          int partialIndex =
              partialCalls.indexOf(
                  deriveCall(call, call.function(), call.constants(), call.type()));
          measureByOutputColumn.put(
              results.size() - 1, new AggregateSplit.Measure(keyCount + partialIndex, false));
        }
      }
    }
    List<Integer> groupColumns = IntStream.range(0, groupCount).boxed().toList();
    return new AggregateSplit(
        createPartial(),
        keyCount,
        combineCalls,
        rows -> needsRegrouping ? new Aggregate(rows, groupColumns, regroupingCalls) : rows,
        distinctInputs.isEmpty(),
        rows -> new Project(rows, results),
        measureByOutputColumn);
  }

  /** Adds the partial results that {@code call} needs and returns the expression for its value. */
  private Expression splitCall(AggregateCall call) {
    String function = call.function();
    String stateFunction = AggregateRegistry.findStateFunction(function);
    if (stateFunction != null) {
      return splitStateCall(call, stateFunction);
    }
    if (function.equals("avg")) {
      DataType sumType = AggregateRegistry.getSumType(inputTypes.get(call.arguments().getFirst()));
      return AggregateRegistry.createAverage(
          splitCall(deriveCall(call, "sum", List.of(), sumType)),
          splitCall(deriveCall(call, "count", List.of(), DataType.BIGINT)));
    }
    AggregateCall combineCall =
        addPartialCall(
            deriveCall(call, function, call.constants(), call.type()),
            requireNonNull(AggregateRegistry.findCombiningFunction(function)),
            call.constants());
    Expression result =
        needsRegrouping
            ? addRegroupingCall(combineCall)
            : new ColumnReference(combineCall.arguments().getFirst(), call.type());
    return function.equals("count")
        ? new Call("coalesce", List.of(result, new Literal(0L, DataType.BIGINT)), DataType.BIGINT)
        : result;
  }

  private Expression splitStateCall(AggregateCall call, String stateFunction) {
    AggregateStep callStep = AggregateStep.parseStep(call.function());
    List<Literal> constants =
        callStep.readsStates()
            ? call.constants()
            : Stream.concat(
                    call.constants().stream(),
                    Stream.of(new Literal(null, inputTypes.get(call.arguments().getFirst()))))
                .toList();
    // Only a funnel's state depends on a constant; percentiles of one column share their state.
    List<Literal> mergeConstants =
        AggregateCall.FUNNEL_FUNCTIONS.contains(stateFunction)
            ? constants
            : List.of(constants.getLast());
    AggregateCall partialCall =
        deriveCall(
            call,
            (callStep.readsStates() ? AggregateStep.MERGE : AggregateStep.PARTIAL)
                .createName(stateFunction),
            mergeConstants.subList(0, mergeConstants.size() - (callStep.readsStates() ? 0 : 1)),
            DataType.BINARY);
    List<Integer> stateColumn =
        addPartialCall(partialCall, AggregateStep.MERGE.createName(stateFunction), mergeConstants)
            .arguments();
    AggregateStep lastStep = callStep.writesStates() ? AggregateStep.MERGE : AggregateStep.FINAL;
    return addRegroupingCall(
        new AggregateCall(
            lastStep.createName(call.function()),
            stateColumn,
            constants,
            false,
            -1,
            moveOrdering(call, stateColumn.getFirst()),
            call.type()));
  }

  private static List<SortKey> moveOrdering(AggregateCall call, int column) {
    return call.ordering().stream()
        .limit(1)
        .map(key -> new SortKey(column, key.descending(), key.nullsFirst()))
        .toList();
  }

  private static AggregateCall deriveCall(
      AggregateCall call, String function, List<Literal> constants, DataType type) {
    return new AggregateCall(
        function,
        call.arguments(),
        constants,
        call.distinct() && !AggregateRegistry.ignoresDuplicates(call),
        call.filterColumn(),
        List.of(),
        type);
  }

  /**
   * Adds {@code call} unless an equal one exists, and returns the call that combines its results.
   */
  private AggregateCall addPartialCall(
      AggregateCall call, String combiningFunction, List<Literal> constants) {
    if (!partialCalls.contains(call)) {
      combineCalls.add(
          new AggregateCall(
              combiningFunction,
              List.of(keyCount + partialCalls.size()),
              constants,
              false,
              -1,
              List.of(),
              call.type()));
      partialCalls.add(call);
    }
    return combineCalls.get(partialCalls.indexOf(call));
  }

  private Expression addRegroupingCall(AggregateCall call) {
    if (!regroupingCalls.contains(call)) {
      regroupingCalls.add(call);
    }
    return new ColumnReference(groupCount + regroupingCalls.indexOf(call), call.type());
  }

  private PlanNode createPartial() {
    Aggregate plainBranch =
        new Aggregate(aggregate.input(), aggregate.groupColumns(), partialCalls);
    if (distinctInputs.isEmpty()) {
      return plainBranch;
    }
    DistinctInput firstInput = distinctInputs.getFirst();
    if (distinctInputs.size() == 1
        && firstInput.filterColumn() < 0
        && lowCardinalityColumns.containsAll(firstInput.arguments())) {
      return new Aggregate(aggregate.input(), listGroupColumns(firstInput), partialCalls);
    }
    List<DataType> types =
        Stream.concat(
                Stream.concat(
                        aggregate.groupColumns().stream(),
                        distinctInputs.stream().flatMap(input -> input.arguments().stream()))
                    .map(inputTypes::get),
                partialCalls.stream().map(AggregateCall::type))
            .toList();
    List<PlanNode> branches = new ArrayList<>();
    int firstColumn = groupCount;
    for (DistinctInput input : distinctInputs) {
      PlanNode rows =
          input.filterColumn() < 0
              ? aggregate.input()
              : new Filter(
                  aggregate.input(), new ColumnReference(input.filterColumn(), DataType.BOOLEAN));
      branches.add(
          padBranch(new Aggregate(rows, listGroupColumns(input), List.of()), firstColumn, types));
      firstColumn += input.arguments().size();
    }
    // A group must appear even if every FILTER clause rejects all its rows.
    if (!partialCalls.isEmpty()
        || (groupCount > 0
            && distinctInputs.stream().allMatch(input -> input.filterColumn() >= 0))) {
      branches.add(padBranch(plainBranch, keyCount, types));
    }
    if (branches.size() == 1) {
      return branches.getFirst();
    }
    return SemiJoins.isScanWithCohorts(aggregate.input())
        ? new UnionAll(branches)
        : createReplicatedPartial(branches.size());
  }

  /**
   * Computes all branches from one evaluation of the input. Copy {@code n} of a row serves the n-th
   * DISTINCT argument list, and the copy after those serves the other calls.
   */
  private PlanNode createReplicatedPartial(long branchCount) {
    List<Expression> columns = new ArrayList<>(Expressions.createReferences(inputTypes));
    PlanNode copies =
        new PlanNode.Replicate(
            new Project(
                aggregate.input(),
                Stream.concat(
                        columns.stream(), Stream.of(new Literal(branchCount, DataType.BIGINT)))
                    .toList()),
            inputTypes.size());
    List<Integer> groupColumns = new ArrayList<>(aggregate.groupColumns());
    long copyNumber = 1;
    for (DistinctInput input : distinctInputs) {
      Expression condition = createCopyCondition(copyNumber++, input.filterColumn());
      for (int argument : input.arguments()) {
        groupColumns.add(columns.size());
        columns.add(Expressions.createGuardedValue(condition, columns.get(argument)));
      }
    }
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : partialCalls) {
      calls.add(
          new AggregateCall(
              call.function(),
              call.arguments(),
              call.constants(),
              call.distinct(),
              columns.size(),
              call.ordering(),
              call.type()));
      columns.add(createCopyCondition(copyNumber, call.filterColumn()));
    }
    return new Aggregate(new Project(copies, columns), groupColumns, calls);
  }

  private Expression createCopyCondition(long copyNumber, int filterColumn) {
    Expression isCopy =
        new Call(
            "=",
            List.of(
                new ColumnReference(inputTypes.size() + 1, DataType.BIGINT),
                new Literal(copyNumber, DataType.BIGINT)),
            DataType.BOOLEAN);
    return filterColumn < 0
        ? isCopy
        : new Call(
            "and",
            List.of(isCopy, new ColumnReference(filterColumn, DataType.BOOLEAN)),
            DataType.BOOLEAN);
  }

  private List<Integer> listGroupColumns(DistinctInput input) {
    return Stream.concat(aggregate.groupColumns().stream(), input.arguments().stream()).toList();
  }

  /**
   * Moves the columns after the group columns to {@code firstColumn} and fills the others with
   * NULL.
   */
  private PlanNode padBranch(Aggregate branch, int firstColumn, List<DataType> types) {
    List<Expression> columns = Expressions.createReferences(branch.getOutputTypes());
    if (columns.size() == types.size()) {
      return branch;
    }
    return new Project(
        branch,
        IntStream.range(0, types.size())
            .mapToObj(
                index -> {
                  int sourceIndex =
                      index < groupCount
                          ? index
                          : index < firstColumn ? columns.size() : index - firstColumn + groupCount;
                  return sourceIndex < columns.size()
                      ? columns.get(sourceIndex)
                      : new Literal(null, types.get(index));
                })
            .toList());
  }
}
