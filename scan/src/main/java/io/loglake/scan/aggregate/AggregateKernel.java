package io.loglake.scan.aggregate;

import static io.loglake.core.ShortLists.allMatch;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import io.loglake.scan.group.Grouping;
import io.loglake.scan.group.RangeBatch;
import io.loglake.scan.task.Kernel;
import io.loglake.scan.task.KernelDriver;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.Split;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes any aggregate over a scan, and streams its result. Its cost is per run wherever the
 * filter and the groups are constant in a run.
 */
final class AggregateKernel implements Kernel<BatchStream>, BatchStream {
  private static final int RUN_BATCH_SIZE = 1024;

  private final ScanTask task;
  private final PlanNode.Aggregate aggregate;
  private final MemoryAccount memory;
  private final RangeCursor cursor;
  private final Grouping grouping;
  private final List<Column> columns;
  private final boolean readsVariableWidth;

  /** If present, it collects the result, and {@link #grouping} only finds the mixed runs. */
  private final @Nullable DistinctRows distinctRows;

  /** The distinct FILTER clauses, the absent one included, by their predicates. */
  private final Map<List<Expression>, Clause> clauses = new LinkedHashMap<>();

  private final List<Measure> measures = new ArrayList<>();
  private final RangeBatch filteredRows = new RangeBatch();
  private @Nullable RankedMeasure ranked;

  /** The memory for one decoded batch of the widest column, and for the bitmaps of the clauses. */
  private long reservedBytes;

  private int splitIndex;
  private int segmentIndex;
  private int segmentCount;
  private int nextGroup;

  private static final class Clause {
    final List<Condition> conditions;
    final List<Measure> measures = new ArrayList<>();

    /** The selected rows of the current segment that pass the conditions, or null if all do. */
    long @Nullable [] rows;

    Clause(List<Condition> conditions) {
      this.conditions = conditions;
    }
  }

  private AggregateKernel(ScanTask task, PlanNode.Aggregate aggregate, MemoryAccount memory) {
    this.task = task;
    this.aggregate = aggregate;
    this.memory = memory;
    List<Expression> outputs = task.pipeline.outputs();
    List<Expression> groups = aggregate.groupColumns().stream().map(outputs::get).toList();
    grouping = new Grouping(task, groups, memory);
    distinctRows =
        aggregate.calls().isEmpty() ? DistinctRows.tryCreate(task, groups, memory) : null;
    aggregate.calls().forEach(this::addMeasure);
    columns =
        Stream.of(
                grouping.getColumns(),
                measures.stream().flatMap(Measure::getColumns),
                Stream.concat(
                        task.getConditions().stream(),
                        clauses.values().stream().flatMap(clause -> clause.conditions.stream()))
                    .flatMap(condition -> condition.getColumns().stream()))
            .flatMap(Function.identity())
            .distinct()
            .toList();
    readsVariableWidth = !allMatch(columns, column -> column.type().isLongBacked());
    cursor = task.resources.takeBuffers(RangeCursor.class, RangeCursor::new);
  }

  private void addMeasure(AggregateCall call) {
    List<Expression> outputs = task.pipeline.outputs();
    List<Expression> predicates = new ArrayList<>();
    if (call.filterColumn() >= 0) {
      predicates.add(outputs.get(call.filterColumn()));
    }
    if (call.function().equals("count")
        && !call.distinct()
        && call.arguments().size() == 1
        && outputs.get(call.arguments().getFirst()) instanceof ColumnReference column
        && KernelCall.match(task, call).kind() != KernelCall.Kind.ROW_COUNT) {
      // A filter finds the NULLs without decoding the values.
      predicates.add(
          new Call(
              "not",
              List.of(new Call("is_null", List.of(column), DataType.BOOLEAN)),
              DataType.BOOLEAN));
      measures.add(new RowCount(memory));
    } else {
      measures.add(createMeasure(call));
    }
    Clause clause =
        clauses.computeIfAbsent(
            predicates,
            _ ->
                new Clause(
                    predicates.stream()
                        .flatMap(predicate -> task.createConditions(predicate).stream())
                        .toList()));
    if (TopGroupFilter.findNullRank(call) instanceof TopGroupFilter.NullRank nullRank
        && measures.getLast().hasWeights()) {
      ranked = new RankedMeasure(call, nullRank, measures.getLast(), memory);
      clause.measures.addAll(ranked.listMeasures());
    } else {
      clause.measures.add(measures.getLast());
    }
  }

  /** Reads all rows of {@code task}. The result holds its memory until it is closed. */
  static BatchStream computeRows(ScanTask task, PlanNode.Aggregate aggregate) {
    MemoryAccount memory = MemoryAccount.createForKernel(task.context);
    try {
      return KernelDriver.runKernel(task, new AggregateKernel(task, aggregate, memory));
    } catch (RuntimeException failure) {
      memory.close();
      throw failure;
    }
  }

  private Measure createMeasure(AggregateCall call) {
    if (TimeExtremum.matches(task, call)) {
      return new TimeExtremum(call, memory);
    }
    return switch (KernelCall.match(task, call).kind()) {
      case ROW_COUNT -> new RowCount(memory);
      case KEY_COUNT -> new DistinctKeyCount(memory);
      case STATISTIC, OTHER ->
          WeightedMeasure.matches(task.pipeline, call)
              ? new WeightedMeasure(task.pipeline, call, memory)
              : new EngineMeasure(task.pipeline, call, !grouping.isEmpty(), memory);
    };
  }

  @Override
  public List<Column> listColumns() {
    return columns;
  }

  @Override
  public void addSplit(Split split) {
    KeyOrdinals ordinals = split.getOrdinals();
    segmentCount = split.getSegments().size();
    for (segmentIndex = 0; segmentIndex < segmentCount; segmentIndex++) {
      SegmentReader segment = split.getSegments().get(segmentIndex);
      long sizeBytes =
          (readsVariableWidth
                  ? (long) RangeCursor.BATCH_ROW_COUNT * segment.getWidestColumnBytes()
                  : 0)
              + Math.max(0, clauses.size() - 1L) * segment.getRuns().getRowCount() / Byte.SIZE;
      memory.reserve(Math.max(0, sizeBytes - reservedBytes));
      reservedBytes = Math.max(reservedBytes, sizeBytes);
      addSegment(ordinals, segment, split.getFilter().selectForRowBitmap(segment));
      segment.close();
    }
    measures.forEach(Measure::finishShard);
    grouping.finishShard();
    splitIndex++;
  }

  @Override
  public BatchStream finish() {
    task.resources.returnBuffers(cursor, 0);
    measures.forEach(measure -> measure.ensureGroups(grouping.getGroupLimit()));
    if (ranked != null && ranked.tryCreateBounds(aggregate, grouping) instanceof Batch bounds) {
      memory.close();
      return BatchStream.of(bounds.rowCount() == 0 ? List.of() : List.of(bounds));
    }
    return this;
  }

  private void addSegment(KeyOrdinals ordinals, SegmentReader segment, Selection selection) {
    task.recordRows(segment, selection);
    if (selection.isEmpty()) {
      return;
    }
    grouping.bind(ordinals, segment);
    if (distinctRows != null) {
      distinctRows.bind(ordinals, segment);
    }
    int rowCount = segment.getRuns().getRowCount();
    if (ranked != null) {
      ranked.filter.recordSegment(rowCount);
    }
    measures.forEach(measure -> measure.bind(ordinals, segment));
    if (segmentCount == 1 && !RangeCursor.splitsRuns(segment, grouping)) {
      measures.forEach(Measure::expectAdjacentKeys);
    }
    long[] selectedRows = selection.findRowBitmap();
    for (Clause clause : clauses.values()) {
      if (!clause.conditions.isEmpty()) {
        selectedRows = selectedRows == null ? selection.createRowBitmap(segment) : selectedRows;
        clause.rows = selectedRows.clone();
        ScanFilter.restrictRowBitmap(clause.rows, clause.conditions, segment);
        clause.rows = Arrays.equals(clause.rows, selectedRows) ? null : clause.rows;
      }
    }
    if (selectedRows == null && countsWholeRuns(segment)) {
      countRuns(selection);
      return;
    }
    Consumer<RangeBatch> consumer = batch -> addBatch(batch, rowCount);
    if (selectedRows == null) {
      cursor.readSelection(selection, segment, grouping, consumer);
    } else {
      cursor.readRows(selectedRows, segment, grouping, consumer);
    }
  }

  /** Returns whether this only counts the rows of each bucket key, and the runs are long. */
  private boolean countsWholeRuns(SegmentReader segment) {
    return task.getConditions().isEmpty()
        && distinctRows == null
        && ranked == null
        && allMatch(measures, RowCount.class::isInstance)
        && aggregate.groupColumns().size() == 1
        && task.pipeline.isColumn(
            task.pipeline.outputs().get(aggregate.groupColumns().getFirst()),
            task.schema.bucketFieldId())
        && segment.getRuns().getRowCount() > (long) Long.SIZE * segment.getRuns().getRunCount();
  }

  /** A range ends with a word of 64 rows, so the run of a hot key would be up to 32 ranges. */
  private void countRuns(Selection selection) {
    int[] runs =
        Bitmaps.listBits(selection.getAnyRuns(), Bitmaps.countBits(selection.getAnyRuns()));
    int[] groups = new int[Math.min(runs.length, RUN_BATCH_SIZE)];
    for (int from = 0; from < runs.length; from += RUN_BATCH_SIZE) {
      int[] batch = Arrays.copyOfRange(runs, from, Math.min(runs.length, from + RUN_BATCH_SIZE));
      grouping.findRunGroups(batch, batch.length, groups);
      for (Measure measure : measures) {
        measure.ensureGroups(grouping.getGroupLimit());
        ((RowCount) measure).addRuns(selection, batch, groups);
      }
    }
  }

  private void addBatch(RangeBatch batch, int segmentRowCount) {
    if (batch.count == 0) {
      return;
    }
    task.context.checkCanceled();
    if (distinctRows != null) {
      distinctRows.addBatch(batch);
      return;
    }
    if (ranked != null && ranked.filter.recordBatch(batch.count, grouping.getGroupLimit())) {
      updateTopGroups(ranked, (batch.rows[batch.count - 1] + 1.0) / segmentRowCount);
    }
    if (ranked != null && ranked.filter.omitsRows()) {
      grouping.findSelectedGroups(batch, this::selectRanges);
    } else {
      grouping.findGroups(batch);
    }
    for (Clause clause : clauses.values()) {
      RangeBatch rows = applyClause(clause, batch);
      for (int index = 0; index < clause.measures.size() && rows.count > 0; index++) {
        Measure measure = clause.measures.get(index);
        measure.ensureGroups(grouping.getGroupLimit());
        measure.addBatch(rows);
      }
    }
  }

  private RangeBatch applyClause(Clause clause, RangeBatch batch) {
    if (clause.rows == null) {
      return batch;
    }
    filteredRows.selectRows(batch, clause.rows);
    return filteredRows;
  }

  private int selectRanges(RangeBatch batch, int[] hashes) {
    return Objects.requireNonNull(ranked)
        .selectRanges(batch, hashes, rows -> applyClause(clauses.values().iterator().next(), rows));
  }

  private void updateTopGroups(RankedMeasure measure, double segmentFraction) {
    TopGroupFilter filter = measure.filter;
    // Later segments have other times, so a group of one time bin grows only in the first.
    filter.updateLimit(
        grouping.getGroupLimit(),
        task.shards.size() / (splitIndex + (segmentIndex + segmentFraction) / segmentCount),
        task.shards.size() / (splitIndex + (segmentIndex == 0 ? segmentFraction : 1)));
    if (filter.omitsRows()) {
      measures.retainAll(measure.listMeasures());
      clauses.values().forEach(clause -> clause.measures.retainAll(measure.listMeasures()));
      clauses.values().removeIf(clause -> clause.measures.isEmpty());
    }
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch rows = distinctRows != null ? distinctRows.readBatch() : readGroups();
    if (rows == null) {
      close();
    }
    return rows;
  }

  private @Nullable Batch readGroups() {
    int groupCount = grouping.getGroupLimit();
    if (nextGroup == groupCount) {
      return null;
    }
    int count =
        Math.min(
            groupCount - nextGroup,
            Batches.computeRowLimit((memory.getUsedBytes() - reservedBytes) / groupCount));
    List<ColumnVector> vectors = grouping.decodeGroups(Batches.createRange(nextGroup, count));
    for (Measure measure : measures) {
      vectors.add(measure.getResults(nextGroup, count));
    }
    nextGroup += count;
    return new Batch(vectors, count);
  }

  @Override
  public void close() {
    memory.close();
  }
}
