package io.loglake.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuietTablePolicyTest {
  @ParameterizedTest
  @CsvSource({
    "20, 0, true, false",
    "21, 99, false, true",
    "21, 150, false, false",
    "21, 150, true, true",
    "21, 201, true, false"
  })
  void classifiesTablesWithHysteresis(
      int tableCount, double rate, boolean wasQuiet, boolean expected) {
    assertThat(QuietTablePolicy.isQuiet(tableCount, rate, 10_000, wasQuiet)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 10, 10",
    "20, 10, 10",
    "21, 10, 20",
    "1000, 10, 50",
    "1000, 1, 5",
    "1000, 30, 50",
    "1000, 120, 120"
  })
  void extendsTheIntervalWithTheActiveTables(
      int activeTableCount, int checkpointSeconds, int expectedSeconds) {
    assertThat(
            QuietTablePolicy.computeReadInterval(
                Duration.ofSeconds(checkpointSeconds),
                QuietTablePolicy.computeSlowdownFactor(activeTableCount)))
        .hasSeconds(expectedSeconds);
  }

  @Test
  void allowsABurstAndThenOneReadPerIntervalDespiteLatePolls() {
    var schedule = new ReadSchedule(0);
    List<Long> readNanos = new ArrayList<>();

    for (long nowNanos = 1000; nowNanos < 1200; nowNanos += 7) {
      if (schedule.isReadDue(nowNanos, 64)) {
        schedule.recordRead();
        readNanos.add(nowNanos - 1000);
      }
    }

    assertThat(readNanos).containsExactly(0L, 7L, 14L, 21L, 70L, 133L, 196L);
  }
}
