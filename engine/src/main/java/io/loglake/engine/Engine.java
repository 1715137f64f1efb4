package io.loglake.engine;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.expression.ResultCacheBudget;
import io.loglake.engine.memory.Cancellation;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.operator.JoinTable;
import io.loglake.engine.operator.OperatorFactory;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Executes plans on the calling thread, one batch at a time. */
public final class Engine {
  private Engine() {}

  /**
   * Returns the output of {@code plan}. Work starts with the first read. Closing the stream
   * releases all memory that its operators reserved.
   */
  public static BatchStream execute(PlanNode plan, PlanSource source, QueryContext context) {
    return bindContext(
        new OperatorFactory(
                source,
                context,
                (join, rightInput, memory) -> new JoinTable(rightInput.get(), join, memory))
            .open(plan),
        context);
  }

  /** Takes the hash tables of broadcast joins from {@code joinTables}. */
  public static BatchStream execute(
      PlanNode plan, PlanSource source, QueryContext context, SharedJoinTables joinTables) {
    return bindContext(
        new OperatorFactory(source, context, joinTables::getTable).open(plan), context);
  }

  private static BatchStream bindContext(BatchStream rows, QueryContext context) {
    ResultCacheBudget budget = new ResultCacheBudget();
    return new BatchStream() {
      @Override
      public @Nullable Batch readBatch() {
        Batch batch = null;
        try {
          batch =
              ScopedValue.where(Cancellation.CONTEXT, context)
                  .where(ResultCacheBudget.CURRENT, budget)
                  .call(() -> Optional.ofNullable(rows.readBatch()))
                  .orElse(null);
          return batch;
        } finally {
          if (batch == null) {
            budget.close();
          }
        }
      }

      @Override
      public void close() {
        budget.close();
        rows.close();
      }
    };
  }
}
