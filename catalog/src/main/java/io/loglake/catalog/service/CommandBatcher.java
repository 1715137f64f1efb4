package io.loglake.catalog.service;

import io.loglake.catalog.raft.RaftOptions;
import io.loglake.catalog.state.CatalogStateMachine.Request;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.CommandResult;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Combines waiting requests into log entries, with one entry in flight. Thread-safe. */
final class CommandBatcher {
  private static final int MAX_QUEUED_COUNT = 20_000;
  private static final int MAX_BATCH_BYTES = 2 << 20;

  /**
   * Every entry reaches every node, and every query node builds segments for each snapshot. So the
   * commit interval counts once for this many nodes. See journal/design/catalog-relays.md.
   */
  private static final int NODES_PER_COMMIT_INTERVAL = 256;

  private static final int MAX_COMMIT_INTERVAL_FACTOR = 4;

  /** The shortest time between two entries in a cluster with a lengthened commit interval. */
  private static final Duration LARGE_CLUSTER_ENTRY_INTERVAL = Duration.ofMillis(200);

  private final Duration commitInterval;
  private final IntSupplier nodeCount;
  private final Duration replicationTimeout;
  private final Function<List<Request>, CompletableFuture<List<CommandResult>>> replicator;

  /** For each entry that the log may still commit, whether each of its statements has expired. */
  private final Queue<List<BooleanSupplier>> unresolvedEntries = new ConcurrentLinkedQueue<>();

  private final Deque<Pending> checkpoints = new ArrayDeque<>();
  private final Deque<Pending> otherCommands = new ArrayDeque<>();
  private long nextAppendNanos = System.nanoTime();
  private long nextEntryNanos = System.nanoTime();

  private record Pending(
      Request request,
      int sizeBytes,
      BooleanSupplier isExpired,
      CompletableFuture<CommandResult> result) {
    boolean isStatement() {
      return request.command() instanceof Command.CommitTransaction
          || request.command() instanceof Command.ResetPositions;
    }
  }

  /** The result of {@code replicator} completes once the entry is applied or the term has ended. */
  CommandBatcher(
      Duration commitInterval,
      IntSupplier nodeCount,
      Duration replicationTimeout,
      Function<List<Request>, CompletableFuture<List<CommandResult>>> replicator) {
    this.replicationTimeout = replicationTimeout;
    this.commitInterval = commitInterval;
    this.nodeCount = nodeCount;
    this.replicator = replicator;
  }

  /** The result fails if {@code isExpired} holds when the request is about to be appended. */
  synchronized CompletableFuture<CommandResult> enqueueRequest(
      Request request, int sizeBytes, BooleanSupplier isExpired) {
    if (sizeBytes > RaftOptions.MAX_ENTRY_BYTES - MAX_BATCH_BYTES) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED, "Catalog command is too large: sizeBytes=" + sizeBytes);
    }
    if (checkpoints.size() + otherCommands.size() >= MAX_QUEUED_COUNT) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The catalog's command queue is full: queuedCount=" + MAX_QUEUED_COUNT);
    }
    var pending = new Pending(request, sizeBytes, isExpired, new CompletableFuture<>());
    (request.command() instanceof Command.CommitCheckpoint ? checkpoints : otherCommands)
        .add(pending);
    notifyAll();
    return pending.result();
  }

  /** Waits for requests, replicates them and completes their results. One thread calls it. */
  void replicateNextBatch() {
    List<Pending> batch = new ArrayList<>();
    List<Pending> candidates = takeBatch();
    // Before the deadlines are checked, so that no read falls between the check and the append.
    List<BooleanSupplier> statementDeadlines =
        candidates.stream().filter(Pending::isStatement).map(Pending::isExpired).toList();
    if (!statementDeadlines.isEmpty()) {
      unresolvedEntries.add(statementDeadlines);
    }
    for (Pending pending : candidates) {
      if (pending.isExpired().getAsBoolean()) {
        pending
            .result()
            .completeExceptionally(
                new LogLakeException(
                    ErrorCode.UNAVAILABLE,
                    "The request reached the catalog's log after its deadline"));
      } else {
        batch.add(pending);
      }
    }
    try {
      List<CommandResult> results =
          Futures.await(
              startReplication(batch)
                  .whenComplete((_, _) -> unresolvedEntries.remove(statementDeadlines))
                  .copy()
                  .orTimeout(replicationTimeout.toMillis(), TimeUnit.MILLISECONDS));
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).result().complete(results.get(index));
      }
    } catch (RuntimeException exception) {
      var failure =
          new LogLakeException(
              ErrorCode.UNAVAILABLE, String.valueOf(exception.getMessage()), exception);
      batch.forEach(pending -> pending.result().completeExceptionally(failure));
    }
  }

  /**
   * Returns whether the log may still commit a statement whose deadline has passed. Its client may
   * have received an error, and must not be shown a state that the statement then changes.
   */
  boolean hasOverdueStatement() {
    return unresolvedEntries.stream().flatMap(List::stream).anyMatch(BooleanSupplier::getAsBoolean);
  }

  /** A new leader has applied or discarded every entry of an earlier term. */
  void startTerm() {
    unresolvedEntries.clear();
  }

  private CompletableFuture<List<CommandResult>> startReplication(List<Pending> batch) {
    return batch.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : CompletableFuture.completedFuture(batch.stream().map(Pending::request).toList())
            .thenCompose(replicator);
  }

  private synchronized List<Pending> takeBatch() {
    try {
      while (nextEntryNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, nextEntryNanos - System.nanoTime());
      }
      while (otherCommands.isEmpty() && !isAppendDue()) {
        TimeUnit.NANOSECONDS.timedWait(
            this, checkpoints.isEmpty() ? Long.MAX_VALUE : nextAppendNanos - System.nanoTime());
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    }
    List<Pending> batch = new ArrayList<>();
    int batchBytes = 0;
    if (isAppendDue()) {
      batchBytes = drainQueue(checkpoints, batch, 0);
      nextAppendNanos =
          System.nanoTime()
              + (checkpoints.isEmpty() ? commitInterval.toNanos() * getIntervalFactor() : 0);
    }
    drainQueue(otherCommands, batch, batchBytes);
    boolean isDelayed =
        getIntervalFactor() > 1 && otherCommands.isEmpty() && batchBytes < MAX_BATCH_BYTES;
    nextEntryNanos = System.nanoTime() + (isDelayed ? LARGE_CLUSTER_ENTRY_INTERVAL.toNanos() : 0);
    return batch;
  }

  private int getIntervalFactor() {
    return Math.clamp(
        Math.ceilDiv(nodeCount.getAsInt(), NODES_PER_COMMIT_INTERVAL),
        1,
        MAX_COMMIT_INTERVAL_FACTOR);
  }

  private boolean isAppendDue() {
    return !checkpoints.isEmpty() && System.nanoTime() - nextAppendNanos >= 0;
  }

  private static int drainQueue(Deque<Pending> queue, List<Pending> batch, int initialBytes) {
    int batchBytes = initialBytes;
    while (!queue.isEmpty() && batchBytes < MAX_BATCH_BYTES) {
      batchBytes += queue.getFirst().sizeBytes();
      batch.add(queue.removeFirst());
    }
    return batchBytes;
  }
}
