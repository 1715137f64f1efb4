package io.loglake.catalog.backup;

import static io.loglake.catalog.TestCluster.waitUntil;
import static io.loglake.catalog.TestTables.createTable;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.Checkpoint.SourceRange;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.DefinitionKind;
import io.loglake.catalog.RestoreOptions;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.TestTables;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.client.RequiredObjects;
import io.loglake.catalog.raft.RaftOptions;
import io.loglake.catalog.state.Command;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A catalog that is not current, or not the only owner of its objects, must not act on them. */
@Execution(ExecutionMode.CONCURRENT)
class CatalogOwnershipTest {
  @TempDir Path directory;
  private final FailingStore store = new FailingStore();

  @ParameterizedTest(name = "offsetPercent={0}, isRebooted={1}")
  @CsvSource({"1,false", "1,true", "30,false", "30,true"})
  void suspendsSoleMemberWithDamagedLog(int offsetPercent, boolean isRebooted) throws IOException {
    try (var cluster = startCluster("first", 1)) {
      try (CatalogClient client = cluster.startClient("writer")) {
        createTable(client, "events");
        saveRows(client, 0, 20);
        waitUntil(() -> client.getBackupSnapshotId() == 21);
      }
      cluster.stopAll();
      flipLogBit(cluster.getDataDirectory(0), offsetPercent);
      if (isRebooted) {
        cluster.deleteWitness(0);
      }

      assertSuspendedUntilRestore(cluster.startAll().startClient("reader"), 20);
    }
  }

  @ParameterizedTest(name = "isRebooted={0}")
  @ValueSource(booleans = {false, true})
  void suspendsStaleMemberWithTwoEmptyMembers(boolean isRebooted) throws IOException {
    try (var cluster = startCluster("first", 3)) {
      try (CatalogClient client = cluster.startClient("writer")) {
        createTable(client, "events");
        saveRows(client, 0, 4);
        waitUntil(() -> Stream.of(0, 1, 2).allMatch(index -> cluster.getSnapshotId(index) == 5));
        cluster.stopMember(2);
        saveRows(client, 4, 20);
        waitUntil(() -> client.getBackupSnapshotId() == 21);
      }
      cluster.stopAll();
      for (int index = 0; index < 2; index++) {
        cluster.wipeDisk(index);
        if (isRebooted) {
          cluster.deleteWitness(index);
        }
      }

      assertSuspendedUntilRestore(cluster.startAll().startClient("reader"), 20);
    }
  }

  /** The store accepts nothing after the copy, so only the witness or the client knows more. */
  @ParameterizedTest(name = "hasWitness={0}")
  @ValueSource(booleans = {false, true})
  void suspendsRolledBackMemberThatIsAheadOfEveryBackup(boolean hasWitness) throws IOException {
    store.isFull = true;
    try (var cluster = startCluster("first", 1)) {
      CatalogClient client = cluster.startClient("writer");
      createTableWithoutBackup(client, "events");
      saveRows(client, 0, 5);
      cluster.stopAll();
      cluster.copyDisk(0);
      cluster.startAll();
      createTableWithoutBackup(client, "lost");
      if (hasWitness) {
        client.close();
      }
      cluster.stopAll();
      cluster.rollBackDisk(0);
      if (!hasWitness) {
        cluster.deleteWitness(0);
      }
      store.isFull = false;
      cluster.startAll();

      assertSuspendedUntilRestore(hasWitness ? cluster.startClient("reader") : client, 5);
    }
  }

  @Test
  void servesAfterRebootOnlyOnceTheStoreAnswers() throws IOException {
    try (var cluster = startCluster("first", 1)) {
      CatalogClient client = cluster.startClient("writer");
      createTable(client, "events");
      cluster.stopAll();
      cluster.deleteWitness(0);
      store.isUnreachable = true;
      cluster.startAll().awaitLeader();

      CatalogClient reader = cluster.startClient("reader", Map.of("catalog.request_timeout", "3s"));
      waitUntil(() -> reader.getState().getHeader().isInitialized());
      assertThatThrownBy(reader::openLatestSnapshot)
          .hasMessageContaining("compared with the object store");
      store.isUnreachable = false;
      saveRows(client, 0, 1);
    }
  }

  @Test
  void transfersOwnershipOnlyFromStoppedCluster() {
    try (var first = startCluster("first", 1);
        var second = startCluster("second", 1)) {
      CatalogClient firstClient = first.startClient("writer");
      CatalogClient secondClient = second.startClient("writer");
      createTable(firstClient, "events");
      saveRows(firstClient, 0, 5);
      waitUntil(() -> firstClient.getBackupSnapshotId() == 6);

      assertThatThrownBy(() -> secondClient.restoreBackup(null))
          .hasMessageContaining("A running cluster owns");
      saveRows(firstClient, 5, 10);
      waitUntil(() -> firstClient.getBackupSnapshotId() == 11);
      first.stopAll();
      secondClient.restoreBackup(null);
      saveRows(secondClient, 10, 12);
      first.startAll();

      waitUntil(() -> firstClient.getBackupSnapshotId() == 0);
      assertSuspended(firstClient);
      saveRows(secondClient, 12, 13);
      assertThat(listPaths("tables/")).hasSize(13);
    }
  }

  @ParameterizedTest(name = "firstPrefix={0}")
  @CsvSource({"catalog-,tables/", "tables/,catalog-"})
  void restoresCopyOfRunningStoreWholeOrNotAtAll(String firstPrefix, String secondPrefix) {
    var copy = new MemoryObjectStore();
    try (var first = startCluster("first", 1);
        var second = new TestCluster(directory.resolve("second"), 1, copy)) {
      CatalogClient client = first.startClient("writer");
      long tableId = createTable(client, "events");
      saveRows(client, 0, 2);
      waitUntil(() -> client.getBackupSnapshotId() == 3);
      copyObjects(firstPrefix, copy);
      DataFile merged = TestTables.createFile(client.allocateFilePath(tableId), 1, 2);
      store.writeObject(merged.path(), new byte[1]).join();
      client.replaceFiles(
          tableId, Operation.COMPACT, TestTables.listFiles(client, tableId), List.of(merged));
      waitUntil(() -> listPaths("tables/").equals(List.of(merged.path())));
      copyObjects(secondPrefix, copy);

      CatalogClient tool = second.startAll().startClient("tool");
      assertThatThrownBy(() -> tool.restoreBackup(null)).hasMessageContaining("missing object");

      copyObjects("", copy);
      tool.restoreBackup(null);
      assertThat(TestTables.listFiles(tool, tableId)).containsExactly(merged);
      saveRows(client, 2, 3);
    }
  }

  @Test
  void restoresBackupThatIsLargerThanOneLogEntry() {
    try (var cluster = startCluster("first", 1)) {
      CatalogClient client = cluster.startClient("writer");
      for (int index = 0; index < 5; index++) {
        long tableId = createTable(client, "table" + index);
        var random = new Random(index);
        List<DataFile> files =
            Stream.generate(
                    () -> TestTables.createRandomFile(client.allocateFilePath(tableId), random))
                .limit(25_000)
                .toList();
        saveCheckpoint(
            client,
            new Checkpoint(
                tableId,
                List.of(new SourceRange(0, 0, new SourcePosition("topic", 25_000, 0))),
                files,
                List.of()));
      }
      waitUntil(() -> client.getBackupSnapshotId() == 10);
    }
    assertThat(store.listObjects("catalog-backups/").join())
        .anyMatch(backup -> backup.sizeBytes() > RaftOptions.MAX_ENTRY_BYTES);
    try (var cluster = startCluster("second", 1)) {
      cluster.startClient("tool").restoreBackup(null);
      cluster.stopAll();

      try (CatalogSnapshot snapshot =
          cluster.startAll().startClient("reader").openLatestSnapshot()) {
        assertThat(snapshot.getTables())
            .hasSize(5)
            .allMatch(table -> table.getRowCount() == 25_000);
      }
    }
  }

  @ParameterizedTest(name = "hasStaleNode={0}")
  @ValueSource(booleans = {false, true})
  void freesFullStoreAndKeepsNewestBackupRestorable(boolean hasStaleNode) {
    List<DataFile> keptFiles;
    List<ObjectStore.ObjectInfo> tableObjects;
    try (var cluster = startCluster("first", 1)) {
      CatalogClient client = cluster.startClient("writer");
      long tableId = createTable(client, "events");
      saveRows(client, 0, 3);
      saveCheckpoint(
          client, TestTables.createCheckpoint(client, createTable(client, "dropped"), 0, 0, 1));
      waitUntil(() -> client.getBackupSnapshotId() == 6);
      tableObjects = store.listObjects("tables/").join();
      List<DataFile> files = TestTables.listFiles(client, tableId);
      keptFiles = files.subList(1, 3);
      DataFile merged = TestTables.createFile(client.allocateFilePath(tableId), 1, 2);
      store.writeObject(merged.path(), new byte[1]).join();
      store.isFull = true;

      client.replaceFiles(tableId, Operation.COMPACT, keptFiles, List.of(merged));
      client.replaceFiles(tableId, Operation.RETENTION, files.subList(0, 1), List.of());
      assertAppliedWithoutBackup(() -> client.dropTable("dropped"));

      waitUntil(() -> listPaths("tables/").size() <= 3);
      int refusedCount = store.refusedWriteCount.get();
      waitUntil(() -> store.refusedWriteCount.get() >= refusedCount + 6);
      assertThat(listPaths("tables/"))
          .containsExactlyInAnyOrder(
              keptFiles.get(0).path(), keptFiles.get(1).path(), merged.path());
      assertThat(listRequiredPaths(client)).containsAll(listPaths("tables/"));
    }
    store.isFull = false;
    if (hasStaleNode) {
      store.staleObjects = tableObjects;
    }
    try (var cluster = startCluster("second", 1)) {
      CatalogClient client = cluster.startClient("tool");
      List<String> omissions = new ArrayList<>();
      assertThatThrownBy(() -> client.restoreBackup(null))
          .hasMessageContainingAll(
              "--omit-missing-files events",
              "--omit-table dropped",
              "table=events, rowCount=1, tableRowCount=3, minTime=");
      client.restoreBackup(
          new RestoreOptions(null, false, Set.of("dropped"), Set.of("events")), omissions::add);

      assertThat(TestTables.listFiles(client, getTableId(client)))
          .containsExactlyInAnyOrderElementsOf(keptFiles);
      assertThat(client.getState().getLatestSnapshot().findTable("dropped")).isEmpty();
      assertThat(omissions)
          .satisfiesExactly(
              omission -> assertThat(omission).contains("table=events, rowCount=1,"),
              omission ->
                  assertThat(omission).isEqualTo("Omitted a table: table=dropped, rowCount=1"));
    }
  }

  @Test
  void restoreKeepsADropThatWasAcknowledgedOnAFullStore() {
    try (var cluster = startCluster("first", 1)) {
      CatalogClient client = cluster.startClient("writer");
      createTable(client, "dropped");
      store.isFull = true;

      assertAppliedWithoutBackup(() -> client.dropTable("dropped"));
      // DROP TABLE IF EXISTS repeats the statement as an empty batch.
      assertAppliedWithoutBackup(() -> client.changeDefinitions(_ -> {}));

      store.isFull = false;
      waitUntil(() -> client.getBackupSnapshotId() == 2);
      client.changeDefinitions(_ -> {});
    }

    try (var cluster = startCluster("second", 1)) {
      CatalogClient client = cluster.startClient("tool");
      client.restoreBackup(null);

      assertThat(client.getState().getLatestSnapshot().findTable("dropped"))
          .as("the table whose drop was acknowledged")
          .isEmpty();
    }
  }

  @Test
  @ExpectedFailure(value = "N395", message = "The change is in effect")
  void acknowledgesADropOnAFullStore() {
    try (var cluster = startCluster("first", 1)) {
      createTable(cluster.startClient("writer"), "dropped");
      store.isFull = true;

      CatalogClient client = cluster.startClient("client");
      client.dropTable("dropped");

      assertThat(client.getState().getLatestSnapshot().tables()).isEmpty();
    }
  }

  /** No node of the second cluster has an id and address that the backup records. */
  @Test
  void restoreOntoNewNodesKeepsAnAcknowledgedDropOfAnAbsentUser() {
    // Both clusters bind their ports at once, so that their addresses differ.
    try (var first = startCluster("first", 1);
        var second = new TestCluster(directory.resolve("second"), 1, store)) {
      try (CatalogClient writer = first.startClient("writer")) {
        createTable(writer, "events");
        writer.changeDefinitions(batch -> batch.setProperty("user/ada", "{}"));
      }
      first.stopAll();

      CatalogClient client = second.startAll().startClient("tool");
      client.changeDefinitions(batch -> batch.recordSkippedDrop(DefinitionKind.USER, "ada"));
      client.restoreBackup(null);

      assertThat(client.findPropertyValue("user/ada"))
          .as("the user whose drop was acknowledged")
          .isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "TRUNCATE"})
  void freesFullStoreButAcknowledgesNoRowChange(Operation operation) {
    try (var cluster = startCluster("first", 1)) {
      CatalogClient client = cluster.startClient("writer");
      long tableId = createTable(client, "events");
      saveRows(client, 0, 2);
      waitUntil(() -> client.getBackupSnapshotId() == 3);
      List<DataFile> removedFiles =
          operation == Operation.DELETE ? TestTables.listFiles(client, tableId) : List.of();
      store.isFull = true;

      assertAppliedWithoutBackup(
          () ->
              client.commitTransaction(
                  batch ->
                      batch.changeFiles(
                          new Catalog.FileChange(
                              batch.getTable("events"),
                              operation,
                              removedFiles,
                              List.of(),
                              List.of(),
                              List.of()))));
      assertAppliedWithoutBackup(() -> client.commitTransaction(_ -> {}));

      waitUntil(() -> listPaths("tables/").isEmpty());
    }
  }

  @Test
  void restoresNoPartialTableAfterDropFreesFullStore() {
    String keptPath;
    String droppedPath;
    try (var cluster = startCluster("first", 1)) {
      CatalogClient client = cluster.startClient("writer");
      long tableId = createTable(client, "events");
      saveRows(client, 0, 3);
      long keptId = createTable(client, "kept");
      saveCheckpoint(client, TestTables.createCheckpoint(client, keptId, 0, 0, 1));
      waitUntil(() -> client.getBackupSnapshotId() == 6);
      keptPath = TestTables.listFiles(client, keptId).getFirst().path();
      droppedPath = TestTables.listFiles(client, tableId).getFirst().path();
      store.isFull = true;

      assertAppliedWithoutBackup(() -> client.dropTable("events"));

      waitUntil(() -> listPaths("tables/").equals(List.of(keptPath)));
    }
    store.isFull = false;
    // One deletion was interrupted, and a file of the other table is lost.
    store.writeObject(droppedPath, new byte[1]).join();
    store.deleteObject(keptPath).join();
    try (var cluster = startCluster("second", 1)) {
      CatalogClient client = cluster.startClient("tool");
      var options = new RestoreOptions(null, false, Set.of("events"), Set.of());
      assertThatThrownBy(() -> client.restoreBackup(options, _ -> {}))
          .hasMessageContaining(keptPath);
      store.writeObject(keptPath, new byte[1]).join();
      assertThatThrownBy(() -> client.restoreBackup(null))
          .hasMessageContaining("table=events, rowCount=2,");
      client.restoreBackup(options, _ -> {});

      try (CatalogSnapshot snapshot = client.openLatestSnapshot()) {
        assertThat(snapshot.findTable("events")).isEmpty();
        assertThat(snapshot.listObjectPaths()).containsExactly(keptPath);
      }
    }
  }

  @Test
  void deletesOnlyItsOwnSealsOfAnEarlierVersion() {
    try (var cluster = new TestCluster(directory, 1, store)) {
      cluster.settings.put("catalog.upload_timeout", "1s");
      CatalogClient client = cluster.startAll().startClient("writer");
      createTable(client, "events");
      String storageId = client.getState().getHeader().storageId();

      for (String prefix :
          List.of("seals/other", "seals/" + storageId, "table-seals/" + storageId)) {
        store.writeObject("catalog-" + prefix + "/0-a.seal", new byte[1]).join();
      }

      waitUntil(
          () ->
              listPaths("catalog-table-seals/").isEmpty()
                  && listPaths("catalog-seals/" + storageId).isEmpty());
      assertThat(listPaths("catalog-seals/")).containsExactly("catalog-seals/other/0-a.seal");
    }
  }

  @Test
  void refusesRestoreWithLostFileAfterRetentionFreesFullStore() {
    String lostPath;
    try (var cluster = startCluster("first", 1)) {
      CatalogClient client = cluster.startClient("writer");
      long tableId = createTable(client, "events");
      saveRows(client, 0, 2);
      waitUntil(() -> client.getBackupSnapshotId() == 3);
      List<DataFile> files = TestTables.listFiles(client, tableId);
      lostPath = files.getLast().path();
      store.isFull = true;
      client.replaceFiles(tableId, Operation.RETENTION, files.subList(0, 1), List.of());
      waitUntil(() -> listPaths("tables/").equals(List.of(lostPath)));
    }
    store.isFull = false;
    store.deleteObject(lostPath).join();

    try (var cluster = startCluster("second", 1)) {
      CatalogClient client = cluster.startClient("tool");
      assertThatThrownBy(() -> client.restoreBackup(null)).hasMessageContaining(lostPath);
    }
  }

  @Test
  void keepsFilesOfNewestBackupWhileBackupsFailOnStoreWithSpace() {
    try (var cluster = startCluster("first", 1)) {
      CatalogClient client = cluster.startClient("writer");
      createTable(client, "events");
      saveRows(client, 0, 3);
      waitUntil(() -> client.getBackupSnapshotId() == 4);
      store.writeErrorCode = ErrorCode.UNAVAILABLE;
      store.isFull = true;

      client.submitCommand(new Command.DropTable("events"));

      waitUntil(() -> store.refusedWriteCount.get() >= 6);
      assertThat(listPaths("tables/")).hasSize(3);
      store.isFull = false;
      waitUntil(() -> listPaths("tables/").isEmpty());
    }
  }

  @ParameterizedTest(name = "areBackupsFailing={0}")
  @ValueSource(booleans = {false, true})
  void boundsHistoryAndKeepsFilesOfBackupOrOpenSnapshot(boolean areBackupsFailing) {
    try (var cluster = new TestCluster(directory, 1, store)) {
      cluster.heapBytes = 40 << 10;
      cluster.settings.putAll(
          Map.of(
              "catalog.snapshot_retention",
              "1s",
              "catalog.upload_timeout",
              "1s",
              "catalog.node_timeout",
              "12s"));
      CatalogClient client = cluster.startAll().startClient("writer");
      long tableId = createTable(client, "events");
      // A commit that takes longer than catalog.upload_timeout conflicts.
      waitUntil(
          () ->
              client.commitCheckpoint(TestTables.createCheckpoint(client, tableId, 0, 0, 1))
                  instanceof CommitResult.Committed);
      List<DataFile> files = TestTables.listFiles(client, tableId);
      store.writeObject(files.getFirst().path(), new byte[1]).join();
      waitUntil(() -> client.getBackupSnapshotId() == 2);
      CatalogSnapshot open = client.openLatestSnapshot();
      if (areBackupsFailing) {
        open.close();
        store.writeErrorCode = ErrorCode.UNAVAILABLE;
        store.isFull = true;
      }

      client.replaceFiles(tableId, Operation.RETENTION, files, List.of());
      for (int offset = 1; offset < 30; offset++) {
        var ranges = TestTables.createCheckpoint(client, tableId, 0, offset, offset + 1).ranges();
        client.commitCheckpoint(new Checkpoint(tableId, ranges, List.of(), List.of()));
      }

      waitUntil(() -> client.getState().getHeader().firstStoredSnapshotId() > 10);
      long uploadEpoch = client.getState().getHeader().uploadEpoch();
      waitUntil(() -> client.getState().getHeader().uploadEpoch() > uploadEpoch + 6);
      assertThat(listPaths("tables/")).containsExactly(files.getFirst().path());
      if (areBackupsFailing) {
        assertThat(listRequiredPaths(client)).contains(files.getFirst().path());
      }
      open.close();
      store.isFull = false;
      waitUntil(() -> listPaths("tables/").isEmpty());
    }
  }

  private TestCluster startCluster(String name, int memberCount) {
    var cluster = new TestCluster(directory.resolve(name), memberCount, store);
    cluster.settings.put("catalog.snapshot_retention", "100ms");
    return cluster.startAll();
  }

  private void assertSuspendedUntilRestore(CatalogClient client, int rowCount) {
    assertSuspended(client);
    assertThat(listPaths("tables/")).hasSize(rowCount);
    client.restoreBackup(null);
    assertThat(readTable(client, getTableId(client)).getRowCount()).isEqualTo(rowCount);
    saveRows(client, rowCount, rowCount + 1);
  }

  private static void assertSuspended(CatalogClient client) {
    assertThatThrownBy(client::openLatestSnapshot).hasMessageContaining("loglake catalog restore");
    assertThatThrownBy(() -> client.openSnapshot(1))
        .hasMessageContaining("loglake catalog restore");
    assertThatThrownBy(() -> createTable(client, "other"))
        .hasMessageContaining("loglake catalog restore");
    assertThat(client.getBackupSnapshotId()).isZero();
  }

  private static long getTableId(Catalog catalog) {
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      return snapshot.findTable("events").orElseThrow().getDefinition().tableId();
    }
  }

  private static void createTableWithoutBackup(Catalog catalog, String name) {
    assertAppliedWithoutBackup(() -> createTable(catalog, name));
  }

  private static void assertAppliedWithoutBackup(ThrowingCallable change) {
    assertThatThrownBy(change)
        .hasMessageStartingWith("The change is in effect")
        .isInstanceOfSatisfying(
            LogLakeException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  private void saveRows(Catalog catalog, long startOffset, long endOffset) {
    for (long offset = startOffset; offset < endOffset; offset++) {
      saveCheckpoint(
          catalog,
          TestTables.createCheckpoint(catalog, getTableId(catalog), 0, offset, offset + 1));
    }
  }

  private void saveCheckpoint(Catalog catalog, Checkpoint checkpoint) {
    checkpoint.dataFiles().forEach(file -> store.writeObject(file.path(), new byte[1]).join());
    assertThat(catalog.commitCheckpoint(checkpoint)).isInstanceOf(CommitResult.Committed.class);
  }

  /** Skips an object that is deleted after the listing, such as an old claim. */
  private void copyObjects(String prefix, MemoryObjectStore target) {
    for (String path : listPaths(prefix)) {
      store
          .readObject(path)
          .thenCompose(content -> target.writeObject(path, content))
          .exceptionally(_ -> null)
          .join();
    }
  }

  private static Set<String> listRequiredPaths(CatalogClient client) {
    try (CatalogSnapshot latest = client.openLatestSnapshot()) {
      return RequiredObjects.listPaths(client, latest);
    }
  }

  private List<String> listPaths(String prefix) {
    return store.listObjects(prefix).join().stream().map(ObjectInfo::path).toList();
  }

  private static void flipLogBit(Path dataDirectory, int offsetPercent) throws IOException {
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path file :
          paths.filter(path -> path.getFileName().toString().startsWith("log_")).toList()) {
        byte[] content = Files.readAllBytes(file);
        content[content.length * offsetPercent / 100] ^= 4;
        Files.write(file, content);
      }
    }
  }

  /** Refuses the catalog's own objects while full, and listings while unreachable. */
  private static final class FailingStore extends ForwardingObjectStore {
    final AtomicInteger refusedWriteCount = new AtomicInteger();
    volatile boolean isFull;
    volatile boolean isUnreachable;
    volatile ErrorCode writeErrorCode = ErrorCode.DISK_FULL;

    /** What a blob node that misses deletions adds to a listing. */
    volatile List<ObjectInfo> staleObjects = List.of();

    FailingStore() {
      super(new MemoryObjectStore());
    }

    @Override
    public CompletableFuture<Void> writeObject(String path, byte[] content) {
      if (!isFull || path.startsWith("tables/")) {
        return super.writeObject(path, content);
      }
      refusedWriteCount.incrementAndGet();
      return CompletableFuture.failedFuture(new LogLakeException(writeErrorCode, "Injected fault"));
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
      return isUnreachable
          ? CompletableFuture.failedFuture(
              new LogLakeException(ErrorCode.UNAVAILABLE, "Injected fault"))
          : listObjects(prefix).thenApply(objects -> addStaleObjects(objects, prefix));
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(
        String prefix, Map<String, String> expectedDiskIdsByNodeId) {
      return listObjectsFromQuorum(prefix);
    }

    @Override
    public CompletableFuture<Set<String>> findDeletedObjects(Set<String> paths) {
      Set<String> deletedPaths = new HashSet<>(paths);
      listObjects("").join().forEach(object -> deletedPaths.remove(object.path()));
      return CompletableFuture.completedFuture(deletedPaths);
    }

    private List<ObjectInfo> addStaleObjects(List<ObjectInfo> objects, String prefix) {
      return Stream.concat(objects.stream(), staleObjects.stream())
          .filter(object -> object.path().startsWith(prefix))
          .distinct()
          .toList();
    }
  }
}
