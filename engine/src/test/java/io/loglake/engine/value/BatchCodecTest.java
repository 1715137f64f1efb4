package io.loglake.engine.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
  private static final int ROW_COUNT = 1000;
  private final Batch narrow = createBatch(16);
  private final Batch wide = createBatch(Long.MAX_VALUE);

  @Test
  void encodesUpToTheExactLimit() {
    byte[] expected = BatchCodec.encode(List.of(narrow));

    assertThat(BatchCodec.tryEncode(List.of(narrow), expected.length)).isEqualTo(expected);
    assertThat(BatchCodec.tryEncode(List.of(narrow), expected.length - 1)).isNull();
  }

  @Test
  void extrapolatesTheSizeFromTheFirstBatch() {
    byte[] expected = BatchCodec.encode(List.of(narrow, wide));

    assertThat(BatchCodec.tryEncode(List.of(narrow, wide), expected.length)).isEqualTo(expected);
    assertThat(BatchCodec.tryEncode(List.of(wide, narrow), expected.length)).isNull();
  }

  private static Batch createBatch(long valueLimit) {
    return new Batch(
        List.of(
            new LongVector(
                new Random(1).longs(ROW_COUNT, 0, valueLimit).toArray(), null, ROW_COUNT)),
        ROW_COUNT);
  }
}
