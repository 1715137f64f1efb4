package io.loglake.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Membership;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.KeyChange;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's client of the replicated catalog. It follows commits into a local replica. Methods are
 * thread-safe, block, and throw {@code UNAVAILABLE} when no quorum answers in time.
 */
public interface Catalog extends Membership {
  /** Opens a snapshot at least as new as every commit acknowledged before this call. */
  CatalogSnapshot openLatestSnapshot();

  /**
   * Opens one snapshot, waiting for the local replica if needed; throws {@code SNAPSHOT_EXPIRED}.
   */
  CatalogSnapshot openSnapshot(long snapshotId);

  /** Opens the newest snapshot of the local replica without a remote call. It may be stale. */
  CatalogSnapshot openLocalSnapshot();

  /** Returns the id of the oldest unexpired snapshot that the local replica knows. Never blocks. */
  long getFirstRetainedSnapshotId();

  /** Returns the commits that have not expired, oldest first. */
  List<SnapshotSummary> listSnapshots();

  /**
   * Calls {@code listener} in commit order after the local replica applies a change. A statement
   * may see the change first, and a listener that blocks delays the others. A replica that reloads
   * its state reports one ALTER or DROP per table instead of the commits that it missed.
   */
  void addChangeListener(Consumer<TableChange> listener);

  /** Calls {@code listener} after a node or a property changes. It must not block. */
  void addMetadataListener(Runnable listener);

  /**
   * Commits all changes that {@code builder} adds as one snapshot, or none, and returns once a
   * backup holds them. If a table or a property that {@code builder} has read changes first, it
   * runs again on a new batch. It never changes a table that has replaced the one that it first
   * saw. It returns a conflict only if a removed file is not live or an added file is past the
   * upload timeout.
   */
  CommitResult commitTransaction(Consumer<DefinitionBatch> builder);

  /**
   * As {@link #commitTransaction}, but a conflict throws {@code SERIALIZATION_FAILURE}. The methods
   * below that change one definition use this.
   */
  default void changeDefinitions(Consumer<DefinitionBatch> builder) {
    if (commitTransaction(builder) instanceof CommitResult.Conflict conflict) {
      throw new LogLakeException(ErrorCode.SERIALIZATION_FAILURE, conflict.reason());
    }
  }

  /** Returns a batch on the latest definitions, to validate changes without committing them. */
  DefinitionBatch createValidationBatch();

  /** Validates the options, assigns field ids and adds the hidden columns. */
  TableDefinition createTable(
      String name, List<ColumnDefinition> columns, Map<String, String> options);

  void addColumn(String tableName, ColumnDefinition column);

  /** Widens an integer or decimal column, or changes one between TIMESTAMP and TIMESTAMPTZ. */
  void alterColumnType(String tableName, String columnName, DataType type);

  void setTableOptions(String tableName, Map<String, String> options);

  void dropTable(String tableName);

  /**
   * Returns, from the local replica, the positions of table {@code tableId} when its drop
   * committed. They are empty unless it is the last dropped table of its name and topic.
   */
  Map<Integer, SourcePosition> getFinalPositions(long tableId, String tableName, String topicId);

  /** Returns a positive number that no other call returns, even after a restore. */
  long reserveId();

  /** Returns an id for one new table, so that its files can be written before it is created. */
  long reserveTableId();

  /** Returns a unique object path for a new file of a table. Only such paths can be committed. */
  String allocateFilePath(long tableId);

  /** Commits only if every range starts at its partition's committed position in the same topic. */
  CommitResult commitCheckpoint(Checkpoint checkpoint);

  /**
   * Replaces files only if all {@code removedFiles} are live. {@code operation} is COMPACT or
   * RETENTION. With {@code expectedRetention}, it commits only if that is the table's retention.
   */
  CommitResult replaceFiles(
      long tableId,
      TableChange.Operation operation,
      List<DataFile> removedFiles,
      List<DataFile> addedFiles,
      @Nullable Duration expectedRetention);

  /** As the other overload, for a merge, retention or publication of a table with a primary key. */
  CommitResult replaceFiles(FileChange change, @Nullable Duration expectedRetention);

  default CommitResult replaceFiles(
      long tableId,
      TableChange.Operation operation,
      List<DataFile> removedFiles,
      List<DataFile> addedFiles) {
    return replaceFiles(tableId, operation, removedFiles, addedFiles, null);
  }

  /**
   * Moves the source positions of a stopped table, for an operator who accepts the gap or the
   * replay. Commits only if the partitions of {@code expected} are at those positions. Their
   * positions are deleted, then those of {@code replacement} are set.
   */
  CommitResult resetSourcePositions(
      long tableId,
      Map<Integer, SourcePosition> expected,
      Map<Integer, SourcePosition> replacement);

  /**
   * Also conflicts if a definition changes after {@code precondition} has read it. The precondition
   * throws to refuse the reset, and runs again after a conflict.
   */
  CommitResult resetSourcePositions(
      long tableId,
      Map<Integer, SourcePosition> expected,
      Map<Integer, SourcePosition> replacement,
      Consumer<DefinitionBatch> precondition);

  /** Like {@link #replaceFiles}, for the files of rejected records. */
  CommitResult replaceRejectedFiles(
      long tableId,
      TableChange.Operation operation,
      List<DataFile> removedFiles,
      List<DataFile> addedFiles,
      @Nullable Duration expectedRetention);

  default CommitResult replaceRejectedFiles(
      long tableId,
      TableChange.Operation operation,
      List<DataFile> removedFiles,
      List<DataFile> addedFiles) {
    return replaceRejectedFiles(tableId, operation, removedFiles, addedFiles, null);
  }

  /**
   * Returns the snapshot id of the newest catalog backup, or 0. That snapshot has not expired. A
   * restore reads the source again from its offsets, so a source must not be trimmed past them.
   */
  long getBackupSnapshotId();

  /** Returns the path of the newest backup that the local replica knows. */
  Optional<String> findBackupPath();

  /** Returns a value that changes when the catalog is emptied or restored. Never blocks. */
  String getIncarnationId();

  /** Returns whether this catalog was ever restored from a backup. Never blocks. */
  boolean isRestored();

  /** Sets or clears a node's DRAINING state, which persists across restarts. */
  void setNodeDraining(String nodeId, boolean isDraining);

  /** Sets a node's DRAINING state if {@link NodeRules#checkRemovable} holds at that commit. */
  void startDecommission(String nodeId);

  /** Deregisters a node that is DOWN. */
  void removeNode(String nodeId);

  /** Releases a lease if this node holds it. */
  void releaseLease(String name);

  /**
   * Acquires or renews a named lease for this node. Leases avoid wasted work; safety never depends
   * on them.
   */
  boolean tryAcquireLease(String name, Duration duration);

  /**
   * Returns the local replica's properties whose keys start with {@code keyPrefix}. Never blocks.
   */
  Map<String, Property> getProperties(String keyPrefix);

  /**
   * Sets a small replicated property, or deletes it if {@code value} is null. An absent one has
   * version 0.
   */
  boolean compareAndSetProperty(String key, long expectedVersion, @Nullable String value);

  @Override
  default Optional<String> findPropertyValue(String key) {
    return Optional.ofNullable(getProperties(key).get(key)).map(Property::value);
  }

  /** A column of a DDL statement. {@code isSmallint} marks an INTEGER that was declared so. */
  record ColumnDefinition(
      String name,
      DataType type,
      boolean nullable,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isSmallint,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String path) {
    public ColumnDefinition(String name, DataType type, boolean nullable) {
      this(name, type, nullable, false, null);
    }
  }

  /**
   * What a transaction changes in the files of one table.
   *
   * @param table the definition with which the transaction wrote its new rows
   * @param operation INSERT, DELETE or TRUNCATE; or APPEND without a {@code keyChange}, which
   *     stages the files as records of a table with a primary key
   * @param minInsertedMillis the lowest time of the new rows, if a DELETE adds any beside the files
   *     that it rewrites
   */
  record FileChange(
      TableDefinition table,
      TableChange.Operation operation,
      List<DataFile> removedFiles,
      List<DataFile> addedFiles,
      List<DataFile> removedRejectedFiles,
      List<DataFile> addedRejectedFiles,
      @Nullable Long minInsertedMillis,
      @Nullable KeyChange keyChange) {
    public FileChange(
        TableDefinition table,
        TableChange.Operation operation,
        List<DataFile> removedFiles,
        List<DataFile> addedFiles,
        List<DataFile> removedRejectedFiles,
        List<DataFile> addedRejectedFiles) {
      this(
          table,
          operation,
          removedFiles,
          addedFiles,
          removedRejectedFiles,
          addedRejectedFiles,
          null,
          null);
    }
  }

  /** A replicated value, such as a user, a partition assignment or a shard layout. */
  record Property(long version, String value) {}

  /** A row of {@code system.snapshots}. Counts are the table's totals after the commit. */
  record SnapshotSummary(
      long tableId,
      String tableName,
      long snapshotId,
      long committedAtMillis,
      TableChange.Operation operation,
      long rowCount,
      long fileCount,
      long metadataBytes) {}
}
