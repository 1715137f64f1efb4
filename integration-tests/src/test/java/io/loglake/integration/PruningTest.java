package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Compaction indexes rare partition values and ids, and queries on uncached columns use that. */
class PruningTest {
  private static final int RECORD_COUNT = 100_000;
  private static final Pattern REPORT =
      Pattern.compile(
          "(?s)Pruned: .* bytes=(\\d+).*searched in uncached files.*remote_bytes=(\\d+)");

  @Test
  void prunesMostBytesForRareValueAndOrderId() throws SQLException {
    try (TestCluster cluster =
        TestCluster.start(TestCluster.SMALL.withSetting("compaction.level0_delay", "1s"))) {
      cluster.execute(
          "CREATE TABLE events (user_id VARCHAR NOT NULL, at TIMESTAMP(3), kind VARCHAR, order_id VARCHAR, token VARCHAR) WITH (time_column = 'at', partition_by = 'kind', bucket_by = 'user_id')");
      produceRecords(cluster);
      cluster.waitForRowCount("events", RECORD_COUNT);
      await("one level-2 file")
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  cluster
                      .queryRows(
                          "SELECT compaction_level FROM system.files WHERE table_name = 'events'")
                      .equals(List.of("2")));

      assertPruned(cluster, "SELECT count(*) FROM events WHERE kind = 'refund'", "100");
      assertPruned(
          cluster,
          "SELECT count(*), count(DISTINCT user_id) FROM events WHERE kind = 'refund'",
          "100|100");
      assertPruned(
          cluster,
          "SELECT count(token), max(user_id) FROM events WHERE order_id = 'o-777'",
          "1|777");
    }
  }

  private static void produceRecords(TestCluster cluster) {
    SplittableRandom random = new SplittableRandom(1);
    long startMillis = System.currentTimeMillis();
    try (KafkaProducer<String, String> producer = cluster.createProducer(Map.of())) {
      for (int index = 0; index < RECORD_COUNT; index++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "events",
                    "{\"user_id\":\"%d\",\"at\":%d,\"kind\":\"%s\",\"order_id\":%s,\"token\":\"%x\"}"
                        .formatted(
                            index / 50,
                            startMillis - random.nextInt(60_000),
                            index % 1000 == 0 ? "refund" : "view" + random.nextInt(4),
                            index % 50 == 0 ? "\"o-%d\"".formatted(index / 50) : "null",
                            random.nextLong())));
      }
    }
  }

  private static void assertPruned(TestCluster cluster, String query, String expectedRow)
      throws SQLException {
    String report = String.join("\n", cluster.queryRows("EXPLAIN ANALYZE " + query));
    Matcher counts = REPORT.matcher(report);
    assertThat(counts.find()).as(report).isTrue();
    assertThat(Long.parseLong(counts.group(1)))
        .as(report)
        .isGreaterThan(2 * Long.parseLong(counts.group(2)));
    assertThat(cluster.queryRows(query)).containsExactly(expectedRow);
  }
}
