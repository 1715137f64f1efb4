package io.loglake.compaction;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CommitResult;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.BucketPaths;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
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
  private final MergeCandidates.Key key;
  private final TableSchema schema;
  private final JobPlan plan;
  private final IntSupplier maxRunningTaskCount;

  CompactionJob(
      Catalog catalog,
      ObjectStore store,
      TaskDispatcher dispatcher,
      long targetFileBytes,
      MergeCandidates.Key key,
      TableSchema schema,
      JobPlan plan,
      IntSupplier maxRunningTaskCount) {
    this.maxRunningTaskCount = maxRunningTaskCount;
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
    List<DataFile> outputs = rewriteFiles(OmittedRows.NONE);
    // The plan came from the local replica, which may be stale, and its tasks may take minutes.
    return key.isRejected()
        ? catalog.replaceRejectedFiles(
            key.tableId(), plan.operation(), plan.inputs(), outputs, plan.retention())
        : catalog.replaceFiles(
            key.tableId(), plan.operation(), plan.inputs(), outputs, plan.retention());
  }

  /** Returns the outputs, and commits nothing. */
  List<DataFile> rewriteFiles(OmittedRows omittedRows) {
    boolean isMerge = plan.operation() == Operation.COMPACT;
    List<DataFile> readFiles =
        plan.inputs().stream()
            .filter(file -> !RetentionPolicy.isFullyExpired(file, plan.expiryMillis()))
            .toList();
    checkReachable(readFiles);
    List<MergeTask.Result> results =
        runTasks(
            (isMerge
                    ? createMergeTasks().stream()
                    : readFiles.stream().map(this::createRetentionTask))
                .map(task -> task.omitRows(omittedRows))
                .toList());
    List<DataFile> outputs =
        new ArrayList<>(results.stream().flatMap(result -> result.storedFiles().stream()).toList());
    outputs.addAll(
        mergeReturnedFiles(
            results.stream().flatMap(result -> result.returnedFiles().stream()).toList()));
    verifyRewrite(key.tableId(), readFiles, outputs, results);
    long droppedRowCount = results.stream().mapToLong(MergeTask.Result::droppedRowCount).sum();
    if (isMerge && droppedRowCount != omittedRows.countRows()) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "A merge dropped the wrong number of rows: tableId=%d, expectedCount=%d, droppedRowCount=%d"
              .formatted(key.tableId(), omittedRows.countRows(), droppedRowCount));
    }
    return outputs;
  }

  /**
   * Fails with the paths of all unreachable {@code files}. A task would find only one of them for
   * each attempt, so the other files might never merge.
   */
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
    TimeRange mainTimes =
        plan.separatesOutliers(targetFileBytes)
            ? TimeSampler.computeMainTimes(TimeSampler.sampleTimes(store, schema, plan.inputs()))
            : TimeRange.ALL;
    List<List<BucketRange>> parts = plan.partitionBuckets(targetFileBytes);
    List<Long> timeBoundaries =
        plan.computeTimeBoundaries(
            targetFileBytes, () -> TimeSampler.sampleTimes(store, schema, plan.inputs()));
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
                    timeBoundaries,
                    parts.size() > 1,
                    false,
                    plan.changesLayout(),
                    null))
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
        List.of(),
        false,
        plan.inputs().size() == 1,
        false,
        null);
  }

  private List<MergeTask.Result> runTasks(List<MergeTask> tasks) {
    List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    try {
      for (MergeTask task : tasks) {
        int awaitedIndex = responses.size() - maxRunningTaskCount.getAsInt();
        if (awaitedIndex >= 0) {
          Futures.await(responses.get(awaitedIndex));
        }
        responses.add(dispatcher.submitTask(task, plan.isUrgent()));
      }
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
            List.of(),
            false,
            false,
            false,
            null);
    return new MergeRunner(
            task,
            returnedStore,
            store,
            () -> BucketPaths.addBuckets(catalog.allocateFilePath(key.tableId()), BucketRange.ALL),
            Thread.currentThread()::isInterrupted)
        .runTask()
        .storedFiles();
  }

  /** Throws unless {@code outputs} and the rows that the tasks dropped add up to {@code inputs}. */
  static void verifyRewrite(
      long tableId, List<DataFile> inputs, List<DataFile> outputs, List<MergeTask.Result> results) {
    verifySum(
        tableId,
        "rowCount",
        inputs,
        outputs,
        DataFile::rowCount,
        results.stream().mapToLong(MergeTask.Result::droppedRowCount).sum());
    verifySum(
        tableId,
        "rowChecksum",
        inputs,
        outputs,
        DataFile::rowChecksum,
        results.stream().mapToLong(MergeTask.Result::droppedChecksum).sum());
  }

  private static void verifySum(
      long tableId,
      String name,
      List<DataFile> inputs,
      List<DataFile> outputs,
      ToLongFunction<DataFile> value,
      long droppedSum) {
    long expected = inputs.stream().mapToLong(value).sum();
    long actual = outputs.stream().mapToLong(value).sum() + droppedSum;
    if (actual != expected) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "Rewritten files differ from their inputs in %s: tableId=%d, expected=%d, actual=%d"
              .formatted(name, tableId, expected, actual));
    }
  }
}
