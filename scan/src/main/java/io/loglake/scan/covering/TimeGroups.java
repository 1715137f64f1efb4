package io.loglake.scan.covering;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.scan.KernelDeclinedException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/**
 * Groups by time bins of a fixed width. Its part of the index cuts each entry into pieces at the
 * boundaries of the bins. A piece is a bin, relative to the segment's first bin, and a row count.
 */
public final class TimeGroups implements EntryGroups {
  private static final int LENGTH_BITS = 12;
  private static final int MAX_PIECE_ROWS = (1 << LENGTH_BITS) - 1;

  /** The first and the last of a segment's bins stand for all earlier and later times. */
  private static final int BIN_COUNT = 1 << (Integer.SIZE - LENGTH_BITS);

  private final Bins bins;
  private final TimeRange times;
  private final long firstBin;
  private final int binCount;

  private record Bins(long widthMillis, long originMillis) {
    long findBin(long timeMillis) {
      return Math.floorDiv(timeMillis, widthMillis)
          - (Math.floorMod(timeMillis, widthMillis) < originMillis ? 1 : 0);
    }
  }

  /**
   * @param originMillis from 0 to below {@code widthMillis}
   * @param times contains the time of every selected row
   */
  public TimeGroups(long widthMillis, long originMillis, TimeRange times) {
    this.times = times;
    bins = new Bins(widthMillis, originMillis);
    firstBin = bins.findBin(times.minMillis());
    long lastBin = bins.findBin(times.maxMillis());
    if (times.minMillis() == Long.MIN_VALUE || lastBin - firstBin > Character.MAX_VALUE) {
      throw new KernelDeclinedException("NULL times or too many time bins: times=" + times);
    }
    binCount = (int) Math.max(0, lastBin - firstBin + 1);
  }

  @Override
  public int getGroupLimit() {
    return binCount;
  }

  @Override
  public List<ColumnVector> decodeGroups(int[] groups) {
    long[] starts = new long[groups.length];
    Arrays.setAll(
        starts, index -> (firstBin + groups[index]) * bins.widthMillis + bins.originMillis);
    return List.of(new LongVector(starts, null, starts.length));
  }

  @Override
  public Reader bind(CoveringIndex index) {
    Block block = index.getPart(bins, () -> buildBlock(index));
    long segmentBin = block.getHeader(0);
    TimeRange bounds = index.reader.getTimeBounds();
    if (bins.findBin(Math.max(times.minMillis(), bounds.minMillis())) <= segmentBin
        || bins.findBin(Math.min(times.maxMillis(), bounds.maxMillis()))
            >= segmentBin + BIN_COUNT - 1) {
      throw new KernelDeclinedException("too many time bins in a segment: times=" + bounds);
    }
    return new PieceReader(
        index, block.getSection(0), block.getSection(1), (int) (segmentBin - firstBin));
  }

  private Block buildBlock(CoveringIndex index) {
    long segmentBin = bins.findBin(index.referenceMillis) - BIN_COUNT / 2;
    int[] binByRow = computeRowBins(index.reader, segmentBin);
    int[] firstPieces = new int[index.entryCount + 1];
    IntArrayList pieces = new IntArrayList();
    int[] rows = index.createRowBuffer();
    for (int entry = 0; entry < index.entryCount; entry++) {
      for (int offset = 0, length = index.readRows(entry, rows); offset < length; ) {
        int start = offset;
        int bin = binByRow[rows[offset]];
        for (int end = Math.min(length, start + MAX_PIECE_ROWS);
            offset < end && binByRow[rows[offset]] == bin; ) {
          offset++;
        }
        pieces.add(bin << LENGTH_BITS | (offset - start));
      }
      firstPieces[entry + 1] = pieces.size();
    }
    return Block.create(
        new long[] {segmentBin},
        MemorySegment.ofArray(firstPieces),
        MemorySegment.ofArray(pieces.toIntArray()));
  }

  private int[] computeRowBins(SegmentReader reader, long segmentBin) {
    Runs runs = reader.getRuns();
    TimeColumn column = reader.getTimes();
    int[] binByRow = new int[runs.getRowCount()];
    for (int run = 0; run < runs.getRunCount(); run++) {
      long runTime = runs.getMinTime(run);
      for (int row = runs.getStart(run), end = runs.getStart(run + 1); row < end; ) {
        long bin = bins.findBin(runTime + column.getOffset(row));
        int segmentOffset = Math.clamp(bin - segmentBin, 0, BIN_COUNT - 1);
        long endOffset = (bin + 1) * bins.widthMillis + bins.originMillis - runTime;
        do {
          binByRow[row++] = segmentOffset;
        } while (row < end && column.getOffset(row) < endOffset);
      }
    }
    return binByRow;
  }

  private static final class PieceReader extends Reader {
    private final CoveringIndex index;
    private final long firstPieces;
    private final long pieces;
    private final int firstGroup;

    PieceReader(CoveringIndex index, long firstPieces, long pieces, int firstGroup) {
      this.index = index;
      this.firstPieces = firstPieces;
      this.pieces = pieces;
      this.firstGroup = firstGroup;
    }

    @Override
    int loadEntry(int entry) {
      return NativeMemory.getInt(pieces, NativeMemory.getInt(firstPieces, entry));
    }

    @Override
    void describeEntries(EntryBatch batch, Slices slices) {
      slices.reserveGroups(
          2
              * (NativeMemory.getInt(firstPieces, batch.firstEntry + batch.count)
                  - NativeMemory.getInt(firstPieces, batch.firstEntry)));
      char[] target = slices.groups;
      int count = slices.groupCount;
      for (int position = 0; position < batch.count; position++) {
        int entry = batch.firstEntry + position;
        int firstPair = count;
        int piece = NativeMemory.getInt(firstPieces, entry);
        for (int offset = -batch.starts[position], length = batch.lengths[position], done = 0;
            done < length;
            piece++) {
          int bits = NativeMemory.getInt(pieces, piece);
          offset += bits & MAX_PIECE_ROWS;
          int end = Math.min(length, Math.max(0, offset));
          target[count] = (char) (firstGroup + (bits >>> LENGTH_BITS));
          target[count + 1] = (char) (end - done);
          count += (done - end) >> 31 & 2;
          done = end;
        }
        batch.slices[position] =
            Slices.createSlice(
                Slices.COUNTED_GROUPS, index.getOrdinal(entry), firstPair, (count - firstPair) / 2);
      }
      slices.groupCount = count;
    }
  }
}
