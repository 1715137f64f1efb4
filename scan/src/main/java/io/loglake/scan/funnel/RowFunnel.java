package io.loglake.scan.funnel;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.aggregate.RangeCursor;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.CohortFilter;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.task.ScanTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The row path, for a shard in which few runs are long and belong to one unit. */
final class RowFunnel implements ShardFunnel {
  /** With more rows for each row of the first step, the other steps are read only for its keys. */
  private static final int MIN_ROWS_PER_FIRST_STEP = 32;

  private final FunnelQuery query;
  private final RowLevels levels;
  private final List<RowSegment> segments = new ArrayList<>();
  private final KeyOrdinals ordinals;
  private final Map<SideAggregate, List<SideRows>> sideRows = new HashMap<>();

  /**
   * The rows of one segment that a side aggregate selects, and {@link
   * SideAggregate#findVaryingRuns}.
   */
  record SideRows(RowSegment segment, long[] rows, long @Nullable [] varyingRuns) {}

  /** {@code memory} accounts for the bitmaps of the shard. */
  RowFunnel(
      ScanTask task,
      FunnelQuery query,
      ScanFilter filter,
      KeyOrdinals ordinals,
      List<SegmentReader> readers,
      RowLevels levels,
      MemoryAccount memory) {
    this.query = query;
    this.ordinals = ordinals;
    this.levels = levels;
    for (SegmentReader reader : readers) {
      RowSegment segment = RowSegment.tryBind(task, query, filter, ordinals, reader, memory);
      if (segment != null) {
        // With the oldest segment first, the events of a unit are nearly sorted.
        segments.addFirst(segment);
      }
    }
    CohortFilter startingKeys = tryFindStartingKeys(ordinals, memory);
    for (RowSegment segment : segments) {
      task.context.checkCanceled();
      segment.bindLaterSteps(startingKeys);
    }
  }

  /**
   * Returns the keys that have a row of the first step, or null unless they are few and no others
   * matter.
   */
  private @Nullable CohortFilter tryFindStartingKeys(KeyOrdinals ordinals, MemoryAccount memory) {
    long startCount =
        segments.stream().mapToLong(segment -> Bitmaps.countBits(segment.stepRows[0])).sum();
    if (query.writesStates
        || query.needsSeenSteps
        || startCount * MIN_ROWS_PER_FIRST_STEP > getSelectedCount()) {
      return null;
    }
    memory.reserve(ordinals.getLimit() / Byte.SIZE);
    CohortFilter keys = new CohortFilter(ordinals, false);
    segments.forEach(segment -> keys.addRowsWithNullKey(segment.reader, segment.stepRows[0]));
    return keys;
  }

  /**
   * Gives units only to the rows that can affect a level, and returns the others of each segment.
   */
  List<long[]> removeOtherRows() {
    return segments.stream().map(RowSegment::removeOtherRows).toList();
  }

  /** Passes the groups of a result of {@link #removeOtherRows} to {@code counts}. */
  void addEmptyGroups(List<long[]> otherRows, LevelCounts counts, RangeCursor cursor) {
    for (int index = 0; index < segments.size(); index++) {
      RowSegment segment = segments.get(index);
      segment.bindGroupings();
      cursor.readRows(
          otherRows.get(index), segment.reader, query.outputGrouping, counts::addEmptyGroups);
    }
  }

  @Override
  public long getSelectedCount() {
    return segments.stream().mapToLong(segment -> Bitmaps.countBits(segment.selectedRows)).sum();
  }

  @Override
  public UnitResults computePart(int endPart) {
    for (RowSegment segment : segments) {
      segment.advancePart(endPart);
    }
    return levels.computeLevels(segments);
  }

  @Override
  public int getPartSize() {
    return levels.getPartSize();
  }

  @Override
  public void addSideRows(SideAggregate aggregate) {
    List<SideRows> rowsBySegment = sideRows.computeIfAbsent(aggregate, this::selectSideRows);
    for (int index = 0; index < segments.size(); index++) {
      aggregate.bindArguments(segments.get(index).reader);
      levels.readRows(index, rowsBySegment.get(index), aggregate::addRows);
    }
  }

  private List<SideRows> selectSideRows(SideAggregate aggregate) {
    return segments.stream()
        .map(
            segment ->
                new SideRows(
                    segment,
                    segment.selectRows(segment.selectedRows, aggregate.filterConditions),
                    aggregate.findVaryingRuns(ordinals, segment.reader)))
        .toList();
  }
}
