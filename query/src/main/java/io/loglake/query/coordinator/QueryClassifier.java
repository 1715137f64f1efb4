package io.loglake.query.coordinator;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.cost.CostModel;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.query.worker.CostClass;
import io.loglake.scan.task.ScanPredicates;
import java.time.Duration;
import java.util.function.BooleanSupplier;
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

  /** For this long after its first scan, the cache of a node says nothing about the workload. */
  static final Duration COLD_START = Duration.ofSeconds(60);

  /** The weight of one scan in the moving share of the scans that read no old rows. */
  private static final double SHARE_SAMPLE_WEIGHT = 1.0 / 8;

  private final RowEstimator rows;
  private final LongSupplier recentStartMillis;
  private final BooleanSupplier evictsOldRows;
  private double medianNanosPerRow = CostModel.KERNEL_NANOS_PER_ROW;
  private double recentScanShare;
  private long coldStartEndMillis = Long.MIN_VALUE;

  /**
   * @param recentStartMillis the start of the last day, before which rows are old
   * @param evictsOldRows whether old rows are probably not cached. The cache of this node stands
   *     for those of all nodes.
   */
  QueryClassifier(
      RowEstimator rows, LongSupplier recentStartMillis, BooleanSupplier evictsOldRows) {
    this.rows = rows;
    this.recentStartMillis = recentStartMillis;
    this.evictsOldRows = evictsOldRows;
  }

  CostClass classifyScan(PlanNode plan, CatalogSnapshot snapshot) {
    boolean isCostly = recordCost(PlanCost.estimateNanosPerRow(plan, snapshot));
    long endMillis = recentStartMillis.getAsLong();
    if (isUncached(() -> countRowsBefore(endMillis, plan, snapshot) >= MIN_UNCACHED_ROW_COUNT)) {
      return CostClass.UNCACHED;
    }
    return isCostly ? CostClass.COSTLY : CostClass.ORDINARY;
  }

  /**
   * In a cold start no old row is cached, so scans of them yield at once if most scans read only
   * the last day. Otherwise they would delay those for as long as the first backlog lasts.
   */
  boolean isUncached(BooleanSupplier readsOldRows) {
    if (!isColdStart()) {
      return evictsOldRows.getAsBoolean() && readsOldRows.getAsBoolean();
    }
    boolean isOld = readsOldRows.getAsBoolean();
    return (recordRecency(!isOld) || evictsOldRows.getAsBoolean()) && isOld;
  }

  private synchronized boolean isColdStart() {
    long startMillis = recentStartMillis.getAsLong();
    if (coldStartEndMillis == Long.MIN_VALUE) {
      coldStartEndMillis = startMillis + COLD_START.toMillis();
    }
    return startMillis < coldStartEndMillis;
  }

  /** Counts a scan, and returns whether most of the latest ones read no old rows. */
  private synchronized boolean recordRecency(boolean isRecent) {
    recentScanShare += SHARE_SAMPLE_WEIGHT * ((isRecent ? 1 : 0) - recentScanShare);
    return recentScanShare > 0.5;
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
