package io.loglake.catalog.backup;

import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.createTable;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.RestoreOptions;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.TestTables;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.state.CatalogStateMachine;
import io.loglake.catalog.state.Claim;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.Column;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.type.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore brings back everything that was acknowledged, and nothing else. */
@Execution(ExecutionMode.CONCURRENT)
class CatalogRestorerTest {
  @TempDir Path directory;

  @Test
  void keepsEveryAcknowledgedDefinition() throws IOException {
    try (var cluster = startCluster()) {
      CatalogClient client = cluster.startClient("client");
      createTable(client, "dropped");
      client.changeDefinitions(batch -> batch.setProperty("user/removed", "admin"));
      long tableId = createTable(client, "events");
      client.dropTable("dropped");
      TableDefinition expected = addColumn(client, tableId, "extra").getDefinition();
      client.changeDefinitions(batch -> batch.setProperty("user/removed", null));

      emptyCatalog(cluster);
      client.restoreBackup(null);

      try (CatalogSnapshot snapshot = client.openLatestSnapshot()) {
        assertThat(snapshot.getTables())
            .extracting(TableSnapshot::getDefinition)
            .containsExactly(expected);
      }
      assertThat(client.getProperties("user/")).isEmpty();
    }
  }

  @Test
  void keepsTheFinalPositionsOfADroppedTable() throws IOException {
    try (var cluster = startCluster()) {
      CatalogClient client = cluster.startClient("client");
      long tableId = createTable(client, "events");
      var expected = Map.of(0, new SourcePosition(TestTables.TOPIC_ID, 7, 0));
      client.resetSourcePositions(tableId, Map.of(), expected);
      client.dropTable("events");

      emptyCatalog(cluster);
      client.restoreBackup(null);

      CatalogClient laterClient = cluster.startClient("later");
      laterClient.synchronizeReplica();
      assertThat(laterClient.getFinalPositions(tableId, "events", TestTables.TOPIC_ID))
          .isEqualTo(expected);
      assertThat(laterClient.getFinalPositions(tableId + 1, "events", TestTables.TOPIC_ID))
          .isEmpty();
    }
  }

  @Test
  void keepsUsersOfCatalogWithoutTables() throws IOException {
    try (var cluster = startCluster()) {
      CatalogClient client = cluster.startClient("client");
      client.changeDefinitions(batch -> batch.setProperty("user/ada", "verifier"));

      emptyCatalog(cluster);
      client.restoreBackup(null);

      assertThat(client.getProperties("user/")).containsOnlyKeys("user/ada");
    }
  }

  @Test
  void reusesNoIdWhenOldBackupIsRestoredTwice() throws IOException {
    try (var cluster = startCluster()) {
      CatalogClient client = cluster.startClient("client");
      long tableId = createTable(client, "events");
      client.synchronizeReplica();
      String path = client.getState().getHeader().backupPath();
      byte[] backup = cluster.objectStore.readObject(path).join();
      List<TableSnapshot> versions = new ArrayList<>(List.of(addColumn(client, tableId, "lost")));

      for (int index = 0; index < 2; index++) {
        emptyCatalog(cluster);
        cluster.objectStore.writeObject(path, backup).join();
        client.restoreBackup(path);
        assertThat(readTable(client, tableId).getVersion())
            .isGreaterThan(versions.getLast().getVersion());
        versions.add(addColumn(client, tableId, "added" + index));
      }

      assertThat(versions)
          .extracting(table -> table.getDefinition().schema().columns().get(3))
          .extracting(Column::fieldId)
          .doesNotHaveDuplicates();
      assertThat(versions)
          .extracting(table -> Checkpoint.computeParsingFingerprint(table.getDefinition()))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void restoresNewestBackupAfterRefusingADeletedOne() throws IOException {
    try (var cluster = startCluster()) {
      CatalogClient client = cluster.startClient("client");
      createTable(client, "first");
      String path = findNewestBackup(cluster, client);
      createTable(client, "second");
      long tableId = createTable(client, "third");
      TestCluster.waitUntil(() -> cluster.objectStore.listObjects(path).join().isEmpty());
      emptyCatalog(cluster);

      assertThatThrownBy(() -> client.restoreBackup(path)).hasMessageContaining(path);

      client.restoreBackup(null);
      assertThat(readTable(client, tableId).getDefinition().name()).isEqualTo("third");
    }
  }

  @Test
  void refusesBackupWithADeletedFileThatIsStillListed() throws IOException {
    ObjectStore store =
        new ForwardingObjectStore(new MemoryObjectStore()) {
          @Override
          public CompletableFuture<Set<String>> findDeletedObjects(Set<String> paths) {
            return CompletableFuture.completedFuture(paths);
          }
        };
    try (var cluster = startCluster(store)) {
      CatalogClient client = cluster.startClient("client");
      long tableId = createTable(client, "events");
      appendRows(client, tableId, 0, 1);
      String path = TestTables.listFiles(client, tableId).getFirst().path();
      store.writeObject(path, new byte[1]).join();
      // DDL returns once a backup holds it, and with it the file.
      addColumn(client, tableId, "extra");
      emptyCatalog(cluster);

      assertThatThrownBy(() -> client.restoreBackup(null))
          .hasMessageContainingAll("missing object", path);
    }
  }

  @Test
  void sharesNothingWithCatalogThatItReplaces() throws IOException {
    try (var cluster = startCluster()) {
      long tableId = createTableFromClosedClient(cluster);
      emptyCatalog(cluster);
      CatalogClient client = cluster.startClient("client");
      assertThat(createTable(client, "scratch")).isNotEqualTo(tableId);
      client.dropTable("scratch");
      var lateRequest =
          new CatalogStateMachine.Request(
              "late", new Command.SetProperty("late", 0, ""), client.getState().getIncarnation());

      cluster.startClient("tool").restoreBackup(null);

      assertThat(readTable(client, tableId).getDefinition().name()).isEqualTo("events");
      assertThat(client.submitRequest(lateRequest).message()).contains("replaced or restored");
      emptyCatalog(cluster);
      client.restoreBackup(null);
      appendRows(client, tableId, 0, 1);
    }
  }

  @Test
  void ignoresLeftoverBackupsOfReplacedCatalogUnlessTheyHaveNewTables() throws IOException {
    ObjectStore store =
        new ForwardingObjectStore(new MemoryObjectStore()) {
          @Override
          public CompletableFuture<Void> deleteObject(String path) {
            return path.endsWith(".backup") ? CompletableFuture.allOf() : super.deleteObject(path);
          }
        };
    try (var cluster = startCluster(store)) {
      long tableId = createTableFromClosedClient(cluster);
      emptyCatalog(cluster);
      CatalogClient client = cluster.startClient("client");
      createTable(client, "scratch");
      byte[] backupWithTable = store.readObject(findNewestBackup(cluster, client)).join();
      client.dropTable("scratch");
      byte[] emptyBackup = store.readObject(findNewestBackup(cluster, client)).join();
      String prefix = ObjectPaths.BACKUP_PREFIX + client.getState().getHeader().storageId();

      client.restoreBackup(null);
      assertThat(client.listPathsOfOtherCatalogs()).isEmpty();

      // The replaced leader finishes a backup after the restore.
      store.writeObject(prefix + "/00000000000000100000-a.backup", emptyBackup).join();
      emptyCatalog(cluster);
      client.restoreBackup(null);
      assertThat(readTable(client, tableId).getDefinition().name()).isEqualTo("events");

      String laterPath = prefix + "/00000000000000100001-a.backup";
      store.writeObject(laterPath, backupWithTable).join();
      assertThat(client.listPathsOfOtherCatalogs()).containsExactly(laterPath);
    }
  }

  @Test
  void restoresOnlyNamedBackupWhileItsBlobNodesAreMissing() throws IOException {
    ObjectStore store =
        new ForwardingObjectStore(new MemoryObjectStore()) {
          @Override
          public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(
              String prefix, Map<String, String> expectedDiskIdsByNodeId) {
            return CompletableFuture.failedFuture(
                new LogLakeException(
                    ErrorCode.UNAVAILABLE, "nodeIds=" + expectedDiskIdsByNodeId.keySet()));
          }
        };
    try (var cluster = startCluster(store)) {
      CatalogClient client = cluster.startClient("client");
      registerNode(client, "blob-1", Role.BLOB, Map.of(NodeInfo.BLOB_DISK_ID, "disk"));
      long tableId = createTable(client, "events");
      String storageId = client.getState().getHeader().storageId();
      emptyCatalog(cluster);
      String path = new CatalogBackups(store).findNewestBackup(storageId).orElseThrow();

      assertThatThrownBy(() -> client.restoreBackup(null))
          .hasMessageContainingAll("nodeIds=[blob-1]", "--backup " + path);

      client.restoreBackup(path);
      assertThat(readTable(client, tableId).getDefinition().name()).isEqualTo("events");
    }
  }

  @Test
  void restoresBackupWithoutBlobDiskIdsOnlyIfItIsNamed() throws IOException {
    try (var cluster = startCluster()) {
      CatalogClient client = cluster.startClient("client");
      registerNode(client, "blob-1", Role.BLOB, Map.of());
      long tableId = createTable(client, "events");
      String storageId = client.getState().getHeader().storageId();
      Instant commitTime =
          Instant.ofEpochMilli(client.getState().getLatestSnapshot().commit().committedAtMillis());
      emptyCatalog(cluster);
      String path =
          new CatalogBackups(cluster.objectStore).findNewestBackup(storageId).orElseThrow();

      assertThatThrownBy(() -> client.restoreBackup(null))
          .hasMessageContainingAll(
              "--backup " + path, "lastCommitTime=" + commitTime, "blobNodeIds=[blob-1]");

      client.restoreBackup(path);
      assertThat(readTable(client, tableId).getDefinition().name()).isEqualTo("events");
    }
  }

  @ParameterizedTest(name = "isClone={0}")
  @ValueSource(booleans = {false, true})
  void restoresKafkaNodesUnlessCloning(boolean isClone) throws IOException {
    try (var cluster = startCluster()) {
      CatalogClient client = cluster.startClient("client");
      registerNode(client, "kafka-1", Role.KAFKA, Map.of());
      client.compareAndSetProperty("ingest/kafka", 0, "original");
      client.compareAndSetProperty("ingest/kafka_generation/kafka-1/", 0, "7");
      createTable(client, "events");
      emptyCatalog(cluster);
      CatalogClient tool = cluster.startClient("tool");
      tool.compareAndSetProperty("ingest/kafka", 0, "clone");
      List<String> notices = new ArrayList<>();

      tool.restoreBackup(new RestoreOptions(null, isClone, Set.of(), Set.of()), notices::add);

      assertThat(tool.getProperties("ingest/kafka").values())
          .extracting(Catalog.Property::value)
          .isEqualTo(isClone ? List.of("clone") : List.of("original", "7"));
      assertThat(notices).hasSize(isClone ? 0 : 1).allMatch(notice -> notice.contains("[kafka-1]"));
    }
  }

  @Test
  void refusesUnknownOrConflictingTableNamesWithoutAClaim() throws IOException {
    try (var cluster = startCluster()) {
      CatalogClient client = cluster.startClient("client");
      createTable(client, "events");
      var claims = new ClaimStore(cluster.objectStore, client.getState().getHeader().storageId());
      emptyCatalog(cluster);
      List<Claim> earlierClaims = claims.listClaims();
      var unknown = new RestoreOptions(null, false, Set.of("evnets"), Set.of());
      var conflicting = new RestoreOptions(null, false, Set.of("events"), Set.of("events"));

      assertThatThrownBy(() -> client.restoreBackup(unknown, _ -> {}))
          .hasMessageContaining("[evnets]: tables=[events]");
      assertThatThrownBy(() -> client.restoreBackup(conflicting, _ -> {}))
          .hasMessageContaining("either --omit-table or --omit-missing-files");

      assertThat(claims.listClaims()).isSubsetOf(earlierClaims);
    }
  }

  @ParameterizedTest(name = "isManifestMissing={0}")
  @ValueSource(booleans = {false, true})
  void omitsFileOfAManifestOnlyIfTheManifestExists(boolean isManifestMissing) throws IOException {
    try (var cluster = new TestCluster(directory, 1, new MemoryObjectStore())) {
      cluster.settings.putAll(
          Map.of("catalog.claim_interval", "200ms", "catalog.inline_file_limit", "2"));
      CatalogClient client = cluster.startAll().startClient("client");
      long tableId = createTable(client, "events");
      for (int offset = 0; offset < 8; offset++) {
        appendRows(client, tableId, offset, offset + 1);
      }
      var files = TestTables.listFiles(client, tableId);
      TestCluster.waitUntil(
          () ->
              !client
                  .getState()
                  .getLatestSnapshot()
                  .getTable(tableId)
                  .listManifestPaths()
                  .isEmpty());
      addColumn(client, tableId, "extra");
      emptyCatalog(cluster);
      if (isManifestMissing) {
        cluster
            .objectStore
            .listObjects("tables/")
            .join()
            .forEach(object -> cluster.objectStore.deleteObject(object.path()).join());
      }
      cluster.objectStore.writeObject(files.getFirst().path(), new byte[1]).join();
      CatalogClient tool = cluster.startClient("tool");
      var options = new RestoreOptions(null, false, Set.of(), Set.of("events"));

      if (isManifestMissing) {
        assertThatThrownBy(() -> tool.restoreBackup(options, _ -> {}))
            .hasMessageContainingAll("--omit-table events", "rowCount=8", ".manifest");
        tool.restoreBackup(new RestoreOptions(null, false, Set.of("events"), Set.of()), _ -> {});
        assertThat(tool.getState().getLatestSnapshot().tables()).isEmpty();
      } else {
        tool.restoreBackup(options, _ -> {});
        assertThat(TestTables.listFiles(tool, tableId)).containsExactly(files.getFirst());
        assertThat(readTable(tool, tableId).getRowCount()).isEqualTo(1);
      }
    }
  }

  @ParameterizedTest(name = "hasTables={0}")
  @ValueSource(booleans = {false, true})
  void keepsBackupsOfSuspendedCatalogWhenAnotherIsNamed(boolean hasTables) throws IOException {
    try (var cluster = startCluster()) {
      String otherPath;
      try (CatalogClient other = cluster.startClient("other")) {
        createTable(other, "other");
        otherPath = findNewestBackup(cluster, other);
      }
      emptyCatalog(cluster);
      CatalogClient client = cluster.startClient("client");
      client.synchronizeReplica();
      if (hasTables) {
        createTable(client, "early");
      }
      cluster.stopAll();
      cluster.copyDisk(0);
      cluster.startAll();
      long tableId = createTable(client, "events");
      String ownPath = findNewestBackup(cluster, client);
      cluster.stopAll();
      cluster.rollBackDisk(0);
      CatalogClient tool = cluster.startAll().startClient("tool");

      if (hasTables) {
        assertThatThrownBy(() -> tool.restoreBackup(otherPath))
            .hasMessageContaining("another catalog");
      } else {
        tool.restoreBackup(otherPath);
        emptyCatalog(cluster);
      }

      tool.restoreBackup(ownPath);
      assertThat(readTable(tool, tableId).getDefinition().name()).isEqualTo("events");
    }
  }

  @Test
  void backsUpDefinitionsWhileDeletionsHang() {
    ObjectStore store =
        new ForwardingObjectStore(new MemoryObjectStore()) {
          @Override
          public CompletableFuture<Void> deleteObject(String path) {
            return new CompletableFuture<>();
          }
        };
    try (var cluster = startCluster(store)) {
      CatalogClient client = cluster.startClient("client");
      int tableCount = ClaimStore.RETAINED_CLAIM_COUNT + 2;

      for (int index = 0; index < tableCount; index++) {
        createTable(client, "table_" + index);
      }

      client.synchronizeReplica();
      assertThat(client.getBackupSnapshotId()).isEqualTo(tableCount);
    }
  }

  private static void registerNode(
      CatalogClient client, String nodeId, Role role, Map<String, String> attributes) {
    var node =
        new NodeInfo(nodeId, Set.of(role), "zone", "127.0.0.1:1", 1, NodeInfo.State.UP, attributes);
    client.submitCommand(new Command.UpdateNodes(List.of(node)));
  }

  private static String findNewestBackup(TestCluster cluster, CatalogClient client) {
    return new CatalogBackups(cluster.objectStore)
        .findNewestBackup(client.getState().getHeader().storageId())
        .orElseThrow();
  }

  private TestCluster startCluster() {
    return startCluster(new MemoryObjectStore());
  }

  private TestCluster startCluster(ObjectStore store) {
    var cluster = new TestCluster(directory, 1, store);
    cluster.settings.put("catalog.claim_interval", "200ms");
    return cluster.startAll();
  }

  /** An emptied catalog takes statements only while no node of the backup runs. */
  private static long createTableFromClosedClient(TestCluster cluster) {
    try (CatalogClient client = cluster.startClient("earlier")) {
      return createTable(client, "events");
    }
  }

  private static void emptyCatalog(TestCluster cluster) throws IOException {
    cluster.stopAll();
    cluster.wipeDisk(0);
    cluster.startAll();
  }

  private static TableSnapshot addColumn(Catalog catalog, long tableId, String name) {
    catalog.addColumn("events", new ColumnDefinition(name, DataType.BIGINT, true));
    return readTable(catalog, tableId);
  }
}
