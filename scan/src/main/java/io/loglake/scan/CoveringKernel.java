package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.column.ValueDictionary;
import io.loglake.cache.column.VectorParts;
import io.loglake.core.table.Column;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.QueryContext;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.ScanTask.ShardReader;
import io.loglake.scan.covering.ColumnGroups;
import io.loglake.scan.covering.CoveringIndex;
import io.loglake.scan.covering.CoveringScan;
import io.loglake.scan.covering.EntryGroups;
import io.loglake.scan.covering.GroupCounts;
import io.loglake.scan.covering.TimeGroups;
import io.loglake.scan.filter.BlockName;
import io.loglake.scan.filter.Condition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes an aggregate from {@link CoveringIndex covering indexes}. It takes a time range and at
 * most one condition, on a coded column, and groups by a coded column or time bins, by the key, or
 * by both.
 */
final class CoveringKernel {
  private static final int[] NULL_RANGE = {
    ValueDictionary.NULL_CODE, ValueDictionary.NULL_CODE + 1
  };

  private static final int[] ALL_CODES = {0, 1 << Character.SIZE};

  private final ScanTask task;
  private final MemoryAccount memory;
  private final PlanNode.Aggregate aggregate;
  private final @Nullable Condition condition;
  private final Column indexedColumn;
  private final List<GroupDimension> dimensions;
  private final List<KernelCall> calls;
  private final List<Column> valueColumns;
  private final ColumnStatistics[] statistics;
  private final boolean isByKey;
  private final boolean countsKeys;
  private final GroupCounts result = new GroupCounts();
  private final List<ColumnVector> keyParts = new ArrayList<>();
  private long rowCount;

  private CoveringKernel(
      ScanTask task,
      PlanNode.Aggregate aggregate,
      List<GroupDimension> dimensions,
      Column indexedColumn) {
    this.task = task;
    memory = MemoryAccount.createForKernel(task.context);
    this.aggregate = aggregate;
    this.dimensions = dimensions;
    this.indexedColumn = indexedColumn;
    condition = task.getConditions().isEmpty() ? null : task.getConditions().getFirst();
    calls = aggregate.calls().stream().map(call -> KernelCall.match(task, call)).toList();
    valueColumns =
        calls.stream().flatMap(call -> Stream.ofNullable(call.column())).distinct().toList();
    statistics =
        valueColumns.stream()
            .map(column -> new ColumnStatistics(column, memory))
            .toArray(ColumnStatistics[]::new);
    for (int index = 0; index < calls.size(); index++) {
      if (calls.get(index).column() != null) {
        getStatistics(calls.get(index)).addFunction(aggregate.calls().get(index).function());
      }
    }
    isByKey = dimensions.stream().anyMatch(GroupDimension.Key.class::isInstance);
    countsKeys = calls.stream().anyMatch(call -> call.kind() == KernelCall.Kind.KEY_COUNT);
  }

  /** Returns null if {@code aggregate} has another shape, or one that is not worth an index. */
  static @Nullable Batch tryComputeRows(
      ScanTask task, PlanNode.Aggregate aggregate, ResultMemory resultMemory) {
    if (task.isLookup()
        || task.getConditions().size() > 1
        || !task.getConditions().stream().allMatch(Condition::isOnCodes)
        || aggregate.calls().stream().anyMatch(call -> call.filterColumn() >= 0)) {
      return null;
    }
    List<GroupDimension> dimensions =
        aggregate.groupColumns().stream()
            .map(column -> Grouping.createDimension(task, task.pipeline.outputs().get(column)))
            .toList();
    // Without a condition, the index of the group column serves.
    Optional<Column> indexedColumn =
        Stream.concat(
                task.getConditions().stream().flatMap(condition -> condition.getColumns().stream()),
                dimensions.stream().flatMap(GroupDimension::getColumns))
            .findFirst();
    if (indexedColumn.isEmpty()) {
      return null;
    }
    CoveringKernel kernel = new CoveringKernel(task, aggregate, dimensions, indexedColumn.get());
    BlockName shape = kernel.describeShape();
    if (kernel.dimensions.size() > (kernel.isByKey ? 2 : 1)
        || (kernel.isByKey && kernel.countsKeys)
        || !task.recordUse(shape)) {
      return null;
    }
    try (kernel.memory) {
      return kernel.computeRows(resultMemory);
    } catch (KernelDeclinedException _) {
      task.resources.usage.suspendIndexing(shape);
      return null;
    }
  }

  private BlockName describeShape() {
    return BlockName.of(
        task.pipeline.scan().tableId(),
        indexedColumn.fieldId(),
        dimensions.stream().map(GroupDimension::describe).toList(),
        valueColumns.stream().map(Column::fieldId).toList());
  }

  private @Nullable Batch computeRows(ResultMemory resultMemory) {
    List<Column> columns =
        Stream.of(
                Stream.of(indexedColumn),
                dimensions.stream().flatMap(GroupDimension::getColumns),
                valueColumns.stream())
            .flatMap(Function.identity())
            .distinct()
            .toList();
    task.table.recordUse(columns, task.context);
    // A reader holds no block before its first use, and the loop below closes it after that.
    List<ShardReader> shards =
        task.shards.stream().map(shard -> task.openShard(shard, columns)).toList();
    EntryGroups groups = createGroups(shards);
    if (groups == null) {
      return null;
    }
    CoveringScan.Query query = new CoveringScan.Query(task.getTimes(), groups, valueColumns);
    CoveringScan scan = task.resources.takeCoveringScan();
    for (ShardReader shard : shards) {
      try (shard) {
        addShard(scan, query, shard);
      }
    }
    if (!isByKey) {
      scan.drainGroups(query, result);
    }
    task.resources.returnCoveringScan(scan);
    shards.forEach(task::recordFiles);
    task.context.addCount(QueryContext.Counter.ROWS_SCANNED, rowCount);
    return buildBatch(groups, resultMemory);
  }

  private @Nullable EntryGroups createGroups(List<ShardReader> shards) {
    for (GroupDimension dimension : dimensions) {
      if (dimension instanceof GroupDimension.Coded coded) {
        return coded.column.equals(indexedColumn)
            ? new EntryGroups.OwnCodes(coded.dictionary)
            : new ColumnGroups(coded.column, coded.dictionary);
      }
      if (dimension instanceof GroupDimension.TimeBin bin) {
        long minMillis = Long.MAX_VALUE;
        long maxMillis = Long.MIN_VALUE;
        for (ShardReader shard : shards) {
          for (SegmentReader segment : shard.segments()) {
            minMillis = Math.min(minMillis, segment.getTimeBounds().minMillis());
            maxMillis = Math.max(maxMillis, segment.getTimeBounds().maxMillis());
          }
        }
        return TimeGroups.tryCreate(
            bin.widthMillis,
            bin.originMillis,
            new TimeRange(
                Math.max(minMillis, task.getTimes().minMillis()),
                Math.min(maxMillis, task.getTimes().maxMillis())));
      }
    }
    return new EntryGroups.OwnCodes(null);
  }

  private void addShard(CoveringScan scan, CoveringScan.Query query, ShardReader shard) {
    KeyOrdinals ordinals = shard.view().getKeyOrdinals();
    for (SegmentReader segment : shard.segments()) {
      task.context.checkCanceled();
      CoveringIndex index = CoveringIndex.open(segment, ordinals, indexedColumn, false);
      // Opening the index has given each value of the segment its code.
      int[] codeRanges = condition == null ? ALL_CODES : condition.findCodeRanges();
      if (codeRanges == null) {
        throw new KernelDeclinedException("the condition raises an error");
      }
      scan.addSegment(query, index, codeRanges);
      if (codeRanges.length > 0 && codeRanges[0] == ValueDictionary.NULL_CODE) {
        scan.addSegment(
            query, CoveringIndex.open(segment, ordinals, indexedColumn, true), NULL_RANGE);
      }
      rowCount += index.getSegmentRowCount();
      segment.close();
      if (rowCount > Integer.MAX_VALUE) {
        throw new KernelDeclinedException("too many rows for 32-bit counts");
      }
      if (!isByKey) {
        addValues(scan, query.groups().getGroupLimit());
        if (!countsKeys) {
          scan.countRows(query, ordinals, false);
        }
      }
      updateMemoryUsage(scan);
    }
    if (isByKey) {
      int[] rowOrdinals = scan.drainKeyGroups(query, ordinals, result);
      updateMemoryUsage(scan);
      keyParts.add(ordinals.decodeKeys(getKeyType(), rowOrdinals));
      addValues(scan, result.getCount());
    } else if (countsKeys) {
      scan.countRows(query, ordinals, true);
    }
  }

  private void updateMemoryUsage(CoveringScan scan) {
    memory.updateUsage(
        scan.getSizeBytes()
            + Grouping.BYTES_PER_GROUP * (long) result.getCount()
            + Arrays.stream(statistics).mapToLong(ColumnStatistics::getSizeBytes).sum());
  }

  private void addValues(CoveringScan scan, int groupLimit) {
    for (int column = 0; column < statistics.length; column++) {
      statistics[column].reserveGroups(groupLimit);
      scan.drainValues(column, statistics[column]::addValues);
    }
  }

  private Batch buildBatch(EntryGroups groups, ResultMemory resultMemory) {
    if (dimensions.isEmpty() && result.getCount() == 0) {
      result.addEmptyGroup();
    }
    long groupRowBytes =
        ResultMemory.estimateValueBytes(keyParts)
            + dimensions.stream().mapToLong(GroupDimension::estimateValueBytes).sum();
    resultMemory.reserveBytes(result.getCount() * groupRowBytes);
    int[] valueGroups =
        isByKey ? IntStream.range(0, result.getCount()).toArray() : result.copyGroups();
    List<ColumnVector> columns = new ArrayList<>();
    for (GroupDimension dimension : dimensions) {
      columns.add(
          dimension instanceof GroupDimension.Key
              ? keyParts.size() == 1
                  ? keyParts.getFirst()
                  : VectorParts.gather(getKeyType(), keyParts, valueGroups.clone())
              : groups.decodeGroups(result.copyGroups()).getFirst());
    }
    for (int index = 0; index < calls.size(); index++) {
      KernelCall call = calls.get(index);
      AggregateCall aggregateCall = aggregate.calls().get(index);
      columns.add(
          resultMemory.buildColumn(
              aggregateCall,
              result.getCount(),
              () ->
                  switch (call.kind()) {
                    case ROW_COUNT -> result.buildRowCounts();
                    case KEY_COUNT -> result.buildKeyCounts();
                    case STATISTIC -> getStatistics(call).buildResult(aggregateCall, valueGroups);
                  }));
    }
    return new Batch(columns, result.getCount());
  }

  private ColumnStatistics getStatistics(KernelCall call) {
    return statistics[valueColumns.indexOf(call.column())];
  }

  private DataType getKeyType() {
    return task.schema.getColumn(task.schema.bucketFieldId()).type();
  }
}
