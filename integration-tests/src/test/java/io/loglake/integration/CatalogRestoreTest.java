package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Follows the restore procedure of docs/catalog.md. */
class CatalogRestoreTest {
  @Test
  void restoresEveryRowAfterCatalogLosesItsDiskAndAfterItsLogIsDamaged()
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
      nodes.killNodes(List.of("catalog-1"));
      MoreFiles.deleteRecursively(
          Path.of(cluster.getStatus().getNode("catalog-1").dataDirectory()),
          RecursiveDeleteOption.ALLOW_INSECURE);
      nodes.startNodes(List.of("catalog-1"));
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(
              () ->
                  cluster.queryRows("SELECT node_id FROM system.nodes").size() == 5
                      && cluster.queryRows("SHOW TABLES").isEmpty());

      Programs.Outcome outcome =
          Programs.runLogLake("catalog", "restore", "--dir", cluster.getDirectory().toString());

      assertThat(outcome.exitCode()).as(outcome.toString()).isZero();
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
      Programs.runLogLake("catalog", "restore", "--dir", cluster.getDirectory().toString())
          .requireSuccess();
      cluster.produce("events", createRecords(3000, 4000));
      cluster.waitForRowCount("events", 4000);
      assertThat(cluster.queryRows("SELECT count(DISTINCT id) FROM events"))
          .containsExactly("4000");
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
