package io.loglake.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.bench.query.Answers;
import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.Campaign;
import io.loglake.bench.query.WorkloadQuery.Condition;
import io.loglake.bench.query.WorkloadQuery.Range;
import io.loglake.workload.EventGenerator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OracleTest {
  private static final long LIVE_START_MILLIS = 1_800_000_000_000L;
  private static final Dataset DATASET =
      new Dataset("events", EventGenerator.create(3, 2000), 20_000, LIVE_START_MILLIS, 4, true);

  @Test
  void followsDefinitionOfWindowFunnel() {
    assertThat(FunnelOracle.computeLevel(List.of(new int[] {}, new int[] {1}), 10)).isZero();
    assertThat(FunnelOracle.computeLevel(List.of(new int[] {5}, new int[] {4, 16}), 10))
        .isEqualTo(1);
    assertThat(FunnelOracle.computeLevel(List.of(new int[] {5}, new int[] {5}, new int[] {15}), 10))
        .isEqualTo(3);
    assertThat(
            FunnelOracle.computeLevel(
                List.of(new int[] {0, 8}, new int[] {9}, new int[] {8, 17}), 10))
        .isEqualTo(3);
  }

  @Test
  void countsExactlyTheRecordsBelowTheSnapshotOffsets() {
    AtomicLong backfilledCount = new AtomicLong();
    DATASET
        .generator()
        .generateEvents(
            DATASET.getStartMillis(),
            LIVE_START_MILLIS,
            _ -> true,
            _ -> backfilledCount.incrementAndGet());
    var query =
        new Campaign(
            new Range(0, Range.OPEN, 0),
            new Condition(Attribute.PLATFORM, List.of()),
            Attribute.CHANNEL,
            null);
    List<Sample> samples =
        List.of(new Sample(query, 1, List.of(0L, 1L, 777L, 3001L), MissingRows.NONE, List.of()));

    List<PartialAnswer> parts =
        IntStream.range(0, 3)
            .mapToObj(
                part ->
                    Oracle.computePart(DATASET, LIVE_START_MILLIS + 30_000, samples, part, 3)
                        .getFirst())
            .toList();

    assertThat(
            Oracle.combineAnswers(query, parts).stream()
                .mapToLong(row -> Long.parseLong(row.get(1)))
                .sum())
        .isEqualTo(backfilledCount.get() + 1 + 777 + 3001);
  }

  @Test
  void computesEqualFunnelsWhenARangeStartsWeeksBeforeTheFirstRow() {
    List<Sample> samples =
        Stream.of(4, 30)
            .map(
                days ->
                    new Range(LIVE_START_MILLIS - Duration.ofDays(days).toMillis(), Range.OPEN, 0))
            .map(range -> new WorkloadQuery.Funnel(range, List.of(1, 2, 5), 1, null, null))
            .map(
                query -> new Sample(query, 1, List.of(0L, 0L, 0L, 0L), MissingRows.NONE, List.of()))
            .toList();

    List<List<List<String>>> answers =
        Oracle.computePart(DATASET, LIVE_START_MILLIS, samples, 0, 1).stream()
            .map(answer -> Oracle.combineAnswers(samples.getFirst().query(), List.of(answer)))
            .toList();

    assertThat(answers.getLast()).hasSize(4).isEqualTo(answers.getFirst());
  }

  @ParameterizedTest
  @CsvSource({
    "1234.56, 1234.5600000000002, true",
    "12.50, 12.5, true",
    "1.2345e+10, 12345000000.000002, true",
    "1234.56, 1234.5601, false",
    "99000000000.01, 99000000000.02, false",
    "9007199254740993, 9007199254740992, false",
    "NULL, 0, false"
  })
  void toleratesOnlyFloatingPointRounding(String expected, String actual, boolean isEqual) {
    assertThat(
            Answers.findDifference(List.of(List.of(expected)), List.of(List.of(actual))).isEmpty())
        .isEqualTo(isEqual);
  }

  @Test
  void reportsChangedMissingAndExtraRows() {
    List<List<String>> expected = List.of(List.of("a", "1"), List.of("b", "2"));
    assertThat(Answers.findDifference(expected, expected)).isEmpty();
    assertThat(Answers.findDifference(expected, List.of(List.of("a", "1"), List.of("b", "3"))))
        .hasValue("row 1: expected [b, 2], got [b, 3]");
    assertThat(Answers.findDifference(expected, expected.subList(0, 1)))
        .hasValue("row 1: expected [b, 2], got no row");
    assertThat(Answers.findDifference(List.of(), expected))
        .hasValue("row 0: expected no row, got [a, 1]");
  }
}
