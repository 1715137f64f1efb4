package io.loglake.scan.rows;

import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.table.TimeRange;
import io.loglake.engine.plan.SortKey;
import io.loglake.scan.filter.Selection;
import io.loglake.scan.task.Kernel;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.Split;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.List;
import java.util.OptionalLong;

/** Finds the time of the last row that {@code ORDER BY time ... LIMIT n} can return. */
public final class TimeCutoff implements Kernel<OptionalLong> {
  private static final int BATCH_ROWS = 4096;

  private final ScanTask task;
  private final SortKey order;
  private final int rowCount;
  private boolean isAbandoned;

  /** The best ranks so far. A rank is the time, negated if ascending; larger sorts earlier. */
  private final LongHeapPriorityQueue ranks = new LongHeapPriorityQueue();

  public TimeCutoff(ScanTask task, SortKey order, int rowCount) {
    this.task = task;
    this.order = order;
    this.rowCount = rowCount;
  }

  @Override
  public List<Column> listColumns() {
    return List.of();
  }

  @Override
  public void addSplit(Split split) {
    // Sorting a few rows costs less than a second pass.
    isAbandoned = ranks.isEmpty() && split.hasOnlyRareValues();
    for (SegmentReader segment :
        order.descending() ? split.getSegments() : split.getSegments().reversed()) {
      TimeRange bounds = segment.getTimeBounds();
      boolean mayHaveLeadingNulls = order.nullsFirst() && bounds.minMillis() == Long.MIN_VALUE;
      if (!isAbandoned
          && (mayHaveLeadingNulls
              || canImprove(
                  Math.max(Long.MIN_VALUE + 1, bounds.minMillis()), bounds.maxMillis()))) {
        isAbandoned = !addRows(segment, split.getFilter().selectRows(segment, task.context));
      }
      segment.close();
    }
  }

  @Override
  public boolean needsSplits() {
    return !isAbandoned;
  }

  @Override
  public boolean isPreliminary() {
    return true;
  }

  /** Returns nothing if fewer rows match, or if the result may have a row with a NULL time. */
  @Override
  public OptionalLong finish() {
    return isAbandoned || ranks.size() < rowCount
        ? OptionalLong.empty()
        : OptionalLong.of(order.descending() ? ranks.firstLong() : -ranks.firstLong());
  }

  /** Returns false on a NULL time that sorts first. */
  private boolean addRows(SegmentReader segment, Selection selection) {
    Runs runs = segment.getRuns();
    RowRanges ranges = new RowRanges();
    for (int nextRun = 0; nextRun < runs.getRunCount(); ranges.clear()) {
      nextRun = selection.collectRanges(nextRun, BATCH_ROWS, ranges);
      for (int range = 0; range < ranges.getCount(); range++) {
        int run = ranges.getRun(range);
        if (runs.getMinTime(run) == Long.MIN_VALUE) {
          if (order.nullsFirst()) {
            return false;
          }
        } else if (canImprove(runs.getMinTime(run), runs.getMaxTime(run))) {
          addRange(
              segment.getTimes(),
              runs.getMinTime(run),
              runs.getStart(run) + ranges.getOffset(range),
              ranges.getLength(range));
        }
      }
    }
    return true;
  }

  private void addRange(TimeColumn times, long runTime, int firstRow, int length) {
    for (int index = 0; index < length; index++) {
      long time =
          runTime + times.getOffset(firstRow + (order.descending() ? length - 1 - index : index));
      if (!canImprove(time, time)) {
        return;
      }
      if (ranks.size() == rowCount) {
        ranks.dequeueLong();
      }
      ranks.enqueue(order.descending() ? time : -time);
    }
  }

  private boolean canImprove(long minTime, long maxTime) {
    return ranks.size() < rowCount || (order.descending() ? maxTime : -minTime) > ranks.firstLong();
  }
}
