package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import org.apache.kafka.common.Uuid;

/**
 * The catalog's record of the topics that LogLake created. A creation is announced before Kafka is
 * called, so that another node can record it after a failure.
 */
public final class TopicOwnership {
  private static final String OWNED_PREFIX = "ingest/owned_topic/";
  private static final String PENDING_PREFIX = "ingest/pending_topic/";

  private final Catalog catalog;

  public TopicOwnership(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Before version 2.8, Kafka reports the same id for every topic. */
  public static boolean isUniqueId(String topicId) {
    return !topicId.equals(Uuid.ZERO_UUID.toString());
  }

  public boolean isOwned(String topicName, String topicId) {
    return catalog.getProperties(OWNED_PREFIX + topicId).values().stream()
        .anyMatch(property -> property.value().equals(topicName));
  }

  boolean isCreationPending(String topicName) {
    String key = PENDING_PREFIX + topicName;
    return catalog.getProperties(key).containsKey(key);
  }

  public void beginCreation(String topicName) {
    catalog.compareAndSetProperty(PENDING_PREFIX + topicName, 0, topicName);
  }

  public void recordOwnedTopic(String topicName, String topicId) {
    String suffix = isUniqueId(topicId) ? "" : "/" + topicName;
    catalog.compareAndSetProperty(OWNED_PREFIX + topicId + suffix, 0, topicName);
  }

  void endCreation(String topicName) {
    String key = PENDING_PREFIX + topicName;
    if (catalog.getProperties(key).get(key) instanceof Catalog.Property pending) {
      catalog.compareAndSetProperty(key, pending.version(), null);
    }
  }
}
