package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.allMatch;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.cache.block.Block;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.TimeRange;
import io.loglake.scan.filter.IndexBuilds;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.Split;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds or requests the {@link ChainIndex} that serves a funnel by key in each shard. */
final class ChainBinder {
  private final ScanTask task;
  private final FunnelQuery query;
  private final int fieldId;
  private final ChainPlanner planner;

  /** Whether indexes should serve this funnel; null until a shard's range has reached its end. */
  private @Nullable Boolean isRepeated;

  /** The planners of a node. Their values are soft, because they keep segments reachable. */
  static final class Planners {
    private static final int MAX_COUNT = 256;

    private final Cache<List<Long>, ChainPlanner> plannerByColumn =
        Caffeine.newBuilder()
            .maximumSize(MAX_COUNT)
            .expireAfterAccess(Duration.ofMinutes(10))
            .softValues()
            .executor(Runnable::run)
            .build();
  }

  /**
   * An index that has all rows of some segments in the time range.
   *
   * @param readers for each segment of the index, its reader, or null if it ends before the range
   * @param nodes the result of {@link PrefixTree#findNodes}
   */
  record Binding(
      ChainIndex index,
      int fieldId,
      @Nullable SegmentReader[] readers,
      IntList steps,
      int[] nodes) {
    boolean covers(SegmentReader reader) {
      return Arrays.asList(readers).contains(reader);
    }
  }

  private ChainBinder(ScanTask task, FunnelQuery query, int fieldId) {
    this.task = task;
    this.query = query;
    this.fieldId = fieldId;
    planner =
        task.resources
            .getShared(Planners.class, Planners::new)
            .plannerByColumn
            .get(List.of(task.pipeline.scan().tableId(), (long) fieldId), _ -> new ChainPlanner());
  }

  /** Returns null unless the window is one of the {@link SpanLimits}. */
  static @Nullable ChainBinder tryCreate(ScanTask task, FunnelQuery query, int fieldId) {
    return SpanLimits.countCertainClasses(query.windowMillis)
            == SpanLimits.countPossibleClasses(query.windowMillis)
        ? new ChainBinder(task, query, fieldId)
        : null;
  }

  /** Returns null if no cached index serves {@code split}. That may count toward a build. */
  @Nullable Binding tryBind(Split split, IntList steps) {
    SegmentReader newest = findNewestLarge(split);
    if (newest == null) {
      return null;
    }
    long maxMillis = split.getSegments().getFirst().getSegment().getMaxFileTimeMillis();
    if (isRepeated == null && newest.getTimeBounds().maxMillis() <= query.maxTime) {
      isRepeated =
          planner.recordFunnel(
              steps, Math.clamp(maxMillis, query.minTime, query.maxTime) - query.minTime);
    }
    if (isRepeated == null) {
      return null;
    }
    ChainPlanner.Choice choice = planner.findChoice(split.getShard());
    if (isRepeated
        && (choice == null
            || !planner.hasCurrentTree(choice)
            || !coversLargeSegments(choice.current(), split))) {
      choice =
          planner.updateChoice(
              task.table, split.getShard(), fieldId, split.getOrdinals().getIdentity());
    }
    if (choice == null) {
      return null;
    }
    Binding binding = tryBindType(choice.current(), split, steps, true);
    if (!(choice.previous() instanceof ChainIndex.Type previous)) {
      return binding;
    }
    if (binding == null) {
      return tryBindType(previous, split, steps, false);
    }
    planner.dropPrevious(task.table, split.getShard(), choice);
    return binding;
  }

  private static @Nullable SegmentReader findNewestLarge(Split split) {
    for (SegmentReader reader : split.getSegments()) {
      if (ChainPlanner.isLarge(reader.getSegment())) {
        return reader;
      }
    }
    return null;
  }

  /** Returns whether {@code type} has the large segments of the time range, and no others there. */
  private boolean coversLargeSegments(ChainIndex.Type type, Split split) {
    boolean isSettled = allMatch(type.segments(), ChainPlanner::isSettled);
    int coveredCount = 0;
    for (SegmentReader reader : split.getSegments()) {
      if (ChainPlanner.isLarge(reader.getSegment())
          && (!isSettled || ChainPlanner.isSettled(reader.getSegment()))) {
        if (!type.segments().contains(reader.getSegment())) {
          return false;
        }
        coveredCount++;
      }
    }
    for (Segment segment : type.segments()) {
      coveredCount -= segment.getTimes().overlaps(task.getTimes()) ? 1 : 0;
    }
    return coveredCount == 0 && type.numbering().equals(split.getOrdinals().getIdentity());
  }

  private @Nullable Binding tryBindType(
      ChainIndex.Type type, Split split, IntList steps, boolean requestsBuild) {
    if (!type.numbering().equals(split.getOrdinals().getIdentity())
        || !(type.tree().findNodes(steps) instanceof int[] nodes)) {
      return null;
    }
    @Nullable SegmentReader[] readers = new SegmentReader[type.segments().size()];
    long coveredRowCount = 0;
    long otherRowCount = 0;
    for (SegmentReader reader : split.getSegments()) {
      int position = type.segments().indexOf(reader.getSegment());
      if (position >= 0) {
        readers[position] = reader;
        coveredRowCount += reader.getSegment().getEstimatedRowCount();
      } else {
        otherRowCount += reader.getSegment().getEstimatedRowCount();
      }
    }
    for (int position = 0; position < readers.length; position++) {
      Segment segment = type.segments().get(position);
      TimeRange times = segment.getTimes();
      // A segment that the snapshot lacks, as after a deletion, must have no chain in the range.
      if (times.maxMillis() > query.maxTime
          || (readers[position] == null && times.maxMillis() >= query.minTime)
          || (query.selectsNullTimes && times.minMillis() == Long.MIN_VALUE)) {
        return null;
      }
    }
    if (!(readers[0] instanceof SegmentReader first)
        || otherRowCount > Math.max(coveredRowCount, task.table.getSegmentRows())) {
      return null;
    }
    Block block = first.findBlock(type);
    if (block == null && requestsBuild) {
      float rowShare = (float) coveredRowCount / type.countRows();
      block =
          IndexBuilds.requestIndex(
              first, type, planner.recordMiss(split.getShard(), rowShare), List::of);
    }
    if (block == null) {
      return null;
    }
    ChainIndex index = new ChainIndex(block);
    return Arrays.stream(nodes).allMatch(node -> node < index.nodeCount)
            && index.firstCompleteMillis <= query.minTime
        ? new Binding(index, fieldId, readers, steps, nodes)
        : null;
  }
}
