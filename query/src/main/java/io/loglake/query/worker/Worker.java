package io.loglake.query.worker;

import io.loglake.catalog.Catalog;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.engine.BatchCodec;
import io.loglake.query.worker.Protocol.FetchRequest;
import io.loglake.query.worker.Protocol.TaskRequest;
import io.loglake.query.worker.Protocol.TaskResponse;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import io.loglake.scan.ScanService;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the tasks that coordinators send to this node and holds their large outputs. */
public final class Worker implements AutoCloseable {
  private static final int MAX_TASK_COUNT = 4096;
  private static final long MAX_IDLE_OUTPUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** An output larger than this many times its inline limit is not encoded just to measure it. */
  private static final int MAX_ENCODING_RATIO = 16;

  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private volatile long lastScanNanos = System.nanoTime();
  private final String address;
  private final ShardOwnership ownership;
  private final Task.Resources resources;
  private final ExecutorService driverThreads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("query-driver-", 0).daemon().factory());
  private final ExecutorService scanThreads =
      Executors.newCachedThreadPool(BackgroundThreads.createFactory("query-scan-"));
  private final ExecutorService requestThreads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, HeldOutput> heldOutputs = new ConcurrentHashMap<>();

  /** Encoding a page takes several times its size in heap that no query has reserved. */
  private final Semaphore encodingPermits;

  private volatile boolean isDraining;

  public Worker(
      NodeContext node,
      Catalog catalog,
      ScanService scans,
      ShardOwnership ownership,
      MemoryPool memory,
      RpcServer server,
      RpcClient rpc) {
    address = server.getAddress();
    this.ownership = ownership;
    encodingPermits = new Semaphore(node.coreCount());
    resources =
        new Task.Resources(
            catalog,
            scans,
            rpc,
            new SchedulingPolicy(node.coreCount(), scanThreads, driverThreads),
            new SharedScans(
                node.coreCount(),
                memory.getCapacityBytes() / 2,
                scans::getMissNanos,
                scans::retainShard),
            memory,
            new ConcurrentHashMap<>());
    node.meterRegistry()
        .gauge("loglake.query.tasks", resources.policy(), SchedulingPolicy::getTaskCount);
    node.meterRegistry()
        .gauge(
            "loglake.query.sharing.scans",
            resources.sharedScans(),
            shared -> shared.isSharing() ? 1 : 0);
    server.registerHandler(
        Protocol.CHECK_STALL,
        _ ->
            CompletableFuture.completedFuture(
                Json.encode(System.nanoTime() - lastScanNanos > STALL_NANOS)));
    server.registerHandler(Protocol.RUN_TASK, this::runTask);
    server.registerHandler(
        Protocol.FETCH_OUTPUT,
        request ->
            CompletableFuture.supplyAsync(
                () -> fetchOutput(Json.decode(request, FetchRequest.class)), driverThreads));
    server.registerHandler(
        Protocol.TAKE_LOAD,
        request ->
            CompletableFuture.completedFuture(
                Json.encode(takeLoadReport(Json.decode(request, Protocol.LoadRequest.class)))));
    server.registerHandler(
        Protocol.RELEASE_QUERY,
        request -> {
          String queryId = Json.decode(request, String.class);
          releaseOutputs(held -> held.task.getRequest().queryId().equals(queryId));
          return CompletableFuture.completedFuture(new byte[0]);
        });
  }

  /** Handles {@link Protocol#RUN_TASK}. Canceling the future cancels the task. */
  public CompletableFuture<byte[]> runTask(byte[] message) {
    if (isDraining) {
      return CompletableFuture.failedFuture(
          new LogLakeException(ErrorCode.UNAVAILABLE, "The worker is shutting down"));
    }
    ByteBuffer frames = ByteBuffer.wrap(message);
    Task task = new Task(Protocol.readJson(frames, TaskRequest.class), resources);
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    var _ =
        response.exceptionally(
            _ -> {
              task.close();
              return new byte[0];
            });
    requestThreads.execute(
        () -> {
          try {
            if (resources.policy().getTaskCount() >= MAX_TASK_COUNT
                && !task.getRequest().isLookup()) {
              throw new LogLakeException(
                  ErrorCode.OVERLOADED,
                  "Task queue of a worker is full; retry later: maxTaskCount=" + MAX_TASK_COUNT);
            }
            task.start(frames);
            response.complete(
                createResponse(
                    task, task.getAccount().await(task.getOutput().getReadableSignal())));
          } catch (RuntimeException | Error failure) {
            LogLakeException cause = LogLakeException.from(failure);
            task.close();
            response.complete(
                encodeResponse(
                    task,
                    new Protocol.Failure(cause.getErrorCode(), String.valueOf(cause.getMessage())),
                    null,
                    List.of()));
          }
        });
    return response;
  }

  /**
   * Drops the outputs that no coordinator will release: its node is down or its query has timed
   * out.
   */
  public void releaseAbandonedOutputs() {
    Set<String> downNodeIds =
        heldOutputs.isEmpty()
            ? Set.of()
            : resources.catalog().getNodes().stream()
                .filter(node -> node.state() == NodeInfo.State.DOWN)
                .map(NodeInfo::nodeId)
                .collect(Collectors.toSet());
    releaseOutputs(
        held ->
            downNodeIds.contains(held.task.getRequest().coordinatorId())
                || System.nanoTime() - held.lastAccessNanos.get()
                    > Math.min(
                        MAX_IDLE_OUTPUT_NANOS,
                        TimeUnit.MILLISECONDS.toNanos(held.task.getRequest().timeoutMillis())));
  }

  public boolean isIdle() {
    return heldOutputs.isEmpty() && resources.policy().getTaskCount() == 0;
  }

  private Protocol.LoadReport takeLoadReport(Protocol.LoadRequest request) {
    resources.scans().addColumnsInUse(request.fieldIdsInUseByTable());
    Map<Long, Long> report = Map.copyOf(resources.busyNanosByTable());
    report.forEach(
        (tableId, reportedNanos) ->
            resources
                .busyNanosByTable()
                .computeIfPresent(
                    tableId,
                    (_, nanos) -> nanos.equals(reportedNanos) ? null : nanos - reportedNanos));
    return new Protocol.LoadReport(
        report, resources.scans().isWarm(), resources.scans().getColumnsInUse());
  }

  private byte[] createResponse(Task task, boolean isComplete) {
    if (!task.getRequest().isLookup()) {
      lastScanNanos = System.nanoTime();
    }
    long sizeBytes = task.getOutput().getSizeBytes();
    int maxInlineBytes = task.getRequest().maxInlineBytes();
    if (isComplete && sizeBytes <= (long) MAX_ENCODING_RATIO * maxInlineBytes) {
      byte[] rows = BatchCodec.encode(task.getOutput().getAllRows());
      if (rows.length <= maxInlineBytes) {
        task.close();
        return encodeResponse(task, null, null, List.of(rows));
      }
    }
    String outputId = UUID.randomUUID().toString();
    heldOutputs.put(outputId, new HeldOutput(task, new AtomicLong(System.nanoTime())));
    return encodeResponse(
        task, null, new Protocol.OutputLocation(address, outputId, sizeBytes), List.of());
  }

  private byte[] encodeResponse(
      Task task,
      Protocol.@Nullable Failure failure,
      Protocol.@Nullable OutputLocation output,
      List<byte[]> frames) {
    WorkerLoad load =
        new WorkerLoad(
            resources.policy().getTaskCount(),
            ownership.getWarmStandbyIds(task.getRequest().tableId()));
    return Protocol.encodeMessage(
        new TaskResponse(failure, output, task.getAccount().getCounts(), load), frames);
  }

  private byte[] fetchOutput(FetchRequest request) {
    HeldOutput held = heldOutputs.get(request.outputId());
    if (held == null) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "Worker no longer holds a task output: address=" + address);
    }
    held.lastAccessNanos.set(System.nanoTime());
    Protocol.Partition partition = request.partition();
    OutputBuffer.Page page =
        partition == null
            ? held.task.getOutput().readPage(request.pageIndex())
            : held.task.getOutput().readPartition(partition);
    encodingPermits.acquireUninterruptibly();
    try {
      return Protocol.encodeMessage(page.isLast(), List.of(BatchCodec.encode(page.rows())));
    } finally {
      encodingPermits.release();
    }
  }

  private void releaseOutputs(Predicate<HeldOutput> predicate) {
    heldOutputs.forEach(
        (outputId, held) -> {
          if (predicate.test(held)) {
            heldOutputs.remove(outputId);
            held.task
                .getAccount()
                .cancel(
                    new LogLakeException(
                        ErrorCode.UNAVAILABLE,
                        "Worker released a task output: address=" + address));
            held.task.close();
          }
        });
  }

  @Override
  public void close() {
    releaseOutputs(_ -> true);
    driverThreads.shutdown();
    scanThreads.shutdown();
  }

  /** Refuses further tasks, which their coordinators then send to another worker. */
  public void startDraining() {
    isDraining = true;
  }

  private record HeldOutput(Task task, AtomicLong lastAccessNanos) {}
}
