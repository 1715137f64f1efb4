package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.loglake.core.cluster.Role;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Three of seven blob nodes are down, and with them all replicas of some files. */
class BlobMinorityTest {
  private static final int BATCH_SIZE = 20_000;
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final String REPORT = "SELECT count(*), count(DISTINCT kind) FROM events";

  private long rowCount;

  @Test
  void keepsCachedAndNewRowsQueryable() throws SQLException {
    try (TestCluster cluster =
        TestCluster.start(
            TestCluster.SMALL
                .withNodeCount(Role.BLOB, 7)
                .withResources(TestCluster.SMALL.coreCount(), 10L << 30)
                .withSetting("compaction.target_file_size", "32KiB")
                .withSetting("compaction.level0_delay", "2s")
                .withSetting("catalog.inline_file_limit", "32")
                .withSetting("blob.repair_delay", "2s"))) {
      cluster.execute(
          "CREATE TABLE events (id BIGINT, at TIMESTAMP(3), kind VARCHAR, body VARCHAR) WITH (time_column = 'at', bucket_by = 'id')");
      IntStream.range(0, 4).forEach(_ -> produceBatch(cluster));
      waitForCompaction(cluster);
      for (int run = 0; run < 3; run++) {
        assertThat(cluster.queryRows(REPORT)).containsExactly(rowCount + "|10");
      }
      long oldRowCount = rowCount;
      String path =
          cluster.queryRows("SELECT path FROM system.files WHERE table_name = 'events'").getFirst();
      List<String> holders =
          cluster.getLocalCluster().getNodeIds().stream()
              .filter(
                  nodeId ->
                      Files.exists(
                          cluster.getDirectory().resolve("data", nodeId, "blob", "objects", path)))
              .toList();
      assertThat(holders).hasSize(3);
      cluster.getLocalCluster().killNodes(holders);

      for (int batch = 0; batch < 3; batch++) {
        assertThatThrownBy(() -> cluster.queryRows("SELECT max(body) FROM events"))
            .hasMessageContaining("No reachable blob node");
        produceBatch(cluster);
        waitForCompaction(cluster);
        assertThat(cluster.queryRows(REPORT)).containsExactly(rowCount + "|10");
      }
      assertThat(
              cluster.queryRows(
                  "SELECT count(DISTINCT body) FROM events WHERE at >= '%s'"
                      .formatted(
                          Instant.ofEpochMilli(START_MILLIS + oldRowCount)
                              .atOffset(ZoneOffset.UTC)
                              .toLocalDateTime())))
          .containsExactly(String.valueOf(rowCount - oldRowCount));
    }
  }

  private void produceBatch(TestCluster cluster) {
    cluster.produce(
        "events",
        LongStream.range(rowCount, rowCount + BATCH_SIZE)
            .mapToObj(
                id ->
                    "{\"id\":%d,\"at\":%d,\"kind\":\"k%d\",\"body\":\"%s\"}"
                        .formatted(id, START_MILLIS + id, id % 10, UUID.randomUUID()))
            .toList());
    rowCount += BATCH_SIZE;
    cluster.waitForRowCount("events", rowCount);
  }

  private static void waitForCompaction(TestCluster cluster) {
    await("level-0 merges")
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                cluster
                    .queryRows(
                        "SELECT path FROM system.files WHERE table_name = 'events' AND compaction_level = 0")
                    .isEmpty());
  }
}
