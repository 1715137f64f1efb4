package io.loglake.engine;

import io.loglake.core.vector.Batch;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.hash.Hashes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;

/**
 * Assigns rows to partitions; equal keys get the same partition on every node and in every vector
 * encoding.
 */
public final class HashPartitioner {
  private static final int SAMPLE_BITS = 6;

  private HashPartitioner() {}

  /** Returns {@code partitionCount} batches, of which some may be empty. */
  public static List<Batch> partition(Batch batch, List<Integer> keyColumns, int partitionCount) {
    if (partitionCount == 1) {
      return List.of(batch);
    }
    long[] hashes = Hashes.hashRows(batch, keyColumns);
    int[] partitions = new int[batch.rowCount()];
    for (int position = 0; position < partitions.length; position++) {
      partitions[position] = (int) (((hashes[position] >>> 32) * partitionCount) >>> 32);
    }
    return GroupIndex.create(partitions, partitions.length, partitionCount).splitBatch(batch);
  }

  /** Estimates the number of distinct keys from those that fall into one of 64 partitions. */
  public static long estimateKeyCount(List<Batch> batches, List<Integer> keyColumns) {
    LongOpenHashSet sample = new LongOpenHashSet();
    for (Batch batch : batches) {
      for (long hash : Hashes.hashRows(batch, keyColumns)) {
        if (hash >>> (Long.SIZE - SAMPLE_BITS) == 0) {
          sample.add(hash);
        }
      }
    }
    return (long) sample.size() << SAMPLE_BITS;
  }
}
