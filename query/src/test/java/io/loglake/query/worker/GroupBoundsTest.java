package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.AggregateSplit;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.query.plan.Ranking;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupBoundsTest {
  private static final List<DataType> KEY_TYPES = List.of(DataType.BIGINT);
  private static final List<DataType> ROW_TYPES = List.of(DataType.BIGINT, DataType.DOUBLE);
  private static final QueryContext CONTEXT = new SimpleQueryContext();

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void boundsTheSumOfEveryGroupAfterTwoLevels(long seed) {
    Random random = new Random(seed);
    Ranking ranking = createRanking(false);
    Map<Optional<Object>, Double> sumByKey = new HashMap<>();
    List<GroupBounds> combined = new ArrayList<>();
    for (int combiner = 0; combiner < 4; combiner++) {
      List<GroupBounds> parts = new ArrayList<>();
      for (int worker = 0; worker < 5; worker++) {
        List<List<Object>> rows = createRandomRows(random, seed % 2 == 0);
        rows.stream()
            .filter(row -> row.get(1) != null)
            .forEach(
                row ->
                    sumByKey.merge(
                        Optional.ofNullable(row.get(0)), (Double) row.get(1), Double::sum));
        parts.add(summarizeRows(rows, ranking));
      }
      combined.add(GroupBounds.addBounds(parts, KEY_TYPES, ranking.getBoundCount(false), CONTEXT));
    }

    GroupBounds bounds =
        GroupBounds.addBounds(combined, KEY_TYPES, ranking.getCandidateCount(), CONTEXT);

    Map<Optional<Object>, Double> excessByKey = readExcesses(bounds);
    assertThat(excessByKey).isNotEmpty().hasSizeLessThanOrEqualTo(ranking.getCandidateCount());
    sumByKey.forEach(
        (key, sum) ->
            assertThat(sum)
                .isLessThanOrEqualTo(bounds.threshold() + excessByKey.getOrDefault(key, 0.0)));
  }

  @Test
  void listsTheLargestOfManyGroupsExactly() {
    Ranking ranking = createRanking(false);
    // Key k has two rows, whose sum is 2 * (1,000,000 / k).
    List<List<Object>> rows =
        LongStream.range(2, 100_000)
            .mapToObj(row -> List.<Object>of(row / 2, (double) (1_000_000 / (row / 2))))
            .toList();

    GroupBounds bounds = summarizeRows(rows, ranking);

    assertThat(bounds.threshold()).isEqualTo(2 * (1_000_000 / (ranking.getBoundCount(false) + 1)));
    assertThat(readExcesses(bounds))
        .hasSize(ranking.getBoundCount(false))
        .containsEntry(Optional.of(1L), 2_000_000 - bounds.threshold());
  }

  @Test
  void leavesNaNAndALeadingNullUnbounded() {
    List<List<Object>> rows =
        List.of(
            List.of(1L, Double.NaN),
            Arrays.asList(2L, null),
            Arrays.asList(3L, null),
            List.of(3L, 5.0));

    assertThat(readExcesses(summarizeRows(rows, createRanking(true))))
        .isEqualTo(
            Map.of(
                Optional.of(1L),
                Double.POSITIVE_INFINITY,
                Optional.of(2L),
                Double.POSITIVE_INFINITY,
                Optional.of(3L),
                5.0));
    assertThat(readExcesses(summarizeRows(rows, createRanking(false))))
        .doesNotContainKey(Optional.of(2L));
  }

  @Test
  void givesNoBoundForManyRowsThatTieAtTheTop() {
    List<List<Object>> rows =
        LongStream.range(0, 300_000).mapToObj(key -> List.<Object>of(key, 1.0)).toList();

    GroupBounds bounds = summarizeRows(rows, createRanking(false));

    assertThat(bounds.threshold()).isInfinite();
    assertThat(readExcesses(bounds)).isEmpty();
  }

  @Test
  void listsNoGroupOfAFlatDistribution() {
    List<List<Object>> rows =
        LongStream.range(0, 1000).mapToObj(key -> List.<Object>of(key, 7.0)).toList();

    GroupBounds bounds = summarizeRows(rows, createRanking(false));

    assertThat(bounds.groups().rowCount()).isZero();
    assertThat(bounds.threshold()).isEqualTo(7);
  }

  /** Returns small whole numbers, whose sums are exact, with ties, NULLs and negative values. */
  private static List<List<Object>> createRandomRows(Random random, boolean isSkewed) {
    List<List<Object>> rows = new ArrayList<>();
    for (int count = random.nextInt(2000); count > 0; count--) {
      long key = isSkewed ? (long) Math.pow(1000, random.nextDouble()) : random.nextInt(1000);
      rows.add(
          Arrays.asList(
              key == 1 ? null : key,
              random.nextInt(10) == 0 ? null : (double) random.nextInt(-3, 9)));
    }
    return rows;
  }

  private static Ranking createRanking(boolean isNullGreatest) {
    return new Ranking(KEY_TYPES, new AggregateSplit.Measure(1, false), isNullGreatest, null, 3);
  }

  private static GroupBounds summarizeRows(List<List<Object>> rows, Ranking ranking) {
    return GroupBounds.summarizeRows(
        List.of(Vectors.createBatch(ROW_TYPES, rows)),
        ranking,
        ranking.getBoundCount(false),
        CONTEXT);
  }

  private static Map<Optional<Object>, Double> readExcesses(GroupBounds bounds) {
    return Vectors.toRows(ROW_TYPES, bounds.groups()).stream()
        .collect(
            Collectors.toMap(row -> Optional.ofNullable(row.get(0)), row -> (Double) row.get(1)));
  }
}
