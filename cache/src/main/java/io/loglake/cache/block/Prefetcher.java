package io.loglake.cache.block;

/**
 * Brings cache lines into the CPU cache. Java has no prefetch instruction, but the loads of a tight
 * loop overlap: each then costs about 14 ns instead of 200 to 500. Not thread-safe.
 */
public final class Prefetcher {
  private static final int CAPACITY = 1024;
  private static final int LINE_BYTES = 64;

  private final long[] addresses = new long[CAPACITY];
  private int count;

  /** Uses the sum of some loads, so that the compiler cannot remove them. */
  public static void keepLoads(int sum) {
    if (sum == Integer.MIN_VALUE) {
      Thread.onSpinWait();
    }
  }

  public void addAddress(long address) {
    if (count == CAPACITY) {
      loadLines();
    }
    addresses[count++] = address;
  }

  /** Adds up to four lines of a range, without branches. The hardware follows longer ranges. */
  public void addRange(long address, int byteCount) {
    if (count > CAPACITY - 4) {
      loadLines();
    }
    addresses[count] = address;
    addresses[count + 1] = address + LINE_BYTES;
    addresses[count + 2] = address + 2 * LINE_BYTES;
    addresses[count + 3] = address + 3 * LINE_BYTES;
    int lineCount =
        Math.min(4, ((int) (address & (LINE_BYTES - 1)) + byteCount + LINE_BYTES - 1) / LINE_BYTES);
    count += lineCount;
  }

  /** Loads the lines that were added. They must lie within blocks that are still referenced. */
  public void loadLines() {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += NativeMemory.getUnsignedByte(addresses[index], 0);
    }
    keepLoads(sum);
    count = 0;
  }

  /** Loads the elements at {@code indexes[0..count)} of {@code array}. */
  public static void loadInts(int[] array, int[] indexes, int count) {
    int sum = 0;
    for (int position = 0; position < count; position++) {
      sum += array[indexes[position]];
    }
    keepLoads(sum);
  }

  /** Loads the elements at {@code indexes[from..to)} of a native array. */
  public void loadElements(long array, int elementBytes, int[] indexes, int from, int to) {
    int sum = 0;
    for (int position = from; position < to; position++) {
      sum += NativeMemory.getUnsignedByte(array, (long) indexes[position] * elementBytes);
    }
    keepLoads(sum);
  }
}
