package io.loglake.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShardTest {
  private static final Shard STRIPE = new Shard(new BucketRange(0, 1), 3, 8);

  @Test
  void computesTheShareOfItsIntervals() {
    for (long first = -20; first < 20; first++) {
      for (long last = first; last < 20; last++) {
        TimeRange times =
            new TimeRange(first * Shard.STRIPE_MILLIS + 1, last * Shard.STRIPE_MILLIS + 2);
        long ownCount =
            LongStream.rangeClosed(first, last)
                .filter(interval -> STRIPE.containsTime(interval * Shard.STRIPE_MILLIS))
                .count();

        assertThat(STRIPE.computeTimeShare(times)).isEqualTo(ownCount / (last - first + 1.0));
        assertThat(STRIPE.overlapsTimes(times)).isEqualTo(ownCount > 0);
      }
    }
  }

  @Test
  void hasAnEqualShareOfAllTimes() {
    assertThat(STRIPE.computeTimeShare(TimeRange.ALL)).isCloseTo(1 / 8.0, within(1e-9));
  }
}
