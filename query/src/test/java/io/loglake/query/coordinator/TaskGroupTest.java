package io.loglake.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.vector.Batch;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.query.routing.WorkerMonitor;
import io.loglake.query.routing.WorkerRouter;
import io.loglake.query.worker.QueryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskGroupTest {
  private static final List<NodeInfo> NODES =
      Stream.of("a", "b", "c")
          .map(id -> new NodeInfo(id, Set.of(Role.QUERY), "", id, 1, NodeInfo.State.UP, Map.of()))
          .toList();
  private static final List<Integer> UNITS = List.of(0, 1, 2, 3, 4, 5);
  private static final LogLakeException UNREACHABLE =
      new LogLakeException(ErrorCode.UNAVAILABLE, "unreachable");

  private boolean isQueued;
  private IntPredicate canMove = _ -> true;
  private final WorkerMonitor monitor =
      new WorkerMonitor((_, _, _, _) -> new CompletableFuture<>(), () -> 0);

  @Test
  void runsTheUnitsOfAFailedNodeElsewhere() {
    assertThat(
            runUnits(
                (node, result) ->
                    node.equals("c")
                        ? CompletableFuture.completedFuture(result)
                        : CompletableFuture.failedFuture(UNREACHABLE)))
        .isEqualTo(UNITS);
  }

  @Test
  void countsAHedgedTaskOnceAndCancelsTheOtherAttempt() {
    CompletableFuture<TaskResult> stalledTask = new CompletableFuture<>();

    assertThat(
            runUnits(
                (node, result) ->
                    node.equals("a") ? stalledTask : CompletableFuture.completedFuture(result)))
        .isEqualTo(UNITS);
    assertThat(stalledTask).isCancelled();
  }

  @Test
  @Timeout(120)
  void hedgesTheOnlyTaskOfAStage() {
    assertThat(
            runUnits(
                List.of(0),
                (node, result) ->
                    node.equals("a")
                        ? new CompletableFuture<>()
                        : CompletableFuture.completedFuture(result)))
        .containsExactly(0);
  }

  @Test
  void hedgesABackupWhoseNodeIsUnhealthy() {
    monitor.recordFailure("b");
    List<CompletableFuture<TaskResult>> stalledTasks = new ArrayList<>();

    List<Integer> units =
        runUnits(
            (node, result) -> {
              if (node.equals("c") || result.rows().getFirst().rowCount() != 0) {
                return CompletableFuture.completedFuture(result);
              }
              stalledTasks.add(new CompletableFuture<>());
              return stalledTasks.getLast();
            });

    assertThat(units).isEqualTo(UNITS);
    assertThat(stalledTasks).hasSize(2).allMatch(CompletableFuture::isCancelled);
  }

  @Test
  @Timeout(120)
  void dividesAQueuedTaskAndIgnoresItsLaterAnswer() {
    isQueued = true;
    canMove = unit -> unit == 3;
    CompletableFuture<TaskResult> queuedTask = new CompletableFuture<>();
    List<String> tasks = new ArrayList<>();

    List<Integer> units =
        runUnits(
            (node, result) -> {
              tasks.add(node + result.rows().stream().map(Batch::rowCount).toList());
              if (tasks.getLast().equals("a[0, 3]")) {
                return queuedTask;
              }
              if (tasks.size() > NODES.size()) {
                queuedTask.complete(result);
              }
              return CompletableFuture.completedFuture(result);
            });

    assertThat(units).isEqualTo(UNITS);
    assertThat(queuedTask).isCancelled();
    assertThat(tasks).containsExactlyInAnyOrder("a[0, 3]", "b[1, 4]", "c[2, 5]", "a[0]", "c[3]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(120)
  void countsEachUnitOnceWhileNodesPauseFailAndAnswerDuringHedges(boolean dividesTasks) {
    isQueued = dividesTasks;
    canMove = _ -> !dividesTasks || ThreadLocalRandom.current().nextBoolean();
    List<Integer> allUnits = IntStream.range(0, 12).boxed().toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<List<Integer>>> stages =
          Stream.generate(
                  () ->
                      CompletableFuture.supplyAsync(
                          () -> runUnits(allUnits, TaskGroupTest::respondAtRandom), threads))
              .limit(2000)
              .toList();

      assertThat(stages).allSatisfy(stage -> assertThat(stage.join()).isEqualTo(allUnits));
    }
  }

  /** Answers near the times of the checks for late tasks. Only the node c never fails. */
  private static CompletableFuture<TaskResult> respondAtRandom(String node, TaskResult result) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    boolean fails = !node.equals("c") && random.nextInt(4) == 0;
    return CompletableFuture.supplyAsync(
        () -> {
          if (fails) {
            throw UNREACHABLE;
          }
          return result;
        },
        CompletableFuture.delayedExecutor(30L * random.nextInt(6), TimeUnit.MILLISECONDS));
  }

  @Test
  void failsWhenEveryNodeFails() {
    assertThatThrownBy(() -> runUnits((_, _) -> CompletableFuture.failedFuture(UNREACHABLE)))
        .hasMessage("unreachable");
  }

  @Test
  void doesNotRetryAnErrorOfTheQuery() {
    CompletableFuture<TaskResult> otherTask = new CompletableFuture<>();

    assertThatThrownBy(
            () ->
                runUnits(
                    (node, _) ->
                        node.equals("a")
                            ? CompletableFuture.failedFuture(
                                new LogLakeException(
                                    ErrorCode.DIVISION_BY_ZERO, "division by zero"))
                            : otherTask))
        .hasMessage("division by zero");
    assertThat(otherTask).isCancelled();
  }

  /**
   * Returns the sorted units of all results. Each unit is reported as the row count of one batch.
   */
  private List<Integer> runUnits(
      BiFunction<String, TaskResult, CompletableFuture<TaskResult>> respond) {
    return runUnits(UNITS, respond);
  }

  private List<Integer> runUnits(
      List<Integer> allUnits,
      BiFunction<String, TaskResult, CompletableFuture<TaskResult>> respond) {
    TaskGroup.Transport<Integer> transport =
        new TaskGroup.Transport<>() {
          @Override
          public NodeInfo selectNode(Integer unit, Set<String> excludedNodeIds) {
            List<NodeInfo> candidates =
                NODES.stream().filter(node -> !excludedNodeIds.contains(node.nodeId())).toList();
            return candidates.isEmpty() ? null : candidates.get(unit % candidates.size());
          }

          @Override
          public NodeInfo selectHedgeNode(
              Integer unit, NodeInfo lateNode, Set<String> excludedNodeIds) {
            return canMove.test(unit) ? selectNode(unit, excludedNodeIds) : null;
          }

          @Override
          public boolean isQueued(NodeInfo node) {
            return isQueued;
          }

          @Override
          public CompletableFuture<TaskResult> runTask(
              NodeInfo node, List<Integer> units, int taskCount) {
            return respond.apply(
                node.nodeId(),
                TaskResult.of(units.stream().map(unit -> new Batch(List.of(), unit)).toList()));
          }
        };
    return new TaskGroup<>(
            transport,
            new QueryAccount(new MemoryPool(1, 1)),
            new HedgeBudget(),
            new WorkerRouter(NODES.getFirst(), () -> NODES, monitor))
        .runUnits(allUnits, new CompletableFuture<>()).stream()
            .flatMap(result -> result.rows().stream())
            .map(Batch::rowCount)
            .sorted()
            .toList();
  }
}
