package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.PropertyLimit;
import java.util.Map;
import java.util.UUID;

/** The catalog properties that ingest keeps for each table. */
public final class TableProperties {
  private static final String KEY_PREFIX = "ingest/table/";

  /** Of these properties, only the states of imported files grow without bound. */
  public static final PropertyLimit IMPORT_LIMIT =
      new PropertyLimit(
          KEY_PREFIX, "records of imported files, which TRUNCATE and DROP TABLE delete", 128 << 20);

  private TableProperties() {}

  public static String getKeyPrefix(long tableId) {
    return KEY_PREFIX + tableId + "/";
  }

  /** Records that RESUME INGEST is about to move source positions, which may skip records. */
  public static void recordResume(Catalog catalog, long tableId) {
    boolean isRecorded = false;
    while (!isRecorded) {
      isRecorded =
          catalog.compareAndSetProperty(
              getResumeKey(tableId), getResumeVersion(catalog, tableId), "");
    }
  }

  /** Returns once a backup holds the source positions that RESUME INGEST has moved. */
  public static void backUpResume(Catalog catalog, long tableId) {
    catalog.changeDefinitions(
        batch ->
            batch.setProperty(getKeyPrefix(tableId) + "resume_id", UUID.randomUUID().toString()));
  }

  /** Returns the property version of the last {@link #recordResume}, or 0. */
  public static long getResumeVersion(Catalog catalog, long tableId) {
    String key = getResumeKey(tableId);
    Catalog.Property property = catalog.getProperties(key).get(key);
    return property == null ? 0 : property.version();
  }

  private static String getResumeKey(long tableId) {
    return getKeyPrefix(tableId) + "last_resume";
  }

  /** Gives a table that {@code batch} truncates a new, empty {@link #getImportPrefix}. */
  public static void recordTruncation(DefinitionBatch batch, long tableId) {
    batch.setProperty(getTruncationKey(tableId), UUID.randomUUID().toString());
  }

  /** Returns the key prefix of the import states since the table's last TRUNCATE. */
  public static String getImportPrefix(DefinitionBatch batch, long tableId) {
    return formatImportPrefix(tableId, batch.findProperty(getTruncationKey(tableId)).orElse(""));
  }

  public static String getImportPrefix(Catalog catalog, long tableId) {
    return getImportPrefix(catalog.getProperties(getTruncationKey(tableId)), tableId);
  }

  private static String getImportPrefix(Map<String, Catalog.Property> properties, long tableId) {
    Catalog.Property truncation = properties.get(getTruncationKey(tableId));
    return formatImportPrefix(tableId, truncation == null ? "" : truncation.value());
  }

  private static String formatImportPrefix(long tableId, String truncationId) {
    return getKeyPrefix(tableId) + "import" + truncationId;
  }

  private static String getTruncationKey(long tableId) {
    return getKeyPrefix(tableId) + "last_truncation";
  }

  /** Deletes the properties of dropped tables, and the import states from before a TRUNCATE. */
  public static void deleteOrphans(Catalog catalog) {
    // Properties are read first, so the snapshot has every table that they can refer to.
    Map<String, Catalog.Property> properties = catalog.getProperties(KEY_PREFIX);
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      properties.forEach(
          (key, property) -> {
            long tableId =
                Long.parseLong(key, KEY_PREFIX.length(), key.indexOf('/', KEY_PREFIX.length()), 10);
            if (snapshot.findTable(tableId).isEmpty()
                || (key.startsWith(formatImportPrefix(tableId, ""))
                    && !key.startsWith(getImportPrefix(properties, tableId)))) {
              catalog.compareAndSetProperty(key, property.version(), null);
            }
          });
    }
  }
}
