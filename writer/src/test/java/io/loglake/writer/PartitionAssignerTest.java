package io.loglake.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.ingest.Assignment;
import io.loglake.ingest.SourceTopics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionAssignerTest {
  @ParameterizedTest(name = "writers={0}, partitions={1}")
  @CsvSource({"2,1", "3,16", "12,16", "16,64", "40,256", "100,4000"})
  void balancesSkewedPartitions(int writerCount, int partitionCount) {
    double[] rates =
        IntStream.range(0, partitionCount)
            .mapToDouble(
                partition -> 1_600_000.0 / partitionCount + 400_000 / Math.pow(2, partition + 1.0))
            .toArray();
    PartitionAssigner assigner = createAssigner(writerCount, rates);

    Assignment assignment = assigner.computeAssignment(null);

    assertThat(assigner.isComplete(assignment)).isTrue();
    assertThat(assignment.listWriterIds()).noneMatch(List::isEmpty);
    assertThat(assigner.computeImbalance(assignment.listWriterIds())).isLessThan(1.2);
    assertThat(assignment.stripesByPartition()).hasSizeLessThanOrEqualTo(writerCount + 4);
  }

  @Test
  void keepsTheAssignmentWhenRatesFluctuate() {
    SplittableRandom random = new SplittableRandom(1);
    Supplier<double[]> rates =
        () ->
            IntStream.range(0, 64)
                .mapToDouble(
                    partition ->
                        (partition == 0 ? 400_000 : 25_000) * random.nextDouble(0.95, 1.05))
                .toArray();
    Assignment assignment = createAssigner(8, rates.get()).computeAssignment(null);

    for (int round = 0; round < 50; round++) {
      assertThat(createAssigner(8, rates.get()).computeAssignment(assignment)).isSameAs(assignment);
    }
  }

  @Test
  void movesFewPartitionsWhenAWriterJoinsOrLeaves() {
    Assignment four = createAssigner(4, new double[100]).computeAssignment(null);

    Assignment five = createAssigner(5, new double[100]).computeAssignment(four);
    Assignment three = createAssigner(3, new double[100]).computeAssignment(four);

    assertThat(countMoves(four, five)).isBetween(10L, 20L);
    assertThat(countMoves(four, three)).isEqualTo(25);
    assertThat(five.stripesByPartition()).isEmpty();
  }

  @Test
  void joinsTheStripesOfAPartitionThatIsNoLongerHot() {
    Assignment striped = createAssigner(2, new double[] {500_000}).computeAssignment(null);

    assertThat(striped.stripesByPartition()).containsOnlyKeys(0);
    assertThat(createAssigner(2, new double[] {10}).computeAssignment(striped).stripesByPartition())
        .isEmpty();
  }

  @Test
  void givesNoPieceOfAPartitionToAWriterThatItExcludes() {
    double[] rates = {500_000, 10, 10};
    Assignment previous = createAssigner(2, rates).computeAssignment(null);
    PartitionAssigner assigner =
        createAssigner(2, rates, Map.of(0, Set.of("writer-0"), 1, Set.of("writer-1")));

    assertThat(assigner.isComplete(previous)).isFalse();
    Assignment assignment = assigner.computeAssignment(previous);
    assertThat(assignment.listWriterIds().get(0)).containsOnly("writer-1");
    assertThat(assignment.listWriterIds().get(1)).containsOnly("writer-0");
  }

  private static long countMoves(Assignment before, Assignment after) {
    return IntStream.range(0, before.partitionCount())
        .filter(
            partition ->
                !before.listWriterIds().get(partition).equals(after.listWriterIds().get(partition)))
        .count();
  }

  private static PartitionAssigner createAssigner(int writerCount, double[] rates) {
    return createAssigner(writerCount, rates, Map.of());
  }

  private static PartitionAssigner createAssigner(
      int writerCount, double[] rates, Map<Integer, Set<String>> excludedWritersByPartition) {
    Map<String, Integer> coreCounts =
        IntStream.range(0, writerCount)
            .boxed()
            .collect(Collectors.toMap(index -> "writer-" + index, _ -> 2));
    return new PartitionAssigner(
        new SourceTopics.Topic("events", "id", rates.length),
        coreCounts,
        excludedWritersByPartition,
        rates,
        10_000,
        Duration.ofSeconds(10));
  }
}
