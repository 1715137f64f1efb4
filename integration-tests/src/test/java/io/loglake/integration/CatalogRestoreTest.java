package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Follows the restore procedure of docs/catalog.md. */
class CatalogRestoreTest {
  @Test
  void restoresEveryRowAfterCatalogLosesItsDisk() throws IOException, SQLException {
    try (TestCluster cluster =
        TestCluster.start(TestCluster.SMALL.withSetting("catalog.backup_interval", "20s"))) {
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
    }
  }

  private static List<String> createRecords(int firstId, int endId) {
    return IntStream.range(firstId, endId).mapToObj("{\"id\": %d}"::formatted).toList();
  }
}
