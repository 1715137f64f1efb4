package io.loglake.catalog.service;

import static io.loglake.catalog.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.KeyChange;
import io.loglake.core.table.KeyState;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.StagedBatch;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Garbage collection and a restart keep exactly the objects of a table's {@link KeyState}. */
class KeyStateCollectionTest {
  @Test
  void collectsPublishedFilesAndReplacedVectors(@TempDir Path directory) {
    try (var cluster = new TestCluster(directory, 1)) {
      cluster.settings.putAll(Map.of("catalog.snapshot_retention", "100ms"));
      ObjectStore store = cluster.objectStore;
      CatalogClient client = cluster.startAll().startClient("client");
      TableDefinition table =
          client.createTable(
              "users",
              List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
              Map.of("primary_key", "id"));
      long tableId = table.tableId();
      DataFile rejectedFile = storeFile(client, store, tableId);
      for (int offset = 0; offset < 3; offset++) {
        var range =
            new Checkpoint.SourceRange(0, offset, new SourcePosition("topic", offset + 1, 0));
        client.commitCheckpoint(
            new Checkpoint(
                tableId,
                List.of(range),
                List.of(storeFile(client, store, tableId)),
                offset == 0 ? List.of(rejectedFile) : List.of(),
                0,
                List.of(storeFile(client, store, tableId))));
      }
      assertThat(getTable(client, tableId).getRejectedFiles()).isEmpty();
      DataFile published = storeFile(client, store, tableId);
      DataFile tombstones = storeFile(client, store, tableId);
      publishBatch(client, table, List.of(published), Map.of(), List.of(tombstones));
      publishBatch(
          client,
          table,
          List.of(),
          Map.of(published.path(), storeVector(client, store, tableId, 1)),
          List.of());
      DeletionVector vector = storeVector(client, store, tableId, 3);
      var deletion =
          new Catalog.FileChange(
              table,
              TableChange.Operation.DELETE,
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              null,
              new KeyChange(
                  getTable(client, tableId).getKeyState().version(),
                  Map.of(published.path(), vector)));
      client.changeDefinitions(batch -> batch.changeFiles(deletion));
      assertThat(client.commitTransaction(batch -> batch.changeFiles(deletion)))
          .isInstanceOf(CommitResult.Conflict.class);
      KeyState state = getTable(client, tableId).getKeyState();
      Set<String> expectedPaths =
          Stream.concat(
                  state.stagedBatches().getFirst().streamFiles(),
                  Stream.of(rejectedFile, published, tombstones))
              .map(DataFile::path)
              .collect(Collectors.toCollection(HashSet::new));
      expectedPaths.add(vector.path());

      waitUntil(() -> listPaths(store).equals(expectedPaths));
      cluster.stopAll();
      TableSnapshot restarted = getTable(cluster.startAll().startClient("other"), tableId);
      assertThat(restarted.getKeyState()).isEqualTo(state);
      assertThat(restarted.getRowCount()).isEqualTo(7);
      assertThat(restarted.getVisibleOffset(0)).isEqualTo(2);
      assertThat(restarted.getRejectedFiles()).containsExactly(rejectedFile);

      client.dropTable("users");
      waitUntil(() -> listPaths(store).isEmpty());
    }
  }

  private static void publishBatch(
      Catalog catalog,
      TableDefinition table,
      List<DataFile> files,
      Map<String, DeletionVector> vectors,
      List<DataFile> tombstoneFiles) {
    KeyState state = getTable(catalog, table.tableId()).getKeyState();
    StagedBatch batch = state.stagedBatches().getFirst();
    var change =
        new KeyChange(
            state.version(), vectors, List.of(batch.snapshotId()), tombstoneFiles, List.of());
    assertThat(
            catalog.replaceFiles(
                new Catalog.FileChange(
                    table,
                    TableChange.Operation.APPEND,
                    List.of(),
                    files,
                    List.of(),
                    batch.rejectedFiles(),
                    null,
                    change),
                null))
        .isInstanceOf(CommitResult.Committed.class);
  }

  private static DataFile storeFile(Catalog catalog, ObjectStore store, long tableId) {
    String path = catalog.allocateFilePath(tableId);
    store.writeObject(path, new byte[1]).join();
    return new DataFile(path, 0, 10, 1, 1, BucketRange.ALL, new TimeRange(0, 0), 0, Map.of());
  }

  private static DeletionVector storeVector(
      Catalog catalog, ObjectStore store, long tableId, int rowCount) {
    String path = catalog.allocateFilePath(tableId).replace(".parquet", ".deletions");
    store.writeObject(path, new byte[1]).join();
    return new DeletionVector(path, 1, rowCount, 10, 0);
  }

  private static TableSnapshot getTable(Catalog catalog, long tableId) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return snapshot.findTable(tableId).orElseThrow();
    }
  }

  private static Set<String> listPaths(ObjectStore store) {
    return store.listObjects("tables/").join().stream()
        .map(ObjectStore.ObjectInfo::path)
        .collect(Collectors.toSet());
  }
}
