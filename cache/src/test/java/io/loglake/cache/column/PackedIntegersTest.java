package io.loglake.cache.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.cache.block.PackedArray;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedIntegersTest {
  @Test
  void packsBatchesOfAnySizeAtEveryWidth() {
    Random random = new Random(1);
    for (int bits = 1; bits <= Integer.SIZE; bits++) {
      int shift = Integer.SIZE - bits;
      int[] values = random.ints(5000).map(value -> value >>> shift).toArray();
      try (PackedIntegers packed = new PackedIntegers(bits, 0)) {
        for (int start = 0, end; start < values.length; start = end) {
          end = Math.min(values.length, start + random.nextInt(400));
          packed.addInts(Arrays.copyOfRange(values, start, end), end - start);
        }

        assertThat(
                packed
                    .asSegment()
                    .mismatch(
                        PackedArray.packValues(values, bits).asSlice(0, packed.getSizeBytes())))
            .as("bits=%d", bits)
            .isEqualTo(-1);
        assertThat(packed.size()).isEqualTo(values.length);
      }
    }
  }
}
