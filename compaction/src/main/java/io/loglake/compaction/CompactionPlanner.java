package io.loglake.compaction;

import com.google.common.base.Ascii;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.BackgroundSlowdown;
import io.loglake.core.cluster.BucketRing;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.QuietTableSlowdown;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.StagedBatch;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.format.DayPartitioner;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

  private static final int MAX_SEPARATE_REWRITE_COUNT = 16;
  private static final long MAX_REJECTED_RECORD_BYTES = 16 << 20;
  private static final int MAX_LOGGED_CAUSE_LENGTH = 2000;

  private final NodeContext context;
  private final CompactionSettings settings;
  private final Catalog catalog;
  private final ObjectStore store;
  private final TaskDispatcher dispatcher;
  private final CompactionPolicy dataPolicy;
  private final CompactionPolicy tinyTablePolicy;
  private final CompactionPolicy rejectedPolicy;
  private final FileReservations reservations;
  private final SpareSpace spareSpace;
  private final KeyedJobs keyedJobs;
  private final PublicationScheduler publications;
  private final Map<Long, PurgePolicy> purgePoliciesByTableId = new HashMap<>();

  private final ExecutorService jobThreads =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().daemon().name("compaction-job-", 0).factory());
  private final Queue<TableChange> changes = new ConcurrentLinkedQueue<>();
  private final Map<MergeCandidates.Key, MergeCandidates> fileSets = new HashMap<>();
  private final Map<MergeCandidates.Key, Long> nextRetentionCheckMillis = new HashMap<>();
  private final List<RunningJob> jobs = new ArrayList<>();

  /**
   * Ages come from the monotonic clock, so that a jump of the wall clock cannot stall compaction.
   */
  private final LongSupplier monotonicMillis;

  private final long startMillis;
  private final LongSupplier retentionMillis;
  private volatile double maxBacklog;

  /** The times of the failures to reach the store or a writer since the last committed merge. */
  private LongSummaryStatistics outageMillis = new LongSummaryStatistics();

  private boolean hasMerged;

  private record RunningJob(
      MergeCandidates.Key key,
      MergeCandidates files,
      JobPlan plan,
      IntSupplier maxTaskCount,
      Future<CommitResult> result) {}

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
    startMillis = monotonicMillis.getAsLong();
    dispatcher = new TaskDispatcher(catalog, client);
    dataPolicy = new CompactionPolicy(settings);
    tinyTablePolicy = new CompactionPolicy(settings, 0, false);
    rejectedPolicy = new CompactionPolicy(settings, MAX_REJECTED_RECORD_BYTES, false);
    reservations = new FileReservations(monotonicMillis);
    spareSpace = new SpareSpace(store);
    keyedJobs =
        new KeyedJobs(catalog, store, dispatcher, settings, new KeyCommitLocks(reservations));
    publications = new PublicationScheduler(keyedJobs, jobThreads, context.meterRegistry());
  }

  FileReservations getReservations() {
    return reservations;
  }

  double getMaxBacklog() {
    return maxBacklog;
  }

  /** Returns for how long jobs have kept failing with {@code UNAVAILABLE} while none committed. */
  Duration getOutageDuration() {
    return Duration.ofMillis(
        outageMillis.getCount() == 0 ? 0 : outageMillis.getMax() - outageMillis.getMin());
  }

  /** Returns for how long the jobs of one file have kept failing with {@code UNAVAILABLE}. */
  private Duration getFileOutageDuration() {
    return Duration.ofMillis(
        fileSets.values().stream()
            .mapToLong(MergeCandidates::computeMaxOutageMillis)
            .max()
            .orElse(0));
  }

  /** Releases {@code lease} if jobs have kept failing for too long. */
  void reportProgress(PlannerLease lease) {
    lease.checkProgress(hasMerged, getOutageDuration());
    lease.checkFileProgress(
        Duration.ofMillis(monotonicMillis.getAsLong() - startMillis), getFileOutageDuration());
  }

  private void recordSuccess() {
    outageMillis = new LongSummaryStatistics();
    hasMerged = true;
  }

  private void recordFailure(LogLakeException failure, long nowMillis) {
    if (failure.getErrorCode() == ErrorCode.UNAVAILABLE) {
      outageMillis.accept(nowMillis);
    }
  }

  boolean hasRunningJobs() {
    return !jobs.isEmpty() || publications.hasRunningJobs();
  }

  /** Thread-safe. */
  void enqueueChange(TableChange change) {
    changes.add(change);
  }

  void planJobs() {
    long nowMillis = monotonicMillis.getAsLong();
    jobs.removeIf(job -> collectJob(job, nowMillis));
    publications.collectJobs(
        nowMillis,
        failure -> {
          if (failure == null) {
            recordSuccess();
          } else {
            recordFailure(failure, nowMillis);
          }
        });
    for (TableChange change = changes.poll(); change != null; change = changes.poll()) {
      if (fileSets.get(new MergeCandidates.Key(change.tableId(), false))
          instanceof MergeCandidates files) {
        files.applyChange(change, nowMillis);
      }
    }
    dispatcher.dispatchTasks();
    int slotCount = dispatcher.countSlots();
    Map<Long, Double> backlogs = new HashMap<>();
    // Opened after the changes were applied, so its schemas have the columns of every known file.
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      fileSets.keySet().removeIf(key -> snapshot.findTable(key.tableId()).isEmpty());
      nextRetentionCheckMillis.keySet().retainAll(fileSets.keySet());
      purgePoliciesByTableId.keySet().removeIf(tableId -> snapshot.findTable(tableId).isEmpty());
      List<TableSnapshot> tables = new ArrayList<>(snapshot.getTables());
      Collections.shuffle(tables);
      for (TableSnapshot table : tables) {
        long tableId = table.getDefinition().tableId();
        publications.startIfDue(table, nowMillis);
        try {
          List<DataFile> level0Files =
              new ArrayList<>(
                  planFileSet(table, new MergeCandidates.Key(tableId, false), slotCount, nowMillis)
                      .listLevel0Files());
          table.getKeyState().stagedBatches().stream()
              .flatMap(StagedBatch::streamFiles)
              .forEach(level0Files::add);
          backlogs.put(tableId, BacklogPublisher.computeBacklog(settings, level0Files, slotCount));
          planFileSet(table, new MergeCandidates.Key(tableId, true), slotCount, nowMillis);
        } catch (LogLakeException exception) {
          recordFailure(exception, nowMillis);
          LOGGER.warn(
              "Cannot plan compaction: table={}, cause={}",
              table.getDefinition().name(),
              exception.getMessage());
        }
      }
    }
    maxBacklog = backlogs.values().stream().reduce(0.0, Math::max);
    BacklogPublisher.publishBacklogs(catalog, backlogs);
  }

  private MergeCandidates planFileSet(
      TableSnapshot table, MergeCandidates.Key key, int slotCount, long nowMillis) {
    CompactionPolicy fullPolicy = key.isRejected() ? rejectedPolicy : dataPolicy;
    MergeCandidates files =
        fileSets.computeIfAbsent(
            key, _ -> new MergeCandidates(fullPolicy::isCandidate, reservations, nowMillis));
    if (files.getVersion() < 0 || (key.isRejected() && files.getVersion() != table.getVersion())) {
      files.reloadFiles(key.findFiles(table, TimeRange.ALL), table.getVersion(), nowMillis);
    }
    boolean isTinyTable =
        !key.isRejected()
            && files.hasStayedWithin(
                CompactionSettings.computeMinSplitBytes(settings.targetFileBytes()));
    CompactionPolicy policy = isTinyTable ? tinyTablePolicy : fullPolicy;
    boolean isPaced = !policy.isIdle(files.getIdleMillis(nowMillis));
    DailyLayout layout =
        DailyLayout.create(
                settings,
                context.clock().millis(),
                BucketRing.listBlobMembers(catalog.getNodes()).size(),
                TableOptions.parse(table.getDefinition()).retention())
            .withAdmission(sizeBytes -> admitsLayoutChange(sizeBytes, isPaced, nowMillis));
    Consumer<JobPlan> starter = plan -> startJob(key, table, files, plan, isPaced);
    planRetention(table, key, files, nowMillis).forEach(starter);
    startJobs(
        key,
        true,
        slotCount,
        () ->
            policy.planLevel0Merge(
                QuietTableDelay.scaleAges(
                    files.listCandidates(nowMillis), QuietTableSlowdown.readFactor(catalog))),
        starter);
    startJobs(
        key,
        false,
        slotCount,
        () ->
            policy.planFinalMerge(
                excludeDaysBeingSplit(key, files.listCandidates(nowMillis)),
                files.getIdleMillis(nowMillis),
                layout),
        starter);
    if (!key.isRejected() && !table.getKeyState().deletionVectors().isEmpty()) {
      List<DataFile> dueFiles =
          purgePoliciesByTableId
              .computeIfAbsent(key.tableId(), _ -> new PurgePolicy())
              .listDueFiles(table, settings.level1Delay(), nowMillis);
      Iterator<JobPlan> purges =
          dueFiles.stream()
              .filter(file -> files.isAvailable(file, nowMillis))
              .map(JobPlan::createPurge)
              .iterator();
      startJobs(
          key,
          false,
          slotCount,
          () -> purges.hasNext() ? Optional.of(purges.next()) : Optional.empty(),
          starter);
    }
    return files;
  }

  private boolean admitsLayoutChange(long sizeBytes, boolean isPaced, long nowMillis) {
    List<RunningJob> peers = jobs.stream().filter(job -> job.plan.changesLayout()).toList();
    return (!isPaced
            || countRunningTasks(peers) < MergePacing.read(catalog).computeMaxLayoutTaskCount())
        && spareSpace.canStore(
            sizeBytes + peers.stream().mapToLong(job -> job.plan.computeInputBytes()).sum(),
            nowMillis);
  }

  private long countRunningTasks(List<RunningJob> peers) {
    return peers.stream()
        .mapToLong(
            job ->
                Math.min(
                    job.plan.estimateTaskCount(settings.targetFileBytes()),
                    job.maxTaskCount.getAsInt()))
        .sum();
  }

  /** A day that merged before a running split commits would get a second set of daily files. */
  private List<CompactionPolicy.Candidate> excludeDaysBeingSplit(
      MergeCandidates.Key key, List<CompactionPolicy.Candidate> candidates) {
    List<TimeRange> splitTimes =
        jobs.stream()
            .filter(job -> job.key.equals(key) && job.plan.splitsDays())
            .map(job -> DayPartitioner.computeTimeRange(job.plan.inputs()))
            .toList();
    return candidates.stream()
        .filter(
            candidate ->
                candidate.file().level() < CompactionPolicy.INDEXED_LEVEL
                    || DayPartitioner.countDays(candidate.file().times()) > 1
                    || splitTimes.stream().noneMatch(candidate.file().times()::overlaps))
        .toList();
  }

  /**
   * Starts enough jobs to keep every slot busy and no more, so that each job commits soon after it
   * starts.
   */
  private void startJobs(
      MergeCandidates.Key key,
      boolean isUrgent,
      int slotCount,
      Supplier<Optional<JobPlan>> planner,
      Consumer<JobPlan> starter) {
    int slowdownFactor = isUrgent ? 1 : BackgroundSlowdown.readFactor(catalog);
    // Slowed jobs queue no tasks, so that each commits within the upload timeout.
    long maxTaskCount = slowdownFactor == 1 ? 2L * slotCount : slotCount / 2;
    while (true) {
      List<RunningJob> peers =
          jobs.stream()
              .filter(
                  job ->
                      job.plan.isUrgent() == isUrgent
                          && job.plan.operation() == TableChange.Operation.COMPACT)
              .toList();
      // A second job fills the slots while the first waits for its slowest task.
      boolean isFull =
          countRunningTasks(peers) >= maxTaskCount
              && peers.stream().filter(job -> job.key.equals(key)).count() >= (isUrgent ? 2 : 1);
      Optional<JobPlan> plan = isFull ? Optional.empty() : planner.get();
      if (plan.isEmpty()) {
        return;
      }
      starter.accept(plan.get());
    }
  }

  private List<JobPlan> planRetention(
      TableSnapshot table, MergeCandidates.Key key, MergeCandidates files, long nowMillis) {
    Duration retention = TableOptions.parse(table.getDefinition()).retention();
    if (retention == null) {
      files.reserveForRetention(List.of());
      return List.of();
    }
    if (nowMillis < nextRetentionCheckMillis.getOrDefault(key, nowMillis)) {
      return List.of();
    }
    nextRetentionCheckMillis.put(key, nowMillis + RETENTION_INTERVAL.toMillis());
    long wallMillis = retentionMillis.getAsLong();
    long delayMillis =
        key.getSchema(table).usesArrivalTime()
            ? table.computeArrivalDelayMillis(wallMillis, retention.toMillis())
            : 0;
    long expiryMillis = RetentionPolicy.computeExpiryMillis(retention, wallMillis - delayMillis);
    List<DataFile> expiringFiles =
        RetentionPolicy.selectFiles(
            key.findFiles(table, new TimeRange(Long.MIN_VALUE, expiryMillis - 1)),
            expiryMillis,
            settings.targetFileBytes());
    // Merges that fail again and again would otherwise hold these files at every check.
    files.reserveForRetention(files.areJobsFailing() ? expiringFiles : List.of());
    List<DataFile> inputs =
        expiringFiles.stream()
            .filter(
                file ->
                    RetentionPolicy.isFullyExpired(file, expiryMillis)
                        || !files.isUnreadable(file, nowMillis))
            .toList();
    if (files.areJobsFailing()) {
      return splitRetention(
              inputs.stream()
                  .filter(file -> !files.isBusy(file) && !files.isSuspended(file, nowMillis))
                  .toList(),
              expiryMillis)
          .map(group -> JobPlan.createRetention(group, retention, expiryMillis))
          .toList();
    }
    // Waiting for running merges lets one commit remove a whole partition. For the same reason it
    // takes the files that a DELETE has reserved, which then waits for it.
    List<DataFile> heldFiles =
        inputs.stream()
            .filter(file -> files.isBusy(file) || files.isRetryDelayed(file, nowMillis))
            .toList();
    if (!heldFiles.isEmpty() && heldFiles.stream().allMatch(file -> file.level() == 0)) {
      // Late rows could keep a level-0 merge running at every check. So no new merge gets an
      // expiring file, and the check repeats in each round until the running merges have ended.
      files.reserveForRetention(inputs);
      nextRetentionCheckMillis.remove(key);
    }
    return inputs.isEmpty() || !heldFiles.isEmpty()
        ? List.of()
        : List.of(JobPlan.createRetention(inputs, retention, expiryMillis));
  }

  /**
   * Returns the inputs of jobs that can succeed on a full store: all fully expired files, which
   * need no space, and each partly expired file by itself.
   */
  private static Stream<List<DataFile>> splitRetention(List<DataFile> inputs, long expiryMillis) {
    Predicate<DataFile> isDropped = file -> RetentionPolicy.isFullyExpired(file, expiryMillis);
    return Stream.concat(
            Stream.of(inputs.stream().filter(isDropped).toList()),
            inputs.stream()
                .filter(isDropped.negate())
                .limit(MAX_SEPARATE_REWRITE_COUNT)
                .map(List::of))
        .filter(group -> !group.isEmpty());
  }

  private void startJob(
      MergeCandidates.Key key,
      TableSnapshot table,
      MergeCandidates files,
      JobPlan plan,
      boolean isPaced) {
    files.acquireFiles(plan.inputs());
    long jobStartMillis = monotonicMillis.getAsLong();
    IntSupplier maxTaskCount =
        () ->
            MergePacing.read(catalog)
                .computeMaxTaskCount(
                    plan,
                    // A DELETE that has reserved an input waits for the commit.
                    isPaced && plan.inputs().stream().noneMatch(reservations::isReserved),
                    monotonicMillis.getAsLong() - jobStartMillis);
    CompactionJob job =
        new CompactionJob(
            catalog,
            store,
            dispatcher,
            settings.targetFileBytes(),
            key,
            key.getSchema(table),
            plan,
            maxTaskCount);
    boolean isKeyed =
        !key.isRejected() && PrimaryKey.findCanonicalKey(table.getDefinition()).isPresent();
    jobs.add(
        new RunningJob(
            key,
            files,
            plan,
            maxTaskCount,
            jobThreads.submit(
                () -> isKeyed ? keyedJobs.runRewrite(key.tableId(), plan, job) : job.runJob())));
  }

  /** Releases the files of {@code job} if it has ended, and returns whether it has. */
  private boolean collectJob(RunningJob job, long nowMillis) {
    if (!job.result.isDone()) {
      if (!fileSets.containsKey(job.key)) {
        job.result.cancel(true);
      }
      return false;
    }
    if (job.plan.changesLayout()) {
      spareSpace.recordRewriteEnd();
    }
    String problem;
    try {
      problem =
          Futures.await(job.result) instanceof CommitResult.Conflict(String reason) ? reason : "";
      job.files.clearOutage(job.plan.inputs());
      if (!problem.isEmpty()) {
        job.files.invalidate();
      } else if (job.plan.operation() == TableChange.Operation.COMPACT) {
        job.files.setJobsFailing(false);
        recordSuccess();
      }
    } catch (LogLakeException exception) {
      problem = String.valueOf(exception.getMessage());
      job.files.setJobsFailing(true);
      if (exception.getErrorCode() == ErrorCode.UNAVAILABLE) {
        job.files.recordOutage(job.plan.inputs(), nowMillis);
      }
      recordFailure(exception, nowMillis);
    }
    for (DataFile file : job.plan.inputs()) {
      // After a commit, the delay lets the local replica report the removal first.
      job.files.releaseFile(file, nowMillis + RETRY_DELAY.toMillis());
      if (problem.contains(file.path())) {
        job.files.markUnreadable(file, nowMillis + UNREADABLE_FILE_DELAY.toMillis());
      }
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
