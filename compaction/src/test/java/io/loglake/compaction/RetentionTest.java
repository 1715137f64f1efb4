package io.loglake.compaction;

import static io.loglake.compaction.CompactionHarness.DAY_MILLIS;
import static io.loglake.compaction.CompactionHarness.NOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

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
