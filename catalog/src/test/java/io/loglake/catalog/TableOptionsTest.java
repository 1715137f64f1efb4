package io.loglake.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "13 months,P397D",
    "1 Year,P366D",
    "2 weeks,P14D",
    "30d,P30D",
    "1.5 hours,PT90M",
    "13min,PT13M",
    "13 minutes,PT13M",
    "500ms,PT0.5S"
  })
  void parsesRetentionUnits(String text, Duration expected) {
    Map<String, String> options = Map.of("retention", text);
    TableOptions.validateNewOptions(options);
    assertThat(TableOptions.parse("events", options).retention()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"13m", "13M", " 13.0 m "})
  void refusesAmbiguousUnitOnlyInNewStatements(String text) {
    Map<String, String> options = Map.of("retention", text);
    assertThatThrownBy(() -> TableOptions.validateNewOptions(options))
        .hasMessageContaining("ambiguous");
    assertThat(TableOptions.parse("events", options).retention()).hasMinutes(13);
  }
}
