package io.loglake.engine.sort;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.SortKey;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.ValueOrder;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts the row positions of a batch, stably. It radix-sorts by the first key and then sorts each
 * run of ties by the next key; text is sorted seven bytes at a time in the same way.
 */
public final class PositionSorter {
  private static final int PREFIX_BYTES = 7;
  private static final int MAX_RADIX_TEXT_BYTES = 20 * PREFIX_BYTES;
  private final Batch batch;
  private final List<SortKey> keys;
  private final int[] positions;
  private final long[] codes;
  private final MemoryAccount memory;
  private final RadixSorter radixSorter;
  private int[] nullPositions = new int[0];

  private PositionSorter(Batch batch, List<SortKey> keys, int[] positions, MemoryAccount memory) {
    this.batch = batch;
    this.keys = keys;
    this.positions = positions;
    this.memory = memory;
    codes = memory.grow(new long[0], positions.length);
    radixSorter = new RadixSorter(memory);
  }

  /**
   * Returns the positions of {@code batch} in the order of {@code keys}; {@code memory} accounts
   * for them.
   */
  public static int[] sortPositions(Batch batch, List<SortKey> keys, MemoryAccount memory) {
    memory.reserve((long) Integer.BYTES * batch.rowCount());
    int[] positions = Batches.createRange(0, batch.rowCount());
    sortGroups(
        batch,
        keys,
        new GroupIndex(new int[] {0, positions.length}, positions),
        memory.getContext());
    return positions;
  }

  /** Sorts the positions of each group of {@code index} in place. */
  public static void sortGroups(
      Batch batch, List<SortKey> keys, GroupIndex index, QueryContext context) {
    if (keys.isEmpty() || index.positions().length < 2) {
      return;
    }
    try (MemoryAccount memory = new MemoryAccount(context)) {
      PositionSorter sorter = new PositionSorter(batch, keys, index.positions(), memory);
      if (Batches.findNonNullLongs(batch.getColumn(keys.getFirst().column()))
          instanceof long[] values) {
        sorter.sortNearlySortedGroups(values, index.offsets());
        return;
      }
      for (int group = 0; group + 1 < index.offsets().length; group++) {
        sorter.sortByKey(index.offsets()[group], index.offsets()[group + 1], 0);
      }
    }
  }

  /**
   * Sorts groups whose first key has {@code values}. A group in which they ascend, as stored times
   * do, is at most reversed, and only its ties are sorted.
   */
  private void sortNearlySortedGroups(long[] values, int[] offsets) {
    boolean isDescending = keys.getFirst().descending();
    // One pass without a branch on the data lists the indexes whose value does not increase.
    byte[] continuesGroup = memory.grow(new byte[0], positions.length + 1L);
    Arrays.fill(continuesGroup, (byte) 1);
    for (int offset : offsets) {
      continuesGroup[offset] = 0;
    }
    int[] indexes = memory.grow(new int[0], positions.length);
    int count = 0;
    int maxComparison = isDescending || keys.size() > 1 ? 0 : -1;
    for (int index = 1; index < positions.length; index++) {
      int comparison = Long.compare(values[positions[index]], values[positions[index - 1]]);
      indexes[count] = index;
      count += (comparison - maxComparison - 1) >>> 31 & continuesGroup[index];
    }
    for (int group = 0, next = 0; group + 1 < offsets.length; group++) {
      int start = offsets[group];
      int end = offsets[group + 1];
      int first = next;
      boolean ascends = true;
      for (; next < count && indexes[next] < end; next++) {
        ascends &= values[positions[indexes[next]]] == values[positions[indexes[next] - 1]];
      }
      if (!ascends) {
        sortByKey(start, end, 0);
        continue;
      }
      sortTies(indexes, first, next, isDescending);
      if (isDescending) {
        IntArrays.reverse(positions, start, end);
      }
    }
  }

  /**
   * Sorts by the later keys the ranges in which {@code tiedIndexes[from..to)} each equal their
   * predecessor.
   */
  private void sortTies(int[] tiedIndexes, int from, int to, boolean isReversed) {
    for (int next = from; next < to; ) {
      int start = tiedIndexes[next] - 1;
      int end = start + 1;
      for (; next < to && tiedIndexes[next] == end; next++) {
        end++;
      }
      sortByKey(start, end, 1);
      if (isReversed) {
        IntArrays.reverse(positions, start, end);
      }
    }
  }

  /** Compares two rows of batches that have the same columns. */
  public static int compareRows(
      List<SortKey> keys, Batch left, int leftPosition, Batch right, int rightPosition) {
    for (int index = 0; index < keys.size(); index++) {
      SortKey key = keys.get(index);
      ColumnVector leftColumn = left.getColumn(key.column());
      ColumnVector rightColumn = right.getColumn(key.column());
      boolean isLeftNull = leftColumn.isNull(leftPosition);
      if (isLeftNull != rightColumn.isNull(rightPosition)) {
        return isLeftNull == key.nullsFirst() ? -1 : 1;
      }
      int comparison =
          isLeftNull ? 0 : ValueOrder.compare(leftColumn, leftPosition, rightColumn, rightPosition);
      if (comparison != 0) {
        return key.descending() ? -comparison : comparison;
      }
    }
    return 0;
  }

  private void sortByKey(int start, int end, int keyIndex) {
    if (end - start < 2 || keyIndex == keys.size()) {
      return;
    }
    SortKey key = keys.get(keyIndex);
    ColumnVector column = batch.getColumn(key.column());
    int nullCount = separateNulls(column, start, end, key.nullsFirst());
    int nullStart = key.nullsFirst() ? start : end - nullCount;
    sortByKey(nullStart, nullStart + nullCount, keyIndex + 1);
    int valueStart = key.nullsFirst() ? start + nullCount : start;
    sortValues(column, valueStart, valueStart + end - start - nullCount, keyIndex, 0);
  }

  private int separateNulls(ColumnVector column, int start, int end, boolean nullsFirst) {
    if (column instanceof LongVector longs && longs.nulls() == null) {
      return 0;
    }
    int nullCount = 0;
    for (int index = start; index < end; index++) {
      int position = positions[index];
      if (column.isNull(position)) {
        nullPositions = memory.grow(nullPositions, nullCount + 1L);
        nullPositions[nullCount++] = position;
      } else {
        positions[index - nullCount] = position;
      }
    }
    if (nullsFirst && nullCount > 0) {
      System.arraycopy(positions, start, positions, start + nullCount, end - start - nullCount);
    }
    System.arraycopy(nullPositions, 0, positions, nullsFirst ? start : end - nullCount, nullCount);
    return nullCount;
  }

  /** Sorts non-NULL values; text values agree in their first {@code textOffset} bytes. */
  private void sortValues(ColumnVector column, int start, int end, int keyIndex, int textOffset) {
    if (end - start < 2) {
      return;
    }
    long inversion = keys.get(keyIndex).descending() ? -1 : 0;
    if (textOffset >= MAX_RADIX_TEXT_BYTES
        || !loadCodes(column, start, end, inversion, textOffset)) {
      List<SortKey> remainingKeys = keys.subList(keyIndex, keys.size());
      memory.reserve((long) Integer.BYTES * positions.length);
      int[] range = Arrays.copyOfRange(positions, start, end);
      IntArrays.mergeSort(
          range, (left, right) -> compareRows(remainingKeys, batch, left, batch, right));
      System.arraycopy(range, 0, positions, start, range.length);
      memory.release((long) Integer.BYTES * positions.length);
      return;
    }
    radixSorter.sort(codes, positions, start, end);
    boolean isText = column instanceof BytesVector || column instanceof DictionaryVector;
    if (!isText && keyIndex + 1 == keys.size()) {
      return;
    }
    for (int runStart = start, runEnd; runStart < end; runStart = runEnd) {
      long code = codes[runStart];
      runEnd = runStart + 1;
      while (runEnd < end && codes[runEnd] == code) {
        runEnd++;
      }
      if (isText && ((code ^ inversion) & 0xFF) > PREFIX_BYTES) {
        sortValues(column, runStart, runEnd, keyIndex, textOffset + PREFIX_BYTES);
      } else {
        sortByKey(runStart, runEnd, keyIndex + 1);
      }
    }
  }

  /** Loads order-preserving codes of the values, or returns false if they have none. */
  private boolean loadCodes(
      ColumnVector column, int start, int end, long inversion, int textOffset) {
    switch (column) {
      case LongVector(long[] values, _, _) -> {
        for (int index = start; index < end; index++) {
          codes[index] = values[positions[index]] ^ inversion;
        }
      }
      case DoubleVector(double[] values, _, _) -> {
        for (int index = start; index < end; index++) {
          codes[index] = ValueOrder.toSortableLong(values[positions[index]]) ^ inversion;
        }
      }
      case BytesVector bytes -> {
        for (int index = start; index < end; index++) {
          codes[index] = encodePrefix(bytes, positions[index], textOffset) ^ inversion;
        }
      }
      case DictionaryVector encoded -> {
        for (int index = start; index < end; index++) {
          codes[index] =
              encodePrefix(encoded.dictionary(), encoded.codes()[positions[index]], textOffset)
                  ^ inversion;
        }
      }
      case ObjectVector(Object[] values, _) -> {
        int scale = values[positions[start]] instanceof BigDecimal first ? first.scale() : 0;
        for (int index = start; index < end; index++) {
          if (values[positions[index]] instanceof Interval interval && interval.isCompact()) {
            codes[index] = interval.computeLengthMicros() ^ inversion;
            continue;
          }
          if (!(values[positions[index]] instanceof BigDecimal number
              && number.scale() == scale
              && Numbers.isCompact(number))) {
            return false;
          }
          codes[index] = Numbers.getUnscaledLong(number) ^ inversion;
        }
      }
      case MapVector _ -> {
        return false;
      }
    }
    return true;
  }

  /** Packs seven bytes from {@code textOffset} and the remaining length, capped at eight. */
  private static long encodePrefix(BytesVector vector, int position, int textOffset) {
    int start = vector.offsets()[position] + textOffset;
    int length = vector.offsets()[position + 1] - start;
    long code = 0;
    for (int index = 0; index < PREFIX_BYTES; index++) {
      code = code << Byte.SIZE | (index < length ? vector.bytes()[start + index] & 0xFF : 0);
    }
    return (code << Byte.SIZE | Math.min(length, PREFIX_BYTES + 1)) ^ Long.MIN_VALUE;
  }
}
