package io.loglake.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.bench.faults.History.Read;
import io.loglake.bench.faults.History.Row;
import io.loglake.bench.faults.History.Send;
import io.loglake.bench.faults.Violation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Builds a correct history of two partitions and two snapshots, and injects one violation into it.
 */
class HistoryCheckerTest {
  private static final int RECORD_COUNT = 4000;
  private static final long SECOND = 1_000_000;

  private final TestRecord.Generator generator =
      new TestRecord.Generator(1, 1_800_000_000_000L, 1000);
  private final List<Send> sends = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();
  private final List<History.Fault> faults = new ArrayList<>();

  private final List<History.Deletion> deletions = new ArrayList<>();
  private final List<Long> finalDeletionIds = new ArrayList<>();

  @BeforeEach
  void buildCorrectHistory() {
    for (int id = 0; id < RECORD_COUNT; id++) {
      sends.add(new Send(id % 2, id / 2, id < RECORD_COUNT / 2 ? SECOND : 3 * SECOND));
      rows.add(Row.of(id % 2, id / 2, generator.createRecord(id)));
    }
    reads.addAll(
        List.of(
            createCoverage(2, 10, 1000, 1000),
            createOffsets(10, 1000),
            createCoverage(5, 11, 2000, 2000),
            createOffsets(11, 2000)));
    for (Query.Kind kind : List.of(Query.Kind.LOOKUP, Query.Kind.CAMPAIGN, Query.Kind.FUNNEL)) {
      reads.add(createAnswer(kind, 10, 2000));
    }
  }

  @Test
  void acceptsCorrectHistoryAndMeasuresFreshness() {
    HistoryChecker.Report report = checkHistory();

    assertThat(report.violations()).isEmpty();
    assertThat(report.freshnessMaxSeconds()).isEqualTo(3.0);
  }

  @Test
  void acceptsUnacknowledgedRecordWhetherPresentOrAbsent() {
    sends.set(5, new Send(-1, -1, SECOND));
    sends.add(new Send(-1, -1, SECOND));

    assertThat(checkHistory().violations()).isEmpty();
  }

  @Test
  void findsLostRow() {
    rows.remove(100);
    assertFinds(Kind.LOST_RECORD);
  }

  @Test
  void findsLostRejectedRecord() {
    assertThat(rows.removeIf(Row::isRejected)).isTrue();
    assertFinds(Kind.LOST_RECORD);
  }

  @Test
  void findsDuplicatedRow() {
    rows.add(rows.get(100));
    assertFinds(Kind.DUPLICATED_RECORD);
  }

  @Test
  void findsChangedValue() {
    rows.set(100, new Row(0, 50, 100, false, 1));
    assertFinds(Kind.CHANGED_RECORD);
  }

  @Test
  void findsMovedRow() {
    rows.set(100, Row.of(0, 5000, generator.createRecord(100)));
    assertFinds(Kind.CHANGED_RECORD);
  }

  @Test
  void findsRowThatWasNeverSent() {
    rows.add(Row.of(0, 5000, generator.createRecord(RECORD_COUNT)));
    assertFinds(Kind.UNSENT_RECORD);
  }

  @Test
  void findsPartialCommit() {
    reads.set(2, createCoverage(5, 11, 2000, 1000));
    assertFinds(Kind.PARTIAL_SNAPSHOT);
  }

  @Test
  void findsRowsThatDisappear() {
    reads.add(createCoverage(8, 12, 2000, 1500));
    assertFinds(Kind.PARTIAL_SNAPSHOT);
  }

  @Test
  void findsTwoOffsetsOfOneSnapshot() {
    reads.add(createOffsets(10, 1001));
    assertFinds(Kind.PARTIAL_SNAPSHOT);
  }

  @Test
  void findsStaleSnapshot() {
    reads.add(createCoverage(7, 10, 1000, 1000));
    assertFinds(Kind.STALE_SNAPSHOT);
  }

  @Test
  void findsLateRecord() {
    reads.set(2, createCoverage(400, 11, 2000, 2000));
    assertFinds(Kind.LATE_RECORD);
  }

  @Test
  void findsRunWithoutReads() {
    reads.clear();
    assertFinds(Kind.NO_RECOVERY);
  }

  @Test
  void findsRowCountedTwiceInOneQuery() {
    Read read = createCoverage(8, 12, 2000, 2000);
    long[] values = HistoryChecker.parseNumbers(read.rows().getFirst());
    reads.add(
        new Read(
            "client",
            Query.COVERAGE,
            read.startMicros(),
            read.endMicros(),
            12,
            List.of(
                TestRecord.joinValues(12, values[1], values[2], values[3] + 1, values[4]),
                read.rows().getLast()),
            null));

    assertFinds(Kind.PARTIAL_SNAPSHOT);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOOKUP", "CAMPAIGN", "FUNNEL"})
  void findsAnswerFromAnotherSnapshot(Query.Kind kind) {
    reads.add(createAnswer(kind, 10, RECORD_COUNT));
    assertFinds(Kind.WRONG_ANSWER);
  }

  @ParameterizedTest
  @CsvSource({
    "58030,50,true",
    "58030,200,false",
    "XX000,50,false",
    "53000,50,true",
    "53000,200,false"
  })
  void acceptsOnlyDocumentedErrors(String sqlState, long startSeconds, boolean isAccepted) {
    faults.add(new History.Fault(FaultKind.KILL, "", 40 * SECOND, 60 * SECOND));
    reads.add(
        new Read(
            "client",
            Query.COVERAGE,
            startSeconds * SECOND,
            (startSeconds + 1) * SECOND,
            0,
            List.of("message"),
            sqlState));

    assertThat(checkHistory().violations())
        .extracting(Violation::kind)
        .isEqualTo(isAccepted ? List.of() : List.of(Kind.UNEXPECTED_ERROR));
  }

  @ParameterizedTest
  @CsvSource({"KILL,70,true", "KILL,50,false", "KILL_MAJORITY,70,false"})
  void findsOutageDuringFaultOfAMinority(FaultKind kind, long durationSeconds, boolean isOutage) {
    faults.add(new History.Fault(kind, "", 40 * SECOND, (40 + durationSeconds) * SECOND));

    assertThat(checkHistory().violations())
        .extracting(Violation::kind)
        .isEqualTo(isOutage ? List.of(Kind.QUERY_OUTAGE) : List.of());
  }

  @Test
  void acceptsAFailedDeletionWhetherItCommittedOrNot() {
    faults.add(new History.Fault(FaultKind.KILL, "", 0, 7 * SECOND));
    deletions.add(new History.Deletion(2, List.of(200), 0, SECOND, "53000", ""));
    commitDeletion("53000");
    rows.remove(100);
    addCoverageWithDeletion();
    assertThat(checkHistory().violations()).isEmpty();
  }

  @Test
  void findsDeletedRowInTheFinalTable() {
    commitDeletion(null);
    assertFinds(Kind.RESURRECTED_RECORD);
  }

  @Test
  void findsDeletedRowInOneSnapshot() {
    commitDeletion(null);
    addCoverageWithDeletion();
    rows.remove(100);
    assertFinds(Kind.PARTIAL_SNAPSHOT);
  }

  @Test
  void findsSnapshotWithoutAnAcknowledgedDeletion() {
    commitDeletion(null);
    reads.add(createCoverage(8, 12, 2000, 2000));
    rows.remove(100);
    assertFinds(Kind.RESURRECTED_RECORD);
  }

  @Test
  void findsRowLostInADeletion() {
    commitDeletion(null);
    rows.subList(100, 102).clear();
    assertFinds(Kind.LOST_RECORD);
  }

  @Test
  void findsInsertThatCommittedTwice() {
    commitDeletion(null);
    rows.remove(100);
    finalDeletionIds.add(1L);
    assertFinds(Kind.DUPLICATED_RECORD);
  }

  private void commitDeletion(String sqlState) {
    deletions.add(new History.Deletion(1, List.of(100), 6 * SECOND, 7 * SECOND, sqlState, ""));
    finalDeletionIds.add(1L);
  }

  private void addCoverageWithDeletion() {
    List<String> lines = createCoverage(8, 12, 2000, 2000).rows();
    reads.add(
        new Read(
            "client",
            Query.COVERAGE,
            8 * SECOND,
            9 * SECOND,
            12,
            List.of(lines.getFirst() + "|1", lines.getLast() + "|0"),
            null));
  }

  private void assertFinds(Kind expectedKind) {
    assertThat(checkHistory().violations()).extracting(Violation::kind).contains(expectedKind);
  }

  private HistoryChecker.Report checkHistory() {
    return HistoryChecker.checkHistory(
        new History(
            History.FORMAT_VERSION,
            generator,
            sends,
            reads,
            faults,
            rows,
            deletions,
            finalDeletionIds),
        true);
  }

  private Read createCoverage(long startSeconds, long snapshotId, long... nextOffsets) {
    List<String> lines =
        IntStream.range(0, 2)
            .mapToObj(
                partition -> {
                  List<Row> visible =
                      rows.stream()
                          .filter(
                              row ->
                                  row.partition() == partition
                                      && row.offset() < nextOffsets[partition]
                                      && !row.isRejected())
                          .toList();
                  return TestRecord.joinValues(
                      snapshotId,
                      partition,
                      visible.getLast().offset(),
                      visible.size(),
                      visible.stream().mapToLong(Row::id).sum());
                })
            .toList();
    return new Read(
        "client",
        Query.COVERAGE,
        startSeconds * SECOND,
        (startSeconds + 1) * SECOND,
        snapshotId,
        lines,
        null);
  }

  private static Read createOffsets(long snapshotId, long nextOffset) {
    return new Read(
        "client",
        Query.OFFSETS,
        0,
        0,
        snapshotId,
        List.of("0|" + nextOffset, "1|" + nextOffset),
        null);
  }

  private Read createAnswer(Query.Kind kind, long snapshotId, int visibleCount) {
    var query = new Query(kind, 0, RECORD_COUNT, 0, TestRecord.HOT_USER_ID);
    return new Read(
        "client",
        query,
        0,
        0,
        snapshotId,
        query.evaluate(
            LongStream.range(0, visibleCount)
                .mapToObj(generator::createRecord)
                .filter(record -> !record.isMalformed())),
        null);
  }
}
