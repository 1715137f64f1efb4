package io.loglake.query.worker;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.Engine;
import io.loglake.engine.PlanSource;
import io.loglake.engine.SharedJoinTables;
import io.loglake.engine.plan.PlanNode;
import io.loglake.query.plan.Fragment;
import io.loglake.query.worker.Protocol.TaskInput;
import io.loglake.query.worker.Protocol.TaskRequest;
import io.loglake.rpc.RpcClient;
import io.loglake.scan.ScanService;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One fragment over the shards of one worker. Up to one driver per core takes shards from a shared
 * queue.
 */
final class Task implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Task.class);
  private static final int MAX_PARALLEL_FETCH_COUNT = 32;

  private final TaskRequest request;
  private final Resources resources;
  private final QueryAccount account;
  private final OutputBuffer output;
  private final long arrivalNanos;
  private final AtomicInteger nextGroupIndex = new AtomicInteger();
  private final AtomicLong outputRowCount = new AtomicLong();
  private final Map<Integer, List<Batch>> inlineRows = new HashMap<>();
  private final List<PartialResults> driverResults = new CopyOnWriteArrayList<>();
  private final AtomicInteger runningDriverCount = new AtomicInteger();

  /** The services of the worker. */
  record Resources(
      Catalog catalog,
      ScanService scans,
      RpcClient rpc,
      SchedulingPolicy policy,
      MemoryPool memory,
      Map<Long, Long> busyNanosByTable) {}

  /** What the drivers share once the task has started. */
  private record Work(
      Fragment fragment,
      List<List<Shard>> shardGroups,
      CatalogSnapshot snapshot,
      SharedJoinTables joinTables,
      SchedulingPolicy.TaskSchedule schedule) {}

  Task(TaskRequest request, Resources resources) {
    this.request = request;
    this.resources = resources;
    account = new QueryAccount(resources.memory());
    output = new OutputBuffer(account, request.isStreamed());
    arrivalNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(request.ageMillis());
  }

  TaskRequest getRequest() {
    return request;
  }

  QueryAccount getAccount() {
    return account;
  }

  OutputBuffer getOutput() {
    return output;
  }

  /**
   * Reads the frames after the request header and queues the drivers. May wait for the snapshot.
   */
  void start(ByteBuffer frames) {
    Fragment fragment = Protocol.readJson(frames, Fragment.class);
    Set<Integer> broadcastInputIds = new HashSet<>();
    for (TaskInput input : request.inputs()) {
      List<Batch> rows = Protocol.readRows(frames);
      account.reserveMemory(Protocol.computeSizeBytes(rows));
      inlineRows.put(input.inputId(), rows);
      if (!request.shards().isEmpty()) {
        broadcastInputIds.add(input.inputId());
      }
    }
    Work work =
        new Work(
            fragment,
            ShardGroups.groupShards(request.shards(), fragment, resources.policy()),
            resources.catalog().openSnapshot(request.snapshotId()),
            new SharedJoinTables(broadcastInputIds, account),
            resources.policy().openSchedule(arrivalNanos, request.isLookup()));
    int driverCount = Math.min(work.shardGroups().size(), resources.policy().getCoreCount());
    runningDriverCount.set(driverCount);
    long operatorShareBytes = resources.memory().getQueryLimitBytes() / (driverCount + 1);

    for (int index = 0; index < driverCount; index++) {
      work.schedule()
          .getScheduler()
          .submit(
              arrivalNanos,
              () ->
                  runDriver(work, new DriverContext(account, work.schedule(), operatorShareBytes)));
    }
  }

  private void runDriver(Work work, DriverContext context) {
    runStep(context, () -> runShards(work, context));
    if (runningDriverCount.decrementAndGet() == 0) {
      runStep(context, () -> finishOutput(work, context));
      work.schedule().close();
      work.joinTables().close();
      work.snapshot().close();
      if (!account.isCanceled()) {
        output.finish();
      }
    }
  }

  private void runStep(DriverContext context, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error failure) {
      LogLakeException cause = LogLakeException.from(failure);
      if (cause.getErrorCode() == ErrorCode.INTERNAL_ERROR) {
        LOG.error("Task failed: queryId={}", request.queryId(), failure);
      }
      account.cancel(cause);
    }
    context.finishSlice();
    resources.busyNanosByTable().merge(request.tableId(), context.takeBusyNanos(), Long::sum);
  }

  private void runShards(Work work, DriverContext context) {
    PlanNode combinePlan = work.fragment().combinePlan();
    PartialResults results = combinePlan == null ? null : new PartialResults(combinePlan);
    if (results != null) {
      driverResults.add(results);
    }

    for (int index = nextGroupIndex.getAndIncrement();
        index < work.shardGroups().size() && outputRowCount.get() < work.fragment().rowLimit();
        index = nextGroupIndex.getAndIncrement()) {
      context.checkCanceled();

      try (BatchStream rows =
          Engine.execute(
              work.fragment().plan(),
              createSource(work, work.shardGroups().get(index), context),
              context,
              work.joinTables())) {
        for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
          if (results == null) {
            outputRowCount.addAndGet(batch.rowCount());
            context.awaitConsumer(output.addBatch(batch));
          } else {
            results.addBatch(batch, context);
          }
        }
      }
      if (results != null) {
        results.combineIfLarge(context);
      }
    }
  }

  private void finishOutput(Work work, DriverContext context) {
    account.checkCanceled();
    if (!driverResults.isEmpty()) {
      PartialResults results = driverResults.getFirst();
      driverResults.stream().skip(1).forEach(results::addAll);
      driverResults.clear();
      if (work.shardGroups().size() > 1) {
        results.combine(context);
      }
      results.drainBatches(context, batch -> context.awaitConsumer(output.addBatch(batch)));
    }
  }

  private PlanSource createSource(Work work, List<Shard> shards, DriverContext context) {
    Map<Long, PlanSource> sourceByTable = new HashMap<>();
    return node -> {
      if (node instanceof PlanNode.Input input) {
        return openInput(input.inputId(), context);
      }
      PlanNode leaf = node;
      while (leaf.getChildren().size() == 1) {
        leaf = leaf.getChildren().getFirst();
      }
      return leaf instanceof PlanNode.TableScan scan
          ? sourceByTable
              .computeIfAbsent(
                  scan.tableId(),
                  tableId ->
                      resources
                          .scans()
                          .createSource(
                              work.snapshot().findTable(tableId).orElseThrow(), shards, context))
              .tryOpen(node)
          : null;
    };
  }

  private BatchStream openInput(int inputId, DriverContext context) {
    TaskInput input =
        request.inputs().stream()
            .filter(candidate -> candidate.inputId() == inputId)
            .findFirst()
            .orElseThrow();
    List<Supplier<BatchStream>> streams = new ArrayList<>();
    streams.add(() -> BatchStream.of(Objects.requireNonNull(inlineRows.get(inputId))));
    for (Protocol.OutputLocation location : input.outputs()) {
      streams.add(
          () ->
              new OutputReader(
                  resources.rpc(),
                  location,
                  input.partition(),
                  Duration.ofMillis(request.timeoutMillis()),
                  context));
    }
    Collections.shuffle(streams);
    return new ConcatenatedStream(streams, MAX_PARALLEL_FETCH_COUNT);
  }

  @Override
  public void close() {
    account.close();
  }
}
