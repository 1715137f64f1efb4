package io.loglake.blob;

import static io.loglake.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import io.loglake.core.cluster.BucketRing;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.table.BucketRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Durability while the ring changes, is absent, or differs between nodes. */
class RingPlacementTest {
  private static final int NODE_COUNT = 9;

  /** Without a stored ring, its targets are nodes 0 to 2. */
  private static final String PATH = createPath("a");

  private BlobCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new BlobCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void movesFilesWhenTheStoredRingChangesOrIsLost() {
    startNodes();
    cluster.commitObject(PATH);
    assertThat(cluster.listHolders(PATH)).containsExactly(0, 1, 2);

    cluster.catalog.properties.putAll(createRingProperty(6, 7, 8));
    readUntilMoved(PATH, List.of(6, 7, 8));

    cluster.catalog.properties.remove(BucketRing.BLOB_RING_PROPERTY);
    readUntilMoved(PATH, List.of(0, 1, 2));
  }

  @Test
  void writesAndBackfillsByTheStoredRing() throws IOException {
    cluster.settings.put("blob.repair_interval", "1h");
    cluster.catalog.properties.putAll(createRingProperty(6, 7, 8));
    startNodes();
    cluster.commitObject(PATH);
    assertThat(cluster.listHolders(PATH)).containsExactly(6, 7, 8);

    cluster.replaceDisk(7);

    cluster.waitUntilReady();
    assertThat(cluster.listHolders(PATH)).containsExactly(6, 7, 8);
  }

  @Test
  void keepsFilesThatAreWrittenWhileTheRingChanges() {
    startNodes();
    List<String> paths = IntStream.range(0, 12).mapToObj(index -> createPath("f" + index)).toList();
    for (int index = 0; index < paths.size(); index++) {
      CompletableFuture<Void> write = cluster.store.writeObject(paths.get(index), new byte[10_000]);
      cluster.catalog.properties.putAll(
          index % 2 == 0 ? createRingProperty(3, 4, 5) : createRingProperty(6, 7, 8));
      Futures.await(write);
    }

    paths.forEach(path -> readUntilMoved(path, List.of(6, 7, 8)));
  }

  @Test
  void keepsAFileWhileAllItsHoldersRegardTheirReplicasAsSurplus() {
    startNodes();
    cluster.commitObject(PATH);
    for (int index = 0; index < 3; index++) {
      cluster.stalePropertiesByIndex.put(index, createRingProperty(6, 7, 8));
    }

    // Each side asks the other to copy the file, and then removes its own replicas.
    for (int index : List.of(0, 6, 1, 7)) {
      waitUntil(() -> cluster.listHolders(PATH).contains(index));
      waitUntil(() -> cluster.listHolders(PATH).size() < 6);
    }

    cluster.stalePropertiesByIndex.clear();
    waitUntil(() -> cluster.listHolders(PATH).equals(List.of(0, 1, 2)));
    assertReadable(PATH);
  }

  @Test
  void findsADeletionThatWasSentByALostRing() {
    cluster.catalog.properties.putAll(createRingProperty(6, 7, 8));
    startNodes();
    List<String> paths = IntStream.range(0, 40).mapToObj(index -> createPath("f" + index)).toList();
    for (int index = 0; index < NODE_COUNT - 1; index++) {
      cluster
          .getServer(index)
          .registerHandler(
              BlobProtocol.DELETE,
              _ -> CompletableFuture.failedFuture(new IOException("Write error")));
    }
    paths.forEach(path -> Futures.await(cluster.store.deleteObject(path)));

    cluster.catalog.properties.remove(BucketRing.BLOB_RING_PROPERTY);

    assertThat(Futures.await(cluster.store.findDeletedObjects(Set.copyOf(paths))))
        .containsExactlyInAnyOrderElementsOf(paths);
  }

  /** The holders are those that the version without a ring selects among these nodes. */
  @Test
  void upgradeMovesNoReplicaAndAddsManifestReplicas() throws IOException {
    Map<String, List<Integer>> holdersByPath =
        Map.of(
            "t/1-a.parquet",
            List.of(1, 2, 6),
            "t/1-b.parquet",
            List.of(3, 7, 8),
            "t/1-c.manifest",
            List.of(0, 1, 2),
            "catalog-backups/1",
            List.of(4, 5, 6));
    cluster.settings.put("blob.repair_delay", "1h");
    startNodes();
    cluster.stopNodes(IntStream.range(0, NODE_COUNT).toArray());
    for (Map.Entry<String, List<Integer>> entry : holdersByPath.entrySet()) {
      cluster.catalog.requiredPaths.add(entry.getKey());
      for (int index : entry.getValue()) {
        new ReplicaStore(cluster.getDirectory(index), 0, 0)
            .writePart(
                BlobProtocol.WritePart.create(
                    0, entry.getKey(), 10_000, 0, ByteBuffer.allocate(10_000)));
      }
    }
    cluster.catalog.properties.putAll(createRingProperty(6, 7, 8));

    startNodes();

    holdersByPath.forEach(
        (path, holders) -> {
          int expectedCount = path.endsWith(".manifest") ? 5 : 3;
          List<Integer> targets =
              IntStream.of(cluster.rankNodes(path)).limit(expectedCount).sorted().boxed().toList();
          assertThat(targets).containsAll(holders);
          assertThat(Futures.await(cluster.store.checkReplicas(path)).isFullyReplicated()).isTrue();
          readUntilMoved(path, targets);
        });
  }

  private void startNodes() {
    cluster.startNodes(NODE_COUNT);
    cluster.waitUntilReady();
  }

  private void readUntilMoved(String path, List<Integer> expectedHolders) {
    waitUntil(
        () -> {
          assertReadable(path);
          return cluster.listHolders(path).equals(expectedHolders);
        });
  }

  private void assertReadable(String path) {
    assertThat(Futures.await(cluster.store.readObject(path))).hasSize(10_000);
  }

  private static String createPath(String name) {
    return BucketPaths.addBuckets("t/" + name + ".parquet", new BucketRange(10_240, 11_264));
  }

  private static Map<String, String> createRingProperty(int... indexes) {
    List<BucketRing.Member> members = new ArrayList<>();
    for (int index : indexes) {
      members.add(new BucketRing.Member("blob-" + index, "zone-" + index % 3, 1));
    }
    return Map.of(BucketRing.BLOB_RING_PROPERTY, BucketRing.create(members).encode());
  }
}
