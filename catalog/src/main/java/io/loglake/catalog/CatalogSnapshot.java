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

  @Override
  void close();
}
