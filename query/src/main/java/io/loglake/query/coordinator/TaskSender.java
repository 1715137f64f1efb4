package io.loglake.query.coordinator;

import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.Shard;
import io.loglake.engine.QueryContext;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.Protocol.TaskInput;
import io.loglake.query.worker.Protocol.TaskResponse;
import io.loglake.query.worker.QueryAccount;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sends the tasks of one query attempt, accounts for their replies and releases their outputs.
 * Thread-safe.
 */
final class TaskSender {
  private static final int MIN_INLINE_BYTES = 48 << 10;
  private static final int INLINE_BYTES_PER_STAGE = 2 << 20;
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);

  private final QueryExecution query;
  private final Coordinator.Services services;
  private final QueryAccount account;
  private final String attemptId = Long.toHexString(ThreadLocalRandom.current().nextLong());
  private final Set<String> outputAddresses = ConcurrentHashMap.newKeySet();

  /**
   * What the tasks of a stage have in common. {@code frames} are the fragment and the rows of
   * {@code inputs}.
   */
  record Template(
      long tableId,
      List<TaskInput> inputs,
      List<byte[]> frames,
      boolean isLookup,
      boolean isStreamed) {}

  TaskSender(QueryExecution query, Coordinator.Services services, QueryAccount account) {
    this.query = query;
    this.services = services;
    this.account = account;
  }

  CompletableFuture<TaskResult> sendTask(
      NodeInfo node, Template template, List<Shard> shards, int taskCount) {
    long startNanos = System.nanoTime();
    Duration timeout = query.getRemainingTimeout();
    Protocol.TaskRequest request =
        new Protocol.TaskRequest(
            attemptId,
            services.router().getLocalNodeId(),
            query.getSnapshotId(),
            template.tableId,
            shards,
            template.inputs,
            query.getAgeMillis(),
            timeout.toMillis(),
            Math.max(MIN_INLINE_BYTES, INLINE_BYTES_PER_STAGE / taskCount),
            template.isLookup,
            template.isStreamed);
    CompletableFuture<byte[]> call =
        services.router().sendTask(node, Protocol.encodeMessage(request, template.frames), timeout);
    CompletableFuture<TaskResult> result =
        call.handle(
            (reply, failure) -> {
              if (failure != null) {
                outputAddresses.add(node.rpcAddress());
                LogLakeException cause = LogLakeException.from(failure);
                if (cause.getErrorCode() == ErrorCode.UNAVAILABLE) {
                  services.router().recordFailure(node);
                }
                throw cause;
              }

              query.recordTask(node, System.nanoTime() - startNanos);
              return readReply(node, template.tableId, ByteBuffer.wrap(reply));
            });
    var _ =
        result.whenComplete(
            (_, _) -> {
              if (!call.isDone()) {
                outputAddresses.add(node.rpcAddress());
                call.cancel(false);
              }
            });
    return result;
  }

  private TaskResult readReply(NodeInfo node, long tableId, ByteBuffer reply) {
    account.addCount(QueryContext.Counter.EXCHANGE_BYTES, reply.remaining());
    TaskResponse response = Protocol.readJson(reply, TaskResponse.class);
    services.router().recordLoad(node, tableId, response.load());
    for (QueryContext.Counter counter : QueryContext.Counter.values()) {
      account.addCount(counter, response.counts().get(counter.ordinal()));
    }
    Protocol.Failure failure = response.failure();
    if (failure != null) {
      throw new LogLakeException(failure.errorCode(), failure.message());
    }
    Protocol.OutputLocation location = response.output();
    if (location != null) {
      outputAddresses.add(location.address());
      return new TaskResult(List.of(), location);
    }
    TaskResult result = new TaskResult(Protocol.readRows(reply), null);
    account.reserveMemory(result.getSizeBytes());
    return result;
  }

  /**
   * Tells workers to drop their outputs. A worker that misses the message drops them after a
   * timeout.
   */
  void releaseOutputs() {
    outputAddresses.forEach(
        address -> {
          var _ =
              services
                  .rpc()
                  .call(address, Protocol.RELEASE_QUERY, Json.encode(attemptId), RELEASE_TIMEOUT);
        });
  }
}
