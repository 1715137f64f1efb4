package io.loglake.catalog;

import io.loglake.core.cluster.Membership;
import io.loglake.core.table.DataFile;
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

  /** Validates the options, assigns field ids and adds the hidden columns. */
  TableDefinition createTable(
      String name, List<ColumnDefinition> columns, Map<String, String> options);

  void addColumn(String tableName, ColumnDefinition column);

  /** Changes a column between TIMESTAMP and TIMESTAMPTZ, which store the same values. */
  void alterColumnType(String tableName, String columnName, DataType type);

  void setTableOptions(String tableName, Map<String, String> options);

  void dropTable(String tableName);

  /** Returns a unique object path for a new file of a table. Only such paths can be committed. */
  String allocateFilePath(long tableId);

  /** Commits only if every range starts at its partition's committed position in the same topic. */
  CommitResult commitCheckpoint(Checkpoint checkpoint);

  /**
   * Replaces files only if all {@code removedFiles} are live. {@code operation} is COMPACT or
   * RETENTION.
   */
  CommitResult replaceFiles(
      long tableId,
      TableChange.Operation operation,
      List<DataFile> removedFiles,
      List<DataFile> addedFiles);

  /**
   * Moves the source positions of a stopped table, for an operator who accepts the gap or the
   * replay. Commits only if the partitions of {@code expected} are at those positions. Their
   * positions are deleted, then those of {@code replacement} are set.
   */
  CommitResult resetSourcePositions(
      long tableId,
      Map<Integer, SourcePosition> expected,
      Map<Integer, SourcePosition> replacement);

  /** Like {@link #replaceFiles}, for the files of rejected records. */
  CommitResult replaceRejectedFiles(
      long tableId,
      TableChange.Operation operation,
      List<DataFile> removedFiles,
      List<DataFile> addedFiles);

  /**
   * Returns the snapshot id of the newest catalog backup, or 0. That snapshot has not expired. A
   * restore reads the source again from its offsets, so a source must not be trimmed past them.
   */
  long getBackupSnapshotId();

  /** Sets or clears a node's DRAINING state, which persists across restarts. */
  void setNodeDraining(String nodeId, boolean isDraining);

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

  /** A column of a DDL statement. */
  record ColumnDefinition(String name, DataType type, boolean nullable) {}

  /** A replicated value, such as a user, a partition assignment or a shard layout. */
  record Property(long version, String value) {}

  /** A row of {@code system.snapshots}. Counts are the table's totals after the commit. */
  record SnapshotSummary(
      String tableName,
      long snapshotId,
      long committedAtMillis,
      TableChange.Operation operation,
      long rowCount,
      long fileCount,
      long metadataBytes) {}
}
