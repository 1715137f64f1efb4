package io.loglake.catalog.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.KeyChange;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.StagedBatch;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one snapshot changes in one table.
 *
 * @param definition the new definition, with CREATE and ALTER
 * @param positions the source positions that advance; with ALTER and no definition, all positions
 * @param minInsertedMillis see {@link io.loglake.catalog.Catalog.FileChange}
 * @param stagedBatch the new records of a table with a primary key
 */
public record TableUpdate(
    long tableId,
    Operation operation,
    @Nullable TableDefinition definition,
    List<DataFile> addedFiles,
    List<RemovedFile> removedFiles,
    List<DataFile> addedRejectedFiles,
    List<DataFile> removedRejectedFiles,
    Map<Integer, SourcePosition> positions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long minInsertedMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StagedBatch stagedBatch,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable KeyChange keyChange) {
  public TableUpdate(
      long tableId,
      Operation operation,
      @Nullable TableDefinition definition,
      List<DataFile> addedFiles,
      List<RemovedFile> removedFiles,
      List<DataFile> addedRejectedFiles,
      List<DataFile> removedRejectedFiles,
      Map<Integer, SourcePosition> positions) {
    this(
        tableId,
        operation,
        definition,
        addedFiles,
        removedFiles,
        addedRejectedFiles,
        removedRejectedFiles,
        positions,
        null,
        null,
        null);
  }

  static TableUpdate createForStaging(
      long tableId, StagedBatch batch, Map<Integer, SourcePosition> positions) {
    return new TableUpdate(
        tableId,
        Operation.APPEND,
        null,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        positions,
        null,
        batch,
        null);
  }

  /** Returns the paths of the objects that the table may not have had before this update. */
  public Stream<String> streamAddedPaths() {
    return Stream.concat(
        Stream.of(
                addedFiles.stream(),
                addedRejectedFiles.stream(),
                Stream.ofNullable(stagedBatch).flatMap(StagedBatch::streamFiles))
            .flatMap(Function.identity())
            .map(DataFile::path),
        Stream.ofNullable(keyChange).flatMap(KeyChange::streamAddedPaths));
  }

  /** A file to remove, and its manifest entry if it is settled. */
  public record RemovedFile(DataFile file, @Nullable String manifestPath, int manifestIndex) {}

  static TableUpdate createForDdl(Operation operation, TableDefinition definition) {
    return new TableUpdate(
        definition.tableId(),
        operation,
        operation == Operation.DROP ? null : definition,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        Map.of());
  }

  /**
   * Returns the net effect of a transaction. A table has one CREATE with its files, or one DROP, or
   * at most one ALTER followed by at most one of {@code fileUpdates}.
   */
  static List<TableUpdate> combineUpdates(
      List<TableUpdate> ddlUpdates, List<TableUpdate> fileUpdates) {
    Map<Long, TableUpdate> ddlByTableId = new LinkedHashMap<>();
    for (TableUpdate update : ddlUpdates) {
      ddlByTableId.merge(update.tableId, update, TableUpdate::combineDdl);
    }
    List<TableUpdate> existingTableUpdates = new ArrayList<>();
    for (TableUpdate files : fileUpdates) {
      if (ddlByTableId.get(files.tableId) instanceof TableUpdate ddl
          && ddl.operation == Operation.CREATE) {
        ddlByTableId.put(
            files.tableId,
            new TableUpdate(
                files.tableId,
                Operation.CREATE,
                ddl.definition,
                files.addedFiles,
                List.of(),
                files.addedRejectedFiles,
                List.of(),
                Map.of(),
                null,
                files.stagedBatch,
                files.keyChange));
      } else {
        existingTableUpdates.add(files);
      }
    }
    return Stream.concat(ddlByTableId.values().stream(), existingTableUpdates.stream()).toList();
  }

  /** Returns null for a table that is created and dropped. */
  private static @Nullable TableUpdate combineDdl(TableUpdate earlier, TableUpdate later) {
    if (earlier.operation != Operation.CREATE) {
      return later;
    }
    return later.definition == null ? null : createForDdl(Operation.CREATE, later.definition);
  }

  /** Returns whether this removes every file of the table, without listing them. */
  public boolean removesAllFiles() {
    return operation == Operation.DROP || operation == Operation.TRUNCATE;
  }

  TableChange toChange(long snapshotId, @Nullable TableState previous) {
    return new TableChange(
        tableId,
        snapshotId,
        operation,
        addedFiles,
        removedFiles.stream().map(RemovedFile::file).toList(),
        previous != null
            && removedFiles.stream()
                .anyMatch(removed -> previous.getKeyState().findVector(removed.file()) != null));
  }
}
