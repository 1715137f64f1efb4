package io.loglake.scan.funnel;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.CodeMatcher;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.scan.filter.Selection;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Compares the time ranks of the first and last row of one step in each run with a funnel's time
 * range. That tells which steps most runs at its bounds have within it, without reading their rows.
 */
final class StepRanks {
  /** The runs that may have the step within the range. */
  final long[] possibleRuns;

  /** Runs at a bound that certainly have it, if all their rows pass the filter. */
  final long[] certainRuns;

  /** The runs that may have it after the range. */
  final long[] lateRuns;

  StepRanks(Block block, long[] stepRuns, RunTimeFilter times) {
    possibleRuns = stepRuns.clone();
    certainRuns = new long[stepRuns.length];
    lateRuns = new long[stepRuns.length];
    for (int word = 0; word < stepRuns.length; word++) {
      long firstRanks = block.getSection(0) + (long) Long.SIZE * word;
      long lastRanks = block.getSection(1) + (long) Long.SIZE * word;
      long early = times.earlyRuns[word];
      long late = times.lateRuns[word];
      if (early != 0) {
        possibleRuns[word] &= ~(early & CodeMatcher.matchBytesBelow(lastRanks, times.startRank));
        certainRuns[word] =
            early & ~late & ~CodeMatcher.matchBytesBelow(lastRanks, times.startRank + 1);
      }
      if (late != 0) {
        possibleRuns[word] &= ~late | CodeMatcher.matchBytesBelow(firstRanks, times.endRank + 1);
        certainRuns[word] |= late & ~early & CodeMatcher.matchBytesBelow(firstRanks, times.endRank);
        lateRuns[word] = late & ~CodeMatcher.matchBytesBelow(lastRanks, times.endRank);
      }
    }
  }

  /**
   * A run without the step gets the highest first rank and the lowest last one, so it is never
   * certain.
   */
  static Block buildBlock(SegmentReader reader, Selection step) {
    Runs runs = reader.getRuns();
    TimeColumn times = reader.getTimes();
    BitSet rows = BitSet.valueOf(step.createRowBitmap(reader));
    byte[] firstRanks = new byte[runs.getRunCount()];
    byte[] lastRanks = new byte[runs.getRunCount()];
    Arrays.fill(firstRanks, Byte.MAX_VALUE);
    for (int run = 0, row = rows.nextSetBit(0); row >= 0; run++) {
      int endRow = runs.getStart(run + 1);
      if (row < endRow) {
        long runTime = runs.getMinTime(run);
        if (runTime != Long.MIN_VALUE) {
          firstRanks[run] = (byte) runs.findRank(runTime + times.getOffset(row));
          lastRanks[run] =
              (byte) runs.findRank(runTime + times.getOffset(rows.previousSetBit(endRow - 1)));
        }
        row = rows.nextSetBit(endRow);
      }
    }
    return Block.create(
        new long[0], MemorySegment.ofArray(firstRanks), MemorySegment.ofArray(lastRanks));
  }
}
