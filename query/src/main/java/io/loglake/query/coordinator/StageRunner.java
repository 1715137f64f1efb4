package io.loglake.query.coordinator;

import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.Buckets;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.BatchCodec;
import io.loglake.engine.Engine;
import io.loglake.engine.QueryContext;
import io.loglake.engine.plan.PlanNode;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.plan.Fragmenter;
import io.loglake.query.plan.Placement;
import io.loglake.query.plan.Stage;
import io.loglake.query.plan.StageEvaluator;
import io.loglake.query.plan.StageInput;
import io.loglake.query.worker.ConcatenatedStream;
import io.loglake.query.worker.OutputReader;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.Protocol.OutputLocation;
import io.loglake.query.worker.Protocol.TaskInput;
import io.loglake.query.worker.QueryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the stages of one attempt of a query, independent stages concurrently. */
final class StageRunner implements StageEvaluator, AutoCloseable {

  private static final long MAX_BROADCAST_BYTES = 64 << 20;
  private static final long MAX_BROADCAST_TOTAL_BYTES = 512 << 20;
  private static final long MIN_PARTITION_BYTES = 4 << 20;
  private static final long MAX_PARTITION_BYTES = 32 << 20;

  /** Every partition fetches from every producer, so partitions grow with the producer count. */
  private static final long PARTITION_BYTES_PER_PRODUCER = 96 << 10;

  private static final int MAX_PARALLEL_FETCH_COUNT = 4;

  private final QueryExecution query;
  private final Coordinator.Services services;
  private final QueryAccount account;
  private final TaskSender sender;
  private final Map<Stage, CompletableFuture<List<TaskResult>>> resultsByStage =
      new ConcurrentHashMap<>();

  StageRunner(QueryExecution query, Coordinator.Services services) {
    this.query = query;
    this.services = services;
    account = new QueryAccount(services.memory());
    sender = new TaskSender(query, services, account);
  }

  QueryAccount getAccount() {
    return account;
  }

  @Override
  public Optional<List<Batch>> readRows(Stage stage) {
    return Optional.of(awaitResults(List.of(stage)).getFirst().rows());
  }

  @Override
  public boolean canBroadcast(List<Stage> stages) {
    long sizeBytes = awaitResults(stages).stream().mapToLong(TaskResult::getSizeBytes).sum();
    return sizeBytes
        <= Math.min(
            MAX_BROADCAST_BYTES,
            MAX_BROADCAST_TOTAL_BYTES / services.router().findCandidates(Set.of()).size());
  }

  /** Opens the fragment of {@code stage} on the calling thread, over all rows of its inputs. */
  BatchStream openLocally(Stage stage) {
    startProducers(stage, true);
    return Engine.execute(
        stage.getFragment().plan(),
        node ->
            node instanceof PlanNode.Input input
                ? openInput(Objects.requireNonNull(stage.getInputs().get(input.inputId())))
                : null,
        account);
  }

  private BatchStream openInput(StageInput input) {
    if (input instanceof StageInput.Constant constant) {
      return BatchStream.of(constant.batches());
    }
    return new ConcatenatedStream(
        awaitResults(input.producers()).stream()
            .<Supplier<BatchStream>>map(
                result ->
                    () -> {
                      OutputLocation location = result.location();
                      return location == null
                          ? BatchStream.of(result.rows())
                          : new OutputReader(
                              services.rpc(), location, null, query.getRemainingTimeout(), account);
                    })
            .toList(),
        MAX_PARALLEL_FETCH_COUNT);
  }

  private void startProducers(Stage stage, boolean isStreamed) {
    stage.getInputs().values().forEach(input -> startStages(input.producers(), isStreamed));
  }

  /**
   * Starts the stages that have not run yet. A streamed output can be read once, by the
   * coordinator.
   */
  private List<CompletableFuture<List<TaskResult>>> startStages(
      List<Stage> stages, boolean isStreamed) {
    return stages.stream()
        .map(
            stage ->
                resultsByStage.computeIfAbsent(
                    stage,
                    _ ->
                        CompletableFuture.supplyAsync(
                                () -> runStage(stage, isStreamed), services.threads())
                            .whenComplete(
                                (_, failure) -> {
                                  if (failure != null) {
                                    account.cancel(LogLakeException.from(failure));
                                  }
                                })))
        .toList();
  }

  private List<TaskResult> awaitResults(List<Stage> stages) {
    return startStages(stages, false).stream()
        .flatMap(results -> account.await(results).stream())
        .toList();
  }

  private List<TaskResult> runStage(Stage stage, boolean isStreamed) {
    return switch (stage.getPlacement()) {
      case Placement.Coordinator _ -> runLocally(stage);
      case Placement.Shards shards -> runOnShards(stage, shards, isStreamed);
      case Placement.HashPartitions _ -> runOnPartitions(stage, isStreamed);
    };
  }

  private List<TaskResult> runLocally(Stage stage) {
    return List.of(new TaskResult(readAccounted(openLocally(stage)), null));
  }

  private List<Batch> readAccounted(BatchStream stream) {
    BatchStream accounted =
        () -> {
          Batch batch = stream.readBatch();
          account.reserveMemory(batch == null ? 0 : batch.getSizeBytes());
          return batch;
        };
    try (stream) {
      return accounted.readAll();
    }
  }

  private List<TaskResult> runOnShards(
      Stage stage, Placement.Shards placement, boolean isStreamed) {
    long tableId = placement.getTableId();
    List<ShardLayout.Entry> entries = query.getLayout(tableId).selectEntries(placement);
    Set<Integer> buckets = placement.buckets();
    if (buckets != null && placement.selection() != Placement.Selection.ONLY_STRIPES) {
      account.addCount(QueryContext.Counter.BUCKETS_PRUNED, Buckets.BUCKET_COUNT - buckets.size());
    }
    if (entries.isEmpty()) {
      return List.of();
    }
    TaskSender.Template template =
        createTemplates(stage, tableId, 1, Fragmenter.isLookup(buckets), isStreamed).getFirst();
    return new TaskGroup<>(
            new TaskGroup.Transport<ShardLayout.Entry>() {
              @Override
              public @Nullable NodeInfo selectNode(
                  ShardLayout.Entry entry, Set<String> excludedNodeIds) {
                return template.isLookup()
                    ? services.router().selectNode(entry, excludedNodeIds)
                    : services.router().selectNodeByLoad(tableId, entry, excludedNodeIds);
              }

              @Override
              public CompletableFuture<TaskResult> runTask(
                  NodeInfo node, List<ShardLayout.Entry> units, int taskCount) {
                return sender.sendTask(
                    node,
                    template,
                    units.stream().map(ShardLayout.Entry::shard).toList(),
                    taskCount);
              }
            },
            account,
            services.hedgePermits(),
            services.router()::isStalled)
        .runUnits(entries);
  }

  private List<TaskResult> runOnPartitions(Stage stage, boolean isStreamed) {
    startProducers(stage, false);
    List<TaskResult> inputs =
        stage.getInputs().values().stream()
            .filter(StageInput.Partitioned.class::isInstance)
            .flatMap(input -> awaitResults(input.producers()).stream())
            .toList();
    long sizeBytes = inputs.stream().mapToLong(TaskResult::getSizeBytes).sum();
    if (sizeBytes <= MIN_PARTITION_BYTES
        || inputs.stream().allMatch(result -> result.location() == null)) {
      return runLocally(stage);
    }
    List<NodeInfo> workers = services.router().findCandidates(Set.of());
    long parallelCount =
        Math.min(
            workers.stream().mapToInt(NodeInfo::coreCount).sum(),
            Math.ceilDiv(
                sizeBytes,
                Math.max(MIN_PARTITION_BYTES, PARTITION_BYTES_PER_PRODUCER * inputs.size())));
    int partitionCount = (int) Math.max(parallelCount, sizeBytes / MAX_PARTITION_BYTES + 1);
    List<TaskSender.Template> templates =
        createTemplates(stage, 0, partitionCount, false, isStreamed);
    int firstWorkerIndex = ThreadLocalRandom.current().nextInt(workers.size());
    return new TaskGroup<>(
            new TaskGroup.Transport<Integer>() {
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
                  NodeInfo node, List<Integer> partitions, int taskCount) {
                return sender.sendTask(
                    node, templates.get(partitions.getFirst()), List.of(), taskCount);
              }
            },
            account,
            services.hedgePermits(),
            services.router()::isStalled)
        .runUnits(IntStream.range(0, partitionCount).boxed().toList());
  }

  /** Encodes the fragment and the inputs of {@code stage} for each of its hash partitions. */
  private List<TaskSender.Template> createTemplates(
      Stage stage, long tableId, int partitionCount, boolean isLookup, boolean isStreamed) {
    startProducers(stage, false);
    byte[] fragment = Json.encode(stage.getFragment());
    List<TaskSender.Template> templates =
        Stream.generate(
                () ->
                    new TaskSender.Template(
                        tableId,
                        new ArrayList<>(),
                        new ArrayList<>(List.of(fragment)),
                        isLookup,
                        isStreamed))
            .limit(partitionCount)
            .toList();
    stage
        .getInputs()
        .forEach(
            (inputId, input) -> {
              if (input
                  instanceof
                  StageInput.Partitioned(List<Stage> producers, List<Integer> keyColumns)) {
                List<TaskResult> results = awaitResults(producers);
                List<OutputLocation> locations =
                    results.stream()
                        .flatMap(result -> Stream.ofNullable(result.location()))
                        .toList();
                List<List<Batch>> partitions =
                    Protocol.partitionRows(
                        results.stream().flatMap(result -> result.rows().stream()).toList(),
                        keyColumns,
                        partitionCount);
                for (int index = 0; index < partitionCount; index++) {
                  templates
                      .get(index)
                      .inputs()
                      .add(
                          new TaskInput(
                              inputId,
                              locations,
                              new Protocol.Partition(keyColumns, index, partitionCount)));
                  templates.get(index).frames().add(BatchCodec.encode(partitions.get(index)));
                }
              } else {
                byte[] rows = BatchCodec.encode(readAccounted(openInput(input)));
                for (TaskSender.Template template : templates) {
                  template.inputs().add(new TaskInput(inputId, List.of(), null));
                  template.frames().add(rows);
                }
              }
            });
    return templates;
  }

  @Override
  public void close() {
    account.close();
    sender.releaseOutputs();
  }
}
