package io.loglake.catalog;

import static io.loglake.catalog.TestCluster.waitUntil;
import static io.loglake.catalog.TestTables.createTable;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Checkpoint.SourceRange;
import io.loglake.catalog.raft.RaftOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A catalog that is not current, or not the only owner of its objects, must not act on them. */
@Execution(ExecutionMode.CONCURRENT)
class CatalogOwnershipTest {
  private static final long TABLE_ID = 1;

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
      createTable(client, "events");
      saveRows(client, 0, 5);
      cluster.stopAll();
      cluster.copyDisk(0);
      cluster.startAll();
      createTable(client, "lost");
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
      waitUntil(() -> reader.state.getHeader().isInitialized());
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

  @Test
  void keepsFilesOfNewestBackupWhileStoreIsFull() {
    try (var cluster = startCluster("first", 1)) {
      CatalogClient client = cluster.startClient("writer");
      createTable(client, "events");
      saveRows(client, 0, 3);
      waitUntil(() -> client.getBackupSnapshotId() == 4);
      store.isFull = true;

      client.dropTable("events");

      waitUntil(() -> store.refusedWriteCount.get() >= 6);
      assertThat(listPaths("tables/")).hasSize(3);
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
    assertThat(readTable(client, TABLE_ID).getRowCount()).isEqualTo(rowCount);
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

  private void saveRows(Catalog catalog, long startOffset, long endOffset) {
    for (long offset = startOffset; offset < endOffset; offset++) {
      saveCheckpoint(
          catalog, TestTables.createCheckpoint(catalog, TABLE_ID, 0, offset, offset + 1));
    }
  }

  private void saveCheckpoint(Catalog catalog, Checkpoint checkpoint) {
    checkpoint.dataFiles().forEach(file -> store.writeObject(file.path(), new byte[1]).join());
    assertThat(catalog.commitCheckpoint(checkpoint)).isInstanceOf(CommitResult.Committed.class);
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

    FailingStore() {
      super(new MemoryObjectStore());
    }

    @Override
    public CompletableFuture<Void> writeObject(String path, byte[] content) {
      if (!isFull || path.startsWith("tables/")) {
        return super.writeObject(path, content);
      }
      refusedWriteCount.incrementAndGet();
      return CompletableFuture.failedFuture(
          new LogLakeException(ErrorCode.DISK_FULL, "Injected fault"));
    }

    @Override
    public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
      return isUnreachable
          ? CompletableFuture.failedFuture(
              new LogLakeException(ErrorCode.UNAVAILABLE, "Injected fault"))
          : listObjects(prefix);
    }
  }
}
