package io.loglake.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class TextBufferTest {
  @Test
  void formatsNumbersAroundPowersOfTwoAndTen() {
    LongStream.concat(
            LongStream.iterate(1, power -> power * 10).limit(19),
            LongStream.range(0, 63).map(exponent -> 1L << exponent))
        .flatMap(power -> LongStream.of(power - 1, power, power + 1, Long.MAX_VALUE))
        .forEach(
            number ->
                assertThat(new AsciiBuffer().append("x").append(number).toBytes())
                    .asString(StandardCharsets.US_ASCII)
                    .isEqualTo("x" + number));
  }
}
