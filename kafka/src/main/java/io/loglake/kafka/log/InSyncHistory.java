package io.loglake.kafka.log;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.metadata.LeaderConstants;
import org.apache.kafka.server.common.TopicIdPartition;

/** Reads past in-sync sets from the metadata log. Kafka's image forgets a replica that crashed. */
public final class InSyncHistory {
  private static final int UNKNOWN_EPOCH = Integer.MAX_VALUE;

  private final int minCount;
  private final Map<TopicIdPartition, State> currentStates = new HashMap<>();
  private final Map<TopicIdPartition, State> writableStates = new HashMap<>();
  private final SetMultimap<TopicIdPartition, Integer> replicaIds = HashMultimap.create();

  /** A partition's in-sync set, and an upper bound of its leader epoch at that time. */
  public record State(List<Integer> inSyncIds, int maxLeaderEpoch) {}

  private InSyncHistory(int minCount) {
    this.minCount = minCount;
  }

  /**
   * Reads the records through {@code lastOffset}, and throws at a corrupt batch. A partition is
   * writable while its set has at least {@code minCount} replicas.
   */
  public static InSyncHistory readHistory(Path metadataDirectory, long lastOffset, int minCount)
      throws IOException {
    InSyncHistory history = new InSyncHistory(minCount);
    MetadataSegments.visitRecordsAndSnapshot(metadataDirectory, lastOffset, history::applyRecord);
    return history;
  }

  /** Returns the set of {@link #findLastWritableState}, or none. */
  public static List<Integer> findLastWritableSet(
      Path metadataDirectory,
      long lastOffset,
      org.apache.kafka.common.TopicIdPartition partition,
      int minCount)
      throws IOException {
    return readHistory(metadataDirectory, lastOffset, minCount)
        .findLastWritableState(new TopicIdPartition(partition.topicId(), partition.partition()))
        .map(State::inSyncIds)
        .orElse(List.of());
  }

  /**
   * Returns the last state in which the partition was writable, unless it is no longer retained.
   * Each of its replicas had every acknowledged record, because a smaller set acknowledges nothing.
   */
  public Optional<State> findLastWritableState(TopicIdPartition partition) {
    return Optional.ofNullable(writableStates.get(partition));
  }

  /** Returns the brokers that have had a replica of the partition in the retained history. */
  public Set<Integer> getReplicaIds(TopicIdPartition partition) {
    return Set.copyOf(replicaIds.get(partition));
  }

  private void applyRecord(ApiMessage message) {
    switch (message) {
      case PartitionRecord record -> {
        replicaIds.putAll(
            new TopicIdPartition(record.topicId(), record.partitionId()), record.replicas());
        // A snapshot bounds the epochs of the changes that precede it.
        writableStates.computeIfPresent(
            new TopicIdPartition(record.topicId(), record.partitionId()),
            (_, state) ->
                new State(
                    state.inSyncIds(), Math.min(state.maxLeaderEpoch(), record.leaderEpoch())));
        setState(
            record.topicId(), record.partitionId(), new State(record.isr(), record.leaderEpoch()));
      }
      case PartitionChangeRecord change -> {
        replicaIds.putAll(
            new TopicIdPartition(change.topicId(), change.partitionId()),
            Objects.requireNonNullElse(change.replicas(), List.of()));
        State state =
            currentStates.getOrDefault(
                new TopicIdPartition(change.topicId(), change.partitionId()),
                new State(List.of(), UNKNOWN_EPOCH));
        boolean advancesEpoch =
            change.leader() != LeaderConstants.NO_LEADER_CHANGE
                && state.maxLeaderEpoch() != UNKNOWN_EPOCH;
        setState(
            change.topicId(),
            change.partitionId(),
            new State(
                Objects.requireNonNullElse(change.isr(), state.inSyncIds()),
                state.maxLeaderEpoch() + (advancesEpoch ? 1 : 0)));
      }
      default -> {}
    }
  }

  private void setState(Uuid topicId, int index, State state) {
    TopicIdPartition partition = new TopicIdPartition(topicId, index);
    currentStates.put(partition, state);
    if (state.inSyncIds().size() >= minCount) {
      writableStates.put(partition, state);
    }
  }
}
