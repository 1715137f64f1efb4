package io.loglake.catalog.state;

import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.assertFailsWith;
import static io.loglake.catalog.TestTables.createTable;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.TestTables;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.state.CatalogStateMachine.Request;
import io.loglake.core.ErrorCode;
import io.loglake.core.type.DataType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command must not apply to state that its statement did not see. */
@Execution(ExecutionMode.CONCURRENT)
class LateCommandTest {
  private static final ColumnDefinition COLUMN =
      new ColumnDefinition("extra", DataType.BIGINT, true);

  @TempDir Path directory;
  private final LocalCatalog catalog = new LocalCatalog();

  @Test
  void refusesLateDdlForRecreatedTable() {
    createTable(catalog, "events");
    List<Request> requests =
        List.of(
            createRequest(batch -> batch.dropTable("events")),
            createRequest(batch -> batch.addColumn("events", COLUMN)),
            createRequest(batch -> batch.renameTable("events", "renamed")),
            createRequest(batch -> batch.renameColumn("events", "kind", "renamed")),
            createRequest(batch -> batch.dropColumn("events", "kind")),
            createRequest(batch -> batch.setTableOptions("events", Map.of("retention", "1s"))));
    catalog.dropTable("events");
    createTable(catalog, "events");

    requests.forEach(this::assertRefused);
  }

  @Test
  void refusesLateAlterAfterAlterThatChangedNoValue() {
    createTable(catalog, "events");
    catalog.setTableOptions("events", Map.of("retention", "30d"));
    Request request =
        createRequest(batch -> batch.setTableOptions("events", Map.of("retention", "1s")));
    catalog.setTableOptions("events", Map.of("retention", "30d"));

    assertRefused(request);
  }

  @Test
  void refusesLateCreationOfDroppedUser() {
    Request request = createRequest(batch -> batch.setProperty("user/ada", "admin"));
    catalog.changeDefinitions(batch -> batch.setProperty("user/ada", "admin"));
    catalog.changeDefinitions(batch -> batch.setProperty("user/ada", null));

    assertRefused(request);
  }

  @Test
  void neverRetriesOnRecreatedTable() {
    createTable(catalog, "events");
    var isFirstRun = new AtomicBoolean(true);

    assertFailsWith(
        ErrorCode.UNDEFINED_TABLE,
        () ->
            catalog.changeDefinitions(
                batch -> {
                  batch.dropTable("events");
                  if (isFirstRun.getAndSet(false)) {
                    catalog.dropTable("events");
                    appendRows(catalog, createTable(catalog, "events"), 0, 3);
                  }
                }));

    assertThat(
            catalog.getState().getLatestSnapshot().findTable("events").orElseThrow().getRowCount())
        .isEqualTo(3);
  }

  @Test
  void appliesAllCommandsOfBatchOrNone() {
    long tableId = createTable(catalog, "events");
    Command invalid =
        new Command.CommitTransaction(
            catalog.getState().getSequence(),
            List.of(),
            List.of(new Command.DropTable("events"), new Command.AddColumn("events", COLUMN, true)),
            List.of(new Command.SetProperty("user/ada", 0, "admin")),
            List.of());

    assertRefused(new Request("", invalid));
    catalog.changeDefinitions(
        batch -> {
          batch.dropTable("events");
          batch.createTable("events", TestTables.COLUMNS, Map.of());
          batch.addColumn("events", COLUMN);
          batch.setProperty("user/ada", "admin");
        });

    var definition =
        catalog.getState().getLatestSnapshot().findTable("events").orElseThrow().getDefinition();
    assertThat(definition.tableId()).isNotEqualTo(tableId);
    assertThat(definition.schema().columns()).anyMatch(column -> column.name().equals("extra"));
    assertThat(catalog.getProperties("user/")).containsOnlyKeys("user/ada");
  }

  @ParameterizedTest(name = "restartsLeader={0}")
  @ValueSource(booleans = {false, true})
  void refusesRequestThatArrivesAfterItsStatementFailed(boolean restartsLeader) {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      CatalogClient reader = cluster.startClient("reader");
      long tableId = createTable(reader, "events");
      CatalogClient client = startClientWithShortTimeout(cluster);
      cluster.delaysSubmissions = true;
      while (cluster.delayedSubmissions.isEmpty()) {
        assertFailsWith(ErrorCode.UNAVAILABLE, () -> client.dropTable("events"));
      }
      cluster.delaysSubmissions = false;
      if (restartsLeader) {
        cluster.stopAll();
        cluster.startAll();
      }
      appendRows(reader, tableId, 0, 1);

      cluster.delayedSubmissions.forEach(Runnable::run);

      assertThat(readTable(reader, tableId).getRowCount()).isEqualTo(1);
    }
  }

  @Test
  void neverRetriesStatementOfNodeThatWasPaused() {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      CatalogClient other = cluster.startClient("other");
      long tableId = createTable(other, "events");
      CatalogClient client = startClientWithShortTimeout(cluster);

      assertThatThrownBy(
              () ->
                  client.changeDefinitions(
                      batch -> {
                        if (!batch.getTable("events").options().containsKey("retention")) {
                          Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
                          other.setTableOptions("events", Map.of("retention", "30d"));
                        }
                        batch.setTableOptions("events", Map.of("retention", "1s"));
                      }))
          .hasMessageContaining("was not applied");

      assertThat(readTable(other, tableId).getDefinition().options())
          .containsEntry("retention", "30d");
    }
  }

  @Test
  void appliesConcurrentChangesOfOneTable() {
    try (var cluster = new TestCluster(directory, 1).startAll();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CatalogClient> clients = List.of(cluster.startClient("a"), cluster.startClient("b"));
      long tableId = createTable(clients.getFirst(), "events");

      IntStream.range(0, 12)
          .mapToObj(
              index ->
                  CompletableFuture.runAsync(
                      () ->
                          clients
                              .get(index % 2)
                              .addColumn(
                                  "events",
                                  new ColumnDefinition("c" + index, DataType.BIGINT, true)),
                      executor))
          .toList()
          .forEach(CompletableFuture::join);

      assertThat(readTable(clients.getFirst(), tableId).getDefinition().schema().columns())
          .hasSize(18);
    }
  }

  private static CatalogClient startClientWithShortTimeout(TestCluster cluster) {
    CatalogClient client = cluster.startClient("client", Map.of("catalog.request_timeout", "5s"));
    client.awaitReady(Duration.ofSeconds(40));
    return client;
  }

  private Request createRequest(Consumer<DefinitionBatch> builder) {
    var batch = new TransactionBuilder(catalog.getState(), 0, 0);
    builder.accept(batch);
    return new Request("", batch.createCommand(catalog.getState().getSequence(), List.of()));
  }

  private void assertRefused(Request request) {
    long sequence = catalog.getState().getSequence();
    Request decoded = CatalogCodec.decode(CatalogCodec.encode(request), Request.class);
    assertThat(catalog.submitRequest(decoded).isApplied()).isFalse();
    assertThat(catalog.getState().getSequence()).isEqualTo(sequence);
  }
}
