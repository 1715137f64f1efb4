package io.loglake.catalog.backup;

import static io.loglake.catalog.TestCluster.waitUntil;
import static io.loglake.catalog.TestTables.assertFailsWith;
import static io.loglake.catalog.TestTables.createTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.catalog.state.Suspension;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The catalog's only member and a blob node share a disk, which is rolled back. */
class RolledBackMachineTest {
  @Test
  void servesNoStateThatLacksAnAcknowledgedTable(@TempDir Path directory) throws IOException {
    var store = new RolledBackStore();
    try (var cluster = new TestCluster(directory, 1, store).startAll()) {
      List<ObjectInfo> oldObjects;
      try (CatalogClient writer = cluster.startClient("writer")) {
        createTable(writer, "events");
        cluster.stopAll();
        cluster.copyDisk(0);
        oldObjects = store.listObjects("").join();
        cluster.startAll();
        createTable(writer, "acknowledged");
      }
      cluster.stopAll();
      cluster.rollBackDisk(0);
      cluster.deleteWitness(0);
      store.staleObjects = oldObjects;

      cluster.startAll().awaitLeader();
      CatalogClient reader = cluster.startClient("reader", Map.of("catalog.request_timeout", "3s"));
      waitUntil(() -> reader.getState().getHeader().isInitialized());

      assertFailsWith(ErrorCode.UNAVAILABLE, reader::openLatestSnapshot);

      store.staleObjects = List.of();
      waitUntil(reader::needsRestore);
      CatalogClient tool = cluster.startClient("tool");
      tool.restoreBackup(null);
      try (CatalogSnapshot snapshot = tool.openLatestSnapshot()) {
        assertThat(snapshot.findTable("acknowledged")).as("the acknowledged table").isPresent();
      }
    }
  }

  @Test
  @ExpectedFailure(value = "N515", message = "The catalog is suspended")
  void servesAfterAPowerLossWhileABlobNodeIsDown(@TempDir Path directory) throws IOException {
    var store = new RolledBackStore();
    try (var cluster = new TestCluster(directory, 1, store).startAll()) {
      createTable(cluster.startClient("writer"), "events");

      rebootWithoutBlobNode(cluster, store);

      assertHasTable(
          cluster.startClient("reader", Map.of("catalog.request_timeout", "3s")), "events");
    }
  }

  @Test
  void overrideEndsOnlyTheSuspensionOfItsStart(@TempDir Path directory) throws IOException {
    var store = new RolledBackStore();
    try (var cluster = new TestCluster(directory, 1, store).startAll()) {
      createTable(cluster.startClient("writer"), "events");
      rebootWithoutBlobNode(cluster, store);
      CatalogClient reader = cluster.startClient("reader");
      waitUntil(reader::isSuspended);

      restartWithOverride(cluster);

      waitUntil(() -> !reader.isSuspended());
      assertHasTable(reader, "events");
      int listingCount = store.refusedListingCount.get();
      // The member revokes the override before it renews its claim.
      int claimCount = store.countClaims();
      waitUntil(() -> store.countClaims() > claimCount + 1);
      reader.submitCommand(
          new Command.Suspend(reader.getState().getHeader().catalogId(), "later", false, "a test"));
      waitUntil(() -> store.refusedListingCount.get() > listingCount + 1);
      assertThat(reader.isSuspended()).isTrue();
    }
  }

  @Test
  void overrideEndsNoSuspensionThatABackupProves(@TempDir Path directory) throws IOException {
    var store = new RolledBackStore();
    try (var cluster = new TestCluster(directory, 1, store).startAll()) {
      List<ObjectInfo> oldObjects;
      try (CatalogClient writer = cluster.startClient("writer")) {
        createTable(writer, "events");
        cluster.stopAll();
        cluster.copyDisk(0);
        oldObjects = store.listObjects("").join();
        cluster.startAll();
        createTable(writer, "acknowledged");
      }
      cluster.stopAll();
      cluster.rollBackDisk(0);
      cluster.deleteWitness(0);
      store.staleObjects = oldObjects;
      store.hasLateNode = true;
      cluster.startAll().awaitLeader();
      CatalogClient reader = cluster.startClient("reader");
      waitUntil(reader::isSuspended);

      restartWithOverride(cluster);

      waitUntil(reader::needsRestore);
    }
  }

  @Test
  void errorNamesTheDownBlobNodesAndTheOverride() {
    List<NodeInfo> nodes =
        List.of(
            createBlobNode("blob-1", NodeInfo.State.DOWN),
            createBlobNode("blob-2", NodeInfo.State.UP));

    assertThat(new Suspension(false, "", 2).createError(nodes))
        .hasMessageContainingAll("[blob-1]", "catalog.trust_local_state");
    assertThat(new Suspension(true, "", 2).createError(nodes))
        .hasMessageNotContaining("catalog.trust_local_state");
  }

  @Test
  void comparesWithTheBlobDisksFromBeforeTheFirstReboot(@TempDir Path directory)
      throws IOException {
    var store = new RolledBackStore();
    try (var cluster = new TestCluster(directory, 1, store).startAll()) {
      CatalogClient client = cluster.startClient("client");
      createTable(client, "events");
      registerBlobDisk(client, "original");
      rebootWithoutBlobNode(cluster, store);
      registerBlobDisk(client, "empty");
      rebootWithoutBlobNode(cluster, store);

      int listingCount = store.refusedListingCount.get();
      waitUntil(() -> store.refusedListingCount.get() > listingCount);

      assertThat(store.expectedDiskIds).isEqualTo(Map.of("blob-1", "original"));
    }
  }

  @Test
  void restoresItsOwnStateOnlyBesideTheBlobDisksFromBeforeTheSuspension(@TempDir Path directory)
      throws IOException {
    var store = new RolledBackStore();
    try (var cluster = new TestCluster(directory, 1, store).startAll()) {
      CatalogClient client = cluster.startClient("client");
      registerBlobDisk(client, "original");
      createTable(client, "events");
      client.submitCommand(
          new Command.Suspend(client.getState().getHeader().catalogId(), "later", true, "a test"));
      registerBlobDisk(client, "empty");
      CatalogClient tool = cluster.startClient("tool");
      store.absentDiskId = "original";

      assertThatThrownBy(() -> tool.restoreBackup(null))
          .hasMessageContaining("A newer backup may exist");

      store.absentDiskId = "empty";
      tool.restoreBackup(null);
      assertHasTable(tool, "events");
    }
  }

  @Test
  void errorNamesALiveBlobNodeWithAnotherDisk() {
    var suspension = new Suspension(false, "", 2, Map.of("blob-1", "original"));

    assertThat(suspension.createError(List.of(createBlobNodeWithDisk("empty"))))
        .hasMessageContaining("[blob-1] with their own disks");
    assertThat(suspension.createError(List.of(createBlobNodeWithDisk("original"))))
        .hasMessageNotContaining("blob-1");
  }

  private static void registerBlobDisk(CatalogClient client, String diskId) {
    client.submitCommand(new Command.UpdateNodes(List.of(createBlobNodeWithDisk(diskId))));
  }

  private static NodeInfo createBlobNodeWithDisk(String diskId) {
    return new NodeInfo(
        "blob-1",
        Set.of(Role.BLOB),
        "",
        "",
        1,
        NodeInfo.State.UP,
        Map.of(NodeInfo.BLOB_DISK_ID, diskId));
  }

  private static NodeInfo createBlobNode(String nodeId, NodeInfo.State state) {
    return new NodeInfo(nodeId, Set.of(Role.BLOB), "", "", 1, state, Map.of());
  }

  private static void rebootWithoutBlobNode(TestCluster cluster, RolledBackStore store)
      throws IOException {
    cluster.stopAll();
    cluster.deleteWitness(0);
    store.staleObjects = store.listObjects("").join();
    cluster.startAll().awaitLeader();
  }

  private static void restartWithOverride(TestCluster cluster) {
    cluster.stopAll();
    cluster.settings.putAll(
        Map.of("catalog.trust_local_state", "true", "catalog.claim_interval", "200ms"));
    cluster.startAll();
  }

  private static void assertHasTable(CatalogClient client, String name) {
    try (CatalogSnapshot snapshot = client.openLatestSnapshot()) {
      assertThat(snapshot.findTable(name)).isPresent();
    }
  }

  /** With {@code staleObjects}, the only blob node that has later objects does not answer. */
  private static final class RolledBackStore extends ForwardingObjectStore {
    volatile List<ObjectInfo> staleObjects = List.of();

    /** Whether that node answers after all, but later than the majority. */
    volatile boolean hasLateNode;

    /** A listing that expects this disk fails. */
    volatile String absentDiskId = "none";

    volatile Map<String, String> expectedDiskIds = Map.of();

    final AtomicInteger refusedListingCount = new AtomicInteger();

    RolledBackStore() {
      super(new MemoryObjectStore());
    }

    int countClaims() {
      return super.listObjects(ObjectPaths.CLAIM_PREFIX).join().size();
    }

    /** A rollback undoes deletions too. */
    @Override
    public CompletableFuture<Void> deleteObject(String path) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
      return hasLateNode ? super.listObjects(prefix) : listObjectsFromQuorum(prefix);
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
      return staleObjects.isEmpty()
          ? super.listObjects(prefix)
          : CompletableFuture.completedFuture(
              staleObjects.stream().filter(object -> object.path().startsWith(prefix)).toList());
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(
        String prefix, Map<String, String> expectedDiskIdsByNodeId) {
      if (staleObjects.isEmpty() && !expectedDiskIdsByNodeId.containsValue(absentDiskId)) {
        return listObjects(prefix);
      }
      expectedDiskIds = expectedDiskIdsByNodeId;
      refusedListingCount.incrementAndGet();
      return CompletableFuture.failedFuture(
          new LogLakeException(ErrorCode.UNAVAILABLE, "Too few current disks answer"));
    }
  }
}
