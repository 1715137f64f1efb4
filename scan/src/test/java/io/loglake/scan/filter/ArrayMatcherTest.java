package io.loglake.scan.filter;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.PackedArray;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ArrayMatcherTest {
  private static final int ELEMENT_COUNT = 13_001;

  static IntStream getWidths() {
    return IntStream.rangeClosed(0, Integer.SIZE);
  }

  @ParameterizedTest(name = "bits={0}")
  @MethodSource("getWidths")
  void keepsExactlyTheMembersAtAnyDensity(int bits) {
    Random random = new Random(bits);
    // Shifting by a random distance makes small elements frequent, as codes are.
    int[] elements =
        random
            .longs(ELEMENT_COUNT, 0, 1L << bits)
            .mapToInt(value -> (int) (value >>> random.nextInt(bits + 1)))
            .toArray();
    Block block = Block.create(new long[0], PackedArray.packValues(elements, bits));
    try {
      for (int rangeCount : new int[] {0, 1, 2, 5, 30, 600}) {
        for (int stride : new int[] {1, 6, 50, 900}) {
          long base = random.nextBoolean() ? 0 : random.nextInt();
          int maxLength = random.nextBoolean() ? 1 : 40;
          TreeSet<Long> members = new TreeSet<>();
          for (int range = 0; range < rangeCount; range++) {
            long first = base + Integer.toUnsignedLong(elements[random.nextInt(ELEMENT_COUNT)]);
            LongStream.rangeClosed(first, first + random.nextInt(maxLength)).forEach(members::add);
          }
          LongArrayList bounds = new LongArrayList();
          members.forEach(member -> IntegerSet.appendRange(bounds, member, member + 1));
          boolean hasNull = random.nextBoolean();
          long[] candidates = Bitmaps.createEmpty(ELEMENT_COUNT + Long.SIZE);
          long[] expected = candidates.clone();
          for (int index = 0; index < ELEMENT_COUNT; index += 1 + random.nextInt(stride)) {
            Bitmaps.setBit(candidates, index);
            if (elements[index] == 0
                ? hasNull
                : members.contains(base + Integer.toUnsignedLong(elements[index]))) {
              Bitmaps.setBit(expected, index);
            }
          }

          new ArrayMatcher(
                  new PackedArray(block.getSection(0), bits),
                  base,
                  new IntegerSet(bounds.toLongArray(), hasNull))
              .restrictElements(candidates);

          assertThat(candidates)
              .as("rangeCount=%d, stride=%d", rangeCount, stride)
              .isEqualTo(expected);
        }
      }
    } finally {
      block.release();
    }
  }
}
