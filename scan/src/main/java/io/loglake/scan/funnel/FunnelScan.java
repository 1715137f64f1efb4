package io.loglake.scan.funnel;

import io.loglake.scan.filter.Bitmaps;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Computes the levels of the units of one part. The steps that a unit has bound its level from
 * above, and any chain bounds it from below. Each stage works only on the units whose bounds still
 * differ. Its buffers are reused between parts and queries.
 */
final class FunnelScan {
  private final FunnelContext context;
  final FunnelUnits units;
  final Chunks chunks;
  final UnitSplitter splitter;
  private final Pieces pieces;
  private final RunChains runChains;
  private final ChainSearch search;
  private final MixedRuns mixedRuns;
  private final RunPruner pruner;

  /** The selected runs whose rows belong to one unit. */
  private final RunList allRuns;

  /** The units whose bounds differ after {@link RunChains}, as a list and as a 1 by unit. */
  private int[] undecidedUnits = new int[0];

  private int undecidedCount;
  private byte[] undecidedFlags = new byte[0];

  private final int[] batch = new int[FunnelSegment.MAX_BATCH_RUNS];
  private final int[] batchUnits = new int[FunnelSegment.MAX_BATCH_RUNS];

  FunnelScan(FunnelContext context) {
    this.context = context;
    units = new FunnelUnits(context);
    chunks = new Chunks(context);
    splitter = new UnitSplitter(context, units, chunks);
    pieces = new Pieces(context);
    runChains = new RunChains(context, units, chunks);
    search = new ChainSearch(context, units, chunks, pieces);
    mixedRuns = new MixedRuns(context, units, chunks, pieces, splitter, search);
    pruner = new RunPruner(context, units, pieces);
    allRuns = new RunList(context);
  }

  /** Replaces {@link #units} by those of the current part of {@code segments}. */
  void computeLevels(List<FunnelSegment> segments, List<RunBounds> bounds, int ordinalLimit) {
    context.segments = segments;
    units.clear(ordinalLimit);
    chunks.clear();
    pieces.clear();
    mixedRuns.clear();
    allRuns.clear();

    forEachSegment(index -> listRuns(segments.get(index), bounds.get(index)));

    forEachSegment(mixedRuns::addPieces);
    forEachSegment(this::readUsefulRuns);
    pieces.reservePieces(0, units.count);
    listUndecidedUnits();
    if (undecidedCount > 0) {
      pruner.analyzeRuns(allRuns, undecidedUnits, undecidedCount, undecidedFlags);
      forEachSegment(this::addNeededRuns);
      searchUnits();
    }
  }

  /** Returns the size of the last part in runs. A piece takes as much memory as three. */
  int getPartSize() {
    return allRuns.count + 3 * pieces.count;
  }

  private void forEachSegment(IntConsumer stage) {
    for (int index = 0; index < context.segments.size(); index++) {
      stage.accept(index);
    }
  }

  private void listRuns(FunnelSegment segment, RunBounds bounds) {
    int first = allRuns.count;
    allRuns.addSelectedRuns(segment, bounds);
    units.reserveUnits(allRuns.count - first);
    if (segment.filtersLongRuns()) {
      // Their chains span runs, and as pieces their rows are matched only once.
      mixedRuns.takeRuns(allRuns, first);
    } else if (context.getQuery().isGrouped()) {
      mixedRuns.separateRuns(segment, allRuns, first);
    } else {
      units.addKeys(segment.runOrdinals, allRuns.runs, first, allRuns.count, allRuns.units);
    }
    allRuns.finishSegment();
    mixedRuns.finishSegment();
    addBounds(first);
  }

  /** Adds the steps and the known level of each run from {@code first} to its unit. */
  private void addBounds(int first) {
    int[] levels = units.levels;
    int[] runWeights = units.runWeights;
    int[] possibleSteps = units.possibleSteps;
    int allSteps = context.getQuery().getAllSteps();
    for (int index = first, end = allRuns.count; index < end; index++) {
      int unit = allRuns.units[index];
      possibleSteps[unit] |= allRuns.steps[index] & allSteps;
      levels[unit] = Math.max(levels[unit], allRuns.certainLevelCounts[index] - 1);
      runWeights[unit] += 1 + allRuns.tieFlags[index];
    }
  }

  /** Reads the runs that can raise the level of their unit on their own, or add a seen step. */
  private void readUsefulRuns(int segmentIndex) {
    FunnelSegment segment = context.segments.get(segmentIndex);
    int requiredSteps = context.getQuery().needsSeenSteps ? context.getQuery().getAllSteps() : 0;
    int stride = Math.min(Long.SIZE, segment.batchRunCount);
    int end = allRuns.getEnd(segmentIndex);
    int count = 0;
    for (int from = allRuns.getStart(segmentIndex); from < end; from += stride) {
      long candidates = Bitmaps.getLowBits(Math.min(stride, end - from));
      if (requiredSteps == 0) {
        candidates &= ByteMasks.matchAtLeast(allRuns.maxLevels, allRuns.certainLevelCounts, from);
      }
      count = selectUsefulRuns(from, candidates, requiredSteps, count);
      if (count + stride > segment.batchRunCount || from + stride >= end) {
        runChains.raiseLevels(segment, allRuns, batch, count);
        count = 0;
      }
    }
  }

  /** Appends to {@link #batch} from {@code count} on, and returns the new count. */
  private int selectUsefulRuns(int from, long candidates, int requiredSteps, int count) {
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int index = from + Long.numberOfTrailingZeros(bits);
      int unit = allRuns.units[index];
      int isUseful = StepMasks.testLess(units.levels[unit], allRuns.maxLevels[index]);
      if (requiredSteps != 0) {
        isUseful |=
            StepMasks.testNonZero(allRuns.steps[index] & requiredSteps & ~units.seenSteps[unit]);
      }
      batch[count] = index;
      count += isUseful;
    }
    return count;
  }

  private void listUndecidedUnits() {
    undecidedUnits = context.memory.grow(undecidedUnits, units.count);
    undecidedFlags = context.memory.grow(undecidedFlags, units.count);
    int needsEvents = context.getQuery().needsEvents ? 1 : 0;
    int maxDecidedWeight = context.getQuery().hasModes ? 0 : 1;
    int count = 0;
    for (int unit = 0, end = units.count; unit < end; unit++) {
      int hasOtherChains =
          StepMasks.testLess(
              maxDecidedWeight, units.runWeights[unit] + 2 * pieces.pieceCounts[unit]);
      int isUndecided = (units.testUndecided(unit) & hasOtherChains) | needsEvents;
      undecidedFlags[unit] = (byte) isUndecided;
      undecidedUnits[count] = unit;
      count += isUndecided;
    }
    undecidedCount = count;
  }

  /** Adds a piece for each chunk of the runs that the pruner keeps. */
  private void addNeededRuns(int segmentIndex) {
    int end = pruner.getEnd(segmentIndex);
    for (int position = pruner.getStart(segmentIndex); position < end; ) {
      int count = 0;
      for (; position < end && count < batch.length; position++) {
        int index = pruner.indexes[position];
        batch[count] = allRuns.runs[index];
        batchUnits[count] = allRuns.units[index];
        count += pruner.testNeeded(position, allRuns.units[index]);
      }
      if (count > 0) {
        addRunPieces(segmentIndex, count);
      }
    }
  }

  private void addRunPieces(int segmentIndex, int runCount) {
    FunnelSegment segment = context.segments.get(segmentIndex);

    int first = chunks.addRuns(segment, batch, runCount, false);
    chunks.readSteps(segment, first);
    chunks.bindTimes(segmentIndex, first);

    pieces.reservePieces(chunks.count - first, units.count);
    for (int chunk = first; chunk < chunks.count; chunk++) {
      pieces.addPiece(batchUnits[chunks.batchIndexes[chunk]], chunk, -1);
    }
  }

  private void searchUnits() {
    if (context.getQuery().needsEvents) {
      units.eventResults = context.memory.grow(units.eventResults, units.count);
      for (int unit = 0; unit < units.count; unit++) {
        if (context.getQuery().writesStates) {
          search.encodeState(unit);
        } else if (units.levels[unit] > 0) {
          search.computeStepTimes(unit);
        }
      }
      return;
    }
    for (int from = 0; from < undecidedCount; from += batch.length) {
      context.checkCanceled();
      int count = 0;
      for (int index = from, to = Math.min(undecidedCount, from + batch.length);
          index < to;
          index++) {
        int unit = undecidedUnits[index];
        batch[count] = unit;
        count += units.testUndecided(unit) & StepMasks.testLess(0, units.levels[unit]);
      }
      for (int index = 0; index < count; index++) {
        search.raiseLevel(batch[index]);
      }
    }
  }
}
