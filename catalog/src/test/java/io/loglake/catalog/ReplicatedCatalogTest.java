package io.loglake.catalog;

import static io.loglake.catalog.TestCluster.waitUntil;
import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.assertFailsWith;
import static io.loglake.catalog.TestTables.createCheckpoint;
import static io.loglake.catalog.TestTables.createTable;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.state.TableState;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class ReplicatedCatalogTest {
  @TempDir Path directory;

  @Test
  void readsEveryCommitOfAnotherClient() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3).startAll()) {
      CatalogClient writer = cluster.startClient("writer");
      CatalogClient reader = cluster.startClient("reader");
      long tableId = createTable(writer, "events");
      readTable(reader, tableId);
      List<Long> notifiedIds = new CopyOnWriteArrayList<>();
      var listenerRelease = new CompletableFuture<Void>();
      reader.addChangeListener(
          change -> {
            listenerRelease.join();
            notifiedIds.add(change.snapshotId());
          });

      for (int offset = 0; offset < 50; offset++) {
        appendRows(writer, tableId, offset, offset + 1);
        assertThat(readTable(reader, tableId).getRowCount()).isEqualTo(offset + 1);
      }

      listenerRelease.complete(null);
      waitUntil(() -> notifiedIds.size() == 50);
      assertThat(notifiedIds).isEqualTo(LongStream.rangeClosed(2, 51).boxed().toList());
      assertThat(reader.listSnapshots())
          .hasSize(51)
          .last()
          .extracting(Catalog.SnapshotSummary::rowCount)
          .isEqualTo(50L);
    }
  }

  @Test
  void appliesRequestOnceWhenItsReplyIsLost() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3).startAll()) {
      CatalogClient client = cluster.startClient("writer");
      cluster.submitRepliesToLose.set(2);
      long tableId = createTable(client, "events");
      cluster.submitRepliesToLose.set(2);
      appendRows(client, tableId, 0, 1);
      cluster.submitRepliesToLose.set(2);

      assertThat(client.compareAndSetProperty("key", 0, "value")).isTrue();
      assertThat(readTable(client, tableId).getRowCount()).isEqualTo(1);
    }
  }

  @Test
  void sharesSnapshotBetweenConcurrentCheckpoints() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 1);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.settings.put("catalog.commit_interval", "1s");
      CatalogClient client = cluster.startAll().startClient("writer");
      long tableId = createTable(client, "events");

      List<Future<CommitResult>> results =
          IntStream.range(0, 40)
              .mapToObj(
                  partition ->
                      executor.submit(
                          () ->
                              client.commitCheckpoint(
                                  createCheckpoint(client, tableId, partition, 0, 5))))
              .toList();

      assertThat(results.stream().map(Futures::await).distinct())
          .hasSizeLessThan(10)
          .hasOnlyElementsOfType(CommitResult.Committed.class);
      assertThat(readTable(client, tableId).getRowCount()).isEqualTo(200);
    }
  }

  /** Ratis's own read index skips the quorum check while the commit index does not move. */
  @Test
  void refusesReadFromIsolatedLeader() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3).startAll()) {
      CatalogClient reader = cluster.startClient("reader", Map.of("catalog.request_timeout", "1s"));
      long tableId = createTable(cluster.startClient("admin"), "events");
      reader.awaitReady(Duration.ofSeconds(30));
      int leader = cluster.awaitLeader();
      cluster.cutLink("reader", (leader + 1) % 3);
      cluster.cutLink("reader", (leader + 2) % 3);
      cluster.isolateMember(leader);

      assertFailsWith(ErrorCode.UNAVAILABLE, reader::openLatestSnapshot);
      appendRows(cluster.startClient("writer"), tableId, 0, 1);
      cluster.healLinks();
      waitUntil(() -> cluster.getSnapshotId(leader) == 2);
      reader.awaitReady(Duration.ofSeconds(30));
      waitUntil(() -> reader.getState().getLatestSnapshot().snapshotId() == 2);
    }
  }

  @Test
  void replacesLeaderThatSendsButAcceptsNoCalls() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3).startAll()) {
      CatalogClient writer = cluster.startClient("writer");
      long tableId = createTable(writer, "events");
      int leader = cluster.awaitLeader();

      List.of("writer", "member0", "member1", "member2")
          .forEach(source -> cluster.cutLink(source, leader));

      appendRows(writer, tableId, 0, 1);
      cluster.healLinks();
      waitUntil(() -> cluster.getSnapshotId(leader) == 2);
    }
  }

  @Test
  void marksOnlySilentNodeDownAcrossLeaderChange() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3).startAll()) {
      CatalogClient observer = cluster.startClient("observer");
      CatalogClient silent = cluster.startClient("silent");
      observer.awaitReady(Duration.ofSeconds(30));
      silent.awaitReady(Duration.ofSeconds(30));
      observer.setNodeDraining("silent", true);
      assertThat(silent.tryAcquireLease("compaction", Duration.ofHours(1))).isTrue();
      assertThat(observer.tryAcquireLease("compaction", Duration.ofHours(1))).isFalse();
      Set<NodeInfo.State> observerStates = ConcurrentHashMap.newKeySet();
      observer.addMetadataListener(
          () -> observerStates.add(observer.getNodes().getFirst().state()));

      IntStream.range(0, 3).forEach(index -> cluster.cutLink("silent", index));
      cluster.stopMember(cluster.awaitLeader());

      waitUntil(() -> observer.getNodes().getLast().state() == NodeInfo.State.DOWN);
      assertThat(observer.tryAcquireLease("compaction", Duration.ofHours(1))).isTrue();
      cluster.healLinks();
      waitUntil(() -> observer.getNodes().getLast().state() == NodeInfo.State.DRAINING);
      assertFailsWith(ErrorCode.INVALID_PARAMETER_VALUE, () -> observer.removeNode("silent"));
      silent.close();
      waitUntil(() -> observer.getNodes().getLast().state() == NodeInfo.State.DOWN);
      observer.removeNode("silent");
      assertThat(observer.getNodes()).extracting(NodeInfo::nodeId).containsExactly("observer");
      assertThat(observerStates).containsExactly(NodeInfo.State.UP);
    }
  }

  @Test
  void reportsCutOffNodeAsNotReady() {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      CatalogClient client = cluster.startClient("query");
      waitUntil(client::isReady);

      cluster.cutLink("query", 0);

      waitUntil(() -> !client.isReady());
      cluster.healLinks();
      waitUntil(client::isReady);
    }
  }

  @Test
  void deletesReplacedFilesOnlyAfterOpenSnapshotCloses() throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 3)) {
      cluster.settings.putAll(
          Map.of(
              "catalog.snapshot_retention",
              "2s",
              "catalog.upload_timeout",
              "12s",
              "catalog.inline_file_limit",
              "4"));
      CatalogClient writer = cluster.startAll().startClient("writer");
      CatalogClient reader = cluster.startClient("reader");
      reader.awaitReady(Duration.ofSeconds(30));
      long tableId = createTable(writer, "events");
      appendRows(writer, tableId, 0, 4);
      waitUntil(() -> !((TableState) readTable(writer, tableId)).getManifests().isEmpty());
      List<DataFile> files = TestTables.listFiles(writer, tableId);
      Checkpoint orphan = createCheckpoint(writer, tableId, 1, 0, 1);
      DataFile compacted = TestTables.createFile(writer.allocateFilePath(tableId), 1, 4);
      Stream.of(files, orphan.dataFiles(), List.of(compacted))
          .flatMap(List::stream)
          .forEach(file -> cluster.objectStore.writeObject(file.path(), new byte[1]).join());
      Supplier<List<String>> storedPaths =
          () ->
              cluster.objectStore.listObjects("tables/").join().stream()
                  .map(ObjectStore.ObjectInfo::path)
                  .toList();
      CatalogSnapshot snapshot = reader.openLatestSnapshot();

      assertThat(writer.replaceFiles(tableId, Operation.COMPACT, files, List.of(compacted)))
          .isInstanceOf(CommitResult.Committed.class);

      waitUntil(() -> !storedPaths.get().contains(orphan.dataFiles().getFirst().path()));
      assertThat(writer.commitCheckpoint(orphan)).isInstanceOf(CommitResult.Conflict.class);
      assertThat(storedPaths.get()).containsAll(files.stream().map(DataFile::path).toList());
      writer.openSnapshot(snapshot.getSnapshotId()).close();
      snapshot.close();
      waitUntil(() -> storedPaths.get().equals(List.of(compacted.path())));
      assertFailsWith(
          ErrorCode.SNAPSHOT_EXPIRED, () -> reader.openSnapshot(snapshot.getSnapshotId()));
    }
  }

  @Test
  void servesClientThatIsCutOnlyFromLeader() {
    try (var cluster = new TestCluster(directory, 3).startAll()) {
      long tableId = createTable(cluster.startClient("reader"), "events");
      cluster.cutLink("writer", cluster.awaitLeader());

      CatalogClient writer = cluster.startClient("writer");
      waitUntil(writer::isReady);
      appendRows(writer, tableId, 0, 3);

      assertThat(readTable(writer, tableId).getRowCount()).isEqualTo(3);
    }
  }
}
