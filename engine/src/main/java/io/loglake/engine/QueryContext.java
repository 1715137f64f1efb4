package io.loglake.engine;

import io.loglake.engine.memory.Spiller;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The cancellation state, memory account and counters of one query on one node. Thread-safe. */
public interface QueryContext {
  /** Throws the cause of cancellation, if any. Operators call it once per batch. */
  void checkCanceled();

  /**
   * Accounts for heap memory; throws {@code OUT_OF_MEMORY} past the query's or the node's limit.
   */
  void reserveMemory(long bytes);

  void releaseMemory(long bytes);

  /**
   * Returns the bytes past which an operator over a table scan should work in several passes, to
   * leave room for those on other cores.
   */
  default long getOperatorMemoryShare() {
    return Long.MAX_VALUE;
  }

  /** Returns null if this context has no disk. */
  default @Nullable Spiller getSpiller() {
    return null;
  }

  void addCount(Counter counter, long amount);

  /** Waits for I/O and lets another task use this task's core in the meantime. */
  <T> T await(CompletableFuture<T> future);

  /** The counters of {@code system.queries} and {@code EXPLAIN ANALYZE}. */
  enum Counter {
    CPU_NANOS,
    ROWS_SCANNED,
    FILES_SCANNED,
    FILES_PRUNED,
    BYTES_PRUNED,
    PARTITIONS_PRUNED,
    BUCKETS_PRUNED,
    CACHE_HITS,
    CACHE_MISSES,
    REMOTE_BYTES,
    EXCHANGE_BYTES,
    TASK_RETRIES
  }
}
