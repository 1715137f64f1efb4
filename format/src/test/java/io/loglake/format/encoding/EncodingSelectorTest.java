package io.loglake.format.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EncodingSelectorTest {
  private static final int ROW_COUNT = 4096;
  private static final int SESSION_ROWS = 64;

  private final Random random = new Random(1);

  @Test
  void prefersDeltasOfTimesOnlyWithDecodingWeight() {
    long[] times = new long[ROW_COUNT];
    for (int row = 0; row < ROW_COUNT; row++) {
      times[row] =
          row % SESSION_ROWS == 0
              ? 1_800_000_000_000L + random.nextInt(86_400_000)
              : times[row - 1] + (long) (3000 * random.nextExponential());
    }

    assertThat(selectLayout(times, 0)).isEqualTo(ValueLayout.PLAIN);
    assertThat(selectLayout(times, 0.4)).isIn(ValueLayout.PACKED_DELTA, ValueLayout.ALIGNED_DELTA);
  }

  @Test
  void keepsRepeatedKeysPlain() {
    long[] keys = new long[ROW_COUNT];
    for (int row = 0; row < ROW_COUNT; row++) {
      keys[row] = row % SESSION_ROWS == 0 ? random.nextLong() : keys[row - 1];
    }

    assertThat(selectLayout(keys, 0.4)).isEqualTo(ValueLayout.PLAIN);
  }

  private static ValueLayout selectLayout(long[] values, double decodingWeight) {
    try (PageCodec codec = PageCodec.acquire()) {
      return new EncodingSelector(3, decodingWeight)
          .compressPage(
              NumberCodec.getLayouts(DataType.BIGINT),
              codec,
              layout ->
                  NumberCodec.encode(layout, values, ROW_COUNT, Long.BYTES, codec.startBody()));
    }
  }
}
