package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the restore procedure of docs/internals/catalog.md. */
class CatalogRestoreTest {
  @Test
  void restoresEveryRowAfterCatalogLosesItsDiskAndAfterItsLogIsDamaged(@TempDir Path directory)
      throws IOException, SQLException {
    try (TestCluster cluster =
        TestCluster.start(
            TestCluster.SMALL
                .withSetting("catalog.backup_interval", "20s")
                .withSetting("catalog.claim_interval", "500ms"))) {
      cluster.execute("CREATE TABLE events (id BIGINT NOT NULL) WITH (kafka_partitions = '3')");
      cluster.produce("events", createRecords(0, 1000));
      cluster.waitForRowCount("events", 1000);
      try (ClusterConnection connection = cluster.connectAsTool();
          CatalogSnapshot snapshot = connection.getCatalog().openLatestSnapshot()) {
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> connection.getCatalog().getBackupSnapshotId() >= snapshot.getSnapshotId());
      }
      cluster.produce("events", createRecords(1000, 2000));
      cluster.waitForRowCount("events", 2000);
      LocalCluster nodes = cluster.getLocalCluster();
      RestoreScenario.emptyCatalog(cluster);

      Programs.Outcome outcome =
          Programs.runLogLake("catalog", "restore", "--dir", cluster.getDirectory().toString());

      assertThat(outcome.exitCode()).as(outcome.toString()).isZero();
      cluster.execute(
          "CREATE TABLE imported (id BIGINT, clicks BIGINT) WITH (kafka_partitions = '1')");
      assertThat(importText(cluster, directory, "id,clicks\n1,5\n2,NA\n", ""))
          .startsWith("Saved 1 records, rejected 1");
      cluster.produce("events", createRecords(2000, 3000));
      cluster.waitForRowCount("events", 3000);
      assertThat(cluster.queryRows("SELECT count(DISTINCT id), min(id), max(id) FROM events"))
          .containsExactly("3000|0|2999");

      nodes.killAllNodes();
      flipLogBit(Path.of(cluster.getStatus().getNode("catalog-1").dataDirectory()));
      assertThatThrownBy(() -> nodes.startNodes(nodes.getNodeIds()))
          .hasMessageContaining("loglake catalog restore");
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> cluster.queryRows("SELECT count(*) FROM events"))
                      .hasMessageContaining("loglake catalog restore"));
      waitForReadiness(cluster, "query-1", 503);
      waitForReadiness(cluster, "blob-1", 200);
      Programs.runLogLake("catalog", "restore", "--dir", cluster.getDirectory().toString())
          .requireSuccess();
      waitForReadiness(cluster, "kafka-1", 200);
      cluster.produce("events", createRecords(3000, 4000));
      cluster.waitForRowCount("events", 4000);
      assertThat(cluster.queryRows("SELECT count(DISTINCT id) FROM events"))
          .containsExactly("4000");
      assertThat(importText(cluster, directory, "id,clicks\n1,5\n2,NA\n3,7\n", "NA"))
          .startsWith("Saved 2 records, rejected 0; 1 were already loaded");
      assertThat(cluster.queryRows("SELECT id FROM imported ORDER BY _source_offset"))
          .containsExactly("1", "2", "3");
    }
  }

  @Test
  void restoresDefinitionsWithoutReusingCachedColumns() throws IOException, SQLException {
    RestoreScenario.assertRestoresDefinitionsAndRows(TestCluster.SMALL);
  }

  private static String importText(
      TestCluster cluster, Path directory, String text, String nullText) throws IOException {
    Path file = Files.writeString(directory.resolve("clicks.csv"), text);
    return Programs.runLogLake(
            "import",
            "--dir=" + cluster.getDirectory(),
            "--table=imported",
            "--null",
            nullText,
            file.toString())
        .output();
  }

  private static void waitForReadiness(TestCluster cluster, String nodeId, int expectedStatus) {
    URI uri = URI.create(cluster.getStatus().getNode(nodeId).httpUrl() + "/ready");
    try (HttpClient client = HttpClient.newHttpClient()) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(
              () ->
                  client
                          .send(
                              HttpRequest.newBuilder(uri).build(),
                              HttpResponse.BodyHandlers.discarding())
                          .statusCode()
                      == expectedStatus);
    }
  }

  private static void flipLogBit(Path dataDirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      Path log = paths.filter(path -> path.endsWith("log_inprogress_0")).findFirst().orElseThrow();
      byte[] content = Files.readAllBytes(log);
      content[400] ^= 4;
      Files.write(log, content);
    }
  }

  private static List<String> createRecords(int firstId, int endId) {
    return IntStream.range(firstId, endId).mapToObj("{\"id\": %d}"::formatted).toList();
  }
}
