package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.loglake.core.Futures;
import io.loglake.kafka.log.SegmentFiles;
import io.loglake.testing.ExpectedFailure;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All machines crash at once, so no node can prove by itself that its disk is current. */
class PowerFailureTest {
  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);

  @TempDir private Path directory;

  @Test
  void startsWithLogsThatDivergedInALeaderChange() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      byte[] leaderLog = cutPowerWithDivergedLogs(cluster, false);

      cluster.startNodes(1, 2, 3);

      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 3);
      assertThat(waitForEqualLogs(cluster, 1, 2, 3)).startsWith(leaderLog);
    }
  }

  /** The same disks result from a rollback after either tail was committed. */
  @Test
  @ExpectedFailure(value = "CH5", message = "to be completed within")
  void startsWithLogsThatDivergedBeforeASecondLeaderChange() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cutPowerWithDivergedLogs(cluster, true);

      cluster.launchNodes(1, 2, 3);

      assertThat(cluster.getNode(1).start()).succeedsWithin(Duration.ofSeconds(20));
    }
  }

  @Test
  void startsWithoutABrokerThatCrashedBeforeThePowerFailure() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.startNodes(4);
      cluster.createTopic(List.of(List.of(4, 1, 2)));
      cluster.stopNodes(4);
      cluster.simulateCrash(4, true);
      cluster.produceRecords(0, 10, 100);
      waitForEqualLogs(cluster, 1, 2);
      for (int number = 1; number <= 3; number++) {
        Path file = ControllerExclusionTest.getExclusionFile(cluster, number);
        waitUntil("the exclusion", () -> Files.exists(file));
      }
      cutPower(cluster, 3);
      Files.write(cluster.getFirstSegment(1, 0), new byte[0]);

      cluster.startNodes(1, 2, 3);

      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 11);
    }
  }

  @Test
  void keepsRecordsOfAnAbsentBrokerIfBothOtherReplicasWereRolledBack() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.startNodes(4);
      cluster.createTopic(List.of(List.of(1, 2, 4)));
      cluster.produceRecords(0, 10, 100);
      waitForEqualLogs(cluster, 4, 1, 2);
      cutPower(cluster, 4);
      Files.write(cluster.getFirstSegment(1, 0), new byte[0]);
      Files.write(cluster.getFirstSegment(2, 0), new byte[0]);

      cluster.launchNodes(1, 2, 3);
      // Node 4 returns once node 1 has started without it, or has had the time to.
      cluster.getNode(1).service().waitUntilStarted(Duration.ofSeconds(25));
      cluster.startNodes(4);

      try (var producer = cluster.createProducer()) {
        var result = producer.send(new ProducerRecord<>(TOPIC, new byte[1]));
        assertThat(Futures.await(result).offset()).as("the next offset").isEqualTo(10);
      }
    }
  }

  /** Node 1 is the last leader, and node 2 has the records that its rollback removes. */
  @Test
  void startsWithoutAnAbsentBrokerIfTheOtherControllersKeptTheirWitnesses() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.startNodes(4);
      cluster.createTopic(List.of(List.of(4, 1, 2)));
      cluster.produceRecords(0, 10, 100);
      cluster.stopNodes(4);
      cluster.simulateCrash(4, true);
      cluster.stopNodes(2);
      cluster.stopNodes(1);
      cluster.simulateCrash(1, true);
      Files.write(cluster.getFirstSegment(1, 0), new byte[0]);

      cluster.startNodes(1, 2);

      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 11);
    }
  }

  @Test
  void waitsForSuchABrokerIfItIsTheOnlyOtherHolderOfRecords() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.startNodes(4, 5);
      cluster.createTopic(List.of(List.of(1, 4, 5)));
      cluster.stopNodes(5);
      cluster.produceRecords(0, 10, 100);
      cutPower(cluster, 4);
      Files.write(cluster.getFirstSegment(1, 0), new byte[0]);

      cluster.launchNodes(1, 2, 3, 5);
      // A node waits 5 s for an absent peer, once in the repair and once in the verification.
      assertThatThrownBy(() -> cluster.getNode(1).start().get(25, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      cluster.startNodes(4);

      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 11);
    }
  }

  @Test
  void keepsATopicThatWasCreatedAgainAfterTheCopyOfARolledBackDisk() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      File oldCopy = directory.resolve("old-copy").toFile();
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(2, 1, 3)));
      cluster.produceRecords(0, 20, 100);
      try (Admin admin = cluster.createAdmin()) {
        Futures.await(
            admin.deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(20))).all());
      }
      cluster.stopNodes(2);
      FileUtils.copyDirectory(getLogPath(cluster, 2).toFile(), oldCopy);
      cluster.startNodes(2);
      try (Admin admin = cluster.createAdmin()) {
        Futures.await(admin.deleteTopics(List.of(TOPIC)).all());
      }
      for (int number = 1; number <= 3; number++) {
        Path segment = cluster.getFirstSegment(number, 0);
        waitUntil("the deletion", () -> Files.notExists(segment.getParent()));
      }
      cluster.createTopic(List.of(List.of(2, 1, 3)));
      cluster.produceRecords(0, 10, 100);
      // Node 2 stays the last leader.
      cluster.stopNodes(3);
      cluster.stopNodes(1);
      cluster.stopNodes(2);
      restoreCopy(cluster, 2, oldCopy);
      cluster.simulateCrash(1, true);
      cluster.simulateCrash(3, true);

      cluster.startNodes(1, 2, 3);

      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 11);
      assertThat(cluster.getFirstSegment(2, 0)).isNotEmptyFile();
    }
  }

  /** Returns the log of node 2, which has the only batch of the second leader epoch. */
  private byte[] cutPowerWithDivergedLogs(KafkaTestCluster cluster, boolean movesLeaderAgain)
      throws IOException {
    cluster.startControllers();
    cluster.createTopic(List.of(List.of(1, 2, 3)));
    cluster.produceRecords(0, 1, 100);
    byte[] firstBatch = waitForEqualLogs(cluster, 1, 2, 3);
    moveLeader(cluster, List.of(2, 1, 3));
    cluster.produceRecords(0, 1, 200);
    byte[] leaderLog = waitForEqualLogs(cluster, 1, 2, 3);
    if (movesLeaderAgain) {
      moveLeader(cluster, List.of(3, 1, 2));
    }
    cutPower(cluster, 3);
    // Instead of the new leader's batch, the followers have an uncommitted one of the old leader.
    for (int number : List.of(1, 3)) {
      Path segment = cluster.getFirstSegment(number, 0);
      Files.write(
          segment,
          Bytes.concat(firstBatch, ByteBuffer.wrap(firstBatch.clone()).putLong(1).array()));
      SegmentFiles.openEpochCheckpoint(segment.getParent()).write(List.of(new EpochEntry(0, 0)));
      Files.deleteIfExists(getLogPath(cluster, number).resolve("replication-offset-checkpoint"));
    }
    return leaderLog;
  }

  /** Stops nodes 1 to {@code nodeCount}, and undoes the leader changes of their shutdowns. */
  private void cutPower(KafkaTestCluster cluster, int nodeCount) throws IOException {
    for (int number = 1; number <= nodeCount; number++) {
      File log = getLogPath(cluster, number).toFile();
      File copy = directory.resolve("copy-" + number).toFile();
      // A temporary file may vanish during the copy.
      waitUntil(
          "a copy",
          () -> {
            FileUtils.deleteDirectory(copy);
            FileUtils.copyDirectory(log, copy, file -> !file.getName().equals(".lock"));
            return true;
          });
    }
    cluster.stopNodes(IntStream.rangeClosed(1, nodeCount).toArray());
    for (int number = 1; number <= nodeCount; number++) {
      restoreCopy(cluster, number, directory.resolve("copy-" + number).toFile());
    }
  }

  private static void restoreCopy(KafkaTestCluster cluster, int number, File copy)
      throws IOException {
    File log = getLogPath(cluster, number).toFile();
    FileUtils.cleanDirectory(log);
    FileUtils.copyDirectory(copy, log);
    cluster.simulateCrash(number, true);
  }

  private static void moveLeader(KafkaTestCluster cluster, List<Integer> replicaIds) {
    try (Admin admin = cluster.createAdmin()) {
      var assignment = Optional.of(new NewPartitionReassignment(replicaIds));
      Futures.await(admin.alterPartitionReassignments(Map.of(PARTITION, assignment)).all());
      waitUntil(
          "the new leader",
          () -> {
            admin.electLeaders(ElectionType.PREFERRED, Set.of(PARTITION)).partitions().get();
            var topics = admin.describeTopics(List.of(TOPIC)).allTopicNames().get();
            return topics.get(TOPIC).partitions().getFirst().leader().id() == replicaIds.getFirst();
          });
    }
  }

  /** Returns the content of the log. */
  private static byte[] waitForEqualLogs(KafkaTestCluster cluster, int number, int... otherNumbers)
      throws IOException {
    for (int other : otherNumbers) {
      waitUntil(
          "equal logs", () -> Arrays.equals(readLog(cluster, number), readLog(cluster, other)));
    }
    return readLog(cluster, number);
  }

  private static byte[] readLog(KafkaTestCluster cluster, int number) throws IOException {
    byte[] content = new byte[0];
    for (Path segment : SegmentFiles.listSegments(cluster.getFirstSegment(number, 0).getParent())) {
      content = Bytes.concat(content, Files.readAllBytes(segment));
    }
    return content;
  }

  private static Path getLogPath(KafkaTestCluster cluster, int number) {
    return cluster.getDataDirectory(number).resolve("log");
  }
}
