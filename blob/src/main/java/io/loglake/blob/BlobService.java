package io.loglake.blob;

import io.loglake.blob.BlobProtocol.FetchRequest;
import io.loglake.blob.BlobProtocol.ObjectList;
import io.loglake.blob.BlobProtocol.ReadRequest;
import io.loglake.blob.BlobProtocol.ReplicaState;
import io.loglake.blob.BlobProtocol.StatRequest;
import io.loglake.blob.BlobProtocol.StatResponse;
import io.loglake.blob.BlobProtocol.WritePart;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Setting;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.PriorityBlockingQueue;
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
          "Time between replica checks while the membership is unchanged.");
  public static final Setting<Duration> REPAIR_DELAY =
      Setting.ofDuration(
          "blob.repair_delay",
          "1m",
          "How long a node is down or draining before its replicas are rebuilt elsewhere. While over a fifth of the blob nodes are down, objects with two live replicas wait 15 times as long.");
  public static final Setting<Long> REPAIR_RATE =
      Setting.ofBytes(
          "blob.repair_rate",
          "24MiB",
          "Bytes per second that a node fetches for repair and rebalancing while scans are fast; see `query.target_latency`. Objects with one replica left have the same rate again.");
  public static final Setting<Duration> SCRUB_INTERVAL =
      Setting.ofDuration(
          "blob.scrub_interval",
          "5m",
          "Time between two scrubs, each of which verifies all checksums of a node.");
  public static final Setting<Long> SCRUB_RATE =
      Setting.ofBytes("blob.scrub_rate", "4MiB", "Bytes per second that a scrub reads.");
  public static final List<Setting<?>> SETTINGS =
      List.of(
          MAX_SIZE,
          MIN_FREE_SPACE,
          REPAIR_INTERVAL,
          REPAIR_DELAY,
          REPAIR_RATE,
          SCRUB_INTERVAL,
          SCRUB_RATE);

  private static final byte[] EMPTY_RESPONSE = new byte[0];

  private final RpcServer server;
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

  private BlobService(
      NodeContext context, Membership membership, RpcServer server, RpcClient client)
      throws IOException {
    this.server = server;
    store =
        new ReplicaStore(
            context.dataDirectory(),
            context.settings().get(MAX_SIZE),
            context.settings().get(MIN_FREE_SPACE));
    maxBufferedBytes = Math.clamp(context.heapBytes() / 3, 32L << 20, 256L << 20);
    int threadCount = Math.clamp(2L * context.coreCount(), 4, 16);
    lookupPool = createPool("lookup", threadCount);
    readPool = createPool("read", threadCount);
    writePool = createPool("write", 2 * threadCount);
    fetcher =
        new ReplicaFetcher(
            context,
            membership,
            store,
            new BlobObjectStore(
                membership, client, server.getAddress(), context.meterRegistry(), "repair"));
    repair = new RepairCoordinator(context, new Placement(membership), store, fetcher, client);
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
    try {
      BlobService service = new BlobService(context, membership, server, client);
      service.registerHandlers();
      service.repair.start();
      return service;
    } catch (IOException exception) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Cannot open the blob directory %s: %s".formatted(context.dataDirectory(), exception),
          exception);
    }
  }

  /** Returns the number of replicas on this node. A draining node can be removed once it is 0. */
  public long getObjectCount() {
    return store.getObjectCount();
  }

  private void registerHandlers() {
    server.registerHandler(BlobProtocol.WRITE, this::handleWrite);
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
        bytes ->
            submitTask(
                maintenancePool,
                0,
                () ->
                    Json.encode(
                        new ObjectList(store.listObjects(Json.decode(bytes, String.class))))));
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
        BlobProtocol.REPLICATE,
        bytes -> {
          Arrays.stream(Json.decode(bytes, FetchRequest[].class)).forEach(fetcher::enqueueFetch);
          return CompletableFuture.completedFuture(Json.encode(true));
        });
    server.registerHandler(
        BlobProtocol.START_REPAIR,
        _ -> {
          repair.requestPass();
          return CompletableFuture.completedFuture(Json.encode(true));
        });
  }

  private byte[] handleStat(StatRequest request) throws IOException {
    List<ReplicaState> states = new ArrayList<>();
    for (String path : request.paths()) {
      states.add(request.verifiesChecksums() ? store.confirmReplica(path) : store.getState(path));
    }
    return Json.encode(new StatResponse(states, store.getAvailableRepairBytes()));
  }

  private CompletableFuture<byte[]> handleWrite(byte[] bytes) {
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
                store.writePart(WritePart.decode(bytes));
                return EMPTY_RESPONSE;
              } finally {
                queuedWriteBytes.addAndGet(-bytes.length);
              }
            })
        .copy();
  }

  /**
   * Serves a read of a client in this process. Like a remote call, it fails only through its
   * future.
   */
  CompletableFuture<byte[]> readLocally(byte[] bytes) {
    ReadRequest request = ReadRequest.decode(bytes);
    return submitTask(
        request.priority() == ReadPriority.LOOKUP ? lookupPool : readPool,
        request.priority().ordinal(),
        () -> store.readRanges(request));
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
    repair.close();
    fetcher.close();
    for (ExecutorService pool : List.of(writePool, lookupPool, readPool, maintenancePool)) {
      com.google.common.util.concurrent.MoreExecutors.shutdownAndAwaitTermination(
          pool, Duration.ofSeconds(4));
    }
  }
}
