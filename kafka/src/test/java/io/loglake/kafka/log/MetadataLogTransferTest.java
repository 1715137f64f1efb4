package io.loglake.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.LeaderChangeMessage;
import org.apache.kafka.common.metadata.NoOpRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataLogTransferTest {
  private static final KafkaRegistry.Broker PEER = new KafkaRegistry.Broker("peer", "", "", "");
  private static final int RECORD_BYTES = 1 << 20;

  private final InProcessServer peerServer = new InProcessServer();
  private LogDirectory local;
  private LogDirectory peer;
  private int callCount;
  private int maxResponseBytes;
  private CallListener listener = () -> {};

  private interface CallListener {
    void handleCall() throws IOException;
  }

  private static final class InProcessServer implements RpcServer {
    private final Map<RpcMethod, Function<byte[], CompletableFuture<byte[]>>> handlers =
        new HashMap<>();

    @Override
    public void registerHandler(
        RpcMethod method, Function<byte[], CompletableFuture<byte[]>> handler) {
      handlers.put(method, handler);
    }

    @Override
    public String getAddress() {
      return "";
    }
  }

  @BeforeEach
  void createLogs(@TempDir Path directory) throws IOException {
    peer = new LogDirectory(directory.resolve("peer/log"), _ -> false, peerServer, this::callPeer);
    local =
        new LogDirectory(
            directory.resolve("local/log"), _ -> false, new InProcessServer(), this::callPeer);
    writeSegment(local, 0, 1, 2);
  }

  @Test
  void copiesFullSegmentsInSmallMessages() throws IOException {
    writeSegment(peer, 0, 1, 16);
    writeSegment(peer, 16, 1, 1);

    copyLatestLog();

    assertThat(getSegment(local, 0)).hasSameBinaryContentAs(getSegment(peer, 0));
    assertThat(getSegment(local, 16)).hasSameBinaryContentAs(getSegment(peer, 16));
    assertThat(maxResponseBytes).isLessThanOrEqualTo(1 << 20);
  }

  @ParameterizedTest(name = "deletesSegment={0}")
  @ValueSource(booleans = {false, true})
  void restartsIfTheLogChangesBetweenChunks(boolean deletesSegment) throws IOException {
    writeSegment(peer, 0, 1, 4);
    long baseOffset = deletesSegment ? 4 : 0;
    listener =
        () -> {
          if (callCount == 3) {
            Files.delete(getSegment(peer, 0));
            writeSegment(peer, baseOffset, 2, 4);
            // Only a control batch can have a later epoch than the snapshot before it.
            Path snapshot = TestMetadataLogs.writeSnapshot(getLogPath(peer), baseOffset);
            Files.move(
                snapshot,
                snapshot.resolveSibling("%020d-%010d.checkpoint".formatted(baseOffset, 2)));
          }
        };

    copyLatestLog();

    assertThat(SegmentFiles.listSegments(getLogPath(local)))
        .containsExactly(getSegment(local, baseOffset));
    assertThat(getSegment(local, baseOffset)).hasSameBinaryContentAs(getSegment(peer, baseOffset));
  }

  @Test
  void keepsTheLocalLogIfThePeerFailsBetweenChunks() throws IOException {
    byte[] expected = Files.readAllBytes(getSegment(local, 0));
    writeSegment(peer, 0, 2, 4);
    listener =
        () -> {
          if (callCount == 4) {
            throw new IOException("Connection reset");
          }
        };

    assertThatThrownBy(this::copyLatestLog).isInstanceOf(LogLakeException.class);

    assertThat(getSegment(local, 0)).hasBinaryContent(expected);
  }

  @Test
  void keepsTheLocalLogIfThePeersIntactBatchesEndEarlier() throws IOException {
    byte[] expected = Files.readAllBytes(getSegment(local, 0));
    writeSegment(peer, 0, 1, 4);
    byte[] corrupt = Files.readAllBytes(getSegment(peer, 0));
    corrupt[RECORD_BYTES * 3 / 2] ^= 1;
    Files.write(getSegment(peer, 0), corrupt);

    copyLatestLog();

    assertThat(getSegment(local, 0)).hasBinaryContent(expected);
  }

  /** Until the result is true, a disk's verification waits for {@code kafka.accept_data_loss}. */
  @Test
  @ExpectedFailure(value = "N421", message = "verification continues")
  void continuesIfTheLongestLogIsCorruptInBatchesThatNoOtherNodeHas() throws IOException {
    writeSegment(peer, 0, 1, 4);
    TestMetadataLogs.flipBit(getSegment(peer, 0), RECORD_BYTES * 5L / 2);

    assertThat(copyLatestLog()).as("verification continues").isTrue();
  }

  @Test
  void keepsTheLocalLogIfThePeersLastLeaderChangeHasARaisedEpoch() throws IOException {
    byte[] expected = Files.readAllBytes(getSegment(local, 0));
    MemoryRecords leaderChange = createLeaderChange();
    new LeaderChanges(Files.createDirectories(getLogPath(peer)))
        .recordBatches(leaderChange.batches());
    leaderChange.batches().forEach(batch -> batch.setPartitionLeaderEpoch(3));
    Files.write(getSegment(peer, 0), Utils.toArray(leaderChange.buffer()));

    copyLatestLog();

    assertThat(getSegment(local, 0)).hasBinaryContent(expected);
  }

  @Test
  void findsAMissingElectionStateOnlyAfterAnElection() throws IOException {
    MetadataLogRepair repair = new MetadataLogRepair(local, null, null);
    assertThat(repair.isElectionStateCorrupt()).isFalse();

    new LeaderChanges(getLogPath(local)).recordBatches(createLeaderChange().batches());

    assertThat(repair.isElectionStateCorrupt()).isTrue();
  }

  @Test
  void keepsTheLocalLogIfThePeersSnapshotIsCorrupt() throws IOException {
    byte[] expected = Files.readAllBytes(getSegment(local, 0));
    writeSegment(peer, 4, 1, 1);
    TestMetadataLogs.flipBit(TestMetadataLogs.writeSnapshot(getLogPath(peer), 4), 70);

    copyLatestLog();

    assertThat(getSegment(local, 0)).hasBinaryContent(expected);
  }

  @Test
  void omitsACorruptSnapshotThatThePeersSegmentsCover() throws IOException {
    writeSegment(peer, 0, 1, 4);
    TestMetadataLogs.flipBit(TestMetadataLogs.writeSnapshot(getLogPath(peer), 3), 70);

    copyLatestLog();

    assertThat(getSegment(local, 0)).hasSameBinaryContentAs(getSegment(peer, 0));
    assertThat(SegmentFiles.listFiles(getLogPath(local), ".+\\.checkpoint")).isEmpty();
  }

  @Test
  void createsThePartitionsThatOnlyTheCopiedSnapshotAssigns() throws IOException {
    Uuid topicId = Uuid.randomUuid();
    TestMetadataLogs.writeSnapshot(
        getLogPath(peer),
        4,
        new TopicRecord().setName("events").setTopicId(topicId),
        new PartitionRecord().setTopicId(topicId).setPartitionId(0).setReplicas(List.of(1)),
        new PartitionRecord().setTopicId(topicId).setPartitionId(1).setReplicas(List.of(2)));
    TestMetadataLogs.writeSegment(getLogPath(peer), 4, new NoOpRecord());

    copyLatestLog();
    local.createAssignedPartitions(1);

    TopicPartition partition = new TopicPartition("events", 0);
    assertThat(SegmentFiles.listPartitions(local.getPath())).containsExactly(partition);
    assertThat(local.readPartitionId(partition).topicId()).isEqualTo(topicId);
  }

  private static MemoryRecords createLeaderChange() {
    return MemoryRecords.withLeaderChangeMessage(
        0, 0, 1, ByteBuffer.allocate(256), new LeaderChangeMessage());
  }

  private boolean copyLatestLog() throws IOException {
    return local.copyLatestMetadataLog(
        Map.of(PEER, peer.readLogEnd(Topic.CLUSTER_METADATA_TOPIC_PARTITION)));
  }

  private CompletableFuture<byte[]> callPeer(
      String address, RpcMethod method, byte[] request, Duration timeout) {
    callCount++;
    try {
      listener.handleCall();
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(
          new LogLakeException(ErrorCode.UNAVAILABLE, exception.toString()));
    }
    byte[] response = peerServer.handlers.get(method).apply(request).join();
    maxResponseBytes = Math.max(maxResponseBytes, response.length);
    return CompletableFuture.completedFuture(response);
  }

  private static void writeSegment(LogDirectory log, long baseOffset, int epoch, int batchCount)
      throws IOException {
    Files.createDirectories(getLogPath(log));
    try (OutputStream output = Files.newOutputStream(getSegment(log, baseOffset))) {
      for (long offset = baseOffset; offset < baseOffset + batchCount; offset++) {
        var record = new SimpleRecord(0, new byte[RECORD_BYTES]);
        output.write(
            Utils.toArray(
                MemoryRecords.withRecords(offset, Compression.NONE, epoch, record).buffer()));
      }
    }
  }

  private static Path getSegment(LogDirectory log, long baseOffset) {
    return getLogPath(log).resolve("%020d.log".formatted(baseOffset));
  }

  private static Path getLogPath(LogDirectory log) {
    return log.getPartitionPath(Topic.CLUSTER_METADATA_TOPIC_PARTITION);
  }
}
