package io.loglake.query.worker;

import io.loglake.catalog.Catalog;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.query.worker.Protocol.TaskRequest;
import io.loglake.query.worker.Protocol.TaskResponse;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import io.loglake.scan.ScanService;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs the tasks that coordinators send to this node and holds their large outputs. */
public final class Worker implements AutoCloseable {
  private static final int MAX_TASK_COUNT = 4096;
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private volatile long lastScanNanos = System.nanoTime();

  private final ShardOwnership ownership;
  private final Task.Resources resources;
  private final ExecutorService driverThreads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("query-driver-", 0).daemon().factory());
  private final ExecutorService scanThreads =
      Executors.newCachedThreadPool(BackgroundThreads.createFactory("query-scan-"));
  private final ExecutorService requestThreads = Executors.newVirtualThreadPerTaskExecutor();
  private final HeldOutputs outputs;

  private volatile boolean isDraining;

  public Worker(
      NodeContext node,
      Catalog catalog,
      ScanService scans,
      ShardOwnership ownership,
      MemoryPool memory,
      RpcServer server,
      RpcClient rpc) {
    this.ownership = ownership;
    outputs = new HeldOutputs(node, catalog, memory, server, rpc, driverThreads);
    resources =
        new Task.Resources(
            catalog,
            scans,
            rpc,
            outputs,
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
    server.registerHandler(
        Protocol.PING,
        _ -> CompletableFuture.completedFuture(Json.encode(resources.policy().getTaskCount())));
    server.registerHandler(Protocol.RUN_TASK, this::runTask);
    server.registerHandler(
        Protocol.TAKE_LOAD,
        request ->
            CompletableFuture.completedFuture(
                Json.encode(takeLoadReport(Json.decode(request, Protocol.LoadRequest.class)))));
  }

  /** Handles {@link Protocol#RUN_TASK}. Canceling the future cancels the task. */
  public CompletableFuture<byte[]> runTask(byte[] message) {
    if (isDraining) {
      return CompletableFuture.failedFuture(
          new LogLakeException(ErrorCode.UNAVAILABLE, "The worker is shutting down"));
    }
    ByteBuffer frames = ByteBuffer.wrap(message);
    Task task = new Task(Protocol.readJson(frames, TaskRequest.class), resources);
    // The thread that completes the output or cancels the task also encodes the reply.
    CompletableFuture<Boolean> isComplete = task.getOutput().getReadableSignal();
    var _ = task.getAccount().getCancellation().thenAccept(isComplete::completeExceptionally);
    CompletableFuture<byte[]> response =
        isComplete
            .thenApply(hasAllRows -> encodeOutput(task, hasAllRows))
            .exceptionally(failure -> encodeFailure(task.getRequest(), task.getAccount(), failure));
    var _ =
        response.exceptionally(
            _ -> {
              task.close();
              return new byte[0];
            });
    getRequestThreads(task.getRequest()).execute(() -> startTask(task, frames));
    return response;
  }

  /** Lookups get platform threads, because virtual threads do not preempt each other. */
  public Executor getRequestThreads(TaskRequest request) {
    return request.isLookup() ? driverThreads : requestThreads;
  }

  public HeldOutputs getOutputs() {
    return outputs;
  }

  public boolean isDraining() {
    return isDraining;
  }

  public boolean isIdle() {
    return outputs.isEmpty() && resources.policy().getTaskCount() == 0;
  }

  private void startTask(Task task, ByteBuffer frames) {
    try {
      if (resources.policy().getTaskCount() >= MAX_TASK_COUNT && !task.getRequest().isLookup()) {
        throw new LogLakeException(
            ErrorCode.OVERLOADED,
            "Task queue of a worker is full; retry later: maxTaskCount=" + MAX_TASK_COUNT);
      }
      task.start(frames);
    } catch (RuntimeException | Error failure) {
      task.getAccount().cancel(LogLakeException.from(failure));
    }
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

  private byte[] encodeOutput(Task task, boolean isComplete) {
    if (!task.getRequest().isLookup()) {
      lastScanNanos = System.nanoTime();
    }
    TaskOutput output =
        outputs.publishBuffer(task.getRequest(), task.getAccount(), task.getOutput(), isComplete);
    return encodeResponse(task.getRequest(), task.getAccount(), output, null);
  }

  /** Encodes the reply to {@code request}, with the counters of {@code account}. */
  public byte[] encodeResponse(
      TaskRequest request,
      QueryAccount account,
      TaskOutput output,
      Protocol.@Nullable GroupReport group) {
    return Protocol.encodeMessage(
        new TaskResponse(
            null, output.locations(), account.getCounts(), measureLoad(request), group),
        output.encodeFrames());
  }

  /** Closes {@code account} and encodes the reply to a request that has failed. */
  public byte[] encodeFailure(TaskRequest request, QueryAccount account, Throwable failure) {
    account.close();
    LogLakeException cause = LogLakeException.from(failure);
    return Protocol.encodeMessage(
        new TaskResponse(
            new Protocol.Failure(cause.getErrorCode(), String.valueOf(cause.getMessage())),
            List.of(),
            account.getCounts(),
            measureLoad(request),
            null),
        List.of());
  }

  private WorkerLoad measureLoad(TaskRequest request) {
    return new WorkerLoad(
        resources.policy().getTaskCount(), ownership.getWarmStandbyIds(request.tableId()));
  }

  @Override
  public void close() {
    outputs.releaseAll();
    driverThreads.shutdown();
    scanThreads.shutdown();
  }

  /** Refuses further tasks, which their coordinators then send to another worker. */
  public void startDraining() {
    isDraining = true;
  }
}
