package io.loglake.catalog.backup;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.Incarnation;
import io.loglake.catalog.ReplayProgress;
import io.loglake.catalog.RestoreKeys;
import io.loglake.catalog.RestoreOptions;
import io.loglake.catalog.TableOptions;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.TableState;
import io.loglake.core.table.KeyState;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Derives the properties of a restored catalog from those of its backup. */
final class RestoredProperties {
  private final NavigableMap<String, Catalog.Property> properties;

  private RestoredProperties(CatalogState.Image backup) {
    properties = new TreeMap<>(backup.properties());
  }

  /** {@code state} is the catalog that the restore replaces. */
  static Map<String, Catalog.Property> createProperties(
      CatalogState.Image backup,
      RestoredTables tables,
      RestoreOptions options,
      CatalogState state,
      boolean hasNewerBackup) {
    var result = new RestoredProperties(backup);
    if (hasNewerBackup) {
      result.setValue(RestoreKeys.OLDER_BACKUP_KEY, "");
    } else {
      result.properties.remove(RestoreKeys.OLDER_BACKUP_KEY);
    }
    boolean wasRestored = backup.baseSnapshot().snapshotId() >= Incarnation.RESTORE_ID_GAP;
    if (options.isClone() || !CatalogBackups.shareNode(backup.nodes(), state.getNodes())) {
      result.properties.remove(RestoreKeys.ORIGINAL_CLUSTER_KEY);
    } else if (!wasRestored) {
      result.setValue(RestoreKeys.ORIGINAL_CLUSTER_KEY, "");
    }
    if (options.isClone()) {
      result.replaceKafkaCluster(backup, state);
    }
    for (TableState.Image table : tables.getTables()) {
      String key = ReplayProgress.getKey(table.definition().tableId());
      // No client has seen a later row of a clone.
      if (options.isClone()) {
        result.properties.remove(key);
      } else if (TableOptions.parse(table.definition()).hasTopic()
          || (table.keyState() instanceof KeyState keys && !keys.stagedBatches().isEmpty())) {
        result.setValue(key, ReplayProgress.PENDING_VALUE);
      }
    }
    tables.getPartialTables().forEach(result::invalidateImports);
    return result.properties;
  }

  /** A clone keeps the Kafka cluster that its own nodes have registered. */
  private void replaceKafkaCluster(CatalogState.Image backup, CatalogState state) {
    getRange(RestoreOptions.KAFKA_PROPERTY_PREFIX).clear();
    if (!backup.header().storageId().equals(state.getHeader().storageId())) {
      properties.putAll(state.getProperties(RestoreOptions.KAFKA_PROPERTY_PREFIX));
    }
  }

  /** Merges mix the rows of imports, so only an empty table shows which of them are missing. */
  private void invalidateImports(TableState table) {
    Map<String, Catalog.Property> imports =
        getRange("ingest/table/" + table.getDefinition().tableId() + "/import");
    if (table.getRowCount() == 0 && table.getRejectedFiles().isEmpty()) {
      imports.clear();
    } else {
      Map.copyOf(imports).keySet().stream()
          .filter(key -> !RestoreKeys.getOmittedImportKey(key).equals(key))
          .forEach(key -> properties.put(RestoreKeys.getOmittedImportKey(key), imports.get(key)));
    }
  }

  private Map<String, Catalog.Property> getRange(String keyPrefix) {
    return properties.subMap(keyPrefix, keyPrefix + Character.MAX_VALUE);
  }

  /** The restore assigns the version. */
  private void setValue(String key, String value) {
    properties.put(key, new Catalog.Property(0, value));
  }
}
