package io.loglake.query.worker;

import com.google.common.base.Suppliers;
import com.sun.management.OperatingSystemMXBean;
import io.loglake.catalog.Catalog;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.value.RecordCodec;
import io.loglake.query.trace.TaskTimes;
import io.loglake.query.worker.Protocol.TaskRequest;
import io.loglake.query.worker.Protocol.TaskResponse;
import io.loglake.rpc.Coalescer;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import io.loglake.scan.ScanService;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the tasks that coordinators send to this node and holds their large outputs. */
public final class Worker implements AutoCloseable {
  private static final int MAX_TASK_COUNT = 4096;

  /** A reply waits for others at most this share of its task's duration, and of the backlog. */
  private static final double REPLY_DELAY_SHARE = 0.1;

  private static final long MAX_REPLY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The workers of a process share readings, because the kernel visits every thread for one. */
  private static final Supplier<Long> PROCESS_CPU_NANOS =
      Suppliers.memoizeWithExpiration(
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
          Duration.ofMillis(20));

  private final AtomicLong receivedScanCount = new AtomicLong();
  private final AtomicLong finishedScanCount = new AtomicLong();

  private final String nodeId;
  private final ShardOwnership ownership;
  private final Task.Resources resources;
  private final ExecutorService driverThreads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("query-driver-", 0).daemon().factory());
  private final ExecutorService scanThreads =
      Executors.newCachedThreadPool(BackgroundThreads.createFactory("query-scan-"));
  private final ExecutorService requestThreads = Executors.newVirtualThreadPerTaskExecutor();
  private final HeldOutputs outputs;

  /** The tasks that have been accepted and not yet answered. */
  private final Set<Task> pendingTasks = ConcurrentHashMap.newKeySet();

  private volatile boolean refusesRemoteTasks;
  private volatile boolean isDraining;

  public Worker(
      NodeContext node,
      Catalog catalog,
      ScanService scans,
      ShardOwnership ownership,
      MemoryPool memory,
      RpcServer server,
      RpcClient rpc) {
    nodeId = node.nodeId();
    this.ownership = ownership;
    outputs = new HeldOutputs(node, catalog, memory, server, rpc, driverThreads);
    resources =
        new Task.Resources(
            catalog,
            scans,
            rpc,
            outputs,
            new SchedulingPolicy(
                node.coreCount(),
                scanThreads,
                driverThreads,
                ownership::isLoading,
                System::nanoTime,
                PROCESS_CPU_NANOS::get),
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
            "loglake.query.limited.tasks",
            resources.policy(),
            SchedulingPolicy::getLimitedTaskCount);
    node.meterRegistry()
        .gauge(
            "loglake.query.row.cpu.seconds",
            resources.policy(),
            policy -> policy.getCpuNanosPerRow() / 1e9);
    node.meterRegistry()
        .gauge(
            "loglake.query.sharing.scans",
            resources.sharedScans(),
            shared -> shared.isSharing() ? 1 : 0);
    server.registerHandler(Protocol.PING, this::answerPing);
    server.registerCoalescingHandler(Protocol.RUN_TASK, this::runTask);
    server.registerHandler(
        Protocol.TAKE_LOAD,
        request ->
            CompletableFuture.completedFuture(
                Json.encode(takeLoadReport(Json.decode(request, Protocol.LoadRequest.class)))));
  }

  /** Handles {@link Protocol#RUN_TASK}. Canceling the future cancels the task. */
  public CompletableFuture<byte[]> runTask(byte[] message, Coalescer coalescer) {
    long arrivalNanos = System.nanoTime();
    ByteBuffer frames = ByteBuffer.wrap(message);
    Task task = new Task(Protocol.readValue(frames, TaskRequest.class), resources);
    if (!task.getRequest().isLookup()) {
      receivedScanCount.incrementAndGet();
    }
    // Added before the check, so that a drain either sees the task or refuses it.
    pendingTasks.add(task);
    if (refusesTask(task.getRequest())) {
      pendingTasks.remove(task);
      task.close();
      return CompletableFuture.failedFuture(createShutdownError());
    }
    // The thread that completes the output also encodes its rows.
    CompletableFuture<Boolean> isComplete = task.getOutput().getReadableSignal();
    var _ = task.getAccount().getCancellation().thenAccept(isComplete::completeExceptionally);
    CompletableFuture<byte[]> response =
        isComplete
            .thenCompose(hasAllRows -> encodeOutput(task, arrivalNanos, hasAllRows, coalescer))
            .exceptionally(
                failure ->
                    encodeFailure(task.getRequest(), arrivalNanos, task.getAccount(), failure));
    var _ =
        response.exceptionally(
            _ -> {
              task.close();
              return new byte[0];
            });
    outputs.trackTask(task, response);
    var _ = response.whenComplete((_, _) -> pendingTasks.remove(task));
    try {
      getRequestThreads(task.getRequest()).execute(() -> startTask(task, frames));
    } catch (RejectedExecutionException failure) {
      task.getAccount().cancel(LogLakeException.from(failure));
    }
    return response;
  }

  private static LogLakeException createShutdownError() {
    return new LogLakeException(ErrorCode.UNAVAILABLE, "The worker is shutting down");
  }

  /** Lookups get platform threads, because virtual threads do not preempt each other. */
  public Executor getRequestThreads(TaskRequest request) {
    return request.isLookup() ? driverThreads : requestThreads;
  }

  /** See {@link ScanService#getRecentStartMillis}. */
  public long getRecentStartMillis() {
    return resources.scans().getRecentStartMillis();
  }

  /** See {@link ScanService#evictsOldRows}. */
  public boolean evictsOldRows() {
    return resources.scans().evictsOldRows();
  }

  /** Returns the number of tasks, other than lookups, since the start of this node. */
  public long getReceivedScanCount() {
    return receivedScanCount.get();
  }

  public long estimateBacklogNanos() {
    return measureLoad().backlogNanos();
  }

  private CompletableFuture<byte[]> answerPing(byte[] message) {
    long tableId = RecordCodec.decode(message, Protocol.PingRequest.class).tableId();
    return CompletableFuture.completedFuture(
        RecordCodec.encode(
            new Protocol.PingResponse(measureLoad(), ownership.getReadyShardIds(tableId))));
  }

  public WorkerLoad measureLoad() {
    return resources.policy().measureLoad();
  }

  public HeldOutputs getOutputs() {
    return outputs;
  }

  /** Returns whether the shutdown of this node has advanced too far for {@code request}. */
  public boolean refusesTask(TaskRequest request) {
    return isDraining || (refusesRemoteTasks && !request.coordinatorId().equals(nodeId));
  }

  public boolean isIdle() {
    return pendingTasks.isEmpty() && outputs.isEmpty() && resources.policy().getTaskCount() == 0;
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
    Map<Long, TableLoad> report = new HashMap<>();
    for (Long tableId : resources.loadByTable().keySet()) {
      report.compute(tableId, (_, _) -> resources.loadByTable().remove(tableId));
    }
    return new Protocol.LoadReport(
        report,
        resources.scans().isWarm(),
        resources.scans().getColumnsInUse(),
        resources.policy().getTaskCount(),
        finishedScanCount.getAndSet(0));
  }

  private CompletableFuture<byte[]> encodeOutput(
      Task task, long arrivalNanos, boolean isComplete, Coalescer coalescer) {
    if (!task.getRequest().isLookup()) {
      finishedScanCount.incrementAndGet();
      ownership.recordScan(task.getRequest().tableId(), task.getRequest().shards());
    }
    QueryAccount account = task.getAccount();
    TaskTimes times = account.getTimer().measureTimes(account.getCount(Counter.CPU_NANOS));
    TaskOutput output =
        outputs.publishBuffer(task.getRequest(), account, task.getOutput(), isComplete);
    boolean canDefer =
        isComplete
            && !task.getRequest().isLookup()
            && output.rows().length <= Coalescer.MAX_MESSAGE_BYTES;
    // The header is encoded after the delay, so that its load is current and the delay does not
    // count as round-trip time.
    return CompletableFuture.supplyAsync(
        () -> encodeResponse(task.getRequest(), arrivalNanos, account, output, times, null),
        coalescer.createExecutor(
            canDefer ? computeReplyDelayNanos(task.getRequest(), arrivalNanos) : 0));
  }

  private long computeReplyDelayNanos(TaskRequest request, long arrivalNanos) {
    long queueNanos = Math.min(System.nanoTime() - arrivalNanos, estimateBacklogNanos());
    return Math.max(
        TimeUnit.MILLISECONDS.toNanos(request.replyDelayMillis()),
        Math.min(MAX_REPLY_DELAY_NANOS, (long) (REPLY_DELAY_SHARE * queueNanos)));
  }

  /** Encodes the reply to {@code request}, with the counters of {@code account}. */
  public byte[] encodeResponse(
      TaskRequest request,
      long arrivalNanos,
      QueryAccount account,
      TaskOutput output,
      TaskTimes times,
      Protocol.@Nullable GroupReport group) {
    return Protocol.encodeMessage(
        new TaskResponse(
            null,
            output.locations(),
            account.getCounts(),
            measureLoad(),
            ownership.getReadyShardIds(request.tableId()),
            System.nanoTime() - arrivalNanos,
            times,
            group),
        output.encodeFrames());
  }

  /** Closes {@code account} and encodes the reply to a request that has failed. */
  public byte[] encodeFailure(
      TaskRequest request, long arrivalNanos, QueryAccount account, Throwable failure) {
    account.close();
    LogLakeException cause = LogLakeException.from(failure);
    return Protocol.encodeMessage(
        new TaskResponse(
            new Protocol.Failure(cause.getErrorCode(), String.valueOf(cause.getMessage())),
            List.of(),
            account.getCounts(),
            measureLoad(),
            ownership.getReadyShardIds(request.tableId()),
            System.nanoTime() - arrivalNanos,
            TaskTimes.ZERO,
            null),
        List.of());
  }

  /** Fails the remaining tasks with an error that their coordinators retry on another worker. */
  @Override
  public void close() {
    startDraining();
    pendingTasks.forEach(task -> task.getAccount().cancel(createShutdownError()));
    outputs.releaseAll();
    driverThreads.shutdown();
    scanThreads.shutdown();
  }

  /** As {@link #startDraining}, but still accepts the tasks of this node's coordinator. */
  public void refuseRemoteTasks() {
    refusesRemoteTasks = true;
  }

  /** Refuses further tasks, which their coordinators then send to another worker. */
  public void startDraining() {
    isDraining = true;
  }
}
