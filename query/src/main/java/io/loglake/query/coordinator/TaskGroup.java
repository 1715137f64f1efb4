package io.loglake.query.coordinator;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.engine.memory.QueryContext;
import io.loglake.query.routing.WorkerRouter;
import io.loglake.query.worker.QueryAccount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one stage. The work of a failed or late task is sent to other nodes, and
 * exactly one of the attempts supplies the result for that work.
 *
 * @param <U> the unit of work: a shard or a hash partition
 */
final class TaskGroup<U> {
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** A task is late once it has taken this share longer than the tasks that it is compared with. */
  private static final double HEDGE_DELAY_SHARE = 0.2;

  /** A task is divided only if this share of its units can leave. */
  private static final double MIN_MOVED_SHARE = 0.25;

  /** Tasks are checked whenever the stage has become older by one part in this many. */
  private static final int CHECK_INTERVAL_DIVISOR = 16;

  /**
   * Checks of tasks that stay late back off to one part in this many of the time since the median
   * task.
   */
  private static final int BACKOFF_DIVISOR = 3;

  /** Stands in for the median duration in a stage that has only one task. */
  private static final long SINGLE_TASK_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How the units of a stage are routed and run. */
  interface Transport<U> {
    /** Returns null if every node is excluded. */
    @Nullable NodeInfo selectNode(U unit, Set<String> excludedNodeIds);

    /** Returns {@link #selectNode} for the first attempts of all units, which start together. */
    default Function<U, @Nullable NodeInfo> createFirstSelector() {
      return unit -> selectNode(unit, Set.of());
    }

    /** Returns the node that should also run a unit that is late on {@code lateNode}, if any. */
    @Nullable NodeInfo selectHedgeNode(U unit, NodeInfo lateNode, Set<String> excludedNodeIds);

    /** Returns whether a late task on {@code node} has yet to start, so that it can be divided. */
    default boolean isQueued(NodeInfo node) {
      return false;
    }

    /** Returns whether tasks wait in no queue, so that a single one is late after a fixed time. */
    default boolean isLookup() {
      return false;
    }

    /** Returns whether one task can run several units. */
    default boolean canShareTask() {
      return true;
    }

    /** Starts a task. Canceling the future cancels it. */
    CompletableFuture<TaskResult> runTask(NodeInfo node, List<U> units, int taskCount);
  }

  /**
   * The earlier attempts of some units.
   *
   * @param excludedNodeIds the nodes that have failed, or that still run them
   * @param previousNodeIds all nodes that have had them. No hedge goes to one of these.
   */
  private record History(Set<String> excludedNodeIds, Set<String> previousNodeIds) {
    static final History EMPTY = new History(Set.of(), Set.of());

    History addAttempt(NodeInfo node, boolean isExcluded) {
      Set<String> nodeIds = Set.of(node.nodeId());
      return new History(
          isExcluded ? Sets.union(excludedNodeIds, nodeIds).immutableCopy() : excludedNodeIds,
          Sets.union(previousNodeIds, nodeIds).immutableCopy());
    }
  }

  private final Transport<U> transport;
  private final QueryAccount account;
  private final HedgeBudget hedgeBudget;
  private final WorkerRouter router;
  private final long startNanos = System.nanoTime();

  TaskGroup(
      Transport<U> transport, QueryAccount account, HedgeBudget hedgeBudget, WorkerRouter router) {
    this.transport = transport;
    this.account = account;
    this.hedgeBudget = hedgeBudget;
    this.router = router;
  }

  /**
   * Runs each of {@code units} exactly once in the returned results. Blocks, at most until {@code
   * abortion} completes with the error to throw.
   */
  List<TaskResult> runUnits(List<U> units, CompletableFuture<LogLakeException> abortion) {
    List<Assignment> assignments =
        assignUnits(units, History.EMPTY, transport.createFirstSelector());
    hedgeBudget.recordTasks(assignments.size());
    CompletableFuture<List<TaskResult>> results = collectResults(assignments);
    account.addCancelAction(() -> results.cancel(false));
    var _ = abortion.thenAccept(results::completeExceptionally);
    long singleTaskNanos = transport.isLookup() ? 0 : SINGLE_TASK_NANOS;
    long medianNanos = assignments.size() == 1 ? singleTaskNanos : awaitMedianNanos(assignments);
    while (!Futures.awaitCompletion(
        results, Duration.ofNanos(computeCheckIntervalNanos(medianNanos)))) {
      hedgeLateTasks(assignments, medianNanos);
    }
    account.checkCanceled();
    return Futures.await(results);
  }

  private long computeCheckIntervalNanos(long medianNanos) {
    long elapsedNanos = getElapsedNanos();
    // No task is late before this time.
    long firstCheckNanos = MIN_HEDGE_DELAY_NANOS + (long) ((1 + HEDGE_DELAY_SHARE) * medianNanos);
    return Math.max(
        Math.max(MIN_HEDGE_DELAY_NANOS, firstCheckNanos - elapsedNanos),
        Math.max(
            elapsedNanos / CHECK_INTERVAL_DIVISOR, (elapsedNanos - medianNanos) / BACKOFF_DIVISOR));
  }

  private long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  /** Blocks until half of {@code assignments} have ended, and returns how long that took. */
  private long awaitMedianNanos(List<Assignment> assignments) {
    CountDownLatch half = new CountDownLatch(Math.ceilDiv(assignments.size(), 2));
    for (Assignment assignment : assignments) {
      var _ = assignment.result.whenComplete((_, _) -> half.countDown());
    }
    Uninterruptibles.awaitUninterruptibly(half);
    return getElapsedNanos();
  }

  /**
   * A hedge has the deadline of its query. On a node that has finished its own task of this stage
   * it therefore starts at once, and normally cancels the late task before that has started.
   */
  private void hedgeLateTasks(List<Assignment> assignments, long medianNanos) {
    long elapsedNanos = getElapsedNanos();
    if (!isLate(elapsedNanos, medianNanos, 0)) {
      return;
    }
    Map<String, Long> durationByNode = new HashMap<>();
    assignments.forEach(
        assignment ->
            durationByNode.merge(assignment.node.nodeId(), assignment.durationNanos, Math::max));
    for (Assignment assignment : assignments) {
      assignment.tryHedge(
          target ->
              transport.isLookup()
                  || isLate(
                      elapsedNanos,
                      durationByNode.getOrDefault(target.nodeId(), medianNanos),
                      router.estimateBacklogNanos(target)));
    }
  }

  private static boolean isLate(long elapsedNanos, long expectedNanos, long backlogNanos) {
    return elapsedNanos - expectedNanos
        >= MIN_HEDGE_DELAY_NANOS + HEDGE_DELAY_SHARE * Math.max(expectedNanos, backlogNanos);
  }

  private List<Assignment> assignUnits(
      List<U> units, History history, Function<U, @Nullable NodeInfo> selectNode) {
    Set<String> excludedNodeIds = history.excludedNodeIds;
    Map<NodeInfo, List<U>> unitsByNode = new IdentityHashMap<>();
    for (U unit : units) {
      NodeInfo node = excludedNodeIds.size() < MAX_ATTEMPT_COUNT ? selectNode.apply(unit) : null;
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
                        assignments.add(new Assignment(node, taskUnits, history, taskCount))));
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

  /** Some units on one node, and at most one backup: further tasks for all of them. */
  private final class Assignment {
    private final CompletableFuture<List<TaskResult>> result = new CompletableFuture<>();
    private final AtomicBoolean hasBackup = new AtomicBoolean();
    private final CompletableFuture<LogLakeException> backupFailure = new CompletableFuture<>();
    private final NodeInfo node;
    private final List<U> units;
    private final History history;
    private final CompletableFuture<TaskResult> primary;
    private volatile boolean isDivided;
    private volatile long durationNanos = Long.MAX_VALUE;
    private volatile List<Assignment> backups = List.of();

    Assignment(NodeInfo node, List<U> units, History history, int taskCount) {
      this.node = node;
      this.units = units;
      this.history = history;
      primary = transport.runTask(node, units, taskCount);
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
                } else if (!result.isDone() && !(isDivided && primary.isCancelled())) {
                  handleFailure(LogLakeException.from(failure));
                }
              });
    }

    /**
     * Sends units to those of their hedge nodes for which {@code isReady} holds. If all units have
     * one, the first answer counts. Otherwise a queued task is canceled, and the other units return
     * to their position in the node's queue as a smaller task, because they keep their deadline.
     */
    void tryHedge(Predicate<NodeInfo> isReady) {
      if (result.isDone()) {
        return;
      }
      if (hasBackup.get()) {
        backups.forEach(backup -> backup.tryHedgeBackup(isReady));
        return;
      }
      router.getMonitor().pingSilentPeer(node);
      History next = history.addAttempt(node, true);
      boolean isDivisible = transport.isQueued(node);
      Map<U, NodeInfo> targetByUnit = new IdentityHashMap<>();
      for (U unit : units) {
        NodeInfo target = transport.selectHedgeNode(unit, node, next.previousNodeIds);
        if (target != null && isReady.test(target)) {
          targetByUnit.put(unit, target);
        } else if (!isDivisible) {
          return;
        }
      }
      if (targetByUnit.size() < MIN_MOVED_SHARE * units.size() || !hedgeBudget.tryAcquire()) {
        return;
      }
      if (targetByUnit.size() == units.size()) {
        startBackup(next, targetByUnit::get);
        return;
      }
      isDivided = true;
      if (primary.cancel(false)) {
        var _ = backupFailure.thenAccept(result::completeExceptionally);
        startBackup(history.addAttempt(node, false), unit -> targetByUnit.getOrDefault(unit, node));
      }
    }

    /** A backup has started late, so it is hedged in turn only if its node is unhealthy too. */
    private void tryHedgeBackup(Predicate<NodeInfo> isReady) {
      if (!router.getMonitor().isHealthy(node.nodeId())) {
        tryHedge(isReady);
      } else if (!result.isDone()) {
        router.getMonitor().pingSilentPeer(node);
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
        History next = history.addAttempt(node, true);
        startBackup(next, unit -> transport.selectNode(unit, next.excludedNodeIds));
      } else {
        result.completeExceptionally(cause);
      }
    }

    private void startBackup(History next, Function<U, @Nullable NodeInfo> selectNode) {
      if (result.isDone() || hasBackup.getAndSet(true)) {
        return;
      }
      try {
        backups = assignUnits(units, next, selectNode);
        CompletableFuture<List<TaskResult>> backup = collectResults(backups);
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
