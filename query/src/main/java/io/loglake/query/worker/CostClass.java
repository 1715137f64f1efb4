package io.loglake.query.worker;

import io.loglake.engine.memory.MemoryPool;

/**
 * What the plan of a query says about its cost. The coordinator decides it before any task runs.
 */
public enum CostClass {
  ORDINARY,
  /** A row costs several times as much as in most queries. */
  COSTLY,
  /** Many of the rows are older than the last day, and the cache cannot hold all such rows. */
  UNCACHED;

  public MemoryPool.Priority selectMemoryPriority(boolean isLookup) {
    if (isLookup) {
      return MemoryPool.Priority.LOOKUP;
    }
    return this == ORDINARY ? MemoryPool.Priority.ORDINARY_SCAN : MemoryPool.Priority.SCAN;
  }
}
