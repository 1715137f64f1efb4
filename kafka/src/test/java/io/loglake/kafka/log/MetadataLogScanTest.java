package io.loglake.kafka.log;

import static io.loglake.kafka.log.TestMetadataLogs.flipBit;
import static io.loglake.kafka.log.TestMetadataLogs.writeSegment;
import static io.loglake.kafka.log.TestMetadataLogs.writeSnapshot;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.kafka.patch.ChecksummedStateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.message.LeaderChangeMessage;
import org.apache.kafka.common.metadata.NoOpRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.server.common.KRaftVersion;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataLogScanTest {
  private static final ApiMessage[] THREE_RECORDS = {
    new NoOpRecord(), new NoOpRecord(), new NoOpRecord()
  };

  /** The byte of a batch whose lowest bit adds 256 to the leader epoch. */
  private static final int EPOCH_BYTE_INDEX = 14;

  @TempDir private Path directory;

  @Test
  void findsAFlippedBitInEachByteOfAnInnerBatch() throws IOException {
    Path segment = writeSegment(directory, 0, THREE_RECORDS);
    long batchBytes = Files.size(segment) / 3;
    for (long position = batchBytes; position < 2 * batchBytes; position++) {
      flipBit(segment, position);
      assertThat(scanLog().findCorruptFile()).as("position %d", position).contains(segment);
      flipBit(segment, position);
    }
  }

  @Test
  void findsARaisedEpochOfTheLastBatch() throws IOException {
    Path segment = writeSegment(directory, 0, THREE_RECORDS);

    flipBit(segment, Files.size(segment) / 3 * 2 + EPOCH_BYTE_INDEX);

    assertThat(scanLog().findCorruptFile()).contains(segment);
  }

  @Test
  void findsARaisedEpochOfALeaderChangeUnlessTheElectionStateHasIt() throws IOException {
    Path segment = writeSegment(directory, 0, THREE_RECORDS);
    long position = Files.size(segment);
    MemoryRecords leaderChange =
        MemoryRecords.withLeaderChangeMessage(
            3, 0, 2, ByteBuffer.allocate(256), new LeaderChangeMessage());
    Files.write(segment, Utils.toArray(leaderChange.buffer()), StandardOpenOption.APPEND);
    SegmentFiles.openEpochCheckpoint(directory)
        .write(List.of(new EpochEntry(1, 0), new EpochEntry(2, 3)));
    writeElectionEpoch(1);
    assertThat(scanLog().findCorruptFile()).isEmpty();

    writeElectionEpoch(2);
    flipBit(segment, position + EPOCH_BYTE_INDEX);
    assertThat(scanLog().findCorruptFile()).contains(segment);

    writeElectionEpoch(258);
    assertThat(scanLog().findCorruptFile()).isEmpty();
  }

  @Test
  void findsAChangedEpochOfARecordedLeaderChange() throws IOException {
    Path segment = writeSegment(directory, 0);
    MemoryRecords leaderChange = createLeaderChange(1000, 2);
    new LeaderChanges(directory).recordBatches(leaderChange.batches());
    Files.write(segment, Utils.toArray(leaderChange.buffer()));
    writeElectionEpoch(300);
    assertThat(scanLog().findCorruptFile()).isEmpty();

    flipBit(segment, EPOCH_BYTE_INDEX);
    assertThat(scanLog().findCorruptFile()).contains(segment);

    // The recorded batch was not appended, or has been replaced.
    Files.write(segment, Utils.toArray(createLeaderChange(1001, 3).buffer()));
    assertThat(scanLog().findCorruptFile()).isEmpty();
  }

  @Test
  void findsARaisedEpochOfTheOnlyBatchAfterASnapshot() throws IOException {
    writeSnapshot(directory, 3, THREE_RECORDS);
    Path segment = writeSegment(directory, 3, new NoOpRecord());
    assertThat(scanLog().findCorruptFile()).isEmpty();

    flipBit(segment, EPOCH_BYTE_INDEX);

    assertThat(scanLog().findCorruptFile()).contains(segment);
  }

  @Test
  void readsNoChangedElectionStateAfterAFlippedBit() throws IOException {
    Path file = MetadataLogReplacement.getStateFile(directory);
    ElectionState state = ElectionState.withElectedLeader(12, 2, Optional.empty(), Set.of(1, 2, 3));
    new ChecksummedStateStore(file).writeElectionState(state, KRaftVersion.KRAFT_VERSION_0);
    assertThat(MetadataLogReplacement.readElectionState(directory)).contains(state);

    for (long position = 0; position < Files.size(file); position++) {
      flipBit(file, position);
      assertThat(MetadataLogReplacement.readElectionState(directory))
          .as("position %d", position)
          .isIn(Optional.empty(), Optional.of(state));
      flipBit(file, position);
    }
  }

  @Test
  void truncatesAnInterruptedWriteOfAnyLength() throws IOException {
    Path segment = writeSegment(directory, 0, THREE_RECORDS);
    byte[] content = Files.readAllBytes(segment);
    int validBytes = content.length / 3 * 2;
    for (int length = validBytes + 1; length < content.length - 8; length++) {
      for (int fileBytes : new int[] {length, content.length + 100}) {
        Files.write(segment, Arrays.copyOf(Arrays.copyOf(content, length), fileBytes));
        MetadataLogScan scan = scanLog();
        assertThat(scan.findCorruptFile()).isEmpty();
        scan.discardInvalidData();
        assertThat(segment).hasSize(validBytes);
      }
    }
  }

  @Test
  void findsAMissingSegmentUnlessASnapshotCoversIt() throws IOException {
    writeSegment(directory, 0, THREE_RECORDS);
    Path segment = writeSegment(directory, 6, THREE_RECORDS);
    assertThat(scanLog().findCorruptFile()).contains(segment);

    writeSnapshot(directory, 6);
    assertThat(scanLog().findCorruptFile()).isEmpty();
    assertThat(scanLog().getValidEnd().nextOffset()).isEqualTo(9);
  }

  @Test
  void discardsACorruptSnapshotOnlyIfOtherFilesCoverIt() throws IOException {
    writeSegment(directory, 3, THREE_RECORDS);
    Path snapshot = writeSnapshot(directory, 5, THREE_RECORDS);
    flipBit(snapshot, Files.size(snapshot) / 2);
    assertThat(scanLog().findCorruptFile()).contains(snapshot);

    Path earlierSnapshot = writeSnapshot(directory, 3, THREE_RECORDS);
    assertThat(scanLog().findCorruptFile()).isEmpty();
    scanLog().discardInvalidData();
    assertThat(MetadataSegments.listSnapshots(directory)).containsExactly(earlierSnapshot);
  }

  @Test
  void findsATruncatedSnapshotOfAnyLength() throws IOException {
    writeSegment(directory, 3, THREE_RECORDS);
    Path snapshot = writeSnapshot(directory, 3, THREE_RECORDS);
    byte[] content = Files.readAllBytes(snapshot);
    for (int length = 0; length < content.length; length++) {
      Files.write(snapshot, Arrays.copyOf(content, length));
      assertThat(scanLog().findCorruptFile()).as("length %d", length).contains(snapshot);
    }
  }

  @Test
  void trimsACorruptBatchOnlyIfASnapshotCoversIt() throws IOException {
    Path segment = writeSegment(directory, 0, THREE_RECORDS);
    flipBit(segment, Files.size(segment) / 2);
    writeSnapshot(directory, 1);
    assertThat(scanLog().trimCorruptPrefix()).isFalse();

    writeSnapshot(directory, 2);
    assertThat(scanLog().trimCorruptPrefix()).isTrue();
    assertThat(scanLog().hasInvalidSegment()).isFalse();
    assertThat(scanLog().getValidEnd().nextOffset()).isEqualTo(3);
  }

  private static MemoryRecords createLeaderChange(long timeMillis, int epoch) {
    return MemoryRecords.withLeaderChangeMessage(
        0, timeMillis, epoch, ByteBuffer.allocate(256), new LeaderChangeMessage());
  }

  private void writeElectionEpoch(int epoch) {
    new FileQuorumStateStore(MetadataLogReplacement.getStateFile(directory).toFile())
        .writeElectionState(
            ElectionState.withUnknownLeader(epoch, Set.of(1)), KRaftVersion.KRAFT_VERSION_0);
  }

  private MetadataLogScan scanLog() throws IOException {
    return new MetadataLogScan(directory);
  }
}
