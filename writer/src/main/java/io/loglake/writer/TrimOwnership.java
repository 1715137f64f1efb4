package io.loglake.writer;

import io.loglake.catalog.Catalog;
import io.loglake.core.config.Settings;
import io.loglake.ingest.IngestSettings;

/**
 * Decides whether a catalog may trim topics. After a restore from a copy of the object store, the
 * original catalog may still need the records of an external Kafka. Nothing tells a copy from the
 * original store: it has the same ids, and may have the same addresses.
 */
final class TrimOwnership {
  private TrimOwnership() {}

  static boolean allowsTrimming(Catalog catalog, Settings settings) {
    return !catalog.isRestored() || settings.get(IngestSettings.BOOTSTRAP_SERVERS).isEmpty();
  }
}
