package io.loglake.engine.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import org.junit.jupiter.api.Test;

class JsonTextTest {
  @Test
  void limitsTheExpandedNumbersOfAllNestingLevelsTogether() {
    // Each level expands to 9 MB. A limit for each level would reach the syntax error first.
    String text = ("[" + "1e900,".repeat(10_000)).repeat(2) + "invalid";

    assertThatThrownBy(() -> JsonText.parseValue(text, true))
        .isInstanceOfSatisfying(
            LogLakeException.class,
            error -> assertThat(error.getErrorCode()).isEqualTo(ErrorCode.PROGRAM_LIMIT_EXCEEDED));
  }

  @Test
  void countsANestedValueOnce() {
    String text = "[[[\"%s\", 100]]]".formatted("x".repeat(9 << 20));

    assertThat(JsonText.parseValue(text, true).length()).isEqualTo(text.length());
  }
}
