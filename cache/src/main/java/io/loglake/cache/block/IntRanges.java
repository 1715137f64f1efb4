package io.loglake.cache.block;

import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Fills adjacent ranges of an int array, each with whole vectors. The next range overwrites the
 * excess, so a short one takes one step and no mispredicted branch. Arrays need {@link #PADDING}
 * spare elements.
 */
public final class IntRanges {
  public static final int PADDING = 64;

  private static final VectorSpecies<Integer> INTS = CodeMatcher.BYTES.withLanes(int.class);

  private IntRanges() {}

  /**
   * Sets the elements from each of {@code count} {@code starts} to the next to that range's value.
   */
  public static void fillRanges(int[] values, int[] starts, int count, int[] target) {
    for (int range = 0; range < count; range++) {
      IntVector value = IntVector.broadcast(INTS, values[range]);
      int index = starts[range];
      do {
        value.intoArray(target, index);
        index += INTS.length();
      } while (index < starts[range + 1]);
    }
  }

  /**
   * As {@link #fillRanges}, with the elements of {@code source} minus the first one of their range.
   */
  public static void subtractFirsts(int[] source, int[] starts, int count, int[] target) {
    for (int range = 0; range < count; range++) {
      int index = starts[range];
      IntVector first = IntVector.broadcast(INTS, source[index]);
      do {
        IntVector.fromArray(INTS, source, index).sub(first).intoArray(target, index);
        index += INTS.length();
      } while (index < starts[range + 1]);
    }
  }

  /**
   * As {@link #fillRanges}, with the elements of the native array {@code source} whose indexes are
   * greater by that range's distance. An element of {@code source} and {@code target} is {@code
   * width} ints.
   */
  public static void copyRanges(
      long source, int[] distances, int[] starts, int count, int width, int[] target) {
    for (int range = 0; range < count; range++) {
      long address = source + (long) Integer.BYTES * width * distances[range];
      int index = width * starts[range];
      if (index + 1 == width * starts[range + 1]) {
        // A vector would touch two cache lines for each row of a hot key.
        target[index] = NativeMemory.getInt(address, index);
        continue;
      }
      do {
        IntVector.fromMemorySegment(
                INTS,
                NativeMemory.ALL,
                address + (long) Integer.BYTES * index,
                ByteOrder.nativeOrder())
            .intoArray(target, index);
        index += INTS.length();
      } while (index < width * starts[range + 1]);
    }
  }
}
