package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.loglake.kafka.log.ClosedSegments;
import io.loglake.kafka.log.SegmentFiles;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The last leader, node 1, loses segments. */
class LostSegmentTest {
  private static final int SEGMENT_COUNT = 3;

  @TempDir private Path directory;

  @Test
  void copiesALastSegmentThatOnlyAStoppedNodeHas() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      cluster.stopNodes(3);
      produceAndStop(cluster, 1);
      Files.delete(listSegments(cluster, 1, 0).getLast());

      startAndCompareLogs(cluster, 1);
    }
  }

  @Test
  void copiesAFirstAndAMiddleSegment() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(Collections.nCopies(3, List.of(1, 2, 3)));
      cluster.stopNodes(3);
      produceAndStop(cluster, 3);
      Files.delete(listSegments(cluster, 1, 0).getFirst());
      Files.delete(listSegments(cluster, 1, 1).get(1));
      Files.write(listSegments(cluster, 1, 2).get(1), new byte[0]);

      startAndCompareLogs(cluster, 3);
    }
  }

  @Test
  void copiesAFirstAndAMiddleSegmentAfterACrash() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(Collections.nCopies(2, List.of(1, 2, 3)));
      produceSegments(cluster, 2);
      for (int partition = 0; partition < 2; partition++) {
        Path file = cluster.getFirstSegment(1, partition).resolveSibling(ClosedSegments.FILE_NAME);
        KafkaTestCluster.waitUntil("two segments", () -> Files.readString(file).contains("\"1\":"));
      }
      cluster.stopNodes(1);
      cluster.simulateCrash(1, false);
      Files.delete(listSegments(cluster, 1, 0).getFirst());
      Files.delete(listSegments(cluster, 1, 1).get(1));

      cluster.startNodes(1);

      cluster.waitForInSyncReplicas(1, 2, 3);
      assertThat(readLog(cluster, 1, 0)).isEqualTo(readLog(cluster, 2, 0));
      assertThat(readLog(cluster, 1, 1)).isEqualTo(readLog(cluster, 2, 1));
    }
  }

  @Test
  void keepsTheSegmentsAfterAGapIfNoOtherNodeLeads() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(Collections.nCopies(2, List.of(1, 2)));
      cluster.stopNodes(3);
      produceAndStop(cluster, 2);
      byte[] intactLog = readLog(cluster, 2, 1);
      Files.delete(listSegments(cluster, 1, 1).get(1));
      Files.delete(listSegments(cluster, 1, 0).getFirst());
      Files.delete(listSegments(cluster, 2, 0).getFirst());
      byte[] expectedLog = readLog(cluster, 1, 0);

      for (int number = 1; number <= 3; number++) {
        cluster.launchNode(number, Map.of("kafka.accept_data_loss", "true"));
      }
      cluster.waitUntilReady();

      assertThat(readLog(cluster, 1, 0)).as("log of node 1").isNotEmpty().isEqualTo(expectedLog);
      assertThat(readLog(cluster, 1, 1)).as("log that node 2 has").isEqualTo(intactLog);
    }
  }

  @Test
  @ExpectedFailure(value = "N570", message = "refilled log")
  void refillsAKeptGapFromANodeThatStartsLater() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      cluster.startNodes(2);
      cluster.createTopic(List.of(List.of(1, 2)));
      produceAndStop(cluster, 1);
      byte[] expectedLog = readLog(cluster, 2, 0);
      Files.delete(listSegments(cluster, 1, 0).get(1));
      cluster.launchNode(1, Map.of("kafka.accept_data_loss", "true"));
      cluster.waitUntilReady();

      cluster.startNodes(2);

      cluster.waitForInSyncReplicas(1, 2);
      assertThat(readLog(cluster, 1, 0)).as("refilled log").isEqualTo(expectedLog);
    }
  }

  /** The nodes stop cleanly, and the machine of node 1 reboots. */
  private static void produceAndStop(KafkaTestCluster cluster, int partitionCount)
      throws IOException {
    produceSegments(cluster, partitionCount);
    cluster.stopNodes(2);
    cluster.stopNodes(1);
    FileUtils.cleanDirectory(cluster.getWitnessDirectory(1).toFile());
  }

  private static void produceSegments(KafkaTestCluster cluster, int partitionCount)
      throws IOException {
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      for (UnifiedLog log : cluster.getNode(1).service().findKafka().orElseThrow().getLogs()) {
        if (log.topicPartition().topic().equals(TOPIC) && index > 0) {
          log.roll();
        }
      }
      for (int partition = 0; partition < partitionCount; partition++) {
        cluster.produceRecords(partition, 1, 100);
      }
    }
  }

  private static void startAndCompareLogs(KafkaTestCluster cluster, int partitionCount)
      throws IOException {
    byte[][] expectedLogs = new byte[partitionCount][];
    for (int partition = 0; partition < partitionCount; partition++) {
      expectedLogs[partition] = readLog(cluster, 2, partition);
    }
    cluster.launchNodes(1, 3);
    // Node 2 returns once node 1 has started without it, or has had the time to.
    cluster.getNode(1).service().waitUntilStarted(Duration.ofSeconds(12));
    cluster.startNodes(2);
    cluster.waitForInSyncReplicas(1, 2, 3);

    for (int partition = 0; partition < partitionCount; partition++) {
      for (int number = 1; number <= 3; number++) {
        assertThat(readLog(cluster, number, partition))
            .as("partition %d of node %d", partition, number)
            .isEqualTo(expectedLogs[partition]);
      }
    }
  }

  private static byte[] readLog(KafkaTestCluster cluster, int number, int partition)
      throws IOException {
    byte[] content = new byte[0];
    for (Path segment : listSegments(cluster, number, partition)) {
      content = Bytes.concat(content, Files.readAllBytes(segment));
    }
    return content;
  }

  private static List<Path> listSegments(KafkaTestCluster cluster, int number, int partition)
      throws IOException {
    return SegmentFiles.listSegments(cluster.getFirstSegment(number, partition).getParent());
  }
}
