package io.loglake.scan.aggregate;

import com.google.common.collect.Lists;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.aggregate.Accumulator;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expressions;
import io.loglake.scan.group.ExpressionReader;
import io.loglake.scan.group.RangeBatch;
import io.loglake.scan.task.ExpressionDerivation;
import io.loglake.scan.task.ScanPipeline;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code sum} or {@code count} of a NUMERIC expression, such as {@code duration / 1000.0}. Such
 * arithmetic costs far more than hashing, so this counts the rows of each combination of group and
 * inputs, and evaluates the expression once for each.
 */
final class WeightedMeasure implements Measure {
  private static final Set<String> COSTLY_FUNCTIONS =
      Set.of("/", "sqrt", "exp", "ln", "log", "log10", "power", "pow", "^");

  /** Keeps the hash table within the CPU cache. */
  private static final int MAX_COMBINATION_COUNT = 1 << 15;

  /**
   * An upper bound of the memory for one column of a combination, with the slots and spare
   * capacity.
   */
  private static final int BYTES_PER_VALUE = 48;

  private final MemoryAccount memory;
  private final List<ExpressionReader> inputs;

  /** The inputs, then the group. */
  private final List<DataType> combinationTypes = new ArrayList<>();

  /** Over the inputs and then the row count: the expression times the row count. */
  private final Evaluator product;

  /** Null for {@code count}. */
  private final @Nullable Accumulator sums;

  private final boolean skipsNullInputs;
  private final IntArrayList valueGroups = new IntArrayList();
  private final RangeBatch expandedRows = new RangeBatch();
  private long[] valueCounts = new long[0];
  private GroupTable combinations;
  private long[] rowCounts = new long[0];

  WeightedMeasure(ScanPipeline pipeline, AggregateCall call, MemoryAccount memory) {
    this.memory = memory;
    Expression argument = EngineMeasure.getArgument(pipeline, call, call.arguments().getFirst());
    skipsNullInputs = new ExpressionReader(pipeline, argument).propagatesNull();
    List<Column> scanColumns = pipeline.scan().columns();
    ExpressionDerivation derivation = ExpressionDerivation.create(scanColumns, argument);
    inputs =
        derivation.inputs().stream()
            .map(
                column ->
                    new ExpressionReader(
                        pipeline, new ColumnReference(scanColumns.indexOf(column), column.type())))
            .toList();
    derivation.inputs().forEach(column -> combinationTypes.add(column.type()));
    combinationTypes.add(DataType.INTEGER);
    Expression rowCount =
        FunctionCatalog.createCast(
            new ColumnReference(inputs.size(), DataType.BIGINT), DataType.NUMERIC);
    product =
        ExpressionCompiler.compile(
            FunctionCatalog.createCall("*", List.of(derivation.expression(), rowCount)));
    sums =
        call.function().equals("sum")
            ? AggregateRegistry.createAccumulator(
                call, Lists.transform(pipeline.outputs(), Expression::type), true, memory)
            : null;
    memory.reserve((long) BYTES_PER_VALUE * MAX_COMBINATION_COUNT * combinationTypes.size());
    combinations = new GroupTable(combinationTypes, MemoryAccount.createUnlimited());
  }

  static boolean matches(ScanPipeline pipeline, AggregateCall call) {
    if (call.distinct() || !Set.of("sum", "count").contains(call.function())) {
      return false;
    }
    Expression argument = EngineMeasure.getArgument(pipeline, call, call.arguments().getFirst());
    return argument.type().equals(DataType.NUMERIC)
        && hasCostlyFunction(argument)
        && Expressions.isDeterministic(argument)
        && Expressions.findColumns(argument).stream()
            .allMatch(column -> pipeline.scan().columns().get(column).type().isLongBacked());
  }

  private static boolean hasCostlyFunction(Expression expression) {
    return expression instanceof Call call
        && (COSTLY_FUNCTIONS.contains(call.function())
            || call.arguments().stream().anyMatch(WeightedMeasure::hasCostlyFunction));
  }

  @Override
  public Stream<Column> getColumns() {
    return inputs.stream().flatMap(input -> input.getColumns().stream());
  }

  @Override
  public void bind(KeyOrdinals ordinals, SegmentReader reader) {
    inputs.forEach(input -> input.bind(reader));
  }

  @Override
  public void ensureGroups(int groupLimit) {
    valueCounts = memory.grow(valueCounts, groupLimit);
    if (sums != null) {
      sums.ensureGroups(groupLimit);
    }
  }

  @Override
  public void addBatch(RangeBatch batch) {
    if (skipsNullInputs
        && inputs.getFirst().tryReadNonNullRows(batch, valueGroups)
            instanceof ColumnVector values) {
      countCombinations(new ArrayList<>(List.of(values)), valueGroups.elements(), values.size());
      return;
    }
    RangeBatch rows = batch.listRows(expandedRows);
    List<ColumnVector> columns = new ArrayList<>();
    inputs.forEach(input -> columns.add(input.readValues(rows)));
    countCombinations(columns, rows.groups, rows.count);
  }

  private void countCombinations(List<ColumnVector> columns, int[] groups, int count) {
    columns.add(Batches.createLongVector(groups, count));
    int[] ids = combinations.insertRows(new Batch(columns, count));
    rowCounts = memory.grow(rowCounts, combinations.getGroupCount());
    for (int index = 0; index < count; index++) {
      rowCounts[ids[index]]++;
    }
    if (combinations.getGroupCount() >= MAX_COMBINATION_COUNT) {
      evaluateCombinations();
    }
  }

  @Override
  public void finishShard() {
    evaluateCombinations();
  }

  private void evaluateCombinations() {
    for (int start = 0; start < combinations.getGroupCount(); start += Batches.MAX_ROW_COUNT) {
      int count = Math.min(Batches.MAX_ROW_COUNT, combinations.getGroupCount() - start);
      List<ColumnVector> columns = new ArrayList<>(combinations.getKeys(start, count));
      long[] groupIds = ((LongVector) columns.removeLast()).values();
      columns.add(new LongVector(Arrays.copyOfRange(rowCounts, start, start + count), null, count));
      ColumnVector products = product.evaluate(new Batch(columns, count));
      int[] groups = new int[count];
      for (int index = 0; index < count; index++) {
        groups[index] = (int) groupIds[index];
        valueCounts[groups[index]] += products.isNull(index) ? 0 : rowCounts[start + index];
      }
      if (sums != null) {
        sums.addRows(groups, new Batch(List.of(products), count));
      }
    }
    Arrays.fill(rowCounts, 0);
    combinations = new GroupTable(combinationTypes, MemoryAccount.createUnlimited());
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    return sums != null
        ? sums.getResults(start, count)
        : new LongVector(Arrays.copyOfRange(valueCounts, start, start + count), null, count);
  }
}
