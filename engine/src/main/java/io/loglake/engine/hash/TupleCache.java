package io.loglake.engine.hash;

import java.util.Arrays;

/**
 * A direct-mapped cache in front of a {@link TupleTable}, used while the product of the key
 * columns' value ranges is small. It replaces hashing with one array access per row.
 */
final class TupleCache {
  private static final int MAX_SLOT_COUNT = 1 << 17;
  private static final int MAX_SLOTS_PER_ROW = 8;
  private final long[] minimums;
  private final long[] maximums;

  /** The id plus two per slot, so that 0 is empty and an absent tuple is cached too. */
  private int[] slots = new int[0];

  private long rowCount;
  private boolean isDisabled;

  TupleCache(int width) {
    minimums = new long[width];
    maximums = new long[width];
    Arrays.fill(minimums, Long.MAX_VALUE);
    Arrays.fill(maximums, Long.MIN_VALUE);
  }

  /**
   * Writes the ids as {@link TupleTable#findIds} does, or returns false if the ranges are too
   * large.
   */
  boolean tryFindIds(
      TupleTable table, long[][] columns, int count, boolean insertsAbsent, int[] ids) {
    if (isDisabled || !prepareSlots(columns, count)) {
      return false;
    }
    Arrays.fill(ids, 0, count, 0);
    for (int column = 0; column < columns.length; column++) {
      long[] values = columns[column];
      long base = minimums[column] - 1;
      int range = (int) computeRange(column);
      for (int row = 0; row < count; row++) {
        ids[row] =
            ids[row] * range + (int) ((values[row] - base) & computePresentMask(values[row]));
      }
    }
    int[] cache = slots;
    for (int row = 0; row < count; row++) {
      int slot = ids[row];
      if (cache[slot] == 0) {
        cache[slot] = table.findId(columns, row, insertsAbsent) + 2;
      }
      ids[row] = cache[slot] - 2;
    }
    return true;
  }

  /** Returns 0 for the NULL code and all ones otherwise. */
  private static long computePresentMask(long code) {
    long difference = code ^ KeyCodec.NULL_CODE;
    return (difference | -difference) >> 63;
  }

  /** Returns the number of slots of a column, of which the first is for NULL. */
  private double computeRange(int column) {
    return minimums[column] > maximums[column]
        ? 1
        : Math.min(maximums[column] - minimums[column] & Long.MAX_VALUE, MAX_SLOT_COUNT)
            + (maximums[column] - minimums[column] < 0 ? MAX_SLOT_COUNT : 2);
  }

  private boolean prepareSlots(long[][] columns, int count) {
    double slotCount = 1;
    boolean hasChanged = false;
    for (int column = 0; column < columns.length; column++) {
      hasChanged |= extendRange(column, columns[column], count);
      slotCount *= computeRange(column);
    }
    rowCount += count;
    isDisabled = slotCount >= MAX_SLOT_COUNT;
    if (hasChanged) {
      slots = new int[0];
    }
    if (slots.length == 0 && !isDisabled && slotCount <= MAX_SLOTS_PER_ROW * rowCount) {
      slots = new int[(int) slotCount];
      rowCount = 0;
    }
    return slots.length > 0;
  }

  private boolean extendRange(int column, long[] values, int count) {
    long min = minimums[column];
    long max = maximums[column];
    long outsideSignBits = min > max ? -1 : 0;
    // A wrapped difference can only hide a value that is about 2^63 away, and then the other one is
    // negative.
    for (int row = 0; row < count; row++) {
      outsideSignBits |=
          ((values[row] - min) | (max - values[row])) & computePresentMask(values[row]);
    }
    if (outsideSignBits >= 0) {
      return false;
    }
    for (int row = 0; row < count; row++) {
      if (values[row] != KeyCodec.NULL_CODE) {
        min = Math.min(min, values[row]);
        max = Math.max(max, values[row]);
      }
    }
    boolean hasChanged = min != minimums[column] || max != maximums[column];
    minimums[column] = min;
    maximums[column] = max;
    return hasChanged;
  }
}
