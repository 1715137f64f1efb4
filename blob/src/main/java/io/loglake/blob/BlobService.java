package io.loglake.blob;

import io.loglake.blob.BlobProtocol.ObjectList;
import io.loglake.blob.BlobProtocol.ReadRequest;
import io.loglake.blob.BlobProtocol.ReplicaState;
import io.loglake.blob.BlobProtocol.StatRequest;
import io.loglake.blob.BlobProtocol.StatResponse;
import io.loglake.blob.BlobProtocol.WritePart;
import io.loglake.blob.BlobProtocol.WriteResponse;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.config.Setting;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The blob role: serves one node's replicas and keeps them repaired. */
public final class BlobService implements AutoCloseable {
  public static final Setting<Long> MAX_SIZE =
      Setting.ofBytes(
          "blob.max_size",
          "0",
          "Most bytes of replicas on this node. 0: no limit other than the disk.");
  public static final Setting<Long> MIN_FREE_SPACE =
      Setting.ofBytes(
          "blob.min_free_space",
          "256MiB",
          "Writes that would leave less free disk space than this are refused.");
  public static final Setting<Duration> REPAIR_INTERVAL =
      Setting.ofDuration(
              "blob.repair_interval",
              "1m",
              "Time between replica checks while the membership is unchanged.")
          .requirePositive();
  public static final Setting<Duration> REPAIR_DELAY =
      Setting.ofDuration(
          "blob.repair_delay",
          "1m",
          "How long a node is down or draining before its replicas are rebuilt elsewhere.");
  public static final Setting<Long> REPAIR_RATE =
      Setting.ofBytes(
              "blob.repair_rate",
              "24MiB",
              "Bytes per second that a node fetches for repair and rebalancing.")
          .requirePositive();
  public static final Setting<Duration> SCRUB_INTERVAL =
      Setting.ofDuration(
              "blob.scrub_interval",
              "5m",
              "Time between two scrubs, each of which verifies all checksums of a node.")
          .requirePositive();
  public static final Setting<Long> SCRUB_RATE =
      Setting.ofBytes("blob.scrub_rate", "4MiB", "Bytes per second that a scrub reads.")
          .requirePositive();
  public static final List<Setting<?>> SETTINGS =
      List.of(
          MAX_SIZE,
          MIN_FREE_SPACE,
          REPAIR_INTERVAL,
          REPAIR_DELAY,
          REPAIR_RATE,
          SCRUB_INTERVAL,
          SCRUB_RATE);

  /** How long this node's view of the membership may lag behind that of a caller. */
  private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofSeconds(10);

  private final RpcServer server;
  private final BlobDisk disk;
  private final Placement placement;
  private final CatchUp catchUp;
  private final QuorumSynchronizer quorumSynchronizer;
  private final ReplicaStore store;
  private final ReplicaFetcher fetcher;
  private final RepairCoordinator repair;
  private final long maxBufferedBytes;
  private final AtomicLong queuedWriteBytes = new AtomicLong();
  private final AtomicLong taskSequence = new AtomicLong();
  private final ExecutorService lookupPool;
  private final ExecutorService readPool;
  private final ExecutorService writePool;
  private final ExecutorService maintenancePool = createPool("maintenance", 2);
  private final ScheduledExecutorService diskCheckExecutor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("blob-disk-check").factory());

  private BlobService(
      NodeContext context,
      BlobDisk disk,
      Membership membership,
      RpcServer server,
      RpcClient client) {
    this.server = server;
    this.disk = disk;
    store = disk.getStore();
    placement = new Placement(membership);
    maxBufferedBytes = Math.clamp(context.heapBytes() / 3, 32L << 20, 256L << 20);
    int threadCount = Math.clamp(2L * context.coreCount(), 4, 16);
    lookupPool = createPool("lookup", threadCount);
    readPool = createPool("read", threadCount);
    writePool = createPool("write", 2 * threadCount);
    fetcher =
        new ReplicaFetcher(
            context,
            placement,
            store,
            new BlobObjectStore(
                membership,
                () -> false,
                client,
                server.getAddress(),
                context.meterRegistry(),
                "repair"));
    repair = new RepairCoordinator(context, placement, disk, fetcher, client);
    quorumSynchronizer = new QuorumSynchronizer(disk, placement, client);
    catchUp = new CatchUp(disk, server.getAddress(), placement, fetcher, client);
    context.meterRegistry().gauge("loglake.blob.objects", store, ReplicaStore::getObjectCount);
    context.meterRegistry().gauge("loglake.blob.stored.bytes", store, ReplicaStore::getUsedBytes);
    context
        .meterRegistry()
        .gauge("loglake.blob.available.bytes", store, ReplicaStore::getAvailableBytes);
    context
        .meterRegistry()
        .gauge(
            "loglake.blob.corrupt.objects", store, replicas -> replicas.getCorruptPaths().size());
  }

  public static BlobService start(
      NodeContext context, Membership membership, RpcServer server, RpcClient client) {
    return start(context, BlobDisk.open(context), membership, server, client);
  }

  /** The node starts to catch up once it is registered. */
  public static BlobService start(
      NodeContext context,
      BlobDisk disk,
      Membership membership,
      RpcServer server,
      RpcClient client) {
    BlobService service = new BlobService(context, disk, membership, server, client);
    service.registerHandlers();
    service.repair.start();
    service.catchUp.start();
    service.quorumSynchronizer.start(() -> service.catchUp.findRegistration().isPresent());
    var _ =
        service.diskCheckExecutor.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(service::requireSameDisk), 1, 1, TimeUnit.SECONDS);
    return service;
  }

  /** The error ends the process, whose next start treats the disk as a new one. */
  private void requireSameDisk() {
    if (disk.wasEmptied()) {
      diskCheckExecutor.shutdown();
      throw new IOError(
          new NoSuchFileException(
              store.getObjectDirectory().toString(),
              null,
              "the blob directory was emptied while in use; start the node again to refill it"));
    }
  }

  /**
   * Returns why this node may still lack replicas after its start, or empty if it is ready. Node
   * ids and paths follow a colon.
   */
  public Optional<String> findWaitReason() {
    return catchUp.findWaitReason();
  }

  /** Returns the number of replicas on this node. A draining node can be removed once it is 0. */
  public long getObjectCount() {
    return store.getObjectCount();
  }

  private void registerHandlers() {
    server.registerHandler(BlobProtocol.WRITE, bytes -> handleWrite(bytes, false));
    server.registerHandler(BlobProtocol.WRITE_REPLACEMENT, bytes -> handleWrite(bytes, true));
    server.registerHandler(BlobProtocol.READ, this::handleRead);
    server.registerHandler(BlobProtocol.READ_SMALL, this::handleRead);
    server.registerHandler(
        BlobProtocol.STAT,
        bytes -> {
          StatRequest request = Json.decode(bytes, StatRequest.class);
          return submitTask(
              request.verifiesChecksums() ? maintenancePool : lookupPool,
              1,
              () -> handleStat(request));
        });
    server.registerHandler(
        BlobProtocol.LIST,
        bytes -> {
          String prefix = Json.decode(bytes, String.class);
          // The few catalog objects must not queue behind long listings and verifications.
          return submitTask(
              prefix.startsWith(ObjectStore.CATALOG_PREFIX) ? lookupPool : maintenancePool,
              0,
              () -> handleList(prefix));
        });
    server.registerHandler(
        BlobProtocol.LIST_SHARE,
        bytes ->
            submitTask(
                maintenancePool, 0, () -> handleListShare(Json.decode(bytes, NodeInfo.class))));
    server.registerHandler(
        BlobProtocol.REMOVE_MEMBER,
        bytes ->
            submitTask(writePool, 0, () -> handleRemoveMember(Json.decode(bytes, String.class))));
    server.registerHandler(
        BlobProtocol.DELETE,
        bytes ->
            submitTask(
                writePool,
                1,
                () -> {
                  store.deleteObject(Json.decode(bytes, String.class));
                  return Json.encode(true);
                }));
    server.registerHandler(BlobProtocol.REPLICATE, bytes -> handleReplicate(bytes, false));
    server.registerHandler(BlobProtocol.REPLICATE_URGENTLY, bytes -> handleReplicate(bytes, true));
    server.registerHandler(
        BlobProtocol.START_REPAIR,
        _ -> {
          repair.requestPass();
          return CompletableFuture.completedFuture(Json.encode(true));
        });
  }

  private CompletableFuture<byte[]> handleReplicate(byte[] bytes, boolean mayUseReserve) {
    // Other copies could take the space that the objects with one replica need.
    if (mayUseReserve || !catchUp.isFillingNewDisk()) {
      for (String path : Json.decode(bytes, String[].class)) {
        var _ = fetcher.fetchReplica(path, mayUseReserve);
      }
    }
    return CompletableFuture.completedFuture(Json.encode(true));
  }

  /** In a large cluster it omits the registered members, which the caller has from the catalog. */
  private byte[] handleList(String prefix) throws IOException {
    // A disk that catches up during the listing must not vouch for it, so the state is read first.
    DiskState state = disk.getState();
    Map<String, DiskState.Member> members = new HashMap<>(state.members());
    if (placement.isLargeCluster()) {
      placement.getNodes().forEach(node -> members.remove(node.nodeId()));
    }
    return Json.encode(
        new ObjectList(
            store.listObjects(prefix),
            new DiskState(
                state.diskId(), state.nodeId(), state.isCaughtUp(), state.hasMarkers(), members),
            null));
  }

  private byte[] handleListShare(NodeInfo caller) throws IOException {
    disk.addMembers(placement);
    disk.mergeMembers(
        Map.of(caller.nodeId(), new DiskState.Member(caller.getBlobDiskId(), false, 0)));
    return Json.encode(repair.listShare(caller));
  }

  /** A node that this one still sees as live would become a member again. */
  private byte[] handleRemoveMember(String nodeId) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + MEMBERSHIP_TIMEOUT.toNanos();
    while (placement.getLiveNodes().stream().anyMatch(node -> node.nodeId().equals(nodeId))) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new LogLakeException(ErrorCode.UNAVAILABLE, "The node is live: nodeId=" + nodeId);
      }
      Thread.sleep(50);
    }
    return Json.encode(disk.removeMember(nodeId));
  }

  private byte[] handleStat(StatRequest request) throws IOException {
    List<ReplicaState> states = new ArrayList<>();
    for (String path : request.paths()) {
      states.add(request.verifiesChecksums() ? store.confirmReplica(path) : store.getState(path));
    }
    return Json.encode(
        new StatResponse(
            states,
            store.hasRecentWriteError() ? -1 : store.getAvailableBytes(),
            store.getReserveBytes(),
            disk.getState().nodeId()));
  }

  private CompletableFuture<byte[]> handleWrite(byte[] bytes, boolean isReplacement) {
    if (queuedWriteBytes.get() > maxBufferedBytes) {
      throw new LogLakeException(
          ErrorCode.OVERLOADED,
          "The blob write queue is full: queuedBytes=" + queuedWriteBytes.get());
    }
    queuedWriteBytes.addAndGet(bytes.length);
    // The copy shields the task from cancellation, so the bytes are always released.
    return submitTask(
            writePool,
            0,
            () -> {
              try {
                store.writePart(WritePart.decode(bytes), isReplacement);
                DiskState state = disk.getState();
                return Json.encode(new WriteResponse(state.nodeId(), state.getMemberIds().size()));
              } finally {
                queuedWriteBytes.addAndGet(-bytes.length);
              }
            })
        .copy();
  }

  private CompletableFuture<byte[]> handleRead(byte[] bytes) {
    ReadRequest request = ReadRequest.decode(bytes);
    boolean isLookup = request.priority() == ReadPriority.LOOKUP;
    long queueLimit = isLookup ? maxBufferedBytes * 3 / 2 : maxBufferedBytes;
    return submitTask(
        isLookup ? lookupPool : readPool,
        request.priority().ordinal(),
        () -> {
          while (server.getQueuedResponseBytes() > queueLimit) {
            Thread.sleep(5);
          }
          return store.readRanges(request);
        });
  }

  /**
   * Runs {@code action} unless its future is canceled first. Lower {@code priority} values run
   * earlier.
   */
  private CompletableFuture<byte[]> submitTask(
      ExecutorService pool, int priority, Callable<byte[]> action) {
    Task task =
        new Task(priority, taskSequence.incrementAndGet(), action, new CompletableFuture<>());
    try {
      pool.execute(task);
    } catch (java.util.concurrent.RejectedExecutionException exception) {
      throw new LogLakeException(ErrorCode.UNAVAILABLE, "The blob service is stopping", exception);
    }
    return task.result();
  }

  private record Task(
      int priority, long sequence, Callable<byte[]> action, CompletableFuture<byte[]> result)
      implements Runnable, Comparable<Task> {
    @Override
    public void run() {
      try {
        if (!result.isDone()) {
          result.complete(action.call());
        }
      } catch (IOException exception) {
        boolean isDiskFull = String.valueOf(exception.getMessage()).contains("No space left");
        result.completeExceptionally(
            new LogLakeException(
                isDiskFull ? ErrorCode.DISK_FULL : ErrorCode.UNAVAILABLE,
                "Blob disk error: " + exception,
                exception));
      } catch (Exception exception) {
        result.completeExceptionally(exception);
      }
    }

    @Override
    public int compareTo(Task other) {
      return priority != other.priority
          ? Integer.compare(priority, other.priority)
          : Long.compare(sequence, other.sequence);
    }
  }

  private static ExecutorService createPool(String name, int threadCount) {
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            30,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            Thread.ofPlatform().name("blob-" + name + "-", 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Stops repair and finishes the queued calls. */
  @Override
  public void close() {
    diskCheckExecutor.shutdownNow();
    quorumSynchronizer.close();
    catchUp.close();
    repair.close();
    fetcher.close();
    for (ExecutorService pool : List.of(writePool, lookupPool, readPool, maintenancePool)) {
      com.google.common.util.concurrent.MoreExecutors.shutdownAndAwaitTermination(
          pool, Duration.ofSeconds(4));
    }
  }
}
