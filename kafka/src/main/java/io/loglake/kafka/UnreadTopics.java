package io.loglake.kafka;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.TopicOwnership;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the disk space of the topics that LogLake created and no table reads, as after DROP TABLE.
 * Nothing trims them, because a later table may read their records. They accept no more once they
 * are larger than the space that remains for the other topics.
 */
final class UnreadTopics {
  private static final Logger LOG = LoggerFactory.getLogger(UnreadTopics.class);

  private final Catalog catalog;
  private final KafkaDisk disk;
  private final TopicOwnership ownership;
  private volatile Set<String> refusedNames = Set.of();

  UnreadTopics(Catalog catalog, KafkaDisk disk) {
    this.catalog = catalog;
    this.disk = disk;
    ownership = new TopicOwnership(catalog);
  }

  /** Thread-safe. */
  Set<String> getRefusedNames() {
    return refusedNames;
  }

  void updateRefusedNames(Collection<UnifiedLog> logs) {
    long freeBytes = disk.getBytesAboveReserve();
    List<UnifiedLog> unreadLogs = sumSizes(logs) > freeBytes ? listUnreadLogs(logs) : List.of();
    long unreadBytes = sumSizes(unreadLogs);
    Set<String> names =
        unreadBytes > freeBytes
            ? unreadLogs.stream().map(UnreadTopics::getTopicName).collect(Collectors.toSet())
            : Set.of();
    if (!refusedNames.containsAll(names)) {
      LOG.warn(
          "Refusing records for topics that no table reads; delete them or create their tables: topics={}, unreadBytes={}, freeBytes={}",
          names,
          unreadBytes,
          freeBytes);
    }
    refusedNames = names;
  }

  /** Omits empty logs, because CREATE TABLE creates the topic before it commits the table. */
  private List<UnifiedLog> listUnreadLogs(Collection<UnifiedLog> logs) {
    if (logs.isEmpty()) {
      return List.of();
    }
    Set<String> readNames;
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      readNames =
          snapshot.getTables().stream()
              .map(table -> SourceTopics.getTopicName(table.getDefinition()))
              .collect(Collectors.toSet());
    }
    return logs.stream()
        .filter(log -> log.size() > 0 && !readNames.contains(getTopicName(log)))
        .filter(
            log ->
                log.topicId()
                    .filter(id -> ownership.isOwned(getTopicName(log), id.toString()))
                    .isPresent())
        .toList();
  }

  private static String getTopicName(UnifiedLog log) {
    return log.topicPartition().topic();
  }

  private static long sumSizes(Collection<UnifiedLog> logs) {
    return logs.stream().mapToLong(UnifiedLog::size).sum();
  }
}
