package io.loglake.scan.covering;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.CodeMatcher;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import it.unimi.dsi.fastutil.chars.CharArrayList;
import java.io.Reader;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups by time bins of a fixed width. Its part of the index has a bin pair for each entry and bin
 * with rows: the low 16 bits of the bin's number and a row count. Those bits tell apart the at most
 * 65,536 bins of a query.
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
    return new BinPairReader(index, index.getPart(bins, () -> buildBlock(index)));
  }

  private Block buildBlock(CoveringIndex index) {
    char[] binByRow = computeRowBins(index.reader);
    int[] firstBinPairs = new int[index.entryCount + 1];
    CharArrayList binPairs = new CharArrayList();
    char[] listedBins = new char[Math.min(binByRow.length, CoveringIndexBuilder.MAX_ENTRY_ROWS)];
    for (int entry = 0; entry < index.entryCount; entry++) {
      int source = index.getSource(entry);
      int length = index.getLength(entry);
      if (source >= 0) {
        addBinPairs(binByRow, index.reader.getRuns().getStart(source), length, binPairs);
      } else {
        for (int offset = 0; offset < length; offset++) {
          listedBins[offset] = binByRow[index.getListedRow(~source + offset)];
        }
        addBinPairs(listedBins, 0, length, binPairs);
      }
      firstBinPairs[entry + 1] = binPairs.size() / 2;
    }
    return Block.create(
        new long[0],
        MemorySegment.ofArray(firstBinPairs),
        MemorySegment.ofArray(binPairs.toCharArray()));
  }

  private static void addBinPairs(char[] rowBins, int from, int length, CharArrayList binPairs) {
    for (int row = from, end = from + length; row < end; ) {
      // The first row that differs from the next one is the last of its bin.
      int lastOffset = Arrays.mismatch(rowBins, row, end - 1, rowBins, row + 1, end);
      int count = lastOffset < 0 ? end - row : lastOffset + 1;
      binPairs.add(rowBins[row]);
      binPairs.add((char) count);
      row += count;
    }
  }

  /** Returns the low bits of the bin of each row. */
  private char[] computeRowBins(SegmentReader reader) {
    Runs runs = reader.getRuns();
    TimeColumn column = reader.getTimes();
    char[] binByRow = new char[runs.getRowCount()];
    for (int run = 0; run < runs.getRunCount(); run++) {
      computeRunBins(runs, column, run, binByRow);
    }
    return binByRow;
  }

  private void computeRunBins(Runs runs, TimeColumn column, int run, char[] binByRow) {
    long runTime = runs.getMinTime(run);
    for (int row = runs.getStart(run), end = runs.getStart(run + 1); row < end; ) {
      long bin = bins.findBin(runTime + column.getOffset(row));
      long endOffset = (bin + 1) * bins.widthMillis + bins.originMillis - runTime;
      do {
        binByRow[row++] = (char) bin;
      } while (row < end && column.getOffset(row) < endOffset);
    }
  }

  private final class BinPairReader extends Reader {
    private final CoveringIndex index;
    private final long firstBinPairs;
    private final long binPairs;

    BinPairReader(CoveringIndex index, Block block) {
      this.index = index;
      firstBinPairs = block.getSection(0);
      binPairs = block.getSection(1);
    }

    @Override
    int loadEntry(int entry) {
      return NativeMemory.getInt(binPairs, getFirstBinPair(entry));
    }

    @Override
    void describeEntries(EntryBatch batch, Subentries subentries) {
      int firstBinPair = getFirstBinPair(batch.firstEntry);
      int elementCount = 2 * (getFirstBinPair(batch.firstEntry + batch.count) - firstBinPair);
      subentries.reserveGroups(elementCount);
      subentries.groupBase = (char) firstBin;
      CodeMatcher.copyShorts(
          binPairs + 4L * firstBinPair, elementCount, subentries.groups, subentries.groupCount);
      int distance = subentries.groupCount - 2 * firstBinPair;
      subentries.groupCount += elementCount;
      int clippedCount = 0;
      for (int position = 0; position < batch.count; position++) {
        int entry = batch.firstEntry + position;
        int binPair = getFirstBinPair(entry);
        int length = batch.lengths[position];
        batch.subentries[position] =
            Subentries.createSubentry(
                Subentries.COUNTED_GROUPS,
                index.getOrdinal(entry),
                2 * binPair + distance,
                getFirstBinPair(entry + 1) - binPair);
        batch.positions[clippedCount] = position;
        // Keeps the position if the time range has some, but not all, rows of the entry.
        clippedCount += (-length & length - index.getLength(entry)) >>> 31;
      }
      for (int item = 0; item < clippedCount; item++) {
        clipBinPairs(batch, batch.positions[item], subentries.groups);
      }
    }

    /** Removes the rows outside the time range from the copied bin pairs of one entry. */
    private void clipBinPairs(EntryBatch batch, int position, char[] pairs) {
      long subentry = batch.subentries[position];
      int first = Subentries.getTarget(subentry);
      int last = first + 2 * Subentries.getLength(subentry) - 2;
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
      batch.subentries[position] =
          Subentries.createSubentry(
              Subentries.COUNTED_GROUPS,
              Subentries.getOrdinal(subentry),
              first,
              (last - first) / 2 + 1);
    }

    @Override
    long findValueGroups(SparseValues values) {
      return index
          .getPart(new ValueBinsName(bins, values.fieldId), () -> buildValueBins(values))
          .getSection(0);
    }

    private Block buildValueBins(SparseValues values) {
      char[] valueBins = new char[values.valueCount];
      for (int value = 0, entry = -1, binPair = 0, start = 0; value < valueBins.length; value++) {
        if (values.getEntry(value) != entry) {
          entry = values.getEntry(value);
          binPair = getFirstBinPair(entry);
          start = 0;
        }
        while (values.getOffset(value) >= start + getBinPairLength(binPair)) {
          start += getBinPairLength(binPair++);
        }
        valueBins[value] = (char) NativeMemory.getUnsignedShort(binPairs, 2L * binPair);
      }
      return Block.create(new long[0], MemorySegment.ofArray(valueBins));
    }

    private int getFirstBinPair(int entry) {
      return NativeMemory.getInt(firstBinPairs, entry);
    }

    private int getBinPairLength(int binPair) {
      return NativeMemory.getUnsignedShort(binPairs, 2L * binPair + 1);
    }
  }
}
