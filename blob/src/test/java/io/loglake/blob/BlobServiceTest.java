package io.loglake.blob;

import static io.loglake.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.rpc.RpcMethod;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobServiceTest {
  private static final int MIB = 1 << 20;

  private BlobCluster cluster;
  private final Map<String, byte[]> expectedObjects = new TreeMap<>();
  private final Random random = new Random(1);

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new BlobCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private byte[] writeObject(String path, int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    Futures.await(cluster.store.writeObject(path, content));
    expectedObjects.put(path, content);
    return content;
  }

  private void writeObjects(String prefix, int count) {
    IntStream.range(0, count).forEach(index -> writeObject(prefix + "/" + index, 1000 + index));
  }

  private void assertAllReadable() {
    expectedObjects.forEach(
        (path, content) ->
            assertThat(Arrays.mismatch(Futures.await(cluster.store.readObject(path)), content))
                .as(path)
                .isEqualTo(-1));
  }

  private static void assertFails(Runnable action, ErrorCode expectedCode) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            LogLakeException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(expectedCode));
  }

  private boolean hasReplicaCount(int expectedCount) {
    return expectedObjects.keySet().stream()
        .allMatch(path -> cluster.listHolders(path).size() == expectedCount);
  }

  private void flipBit(int node, String path, long offset) throws IOException {
    try (var file =
        new java.io.RandomAccessFile(cluster.getReplicaFile(node, path).toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }

  @Test
  void readsRangesOfObjectsOfAllSizes() {
    cluster.startNodes(3);
    for (int size : new int[] {0, 1, 16_383, 16_384, 16_385, MIB, MIB + 1, 40 * MIB + 7}) {
      byte[] content = writeObject("t/" + size, size);
      List<ByteRange> ranges =
          new ArrayList<>(List.of(new ByteRange(0, size), new ByteRange(size, 0)));
      for (int index = 0; index < 300; index++) {
        int offset = random.nextInt(size + 1);
        ranges.add(
            new ByteRange(
                offset, random.nextInt(Math.min(size - offset, index < 3 ? size : 3000) + 1)));
      }
      List<byte[]> actual =
          Futures.await(
              cluster.store.readRanges("t/" + size, ranges, ReadPriority.values()[size % 3]));
      for (int index = 0; index < ranges.size(); index++) {
        int offset = (int) ranges.get(index).offset();
        assertThat(
                Arrays.mismatch(
                    actual.get(index),
                    Arrays.copyOfRange(content, offset, offset + ranges.get(index).length())))
            .isEqualTo(-1);
      }
    }
    assertAllReadable();
    assertThat(hasReplicaCount(3)).isTrue();
    assertThat(Futures.await(cluster.store.listObjects("t/1638")))
        .containsExactly(
            new ObjectInfo("t/16383", 16_383),
            new ObjectInfo("t/16384", 16_384),
            new ObjectInfo("t/16385", 16_385));
    assertThat(Futures.await(cluster.store.listObjects("other/"))).isEmpty();
  }

  @Test
  void rejectsInvalidRequests() {
    cluster.settings.put("blob.min_replicas", "1");
    cluster.startNodes(1);
    byte[] content = writeObject("a", 10);
    Futures.await(cluster.store.writeObject("a", content));
    assertFails(() -> writeObject("a", 10), ErrorCode.DUPLICATE_OBJECT);
    for (String path : List.of("", "../a", "/a", "a//b", "a/.b")) {
      assertFails(() -> writeObject(path, 1), ErrorCode.INVALID_PARAMETER_VALUE);
    }
    assertFails(
        () ->
            Futures.await(
                cluster.store.readRanges("a", List.of(new ByteRange(5, 6)), ReadPriority.SCAN)),
        ErrorCode.INVALID_PARAMETER_VALUE);
    assertFails(() -> Futures.await(cluster.store.readObject("missing")), ErrorCode.UNAVAILABLE);
    assertAllReadable();
  }

  @Test
  void writesTwoReplicasButNeverOneAndRepairsLater() throws Exception {
    cluster.startNodes(3);
    cluster.stopNode(0);
    writeObjects("t", 10);
    cluster.stopNode(1);
    assertFails(() -> writeObject("refused", 1), ErrorCode.UNAVAILABLE);
    assertAllReadable();
    cluster.startNode(0);
    cluster.startNode(1);
    waitUntil(() -> hasReplicaCount(3));
  }

  @Test
  void handsOffWritesAndMovesThemBack() throws Exception {
    cluster.startNodes(6);
    cluster.stopNode(0);
    cluster.stopNode(3);
    writeObjects("t", 20);
    assertThat(expectedObjects.keySet())
        .allSatisfy(path -> assertThat(cluster.listHolders(path).size()).isGreaterThanOrEqualTo(3));
    assertAllReadable();
    cluster.startNode(0);
    cluster.startNode(3);
    waitUntil(
        () ->
            hasReplicaCount(3)
                && expectedObjects.keySet().stream()
                    .allMatch(
                        path ->
                            cluster.listHolders(path).stream()
                                    .map(node -> node % 3)
                                    .distinct()
                                    .count()
                                == 3));
    assertAllReadable();
  }

  @Test
  void survivesWipingEveryDiskInTurn() throws Exception {
    cluster.startNodes(3);
    writeObjects("t", 20);
    for (int node = 0; node < 3; node++) {
      cluster.stopNode(node);
      MoreFiles.deleteRecursively(cluster.getDirectory(node));
      cluster.startNode(node);
      assertAllReadable();
      waitUntil(() -> hasReplicaCount(3));
    }
  }

  @Test
  void rebuildsReplicasOfDownNode() throws Exception {
    cluster.startNodes(5);
    writeObjects("t", 20);
    cluster.stopNode(1);
    cluster.setState(1, NodeInfo.State.DOWN);
    waitUntil(() -> hasReplicaCount(3));
  }

  @Test
  void followsMembershipChangesBetweenFullPasses() throws Exception {
    cluster.settings.put("blob.repair_interval", "1h");
    cluster.startNodes(12);
    writeObjects("t", 60);
    Map<String, List<Integer>> holdersByPath = new TreeMap<>();
    expectedObjects.keySet().forEach(path -> holdersByPath.put(path, cluster.listHolders(path)));

    cluster.setState(1, NodeInfo.State.DRAINING);
    waitUntil(
        () ->
            hasReplicaCount(3)
                && holdersByPath.keySet().stream()
                    .noneMatch(path -> cluster.listHolders(path).contains(1)));
    cluster.setState(1, NodeInfo.State.UP);

    waitUntil(
        () ->
            holdersByPath.entrySet().stream()
                .allMatch(entry -> cluster.listHolders(entry.getKey()).equals(entry.getValue())));
  }

  @Test
  void staysReadableWhileAllOriginalNodesAreReplaced() throws Exception {
    cluster.startNodes(3);
    writeObjects("t", 30);
    IntStream.range(3, 14).forEach(cluster::startNode);
    IntStream.range(0, 3).forEach(node -> cluster.setState(node, NodeInfo.State.DRAINING));
    waitUntil(
        () -> {
          assertAllReadable();
          return expectedObjects.keySet().stream()
              .allMatch(path -> cluster.listHolders(path).stream().allMatch(node -> node >= 3));
        });
    IntStream.range(0, 3).forEach(cluster::stopNode);
    waitUntil(() -> hasReplicaCount(3));
    assertAllReadable();
  }

  @Test
  void repairsObjectThatIsCorruptOnEveryReplicaInDifferentParts() throws Exception {
    cluster.startNodes(3);
    writeObject("a", 3 * MIB);
    for (int node = 0; node < 3; node++) {
      flipBit(node, "a", (long) node * MIB + 77);
    }
    assertAllReadable();
    waitUntil(() -> Futures.await(cluster.store.checkReplicas("a")).isFullyReplicated());
  }

  @Test
  void failsReadWhenEveryReplicaIsCorruptInTheSameBlock() throws Exception {
    cluster.settings.put("blob.repair_interval", "1h");
    cluster.settings.put("blob.min_replicas", "1");
    cluster.startNodes(1);
    writeObject("a", 100);
    flipBit(0, "a", 5);
    assertFails(this::assertAllReadable, ErrorCode.UNAVAILABLE);
    assertThat(Futures.await(cluster.store.checkReplicas("a")).corruptNodeIds())
        .containsExactly("blob-0");
    assertThat(cluster.listHolders("a")).hasSize(1);
  }

  @Test
  void scrubRepairsDataAndChecksumFilesWithoutReads() throws Exception {
    cluster.settings.put("blob.scrub_interval", "100ms");
    cluster.startNodes(3);
    writeObjects("t", 4);
    flipBit(0, "t/0", 500);
    flipBit(0, "t/.1.crc32c", 7);
    Files.delete(cluster.getReplicaFile(0, "t/.2.crc32c"));
    Files.write(cluster.getReplicaFile(0, "t/3"), new byte[1]);
    for (String file : List.of("t/0", "t/.1.crc32c", "t/.2.crc32c", "t/3")) {
      waitUntil(
          () -> {
            try {
              return Files.mismatch(
                      cluster.getReplicaFile(0, file), cluster.getReplicaFile(1, file))
                  < 0;
            } catch (IOException exception) {
              return false;
            }
          });
    }
  }

  @Test
  void refusesWritesOnFullDisksAndRecovers() {
    cluster.settings.put("blob.max_size", "3MiB");
    cluster.startNodes(3);
    writeObject("a", 2 * MIB);
    assertFails(() -> writeObject("b", 2 * MIB), ErrorCode.DISK_FULL);
    assertAllReadable();
    Futures.await(cluster.store.deleteObject("a"));
    expectedObjects.remove("a");
    writeObject("b", 2 * MIB);
    assertAllReadable();
  }

  @Test
  void acceptsCatalogBackupOnFullDisks() {
    cluster.settings.put("blob.max_size", "1");
    cluster.startNodes(3);
    assertFails(() -> writeObject("a", MIB), ErrorCode.DISK_FULL);
    writeObject("catalog-backups/a", MIB);
    assertAllReadable();
  }

  @Test
  void refusesQuorumListingWithoutMajority() {
    cluster.startNodes(3);
    cluster.waitUntilCaughtUp();
    writeObject("a", 100);
    cluster.stopNode(0);
    assertThat(Futures.await(cluster.store.listObjectsFromQuorum(""))).hasSize(1);
    cluster.stopNode(1);
    assertFails(
        () -> Futures.await(cluster.store.listObjectsFromQuorum("")), ErrorCode.UNAVAILABLE);
  }

  /** Unlike a catalog object, a file of the query log has no marker on a majority of the nodes. */
  @Test
  void refusesQuorumListingOfObjectsWithoutMarkersWhileTwoNodesAreDown() {
    cluster.startNodes(5);
    cluster.waitUntilCaughtUp();
    writeObject("query-log/a", 100);
    cluster.stopNode(0);
    assertThat(Futures.await(cluster.store.listObjectsFromQuorum("query-log/"))).hasSize(1);
    cluster.stopNode(1);
    assertFails(
        () -> Futures.await(cluster.store.listObjectsFromQuorum("query-log/")),
        ErrorCode.UNAVAILABLE);
  }

  @Test
  void readsReplicasOfItsOwnProcessWithoutTheNetwork() {
    cluster.startNodes(3);
    byte[] content = writeObject("a", 2 * MIB);
    assertThat(Futures.await(cluster.createDisconnectedClient(1).readObject("a")))
        .isEqualTo(content);
  }

  @Test
  void keepsManifestsReadableWithAnyMinorityDown() {
    cluster.startNodes(7);
    IntStream.range(0, 60).forEach(index -> writeObject("t/" + index + ".manifest", 100));
    cluster.stopNodes(0, 1, 2);
    assertAllReadable();
  }

  @Test
  void repairsOnlyObjectsWithOneReplicaDuringAnOutage() throws Exception {
    cluster.settings.put("blob.repair_delay", "2s");
    cluster.startNodes(9);
    writeObjects("t", 60);
    cluster.stopNodes(0, 3, 6, 1);
    Map<Integer, List<String>> pathsByReplicaCount =
        expectedObjects.keySet().stream()
            .collect(Collectors.groupingBy(path -> cluster.listHolders(path).size()));

    waitUntil(
        () ->
            pathsByReplicaCount.get(1).stream()
                .allMatch(path -> cluster.listHolders(path).size() == 3));
    assertThat(pathsByReplicaCount.get(2)).allMatch(path -> cluster.listHolders(path).size() == 2);
  }

  @Test
  void copiesNothingFromAPeerThatHasNotReadTheMembership() throws Exception {
    cluster.settings.put("blob.repair_delay", "1h");
    cluster.startNodes(7);
    cluster.waitUntilCaughtUp();
    writeObjects("t", 40);
    waitUntil(
        () ->
            expectedObjects.keySet().stream()
                .allMatch(path -> cluster.listHolders(path).size() == 3));
    List<String> foreignPaths =
        expectedObjects.keySet().stream()
            .filter(path -> !cluster.listHolders(path).contains(0))
            .toList();
    cluster.indexesWithoutMembership.addAll(List.of(1, 2, 3, 4, 5, 6));

    cluster.stopNode(0);
    cluster.startNode(0);
    waitUntil(() -> cluster.getService(0).findWaitReason().isEmpty());

    assertThat(foreignPaths).isNotEmpty().noneMatch(path -> cluster.listHolders(path).contains(0));
  }

  @Test
  void copiesAnObjectWithOneReplicaBeforeOthers() throws Exception {
    // At this rate, the queue of node 0 stays full for an hour.
    cluster.settings.put("blob.repair_rate", "16");
    cluster.startNodes(3);
    cluster.waitUntilCaughtUp();
    cluster.waitUntilReady();
    // Repair skips a node whose STAT calls fail, so node 0 gets only the requests of this test.
    cluster
        .getServer(0)
        .registerHandler(
            BlobProtocol.STAT,
            _ ->
                CompletableFuture.failedFuture(
                    new LogLakeException(ErrorCode.OVERLOADED, "Injected STAT failure")));
    var source = new ReplicaStore(cluster.getDirectory(2), 0, 0);
    List<String> paths = IntStream.range(0, 60).mapToObj(index -> "t/" + index).toList();
    for (String path : paths) {
      source.writePart(createPart(path));
    }
    source.writePart(createPart("last"));
    cluster.callNode(0, BlobProtocol.REPLICATE, Json.encode(paths));
    waitUntil(() -> countReplicas(0) >= 2);
    cluster.callNode(0, BlobProtocol.REPLICATE_FIRST, Json.encode(List.of("last")));

    waitUntil(() -> cluster.listHolders("last").contains(0));
    assertThat(countReplicas(0)).isLessThan(10);
  }

  @Test
  void requestsOnlyTheSecondReplicaWithPriority() {
    cluster.startNodes(3);
    cluster.waitUntilCaughtUp();
    cluster.waitUntilReady();
    List<Integer> priorityTargets = recordRequests(BlobProtocol.REPLICATE_FIRST, "last");
    List<Integer> ordinaryTargets = recordRequests(BlobProtocol.REPLICATE, "last");
    cluster.callNode(2, BlobProtocol.WRITE, createPart("last").encode());

    waitUntil(() -> !priorityTargets.isEmpty());
    int target = priorityTargets.getFirst();
    cluster.callNode(1 - target, BlobProtocol.WRITE, createPart("last").encode());
    waitUntil(() -> ordinaryTargets.contains(target));
  }

  /** Stubs {@code method} on nodes 0 and 1, and records which of them is asked for {@code path}. */
  private List<Integer> recordRequests(RpcMethod method, String path) {
    List<Integer> targets = new CopyOnWriteArrayList<>();
    for (int index : List.of(0, 1)) {
      cluster
          .getServer(index)
          .registerHandler(
              method,
              bytes -> {
                if (List.of(Json.decode(bytes, String[].class)).contains(path)) {
                  targets.add(index);
                }
                return CompletableFuture.completedFuture(Json.encode(true));
              });
    }
    return targets;
  }

  private BlobProtocol.WritePart createPart(String path) {
    byte[] content = expectedObjects.computeIfAbsent(path, _ -> new byte[1000]);
    return BlobProtocol.WritePart.create(
        random.nextLong(), path, content.length, 0, ByteBuffer.wrap(content));
  }

  private long countReplicas(int node) {
    return expectedObjects.keySet().stream()
        .filter(path -> Files.exists(cluster.getReplicaFile(node, path)))
        .count();
  }

  @Test
  void sendsNoWriteToTheLocalReadPath() {
    cluster.startNodes(3);
    BlobObjectStore localStore = cluster.createDisconnectedClient(1);
    assertThatThrownBy(() -> Futures.await(localStore.writeReplacement("a", new byte[1])))
        .hasMessageContaining("blob-1=No network");
  }

  @Test
  void repairsAroundFullNode() throws Exception {
    cluster.settings.put("blob.max_size", "1");
    cluster.startNode(0);
    cluster.settings.remove("blob.max_size");
    cluster.startNode(1);
    cluster.startNode(2);
    cluster.waitUntilReady();
    writeObjects("t", 10);
    cluster.startNode(4);
    waitUntil(() -> hasReplicaCount(3));
  }

  @Test
  void removesReplicaOfObjectDeletedWhileNodeWasDown() throws Exception {
    cluster.startNodes(3);
    writeObject("a", 100);
    cluster.stopNode(0);
    Futures.await(cluster.store.deleteObject("a"));
    cluster.startNode(0);
    waitUntil(() -> cluster.listHolders("a").isEmpty());
    assertFails(() -> writeObject("a", 100), ErrorCode.DUPLICATE_OBJECT);
  }

  @Test
  void hedgesReadsOfStalledNode() throws Exception {
    cluster.startNodes(3);
    writeObjects("t", 30);
    List<CompletableFuture<byte[]>> stalledCalls = new CopyOnWriteArrayList<>();
    for (int node = 0; node < 2; node++) {
      cluster
          .getServer(node)
          .registerHandler(
              BlobProtocol.READ,
              _ -> {
                var call = new CompletableFuture<byte[]>();
                stalledCalls.add(call);
                return call;
              });
    }
    assertAllReadable();
    assertThat(stalledCalls).isNotEmpty();
    waitUntil(() -> stalledCalls.stream().allMatch(Future::isCancelled));
  }
}
