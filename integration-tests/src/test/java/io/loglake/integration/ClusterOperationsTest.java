package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.TimeRange;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.ClusterStatus;
import io.loglake.server.local.SqlConnections;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator does to a running cluster. */
class ClusterOperationsTest {
  private static final int ROW_COUNT = 1000;

  private static TestCluster cluster;
  private static String directory;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        TestCluster.start(
            TestCluster.FULL
                .withNodeCount(Role.WRITER, 1)
                .withSetting("log.format", "json")
                .withSetting("blob.repair_interval", "1s")
                .withSetting("blob.repair_delay", "2s"));
    directory = cluster.getDirectory().toString();
    cluster.execute(
        "CREATE TABLE readings (taken_at TIMESTAMP(3) NOT NULL, sensor BIGINT) WITH (time_column = 'taken_at', bucket_by = 'sensor', kafka_topic = 'readings', kafka_partitions = '2')");
    cluster.produce(
        "readings",
        IntStream.range(0, ROW_COUNT)
            .mapToObj("{\"taken_at\": \"2026-01-01T00:00:00\", \"sensor\": %d}"::formatted)
            .toList());
    cluster.waitForRowCount("readings", ROW_COUNT);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static JsonNode readStatus() throws IOException {
    return Json.MAPPER.readTree(
        Programs.runLogLake("cluster", "status", "--dir", directory, "--json").requireSuccess());
  }

  @Test
  void startRestartsOnlyTheNodesThatAreNotRunning() throws IOException {
    ClusterStatus before = cluster.getStatus();
    String pausedPid = before.getNode("query-2").pid().toString();
    cluster.getLocalCluster().killNodes(List.of("writer-1"));
    Programs.run(List.of("bash", "-c", "kill -STOP " + pausedPid), "").requireSuccess();

    JsonNode status = readStatus();
    Programs.run(List.of("bash", "-c", "kill -CONT " + pausedPid), "").requireSuccess();
    Programs.runLogLake("cluster", "start", "--dir", directory).requireSuccess();

    assertThat(status.fieldNames())
        .toIterable()
        .containsExactly("kafka", "sql_urls", "http_urls", "nodes");
    assertThat(status.get("nodes").get(0).fieldNames())
        .toIterable()
        .contains("id", "role", "pid", "state", "data_dir");
    assertThat(status.findValuesAsText("sql_url")).isEqualTo(before.sqlUrls());
    assertThat(
            status
                .get("nodes")
                .valueStream()
                .filter(node -> node.get("state").asText().equals("down"))
                .map(node -> node.get("id").asText()))
        .containsExactlyInAnyOrder("writer-1", "query-2");
    ClusterStatus after = cluster.getStatus();
    assertThat(after.nodes())
        .allMatch(ClusterStatus.NodeStatus::isUp)
        .filteredOn(node -> !node.pid().equals(before.getNode(node.id()).pid()))
        .extracting(ClusterStatus.NodeStatus::id)
        .containsExactly("writer-1");
    assertThat(after.sqlUrls()).isEqualTo(before.sqlUrls());
  }

  @Test
  void secondClusterOnTheSamePortsFailsToStart(@TempDir Path otherDirectory) {
    String basePort =
        Integer.toString(
            URI.create(cluster.getStatus().getNode("catalog-1").httpUrl()).getPort() - 1);

    Programs.Outcome outcome =
        Programs.runLogLake(
            "cluster",
            "start",
            "--dir",
            otherDirectory.toString(),
            "--base-port",
            basePort,
            "--catalog=1",
            "--blob=1",
            "--writer=0",
            "--query=0",
            "--kafka=0");

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(outcome.errorOutput().lines())
        .singleElement()
        .asString()
        .contains("Address already in use");
  }

  @Test
  void rollingRestartFailsNoQuery() {
    List<String> urls = cluster.getStatus().sqlUrls();
    String failoverUrl =
        urls.getFirst()
            .replace(
                "/loglake",
                ","
                    + URI.create(urls.getLast()).getAuthority().split("@", -1)[1]
                    + "/loglake?loadBalanceHosts=true");
    AtomicBoolean isRestarting = new AtomicBoolean(true);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> clients =
          IntStream.range(0, 2)
              .mapToObj(
                  _ ->
                      executor.submit(
                          () -> {
                            int queryCount = 0;
                            for (; isRestarting.get(); queryCount++) {
                              try (Connection connection = SqlConnections.connect(failoverUrl)) {
                                assertThat(
                                        TestCluster.readRows(
                                            connection
                                                .createStatement()
                                                .executeQuery(
                                                    "SELECT count(DISTINCT sensor) FROM readings")))
                                    .containsExactly(Integer.toString(ROW_COUNT));
                              }
                              Thread.sleep(50);
                            }
                            return queryCount;
                          }))
              .toList();

      Programs.Outcome restart = Programs.runLogLake("cluster", "restart", "--dir", directory);
      isRestarting.set(false);

      assertThat(restart.requireSuccess().lines()).hasSameSizeAs(cluster.getStatus().nodes());
      assertThat(clients).map(Futures::await).allMatch(queryCount -> queryCount > 10);
    }
  }

  @Test
  void refusesRollingRestartToAnIncompatibleVersion() {
    assertThatThrownBy(
            () -> cluster.getLocalCluster().checkRollingRestart(ClusterVersion.getLatest() + 1))
        .hasMessageContainingAll("catalog-1", "loglake cluster stop", "loglake cluster start");
  }

  @Test
  void refusesToStartBesideAnIncompatibleVersion() {
    assertThatThrownBy(
            () ->
                cluster
                    .getLocalCluster()
                    .start(
                        ClusterOptions.DEFAULTS.withNodeCount(Role.QUERY, 3),
                        ClusterVersion.getLatest() + 1))
        .hasMessageContaining("loglake cluster stop");
    cluster.getLocalCluster().stopNodes(List.of("writer-1"));
    try {
      assertThatThrownBy(
              () ->
                  cluster
                      .getLocalCluster()
                      .start(ClusterOptions.DEFAULTS, ClusterVersion.getLatest() + 1))
          .hasMessageContainingAll("catalog-1", "loglake cluster stop");
    } finally {
      cluster.getLocalCluster().start(ClusterOptions.DEFAULTS);
    }
  }

  @Test
  void decommissionMovesReplicasToANewNode() throws SQLException {
    assertThat(
            Programs.runLogLake("node", "decommission", "--dir", directory, "blob-1").errorOutput())
        .contains("add a node first");
    Programs.runLogLake("cluster", "start", "--dir", directory, "--blob", "4").requireSuccess();

    assertThat(
            Programs.runLogLake("node", "decommission", "--dir", directory, "blob-1")
                .requireSuccess())
        .contains("Removed blob-1");

    assertThat(Programs.runLogLake("node", "list", "--dir", directory).requireSuccess())
        .contains("blob-4")
        .doesNotContain("blob-1");
    assertThat(cluster.getLocalCluster().getNodeIds()).doesNotContain("blob-1");
    cluster.getLocalCluster().killNodes(List.of("blob-2", "blob-3"));
    try (ClusterConnection connection = cluster.connectAsTool();
        CatalogSnapshot snapshot = connection.getCatalog().openLatestSnapshot()) {
      assertThat(
              snapshot
                  .findTable("readings")
                  .orElseThrow()
                  .findFiles(BucketRange.ALL, TimeRange.ALL))
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(Futures.await(connection.getObjectStore().readObject(file.path())))
                      .hasSize((int) file.sizeBytes()));
    } finally {
      cluster.getLocalCluster().start(ClusterOptions.DEFAULTS);
    }
  }

  @Test
  void everyNodeServesProbesAndMetrics() throws IOException, InterruptedException {
    cluster
        .getStatus()
        .sqlUrls()
        .forEach(url -> Programs.runPsql(url, "SELECT count(*) FROM readings").requireSuccess());
    StringBuilder allMetrics = new StringBuilder();
    try (HttpClient client = HttpClient.newHttpClient()) {
      for (ClusterStatus.NodeStatus node : cluster.getStatus().nodes()) {
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () ->
                    client
                            .send(
                                HttpRequest.newBuilder(URI.create(node.httpUrl() + "/ready"))
                                    .build(),
                                HttpResponse.BodyHandlers.discarding())
                            .statusCode()
                        == 200);
        String metrics =
            client
                .send(
                    HttpRequest.newBuilder(URI.create(node.httpUrl() + "/metrics")).build(),
                    HttpResponse.BodyHandlers.ofString())
                .body();
        assertThat(metrics).contains("# TYPE jvm_memory_used_bytes gauge", "\nloglake_");
        allMetrics.append(metrics);
      }
    }

    String manual =
        Files.readString(Programs.REPOSITORY_ROOT.resolve("docs/operations/operations.md"));
    assertThat(
            Pattern.compile("`(loglake_\\w+)`")
                .matcher(manual)
                .results()
                .map(match -> match.group(1)))
        .isNotEmpty()
        .allMatch(name -> allMetrics.indexOf("# TYPE " + name + " ") >= 0, "is served");
    String alertRules =
        Files.readString(Programs.REPOSITORY_ROOT.resolve("deploy/prometheus-alerts.yml"));
    assertThat(
            Pattern.compile("loglake_\\w+").matcher(alertRules).results().map(MatchResult::group))
        .isNotEmpty()
        .allMatch(
            name -> Pattern.compile("\n" + name + "[ {]").matcher(allMetrics).find(),
            "has a sample");
  }

  @Test
  void logsAreJsonAndSecretsArePrivate() throws IOException, SQLException {
    cluster.execute("CREATE USER auditor PASSWORD 'auditor-password'");
    Programs.runPsql(
        cluster.getSqlUrl().replace(cluster.getAdminPassword(), "mistyped-password"), "SELECT 1");

    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(cluster.getLocalCluster().getConfigurationFile())))
        .isEqualTo("rw-------");
    assertThat(cluster.queryRows("SELECT sql_text FROM system.queries").toString())
        .doesNotContain("auditor-password");
    for (ClusterStatus.NodeStatus node : cluster.getStatus().nodes()) {
      String log = Files.readString(Path.of(node.logFile()));
      assertThat(log)
          .doesNotContain(
              cluster.getAdminPassword(),
              cluster.getLocalCluster().getSettings().get(NodeSettings.CLUSTER_SECRET),
              "auditor-password",
              "mistyped-password");
      assertThat(log.lines().filter(line -> line.startsWith("{")))
          .isNotEmpty()
          .allSatisfy(
              line ->
                  assertThat(Json.MAPPER.readTree(line).get("node").asText()).isEqualTo(node.id()));
    }
  }
}
