package io.loglake.engine;

import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.PlanNode;
import java.time.Duration;
import java.util.List;

/** Executes whole plans on the cluster. The SQL layer calls it; the query module implements it. */
public interface PlanExecutor {
  /**
   * Admits a query or throws {@code OVERLOADED}. The caller keeps the snapshot open until it closes
   * the result.
   */
  Execution startQuery(Request request);

  /** Returns the distributed plan as text lines for {@code EXPLAIN}. */
  List<String> explainQuery(Request request);

  /**
   * {@code inputs} holds the rows of each {@code PlanNode.Input}, indexed by its id. {@code
   * maxMemoryBytes} is the user's limit on one node.
   */
  record Request(
      String queryId,
      String userName,
      PlanNode plan,
      List<List<Batch>> inputs,
      long snapshotId,
      Duration timeout,
      long maxMemoryBytes) {}

  /**
   * A running query. {@code readBatch} blocks and does the work; {@code close} frees its resources.
   */
  interface Execution extends BatchStream {
    /** Makes {@code readBatch} throw {@code cause}. Any thread may call it. */
    void cancel(LogLakeException cause);

    long getCount(QueryContext.Counter counter);

    /**
     * Returns the last node so far with its cause, and when half and 90% of the nodes were done.
     */
    String describeSlowestTask();
  }
}
