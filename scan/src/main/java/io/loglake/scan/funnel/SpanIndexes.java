package io.loglake.scan.funnel;

import io.loglake.cache.block.Block;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.IndexBuilds;
import io.loglake.scan.task.ScanTask;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides for each segment of a funnel which blocks of the {@link SpanIndex} to read or build. A
 * build also adds the missing prefixes of other recent funnels, which costs far less than a pass
 * for each.
 */
final class SpanIndexes {
  /** The index is read as a whole, which is faster if one in this many runs is selected. */
  private static final int MAX_RUNS_PER_SELECTED_TO_READ = 128;

  /** A miss starts a whole pass, which costs far more than the estimate for one more prefix. */
  private static final float MISS_WEIGHT = 0.15f;

  /** Reading one run costs as much as comparing the {@link StepRanks} of this many. */
  private static final int MAX_RUNS_PER_SAVED_READ = 256;

  /** The span index alone decides most runs at the start of a time range. */
  private static final int EARLY_RUNS_PER_SAVED_READ = 8;

  private final ScanTask task;
  private final FunnelQuery query;

  /** The number of leading steps that are in repeated use. Only those start a build. */
  private int frequentCount;

  private boolean isPathRecorded;

  private final List<SpanPrefix> prefixes = new ArrayList<>();

  SpanIndexes(ScanTask task, FunnelQuery query) {
    this.task = task;
    this.query = query;

    boolean isIndexable = !query.hasModes && !query.needsSeenSteps && !query.needsEvents;
    boolean isFrequent = true;
    for (int step = 0; step < Math.min(query.stepCount, SpanIndexBuilder.MAX_STEP_COUNT); step++) {
      if (!isIndexable
          || !(FunnelStep.tryCreate(query.steps.get(step)) instanceof FunnelStep lastStep)) {
        break;
      }
      SpanPrefix prefix = new SpanPrefix(prefixes.isEmpty() ? null : prefixes.getLast(), lastStep);
      isFrequent &= task.recordUse(prefix);
      if (isFrequent) {
        task.resources.funnelPrefixes.addType(task.pipeline.scan().tableId(), prefix);
        frequentCount++;
      }
      prefixes.add(prefix);
    }
  }

  /**
   * Returns whether the segment of {@code reader} has all prefixes. A miss counts toward a build.
   */
  boolean requestAllPrefixes(SegmentReader reader, float selectedShare) {
    return isIndexed(reader.getRuns())
        && requestBlocks(reader, selectedShare).size() == query.stepCount;
  }

  /** Counts no request. */
  boolean hasAllPrefixes(SegmentReader reader) {
    return prefixes.size() == query.stepCount && reader.hasBlock(prefixes.getLast());
  }

  private List<Block> requestBlocks(SegmentReader reader, float selectedShare) {
    List<Block> blocks = findBlocks(reader);
    return blocks.size() < frequentCount
            && IndexBuilds.requestIndex(
                    reader,
                    prefixes.get(blocks.size()),
                    MISS_WEIGHT * selectedShare,
                    () -> listCompanions(reader))
                != null
        ? findBlocks(reader)
        : blocks;
  }

  @Nullable SpanIndex findIndex(FunnelSegment segment) {
    Runs runs = segment.runs;
    SegmentReader reader = segment.reader;
    int runCount = Bitmaps.countBits(segment.filter.getAllRuns());
    if (!isIndexed(runs) || runCount <= runs.getRunCount() / MAX_RUNS_PER_SELECTED_TO_READ) {
      return null;
    }
    List<Block> blocks = requestBlocks(reader, (float) runCount / runs.getRunCount());
    if (!blocks.isEmpty() && !isPathRecorded) {
      task.context.addCount(Counter.PATH_SPAN_INDEX, 1);
      isPathRecorded = true;
    }
    return blocks.isEmpty() ? null : new SpanIndex(blocks, runs.getRunCount(), query.windowMillis);
  }

  /** Returns the ranks of some leading steps, if they save enough reads at the time bounds. */
  List<StepRanks> findStepRanks(FunnelSegment segment) {
    int savedReadCount =
        Bitmaps.countCommonBits(segment.timeFilter.lateRuns, segment.selectedRuns)
            + Bitmaps.countCommonBits(segment.timeFilter.earlyRuns, segment.selectedRuns)
                / EARLY_RUNS_PER_SAVED_READ;
    List<StepRanks> ranks = new ArrayList<>();
    if (!isIndexed(segment.runs)
        || savedReadCount <= segment.runs.getRunCount() / MAX_RUNS_PER_SAVED_READ) {
      return ranks;
    }
    SegmentReader reader = segment.reader;
    for (SpanPrefix prefix : prefixes) {
      Block block =
          ranks.size() < frequentCount
              ? IndexBuilds.requestIndex(reader, prefix.lastStep)
              : reader.findBlock(prefix.lastStep);
      if (block == null) {
        break;
      }
      ranks.add(new StepRanks(block, segment.steps[ranks.size()].getAnyRuns(), segment.timeFilter));
    }
    return ranks;
  }

  /** A small segment is merged before the cost of an index is amortized. */
  private boolean isIndexed(Runs runs) {
    return frequentCount > 0
        && runs.getRowCount()
            >= Math.min(SegmentLoader.SMALL_SEGMENT_ROWS, task.table.getSegmentRows() / 4);
  }

  /** Returns this funnel's prefixes and, if memory is free, those of other repeated funnels. */
  private List<IndexType> listCompanions(SegmentReader reader) {
    List<IndexType> companions = new ArrayList<>(prefixes);
    if (!task.table.getBlocks().isOvercommitted()) {
      companions.addAll(task.resources.funnelPrefixes.listTypes(task.pipeline.scan().tableId()));
    }
    companions.removeIf(reader::hasBlock);
    return companions;
  }

  /** Returns the cached blocks of the leading prefixes. */
  private List<Block> findBlocks(SegmentReader reader) {
    List<Block> blocks = new ArrayList<>();
    while (blocks.size() < prefixes.size()
        && reader.findBlock(prefixes.get(blocks.size())) instanceof Block block) {
      blocks.add(block);
    }
    return blocks;
  }
}
