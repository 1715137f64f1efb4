package io.loglake.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.bench.common.Part;
import io.loglake.bench.query.Dataset;
import io.loglake.workload.EventGenerator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartTest {
  private static final int PART_COUNT = 50;

  @Test
  void numbersEachClientOnce() {
    List<Integer> numbers =
        createParts()
            .flatMap(
                part ->
                    IntStream.range(0, part.getShare(307))
                        .mapToObj(index -> part.getShareStart(307) + index))
            .toList();

    assertThat(numbers).isEqualTo(IntStream.range(0, 307).boxed().toList());
  }

  @Test
  void givesEachPartitionToOnePartAndTheBusiestItsOwn() {
    var dataset =
        new Dataset(
            "events", EventGenerator.create(1, 2_000_000), 10_000, 1_800_000_000_000L, 256, true);

    List<List<Integer>> partitionsByPart =
        createParts().map(part -> IngestLoad.selectPartitions(dataset, part)).toList();

    assertThat(partitionsByPart.stream().flatMap(List::stream).sorted().toList())
        .isEqualTo(IntStream.range(0, 256).boxed().toList());
    assertThat(partitionsByPart.getFirst()).hasSize(1);
  }

  private static Stream<Part> createParts() {
    return IntStream.range(0, PART_COUNT)
        .mapToObj(
            index -> {
              Part part = new Part();
              part.index = index;
              part.count = PART_COUNT;
              return part;
            });
  }
}
