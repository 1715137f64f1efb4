package io.loglake.writer;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.RestoreKeys;
import io.loglake.core.config.Settings;
import io.loglake.ingest.IngestSettings;

/**
 * Decides whether a catalog may trim topics. After a restore from a copy of the object store, the
 * original catalog may still need the records of an external Kafka. A copy has the same ids as the
 * original store, so only a restore without {@code --clone} onto the backup's own nodes counts as
 * the same cluster. Any other trims after {@code loglake catalog adopt-topics}.
 */
final class TrimOwnership {
  private TrimOwnership() {}

  static boolean allowsTrimming(Catalog catalog, Settings settings) {
    return !catalog.isRestored()
        || settings.get(IngestSettings.BOOTSTRAP_SERVERS).isEmpty()
        || catalog.findPropertyValue(RestoreKeys.ORIGINAL_CLUSTER_KEY).isPresent();
  }
}
