package io.loglake.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.MoreCollectors;
import com.google.common.io.Resources;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.Futures;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import io.loglake.format.DataFileReader;
import io.loglake.server.ClusterConnection;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A compacted file with a stored segment, as other engines and a faulty disk treat it. */
class StoredSegmentsTest {
  private static final String ROWS =
      """
      SELECT id % 900 AS user_id, TIMESTAMP '2027-01-01' + (id * 7919 % 500009) * INTERVAL '1 millisecond' AS at,
        'kind' || id % 7 AS kind, md5(id::text) AS token
      FROM generate_series(1::bigint, 200000) AS ids (id)""";
  private static final String REPORT =
      "SELECT kind, count(*), count(DISTINCT user_id), count(DISTINCT at), min(token) FROM %s GROUP BY 1 ORDER BY 1";
  private static final String ICEBERG_SCRIPT =
      """
      import sys
      from pyiceberg.catalog import load_catalog
      catalog = load_catalog("loglake", type="rest", uri=sys.argv[1] + "/iceberg", token="admin:" + sys.argv[2])
      rows = catalog.load_table("public.events").scan().to_arrow().to_pylist()
      print(len(rows), sum(row["user_id"] for row in rows), len({row["token"] for row in rows}))
      """;

  @Test
  void staysReadableAsParquetAndWithACorruptSegment() throws SQLException, IOException {
    try (TestCluster cluster =
            TestCluster.start(TestCluster.SMALL.withSetting("compaction.level0_delay", "1s"));
        ClusterConnection connection = cluster.connectAsTool()) {
      cluster.execute(
          "CREATE TABLE events (user_id BIGINT, at TIMESTAMP(3), kind TEXT, token TEXT) WITH (time_column = 'at', partition_by = 'kind', bucket_by = 'user_id')");
      cluster.execute("INSERT INTO events " + ROWS);
      DataFile file =
          await("one file with a stored segment")
              .atMost(TestCluster.TIMEOUT)
              .until(
                  () -> listFiles(connection),
                  files -> files.size() == 1 && SegmentEncoder.hasSegment(files.getFirst()))
              .getFirst();
      assertThat(cluster.queryRows("SELECT segment_bytes FROM system.files"))
          .containsExactly(Integer.toString(file.segmentBytes()));
      String httpUrl = cluster.getStatus().httpUrls().getFirst();
      String[] verification = {
        "verify", "--dir", cluster.getDirectory().toString(), "--table", "events"
      };
      assertThat(Programs.runLogLake(verification).requireSuccess()).contains("200000 rows");
      assertThat(
              Programs.runPython(ICEBERG_SCRIPT, httpUrl, cluster.getAdminPassword())
                  .requireSuccess())
          .contains("200000 89830200 200000");

      corruptOnlyReplica(cluster, connection, file);

      assertThat(cluster.queryRows(REPORT.formatted("events")))
          .isEqualTo(cluster.queryRows(REPORT.formatted("(" + ROWS + ") AS events")));
      assertThat(Resources.readLines(URI.create(httpUrl + "/metrics").toURL(), UTF_8))
          .anyMatch(line -> line.matches("loglake_cache_recovered_loads_total [1-9].*"));
      assertThat(Programs.runLogLake(verification).toString())
          .contains("The stored segment is unusable");
    }
  }

  private static List<DataFile> listFiles(ClusterConnection connection) {
    try (CatalogSnapshot snapshot = connection.getCatalog().openLatestSnapshot()) {
      return snapshot.getTable("events").findFiles(BucketRange.ALL, TimeRange.ALL);
    }
  }

  /** Overwrites bytes in the middle of the stored segment, which has the times there. */
  private static void corruptOnlyReplica(
      TestCluster cluster, ClusterConnection connection, DataFile file) throws IOException {
    ByteRange section =
        Futures.await(DataFileReader.open(connection.getObjectStore(), file, ReadPriority.SCAN))
            .getSegmentSection()
            .orElseThrow()
            .location();
    try (Stream<Path> paths = Files.walk(cluster.getDirectory().resolve("data"), 1);
        RandomAccessFile replica =
            new RandomAccessFile(
                paths
                    .map(node -> node.resolve("blob/objects").resolve(file.path()))
                    .filter(Files::exists)
                    .collect(MoreCollectors.onlyElement())
                    .toFile(),
                "rw")) {
      replica.seek(section.offset() + section.length() / 2);
      replica.write("corrupt bytes".getBytes(UTF_8));
    }
  }
}
