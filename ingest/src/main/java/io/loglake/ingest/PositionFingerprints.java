package io.loglake.ingest;

import com.google.common.collect.Maps;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.SourcePosition.Fingerprint;
import io.loglake.ingest.fetch.LogReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;

/** Fetches and checks the fingerprints of positions outside of a read session. */
public final class PositionFingerprints {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

  private final SourceTopics topics;
  private final SourceTopics.Topic topic;

  public PositionFingerprints(SourceTopics topics, SourceTopics.Topic topic) {
    this.topics = topics;
    this.topic = topic;
  }

  /**
   * Returns those of {@code positions} that lacked a fingerprint, with one. Omits a position whose
   * preceding record cannot be fetched or has another leader epoch.
   */
  public Map<Integer, SourcePosition> completePositions(Map<Integer, SourcePosition> positions) {
    Map<Integer, SourcePosition> incomplete =
        Maps.filterValues(
            positions,
            position -> position.lacksFingerprint() && position.topicId().equals(topic.topicId()));
    return Maps.filterEntries(
        fetchPositions(Maps.transformValues(incomplete, SourcePosition::nextOffset), FETCH_TIMEOUT),
        fetched ->
            positions.get(fetched.getKey()) instanceof SourcePosition stored
                && (stored.leaderEpoch() < 0
                    || stored.leaderEpoch() == fetched.getValue().leaderEpoch()));
  }

  /** Returns the partitions whose log is seen to have the fingerprint of their position. */
  public Set<Integer> findIntactPartitions(Map<Integer, SourcePosition> positions) {
    Map<Integer, Fingerprint> expected = new HashMap<>();
    positions.forEach(
        (partition, position) -> {
          if (position.fingerprint() instanceof Fingerprint fingerprint) {
            expected.put(partition, fingerprint);
          }
        });
    return Maps.filterEntries(
            fetchPositions(Maps.transformValues(expected, Fingerprint::endOffset), FETCH_TIMEOUT),
            fetched ->
                Objects.equals(fetched.getValue().fingerprint(), expected.get(fetched.getKey())))
        .keySet();
  }

  /** See {@link LogReader#fetchPositions}. */
  Map<Integer, SourcePosition> fetchPositions(Map<Integer, Long> offsets, Duration timeout) {
    if (offsets.isEmpty()) {
      return Map.of();
    }
    Map<Integer, Long> logStartOffsets =
        topics
            .getOffsets()
            .listOffsets(
                topic.name(), List.copyOf(offsets.keySet()), OffsetSpec.earliest(), timeout);
    try (LogReader reader = topics.openReader(topic, timeout)) {
      return reader.fetchPositions(offsets, logStartOffsets);
    }
  }
}
