package io.loglake.catalog.backup;

import static io.loglake.catalog.TestCluster.waitUntil;
import static io.loglake.catalog.TestTables.assertFailsWith;
import static io.loglake.catalog.TestTables.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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

  /** With {@code staleObjects}, the only blob node that has later objects does not answer. */
  private static final class RolledBackStore extends ForwardingObjectStore {
    volatile List<ObjectInfo> staleObjects = List.of();

    RolledBackStore() {
      super(new MemoryObjectStore());
    }

    /** A rollback undoes deletions too. */
    @Override
    public CompletableFuture<Void> deleteObject(String path) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
      return staleObjects.isEmpty()
          ? super.listObjects(prefix)
          : CompletableFuture.completedFuture(
              staleObjects.stream().filter(object -> object.path().startsWith(prefix)).toList());
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
      return listObjects(prefix);
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(
        String prefix, Map<String, String> expectedDiskIdsByNodeId) {
      return staleObjects.isEmpty()
          ? listObjects(prefix)
          : CompletableFuture.failedFuture(
              new LogLakeException(ErrorCode.UNAVAILABLE, "Too few current disks answer"));
    }
  }
}
