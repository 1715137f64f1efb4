package io.loglake.blob;

import static io.loglake.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The declared replica count, and disks that lack what the catalog needs. */
class DiskAdmissionTest {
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
  void refusesWritesUntilSecondNodeOfNewClusterStarts() {
    cluster.startNodes(1);

    assertThatThrownBy(() -> cluster.commitObject("a"))
        .hasMessageContainingAll("requiredCount=2", "blob.min_replicas");
    assertThat(Futures.await(cluster.store.checkReplicas("a")).isFullyReplicated()).isFalse();
    cluster.startNode(1);
    cluster.commitObject("a");
    assertThat(cluster.listHolders("a")).containsExactly(0, 1);
  }

  @Test
  void reportsSpareBytesAboveTheReserveOfASharedDisk() {
    cluster.settings.put("blob.max_size", "3000000");
    cluster.startNodes(3);
    assertThat(Futures.await(cluster.store.fetchSpareBytes())).isEqualTo(850_000);

    Futures.await(cluster.store.writeObject("a", new byte[2_600_000]));

    assertThat(Futures.await(cluster.store.fetchSpareBytes())).isZero();
  }

  @Test
  void requiresTheHighestDeclaredCountAlsoOfADownNode() {
    cluster.settings.put("blob.min_replicas", "1");
    cluster.startNodes(1);
    cluster.commitObject("a");

    cluster.settings.put("blob.min_replicas", "3");
    cluster.startNode(1);
    cluster.stopNodes(1);

    assertThatThrownBy(() -> cluster.commitObject("b")).hasMessageContaining("requiredCount=3");
  }

  @Test
  void upgradedOnlyNodeKeepsOneReplicaUntilASecondRegisters() throws IOException {
    writePreviousDiskState(1);
    cluster.startNodes(1);
    cluster.stopNodes(0);
    cluster.startNodes(1);
    cluster.commitObject("a");

    cluster.startNode(1);
    cluster.stopNodes(1);

    assertThatThrownBy(() -> cluster.commitObject("b")).hasMessageContaining("requiredCount=2");
  }

  @Test
  void upgradedNodeWithUnregisteredPeersRequiresTwoReplicas() throws IOException {
    writePreviousDiskState(3);
    cluster.startNodes(1);

    assertThatThrownBy(() -> cluster.commitObject("a")).hasMessageContaining("requiredCount=2");
  }

  /** Without recorded disks, the start on empty directories is the first after an upgrade. */
  @ParameterizedTest(name = "areDisksRecorded={0}")
  @ValueSource(booleans = {true, false})
  void refusesWritesWhileAllMountsAreMissing(boolean areDisksRecorded, @TempDir Path emptyDirectory)
      throws Exception {
    startWithObject(3);
    cluster.stopNodes(0, 1, 2);
    if (!areDisksRecorded) {
      cluster.catalog.properties.clear();
    }

    for (int startCount = 0; startCount < 2; startCount++) {
      IntStream.range(0, 3)
          .forEach(index -> cluster.startNode(index, emptyDirectory.resolve("node-" + index)));
      for (int index = 0; index < 3; index++) {
        cluster.waitForReason(index, "blob.accept_data_loss");
      }
      assertThatThrownBy(() -> cluster.commitObject("b")).hasMessageContaining("No admitted");
      cluster.stopNodes(0, 1, 2);
    }

    cluster.startNodes(3);
    cluster.waitUntilReady();
    cluster.commitObject("b");
  }

  @Test
  void reportsNoDataLossForABackupThatIsSupersededDuringTheCheck() throws Exception {
    startWithObject(3);
    cluster.waitUntilReady();
    cluster.stopNodes(0);
    var service = new CompletableFuture<BlobService>();
    List<String> waitReasons = new CopyOnWriteArrayList<>();
    cluster.catalog.backupPathSource =
        visitor -> {
          waitReasons.add(service.join().findWaitReason().orElse(""));
          if (waitReasons.size() < 3) {
            visitor.accept("deleted-backup-" + waitReasons.size());
          }
        };

    cluster.startNode(0);
    service.complete(cluster.getService(0));
    cluster.waitUntilReady();

    assertThat(waitReasons).hasSize(3).containsOnly("it checks its replicas");
  }

  @Test
  void diskWithACompleteShareIsNotAdmittedWhileAllDisksAreRolledBack() throws Exception {
    cluster.settings.put("blob.repair_delay", "1h");
    startWithObject(5);
    cluster.stopNodes(0, 1, 2, 3, 4);
    for (int index = 0; index < 5; index++) {
      Files.deleteIfExists(cluster.getReplicaFile(index, "a"));
    }

    IntStream.range(0, 5).forEach(cluster::startNode);

    IntStream.range(0, 5).forEach(index -> cluster.waitForReason(index, "paths=[a]"));
    assertThatThrownBy(() -> cluster.commitObject("b")).hasMessageContaining("No admitted");
  }

  @Test
  void rolledBackDisksAreNotAdmittedBeforeTheTargetsOfANewerObjectStart() {
    cluster.settings.put("blob.repair_delay", "1h");
    startWithObject(5);
    int[] ranking = cluster.rankNodes("a");
    cluster.stopNodes(ranking);

    for (int index : List.of(ranking[3], ranking[4])) {
      cluster.startNode(index);
      BlobService service = cluster.getService(index);
      waitUntil(
          () -> service.findWaitReason().map(reason -> reason.contains("paths=[a]")).orElse(true));
    }

    assertThatThrownBy(() -> cluster.commitObject("b")).hasMessageContaining("No admitted");
    cluster.startNode(ranking[0]);
    cluster.waitUntilReady();
    assertThat(cluster.listHolders("a"))
        .as("a cold start copies nothing")
        .containsExactly(ranking[0]);
    cluster.commitObject("b");
  }

  @Test
  void nodesRestartInTurnWhileAllTargetsOfAnObjectAreDown() {
    cluster.settings.put("blob.repair_delay", "1h");
    startWithObject(5);
    int[] ranking = cluster.rankNodes("a");
    cluster.stopNodes(ranking[0], ranking[1], ranking[2]);

    for (int index : List.of(ranking[3], ranking[4])) {
      cluster.stopNodes(index);
      cluster.startNode(index);
      cluster.waitUntilReady();
    }

    cluster.commitObject("b");
    assertThat(cluster.listHolders("b")).hasSize(2);
  }

  @Test
  void restartedNodeDoesNotWaitForALossThatAPeerHasAccepted() throws Exception {
    cluster.settings.put("blob.repair_delay", "1h");
    startWithObject(4);
    int[] ranking = cluster.rankNodes("a");
    cluster.stopNodes(ranking);
    cluster.settings.put("blob.accept_data_loss", "true");
    for (int rank = 0; rank < 3; rank++) {
      Files.delete(cluster.getReplicaFile(ranking[rank], "a"));
      cluster.startNode(ranking[rank]);
    }
    cluster.waitUntilReady();
    cluster.settings.remove("blob.accept_data_loss");

    cluster.startNode(ranking[3]);

    cluster.waitUntilReady();
    assertThat(cluster.getService(ranking[3]).isDiskAdmitted()).isTrue();
  }

  @Test
  void acceptsOnlyTheLossThatOneStartFinds() throws Exception {
    cluster.settings.put("blob.min_replicas", "1");
    startWithObject(1);
    cluster.settings.put("blob.accept_data_loss", "true");
    cluster.replaceDisk(0);
    cluster.waitUntilReady();
    cluster.commitObject("b");
    cluster.stopNodes(0);
    cluster.startNode(0);
    cluster.waitUntilReady();

    cluster.replaceDisk(0);
    cluster.waitForReason(0, BlobService.DATA_LOSS_REASON);

    cluster.stopNodes(0);
    cluster.settings.put("blob.accept_data_loss", "true:second");
    cluster.startNode(0);
    cluster.waitUntilReady();
  }

  @Test
  void replacedDiskIsReadyWithoutADownNodeIfEveryObjectHasTwoReplicas() throws Exception {
    startWithObject(3);
    cluster.stopNodes(2);

    cluster.replaceDisk(0);

    cluster.waitUntilReady();
    assertThat(cluster.listHolders("a")).containsExactly(0, 1);
  }

  @Test
  void rolledBackDiskWaitsForTheOnlyOtherHolderOfAnObject() throws Exception {
    startWithObject(3);
    cluster.stopNodes(2);
    cluster.commitObject("b");
    cluster.stopNodes(0, 1);
    Files.delete(cluster.getReplicaFile(0, "b"));

    cluster.startNode(2);
    cluster.startNode(0);

    cluster.waitForReason(0, "downNodeIds=[blob-1], objectCount=1, paths=[b]");
    assertThatThrownBy(() -> cluster.commitObject("c")).hasMessageContaining("No admitted");
    cluster.startNode(1);
    cluster.waitUntilReady();
    assertThat(cluster.listHolders("b")).contains(0);
  }

  @Test
  void replacedDiskCopiesAnObjectThatItHeldBeyondItsSixthNode() throws Exception {
    cluster.settings.put("blob.repair_delay", "1h");
    startWithObject(8);
    int[] ranking = cluster.rankNodes("b");
    commitWithHandoff("b", 6);

    cluster.replaceDisk(ranking[7]);

    cluster.waitUntilReady();
    assertThat(cluster.listHolders("b")).containsExactlyInAnyOrder(ranking[6], ranking[7]);
  }

  @Test
  void rolledBackDiskWaitsForTheOtherHolderOfAHandoffReplica() throws Exception {
    cluster.settings.put("blob.repair_delay", "1h");
    startWithObject(4);
    int[] ranking = cluster.rankNodes("b");
    commitWithHandoff("b", 2);
    cluster.commitObject("newest");
    cluster.stopNodes(ranking[2], ranking[3]);
    Files.delete(cluster.getReplicaFile(ranking[3], "b"));

    cluster.startNode(ranking[3]);

    BlobService service = cluster.getService(ranking[3]);
    waitUntil(
        () -> service.findWaitReason().map(reason -> reason.contains("paths=[b]")).orElse(true));
    assertThat(service.findWaitReason()).isPresent();
  }

  @Test
  void rolledBackDiskWaitsForAHandoffReplicaWhileAllTargetsAreDown() throws Exception {
    cluster.settings.put("blob.repair_delay", "1h");
    startWithObject(7);
    int[] ranking = cluster.rankNodes("b");
    commitWithHandoff("b", 3);
    cluster.stopNodes(IntStream.of(ranking).limit(6).toArray());
    Files.delete(cluster.getReplicaFile(ranking[3], "b"));

    cluster.startNode(ranking[3]);

    BlobService service = cluster.getService(ranking[3]);
    waitUntil(
        () -> service.findWaitReason().map(reason -> reason.contains("downNodeIds")).orElse(true));
    assertThat(service.findWaitReason()).isPresent();
  }

  @Test
  void rebootedNodeTakesWritesButIsNotReadyWhileAllTargetsOfAnObjectAreDown() throws Exception {
    cluster.settings.put("blob.repair_delay", "1h");
    startWithObject(5);
    int[] ranking = cluster.rankNodes("a");
    cluster.stopNodes(ranking[0], ranking[1], ranking[2], ranking[3]);
    cluster.deleteWitnesses();

    cluster.startNode(ranking[3]);

    cluster.waitForReason(ranking[3], "paths=[a]");
    waitUntil(() -> cluster.getService(ranking[3]).isDiskAdmitted());
    cluster.startNode(ranking[0]);
    cluster.waitUntilReady();
  }

  @Test
  void rolledBackDiskWaitsForTheOnlyOtherHolderOfAReplacedObject() throws Exception {
    startWithObject(3);
    cluster.stopNodes(2);
    Futures.await(cluster.store.writeObject("replaced", new byte[10]));
    cluster.catalog.replacedPaths.add("replaced");
    cluster.stopNodes(0, 1);
    Files.delete(cluster.getReplicaFile(0, "replaced"));

    cluster.startNode(2);
    cluster.startNode(0);

    BlobService service = cluster.getService(0);
    waitUntil(
        () -> service.findWaitReason().map(reason -> reason.contains("[replaced]")).orElse(true));
    assertThat(service.findWaitReason()).isPresent();
    cluster.commitObject("b");
    cluster.startNode(1);
    cluster.waitUntilReady();
    assertThat(cluster.listHolders("replaced")).contains(0);
  }

  @ParameterizedTest(name = "isRolledBack={0}")
  @ValueSource(booleans = {true, false})
  void restartedDiskCountsForTheListingOfARestoreUnlessItIsRolledBack(boolean isRolledBack)
      throws Exception {
    String path = "catalog-backups/2";
    startWithObject(3);
    cluster.commitObject("catalog-backups/1");
    cluster.stopNodes(2);
    cluster.commitObject(path);
    cluster.stopNodes(0, 1);
    cluster.emptyCatalog();
    if (isRolledBack) {
      Files.delete(cluster.getReplicaFile(0, path));
      Files.delete(cluster.getReplicaFile(0, path + BlobProtocol.MARKER_SUFFIX));
    }
    cluster.startNode(2);
    cluster.startNode(0);
    cluster.waitUntilReady();
    Supplier<List<ObjectInfo>> listing =
        () -> Futures.await(cluster.store.listObjectsFromQuorum("catalog-backups/", Map.of()));

    if (isRolledBack) {
      assertThatThrownBy(listing::get).hasMessageContaining("[blob-1]");
      cluster.startNode(1);
    }

    assertThat(listing.get()).extracting(ObjectInfo::path).contains(path);
  }

  /** A catalog that was rolled back with node 0 compares itself with this listing. */
  @Test
  void rolledBackDiskDoesNotHideAClaimAfterAReboot() throws Exception {
    String path = "catalog-claims/2";
    startWithObject(3);
    cluster.commitObject("catalog-claims/1");
    cluster.stopNodes(2);
    cluster.commitObject(path);
    cluster.stopNodes(0, 1);
    cluster.catalog.requiredPaths.remove(path);
    Files.delete(cluster.getReplicaFile(0, path));
    Files.delete(cluster.getReplicaFile(0, path + BlobProtocol.MARKER_SUFFIX));
    cluster.deleteWitnesses();
    cluster.catalog.isSuspended = true;
    cluster.startNode(2);
    cluster.startNode(0);
    // Both disks have every object that the rolled-back catalog needs.
    cluster.waitUntilReady();
    Supplier<CompletableFuture<List<ObjectInfo>>> listing =
        () -> cluster.store.listObjectsFromQuorum("catalog-claims/", Map.of());

    assertThatThrownBy(() -> Futures.await(listing.get())).hasMessageContaining("[blob-1]");

    cluster.startNode(1);
    assertThat(Futures.await(listing.get())).extracting(ObjectInfo::path).contains(path);
    cluster.catalog.isSuspended = false;
    cluster.stopNodes(1);
    waitUntil(() -> listing.get().handle((_, failure) -> failure == null).join());
  }

  @Test
  void rolledBackDiskCopiesAHandoffReplicaFromItsLastHolder() throws Exception {
    cluster.settings.put("blob.repair_delay", "1h");
    startWithObject(4);
    int[] ranking = cluster.rankNodes("b");
    commitWithHandoff("b", 2);
    cluster.stopNodes(ranking[3]);
    Files.delete(cluster.getReplicaFile(ranking[3], "b"));

    cluster.startNode(ranking[3]);

    cluster.waitUntilReady();
    assertThat(cluster.listHolders("b")).containsExactlyInAnyOrder(ranking[2], ranking[3]);
  }

  @Test
  void fullDiskIsReadyAfterARestartBesideADownNode() {
    startWithObject(3);
    cluster.stopNodes(2);
    cluster.commitObject("b");
    cluster.stopNodes(0);
    cluster.settings.put("blob.max_size", "1KiB");

    cluster.startNode(2);

    cluster.waitUntilReady();
    assertThat(cluster.listHolders("b")).containsExactly(1);
  }

  @Test
  void replacedDiskWithoutSpaceForAnUnderReplicatedObjectIsNotAdmitted() throws Exception {
    startWithObject(3);
    cluster.stopNodes(0);
    cluster.settings.put("blob.max_size", "1KiB");

    cluster.replaceDisk(2);

    cluster.waitForReason(2, "The blob disk is full");
    assertThat(cluster.getService(2).isDiskAdmitted()).isFalse();
  }

  @Test
  void replacedDiskWaitsForAFileOfADroppedTableOnlyWhileANodeIsDown() throws Exception {
    startWithObject(3);
    cluster.catalog.replacedPaths.add("lost");
    cluster.stopNodes(2);

    cluster.replaceDisk(0);

    cluster.waitForReason(0, "downNodeIds=[blob-2], objectCount=1, paths=[lost]");
    cluster.startNode(2);
    cluster.waitUntilReady();
  }

  @Test
  void addsAReplicaIfNoTargetDiskIsAdmitted() throws Exception {
    cluster.settings.put("blob.repair_interval", "1h");
    startWithObject(4);
    int[] ranking = cluster.rankNodes("b");
    for (int rank = 0; rank < 3; rank++) {
      byte[] response =
          Json.encode(new BlobProtocol.WriteResponse("blob-" + ranking[rank], 4, true));
      var server = cluster.getServer(ranking[rank]);
      server.registerHandler(BlobProtocol.WRITE, _ -> CompletableFuture.completedFuture(response));
      blockRepair(ranking[rank]);
    }

    cluster.commitObject("b");

    assertThat(cluster.listHolders("b")).contains(ranking[3]);
  }

  @Test
  void keepsASurplusReplicaUntilTheTargetDisksAreAdmitted() throws Exception {
    cluster.settings.put("blob.repair_delay", "1h");
    startWithObject(4);
    int[] ranking = cluster.rankNodes("b");
    cluster.catalog.requiredPaths.add("unavailable");
    for (int rank = 0; rank < 3; rank++) {
      cluster.stopNodes(ranking[rank]);
      cluster.startNode(ranking[rank]);
    }
    cluster.commitObject("b");

    // Several repair passes must keep the only replica on an admitted disk.
    Thread.sleep(1000);
    assertThat(cluster.listHolders("b")).contains(ranking[3]);

    cluster.catalog.requiredPaths.remove("unavailable");
    waitUntil(() -> !cluster.listHolders("b").contains(ranking[3]));
  }

  @Test
  void runningNodeIsNotReadyUntilItsDeletedFilesAreRefilled() throws Exception {
    cluster.settings.put("blob.repair_interval", "1h");
    startWithObject(3);

    for (int index = 0; index < 3; index++) {
      Files.delete(cluster.getReplicaFile(index, "a"));

      cluster.waitUntilReady();
      assertThat(cluster.listHolders("a")).containsExactly(0, 1, 2);
      BlobService service = cluster.getService(index);
      waitUntil(() -> service.getObjectCount() == 1);
    }
  }

  @Test
  void runningNodeThatLostTheLastReplicaIsNotReadyButTakesWrites() throws Exception {
    cluster.settings.put("blob.min_replicas", "1");
    startWithObject(1);

    Files.delete(cluster.getReplicaFile(0, "a"));

    cluster.waitForReason(0, BlobService.DATA_LOSS_REASON);
    cluster.commitObject("b");
    assertThat(cluster.getService(0).findWaitReason()).isPresent();
  }

  @Test
  void countsOnlyFilesThatTheStoreDidNotDelete(@TempDir Path directory) throws IOException {
    var store = new ReplicaStore(directory, 0, 0);
    for (String path : List.of("deleted", "evicted", "lost", "rewritten")) {
      store.writePart(BlobProtocol.WritePart.createEmpty(path));
    }

    store.deleteObject("deleted");
    store.evictReplica("evicted", () -> true);
    Files.delete(directory.resolve("objects/lost"));
    Files.delete(directory.resolve("objects/rewritten"));
    store.writePart(BlobProtocol.WritePart.createEmpty("rewritten"));
    store.checkAllFilesExist();

    assertThat(store.getLostFileCount()).isEqualTo(2);
    assertThat(store.getObjectCount()).isEqualTo(1);
  }

  /** This is why disks record each member's first disk id, which an emptied catalog lacks. */
  @Test
  void replacedDiskBesideAnEmptiedCatalogDoesNotCountForAListing() throws Exception {
    startWithObject(3);
    cluster.commitObject("catalog-backups/1");
    cluster.stopNodes(2);
    cluster.commitObject("catalog-backups/2");
    cluster.stopNodes(0, 1);
    cluster.emptyCatalog();
    MoreFiles.deleteRecursively(cluster.getDirectory(0));

    cluster.startNode(2);
    cluster.startNode(0);

    cluster.waitForReason(0, "[blob-1]");
    assertThatThrownBy(() -> Futures.await(cluster.store.listObjectsFromQuorum("catalog-backups/")))
        .hasMessageContaining("[blob-0, blob-1]");
  }

  /** The first {@code failingNodeCount} nodes in placement order fail the write. */
  private void commitWithHandoff(String path, int failingNodeCount) {
    int[] ranking = cluster.rankNodes(path);
    for (int index : ranking) {
      // Repair has not reached the object.
      blockRepair(index);
    }
    for (int rank = 0; rank < failingNodeCount; rank++) {
      cluster
          .getServer(ranking[rank])
          .registerHandler(
              BlobProtocol.WRITE,
              _ -> CompletableFuture.failedFuture(new IOException("Write error")));
    }
    cluster.commitObject(path);
  }

  private void blockRepair(int index) {
    for (var method : List.of(BlobProtocol.REPLICATE, BlobProtocol.REPLICATE_FIRST)) {
      cluster.getServer(index).registerHandler(method, _ -> new CompletableFuture<>());
    }
  }

  private void startWithObject(int nodeCount) {
    cluster.startNodes(nodeCount);
    cluster.waitUntilCaughtUp();
    cluster.waitUntilReady();
    cluster.commitObject("a");
  }

  /** Writes the state of node 0 as the version before {@code blob.min_replicas} did. */
  private void writePreviousDiskState(int memberCount) throws IOException {
    Map<String, Object> members = new HashMap<>();
    for (int index = 0; index < memberCount; index++) {
      members.put(
          "blob-" + index,
          Map.of("firstDiskId", "disk-" + index, "isRemoved", false, "version", 0));
    }
    byte[] json =
        Json.encode(
            Map.of(
                "diskId",
                "disk-0",
                "nodeId",
                "blob-0",
                "isCaughtUp",
                true,
                "hasMarkers",
                true,
                "members",
                members));
    Path file = cluster.getReplicaFile(0, ".disk-state");
    MoreFiles.createParentDirectories(file);
    Files.write(
        file,
        Bytes.concat(json, Ints.toByteArray(BlobProtocol.computeChecksum(ByteBuffer.wrap(json)))));
  }
}
