package io.loglake.catalog.state;

import static io.loglake.catalog.TestTables.COLUMNS;
import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.assertFailsWith;
import static io.loglake.catalog.TestTables.createFile;
import static io.loglake.catalog.TestTables.createTable;
import static io.loglake.catalog.TestTables.listFiles;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.Catalog.FileChange;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.TableDefinitions;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.client.RequiredObjects;
import io.loglake.catalog.service.GarbageCollector;
import io.loglake.core.ErrorCode;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.type.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The DDL, properties and files of a transaction commit together and survive a restore. */
@Execution(ExecutionMode.CONCURRENT)
class TransactionTest {
  @TempDir Path directory;
  private final LocalCatalog catalog = new LocalCatalog();
  private final TableDefinition events = catalog.createTable("events", COLUMNS, Map.of());
  private final long tableId = events.tableId();

  @Test
  void showsNoPartOfATransactionAfterAnyDelta() {
    var leader = new CatalogStateMachine(catalog.getState().getManifestStore());
    var client = new LocalCatalog("client", leader, Clock.systemUTC());
    client.submitCommand(new Command.Initialize("catalog"));
    createTable(client, "events");
    var replica = new CatalogState(catalog.getState().getManifestStore());
    replica.loadImage(client.getState().createImage(true));

    client.changeDefinitions(
        batch -> {
          batch.renameTable("events", "old");
          batch.createTable("new", COLUMNS, Map.of());
          batch.renameTable("new", "events");
          batch.dropTable("old");
        });
    client.changeDefinitions(
        batch -> {
          batch.dropTable("events");
          batch.setProperty("view/first", "");
        });
    client.changeDefinitions(
        batch -> {
          batch.setProperty("view/first", null);
          batch.setProperty("view/second", "");
        });
    client.changeDefinitions(
        batch -> {
          batch.setProperty("view/second", null);
          batch.createTable("events", COLUMNS, Map.of());
        });

    for (byte[] delta : leader.getDeltaLog().readDeltas(replica.getSequence(), Long.MAX_VALUE)) {
      replica.applyDelta(CatalogCodec.decode(delta, Delta.class), delta.length);
      CatalogView view = replica.getView();
      assertThat(
              view.getProperties("view/").size()
                  + view.snapshot().findTable("events").stream().count())
          .isOne();
    }
    assertThat(replica.getPosition()).isEqualTo(client.getState().getPosition());
  }

  @Test
  void replacesATableWithItsRowsOrKeepsIt() {
    long newId = catalog.reserveTableId();
    DataFile expiredFile = allocateFile(catalog, newId, 1);
    catalog.submitCommand(
        new Command.AdvanceHeader(catalog.getState().getHeader().catalogId(), 0, 0, 9, 0));

    assertThat(catalog.commitTransaction(createReplacement(newId, expiredFile)))
        .isInstanceOf(CommitResult.Conflict.class);
    assertThat(readTable(catalog, tableId).getDefinition()).isEqualTo(events);
    catalog.changeDefinitions(createReplacement(newId, allocateFile(catalog, newId, 5)));

    assertThat(catalog.listSnapshots())
        .filteredOn(snapshot -> snapshot.tableId() == newId)
        .extracting(Catalog.SnapshotSummary::operation, Catalog.SnapshotSummary::rowCount)
        .containsExactly(tuple(Operation.CREATE, 5L));
    assertFailsWith(
        ErrorCode.DUPLICATE_OBJECT,
        () ->
            catalog.changeDefinitions(
                batch -> batch.createTable(newId, "other", COLUMNS, Map.of())));
  }

  @ParameterizedTest
  @EnumSource(names = {"INSERT", "DELETE", "TRUNCATE"})
  void keepsTheDdlAndTheFilesOfOneTable(Operation operation) {
    appendRows(catalog, tableId, 0, 2);
    List<DataFile> oldFiles = listFiles(catalog, tableId);

    catalog.changeDefinitions(
        batch -> {
          batch.renameTable("events", "renamed");
          batch.changeFiles(
              createChange(
                  events,
                  operation,
                  operation == Operation.DELETE ? oldFiles : List.of(),
                  List.of(allocateFile(catalog, tableId, 5))));
        });

    TableSnapshot table = readTable(catalog, tableId);
    assertThat(table.getDefinition().name()).isEqualTo("renamed");
    assertThat(table.getRowCount()).isEqualTo(operation.erasesRows() ? 5 : 7);
    assertThat(GarbageCollector.listReplacedPaths(catalog.getState().getHistory()))
        .containsExactlyInAnyOrderElementsOf(
            oldFiles.stream().filter(_ -> operation.erasesRows()).map(DataFile::path).toList());
  }

  @Test
  void givesEachTableItsOwnId() {
    long reservedId = catalog.reserveTableId();
    catalog.changeDefinitions(
        batch -> {
          List.of("a", "b", "c").forEach(name -> batch.createTable(name, COLUMNS, Map.of()));
          batch.createTable(reservedId, "d", COLUMNS, Map.of());
          batch.dropTable("a");
        });
    createTable(catalog, "e");

    assertThat(catalog.createValidationBatch().listTables())
        .extracting(TableDefinition::name)
        .containsExactly("b", "c", "d", "e", "events");
  }

  @Test
  void refusesFilesWhoseFieldIdAnotherColumnHasTaken() {
    var column = new ColumnDefinition("mine", DataType.BIGINT, true);
    DefinitionBatch validation = catalog.createValidationBatch();
    validation.addColumn("events", column);
    catalog.addColumn("events", new ColumnDefinition("other", DataType.BIGINT, true));

    assertFailsWith(
        ErrorCode.SERIALIZATION_FAILURE,
        () ->
            catalog.commitTransaction(
                batch -> {
                  batch.addColumn("events", column);
                  batch.changeFiles(createInsertion(validation.getTable("events")));
                }));
    catalog.changeDefinitions(batch -> batch.changeFiles(createInsertion(events)));

    assertThat(readTable(catalog, tableId).getRowCount()).isOne();
  }

  @Test
  void refusesFilesOfATableThatIsDroppedDuringTheCommit() {
    assertFailsWith(
        ErrorCode.SERIALIZATION_FAILURE,
        () ->
            commitAfter(
                () -> catalog.dropTable("events"),
                batch -> batch.changeFiles(createInsertion(events))));
  }

  @Test
  void checksAGrantThatIsRevokedDuringTheCommitAgain() {
    catalog.changeDefinitions(batch -> batch.setProperty("grant/ada", "insert"));

    commitAfter(
        () -> catalog.changeDefinitions(batch -> batch.setProperty("grant/ada", null)),
        batch -> {
          if (!batch.findProperties("grant/").isEmpty()) {
            batch.changeFiles(createInsertion(events));
          }
        });

    assertThat(readTable(catalog, tableId).getRowCount()).isZero();
  }

  @Test
  void failsAReadPreconditionOnlyAfterAStatement() {
    long snapshotId = readTable(catalog, tableId).getVersion();
    Consumer<DefinitionBatch> insertion =
        batch -> {
          batch.requireUnchanged(tableId, snapshotId);
          batch.changeFiles(createInsertion(events));
        };
    appendRows(catalog, tableId, 0, 2);
    catalog.replaceFiles(
        tableId,
        Operation.COMPACT,
        listFiles(catalog, tableId),
        List.of(allocateFile(catalog, tableId, 2)));

    assertFailsWith(
        ErrorCode.SERIALIZATION_FAILURE,
        () -> commitAfter(() -> catalog.changeDefinitions(insertion), insertion));
    catalog.expireSnapshotsBefore(catalog.reserveId());
    assertFailsWith(ErrorCode.SERIALIZATION_FAILURE, () -> catalog.commitTransaction(insertion));

    assertThat(readTable(catalog, tableId).getRowCount()).isEqualTo(3);
  }

  @Test
  void keepsTheAttributesOfARenamedColumnAndFencesItsParsers() {
    catalog.addColumn(
        "events", new ColumnDefinition("small", DataType.INTEGER, true, true, "$.a.b"));
    List<TableDefinition> versions =
        new ArrayList<>(List.of(readTable(catalog, tableId).getDefinition()));
    for (Consumer<DefinitionBatch> builder :
        List.<Consumer<DefinitionBatch>>of(
            batch -> batch.renameColumn("events", "small", "tiny"),
            batch -> batch.dropColumn("events", "kind"),
            batch -> batch.setTableOptions("events", Map.of("round_decimals", "true")))) {
      catalog.changeDefinitions(builder);
      versions.add(readTable(catalog, tableId).getDefinition());
    }

    assertThat(TableDefinitions.getDeclaredColumn(versions.getLast(), "tiny"))
        .extracting("isSmallint", "path", "formerNames")
        .containsExactly(true, "$.a.b", List.of("small"));
    assertThat(versions).extracting(Checkpoint::computeParsingFingerprint).doesNotHaveDuplicates();
  }

  @Test
  void keepsPositionsAndArrivalDelaysAtATruncation() {
    appendRows(catalog, tableId, 0, 2);
    TableState.Image expected = catalog.getState().getLatestSnapshot().getTable(tableId).toImage();

    catalog.changeDefinitions(
        batch -> batch.changeFiles(createChange(events, Operation.TRUNCATE, List.of(), List.of())));

    TableState.Image actual = catalog.getState().getLatestSnapshot().getTable(tableId).toImage();
    assertThat(actual.rowCount()).isZero();
    assertThat(actual.positions()).isEqualTo(expected.positions());
    assertThat(actual.arrivalDelays()).isNotNull().isEqualTo(expected.arrivalDelays());
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "TRUNCATE"})
  void restoresAcknowledgedRowChangesAndRefusesEarlierTransactions(Operation operation)
      throws IOException {
    try (var cluster = new TestCluster(directory, 1)) {
      cluster.settings.put("catalog.claim_interval", "200ms");
      CatalogClient client = cluster.startAll().startClient("client");
      TableDefinition table = client.createTable("events", COLUMNS, Map.of());
      List<DataFile> oldFiles = List.of(storeFile(cluster, client, table));
      client.changeDefinitions(
          batch -> batch.changeFiles(createChange(table, Operation.INSERT, List.of(), oldFiles)));
      List<DataFile> newFiles = List.of(storeFile(cluster, client, table));
      client.changeDefinitions(
          batch ->
              batch.changeFiles(
                  createChange(
                      table,
                      operation,
                      operation == Operation.DELETE ? oldFiles : List.of(),
                      newFiles)));
      try (CatalogSnapshot latest = client.openLatestSnapshot()) {
        assertThat(RequiredObjects.listPaths(client, latest))
            .contains(oldFiles.getFirst().path(), newFiles.getFirst().path());
      }
      TableSnapshot expected = readTable(client, table.tableId());
      long lostId = client.reserveId();

      cluster.stopAll();
      cluster.wipeDisk(0);
      cluster.objectStore.deleteObject(oldFiles.getFirst().path()).join();
      cluster.startAll();
      client.restoreBackup(null);

      assertThat(listFiles(client, table.tableId())).isEqualTo(newFiles);
      assertThat(readTable(client, table.tableId()).getErasureVersion())
          .isEqualTo(expected.getVersion());
      assertThat(client.reserveId()).isGreaterThan(lostId);
      assertThatThrownBy(
              () -> client.commitTransaction(batch -> batch.requireSnapshot(expected.getVersion())))
          .hasMessageContaining("replaced or restored");
    }
  }

  /** Runs {@code concurrentAction} between the first run of {@code builder} and its command. */
  private void commitAfter(Runnable concurrentAction, Consumer<DefinitionBatch> builder) {
    var isFirstRun = new AtomicBoolean(true);
    catalog.changeDefinitions(
        builder.andThen(
            _ -> {
              if (isFirstRun.getAndSet(false)) {
                concurrentAction.run();
              }
            }));
  }

  private static Consumer<DefinitionBatch> createReplacement(long newId, DataFile file) {
    return batch -> {
      batch.dropTable("events");
      batch.createTable(newId, "events", COLUMNS, Map.of());
      batch.changeFiles(
          createChange(batch.getTable("events"), Operation.INSERT, List.of(), List.of(file)));
    };
  }

  private FileChange createInsertion(TableDefinition table) {
    return createChange(
        table, Operation.INSERT, List.of(), List.of(allocateFile(catalog, table.tableId(), 1)));
  }

  private static FileChange createChange(
      TableDefinition table,
      Operation operation,
      List<DataFile> removedFiles,
      List<DataFile> addedFiles) {
    return new FileChange(table, operation, removedFiles, addedFiles, List.of(), List.of());
  }

  private static DataFile allocateFile(Catalog client, long tableId, long rowCount) {
    return createFile(client.allocateFilePath(tableId), 0, rowCount);
  }

  private static DataFile storeFile(TestCluster cluster, Catalog client, TableDefinition table) {
    DataFile file = allocateFile(client, table.tableId(), 1);
    cluster.objectStore.writeObject(file.path(), new byte[1]).join();
    return file;
  }
}
