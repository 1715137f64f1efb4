package io.loglake.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends Raft messages to one member of three. */
class RatisInstanceTest {
  private static final RaftRpcRequestProto HEADER =
      RaftRpcRequestProto.newBuilder()
          .setRequestorId(ByteString.copyFromUtf8("member1"))
          .setReplyId(ByteString.copyFromUtf8("member0"))
          .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RaftOptions.GROUP_ID.toByteString()))
          .build();

  private final BlockingQueue<String> appliedEntries = new LinkedBlockingQueue<>();
  @TempDir private Path directory;
  private RatisInstance instance;

  @BeforeEach
  void startMember() throws IOException {
    var options =
        new RaftOptions(
            List.of("a:1", "b:1", "c:1"),
            0,
            Files.createDirectories(directory.resolve("data")),
            directory,
            false,
            Duration.ofHours(1),
            1000);
    instance =
        new RatisInstance(
            options,
            (_, _, _, _) -> new CompletableFuture<>(),
            new ReplicatedState() {
              @Override
              public byte[] applyEntry(byte[] entry) {
                appliedEntries.add(new String(entry, StandardCharsets.UTF_8));
                return entry;
              }

              @Override
              public byte[] createImage() {
                return new byte[0];
              }

              @Override
              public void loadImage(byte[] image) {}

              @Override
              public void clear() {}
            });
    instance.start(false);
  }

  @AfterEach
  void stopMember() throws IOException {
    instance.close();
  }

  @Test
  void doesNotCommitFirstEntryOfDeposedLeader() throws Exception {
    instance.getGate().trustLocalState(Progress.EMPTY);
    appendEntries(1, -1, "deposed");

    appendEntries(2, 5);

    assertThat(appendEntries(2, 5, "current")).isTrue();
    assertThat(appliedEntries.poll(30, TimeUnit.SECONDS)).isEqualTo("current");
  }

  @Test
  void refusesToStartWithCorruptEntryBeforeSnapshot() throws Exception {
    instance.getGate().trustLocalState(Progress.EMPTY);
    appendEntries(1, 3, "first", "second", "damaged", "last");
    instance.awaitApplied(3).get(30, TimeUnit.SECONDS);
    instance.getDivision().getStateMachine().takeSnapshot();
    Path segment =
        instance
            .getDivision()
            .getRaftStorage()
            .getStorageDir()
            .getCurrentDir()
            .toPath()
            .resolve("log_inprogress_0");
    instance.close();
    Files.writeString(
        segment,
        Files.readString(segment, StandardCharsets.ISO_8859_1).replace("damaged", "Damaged"),
        StandardCharsets.ISO_8859_1);

    assertThatThrownBy(this::startMember).hasMessageContaining("The log ends before the snapshot");
  }

  @Test
  void refusesLeadersAndCandidatesBelowLowerBound() throws IOException {
    var peer = new RecoveryGate.Status(new Progress(6, new LogPosition(5, 20)), true, null, null);
    assertThat(instance.getGate().tryOpen(Progress.EMPTY, List.of(peer))).isFalse();
    assertThatThrownBy(() -> appendEntries(6, -1)).hasMessageContaining("refuses the leader");
    assertThatThrownBy(() -> requestVote(7, 5, 20)).hasMessageContaining("refuses the candidate");

    instance
        .getGate()
        .tryOpen(
            Progress.EMPTY,
            List.of(
                peer,
                new RecoveryGate.Status(
                    new Progress(5, new LogPosition(5, 10)), false, null, null)));

    assertThatThrownBy(() -> appendEntries(5, -1)).hasMessageContaining("refuses the leader");
    assertThatThrownBy(() -> requestVote(7, 5, 10)).hasMessageContaining("refuses the candidate");
    assertThatThrownBy(() -> requestVote(6, 5, 20)).hasMessageContaining("refuses the candidate");
    assertThat(requestVote(7, 5, 20)).isTrue();
  }

  /** Appends {@code contents} from index 0. */
  private boolean appendEntries(long term, long commitIndex, String... contents)
      throws IOException {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(HEADER)
            .setLeaderTerm(term)
            .setLeaderCommit(commitIndex);
    for (int index = 0; index < contents.length; index++) {
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(index)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder()
                      .setLogData(ByteString.copyFromUtf8(contents[index]))
                      .setClientId(RaftOptions.GROUP_ID.toByteString())
                      .setCallId(term)));
    }
    return AppendEntriesReplyProto.parseFrom(
            instance.handleAppendEntries(request.build().toByteArray()))
        .getServerReply()
        .getSuccess();
  }

  private boolean requestVote(long term, long lastTerm, long lastIndex) throws IOException {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(HEADER)
            .setCandidateTerm(term)
            .setCandidateLastEntry(TermIndex.valueOf(lastTerm, lastIndex).toProto())
            .build();
    return RequestVoteReplyProto.parseFrom(instance.handleRequestVote(request.toByteArray()))
        .getServerReply()
        .getSuccess();
  }
}
