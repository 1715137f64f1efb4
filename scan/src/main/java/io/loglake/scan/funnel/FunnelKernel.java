package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.anyMatch;
import static io.loglake.core.ShortLists.sumLongs;

import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.task.Kernel;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.Split;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a funnel over the splits of a task, in bucket ranges whose state fits the CPU cache. */
final class FunnelKernel implements Kernel<List<Batch>> {
  /** The target for {@link ShardFunnel#getPartSize}. */
  private static final int PART_SIZE = 14_000;

  /** Reading a run costs the run path as much as this many rows cost the row path. */
  private static final int MIN_ROWS_PER_RUN = 24;

  private static final double MAX_SPAN_SHARE = 0.125;

  private static final int ROW_PATH_BYTES_PER_ROW = 100;
  private static final int SAMPLED_RUN_COUNT = 64;
  private static final int MAX_MIXED_SAMPLE_COUNT = SAMPLED_RUN_COUNT / 4;

  private final ScanTask task;
  private final FunnelQuery query;
  private final FunnelOutput output;
  private final FunnelBuffers buffers;
  private final SpanIndexes indexes;
  private final @Nullable PostingBinder postingBinder;
  private final @Nullable LaneBinder laneBinder;
  private final List<SideAggregate> sideAggregates;
  private final Map<Class<?>, PartSizes> partSizesByPath = new HashMap<>();
  private int splitIndex;

  /** The sizes of one path's parts so far, and the selected rows or runs that they came from. */
  private static final class PartSizes {
    double totalSize = 4;
    double selectedCount = 1;
  }

  /** {@code bufferMemory} must be empty, and accounts for the pooled buffers alone. */
  FunnelKernel(
      ScanTask task,
      FunnelQuery query,
      FunnelOutput output,
      MemoryAccount memory,
      MemoryAccount bufferMemory) {
    this.output = output;
    this.task = task;
    this.query = query;
    indexes = new SpanIndexes(task, query);
    sideAggregates =
        query.aggregate.calls().stream()
            .filter(call -> !query.isResult(call))
            .map(call -> new SideAggregate(task, query, call, memory))
            .toList();
    buffers = task.resources.takeBuffers(FunnelBuffers.class, FunnelBuffers::new);
    buffers.startQuery(query, bufferMemory, memory);
    postingBinder = PostingBinder.tryCreate(task, query, buffers.postingScan);
    laneBinder = LaneBinder.tryCreate(task, query, indexes, buffers);
  }

  @Override
  public List<Column> listColumns() {
    return Stream.concat(
            query.getColumns(), sideAggregates.stream().flatMap(SideAggregate::getColumns))
        .distinct()
        .toList();
  }

  @Override
  public void addSplit(Split split) {
    try (MemoryAccount splitMemory = MemoryAccount.createForKernel(task.context)) {
      ShardFunnel funnel = bindSplit(split, splitMemory);
      if (funnel instanceof RowFunnel rows
          && output instanceof LevelCounts counts
          && counts.ignoresLevelZero()) {
        List<long[]> otherRows = rows.removeOtherRows();
        computeParts(split, funnel);
        if (counts.needsEmptyGroups()) {
          rows.addEmptyGroups(otherRows, counts, buffers.cursor);
        }
      } else {
        computeParts(split, funnel);
      }
      if (funnel instanceof LaneFunnel lanes && lanes.chains != null) {
        output.addUnits(
            buffers.chainScan.listRemainingUnits(lanes.chains), split.getOrdinals(), List.of());
      }
    }
    splitIndex++;
  }

  @Override
  public List<Batch> finish() {
    task.context.addCount(Counter.PATH_FUNNEL_STATES, query.writesStates ? 1 : 0);
    task.resources.returnBuffers(buffers, buffers.finishQuery());
    return output.finishRows();
  }

  private ShardFunnel bindSplit(Split split, MemoryAccount memory) {
    if (postingBinder != null
        && postingBinder.tryBind(split, memory) instanceof PostingFunnel funnel) {
      return funnel;
    }
    if (laneBinder != null && laneBinder.tryBind(split) instanceof LaneFunnel funnel) {
      return funnel;
    }
    KeyOrdinals ordinals = split.getOrdinals();
    ScanFilter filter = split.getFilter();
    if (split.getSegments().isEmpty()
        || !isRowPathCheaper(split.getSegments(), ordinals)
        || !fitsRowPath(split.getSegments())) {
      return new RunFunnel(
          task, query, filter, ordinals, split.getSegments(), buffers.scan, indexes);
    }
    task.context.addCount(Counter.PATH_FUNNEL_ROWS, 1);
    return new RowFunnel(
        task, query, filter, ordinals, split.getSegments(), buffers.rowLevels, memory);
  }

  /** Decides from the query and from a sample of the runs of the largest of {@code segments}. */
  private boolean isRowPathCheaper(List<SegmentReader> segments, KeyOrdinals ordinals) {
    SegmentReader largest =
        Collections.max(
            segments, Comparator.comparingInt(segment -> segment.getRuns().getRowCount()));
    Runs runs = largest.getRuns();
    // A hot key is one part, which takes less memory on the run path and often ends early.
    if (FunnelSegment.hasLongRuns(runs)) {
      return false;
    }
    boolean readsMostRows =
        query.needsEvents
            || query.readsAllRows
            || anyMatch(sideAggregates, side -> side.filterConditions.isEmpty());
    // The span index serves neither modes nor the literals of one query.
    boolean readsMostRuns =
        query.hasModes
            || !sideAggregates.isEmpty()
            || query.steps.stream().limit(2).anyMatch(step -> step.size() > 1);
    if (readsMostRows || (readsMostRuns && hasCostlyRuns(runs))) {
      return true;
    }
    if (!query.isGrouped()) {
      return false;
    }
    long[] sample = Bitmaps.createEmpty(runs.getRunCount());
    for (long index = 0; index < SAMPLED_RUN_COUNT; index++) {
      Bitmaps.setBit(sample, (int) (index * runs.getRunCount() / SAMPLED_RUN_COUNT));
    }
    query.bindGroupings(ordinals, largest);
    long[] mixedRuns = query.findMixedRuns(sample);
    return mixedRuns == null || Bitmaps.countBits(mixedRuns) > MAX_MIXED_SAMPLE_COUNT;
  }

  /** Returns whether runs are short, or last so long that many cross the bounds of a time range. */
  private static boolean hasCostlyRuns(Runs runs) {
    double spanMillis = 0;
    for (long index = 0; index < SAMPLED_RUN_COUNT; index++) {
      spanMillis += runs.getSpan((int) (index * runs.getRunCount() / SAMPLED_RUN_COUNT));
    }
    return runs.getRowCount() < (long) MIN_ROWS_PER_RUN * runs.getRunCount()
        || spanMillis / SAMPLED_RUN_COUNT
            > MAX_SPAN_SHARE * ((double) runs.getTimes().maxMillis() - runs.getTimes().minMillis());
  }

  /**
   * Returns whether the largest part, which may be one hot key, has enough memory on the row path.
   */
  private boolean fitsRowPath(List<SegmentReader> segments) {
    long maxRowCount = task.context.getOperatorMemoryShare() / ROW_PATH_BYTES_PER_ROW;
    return countRows(segments) <= maxRowCount
        || sumLongs(segments, segment -> new BucketParts(segment).countLargestPartRows())
            <= maxRowCount;
  }

  private static long countRows(List<SegmentReader> segments) {
    return sumLongs(segments, segment -> segment.getRuns().getRowCount());
  }

  private void computeParts(Split split, ShardFunnel funnel) {
    KeyOrdinals ordinals = split.getOrdinals();
    PartSizes sizes = partSizesByPath.computeIfAbsent(funnel.getClass(), _ -> new PartSizes());
    double selectedPerPart = (double) funnel.getSelectedCount() / BucketParts.COUNT;
    long taskRowCount =
        query.topGroups == null ? 0 : task.shards.size() * countRows(split.getSegments());
    int partSize = Math.clamp(task.table.getSegmentRows() / 16, 1, PART_SIZE);
    for (int part = 0; part < BucketParts.COUNT; ) {
      int remainingCount = BucketParts.COUNT - part;
      double remainingSize =
          remainingCount * selectedPerPart * sizes.totalSize / sizes.selectedCount;
      int width =
          Math.ceilDiv(
              remainingCount, Math.clamp(Math.round(remainingSize / partSize), 1, remainingCount));
      part += width;
      query.hiddenGrouping.clearGroupsIfOverLimit(partSize);
      if (output instanceof UnitRows) {
        query.outputGrouping.clearGroupsIfOverLimit(partSize);
      }
      if (output instanceof LevelCounts counts) {
        counts.setProgress(
            (splitIndex + (double) part / BucketParts.COUNT) / task.shards.size(), taskRowCount);
      }
      UnitResults units = funnel.computePart(part);
      sizes.totalSize += funnel.getPartSize();
      sizes.selectedCount += width * selectedPerPart;
      try (MemoryAccount partMemory = MemoryAccount.createForKernel(task.context)) {
        output.addUnits(
            units,
            ordinals,
            sideAggregates.stream()
                .filter(_ -> !query.omitsRows())
                .map(aggregate -> aggregate.computeResults(funnel, units.count(), partMemory))
                .toList());
      }
    }
  }
}
