package io.loglake.catalog.raft;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.apache.ratis.server.DivisionInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of a Raft group on Apache Ratis, over the node's RPC server. It recovers by itself
 * from an empty, rolled-back, damaged or temporarily full disk. Thread-safe.
 */
public final class RaftMember implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftMember.class);
  private static final RpcMethod PROBE = new RpcMethod("catalog.raft.probe", false);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(100);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(2);
  private static final int MAX_ELECTION_TIMEOUT_FACTOR = 8;

  private final RaftOptions options;
  private final RpcClient rpcClient;
  private final ReplicatedState state;
  private final TrustOverride trustOverride;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("catalog-raft-", 0).factory());
  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private final RateLimiter warningLimiter = RateLimiter.create(0.1);
  private final Thread supervisor;
  private volatile @Nullable RatisInstance instance;
  private volatile boolean hasRecovered;
  private volatile boolean isLogTrusted;
  private volatile long initialLastIndex = Long.MAX_VALUE;
  private int electionTimeoutFactor = 1;

  /**
   * A member's part of a linearizable read. The read is valid if a majority, asked after it began,
   * reports no term above that of the leader among them.
   */
  public record TermStatus(long term, boolean isLeader) {}

  private RaftMember(RaftOptions options, RpcClient rpcClient, ReplicatedState state) {
    this.options = options;
    this.rpcClient = rpcClient;
    this.state = state;
    this.trustOverride = new TrustOverride(options);
    this.supervisor =
        Thread.ofPlatform()
            .daemon()
            .name("catalog-raft-supervisor")
            .unstarted(this::superviseInstances);
  }

  /** Starts the member without waiting for its peers. */
  public static RaftMember start(
      RaftOptions options, RpcServer rpcServer, RpcClient rpcClient, ReplicatedState state) {
    var member = new RaftMember(options, rpcClient, state);
    member.registerHandler(
        rpcServer, RatisTransport.REQUEST_VOTE, RatisInstance::handleRequestVote);
    member.registerHandler(
        rpcServer, RatisTransport.APPEND_ENTRIES, RatisInstance::handleAppendEntries);
    member.registerHandler(
        rpcServer, RatisTransport.INSTALL_SNAPSHOT, RatisInstance::handleInstallSnapshot);
    member.registerHandler(
        rpcServer,
        PROBE,
        (running, _) ->
            Json.encode(
                running
                    .getGate()
                    .createStatus(running.getProgress())
                    .withLogId(running.findLogId())));
    member.supervisor.start();
    return member;
  }

  /**
   * Returns whether this member has, since its start, proved or regained all that it may have
   * acknowledged before. Until then it may not count toward a majority, whatever state it has
   * loaded. The same holds while its disk is full or stalled.
   */
  public boolean hasRecovered() {
    return findWaitReason().isEmpty();
  }

  /** Returns why {@link #hasRecovered} is false. */
  public Optional<String> findWaitReason() {
    RatisInstance running = instance;
    if (running == null) {
      return Optional.of("The catalog member has not opened its directory");
    }
    if (running.isStalled()) {
      return Optional.of("The catalog member's disk makes no progress");
    }
    return hasRecovered
        ? Optional.empty()
        : Optional.of("The catalog member waits for the other members");
  }

  /** Returns whether {@code catalog.trust_local_state} declares this member's log to be current. */
  public boolean isLogTrusted() {
    return isLogTrusted;
  }

  public void revokeLogTrust() {
    isLogTrusted = false;
  }

  /** Returns whether the state includes an entry that the log lacked at the member's start. */
  public boolean hasAppliedNewEntry() {
    return instance instanceof RatisInstance running
        && running.getAppliedIndex() > initialLastIndex;
  }

  public boolean hasSlowDisk() {
    return instance instanceof RatisInstance running && running.getFlushLatency().isSlow();
  }

  /** A disk can be neither fast nor slow. */
  public boolean hasFastDisk() {
    return instance instanceof RatisInstance running && running.getFlushLatency().isFast();
  }

  /** Makes a leader send nothing to its peers for 10 seconds, so that they elect another. */
  public void requestResignation() {
    getInstance().requestResignation();
  }

  /** Returns the term if this member leads and has applied every entry of earlier terms. */
  public OptionalLong findLeaderTerm() {
    RatisInstance running = instance;
    if (running == null || !running.getGate().isOpen()) {
      return OptionalLong.empty();
    }
    DivisionInfo info = running.getDivision().getInfo();
    long term = info.getCurrentTerm();
    return info.isLeaderReady() && info.getCurrentTerm() == term
        ? OptionalLong.of(term)
        : OptionalLong.empty();
  }

  /** On a leader, completes once everything committed before this call is applied. */
  public CompletableFuture<TermStatus> readTermStatus() {
    RatisInstance running = getInstance();
    OptionalLong leaderTerm = findLeaderTerm();
    if (leaderTerm.isPresent()) {
      return running
          .awaitApplied(running.getDivision().getRaftLog().getLastCommittedIndex())
          .thenApply(_ -> new TermStatus(leaderTerm.getAsLong(), true));
    }
    if (!running.getGate().isOpen()) {
      throw createUnavailableError("waits for the other members after a restart");
    }
    return CompletableFuture.completedFuture(
        new TermStatus(
            running
                .getGate()
                .createStatus(
                    new Progress(
                        running.getDivision().getInfo().getCurrentTerm(), LogPosition.EMPTY))
                .progress()
                .term(),
            false));
  }

  /**
   * Returns the worst integrity that a majority reports. A leader must call this before its first
   * {@link #submitEntry} of a term, and record the result in that entry: applying it resets the
   * members' reports.
   */
  public LogIntegrity readLogIntegrity() {
    RatisInstance running = getInstance();
    BlockingQueue<Optional<RecoveryGate.Status>> replies = new LinkedBlockingQueue<>();
    replies.add(Optional.of(running.getGate().createStatus(running.getProgress())));
    for (var probe : startProbes()) {
      var _ = probe.thenAccept(replies::add);
    }
    int memberCount = options.addresses().size();
    List<RecoveryGate.Status> statuses = new ArrayList<>();
    for (int replyCount = 0; statuses.size() <= memberCount / 2; replyCount++) {
      if (replyCount == memberCount) {
        throw createUnavailableError("reaches no majority");
      }
      Uninterruptibles.takeUninterruptibly(replies).ifPresent(statuses::add);
    }
    return statuses.stream()
        .map(RecoveryGate.Status::warning)
        .map(warning -> warning == null ? LogIntegrity.COMPLETE : warning.integrity())
        .reduce(LogIntegrity.COMPLETE, Comparators::max);
  }

  /** Replicates and applies {@code entry}. After a failure it may still be applied. */
  public CompletableFuture<byte[]> submitEntry(byte[] entry) {
    try {
      return getInstance()
          .submitEntry(entry)
          .handle(
              (reply, failure) -> {
                if (failure != null || !reply.isSuccess()) {
                  throw createUnavailableError(
                      "did not commit: " + (failure != null ? failure : reply.getException()));
                }
                return reply.getMessage().getContent().toByteArray();
              });
    } catch (IOException exception) {
      throw createUnavailableError("did not commit: " + exception);
    }
  }

  @Override
  public void close() {
    closeSignal.countDown();
    Uninterruptibles.joinUninterruptibly(supervisor);
    executor.shutdown();
  }

  static CompletableFuture<byte[]> probePeer(RpcClient rpcClient, String address) {
    return rpcClient.call(address, PROBE, new byte[0], PROBE_TIMEOUT);
  }

  private void superviseInstances() {
    Duration restartDelay;
    do {
      try {
        runInstance();
        restartDelay = Duration.ZERO;
      } catch (IOException | RuntimeException exception) {
        LOGGER.error(
            "The catalog member failed and restarts: directory={}",
            options.dataDirectory(),
            exception);
        restartDelay = RESTART_DELAY;
      }
    } while (!awaitClose(restartDelay));
  }

  private void runInstance() throws IOException {
    boolean hasStarted = false;
    try (var running =
        new RatisInstance(
            options.withElectionTimeout(
                options.electionTimeout().multipliedBy(electionTimeoutFactor)),
            rpcClient,
            state)) {
      running.start();
      hasStarted = true;
      Progress initialProgress = running.getProgress();
      initialLastIndex = initialProgress.lastEntry().index();
      isLogTrusted =
          trustOverride.isEnabled() && !running.getGate().isKnownToBeOutdated(initialProgress);
      instance = running;
      try {
        do {
          if (running.getGate().isOpen() || tryOpenGate(running)) {
            trustOverride.disable();
          }
          running.sampleDiskProgress();
          if (running.hasFailed()) {
            throw new IOException("The Raft server stopped");
          }
          if (!hasRecovered && running.getGate().isCaughtUp(running.getProgress())) {
            hasRecovered = true;
          }
          running
              .getElectionMonitor()
              .recordSample(
                  running.getDivision().getInfo().getCurrentTerm(),
                  running.getDivision().getRaftLog().getLastCommittedIndex());
          // A vote needs three flushes. If they exceed the timeout, no election can succeed.
          if (running.getElectionMonitor().isTimeoutTooShort()
              && !running.isStalled()
              && electionTimeoutFactor < MAX_ELECTION_TIMEOUT_FACTOR) {
            electionTimeoutFactor =
                Math.min(MAX_ELECTION_TIMEOUT_FACTOR, 4 * electionTimeoutFactor);
            LOGGER.warn(
                "Elections time out, so the catalog member restarts with a multiple of catalog.election_timeout: factor={}",
                electionTimeoutFactor);
            return;
          }
        } while (!awaitClose(SUPERVISION_INTERVAL));
      } finally {
        instance = null;
        hasRecovered = false;
      }
    } catch (IOException | RuntimeException exception) {
      if (exception instanceof ForeignLogException || (!hasStarted && isDamage(exception))) {
        quarantineStorage();
      }
      throw exception;
    }
  }

  /** The directory has another log than a majority of the members. */
  private static final class ForeignLogException extends IOException {
    private static final long serialVersionUID = 1L;

    ForeignLogException(@Nullable Long logId, long majorityLogId) {
      super(
          "The directory does not have the log of the other members: logId=%s, majorityLogId=%d"
              .formatted(logId, majorityLogId));
    }
  }

  /**
   * Omits the peers whose terms and positions are not comparable, because their log is another one.
   * A log without an id may be the same, so only a majority that has recovered replaces it.
   */
  private List<RecoveryGate.Status> selectPeersOfSameLog(
      RatisInstance running, List<RecoveryGate.Status> peers) throws ForeignLogException {
    Long logId = running.findLogId();
    Set<Long> otherIds =
        peers.stream()
            .map(RecoveryGate.Status::logId)
            .filter(id -> id != null && !id.equals(logId))
            .collect(Collectors.toSet());
    for (Long otherId : otherIds) {
      long memberCount =
          peers.stream()
              .filter(
                  peer ->
                      otherId.equals(peer.logId())
                          && (logId != null || (peer.hasLowerBound() && peer.warning() == null)))
              .count();
      if (memberCount > options.addresses().size() / 2
          && !running.getProgress().lastEntry().equals(LogPosition.EMPTY)) {
        throw new ForeignLogException(logId, otherId);
      }
    }
    if (otherIds.size() <= (logId == null ? 1 : 0)) {
      return peers;
    }
    if (warningLimiter.tryAcquire()) {
      LOGGER.warn(
          "Some catalog members have a directory from before the catalog was emptied; if this lasts, empty those: logId={}, otherLogIds={}",
          logId,
          otherIds);
    }
    return peers.stream()
        .filter(peer -> peer.logId() == null || !otherIds.contains(peer.logId()))
        .toList();
  }

  private boolean tryOpenGate(RatisInstance running) throws ForeignLogException {
    List<RecoveryGate.Status> peers = selectPeersOfSameLog(running, probePeers());
    if (running.getGate().tryOpen(running.getProgress(), peers)) {
      LOGGER.info("The catalog member joins: local={}, peers={}", running.getProgress(), peers);
    } else if (trustOverride.isEnabled() && peers.size() >= options.addresses().size() / 2) {
      applyTrustOverride(running);
    } else if (warningLimiter.tryAcquire()) {
      LOGGER.info(
          "The catalog member cannot prove that its disk is current and waits for its peers: answeredCount={}, peerCount={}",
          peers.size(),
          options.addresses().size() - 1);
    }
    return running.getGate().isOpen();
  }

  private void applyTrustOverride(RatisInstance running) {
    trustOverride.disable();
    Progress local = running.getProgress();
    if (running.getGate().isKnownToBeOutdated(local)) {
      LOGGER.warn(
          "Ignoring catalog.trust_local_state, because the directory is empty or rolled back: local={}",
          local);
    } else {
      LOGGER.warn("The catalog member joins because of catalog.trust_local_state: local={}", local);
      running.getGate().trustLocalState(local);
    }
  }

  private static boolean isDamage(Exception exception) {
    return Throwables.getCausalChain(exception).stream()
        .noneMatch(
            cause ->
                cause instanceof OverlappingFileLockException
                    || String.valueOf(cause.getMessage()).contains("already locked")
                    || String.valueOf(cause.getMessage()).contains("No space left")
                    || String.valueOf(cause.getMessage()).contains("quota exceeded")
                    || (cause instanceof LogLakeException known
                        && known.getErrorCode() == ErrorCode.INVALID_CONFIGURATION));
  }

  /** Moves unreadable storage aside, but only if the peers can replace all of it. */
  private void quarantineStorage() throws IOException {
    List<RecoveryGate.Status> peers = probePeers();
    if (new RecoveryGate(options.addresses().size()).areSufficient(peers)
        && peers.stream()
            .anyMatch(peer -> !peer.progress().lastEntry().equals(LogPosition.EMPTY))) {
      Path quarantine = options.dataDirectory().resolve("raft.damaged");
      if (Files.exists(quarantine)) {
        MoreFiles.deleteRecursively(quarantine, RecursiveDeleteOption.ALLOW_INSECURE);
      }
      Files.move(options.getStorageDirectory(), quarantine);
      LOGGER.warn(
          "Moved unreadable catalog storage aside; it will be copied from the leader: directory={}",
          quarantine);
    }
  }

  private List<RecoveryGate.Status> probePeers() {
    return startProbes().stream().flatMap(probe -> probe.join().stream()).toList();
  }

  private List<CompletableFuture<Optional<RecoveryGate.Status>>> startProbes() {
    return options.addresses().stream()
        .filter(address -> !address.equals(options.getSelfAddress()))
        .map(
            address ->
                probePeer(rpcClient, address)
                    .thenApply(reply -> Optional.of(Json.decode(reply, RecoveryGate.Status.class)))
                    .exceptionally(_ -> Optional.empty()))
        .toList();
  }

  private boolean awaitClose(Duration timeout) {
    return Uninterruptibles.awaitUninterruptibly(closeSignal, timeout);
  }

  private RatisInstance getInstance() {
    RatisInstance running = instance;
    if (running == null) {
      throw createUnavailableError("is not running");
    }
    return running;
  }

  private LogLakeException createUnavailableError(String reason) {
    return new LogLakeException(
        ErrorCode.UNAVAILABLE, "Catalog member %s %s".formatted(options.getSelfAddress(), reason));
  }

  private void registerHandler(RpcServer rpcServer, RpcMethod method, Handler handler) {
    rpcServer.registerHandler(
        method,
        request -> {
          RatisInstance running = instance;
          return running == null
              ? CompletableFuture.failedFuture(createUnavailableError("is not running"))
              : CompletableFuture.supplyAsync(
                  () -> {
                    Semaphore permits = running.getRequestPermits();
                    if (!permits.tryAcquire()) {
                      throw createUnavailableError("has too many requests that wait for its disk");
                    }
                    try {
                      return handler.handleRequest(running, request);
                    } catch (IOException | RuntimeException exception) {
                      throw createUnavailableError(
                          "refused %s: %s".formatted(method.name(), exception));
                    } finally {
                      permits.release();
                    }
                  },
                  executor);
        });
  }

  private interface Handler {
    byte[] handleRequest(RatisInstance running, byte[] request) throws IOException;
  }
}
