package io.loglake.catalog.service;

import static io.loglake.catalog.TestTables.COLUMNS;
import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.createCheckpoint;
import static io.loglake.catalog.TestTables.createFile;
import static io.loglake.catalog.TestTables.listFiles;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.state.CatalogStateMachine;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.catalog.state.ManifestStore;
import io.loglake.catalog.state.TableUpdate;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange.Operation;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitTimeCheckTest {
  private static final Map<String, String> RETENTION = Map.of("retention", "1d");
  private static final List<DataFile> FILES = List.of(createFile("file", 0, 1));

  private final CatalogStateMachine stateMachine =
      new CatalogStateMachine(new ManifestStore(MemoryObjectStore::new, 0));
  private final Catalog catalog = new LocalCatalog("local", stateMachine, Clock.systemUTC());
  private final long arrivalTableId = catalog.createTable("arrival", COLUMNS, RETENTION).tableId();
  private final long plainTableId = catalog.createTable("plain", COLUMNS, Map.of()).tableId();
  private final long timedTableId =
      catalog
          .createTable("timed", COLUMNS, Map.of("retention", "1d", "time_column", "event_time"))
          .tableId();

  @Test
  void leaderRefusesExpiringRowsWhileItsClockIsBehind(@TempDir Path directory) {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      Catalog client = cluster.startClient("client");
      long tableId = client.createTable("events", COLUMNS, RETENTION).tableId();
      Checkpoint checkpoint = createCheckpoint(client, tableId, 0, 0, 1);
      Catalog timeoutClient = cluster.startClient("other", Map.of("catalog.request_timeout", "3s"));
      cluster.isClockBehind = true;

      assertThatThrownBy(() -> timeoutClient.commitCheckpoint(checkpoint))
          .hasMessageContaining("a majority of the hosts");
      assertThat(listFiles(client, tableId)).isEmpty();
      appendRows(client, client.createTable("plain", COLUMNS, Map.of()).tableId(), 0, 1);

      cluster.isClockBehind = false;
      assertThat(client.commitCheckpoint(checkpoint)).isInstanceOf(CommitResult.Committed.class);
      assertThat(readTable(client, tableId).getRowCount()).isOne();
    }
  }

  @Test
  void refusesOnlyCheckpointsWithRecordsThatExpireByArrivalTime() {
    assertThat(isRefused(createAppend(arrivalTableId, FILES, List.of()))).isTrue();
    assertThat(isRefused(createAppend(timedTableId, FILES, FILES))).isTrue();
    assertThat(isRefused(createAppend(arrivalTableId, List.of(), List.of()))).isFalse();
    assertThat(isRefused(createAppend(timedTableId, FILES, List.of()))).isFalse();
    assertThat(isRefused(createAppend(plainTableId, FILES, FILES))).isFalse();
    assertThat(isRefused(createAppend(-1, FILES, FILES))).isFalse();
  }

  @Test
  void refusesOnlyStatementsThatInsertExpiringRows() {
    for (Operation operation : List.of(Operation.COMPACT, Operation.RETENTION, Operation.DELETE)) {
      TableUpdate rewrite = createUpdate(arrivalTableId, operation, null);
      assertThat(isRefused(new Command.ReplaceFiles(rewrite, null))).isFalse();
      assertThat(isRefused(createTransaction(rewrite))).isFalse();
    }
    for (TableUpdate insertion :
        List.of(
            createUpdate(arrivalTableId, Operation.INSERT, null),
            createUpdate(arrivalTableId, Operation.TRUNCATE, null),
            createUpdate(arrivalTableId, Operation.DELETE, 0L))) {
      assertThat(isRefused(new Command.ReplaceFiles(insertion, null))).isTrue();
      assertThat(isRefused(createTransaction(insertion))).isTrue();
    }
  }

  @Test
  void refusesATransactionThatSetsRetentionAndInserts() {
    TableUpdate insertion = createUpdate(plainTableId, Operation.INSERT, null);
    var alter = new Command.SetTableOptions("plain", RETENTION);
    var create = new Command.CreateTable("copy", COLUMNS, RETENTION, 99L);

    assertThat(isRefused(createTransaction(insertion))).isFalse();
    assertThat(isRefused(createTransaction(insertion, alter))).isTrue();
    assertThat(isRefused(createTransaction(createUpdate(99, Operation.INSERT, null), create)))
        .isTrue();
  }

  private boolean isRefused(Command command) {
    try {
      CommitTimeCheck.checkCommand(
          command, stateMachine.getState().getLatestSnapshot(), () -> true);
      return false;
    } catch (LogLakeException _) {
      return true;
    }
  }

  private static Command createAppend(
      long tableId, List<DataFile> files, List<DataFile> rejectedFiles) {
    return new Command.CommitCheckpoint(new Checkpoint(tableId, List.of(), files, rejectedFiles));
  }

  private static TableUpdate createUpdate(
      long tableId, Operation operation, @Nullable Long minInsertedMillis) {
    return new TableUpdate(
        tableId,
        operation,
        null,
        FILES,
        List.of(),
        List.of(),
        List.of(),
        Map.of(),
        minInsertedMillis,
        null,
        null);
  }

  private static Command createTransaction(TableUpdate update, Command.TableCommand... commands) {
    return new Command.CommitTransaction(
        0, List.of(), List.of(commands), List.of(), List.of(update));
  }
}
