package io.loglake.scan.streaming;

import io.loglake.cache.block.BlockKey;
import io.loglake.cache.source.FileReaders;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.function.BucketSample;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.task.ExpressionDerivation;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanPredicates;
import io.loglake.scan.task.ScanScope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A pipeline in terms of the stored columns and map keys that it reads. */
final class PageScan {
  static final int KEY_INDEX = 0;
  static final int TIME_INDEX = 1;

  final ScanScope scope;
  final TimeRange times;
  final boolean isLookup;
  private final ScanPredicates predicates;

  /** The bucket key, the time, and the other columns that the expressions refer to. */
  final List<Column> columns = new ArrayList<>();

  /** The conjuncts that {@link #listSplits} does not express. */
  final List<Expression> conjuncts;

  final List<Expression> outputs;
  final BitSet predicateColumns = new BitSet();
  final BitSet outputColumns = new BitSet();

  PageScan(ScanScope scope, ScanPipeline pipeline) {
    this.scope = scope;
    predicates =
        ScanPredicates.extract(
            scope.getSchema(), pipeline.scan().columns(), pipeline.getPredicate());
    isLookup = predicates.keys() != null;
    times = predicates.times();
    TableSchema schema = scope.getSchema();
    columns.add(schema.getColumn(schema.bucketFieldId()));
    columns.add(schema.getColumn(schema.timeFieldId()));
    conjuncts =
        bindColumns(pipeline, isLookup ? pipeline.conjuncts() : predicates.residual()).stream()
            .filter(conjunct -> BucketSample.tryMatch(conjunct, KEY_INDEX) == null)
            .toList();
    outputs = bindColumns(pipeline, pipeline.outputs());
    conjuncts.forEach(conjunct -> predicateColumns.or(Expressions.findColumns(conjunct)));
    outputs.forEach(output -> outputColumns.or(Expressions.findColumns(output)));
  }

  /** Returns a split for each shard, or for each of its sampled bucket ranges. */
  List<PageSplit> listSplits() {
    return scope.shards().stream()
        .flatMap(
            shard ->
                predicates.listSampledRanges(shard.buckets()).stream()
                    .map(
                        range ->
                            new PageSplit(
                                new Shard(range, shard.stripeIndex(), shard.stripeCount()), times)))
        .toList();
  }

  /**
   * Returns whether one of the files may be unreachable, and the cache may have its rows. The last
   * attempt of a query suspects every file, because the others ended at their first failed read.
   */
  boolean needsCachedRows() {
    FileReaders readers = scope.table().getReaders();
    boolean isLastAttempt = scope.context().isLastAttempt();
    return (isLastAttempt || readers.hasUnreachableFiles())
        && scope.shards().stream()
            .anyMatch(
                shard ->
                    scope.snapshot().findFiles(shard.buckets(), times).stream()
                        .filter(file -> isLastAttempt || readers.isUnreachable(file))
                        .anyMatch(file -> mayBeCached(shard, file)));
  }

  /** A view lacks a file for which it has the cached inputs of its compaction. */
  private boolean mayBeCached(Shard shard, DataFile file) {
    return scope
        .table()
        .getView(scope.snapshot(), shard)
        .getFileSetsSince(times.minMillis())
        .stream()
        .filter(set -> set.getFiles().contains(file))
        .flatMap(set -> set.getSegments().stream())
        .allMatch(segment -> segment.getBlocks().contains(BlockKey.Structure.RUNS));
  }

  /** Returns the output of the pipeline for a {@code split} within one of {@link #listSplits}. */
  BatchStream openRows(PageSplit split) {
    PlanNode input = new PlanNode.Input(0, columns.stream().map(Column::type).toList());
    return scope.executeOver(
        new PlanNode.Project(input, outputs), new PageStream(this, split.intersectTimes(times)));
  }

  /** Returns the columns that the conjuncts and the outputs refer to. */
  List<Column> listReadColumns() {
    List<Column> readColumns = new ArrayList<>(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      if (predicateColumns.get(index) || outputColumns.get(index)) {
        readColumns.add(columns.get(index));
      }
    }
    return readColumns;
  }

  /** Returns the indexes of the outputs that are the column {@code columnIndex}. */
  Set<Integer> findOutputs(int columnIndex) {
    return IntStream.range(0, outputs.size())
        .filter(
            index ->
                outputs.get(index) instanceof ColumnReference reference
                    && reference.index() == columnIndex)
        .boxed()
        .collect(Collectors.toSet());
  }

  private List<Expression> bindColumns(ScanPipeline pipeline, List<Expression> expressions) {
    return expressions.stream()
        .map(expression -> bindExpression(pipeline.scan().columns(), expression))
        .toList();
  }

  /** A map key becomes a derived column, which is decoded without building the maps. */
  private Expression bindExpression(List<Column> scanColumns, Expression expression) {
    return switch (expression) {
      case Expression.Literal _ -> expression;
      case ColumnReference reference ->
          new ColumnReference(addColumn(scanColumns.get(reference.index())), reference.type());
      case Expression.Call call ->
          ExpressionDerivation.isMapKey(call)
                  && scope.table().findDerivedColumn(ExpressionDerivation.create(scanColumns, call))
                      instanceof Column column
              ? new ColumnReference(addColumn(column), call.type())
              : new Expression.Call(
                  call.function(),
                  call.arguments().stream()
                      .map(argument -> bindExpression(scanColumns, argument))
                      .toList(),
                  call.type());
    };
  }

  /** Returns the index of {@code column} in {@link #columns}. */
  private int addColumn(Column column) {
    if (!columns.contains(column)) {
      columns.add(column);
    }
    return columns.indexOf(column);
  }
}
