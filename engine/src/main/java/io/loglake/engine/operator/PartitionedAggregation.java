package io.loglake.engine.operator;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.hash.Hashes;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.RowBuffer;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates many groups in hash partitions that each fit the CPU cache. Rows wait in their
 * partitions until the input ends or they exceed a size limit, and are then aggregated one
 * partition at a time.
 */
final class PartitionedAggregation implements AutoCloseable {
  private static final int PARTITION_COUNT = 64;

  /** Skips the high hash bits, which the exchange between nodes has already used. */
  private static final int HASH_SHIFT = 24;

  private static final int CHUNK_ROW_COUNT = 1 << 16;
  private static final long MAX_CHUNK_BYTES = 4 << 20;
  private static final long MIN_WAITING_BYTES_LIMIT = 32 << 20;
  private final PlanNode.Aggregate node;
  private final List<DataType> inputTypes;
  private final QueryContext context;
  private final MemoryAccount chunkMemory;

  /** Rows that are partitioned together, so that each partition gets a batch of useful size. */
  private final RowBuffer chunk;

  private final Deque<Partition> partitions = new ArrayDeque<>();

  PartitionedAggregation(PlanNode.Aggregate node, List<DataType> inputTypes, QueryContext context) {
    this.node = node;
    this.inputTypes = inputTypes;
    this.context = context;
    chunkMemory = new MemoryAccount(context);
    chunk = new RowBuffer(inputTypes, chunkMemory);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      partitions.add(new Partition());
    }
  }

  void addBatch(Batch batch) {
    chunk.addBatch(batch);
    if (chunk.getRowCount() >= CHUNK_ROW_COUNT || chunkMemory.getUsedBytes() >= MAX_CHUNK_BYTES) {
      partitionChunk();
      long waitingBytes =
          partitions.stream().mapToLong(partition -> partition.waitingMemory.getUsedBytes()).sum();
      long tableBytes =
          partitions.stream().mapToLong(partition -> partition.tableMemory.getUsedBytes()).sum();
      if (waitingBytes > Math.max(MIN_WAITING_BYTES_LIMIT, tableBytes / 2)) {
        partitions.forEach(Partition::aggregateWaitingRows);
      }
    }
  }

  private void partitionChunk() {
    Batch rows = chunk.drain(chunkMemory);
    long bytesPerRow = Math.ceilDiv(chunkMemory.getUsedBytes(), rows.rowCount());
    long[] hashes = Hashes.hashRows(rows, node.groupColumns());
    int[] targets = new int[hashes.length];
    for (int row = 0; row < targets.length; row++) {
      targets[row] = (int) (hashes[row] >>> HASH_SHIFT) & (PARTITION_COUNT - 1);
    }
    Iterator<Batch> batches =
        GroupIndex.create(targets, targets.length, PARTITION_COUNT).splitBatch(rows).iterator();
    for (Partition partition : partitions) {
      Batch batch = batches.next();
      partition.waitingMemory.reserve(bytesPerRow * batch.rowCount());
      partition.waitingBatches.add(batch);
    }
    chunkMemory.close();
  }

  /**
   * Returns the next groups with their results, or null after the last. No row may be added
   * afterward.
   */
  @Nullable Batch readResults() {
    if (chunk.getRowCount() > 0) {
      partitionChunk();
    }
    for (; !partitions.isEmpty(); partitions.remove().close()) {
      Batch results = partitions.element().aggregateWaitingRows().readResults();
      if (results != null) {
        return results;
      }
    }
    return null;
  }

  @Override
  public void close() {
    chunkMemory.close();
    partitions.forEach(Partition::close);
    partitions.clear();
  }

  private final class Partition {
    private final List<Batch> waitingBatches = new ArrayList<>();
    private final MemoryAccount waitingMemory = new MemoryAccount(context);
    private final MemoryAccount tableMemory = new MemoryAccount(context);
    private @Nullable HashAggregation aggregation;

    HashAggregation aggregateWaitingRows() {
      context.checkCanceled();
      if (aggregation == null) {
        aggregation = new HashAggregation(node, inputTypes, tableMemory);
        aggregation
            .getTable()
            .reserveSlots(waitingBatches.stream().mapToInt(Batch::rowCount).sum());
      }
      waitingBatches.forEach(aggregation::addBatch);
      waitingBatches.clear();
      waitingMemory.close();
      return aggregation;
    }

    void close() {
      waitingMemory.close();
      tableMemory.close();
    }
  }
}
