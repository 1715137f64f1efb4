package io.loglake.sql;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.KeyState;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A table that the open transaction has created or altered, with its committed files.
 *
 * @param committed empty for a new table
 */
record UncommittedTable(TableDefinition definition, Optional<TableSnapshot> committed)
    implements TableSnapshot {
  /** Returns the files that {@code snapshot} has for the table, under {@code definition}. */
  static TableSnapshot applyDefinition(CatalogSnapshot snapshot, TableDefinition definition) {
    Optional<TableSnapshot> committed = snapshot.findTable(definition.tableId());
    return committed
        .filter(table -> isSameDefinition(table.getDefinition(), definition))
        .orElseGet(() -> new UncommittedTable(definition, committed));
  }

  /** A batch keeps the instance of each definition that it does not change. */
  @SuppressWarnings("ReferenceEquality") // Equal definitions can differ in their column names.
  static boolean isSameDefinition(TableDefinition committed, TableDefinition current) {
    return committed == current;
  }

  @Override
  public TableDefinition getDefinition() {
    return definition;
  }

  @Override
  public long getVersion() {
    return committed.map(TableSnapshot::getVersion).orElse(0L);
  }

  @Override
  public long getErasureVersion() {
    return committed.map(TableSnapshot::getErasureVersion).orElse(0L);
  }

  @Override
  public KeyState getKeyState() {
    return committed.map(TableSnapshot::getKeyState).orElse(KeyState.EMPTY);
  }

  @Override
  public long getRowCount() {
    return committed.map(TableSnapshot::getRowCount).orElse(0L);
  }

  @Override
  public List<DataFile> findFiles(BucketRange buckets, TimeRange times) {
    return committed.map(table -> table.findFiles(buckets, times)).orElse(List.of());
  }

  @Override
  public List<DataFile> getRejectedFiles() {
    return committed.map(TableSnapshot::getRejectedFiles).orElse(List.of());
  }

  @Override
  public Map<Integer, SourcePosition> getSourcePositions() {
    return committed.map(TableSnapshot::getSourcePositions).orElse(Map.of());
  }
}
