package io.loglake.scan.covering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimeMarksTest {
  @Test
  void keepsOrderOfAnyTimes() {
    Random random = new Random(1);
    for (long referenceMillis : new long[] {Long.MIN_VALUE, 0, 1_700_000_000_000L}) {
      int[] marks =
          LongStream.concat(
                  LongStream.of(Long.MIN_VALUE, referenceMillis, Long.MAX_VALUE),
                  random.longs(10_000).map(bits -> referenceMillis + (bits >> random.nextInt(64))))
              .sorted()
              .mapToInt(time -> TimeMarks.computeMark(time, referenceMillis))
              .toArray();

      assertThat(marks).isSorted();
      assertThat(marks[0]).isGreaterThan(TimeMarks.MIN_MARK);
      assertThat(marks[marks.length - 1]).isLessThan(TimeMarks.MAX_MARK);
    }
  }

  @Test
  void countsLanesBelowLimit() {
    long marks = 0x7e00_4000_4000_0200L;

    assertThat(
            IntStream.of(0, 0x200, 0x201, 0x4000, 0x4001, 0x7e01)
                .map(limit -> TimeMarks.countBelow(marks, limit)))
        .containsExactly(0, 0, 1, 1, 3, 4);
  }
}
