package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kafka.server.SharedServer;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.loader.LoaderManifest;
import org.apache.kafka.image.publisher.MetadataPublisher;
import org.apache.kafka.raft.RaftLog;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaInstanceTest {
  @TempDir private Path directory;

  /** Blocks the metadata loader until the metadata log is closed. */
  private record BlockingPublisher(SharedServer server, CompletableFuture<Void> firstCall)
      implements MetadataPublisher {
    @Override
    public String name() {
      return "blocking";
    }

    @Override
    public void onMetadataUpdate(
        MetadataDelta delta, MetadataImage image, LoaderManifest manifest) {
      firstCall.complete(null);
      waitUntil("the closed metadata log", () -> server.raftManager() == null);
    }
  }

  /** A halt of the process fails the whole test run. */
  @Test
  void stopsAControllerWithUnreadMetadataWithoutHaltingTheProcess() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      cluster.produceRecords(0, 5, 100);
      // Only a follower reads committed metadata from its log file.
      int followerNumber = getKafka(cluster, 1).findActiveController().isEmpty() ? 1 : 2;
      SharedServer server = getKafka(cluster, followerNumber).getSharedServer();
      var publisher = new BlockingPublisher(server, new CompletableFuture<>());
      CompletableFuture<Void> stop;

      // The monitor suspends the shutdown between the broker and the controller.
      synchronized (server) {
        stop =
            CompletableFuture.runAsync(
                () -> cluster.stopNodes(followerNumber), Thread::startVirtualThread);
        waitUntil("the broker's shutdown", () -> isMonitorContended(server));
        var _ = server.loader().installPublishers(List.of(publisher));
        waitUntil("the blocked loader", publisher.firstCall()::isDone);
        var client = server.raftManager().client();
        long offset = client.highWatermark().orElseThrow();
        waitUntil("unread metadata", () -> client.highWatermark().orElse(0) > offset + 1);
      }
      stop.join();

      cluster.startNodes(followerNumber);
      cluster.waitForRecordCount(0, 5);
    }
  }

  @Test
  void syncsTheMetadataLogOfABrokerBeforeItServesATopic() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      cluster.startNodes(2);
      cluster.createTopic(List.of(List.of(2)));
      cluster.produceRecords(0, 1, 100);

      KafkaInstance kafka = getKafka(cluster, 2);
      long appliedOffset = kafka.findBrokerMetadata().orElseThrow().image().offset();
      RaftLog log = kafka.getSharedServer().raftManager().raftLog();
      assertThat(log)
          .extracting("log")
          .isInstanceOfSatisfying(
              UnifiedLog.class,
              segments -> assertThat(segments.recoveryPoint()).isGreaterThan(appliedOffset));
    }
  }

  private static boolean isMonitorContended(Object monitor) {
    return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 0))
        .map(ThreadInfo::getLockInfo)
        .anyMatch(
            lock -> lock != null && lock.getIdentityHashCode() == System.identityHashCode(monitor));
  }

  private static KafkaInstance getKafka(KafkaTestCluster cluster, int number) {
    return cluster.getNode(number).service().findKafka().orElseThrow();
  }
}
