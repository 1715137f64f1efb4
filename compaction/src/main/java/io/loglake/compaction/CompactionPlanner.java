package io.loglake.compaction;

import com.google.common.base.Ascii;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.TableOptions;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans the jobs of all tables while this node holds the compaction lease. One thread calls {@link
 * #planJobs}; jobs run on their own threads. Two planners at once only waste work, because a commit
 * replaces exactly the files that it read, and only if all of them are live.
 */
final class CompactionPlanner implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionPlanner.class);
  private static final Duration RETENTION_INTERVAL = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  /** The delay of a file that an error names, so that it does not hold back the other inputs. */
  private static final Duration UNREADABLE_FILE_DELAY = Duration.ofMinutes(1);

  private final NodeContext context;
  private final CompactionSettings settings;
  private final Catalog catalog;
  private final ObjectStore store;
  private final TaskDispatcher dispatcher;
  private final CompactionPolicy policy;

  private final ExecutorService jobThreads =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().daemon().name("compaction-job-", 0).factory());
  private final Queue<TableChange> changes = new ConcurrentLinkedQueue<>();
  private final Map<FileSet.Key, FileSet> fileSets = new HashMap<>();
  private final Map<FileSet.Key, Long> nextRetentionCheckMillis = new HashMap<>();
  private final List<RunningJob> jobs = new ArrayList<>();

  /**
   * Ages come from the monotonic clock, so that a jump of the wall clock cannot stall compaction.
   */
  private final LongSupplier monotonicMillis;

  private final LongSupplier retentionMillis;
  private volatile double maxDebt;

  private record RunningJob(
      FileSet.Key key, FileSet files, JobPlan plan, Future<CommitResult> result) {}

  CompactionPlanner(
      NodeContext context,
      CompactionSettings settings,
      Catalog catalog,
      ObjectStore store,
      RpcClient client,
      LongSupplier monotonicMillis,
      LongSupplier retentionMillis) {
    this.retentionMillis = retentionMillis;
    this.context = context;
    this.settings = settings;
    this.catalog = catalog;
    this.store = store;
    this.monotonicMillis = monotonicMillis;
    dispatcher = new TaskDispatcher(catalog, client);
    policy = new CompactionPolicy(settings);
  }

  double getMaxDebt() {
    return maxDebt;
  }

  boolean hasRunningJobs() {
    return !jobs.isEmpty();
  }

  /** Thread-safe. */
  void enqueueChange(TableChange change) {
    changes.add(change);
  }

  void planJobs() {
    long nowMillis = monotonicMillis.getAsLong();
    jobs.removeIf(job -> collectJob(job, nowMillis));
    for (TableChange change = changes.poll(); change != null; change = changes.poll()) {
      if (fileSets.get(new FileSet.Key(change.tableId(), false)) instanceof FileSet files) {
        files.applyChange(change, nowMillis);
      }
    }
    dispatcher.dispatchTasks();
    int slotCount = dispatcher.countSlots();
    Map<Long, Double> debts = new HashMap<>();
    // Opened after the changes were applied, so its schemas have the columns of every known file.
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      fileSets.keySet().removeIf(key -> snapshot.findTable(key.tableId()).isEmpty());
      nextRetentionCheckMillis.keySet().retainAll(fileSets.keySet());
      List<TableSnapshot> tables = new ArrayList<>(snapshot.getTables());
      Collections.shuffle(tables);
      for (TableSnapshot table : tables) {
        long tableId = table.getDefinition().tableId();
        try {
          debts.put(
              tableId,
              DebtPublisher.computeDebt(
                  settings,
                  planFileSet(table, new FileSet.Key(tableId, false), slotCount, nowMillis)
                      .listLevel0Files(),
                  slotCount));
          planFileSet(table, new FileSet.Key(tableId, true), slotCount, nowMillis);
        } catch (LogLakeException exception) {
          LOGGER.warn(
              "Cannot plan compaction: table={}, cause={}",
              table.getDefinition().name(),
              exception.getMessage());
        }
      }
    }
    maxDebt = debts.values().stream().reduce(0.0, Math::max);
    DebtPublisher.publishDebts(catalog, debts);
  }

  private FileSet planFileSet(TableSnapshot table, FileSet.Key key, int slotCount, long nowMillis) {
    FileSet files = fileSets.computeIfAbsent(key, _ -> new FileSet(policy::isCandidate, nowMillis));
    if (files.getVersion() < 0 || (key.isRejected() && files.getVersion() != table.getVersion())) {
      files.reloadFiles(key.findFiles(table, TimeRange.ALL), table.getVersion(), nowMillis);
    }
    Consumer<JobPlan> starter = plan -> startJob(key, key.getSchema(table), files, plan);
    planRetention(table, key, files, nowMillis).ifPresent(starter);
    startJobs(
        key,
        true,
        slotCount,
        () -> policy.planLevel0Merge(files.listCandidates(nowMillis)),
        starter);
    startJobs(
        key,
        false,
        slotCount,
        () ->
            policy.planFinalMerge(files.listCandidates(nowMillis), files.getIdleMillis(nowMillis)),
        starter);
    return files;
  }

  /**
   * Starts enough jobs to keep every slot busy and no more, so that each job commits soon after it
   * starts.
   */
  private void startJobs(
      FileSet.Key key,
      boolean isUrgent,
      int slotCount,
      Supplier<Optional<JobPlan>> planner,
      Consumer<JobPlan> starter) {
    while (true) {
      List<RunningJob> peers =
          jobs.stream()
              .filter(
                  job ->
                      job.plan.isUrgent() == isUrgent
                          && job.plan.operation() == TableChange.Operation.COMPACT)
              .toList();
      long taskCount =
          peers.stream()
              .mapToLong(job -> job.plan.estimateTaskCount(settings.targetFileBytes()))
              .sum();
      // A second job fills the slots while the first waits for its slowest task.
      boolean isFull =
          taskCount >= 2L * slotCount
              && peers.stream().filter(job -> job.key.equals(key)).count() >= (isUrgent ? 2 : 1);
      Optional<JobPlan> plan = isFull ? Optional.empty() : planner.get();
      if (plan.isEmpty()) {
        return;
      }
      starter.accept(plan.get());
    }
  }

  private Optional<JobPlan> planRetention(
      TableSnapshot table, FileSet.Key key, FileSet files, long nowMillis) {
    Duration retention = TableOptions.parse(table.getDefinition()).retention();
    if (retention == null || nowMillis < nextRetentionCheckMillis.getOrDefault(key, nowMillis)) {
      return Optional.empty();
    }
    nextRetentionCheckMillis.put(key, nowMillis + RETENTION_INTERVAL.toMillis());
    long expiryMillis = RetentionPolicy.computeExpiryMillis(retention, retentionMillis.getAsLong());
    List<DataFile> inputs =
        RetentionPolicy.selectFiles(
                key.findFiles(table, new TimeRange(Long.MIN_VALUE, expiryMillis - 1)),
                expiryMillis,
                settings.targetFileBytes())
            .stream()
            .filter(
                file ->
                    !files.isSuspended(file, nowMillis)
                        && (file.level() > 0 || !files.isBusy(file)))
            .toList();
    // Waiting for running merges lets one commit remove a whole partition.
    return inputs.isEmpty() || inputs.stream().anyMatch(files::isBusy)
        ? Optional.empty()
        : Optional.of(JobPlan.createRetention(inputs, retention, expiryMillis));
  }

  private void startJob(FileSet.Key key, TableSchema schema, FileSet files, JobPlan plan) {
    files.acquireFiles(plan.inputs());
    jobs.add(
        new RunningJob(
            key,
            files,
            plan,
            jobThreads.submit(
                new CompactionJob(
                        catalog, store, dispatcher, settings.targetFileBytes(), key, schema, plan)
                    ::runJob)));
  }

  /** Releases the files of {@code job} if it has ended, and returns whether it has. */
  private boolean collectJob(RunningJob job, long nowMillis) {
    if (!job.result.isDone()) {
      if (!fileSets.containsKey(job.key)) {
        job.result.cancel(true);
      }
      return false;
    }
    String problem;
    try {
      problem =
          Futures.await(job.result) instanceof CommitResult.Conflict(String reason) ? reason : "";
      if (!problem.isEmpty()) {
        job.files.invalidate();
      }
    } catch (LogLakeException exception) {
      problem = String.valueOf(exception.getMessage());
    }
    for (DataFile file : job.plan.inputs()) {
      // After a commit, the delay lets the local replica report the removal first.
      job.files.releaseFile(
          file,
          nowMillis
              + (problem.contains(file.path()) ? UNREADABLE_FILE_DELAY : RETRY_DELAY).toMillis());
    }
    context
        .meterRegistry()
        .counter(
            "loglake.compaction.jobs",
            "operation",
            job.plan.operation().name(),
            "outcome",
            problem.isEmpty() ? "committed" : "failed")
        .increment();
    if (!problem.isEmpty()) {
      LOGGER.warn(
          "Compaction job did not commit: tableId={}, operation={}, fileCount={}, cause={}",
          job.key.tableId(),
          job.plan.operation(),
          job.plan.inputs().size(),
          Ascii.truncate(problem, MAX_LOGGED_CAUSE_LENGTH, "..."));
    }
    return true;
  }

  @Override
  public void close() {
    jobThreads.shutdownNow();
  }
}
