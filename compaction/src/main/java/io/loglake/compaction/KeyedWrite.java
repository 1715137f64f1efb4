package io.loglake.compaction;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.KeyChange;
import io.loglake.core.table.KeyState;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.RowConflictException;
import io.loglake.core.table.RowIdSet;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link KeyChange} of one transaction on a table with a primary key. It keeps its
 * work on each file, so after a concurrent commit it handles only the files that changed. One
 * thread uses it.
 */
final class KeyedWrite {
  /**
   * Bounds the heap of the searches of all statements of this process, which no query accounts for.
   */
  private static final Semaphore SEARCH_PERMITS = new Semaphore(2, true);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** After this time, the statement races a running job instead of waiting for it. */
  private static final Duration JOB_WAIT_TIMEOUT = Duration.ofSeconds(30);

  private final PrimaryKey key;
  private final VectorWriter vectorWriter;
  private final List<DataFile> insertedFiles;
  private final Runnable cancellationCheck;
  private final long jobWaitDeadlineNanos = System.nanoTime() + JOB_WAIT_TIMEOUT.toNanos();
  private final Set<String> searchedPaths = new HashSet<>();

  /** The rows that have the key of an inserted row, and were live when their file was searched. */
  private final Map<String, RowPositions> matchesByPath = new HashMap<>();

  private final Map<String, FileResult> resultsByPath = new ConcurrentHashMap<>();
  private KeyChange change = new KeyChange(0, Map.of());

  /**
   * The effect on one file that has the vector {@code base}.
   *
   * @param vector null if no row of the file is deleted
   * @param removesKey whether a deleted row has no new version
   */
  private record FileResult(
      @Nullable DeletionVector base, @Nullable DeletionVector vector, boolean removesKey) {}

  KeyedWrite(
      PrimaryKey key,
      VectorWriter vectorWriter,
      List<DataFile> insertedFiles,
      Runnable cancellationCheck) {
    this.key = key;
    this.vectorWriter = vectorWriter;
    this.insertedFiles = insertedFiles;
    this.cancellationCheck = cancellationCheck;
  }

  /**
   * Returns the result of the last {@link #prepareChange}, or the change of a new or truncated
   * table.
   */
  KeyChange getChange() {
    return change;
  }

  String getReservedPath() {
    return KeyCommitLocks.getReservedPath(vectorWriter.tableId());
  }

  /** Returns whether a job would commit before this write could. */
  boolean shouldWait(FileReservations.Reply reply) {
    return reply.mergingPaths().contains(getReservedPath())
        && System.nanoTime() - jobWaitDeadlineNanos < 0;
  }

  /**
   * Marks {@code deletedRows} in new deletion vectors. Throws {@link RowConflictException} if one
   * of them is no longer live, or if another live row has an inserted key.
   */
  void prepareChange(
      TableSnapshot table, Map<DataFile, RowPositions> deletedRows, RowIdSet deletedIds) {
    KeyState state = table.getKeyState();
    List<DataFile> targets = KeyedJobs.findTargets(table, key, insertedFiles);
    searchKeys(table, targets.stream().filter(file -> searchedPaths.add(file.path())).toList());
    Map<String, FileResult> results =
        VectorWriter.mapFiles(
            Stream.concat(
                    deletedRows.keySet().stream(),
                    targets.stream().filter(file -> matchesByPath.containsKey(file.path())))
                .distinct()
                .toList(),
            file ->
                resultsByPath.get(file.path()) instanceof FileResult known
                        && Objects.equals(known.base, state.findVector(file))
                    ? known
                    : prepareFile(table, file, deletedRows.get(file)));
    resultsByPath.putAll(results);
    Map<String, DeletionVector> vectors = new HashMap<>();
    results.forEach(
        (path, result) -> {
          if (result.vector != null) {
            vectors.put(path, result.vector);
          }
        });
    if (results.values().stream().anyMatch(FileResult::removesKey)) {
      // Other files of these buckets may have earlier versions of the removed rows.
      TimeRange times =
          key.containsTimeColumn(table.getDefinition().schema())
              ? deletedIds.getTimes()
              : TimeRange.ALL;
      state
          .selectVectors(table.findFiles(deletedIds.getBuckets(), times))
          .forEach(vectors::putIfAbsent);
      vectors.replaceAll((_, vector) -> vector.withErasureId(state.version() + 1));
    }
    change = new KeyChange(state.version(), vectors);
  }

  private FileResult prepareFile(
      TableSnapshot table, DataFile file, @Nullable RowPositions deletedRows) {
    DeletionVector base = table.getKeyState().findVector(file);
    BitSet deadRows = vectorWriter.readPositions(base);
    BitSet deleted = deletedRows == null ? new BitSet() : deletedRows.decompressBitmap();
    BitSet liveMatches =
        matchesByPath.get(file.path()) instanceof RowPositions matches
            ? matches.decompressBitmap()
            : new BitSet();
    liveMatches.andNot(deadRows);
    int replacedCount = liveMatches.cardinality();
    liveMatches.andNot(deleted);
    if (deleted.intersects(deadRows) || !liveMatches.isEmpty()) {
      throw new RowConflictException(table.getDefinition().name());
    }
    return new FileResult(
        base,
        deletedRows == null ? null : vectorWriter.extendVector(file, base, deletedRows),
        deleted.cardinality() > replacedCount);
  }

  private void searchKeys(TableSnapshot table, List<DataFile> targets) {
    if (targets.isEmpty()) {
      return;
    }
    Map<DataFile, @Nullable RowPositions> sources = new HashMap<>();
    insertedFiles.forEach(file -> sources.put(file, null));
    while (!Uninterruptibles.tryAcquireUninterruptibly(SEARCH_PERMITS, POLL_INTERVAL)) {
      cancellationCheck.run();
    }
    try {
      matchesByPath.putAll(
          new KeyResolver(
                  KeyTask.createSearch(
                      table.getDefinition().schema(),
                      key,
                      sources,
                      targets,
                      table.getKeyState().deletionVectors()),
                  vectorWriter.store(),
                  KeyResolver.PASS_BYTES,
                  cancellationCheck)
              .runTask()
              .deletedRows());
    } finally {
      SEARCH_PERMITS.release();
    }
  }
}
