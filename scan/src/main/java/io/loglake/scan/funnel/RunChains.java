package io.loglake.scan.funnel;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.TimeColumn;
import java.util.Arrays;

/** Raises the levels of units to the longest chain within one run. */
final class RunChains {
  private final FunnelContext context;
  private final FunnelUnits units;
  private final Chunks chunks;
  private final Prefetcher prefetcher = new Prefetcher();
  private final int[] batch = new int[FunnelSegment.MAX_BATCH_RUNS];

  /** By run of the batch: its chunks, and the union of their {@link #results}. */
  private final int[] chunkCounts = new int[FunnelSegment.MAX_BATCH_RUNS];

  private final int[] endChunks = new int[FunnelSegment.MAX_BATCH_RUNS];
  private final long[] runResults = new long[FunnelSegment.MAX_BATCH_RUNS];

  /** The positions in the batch of the runs whose chains may exceed the window. */
  private final int[] uncheckedPositions = new int[FunnelSegment.MAX_BATCH_RUNS];

  /** By chunk, the rows at which the current step would extend a chain. */
  private long[] openRows = new long[0];

  /** By chunk, the steps that its rows satisfy, and in the high half those that end a chain. */
  private long[] results = new long[0];

  RunChains(FunnelContext context, FunnelUnits units, Chunks chunks) {
    this.context = context;
    this.units = units;
    this.chunks = chunks;
  }

  /** Reads the runs of {@code list} at {@code indexes[0..count)}, and makes their steps exact. */
  void raiseLevels(FunnelSegment segment, RunList list, int[] indexes, int count) {
    if (count == 0) {
      return;
    }
    for (int position = 0; position < count; position++) {
      batch[position] = list.runs[indexes[position]];
    }
    int first = chunks.addRuns(segment, batch, count, true);
    chunks.readSteps(segment, first);
    findOrderedChains(first, count);
    checkWindows(segment, list, indexes, updateUnits(segment, list, indexes, count));
    for (int chunk = first; chunk < chunks.count && segment.existence != null; chunk++) {
      int unit = list.units[indexes[chunks.batchIndexes[chunk]]];
      if (units.levels[unit] == FunnelUnits.ABSENT
          && chunks.matchSelectedRows(segment, chunk) != 0) {
        units.levels[unit] = 0;
      }
    }
    chunks.count = first;
  }

  /** Fills {@link #runResults} from the order of the rows alone, 64 rows at a time. */
  private void findOrderedChains(int first, int runCount) {
    int count = chunks.count - first;
    openRows = context.memory.grow(openRows, count);
    results = context.memory.grow(results, count);
    Arrays.fill(openRows, 0, count, -1);
    Arrays.fill(results, 0, count, 0);
    for (int step = 0; step < chunks.stepCount; step++) {
      extendChains(first, step);
    }
    Arrays.fill(runResults, 0, runCount, 0);
    Arrays.fill(chunkCounts, 0, runCount, 0);
    for (int chunk = first; chunk < chunks.count; chunk++) {
      int position = chunks.batchIndexes[chunk];
      runResults[position] |= results[chunk - first];
      chunkCounts[position]++;
      endChunks[position] = chunk + 1;
    }
  }

  private void extendChains(int first, int step) {
    long[] stepRows = chunks.stepRows;
    int stepCount = chunks.stepCount;
    // One more than the batch position of the last run in which a chain ended.
    int chainLimit = 0;
    for (int index = 0, count = chunks.count - first; index < count; index++) {
      long rows = stepRows[(first + index) * stepCount + step];
      long chainEnds = rows & openRows[index];
      int position = chunks.batchIndexes[first + index];
      int hasChain = StepMasks.testNonZero(chainEnds);
      // The rows from the first chain end on, or all if an earlier chunk of the run had one.
      openRows[index] = chainEnds | -chainEnds | -StepMasks.testLess(position, chainLimit);
      chainLimit = Math.max(chainLimit, (position + 1) & -hasChain);
      results[index] |= ((long) hasChain << Integer.SIZE | StepMasks.testNonZero(rows)) << step;
    }
  }

  /** Applies the chains of runs that fit the window, and returns the count of unchecked runs. */
  private int updateUnits(FunnelSegment segment, RunList list, int[] indexes, int count) {
    FunnelQuery query = context.getQuery();
    int maxSpan = query.hasModes ? -1 : (int) Math.min(Integer.MAX_VALUE, query.windowMillis);
    int uncheckedCount = 0;
    for (int position = 0; position < count; position++) {
      int unit = list.units[indexes[position]];
      int steps = (int) runResults[position];
      list.steps[indexes[position]] = StepMasks.packSteps(steps);
      units.seenSteps[unit] |= steps;
      int orderedLevel = getOrderedLevel(position);
      list.certainLevelCounts[indexes[position]] =
          (byte) (orderedLevel + StepMasks.testNonZero(steps));
      int fitsWindow = StepMasks.testLess(maxSpan, segment.runs.getSpan(batch[position])) - 1;
      // The first step needs no check, and a run without steps gives ABSENT.
      int level = Math.max(orderedLevel & fitsWindow, steps & 1) + StepMasks.testNonZero(steps) - 1;
      units.levels[unit] = Math.max(units.levels[unit], level);
      uncheckedPositions[uncheckedCount] = position;
      uncheckedCount += StepMasks.testLess(Math.max(0, units.levels[unit]), orderedLevel);
    }
    // In strict order, the rows of other runs can interrupt any chain.
    return query.readsAllRows ? 0 : uncheckedCount;
  }

  private void checkWindows(FunnelSegment segment, RunList list, int[] indexes, int count) {
    if (count == 0) {
      return;
    }
    FunnelQuery query = context.getQuery();
    TimeColumn times = segment.getTimes();
    for (int index = 0; index < count; index++) {
      int run = batch[uncheckedPositions[index]];
      times.prefetchRows(segment.runs.getStart(run), segment.runs.getLength(run), prefetcher);
    }
    prefetcher.loadLines();
    RunChainFinder finder = new RunChainFinder(chunks, times, query.definition.modes());
    for (int index = 0; index < count; index++) {
      int position = uncheckedPositions[index];
      int unit = list.units[indexes[position]];
      for (int level = getOrderedLevel(position); level > units.levels[unit]; level--) {
        finder.startRun(endChunks[position] - chunkCounts[position], endChunks[position], level);
        while (level > units.levels[unit] && finder.advanceChain()) {
          if (finder.getSpanMillis() <= query.windowMillis) {
            units.levels[unit] = level;
          }
        }
      }
    }
  }

  private int getOrderedLevel(int position) {
    return StepMasks.getBitLength(runResults[position] >>> Integer.SIZE);
  }
}
