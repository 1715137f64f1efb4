package io.loglake.sql;

import com.google.common.collect.Maps;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.sql.binder.RelationId;
import java.util.Map;
import java.util.Optional;

/** Reads definitions from a snapshot, or from a batch with its uncommitted changes. */
interface CatalogReader {
  Optional<String> findProperty(String key);

  Map<String, String> findProperties(String keyPrefix);

  Optional<TableDefinition> findTable(String catalogName);

  Optional<TableDefinition> findTable(long tableId);

  default Optional<RelationId> findRelation(String catalogName) {
    return findTable(catalogName)
        .map(table -> RelationId.ofTable(table.tableId()))
        .or(
            () ->
                ViewDirectory.findView(this, catalogName)
                    .map(view -> RelationId.ofView(view.viewId())));
  }

  /** The reader opens no file, so it stays valid after {@code snapshot} is closed. */
  static CatalogReader of(CatalogSnapshot snapshot) {
    return new CatalogReader() {
      @Override
      public Optional<String> findProperty(String key) {
        return snapshot.findProperty(key).map(Catalog.Property::value);
      }

      @Override
      public Map<String, String> findProperties(String keyPrefix) {
        return Maps.transformValues(snapshot.getProperties(keyPrefix), Catalog.Property::value);
      }

      @Override
      public Optional<TableDefinition> findTable(String catalogName) {
        return snapshot.findTable(catalogName).map(TableSnapshot::getDefinition);
      }

      @Override
      public Optional<TableDefinition> findTable(long tableId) {
        return snapshot.findTable(tableId).map(TableSnapshot::getDefinition);
      }
    };
  }

  /** {@code batch} commits only if no definition has changed since it was created. */
  static CatalogReader of(DefinitionBatch batch) {
    return new CatalogReader() {
      @Override
      public Optional<String> findProperty(String key) {
        return batch.findProperty(key);
      }

      @Override
      public Map<String, String> findProperties(String keyPrefix) {
        return batch.findProperties(keyPrefix);
      }

      @Override
      public Optional<TableDefinition> findTable(String catalogName) {
        return batch.findTable(catalogName);
      }

      @Override
      public Optional<TableDefinition> findTable(long tableId) {
        return batch.findTable(tableId);
      }
    };
  }
}
