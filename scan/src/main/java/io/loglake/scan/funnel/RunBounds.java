package io.loglake.scan.funnel;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Selection;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds of the level that each run of a segment reaches on its own, with chains in row order. They
 * are computed on bitmaps, 64 runs at a time, without reading a row.
 */
final class RunBounds {
  private static final byte[] STEP_BITS = {1, 2, 4, 8, 16, 32, 64, Byte.MIN_VALUE};

  /** By bit of {@link RunList#steps}, the runs that may have its steps. */
  private final long[][] stepRuns;

  /** By level from 1, the runs that may reach it. */
  private final long[][] possibleRuns;

  /** By level from 0, the runs that certainly reach it. */
  private final long[][] certainRuns;

  private final byte[] ones;

  /** The address of the bitmap of the runs with equal times. */
  private final long tiedRuns;

  private enum TiedRuns implements IndexType {
    INSTANCE;

    @Override
    public List<Integer> listInputs() {
      return List.of();
    }

    @Override
    public Block buildBlock(SegmentReader reader) {
      return findTiedRuns(reader.getRuns());
    }
  }

  /** {@code ranks} has an element for each of some leading steps. */
  RunBounds(FunnelSegment segment, @Nullable SpanIndex index, List<StepRanks> ranks) {
    Selection[] steps = segment.steps;
    int wordCount = segment.selectedRuns.length;
    int indexedCount = index == null ? 0 : index.getStepCount();
    certainRuns = new long[Math.max(1, indexedCount) + 1][];
    Arrays.setAll(certainRuns, _ -> new long[wordCount]);
    possibleRuns = new long[steps.length][];
    long[][] runsByStep = new long[steps.length][];
    for (int step = 0; step < steps.length; step++) {
      boolean hasRanks = step < ranks.size();
      runsByStep[step] = hasRanks ? ranks.get(step).possibleRuns : steps[step].getAnyRuns();
      possibleRuns[step] = runsByStep[step].clone();
      if (index != null && step < indexedCount) {
        index.matchRuns(step, segment.timeFilter, certainRuns[step + 1], possibleRuns[step]);
        Bitmaps.intersect(possibleRuns[step], runsByStep[step]);
        Bitmaps.subtract(
            certainRuns[step + 1],
            hasRanks ? ranks.get(step).lateRuns : segment.timeFilter.lateRuns);
      }
      Bitmaps.intersect(possibleRuns[step], possibleRuns[Math.max(0, step - 1)]);
      if (hasRanks) {
        Bitmaps.unite(certainRuns[step == 0 ? 1 : 0], ranks.get(step).certainRuns);
      }
    }
    completeCertainRuns(segment);
    if (segment.existence == null && !ranks.isEmpty()) {
      Bitmaps.intersect(segment.selectedRuns, uniteRuns(runsByStep, 0));
    }
    stepRuns = Arrays.copyOf(runsByStep, Math.min(steps.length, Byte.SIZE));
    if (steps.length > Byte.SIZE) {
      stepRuns[Byte.SIZE - 1] = uniteRuns(runsByStep, Byte.SIZE - 1);
    }
    tiedRuns = segment.reader.getIndex(TiedRuns.INSTANCE).getSection(0);
    ones = new byte[steps.length + 1];
    Arrays.fill(ones, (byte) 1);
  }

  /** Writes the bounds of the runs {@code selected} of one word after those of {@code list}. */
  void writeBounds(int word, long selected, RunList list) {
    ByteMasks.sumBits(stepRuns, STEP_BITS, word, selected, list.steps, list.count);
    ByteMasks.sumBits(possibleRuns, ones, word, selected, list.maxLevels, list.count);
    ByteMasks.sumBits(certainRuns, ones, word, selected, list.certainLevelCounts, list.count);
    ByteMasks.expandBits(
        Long.compress(NativeMemory.getLong(tiedRuns, word), selected), list.tieFlags, list.count);
  }

  private static Block findTiedRuns(Runs runs) {
    long[] bitmap = Bitmaps.createEmpty(runs.getRunCount());
    for (int run = 0; run < runs.getRunCount(); run++) {
      bitmap[run >>> 6] |= runs.hasTies(run) ? 1L << run : 0;
    }
    return Block.create(new long[0], MemorySegment.ofArray(bitmap));
  }

  /**
   * Applies the filter, and adds the runs that have a higher level or, without a time bound, a
   * step.
   */
  private void completeCertainRuns(FunnelSegment segment) {
    addCertainRuns(segment, segment.steps[0], certainRuns[1]);
    for (Selection rows :
        segment.existence == null ? segment.steps : new Selection[] {segment.existence}) {
      addCertainRuns(segment, rows, certainRuns[0]);
    }
    for (int level = certainRuns.length - 1; level > 0; level--) {
      Bitmaps.unite(certainRuns[level - 1], certainRuns[level]);
    }
    for (long[] runs : certainRuns) {
      Bitmaps.intersect(runs, segment.filter.getAllRuns());
    }
  }

  /** Returns the runs that have any step from {@code firstStep} on. */
  static long[] uniteRuns(long[][] runsByStep, int firstStep) {
    long[] union = runsByStep[firstStep].clone();
    for (int step = firstStep + 1; step < runsByStep.length; step++) {
      Bitmaps.unite(union, runsByStep[step]);
    }
    return union;
  }

  /**
   * Adds to {@code target} the runs that are selected whole and certainly have one of {@code rows}.
   */
  private static void addCertainRuns(FunnelSegment segment, Selection rows, long[] target) {
    long[] anyRuns = rows.getAnyRuns();
    long[] uncertainRuns = rows.getUncertainRuns();
    long[] wholeRuns = segment.filter.getAllRuns();
    long[] clippedRuns = segment.clippedRuns;
    for (int word = 0; word < target.length; word++) {
      target[word] |= anyRuns[word] & wholeRuns[word] & ~(uncertainRuns[word] | clippedRuns[word]);
    }
  }
}
