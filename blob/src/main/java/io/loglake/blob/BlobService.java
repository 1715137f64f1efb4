package io.loglake.blob;

import com.google.common.util.concurrent.SimpleTimeLimiter;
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
import io.loglake.core.config.SingleStartOverride;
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
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The blob role: serves one node's replicas and keeps them repaired. */
public final class BlobService implements AutoCloseable {
  public static final Setting<Integer> MIN_REPLICAS =
      Setting.ofInteger(
              "blob.min_replicas",
              Integer.toString(Placement.DEFAULT_MIN_REPLICA_COUNT),
              "Replicas that a write needs, from 1 to 3. The highest value among the registered blob nodes applies. A cluster with one blob node needs 1, which `cluster start` sets.")
          .requireRange("1", Integer.toString(Placement.REPLICA_COUNT));
  public static final Setting<Boolean> ACCEPT_DATA_LOSS =
      SingleStartOverride.createSetting(
          "blob.accept_data_loss",
          "For one start: admit this node's disk although no live blob node has some files. Statements that need those files keep failing.");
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
          "How long a node is down or draining before its replicas are rebuilt elsewhere. While over a fifth of the blob nodes are down, objects with two live replicas wait 15 times as long.");
  public static final Setting<Long> REPAIR_RATE =
      Setting.ofBytes(
              "blob.repair_rate",
              "24MiB",
              "Bytes per second that a node fetches for repair and rebalancing while scans are fast; see `query.target_latency`. Objects with one replica left have the same rate again.")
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
          MIN_REPLICAS,
          ACCEPT_DATA_LOSS,
          MAX_SIZE,
          MIN_FREE_SPACE,
          REPAIR_INTERVAL,
          REPAIR_DELAY,
          REPAIR_RATE,
          SCRUB_INTERVAL,
          SCRUB_RATE);

  /** The wait reason of a node that only an operator can make ready. */
  public static final String DATA_LOSS_REASON =
      "no blob node has some files of the catalog; restart the blob nodes on their original disks, or once with blob.accept_data_loss=true if those are lost";

  private static final Logger LOGGER = LoggerFactory.getLogger(BlobService.class);

  /** How long a readiness probe waits for the disk, which may hang. */
  private static final Duration DISK_CHECK_TIMEOUT = Duration.ofSeconds(1);

  /** How long this node's view of the membership may lag behind that of a caller. */
  private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofSeconds(10);

  private final RpcServer server;
  private final BlobDisk disk;
  private final Placement placement;
  private final DiskAdmission admission;
  private final CatalogPositionRecorder positionRecorder;
  private final Supplier<ReplicaBackfill> backfillFactory;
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
  private final ScheduledThreadPoolExecutor diskCheckExecutor =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("blob-disk-check").factory());
  private volatile ReplicaBackfill backfill;

  private BlobService(
      NodeContext context,
      BlobDisk disk,
      DiskCatalog catalog,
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
            membership,
            placement,
            store,
            new BlobObjectStore(
                membership, client, server.getAddress(), context.meterRegistry(), "repair"));
    repair = new RepairCoordinator(context, placement, disk, fetcher, client);
    quorumSynchronizer = new QuorumSynchronizer(disk, placement, client);
    admission =
        new DiskAdmission(
            disk,
            catalog,
            placement,
            client,
            SingleStartOverride.findToken(context.settings(), ACCEPT_DATA_LOSS).orElse(null));
    positionRecorder = new CatalogPositionRecorder(disk, catalog, admission);
    backfillFactory =
        () -> new ReplicaBackfill(disk, admission, server.getAddress(), placement, fetcher, client);
    backfill = backfillFactory.get();
    diskCheckExecutor.setRemoveOnCancelPolicy(true);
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

  /** The node starts to catch up once it is registered. */
  public static BlobService start(
      NodeContext context,
      BlobDisk disk,
      DiskCatalog catalog,
      Membership membership,
      RpcServer server,
      RpcClient client) {
    BlobService service = new BlobService(context, disk, catalog, membership, server, client);
    service.registerHandlers();
    service.repair.start();
    service.backfill.start();
    service.positionRecorder.start();
    service.quorumSynchronizer.start(() -> service.backfill.findRegistration().isPresent());
    var _ =
        service.diskCheckExecutor.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(
                () -> {
                  service.requireSameDisk();
                  service.restartBackfillAfterLoss();
                }),
            1,
            1,
            TimeUnit.SECONDS);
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

  /** Runs on {@code diskCheckExecutor}. */
  private void restartBackfillAfterLoss() {
    store.checkSampledFilesExist();
    if (backfill.isOutdated()) {
      backfill.close();
      disk.recordLostReplicas();
      store.checkAllFilesExist();
      LOGGER.warn(
          "Files were deleted from the blob directory: directory={}, lostFileCount={}",
          store.getObjectDirectory(),
          store.getLostFileCount());
      backfill = backfillFactory.get();
      backfill.start();
    }
  }

  /**
   * Checks a sample of the files. Returns why this node may lack replicas, or empty if it is ready.
   * Node ids and paths follow a colon.
   */
  public Optional<String> findWaitReason() {
    try {
      SimpleTimeLimiter.create(diskCheckExecutor)
          .runUninterruptiblyWithTimeout(store::checkSampledFilesExist, DISK_CHECK_TIMEOUT);
    } catch (TimeoutException | RejectedExecutionException _) {
      // The result of the last check applies.
    }
    return backfill.findWaitReason();
  }

  /** Returns {@code waitReason} without its node ids and paths. */
  public static String removeDetails(String waitReason) {
    return waitReason.split(": ", 2)[0];
  }

  boolean isDiskAdmitted() {
    return admission.isAdmitted();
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
        BlobProtocol.LIST_DELETED,
        _ -> submitTask(lookupPool, 1, () -> Json.encode(store.listDeletedPaths())));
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
    server.registerHandler(
        BlobProtocol.REPLICATE, bytes -> handleReplicate(bytes, ReplicaFetcher.Priority.REPAIR));
    server.registerHandler(
        BlobProtocol.REPLICATE_URGENTLY,
        bytes -> handleReplicate(bytes, ReplicaFetcher.Priority.CRITICAL));
    server.registerHandler(
        BlobProtocol.REPLICATE_FIRST,
        bytes -> handleReplicate(bytes, ReplicaFetcher.Priority.SECOND_REPLICA));
    server.registerHandler(
        BlobProtocol.GET_DISK_STATUS,
        _ -> CompletableFuture.completedFuture(Json.encode(backfill.getDiskStatus())));
    server.registerHandler(
        BlobProtocol.START_REPAIR,
        _ -> {
          repair.requestPass();
          return CompletableFuture.completedFuture(Json.encode(true));
        });
  }

  private CompletableFuture<byte[]> handleReplicate(
      byte[] bytes, ReplicaFetcher.Priority priority) {
    // Other copies could take the space that the objects with one replica need.
    if (!priority.isOptional || !backfill.isFillingNewDisk()) {
      for (String path : Json.decode(bytes, String[].class)) {
        var _ = fetcher.fetchReplica(path, priority);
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
    boolean isCurrent = disk.getVolatileFingerprint().isCurrent();
    return Json.encode(
        new ObjectList(store.listObjects(prefix), state.withMembers(members), isCurrent));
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
            disk.getState().nodeId(),
            request.paths().stream().filter(disk.getLostPaths()::contains).toList(),
            !isDiskAdmitted()));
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
                return Json.encode(
                    new WriteResponse(
                        state.nodeId(), state.getMemberIds().size(), !isDiskAdmitted()));
              } finally {
                queuedWriteBytes.addAndGet(-bytes.length);
              }
            })
        .copy();
  }

  /** Serves a read of a client in this process. Like a remote call, it fails if the disk hangs. */
  CompletableFuture<byte[]> readLocally(byte[] bytes) {
    ReadRequest request = ReadRequest.decode(bytes);
    return submitRead(request.priority(), () -> store.readRanges(request))
        .orTimeout(BlobProtocol.CALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  private CompletableFuture<byte[]> handleRead(byte[] bytes) {
    ReadRequest request = ReadRequest.decode(bytes);
    long queueLimit =
        request.priority() == ReadPriority.LOOKUP ? maxBufferedBytes * 3 / 2 : maxBufferedBytes;
    return submitRead(
        request.priority(),
        () -> {
          while (server.getQueuedResponseBytes() > queueLimit) {
            Thread.sleep(5);
          }
          return store.readRanges(request);
        });
  }

  private CompletableFuture<byte[]> submitRead(ReadPriority priority, Callable<byte[]> action) {
    return submitTask(
        priority == ReadPriority.LOOKUP ? lookupPool : readPool, priority.ordinal(), action);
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
    } catch (RejectedExecutionException exception) {
      return CompletableFuture.failedFuture(
          new LogLakeException(ErrorCode.UNAVAILABLE, "The blob service is stopping", exception));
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
    diskCheckExecutor.close();
    quorumSynchronizer.close();
    backfill.close();
    repair.close();
    fetcher.close();
    positionRecorder.close();
    for (ExecutorService pool : List.of(writePool, lookupPool, readPool, maintenancePool)) {
      com.google.common.util.concurrent.MoreExecutors.shutdownAndAwaitTermination(
          pool, Duration.ofSeconds(4));
    }
  }
}
