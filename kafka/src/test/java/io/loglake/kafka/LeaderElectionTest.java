package io.loglake.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Json;
import io.loglake.kafka.log.InSyncHistory;
import io.loglake.kafka.log.LogDirectory.LogEnd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderElectionTest {
  /** Replica 1 has only epoch 0. Replica 2 has epoch 1 from offset 100 to 110. */
  @ParameterizedTest
  @CsvSource({
    "1100, 100, 100,",
    "105, 0, 0,",
    "1100, 101, 100, 1",
    "1100, 100, 101, 2",
    "100, 0, 0, 2",
    "50, 50, 0, 2"
  })
  void electsOnlyALogThatHasEveryPossiblyCommittedRecord(
      long firstEnd, long firstWatermark, long secondWatermark, Integer expectedId) {
    LogEnd first = new LogEnd(0, firstEnd, false, firstWatermark, List.of(new EpochEntry(0, 0)));
    LogEnd second =
        new LogEnd(
            1, 110, false, secondWatermark, List.of(new EpochEntry(0, 0), new EpochEntry(1, 100)));

    assertThat(selectLeader(Json.encode(first), Json.encode(second)))
        .isEqualTo(Optional.ofNullable(expectedId));
  }

  @Test
  void electsTheDivergedReplicaThatWasLastInSync(@TempDir Path directory) throws IOException {
    TopicIdPartition partition = new TopicIdPartition(Uuid.randomUuid(), 0, "events");
    MemoryRecords records =
        MemoryRecords.withRecords(
            Compression.NONE,
            encodeChange(partition.topicId(), List.of(2, 3)),
            encodeChange(partition.topicId(), List.of(3, 1)),
            encodeChange(Uuid.randomUuid(), List.of(2, 3)),
            encodeChange(partition.topicId(), List.of(3)));
    Files.write(directory.resolve("%020d.log".formatted(0)), Utils.toArray(records.buffer()));
    List<Integer> inSyncIds = InSyncHistory.findLastWritableSet(directory, 3, partition, 2);
    LogEnd acknowledged = new LogEnd(0, 1100, false, 100, List.of(new EpochEntry(0, 0)));
    LogEnd diverged =
        new LogEnd(1, 101, false, 100, List.of(new EpochEntry(0, 0), new EpochEntry(1, 100)));

    assertThat(
            LeaderElection.selectLeader(
                Map.of(1, acknowledged, 2, diverged), 3, 2, () -> inSyncIds))
        .contains(1);
  }

  private static SimpleRecord encodeChange(Uuid topicId, List<Integer> inSyncIds) {
    var message =
        new ApiMessageAndVersion(
            new PartitionChangeRecord().setTopicId(topicId).setPartitionId(0).setIsr(inSyncIds),
            (short) 0);
    var cache = new ObjectSerializationCache();
    ByteBuffer buffer =
        ByteBuffer.allocate(MetadataRecordSerde.INSTANCE.recordSize(message, cache));
    MetadataRecordSerde.INSTANCE.write(message, cache, new ByteBufferAccessor(buffer));
    return new SimpleRecord(buffer.array());
  }

  @Test
  void electsTheBranchThatTwoOfThreeReplicasHold() {
    LogEnd shared = new LogEnd(0, 1100, false, 100, List.of(new EpochEntry(0, 0)));
    LogEnd diverged =
        new LogEnd(1, 101, false, 100, List.of(new EpochEntry(0, 0), new EpochEntry(1, 100)));

    assertThat(
            LeaderElection.selectLeader(Map.of(1, shared, 2, diverged, 3, shared), 3, 2, List::of))
        .get()
        .isIn(1, 3);
  }

  @Test
  void electsAnInSyncReplicaWithoutTheLastLeaderAndTheTargetOfAMove() {
    LogEnd end = new LogEnd(0, 100, false, 100, List.of(new EpochEntry(0, 0)));

    assertThat(LeaderElection.selectLeader(Map.of(2, end, 3, end), 4, 2, () -> List.of(1, 3)))
        .contains(3);
  }

  @Test
  void comparesLogsWithoutEpochStartsWithinOneEpoch() {
    assertThat(selectLeader(encodeWithoutEpochStarts(3, 20), encodeWithoutEpochStarts(3, 10)))
        .contains(1);
    assertThat(selectLeader(encodeWithoutEpochStarts(3, 20), encodeWithoutEpochStarts(4, 10)))
        .isEmpty();
  }

  private static byte[] encodeWithoutEpochStarts(int leaderEpoch, long nextOffset) {
    return Json.encode(new LogEnd(leaderEpoch, nextOffset, false, 0, List.of()));
  }

  private static Optional<Integer> selectLeader(byte[] first, byte[] second) {
    return LeaderElection.selectLeader(
        Map.of(1, Json.decode(first, LogEnd.class), 2, Json.decode(second, LogEnd.class)),
        3,
        2,
        List::of);
  }
}
