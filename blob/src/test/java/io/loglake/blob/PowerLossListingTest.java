package io.loglake.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The listing of a suspended catalog after every machine has rebooted. Only the smallest majority,
 * the nodes with the lowest indexes, has stored {@code NEWEST_PATH}.
 */
class PowerLossListingTest {
  private static final String PREFIX = "catalog-claims/";
  private static final String NEWEST_PATH = PREFIX + "2";

  private BlobCluster cluster;
  private Path emptyDirectory;
  private Map<String, String> diskIdsByNodeId = Map.of();

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new BlobCluster(directory);
    cluster.settings.put("blob.repair_delay", "1h");
    emptyDirectory = directory.resolve("empty");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void emptyDiskIsNoAnswerOfTheNodeThatItReplaces() throws IOException {
    simulatePowerLoss(3, 1);
    cluster.startNode(0);
    cluster.startNode(1, emptyDirectory);
    cluster.startNode(2);
    cluster.waitUntilCaughtUp();

    assertThatThrownBy(this::listPaths).hasMessageContaining("[blob-1]");

    cluster.stopNodes(1);
    cluster.startNode(1);
    assertThat(listPaths()).contains(NEWEST_PATH);
  }

  @Test
  void addedNodesDoNotOutvoteTheNodeThatIsDown() throws IOException {
    simulatePowerLoss(3, 1);
    IntStream.of(0, 2, 3, 4, 5, 6).forEach(cluster::startNode);
    cluster.waitUntilCaughtUp();

    assertThatThrownBy(this::listPaths).hasMessageContaining("[blob-1]");

    cluster.startNode(1);
    assertThat(listPaths()).contains(NEWEST_PATH);
  }

  /** Any majority of these nodes has three disks, of which at most two are faulty. */
  @ParameterizedTest(name = "nodeCount={0}, emptyCount={1}")
  @CsvSource({"4,1", "5,2"})
  void listsBesideTwoFaultyDisksOfMoreThanThree(int nodeCount, int emptyCount) throws IOException {
    simulatePowerLoss(nodeCount, 2 - emptyCount);
    for (int index = 0; index < nodeCount; index++) {
      boolean isEmpty = index >= 2 - emptyCount && index < 2;
      cluster.startNode(
          index, isEmpty ? emptyDirectory.resolve("node-" + index) : cluster.getDirectory(index));
    }

    assertThat(listPaths()).contains(NEWEST_PATH);
  }

  @Test
  void listsWithoutOneOfSixNodesButNotWithoutTwo() throws IOException {
    simulatePowerLoss(6, 2);
    IntStream.of(0, 1, 4, 5).forEach(cluster::startNode);

    assertThatThrownBy(this::listPaths).hasMessageContaining("[blob-2, blob-3]");

    cluster.startNode(2);
    assertThat(listPaths()).contains(NEWEST_PATH);
  }

  /** Stops all nodes, and rolls back the catalog and the first {@code rolledBackCount} disks. */
  private void simulatePowerLoss(int nodeCount, int rolledBackCount) throws IOException {
    cluster.startNodes(nodeCount);
    cluster.waitUntilCaughtUp();
    cluster.waitUntilReady();
    diskIdsByNodeId = cluster.getDiskIdsByNodeId();
    cluster.commitObject(PREFIX + "1");
    int majorityCount = nodeCount / 2 + 1;
    cluster.stopNodes(IntStream.range(majorityCount, nodeCount).toArray());
    Futures.await(cluster.store.writeObject(NEWEST_PATH, new byte[1]));
    cluster.stopNodes(IntStream.range(0, majorityCount).toArray());
    for (int index = 0; index < rolledBackCount; index++) {
      Files.deleteIfExists(cluster.getReplicaFile(index, NEWEST_PATH));
      Files.delete(cluster.getReplicaFile(index, NEWEST_PATH + BlobProtocol.MARKER_SUFFIX));
    }
    cluster.deleteWitnesses();
    cluster.catalog.isSuspended = true;
  }

  private List<String> listPaths() {
    return Futures.await(cluster.store.listObjectsFromQuorum(PREFIX, diskIdsByNodeId)).stream()
        .map(ObjectInfo::path)
        .toList();
  }
}
