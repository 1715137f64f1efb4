package io.loglake.catalog.service;

import com.google.common.collect.Lists;
import io.loglake.catalog.backup.StoreOwnership;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.CatalogState.Header;
import io.loglake.catalog.state.CatalogState.History;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.CommandResult;
import io.loglake.catalog.state.Delta;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.catalog.state.OpenSnapshots.Usage;
import io.loglake.catalog.state.SnapshotState;
import io.loglake.catalog.state.TableState;
import io.loglake.catalog.state.TableUpdate;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.TableChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Expires snapshots and deletes the objects that no snapshot can use again. Every decision follows
 * from committed state and stays true later, so a deposed leader that still runs does no harm. An
 * unreadable manifest protects every object of its table that it could list. The ownership check
 * runs after the objects are chosen: a later owner starts from a backup that uses none of them.
 */
public final class GarbageCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(GarbageCollector.class);
  private static final int CONCURRENT_DELETE_COUNT = 32;

  /** Only earlier versions wrote objects below these prefixes. */
  private static final List<String> OBSOLETE_PREFIXES =
      List.of("catalog-seals/", "catalog-table-seals/");

  private final CatalogState state;
  private final ObjectStore objectStore;
  private final Function<Command, CommandResult> submitter;
  private final StoreOwnership ownership;
  private long purgedSnapshotId;

  GarbageCollector(
      CatalogState state,
      ObjectStore objectStore,
      Function<Command, CommandResult> submitter,
      StoreOwnership ownership) {
    this.state = state;
    this.objectStore = objectStore;
    this.submitter = submitter;
    this.ownership = ownership;
  }

  /**
   * Expires the snapshots before {@code maxSnapshotId} that were superseded by {@code cutoffMillis}
   * and are not open.
   */
  void expireSnapshots(long cutoffMillis, long maxSnapshotId, Usage usage) {
    History history = state.getHistory();
    long firstRetainedId =
        history.snapshots().stream()
            .filter(
                snapshot ->
                    snapshot.commit() != null
                        && snapshot.commit().catalogTimeMillis() <= cutoffMillis)
            .mapToLong(SnapshotState::snapshotId)
            .filter(snapshotId -> snapshotId <= Math.min(maxSnapshotId, usage.oldestOpenId()))
            .max()
            .orElse(0);
    if (firstRetainedId > history.header().firstRetainedSnapshotId()) {
      var _ =
          submitter.apply(
              new Command.AdvanceHeader(history.header().catalogId(), firstRetainedId, 0, 0, 0));
    }
  }

  /**
   * Removes the oldest snapshots, even open ones and that of the newest backup, until the others
   * fit {@code maxHeapBytes}. Their objects are left to {@link #collectOrphans}.
   */
  void truncateHistory(long maxHeapBytes) {
    Header header = state.getHeader();
    long firstId = state.findOldestSnapshotWithin(maxHeapBytes).snapshotId();
    if (firstId > header.firstStoredSnapshotId()) {
      var _ =
          submitter.apply(new Command.AdvanceHeader(header.catalogId(), firstId, firstId, 0, 0));
    }
  }

  /**
   * Deletes replaced and dropped objects once every node has seen their last snapshot expire.
   * Returns their count.
   */
  int collectReplacedObjects(Usage usage) {
    History history = state.getHistory();
    Header header = history.header();
    long firstStoredId = Math.min(header.firstRetainedSnapshotId(), usage.oldestReadableId());
    if (firstStoredId <= header.firstStoredSnapshotId()) {
      return 0;
    }
    List<String> paths = new ArrayList<>();
    List<SnapshotState> snapshots = history.snapshots();
    for (int index = 1;
        index < snapshots.size() && snapshots.get(index).snapshotId() <= firstStoredId;
        index++) {
      // The files of a removed manifest that is unreadable become orphans.
      visitRemovedPaths(
          snapshots.get(index - 1),
          snapshots.get(index),
          TableState::visitReadableObjectPaths,
          paths::add);
    }
    // Committing first keeps every stored snapshot readable. After a crash here the objects are
    // orphans.
    if (!submitter
        .apply(new Command.AdvanceHeader(header.catalogId(), 0, firstStoredId, 0, 0))
        .isApplied()) {
      return 0;
    }
    return deleteObjects(paths);
  }

  /**
   * Makes room in a store that refuses a backup: deletes the files that expired snapshots removed
   * without a replacement, although the newest backup lists them. It keeps manifests and the inputs
   * of compaction, which a restore needs. Returns the count. One thread calls it.
   */
  int purgeDiscardedFiles(Usage usage) {
    History history = state.getHistory();
    long lastId = Math.min(history.header().firstRetainedSnapshotId(), usage.oldestReadableId());
    List<String> paths = new ArrayList<>();
    List<SnapshotState> snapshots = history.snapshots();
    for (int index = 1; index < snapshots.size(); index++) {
      SnapshotState snapshot = snapshots.get(index);
      if (snapshot.snapshotId() <= purgedSnapshotId || snapshot.snapshotId() > lastId) {
        continue;
      }
      for (TableUpdate update : Objects.requireNonNull(snapshot.commit()).updates()) {
        if (!update.addedFiles().isEmpty()
            || !update.addedRejectedFiles().isEmpty()
            || update.operation() == TableChange.Operation.COMPACT) {
          continue;
        }
        if (update.removesAllFiles()) {
          TableState table = snapshots.get(index - 1).getTable(update.tableId());
          var _ = table.visitReadableObjectPaths(paths::add);
          paths.removeAll(Set.copyOf(table.listManifestPaths()));
        } else {
          update.removedFiles().forEach(removed -> paths.add(removed.file().path()));
          update.removedRejectedFiles().forEach(file -> paths.add(file.path()));
        }
      }
    }
    int deletedCount = deleteObjects(paths);
    if (deletedCount == paths.size()) {
      purgedSnapshotId = Math.max(purgedSnapshotId, lastId);
    }
    return deletedCount;
  }

  /**
   * Deletes the objects that no stored snapshot uses and that can no longer be committed. Returns
   * their count.
   */
  int collectOrphans(Usage usage) {
    History history = state.getHistory();
    Header header = history.header();
    if (header.backupPath() == null) {
      // The newest backup may be a late one of the previous owner, with unknown files.
      return 0;
    }
    if (usage.oldestReadableId() < header.firstStoredSnapshotId()) {
      // The objects of a truncated snapshot are still in use, and cannot be told from orphans.
      return 0;
    }
    Set<String> orphans =
        Futures.await(objectStore.listObjects(ObjectPaths.getTablePrefix(header.storageId())))
            .stream()
            .map(ObjectStore.ObjectInfo::path)
            .filter(
                path ->
                    ObjectPaths.parseTablePath(path)
                        .filter(object -> object.isFenced(header.uploadEpoch()))
                        .isPresent())
            .collect(Collectors.toCollection(TreeSet::new));
    for (String prefix : OBSOLETE_PREFIXES) {
      Futures.await(objectStore.listObjects(prefix + header.storageId() + "/"))
          .forEach(object -> orphans.add(object.path()));
    }
    if (orphans.isEmpty()) {
      return 0;
    }
    for (TableState table : history.snapshots().getFirst().tables().values()) {
      List<String> unreadablePaths = table.visitReadableObjectPaths(orphans::remove);
      if (!unreadablePaths.isEmpty()) {
        LOGGER.warn(
            "The orphans of a table stay while its manifests are unreadable: table={}, paths={}",
            table.getDefinition().name(),
            unreadablePaths);
        orphans.removeIf(
            path ->
                ObjectPaths.parseTablePath(path)
                    .filter(object -> object.tableId() == table.getDefinition().tableId())
                    .isPresent());
      }
    }
    for (SnapshotState snapshot : history.snapshots().subList(1, history.snapshots().size())) {
      Delta.Commit commit = Objects.requireNonNull(snapshot.commit());
      for (TableUpdate update : commit.updates()) {
        update.streamAddedPaths().forEach(orphans::remove);
      }
      if (commit.settlement() != null) {
        commit.settlement().manifests().forEach(manifest -> orphans.remove(manifest.path()));
      }
    }
    return deleteObjects(List.copyOf(orphans));
  }

  /** Returns the objects that a retained snapshot uses and the latest one does not. */
  public static List<String> listReplacedPaths(History history) {
    List<String> paths = new ArrayList<>();
    List<SnapshotState> snapshots = history.snapshots();
    for (int index = 1; index < snapshots.size(); index++) {
      if (snapshots.get(index).snapshotId() > history.header().firstRetainedSnapshotId()) {
        visitRemovedPaths(
            snapshots.get(index - 1),
            snapshots.get(index),
            TableState::visitObjectPaths,
            paths::add);
      }
    }
    return paths;
  }

  private static void visitRemovedPaths(
      SnapshotState before,
      SnapshotState after,
      BiConsumer<TableState, Consumer<String>> tableVisitor,
      Consumer<String> consumer) {
    for (TableUpdate update : Objects.requireNonNull(after.commit()).updates()) {
      if (update.removesAllFiles()) {
        tableVisitor.accept(before.getTable(update.tableId()), consumer);
        continue;
      }
      update.removedFiles().forEach(removed -> consumer.accept(removed.file().path()));
      update.removedRejectedFiles().forEach(file -> consumer.accept(file.path()));
      if (update.keyChange() != null && update.operation() != TableChange.Operation.CREATE) {
        Set<String> keptPaths =
            Stream.concat(
                    after.getTable(update.tableId()).getKeyState().streamPaths(),
                    update.streamAddedPaths())
                .collect(Collectors.toSet());
        before
            .getTable(update.tableId())
            .getKeyState()
            .streamPaths()
            .filter(path -> !keptPaths.contains(path))
            .forEach(consumer);
      }
      update.removedFiles().stream()
          .map(TableUpdate.RemovedFile::manifestPath)
          .filter(path -> path != null && !after.getTable(update.tableId()).hasManifest(path))
          .distinct()
          .forEach(consumer);
    }
  }

  /** An object whose deletion fails is found again as an orphan. */
  private int deleteObjects(List<String> paths) {
    if (!paths.isEmpty()) {
      ownership.checkOwnership();
    }
    int deletedCount = 0;
    for (List<String> group : Lists.partition(paths, CONCURRENT_DELETE_COUNT)) {
      List<CompletableFuture<Integer>> deletions =
          group.stream()
              .map(
                  path ->
                      objectStore
                          .deleteObject(path)
                          .handle((_, failure) -> failure == null ? 1 : 0))
              .toList();
      deletedCount += deletions.stream().mapToInt(Futures::await).sum();
    }
    if (deletedCount < paths.size()) {
      LOGGER.info(
          "Some deletions failed and are left to orphan collection: failedCount={}",
          paths.size() - deletedCount);
    }
    return deletedCount;
  }
}
