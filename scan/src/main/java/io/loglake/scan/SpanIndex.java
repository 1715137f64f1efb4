package io.loglake.scan;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.CodeMatcher;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.BlockName;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * For each prefix of a funnel's steps, a bitmap of the runs that have a chain, and for each one a
 * byte that bounds the duration of the run's shortest chain. It serves any window, time range and
 * run-level filter, and funnels with a common prefix share its blocks.
 *
 * <p>The high five bits are the index of the least {@link #SPAN_LIMITS} entry that the chain fits.
 * The low three bits are the offset of the chain's first row, at most 7, which tells whether the
 * chain survives when a time range cuts off a run's late rows.
 */
final class SpanIndex {
  private static final int OFFSET_BITS = 3;
  private static final int MAX_OFFSET = (1 << OFFSET_BITS) - 1;

  /** Round durations, so that the usual windows need no second look at the rows. */
  private static final long[] SPAN_LIMITS =
      LongStream.of(
              10,
              15,
              20,
              30,
              45,
              60,
              90,
              120,
              180,
              240,
              300,
              360,
              420,
              480,
              600,
              720,
              900,
              1200,
              1500,
              1800,
              2700,
              3600,
              5400,
              7200,
              10_800,
              21_600,
              43_200,
              86_400,
              604_800,
              Integer.MAX_VALUE)
          .map(seconds -> seconds * 1000)
          .toArray();

  private static final int NO_CHAIN = -1;

  private final long[] chainRunsByStep;
  private final long[] entriesByStep;

  /** Per step, the index of the first entry of each word of runs. */
  private final int[][] firstEntriesByStep;

  /**
   * Runs with a span index below these have a chain that certainly, or possibly, fits the window.
   */
  private final int certainLimit;

  private final int possibleLimit;

  /** {@code allSteps} supplies the steps of the whole segment if a block must be built. */
  SpanIndex(
      SegmentReader reader,
      List<BlockName> prefixNames,
      long windowMillis,
      Supplier<SegmentSteps> allSteps) {
    chainRunsByStep = new long[prefixNames.size()];
    entriesByStep = new long[prefixNames.size()];
    firstEntriesByStep =
        new int[prefixNames.size()][Math.ceilDiv(reader.getRuns().getRunCount(), Long.SIZE) + 1];
    for (int step = 0; step < prefixNames.size(); step++) {
      int level = step + 1;
      Block block =
          reader.getDerivedBlock(prefixNames.get(step), () -> buildBlock(allSteps.get(), level));
      chainRunsByStep[step] = block.getSection(0);
      entriesByStep[step] = block.getSection(1);
      int[] firstEntries = firstEntriesByStep[step];
      for (int word = 0, entry = 0; word < firstEntries.length - 1; word++) {
        entry += Long.bitCount(NativeMemory.getLong(block.getSection(0), word));
        firstEntries[word + 1] = entry;
      }
    }
    int position = Arrays.binarySearch(SPAN_LIMITS, windowMillis);
    certainLimit = position >= 0 ? position + 1 : ~position;
    possibleLimit = position >= 0 ? position + 1 : ~position + 1;
  }

  void prefetchWord(int word, Prefetcher prefetcher) {
    for (int step = 0; step < entriesByStep.length; step++) {
      prefetcher.addAddress(entriesByStep[step] + firstEntriesByStep[step][word]);
      prefetcher.addAddress(entriesByStep[step] + firstEntriesByStep[step][word + 1]);
    }
  }

  /** Returns which of 64 runs certainly reach level {@code step + 1} on their own. */
  long matchCertainRuns(int step, int word) {
    return matchRuns(step, word, certainLimit);
  }

  /** Returns which of 64 runs may reach level {@code step + 1} although they do not certainly. */
  long matchUndecidedRuns(int step, int word) {
    return possibleLimit == certainLimit
        ? 0
        : matchRuns(step, word, possibleLimit) & ~matchCertainRuns(step, word);
  }

  /**
   * Returns an offset at or after which the indexed chain of {@code level} steps of {@code run}
   * starts.
   */
  int getChainStart(int level, int run) {
    int entry =
        firstEntriesByStep[level - 1][run >>> 6]
            + Long.bitCount(
                NativeMemory.getLong(chainRunsByStep[level - 1], run >>> 6) & ~(-1L << run));
    return NativeMemory.getUnsignedByte(entriesByStep[level - 1], entry) & MAX_OFFSET;
  }

  private long matchRuns(int step, int word, int spanLimit) {
    long runs = NativeMemory.getLong(chainRunsByStep[step], word);
    return Long.expand(
        CodeMatcher.matchBytesBelow(
            entriesByStep[step] + firstEntriesByStep[step][word],
            Long.bitCount(runs),
            OFFSET_BITS,
            spanLimit),
        runs);
  }

  private static Block buildBlock(SegmentSteps steps, int level) {
    long[] candidates = steps.getStep(0).getAnyRuns().clone();
    for (int step = 1; step < level; step++) {
      Bitmaps.intersect(candidates, steps.getStep(step).getAnyRuns());
    }
    int[] runs = Bitmaps.listBits(candidates, Bitmaps.countBits(candidates));
    byte[] entries = new byte[runs.length];
    int entryCount = 0;
    Prefetcher prefetcher = new Prefetcher();
    for (int from = 0; from < runs.length; from += Long.SIZE) {
      int to = Math.min(runs.length, from + Long.SIZE);
      steps.runs.prefetchRuns(runs, from, to, prefetcher);
      for (int index = from; index < to; index++) {
        steps.prefetchRun(runs[index], (1 << level) - 1, level > 1, prefetcher);
      }
      prefetcher.loadLines();
      for (int index = from; index < to; index++) {
        steps.openRun(runs[index]);
        int entry = computeEntry(steps, level);
        if (entry == NO_CHAIN) {
          candidates[runs[index] >>> 6] &= ~(1L << runs[index]);
        } else {
          entries[entryCount++] = (byte) entry;
        }
      }
    }
    return Block.create(
        new long[0],
        MemorySegment.ofArray(candidates),
        MemorySegment.ofArray(entries).asSlice(0, entryCount));
  }

  private static int computeEntry(SegmentSteps steps, int level) {
    int bestSpan = SPAN_LIMITS.length;
    int bestOffset = 0;
    for (int lastRow = steps.findChainEnd(level, 0);
        lastRow >= 0 && (bestSpan > 0 || bestOffset < MAX_OFFSET); ) {
      int firstRow = steps.findChainStart(level, lastRow);
      int spanMillis = level == 1 ? 0 : steps.getDistance(firstRow, lastRow);
      if (bestSpan == SPAN_LIMITS.length || spanMillis <= SPAN_LIMITS[bestSpan]) {
        while (bestSpan > 0 && spanMillis <= SPAN_LIMITS[bestSpan - 1]) {
          bestSpan--;
        }
        bestOffset = Math.min(MAX_OFFSET, firstRow);
      }
      lastRow = steps.findChainEnd(level, firstRow + 1);
    }
    return bestSpan == SPAN_LIMITS.length ? NO_CHAIN : bestSpan << OFFSET_BITS | bestOffset;
  }
}
