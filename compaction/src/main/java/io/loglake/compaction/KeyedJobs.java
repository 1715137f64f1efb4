package io.loglake.compaction;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.CommitResult;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.KeyChange;
import io.loglake.core.table.KeyState;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.StagedBatch;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.format.DayPartitioner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that change the files of a table with a primary key. Each blocks its thread, and leaves
 * the files of a failure to garbage collection. See docs/internals/primary-keys.md.
 */
record KeyedJobs(
    Catalog catalog,
    ObjectStore store,
    TaskDispatcher dispatcher,
    CompactionSettings settings,
    KeyCommitLocks locks) {
  /** A publication takes further batches up to this many files. */
  private static final int MAX_STAGED_FILE_COUNT = 1024;

  private static final int MAX_MIN_PART_COUNT = 16;
  private static final int MAX_PUBLICATION_ATTEMPT_COUNT = 3;

  /** Turns the oldest staged batches into rows. */
  CommitResult publishBatches(long tableId) throws InterruptedException {
    return locks.runExclusively(
        tableId,
        () -> {
          // Only the statements that started before the lock was taken can commit meanwhile.
          CommitResult result = tryPublish(tableId);
          for (int attempt = 1;
              attempt < MAX_PUBLICATION_ATTEMPT_COUNT && result instanceof CommitResult.Conflict;
              attempt++) {
            result = tryPublish(tableId);
          }
          return result;
        });
  }

  private CommitResult tryPublish(long tableId) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      if (!(snapshot.findTable(tableId).orElse(null) instanceof TableSnapshot table)
          || table.getKeyState().stagedBatches().isEmpty()) {
        return new CommitResult.Committed(snapshot.getSnapshotId());
      }
      KeyState state = table.getKeyState();
      TableSchema schema = table.getDefinition().schema();
      PrimaryKey key = PrimaryKey.findKey(table.getDefinition()).orElseThrow();
      List<StagedBatch> batches = selectBatches(state.stagedBatches());
      List<KeyTask.Source> sources = new ArrayList<>();
      for (StagedBatch batch : batches) {
        batch
            .dataFiles()
            .forEach(
                file -> sources.add(new KeyTask.Source(file, batch.snapshotId(), false, null)));
        batch
            .tombstoneFiles()
            .forEach(file -> sources.add(new KeyTask.Source(file, batch.snapshotId(), true, null)));
      }
      List<DataFile> targets =
          findTargets(table, key, Lists.transform(sources, KeyTask.Source::file));
      KeyTask.Result resolution =
          dispatcher.runKeyTask(
              new KeyTask(
                  schema,
                  key,
                  BucketRange.ALL,
                  sources,
                  targets,
                  state.deletionVectors(),
                  state.tombstoneFiles()));
      List<DataFile> outputs =
          mergeRecords(
              tableId,
              schema,
              selectKeptFiles(batches, StagedBatch::dataFiles, resolution),
              resolution);
      List<DataFile> newTombstoneFiles =
          selectKeptFiles(batches, StagedBatch::tombstoneFiles, resolution);
      List<DataFile> mergedTombstoneFiles = selectMergedTombstoneFiles(state, newTombstoneFiles);
      KeyChange change =
          new KeyChange(
              state.version(),
              new VectorWriter(catalog, store, tableId)
                  .extendVectors(targets, state, resolution.deletedRows()),
              batches.stream().map(StagedBatch::snapshotId).toList(),
              mergeRecords(
                  tableId,
                  key.createTombstoneSchema(schema),
                  Stream.concat(newTombstoneFiles.stream(), mergedTombstoneFiles.stream()).toList(),
                  resolution),
              mergedTombstoneFiles);
      return catalog.replaceFiles(
          new Catalog.FileChange(
              table.getDefinition(),
              Operation.APPEND,
              List.of(),
              outputs,
              List.of(),
              batches.stream().flatMap(batch -> batch.rejectedFiles().stream()).toList(),
              null,
              change),
          null);
    }
  }

  /** Returns the files of {@code table} that may have a key of {@code sources}. */
  static List<DataFile> findTargets(TableSnapshot table, PrimaryKey key, List<DataFile> sources) {
    return sources.isEmpty()
        ? List.of()
        : table.findFiles(
            BucketRange.ALL,
            key.containsTimeColumn(table.getDefinition().schema())
                ? DayPartitioner.computeTimeRange(sources)
                : TimeRange.ALL);
  }

  private List<StagedBatch> selectBatches(List<StagedBatch> batches) {
    long maxBytes =
        Math.max(settings.getMaxJobBytes(), settings.targetFileBytes() * dispatcher.countSlots());
    int count = 0;
    for (long fileCount = 0, sizeBytes = 0;
        count < batches.size() && fileCount < MAX_STAGED_FILE_COUNT && sizeBytes < maxBytes;
        count++) {
      fileCount += batches.get(count).streamFiles().count();
      sizeBytes += batches.get(count).streamFiles().mapToLong(DataFile::sizeBytes).sum();
    }
    return batches.subList(0, count);
  }

  private static List<DataFile> selectKeptFiles(
      List<StagedBatch> batches,
      Function<StagedBatch, List<DataFile>> files,
      KeyTask.Result resolution) {
    return batches.stream()
        .map(files)
        .flatMap(List::stream)
        .filter(
            file ->
                !(resolution.discardedRows().get(file.path()) instanceof RowPositions discarded
                    && discarded.rowCount() == file.rowCount()))
        .toList();
  }

  /**
   * A small file joins the new ones if they have half its rows, so that a table has few files and a
   * row few rewrites.
   */
  private List<DataFile> selectMergedTombstoneFiles(KeyState state, List<DataFile> newFiles) {
    List<DataFile> selected = new ArrayList<>();
    long rowCount = newFiles.stream().mapToLong(DataFile::rowCount).sum();
    for (DataFile file :
        state.tombstoneFiles().stream()
            .sorted(Comparator.comparingLong(DataFile::rowCount))
            .toList()) {
      if (settings.isSmall(file) && file.rowCount() <= 2 * rowCount) {
        selected.add(file);
        rowCount += file.rowCount();
      }
    }
    return selected;
  }

  private List<DataFile> mergeRecords(
      long tableId, TableSchema schema, List<DataFile> inputs, KeyTask.Result resolution) {
    if (inputs.isEmpty()) {
      return List.of();
    }
    JobPlan plan =
        JobPlan.createPublication(
            inputs,
            Integer.highestOneBit(Math.clamp(dispatcher.countSlots(), 1, MAX_MIN_PART_COUNT)));
    OmittedRows discarded =
        new OmittedRows(Map.of(), resolution.discardedRows()).selectFiles(inputs);
    return new CompactionJob(
            catalog,
            store,
            dispatcher,
            settings.targetFileBytes(),
            new MergeCandidates.Key(tableId, false),
            schema,
            plan,
            () -> Integer.MAX_VALUE)
        .rewriteFiles(Objects.requireNonNullElse(discarded, OmittedRows.NONE));
  }

  /**
   * Runs {@code job} without the deleted rows of its inputs. Rows that are deleted meanwhile get
   * deletion vectors in the outputs.
   */
  CommitResult runRewrite(long tableId, JobPlan plan, CompactionJob job)
      throws InterruptedException {
    // The open snapshot keeps the vectors from garbage collection.
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      if (!(snapshot.findTable(tableId).orElse(null) instanceof TableSnapshot table)) {
        return createDropConflict(tableId);
      }
      Map<String, DeletionVector> appliedVectors = table.getKeyState().selectVectors(plan.inputs());
      List<DataFile> outputs = job.rewriteFiles(new OmittedRows(appliedVectors, Map.of()));
      return locks.runExclusively(
          tableId, () -> commitRewrite(tableId, plan, appliedVectors, outputs));
    }
  }

  private CommitResult commitRewrite(
      long tableId,
      JobPlan plan,
      Map<String, DeletionVector> appliedVectors,
      List<DataFile> outputs) {
    Map<String, DeletionVector> inputVectors = appliedVectors;
    Map<String, DeletionVector> outputVectors = Map.of();
    CommitResult result = createDropConflict(tableId);
    for (long attemptedVersion = -1; !(result instanceof CommitResult.Committed); ) {
      try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
        if (!(snapshot.findTable(tableId).orElse(null) instanceof TableSnapshot table)
            || table.getKeyState().version() == attemptedVersion) {
          break;
        }
        attemptedVersion = table.getKeyState().version();
        Map<String, DeletionVector> latestVectors =
            table.getKeyState().selectVectors(plan.inputs());
        if (!latestVectors.equals(inputVectors)) {
          inputVectors = latestVectors;
          outputVectors =
              moveDeletions(
                  table.getDefinition(), plan.inputs(), appliedVectors, latestVectors, outputs);
        }
        result =
            catalog.replaceFiles(
                new Catalog.FileChange(
                    table.getDefinition(),
                    plan.operation(),
                    plan.inputs(),
                    outputs,
                    List.of(),
                    List.of(),
                    null,
                    new KeyChange(attemptedVersion, outputVectors)),
                plan.retention());
      }
    }
    return result;
  }

  /**
   * Returns the vectors of {@code outputs} for the rows that {@code latestVectors} add. Their keys
   * are unique in the outputs.
   */
  private Map<String, DeletionVector> moveDeletions(
      TableDefinition table,
      List<DataFile> inputs,
      Map<String, DeletionVector> appliedVectors,
      Map<String, DeletionVector> latestVectors,
      List<DataFile> outputs) {
    VectorWriter writer = new VectorWriter(catalog, store, table.tableId());
    Map<DataFile, @Nullable RowPositions> newRows = new HashMap<>();
    long erasureId = 0;
    for (DataFile input : inputs) {
      DeletionVector applied = appliedVectors.get(input.path());
      if (latestVectors.get(input.path()) instanceof DeletionVector latest
          && !latest.equals(applied)) {
        BitSet positions = writer.readPositions(latest);
        positions.andNot(writer.readPositions(applied));
        newRows.put(input, RowPositions.compressBitmap(positions));
        erasureId =
            latest.erasureId() > (applied == null ? 0 : applied.erasureId())
                ? Math.max(erasureId, latest.erasureId())
                : erasureId;
      }
    }
    KeyTask search =
        KeyTask.createSearch(
            table.schema(), PrimaryKey.findKey(table).orElseThrow(), newRows, outputs, Map.of());
    long newErasureId = erasureId;
    return Map.copyOf(
        Maps.transformValues(
            writer.extendVectors(
                outputs, KeyState.EMPTY, dispatcher.runKeyTask(search).deletedRows()),
            vector -> vector.withErasureId(newErasureId)));
  }

  private static CommitResult createDropConflict(long tableId) {
    return new CommitResult.Conflict("Table does not exist: tableId=" + tableId);
  }
}
