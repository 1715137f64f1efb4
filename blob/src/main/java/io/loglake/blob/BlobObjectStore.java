package io.loglake.blob;

import com.google.common.collect.Iterables;
import io.loglake.blob.BlobProtocol.ReadRequest;
import io.loglake.blob.BlobProtocol.ReplicaState;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * The client of the blob service. It keeps no state that correctness depends on, and needs no
 * closing.
 */
public final class BlobObjectStore implements ObjectStore {
  static final int STAT_BATCH_SIZE = 2000;

  private static final int MAX_CONCURRENT_UPLOADS = 8;
  private static final int MAX_CONCURRENT_VERIFICATIONS = 8;
  private static final int MAX_RANGES_PER_PART = 256;
  private static final Duration DELETE_TIMEOUT = Duration.ofSeconds(2);

  private final RpcClient client;
  private final Placement placement;
  private final PeerTracker peers;
  private final ReadQueue readQueue;
  private final StoreListing listing;
  private final Semaphore uploadPermits = new Semaphore(MAX_CONCURRENT_UPLOADS, true);

  /**
   * Reads prefer replicas on the host of {@code localAddress}: this process's {@code host:port}, or
   * empty.
   */
  public BlobObjectStore(
      Membership membership, RpcClient client, String localAddress, MeterRegistry meterRegistry) {
    this(membership, client, localAddress, meterRegistry, "read");
  }

  BlobObjectStore(
      Membership membership,
      RpcClient client,
      String localAddress,
      MeterRegistry meterRegistry,
      String readHop) {
    this.client = client;
    placement = new Placement(membership);
    peers = new PeerTracker(client, localAddress, meterRegistry, readHop);
    readQueue = new ReadQueue(new ReplicaLocator(placement, peers, client), peers);
    listing = new StoreListing(placement, client);
  }

  /** Returns the nodes that hold the replicas of {@code path} while all nodes are up. */
  public List<NodeInfo> listTargetNodes(String path) {
    return placement.selectTargets(path, _ -> true);
  }

  /** Reads the replicas of {@code service}, which runs in this process, without a socket. */
  public void attachLocalService(BlobService service) {
    peers.attachLocalService(service);
  }

  @Override
  public boolean isLocal(String path) {
    return listTargetNodes(path).stream().anyMatch(node -> peers.getPeer(node).isLocal());
  }

  @Override
  public CompletableFuture<Long> fetchSpareBytes() {
    return runBlocking(() -> SpareCapacity.fetchCapacity(placement, client).spareBytes());
  }

  @Override
  public CompletableFuture<Predicate<String>> fetchSparePathFilter() {
    return runBlocking(
        () -> {
          SpareCapacity capacity = SpareCapacity.fetchCapacity(placement, client);
          return path -> capacity.acceptsPath(placement, path);
        });
  }

  /** Returns the cause and the remedy if too few blob nodes are registered for any write. */
  public Optional<String> findNodeShortage() {
    return placement.findNodeShortage();
  }

  /** Asks the live nodes, and completes with the reason why reads or writes can fail, if any. */
  public CompletableFuture<Optional<String>> findProblem() {
    return runBlocking(() -> new StoreProblems(placement, client).findProblem());
  }

  @Override
  public CompletableFuture<Void> writeObject(String path, byte[] content) {
    return uploadObject(BlobProtocol.WRITE, path, content);
  }

  @Override
  public CompletableFuture<Void> writeReplacement(String path, byte[] content) {
    return uploadObject(BlobProtocol.WRITE_REPLACEMENT, path, content);
  }

  private CompletableFuture<Void> uploadObject(RpcMethod method, String path, byte[] content) {
    return runBlocking(
            () -> {
              BlobProtocol.validatePath(path);
              if (content.length > BlobProtocol.MAX_OBJECT_BYTES) {
                throw new LogLakeException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "An object is at most 1 GiB: path=%s, sizeBytes=%d"
                        .formatted(path, content.length));
              }
              uploadPermits.acquire();
              try {
                new ObjectUpload(placement, peers, method, path, content).writeReplicas();
              } finally {
                uploadPermits.release();
              }
              if (path.startsWith(CATALOG_PREFIX)) {
                listing.writeMarkers(path);
              }
              return true;
            })
        .thenAccept(_ -> {});
  }

  CompletableFuture<ReplicaRead.Result> readPart(ReadRequest request) {
    return BlobProtocol.isValidPath(request.path())
        ? readQueue.submitRead(request)
        : CompletableFuture.failedFuture(BlobProtocol.createPathError(request.path()));
  }

  @Override
  public CompletableFuture<List<byte[]>> readRanges(
      String path, List<ByteRange> ranges, ReadPriority priority) {
    if (ranges.stream()
        .anyMatch(
            range ->
                range.offset() < 0
                    || range.length() < 0
                    || range.offset() > BlobProtocol.MAX_OBJECT_BYTES - range.length())) {
      return CompletableFuture.failedFuture(createRangeError(path, ranges));
    }
    List<byte[]> outputs = ranges.stream().map(range -> new byte[range.length()]).toList();
    return readInto(
        path, ranges, outputs.stream().map(ByteBuffer::wrap).toList(), priority, outputs);
  }

  @Override
  public CompletableFuture<byte[]> readObject(String path) {
    return readPart(
            new ReadRequest(
                path, ReadPriority.SCAN, List.of(new ByteRange(0, BlobProtocol.PART_BYTES))))
        .thenCompose(
            first -> {
              ByteBuffer output = ByteBuffer.allocate((int) first.sizeBytes()).put(first.data());
              return readInto(
                  path,
                  List.of(new ByteRange(output.position(), output.remaining())),
                  List.of(output),
                  ReadPriority.SCAN,
                  output.array());
            });
  }

  /**
   * Packs {@code ranges} into parts, reads each range into its output buffer, and completes with
   * {@code value}.
   */
  private <T> CompletableFuture<T> readInto(
      String path,
      List<ByteRange> ranges,
      List<ByteBuffer> outputs,
      ReadPriority priority,
      T value) {
    List<List<Slice>> parts = new ArrayList<>();
    int freeBytes = 0;
    for (int index = 0; index < ranges.size(); index++) {
      ByteRange range = ranges.get(index);
      ByteBuffer output = outputs.get(index);
      for (int offset = 0; offset < range.length(); ) {
        if (freeBytes == 0 || parts.getLast().size() == MAX_RANGES_PER_PART) {
          parts.add(new ArrayList<>());
          freeBytes = BlobProtocol.PART_BYTES;
        }
        int length = Math.min(freeBytes, range.length() - offset);
        parts
            .getLast()
            .add(
                new Slice(
                    new ByteRange(range.offset() + offset, length),
                    output.slice(output.position() + offset, length)));
        offset += length;
        freeBytes -= length;
      }
    }
    CompletableFuture<T> result =
        parts.isEmpty() ? CompletableFuture.completedFuture(value) : new CompletableFuture<>();
    AtomicInteger remainingCount = new AtomicInteger(parts.size());
    // A finished part leaves this set, so its response is not retained until the last part arrives.
    Set<Future<?>> pendingReads = ConcurrentHashMap.newKeySet();
    for (List<Slice> part : parts) {
      ReadRequest request =
          new ReadRequest(path, priority, part.stream().map(Slice::range).toList());
      CompletableFuture<ReplicaRead.Result> read = readPart(request);
      pendingReads.add(read);
      var _ =
          read.thenAccept(response -> copySlices(request, response.data(), part))
              .whenComplete(
                  (_, failure) -> {
                    pendingReads.remove(read);
                    if (failure != null) {
                      result.completeExceptionally(LogLakeException.from(failure));
                    } else if (remainingCount.decrementAndGet() == 0) {
                      result.complete(value);
                    }
                  });
    }
    var _ = result.whenComplete((_, _) -> pendingReads.forEach(read -> read.cancel(false)));
    return result;
  }

  private record Slice(ByteRange range, ByteBuffer output) {}

  private static void copySlices(ReadRequest request, ByteBuffer data, List<Slice> slices) {
    if (data.remaining() != request.getByteCount()) {
      throw createRangeError(request.path(), request.ranges());
    }
    int offset = 0;
    for (Slice slice : slices) {
      slice.output().put(0, data, offset, slice.range().length());
      offset += slice.range().length();
    }
  }

  private static LogLakeException createRangeError(String path, List<ByteRange> ranges) {
    return new LogLakeException(
        ErrorCode.INVALID_PARAMETER_VALUE,
        "A range is outside the object: path=%s, ranges=%s"
            .formatted(path, Iterables.limit(ranges, 10)));
  }

  /** A node that misses the delete removes its replica in a repair pass. */
  @Override
  public CompletableFuture<Void> deleteObject(String path) {
    return runBlocking(
            () -> {
              BlobProtocol.validatePath(path);
              if (path.startsWith(CATALOG_PREFIX)) {
                deleteFromNodes(placement.getLiveNodes(), path + BlobProtocol.MARKER_SUFFIX);
              }
              deleteFromNodes(
                  placement.selectNearbyNodes(path, node -> node.state() != NodeInfo.State.DOWN),
                  path);
              return true;
            })
        .thenAccept(_ -> {});
  }

  /** Does not wait for a node whose disk hangs, and throws if no node answers. */
  private void deleteFromNodes(List<NodeInfo> nodes, String path) throws InterruptedException {
    boolean hasStalledNode = nodes.stream().anyMatch(node -> peers.getPeer(node).hasStalledWrite());
    NodeResponses<Boolean> responses =
        NodeResponses.collect(
            nodes,
            node -> BlobProtocol.callJson(client, node, BlobProtocol.DELETE, path, Boolean.class),
            values -> !values.isEmpty(),
            hasStalledNode ? DELETE_TIMEOUT.dividedBy(20) : DELETE_TIMEOUT);
    if (responses.values().isEmpty()) {
      throw BlobProtocol.createCallError(
          "No blob node answered a delete: path=" + path, responses.failures());
    }
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
    return runBlocking(() -> listing.listReachableObjects(prefix));
  }

  /** The size of an object whose replicas are all unreachable is 0. */
  @Override
  public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
    return runBlocking(() -> listing.listAllObjects(prefix, Map.of(), 0));
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(
      String prefix, Map<String, String> expectedDiskIdsByNodeId) {
    return runBlocking(
        () ->
            listing.listAllObjects(
                prefix, expectedDiskIdsByNodeId, StoreListing.MAX_ROLLED_BACK_DISKS));
  }

  @Override
  public CompletableFuture<Set<String>> findDeletedObjects(Set<String> paths) {
    return runBlocking(() -> listing.findDeletedObjects(paths));
  }

  /**
   * Has the live nodes forget the stopped node {@code nodeId}, so that listings no longer need it.
   * The others learn this from them. Completes with whether any node knew it.
   */
  public CompletableFuture<Boolean> removeMember(String nodeId) {
    return runBlocking(
        () -> {
          listing.replicateMarkers();
          return NodeResponses.collect(
                  placement.getLiveNodes(),
                  node ->
                      BlobProtocol.callJson(
                          client, node, BlobProtocol.REMOVE_MEMBER, nodeId, Boolean.class))
              .values()
              .containsValue(true);
        });
  }

  /**
   * Returns those of {@code paths} that have no intact replica on a live node. Checksums are
   * verified for the objects with fewer than three live replicas, which excludes most of a large
   * store.
   */
  public CompletableFuture<Set<String>> findUnavailableObjects(Set<String> paths) {
    return runBlocking(
        () -> {
          Set<String> unavailablePaths = new TreeSet<>(paths);
          var census = new ReplicaCensus(placement, client);
          for (List<String> batch : Iterables.partition(paths, STAT_BATCH_SIZE)) {
            census.findHolders(batch, Placement.REPLICA_COUNT).asMap().entrySet().stream()
                .gather(
                    Gatherers.mapConcurrent(
                        MAX_CONCURRENT_VERIFICATIONS,
                        entry ->
                            Map.entry(
                                entry.getKey(), isAvailable(entry.getKey(), entry.getValue()))))
                .filter(Map.Entry::getValue)
                .forEach(entry -> unavailablePaths.remove(entry.getKey()));
          }
          return unavailablePaths;
        });
  }

  private boolean isAvailable(String path, Collection<NodeInfo> holders) {
    return holders.size() >= Placement.REPLICA_COUNT
        || holders.stream()
            .anyMatch(node -> !checkNodes(path, List.of(node)).intactNodeIds().isEmpty());
  }

  /**
   * Has the nodes verify their replicas of {@code path}; no object bytes cross the network. A node
   * repairs a corrupt replica that it finds.
   */
  public CompletableFuture<ReplicaReport> checkReplicas(String path) {
    return runBlocking(
        () -> {
          BlobProtocol.validatePath(path);
          ReplicaReport nearby = checkNodes(path, placement.selectNearbyNodes(path, _ -> true));
          return nearby.isFullyReplicated()
                  || placement.getNodes().size() <= placement.getNearbyNodeCount(path)
              ? nearby
              : checkNodes(path, placement.getNodes());
        });
  }

  private ReplicaReport checkNodes(String path, List<NodeInfo> nodes) {
    var calls =
        nodes.stream()
            .map(
                node ->
                    node.state() == NodeInfo.State.DOWN
                        ? CompletableFuture.completedFuture(Optional.<ReplicaState>empty())
                        : BlobProtocol.fetchState(client, node, path, true))
            .toList();
    ReplicaReport report =
        new ReplicaReport(
            path,
            placement.getReplicaCount(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    for (int index = 0; index < nodes.size(); index++) {
      String nodeId = nodes.get(index).nodeId();
      switch (Futures.await(calls.get(index)).orElse(null)) {
        case null -> report.unreachableNodeIds().add(nodeId);
        case PRESENT, EVICTING -> report.intactNodeIds().add(nodeId);
        case CORRUPT -> report.corruptNodeIds().add(nodeId);
        case MISSING, DELETED -> {}
      }
    }
    return report;
  }

  private static <T> CompletableFuture<T> runBlocking(Callable<T> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            result.complete(action.call());
          } catch (Throwable failure) {
            result.completeExceptionally(LogLakeException.from(failure));
          }
        });
    return result;
  }
}
