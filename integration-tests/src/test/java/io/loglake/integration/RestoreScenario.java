package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.RestoreKeys;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.postgresql.util.PSQLException;

/**
 * Loses and restores the catalog three times, on either kind of store, while the query node runs.
 */
final class RestoreScenario {
  private RestoreScenario() {}

  static void assertRestoresDefinitionsAndRows(ClusterOptions options)
      throws IOException, SQLException {
    try (TestCluster cluster =
            TestCluster.start(
                options
                    .withSetting("catalog.backup_interval", "1h")
                    .withSetting("catalog.claim_interval", "500ms"));
        ClusterConnection tool = cluster.connectAsTool()) {
      ObjectStore store = tool.getObjectStore();
      cluster.execute("CREATE USER removed PASSWORD 'password' ROLE admin");
      cluster.execute("CREATE TABLE orders (id BIGINT) WITH (kafka_partitions = '1')");
      String oldPath =
          Futures.await(store.listObjects("catalog-backups/")).stream()
              .map(ObjectStore.ObjectInfo::path)
              .max(Comparator.naturalOrder())
              .orElseThrow();
      byte[] oldBackup = Futures.await(store.readObject(oldPath));
      cluster.execute("ALTER TABLE orders ADD COLUMN quantity BIGINT");
      produceOrders(cluster);
      assertCountsUpperHalf(cluster, "quantity", 1000);
      for (String sql :
          List.of(
              "DROP USER removed",
              "CREATE TABLE sample AS SELECT id FROM orders WHERE id < 3",
              "CREATE VIEW sample_ids AS SELECT id FROM sample",
              "CREATE USER reader PASSWORD 'password' ROLE restricted",
              "GRANT SELECT ON sample_ids TO reader",
              "CREATE ROLE analysts",
              "GRANT analysts TO reader",
              "CREATE SCHEMA reports AUTHORIZATION analysts",
              "CREATE TABLE reports.totals AS SELECT 1 AS id, 2 AS total",
              "GRANT SELECT (id) ON reports.totals TO analysts",
              "CREATE VIEW reports.ids AS SELECT id FROM reports.totals",
              "ALTER VIEW reports.ids OWNER TO reader",
              "INSERT INTO sample VALUES (7)",
              "DELETE FROM sample WHERE id = 1")) {
        cluster.execute(sql);
      }

      emptyCatalog(cluster);
      Programs.runLogLake("catalog", "restore", "--dir", cluster.getDirectory().toString())
          .requireSuccess();

      assertCountsUpperHalf(cluster, "quantity", 1000);
      tool.getCatalog().openLatestSnapshot().close();
      assertThat(tool.getCatalog().getProperties("user/"))
          .containsOnlyKeys("user/reader", "user/analysts");
      assertThat(
              cluster.queryRows(
                  "SELECT viewowner FROM reports.ids, pg_views WHERE schemaname = 'reports' AND has_schema_privilege('reader', 'reports', 'CREATE') AND NOT has_column_privilege('reader', 'reports.totals', 'total', 'SELECT')"))
          .containsExactly("reader");
      assertThat(
              cluster.queryRows(
                  "SELECT id FROM sample_ids WHERE has_table_privilege('reader', 'sample_ids', 'SELECT') AND NOT has_table_privilege('reader', 'sample', 'SELECT') ORDER BY id"))
          .containsExactly("0", "2", "7");

      cluster.getLocalCluster().killNodes(List.of("writer-1"));
      emptyCatalog(cluster);
      Programs.runLogLake("catalog", "restore", "--dir", cluster.getDirectory().toString())
          .requireSuccess();
      String addPrice = "ALTER TABLE orders ADD COLUMN price DOUBLE PRECISION";
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreException(PSQLException.class)
          .until(() -> cluster.queryRows("SELECT id FROM sample"), _ -> true);
      assertThatThrownBy(() -> cluster.execute(addPrice)).hasMessageContaining("cannot be changed");

      emptyCatalog(cluster);
      tool.getCatalog().openLatestSnapshot().close();
      // Rotation has deleted oldPath, and blob nodes refuse to store a deleted path again.
      String copyPath = oldPath.replace(".backup", "copy.backup");
      Futures.await(store.writeObject(copyPath, oldBackup));
      tool.getCatalog().restoreBackup(copyPath);
      // The replay of an older backup may need the columns that its restore has undone.
      cluster.execute("ALTER TABLE orders ADD COLUMN discount BIGINT");
      assertThatThrownBy(() -> cluster.execute("DELETE FROM orders WHERE id < 500"))
          .hasMessageContaining("may lack rows");
      cluster.getLocalCluster().startNodes(List.of("writer-1"));

      List<String> firstAnswer =
          await()
              .atMost(TestCluster.TIMEOUT)
              .ignoreException(PSQLException.class)
              .until(() -> cluster.queryRows("SELECT count(*) FROM orders"), _ -> true);
      assertThat(firstAnswer).containsExactly("1000");

      cluster.execute(addPrice);
      // The cached values of quantity would match 500 rows.
      assertThat(cluster.queryRows("SELECT count(*) FROM orders WHERE discount >= 500"))
          .containsExactly("0");
      assertThat(cluster.queryRows("SELECT count(*) FROM orders WHERE price >= 500"))
          .containsExactly("0");
      produceOrders(cluster);
      assertCountsUpperHalf(cluster, "price", 2000);
      assertAdoptsTopics(cluster, tool.getCatalog());
    }
  }

  /** Starts from the properties that a restore onto new addresses leaves. */
  private static void assertAdoptsTopics(TestCluster cluster, Catalog catalog) {
    catalog.changeDefinitions(batch -> batch.setProperty(RestoreKeys.ORIGINAL_CLUSTER_KEY, null));

    Programs.runLogLake("catalog", "adopt-topics", "--dir", cluster.getDirectory().toString())
        .requireSuccess();

    catalog.openLatestSnapshot().close();
    assertThat(catalog.findPropertyValue(RestoreKeys.ORIGINAL_CLUSTER_KEY)).isPresent();
  }

  /** Returns once every node has registered with the new catalog. */
  static void emptyCatalog(TestCluster cluster) throws IOException {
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
                cluster.queryRows("SELECT node_id FROM system.nodes").size()
                    == nodes.getNodeIds().stream()
                        .flatMap(nodeId -> nodes.findProcess(nodeId).stream())
                        .count());
    for (String sql :
        List.of(
            "SHOW TABLES",
            "SELECT * FROM orders",
            "SELECT * FROM system.users",
            "DROP USER IF EXISTS reader",
            "CREATE TABLE scratch (id BIGINT) WITH (source = 'none')")) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> cluster.execute(sql))
                      .hasMessageContaining("loglake catalog restore"));
    }
  }

  private static void produceOrders(TestCluster cluster) {
    cluster.produce(
        "orders",
        IntStream.range(0, 1000)
            .mapToObj("{\"id\": %1$d, \"quantity\": %1$d, \"price\": %1$d.5}"::formatted)
            .toList());
  }

  /** Repeated scans make the query node cache {@code column}. */
  private static void assertCountsUpperHalf(TestCluster cluster, String column, int rowCount)
      throws SQLException {
    cluster.waitForRowCount("orders", rowCount);
    for (int index = 0; index < 3; index++) {
      assertThat(cluster.queryRows("SELECT count(*) FROM orders WHERE %s >= 500".formatted(column)))
          .containsExactly("500");
    }
  }
}
