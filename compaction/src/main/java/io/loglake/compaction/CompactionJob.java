package io.loglake.compaction;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.format.EncodedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * Runs the tasks of one {@link JobPlan}, checks that no row changed, and commits. It blocks its
 * thread.
 */
final class CompactionJob {
  private final Catalog catalog;
  private final ObjectStore store;
  private final TaskDispatcher dispatcher;
  private final long targetFileBytes;
  private final FileSet.Key key;
  private final TableSchema schema;
  private final JobPlan plan;

  CompactionJob(
      Catalog catalog,
      ObjectStore store,
      TaskDispatcher dispatcher,
      long targetFileBytes,
      FileSet.Key key,
      TableSchema schema,
      JobPlan plan) {
    this.catalog = catalog;
    this.store = store;
    this.dispatcher = dispatcher;
    this.targetFileBytes = targetFileBytes;
    this.key = key;
    this.schema = schema;
    this.plan = plan;
  }

  /**
   * Files of a job that fails or conflicts are never deleted here; garbage collection finds them.
   */
  CommitResult runJob() {
    boolean isMerge = plan.operation() == Operation.COMPACT;
    List<DataFile> readFiles =
        plan.inputs().stream()
            .filter(file -> !RetentionPolicy.isFullyExpired(file, plan.expiryMillis()))
            .toList();
    checkReachable(readFiles);
    List<MergeTask.Result> results =
        runTasks(
            isMerge
                ? createMergeTasks()
                : readFiles.stream().map(this::createRetentionTask).toList());
    List<DataFile> outputs =
        new ArrayList<>(results.stream().flatMap(result -> result.storedFiles().stream()).toList());
    outputs.addAll(
        mergeReturnedFiles(
            results.stream().flatMap(result -> result.returnedFiles().stream()).toList()));
    verifySum(
        "rowCount",
        readFiles,
        outputs,
        DataFile::rowCount,
        results.stream().mapToLong(MergeTask.Result::expiredRowCount).sum());
    verifySum(
        "rowChecksum",
        readFiles,
        outputs,
        DataFile::rowChecksum,
        results.stream().mapToLong(MergeTask.Result::expiredChecksum).sum());
    if (!isMerge && !isRetentionUnchanged()) {
      return new CommitResult.Conflict("The retention option changed: tableId=" + key.tableId());
    }
    return key.isRejected()
        ? catalog.replaceRejectedFiles(key.tableId(), plan.operation(), plan.inputs(), outputs)
        : catalog.replaceFiles(key.tableId(), plan.operation(), plan.inputs(), outputs);
  }

  /**
   * The plan came from the local replica, which may be stale, and its tasks may have taken minutes.
   * Fails with the paths of all unreachable {@code files}. A task would find only one of them for
   * each attempt, so the other files might never merge.
   */
  private boolean isRetentionUnchanged() {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return snapshot
          .findTable(key.tableId())
          .filter(
              table ->
                  Objects.equals(
                      TableOptions.parse(table.getDefinition()).retention(), plan.retention()))
          .isPresent();
  private void checkReachable(List<DataFile> files) {
    List<String> paths =
        files.stream()
            .map(
                file ->
                    store
                        .readRanges(
                            file.path(),
                            List.of(new ByteRange(0, 1)),
                            ObjectStore.ReadPriority.BACKGROUND)
                        .handle((_, failure) -> Optional.ofNullable(failure).map(_ -> file.path())))
            .toList()
            .stream()
            .flatMap(read -> Futures.await(read).stream())
            .toList();
    if (!paths.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "Input files are unreachable: paths=" + paths);
    }
  }

  private List<MergeTask> createMergeTasks() {
    // Splitting a small job by time would only make small files; level-1 files are already split.
    boolean separatesOutliers =
        plan.outputLevel() == 1
            && plan.inputs().stream().mapToLong(DataFile::sizeBytes).sum() > targetFileBytes / 3;
    TimeRange mainTimes =
        separatesOutliers
            ? TimeSampler.estimateMainTimes(store, schema, plan.inputs())
            : TimeRange.ALL;
    List<List<BucketRange>> parts =
        BucketPartitioner.partitionBuckets(plan.inputs(), targetFileBytes);
    return parts.stream()
        .map(
            buckets ->
                new MergeTask(
                    key.tableId(),
                    schema,
                    plan.inputs().stream()
                        .filter(file -> buckets.stream().anyMatch(file.buckets()::overlaps))
                        .toList(),
                    buckets,
                    plan.outputLevel(),
                    targetFileBytes,
                    Long.MIN_VALUE,
                    mainTimes,
                    parts.size() > 1,
        .filter(task -> !task.inputs().isEmpty())
        .toList();
  }

  private MergeTask createRetentionTask(DataFile file) {
    return new MergeTask(
        key.tableId(),
        schema,
        List.of(file),
        List.of(file.buckets()),
        file.level(),
        targetFileBytes,
        plan.expiryMillis(),
        new TimeRange(plan.expiryMillis(), Long.MAX_VALUE),
        false,
  }

  private List<MergeTask.Result> runTasks(List<MergeTask> tasks) {
    List<CompletableFuture<byte[]>> responses =
        tasks.stream().map(task -> dispatcher.submitTask(task, plan.isUrgent())).toList();
    try {
      return responses.stream()
          .map(response -> Json.decode(Futures.await(response), MergeTask.Result.class))
          .toList();
    } finally {
      responses.forEach(response -> response.cancel(true));
    }
  }

  /** Joins the late rows of all tasks, which would otherwise be one small file for each task. */
  private List<DataFile> mergeReturnedFiles(List<EncodedFile> files) {
    if (files.isEmpty()) {
      return List.of();
    }
    ObjectStore returnedStore = new MemoryObjectStore();
    files.forEach(
        encoded ->
            Futures.await(returnedStore.writeObject(encoded.file().path(), encoded.content())));
    MergeTask task =
        new MergeTask(
            key.tableId(),
            schema,
            files.stream().map(EncodedFile::file).toList(),
            List.of(BucketRange.ALL),
            plan.outputLevel(),
            targetFileBytes,
            Long.MIN_VALUE,
            TimeRange.ALL,
            false,
            false);
    return new MergeRunner(
            task,
            returnedStore,
            store,
            () -> catalog.allocateFilePath(key.tableId()),
            Thread.currentThread()::isInterrupted)
        .runTask()
        .storedFiles();
  }

  private void verifySum(
      String name,
      List<DataFile> inputs,
      List<DataFile> outputs,
      ToLongFunction<DataFile> value,
      long expiredSum) {
    long expected = inputs.stream().mapToLong(value).sum();
    long actual = outputs.stream().mapToLong(value).sum() + expiredSum;
    if (actual != expected) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "Rewritten files differ from their inputs in %s: tableId=%d, expected=%d, actual=%d"
              .formatted(name, key.tableId(), expected, actual));
    }
  }
}
