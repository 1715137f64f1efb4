package io.loglake.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.raft.ReplicaKey;
import org.apache.kafka.server.common.KRaftVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MetadataLogReplacementTest {
  private static final String SEGMENT_NAME = "%020d.log".formatted(0);
  private static final String STATE_NAME = FileQuorumStateStore.DEFAULT_FILE_NAME;

  @TempDir private Path directory;
  private Path logPath;

  @BeforeEach
  void createLog() throws IOException {
    logPath = Files.createDirectories(directory.resolve("log/__cluster_metadata-0"));
    Files.write(logPath.resolve(SEGMENT_NAME), new byte[] {1});
  }

  @ParameterizedTest
  @CsvSource({"4, 5, 1", "5, 5, 1", "6, 6, 2"})
  void keepsTheLocalVoteUnlessThePeersEpochIsLater(
      int peerEpoch, int expectedEpoch, int expectedCandidateId) throws IOException {
    writeVote(logPath.resolve(STATE_NAME), 5, 1);
    byte[] peerState = writeVote(directory.resolve(STATE_NAME), peerEpoch, 2);

    replaceLog(Map.of(SEGMENT_NAME, new byte[] {1, 2}, STATE_NAME, peerState));

    assertThat(logPath.resolve(SEGMENT_NAME)).hasBinaryContent(new byte[] {1, 2});
    assertThat(logPath.resolve(STATE_NAME))
        .hasBinaryContent(
            writeVote(directory.resolve("expected"), expectedEpoch, expectedCandidateId));
  }

  @Test
  void keepsTheLocalLogIfAWriteFails() {
    String tooLongName = "0".repeat(1000);

    assertThatThrownBy(() -> replaceLog(Map.of(tooLongName, new byte[0])))
        .isInstanceOf(IOException.class);

    assertThat(logPath.resolve(SEGMENT_NAME)).hasBinaryContent(new byte[] {1});
  }

  private void replaceLog(Map<String, byte[]> contentsByName) throws IOException {
    MetadataLogReplacement.replaceLog(
        logPath,
        copy -> {
          for (Map.Entry<String, byte[]> file : contentsByName.entrySet()) {
            Files.write(copy.resolve(file.getKey()), file.getValue());
          }
          return true;
        });
  }

  /** Returns the content of {@code file}. */
  private static byte[] writeVote(Path file, int epoch, int candidateId) throws IOException {
    var candidate = ReplicaKey.of(candidateId, ReplicaKey.NO_DIRECTORY_ID);
    new FileQuorumStateStore(file.toFile())
        .writeElectionState(
            ElectionState.withVotedCandidate(epoch, candidate, Set.of(1)),
            KRaftVersion.KRAFT_VERSION_0);
    return Files.readAllBytes(file);
  }
}
