package io.loglake.catalog;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the operator states about a restore. The default is the same cluster, the newest backup and
 * every file.
 *
 * @param backupPath null selects the newest state
 * @param isClone whether the backup's bundled Kafka nodes belong to another cluster
 * @param omittedTableNames tables that are not restored
 * @param partialTableNames tables that are restored without their missing files
 */
public record RestoreOptions(
    @Nullable String backupPath,
    boolean isClone,
    Set<String> omittedTableNames,
    Set<String> partialTableNames) {
  /** Begins the key of every property that describes the bundled Kafka nodes. */
  public static final String KAFKA_PROPERTY_PREFIX = "ingest/kafka";

  public static RestoreOptions ofBackup(@Nullable String backupPath) {
    return new RestoreOptions(backupPath, false, Set.of(), Set.of());
  }
}
