package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.mapList;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.aggregate.Accumulator;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.aggregate.CallInput;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.aggregate.TopGroupFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An {@link OuterAggregate} over one row for each cell of {@link LevelCounts}. Such a row has the
 * funnel's columns, then the cell's count of units, the weight, and then the result of each side
 * call.
 */
final class WeightedAggregate {
  private static final Set<String> IDEMPOTENT_FUNCTIONS =
      Set.of("min", "max", "bool_and", "bool_or", "every");

  final List<SideCall> sideCalls = new ArrayList<>();

  final LevelZero levelZero;

  private final OuterAggregate source;
  private final List<DataType> cellTypes;
  private final Expression weight;

  /** The input of {@link #calls}, over the row of a cell. */
  private final List<Expression> inputs;

  private final List<AggregateCall> calls = new ArrayList<>();
  private final List<Expression> results;
  private final boolean keepsGroups;
  private final boolean groupsByLevel;
  private final int levelColumn;
  private final int stepCount;

  /**
   * An outer call whose argument is the result of a side aggregate.
   *
   * @param sideIndex the index of that aggregate among the side aggregates
   */
  record SideCall(AggregateCall call, List<DataType> inputTypes, int sideIndex) {}

  /**
   * A count by which a top-N orders the outer groups; see {@link TopGroupFilter}.
   *
   * @param column its column in the result of {@link #mergeCells}
   * @param levels the levels of the units that it may count
   * @param isExact whether it counts all units of those levels
   */
  record RankedCount(
      AggregateCall call, int column, int[] levels, boolean isExact, boolean groupsByLevel) {}

  private WeightedAggregate(OuterAggregate source, FunnelQuery query, int levelColumn) {
    this.source = source;
    this.levelColumn = levelColumn;
    stepCount = query.stepCount;
    // A side aggregate also reads the rows that satisfy no step.
    levelZero =
        query.aggregate.calls().size() > 1
            ? LevelZero.COUNTS
            : LevelZero.analyzeAggregate(source, levelColumn, query.stepCount);
    cellTypes = new ArrayList<>(source.funnel().getOutputTypes());
    List<Expression> columns = Expressions.createReferences(cellTypes);
    weight = addCellColumn(DataType.BIGINT);
    inputs = new ArrayList<>(source.outputs());
    results = new ArrayList<>(Expressions.createReferences(source.outer().getOutputTypes()));
    Set<Expression> groups =
        source.outer().groupColumns().stream()
            .map(inputs::get)
            .collect(Collectors.toCollection(HashSet::new));
    groupsByLevel = groups.remove(columns.get(levelColumn));
    keepsGroups =
        source.conjuncts().isEmpty()
            && !groups.isEmpty()
            && !(groupsByLevel && query.isKeyRead)
            && groups.equals(
                query.outputPositions.stream().map(columns::get).collect(Collectors.toSet()));
  }

  /** Returns null if {@code outer} needs a row for each unit. */
  static @Nullable WeightedAggregate tryCreate(OuterAggregate outer, FunnelQuery query) {
    OuterAggregate source =
        query.needsEvents || query.needsSeenSteps
            ? null
            : outer.tryIgnoreKeyValues(query.keyPosition);
    if (source == null) {
      return null;
    }
    int levelColumn = -1;
    List<Integer> sideColumns = new ArrayList<>();
    int column = query.aggregate.groupColumns().size();
    for (AggregateCall call : query.aggregate.calls()) {
      if (query.isResult(call)) {
        levelColumn = column++;
      } else {
        sideColumns.add(column++);
      }
    }
    Predicate<Expression> readsSide =
        expression -> Expressions.findColumns(expression).stream().anyMatch(sideColumns::contains);
    WeightedAggregate aggregate = new WeightedAggregate(source, query, levelColumn);
    List<Expression> outputs = source.outputs();
    for (AggregateCall call : source.outer().calls()) {
      boolean isSideCall =
          AggregateRegistry.listInputColumns(call).stream().map(outputs::get).anyMatch(readsSide)
              || (call.filterColumn() >= 0 && readsSide.test(outputs.get(call.filterColumn())));
      if (!(isSideCall
          ? aggregate.tryAddSideCall(call, sideColumns)
          : aggregate.tryAddWeightedCall(call))) {
        return null;
      }
    }
    return Stream.concat(
                source.conjuncts().stream(),
                source.outer().groupColumns().stream().map(outputs::get))
            .anyMatch(readsSide)
        ? null
        : aggregate;
  }

  /**
   * Returns whether each outer group is adjacent cells of one output group, so that {@link
   * #mergeCells} applies.
   */
  boolean keepsGroups() {
    return keepsGroups;
  }

  @Nullable RankedCount findRankedCount() {
    int index = Iterables.indexOf(source.outer().calls(), TopGroupFilter::isMarked);
    if (index < 0 || !keepsGroups) {
      return null;
    }
    AggregateCall call = source.outer().calls().get(index);
    int[] levels =
        IntStream.rangeClosed(0, stepCount)
            .filter(
                level ->
                    call.filterColumn() < 0
                        || !LevelZero.rejectsLevel(
                            inputs.get(call.filterColumn()), levelColumn, level))
            .toArray();
    boolean isExact =
        call.arguments().isEmpty()
            && (call.filterColumn() < 0
                || Arrays.stream(levels)
                    .allMatch(
                        level ->
                            LevelZero.substituteLevel(
                                    inputs.get(call.filterColumn()), levelColumn, level)
                                instanceof Literal));
    return new RankedCount(
        call, source.outer().groupColumns().size() + index, levels, isExact, groupsByLevel);
  }

  /** Returns the plan over the rows of {@link LevelCounts}. */
  PlanNode createPlan() {
    PlanNode aggregate =
        new PlanNode.Aggregate(
            new PlanNode.Project(source.filterInput(cellTypes), inputs),
            source.outer().groupColumns(),
            calls);
    return new PlanNode.Project(
        keepsGroups ? new PlanNode.Input(0, aggregate.getOutputTypes()) : aggregate, results);
  }

  /**
   * Aggregates the {@code rows} of all cells of some output groups, whose {@code groups} and {@code
   * levels} ascend.
   */
  Batch mergeCells(Batch rows, int[] groups, long[] levels, QueryContext context) {
    int[] outerGroups = new int[rows.rowCount()];
    int[] firstRows = new int[rows.rowCount()];
    int levelMask = groupsByLevel ? -1 : 0;
    int count = 1;
    for (int row = 1; row < outerGroups.length; row++) {
      firstRows[count] = row;
      count +=
          StepMasks.testNonZero(
              (groups[row] ^ groups[row - 1]) | ((levels[row] ^ levels[row - 1]) & levelMask));
      outerGroups[row] = count - 1;
    }
    Batch input =
        new Batch(
            mapList(inputs, expression -> ExpressionCompiler.compile(expression).evaluate(rows)),
            rows.rowCount());
    List<ColumnVector> columns = new ArrayList<>();
    for (int column : source.outer().groupColumns()) {
      columns.add(
          count == rows.rowCount()
              ? input.getColumn(column)
              : input.getColumn(column).gather(firstRows, count));
    }
    for (AggregateCall call : calls) {
      try (MemoryAccount memory = new MemoryAccount(context)) {
        Accumulator accumulator =
            AggregateRegistry.createAccumulator(
                call, Lists.transform(inputs, Expression::type), true, memory);
        accumulator.ensureGroups(count);
        new CallInput(call).addRows(accumulator, outerGroups, input);
        columns.add(accumulator.getResults(0, count));
      }
    }
    return new Batch(columns, count);
  }

  /** {@link CellTotals} skips NULL, which all of the accepted functions ignore. */
  private boolean tryAddSideCall(AggregateCall call, List<Integer> sideColumns) {
    boolean isSum = Set.of("count", "sum").contains(call.function());
    if (call.distinct()
        || call.filterColumn() >= 0
        || call.arguments().size() != 1
        || !(isSum || IDEMPOTENT_FUNCTIONS.contains(call.function()))
        || !(inputs.get(call.arguments().getFirst()) instanceof ColumnReference argument)) {
      return false;
    }
    sideCalls.add(
        new SideCall(
            call,
            Lists.transform(source.outputs(), Expression::type),
            sideColumns.indexOf(argument.index())));
    addCall(isSum ? "sum" : call.function(), addCellColumn(call.type()), call);
    return true;
  }

  private boolean tryAddWeightedCall(AggregateCall call) {
    if (call.distinct() || IDEMPOTENT_FUNCTIONS.contains(call.function())) {
      calls.add(call);
    } else if (call.function().equals("count")
        || (call.function().equals("sum")
            && Set.of(DataType.BIGINT, DataType.NUMERIC).contains(call.type()))) {
      addCall("sum", createWeightedArgument(call), call);
    } else {
      return false;
    }
    return true;
  }

  private Expression addCellColumn(DataType type) {
    cellTypes.add(type);
    return new ColumnReference(cellTypes.size() - 1, type);
  }

  /** Adds a call of {@code function} that replaces {@code outerCall}. */
  private void addCall(String function, Expression argument, AggregateCall outerCall) {
    if (outerCall.function().equals("count")) {
      int column = source.outer().groupColumns().size() + calls.size();
      results.set(
          column,
          new Call(
              "coalesce",
              List.of(results.get(column), new Literal(0L, DataType.BIGINT)),
              DataType.BIGINT));
    }
    calls.add(
        new AggregateCall(
            function,
            List.of(inputs.size()),
            List.of(),
            false,
            outerCall.filterColumn(),
            List.of(),
            outerCall.type()));
    inputs.add(argument);
  }

  private Expression createWeightedArgument(AggregateCall call) {
    if (call.arguments().isEmpty()) {
      return weight;
    }
    Expression argument = inputs.get(call.arguments().getFirst());
    return call.function().equals("count")
        ? Expressions.createGuardedValue(
            FunctionCatalog.createCall(
                "not", List.of(FunctionCatalog.createCall("is_null", List.of(argument)))),
            weight)
        : FunctionCatalog.createCall(
            "*",
            List.of(
                FunctionCatalog.createCast(argument, call.type()),
                FunctionCatalog.createCast(weight, call.type())));
  }
}
