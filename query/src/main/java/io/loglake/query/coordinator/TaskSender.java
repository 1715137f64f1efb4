package io.loglake.query.coordinator;

import com.google.common.collect.Sets;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.engine.QueryContext;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.worker.FrameCompression;
import io.loglake.query.worker.HeldOutputs;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.Protocol.TaskRequest;
import io.loglake.query.worker.Protocol.TaskResponse;
import io.loglake.query.worker.Protocol.TaskTime;
import io.loglake.query.worker.QueryAccount;
import io.loglake.query.worker.TaskOutput;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the tasks of one query attempt, accounts for their replies and releases their outputs.
 * Thread-safe.
 */
final class TaskSender {
  static final TaskTime NO_TASK = new TaskTime("none", 0);

  /** What a combiner receives in the replies of its workers, before compression. */
  static final int INLINE_BYTES_PER_GROUP = 8 << 20;

  /** What a coordinator receives in the replies of all combiners. */
  private static final int INLINE_BYTES_PER_TREE = 16 << 20;

  private static final int INLINE_BYTES_PER_STAGE = 2 << 20;
  private static final int MIN_INLINE_BYTES = 48 << 10;

  private final Coordinator.Services services;
  private final QueryAccount account;
  private final AtomicReference<TaskTime> slowestTask = new AtomicReference<>(NO_TASK);

  /** For each node that must release outputs, the other nodes that it passes the request on to. */
  private final Map<String, Set<String>> holdersByAddress = new ConcurrentHashMap<>();

  private volatile @Nullable String releasedQueryId;

  /**
   * What the tasks of a stage have in common.
   *
   * @param request the request at {@code createdNanos}, without shards
   * @param frames the fragment and the rows of the request's inputs
   */
  record Template(TaskRequest request, List<byte[]> frames, long createdNanos) {
    TaskRequest createRequest(List<Shard> shards, int inlineBytes) {
      return request.assignShards(
          shards,
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - createdNanos),
          Math.max(MIN_INLINE_BYTES, inlineBytes));
    }
  }

  TaskSender(Coordinator.Services services, QueryAccount account) {
    this.services = services;
    this.account = account;
  }

  TaskTime getSlowestTask() {
    return Objects.requireNonNull(slowestTask.get());
  }

  Protocol.GroupReport createReport() {
    return new Protocol.GroupReport(getSlowestTask(), Set.copyOf(holdersByAddress.keySet()));
  }

  /**
   * Runs a stage once for each of {@code entries}, in a large cluster through combiners. Blocks.
   */
  List<TaskResult> runOnShards(Template template, List<ShardLayout.Entry> entries) {
    List<CombinerRouter.Group> groups = services.combiners().groupEntries(entries);
    if (groups.isEmpty()) {
      return runOnWorkers(template, entries, Set.of(), INLINE_BYTES_PER_STAGE);
    }
    return runUnits(
        groups,
        new TaskGroup.Transport<>() {
          @Override
          public @Nullable NodeInfo selectNode(
              CombinerRouter.Group group, Set<String> excludedNodeIds) {
            return services.combiners().selectCombiner(group, excludedNodeIds);
          }

          @Override
          public boolean canShareTask() {
            return false;
          }

          @Override
          public CompletableFuture<TaskResult> runTask(
              NodeInfo node, List<CombinerRouter.Group> units, int taskCount) {
            return sendGroupTask(
                node, template, units.getFirst(), INLINE_BYTES_PER_TREE / groups.size());
          }
        });
  }

  /** Sends each worker one task for its share of {@code entries}. Blocks. */
  List<TaskResult> runOnWorkers(
      Template template,
      List<ShardLayout.Entry> entries,
      Set<String> avoidedNodeIds,
      int inlineBytes) {
    return runUnits(
        entries,
        new TaskGroup.Transport<>() {
          @Override
          public @Nullable NodeInfo selectNode(
              ShardLayout.Entry entry, Set<String> excludedNodeIds) {
            Set<String> nodeIds = Sets.union(excludedNodeIds, avoidedNodeIds);
            return template.request.isLookup()
                ? services.router().selectNode(entry, nodeIds)
                : services.router().selectNodeByLoad(template.request.tableId(), entry, nodeIds);
          }

          @Override
          public CompletableFuture<TaskResult> runTask(
              NodeInfo node, List<ShardLayout.Entry> units, int taskCount) {
            return sendTask(
                node,
                template,
                units.stream().map(ShardLayout.Entry::shard).toList(),
                inlineBytes / taskCount);
          }
        });
  }

  /** Runs one task for each of {@code partitions}, on {@code workers} in turn. Blocks. */
  List<TaskResult> runOnPartitions(
      List<Template> partitions, List<NodeInfo> workers, int stageTaskCount) {
    int firstWorkerIndex = ThreadLocalRandom.current().nextInt(workers.size());
    return runUnits(
        IntStream.range(0, partitions.size()).boxed().toList(),
        new TaskGroup.Transport<>() {
          @Override
          public @Nullable NodeInfo selectNode(Integer partition, Set<String> excludedNodeIds) {
            List<NodeInfo> candidates =
                excludedNodeIds.isEmpty()
                    ? workers
                    : services.router().findCandidates(excludedNodeIds);
            return candidates.isEmpty()
                ? null
                : candidates.get((firstWorkerIndex + partition) % candidates.size());
          }

          @Override
          public boolean canShareTask() {
            return false;
          }

          @Override
          public CompletableFuture<TaskResult> runTask(
              NodeInfo node, List<Integer> units, int taskCount) {
            return sendTask(
                node,
                partitions.get(units.getFirst()),
                List.of(),
                INLINE_BYTES_PER_STAGE / stageTaskCount);
          }
        });
  }

  /** Tells all nodes that may hold outputs of {@code queryId}, now or later, to drop them. */
  void releaseOutputs(String queryId) {
    releasedQueryId = queryId;
    holdersByAddress.forEach((address, holders) -> sendRelease(address, queryId, holders));
  }

  private void sendRelease(String address, String queryId, Collection<String> holders) {
    var _ =
        HeldOutputs.sendRelease(
                services.rpc(), address, new Protocol.ReleaseRequest(queryId, Set.copyOf(holders)))
            .thenAccept(cpuNanos -> account.addCount(QueryContext.Counter.CPU_NANOS, cpuNanos));
  }

  private <U> List<TaskResult> runUnits(List<U> units, TaskGroup.Transport<U> transport) {
    return new TaskGroup<>(
            transport, account, services.hedgePermits(), services.router()::isStalled)
        .runUnits(units);
  }

  private CompletableFuture<TaskResult> sendTask(
      NodeInfo worker, Template template, List<Shard> shards, int inlineBytes) {
    long startNanos = System.nanoTime();
    TaskRequest request = template.createRequest(shards, inlineBytes);
    return receiveResult(
        worker,
        List.of(),
        request,
        startNanos,
        services
            .router()
            .sendTask(
                worker,
                Protocol.encodeMessage(request, template.frames),
                Duration.ofMillis(request.timeoutMillis())));
  }

  private CompletableFuture<TaskResult> sendGroupTask(
      NodeInfo combiner, Template template, CombinerRouter.Group group, int inlineBytes) {
    long startNanos = System.nanoTime();
    TaskRequest request = template.createRequest(List.of(), inlineBytes);
    Set<String> suspectedNodeIds =
        group.members().stream()
            .map(NodeInfo::nodeId)
            .filter(services.router()::isSuspected)
            .collect(Collectors.toSet());
    byte[] header =
        FrameCompression.compress(
            Json.encode(new Protocol.GroupTaskRequest(request, group.entries(), suspectedNodeIds)));
    return receiveResult(
        combiner,
        group.members(),
        request,
        startNanos,
        services
            .rpc()
            .call(
                combiner.rpcAddress(),
                Protocol.RUN_GROUP_TASK,
                Protocol.joinFrames(header, template.frames),
                Duration.ofMillis(request.timeoutMillis())));
  }

  /** {@code members} are the workers that {@code node} passes the task on to. */
  private CompletableFuture<TaskResult> receiveResult(
      NodeInfo node,
      List<NodeInfo> members,
      TaskRequest request,
      long startNanos,
      CompletableFuture<byte[]> call) {
    CompletableFuture<TaskResult> result =
        call.handle(
            (reply, failure) -> {
              if (failure == null) {
                return readReply(
                    node,
                    request.tableId(),
                    ByteBuffer.wrap(reply),
                    System.nanoTime() - startNanos);
              }
              LogLakeException cause = LogLakeException.from(failure);
              if (cause.getErrorCode() == ErrorCode.UNAVAILABLE) {
                services.router().recordFailure(node);
              }
              throw cause;
            });
    var _ =
        result.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                // The task may have left outputs that no reply has named.
                addHolders(node.rpcAddress(), members.stream().map(NodeInfo::rpcAddress).toList());
                call.cancel(false);
              }
            });
    return result;
  }

  private TaskResult readReply(NodeInfo node, long tableId, ByteBuffer reply, long durationNanos) {
    account.addCount(QueryContext.Counter.EXCHANGE_BYTES, reply.remaining());
    TaskResponse response = Protocol.readJson(reply, TaskResponse.class);
    services.router().recordLoad(node, tableId, response.load());
    Protocol.GroupReport group =
        Objects.requireNonNullElse(
            response.group(),
            new Protocol.GroupReport(new TaskTime(node.nodeId(), durationNanos), Set.of()));
    slowestTask.accumulateAndGet(
        group.slowestTask(),
        BinaryOperator.maxBy(Comparator.comparingLong(TaskTime::durationNanos)));
    for (QueryContext.Counter counter : QueryContext.Counter.values()) {
      account.addCount(counter, response.counts().get(counter.ordinal()));
    }
    Protocol.Failure failure = response.failure();
    if (failure != null) {
      throw new LogLakeException(failure.errorCode(), failure.message());
    }
    if (!response.outputs().isEmpty() || !group.holderAddresses().isEmpty()) {
      addHolders(node.rpcAddress(), group.holderAddresses());
    }
    List<Batch> rows = Protocol.readRows(reply);
    account.reserveMemory(Protocol.computeSizeBytes(rows));
    return new TaskResult(
        rows, response.outputs(), node.rpcAddress(), TaskOutput.readBounds(reply));
  }

  private void addHolders(String address, Collection<String> holders) {
    holdersByAddress.computeIfAbsent(address, _ -> ConcurrentHashMap.newKeySet()).addAll(holders);
    String queryId = releasedQueryId;
    if (queryId != null) {
      sendRelease(address, queryId, holders);
    }
  }
}
