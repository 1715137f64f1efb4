package io.loglake.blob;

import static io.loglake.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.loglake.blob.BlobProtocol.WritePart;
import io.loglake.core.Futures;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replaced, renamed, stalled, failing and full disks. */
class BlobRecoveryTest {
  /** Below the timeout of a call, for which an operation must not wait. */
  private static final Duration OPERATION_TIMEOUT = BlobProtocol.CALL_TIMEOUT.minusSeconds(10);

  private BlobCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new BlobCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private void startNodes(int count) {
    cluster.startNodes(count);
    cluster.waitUntilCaughtUp();
  }

  private List<String> writeObjects(int count) {
    List<String> paths = IntStream.range(0, count).mapToObj(index -> "t/" + index).toList();
    paths.forEach(cluster::commitObject);
    return paths;
  }

  private List<String> listFromQuorum(String prefix) {
    return Futures.await(cluster.store.listObjectsFromQuorum(prefix)).stream()
        .map(ObjectInfo::path)
        .toList();
  }

  private void waitUntilReplicated(String path) {
    waitUntil(() -> Futures.await(cluster.store.checkReplicas(path)).isFullyReplicated());
  }

  @Test
  void replacedDiskIsReadyOnlyWithAllItsReplicas() throws Exception {
    cluster.settings.put("blob.repair_rate", "100KiB");
    startNodes(3);
    List<String> paths = writeObjects(20);
    for (int node = 0; node < 3; node++) {
      cluster.replaceDisk(node);
      cluster.waitUntilReady();
      for (String path : paths) {
        assertThat(cluster.listHolders(path)).contains(node);
      }
    }
  }

  @Test
  void replacedDiskWaitsForItsPeersAlsoAfterARestart() throws Exception {
    startNodes(3);
    cluster.commitObject("a");
    // As before a restore, only the peers know the object.
    cluster.catalog.requiredPaths.clear();
    cluster.stopNodes(1, 2);
    cluster.replaceDisk(0);
    cluster.waitForReason(0, "[blob-1, blob-2]");
    cluster.stopNode(0);
    cluster.startNode(0);
    cluster.waitForReason(0, "[blob-1, blob-2]");

    cluster.startNode(1);
    cluster.waitForReason(0, "[blob-2]");
    assertThat(cluster.listHolders("a")).containsExactly(0, 1);
    // An object with two replicas could have been on the old disk and on the third node.
    assertThatThrownBy(() -> listFromQuorum("")).hasMessageContaining("[blob-0, blob-2]");

    Futures.await(cluster.store.removeMember("blob-2"));
    cluster.deregisterNode(2);
    cluster.waitUntilReady();
  }

  @Test
  void replacedDiskWaitsForTheOnlyOtherHolderOfAnObject() throws Exception {
    startNodes(3);
    cluster.stopNodes(2);
    cluster.commitObject("a");
    cluster.stopNodes(0, 1);
    MoreFiles.deleteRecursively(cluster.getDirectory(0));
    cluster.startNode(2);
    cluster.startNode(0);
    cluster.waitForReason(0, "[blob-1]");

    cluster.startNode(1);
    cluster.waitUntilReady();
    assertThat(cluster.listHolders("a")).contains(0);
  }

  @Test
  void fullReplacedDiskIsReadyOnceNoObjectHasOneReplica() throws Exception {
    cluster.settings.put("blob.repair_interval", "1h");
    startNodes(3);
    List<String> paths = writeObjects(20);
    for (String path : paths) {
      waitUntilReplicated(path);
    }
    cluster.settings.put("blob.max_size", "1");
    cluster.stopNode(1);
    Files.delete(cluster.getReplicaFile(1, paths.getLast()));
    cluster.startNode(1);
    cluster.replaceDisk(0);
    cluster.waitForReason(0, "disk is full");

    cluster.settings.put("blob.max_size", "50000");
    cluster.replaceDisk(0);

    cluster.waitUntilReady();
    assertThat(cluster.listHolders(paths.getLast())).containsExactly(0, 2);
  }

  @Test
  void stopsWhileRepairWaitsForItsRateLimit() throws Exception {
    startNodes(2);
    writeObjects(5);
    cluster.settings.put("blob.repair_rate", "200");
    cluster.startNode(2);
    waitUntil(() -> cluster.getService(2).getObjectCount() >= 2);

    assertThat(CompletableFuture.runAsync(cluster.getService(2)::close))
        .succeedsWithin(OPERATION_TIMEOUT);
  }

  @Test
  void addedNodeIsReadyWhileOthersAreDown() throws Exception {
    startNodes(5);
    List<String> paths = writeObjects(10);
    cluster.stopNodes(1, 2);
    cluster.startNode(5);
    cluster.waitUntilReady();
    assertThat(Futures.await(cluster.store.findUnavailableObjects(Set.copyOf(paths)))).isEmpty();
  }

  @Test
  void startsWithDamagedDiskState() throws Exception {
    startNodes(3);
    cluster.commitObject("a");
    cluster.stopNode(0);
    Files.writeString(cluster.getReplicaFile(0, ".disk-state"), "damaged");
    cluster.startNode(0);
    cluster.waitUntilReady();
    assertThat(listFromQuorum("")).containsExactly("a");
  }

  @Test
  void remembersItsPeersAfterTheCatalogIsLost() throws Exception {
    startNodes(3);
    cluster.commitObject("catalog-backups/1");
    cluster.stopNodes(0);
    cluster.commitObject("catalog-backups/2");
    cluster.stopNodes(1, 2);
    cluster.emptyCatalog();

    cluster.startNode(0);
    cluster.waitUntilReady();
    assertThatThrownBy(() -> listFromQuorum("catalog-backups/"))
        .hasMessageContaining("[blob-1, blob-2]");
    assertThatThrownBy(() -> cluster.commitObject("a")).hasMessageContaining("requiredCount=2");

    cluster.startNode(1);
    assertThat(listFromQuorum("catalog-backups/"))
        .containsExactly("catalog-backups/1", "catalog-backups/2");
  }

  @Test
  void listsCatalogObjectWhileAllItsReplicasAreInADownMinority() throws Exception {
    startNodes(7);
    cluster.commitObject("catalog-backups/1");
    cluster.commitObject("catalog-backups/2");
    cluster.stopNodes(
        cluster.listHolders("catalog-backups/2").stream()
            .mapToInt(node -> node)
            .limit(3)
            .toArray());

    Futures.await(cluster.store.deleteObject("catalog-backups/1"));
    waitUntil(() -> listFromQuorum("catalog-backups/").equals(List.of("catalog-backups/2")));
    assertThatThrownBy(() -> listFromQuorum("t/")).hasMessageContaining("Too few blob nodes");
  }

  @Test
  void findsDeletionThatOtherNodesMissed() throws Exception {
    startNodes(3);
    writeObjects(2);
    waitUntilReplicated("t/0");
    // Only one node applies the deletion.
    cluster.setState(1, NodeInfo.State.DOWN);
    cluster.setState(2, NodeInfo.State.DOWN);
    Futures.await(cluster.store.deleteObject("t/0"));
    cluster.setState(1, NodeInfo.State.UP);
    cluster.setState(2, NodeInfo.State.UP);
    cluster.stopNode(2);
    Set<String> paths = new LinkedHashSet<>();
    for (int index = BlobObjectStore.STAT_BATCH_SIZE + 1; index >= 0; index--) {
      paths.add("t/" + index);
    }

    assertThat(Futures.await(cluster.store.findDeletedObjects(paths))).containsExactly("t/0");
  }

  @Test
  void refusesCatalogObjectWithoutAMajority() throws Exception {
    startNodes(5);
    cluster.stopNodes(0, 1, 2);
    cluster.commitObject("a");
    assertThatThrownBy(() -> cluster.commitObject("catalog-backups/1"))
        .hasMessageContaining("majority");
  }

  @Test
  void nodeThatWasDownLearnsOfRemovedMembers() throws Exception {
    startNodes(5);
    cluster.commitObject("a");
    cluster.stopNodes(2, 3, 4);
    for (int node : new int[] {3, 4}) {
      assertThat(Futures.await(cluster.store.removeMember("blob-" + node))).isTrue();
      cluster.deregisterNode(node);
    }
    cluster.startNode(2);
    assertThat(listFromQuorum("")).containsExactly("a");
  }

  @Test
  void keepsMarkersOnAMajorityWhenTheirNodesAreRemoved() throws Exception {
    cluster.settings.put("blob.repair_delay", "1h");
    startNodes(5);
    String path =
        IntStream.range(0, 100)
            .mapToObj(index -> "catalog-backups/" + index)
            .filter(
                candidate ->
                    cluster.store.listTargetNodes(candidate).stream()
                        .noneMatch(node -> Set.of("blob-0", "blob-1").contains(node.nodeId())))
            .findFirst()
            .orElseThrow();
    cluster.stopNodes(0, 1);
    cluster.commitObject(path);
    cluster.stopNodes(3, 4);
    cluster.startNode(0);
    cluster.startNode(1);
    for (int node : new int[] {3, 4}) {
      Futures.await(cluster.store.removeMember("blob-" + node));
    }
    cluster.stopNodes(2);
    cluster.deregisterNode(3);
    cluster.deregisterNode(4);
    assertThat(listFromQuorum("catalog-backups/")).containsExactly(path);
  }

  @Test
  void countsExpectedNodesThatNoDiskRecords() throws Exception {
    startNodes(3);
    cluster.commitObject("catalog-backups/1");
    waitUntilReplicated("catalog-backups/1");
    cluster.stopNodes(0);
    cluster.commitObject("catalog-backups/2");
    cluster.stopNodes(1, 2);
    for (int node = 0; node < 3; node++) {
      Files.delete(cluster.getReplicaFile(node, ".disk-state"));
    }
    cluster.emptyCatalog();
    Map<String, String> diskIds = Map.of("blob-0", "", "blob-1", "", "blob-2", "");

    cluster.startNode(0);
    assertThatThrownBy(
            () -> Futures.await(cluster.store.listObjectsFromQuorum("catalog-backups/", diskIds)))
        .hasMessageContaining("[blob-1, blob-2]");

    cluster.startNode(1);
    assertThat(Futures.await(cluster.store.listObjectsFromQuorum("catalog-backups/", diskIds)))
        .hasSize(2);
  }

  @Test
  void addedNodeCountsForCatalogObjectsBeforeItHasItsReplicas() throws Exception {
    startNodes(3);
    writeObjects(20);
    cluster.commitObject("catalog-backups/1");
    cluster.stopNodes(2);
    cluster.settings.put("blob.max_size", "1");
    cluster.startNode(3);

    waitUntil(() -> isSuccessful(cluster.store.listObjectsFromQuorum("catalog-backups/")));
    assertThat(cluster.listHolders("catalog-backups/1.marker")).contains(3);
    assertThat(listFromQuorum("catalog-backups/")).containsExactly("catalog-backups/1");
    assertThatThrownBy(() -> listFromQuorum("t/")).hasMessageContaining("[blob-2, blob-3]");
  }

  @Test
  void runningNodeLearnsOfRemovalsThatItMissed() throws Exception {
    startNodes(5);
    cluster.waitUntilReady();
    cluster.setState(0, NodeInfo.State.DOWN);
    cluster.stopNodes(3, 4);
    for (int node : new int[] {3, 4}) {
      Futures.await(cluster.store.removeMember("blob-" + node));
      cluster.deregisterNode(node);
    }
    cluster.setState(0, NodeInfo.State.UP);
    cluster.stopNodes(2);

    waitUntil(() -> isSuccessful(cluster.store.writeObject("catalog-backups/1", new byte[1])));
    assertThat(listFromQuorum("catalog-backups/")).containsExactly("catalog-backups/1");
  }

  private static boolean isSuccessful(CompletableFuture<?> operation) {
    return operation.handle((_, failure) -> failure == null).join();
  }

  @Test
  void countsRenamedNodeOnce() throws Exception {
    startNodes(3);
    cluster.commitObject("a");
    waitUntilReplicated("a");
    cluster.stopNodes(0, 1, 2);
    cluster.startNode(3, cluster.getDirectory(0));
    cluster.registerNode(0, cluster.getServer(3).getAddress(), NodeInfo.State.UP);

    assertThatThrownBy(() -> cluster.commitObject("b")).hasMessageContaining("writtenCount=1");
    assertThat(Futures.await(cluster.store.checkReplicas("a")).intactNodeIds())
        .containsExactly("blob-3");
  }

  @Test
  void doesNotWaitForStalledThirdNode() throws Exception {
    startNodes(3);
    for (var method : List.of(BlobProtocol.WRITE, BlobProtocol.LIST, BlobProtocol.DELETE)) {
      cluster.getServer(0).registerHandler(method, _ -> new CompletableFuture<>());
    }
    assertThat(CompletableFuture.runAsync(() -> writeObjects(15)))
        .succeedsWithin(OPERATION_TIMEOUT);
    assertThat(cluster.store.listObjectsFromQuorum("catalog-backups/"))
        .succeedsWithin(OPERATION_TIMEOUT);
    assertThat(cluster.store.deleteObject("t/0")).succeedsWithin(OPERATION_TIMEOUT);
  }

  @Test
  void handsOffFromStalledZone() throws Exception {
    cluster.settings.put("blob.repair_interval", "1h");
    startNodes(12);
    for (int node = 0; node < 12; node += 3) {
      cluster.getServer(node).registerHandler(BlobProtocol.WRITE, _ -> new CompletableFuture<>());
    }
    assertThat(cluster.store.writeObject("a", new byte[10])).succeedsWithin(OPERATION_TIMEOUT);
    assertThat(cluster.listHolders("a")).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void findsTheLastNodesWithSpace() throws Exception {
    cluster.settings.put("blob.repair_interval", "1h");
    cluster.startNodes(2);
    cluster.settings.put("blob.max_size", "1");
    IntStream.range(2, 30).forEach(cluster::startNode);
    assertThat(writeObjects(20))
        .allSatisfy(path -> assertThat(cluster.listHolders(path)).containsExactly(0, 1));
  }

  @Test
  void repairsReplicaThatFailsWithAnIoError() throws Exception {
    startNodes(3);
    cluster.commitObject("a");
    waitUntilReplicated("a");
    // Opening a link to itself fails with ELOOP.
    Path checksumFile = cluster.getReplicaFile(0, ".a.crc32c");
    cluster.stopNode(0);
    Files.delete(checksumFile);
    Files.createSymbolicLink(checksumFile, checksumFile);
    cluster.startNode(0);
    waitUntilReplicated("a");
    assertThat(checksumFile).isRegularFile();
  }

  @Test
  void repairsCorruptReplicaOnFullNode() throws Exception {
    startNodes(3);
    cluster.commitObject("a");
    waitUntilReplicated("a");
    cluster.stopNode(0);
    Files.write(cluster.getReplicaFile(0, "a"), new byte[9_999]);
    cluster.settings.put("blob.max_size", "10000");
    cluster.startNode(0);
    waitUntilReplicated("a");
    assertThat(cluster.getReplicaFile(0, "a")).hasSize(10_000);
  }

  @Test
  void repairsAroundDiskThatFailsWrites() throws Exception {
    startNodes(4);
    Files.delete(cluster.getDirectory(1).resolve("uploads"));
    cluster.stopNodes(3);
    List<String> paths = writeObjects(10);
    cluster.startNode(3);
    waitUntil(() -> paths.stream().allMatch(path -> cluster.listHolders(path).size() == 3));
  }

  @Test
  void keepsReserveUnlessAnObjectHasOneReplica() throws Exception {
    cluster.settings.put("blob.max_size", "1000000");
    // Nodes 0 and 3 share a zone, so each is a primary target of half of the objects.
    startNodes(4);
    List<String> paths = writeObjects(95);
    cluster.stopNodes(1);
    waitUntil(
        () ->
            cluster.getService(0).getObjectCount() >= 84
                && cluster.getService(3).getObjectCount() >= 84);
    // Several further repair passes must leave the reserve.
    Thread.sleep(1000);
    Futures.await(cluster.store.writeObject("new", new byte[100_000]));
    Futures.await(cluster.store.deleteObject("new"));

    cluster.stopNodes(2);
    waitUntil(() -> paths.stream().allMatch(path -> cluster.listHolders(path).size() == 2));
  }

  @Test
  void countsNoCorruptReplicaAsASurvivingCopy() throws Exception {
    cluster.settings.put("blob.scrub_interval", "1h");
    startNodes(3);
    List<String> paths = writeObjects(2);
    for (String path : paths) {
      waitUntilReplicated(path);
    }
    // A repair that is still in flight must not replace the corrupt files.
    cluster.stopNodes(0, 1, 2);
    byte[] corruptContent = new byte[10_000];
    corruptContent[5000] = 1;
    Files.write(cluster.getReplicaFile(1, "t/0"), corruptContent);
    Files.write(cluster.getReplicaFile(2, "t/0"), corruptContent);
    Files.write(cluster.getReplicaFile(1, "t/1"), corruptContent);
    cluster.startNode(1);
    cluster.startNode(2);

    assertThat(Futures.await(cluster.store.findUnavailableObjects(Set.copyOf(paths))))
        .containsExactly("t/0");
  }

  @Test
  void countsEachUploadedObjectOnceAgainstTheSizeLimit(@TempDir Path directory) throws IOException {
    int partBytes = BlobProtocol.PART_BYTES;
    var store = new ReplicaStore(directory, 2L * partBytes, 0);
    ByteBuffer data = ByteBuffer.allocate(partBytes);
    store.writePart(WritePart.create(1, "a", 2L * partBytes, 0, data));
    assertThatThrownBy(() -> store.writePart(WritePart.create(2, "b", partBytes, 0, data)))
        .hasMessageContaining("disk is full");

    store.writePart(WritePart.create(3, "a", 2L * partBytes, 0, data));
    store.abortUpload(1);
    assertThat(store.getAvailableBytes()).isZero();
    store.abortUpload(3);
    assertThat(store.getAvailableBytes()).isEqualTo(2L * partBytes);

    store.writePart(WritePart.create(4, "a", 2L * partBytes, 0, data));
    store.writePart(WritePart.create(5, "a", 2L * partBytes, 0, data));
    store.writePart(WritePart.create(4, "a", 2L * partBytes, partBytes, data));
    assertThat(store.getAvailableBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void acceptsWhatFreesSpaceOnFullNodes(int nodeCount) throws Exception {
    cluster.settings.putAll(Map.of("blob.max_size", "10000", "blob.min_free_space", "20000"));
    cluster.settings.put("blob.min_replicas", nodeCount == 1 ? "1" : "2");
    startNodes(nodeCount);
    cluster.commitObject("a");
    assertThatThrownBy(() -> cluster.commitObject("b")).hasMessageContaining("disk is full");
    Futures.await(cluster.store.writeReplacement("b", new byte[9000]));
    assertThatThrownBy(() -> Futures.await(cluster.store.writeReplacement("c", new byte[9000])))
        .hasMessageContaining("disk is full");
    cluster.commitObject("catalog-backups/1");
  }

  @Test
  void readsReachableObjectWhileOtherReadsWaitForASilentNode() throws Exception {
    startNodes(4);
    cluster.commitObject("a");
    cluster.getServer(0).registerHandler(BlobProtocol.STAT, _ -> new CompletableFuture<>());
    var searches =
        IntStream.range(0, 40)
            .mapToObj(index -> cluster.store.readObject("lost/" + index))
            .toList();
    assertThat(cluster.store.readObject("a")).succeedsWithin(OPERATION_TIMEOUT);
    searches.forEach(search -> search.cancel(false));
  }

  @Test
  @ExpectedFailure(value = "B6", message = "No reachable blob node has an intact replica")
  void readsEveryObjectWhileAMinorityIsDown() throws Exception {
    cluster.settings.put("blob.repair_delay", "1h");
    startNodes(7);
    cluster.commitObject("a");
    cluster.stopNodes(cluster.listHolders("a").stream().mapToInt(node -> node).toArray());
    assertThat(cluster.store.readObject("a")).succeedsWithin(OPERATION_TIMEOUT);
  }

  @Test
  void namesSettingsThatAreZero() {
    for (Setting<?> setting :
        List.of(
            BlobService.REPAIR_RATE,
            BlobService.REPAIR_INTERVAL,
            BlobService.SCRUB_RATE,
            BlobService.SCRUB_INTERVAL)) {
      String zero = setting.key().endsWith("interval") ? "0s" : "0";
      assertThatThrownBy(() -> new Settings(Map.of(setting.key(), zero)).get(setting))
          .hasMessageContaining(setting.key());
    }
  }
}
