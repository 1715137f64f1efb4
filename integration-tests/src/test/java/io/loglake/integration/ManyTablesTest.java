package io.loglake.integration;

import io.loglake.server.local.LaunchCustomizer;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A writer's memory does not grow with the number of tables that have a backlog. */
class ManyTablesTest {
  private static final int TABLE_COUNT = 64;
  private static final int RECORD_COUNT = 2000;

  @Test
  void savesTheBacklogsOfManyTablesInASmallHeap() throws SQLException {
    LaunchCustomizer smallHeap =
        new LaunchCustomizer() {
          @Override
          public Map<String, String> getSettings(String nodeId) {
            return nodeId.equals("writer-1") ? Map.of("node.memory", "512MiB") : Map.of();
          }

          @Override
          public List<String> getJvmOptions(String nodeId) {
            // The rows are tiny, so the heap that is planned for them would hide the readers'
            // growth.
            return nodeId.equals("writer-1") ? List.of("-Xms224m", "-Xmx224m") : List.of();
          }
        };
    try (TestCluster cluster = TestCluster.start(TestCluster.SMALL, smallHeap)) {
      cluster.getLocalCluster().stopNodes(List.of("writer-1"));
      for (int index = 0; index < TABLE_COUNT; index++) {
        cluster.execute(
            "CREATE TABLE reader_%d (id BIGINT) WITH (kafka_topic = 'shared', kafka_partitions = '2')"
                .formatted(index));
      }
      cluster.produce(
          "shared",
          IntStream.range(0, RECORD_COUNT).mapToObj(ManyTablesTest::createRecord).toList());

      cluster.getLocalCluster().startNodes(List.of("writer-1"));

      for (int index = 0; index < TABLE_COUNT; index++) {
        cluster.waitForRowCount("reader_" + index, RECORD_COUNT);
      }
    }
  }

  private static String createRecord(int id) {
    byte[] noise = new byte[1000];
    new Random(id).nextBytes(noise);
    return "{\"id\":%d,\"ignored\":\"%s\"}".formatted(id, HexFormat.of().formatHex(noise));
  }
}
