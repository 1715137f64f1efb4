package io.loglake.scan.funnel;

import io.loglake.cache.block.Block;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.shard.UnpublishedSnapshot;
import io.loglake.scan.filter.BitmapFilter;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.BlockName;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import io.loglake.scan.task.ScanTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** The name of a prefix lists the next shorter prefix and the names of its step's conditions. */
  private static final BlockName EMPTY_PREFIX = BlockName.of(SpanIndex.class);

  private final ScanTask task;
  private final FunnelQuery query;

  /** The number of leading steps that are in repeated use. Only those start a build. */
  private int frequentCount;

  private final List<BlockName> rankNames = new ArrayList<>();
  private final List<BlockName> prefixNames = new ArrayList<>();

  private final Map<Object, List<Condition>> conditionsByStepName = new HashMap<>();

  SpanIndexes(ScanTask task, FunnelQuery query) {
    this.task = task;
    this.query = query;
    BlockName name = EMPTY_PREFIX;
    boolean isIndexable = !query.hasModes && !query.needsSeenSteps && !query.needsEvents;
    boolean isFrequent = true;
    for (int step = 0; step < Math.min(query.stepCount, SpanIndexBuilder.MAX_STEP_COUNT); step++) {
      List<@Nullable BlockName> stepName =
          query.steps.get(step).stream().map(Condition::getName).toList();
      if (!isIndexable || stepName.contains(null)) {
        break;
      }
      name = BlockName.of(name, stepName);
      conditionsByStepName.put(stepName, query.steps.get(step));
      task.resources.funnelPrefixes.addName(task.pipeline.scan().tableId(), name);
      isFrequent &= task.recordUse(name);
      if (isFrequent) {
        frequentCount++;
      }
      prefixNames.add(name);
      rankNames.add(BlockName.of(StepRanks.class, stepName));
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
      int prefixesPerMiss = frequentCount == prefixNames.size() ? MAX_PREFIXES_PER_MISS : 1;
      double buildProbability =
          Math.min(1, prefixesPerMiss / (task.resources.funnelPrefixes.getCount() + 1.0))
              * runCount
              / runs.getRunCount();
      BlockName missing = prefixNames.get(blocks.size());
      if ((task.snapshot instanceof UnpublishedSnapshot
              || ThreadLocalRandom.current().nextDouble() < buildProbability)
          && reader.shouldBuildIndex(missing)) {
        new Build(reader).buildBlocks(missing);
        blocks = findBlocks(reader);
      }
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
    for (BlockName name : rankNames) {
      List<Condition> step = query.steps.get(ranks.size());
      if (reader.findBlock(name) == null
          && (ranks.size() >= frequentCount || !reader.shouldBuildIndex(name))) {
        break;
      }
      Block block =
          reader.getDerivedBlock(
              name, () -> StepRanks.buildBlock(reader, selectStepRows(reader, step)));
      ranks.add(new StepRanks(block, segment.steps[ranks.size()].getAnyRuns(), segment.timeFilter));
    }
    return ranks;
  }

  private boolean isIndexed(Runs runs) {
    return frequentCount > 0
        && runs.getRowCount() >= Math.min(MIN_INDEXED_ROWS, task.table.getSegmentRows() / 4);
  }

  private Selection selectStepRows(SegmentReader reader, List<Condition> step) {
    return ScanFilter.restrict(Selection.selectAll(reader.getRuns()), step, reader, task.context);
  }

  /** Returns the cached blocks of the leading prefixes. */
  private List<Block> findBlocks(SegmentReader reader) {
    List<Block> blocks = new ArrayList<>();
    while (blocks.size() < prefixNames.size()
        && reader.findBlock(prefixNames.get(blocks.size())) instanceof Block block) {
      blocks.add(block);
    }
    return blocks;
  }

  /** One pass over a segment. A node or step of -1 cannot be built. */
  private final class Build {
    private final SegmentReader reader;
    private final SpanIndexBuilder builder;
    private final Map<BlockName, Integer> nodeByPrefix =
        new HashMap<>(Map.of(EMPTY_PREFIX, SpanIndexBuilder.ROOT));
    private final Map<Object, Integer> stepByName = new HashMap<>();
    private final Set<BlockName> outputs = new LinkedHashSet<>(prefixNames);
    private boolean isScanned;

    Build(SegmentReader reader) {
      this.reader = reader;
      builder = new SpanIndexBuilder(reader);
    }

    void buildBlocks(BlockName required) {
      if (!task.table.getBlocks().isOvercommitted()) {
        outputs.addAll(task.resources.funnelPrefixes.listNames(task.pipeline.scan().tableId()));
      }
      outputs.removeIf(name -> !name.equals(required) && reader.hasBlock(name));
      outputs.removeIf(name -> findNode(name) < 0);
      // Within a block's build, the cache measures the pass and lets concurrent scans wait for it.
      reader.getDerivedBlock(
          required,
          () -> {
            builder.scanRows(task.context);
            isScanned = true;
            return builder.createBlock(findNode(required));
          });
      if (isScanned) {
        outputs.forEach(
            name -> reader.getDerivedBlock(name, () -> builder.createBlock(findNode(name))));
      }
    }

    private int findNode(BlockName prefix) {
      Integer node = nodeByPrefix.get(prefix);
      if (node == null) {
        int parent = findNode((BlockName) prefix.parts().getFirst());
        int step = parent < 0 ? -1 : findStep((List<?>) prefix.parts().getLast());
        node = step < 0 ? -1 : builder.addPrefix(parent, step, outputs.contains(prefix));
        nodeByPrefix.put(prefix, node);
      }
      return node;
    }

    private int findStep(List<?> name) {
      if (!stepByName.containsKey(name)
          && stepByName.size() < SpanIndexBuilder.MAX_STEP_COUNT
          && selectRows(name) instanceof Selection rows) {
        stepByName.put(name, builder.addStep(rows));
      }
      return stepByName.getOrDefault(name, -1);
    }

    /** Returns null for a step of another funnel, unless its bitmap is cached. */
    private @Nullable Selection selectRows(List<?> name) {

      List<Condition> conditions = conditionsByStepName.get(name);
      if (conditions != null) {
        return selectStepRows(reader, conditions);
      }
      Block bitmap = name.size() == 1 ? reader.findBlock((BlockName) name.getFirst()) : null;
      return bitmap == null
          ? null
          : Selection.selectAll(reader.getRuns())
              .restrict(new BitmapFilter(bitmap, reader.getRuns()));
    }
  }
}
