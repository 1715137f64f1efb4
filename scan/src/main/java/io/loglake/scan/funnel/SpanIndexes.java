package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.mapList;

import io.loglake.cache.block.Block;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.task.ScanTask;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Decides for each segment of a funnel which blocks of the {@link SpanIndex} to read or build. A
 * build also adds the missing prefixes of other recent funnels, which costs far less than a pass
 * for each.
 */
final class SpanIndexes {
  /** Smaller segments are merged before the cost of an index is amortized. */
  private static final int MIN_INDEXED_ROWS = 1 << 16;

  /** The index is read as a whole, which is faster if one in this many runs is selected. */
  private static final int MAX_RUNS_PER_SELECTED_TO_READ = 128;

  /**
   * With more prefixes in use, only some misses start a build, which then adds more of them. A
   * funnel that is not yet frequent as a whole starts even fewer, because more new prefixes will
   * follow.
   */
  private static final int MAX_PREFIXES_PER_MISS = 8;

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
      task.resources.funnelPrefixes.addType(task.pipeline.scan().tableId(), prefix);
      isFrequent &= task.recordUse(prefix.getName());
      if (isFrequent) {
        frequentCount++;
      }
      prefixes.add(prefix);
    }
  }

  @Nullable SpanIndex findIndex(FunnelSegment segment) {
    Runs runs = segment.runs;
    SegmentReader reader = segment.reader;
    int runCount = Bitmaps.countBits(segment.filter.getAllRuns());
    if (!isIndexed(runs) || runCount <= runs.getRunCount() / MAX_RUNS_PER_SELECTED_TO_READ) {
      return null;
    }
    List<Block> blocks = findBlocks(reader);
    if (blocks.size() < frequentCount) {
      // Random builds favor the segments whose runs are read most, without any state.
      int prefixesPerMiss = frequentCount == prefixes.size() ? MAX_PREFIXES_PER_MISS : 1;
      double buildProbability =
          Math.min(1, prefixesPerMiss / (task.resources.funnelPrefixes.getCount() + 1.0))
              * runCount
              / runs.getRunCount();
      SpanPrefix missing = prefixes.get(blocks.size());
      if (ThreadLocalRandom.current().nextDouble() < buildProbability
          && reader.shouldBuildIndex(missing)) {
        new SpanIndexPass(
                reader, prefixes.subList(blocks.size(), prefixes.size()), listRecentPrefixes())
            .cacheBlocks(missing);
        blocks = findBlocks(reader);
      }
    }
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
      FunnelStep step = prefix.lastStep;
      if (reader.findBlock(step) == null
          && (ranks.size() >= frequentCount || !reader.shouldBuildIndex(step))) {
        break;
      }
      Block block = reader.getIndex(step);
      ranks.add(new StepRanks(block, segment.steps[ranks.size()].getAnyRuns(), segment.timeFilter));
    }
    return ranks;
  }

  private boolean isIndexed(Runs runs) {
    return frequentCount > 0
        && runs.getRowCount() >= Math.min(MIN_INDEXED_ROWS, task.table.getSegmentRows() / 4);
  }

  private List<SpanPrefix> listRecentPrefixes() {
    return task.table.getBlocks().isOvercommitted()
        ? List.of()
        : mapList(
            task.resources.funnelPrefixes.listTypes(task.pipeline.scan().tableId()),
            SpanPrefix.class::cast);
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
