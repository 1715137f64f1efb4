package io.loglake.scan.covering;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.CodeMatcher;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import it.unimi.dsi.fastutil.chars.CharArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups by time bins of a fixed width. Its part of the index cuts each entry into pieces at the
 * boundaries of the bins. A piece is the low 16 bits of its bin's number and a row count. Those
 * bits tell apart the at most 65,536 bins of a query.
 */
public final class TimeGroups implements EntryGroups {
  private final Bins bins;
  private final long firstBin;
  private final int binCount;

  private record Bins(long widthMillis, long originMillis) {
    long findBin(long timeMillis) {
      return Math.floorDiv(timeMillis, widthMillis)
          - (Math.floorMod(timeMillis, widthMillis) < originMillis ? 1 : 0);
    }
  }

  private record ValueBinsName(Bins bins, int fieldId) {}

  private TimeGroups(Bins bins, long firstBin, int binCount) {
    this.bins = bins;
    this.firstBin = firstBin;
    this.binCount = binCount;
  }

  /**
   * Returns null if {@code times}, which contains the time of every selected row, has NULL or too
   * many bins. {@code originMillis} is from 0 to below {@code widthMillis}.
   */
  public static @Nullable TimeGroups tryCreate(
      long widthMillis, long originMillis, TimeRange times) {
    Bins bins = new Bins(widthMillis, originMillis);
    long firstBin = bins.findBin(times.minMillis());
    long binCount = Math.max(0, bins.findBin(times.maxMillis()) - firstBin + 1);
    return times.minMillis() == Long.MIN_VALUE || binCount > 1 << Character.SIZE
        ? null
        : new TimeGroups(bins, firstBin, (int) binCount);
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
    return new PieceReader(index, index.getPart(bins, () -> buildBlock(index)));
  }

  private Block buildBlock(CoveringIndex index) {
    int[] binByRow = computeRowBins(index.reader);
    int[] firstPieces = new int[index.entryCount + 1];
    CharArrayList pieces = new CharArrayList();
    int[] rows = index.createRowBuffer();
    for (int entry = 0; entry < index.entryCount; entry++) {
      for (int offset = 0, length = index.readRows(entry, rows); offset < length; ) {
        int start = offset;
        int bin = binByRow[rows[offset]];
        while (offset < length && binByRow[rows[offset]] == bin) {
          offset++;
        }
        pieces.add((char) bin);
        pieces.add((char) (offset - start));
      }
      firstPieces[entry + 1] = pieces.size() / 2;
    }
    return Block.create(
        new long[0],
        MemorySegment.ofArray(firstPieces),
        MemorySegment.ofArray(pieces.toCharArray()));
  }

  /** Returns the low bits of the bin of each row. */
  private int[] computeRowBins(SegmentReader reader) {
    Runs runs = reader.getRuns();
    TimeColumn column = reader.getTimes();
    int[] binByRow = new int[runs.getRowCount()];
    for (int run = 0; run < runs.getRunCount(); run++) {
      long runTime = runs.getMinTime(run);
      for (int row = runs.getStart(run), end = runs.getStart(run + 1); row < end; ) {
        long bin = bins.findBin(runTime + column.getOffset(row));
        long endOffset = (bin + 1) * bins.widthMillis + bins.originMillis - runTime;
        do {
          binByRow[row++] = (int) bin;
        } while (row < end && column.getOffset(row) < endOffset);
      }
    }
    return binByRow;
  }

  private final class PieceReader extends Reader {
    private final CoveringIndex index;
    private final long firstPieces;
    private final long pieces;

    PieceReader(CoveringIndex index, Block block) {
      this.index = index;
      firstPieces = block.getSection(0);
      pieces = block.getSection(1);
    }

    @Override
    int loadEntry(int entry) {
      return NativeMemory.getInt(pieces, getFirstPiece(entry));
    }

    @Override
    void describeEntries(EntryBatch batch, Slices slices) {
      int firstPiece = getFirstPiece(batch.firstEntry);
      int elementCount = 2 * (getFirstPiece(batch.firstEntry + batch.count) - firstPiece);
      slices.reserveGroups(elementCount);
      slices.groupBase = (char) firstBin;
      CodeMatcher.copyShorts(
          pieces + 4L * firstPiece, elementCount, slices.groups, slices.groupCount);
      int distance = slices.groupCount - 2 * firstPiece;
      slices.groupCount += elementCount;
      int clippedCount = 0;
      for (int position = 0; position < batch.count; position++) {
        int entry = batch.firstEntry + position;
        int piece = getFirstPiece(entry);
        int length = batch.lengths[position];
        batch.slices[position] =
            Slices.createSlice(
                Slices.COUNTED_GROUPS,
                index.getOrdinal(entry),
                2 * piece + distance,
                getFirstPiece(entry + 1) - piece);
        batch.positions[clippedCount] = position;
        clippedCount += (-length & length - index.getLength(entry)) >>> 31;
      }
      for (int item = 0; item < clippedCount; item++) {
        clipPieces(batch, batch.positions[item], slices.groups);
      }
    }

    /** Removes the rows outside the time range from the copied pieces of one entry. */
    private void clipPieces(EntryBatch batch, int position, char[] pairs) {
      long slice = batch.slices[position];
      int first = Slices.getTarget(slice);
      int last = first + 2 * Slices.getLength(slice) - 2;
      int headRows = batch.starts[position];
      int tailRows =
          index.getLength(batch.firstEntry + position) - headRows - batch.lengths[position];
      for (; headRows >= pairs[first + 1]; first += 2) {
        headRows -= pairs[first + 1];
      }
      pairs[first + 1] -= (char) headRows;
      for (; tailRows >= pairs[last + 1]; last -= 2) {
        tailRows -= pairs[last + 1];
      }
      pairs[last + 1] -= (char) tailRows;
      batch.slices[position] =
          Slices.createSlice(
              Slices.COUNTED_GROUPS, Slices.getOrdinal(slice), first, (last - first) / 2 + 1);
    }

    @Override
    long findValueGroups(SparseValues values) {
      return index
          .getPart(new ValueBinsName(bins, values.fieldId), () -> buildValueBins(values))
          .getSection(0);
    }

    private Block buildValueBins(SparseValues values) {
      char[] valueBins = new char[values.valueCount];
      for (int value = 0, entry = -1, piece = 0, start = 0; value < valueBins.length; value++) {
        if (values.getEntry(value) != entry) {
          entry = values.getEntry(value);
          piece = getFirstPiece(entry);
          start = 0;
        }
        while (values.getOffset(value) >= start + getPieceLength(piece)) {
          start += getPieceLength(piece++);
        }
        valueBins[value] = (char) NativeMemory.getUnsignedShort(pieces, 2L * piece);
      }
      return Block.create(new long[0], MemorySegment.ofArray(valueBins));
    }

    private int getFirstPiece(int entry) {
      return NativeMemory.getInt(firstPieces, entry);
    }

    private int getPieceLength(int piece) {
      return NativeMemory.getUnsignedShort(pieces, 2L * piece + 1);
    }
  }
}
