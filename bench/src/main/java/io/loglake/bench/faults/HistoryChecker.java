package io.loglake.bench.faults;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.loglake.bench.common.Latencies;
import io.loglake.bench.faults.History.Read;
import io.loglake.bench.faults.History.Row;
import io.loglake.bench.faults.History.Send;
import io.loglake.bench.faults.Violation.Kind;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a history against the promises. The final table is checked against Kafka's
 * acknowledgements, and then defines the content of every snapshot: the records below that
 * snapshot's source offsets, without those of its deletions.
 */
final class HistoryChecker {
  static final Duration MAX_FRESHNESS = Duration.ofMinutes(5);

  /** How long after a fault a statement may still fail. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(20);

  private static final Set<String> FAULT_STATES =
      Set.of("58030", "57P01", "57P03", "57014", "53000", "53100", "72000");

  /** A fault can also outlast the upload timeout of rewritten files. */
  static final Set<String> DELETION_FAULT_STATES = Sets.union(FAULT_STATES, Set.of("40001"));

  /** How long all query nodes together may answer nothing during the fault of a minority. */
  private static final Duration MAX_OUTAGE = Duration.ofSeconds(60);

  private final History history;
  private final boolean knowsAllFaults;
  private final DeletionChecker deletions;
  private final Map<Long, Read> coveragesBySnapshot = new HashMap<>();
  private final List<TestRecord> records;
  private final @Nullable Row[] rowsById;
  private final Map<Integer, NavigableMap<Long, Prefix>> prefixesByPartition = new TreeMap<>();
  private final Map<Long, Map<Integer, Long>> nextOffsetsBySnapshot = new TreeMap<>();
  private final Queue<Violation> violations = new ConcurrentLinkedQueue<>();

  /** The rows of a partition up to and including {@code lastOffset}. */
  private record Prefix(long lastOffset, long rowCount, long idSum) {}

  /**
   * Freshness runs from Kafka's acknowledgement to the end of the first query that covers the
   * record.
   */
  record Report(
      int recordCount,
      long acknowledgedCount,
      long checkedReadCount,
      Map<String, Long> errorCounts,
      double freshnessP50Seconds,
      double freshnessP99Seconds,
      double freshnessMaxSeconds,
      List<Violation> violations) {}

  private HistoryChecker(History history, boolean knowsAllFaults) {
    this.history = history;
    this.deletions = new DeletionChecker(history, this::addViolation);
    this.knowsAllFaults = knowsAllFaults;
    this.records =
        LongStream.range(0, history.sends().size())
            .mapToObj(history.generator()::createRecord)
            .toList();
    this.rowsById = new Row[records.size()];
  }

  /**
   * If {@code knowsAllFaults}, a statement that fails outside the recorded faults is a violation.
   */
  static Report checkHistory(History history, boolean knowsAllFaults) {
    var checker = new HistoryChecker(history, knowsAllFaults);
    List<Read> successes =
        history.reads().stream().filter(read -> read.sqlState() == null).toList();
    List<Read> coverages =
        successes.stream()
            .filter(read -> read.query().kind() == Query.Kind.COVERAGE)
            .sorted(Comparator.comparingLong(Read::endMicros))
            .toList();
    checker.checkFinalRows();
    successes.stream()
        .filter(read -> read.query().kind() == Query.Kind.OFFSETS)
        .forEach(checker::recordOffsets);
    coverages.forEach(checker::checkCoverage);
    checker.checkSnapshotOrder(coverages);
    checker.deletions.checkLogTable(coverages);
    successes.parallelStream()
        .filter(
            read ->
                read.query().kind() != Query.Kind.COVERAGE
                    && read.query().kind() != Query.Kind.OFFSETS)
        .forEach(checker::checkAnswer);
    Map<String, Long> errorCounts = checker.checkErrors();
    history.faults().stream()
        .filter(fault -> fault.kind().keepsMajority())
        .forEach(fault -> checker.checkOutage(fault, successes));
    Latencies freshness = Latencies.summarize(Arrays.stream(checker.measureFreshness(coverages)));
    if (coverages.isEmpty() || freshness.count() == 0) {
      checker.addViolation(Kind.NO_RECOVERY, "No acknowledged record was ever read");
    }
    return new Report(
        history.sends().size(),
        history.sends().stream().filter(send -> send.offset() >= 0).count(),
        successes.size(),
        errorCounts,
        freshness.p50(),
        freshness.p99(),
        freshness.max(),
        List.copyOf(checker.violations));
  }

  private void checkFinalRows() {
    for (Row row :
        deletions.addDeletedRows().stream()
            .sorted(Comparator.comparingLong(Row::offset))
            .toList()) {
      if (row.id() < 0 || row.id() >= records.size()) {
        addViolation(Kind.UNSENT_RECORD, row.toString());
        continue;
      }
      int id = (int) row.id();
      Send send = history.sends().get(id);
      if (rowsById[id] != null) {
        addViolation(Kind.DUPLICATED_RECORD, row + " and " + rowsById[id]);
        continue;
      }
      Row expected =
          send.offset() < 0
              ? Row.of(row.partition(), row.offset(), records.get(id))
              : Row.of(send.partition(), send.offset(), records.get(id));
      if (!row.equals(expected)) {
        addViolation(Kind.CHANGED_RECORD, "expected=%s, actual=%s".formatted(expected, row));
      }
      rowsById[id] = row;
      if (!row.isRejected()) {
        NavigableMap<Long, Prefix> prefixes =
            prefixesByPartition.computeIfAbsent(row.partition(), _ -> new TreeMap<>());
        Prefix previous =
            prefixes.isEmpty() ? new Prefix(-1, 0, 0) : prefixes.lastEntry().getValue();
        prefixes.put(
            row.offset(), new Prefix(row.offset(), previous.rowCount() + 1, previous.idSum() + id));
      }
    }
    for (int id = 0; id < records.size(); id++) {
      if (rowsById[id] == null && history.sends().get(id).offset() >= 0) {
        addViolation(Kind.LOST_RECORD, "id=%d, %s".formatted(id, history.sends().get(id)));
      }
    }
  }

  private void recordOffsets(Read read) {
    Map<Integer, Long> nextOffsets = new TreeMap<>();
    read.rows().stream()
        .map(HistoryChecker::parseNumbers)
        .forEach(values -> nextOffsets.put((int) values[0], values[1]));
    Map<Integer, Long> earlier = nextOffsetsBySnapshot.putIfAbsent(read.snapshotId(), nextOffsets);
    if (earlier != null && !earlier.equals(nextOffsets)) {
      addViolation(
          Kind.PARTIAL_SNAPSHOT,
          "One snapshot has two sets of offsets: earlier=%s, %s".formatted(earlier, read));
    }
  }

  /** Without the snapshot's offsets, each partition must still be a complete prefix. */
  private void checkCoverage(Read read) {
    Map<Integer, Prefix> actual = parseCoverage(read);
    Map<Integer, Long> nextOffsets =
        nextOffsetsBySnapshot.getOrDefault(
            read.snapshotId(), Maps.transformValues(actual, prefix -> prefix.lastOffset() + 1));
    Map<Integer, Prefix> expected = new TreeMap<>();
    prefixesByPartition.forEach(
        (partition, prefixes) -> {
          Map.Entry<Long, Prefix> last =
              prefixes.lowerEntry(nextOffsets.getOrDefault(partition, 0L));
          if (last != null) {
            expected.put(partition, last.getValue());
          }
        });
    coveragesBySnapshot.put(read.snapshotId(), read);
    deletions.listDeletedRecordIds(read).stream()
        .forEach(
            id ->
                expected.computeIfPresent(
                    history.sends().get(id).partition(),
                    (_, prefix) ->
                        new Prefix(
                            prefix.lastOffset(), prefix.rowCount() - 1, prefix.idSum() - id)));
    if (!actual.equals(expected)
        || actual.size() != read.rows().size()
        || read.rows().stream().anyMatch(row -> parseNumbers(row)[0] != read.snapshotId())) {
      addViolation(Kind.PARTIAL_SNAPSHOT, "expected=%s, %s".formatted(expected, read));
    }
  }

  /**
   * A read is at least as new as every read that ended before it began, and a newer snapshot has
   * all rows of an older one.
   */
  private void checkSnapshotOrder(List<Read> coveragesByEnd) {
    NavigableMap<Long, Long> maxSnapshotIdByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    for (Read read : coveragesByEnd) {
      long requiredId =
          Objects.requireNonNull(maxSnapshotIdByTime.lowerEntry(read.startMicros())).getValue();
      if (read.snapshotId() < requiredId) {
        addViolation(Kind.STALE_SNAPSHOT, "requiredSnapshotId=%d, %s".formatted(requiredId, read));
      }
      maxSnapshotIdByTime.put(
          read.endMicros(),
          Math.max(read.snapshotId(), maxSnapshotIdByTime.lastEntry().getValue()));
    }
    List<Read> coveragesById =
        coveragesByEnd.stream().sorted(Comparator.comparingLong(Read::snapshotId)).toList();
    for (int index = 1; index < coveragesById.size(); index++) {
      Read older = coveragesById.get(index - 1);
      Read newer = coveragesById.get(index);
      Map<Integer, Prefix> olderRows = parseCoverage(older);
      Map<Integer, Prefix> newerRows = parseCoverage(newer);
      boolean isConsistent =
          older.snapshotId() == newer.snapshotId()
              ? olderRows.equals(newerRows)
              : olderRows.entrySet().stream()
                  .allMatch(
                      entry ->
                          newerRows.getOrDefault(entry.getKey(), new Prefix(-1, 0, 0)).lastOffset()
                              >= entry.getValue().lastOffset());
      if (!isConsistent) {
        addViolation(Kind.PARTIAL_SNAPSHOT, "%s contradicts %s".formatted(newer, older));
      }
    }
  }

  private void checkAnswer(Read read) {
    Map<Integer, Long> nextOffsets =
        Objects.requireNonNull(
            nextOffsetsBySnapshot.get(read.snapshotId()),
            "The workload reads a snapshot's offsets before it queries that snapshot");
    Query query = read.query();
    BitSet deletedIds =
        deletions.listDeletedRecordIds(
            Objects.requireNonNull(coveragesBySnapshot.get(read.snapshotId())));
    List<String> expected =
        query.evaluate(
            IntStream.range((int) query.firstId(), (int) Math.min(query.endId(), records.size()))
                .filter(
                    id -> {
                      Row row = rowsById[id];
                      return row != null
                          && !deletedIds.get(id)
                          && !row.isRejected()
                          && row.offset() < nextOffsets.getOrDefault(row.partition(), 0L);
                    })
                .mapToObj(records::get));
    if (!expected.equals(read.rows().stream().sorted().toList())) {
      addViolation(Kind.WRONG_ANSWER, "expected=%s, %s".formatted(expected, read));
    }
  }

  private Map<String, Long> checkErrors() {
    Map<String, Long> errorCounts = new TreeMap<>();
    for (Read read : history.reads()) {
      String sqlState = read.sqlState();
      if (sqlState == null) {
        continue;
      }
      errorCounts.merge(sqlState, 1L, Long::sum);
      if (!isExpectedError(sqlState, FAULT_STATES, read.startMicros(), read.endMicros())) {
        addViolation(Kind.UNEXPECTED_ERROR, read.toString());
      }
    }
    for (History.Deletion deletion : history.deletions()) {
      if (deletion.sqlState() instanceof String sqlState
          && !isExpectedError(
              sqlState, DELETION_FAULT_STATES, deletion.startMicros(), deletion.endMicros())) {
        addViolation(Kind.UNEXPECTED_ERROR, deletion.toString());
      }
    }
    return errorCounts;
  }

  private boolean isExpectedError(
      String sqlState, Set<String> faultStates, long startMicros, long endMicros) {
    boolean isDuringFault =
        !knowsAllFaults
            || history.faults().stream()
                .anyMatch(
                    fault ->
                        endMicros >= fault.startMicros()
                            && startMicros
                                <= fault.endMicros()
                                    + TimeUnit.MICROSECONDS.convert(RECOVERY_TIMEOUT));
    return isDuringFault && (isFaultState(sqlState) || faultStates.contains(sqlState));
  }

  static boolean isFaultState(String sqlState) {
    return sqlState.startsWith("08") || FAULT_STATES.contains(sqlState);
  }

  private void checkOutage(History.Fault fault, List<Read> successes) {
    long[] times =
        LongStream.concat(
                LongStream.of(fault.startMicros(), fault.endMicros()),
                successes.stream()
                    .mapToLong(Read::endMicros)
                    .filter(micros -> micros > fault.startMicros() && micros < fault.endMicros()))
            .sorted()
            .toArray();
    for (int index = 1; index < times.length; index++) {
      long seconds = TimeUnit.MICROSECONDS.toSeconds(times[index] - times[index - 1]);
      if (seconds > MAX_OUTAGE.toSeconds()) {
        addViolation(Kind.QUERY_OUTAGE, "seconds=%d, %s".formatted(seconds, fault));
      }
    }
  }

  /** Returns the sorted freshness, in seconds, of the acknowledged rows that a query covered. */
  private double[] measureFreshness(List<Read> coveragesByEnd) {
    Map<Integer, NavigableMap<Long, Long>> firstReadMicros = new HashMap<>();
    for (Read read : coveragesByEnd) {
      parseCoverage(read)
          .forEach(
              (partition, prefix) -> {
                NavigableMap<Long, Long> microsByOffset =
                    firstReadMicros.computeIfAbsent(partition, _ -> new TreeMap<>());
                if (microsByOffset.ceilingKey(prefix.lastOffset()) == null) {
                  microsByOffset.put(prefix.lastOffset(), read.endMicros());
                }
              });
    }
    var samples = DoubleStream.builder();
    for (int id = 0; id < records.size(); id++) {
      Send send = history.sends().get(id);
      Map.Entry<Long, Long> firstRead =
          firstReadMicros
              .getOrDefault(send.partition(), Collections.emptyNavigableMap())
              .ceilingEntry(send.offset());
      if (send.offset() >= 0 && !records.get(id).isMalformed() && firstRead != null) {
        double seconds = Math.max(0, firstRead.getValue() - send.completedMicros()) / 1e6;
        samples.add(seconds);
        if (seconds > MAX_FRESHNESS.toSeconds()) {
          addViolation(Kind.LATE_RECORD, "id=%d, seconds=%.1f, %s".formatted(id, seconds, send));
        }
      }
    }
    return samples.build().sorted().toArray();
  }

  private static Map<Integer, Prefix> parseCoverage(Read read) {
    Map<Integer, Prefix> prefixes = new TreeMap<>();
    read.rows().stream()
        .map(HistoryChecker::parseNumbers)
        .forEach(
            values -> prefixes.put((int) values[1], new Prefix(values[2], values[3], values[4])));
    return prefixes;
  }

  static long[] parseNumbers(String row) {
    return Splitter.on('|').splitToStream(row).mapToLong(Long::parseLong).toArray();
  }

  private void addViolation(Kind kind, String detail) {
    violations.add(new Violation(kind, detail));
  }
}
