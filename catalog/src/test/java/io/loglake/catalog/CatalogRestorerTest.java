package io.loglake.catalog;

import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.createTable;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.type.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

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
      String path = client.state.getHeader().backupPath();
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
  void sharesNothingWithCatalogThatItReplaces() throws IOException {
    try (var cluster = startCluster()) {
      CatalogClient client = cluster.startClient("client");
      long tableId = createTable(client, "events");
      emptyCatalog(cluster);
      assertThat(createTable(client, "scratch")).isNotEqualTo(tableId);
      client.dropTable("scratch");
      var lateRequest =
          new CatalogStateMachine.Request(
              "late", new Command.SetProperty("late", 0, ""), client.state.getIncarnation());

      cluster.startClient("tool").restoreBackup(null);

      assertThat(readTable(client, tableId).getDefinition().name()).isEqualTo("events");
      assertThat(client.submitRequest(lateRequest).message()).contains("replaced or restored");
      emptyCatalog(cluster);
      client.restoreBackup(null);
      appendRows(client, tableId, 0, 1);
    }
  }

  @Test
  void selectsNoBackupUntilEnoughOfItsBlobNodesHaveRegistered() {
    var store = new MemoryObjectStore();
    var random = new Random(1);
    var lostMachine = new CatalogStateMachine(new ManifestStore(() -> store, 0));
    var lost = new LocalCatalog("lost", lostMachine, Clock.systemUTC());
    lost.submitCommand(new Command.Initialize("lost"));
    List.of("blob-1", "blob-2", "blob-3").forEach(nodeId -> registerBlobNode(lost, nodeId));
    long tableId = createTable(lost, "events");
    new CatalogBackups(store)
        .writeBackup(
            lost.state.createImage(false),
            new StoreOwnership(lostMachine, store, lost::submitCommand, random));
    var emptied = new LocalCatalog();
    var restorer =
        new CatalogRestorer(
            emptied.state,
            new MajorityStore(store, emptied),
            nodes -> new MajorityStore(store, nodes),
            emptied::submitCommand,
            random);
    registerBlobNode(emptied, "blob-1");

    assertThatThrownBy(() -> restorer.restoreBackup(null, () -> {}))
        .hasMessageContainingAll("A newer backup may exist", "[blob-2, blob-3]");
    registerBlobNode(emptied, "blob-2");
    restorer.restoreBackup(null, () -> {});

    assertThat(readTable(emptied, tableId).getDefinition().name()).isEqualTo("events");
  }

  private TestCluster startCluster() {
    var cluster = new TestCluster(directory, 1);
    cluster.settings.put("catalog.claim_interval", "200ms");
    return cluster.startAll();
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

  private static void registerBlobNode(LocalCatalog catalog, String nodeId) {
    catalog.updateNode(
        new NodeInfo(
            nodeId, Set.of(Role.BLOB), "zone", nodeId + ":1", 1, NodeInfo.State.UP, Map.of()));
  }

  /** Lists only while a majority of the nodes that it knows are up. */
  private static final class MajorityStore extends ForwardingObjectStore {
    private final Membership membership;

    MajorityStore(ObjectStore store, Membership membership) {
      super(store);
      this.membership = membership;
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
      List<NodeInfo> nodes = membership.getNodes();
      return nodes.stream().filter(node -> node.state() == NodeInfo.State.UP).count()
              > nodes.size() / 2
          ? listObjects(prefix)
          : CompletableFuture.failedFuture(
              new LogLakeException(ErrorCode.UNAVAILABLE, "No majority"));
    }
  }
}
