package io.loglake.engine.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TemporalTextTest {
  /** A leading space makes the general parser read the text. */
  @Test
  void readsThePlainFormAsTheGeneralParserDoes() {
    Random random = new Random(1);
    List<String> suffixes = List.of("", "Z", "+00", "+00:00", "+02");
    for (int iteration = 0; iteration < 20_000; iteration++) {
      String full =
          "%04d-%02d-%02d%c%02d:%02d:%02d.%07d"
              .formatted(
                  random.nextInt(2200),
                  random.nextInt(14),
                  random.nextInt(33),
                  random.nextBoolean() ? 'T' : ' ',
                  random.nextInt(26),
                  random.nextInt(62),
                  random.nextInt(62),
                  random.nextInt(10_000_000));
      String text =
          full.substring(0, random.nextInt(9, full.length() + 1))
              + suffixes.get(random.nextInt(suffixes.size()));
      for (DataType type :
          List.of(DataType.DATE, DataType.TIMESTAMP_MICROS, DataType.TIMESTAMPTZ_MICROS)) {
        assertThat(parseOrGetErrorCode(text, type))
            .as(text)
            .isEqualTo(parseOrGetErrorCode(" " + text, type));
      }
    }
  }

  private static Object parseOrGetErrorCode(String text, DataType type) {
    try {
      return ValueText.parse(text, type, ZoneId.of("Europe/Berlin"));
    } catch (LogLakeException exception) {
      return exception.getErrorCode();
    }
  }
}
