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
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Acknowledged records survive an emptied or rolled-back disk. */
class ReplicaRecoveryTest {
  @TempDir private Path directory;

  @Test
  void electsNoReplicaThatIsStillCopyingToANewDisk() throws IOException, InterruptedException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      cluster.stopNodes(3);
      cluster.produceRecords(0, 100, 900_000);
      setThrottledReplicas(cluster, "*");
      cluster.startNodes(3);
      cluster.stopNodes(2);
      cluster.emptyDisk(2);
      waitUntil("node 2", cluster.launchNode(2, Map.of()).start()::isDone);
      // The state of the copy must outlive the process.
      cluster.stopNodes(2);
      waitUntil("node 2", cluster.launchNode(2, Map.of()).start()::isDone);

      cluster.stopNodes(1);
      // An election between nodes 2 and 3 would take 4 s.
      Thread.sleep(Duration.ofSeconds(10));
      assertThat(cluster.getNode(2).service().isReady()).isFalse();
      waitUntil("node 1", cluster.launchNode(1, Map.of()).start()::isDone);
      setThrottledReplicas(cluster, "");

      cluster.waitUntilReady();
      cluster.waitForRecordCount(0, 100);
    }
  }

  @Test
  void keepsRecordsAfterARollbackThatTheGenerationDoesNotShow() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(Collections.nCopies(3, List.of(1, 2, 3)));
      long[] oldSizes = new long[3];
      for (int partition = 0; partition < 3; partition++) {
        cluster.produceRecords(partition, 1, 100);
        File segment = cluster.getFirstSegment(partition + 1, partition).toFile();
        waitUntil("the first record", () -> segment.length() > 100);
        oldSizes[partition] = segment.length();
        cluster.produceRecords(partition, 9, 900_000);
      }
      cluster.waitForInSyncReplicas(1, 2, 3);
      cluster.stopNodes(1, 2, 3);
      // Whichever node led last has an old copy of one partition, which ends within a batch.
      for (int number = 1; number <= 3; number++) {
        cluster.deleteShutdownFiles(number);
        Files.delete(
            cluster.getDataDirectory(number).resolve("log/recovery-point-offset-checkpoint"));
        try (FileChannel channel =
            FileChannel.open(
                cluster.getFirstSegment(number, number - 1), StandardOpenOption.WRITE)) {
          channel.truncate(oldSizes[number - 1] + 1000);
        }
      }

      cluster.startNodes(1, 2, 3);

      cluster.waitForInSyncReplicas(1, 2, 3);
      IntStream.range(0, 3).forEach(partition -> cluster.waitForRecordCount(partition, 10));
    }
  }

  @ParameterizedTest(name = "leaderId={0}")
  @ValueSource(ints = {1, 2})
  void keepsRecordsAfterSuchARollbackWhileTheirOnlyOtherHolderIsDown(int leaderId)
      throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(leaderId, 3 - leaderId, 3)));
      cluster.stopNodes(3);
      cluster.produceRecords(0, 10, 100);
      cluster.stopNodes(1, 2);
      cluster.simulateCrash(2, false);
      Files.write(cluster.getFirstSegment(2, 0), new byte[0]);

      assertKeepsRecordsUntilNode1Returns(cluster);
    }
  }

  @Test
  void keepsANewTopicAfterSuchARollbackAndAReboot() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      File log = cluster.getDataDirectory(2).resolve("log").toFile();
      File copy = directory.resolve("copy").toFile();
      cluster.startControllers();
      cluster.stopNodes(2);
      FileUtils.copyDirectory(log, copy);
      cluster.startNodes(2);
      cluster.stopNodes(3);
      cluster.createTopic(List.of(List.of(2, 1, 3)));
      cluster.produceRecords(0, 10, 100);
      // Node 2 stays the last leader.
      cluster.stopNodes(1);
      cluster.stopNodes(2);
      FileUtils.cleanDirectory(log);
      FileUtils.copyDirectory(copy, log);
      cluster.simulateCrash(2, true);

      assertKeepsRecordsUntilNode1Returns(cluster);
    }
  }

  /** The copy has the last run's id, and still the clean-shutdown file of the run before it. */
  @Test
  void keepsMetadataWithoutATopicChangeAfterSuchARollback() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      File log = cluster.getDataDirectory(2).resolve("log").toFile();
      File copy = directory.resolve("copy").toFile();
      var resource = new ConfigResource(ConfigResource.Type.BROKER, "");
      String key = "max.connections";
      cluster.startControllers();
      cluster.stopNodes(2);
      FileUtils.copyDirectory(log, copy);
      cluster.startNodes(2);
      cluster.stopNodes(3);
      try (Admin admin = cluster.createAdmin()) {
        Futures.await(
            admin.incrementalAlterConfigs(Map.of(resource, createChange(key, "777"))).all());
      }
      cluster.stopNodes(1, 2);
      FileUtils.cleanDirectory(log);
      FileUtils.copyDirectory(copy, log);

      assertNode2WaitsForNode1(cluster);

      try (Admin admin = cluster.createAdmin()) {
        assertThat(
                Futures.await(admin.describeConfigs(List.of(resource)).all())
                    .get(resource)
                    .get(key)
                    .value())
            .isEqualTo("777");
      }
    }
  }

  @Test
  void keepsRecordsAfterARebootAndARollbackToADivergedLog() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      Path segment = cluster.getFirstSegment(2, 0);
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(3, 2, 1)));
      cluster.produceRecords(0, 1, 100);
      waitUntil("the first record", () -> Files.size(segment) > 100);
      cluster.waitForInSyncReplicas(1, 2, 3);
      byte[] firstBatch = Files.readAllBytes(segment);
      cluster.stopNodes(3);
      cluster.produceRecords(0, 9, 100);
      // Node 2 stays the last leader.
      cluster.stopNodes(1);
      cluster.stopNodes(2);
      cluster.simulateCrash(1, false);
      cluster.simulateCrash(2, true);
      // Offset 1 holds an uncommitted batch of the first leader epoch.
      byte[] divergedBatch = ByteBuffer.wrap(firstBatch.clone()).putLong(1).array();
      Files.write(segment, Bytes.concat(firstBatch, divergedBatch));
      SegmentFiles.openEpochCheckpoint(segment.getParent()).write(List.of(new EpochEntry(0, 0)));

      assertKeepsRecordsUntilNode1Returns(cluster);
    }
  }

  @Test
  void continuesWithTwoNodesAfterACrashAndWithTheOverrideAfterAReboot() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      cluster.produceRecords(0, 10, 100);
      cluster.stopNodes(3);
      cluster.stopNodes(1, 2);
      cluster.simulateCrash(1, false);
      cluster.simulateCrash(2, true);

      cluster.launchNode(2, Map.of("kafka.accept_data_loss", "true"));
      cluster.startNodes(1);

      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 11);
    }
  }

  @Test
  void startsARebootedNodeOnlyWhileAnotherStaysShutDown() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      Path shutdownsFile = cluster.getDataDirectory(2).resolve("stopped-peers.v1");
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(2, 1, 3)));
      cluster.stopNodes(1);
      cluster.produceRecords(0, 5, 100);
      waitUntil("the stored shutdown", () -> shutdownsFile.toFile().length() > 0);
      byte[] storedShutdowns = Files.readAllBytes(shutdownsFile);
      cluster.stopNodes(2);
      cluster.simulateCrash(2, true);

      cluster.startNodes(2);

      cluster.produceRecords(0, 1, 100);
      byte[] oldSegment = Files.readAllBytes(cluster.getFirstSegment(2, 0));
      cluster.startNodes(1);
      cluster.waitForInSyncReplicas(1, 2, 3);
      cluster.stopNodes(3);
      cluster.produceRecords(0, 4, 100);
      cluster.stopNodes(1);
      cluster.stopNodes(2);
      cluster.simulateCrash(2, true);
      Files.write(shutdownsFile, storedShutdowns);
      Files.write(cluster.getFirstSegment(2, 0), oldSegment);

      assertKeepsRecordsUntilNode1Returns(cluster);
    }
  }

  /** Node 2 crashes before it has excluded node 3. */
  @Test
  @ExpectedFailure(value = "B7", message = "to be completed within")
  void startsARebootedNodeWhileAnotherStaysDown() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      cluster.stopNodes(3);
      cluster.simulateCrash(3, false);
      cluster.produceRecords(0, 10, 100);
      cluster.stopNodes(2);
      cluster.simulateCrash(2, true);
      Files.deleteIfExists(ControllerExclusionTest.getExclusionFile(cluster, 2));

      assertThat(cluster.launchNode(2, Map.of()).start()).succeedsWithin(Duration.ofSeconds(20));

      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 11);
    }
  }

  @Test
  void recoversADiskThatWasRolledBackWhileInUse() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      KafkaService service = cluster.getNode(1).service();

      waitUntil(
          "Kafka to stop",
          () -> {
            Files.deleteIfExists(cluster.getDataDirectory(1).resolve("generation.v1"));
            return !service.isReady();
          });

      cluster.waitUntilReady();
    }
  }

  @Test
  void keepsTheTopicsOfAGrownClusterWhenItsOnlyControllerLosesItsDisk() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1)));
      cluster.produceRecords(0, 100, 100);
      cluster.startNodes(2);
      cluster.startNodes(3);
      cluster.produceRecords(0, 100, 100);

      cluster.stopNodes(1);
      cluster.emptyDisk(1);
      cluster.startNodes(1);

      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 201);
    }
  }

  @Test
  void appliesTheDataLossOverrideToOneStart() throws IOException {
    Map<String, String> override = Map.of("kafka.accept_data_loss", "true");
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.stopNodes(1, 2, 3);
      for (int number : List.of(1, 2)) {
        cluster.emptyDisk(number);
        cluster.launchNode(number, override);
      }
      cluster.startNodes(3);
      cluster.stopNodes(1, 2, 3);

      for (int number : List.of(1, 2)) {
        cluster.emptyDisk(number);
        cluster.launchNode(number, override);
      }
      cluster.launchNodes(3);
      assertThatThrownBy(() -> cluster.getNode(1).start().get(10, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);

      cluster.stopNodes(1);
      cluster.launchNode(1, Map.of("kafka.accept_data_loss", "true:second"));
      cluster.waitUntilReady();
    }
  }

  private static void assertNode2WaitsForNode1(KafkaTestCluster cluster) throws IOException {
    cluster.launchNodes(2, 3);
    // A node that trusts its disk waits 5 s for an absent peer.
    assertThatThrownBy(() -> cluster.getNode(2).start().get(15, TimeUnit.SECONDS))
        .isInstanceOf(TimeoutException.class);

    cluster.startNodes(1);
  }

  private static void assertKeepsRecordsUntilNode1Returns(KafkaTestCluster cluster)
      throws IOException {
    assertNode2WaitsForNode1(cluster);

    try (var producer = cluster.createProducer()) {
      var result = producer.send(new ProducerRecord<>(TOPIC, new byte[1]));
      assertThat(Futures.await(result).offset()).isEqualTo(10);
    }
  }

  /** A throttled replica that is not in sync copies one record from node 1 every 11 s. */
  private static void setThrottledReplicas(KafkaTestCluster cluster, String replicas) {
    try (Admin admin = cluster.createAdmin()) {
      Futures.await(
          admin
              .incrementalAlterConfigs(
                  Map.of(
                      new ConfigResource(ConfigResource.Type.BROKER, "1"),
                      createChange("leader.replication.throttled.rate", "1"),
                      new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
                      createChange("leader.replication.throttled.replicas", replicas)))
              .all());
    }
  }

  private static Collection<AlterConfigOp> createChange(String key, String value) {
    return List.of(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET));
  }
}
