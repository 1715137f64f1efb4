package io.loglake.sql;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Produces the lines of EXPLAIN and EXPLAIN ANALYZE. */
final class ExplainReport {
  private static final String OMITTED_PLAN =
      "Plan omitted: the statement reads a view of tables that the user may not read";

  private ExplainReport() {}

  /** With {@code analyze}, runs the plan, discards its rows and appends the measurements. */
  static List<String> explainPlan(
      PlanRunner runner, QueryPlan plan, boolean analyze, long startNanos) {
    long planningNanos = System.nanoTime() - startNanos;
    // A plan depends on hidden rows by its join order, its stages and the results of subqueries.
    List<String> lines =
        new ArrayList<>(
            runner.readsHiddenValues() ? List.of(OMITTED_PLAN) : runner.explainPlan(plan));
    if (!analyze) {
      return lines;
    }
    long executionStartNanos = System.nanoTime();
    long rowCount = 0;
    try (BatchStream rows = runner.openPlan(plan)) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        rowCount += batch.rowCount();
      }
    }
    long executionNanos = System.nanoTime() - executionStartNanos;
    lines.add("Result: rows=" + rowCount);
    // The user's filters prune by the statistics of hidden rows too.
    if (!runner.readsHiddenValues()) {
      addCounterLines(runner, lines);
    }
    lines.add("Planning Time: " + formatNanos(planningNanos));
    lines.add("Execution Time: " + formatNanos(executionNanos));
    return lines;
  }

  private static void addCounterLines(PlanRunner runner, List<String> lines) {
    lines.add(
        "Scanned: rows=%d files=%d"
            .formatted(
                runner.getCount(Counter.ROWS_SCANNED), runner.getCount(Counter.FILES_SCANNED)));
    lines.add(
        "Pruned: buckets=%d files=%d pages=%d bytes=%d"
            .formatted(
                runner.getCount(Counter.BUCKETS_PRUNED),
                runner.getCount(Counter.FILES_PRUNED),
                runner.getCount(Counter.PAGES_PRUNED),
                runner.getCount(Counter.BYTES_PRUNED)));
    for (Counter counter : Counter.values()) {
      if (counter.getPathDescription() != null && runner.getCount(counter) > 0) {
        lines.add(
            "Path: %s: scans=%d".formatted(counter.getPathDescription(), runner.getCount(counter)));
      }
    }
    lines.add(
        "Cache: hits=%d misses=%d remote_bytes=%d"
            .formatted(
                runner.getCount(Counter.CACHE_HITS),
                runner.getCount(Counter.CACHE_MISSES),
                runner.getCount(Counter.REMOTE_BYTES)));
    lines.add(
        "Tasks: cpu=%s retries=%d exchange_bytes=%d"
            .formatted(
                formatNanos(runner.getCount(Counter.CPU_NANOS)),
                runner.getCount(Counter.TASK_RETRIES),
                runner.getCount(Counter.EXCHANGE_BYTES)));
    runner.describeSlowestTasks().forEach(task -> lines.add("Slowest task: " + task));
  }

  private static String formatNanos(long nanos) {
    return String.format(Locale.ROOT, "%.3f ms", nanos / 1e6);
  }
}
