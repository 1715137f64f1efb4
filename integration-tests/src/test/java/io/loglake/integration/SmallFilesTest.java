package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.core.cluster.Role;
import io.loglake.core.table.TableChange;
import io.loglake.server.ClusterConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** The number of files depends on writers and time, not on tasks or table partitions. */
class SmallFilesTest {
  private static final int WRITER_COUNT = 2;
  private static final int INTERVAL_SECONDS = 2;
  private static final int TRAFFIC_SECONDS = 12;

  /** Each writer may commit this many bursts without waiting for the interval. */
  private static final int EARLY_CHECKPOINT_COUNT = 4;

  @Test
  void createsOneFilePerWriterAndIntervalWhateverTheTaskCount()
      throws SQLException, InterruptedException {
    try (TestCluster cluster =
        TestCluster.start(
            TestCluster.SMALL
                .withNodeCount(Role.WRITER, WRITER_COUNT)
                .withResources(8, 12L << 30)
                .withSetting("writer.checkpoint_interval", INTERVAL_SECONDS + "s")
                .withSetting("compaction.level0_delay", "4s")
                .withSetting("compaction.level1_delay", "8s"))) {
      loadTable(cluster, "small", 500, 60);
      loadTable(cluster, "large", 4000, 500);
    }
  }

  /**
   * The Kafka partitions get their records in turn, which spares fsyncs. One record in fifty is up
   * to three days late.
   */
  private static void loadTable(TestCluster cluster, String table, int taskCount, int typeCount)
      throws SQLException, InterruptedException {
    cluster.execute(
        "CREATE TABLE %s (id BIGINT, at TIMESTAMP(3), kind VARCHAR) WITH (time_column = 'at', partition_by = 'kind', bucket_by = 'id', kafka_partitions = '%d')"
            .formatted(table, taskCount));
    await("a position for every task")
        .atMost(TestCluster.TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .until(
            () ->
                cluster
                    .queryRows(
                        "SELECT count(*) FROM system.source_offsets WHERE table_name = '"
                            + table
                            + "'")
                    .equals(List.of("" + taskCount)));
    AtomicInteger level0FileCount = new AtomicInteger();
    SplittableRandom random = new SplittableRandom(1);
    long recordCount = 0;
    try (ClusterConnection connection = cluster.connectAsTool();
        KafkaProducer<String, String> producer =
            cluster.createProducer(Map.of("batch.size", 4096))) {
      connection
          .getCatalog()
          .addChangeListener(
              change ->
                  level0FileCount.addAndGet(
                      change.operation() == TableChange.Operation.APPEND
                          ? change.addedFiles().size()
                          : 0));
      long startMillis = System.currentTimeMillis();
      for (int second = 0; second < TRAFFIC_SECONDS; second++) {
        for (int index = 0; index < 5 * taskCount; index++) {
          long timeMillis =
              System.currentTimeMillis()
                  - (random.nextInt(50) == 0 ? random.nextLong(Duration.ofDays(3).toMillis()) : 0);
          var _ =
              producer.send(
                  new ProducerRecord<>(
                      table,
                      (int) (recordCount / (5 * TRAFFIC_SECONDS)),
                      null,
                      "{\"id\":%d,\"at\":%d,\"kind\":\"k%d\"}"
                          .formatted(recordCount++, timeMillis, random.nextInt(typeCount))));
        }
        Thread.sleep(Math.max(0, startMillis + 1000L * (second + 1) - System.currentTimeMillis()));
      }
      producer.flush();
      cluster.waitForRowCount(table, recordCount);

      long intervalCount =
          Math.ceilDiv(System.currentTimeMillis() - startMillis, 1000L * INTERVAL_SECONDS);
      System.out.printf(
          "tasks=%d, partitions=%d, intervals=%d, level0Files=%d%n",
          taskCount, typeCount, intervalCount, level0FileCount.get());
      assertThat(level0FileCount.get())
          .isBetween(WRITER_COUNT, (int) (WRITER_COUNT * (intervalCount + EARLY_CHECKPOINT_COUNT)));
    }
    await("compaction to a current and a late file")
        .atMost(TestCluster.TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .until(
            () ->
                cluster
                        .queryRows(
                            "SELECT path FROM system.files WHERE table_name = '" + table + "'")
                        .size()
                    <= 2);
    assertThat(
            cluster.queryRows(
                "SELECT count(*), count(DISTINCT id), count(DISTINCT kind), count(DISTINCT _source_partition) FROM "
                    + table))
        .containsExactly("%d|%d|%d|%d".formatted(recordCount, recordCount, typeCount, taskCount));
  }
}
