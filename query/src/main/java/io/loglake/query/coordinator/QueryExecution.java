package io.loglake.query.coordinator;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.QueryContext;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.plan.Fragmenter;
import io.loglake.query.plan.Stage;
import io.loglake.query.worker.ConcatenatedStream;
import io.loglake.query.worker.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One query on its coordinator. If a worker takes an intermediate result with it before the first
 * row is returned, the query starts again on the same snapshot.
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

  private final PlanExecutor.Request request;
  private final Coordinator.Services services;
  private final Executor stageThreads;
  private final boolean isLookup;
  private final Runnable onClose;
  private final Duration timeout;
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<LogLakeException> cancellation = new CompletableFuture<>();
  private final CompletableFuture<Boolean> hasTimedOut = new CompletableFuture<>();
  private final List<StageRunner> attempts = new CopyOnWriteArrayList<>();
  private final Map<Long, ShardLayout> layoutByTable = new ConcurrentHashMap<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private @Nullable BatchStream rows;

  QueryExecution(
      PlanExecutor.Request request,
      Coordinator.Services services,
      boolean isLookup,
      Runnable onClose) {
    stageThreads = isLookup ? Runnable::run : services.threads();
    this.request = request;
    this.services = services;
    this.onClose = onClose;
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
  }

  @Override
  public @Nullable Batch readBatch() {
    while (rows == null) {
      StageRunner attempt = new StageRunner(this, services);
      attempts.add(attempt);
      var _ = cancellation.thenAccept(attempt.getAccount()::cancel);
      try {
        rows = startAttempt(attempt);
      } catch (LogLakeException failure) {
        attempt.close();
        if (failure.getErrorCode() != ErrorCode.UNAVAILABLE
            || attempts.size() == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
    attempts.getLast().getAccount().checkCanceled();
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
    List<Batch> withheldBatches = new ArrayList<>();
    for (long sizeBytes = 0; sizeBytes < maxWithheldBytes; ) {
      Batch batch = stream.readBatch();
      if (batch == null) {
        stream.close();
        return BatchStream.of(withheldBatches);
      }
      attempt.getAccount().reserveMemory(batch.getSizeBytes());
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
  }

  long getAgeMillis() {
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
    Protocol.TaskTime task =
        attempts.isEmpty() ? TaskSender.NO_TASK : attempts.getLast().getSlowestTask();
    return "%s, %.1f ms".formatted(task.nodeId(), task.durationNanos() / 1e6);
  }

  @Override
  public void cancel(LogLakeException cause) {
    cancellation.complete(cause);
  }

  @Override
  public long getCount(QueryContext.Counter counter) {
    return attempts.stream().mapToLong(attempt -> attempt.getAccount().getCount(counter)).sum();
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      if (!attempts.isEmpty()) {
        attempts.getLast().close();
      }
      hasTimedOut.complete(false);
      onClose.run();
      if (rows != null) {
        rows.close();
      }
    }
  }
}
