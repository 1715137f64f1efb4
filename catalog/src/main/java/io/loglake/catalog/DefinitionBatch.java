package io.loglake.catalog;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.Catalog.FileChange;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Changes of tables, their files and properties for {@link Catalog#commitTransaction}. Each change
 * is validated when it is added, against the catalog and the earlier changes; an invalid one throws
 * and is not added.
 */
public interface DefinitionBatch {
  /** After more skipped drops, a catalog refuses to restore the backup of another one. */
  int MAX_SKIPPED_DROP_COUNT = 1000;

  /** Includes this batch's changes. The id of a new table is provisional unless it was reserved. */
  Optional<TableDefinition> findTable(String name);

  /** Includes this batch's changes. */
  Optional<TableDefinition> findTable(long tableId);

  /** Returns all tables by name, with this batch's changes. */
  List<TableDefinition> listTables();

  /** As {@link #findTable(String)}; throws {@code UNDEFINED_TABLE}. */
  TableDefinition getTable(String name);

  void createTable(String name, List<ColumnDefinition> columns, Map<String, String> options);

  /** {@code reservedTableId} is from {@link Catalog#reserveTableId}. */
  void createTable(
      long reservedTableId,
      String name,
      List<ColumnDefinition> columns,
      Map<String, String> options);

  void addColumn(String tableName, ColumnDefinition column);

  void alterColumnType(String tableName, String columnName, DataType type);

  void dropNotNull(String tableName, String columnName);

  void setTableOptions(String tableName, Map<String, String> options);

  /** The table keeps its id and its topic. */
  void renameTable(String tableName, String newName);

  void renameColumn(String tableName, String columnName, String newName);

  void dropColumn(String tableName, String columnName);

  void dropTable(String tableName);

  /**
   * Changes the files of the table with the id of {@code change.table()}, unless this batch drops
   * it. Call it after all DDL, at most once for each table. Throws {@code SERIALIZATION_FAILURE} if
   * another transaction dropped the table or changed one of its columns.
   */
  void changeFiles(FileChange change);

  /**
   * Throws {@code UNAVAILABLE}, now or at the commit, if the catalog was restored after {@code
   * snapshotId}.
   */
  void requireSnapshot(long snapshotId);

  /**
   * Makes the commit throw {@code SERIALIZATION_FAILURE} if a statement has changed table {@code
   * tableId} after {@code snapshotId}. Ingest, compaction and retention are not statements.
   */
  void requireUnchanged(long tableId, long snapshotId);

  /** As {@link #requireUnchanged}, and also if ingest has added a row or a rejected record. */
  void requireNoAppends(long tableId, long snapshotId);

  /**
   * As {@link #requireNoAppends}, but allows the statements that the local replica has and that
   * added no file. Throws at once for any other that it has.
   */
  void requireNoNewRows(long tableId, long snapshotId);

  /**
   * Throws {@code SERIALIZATION_FAILURE} if the local replica already violates a {@link
   * #requireUnchanged} or {@link #requireNoAppends} of this batch.
   */
  void checkRequiredTables();

  /** Declares that a {@code DROP ... IF EXISTS} of this batch did not find {@code name}. */
  void recordSkippedDrop(DefinitionKind kind, String name);

  /**
   * Runs {@code check} before each attempt to submit this batch. If it throws, there is no further
   * attempt, and the commit fails: with {@code UNAVAILABLE} if an earlier one may have succeeded.
   */
  void setCancellationCheck(Runnable check);

  /** Returns the values whose keys start with {@code keyPrefix}, with this batch's changes. */
  Map<String, String> findProperties(String keyPrefix);

  /** Returns the sum of {@link PropertyLimit#measureProperty} over {@link #findProperties}. */
  long measureProperties(String keyPrefix);

  /** Includes this batch's changes. */
  Optional<String> findProperty(String key);

  /** A null {@code value} deletes the property. */
  void setProperty(String key, @Nullable String value);
}
