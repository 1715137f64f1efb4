package io.loglake.cache.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedArrayTest {
  @Test
  void unpacksEveryWidthFromEveryBitOffset() {
    for (int bits = 0; bits <= Integer.SIZE; bits++) {
      int[] values =
          new Random(bits).longs(80, 0, 1L << bits).mapToInt(value -> (int) value).toArray();
      Block block = Block.create(new long[0], PackedArray.packValues(values, bits));
      PackedArray array = new PackedArray(block.getSection(0), bits);
      for (int first = 0; first < 16; first++) {
        int[] unpacked = new int[Long.SIZE];
        array.unpackElements(first, Long.SIZE, unpacked);

        assertThat(unpacked)
            .as("bits=%d", bits)
            .isEqualTo(Arrays.copyOfRange(values, first, first + Long.SIZE));
        assertThat((int) array.getElement(first)).isEqualTo(values[first]);
      }
      block.release();
    }
  }
}
