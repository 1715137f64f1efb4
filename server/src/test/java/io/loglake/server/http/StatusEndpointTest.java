package io.loglake.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.ReplayProgress;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.Json;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.TableChange;
import io.loglake.core.type.DataType;
import io.loglake.ingest.IngestAdmin.PartitionStatus;
import io.loglake.ingest.SourceTopics;
import io.loglake.server.config.ServerSettings;
import io.loglake.sql.SqlService;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusEndpointTest {
  @Test
  void holdsNoCopyOfTheTableListForStalledClients() throws IOException {
    Settings settings = new Settings(Map.of("http.port", "0"));
    LocalCatalog catalog = new LocalCatalog(Clock.systemUTC());
    List<Catalog.ColumnDefinition> columns =
        IntStream.range(0, 500)
            .mapToObj(
                index ->
                    new Catalog.ColumnDefinition("c%060d".formatted(index), DataType.BIGINT, true))
            .toList();
    for (int index = 0; index < 200; index++) {
      catalog.createTable("t" + index, columns, Map.of());
    }
    List<HttpURLConnection> connections = new ArrayList<>();
    try (HttpListener listener = new HttpListener(settings, ServerSettings.HTTP_PORT);
        SourceTopics topics = new SourceTopics(settings, catalog)) {
      registerEndpoint(listener, settings, catalog, topics);
      long initialBytes = HttpListenerTest.measureLiveBytes();
      try {
        for (int index = 0; index < 20; index++) {
          HttpURLConnection connection = openConnection(listener, "/v1/tables");
          connections.add(connection);
          assertThat(connection.getResponseCode()).isEqualTo(200);
        }

        // Each response has 9 MB.
        assertThat(HttpListenerTest.measureLiveBytes() - initialBytes).isLessThan(60 << 20);
        assertThat(Json.MAPPER.readTree(connections.getFirst().getInputStream()).required("tables"))
            .hasSize(200)
            .allMatch(table -> table.required("columns").size() == columns.size());
      } finally {
        connections.forEach(HttpURLConnection::disconnect);
      }
    }
  }

  @Test
  void reportsNoCountsForATableDuringItsReplay() throws IOException {
    Settings settings = new Settings(Map.of("http.port", "0"));
    LocalCatalog catalog = new LocalCatalog(Clock.systemUTC());
    var columns = List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, true));
    catalog.createTable("complete", columns, Map.of("source", "none"));
    long tableId = catalog.createTable("replayed", columns, Map.of()).tableId();
    catalog.compareAndSetProperty(ReplayProgress.getKey(tableId), 0, ReplayProgress.PENDING_VALUE);
    try (HttpListener listener = new HttpListener(settings, ServerSettings.HTTP_PORT);
        SourceTopics topics = new SourceTopics(settings, catalog)) {
      registerEndpoint(listener, settings, catalog, topics);

      var tables =
          Json.MAPPER
              .readTree(openConnection(listener, "/v1/status").getInputStream())
              .required("tables");

      assertThat(tables)
          .map(table -> table.required("row_count").asText())
          .containsExactly("0", "null");
      assertThat(tables)
          .map(table -> table.required("rejected_records").asText())
          .containsExactly("0", "null");
      assertThat(tables)
          .map(table -> table.required("problem").asText().contains("restored backup"))
          .containsExactly(false, true);
    }
  }

  private static void registerEndpoint(
      HttpListener listener, Settings settings, Catalog catalog, SourceTopics topics) {
    NodeContext context =
        new NodeContext(
            "test",
            Path.of("."),
            settings,
            1,
            1 << 20,
            0,
            Clock.systemUTC(),
            new SimpleMeterRegistry());
    new StatusEndpoint(
            context,
            catalog,
            new MemoryObjectStore(),
            topics,
            new FreshnessMonitor(catalog, topics),
            new SqlService(catalog, null, new MemoryObjectStore(), settings))
        .register(listener, TestAuthenticators.create("secret", _ -> Optional.empty()));
  }

  private static HttpURLConnection openConnection(HttpListener listener, String path)
      throws IOException {
    URI uri = URI.create("http://127.0.0.1:" + listener.getAddress().getPort() + path);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
    connection.setRequestProperty(
        "Authorization",
        "Basic "
            + Base64.getEncoder().encodeToString("admin:secret".getBytes(StandardCharsets.UTF_8)));
    return connection;
  }

  /** The checkpoints are 10 ms apart, from time 0. */
  @ParameterizedTest
  @CsvSource({
    "0, 5, true",
    "0 0, 5, true",
    "0 7, 5, false",
    "0 7 7, 5, false",
    "0 7 7, 15, true",
    "0 7 7 8, 15, false",
    "0 7, 99, false",
    "7 7, 5, true",
    "7 7, -5, false"
  })
  void reportsRejectionsOnlyIfNoRowFollows(
      String rowCounts, long rejectedAtMillis, boolean expected) {
    List<Catalog.SnapshotSummary> commits = new ArrayList<>();
    for (String rowCount : rowCounts.split(" ", -1)) {
      commits.add(
          new Catalog.SnapshotSummary(
              1,
              "events",
              commits.size(),
              10L * commits.size(),
              TableChange.Operation.APPEND,
              Long.parseLong(rowCount),
              0,
              0));
    }

    assertThat(
            TableProblems.rejectsAllRecords(
                commits.getLast().rowCount(), commits, rejectedAtMillis))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "running, 10, 0, 0",
    "stalled, 15, 5, 5",
    "stopped, 15, 5, 5",
    "stopped, 3, 0, ",
    "stopped, 15, , ",
    "unavailable, , , "
  })
  void reportsLagOnlyIfTheOffsetsAreComparable(
      String state, Long endOffset, Long lagRecords, Long expectedLag) {
    PartitionStatus partition =
        new PartitionStatus(1, "events", 0, List.of(), 10L, endOffset, lagRecords, state, null);

    assertThat(StatusEndpoint.findTotalLag(List.of(partition))).isEqualTo(expectedLag);
  }
}
