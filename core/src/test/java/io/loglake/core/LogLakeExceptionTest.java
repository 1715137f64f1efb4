package io.loglake.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogLakeExceptionTest {
  @Test
  void truncatesALongMessageBetweenCodePoints() {
    String prefix = "x" + "😀".repeat(16_383);

    assertThat(new LogLakeException(ErrorCode.INTERNAL_ERROR, prefix)).hasMessage(prefix);
    assertThat(new LogLakeException(ErrorCode.INTERNAL_ERROR, prefix + "😀".repeat(10)))
        .hasMessage(prefix + "...");
  }
}
