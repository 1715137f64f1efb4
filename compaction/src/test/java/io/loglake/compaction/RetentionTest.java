package io.loglake.compaction;

import static io.loglake.compaction.CompactionHarness.DAY_MILLIS;
import static io.loglake.compaction.CompactionHarness.NOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.Vectors;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetentionTest {
  /** The harness's clock is at noon, so a retention of three days keeps three and a half. */
  private static final long EXPIRY_MILLIS = NOW_MILLIS - 3 * DAY_MILLIS - DAY_MILLIS / 2;

  @Test
  void dropsExactlyTheExpiredDaysInOneCommitAndKeepsNullTimes() {
    try (CompactionHarness harness = new CompactionHarness(Map.of())) {
      Random random = new Random(3);
      for (int index = 0; index < 20; index++) {
        harness.appendRows(
            1000,
            random::nextLong,
            () -> random.nextInt(50) == 0 ? null : NOW_MILLIS - random.nextLong(6 * DAY_MILLIS));
      }
      harness.runUntilIdle();
      harness.appendRows(5, random::nextLong, () -> EXPIRY_MILLIS - 1);
      harness.appendRows(5, random::nextLong, () -> EXPIRY_MILLIS);
      List<List<Object>> expected =
          harness.readRows().stream()
              .filter(row -> row.get(1) == null || (Long) row.get(1) >= EXPIRY_MILLIS)
              .toList();
      harness.catalog.setTableOptions("events", Map.of("retention", "3d"));
      harness.runJobs(Duration.ofSeconds(1));
      assertThat(harness.readRows()).hasSizeBetween(10_000, 14_000).isEqualTo(expected);
      assertThat(harness.catalog.listSnapshots())
          .filteredOn(snapshot -> snapshot.operation() == TableChange.Operation.RETENTION)
          .hasSize(1);
      harness.runUntilIdle();
      long version = harness.getTable().getVersion();
      harness.runUntilIdle();
      assertThat(harness.getTable().getVersion()).isEqualTo(version);
      assertThat(harness.readRows()).isEqualTo(expected);
      assertThat(harness.verifyTable().problems()).isEmpty();
    }
  }

  @Test
  void dropsAWholeDayWhileADeleteHasReservedOneOfItsFiles() {
    try (CompactionHarness harness = new CompactionHarness(Map.of())) {
      DataFile reserved = harness.appendRows(100, NOW_MILLIS - 10 * DAY_MILLIS);
      harness.appendRows(100, NOW_MILLIS - 10 * DAY_MILLIS);
      harness
          .getPlanner()
          .getReservations()
          .handleRequest(Json.encode(new FileReservations.Request("1", List.of(reserved.path()))));
      harness.catalog.setTableOptions("events", Map.of("retention", "3d"));

      harness.runJobs(Duration.ZERO);

      assertThat(harness.listFiles()).isEmpty();
    }
  }

  @Test
  void dropsAWholeDayWhileAMergeHoldsSomeOfItsLevel0Files() {
    try (CompactionHarness harness = new CompactionHarness(Map.of())) {
      harness.appendRows(100, NOW_MILLIS - 10 * DAY_MILLIS);
      harness.appendRows(100, NOW_MILLIS - 10 * DAY_MILLIS);
      CompletableFuture<Void> gate = new CompletableFuture<>();
      harness.network = (_, call) -> gate.thenCompose(_ -> call.get());
      harness.startJobs(Duration.ZERO);
      harness.startJobs(Duration.ofMinutes(10));
      CompactionHarness.waitUntil(() -> !harness.callCounts.isEmpty());
      harness.appendRows(100, NOW_MILLIS - 10 * DAY_MILLIS);
      harness.catalog.setTableOptions("events", Map.of("retention", "3d"));

      harness.startJobs(Duration.ofSeconds(1));
      gate.complete(null);
      harness.runUntilIdle();

      assertThat(harness.listFiles()).isEmpty();
      assertThat(harness.catalog.listSnapshots())
          .filteredOn(snapshot -> snapshot.operation() == TableChange.Operation.RETENTION)
          .hasSize(1);
    }
  }

  @Test
  void dropsADayAsSoonAsItsLevel0MergeEndsWhileLateRowsKeepArriving() {
    try (CompactionHarness harness = new CompactionHarness(Map.of())) {
      harness.appendRows(100, NOW_MILLIS - 10 * DAY_MILLIS);
      CompletableFuture<Void> gate = new CompletableFuture<>();
      harness.network = (_, call) -> gate.thenCompose(_ -> call.get());
      harness.startJobs(Duration.ofMinutes(10));
      CompactionHarness.waitUntil(() -> !harness.callCounts.isEmpty());
      harness.catalog.setTableOptions("events", Map.of("retention", "3d"));
      for (int index = 0; index < 5; index++) {
        harness.appendRows(100, NOW_MILLIS - 10 * DAY_MILLIS);
        harness.startJobs(Duration.ofMinutes(10));
      }
      assertThat(harness.readRows()).hasSize(600);

      gate.complete(null);
      harness.runJobs(Duration.ZERO);

      assertThat(harness.listFiles()).isEmpty();
      assertThat(harness.catalog.listSnapshots())
          .extracting(Catalog.SnapshotSummary::operation)
          .containsOnlyOnce(TableChange.Operation.COMPACT, TableChange.Operation.RETENTION);
    }
  }

  @Test
  void leavesNoTextOfExpiredRowsInDictionaries() {
    try (CompactionHarness harness = new CompactionHarness(Map.of())) {
      harness.catalog.addColumn("events", new Catalog.ColumnDefinition("tags", DataType.MAP, true));
      TableSchema schema = harness.getTable().getDefinition().schema();
      Random random = new Random(3);
      for (int index = 0; index < 20; index++) {
        harness.commitRows(
            schema,
            2000,
            () -> {
              boolean isLate = random.nextInt(200) == 0;
              String text = (isLate ? "late-" : "kept-") + random.nextInt(3);
              return List.of(
                  random.nextLong(),
                  NOW_MILLIS - (isLate ? 10 * DAY_MILLIS : random.nextInt(1000)),
                  text,
                  Map.of(text, text));
            });
      }
      harness.runUntilIdle();
      harness.catalog.setTableOptions("events", Map.of("retention", "3d"));
      harness.runJobs(Duration.ofMinutes(1));

      Set<Object> entries = new HashSet<>();
      for (DataFile file : harness.listFiles()) {
        Batch batch = harness.readFile(file);
        MapVector tags = (MapVector) batch.getColumn(3);
        for (ColumnVector column : List.of(batch.getColumn(2), tags.keys(), tags.values())) {
          BytesVector dictionary = ((DictionaryVector) column).dictionary();
          Vectors.toRows(
                  List.of(DataType.VARCHAR), new Batch(List.of(dictionary), dictionary.size()))
              .forEach(entries::addAll);
        }
      }
      assertThat(entries).containsExactlyInAnyOrder("kept-0", "kept-1", "kept-2");
    }
  }

  @Test
  void dropsExpiredFilesWhileRewritesFail() {
    try (CompactionHarness harness = new CompactionHarness(Map.of())) {
      harness.appendRows(100, NOW_MILLIS - 10 * DAY_MILLIS);
      DataFile partlyExpired = harness.appendRows(100, EXPIRY_MILLIS - 500);
      harness.network =
          (_, _) ->
              CompletableFuture.failedFuture(new LogLakeException(ErrorCode.DISK_FULL, "full"));
      harness.runJobs(Duration.ofMinutes(1));
      harness.catalog.setTableOptions("events", Map.of("retention", "3d"));
      harness.runJobs(Duration.ofMinutes(1));
      assertThat(harness.listFiles()).containsExactly(partlyExpired);

      harness.network = (_, call) -> call.get();
      harness.runJobs(Duration.ofMinutes(1));
      assertThat(harness.readRows())
          .isNotEmpty()
          .allMatch(row -> (Long) row.get(1) >= EXPIRY_MILLIS);
    }
  }

  @Test
  void keepsNewRecordsThatABrokerStampedWithASlowClock() {
    try (CompactionHarness harness = new CompactionHarness(Map.of("retention", "3d"))) {
      harness.arrivalMillis = NOW_MILLIS - 30 * DAY_MILLIS;
      harness.appendRejectedRecord();
      harness.runJobs(Duration.ofMinutes(1));
      assertThat(harness.getTable().getRejectedFiles()).hasSize(1);

      harness.arrivalMillis = harness.wallMillis.addAndGet(2 * DAY_MILLIS);
      harness.appendRejectedRecord();
      harness.runUntilIdle();
      assertThat(harness.getTable().getRejectedFiles())
          .extracting(DataFile::rowCount)
          .containsExactly(2L);

      harness.wallMillis.addAndGet(2 * DAY_MILLIS);
      harness.runUntilIdle();
      assertThat(harness.getTable().getRejectedFiles())
          .extracting(file -> file.times().minMillis())
          .containsExactly(harness.arrivalMillis);
    }
  }

  @Test
  void dropsExpiredFilesWithoutReadingThem() {
    try (CompactionHarness harness = new CompactionHarness(Map.of("retention", "3d"))) {
      harness.appendRows(100, NOW_MILLIS - 10 * DAY_MILLIS);
      DataFile kept = harness.appendRows(100, NOW_MILLIS);
      harness.runJobs(Duration.ofSeconds(1));
      assertThat(harness.listFiles()).containsExactly(kept);
      assertThat(harness.callCounts).isEmpty();
    }
  }

  @Test
  void keepsRowsWhenRetentionIsExtendedDuringCommit() {
    try (CompactionHarness harness = new CompactionHarness(Map.of("retention", "3d"))) {
      harness.stopPlanners();
      AtomicLong commitCount = new AtomicLong();
      harness.addPlanner(
          Reflection.newProxy(
              Catalog.class,
              (_, method, arguments) -> {
                if (method.getName().equals("replaceFiles")
                    && arguments[1] == TableChange.Operation.RETENTION) {
                  commitCount.incrementAndGet();
                  harness.catalog.setTableOptions("events", Map.of("retention", "30d"));
                }
                return method.invoke(harness.catalog, arguments);
              }));
      harness.appendRows(100, EXPIRY_MILLIS - 500);
      harness.runUntilIdle();
      assertThat(commitCount).hasValue(1);
      assertThat(harness.readRows()).hasSize(100);
    }
  }

  @Test
  void keepsRowsWhenRetentionIsExtendedDuringJob() {
    try (CompactionHarness harness = new CompactionHarness(Map.of("retention", "3d"))) {
      harness.appendRows(100, EXPIRY_MILLIS - 500);
      CompletableFuture<Void> gate = new CompletableFuture<>();
      harness.network = (_, call) -> gate.thenCompose(_ -> call.get());
      harness.startJobs(Duration.ZERO);
      CompactionHarness.waitUntil(() -> !harness.callCounts.isEmpty());
      harness.catalog.setTableOptions("events", Map.of("retention", "30d"));
      gate.complete(null);
      harness.runUntilIdle();
      assertThat(harness.readRows()).hasSize(100);
    }
  }

  @Test
  void followsForwardClockJumpAtTwiceRealSpeed() {
    AtomicLong offsetMillis = new AtomicLong(NOW_MILLIS);
    AtomicLong elapsedMillis = new AtomicLong();
    RetentionClock clock =
        new RetentionClock(() -> offsetMillis.get() + elapsedMillis.get(), elapsedMillis::get);
    elapsedMillis.set(1000);
    assertThat(clock.readMillis()).isEqualTo(NOW_MILLIS + 1000);
    offsetMillis.addAndGet(365 * DAY_MILLIS);
    elapsedMillis.set(2000);
    assertThat(clock.readMillis()).isEqualTo(NOW_MILLIS + 3000);
    offsetMillis.set(0);
    assertThat(clock.readMillis()).isEqualTo(2000);
    offsetMillis.set(NOW_MILLIS);
    assertThat(clock.readMillis()).isEqualTo(NOW_MILLIS + 2000);
  }

  @Test
  void choosesPartitionLengthFromRetention() {
    long nowMillis = Instant.parse("2027-01-20T12:34:56Z").toEpochMilli();
    assertThat(
            Stream.of(Duration.ofDays(2), Duration.ofDays(1), Duration.ofHours(1))
                .map(
                    retention ->
                        Instant.ofEpochMilli(
                                RetentionPolicy.computeExpiryMillis(retention, nowMillis))
                            .toString()))
        .containsExactly("2027-01-18T00:00:00Z", "2027-01-19T12:00:00Z", "2027-01-20T11:34:00Z");
  }
}
