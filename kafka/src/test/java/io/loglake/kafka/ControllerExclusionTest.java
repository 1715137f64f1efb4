package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A rebooted node does not wait for a peer with which it had stopped exchanging data. */
class ControllerExclusionTest {
  @TempDir private Path directory;

  @Test
  void startsARebootedNodeWhileAnExcludedControllerStaysDown() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(2, 1, 3)));
      cluster.stopNodes(3);
      cluster.simulateCrash(3, false);
      cluster.produceRecords(0, 10, 100);
      waitUntil("the exclusion", () -> Files.exists(getExclusionFile(cluster, 2)));
      cluster.stopNodes(2);
      cluster.simulateCrash(2, true);
      Files.write(cluster.getFirstSegment(2, 0), new byte[0]);

      cluster.startNodes(2);

      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 11);
      cluster.startNodes(3);
      cluster.waitForInSyncReplicas(1, 2, 3);
    }
  }

  @Test
  void startsTwoRebootedNodesThatHadBothExcludedTheThird() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(2, 1, 3)));
      cluster.stopNodes(3);
      cluster.simulateCrash(3, false);
      cluster.produceRecords(0, 10, 100);
      waitUntil("the exclusion", () -> Files.exists(getExclusionFile(cluster, 1)));
      waitUntil("the exclusion", () -> Files.exists(getExclusionFile(cluster, 2)));
      cluster.stopNodes(1, 2);
      cluster.simulateCrash(1, true);
      cluster.simulateCrash(2, true);
      Files.write(cluster.getFirstSegment(2, 0), new byte[0]);

      cluster.startNodes(1, 2);

      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 11);
    }
  }

  @Test
  void replicatesNoRecordsWithABlockedPeer() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      // The block does not affect the metadata of two Raft followers.
      List<Integer> ids = new ArrayList<>(List.of(1, 2, 3));
      ids.sort(
          Comparator.comparing(id -> getKafka(cluster, id).findActiveController().isPresent()));
      int localId = ids.get(0);
      int peerId = ids.get(1);
      getKafka(cluster, localId).getPeerFilter().blockPeer(peerId);
      cluster.createTopic(List.of(ids, List.of(peerId, ids.get(2), localId)));
      cluster.produceRecords(0, 1, 100);
      cluster.produceRecords(1, 1, 100);

      List<File> copies =
          List.of(
              cluster.getFirstSegment(peerId, 0).toFile(),
              cluster.getFirstSegment(localId, 1).toFile());
      assertThat(copies).allMatch(copy -> copy.length() == 0);
      getKafka(cluster, localId).getPeerFilter().unblockPeer(peerId);
      waitUntil("the records", () -> copies.stream().allMatch(copy -> copy.length() > 0));
    }
  }

  @Test
  void commitsNoMetadataWithAnExcludedControllerUntilTheCatalogKnows() throws Exception {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      // Node 1 would restart Kafka after 30 checks without metadata, which ends the exclusion.
      cluster.checkInterval = Duration.ofSeconds(4);
      cluster.startControllers();
      cluster.stopNodes(3);
      waitUntil("the exclusion", () -> Files.exists(getExclusionFile(cluster, 1)));
      // Only the periodic updates of running nodes fail, so node 3 can start.
      cluster.catalogCallHook =
          () -> {
            if (Thread.currentThread().getName().startsWith("kafka-maintenance")
                && StackWalker.getInstance()
                    .walk(
                        calls -> calls.anyMatch(call -> call.getMethodName().equals("advance")))) {
              throw new LogLakeException(ErrorCode.UNAVAILABLE, "Injected outage");
            }
          };
      cluster.stopNodes(2);

      var start = cluster.launchNode(3, Map.of()).start();

      waitUntil("the deleted record", () -> Files.notExists(getExclusionFile(cluster, 1)));
      assertThatThrownBy(() -> start.get(12, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      cluster.catalogCallHook = () -> {};
      cluster.waitUntilReady();
    }
  }

  private static KafkaInstance getKafka(KafkaTestCluster cluster, int number) {
    return cluster.getNode(number).service().findKafka().orElseThrow();
  }

  static Path getExclusionFile(KafkaTestCluster cluster, int number) {
    return cluster.getDataDirectory(number).resolve(ControllerExclusion.FILE_NAME);
  }
}
