package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.allMatch;

import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.Split;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a shard, of any time, that pass some conditions, where each run passes as a whole.
 *
 * @param bitmaps by segment; empty if there is no condition
 * @param share that of the selected among all runs
 */
record SelectedRuns(Map<SegmentReader, long[]> bitmaps, float share) {
  /** Returns null if the conditions or the groups may vary within a run. */
  static @Nullable SelectedRuns trySelect(
      ScanTask task, FunnelQuery query, Split split, List<Condition> conditions) {
    for (SegmentReader reader : split.getSegments()) {
      if (query.isGrouped()) {
        query.bindGroupings(split.getOrdinals(), reader);
        long[] allRuns = Bitmaps.createFull(reader.getRuns().getRunCount());
        if (!(query.findMixedRuns(allRuns) instanceof long[] mixed && Bitmaps.isEmpty(mixed))) {
          return null;
        }
      }
    }
    return trySelect(task, split, conditions);
  }

  /** As the other overload, for a caller that finds the group of each row. */
  static @Nullable SelectedRuns trySelect(ScanTask task, Split split, List<Condition> conditions) {
    // Other conditions cost too much on rows outside the time range, and rarely pass whole runs.
    if (!allMatch(conditions, condition -> condition.isOnCodes() || isOnKey(task, condition))) {
      return null;
    }
    boolean hasConditions = task.restrictsKeys() || !conditions.isEmpty();
    Map<SegmentReader, long[]> bitmaps = new HashMap<>();
    long runCount = 0;
    long selectedCount = 0;
    for (SegmentReader reader : split.getSegments()) {
      if (hasConditions) {
        Runs runs = reader.getRuns();
        Selection selection =
            ScanFilter.restrict(
                split.getFilter().restrictKeys(Selection.selectAll(runs), reader),
                conditions,
                reader,
                task.context);
        if (!Arrays.equals(selection.getAnyRuns(), selection.getAllRuns())) {
          return null;
        }
        bitmaps.put(reader, selection.getAnyRuns());
        runCount += runs.getRunCount();
        selectedCount += Bitmaps.countBits(selection.getAnyRuns());
      }
    }
    return new SelectedRuns(bitmaps, runCount == 0 ? 1 : (float) selectedCount / runCount);
  }

  /** Returns whether {@code condition} has the same result for all rows of a key. */
  static boolean isOnKey(ScanTask task, Condition condition) {
    return condition.getName() != null
        && allMatch(
            condition.getColumns(), column -> column.fieldId() == task.schema.bucketFieldId());
  }
}
