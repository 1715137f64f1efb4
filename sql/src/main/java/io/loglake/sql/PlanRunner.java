package io.loglake.sql;

import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.Engine;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.BatchMemory;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode;
import io.loglake.sql.binder.SubplanRunner;
import io.loglake.sql.plan.ErrorRedaction;
import io.loglake.sql.plan.QueryPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the plans of one statement. A plan that reads no stored table runs on the calling thread, so
 * that system tables answer under overload; any other goes to the {@link PlanExecutor}. Only {@link
 * #cancel} and the counters are thread-safe.
 */
final class PlanRunner implements SubplanRunner, AutoCloseable {
  private final SqlService service;
  private final StatementEnvironment environment;
  private final String queryId;
  private final MemoryPool.Owner memory;
  private final MemoryPool.BatchReservation batchReservation;
  private final List<PlanExecutor.Execution> executions = new CopyOnWriteArrayList<>();
  private final AtomicLong reservedBytes = new AtomicLong();
  private volatile @Nullable LogLakeException cancellationCause;
  private volatile long deadlineNanos;

  PlanRunner(SqlService service, StatementEnvironment environment, String queryId) {
    this.service = service;
    this.environment = environment;
    this.queryId = queryId;
    UserAccount user = environment.getUser();
    deadlineNanos =
        System.nanoTime()
            + user.limitTimeout(environment.getParameters().getStatementTimeout()).toNanos();
    memory =
        service
            .getMemory()
            .createQueryOwner(
                queryId, user.name(), MemoryPool.Priority.LOOKUP, user.getMaxMemoryBytes());
    batchReservation = memory.createBatchReservation();
  }

  static LogLakeException createCancelError() {
    return new LogLakeException(
        ErrorCode.QUERY_CANCELED, "canceling statement due to user request");
  }

  static LogLakeException createTimeoutError() {
    return new LogLakeException(
        ErrorCode.QUERY_CANCELED, "canceling statement due to statement timeout");
  }

  @Override
  public BatchStream openPlan(QueryPlan plan) {
    Supplier<BatchStream> opener = () -> openNode(plan.root(), plan, new HashMap<>());
    return plan.readsHiddenValues() ? ErrorRedaction.openRedacted(opener) : opener.get();
  }

  Literal evaluateScalar(QueryPlan plan) {
    DataType type = plan.root().getOutputTypes().getFirst();
    Batch batch =
        openPlan(plan).readAll().stream()
            .filter(candidate -> candidate.rowCount() > 0)
            .findFirst()
            .orElseThrow();
    return new Literal(Vectors.getValue(batch.getColumn(0), type, 0), type);
  }

  /** Returns the lines of EXPLAIN without running anything. */
  List<String> explainPlan(QueryPlan plan) {
    List<String> lines = new ArrayList<>(explainNode(plan.root(), plan));
    for (int inputId = 0; inputId < plan.inputs().size(); inputId++) {
      if (plan.inputs().get(inputId) instanceof QueryPlan.Subplan subplan) {
        lines.add("Input " + inputId + ", evaluated once:");
        explainNode(subplan.root(), plan).forEach(line -> lines.add("  " + line));
      }
    }
    return lines;
  }

  private List<String> explainNode(PlanNode node, QueryPlan plan) {
    return readsTable(node)
        ? service
            .getExecutor()
            .explainQuery(createRequest(node, Collections.nCopies(plan.inputs().size(), List.of())))
        : PlanText.formatPlan(node);
  }

  void cancel(LogLakeException cause) {
    cancellationCause = cause;
    executions.forEach(execution -> execution.cancel(cause));
  }

  Duration getRemainingTimeout() {
    return Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime()));
  }

  /** Does not affect the plans that workers already run. */
  void setRemainingTimeout(Duration remainingTimeout) {
    deadlineNanos = System.nanoTime() + remainingTimeout.toNanos();
  }

  long getCount(Counter counter) {
    return executions.stream().mapToLong(execution -> execution.getCount(counter)).sum();
  }

  /** See {@link StatementEnvironment#readsHiddenValues}. */
  boolean readsHiddenValues() {
    return environment.readsHiddenValues();
  }

  List<String> describeSlowestTasks() {
    return executions.stream().map(PlanExecutor.Execution::describeSlowestTask).toList();
  }

  private BatchStream openNode(
      PlanNode root, QueryPlan plan, Map<Integer, List<Batch>> loadedInputs) {
    checkCanceled();
    if (!readsTable(root)) {
      return Engine.execute(
          root,
          node ->
              !(node instanceof PlanNode.Input input)
                  ? null
                  : plan.inputs().get(input.inputId()) instanceof QueryPlan.Rows rows
                      ? openRows(rows)
                      : BatchStream.of(loadInput(input.inputId(), plan, loadedInputs)),
          this);
    }
    List<List<Batch>> inputs =
        new ArrayList<>(Collections.nCopies(plan.inputs().size(), List.of()));
    streamNodes(root)
        .forEach(
            node -> {
              if (node instanceof PlanNode.Input input) {
                inputs.set(input.inputId(), loadInput(input.inputId(), plan, loadedInputs));
              } else if (node instanceof PlanNode.TableScan scan) {
                environment
                    .getSnapshot()
                    .findTable(scan.tableId())
                    .ifPresent(table -> ReplayCheck.requireComplete(environment, table));
              }
            });
    PlanExecutor.Execution execution =
        service.getExecutor().startQuery(createRequest(root, inputs));
    executions.add(execution);
    LogLakeException cause = cancellationCause;
    if (cause != null) {
      execution.cancel(cause);
    }
    return execution;
  }

  private PlanExecutor.Request createRequest(PlanNode root, List<List<Batch>> inputs) {
    return new PlanExecutor.Request(
        executions.isEmpty() ? queryId : queryId + "." + executions.size(),
        environment.getUser().name(),
        root,
        inputs,
        environment.getSnapshot().getSnapshotId(),
        getRemainingTimeout(),
        environment.getUser().getMaxMemoryBytes());
  }

  private BatchStream openRows(QueryPlan.Rows rows) {
    BatchStream stream = rows.opener().get();
    BatchMemory batchMemory = new BatchMemory(this);
    return () -> {
      checkCanceled();
      Batch batch = stream.readBatch();
      batchMemory.setSize(batch == null ? 0 : batch.getSizeBytes());
      return batch;
    };
  }

  private List<Batch> loadInput(
      int inputId, QueryPlan plan, Map<Integer, List<Batch>> loadedInputs) {
    List<Batch> batches = loadedInputs.get(inputId);
    if (batches != null) {
      return batches;
    }
    batches = new ArrayList<>();
    try (BatchStream stream =
        switch (plan.inputs().get(inputId)) {
          case QueryPlan.Rows rows -> openRows(rows);
          case QueryPlan.Subplan subplan -> openNode(subplan.root(), plan, loadedInputs);
        }) {
      for (Batch batch = stream.readBatch(); batch != null; batch = stream.readBatch()) {
        reserveMemory(batch.getSizeBytes() + Long.SIZE);
        batches.add(batch);
      }
    } catch (LogLakeException failure) {
      // The pool takes the stored rows and their producer for two statements.
      if (failure.getErrorCode() == ErrorCode.OVERLOADED
          && reservedBytes.get() > memory.getLimitBytes() / 2) {
        throw new LogLakeException(
            ErrorCode.OUT_OF_MEMORY,
            "An intermediate result does not fit in the coordinator's query memory: storedBytes="
                + reservedBytes.get(),
            failure);
      }
      throw failure;
    }
    loadedInputs.put(inputId, batches);
    return batches;
  }

  private static boolean readsTable(PlanNode root) {
    return streamNodes(root).anyMatch(PlanNode.TableScan.class::isInstance);
  }

  private static Stream<PlanNode> streamNodes(PlanNode root) {
    return Stream.concat(
        Stream.of(root), root.getChildren().stream().flatMap(PlanRunner::streamNodes));
  }

  @Override
  public void checkCanceled() {
    LogLakeException cause = cancellationCause;
    if (cause != null) {
      throw cause;
    }
    if (System.nanoTime() - deadlineNanos > 0) {
      throw createTimeoutError();
    }
  }

  @Override
  public void reserveMemory(long bytes) {
    memory.reserve(bytes);
    reservedBytes.addAndGet(bytes);
  }

  @Override
  public void releaseMemory(long bytes) {
    memory.release(bytes);
    reservedBytes.addAndGet(-bytes);
  }

  @Override
  public void addBatchBytes(long bytes) {
    batchReservation.addBytes(bytes);
  }

  /** The counters describe work on stored tables, which a local plan does not do. */
  @Override
  public void addCount(Counter counter, long amount) {}

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return Futures.await(future);
  }

  @Override
  public void close() {
    releaseMemory(reservedBytes.get());
    batchReservation.close();
  }
}
