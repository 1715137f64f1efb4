package io.loglake.catalog.client;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A snapshot that runs a check before it first tells which names exist. Thread-safe. */
final class CheckedSnapshot implements CatalogSnapshot {
  private final CatalogSnapshot snapshot;
  private final Runnable check;
  private volatile boolean isChecked;

  CheckedSnapshot(CatalogSnapshot snapshot, Runnable check) {
    this.snapshot = snapshot;
    this.check = check;
  }

  @Override
  public long getSnapshotId() {
    return snapshot.getSnapshotId();
  }

  @Override
  public List<TableSnapshot> getTables() {
    return getCheckedSnapshot().getTables();
  }

  @Override
  public Optional<TableSnapshot> findTable(String name) {
    return getCheckedSnapshot().findTable(name);
  }

  /** An id belongs to one catalog, so its holder must learn that it is absent from this one. */
  @Override
  public Optional<TableSnapshot> findTable(long tableId) {
    return snapshot.findTable(tableId);
  }

  @Override
  public Map<String, Catalog.Property> getProperties(String keyPrefix) {
    return getCheckedSnapshot().getProperties(keyPrefix);
  }

  @Override
  public Optional<Catalog.Property> findProperty(String key) {
    return getCheckedSnapshot().findProperty(key);
  }

  @Override
  public DefinitionBatch createValidationBatch() {
    return getCheckedSnapshot().createValidationBatch();
  }

  @Override
  public Optional<DefinitionBatch> copyValidationBatch(DefinitionBatch earlier) {
    return getCheckedSnapshot().copyValidationBatch(earlier);
  }

  @Override
  public List<String> listObjectPaths() {
    return snapshot.listObjectPaths();
  }

  @Override
  public void close() {
    snapshot.close();
  }

  private CatalogSnapshot getCheckedSnapshot() {
    if (!isChecked) {
      check.run();
      isChecked = true;
    }
    return snapshot;
  }
}
