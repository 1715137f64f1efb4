package io.loglake.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.engine.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each mode with an oracle that tries every sequence of rows. */
class FunnelMatcherTest {
  private record Event(long time, int mask) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "default",
        "strict_once",
        "strict_increase",
        "strict_order",
        "strict_once, strict_order",
        "strict_increase, STRICT_ORDER"
      })
  void matchesOracle(String modeNames) {
    Random random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      FunnelDefinition funnel =
          new FunnelDefinition(
              random.nextInt(8), FunnelMode.parseModes(modeNames), random.nextInt(1, 6));
      int timeLimit = random.nextInt(1, 12);
      int maskLimit = 1 << funnel.stepCount();
      List<Event> events =
          Stream.generate(
                  () ->
                      new Event(
                          random.nextInt(timeLimit) - 3,
                          random.nextInt(maskLimit)
                              & (random.nextBoolean() ? -1 : random.nextInt())))
              .limit(random.nextInt(9))
              .toList();
      List<List<Long>> chains = new ArrayList<>();
      collectChains(funnel, events, new ArrayList<>(), chains);
      List<Long> expected = Collections.max(chains, FunnelMatcherTest::compareChains);

      long[] times = events.stream().mapToLong(Event::time).toArray();
      int[] masks = events.stream().mapToInt(Event::mask).toArray();
      FunnelMatcher matcher = new FunnelMatcher(funnel, MemoryAccount.createUnlimited());
      assertThat(matcher.computeLevel(times.clone(), masks.clone(), 0, times.length))
          .as("%s, %s", funnel, events)
          .isEqualTo(expected.size());
      assertThat(matcher.computeStepTimes(times, masks, 0, times.length))
          .as("%s, %s", funnel, events)
          .isEqualTo(expected.isEmpty() ? null : expected);
    }
  }

  @Test
  void rejectsUnknownMode() {
    assertThatThrownBy(() -> FunnelMode.parseModes("strict_once,fixed"))
        .hasMessageContaining("mode=fixed");
  }

  private static void collectChains(
      FunnelDefinition funnel, List<Event> events, List<Integer> rows, List<List<Long>> chains) {
    chains.add(rows.stream().map(row -> events.get(row).time()).toList());
    for (int row = 0; row < events.size() && rows.size() < funnel.stepCount(); row++) {
      if ((events.get(row).mask() >>> rows.size() & 1) != 0
          && (rows.isEmpty() || canFollow(funnel, events, rows, row))) {
        rows.add(row);
        collectChains(funnel, events, rows, chains);
        rows.removeLast();
      }
    }
  }

  private static boolean canFollow(
      FunnelDefinition funnel, List<Event> events, List<Integer> rows, int row) {
    long time = events.get(row).time();
    long previousTime = events.get(rows.getLast()).time();
    return time >= previousTime
        && time - events.get(rows.getFirst()).time() <= funnel.window()
        && funnel.modes().stream()
            .allMatch(
                mode ->
                    switch (mode) {
                      case STRICT_ONCE -> !rows.contains(row);
                      case STRICT_INCREASE -> time > previousTime;
                      case STRICT_ORDER ->
                          events.stream()
                              .filter(event -> event.time() > previousTime && event.time() < time)
                              .allMatch(
                                  event ->
                                      Integer.numberOfTrailingZeros(event.mask()) < rows.size());
                    });
  }

  /** Prefers the longer chain, then the earlier end, then later times of the other steps. */
  private static int compareChains(List<Long> left, List<Long> right) {
    int order = Integer.compare(left.size(), right.size());
    for (int step = left.size() - 1; order == 0 && step >= 0; step--) {
      order = Long.signum(left.get(step) - right.get(step)) * (step == left.size() - 1 ? -1 : 1);
    }
    return order;
  }
}
