package io.loglake.engine.memory;

import io.loglake.core.CpuAccount;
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
   * Accounts for data that lives for one batch; negative {@code bytes} release it. A context that
   * does not bound its running threads reserves the data, and throws as {@link #reserveMemory}.
   */
  default void addBatchBytes(long bytes) {}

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

  /**
   * Returns whether the query's rows cost far more than most, so that it must not displace the
   * cached blocks of others.
   */
  default boolean isCostly() {
    return false;
  }

  /** Returns whether the earlier attempts of the query have failed, and none follows this one. */
  default boolean isLastAttempt() {
    return false;
  }

  /** Notes CPU time that the calling thread has spent on an index that other queries also read. */
  default void recordIndexBuild(long cpuNanos) {}

  /** Returns an object that the contexts of all threads of one task share. */
  default Object getTaskIdentity() {
    return this;
  }

  /** Waits for I/O and lets another task use this task's core in the meantime. */
  <T> T await(CompletableFuture<T> future);

  /**
   * Waits for one of the node's permits, which bound the aggregate states of streamed scans and the
   * loads of rare columns, and returns the action that releases it.
   */
  default Runnable acquireSplitPermit() {
    return () -> {};
  }

  /** Returns the account for work that other threads do for this query. */
  default CpuAccount getCpuAccount() {
    return CpuAccount.NONE;
  }

  /** The counters of {@code system.queries} and {@code EXPLAIN ANALYZE}. */
  enum Counter {
    CPU_NANOS,
    ROWS_SCANNED,
    FILES_SCANNED,
    FILES_PRUNED,
    BUCKETS_PRUNED,
    PAGES_PRUNED,
    BYTES_PRUNED,
    CACHE_HITS,
    CACHE_MISSES,
    REMOTE_BYTES,
    EXCHANGE_BYTES,
    TASK_RETRIES,
    /** If not 0, a task returns upper bounds of a count, and must add this to that of any group. */
    OMITTED_COUNT,
    PATH_FUNNEL("funnel kernel"),
    PATH_FUNNEL_ROWS("funnel row by row"),
    PATH_FUNNEL_LANES("funnel through a lane index"),
    PATH_FUNNEL_POSTINGS("funnel through postings"),
    PATH_FUNNEL_STATES("funnel events sent to a merge"),
    PATH_AGGREGATE("aggregate kernel"),
    PATH_GROUP_BOUNDS("bounds of the largest groups for a second scan"),
    PATH_COHORT("subquery as a filter on the bucket key"),
    PATH_KEY_ORDER("windows, joins and aggregates in key order"),
    PATH_COVERING_INDEX("aggregate through a covering index"),
    PATH_RANGE_INDEX("aggregate through a range index"),
    PATH_CHAIN_INDEX("funnel through a chain index"),
    PATH_SPAN_INDEX("funnel steps through a span index"),
    PATH_RUN_INDEX("condition through a run index"),
    PATH_ROW_BITMAP("condition through a row bitmap"),
    PATH_VALUE_INDEX("equality through a value index"),
    PATH_TOKEN_INDEX("LIKE through a token index"),
    PATH_FILE_SEARCH("equality searched in uncached files"),

    PATH_TIME_RANKS("time range through the ranks of rows"),
    PATH_DECODED_FILTER("condition on decoded rows"),
    PATH_LATEST_ROWS("search for the time of the last row"),
    PATH_ROWS("rows for the generic engine"),
    PATH_REUSED("stored partial results of unchanged files"),
    PATH_STREAMED("pages streamed without the cache"),
    DECLINED_FUNCTION("no kernel for an aggregate function or its arguments"),
    DECLINED_GROUPS("no kernel for the GROUP BY expressions"),
    DECLINED_OVERFLOW("a kernel stopped at an integer overflow"),
    DECLINED_DATA_ERROR("a kernel stopped at an error in an expression"),
    DECLINED_MEMORY("a kernel stopped at the memory limit");

    private final @Nullable String pathDescription;

    Counter() {
      this(null);
    }

    Counter(@Nullable String pathDescription) {
      this.pathDescription = pathDescription;
    }

    /** Returns the scan path that this counts, or the reason for leaving one; otherwise null. */
    public @Nullable String getPathDescription() {
      return pathDescription;
    }
  }
}
