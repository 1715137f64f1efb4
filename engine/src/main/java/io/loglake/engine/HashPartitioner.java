package io.loglake.engine;

import io.loglake.core.vector.Batch;
import java.util.List;

/** Assigns rows to partitions. */
public final class HashPartitioner {
  private HashPartitioner() {}

  public static List<Batch> partition(Batch batch, List<Integer> keyColumns, int partitionCount) {
    throw new UnsupportedOperationException();
  }
}
