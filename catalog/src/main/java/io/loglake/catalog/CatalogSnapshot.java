package io.loglake.catalog;

import io.loglake.core.table.TableSnapshot;
import java.util.List;
import java.util.Optional;

/** All tables at one snapshot id. Its files are not deleted before it is closed. Thread-safe. */
public interface CatalogSnapshot extends AutoCloseable {
  long getSnapshotId();

  List<TableSnapshot> getTables();

  Optional<TableSnapshot> findTable(String name);

  Optional<TableSnapshot> findTable(long tableId);

  /**
   * Returns the paths of all data files, rejected files and manifests. May block to load manifests.
   */
  List<String> listObjectPaths();

  @Override
  void close();
}
