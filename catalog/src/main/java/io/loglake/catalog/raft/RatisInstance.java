package io.loglake.catalog.raft;

import com.google.common.io.MoreFiles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.rpc.RpcClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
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
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 64;

  private final RaftOptions options;
  private final RatisDirectory directory;
  private final RecoveryGate gate;
  private final ElectionMonitor electionMonitor;
  private final PeerMonitor peerMonitor;
  private final VolatileProgressFile witness;
  private final RatisStateMachine stateMachine;
  private final RaftServer server;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();
  private final ReentrantLock persistLock = new ReentrantLock();
  private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUEST_COUNT);
  private final AtomicLong persistCount = new AtomicLong();
  private final StallDetector termWrites = new StallDetector();
  private final StallDetector logFlushes = new StallDetector();
  private final StallDetector directoryFlushes = new StallDetector();
  private final StallDetector appliedEntries = new StallDetector();
  private final ReplicatedState state;
  private volatile @Nullable Long storedLogId;
  private final SlowDiskDetector slowDisk = new SlowDiskDetector();
  private final FlushLatencyMonitor flushLatency = new FlushLatencyMonitor();
  private final AtomicBoolean isResignationRequested = new AtomicBoolean();
  private volatile boolean isStalled;
  private volatile boolean isResigning;
  private boolean isClosed;
  private Progress persistedProgress = Progress.EMPTY;
  private Progress witnessedProgress = Progress.EMPTY;

  RatisInstance(RaftOptions options, RpcClient rpcClient, ReplicatedState state)
      throws IOException {
    this.options = options;
    this.state = state;
    this.directory = new RatisDirectory(options);
    this.gate = new RecoveryGate(options.addresses().size());
    this.electionMonitor = new ElectionMonitor(options.addresses().size());
    this.peerMonitor =
        new PeerMonitor(
            options.electionTimeout().multipliedBy(2),
            address -> RaftMember.probePeer(rpcClient, address));
    this.witness =
        new VolatileProgressFile(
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

  void start() throws IOException {
    Optional<VolatileProgressFile.Content> witnessed = witness.readProgress();
    boolean isEmpty =
        MoreFiles.listFiles(Files.createDirectories(options.getStorageDirectory())).isEmpty();
    directory.repairFailedWrites(
        witnessed.map(VolatileProgressFile.Content::progress).orElse(Progress.EMPTY).term());
    directory.deletePartialSnapshots();
    storedLogId = directory.readLogId();
    directory.forceLogSegments();
    server.start();
    validateStorage();
    directory.forceStorage();
    Progress local = getProgress();
    // A sole member needs no vote, so its log may already end with an entry of a new term.
    boolean isSoleMember = options.addresses().size() == 1;
    Predicate<VolatileProgressFile.Content> isStored =
        content ->
            (content.logId() == null || content.logId().equals(findLogId()))
                && (isSoleMember
                    ? holdsEntry(content.progress().lastEntry())
                    : local.isAtLeast(content.progress()));
    if ((isSoleMember && isEmpty) || witnessed.filter(isStored).isPresent()) {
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
        .ifPresent(lost -> gate.recordLostEntry(lost.progress().lastEntry()));
  }

  /** Returns {@link ReplicatedState#findLogId}, also before the log is applied again. */
  @Nullable Long findLogId() {
    return state.findLogId() instanceof Long logId ? logId : storedLogId;
  }

  private boolean holdsEntry(LogPosition entry) {
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    return entry.equals(LogPosition.EMPTY)
        || (snapshot != null && snapshot.getIndex() >= entry.index())
        || entry.equals(LogPosition.of(getDivision().getRaftLog().getTermIndex(entry.index())));
  }

  /** Limits the requests of peers, whose every retry would block a thread on a hung disk. */
  Semaphore getRequestPermits() {
    return requestPermits;
  }

  ElectionMonitor getElectionMonitor() {
    return electionMonitor;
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

  /** Samples the work that waits for the disk. Only the supervisor calls it, once per interval. */
  void sampleDiskProgress() throws IOException {
    RaftLog log = getDivision().getRaftLog();
    long appliedIndex = getAppliedIndex();
    long completedCount = persistCount.get();
    termWrites.recordSample(getStoredTerm(), getDivision().getInfo().getCurrentTerm());
    logFlushes.recordSample(log.getFlushIndex(), log.getNextIndex() - 1);
    directoryFlushes.recordSample(
        completedCount, completedCount + (persistLock.isLocked() ? 1 : 0));
    appliedEntries.recordSample(
        appliedIndex, stateMachine.isCreatingImage() ? appliedIndex : log.getLastCommittedIndex());
    slowDisk.recordSample(
        logFlushes.isSlow() || directoryFlushes.isSlow(),
        options.addresses().size() > 1 && getDivision().getInfo().isLeader());
    if (slowDisk.isResigning() && !isResigning) {
      LOGGER.error(
          "The catalog member's disk is too slow, so another member must lead: directory={}",
          options.dataDirectory());
    }
    flushLatency.recordSample(
        Math.max(logFlushes.getSampleCount(), directoryFlushes.getSampleCount()));
    if (isResignationRequested.getAndSet(false) && getDivision().getInfo().isLeader()) {
      slowDisk.startResignation();
    }
    isResigning = slowDisk.isResigning();
    boolean wasStalled = isStalled;
    isStalled =
        Stream.of(termWrites, logFlushes, directoryFlushes, appliedEntries)
            .anyMatch(StallDetector::isStalled);
    if (isStalled && !wasStalled) {
      LOGGER.error(
          "The catalog member's disk makes no progress, so another member must lead: directory={}, lastIndex={}, flushedIndex={}, appliedIndex={}",
          options.dataDirectory(),
          log.getNextIndex() - 1,
          log.getFlushIndex(),
          appliedIndex);
    }
  }

  FlushLatencyMonitor getFlushLatency() {
    return flushLatency;
  }

  void requestResignation() {
    isResignationRequested.set(true);
  }

  boolean isStalled() {
    return isStalled;
  }

  /**
   * Keeps a member with a stalled or slow disk from sending heartbeats and from asking for votes,
   * so that the others elect a leader. Closing Ratis instead would free a buffer that its log
   * thread uses.
   */
  void checkNotStalled() throws IOException {
    if (isStalled || isResigning) {
      throw new RatisTransport.PeerException(
          "The member is stalled or resigning: directory=" + options.dataDirectory());
    }
  }

  /** Only the supervisor calls it. Blocks while a write of the vote file hangs. */
  boolean hasFailed() throws IOException {
    return stateMachine.hasLogFailed()
        || (termWrites.isStalled() && hasTermWriteFailed())
        || server.getLifeCycleState().isClosingOrClosed()
        || !getDivision().getInfo().isAlive();
  }

  /** Returns the current term and the last entry, whether or not that has been flushed. */
  Progress getProgress() {
    return createProgress(
        getDivision().getInfo().getCurrentTerm(),
        getDivision().getRaftLog().getLastEntryTermIndex());
  }

  long getAppliedIndex() {
    return stateMachine.getLastAppliedTermIndex().getIndex();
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
    checkTermIsStored(request.getLeaderTerm());
    persistProgress(false);
    return reply;
  }

  byte[] handleInstallSnapshot(byte[] bytes) throws IOException {
    var request = InstallSnapshotRequestProto.parseFrom(bytes);
    checkLeader(request.getServerRequest(), request.getLeaderTerm());
    byte[] reply;
    synchronized (directory) {
      if (request.getSnapshotChunk().getRequestIndex() == 0) {
        directory.deletePartialSnapshots();
      }
      reply = server.installSnapshot(request).toByteArray();
      directory.forceStorage();
    }
    checkTermIsStored(request.getLeaderTerm());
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

  /** Must precede anything that reveals this member's term, vote or flushed entries. */
  void persistProgress(boolean hasVoted) throws IOException {
    persistLock.lock();
    try {
      if (isClosed) {
        throw new RatisTransport.PeerException("The Raft server is closed");
      }
      RaftLog log = getDivision().getRaftLog();
      Progress progress =
          createProgress(
              getStoredTerm(),
              log.getFlushIndex() < 0 ? null : log.getTermIndex(log.getFlushIndex()));
      if (hasVoted || !progress.equals(persistedProgress)) {
        directory.forceLogDirectory();
        persistedProgress = progress;
      }
      if (state.findLogId() instanceof Long logId && !logId.equals(storedLogId)) {
        directory.writeLogId(logId);
        storedLogId = logId;
      }
      // The gate can open, or its warning end, without any further progress.
      if (!progress.equals(witnessedProgress) && gate.isCaughtUp(progress)) {
        witness.writeProgress(progress, storedLogId);
        witnessedProgress = progress;
      }
    } finally {
      persistCount.incrementAndGet();
      persistLock.unlock();
    }
  }

  @Override
  public void close() throws IOException {
    try {
      server.close();
    } finally {
      // A request that is still in flight must not touch the witness of the next instance.
      persistLock.lock();
      try {
        isClosed = true;
        witness.close();
      } finally {
        persistLock.unlock();
      }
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

  private Progress createProgress(long term, @Nullable TermIndex logEntry) {
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    return new Progress(term, LogPosition.of(logEntry))
        .computeMaximum(
            new Progress(term, LogPosition.of(snapshot == null ? null : snapshot.getTermIndex())));
  }

  /** Returns the term of the last successful write of the vote file. Reads no file. */
  private long getStoredTerm() throws IOException {
    return getDivision().getRaftStorage().getMetadataFile().getMetadata().getTerm();
  }

  /** After a failed write of a new term, Ratis accepts that term's next request without a write. */
  private void checkTermIsStored(long leaderTerm) throws IOException {
    if (getStoredTerm() < leaderTerm) {
      throw new RatisTransport.PeerException("Cannot store the term: leaderTerm=" + leaderTerm);
    }
  }

  /** Ratis does not repeat the write, and its election thread ends at the failure. */
  private boolean hasTermWriteFailed() throws IOException {
    RaftServer.Division division = getDivision();
    // Ratis holds this monitor from a change of the term until the end of its write.
    synchronized (division) {
      return getStoredTerm() < division.getInfo().getCurrentTerm();
    }
  }

  private void checkLeader(RaftRpcRequestProto header, long leaderTerm) throws IOException {
    checkRoute(header);
    // Ratis rejects a leader of an earlier term with a reply that makes it step down. Without that
    // reply, the leader would stay in office and this member could never follow it.
    if (!gate.allowsLeader(leaderTerm) && !(gate.isOpen() && leaderTerm < getStoredTerm())) {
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
