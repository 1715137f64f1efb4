package io.loglake.catalog;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * All tables at one snapshot id. Its files are not deleted before it is closed; its definitions and
 * properties stay readable afterwards. Thread-safe.
 */
public interface CatalogSnapshot extends AutoCloseable {
  long getSnapshotId();

  List<TableSnapshot> getTables();

  Optional<TableSnapshot> findTable(String name);

  Optional<TableSnapshot> findTable(long tableId);

  /**
   * Returns the properties whose keys start with {@code keyPrefix}, as they were when this snapshot
   * was opened. Those of a latest snapshot reflect the same transactions as its tables.
   */
  Map<String, Catalog.Property> getProperties(String keyPrefix);

  /** Returns a batch on this snapshot's tables and properties, which is never committed. */
  DefinitionBatch createValidationBatch();

  /**
   * Returns a new validation batch on this snapshot with the changes of {@code earlier}, which is
   * also one. Returns nothing if this snapshot differs in what {@code earlier} has read.
   */
  Optional<DefinitionBatch> copyValidationBatch(DefinitionBatch earlier);

  /** As {@link #getProperties}, for one key. */
  Optional<Catalog.Property> findProperty(String key);

  /** Returns the table called {@code name}, or throws {@code UNDEFINED_TABLE}. */
  default TableSnapshot getTable(String name) {
    return findTable(name)
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.UNDEFINED_TABLE, "Table \"%s\" does not exist".formatted(name)));
  }

  /**
   * Returns the paths of all data files, rejected files and manifests. May block to load manifests.
   */
  List<String> listObjectPaths();

  @Override
  void close();
}
