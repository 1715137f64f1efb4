package io.loglake.cache.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.loglake.cache.block.Block;
import io.loglake.cache.column.RowExtents;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Shard;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DensePage;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowOrderTest {
  private static final Shard ALL_BUCKETS = Shard.of(BucketRange.ALL);
  private static final Comparator<Row> KEY_ORDER =
      Comparator.<Row>comparingInt(row -> row.key == null ? 0 : Buckets.computeBucket(row.key))
          .thenComparing(Row::key, Comparator.nullsFirst(Comparator.naturalOrder()));
  private static final Comparator<Row> TIME_ORDER =
      Comparator.comparing(Row::time, Comparator.nullsFirst(Comparator.naturalOrder()));

  private record Row(Long key, Long time, long cluster) {}

  @ParameterizedTest
  @CsvSource({
    "1, 3, 100",
    "1, 5000, 100000",
    "4, 3, 50",
    "4, 3, 100000000",
    "7, 200, 10000000000",
    "3, 5000, 10"
  })
  void sortsClustersByTheirFirstRows(int inputCount, int keyCount, long timeLimit) {
    Random random = new Random(timeLimit);
    List<List<Row>> inputs =
        Stream.generate(() -> drawRows(random, keyCount, timeLimit)).limit(inputCount).toList();
    List<Row> rows = inputs.stream().flatMap(List::stream).toList();
    Map<List<Long>, List<Integer>> positionsByCluster =
        IntStream.range(0, rows.size())
            .boxed()
            .sorted(Comparator.comparing(rows::get, KEY_ORDER.thenComparing(TIME_ORDER)))
            .collect(
                Collectors.groupingBy(
                    position -> Arrays.asList(rows.get(position).key, rows.get(position).cluster),
                    LinkedHashMap::new,
                    Collectors.toList()));

    List<Block> blocks;
    try (RowOrder order = sortRows(inputs)) {
      blocks = List.of(order.buildRuns(), order.buildTimes(), order.buildPositions());
    }

    Runs runs = new Runs(blocks.get(0));
    int[] positions = new RowExtents(blocks.get(2)).readPositions(runs, runs.getAllRows());
    assertThat(Ints.asList(positions))
        .isEqualTo(positionsByCluster.values().stream().flatMap(List::stream).toList());
    List<Row> sortedRows = Arrays.stream(positions).mapToObj(rows::get).toList();
    ColumnVector times = new TimeColumn(blocks.get(1), runs).readValues(runs.getAllRows());
    assertThat(
            IntStream.range(0, rows.size())
                .mapToObj(row -> Vectors.getValue(times, DataType.BIGINT, row))
                .toList())
        .isEqualTo(Lists.transform(sortedRows, Row::time));
    IntStream.range(0, runs.getRunCount())
        .forEach(
            run ->
                checkRun(
                    runs, run, sortedRows.subList(runs.getStart(run), runs.getStart(run + 1))));
    blocks.forEach(Block::release);
  }

  @Test
  void rejectsAnUnsortedInput() {
    List<Row> rows = drawRows(new Random(1), 100, 100);
    for (List<Row> input :
        List.of(rows.subList(1000, 2000).reversed(), List.of(rows.getLast(), rows.getFirst()))) {
      assertThatThrownBy(() -> sortRows(List.of(input)).close())
          .hasMessageContaining("not sorted by bucket and key");
    }
  }

  private static void checkRun(Runs runs, int run, List<Row> rows) {
    assertThat(rows).hasSizeBetween(1, Runs.MAX_RUN_LENGTH);
    assertThat(rows.stream().map(row -> new Row(row.key, null, row.cluster)).distinct()).hasSize(1);
    assertThat(runs.hasTies(run))
        .isEqualTo(rows.stream().map(Row::time).distinct().count() < rows.size());
    int minRank = runs.findRank(runs.getMinTime(run));
    int maxRank = runs.findRank(runs.getMaxTime(run));
    int word = run / Long.SIZE;
    long runsWithRanks =
        (runs.matchMinRanksBelow(word, minRank) ^ runs.matchMinRanksBelow(word, minRank + 1))
            & (runs.matchMaxRanksBelow(word, maxRank) ^ runs.matchMaxRanksBelow(word, maxRank + 1));
    assertThat(runsWithRanks >>> run & 1).isEqualTo(1);
  }

  private static List<Row> drawRows(Random random, int keyCount, long timeLimit) {
    return Stream.generate(
            () ->
                new Row(
                    random.nextInt(50) == 0 ? null : random.nextLong(keyCount) - 1,
                    random.nextInt(50) == 0 ? null : random.nextLong(timeLimit),
                    random.nextInt(3)))
        .limit(20_000)
        .sorted(KEY_ORDER.thenComparing(TIME_ORDER))
        .toList();
  }

  private static RowOrder sortRows(List<List<Row>> inputs) {
    return RowOrder.sortRows(
        Lists.transform(
            inputs,
            rows ->
                new RowOrder.Input(
                    rows.size(),
                    listPages(rows, Row::key),
                    listPages(rows, Row::time),
                    listPages(rows, Row::cluster))),
        null,
        DataType.BIGINT,
        ALL_BUCKETS);
  }

  private static List<DensePage> listPages(List<Row> rows, Function<Row, Long> column) {
    return Lists.transform(
        Lists.partition(rows.stream().map(column).toList(), 700),
        values -> DensePage.of(Vectors.createVector(DataType.BIGINT, values)));
  }
}
