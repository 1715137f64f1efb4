package io.loglake.engine;

import io.loglake.core.vector.Batch;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.hash.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Assigns rows to partitions; equal keys get the same partition on every node and in every vector
 * encoding.
 */
public final class HashPartitioner {
  private HashPartitioner() {}

  /** Returns {@code partitionCount} batches, of which some may be empty. */
  public static List<Batch> partition(Batch batch, List<Integer> keyColumns, int partitionCount) {
    if (partitionCount == 1) {
      return List.of(batch);
    }
    long[] hashes = new long[batch.rowCount()];
    keyColumns.forEach(column -> Hashes.combineHashes(batch.getColumn(column), hashes));
    int[] partitions = new int[batch.rowCount()];
    for (int position = 0; position < partitions.length; position++) {
      partitions[position] = (int) (((hashes[position] >>> 32) * partitionCount) >>> 32);
    }
    GroupIndex index = GroupIndex.create(partitions, partitions.length, partitionCount);
    List<Batch> batches = new ArrayList<>(partitionCount);
    for (int partition = 0; partition < partitionCount; partition++) {
      int[] positions =
          Arrays.copyOfRange(
              index.positions(), index.offsets()[partition], index.offsets()[partition + 1]);
      batches.add(batch.gather(positions, positions.length));
    }
    return batches;
  }
}
