package io.loglake.catalog.backup;

import static io.loglake.catalog.TestTables.assertFailsWith;
import static io.loglake.catalog.TestTables.createTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.ReplayProgress;
import io.loglake.catalog.RestoreKeys;
import io.loglake.catalog.RestoreOptions;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.TestTables;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.core.ErrorCode;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients get between the loss of a catalog and the end of the replay after its restore. */
@Execution(ExecutionMode.CONCURRENT)
class RestoreWindowTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  private TestCluster cluster;
  private CatalogClient client;
  private long tableId;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1);
    cluster.settings.put("catalog.claim_interval", "200ms");
    client = cluster.startAll().startClient("client");
    client.awaitReady(TIMEOUT);
    tableId = createTable(client, "events");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void emptiedCatalogAnswersNothingUntilItIsRestored() throws IOException {
    emptyCatalog();

    try (CatalogSnapshot snapshot = client.openLatestSnapshot()) {
      assertFailsWith(ErrorCode.UNAVAILABLE, () -> snapshot.findTable("events"));
      assertFailsWith(ErrorCode.UNAVAILABLE, snapshot::getTables);
      assertFailsWith(ErrorCode.UNAVAILABLE, () -> snapshot.getProperties("user/"));
    }
    assertFailsWith(ErrorCode.UNAVAILABLE, client::createValidationBatch);
    assertFailsWith(ErrorCode.UNAVAILABLE, () -> client.changeDefinitions(_ -> {}));
    assertFailsWith(ErrorCode.UNAVAILABLE, () -> createTable(client, "other"));

    client.restoreBackup(null);
    createTable(client, "other");
  }

  @Test
  @ExpectedFailure(value = "LS10", message = "[the error for a table that awaits its restore]")
  void emptiedCatalogWithOnlyNewNodesDoesNotDenyATable() throws IOException {
    try (CatalogSnapshot snapshot = emptyCatalogAndReplaceNodes().openLatestSnapshot()) {
      assertThat(catchThrowable(() -> snapshot.getTable("events")))
          .as("the error for a table that awaits its restore")
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.UNAVAILABLE);
    }
  }

  /** Without this property, the writers trim no external Kafka. */
  @Test
  @ExpectedFailure(value = "N340", message = "[the ownership of the topics]")
  void restoreOntoOnlyNewNodesOwnsItsTopics() throws IOException {
    CatalogClient other = emptyCatalogAndReplaceNodes();

    other.restoreBackup(null);

    assertThat(other.findPropertyValue(RestoreKeys.ORIGINAL_CLUSTER_KEY))
        .as("the ownership of the topics")
        .isPresent();
  }

  private CatalogClient emptyCatalogAndReplaceNodes() throws IOException {
    client.close();
    cluster.stopAll();
    cluster.wipeDisk(0);
    return cluster.startAll().startClient("other");
  }

  @Test
  void restoreUndoesNoUserOfAnotherClusterOnTheSameStore() throws IOException {
    CatalogClient other = emptyCatalogAndReplaceNodes();
    other.changeDefinitions(batch -> batch.setProperty("user/ada", "verifier"));

    assertThatThrownBy(() -> other.restoreBackup(null)).hasMessageContaining("user/ada");

    other.changeDefinitions(batch -> batch.setProperty("user/ada", null));
    other.restoreBackup(null);
    assertThat(other.findPropertyValue(RestoreKeys.ORIGINAL_CLUSTER_KEY)).isEmpty();
  }

  @ParameterizedTest(name = "isOlder={0}")
  @ValueSource(booleans = {false, true})
  void recordsWhetherTheRestorePassedOverANewerBackup(boolean isOlder) throws IOException {
    client.openLatestSnapshot().close();
    String olderPath = client.findBackupPath().orElseThrow();
    createTable(client, "later");
    client.openLatestSnapshot().close();
    String newestPath = client.findBackupPath().orElseThrow();
    emptyCatalog();

    client.restoreBackup(isOlder ? olderPath : newestPath);

    assertThat(client.findPropertyValue(RestoreKeys.OLDER_BACKUP_KEY).isPresent())
        .isEqualTo(isOlder);
  }

  @Test
  void refusesSnapshotsFromBeforeTheEndOfTheReplay() throws IOException {
    client.createTable("inserted", TestTables.COLUMNS, Map.of("source", "none"));
    emptyCatalog();
    client.restoreBackup(null);

    try (CatalogSnapshot early = client.openLatestSnapshot()) {
      checkComplete(early, "inserted");
      assertFailsWith(ErrorCode.UNAVAILABLE, () -> checkComplete(early, "events"));
      TestTables.appendRows(client, tableId, 0, 1);
      ReplayProgress.listAll(client).getFirst().recordCompletion(client, early.getSnapshotId() + 1);

      try (CatalogSnapshot reopened = client.openSnapshot(early.getSnapshotId());
          CatalogSnapshot latest = client.openLatestSnapshot()) {
        assertFailsWith(ErrorCode.UNAVAILABLE, () -> checkComplete(reopened, "events"));
        checkComplete(latest, "events");
      }
    }
  }

  @ParameterizedTest(name = "isClone={0}")
  @ValueSource(booleans = {false, true})
  void onlyTheOriginalClusterAwaitsAReplayAndOwnsItsTopics(boolean isClone) throws IOException {
    emptyCatalog();
    client.restoreBackup(new RestoreOptions(null, isClone, Set.of(), Set.of()), _ -> {});
    assertThat(ReplayProgress.listAll(client)).hasSize(isClone ? 0 : 1);

    emptyCatalog();
    client.restoreBackup(null);
    assertThat(client.findPropertyValue(RestoreKeys.ORIGINAL_CLUSTER_KEY).isEmpty())
        .isEqualTo(isClone);
  }

  @ParameterizedTest(name = "keepsAFile={0}")
  @ValueSource(booleans = {false, true})
  void invalidatesTheImportsOfATableWithOmittedFiles(boolean keepsAFile) throws IOException {
    String prefix = "ingest/table/" + tableId + "/import";
    TestTables.appendRows(client, tableId, 0, 2);
    if (keepsAFile) {
      String path = TestTables.listFiles(client, tableId).getFirst().path();
      cluster.objectStore.writeObject(path, new byte[1]).join();
    }
    client.changeDefinitions(batch -> batch.setProperty(prefix + "/id/digest", "state"));
    emptyCatalog();

    client.restoreBackup(new RestoreOptions(null, false, Set.of(), Set.of("events")), _ -> {});

    assertThat(client.getProperties(prefix).keySet())
        .containsExactlyInAnyOrderElementsOf(
            keepsAFile ? Set.of(prefix + "/id/digest", prefix + "_omitted/id/digest") : Set.of());
  }

  private static void checkComplete(CatalogSnapshot snapshot, String tableName) {
    ReplayProgress.checkComplete(snapshot, snapshot.getTable(tableName).getDefinition());
  }

  private void emptyCatalog() throws IOException {
    cluster.stopAll();
    cluster.wipeDisk(0);
    cluster.startAll();
    client.synchronizeReplica();
    client.awaitReady(TIMEOUT);
  }
}
