package io.loglake.scan.aggregate;

import com.google.common.collect.Lists;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.aggregate.Accumulator;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.value.Numbers;
import io.loglake.scan.group.ExpressionReader;
import io.loglake.scan.group.RangeBatch;
import io.loglake.scan.task.ScanPipeline;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Any aggregate call: evaluates its arguments on the selected rows and feeds the engine's
 * accumulator.
 */
final class EngineMeasure implements Measure {
  private static final Set<String> NULL_IGNORING_FUNCTIONS =
      Set.of("count", "sum", "avg", "min", "max");

  private final Accumulator accumulator;
  private final List<ExpressionReader> arguments;
  private final boolean skipsNullInputs;
  private final boolean ignoresDuplicates;
  private final boolean isSum;

  /** A DECIMAL input is unscaled, while its NUMERIC sum is not. */
  private final double resultUnitsPerInputUnit;

  private final RangeBatch expandedRows = new RangeBatch();
  private final IntArrayList valueGroups = new IntArrayList();

  EngineMeasure(
      ScanPipeline pipeline, AggregateCall call, boolean isGrouped, MemoryAccount memory) {
    List<Expression> outputs = pipeline.outputs();
    accumulator =
        AggregateRegistry.createAccumulator(
            call, Lists.transform(outputs, Expression::type), isGrouped, memory);
    arguments =
        AggregateRegistry.listInputColumns(call).stream()
            .map(column -> new ExpressionReader(pipeline, getArgument(pipeline, call, column)))
            .toList();
    isSum = call.function().equals("sum") && !call.distinct();
    resultUnitsPerInputUnit =
        isSum && !call.type().isLongBacked()
            ? Math.pow(10, -outputs.get(call.arguments().getFirst()).type().scale())
            : 1;
    ignoresDuplicates = call.distinct() || AggregateRegistry.ignoresDuplicates(call);
    skipsNullInputs =
        NULL_IGNORING_FUNCTIONS.contains(call.function()) && arguments.getFirst().propagatesNull();
  }

  /**
   * Returns the input {@code column} of {@code call}. The planner wraps an argument that can fail
   * in a CASE on the FILTER clause, which is removed because every row of a batch has passed that
   * clause.
   */
  static Expression getArgument(ScanPipeline pipeline, AggregateCall call, int column) {
    Expression argument = pipeline.outputs().get(column);
    return call.filterColumn() >= 0
            && argument instanceof Call guard
            && guard.arguments().size() == 3
            && guard.equals(
                Expressions.createGuardedValue(
                    pipeline.outputs().get(call.filterColumn()), guard.arguments().get(1)))
        ? guard.arguments().get(1)
        : argument;
  }

  @Override
  public Stream<Column> getColumns() {
    return arguments.stream().flatMap(argument -> argument.getColumns().stream());
  }

  @Override
  public void bind(KeyOrdinals ordinals, SegmentReader reader) {
    arguments.forEach(argument -> argument.bind(reader));
  }

  @Override
  public void ensureGroups(int groupLimit) {
    accumulator.ensureGroups(groupLimit);
  }

  @Override
  public void addBatch(RangeBatch batch) {
    readArguments(batch, accumulator::addRows);
  }

  @Override
  public boolean hasWeights() {
    return isSum;
  }

  @Override
  public void writeWeights(RangeBatch batch, double[] weights) {
    readArguments(
        batch,
        (groups, values) -> {
          ColumnVector numbers = values.getColumn(0);
          for (int row = 0, lastGroup = -1; row < values.rowCount(); row++) {
            if (!numbers.isNull(row)) {
              weights[groups[row]] =
                  (groups[row] == lastGroup ? weights[lastGroup] : 0)
                      + resultUnitsPerInputUnit * Numbers.getUpperBound(numbers, row);
              lastGroup = groups[row];
            }
          }
        });
  }

  /** Passes groups and their arguments to {@code consumer}, in the order of the ranges. */
  private void readArguments(RangeBatch batch, BiConsumer<int[], Batch> consumer) {
    if (skipsNullInputs
        && arguments.getFirst().tryReadNonNullRows(batch, valueGroups)
            instanceof ColumnVector values) {
      if (values.size() > 0) {
        consumer.accept(valueGroups.elements(), new Batch(List.of(values), values.size()));
      }
      return;
    }
    if (isSum && arguments.getFirst().trySumRanges(batch) instanceof ColumnVector sums) {
      consumer.accept(batch.groups, new Batch(List.of(sums), batch.count));
      return;
    }
    RangeBatch rows =
        ignoresDuplicates && hasConstantArguments(batch) ? batch : batch.listRows(expandedRows);
    List<ColumnVector> values = new ArrayList<>();
    for (ExpressionReader argument : arguments) {
      values.add(argument.readValues(rows));
    }
    consumer.accept(rows.groups, new Batch(values, rows.count));
  }

  private boolean hasConstantArguments(RangeBatch batch) {
    return batch.isPerRow
        || arguments.stream().allMatch(argument -> argument.isConstantInRanges(batch));
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    return accumulator.getResults(start, count);
  }
}
