package io.loglake.scan;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.scan.filter.BlockName;
import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;

/**
 * The runs of a segment cut at the boundaries of time bins, so that grouping by time reads no row.
 */
final class TimeBins {
  /** The bin of the rows with a NULL time. */
  static final int NULL_BIN = -1;

  private final long firstBin;
  private final long firstPieces;
  private final long bins;
  private final long ends;

  TimeBins(SegmentReader reader, BlockName name, long widthMillis, long originMillis) {
    Block block = reader.getDerivedBlock(name, () -> buildBlock(reader, widthMillis, originMillis));
    firstBin = block.getHeader(0);
    firstPieces = block.getSection(0);
    bins = block.getSection(1);
    ends = block.getSection(2);
  }

  /** Returns the number of bins from the origin to the bin that this segment numbers 0. */
  long getFirstBin() {
    return firstBin;
  }

  int getFirstPiece(int run) {
    return NativeMemory.getInt(firstPieces, run);
  }

  int getBin(int piece) {
    return NativeMemory.getInt(bins, piece);
  }

  /** Returns the offset in its run after the last row of {@code piece}. */
  int getEnd(int piece) {
    return NativeMemory.getUnsignedShort(ends, piece);
  }

  void prefetchRanges(RowRanges ranges, Prefetcher prefetcher) {
    ranges.prefetchRunElements(firstPieces, Integer.BYTES, prefetcher);
    for (int range = 0; range < ranges.getCount(); range++) {
      int piece = getFirstPiece(ranges.getRun(range));
      prefetcher.addRange(bins + 4L * piece, 4 * (getFirstPiece(ranges.getRun(range) + 1) - piece));
      prefetcher.addAddress(ends + 2L * piece);
    }
    prefetcher.loadLines();
  }

  private static Block buildBlock(SegmentReader reader, long widthMillis, long originMillis) {
    Runs runs = reader.getRuns();
    TimeColumn times = reader.getTimes();
    long minTime =
        IntStream.range(0, runs.getRunCount())
            .mapToLong(runs::getMinTime)
            .filter(time -> time != Long.MIN_VALUE)
            .min()
            .orElse(0);
    long firstBin = Math.floorDiv(minTime - originMillis, widthMillis);
    int[] firstPieces = new int[runs.getRunCount() + 1];
    IntArrayList bins = new IntArrayList();
    CharArrayList ends = new CharArrayList();
    for (int run = 0; run < runs.getRunCount(); run++) {
      long runTime = runs.getMinTime(run);
      int start = runs.getStart(run);
      for (int offset = 0, length = runs.getLength(run); offset < length; ) {
        if (runTime == Long.MIN_VALUE) {
          bins.add(NULL_BIN);
          offset = length;
        } else {
          long bin =
              Math.floorDiv(runTime + times.getOffset(start + offset) - originMillis, widthMillis);
          bins.add(Math.toIntExact(bin - firstBin));
          for (long endOffset = (bin + 1) * widthMillis + originMillis - runTime;
              offset < length && times.getOffset(start + offset) < endOffset; ) {
            offset++;
          }
        }
        ends.add((char) offset);
      }
      firstPieces[run + 1] = bins.size();
    }
    return Block.create(
        new long[] {firstBin},
        MemorySegment.ofArray(firstPieces),
        MemorySegment.ofArray(bins.toIntArray()),
        MemorySegment.ofArray(ends.toCharArray()));
  }
}
