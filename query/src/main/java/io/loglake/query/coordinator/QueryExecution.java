package io.loglake.query.coordinator;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.engine.memory.QueryContext;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.plan.Fragmenter;
import io.loglake.query.plan.Stage;
import io.loglake.query.trace.NodeTimes;
import io.loglake.query.trace.QueryTrace;
import io.loglake.query.trace.TaskTrace;
import io.loglake.query.trace.TraceRecorder;
import io.loglake.query.worker.ConcatenatedStream;
import io.loglake.query.worker.CostClass;
import io.loglake.query.worker.QueryAccount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One query on its coordinator. If a worker takes an intermediate result with it before the first
 * row is returned, the query starts again on the same snapshot. It frees its rows, memory and
 * permit as soon as it ends, fails or is canceled, even if the client never closes it.
 */
final class QueryExecution implements PlanExecutor.Execution {
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final Duration MAX_TIMEOUT = Duration.ofDays(7);

  /** Lets the deadline on the coordinator expire before any call's own timeout. */
  private static final Duration CALL_TIMEOUT_MARGIN = Duration.ofSeconds(1);

  /**
   * Rows are withheld up to this size, so that any smaller result survives the loss of a worker.
   */
  private static final long WITHHELD_BYTES = 16 << 20;

  /** Shared, because a stack trace per closed query is measurable. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final LogLakeException CLOSED =
      new LogLakeException(ErrorCode.QUERY_CANCELED, "Query was closed");

  private final PlanExecutor.Request request;
  private final Coordinator.Services services;
  private final Executor stageThreads;
  private final boolean isLookup;
  private final CostClass costClass;
  private final Runnable onClose;
  private final Duration timeout;
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<LogLakeException> cancellation = new CompletableFuture<>();
  private final CompletableFuture<Boolean> hasTimedOut = new CompletableFuture<>();
  private final List<QueryAccount> attemptAccounts = new CopyOnWriteArrayList<>();
  private final Map<Long, ShardLayout> layoutByTable = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable ScanSize> firstScan = new AtomicReference<>();
  private final TraceRecorder traceRecorder = new TraceRecorder(startNanos);

  /** Replaces the recorded tasks once the query has ended. */
  private volatile @Nullable NodeTimes finalNodeTimes;

  /** Guards the following fields. The reader holds it for all of {@link #readBatch}. */
  private final ReentrantLock readLock = new ReentrantLock();

  private @Nullable StageRunner currentAttempt;
  private @Nullable BatchStream rows;
  private boolean isExhausted;
  private boolean isReleased;

  private record ScanSize(long rowCount, long slackNanos) {}

  QueryExecution(
      PlanExecutor.Request request,
      Coordinator.Services services,
      boolean isLookup,
      CostClass costClass,
      Runnable onClose) {
    this.costClass = costClass;
    stageThreads = isLookup ? Runnable::run : services.threads();
    this.request = request;
    this.services = services;
    this.onClose = onClose;
    this.isLookup = isLookup;
    timeout =
        request.timeout().isZero() || request.timeout().compareTo(MAX_TIMEOUT) > 0
            ? MAX_TIMEOUT
            : request.timeout();
    var _ =
        hasTimedOut
            .completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(
                isExpired -> {
                  if (isExpired) {
                    cancellation.complete(
                        new LogLakeException(
                            ErrorCode.QUERY_CANCELED,
                            "canceling statement due to statement timeout"));
                  }
                });
    var _ = cancellation.thenRun(this::releaseUnlessReading);
  }

  @Override
  public @Nullable Batch readBatch() {
    readLock.lock();
    try {
      Batch batch = isExhausted ? null : readNextBatch();
      if (batch == null) {
        isExhausted = true;
        releaseResources();
      }
      return batch;
    } catch (RuntimeException failure) {
      cancel(LogLakeException.from(failure));
      throw failure;
    } finally {
      readLock.unlock();
      if (cancellation.isDone()) {
        releaseUnlessReading();
      }
    }
  }

  private @Nullable Batch readNextBatch() {
    if (cancellation.isDone()) {
      throw cancellation.join();
    }
    while (rows == null) {
      StageRunner attempt = new StageRunner(this, services);
      currentAttempt = attempt;
      attemptAccounts.add(attempt.getAccount());
      var _ = cancellation.thenAccept(attempt.getAccount()::cancel);
      try {
        // A client that reads slowly or not at all holds no permit.
        rows =
            costClass == CostClass.UNCACHED
                ? services
                    .uncachedScans()
                    .runAdmitted(request.userName(), cancellation, () -> startAttempt(attempt))
                : startAttempt(attempt);
        ScanSize scan = firstScan.get();
        if (scan != null) {
          services
              .slack()
              .recordScan(scan.rowCount, scan.slackNanos, System.nanoTime() - startNanos);
        }
      } catch (LogLakeException failure) {
        attempt.close();
        if (failure.getErrorCode() != ErrorCode.UNAVAILABLE || isLastAttempt()) {
          throw failure;
        }
      }
    }
    attemptAccounts.getLast().checkCanceled();
    return rows.readBatch();
  }

  private BatchStream startAttempt(StageRunner attempt) {
    Stage root;
    try (CatalogSnapshot snapshot = services.catalog().openSnapshot(request.snapshotId())) {
      root =
          Fragmenter.createRootStage(
              request,
              snapshot,
              attempt,
              shards -> !getLayout(shards.getTableId()).selectEntries(shards).isEmpty());
    }
    BatchStream stream = attempt.openLocally(root);
    try {
      return withholdRows(stream, attempt.getAccount());
    } catch (RuntimeException failure) {
      stream.close();
      throw failure;
    }
  }

  private static BatchStream withholdRows(BatchStream stream, QueryAccount account) {
    long maxWithheldBytes = Math.min(WITHHELD_BYTES, account.getMemoryOwner().getLimitBytes() / 4);
    List<Batch> withheldBatches = new ArrayList<>();
    for (long sizeBytes = 0; sizeBytes < maxWithheldBytes; ) {
      Batch batch = stream.readBatch();
      if (batch == null) {
        stream.close();
        return BatchStream.of(withheldBatches);
      }
      account.reserveMemory(batch.getSizeBytes());
      sizeBytes += 1 + batch.getSizeBytes();
      withheldBatches.add(batch);
    }
    return new ConcatenatedStream(List.of(() -> BatchStream.of(withheldBatches), () -> stream), 2);
  }

  /**
   * Returns one layout per table for the whole query, because its stages divide that layout's
   * shards.
   */
  ShardLayout getLayout(long tableId) {
    return layoutByTable.computeIfAbsent(tableId, services.layouts()::getLayout);
  }

  boolean isLastAttempt() {
    return attemptAccounts.size() == MAX_ATTEMPT_COUNT;
  }

  TraceRecorder getTraceRecorder() {
    return traceRecorder;
  }

  String getUserName() {
    return request.userName();
  }

  long getSnapshotId() {
    return request.snapshotId();
  }

  long getMaxMemoryBytes() {
    return request.maxMemoryBytes();
  }

  MemoryPool.Owner createMemoryOwner(String attemptId) {
    return services
        .memory()
        .createQueryOwner(
            attemptId,
            request.userName(),
            getCostClass().selectMemoryPriority(isLookup),
            request.maxMemoryBytes());
  }

  /**
   * The first scan decides the deadline of all stages, so that a later one does not queue again.
   */
  void registerScan(long rowCount) {
    firstScan.compareAndSet(null, new ScanSize(rowCount, services.slack().getSlackNanos(rowCount)));
  }

  /** Returns the time until the query is due, which is negative afterwards. */
  long getDeadlineMillis() {
    ScanSize scan = firstScan.get();
    return (scan == null ? 0 : TimeUnit.NANOSECONDS.toMillis(scan.slackNanos)) - getAgeMillis();
  }

  CostClass getCostClass() {
    return costClass;
  }

  private long getAgeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  Duration getRemainingTimeout() {
    return Duration.ofMillis(Math.max(0, timeout.toMillis() - getAgeMillis()))
        .plus(CALL_TIMEOUT_MARGIN);
  }

  /** Returns where stages run. Those of a lookup run on the thread that needs their rows. */
  Executor getStageThreads() {
    return stageThreads;
  }

  @Override
  public String describeSlowestTask() {
    return Objects.requireNonNullElseGet(
            finalNodeTimes, () -> NodeTimes.summarizeTasks(traceRecorder.listTasks()))
        .describeLastNode();
  }

  @Override
  public void cancel(LogLakeException cause) {
    cancellation.complete(cause);
  }

  @Override
  public long getCount(QueryContext.Counter counter) {
    return attemptAccounts.stream().mapToLong(account -> account.getCount(counter)).sum();
  }

  @Override
  public void close() {
    cancel(CLOSED);
  }

  /** A reader that is running releases the resources itself when it returns. */
  private void releaseUnlessReading() {
    if (!readLock.isHeldByCurrentThread() && readLock.tryLock()) {
      try {
        releaseResources();
      } finally {
        readLock.unlock();
      }
    }
  }

  private void publishTrace() {
    List<TaskTrace> tasks = traceRecorder.takeTasks();
    NodeTimes nodeTimes = NodeTimes.summarizeTasks(tasks);
    finalNodeTimes = nodeTimes;
    if (!isExhausted || tasks.isEmpty()) {
      return;
    }
    ScanSize scan = firstScan.get();
    QueryTrace.Kind scanKind =
        getCount(QueryContext.Counter.PATH_FUNNEL) > 0
            ? QueryTrace.Kind.FUNNEL
            : QueryTrace.Kind.OTHER_SCAN;
    services
        .traces()
        .addTrace(
            new QueryTrace(
                scan == null ? QueryTrace.Kind.LOOKUP : scanKind,
                TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos),
                TimeUnit.NANOSECONDS.toMicros(getCount(QueryContext.Counter.CPU_NANOS)),
                scan == null ? 0 : scan.rowCount,
                tasks.size(),
                getCount(QueryContext.Counter.TASK_RETRIES),
                nodeTimes));
  }

  private void releaseResources() {
    if (isReleased) {
      return;
    }
    isReleased = true;
    publishTrace();
    if (currentAttempt != null) {
      currentAttempt.close();
      currentAttempt = null;
    }
    hasTimedOut.complete(false);
    onClose.run();
    if (rows != null) {
      rows.close();
      rows = null;
    }
  }
}
