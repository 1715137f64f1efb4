package io.loglake.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FunnelStepsTest {
  private final EventGenerator generator = EventGenerator.create(1, 2000);
  private final Random random = new Random(1);

  @Test
  void drawsAllReferenceLists() {
    assertThat(
            Stream.generate(() -> FunnelSteps.drawReferenceSteps(random)).limit(10_000).distinct())
        .hasSize(182);
  }

  @Test
  void drawsFreshStepsByTrafficInAnyOrder() {
    List<List<Integer>> funnels =
        Stream.generate(() -> FunnelSteps.drawFreshSteps(generator, random)).limit(4000).toList();

    assertThat(funnels)
        .allSatisfy(steps -> assertThat(steps).hasSizeBetween(3, 5).doesNotHaveDuplicates());
    assertThat(funnels.stream().distinct().count()).isGreaterThan(2000);
    assertThat(funnels.stream().flatMap(List::stream).distinct().sorted())
        .isEqualTo(IntStream.range(0, FunnelSteps.FRESH_TYPE_COUNT).boxed().toList());
    // Impressions are 40% of all records, and 44% of those of the 50 types.
    assertThat(funnels.stream().filter(steps -> steps.getFirst() == 0).count())
        .isBetween(1600L, 1900L);
  }

  @Test
  void choosesFreshStepsAmongTheMostFrequentTypes() {
    int[] counts = new int[EventSchema.EVENT_TYPES.size()];
    generator.generateEvents(0, 2_000_000, _ -> true, event -> counts[event.getEventTypeIndex()]++);

    // Neighbors at the boundary differ by less than the sampling error.
    assertThat(
            IntStream.range(0, counts.length)
                .boxed()
                .sorted(Comparator.comparingInt(type -> -counts[type]))
                .limit(FunnelSteps.FRESH_TYPE_COUNT - 4))
        .allMatch(type -> type < FunnelSteps.FRESH_TYPE_COUNT);
  }
}
