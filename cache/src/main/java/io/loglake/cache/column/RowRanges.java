package io.loglake.cache.column;

import io.loglake.cache.block.Prefetcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A growable list of row ranges of one segment. Each range lies within one run. */
public final class RowRanges {
  private int[] runs = new int[64];
  private int[] offsets = new int[64];
  private int[] lengths = new int[64];
  private int count;
  private int rowCount;

  /** Appends {@code length} rows that start {@code offset} rows into {@code run}. */
  public void addRange(int run, int offset, int length) {
    if (count == runs.length) {
      runs = Arrays.copyOf(runs, 2 * count);
      offsets = Arrays.copyOf(offsets, 2 * count);
      lengths = Arrays.copyOf(lengths, 2 * count);
    }
    runs[count] = run;
    offsets[count] = offset;
    lengths[count++] = length;
    rowCount += length;
  }

  /** Appends rows like {@link #addRange}, extending the last range if they follow it. */
  public void extendRange(int run, int offset, int length) {
    if (count > 0 && runs[count - 1] == run && offsets[count - 1] + lengths[count - 1] == offset) {
      lengths[count - 1] += length;
      rowCount += length;
    } else {
      addRange(run, offset, length);
    }
  }

  /** Returns the rows at the ascending {@code positions[0..positionCount)} of this list's rows. */
  public RowRanges selectRows(int[] positions, int positionCount) {
    RowRanges result = new RowRanges();
    int range = 0;
    int rangeStart = 0;
    for (int index = 0; index < positionCount; index++) {
      while (positions[index] >= rangeStart + lengths[range]) {
        rangeStart += lengths[range++];
      }
      result.extendRange(runs[range], offsets[range] + positions[index] - rangeStart, 1);
    }
    return result;
  }

  /** Splits this list between ranges, each time that a part has {@code minRowCount} rows. */
  public List<RowRanges> splitByRowCount(int minRowCount) {
    List<RowRanges> parts = new ArrayList<>();
    for (int range = 0; range < count; range++) {
      if (parts.isEmpty() || parts.getLast().rowCount >= minRowCount) {
        parts.add(new RowRanges());
      }
      parts.getLast().addRange(runs[range], offsets[range], lengths[range]);
    }
    return parts;
  }

  /** Loads each range's run's element of a native array into the CPU cache. */
  public void prefetchRunElements(long array, int elementBits, Prefetcher prefetcher) {
    for (int range = 0; range < count; range++) {
      prefetcher.addAddress(array + (long) elementBits * runs[range] / Byte.SIZE);
    }
    prefetcher.loadLines();
  }

  public void clear() {
    count = 0;
    rowCount = 0;
  }

  public int getCount() {
    return count;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getRun(int range) {
    return runs[range];
  }

  public int getOffset(int range) {
    return offsets[range];
  }

  public int getLength(int range) {
    return lengths[range];
  }
}
