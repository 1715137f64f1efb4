package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.DISK_BYTES;
import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.ingest.BrokerProbe;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcOptions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DeleteRecordsOptions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.internals.Exit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that cannot serve its partitions leaves them to the others, and returns by itself. */
class BrokerHealthTest {
  @TempDir private Path directory;

  @Test
  void stopsKafkaWhileTheDiskHangs() throws IOException {
    try (KafkaTestCluster cluster = startThreeNodes()) {
      KafkaTestCluster.TestNode node = cluster.getNode(1);
      node.disk().writeBarrier = new CountDownLatch(1);

      assertOthersTakeOver(cluster);

      node.disk().writeBarrier.countDown();
      cluster.waitForInSyncReplicas(1, 2, 3);
    }
  }

  @Test
  void stopsKafkaWhileItAcceptsNoConnections() throws IOException {
    try (KafkaTestCluster cluster = startThreeNodes()) {
      cluster.refuseConnections(1);

      assertOthersTakeOver(cluster);

      cluster.acceptConnections(1);
      cluster.waitForInSyncReplicas(1, 2, 3);
    }
  }

  @Test
  void stopsKafkaWhileTheWritersCannotReachItAndTheOthersRun() throws IOException {
    try (KafkaTestCluster cluster = startThreeNodes();
        NettyRpcServer writer = new NettyRpcServer(RpcOptions.create("secret"))) {
      // Only the writer's registry has a closed port for node 1.
      var closedBroker = new KafkaRegistry.Broker("kafka-1", cluster.getBindHost(1) + ":0", "", "");
      LocalCatalog writerCatalog =
          KafkaTestCluster.createCatalog(cluster.getRegistry().withBroker(closedBroker));
      BrokerProbe.registerHandler(writer, writerCatalog);
      cluster.catalog.updateNode(
          new NodeInfo(
              "writer",
              Set.of(Role.WRITER),
              "zone",
              writer.getAddress(),
              1,
              NodeInfo.State.UP,
              Map.of()));

      assertOthersTakeOver(cluster);

      cluster.stopNodes(2);
      cluster.waitUntilReady();
      cluster.produceRecords(0, 10, 100);
      cluster.waitForRecordCount(0, 30);
    }
  }

  @Test
  void stopsServingOutdatedMetadataWhileItReachesNoController() throws IOException {
    try (KafkaTestCluster cluster = startThreeNodes()) {
      cluster.stopNodes(2, 3);

      waitUntil("node 1 to stop", () -> !cluster.getNode(1).service().isReady());

      cluster.startNodes(2);
      cluster.produceRecords(0, 10, 100);
      cluster.waitForRecordCount(0, 20);
    }
  }

  @Test
  void leavesOutAFullNodeUntilTrimmingFreesItsDisk() throws IOException {
    try (KafkaTestCluster cluster = startThreeNodes()) {
      File firstSegment = getPartitionDirectory(cluster).resolve("%020d.log".formatted(0)).toFile();
      cluster.getNode(1).disk().usableBytes =
          () -> firstSegment.length() > 0 ? 100 << 20 : DISK_BYTES;

      assertOthersTakeOver(cluster);

      trimTopic(cluster, 19);
      cluster.waitForInSyncReplicas(1, 2, 3);
    }
  }

  @Test
  void refusesRecordsUntilTrimmingFreesTheOnlyDisk() throws Exception {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1)));
      KafkaTestCluster.TestDisk disk = cluster.getNode(1).disk();
      // The disk is smaller than one segment of the usual size.
      disk.totalBytes = 10_000_000;
      disk.usableBytes =
          () -> disk.totalBytes - listSegments(cluster).mapToLong(File::length).sum();
      cluster.produceRecords(0, 5, 1_000_000);
      waitUntil("a second segment", () -> listSegments(cluster).count() > 1);
      cluster.produceRecords(0, 3, 1_000_000);

      try (var producer = cluster.createProducer()) {
        var result = producer.send(new ProducerRecord<>(TOPIC, new byte[1]));
        assertThatThrownBy(() -> result.get(2, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
        trimTopic(cluster, 7);

        assertThat(result.get().offset()).isEqualTo(8);
      }
    }
  }

  @Test
  void outlivesAFailedWriteOnAFullDisk() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1)));
      cluster.produceRecords(0, 10, 100);
      KafkaTestCluster.TestNode node = cluster.getNode(1);
      node.disk().usableBytes = () -> 0;

      // Kafka calls this when a write to its only log directory fails.
      Exit.halt(1);
      waitUntil("Kafka to stop", () -> !node.service().isReady());
      node.disk().usableBytes = () -> DISK_BYTES;

      cluster.waitUntilReady();
      cluster.waitForRecordCount(0, 10);
    }
  }

  private KafkaTestCluster startThreeNodes() throws IOException {
    KafkaTestCluster cluster = new KafkaTestCluster(directory, 3);
    cluster.checkInterval = Duration.ofMillis(300);
    cluster.startControllers();
    cluster.createTopic(List.of(List.of(1, 2, 3)));
    cluster.produceRecords(0, 10, 100);
    cluster.waitForInSyncReplicas(1, 2, 3);
    return cluster;
  }

  private static void assertOthersTakeOver(KafkaTestCluster cluster) {
    waitUntil("node 1 to stop", () -> !cluster.getNode(1).service().isReady());
    cluster.waitForInSyncReplicas(2, 3);
    cluster.produceRecords(0, 10, 100);
    cluster.waitForRecordCount(0, 20);
  }

  private static void trimTopic(KafkaTestCluster cluster, long offset) {
    try (Admin admin = cluster.createAdmin()) {
      var offsets = Map.of(new TopicPartition(TOPIC, 0), RecordsToDelete.beforeOffset(offset));
      // Kafka never answers a request that waits for a replica which then leaves the cluster.
      waitUntil(
          "the trim",
          () ->
              admin
                  .deleteRecords(offsets, new DeleteRecordsOptions().timeoutMs(5000))
                  .all()
                  .thenApply(_ -> true)
                  .get());
    }
  }

  private static Path getPartitionDirectory(KafkaTestCluster cluster) {
    return cluster.getDataDirectory(1).resolve("log/" + TOPIC + "-0");
  }

  private static Stream<File> listSegments(KafkaTestCluster cluster) {
    return Stream.ofNullable(
            getPartitionDirectory(cluster).toFile().listFiles((_, name) -> name.endsWith(".log")))
        .flatMap(Stream::of);
  }
}
