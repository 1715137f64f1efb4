package io.loglake.catalog.client;

import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.createTable;
import static io.loglake.catalog.TestTables.listFiles;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.TestCluster;
import io.loglake.catalog.state.SnapshotState;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.DataFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequiredObjectsTest {
  /** A catalog whose rollback goes unnoticed, or is overridden, uses snapshot ids again. */
  @Test
  void visitsNoFileOfAnotherCommitWithTheSameSnapshotId(@TempDir Path directory) {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      CatalogClient writer = cluster.startClient("writer");
      appendRows(writer, createTable(writer, "events"), 0, 1);
      SnapshotState latest = writer.getState().getLatestSnapshot();
      Set<String> paths = new HashSet<>();

      RequiredObjects.visitSnapshotPaths(
          writer, latest.snapshotId(), latest.getCommitMillis() - 1, paths::add);
      assertThat(paths).isEmpty();

      RequiredObjects.visitSnapshotPaths(
          writer, latest.snapshotId(), latest.getCommitMillis(), paths::add);
      assertThat(paths).hasSize(1);
    }
  }

  @Test
  void startingClientVisitsTheNewestBackupAndAllFiles(@TempDir Path directory) throws IOException {
    try (var cluster = TestCluster.createWithShortTimeouts(directory, 1).startAll()) {
      CatalogClient writer = cluster.startClient("writer");
      long tableId = createTable(writer, "events");
      TestCluster.waitUntil(() -> writer.findBackupPath().isPresent());
      appendRows(writer, tableId, 0, 1);
      DataFile olderFile = listFiles(writer, tableId).getFirst();
      long olderSnapshotId = writer.getState().getLatestSnapshot().snapshotId();
      long commitMillis = writer.getState().getLatestSnapshot().getCommitMillis();
      appendRows(writer, tableId, 1, 2);
      DataFile newestFile =
          listFiles(writer, tableId).stream()
              .filter(file -> !file.equals(olderFile))
              .findFirst()
              .orElseThrow();
      CatalogClient startedClient = cluster.startClient("blob");
      startedClient.awaitReady(Duration.ofSeconds(30));

      Set<String> paths = new HashSet<>();
      assertThat(RequiredObjects.visitKnownPaths(startedClient, paths::add)).isEmpty();
      assertThat(paths)
          .contains(olderFile.path(), newestFile.path())
          .anyMatch(path -> path.startsWith(ObjectStore.CATALOG_PREFIX));

      paths.clear();
      RequiredObjects.visitSnapshotPaths(
          startedClient, olderSnapshotId + 1000, commitMillis, paths::add);
      assertThat(paths).isEmpty();
      RequiredObjects.visitSnapshotPaths(startedClient, olderSnapshotId, commitMillis, paths::add);
      assertThat(paths).contains(olderFile.path()).doesNotContain(newestFile.path());
    }
  }
}
