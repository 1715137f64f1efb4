package io.loglake.ingest.writer;

import io.loglake.catalog.Catalog;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.VersionedProperty;
import java.util.Collections;
import java.util.List;

/**
 * The catalog that may trim topics, and where its object store is. A restore on the same store
 * suspends the earlier catalog. A restore from a copy does not, so that catalog may still need the
 * records of a Kafka cluster that both read.
 *
 * @param storeAddresses the S3 bucket, or the blob nodes
 */
record TrimOwnership(String incarnationId, List<String> storeAddresses) {
  /**
   * Returns false if Kafka is external and {@code catalog} may have been restored from a copy of
   * the owner's store.
   */
  static boolean tryAcquire(Catalog catalog, Settings settings) {
    var property = new VersionedProperty<>(catalog, "ingest/trim_ownership", TrimOwnership.class);
    VersionedProperty.Entry<TrimOwnership> entry = property.read();
    var current =
        new TrimOwnership(catalog.getIncarnationId(), listStoreAddresses(catalog, settings));
    TrimOwnership stored = entry.value();
    boolean mayBeCopy =
        stored == null
            ? catalog.isRestored()
            : !stored.incarnationId.equals(current.incarnationId)
                && !stored.storeAddresses.isEmpty()
                && Collections.disjoint(stored.storeAddresses, current.storeAddresses);
    if (mayBeCopy && !settings.get(IngestSettings.BOOTSTRAP_SERVERS).isEmpty()) {
      return false;
    }
    return current.equals(stored) || property.compareAndSet(entry.version(), current);
  }

  private static List<String> listStoreAddresses(Catalog catalog, Settings settings) {
    String bucket = settings.values().getOrDefault("s3.bucket", "");
    return bucket.isEmpty()
        ? catalog.getNodes().stream()
            .filter(node -> node.roles().contains(Role.BLOB))
            .map(NodeInfo::rpcAddress)
            .toList()
        : List.of(settings.values().getOrDefault("s3.endpoint", "") + "/" + bucket);
  }
}
