package io.loglake.compaction;

import static io.loglake.compaction.CompactionHarness.DAY_MILLIS;
import static io.loglake.compaction.CompactionHarness.NOW_MILLIS;
import static io.loglake.compaction.CompactionHarness.TARGET_BYTES;
import static io.loglake.compaction.CompactionHarness.waitUntil;
import static io.loglake.core.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.BackgroundSlowdown;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CompactionTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private final CompactionHarness harness = new CompactionHarness(Map.of());
  private final Random random = new Random(2);

  @AfterEach
  void verifyAndClose() {
    try (harness) {
      if (!harness.catalog.openLatestSnapshot().getTables().isEmpty()) {
        assertThat(harness.verifyTable().problems()).isEmpty();
      }
    }
  }

  private void appendFiles(int fileCount, int rowCount) {
    for (int index = 0; index < fileCount; index++) {
      harness.appendRows(rowCount, NOW_MILLIS + 1000L * index);
    }
  }

  @Test
  void shufflesIntoDisjointTreeNodesOnAllWritersWithOneCommit() {
    appendFiles(10, 1500);
    List<List<Object>> expected = harness.readRows();
    harness.runJobs(MINUTE);
    assertThat(harness.readRows()).isEqualTo(expected);
    assertThat(harness.listFiles())
        .hasSizeGreaterThan(3)
        .allMatch(
            file ->
                file.level() == 1
                    && file.sizeBytes() > TARGET_BYTES / 3
                    && file.sizeBytes() <= 2 * TARGET_BYTES);
    assertThat(
            harness.listFiles().stream()
                .mapToInt(
                    file -> BucketPartitioner.findEnclosingNode(file.buckets()).getBucketCount())
                .sum())
        .isEqualTo(Buckets.BUCKET_COUNT);
    assertThat(harness.callCounts).hasSize(3);
    assertThat(harness.catalog.listSnapshots())
        .filteredOn(snapshot -> snapshot.operation() == TableChange.Operation.COMPACT)
        .hasSize(1);
  }

  @Test
  void drainsBacklogWithAtMostTwoRewritesOfEachRow() {
    appendFiles(80, 1500);
    List<List<Object>> expected = harness.readRows();
    harness.runUntilIdle();
    assertThat(harness.readRows()).isEqualTo(expected);
    assertThat(harness.meters.counter("loglake.compaction.rows.written").count())
        .isBetween(1.8 * expected.size(), 2.0 * expected.size());
    assertThat(harness.listFiles())
        .allMatch(file -> file.level() > 0 && file.sizeBytes() <= 2 * TARGET_BYTES)
        .filteredOn(harness.settings::isSmall)
        .hasSizeLessThan(2);
  }

  @Test
  void splitsHotKeyByTimeWithoutSmallNeighbors() {
    long[] time = {NOW_MILLIS};
    for (int index = 0; index < 8; index++) {
      harness.appendRows(
          2000, () -> random.nextInt(10) < 7 ? 42 : random.nextLong(), () -> time[0]++);
    }
    List<List<Object>> expected = harness.readRows();
    harness.runJobs(MINUTE);
    assertThat(harness.readRows()).isEqualTo(expected);
    List<DataFile> hotFiles =
        harness.listFiles().stream().filter(file -> file.buckets().getBucketCount() == 1).toList();
    assertThat(hotFiles)
        .hasSizeGreaterThan(1)
        .allMatch(
            file ->
                hotFiles.stream().filter(other -> other.times().overlaps(file.times())).count()
                    == 1);
    assertThat(harness.listFiles())
        .noneMatch(harness.settings::isSmall)
        .allMatch(file -> file.sizeBytes() <= 2 * TARGET_BYTES);
  }

  @Test
  void collectsLateAndFutureRowsInOneFile() {
    for (int index = 0; index < 8; index++) {
      harness.appendRows(
          2000,
          random::nextLong,
          () ->
              NOW_MILLIS
                  + (random.nextInt(500) == 0
                      ? random.nextLong(-3 * DAY_MILLIS, DAY_MILLIS)
                      : random.nextInt(60_000)));
    }
    List<List<Object>> expected = harness.readRows();
    harness.runJobs(MINUTE);
    assertThat(harness.readRows()).isEqualTo(expected);
    assertThat(harness.listFiles())
        .hasSizeGreaterThan(4)
        .filteredOn(file -> file.times().maxMillis() - file.times().minMillis() > 200_000)
        .singleElement()
        .matches(file -> file.rowCount() < 100);
  }

  @Test
  void leavesAtMostOneSmallFileOfTrickle() {
    for (int minute = 0; minute < 300; minute++) {
      harness.appendRows(20, NOW_MILLIS + minute * 60_000L);
      harness.appendRejectedRecord();
      harness.runJobs(MINUTE);
      assertThat(harness.listFiles()).hasSizeLessThan(25);
    }
    harness.runUntilIdle();
    assertThat(harness.listFiles()).filteredOn(harness.settings::isSmall).hasSizeLessThan(2);
    assertThat(harness.getTable().getRejectedFiles())
        .singleElement()
        .matches(file -> file.rowCount() == 300);
    assertThat(harness.verifyTable())
        .matches(report -> report.rowCount() == 6000 && report.skippedOffsetCount() == 0);
  }

  @Test
  void keepsRowsAndColumnAddedWhileMergeRuns() {
    appendFiles(4, 100);
    CompletableFuture<Void> gate = new CompletableFuture<>();
    harness.network = (_, call) -> gate.thenCompose(_ -> call.get());
    harness.startJobs(MINUTE);
    waitUntil(() -> !harness.callCounts.isEmpty());
    harness.catalog.addColumn(
        "events", new Catalog.ColumnDefinition("added", DataType.BIGINT, true));
    appendFiles(1, 1);
    List<List<Object>> expected = harness.readRows();
    gate.complete(null);
    harness.runUntilIdle();
    assertThat(harness.listFiles()).hasSize(1);
    assertThat(harness.readRows()).hasSize(401).isEqualTo(expected);
  }

  @Test
  void commitsOnceWhenTwoPlannersMergeSameFiles() {
    harness.addPlanner(harness.catalog.createClient("other"));
    appendFiles(6, 1500);
    List<List<Object>> expected = harness.readRows();
    CompletableFuture<Void> gate = new CompletableFuture<>();
    harness.network = (_, call) -> gate.thenCompose(_ -> call.get());
    harness.startJobs(MINUTE);
    gate.complete(null);
    harness.runJobs(Duration.ZERO);
    assertThat(
            harness
                .meters
                .counter("loglake.compaction.jobs", "operation", "COMPACT", "outcome", "failed")
                .count())
        .isEqualTo(1);
    assertThat(harness.readRows()).isEqualTo(expected);
  }

  @Test
  void retriesTasksOnOtherWritersAfterLostResponses() {
    appendFiles(8, 1500);
    List<List<Object>> expected = harness.readRows();
    harness.network =
        (address, call) ->
            address.equals("127.0.0.11")
                ? call.get()
                    .thenCompose(
                        _ ->
                            CompletableFuture.failedFuture(
                                new LogLakeException(ErrorCode.UNAVAILABLE, "lost")))
                : call.get();
    harness.runJobs(MINUTE);
    assertThat(harness.callCounts).containsKey("127.0.0.11");
    assertThat(harness.listFiles()).allMatch(file -> file.level() == 1);
    assertThat(harness.readRows()).isEqualTo(expected);
  }

  @Test
  void keepsOutputsOfCommitWithUnknownOutcome() {
    harness.stopPlanners();
    harness.addPlanner(
        (Catalog)
            Proxy.newProxyInstance(
                Catalog.class.getClassLoader(),
                new Class<?>[] {Catalog.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(harness.catalog, arguments);
                  if (method.getName().equals("replaceFiles")) {
                    throw new LogLakeException(ErrorCode.UNAVAILABLE, "The response was lost");
                  }
                  return result;
                }));
    appendFiles(8, 1500);
    List<List<Object>> expected = harness.readRows();
    harness.runUntilIdle();
    assertThat(harness.listFiles()).allMatch(file -> file.level() > 0);
    assertThat(harness.readRows()).isEqualTo(expected);
  }

  @Test
  void mergesOtherFilesWhileManyAreUnreachable() {
    appendFiles(30, 20);
    Map<String, byte[]> contentByPath = new HashMap<>();
    for (DataFile file : harness.listFiles().subList(0, 25)) {
      contentByPath.put(file.path(), await(harness.store.readObject(file.path())));
      await(harness.store.deleteObject(file.path()));
    }
    harness.runJobs(MINUTE);
    harness.runJobs(Duration.ofSeconds(5));
    contentByPath.forEach((path, content) -> await(harness.store.writeObject(path, content)));

    assertThat(harness.listFiles())
        .filteredOn(file -> file.level() == 0)
        .extracting(DataFile::path)
        .containsExactlyInAnyOrderElementsOf(contentByPath.keySet());
  }

  @Test
  void mergesOtherFilesWhileManyAreCorrupted() {
    appendFiles(30, 100);
    List<byte[]> contents =
        harness.listFiles().stream()
            .limit(25)
            .map(file -> await(harness.store.readObject(file.path())))
            .toList();
    contents.forEach(content -> content[100] ^= 1);
    harness.runJobs(MINUTE);
    for (int round = 0; round < 25; round++) {
      harness.runJobs(Duration.ofSeconds(5));
    }
    contents.forEach(content -> content[100] ^= 1);
    assertThat(harness.listFiles()).filteredOn(file -> file.level() == 0).hasSize(25);
  }

  @Test
  void mergesLargeRejectedRecordsInSmallGroups() {
    for (int index = 0; index < 6; index++) {
      harness.commitRows(
          TableSchema.REJECTED_RECORDS, 1, () -> List.of("too large", new byte[2 << 20]));
    }
    AtomicInteger maxInputCount = new AtomicInteger();
    harness.requestListener =
        task -> maxInputCount.accumulateAndGet(task.inputs().size(), Math::max);
    harness.runUntilIdle();
    assertThat(maxInputCount).hasValue(2);
    assertThat(harness.getTable().getRejectedFiles()).hasSize(1);
  }

  @Test
  void passesTheLeaseOnWhileJobsCannotReachTheStore() {
    PlannerLease lease =
        new PlannerLease(harness.catalog.createClient("writer-0"), "writer-0", () -> 0);
    PlannerLease otherLease =
        new PlannerLease(harness.catalog.createClient("writer-1"), "writer-1", () -> 0);
    assertThat(lease.renewLease()).isTrue();
    String path = harness.appendRows(10, NOW_MILLIS).path();
    byte[] content = await(harness.store.readObject(path));
    await(harness.store.deleteObject(path));

    harness.runJobs(MINUTE);
    lease.checkProgress(false, harness.getPlanner().getOutageDuration());
    assertThat(otherLease.renewLease()).isFalse();
    harness.runJobs(MINUTE);
    lease.checkProgress(false, harness.getPlanner().getOutageDuration());
    await(harness.store.writeObject(path, content));

    assertThat(lease.renewLease()).isFalse();
    assertThat(otherLease.renewLease()).isTrue();
  }

  @Test
  void passesTheLeaseOnWithBackoffWhileOnlySomeFilesAreUnreachable() {
    AtomicLong leaseMillis = new AtomicLong();
    PlannerLease lease =
        new PlannerLease(harness.catalog.createClient("writer-0"), "writer-0", leaseMillis::get);
    String path = harness.appendRows(10, NOW_MILLIS).path();
    byte[] content = await(harness.store.readObject(path));
    await(harness.store.deleteObject(path));
    List<Integer> releaseRounds = new ArrayList<>();

    for (int round = 0; round < 12; round++) {
      if (round == 5) {
        await(harness.store.writeObject(path, content));
      }
      leaseMillis.addAndGet(MINUTE.toMillis());
      assertThat(lease.renewLease()).isTrue();
      DataFile reachableFile = harness.appendRows(10, NOW_MILLIS);
      harness.runJobs(MINUTE);
      harness.runJobs(Duration.ofSeconds(5));
      assertThat(harness.listFiles())
          .extracting(DataFile::path)
          .doesNotContain(reachableFile.path());
      harness.getPlanner().reportProgress(lease);
      if (!lease.isHeld()) {
        releaseRounds.add(round);
      }
    }

    assertThat(releaseRounds).containsExactly(1, 2);
  }

  @Test
  void runsTwoTasksOfAFinalMergeAtATimeWhileScansAreSlow() {
    appendFiles(8, 3000);
    List<DataFile> inputs = harness.listFiles();
    List<DataFile> outputs = new ArrayList<>();
    for (DataFile file : inputs) {
      EncodedFile output =
          DataFileWriter.writeFile(
              harness.getTable().getDefinition().schema(),
              1,
              harness.catalog.allocateFilePath(harness.tableId),
              List.of(harness.readFile(file)));
      await(harness.store.writeObject(output.file().path(), output.content()));
      outputs.add(output.file());
    }
    harness.catalog.replaceFiles(harness.tableId, TableChange.Operation.COMPACT, inputs, outputs);
    harness.catalog.updateNode(
        new NodeInfo("query", Set.of(Role.QUERY), "", "query", 1, NodeInfo.State.UP, Map.of()));
    harness.catalog.compareAndSetProperty(BackgroundSlowdown.PROPERTY, 0, "8");
    AtomicInteger runningCount = new AtomicInteger();
    AtomicInteger maxRunningCount = new AtomicInteger();
    harness.network =
        (_, call) -> {
          maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
          return call.get().whenComplete((_, _) -> runningCount.decrementAndGet());
        };

    harness.runJobs(MINUTE);

    assertThat(harness.listFiles())
        .hasSizeGreaterThan(3)
        .allMatch(
            file ->
                file.level() == 2
                    && BucketPaths.parseBuckets(file.path())
                        .orElseThrow()
                        .overlaps(file.buckets()));
    assertThat(maxRunningCount.get()).isBetween(1, 2);
  }

  @Test
  void copiesASingleFileToLevel2UnlessAPageIsCorrupted() {
    appendFiles(1, 1000);
    TableSchema schema = harness.getTable().getDefinition().schema();
    List<DataFile> inputs = harness.listFiles();
    List<List<Object>> expected = harness.readRows();
    Supplier<String> pathAllocator = () -> harness.catalog.allocateFilePath(harness.tableId);
    EncodedFile source =
        DataFileWriter.writeFile(
            schema, 1, pathAllocator.get(), List.of(harness.readFile(inputs.getFirst())));
    await(harness.store.writeObject(source.file().path(), source.content()));
    MergeTask task =
        new MergeTask(
            harness.tableId,
            schema,
            List.of(source.file()),
            List.of(BucketRange.ALL),
            2,
            source.file().sizeBytes(),
            Long.MIN_VALUE,
            TimeRange.ALL,
            List.of(),
            false,
            false,
            false,
            null);
    MergeRunner runner =
        new MergeRunner(task, harness.store, harness.store, pathAllocator, () -> false);
    byte[] content = await(harness.store.readObject(source.file().path()));

    content[100] ^= 1;
    assertThatThrownBy(runner::runTask)
        .hasMessageContainingAll(source.file().path(), "CRC mismatch");
    content[100] ^= 1;
    harness.catalog.replaceFiles(
        harness.tableId, TableChange.Operation.COMPACT, inputs, runner.runTask().storedFiles());

    assertThat(harness.listFiles()).extracting(DataFile::level).containsExactly(2);
    assertThat(harness.readRows()).isEqualTo(expected);
  }

  @Test
  void mergesOtherFilesWhileOneIsCorrupted() {
    appendFiles(5, 100);
    String path = harness.listFiles().getFirst().path();
    byte[] content = await(harness.store.readObject(path));
    content[100] ^= 1;
    harness.runJobs(MINUTE);
    harness.runJobs(Duration.ofSeconds(5));
    assertThat(harness.listFiles())
        .hasSize(2)
        .filteredOn(file -> file.level() == 0)
        .extracting(DataFile::path)
        .containsExactly(path);
    assertThat(harness.verifyTable().problems())
        .singleElement()
        .asString()
        .contains("File is unreadable", path, "CRC mismatch");
    content[100] ^= 1;
    harness.runUntilIdle();
    assertThat(harness.listFiles()).hasSize(1);
  }

  @Test
  void publishesDebtOnlyWhileBacklogExceedsTolerance() {
    CompletableFuture<Void> gate = new CompletableFuture<>();
    harness.network = (_, call) -> gate.thenCompose(_ -> call.get());
    appendFiles(70, 2000);
    harness.startJobs(Duration.ZERO);
    assertThat(
            Double.parseDouble(
                harness
                    .catalog
                    .getProperties("compaction/debt/")
                    .get("compaction/debt/" + harness.tableId)
                    .value()))
        .isGreaterThan(1);
    gate.complete(null);
    harness.runJobs(MINUTE);
    assertThat(harness.catalog.getProperties("compaction/debt/")).isEmpty();
  }

  @Test
  void cancelsJobsOfDroppedTable() {
    appendFiles(2, 10);
    CompletableFuture<byte[]> call = new CompletableFuture<>();
    harness.network = (_, _) -> call;
    harness.startJobs(MINUTE);
    waitUntil(() -> !harness.callCounts.isEmpty());
    harness.catalog.dropTable("events");
    harness.runJobs(Duration.ZERO);
    waitUntil(call::isDone);
    assertThat(call).isCancelled();
  }
}
