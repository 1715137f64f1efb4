package io.loglake.compaction;

import com.google.common.collect.Lists;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns merge tasks to the least loaded writer nodes, urgent jobs first, and retries them
 * elsewhere.
 */
final class TaskDispatcher {
  private static final Duration TASK_TIMEOUT = Duration.ofMinutes(15);
  private static final Duration FAILED_NODE_DELAY = Duration.ofSeconds(3);
  private static final int MAX_ATTEMPT_COUNT = 4;
  private final Membership membership;
  private final RpcClient client;
  private final PriorityQueue<Entry> queue =
      new PriorityQueue<>(
          Comparator.comparing((Entry entry) -> !entry.isUrgent)
              .thenComparingLong(Entry::sequence));
  private final Map<String, Integer> runningCounts = new HashMap<>();
  private final Map<String, Long> failureNanosByNode = new HashMap<>();
  private long nextSequence;

  private record Entry(
      RpcMethod method,
      Object task,
      boolean isUrgent,
      long sequence,
      List<String> failedNodeIds,
      CompletableFuture<byte[]> response) {}

  private record Assignment(Entry entry, NodeInfo node) {}

  TaskDispatcher(Membership membership, RpcClient client) {
    this.membership = membership;
    this.client = client;
  }

  /** Queues {@code task} and returns its encoded result. Canceling the future cancels the task. */
  CompletableFuture<byte[]> submitTask(MergeTask task, boolean isUrgent) {
    return submitRequest(MergeWorker.MERGE, task, isUrgent);
  }

  /** Runs the parts of {@code task} on the writers, and returns their combined result. */
  KeyTask.Result runKeyTask(KeyTask task) {
    List<CompletableFuture<byte[]>> responses =
        task.splitByBuckets(countSlots()).stream()
            .map(part -> submitRequest(MergeWorker.RESOLVE_KEYS, part, true))
            .toList();
    try {
      List<KeyTask.Result> results =
          responses.stream()
              .map(response -> Json.decode(Futures.await(response), KeyTask.Result.class))
              .toList();
      return new KeyTask.Result(
          RowPositions.uniteParts(Lists.transform(results, KeyTask.Result::discardedRows)),
          RowPositions.uniteParts(Lists.transform(results, KeyTask.Result::deletedRows)));
    } finally {
      responses.forEach(response -> response.cancel(true));
    }
  }

  private CompletableFuture<byte[]> submitRequest(RpcMethod method, Object task, boolean isUrgent) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    synchronized (this) {
      queue.add(new Entry(method, task, isUrgent, nextSequence++, List.of(), response));
    }
    dispatchTasks();
    return response;
  }

  /** Returns the number of tasks that the writer nodes run at once. */
  int countSlots() {
    return listWriters(membership).stream().mapToInt(NodeInfo::coreCount).sum();
  }

  /**
   * Starts queued tasks on free slots. The planner also calls this periodically, as nodes come and
   * go.
   */
  void dispatchTasks() {
    for (Assignment assignment : assignTasks()) {
      Entry entry = assignment.entry;
      CompletableFuture<byte[]> call =
          client.call(
              assignment.node.rpcAddress(), entry.method, Json.encode(entry.task), TASK_TIMEOUT);
      var _ = entry.response.whenComplete((_, _) -> call.cancel(true));
      var _ =
          call.whenCompleteAsync((response, failure) -> finishTask(assignment, response, failure));
    }
  }

  private synchronized List<Assignment> assignTasks() {
    List<Assignment> assignments = new ArrayList<>();
    long nowNanos = System.nanoTime();
    failureNanosByNode
        .values()
        .removeIf(failureNanos -> nowNanos - failureNanos > FAILED_NODE_DELAY.toNanos());
    queue.removeIf(entry -> entry.response.isDone());
    List<NodeInfo> writers =
        queue.isEmpty()
            ? List.of()
            : listWriters(membership).stream()
                .filter(node -> !failureNanosByNode.containsKey(node.nodeId()))
                .toList();
    List<NodeInfo> rotatedWriters = new ArrayList<>(writers);
    // Equally loaded nodes take turns, so that no writer does more than its share.
    Collections.rotate(
        rotatedWriters,
        writers.isEmpty() ? 0 : ThreadLocalRandom.current().nextInt(writers.size()));
    while (!queue.isEmpty()) {
      // Other tasks leave half of each node's cores to ingest and to urgent tasks.
      double maxLoad = queue.element().isUrgent ? 1 : 0.5;
      // A writer that is cut off from the store is always idle, and must not get every attempt.
      List<String> failedIds = queue.element().failedNodeIds;
      boolean hasFailedEverywhere =
          !failedIds.isEmpty()
              && listWriters(membership).stream()
                  .allMatch(writer -> failedIds.contains(writer.nodeId()));
      Optional<NodeInfo> node =
          rotatedWriters.stream()
              .filter(writer -> hasFailedEverywhere || !failedIds.contains(writer.nodeId()))
              .min(Comparator.comparingDouble(this::getLoad))
              .filter(writer -> getLoad(writer) < maxLoad);
      if (node.isEmpty()) {
        break;
      }
      runningCounts.merge(node.get().nodeId(), 1, Integer::sum);
      assignments.add(new Assignment(queue.remove(), node.get()));
    }
    return assignments;
  }

  private double getLoad(NodeInfo node) {
    return (double) runningCounts.getOrDefault(node.nodeId(), 0) / Math.max(1, node.coreCount());
  }

  private void finishTask(
      Assignment assignment, byte @Nullable [] response, @Nullable Throwable failure) {
    Entry entry = assignment.entry;
    boolean isRetried =
        failure != null
            && !entry.response.isDone()
            && entry.failedNodeIds.size() + 1 < MAX_ATTEMPT_COUNT
            && LogLakeException.from(failure).getErrorCode() != ErrorCode.DATA_CORRUPTED;
    synchronized (this) {
      runningCounts.merge(assignment.node.nodeId(), -1, Integer::sum);
      if (isRetried) {
        failureNanosByNode.put(assignment.node.nodeId(), System.nanoTime());
        queue.add(
            new Entry(
                entry.method,
                entry.task,
                entry.isUrgent,
                entry.sequence,
                Stream.concat(entry.failedNodeIds.stream(), Stream.of(assignment.node.nodeId()))
                    .toList(),
                entry.response));
      }
    }
    if (failure == null) {
      entry.response.complete(response);
    } else if (!isRetried) {
      entry.response.completeExceptionally(failure);
    }
    dispatchTasks();
  }

  static List<NodeInfo> listWriters(Membership membership) {
    return membership.getNodes().stream()
        .filter(node -> node.roles().contains(Role.WRITER) && node.state() == NodeInfo.State.UP)
        .toList();
  }
}
