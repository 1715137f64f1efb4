package io.loglake.query.coordinator;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.cost.CostModel;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.query.worker.CostClass;
import io.loglake.scan.task.ScanPredicates;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a scan its {@link CostClass} before it runs. A worker still demotes a task that exceeds its
 * CPU budget. Thread-safe.
 */
final class QueryClassifier {
  /** A plan is costly above this multiple of the median plan's cost of a row. */
  private static final double COSTLY_FACTOR = 5;

  /** The median doubles after about 70 costlier plans in a row. */
  private static final double MEDIAN_STEP_FACTOR = 1.01;

  /** Fewer old rows, such as those of a small joined table, load in some milliseconds. */
  private static final long MIN_UNCACHED_ROW_COUNT = 250_000;

  private final RowEstimator rows;
  private final LongSupplier firstCachedMillis;
  private double medianNanosPerRow = CostModel.KERNEL_NANOS_PER_ROW;

  /**
   * @param firstCachedMillis the time before which rows are probably not cached, or {@link
   *     Long#MIN_VALUE}. The cache of this node stands for those of all nodes.
   */
  QueryClassifier(RowEstimator rows, LongSupplier firstCachedMillis) {
    this.rows = rows;
    this.firstCachedMillis = firstCachedMillis;
  }

  CostClass classifyScan(PlanNode plan, CatalogSnapshot snapshot) {
    boolean isCostly = recordCost(PlanCost.estimateNanosPerRow(plan, snapshot));
    long endMillis = firstCachedMillis.getAsLong();
    if (endMillis != Long.MIN_VALUE
        && countRowsBefore(endMillis, plan, snapshot) >= MIN_UNCACHED_ROW_COUNT) {
      return CostClass.UNCACHED;
    }
    return isCostly ? CostClass.COSTLY : CostClass.ORDINARY;
  }

  /**
   * Moves the estimate of the median toward {@code nanosPerRow}, and returns whether it is costly.
   */
  synchronized boolean recordCost(double nanosPerRow) {
    medianNanosPerRow =
        nanosPerRow > medianNanosPerRow
            ? medianNanosPerRow * MEDIAN_STEP_FACTOR
            : Math.max(CostModel.KERNEL_NANOS_PER_ROW, medianNanosPerRow / MEDIAN_STEP_FACTOR);
    return nanosPerRow > COSTLY_FACTOR * medianNanosPerRow;
  }

  private long countRowsBefore(long endMillis, PlanNode node, CatalogSnapshot snapshot) {
    return switch (node) {
      case PlanNode.TableScan scan -> countRowsBefore(endMillis, scan, null, snapshot);
      case PlanNode.Filter(PlanNode.TableScan scan, Expression predicate) ->
          countRowsBefore(endMillis, scan, predicate, snapshot);
      default ->
          node.getChildren().stream()
              .mapToLong(child -> countRowsBefore(endMillis, child, snapshot))
              .sum();
    };
  }

  private long countRowsBefore(
      long endMillis,
      PlanNode.TableScan scan,
      @Nullable Expression predicate,
      CatalogSnapshot snapshot) {
    TableSnapshot table = snapshot.findTable(scan.tableId()).orElseThrow();
    TimeRange times =
        ScanPredicates.extract(table.getDefinition().schema(), scan.columns(), predicate).times();
    return times.minMillis() >= endMillis
        ? 0
        : rows.estimateRowCount(
            table, new TimeRange(times.minMillis(), Math.min(times.maxMillis(), endMillis)));
  }
}
