package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.allMatch;
import static io.loglake.core.ShortLists.sumLongs;

import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.IndexBuilds;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.Split;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which shards of a funnel a {@link LaneIndex} serves, and binds them. */
final class LaneBinder {
  /** Beside a chain index, a scan builds the lanes of segments up to this part of a full one. */
  private static final int FORCED_BUILD_DIVISOR = 4;

  /** What the lanes beside a chain index save for each of their rows. */
  private static final double CHAIN_SAVED_NANOS = 2;

  private final ScanTask task;
  private final FunnelQuery query;
  private final SpanIndexes spanIndexes;
  private final FunnelBuffers buffers;
  private final int fieldId;

  /** Whether a lane must have one run, because of groups or conditions. */
  private final boolean needsRunLanes;

  private final @Nullable ChainBinder chainBinder;

  /** What lanes save for each row of a shard's segments; NaN before the first shard. */
  private double savedNanosPerRow = Double.NaN;

  /** Whether the conditions or the groups varied within a run of the previous shard. */
  private boolean isLastShardUnsuitable;

  private LaneBinder(
      ScanTask task,
      FunnelQuery query,
      SpanIndexes spanIndexes,
      FunnelBuffers buffers,
      int fieldId,
      boolean needsRunLanes) {
    this.spanIndexes = spanIndexes;
    this.task = task;
    this.query = query;
    this.buffers = buffers;
    this.fieldId = fieldId;
    this.needsRunLanes = needsRunLanes;
    chainBinder = needsRunLanes ? null : ChainBinder.tryCreate(task, query, fieldId);
  }

  /** Returns null unless {@code query} needs only levels, and each step is one code of a column. */
  static @Nullable LaneBinder tryCreate(
      ScanTask task, FunnelQuery query, SpanIndexes spanIndexes, FunnelBuffers buffers) {
    if (query.hasModes
        || query.needsEvents
        || query.needsSeenSteps
        || query.stepCount < 2
        || query.stepCount > LaneMatcher.MAX_STEP_COUNT
        || !(query.selectsOnlySteps || query.impliedConditions.isEmpty())
        || !allMatch(query.aggregate.calls(), query::isResult)
        || task.isLookup()
        || findStepCodes(query) == null) {
      return null;
    }
    boolean needsRunLanes =
        query.isGrouped()
            || !allMatch(query.otherConditions, condition -> SelectedRuns.isOnKey(task, condition));
    int fieldId = query.steps.getFirst().getFirst().getColumns().getFirst().fieldId();
    return new LaneBinder(task, query, spanIndexes, buffers, fieldId, needsRunLanes);
  }

  private static int @Nullable [] findStepCodes(FunnelQuery query) {
    int[] codes = new int[query.stepCount];
    for (int step = 0; step < codes.length; step++) {
      List<Condition> conditions = query.steps.get(step);
      if (conditions.size() != 1
          || !conditions.getFirst().isOnCodes()
          || !conditions
              .getFirst()
              .getColumns()
              .equals(query.steps.getFirst().getFirst().getColumns())
          || !(conditions.getFirst().findCodeRanges() instanceof int[] range)
          || range.length > 2
          || (range.length == 2 && range[1] - range[0] > 1)) {
        return null;
      }
      codes[step] = range.length == 0 ? -1 : range[0] + 1;
    }
    return codes;
  }

  /** Returns null if another path must compute {@code split}. */
  @Nullable LaneFunnel tryBind(Split split) {
    List<SegmentReader> readers = split.getSegments();
    ChainBinder.Binding chains =
        chainBinder != null && findStepCodes(query) instanceof int[] codes
            ? chainBinder.tryBind(split, IntList.of(codes))
            : null;
    if (readers.isEmpty() || (chains == null && savedNanosPerRow <= 0)) {
      return null;
    }
    SelectedRuns selected = SelectedRuns.trySelect(task, query, split, query.otherConditions);
    if (selected == null) {
      // One shard may have a mixed run by chance.
      savedNanosPerRow = isLastShardUnsuitable ? 0 : savedNanosPerRow;
      isLastShardUnsuitable = true;
      return null;
    }
    isLastShardUnsuitable = false;
    if (chains == null && Double.isNaN(savedNanosPerRow)) {
      savedNanosPerRow =
          PathCosts.estimateLaneSaving(query, readers, needsRunLanes, selected.share(), spanIndexes)
              / Math.max(1, sumLongs(readers, SegmentReader::getEstimatedRowCount));
    }
    return chains != null || savedNanosPerRow > 0
        ? tryBindIndexes(split, chains, selected.bitmaps())
        : null;
  }

  private @Nullable LaneFunnel tryBindIndexes(
      Split split, ChainBinder.@Nullable Binding chains, Map<SegmentReader, long[]> selectedRuns) {
    List<SegmentReader> readers = new ArrayList<>(split.getSegments());
    readers.removeIf(reader -> chains != null && chains.covers(reader));
    Object numbering = split.getOrdinals().getIdentity();
    LaneIndex.Type keyType = new LaneIndex.Type(fieldId, false, numbering);
    List<LaneIndex.Type> types =
        needsRunLanes
            ? List.of(keyType, new LaneIndex.Type(fieldId, true, numbering))
            : List.of(keyType);
    // A chain index saves far more than these builds cost, which the policy cannot know.
    for (SegmentReader reader : readers) {
      if (chains != null
          && reader.getSegment().getEstimatedRowCount()
              <= task.table.getSegmentRows() / FORCED_BUILD_DIVISOR) {
        IndexBuilds.tryRun(() -> reader.getIndex(keyType));
      }
    }
    boolean isComplete = true;
    for (LaneIndex.Type type : types) {
      isComplete &=
          ShardIndexes.requestAll(
              readers, type, chains != null ? CHAIN_SAVED_NANOS : savedNanosPerRow);
    }
    if (!isComplete) {
      return null;
    }
    List<LaneFunnel.Segment> segments = new ArrayList<>();
    for (SegmentReader reader : readers) {
      for (LaneIndex.Type type : types) {
        LaneIndex index = new LaneIndex(reader.getIndex(type));
        if (index.hasNullTimes && query.selectsNullTimes) {
          return null;
        }
        segments.add(new LaneFunnel.Segment(reader, index, selectedRuns.get(reader)));
      }
    }
    // The builds may have added codes.
    int[] stepCodes = findStepCodes(query);
    if (stepCodes == null || (chains != null && !chains.steps().equals(IntList.of(stepCodes)))) {
      return null;
    }
    LaneFunnel funnel =
        LaneFunnel.tryCreate(
            query,
            split.getOrdinals(),
            segments,
            fieldId,
            stepCodes,
            needsRunLanes,
            chains,
            buffers.laneScan);
    if (funnel == null) {
      return null;
    }
    if (chains != null) {
      buffers.chainScan.readFlags(chains);
      if (!selectedRuns.isEmpty()) {
        buffers.chainScan.restrictKeys(
            chains, reader -> Objects.requireNonNull(selectedRuns.get(reader)));
      }
    }
    task.context.addCount(
        Counter.ROWS_SCANNED,
        sumLongs(split.getSegments(), reader -> reader.getRuns().getRowCount()));
    task.context.addCount(chains == null ? Counter.PATH_FUNNEL_LANES : Counter.PATH_CHAIN_INDEX, 1);
    return funnel;
  }
}
