package io.loglake.query.worker;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.Engine;
import io.loglake.engine.SharedJoinTables;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import io.loglake.query.plan.Fragment;
import io.loglake.query.worker.Protocol.TaskInput;
import io.loglake.query.worker.Protocol.TaskRequest;
import io.loglake.rpc.RpcClient;
import io.loglake.scan.ScanService;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One fragment over the shards of one worker. It runs in steps over groups of shards, up to one per
 * core at a time, in the order of its {@link ShardQueue}.
 */
final class Task implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Task.class);
  private static final int MAX_PARALLEL_FETCH_COUNT = 32;

  /** The part of the query's limit for each driver, whose current batches cannot spill. */
  private static final long MIN_DRIVER_BYTES = 32 << 20;

  private final TaskRequest request;
  private final Resources resources;
  private final QueryAccount account;
  private final OutputBuffer output;
  private final long queryDeadlineNanos;
  private final AtomicInteger stepCount = new AtomicInteger();
  private final AtomicLong outputRowCount = new AtomicLong();
  private final Map<Integer, List<Batch>> inlineRows = new HashMap<>();
  private final Deque<Driver> idleDrivers = new ConcurrentLinkedDeque<>();

  /** The services of the worker. */
  record Resources(
      Catalog catalog,
      ScanService scans,
      RpcClient rpc,
      HeldOutputs outputs,
      SchedulingPolicy policy,
      SharedScans sharedScans,
      MemoryPool memory,
      Map<Long, TableLoad> loadByTable) {}

  /** What the steps share once the task has started. */
  private record Work(
      Fragment fragment,
      CatalogSnapshot snapshot,
      SharedJoinTables joinTables,
      SchedulingPolicy.TaskSchedule schedule,
      long operatorShareBytes) {}

  /** The state of one step, which a later step takes over. */
  private record Driver(DriverContext context, @Nullable PartialResults results) {}

  Task(TaskRequest request, Resources resources) {
    this.request = request;
    this.resources = resources;
    account = new QueryAccount(resources.memory(), request);
    output = new OutputBuffer(account, request.isStreamed(), request.ranking() != null);
    queryDeadlineNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(request.deadlineMillis());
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

  /** Reads the frames after the request header and queues the steps. May wait for the snapshot. */
  void start(ByteBuffer frames) {
    // The message, the copy of a frame and its rows exist before the rows can be measured.
    long decodingBytes = 3L * frames.remaining();
    account.reserveMemory(decodingBytes);
    Fragment fragment = Protocol.readFragment(frames, account);
    Set<Integer> broadcastInputIds = new HashSet<>();
    for (TaskInput input : request.inputs()) {
      List<Batch> rows = Protocol.readRows(frames);
      account.reserveMemory(Protocol.computeSizeBytes(rows));
      inlineRows.put(input.inputId(), rows);
      if (!request.shards().isEmpty()) {
        broadcastInputIds.add(input.inputId());
      }
    }
    account.releaseMemory(decodingBytes);
    long limitBytes = account.getMemoryOwner().getLimitBytes();
    int driverCount =
        Math.clamp(
            Math.min(request.shards().size(), limitBytes / MIN_DRIVER_BYTES),
            1,
            resources.policy().getCoreCount());
    Work work =
        new Work(
            fragment,
            resources.catalog().openSnapshot(request.snapshotId()),
            new SharedJoinTables(broadcastInputIds, account),
            resources
                .policy()
                .openSchedule(
                    request.userName(),
                    queryDeadlineNanos,
                    request.rowsPerShard() * request.shards().size(),
                    request.isLookup(),
                    request.costClass()),
            limitBytes / (driverCount + 1));
    account.addCancelAction(work.schedule()::leaveBacklog);
    ShardQueue queue =
        new ShardQueue(
            resources.sharedScans(),
            work.schedule(),
            request.tableId(),
            ShardGroups.groupShards(
                request.shards(), fragment, request.isLookup(), resources.policy()),
            driverCount,
            new StepRunner(work));
    account.getTimer().markStarted();
    queue.start();
    account.addCancelAction(queue::cancelSteps);
  }

  private Driver takeDriver(Work work, ShardQueue.@Nullable PassMembership membership) {
    Driver driver = idleDrivers.poll();
    if (driver == null) {
      PlanNode combinePlan = work.fragment().combinePlan();
      driver =
          new Driver(
              new DriverContext(
                  account, work.schedule(), work.operatorShareBytes(), request.isLastAttempt()),
              combinePlan == null ? null : new PartialResults(combinePlan));
    }
    driver.context().startStep(membership);
    return driver;
  }

  /** Cancels the task if {@code action} fails, and returns how long it held a core. */
  private long runAction(DriverContext context, int shardCount, Runnable action) {
    account.getTimer().addDrivers(1, 0);
    try {
      action.run();
    } catch (RuntimeException | Error failure) {
      LogLakeException cause = LogLakeException.from(failure);
      if (cause.getErrorCode() == ErrorCode.INTERNAL_ERROR) {
        LOG.error("Task failed: queryId={}", request.queryId(), failure);
      }
      account.cancel(cause);
    }
    context.finishSlice();
    account.getTimer().addDrivers(-1, 0);
    long busyNanos = context.takeBusyNanos();
    resources
        .loadByTable()
        .merge(
            request.tableId(),
            new TableLoad(
                busyNanos, account.isCanceled() ? 0 : request.rowsPerShard() * shardCount),
            TableLoad::addLoad);
    return busyNanos;
  }

  private boolean needsMoreRows(Work work) {
    return !account.isCanceled() && outputRowCount.get() < work.fragment().rowLimit();
  }

  private void runShards(Work work, List<Shard> shards, Driver driver) {
    if (!needsMoreRows(work)) {
      return;
    }
    stepCount.incrementAndGet();
    DriverContext context = driver.context();
    PartialResults results = driver.results();
    try (BatchStream rows =
        Engine.execute(
            work.fragment().plan(),
            createSource(work, shards, context),
            context,
            work.joinTables())) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        if (results == null) {
          outputRowCount.addAndGet(batch.rowCount());
          context.awaitConsumer(output.addBatch(batch));
        } else {
          results.addBatch(batch, context);
          if (account.shouldSpill(2 * results.getSizeBytes())) {
            // The next stage combines partial rows anyway, and the output can spill.
            results.drainBatches(
                context, partial -> context.awaitConsumer(output.addBatch(partial)));
          }
        }
      }
    }
    if (results != null) {
      results.combineIfLarge(context);
    }
  }

  private void finishOutput(Driver driver) {
    account.checkCanceled();
    DriverContext context = driver.context();
    PartialResults results = driver.results();
    if (results != null) {
      while (!idleDrivers.isEmpty()) {
        results.addAll(Objects.requireNonNull(idleDrivers.remove().results()));
      }
      if (stepCount.get() > 1 && !account.shouldSpill(2 * results.getSizeBytes())) {
        results.combine(context);
      }
      results.drainBatches(context, batch -> context.awaitConsumer(output.addBatch(batch)));
    }
    output.spillIfScarce();
  }

  private PlanSource createSource(Work work, List<Shard> shards, DriverContext context) {
    Map<Long, PlanSource> sourceByTable = new HashMap<>();
    return new PlanSource() {
      @Override
      public boolean canReopenInputs() {
        return true;
      }

      @Override
      public @Nullable BatchStream tryOpen(PlanNode node) {
        if (node instanceof PlanNode.Input input) {
          return openInput(input.inputId(), context);
        }
        PlanNode leaf = node;
        while (leaf.getChildren().size() == 1 || leaf instanceof PlanNode.Join) {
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
      }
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
      streams.add(() -> openOutput(location, input.partition(), context));
    }
    Collections.shuffle(streams);
    return new ConcatenatedStream(streams, MAX_PARALLEL_FETCH_COUNT);
  }

  private BatchStream openOutput(
      Protocol.OutputLocation location,
      Protocol.@Nullable Partition partition,
      DriverContext context) {
    BatchStream localRows =
        partition == null ? null : resources.outputs().tryOpenLocally(location, partition);
    return localRows != null
        ? localRows
        : new OutputReader(
            resources.rpc(),
            location,
            partition,
            Duration.ofMillis(request.timeoutMillis()),
            account.getMemoryOwner().getLimitBytes(),
            context);
  }

  @Override
  public void close() {
    account.close();
  }

  private final class StepRunner implements ShardQueue.Runner {
    private final Work work;

    StepRunner(Work work) {
      this.work = work;
    }

    @Override
    public ShardQueue.StepResult runStep(
        List<Shard> shards, ShardQueue.@Nullable PassMembership membership) {
      Driver driver = takeDriver(work, membership);
      long busyNanos =
          runAction(driver.context(), shards.size(), () -> runShards(work, shards, driver));
      idleDrivers.push(driver);
      return new ShardQueue.StepResult(needsMoreRows(work), busyNanos, account.getReservedBytes());
    }

    @Override
    public boolean readsProtectedRows() {
      try {
        return work.snapshot()
            .findTable(request.tableId())
            .filter(table -> resources.scans().readsProtectedRows(table, work.fragment().plan()))
            .isPresent();
      } catch (RuntimeException | StackOverflowError failure) {
        account.cancel(LogLakeException.from(failure));
        return false;
      }
    }

    @Override
    public void finishTask() {
      Driver driver = takeDriver(work, null);
      runAction(driver.context(), 0, () -> finishOutput(driver));

      work.schedule().close();
      work.joinTables().close();
      work.snapshot().close();
      if (!account.isCanceled()) {
        output.finish();
      }
    }
  }
}
