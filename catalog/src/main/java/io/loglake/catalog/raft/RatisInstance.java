package io.loglake.catalog.raft;

import com.google.common.io.MoreFiles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.rpc.RpcClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a Ratis server behind a {@link RecoveryGate}. A failed run is replaced as a whole. */
final class RatisInstance implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisInstance.class);

  private final RaftOptions options;
  private final RecoveryGate gate;
  private final PeerMonitor peerMonitor;
  private final ProgressWitness witness;
  private final RatisStateMachine stateMachine;
  private final RaftServer server;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();
  private final Lock persistLock = new ReentrantLock();
  private Progress persistedProgress = Progress.EMPTY;
  private Progress witnessedProgress = Progress.EMPTY;

  RatisInstance(RaftOptions options, RpcClient rpcClient, ReplicatedState state)
      throws IOException {
    this.options = options;
    this.gate = new RecoveryGate(options.addresses().size());
    this.peerMonitor =
        new PeerMonitor(
            options.electionTimeout().multipliedBy(2),
            address -> RaftMember.probePeer(rpcClient, address));
    this.witness =
        new ProgressWitness(
            options.witnessDirectory(), options.dataDirectory(), options.getSelfAddress());
    this.stateMachine = new RatisStateMachine(state, this::persistBeforeApply);
    var parameters = new Parameters();
    parameters.put(
        RatisRpcType.TRANSPORT_PARAMETER,
        new RatisTransport(options, rpcClient, this),
        RatisTransport.class);
    this.server =
        RaftServer.newBuilder()
            .setServerId(options.getSelfId())
            .setGroup(options.createGroup())
            .setProperties(options.createProperties())
            .setParameters(parameters)
            .setStateMachine(stateMachine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
  }

  void start(boolean trustsLocalState) throws IOException {
    Optional<Progress> witnessed = witness.readProgress();
    boolean isEmpty =
        MoreFiles.listFiles(Files.createDirectories(options.getStorageDirectory())).isEmpty();
    server.start();
    validateStorage();
    forceStorageToDisk();
    Progress local = getProgress();
    // A sole member needs no vote, so its log may already end with an entry of a new term.
    boolean isSoleMember = options.addresses().size() == 1;
    Predicate<Progress> isStored =
        progress -> isSoleMember ? holdsEntry(progress.lastEntry()) : local.isAtLeast(progress);
    if (trustsLocalState || (isSoleMember && isEmpty) || witnessed.filter(isStored).isPresent()) {
      gate.trustLocalState(local);
    } else if (witnessed.isPresent()) {
      witness.markProgressLost();
      LOGGER.warn(
          "The catalog directory is empty or rolled back: stored={}, acknowledged={}",
          local,
          witnessed.get());
    }
    witness
        .readLostProgress()
        .filter(isStored.negate())
        .ifPresent(lost -> gate.recordLostEntry(lost.lastEntry()));
  }

  private boolean holdsEntry(LogPosition entry) {
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    return entry.equals(LogPosition.EMPTY)
        || (snapshot != null && snapshot.getIndex() >= entry.index())
        || entry.equals(LogPosition.of(getDivision().getRaftLog().getTermIndex(entry.index())));
  }

  RecoveryGate getGate() {
    return gate;
  }

  RaftServer.Division getDivision() {
    try {
      return server.getDivision(RaftOptions.GROUP_ID);
    } catch (IOException exception) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The catalog member is not running: address=" + options.getSelfAddress(),
          exception);
    }
  }

  boolean hasFailed() {
    return stateMachine.hasLogFailed()
        || server.getLifeCycleState().isClosingOrClosed()
        || !getDivision().getInfo().isAlive();
  }

  /** Returns the current term and the last entry, whether or not that has been flushed. */
  Progress getProgress() {
    return createProgress(getDivision().getRaftLog().getLastEntryTermIndex());
  }

  CompletableFuture<Void> awaitApplied(long index) {
    return stateMachine.awaitApplied(index);
  }

  CompletableFuture<RaftClientReply> submitEntry(byte[] entry) throws IOException {
    return server.submitClientRequestAsync(
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(options.getSelfId())
            .setGroupId(RaftOptions.GROUP_ID)
            .setCallId(nextCallId.incrementAndGet())
            .setMessage(Message.valueOf(ByteString.copyFrom(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build());
  }

  byte[] handleRequestVote(byte[] bytes) throws IOException {
    var request = RequestVoteRequestProto.parseFrom(bytes);
    checkRoute(request.getServerRequest());
    checkCandidate(request);
    // Ratis discards the vote of a member whose reply shows an empty log. Behind the gate it is
    // safe.
    byte[] reply = server.requestVote(request).toBuilder().clearLastEntry().build().toByteArray();
    persistProgress(!request.getPreVote());
    return reply;
  }

  byte[] handleAppendEntries(byte[] bytes) throws IOException {
    var request = AppendEntriesRequestProto.parseFrom(bytes);
    checkLeader(request.getServerRequest(), request.getLeaderTerm());
    if (!request.hasPreviousLog()) {
      // Ratis takes a missing previous entry for a match at index 0, and would commit a stale entry
      // there.
      long lastIndex =
          request.getEntriesCount() == 0
              ? RaftLog.INVALID_LOG_INDEX
              : request.getEntriesList().getLast().getIndex();
      request =
          request.toBuilder()
              .setLeaderCommit(Math.min(request.getLeaderCommit(), lastIndex))
              .build();
    }
    byte[] reply = server.appendEntries(request).toByteArray();
    persistProgress(false);
    return reply;
  }

  byte[] handleInstallSnapshot(byte[] bytes) throws IOException {
    var request = InstallSnapshotRequestProto.parseFrom(bytes);
    checkLeader(request.getServerRequest(), request.getLeaderTerm());
    byte[] reply = server.installSnapshot(request).toByteArray();
    forceStorageToDisk();
    persistProgress(false);
    return reply;
  }

  void checkCandidate(RequestVoteRequestProto request) throws IOException {
    var candidate =
        new Progress(
            request.getCandidateTerm(),
            LogPosition.of(TermIndex.valueOf(request.getCandidateLastEntry())));
    if (!gate.allowsCandidate(candidate, request.getPreVote())) {
      throw new RatisTransport.PeerException(
          "The recovering member refuses the candidate: address=%s, candidate=%s"
              .formatted(options.getSelfAddress(), candidate));
    }
  }

  /**
   * Must precede anything that reveals this member's term, vote or flushed entries. Ratis renames
   * its vote file and creates log segments without flushing their directory.
   */
  void persistProgress(boolean hasVoted) throws IOException {
    persistLock.lock();
    try {
      RaftLog log = getDivision().getRaftLog();
      Progress progress =
          createProgress(log.getFlushIndex() < 0 ? null : log.getTermIndex(log.getFlushIndex()));
      if (hasVoted || !progress.equals(persistedProgress)) {
        RatisStateMachine.forceToDisk(
            getDivision().getRaftStorage().getStorageDir().getCurrentDir().toPath());
        persistedProgress = progress;
      }
      // The gate can open, or its warning end, without any further progress.
      if (!progress.equals(witnessedProgress) && gate.isCaughtUp(progress)) {
        witness.writeProgress(progress);
        witnessedProgress = progress;
      }
    } finally {
      persistLock.unlock();
    }
  }

  @Override
  public void close() throws IOException {
    try (witness) {
      server.close();
    }
  }

  /**
   * Ratis starts with a damaged member list or snapshot digest, and then never applies an entry.
   */
  private void validateStorage() throws IOException {
    Set<String> storedIds =
        getDivision().getRaftConf().getCurrentPeers().stream()
            .map(peer -> peer.getId().toString())
            .collect(Collectors.toSet());
    if (storedIds.size() % 2 == 0
        || !storedIds.equals(Set.copyOf(RaftOptions.createPeerIds(storedIds.size())))) {
      throw new IOException("The stored member list is damaged: memberIds=" + storedIds);
    }
    if (storedIds.size() != options.addresses().size()) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "catalog.addresses has %d members, but the stored catalog has %d"
              .formatted(options.addresses().size(), storedIds.size()));
    }
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    long snapshotIndex = snapshot == null ? -1 : snapshot.getIndex();
    if (getDivision().getRaftLog().getStartIndex() > snapshotIndex + 1) {
      throw new IOException(
          "The log does not continue the snapshot: snapshotIndex=%d, logStartIndex=%d"
              .formatted(snapshotIndex, getDivision().getRaftLog().getStartIndex()));
    }
    // Ratis cuts the log at a corrupt entry, and cannot append across the resulting gap.
    TermIndex lastEntry = getDivision().getRaftLog().getLastEntryTermIndex();
    if (lastEntry != null && lastEntry.getIndex() < snapshotIndex) {
      throw new IOException(
          "The log ends before the snapshot: snapshotIndex=%d, logEndIndex=%d"
              .formatted(snapshotIndex, lastEntry.getIndex()));
    }
  }

  private void persistBeforeApply(LogPosition entry) {
    gate.recordAppliedEntry(entry);
    try {
      persistProgress(false);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Progress createProgress(@Nullable TermIndex logEntry) {
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    long term = getDivision().getInfo().getCurrentTerm();
    return new Progress(term, LogPosition.of(logEntry))
        .computeMaximum(
            new Progress(term, LogPosition.of(snapshot == null ? null : snapshot.getTermIndex())));
  }

  /** Flushes directories, and the snapshot files that Ratis installs without flushing. */
  private void forceStorageToDisk() throws IOException {
    try (Stream<Path> paths = Files.walk(options.dataDirectory())) {
      for (Path path :
          paths
              .filter(
                  path ->
                      Files.isDirectory(path)
                          || path.getFileName().toString().startsWith("snapshot."))
              .toList()) {
        RatisStateMachine.forceToDisk(path);
      }
    }
    RatisStateMachine.forceToDisk(options.dataDirectory().resolve(".."));
  }

  private void checkLeader(RaftRpcRequestProto header, long leaderTerm) throws IOException {
    checkRoute(header);
    if (!gate.allowsLeader(leaderTerm)) {
      throw new RatisTransport.PeerException(
          "The recovering member refuses the leader: address=%s, leaderTerm=%d"
              .formatted(options.getSelfAddress(), leaderTerm));
    }
  }

  private void checkRoute(RaftRpcRequestProto header) throws IOException {
    if (!header.getReplyId().equals(options.getSelfId().toByteString())) {
      throw new RatisTransport.PeerException(
          "catalog.addresses differs between members: expected=%s, actual=%s"
              .formatted(header.getReplyId().toStringUtf8(), options.getSelfId()));
    }
    String senderAddress = options.getAddress(RaftPeerId.valueOf(header.getRequestorId()));
    if (peerMonitor.isUnreachable(senderAddress)) {
      throw new RatisTransport.PeerException(
          "The sender accepts no calls: address=" + senderAddress);
    }
  }
}
