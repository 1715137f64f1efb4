package io.loglake.compaction;

import static io.loglake.compaction.CompactionHarness.DAY_MILLIS;
import static io.loglake.compaction.CompactionHarness.NOW_MILLIS;
import static io.loglake.compaction.CompactionHarness.TARGET_BYTES;
import static io.loglake.core.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange;
import io.loglake.format.DataFileWriter;
import io.loglake.format.DayPartitioner;
import io.loglake.format.EncodedFile;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DailyFilesTest {
  private static final long MIDNIGHT_MILLIS = NOW_MILLIS - DAY_MILLIS / 2;
  private final CompactionHarness harness = new CompactionHarness(Map.of());
  private final Random random = new Random(5);

  @AfterEach
  void verifyAndClose() {
    try (harness) {
      assertThat(harness.verifyTable().problems()).isEmpty();
    }
  }

  @Test
  void splitsUnorderedBackfillByDay() {
    appendFiles(20, 3000, () -> drawPastTime(180));

    assertThat(compactAndCountRewrites()).isLessThanOrEqualTo(4);

    assertThat(harness.listFiles()).hasSizeBetween(180, 720).allMatch(this::hasOneDay);
  }

  @Test
  void splitsClosedDaysIntoTwoBucketRangesForEachBlobNode() {
    for (int index = 0; index < 4; index++) {
      harness.catalog.updateNode(
          new NodeInfo(
              "blob-" + index, Set.of(Role.BLOB), "zone", "blob", 1, NodeInfo.State.UP, Map.of()));
    }
    appendFiles(4, 2000, () -> drawPastTime(4) + DAY_MILLIS);

    assertThat(compactAndCountRewrites()).isLessThanOrEqualTo(3);

    assertThat(harness.listFiles())
        .allMatch(this::hasOneDay)
        .allMatch(file -> file.level() == (file.times().maxMillis() < MIDNIGHT_MILLIS ? 3 : 2))
        .filteredOn(file -> file.level() == 3)
        .hasSize(3 * 8)
        .extracting(file -> BucketPaths.parseBuckets(file.path()).orElseThrow().getBucketCount())
        .containsOnly(Buckets.BUCKET_COUNT / 8);
  }

  @Test
  void keepsDailyFilesAfterLateRowsAndExpiresWithoutRewrites() {
    appendFiles(4, 2000, () -> drawPastTime(6));
    compactAndCountRewrites();
    List<DataFile> dailyFiles = harness.listFiles();
    for (int round = 0; round < 5; round++) {
      appendFiles(1, 10, () -> drawPastTime(6));
      compactAndCountRewrites();
    }
    assertThat(harness.listFiles()).containsAll(dailyFiles).hasSize(dailyFiles.size() + 6);

    harness.callCounts.clear();
    harness.catalog.setTableOptions("events", Map.of("retention", "3d"));
    harness.runUntilIdle();

    assertThat(harness.callCounts).isEmpty();
    assertThat(DayPartitioner.countDays(DayPartitioner.computeTimeRange(harness.listFiles())))
        .isEqualTo(3);
  }

  @Test
  void splitsLevel2FilesOfOlderVersions() {
    appendFiles(4, 3000, () -> drawPastTime(90));
    copyFilesToLevel2();

    assertThat(compactAndCountRewrites()).isLessThanOrEqualTo(3);

    assertThat(harness.listFiles()).allMatch(this::hasOneDay);
  }

  @Test
  void migratesWithinTheSpareSpace() {
    appendFiles(20, 1000, () -> drawPastTime(10));
    copyFilesToLevel2();
    deleteReplacedFiles();
    List<List<Object>> expectedRows = harness.readRows();
    harness.capacityBytes = harness.measureStoredBytes() * 3 / 2;

    for (int round = 0; round < 12; round++) {
      harness.runUntilIdle();
      // The footers of files as small as these make an output up to a third larger than its input.
      assertThat(harness.measureStoredBytes()).isLessThan(harness.capacityBytes * 6 / 5);
      deleteReplacedFiles();
    }

    assertThat(harness.listFiles()).allMatch(this::hasOneDay).allMatch(file -> file.level() == 3);
    assertThat(harness.readRows()).isEqualTo(expectedRows);
  }

  @Test
  void storesNoOutputOfAMigrationOnANearlyFullDisk() {
    appendFiles(20, 1000, () -> drawPastTime(10));
    copyFilesToLevel2();
    deleteReplacedFiles();
    List<String> inputPaths = harness.listFiles().stream().map(DataFile::path).toList();
    List<List<Object>> expectedRows = harness.readRows();
    harness.sparePathFilter =
        path -> BucketPaths.parseBuckets(path).isEmpty() && path.hashCode() % 2 == 0;

    for (int round = 0; round < 12; round++) {
      harness.runUntilIdle();
    }

    assertThat(harness.listFiles()).allMatch(file -> file.level() == 3);
    assertThat(await(harness.store.listObjects("")))
        .extracting(ObjectInfo::path)
        .filteredOn(path -> path.endsWith(".parquet") && !inputPaths.contains(path))
        .isNotEmpty()
        .allMatch(harness.sparePathFilter);
    assertThat(harness.readRows()).isEqualTo(expectedRows);
  }

  private void deleteReplacedFiles() {
    List<String> livePaths = harness.listFiles().stream().map(DataFile::path).toList();
    await(harness.store.listObjects("")).stream()
        .filter(object -> !livePaths.contains(object.path()))
        .forEach(object -> await(harness.store.deleteObject(object.path())));
  }

  private void copyFilesToLevel2() {
    for (DataFile file : harness.listFiles()) {
      EncodedFile output =
          DataFileWriter.writeFile(
              harness.getTable().getDefinition().schema(),
              2,
              harness.catalog.allocateFilePath(harness.tableId),
              List.of(harness.readFile(file)));
      await(harness.store.writeObject(output.file().path(), output.content()));
      harness.catalog.replaceFiles(
          harness.tableId, TableChange.Operation.COMPACT, List.of(file), List.of(output.file()));
    }
  }

  @Test
  void keepsTinyTableOfManyYearsInOneFile() {
    appendFiles(3, 10, () -> random.nextInt(5) == 0 ? null : drawPastTime(36_500));

    assertThat(compactAndCountRewrites()).isEqualTo(1);

    assertThat(harness.listFiles()).hasSize(1);
  }

  @Test
  void keepsTinyTableWithLateRowsInOneFile() {
    for (int dayCount = 1; dayCount <= 4; dayCount++) {
      harness.appendRows(3, MIDNIGHT_MILLIS - dayCount * DAY_MILLIS);
      compactAndCountRewrites();
    }

    assertThat(harness.listFiles()).hasSize(1);
  }

  @Test
  void boundsFileCountOfSparseRowsBySize() {
    appendFiles(5, 1000, () -> drawPastTime(36_500));
    long sizeBytes = harness.listFiles().stream().mapToLong(DataFile::sizeBytes).sum();

    assertThat(compactAndCountRewrites()).isLessThanOrEqualTo(4);

    assertThat((long) harness.listFiles().size())
        .isBetween(2L, 8 * sizeBytes / CompactionSettings.computeMinSplitBytes(TARGET_BYTES));
  }

  @Test
  void separatesNullTimesAndRowsAroundMidnightAndTheEpoch() {
    Long[] times = {
      null,
      -DAY_MILLIS - 1,
      -DAY_MILLIS,
      -1L,
      0L,
      MIDNIGHT_MILLIS - 1,
      MIDNIGHT_MILLIS,
      Long.MAX_VALUE
    };
    appendFiles(4, 2000, () -> times[random.nextInt(times.length)]);

    assertThat(compactAndCountRewrites()).isLessThanOrEqualTo(3);

    assertThat(harness.listFiles()).hasSize(7).allMatch(this::hasOneDay);
  }

  @Test
  void closesFilesEarlyWhenAHotKeyFillsManyDays() {
    for (int index = 0; index < 8; index++) {
      harness.appendRows(4000, () -> 42L, () -> drawPastTime(20));
    }

    compactAndCountRewrites();

    assertThat(harness.listFiles()).hasSizeBetween(20, 40).allMatch(this::hasOneDay);
  }

  @Test
  void writesNoDailyFilesForRetentionByHour() {
    harness.catalog.setTableOptions("events", Map.of("retention", "40h"));
    appendFiles(4, 2000, () -> drawPastTime(1));

    compactAndCountRewrites();

    assertThat(harness.listFiles()).allMatch(file -> file.level() < 3);
  }

  private boolean hasOneDay(DataFile file) {
    return Math.floorDiv(file.times().minMillis(), DAY_MILLIS)
        == Math.floorDiv(file.times().maxMillis(), DAY_MILLIS);
  }

  private long drawPastTime(int dayCount) {
    return MIDNIGHT_MILLIS - 1 - random.nextLong(dayCount * DAY_MILLIS);
  }

  private void appendFiles(int fileCount, int rowCount, Supplier<Long> times) {
    for (int index = 0; index < fileCount; index++) {
      harness.appendRows(rowCount, random::nextLong, times);
    }
  }

  /** Asserts that compaction terminates with the same rows, and returns the rewrites per row. */
  private double compactAndCountRewrites() {
    List<List<Object>> expected = harness.readRows();
    harness.runUntilIdle();
    long version = harness.getTable().getVersion();
    harness.runJobs(Duration.ofDays(1));
    assertThat(harness.getTable().getVersion()).isEqualTo(version);
    assertThat(harness.readRows()).isEqualTo(expected);
    return harness.meters.counter("loglake.compaction.rows.written").count() / expected.size();
  }
}
