package io.loglake.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  @Test
  void advancesRecordClockFasterDuringSale() {
    Schedule schedule =
        new Schedule(0, 0, 100, 100, 100, 5000, 2, 0, List.of())
            .withOpenLoop(
                0,
                List.of(
                    new Schedule.Event("SALE", 100, 200, 2.5),
                    new Schedule.Event("OTHER", 200, 300)));

    assertThat(LongStream.of(100, 150, 200, 300, 400).map(schedule::getArrivalMillis))
        .containsExactly(5200L, 5450L, 5700L, 5900L, 5900L);
  }
}
