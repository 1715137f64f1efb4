package io.loglake.query.coordinator;

import static io.loglake.core.ShortLists.mapList;
import static io.loglake.core.ShortLists.sumLongs;

import com.google.common.collect.Sets;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.Shard;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.routing.CombinerRouter;
import io.loglake.query.trace.TraceRecorder;
import io.loglake.query.worker.CostClass;
import io.loglake.query.worker.DictionaryImports;
import io.loglake.query.worker.Protocol.TaskRequest;
import io.loglake.query.worker.QueryAccount;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Divides the stages of one query attempt into tasks, and selects their nodes. Thread-safe. */
final class TaskSender {
  /** What a combiner receives in the replies of its workers, before compression. */
  static final int INLINE_BYTES_PER_GROUP = 8 << 20;

  /** What a coordinator receives in the replies of all combiners. */
  private static final int INLINE_BYTES_PER_TREE = 16 << 20;

  private static final int INLINE_BYTES_PER_STAGE = 2 << 20;
  private static final int MIN_INLINE_BYTES = 48 << 10;

  /** Rows grow up to 16 times when decoded, so those of a stage take a quarter of the limit. */
  private static final int LIMIT_BYTES_PER_INLINE_BYTE = 64;

  private final Coordinator.Services services;
  private final QueryAccount account;
  private final TaskCalls calls;

  /**
   * What the tasks of a stage have in common.
   *
   * @param request the request at {@code createdNanos}, without shards
   * @param frames the fragment and the rows of the request's inputs
   */
  record Template(TaskRequest request, List<byte[]> frames, long createdNanos) {
    long computeSizeBytes() {
      return sumLongs(frames, frame -> frame.length);
    }

    TaskRequest createRequest(
        List<Shard> shards,
        int inlineBytes,
        Duration replyDelay,
        DictionaryImports.Call dictionaries) {
      return request.assignShards(
          shards,
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - createdNanos),
          Math.max(MIN_INLINE_BYTES, inlineBytes),
          replyDelay,
          dictionaries.listKnownIds());
    }
  }

  TaskSender(Coordinator.Services services, QueryAccount account, TraceRecorder trace) {
    this.services = services;
    this.account = account;
    calls = new TaskCalls(services, account, trace);
  }

  TaskCalls getCalls() {
    return calls;
  }

  /**
   * Runs a stage once for each of {@code entries}, in a large cluster through combiners. Blocks.
   */
  List<TaskResult> runOnShards(
      Template template, ShardLayout layout, List<ShardLayout.Entry> entries) {
    return runOnShards(template, layout, entries, new CompletableFuture<>());
  }

  private List<TaskResult> runOnShards(
      Template template,
      ShardLayout layout,
      List<ShardLayout.Entry> entries,
      CompletableFuture<LogLakeException> abortion) {
    List<CombinerRouter.Group> groups = services.combiners().groupEntries(layout, entries);
    if (groups.isEmpty()) {
      return runOnWorkers(template, entries, Set.of(), INLINE_BYTES_PER_STAGE, abortion);
    }
    return runUnits(
        groups,
        abortion,
        new TaskGroup.Transport<>() {
          @Override
          public @Nullable NodeInfo selectNode(
              CombinerRouter.Group group, Set<String> excludedNodeIds) {
            return services.combiners().selectCombiner(group, excludedNodeIds);
          }

          @Override
          public @Nullable NodeInfo selectHedgeNode(
              CombinerRouter.Group group, NodeInfo lateNode, Set<String> excludedNodeIds) {
            // A healthy combiner hedges the tasks of its group itself.
            return services.router().getMonitor().isHealthy(lateNode.nodeId())
                ? null
                : selectNode(group, excludedNodeIds);
          }

          @Override
          public boolean isLookup() {
            return template.request.isLookup();
          }

          @Override
          public boolean canShareTask() {
            return false;
          }

          @Override
          public CompletableFuture<TaskResult> runTask(
              NodeInfo node, List<CombinerRouter.Group> units, int taskCount) {
            return calls.sendGroupTask(
                node,
                template,
                units.getFirst(),
                services.router().getMonitor().listSuspectedNodeIds(),
                false,
                capInlineBudget(INLINE_BYTES_PER_TREE) / groups.size());
          }
        });
  }

  /**
   * Like {@link #runOnShards}, but cancels the tasks and returns null after {@code timeout}, or if
   * a node is overloaded.
   */
  @Nullable List<TaskResult> tryRunOnShards(
      Template template, ShardLayout layout, List<ShardLayout.Entry> entries, Duration timeout) {
    LogLakeException expiry =
        new LogLakeException(ErrorCode.OVERLOADED, "Stage has expired: timeout=" + timeout);
    try {
      return runOnShards(
          template,
          layout,
          entries,
          new CompletableFuture<LogLakeException>()
              .completeOnTimeout(expiry, timeout.toMillis(), TimeUnit.MILLISECONDS));
    } catch (LogLakeException failure) {
      if (failure.getErrorCode() != ErrorCode.OVERLOADED) {
        throw failure;
      }
      return null;
    }
  }

  /**
   * Sends each worker one task for its share of {@code entries}. Blocks, at most until {@code
   * abortion} completes with the error to throw.
   */
  List<TaskResult> runOnWorkers(
      Template template,
      List<ShardLayout.Entry> entries,
      Set<String> avoidedNodeIds,
      int inlineBytes,
      CompletableFuture<LogLakeException> abortion) {
    boolean isCostly = template.request.costClass() != CostClass.ORDINARY;
    // A standby lacks the old rows, and the columns that only costly scans read.
    boolean prefersOwners = template.request.isLookup() || isCostly;
    return runUnits(
        entries,
        abortion,
        new TaskGroup.Transport<>() {
          @Override
          public @Nullable NodeInfo selectNode(
              ShardLayout.Entry entry, Set<String> excludedNodeIds) {
            Set<String> nodeIds = Sets.union(excludedNodeIds, avoidedNodeIds);
            return prefersOwners
                ? services.router().selectLookupNode(template.request.tableId(), entry, nodeIds)
                : services.router().selectScanNode(template.request.tableId(), entry, nodeIds);
          }

          @Override
          public Function<ShardLayout.Entry, @Nullable NodeInfo> createFirstSelector() {
            return prefersOwners
                ? TaskGroup.Transport.super.createFirstSelector()
                : services.router().createScanSelector(template.request.tableId(), avoidedNodeIds);
          }

          @Override
          public @Nullable NodeInfo selectHedgeNode(
              ShardLayout.Entry entry, NodeInfo lateNode, Set<String> excludedNodeIds) {
            if (isCostly && services.router().getMonitor().isHealthy(lateNode.nodeId())) {
              return null;
            }
            return services
                .router()
                .selectHedgeNode(
                    template.request.tableId(),
                    entry,
                    lateNode,
                    isLookup(),
                    Sets.union(excludedNodeIds, avoidedNodeIds));
          }

          @Override
          public boolean isLookup() {
            return template.request.isLookup();
          }

          @Override
          public boolean isQueued(NodeInfo node) {
            return !isLookup()
                && template.request.costClass() == CostClass.ORDINARY
                && services.router().hasLongQueue(node);
          }

          @Override
          public CompletableFuture<TaskResult> runTask(
              NodeInfo node, List<ShardLayout.Entry> units, int taskCount) {
            return calls.sendCoalescedTask(
                node,
                template,
                mapList(units, ShardLayout.Entry::shard),
                capInlineBudget(inlineBytes) / taskCount);
          }
        });
  }

  /** Runs one task for each of {@code partitions}, on {@code workers} in turn. Blocks. */
  List<TaskResult> runOnPartitions(
      List<Template> partitions, List<NodeInfo> workers, int stageTaskCount) {
    int firstWorkerIndex = ThreadLocalRandom.current().nextInt(workers.size());
    return runUnits(
        IntStream.range(0, partitions.size()).boxed().toList(),
        new CompletableFuture<>(),
        new TaskGroup.Transport<>() {
          @Override
          public @Nullable NodeInfo selectNode(Integer partition, Set<String> excludedNodeIds) {
            List<NodeInfo> candidates =
                excludedNodeIds.isEmpty()
                    ? workers
                    : services
                        .router()
                        .preferHealthy(services.router().findWorkers(excludedNodeIds));
            return candidates.isEmpty()
                ? null
                : candidates.get((firstWorkerIndex + partition) % candidates.size());
          }

          @Override
          public @Nullable NodeInfo selectHedgeNode(
              Integer partition, NodeInfo lateNode, Set<String> excludedNodeIds) {
            return services.router().getMonitor().isHealthy(lateNode.nodeId())
                ? null
                : selectNode(partition, excludedNodeIds);
          }

          @Override
          public boolean canShareTask() {
            return false;
          }

          @Override
          public CompletableFuture<TaskResult> runTask(
              NodeInfo node, List<Integer> units, int taskCount) {
            return calls.sendTask(
                node,
                partitions.get(units.getFirst()),
                List.of(),
                capInlineBudget(INLINE_BYTES_PER_STAGE) / stageTaskCount,
                Duration.ZERO);
          }
        });
  }

  private <U> List<TaskResult> runUnits(
      List<U> units,
      CompletableFuture<LogLakeException> abortion,
      TaskGroup.Transport<U> transport) {
    return new TaskGroup<>(
            transport,
            account,
            transport.isLookup() ? services.lookupHedges() : services.scanHedges(),
            services.router())
        .runUnits(units, abortion);
  }

  /** Lowers {@code budgetBytes} under a small memory limit, because rows grow when decoded. */
  private int capInlineBudget(int budgetBytes) {
    long maxBytes = account.getMemoryOwner().getLimitBytes() / LIMIT_BYTES_PER_INLINE_BYTE;
    return (int) Math.min(budgetBytes, maxBytes);
  }
}
