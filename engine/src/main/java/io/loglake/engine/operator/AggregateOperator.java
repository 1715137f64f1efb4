package io.loglake.engine.operator;

import static java.util.Objects.requireNonNull;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.engine.aggregate.CallInput;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.PlanNode;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hash aggregation. Once the first table outgrows the CPU cache it takes no more groups: it goes on
 * serving its own, which tend to be the frequent ones, and other rows go to a {@link
 * PartitionedAggregation}. One integer key with a bounded range indexes an array instead.
 */
final class AggregateOperator extends Operator {
  private static final int MAX_CACHED_GROUP_COUNT = 1 << 14;
  private final List<Integer> inputColumns;
  private final List<DataType> inputTypes;
  private final boolean hasPercentileArrays;

  /** The aggregation in terms of {@code inputColumns}. */
  private final PlanNode.Aggregate node;

  private @Nullable HashAggregation firstGroups;
  private @Nullable PartitionedAggregation otherGroups;

  /** For SELECT DISTINCT of one integer column, the keys that need no hashing. */
  private @Nullable DenseKeySet denseKeys;

  AggregateOperator(BatchStream input, PlanNode.Aggregate original, QueryContext context) {
    super(input, context);
    List<Integer> columns = findInputColumns(original).stream().boxed().toList();
    inputColumns = columns;
    hasPercentileArrays = HashAggregation.estimateArrayBytes(original) > 0;
    inputTypes = columns.stream().map(original.input().getOutputTypes()::get).toList();
    node =
        new PlanNode.Aggregate(
            original.input(),
            original.groupColumns().stream().map(columns::indexOf).toList(),
            original.calls().stream().map(call -> call.selectInputColumns(columns)).toList());
  }

  static BitSet findInputColumns(PlanNode.Aggregate aggregate) {
    BitSet columns = CallInput.findColumns(aggregate.calls());
    aggregate.groupColumns().forEach(columns::set);
    return columns;
  }

  @Override
  @Nullable Batch computeBatch() {
    if (firstGroups == null) {
      firstGroups = aggregateInput();
    }
    Batch results = firstGroups.readResults();
    results = results != null || denseKeys == null ? results : denseKeys.readKeys();
    results = results != null || otherGroups == null ? results : otherGroups.readResults();
    if (results != null && hasPercentileArrays) {
      outputMemory.setSize(results.getSizeBytes());
    }
    return results;
  }

  private HashAggregation aggregateInput() {
    HashAggregation aggregation = new HashAggregation(node, inputTypes, memory);
    GroupTable.Finder finder = null;
    for (Batch inputBatch = readInput(); inputBatch != null; inputBatch = readInput()) {
      Batch batch = Batches.selectColumns(inputBatch, inputColumns);
      if (finder != null) {
        routeRows(
            denseKeys == null
                ? batch
                : denseKeys.addKeys((LongVector) batch.getColumn(0), batch.rowCount()),
            finder,
            aggregation);
        continue;
      }
      aggregation.addBatch(batch);
      // Partitioning pays only if it copies little: no text or objects.
      if (aggregation.getTable().getHashedGroupCount() > MAX_CACHED_GROUP_COUNT
          && aggregation.getTable().hashesEveryRow()
          && batch.columns().stream()
              .noneMatch(column -> column instanceof BytesVector || column instanceof MapVector)
          && (node.calls().isEmpty()
              || !aggregation.getTable().prepareDirectIndex(getMaxIndexBytes()))) {
        finder = aggregation.getTable().createFinder();
        otherGroups = new PartitionedAggregation(node, inputTypes, memory.getContext());
        if (node.calls().isEmpty()
            && node.groupColumns().size() == 1
            && inputTypes.getFirst().isLongBacked()) {
          denseKeys = DenseKeySet.tryCreate(getKeys(aggregation), memory);
        }
      }
    }
    if (denseKeys != null) {
      denseKeys.removeKeys(getKeys(aggregation));
    }
    input.close();
    return aggregation;
  }

  private long getMaxIndexBytes() {
    return Math.min(
        memory.getContext().getOperatorMemoryShare() / 4, Runtime.getRuntime().maxMemory() / 16);
  }

  private static LongVector getKeys(HashAggregation aggregation) {
    return (LongVector)
        aggregation.getTable().getKeys(0, aggregation.getTable().getGroupCount()).getFirst();
  }

  private void routeRows(Batch batch, GroupTable.Finder finder, HashAggregation aggregation) {
    int rowCount = batch.rowCount();
    int[] groups = finder.findGroups(Batches.selectColumns(batch, node.groupColumns()));
    int[] hits = new int[rowCount];
    int[] misses = new int[rowCount];
    int hitCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int group = groups[row];
      hits[hitCount] = row;
      groups[hitCount] = group;
      misses[row - hitCount] = row;
      hitCount += ~group >>> 31;
    }
    if (hitCount > 0 && !node.calls().isEmpty()) {
      aggregation.addRows(groups, batch.gather(hits, hitCount));
    }
    requireNonNull(otherGroups).addBatch(batch.gather(misses, rowCount - hitCount));
  }

  @Override
  void clearState() {
    if (otherGroups != null) {
      otherGroups.close();
    }
    firstGroups = null;
    otherGroups = null;
    denseKeys = null;
  }
}
