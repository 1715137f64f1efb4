package io.loglake.query.coordinator;

import com.google.common.collect.Lists;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.engine.QueryContext;
import io.loglake.query.worker.QueryAccount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one stage. The work of a failed or very slow task is sent to other nodes, and
 * exactly one of the attempts supplies the result for that work.
 *
 * @param <U> the unit of work: a shard or a hash partition
 */
final class TaskGroup<U> {
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final long HEDGE_CHECK_MILLIS = 500;

  /** A hedge starts from a colder cache, so only a task far slower than the others gets one. */
  private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int HEDGE_DELAY_FACTOR = 5;

  /** Stands in for the median duration in a stage that has only one task. */
  private static final long SINGLE_TASK_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How the units of a stage are routed and run. */
  interface Transport<U> {
    /** Returns null if every node is excluded. */
    @Nullable NodeInfo selectNode(U unit, Set<String> excludedNodeIds);

    /** Returns whether one task can run several units. */
    default boolean canShareTask() {
      return true;
    }

    /** Starts a task. Canceling the future cancels it. */
    CompletableFuture<TaskResult> runTask(NodeInfo node, List<U> units, int taskCount);
  }

  private final Transport<U> transport;
  private final QueryAccount account;
  private final Semaphore hedgePermits;
  private final Predicate<NodeInfo> isStalled;
  private final long startNanos = System.nanoTime();

  /**
   * {@code hedgePermits} bounds the concurrent hedges of all queries, so that hedging cannot cause
   * overload.
   */
  TaskGroup(
      Transport<U> transport,
      QueryAccount account,
      Semaphore hedgePermits,
      Predicate<NodeInfo> isStalled) {
    this.isStalled = isStalled;
    this.transport = transport;
    this.account = account;
    this.hedgePermits = hedgePermits;
  }

  /** Runs each of {@code units} exactly once in the returned results. Blocks. */
  List<TaskResult> runUnits(List<U> units) {
    List<Assignment> assignments = assignUnits(units, Set.of());
    CompletableFuture<List<TaskResult>> results = collectResults(assignments);
    account.addCancelAction(() -> results.cancel(false));
    while (!Futures.awaitCompletion(results, Duration.ofMillis(HEDGE_CHECK_MILLIS))) {
      long[] durations =
          assignments.stream().mapToLong(assignment -> assignment.durationNanos).sorted().toArray();
      long medianNanos =
          durations.length == 1 ? SINGLE_TASK_NANOS : durations[(durations.length - 1) / 2];
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos > MIN_HEDGE_DELAY_NANOS && elapsedNanos / HEDGE_DELAY_FACTOR > medianNanos) {
        assignments.forEach(Assignment::tryHedge);
      }
    }
    account.checkCanceled();
    return Futures.await(results);
  }

  private List<Assignment> assignUnits(List<U> units, Set<String> excludedNodeIds) {
    Map<NodeInfo, List<U>> unitsByNode = new IdentityHashMap<>();
    for (U unit : units) {
      NodeInfo node =
          excludedNodeIds.size() < MAX_ATTEMPT_COUNT
              ? transport.selectNode(unit, excludedNodeIds)
              : null;
      if (node == null) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE, "No query node is available: failedNodes=" + excludedNodeIds);
      }
      unitsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(unit);
    }
    int taskCount = transport.canShareTask() ? unitsByNode.size() : units.size();
    List<Assignment> assignments = new ArrayList<>();
    unitsByNode.forEach(
        (node, nodeUnits) ->
            Lists.partition(nodeUnits, transport.canShareTask() ? nodeUnits.size() : 1)
                .forEach(
                    taskUnits ->
                        assignments.add(
                            new Assignment(node, taskUnits, excludedNodeIds, taskCount))));
    return assignments;
  }

  /**
   * Concatenates the results. The first failure, or a cancellation, cancels the other assignments.
   */
  private CompletableFuture<List<TaskResult>> collectResults(List<Assignment> assignments) {
    CompletableFuture<List<TaskResult>> all =
        CompletableFuture.allOf(
                assignments.stream()
                    .map(assignment -> assignment.result)
                    .toArray(CompletableFuture<?>[]::new))
            .thenApply(
                _ ->
                    assignments.stream()
                        .flatMap(assignment -> assignment.result.join().stream())
                        .toList());
    for (Assignment assignment : assignments) {
      var _ =
          assignment.result.whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  all.completeExceptionally(failure);
                }
              });
    }
    var _ =
        all.whenComplete(
            (_, _) -> assignments.forEach(assignment -> assignment.result.cancel(false)));
    return all;
  }

  /** Some units on one node, and at most one backup attempt for them on other nodes. */
  private final class Assignment {
    private final CompletableFuture<List<TaskResult>> result = new CompletableFuture<>();
    private final AtomicBoolean hasBackup = new AtomicBoolean();
    private final CompletableFuture<LogLakeException> backupFailure = new CompletableFuture<>();
    private final NodeInfo node;
    private final List<U> units;
    private final Set<String> excludedNodeIds;
    private volatile long durationNanos = Long.MAX_VALUE;

    Assignment(NodeInfo node, List<U> units, Set<String> previouslyExcludedNodeIds, int taskCount) {
      this.node = node;
      this.units = units;
      excludedNodeIds = new HashSet<>(previouslyExcludedNodeIds);
      excludedNodeIds.add(node.nodeId());
      CompletableFuture<TaskResult> primary = transport.runTask(node, units, taskCount);
      var _ =
          result.whenComplete(
              (_, _) -> {
                durationNanos = System.nanoTime() - startNanos;
                primary.cancel(false);
              });
      var _ =
          primary.whenComplete(
              (taskResult, failure) -> {
                if (failure == null) {
                  result.complete(List.of(taskResult));
                } else if (!result.isDone()) {
                  handleFailure(LogLakeException.from(failure));
                }
              });
    }

    void tryHedge() {
      if (!result.isDone()
          && !hasBackup.get()
          && isStalled.test(node)
          && hedgePermits.tryAcquire()) {
        var _ = result.whenComplete((_, _) -> hedgePermits.release());
        startBackup();
      }
    }

    private void handleFailure(LogLakeException cause) {
      if (cause.getErrorCode() == ErrorCode.UNAVAILABLE
          || cause.getErrorCode() == ErrorCode.ADMIN_SHUTDOWN) {
        var _ =
            backupFailure.thenAccept(
                backupCause ->
                    result.completeExceptionally(
                        backupCause.getErrorCode() == ErrorCode.UNAVAILABLE ? cause : backupCause));
        startBackup();
      } else {
        result.completeExceptionally(cause);
      }
    }

    private void startBackup() {
      if (hasBackup.getAndSet(true)) {
        return;
      }
      try {
        CompletableFuture<List<TaskResult>> backup =
            collectResults(assignUnits(units, excludedNodeIds));
        account.addCount(QueryContext.Counter.TASK_RETRIES, 1);
        var _ = result.whenComplete((_, _) -> backup.cancel(false));
        var _ =
            backup.whenComplete(
                (results, failure) -> {
                  if (failure == null) {
                    result.complete(results);
                  } else {
                    backupFailure.complete(LogLakeException.from(failure));
                  }
                });
      } catch (RuntimeException failure) {
        backupFailure.complete(LogLakeException.from(failure));
      }
    }
  }
}
