package io.loglake.cache.block;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * A bit for each element of an array but the last, which tells whether there is a change between it
 * and the next one. Vector instructions find the changes, so work follows their number. Not
 * thread-safe.
 */
public final class ChangeBitmap {
  private static final VectorSpecies<Byte> BYTES = CodeMatcher.BYTES;
  private static final VectorSpecies<Integer> INTS = BYTES.withLanes(int.class);
  private static final VectorSpecies<Long> LONGS = BYTES.withLanes(long.class);

  private long[] words = new long[0];
  private int bitCount;

  /** Removes all changes, for arrays of {@code elementCount} elements. */
  public void reset(int elementCount) {
    bitCount = Math.max(0, elementCount - 1);
    words = LongArrays.grow(words, getWordCount(), 0);
    Arrays.fill(words, 0, getWordCount(), 0);
  }

  /** Adds a change wherever the next of {@code values} is not greater by {@code step}. */
  public void addOtherSteps(int[] values, int step) {
    addDifferences(values, 1, -1, step);
  }

  /** Adds a change before each of {@code values} that is not 0. */
  public void addNonzeros(int[] values) {
    addDifferences(values, 1, 0, 0);
  }

  /** Sets bit {@code i} unless {@code values[i + distance] - (values[i] & mask) == step}. */
  public void addDifferences(int[] values, int distance, int mask, int step) {
    int index = 0;
    for (; index + Long.SIZE <= bitCount; index += Long.SIZE) {
      long bits = 0;
      for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
        bits |=
            IntVector.fromArray(INTS, values, index + lane + distance)
                    .sub(IntVector.fromArray(INTS, values, index + lane).and(mask))
                    .compare(VectorOperators.NE, step)
                    .toLong()
                << lane;
      }
      words[index >>> 6] |= bits;
    }
    for (; index < bitCount; index++) {
      int difference = values[index + distance] - (values[index] & mask) - step;
      words[index >>> 6] |= (long) ((difference | -difference) >>> 31) << index;
    }
  }

  /**
   * Adds a change wherever the next of {@code values} is not greater by {@code minStep} to {@code
   * maxStep}, which are not negative.
   */
  public void addStepsOutside(long[] values, long minStep, long maxStep) {
    int index = 0;
    for (; index + Long.SIZE <= bitCount; index += Long.SIZE) {
      long bits = 0;
      for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
        LongVector current = LongVector.fromArray(LONGS, values, index + lane);
        LongVector next = LongVector.fromArray(LONGS, values, index + lane + 1);
        bits |=
            next.sub(current)
                    .sub(minStep)
                    .compare(VectorOperators.UGT, maxStep - minStep)
                    .or(next.lt(current))
                    .toLong()
                << lane;
      }
      words[index >>> 6] |= bits;
    }
    for (; index < bitCount; index++) {
      long step = values[index + 1] - values[index];
      words[index >>> 6] |=
          (values[index + 1] < values[index] || step < minStep || step > maxStep ? 1L : 0L)
              << index;
    }
  }

  /**
   * Adds a change between different texts, each of which is {@code bytes[offsets[i]..offsets[i +
   * 1])}.
   */
  public void addOtherTexts(byte[] bytes, int[] offsets) {
    long bits = 0;
    for (int index = 0; index < bitCount; index++) {
      int start = offsets[index];
      int middle = offsets[index + 1];
      int end = offsets[index + 2];
      long differences;
      if (middle - start < BYTES.length() && middle + BYTES.length() <= bytes.length) {
        long differentBytes =
            ByteVector.fromArray(BYTES, bytes, start)
                .compare(VectorOperators.NE, ByteVector.fromArray(BYTES, bytes, middle))
                .toLong();
        differences =
            (differentBytes & ~(-1L << (middle - start))) | ((middle - start) ^ (end - middle));
      } else {
        differences = Arrays.equals(bytes, start, middle, bytes, middle, end) ? 0 : 1;
      }
      bits |= (differences | -differences) >>> 63 << index;
      if (index % Long.SIZE == Long.SIZE - 1) {
        words[index >>> 6] |= bits;
        bits = 0;
      }
    }
    words[bitCount >>> 6] |= bits;
  }

  public int countChanges() {
    int count = 0;
    for (int word = 0; word < getWordCount(); word++) {
      count += Long.bitCount(words[word]);
    }
    return count;
  }

  /** Returns the number of changes among the elements from {@code start} to before {@code end}. */
  public int countChanges(int start, int end) {
    int lastWord = (end - 1) >>> 6;
    int count = -Long.bitCount(words[start >>> 6] & ~(-1L << start));
    for (int word = start >>> 6; word < lastWord; word++) {
      count += Long.bitCount(words[word]);
    }
    return count + Long.bitCount(words[lastWord] & ~(-1L << (end - 1)));
  }

  /**
   * Writes 0, the index after each change and the element count to {@code starts}, and returns one
   * more than the number of changes.
   */
  public int listStarts(int[] starts) {
    int count = 1;
    starts[0] = 0;
    for (int word = 0; word < getWordCount(); word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        starts[count++] = Long.SIZE * word + Long.numberOfTrailingZeros(bits) + 1;
      }
    }
    starts[count] = bitCount + 1;
    return count;
  }

  private int getWordCount() {
    return bitCount / Long.SIZE + 1;
  }
}
