package io.loglake.catalog.service;

import static io.loglake.catalog.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.TestTables;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.core.storage.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table's lost manifest stops the collection of no other table's files. */
class LostManifestTest {
  @Test
  void collectsOtherTablesAndTheDamagedOneOnceItIsDropped(@TempDir Path directory) {
    try (var cluster = new TestCluster(directory, 1)) {
      cluster.settings.putAll(
          Map.of(
              "catalog.inline_file_limit", "4",
              "catalog.snapshot_retention", "100ms",
              "catalog.upload_timeout", "2s"));
      ObjectStore store = cluster.objectStore;
      CatalogClient client = cluster.startAll().startClient("client");
      long damagedId = TestTables.createTable(client, "damaged");
      long healthyId = TestTables.createTable(client, "healthy");
      for (int offset = 0; offset < 4; offset++) {
        saveRow(client, store, damagedId, offset);
      }
      List<String> dataPaths =
          TestTables.listFiles(client, damagedId).stream().map(file -> file.path()).toList();
      waitUntil(() -> !listManifestPaths(client, damagedId).isEmpty());
      long settledId = client.getState().getLatestSnapshot().snapshotId();
      waitUntil(() -> client.getState().getHeader().firstStoredSnapshotId() >= settledId);
      cluster.stopAll();
      listManifestPaths(client, damagedId).forEach(path -> store.deleteObject(path).join());
      cluster.startAll();

      String orphanPath = client.allocateFilePath(healthyId);
      store.writeObject(orphanPath, new byte[1]).join();
      waitUntil(() -> !listPaths(store).contains(orphanPath));
      assertThat(listPaths(store)).containsAll(dataPaths);

      client.dropTable("damaged");
      saveRow(client, store, healthyId, 0);
      client.dropTable("healthy");
      waitUntil(() -> listPaths(store).isEmpty());
    }
  }

  /** A commit that takes longer than catalog.upload_timeout conflicts. */
  private static void saveRow(CatalogClient client, ObjectStore store, long tableId, int offset) {
    waitUntil(
        () -> {
          Checkpoint checkpoint =
              TestTables.createCheckpoint(client, tableId, 0, offset, offset + 1);
          store.writeObject(checkpoint.dataFiles().getFirst().path(), new byte[1]).join();
          return client.commitCheckpoint(checkpoint) instanceof CommitResult.Committed;
        });
  }

  private static List<String> listManifestPaths(CatalogClient client, long tableId) {
    return List.copyOf(client.getState().getLatestSnapshot().getTable(tableId).listManifestPaths());
  }

  private static List<String> listPaths(ObjectStore store) {
    return store.listObjects("tables/").join().stream().map(ObjectStore.ObjectInfo::path).toList();
  }
}
