package io.loglake.catalog.backup;

import static io.loglake.catalog.TestTables.createTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.DefinitionKind;
import io.loglake.catalog.RestoreOptions;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.state.Claim;
import io.loglake.catalog.state.Command;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An emptied catalog that shares no node with its backup acknowledges DROP ... IF EXISTS. */
@Execution(ExecutionMode.CONCURRENT)
class SkippedDropsTest {
  private TestCluster cluster;
  private CatalogClient client;

  /** The backup has skipped drops of the names that were defined afterwards. */
  @BeforeEach
  void defineNames(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1);
    cluster.settings.put("catalog.claim_interval", "200ms");
    client = cluster.startAll().startClient("first");
    skipDrop(DefinitionKind.TABLE, "events");
    skipDrop(DefinitionKind.USER, "ada");
    createTable(client, "events");
    client.changeDefinitions(
        batch ->
            List.of("user/ada", "user/bob", "view/daily")
                .forEach(key -> batch.setProperty(key, "{}")));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void restoreOmitsDroppedUsersAndNeedsAFlagForADroppedTable() throws IOException {
    emptyCatalog("second");
    createTable(client, "scratch");
    skipDrop(DefinitionKind.USER, "bob");
    client.dropTable("scratch");
    skipDrop(DefinitionKind.TABLE, "events");
    skipDrop(DefinitionKind.TABLE, "unknown");

    assertThatThrownBy(() -> client.restoreBackup(null)).hasMessageEndingWith("[table/events]");

    List<String> notices = new ArrayList<>();
    client.restoreBackup(new RestoreOptions(null, false, Set.of("events"), Set.of()), notices::add);
    assertThat(client.getProperties("user/")).containsOnlyKeys("user/ada");
    assertThat(client.getProperties("restore/skipped")).isEmpty();
    assertThat(notices).anyMatch(notice -> notice.endsWith("user/bob"));
  }

  @Test
  void restoresADroppedViewOnlyIntoACatalogThatWasEmptiedAgain() throws IOException {
    emptyCatalog("second");
    skipDrop(DefinitionKind.VIEW, "daily");

    assertThatThrownBy(() -> client.restoreBackup(null)).hasMessageEndingWith("[view/daily]");

    emptyCatalog("third");
    client.restoreBackup(null);
    assertThat(client.findPropertyValue("view/daily")).isPresent();
  }

  @Test
  void writesNoClaimIfADropDuringTheWaitRefusesTheRestore() throws IOException {
    String prefix = Claim.getPrefix(client.getState().getHeader().storageId());
    emptyCatalog("second");
    client.synchronizeReplica();
    ObjectStore store = client.getObjectStore();
    List<ObjectStore.ObjectInfo> claims = store.listObjects(prefix).join();
    var restorer =
        new CatalogRestorer(client.getState(), store, client::submitCommand, new Random(1));

    assertThatThrownBy(
            () ->
                restorer.restoreBackup(
                    new RestoreOptions(null, false, Set.of(), Set.of()),
                    () -> skipDrop(DefinitionKind.TABLE, "events")))
        .hasMessageEndingWith("[table/events]");

    assertThat(store.listObjects(prefix).join())
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(claims);
  }

  @Test
  void leavesNoClaimIfADropAfterTheClaimRefusesTheRestore() throws IOException {
    String prefix = Claim.getPrefix(client.getState().getHeader().storageId());
    emptyCatalog("second");
    client.synchronizeReplica();
    ObjectStore store = client.getObjectStore();
    List<ObjectStore.ObjectInfo> claims = store.listObjects(prefix).join();
    Consumer<Command> submitter =
        command -> {
          skipDrop(DefinitionKind.TABLE, "events");
          client.submitCommand(command);
        };
    var restorer = new CatalogRestorer(client.getState(), store, submitter, new Random(1));

    assertThatThrownBy(() -> restorer.restoreBackup(RestoreOptions.ofBackup(null), () -> {}))
        .hasMessageEndingWith("[table/events]");

    assertThat(store.listObjects(prefix).join())
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(claims);
  }

  @Test
  void keepsTheClaimOfARestoreWhoseOutcomeIsUnknown() throws IOException {
    String prefix = Claim.getPrefix(client.getState().getHeader().storageId());
    emptyCatalog("second");
    client.synchronizeReplica();
    ObjectStore store = client.getObjectStore();
    int claimCount = store.listObjects(prefix).join().size();
    Consumer<Command> submitter =
        command -> {
          if (command instanceof Command.Restore) {
            throw new LogLakeException(ErrorCode.UNAVAILABLE, "No reply");
          }
        };
    var restorer = new CatalogRestorer(client.getState(), store, submitter, new Random(1));

    assertThatThrownBy(() -> restorer.restoreBackup(RestoreOptions.ofBackup(null), () -> {}))
        .hasMessage("No reply");

    assertThat(store.listObjects(prefix).join()).hasSize(claimCount + 1);
  }

  @Test
  void refusesARestoreAfterTooManyNames() throws IOException {
    emptyCatalog("second");
    client.changeDefinitions(
        batch ->
            IntStream.rangeClosed(0, DefinitionBatch.MAX_SKIPPED_DROP_COUNT)
                .forEach(index -> batch.recordSkippedDrop(DefinitionKind.TABLE, "table" + index)));

    assertThat(client.getProperties("restore/skipped")).hasSize(1);
    assertThatThrownBy(() -> client.restoreBackup(null)).hasMessageEndingWith("[*]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
  owner/table/1 | bob
  schema/sales | {"name": "sales", "ownerName": "bob"}
  user/ada | {"roleNames": ["bob"]}
  default-privileges/ada | [{"granteeName": "bob"}]
  default-privileges/bob | [{"granteeName": "ada"}]
  """)
  void restoreOmitsNoUserThatAnotherDefinitionNames(String key, String value) throws IOException {
    client.changeDefinitions(batch -> batch.setProperty(key, value));
    emptyCatalog("second");
    skipDrop(DefinitionKind.USER, "bob");

    assertThatThrownBy(() -> client.restoreBackup(null)).hasMessageEndingWith("[user/bob]");
  }

  @Test
  void restoreUndoesNoDropOrCreationOfASchema() throws IOException {
    client.changeDefinitions(batch -> batch.setProperty("schema/sales", "{}"));
    emptyCatalog("second");
    skipDrop(DefinitionKind.SCHEMA, "sales");

    assertThatThrownBy(() -> client.restoreBackup(null)).hasMessageEndingWith("[schema/sales]");
    client.changeDefinitions(batch -> batch.setProperty("schema/drafts", "{}"));
    assertThatThrownBy(() -> client.restoreBackup(null)).hasMessageEndingWith("[schema/drafts]");
  }

  @Test
  void ignoresTheSkippedDropsOfTheRestoredCatalog() throws IOException {
    cluster.stopAll();
    cluster.copyDisk(0);
    cluster.startAll();
    createTable(client, "later");
    cluster.stopAll();
    cluster.rollBackDisk(0);
    cluster.startAll();

    client.restoreBackup(null);

    assertThat(client.getProperties("user/")).containsOnlyKeys("user/ada", "user/bob");
    assertThat(client.getState().getLatestSnapshot().tables()).hasSize(2);
  }

  private void skipDrop(DefinitionKind kind, String name) {
    client.changeDefinitions(batch -> batch.recordSkippedDrop(kind, name));
  }

  private void emptyCatalog(String newNodeId) throws IOException {
    client.close();
    cluster.stopAll();
    cluster.wipeDisk(0);
    client = cluster.startAll().startClient(newNodeId);
  }
}
