package io.loglake.catalog.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.loglake.catalog.RestoreOptions;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.ManifestStore;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.catalog.state.TableState;
import io.loglake.catalog.state.TableUpdate;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.KeyChange;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TimeRange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The tables of a backup, checked against the object store, without what the operator omits. */
public final class RestoredTables {
  private static final int MAX_LISTED_PATH_COUNT = 3;

  private final RestoreOptions options;
  private final Set<String> storedPaths;
  private final List<TableState.Image> tables = new ArrayList<>();
  private final List<TableState> partialTables = new ArrayList<>();
  private final List<String> omissions = new ArrayList<>();
  private final List<String> refusals = new ArrayList<>();

  private RestoredTables(RestoreOptions options, Set<String> storedPaths) {
    this.options = options;
    this.storedPaths = storedPaths;
  }

  /** Throws {@code UNAVAILABLE} if an object is missing and {@code options} do not omit it. */
  public static RestoredTables selectTables(
      CatalogState.Image image,
      RestoreOptions options,
      ObjectStore store,
      ManifestStore manifests) {
    checkTableNames(image, options);
    var result = new RestoredTables(options, listStoredPaths(image, options, store));
    for (TableState.Image table : image.baseSnapshot().tables()) {
      result.addTable(TableState.fromImage(table, manifests));
    }
    if (!result.refusals.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          ("The backup refers to missing objects; start all blob nodes and retry. If they are lost,"
                  + " or were deleted to free a full store, add a flag for each table: snapshotId=%d%n  %s")
              .formatted(image.baseSnapshot().snapshotId(), String.join("\n  ", result.refusals)));
    }
    return result;
  }

  List<TableState.Image> getTables() {
    return tables;
  }

  /** Returns the tables that are restored without some of their files. */
  List<TableState> getPartialTables() {
    return partialTables;
  }

  /** Returns a message for each table that is omitted in whole or in part. */
  List<String> getOmissions() {
    return omissions;
  }

  private static void checkTableNames(CatalogState.Image image, RestoreOptions options) {
    Set<String> names =
        image.baseSnapshot().tables().stream()
            .map(table -> table.definition().name())
            .collect(Collectors.toCollection(TreeSet::new));
    Set<String> unknownNames =
        Sets.difference(
            Sets.union(options.omittedTableNames(), options.partialTableNames()), names);
    if (!unknownNames.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_TABLE,
          "The backup lacks the tables %s: tables=%s".formatted(unknownNames, names));
    }
    Set<String> conflictingNames =
        Sets.intersection(options.omittedTableNames(), options.partialTableNames());
    if (!conflictingNames.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "A table takes either --omit-table or --omit-missing-files: tables=" + conflictingNames);
    }
  }

  /** Omits the replicas of nodes that missed a deletion, because repair will remove them. */
  private static Set<String> listStoredPaths(
      CatalogState.Image image, RestoreOptions options, ObjectStore store) {
    String prefix = ObjectPaths.getTablePrefix(image.header().storageId());
    // An omitted file is collected as an orphan, so it must not be merely unreachable.
    var listing =
        options.partialTableNames().isEmpty()
            ? store.listObjects(prefix)
            : store.listObjectsFromQuorum(prefix, Map.of());
    Set<String> paths =
        Futures.await(listing).stream()
            .map(ObjectStore.ObjectInfo::path)
            .collect(Collectors.toSet());
    return Sets.difference(paths, Futures.await(store.findDeletedObjects(paths)));
  }

  private void addTable(TableState table) {
    String name = table.getDefinition().name();
    if (options.omittedTableNames().contains(name)) {
      omissions.add("Omitted a table: table=%s, rowCount=%d".formatted(name, table.getRowCount()));
      return;
    }
    for (String path : table.listManifestPaths()) {
      if (!storedPaths.contains(path)) {
        refusals.add(
            "--omit-table %1$s, because a list of its files is missing: table=%1$s, rowCount=%2$d, path=%3$s"
                .formatted(name, table.getRowCount(), path));
        return;
      }
    }
    Optional<String> missingKeyPath =
        table.getKeyState().streamPaths().filter(path -> !storedPaths.contains(path)).findAny();
    if (missingKeyPath.isPresent() && !options.partialTableNames().contains(name)) {
      refusals.add(
          "--omit-missing-files %1$s or --omit-table %1$s: table=%1$s, path=%2$s"
              .formatted(name, missingKeyPath.get()));
      return;
    }
    // Without its deletion vector, a file would bring back replaced rows.
    Predicate<DataFile> isMissing =
        file ->
            !storedPaths.contains(file.path())
                || (table.getKeyState().findVector(file) instanceof DeletionVector vector
                    && !storedPaths.contains(vector.path()));
    List<DataFile> files =
        table.findFiles(BucketRange.ALL, TimeRange.ALL).stream().filter(isMissing).toList();
    List<DataFile> rejectedFiles = table.getRejectedFiles().stream().filter(isMissing).toList();
    if (files.isEmpty() && rejectedFiles.isEmpty() && missingKeyPath.isEmpty()) {
      tables.add(table.toImage());
    } else if (options.partialTableNames().contains(name)) {
      omissions.add(
          "Omitted missing files: "
              + describeFiles(table, files, rejectedFiles)
              + missingKeyPath.map(path -> ", firstKeyStatePath=" + path).orElse(""));
      partialTables.add(removeFiles(table, files, rejectedFiles).retainKeyFiles(storedPaths));
      tables.add(partialTables.getLast().toImage());
    } else {
      refusals.add(
          "--omit-missing-files %1$s or --omit-table %1$s: %2$s"
              .formatted(name, describeFiles(table, files, rejectedFiles)));
    }
  }

  private static TableState removeFiles(
      TableState table, List<DataFile> files, List<DataFile> rejectedFiles) {
    return table.applyUpdate(
        table.getVersion(),
        new TableUpdate(
            table.getDefinition().tableId(),
            TableChange.Operation.RETENTION,
            null,
            List.of(),
            table.locateFiles(files),
            List.of(),
            rejectedFiles,
            Map.of(),
            null,
            null,
            table.getKeyState().version() == 0
                ? null
                : new KeyChange(table.getKeyState().version(), Map.of())));
  }

  private static String describeFiles(
      TableState table, List<DataFile> files, List<DataFile> rejectedFiles) {
    return "table=%s, rowCount=%d, tableRowCount=%d, minTime=%s, maxTime=%s, rejectedRecordCount=%d, fileCount=%d, firstPaths=%s"
        .formatted(
            table.getDefinition().name(),
            files.stream().mapToLong(DataFile::rowCount).sum(),
            table.getRowCount(),
            formatTime(
                files.stream()
                    .mapToLong(file -> file.times().minMillis())
                    .min()
                    .orElse(Long.MIN_VALUE)),
            formatTime(
                files.stream()
                    .mapToLong(file -> file.times().maxMillis())
                    .max()
                    .orElse(Long.MIN_VALUE)),
            rejectedFiles.stream().mapToLong(DataFile::rowCount).sum(),
            files.size() + rejectedFiles.size(),
            Iterables.limit(
                Iterables.transform(Iterables.concat(files, rejectedFiles), DataFile::path),
                MAX_LISTED_PATH_COUNT));
  }

  private static String formatTime(long millis) {
    return millis == Long.MIN_VALUE || millis == Long.MAX_VALUE
        ? "NULL"
        : Instant.ofEpochMilli(millis).toString();
  }
}
