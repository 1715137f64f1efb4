package io.loglake.engine.sort;

import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A stable least-significant-digit radix sort of signed longs that skips the bits in which all keys
 * agree.
 */
public final class RadixSorter {
  private static final int MAX_INSERTION_SORT_COUNT = 48;
  private static final int MAX_DIGIT_BITS = 11;
  private final MemoryAccount memory;
  private long[] keyBuffer = new long[0];
  private int[] payloadBuffer = new int[0];
  private int[] digitOffsets = new int[0];

  public RadixSorter(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Sorts {@code keys[start..end)} and moves the elements of {@code payloads} with them. */
  public void sort(long[] keys, int @Nullable [] payloads, int start, int end) {
    int count = end - start;
    if (count <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(keys, payloads, start, end);
      return;
    }
    int sortedEnd = start + 1;
    while (sortedEnd < end && keys[sortedEnd - 1] <= keys[sortedEnd]) {
      sortedEnd++;
    }
    if (sortedEnd == end) {
      return;
    }
    long min = Long.MAX_VALUE;
    for (int index = start; index < end; index++) {
      min = Math.min(min, keys[index]);
    }
    long varyingBits = 0;
    for (int index = start; index < end; index++) {
      varyingBits |= keys[index] - min;
    }
    int lowBit = Long.numberOfTrailingZeros(varyingBits);
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(varyingBits) - lowBit;
    int passCount =
        Math.ceilDiv(
            bitCount, Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count)));
    int digitBits = Math.ceilDiv(bitCount, passCount);
    keyBuffer = memory.grow(keyBuffer, count);
    payloadBuffer = memory.grow(payloadBuffer, payloads == null ? 0 : count);
    digitOffsets = memory.grow(digitOffsets, 1 << digitBits);
    for (int pass = 0; pass < passCount; pass++) {
      memory.getContext().checkCanceled();
      distributeByDigit(keys, payloads, start, end, min, lowBit + pass * digitBits, digitBits);
    }
  }

  private void distributeByDigit(
      long[] keys,
      int @Nullable [] payloads,
      int start,
      int end,
      long min,
      int shift,
      int digitBits) {
    int mask = (1 << digitBits) - 1;
    int[] offsets = digitOffsets;
    Arrays.fill(offsets, 0, mask + 1, 0);
    for (int index = start; index < end; index++) {
      offsets[(int) ((keys[index] - min) >>> shift) & mask]++;
    }
    for (int digit = 0, offset = 0; digit <= mask; digit++) {
      int digitCount = offsets[digit];
      offsets[digit] = offset;
      offset += digitCount;
    }
    for (int index = start; index < end; index++) {
      int target = offsets[(int) ((keys[index] - min) >>> shift) & mask]++;
      keyBuffer[target] = keys[index];
      if (payloads != null) {
        payloadBuffer[target] = payloads[index];
      }
    }
    System.arraycopy(keyBuffer, 0, keys, start, end - start);
    if (payloads != null) {
      System.arraycopy(payloadBuffer, 0, payloads, start, end - start);
    }
  }

  private static void sortByInsertion(long[] keys, int @Nullable [] payloads, int start, int end) {
    for (int index = start + 1; index < end; index++) {
      long key = keys[index];
      int payload = payloads == null ? 0 : payloads[index];
      int target = index;
      for (; target > start && keys[target - 1] > key; target--) {
        keys[target] = keys[target - 1];
        if (payloads != null) {
          payloads[target] = payloads[target - 1];
        }
      }
      keys[target] = key;
      if (payloads != null) {
        payloads[target] = payload;
      }
    }
  }
}
