package io.loglake.catalog.service;

import io.loglake.catalog.CatalogSettings;
import io.loglake.catalog.Incarnation;
import io.loglake.catalog.protocol.CatalogProtocol;
import io.loglake.catalog.protocol.CatalogProtocol.Heartbeat;
import io.loglake.catalog.protocol.CatalogProtocol.ReadReply;
import io.loglake.catalog.protocol.CatalogProtocol.Submission;
import io.loglake.catalog.protocol.CatalogProtocol.SubmitReply;
import io.loglake.catalog.protocol.DeltaPublisher;
import io.loglake.catalog.protocol.MemberRouter;
import io.loglake.catalog.protocol.PeriodicTasks;
import io.loglake.catalog.raft.LogIntegrity;
import io.loglake.catalog.raft.RaftMember;
import io.loglake.catalog.raft.RaftOptions;
import io.loglake.catalog.raft.ReplicatedState;
import io.loglake.catalog.state.AbstractCatalog;
import io.loglake.catalog.state.CatalogCodec;
import io.loglake.catalog.state.CatalogStateMachine;
import io.loglake.catalog.state.CatalogStateMachine.Request;
import io.loglake.catalog.state.Claim;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.CommandResult;
import io.loglake.catalog.state.ManifestStore;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.catalog.state.Position;
import io.loglake.catalog.state.SnapshotState;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.core.config.SingleStartOverride;
import io.loglake.core.storage.ObjectStore;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import io.micrometer.core.instrument.Timer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member of the replicated catalog. The leader also tracks nodes, writes backups and collects
 * garbage.
 */
public final class CatalogService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogService.class);
  private static final long MAX_TABLE_ID_OFFSET = 1L << 52;
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration NODE_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration BACKUP_CHECK_INTERVAL = Duration.ofMillis(20);
  private static final Duration TERM_CHECK_INTERVAL = Duration.ofMillis(20);
  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration PEER_HEALTH_TIMEOUT = Duration.ofSeconds(2);

  /** Exceeds the peers' timeout, so that a store that is slow for all members favors none. */
  private static final Duration STORE_PROBE_TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext context;
  private final ObjectStore objectStore;
  private final BooleanSupplier isClockBehind;
  private final CatalogStateMachine stateMachine;
  private final ExecutorService requestExecutor =
      Executors.newFixedThreadPool(
          2, Thread.ofPlatform().daemon().name("catalog-request-", 0).factory());
  private final ExecutorService bulkExecutor =
      Executors.newFixedThreadPool(
          2, Thread.ofPlatform().daemon().name("catalog-bulk-", 0).factory());
  private final PeriodicTasks tasks = new PeriodicTasks();
  private final DeltaPublisher publisher;
  private final CommandBatcher batcher;
  private final RaftMember member;
  private final Timer replicationTimer;
  private volatile @Nullable Leadership leadership;

  private CatalogService(
      NodeContext context,
      RpcServer rpcServer,
      RpcClient rpcClient,
      ObjectStore objectStore,
      BooleanSupplier isClockBehind) {
    Settings settings = context.settings();
    List<String> addresses = CatalogSettings.getMemberAddresses(settings);
    if (!addresses.contains(rpcServer.getAddress())) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "A catalog member's address must be in catalog.addresses: address=%s, addresses=%s"
              .formatted(rpcServer.getAddress(), addresses));
    }
    this.context = context;
    this.objectStore = objectStore;
    this.isClockBehind = isClockBehind;
    this.stateMachine =
        new CatalogStateMachine(new ManifestStore(() -> objectStore, context.heapBytes() / 8));
    this.publisher =
        new DeltaPublisher(stateMachine.getState(), stateMachine.getDeltaLog(), requestExecutor);
    this.replicationTimer = context.meterRegistry().timer("loglake.catalog.replication");
    this.batcher =
        new CommandBatcher(
            settings.get(CatalogSettings.COMMIT_INTERVAL),
            () -> stateMachine.getState().getNodes().size(),
            REPLICATION_TIMEOUT,
            this::replicateRequests);
    var options =
        new RaftOptions(
            addresses,
            addresses.indexOf(rpcServer.getAddress()),
            context.dataDirectory(),
            Path.of(settings.get(CatalogSettings.WITNESS_DIRECTORY)),
            SingleStartOverride.findToken(settings, CatalogSettings.TRUST_LOCAL_STATE).orElse(null),
            settings.get(CatalogSettings.ELECTION_TIMEOUT),
            settings.get(CatalogSettings.LOG_SNAPSHOT_ENTRIES));
    this.member =
        RaftMember.start(options, rpcServer, rpcClient, new EncodedState(stateMachine, publisher));
  }

  /** Starts a member whose clock needs no confirmation. */
  public static CatalogService start(
      NodeContext context, RpcServer rpcServer, RpcClient rpcClient, ObjectStore objectStore) {
    return start(context, rpcServer, rpcClient, objectStore, () -> false);
  }

  /**
   * Starts the member without waiting for an election.
   *
   * @param isClockBehind true while the clock of {@code context} seems to be behind the cluster's
   */
  public static CatalogService start(
      NodeContext context,
      RpcServer rpcServer,
      RpcClient rpcClient,
      ObjectStore objectStore,
      BooleanSupplier isClockBehind) {
    var service = new CatalogService(context, rpcServer, rpcClient, objectStore, isClockBehind);
    service.registerHandlers(rpcServer);
    MemberRouter.registerHandlers(
        rpcServer,
        rpcClient,
        CatalogSettings.getMemberAddresses(context.settings()),
        service.requestExecutor);
    service.startTasks();
    service.startHealthTask(rpcClient, rpcServer.getAddress());
    return service;
  }

  public boolean isLeader() {
    return member.findLeaderTerm().isPresent();
  }

  /** See {@link RaftMember#hasRecovered}. */
  public boolean hasRecovered() {
    return member.hasRecovered();
  }

  /** See {@link RaftMember#findWaitReason}. */
  public Optional<String> findWaitReason() {
    return member.findWaitReason();
  }

  @Override
  public void close() {
    tasks.close();
    member.close();
    publisher.completePolls(true);
    requestExecutor.shutdown();
    bulkExecutor.shutdown();
  }

  public CatalogStateMachine getStateMachine() {
    return stateMachine;
  }

  private void registerHandlers(RpcServer rpcServer) {
    // Every statement reads. Two thread switches would cost more than the work itself.
    rpcServer.registerHandler(CatalogProtocol.READ, this::handleRead);
    registerHandler(rpcServer, CatalogProtocol.SUBMIT, this::handleSubmit);
    registerHandler(rpcServer, CatalogProtocol.AWAIT_BACKUP, this::handleAwaitBackup);
    registerHandler(rpcServer, CatalogProtocol.CHECK_HEALTH, this::handleCheckHealth);
    registerHandler(
        rpcServer,
        CatalogProtocol.POLL,
        request -> publisher.awaitUpdate(CatalogCodec.decode(request, Position.class)));
    // A queued heartbeat would be canceled by its timeout, just when the leader is busiest.
    rpcServer.registerHandler(
        CatalogProtocol.HEARTBEAT,
        request -> {
          Heartbeat heartbeat = CatalogCodec.decode(request, Heartbeat.class);
          getLeadership().recordHeartbeat(heartbeat);
          return encodeReply(publisher.createUpdate(heartbeat.position()));
        });
    rpcServer.registerHandler(
        CatalogProtocol.HEARTBEAT_BATCH,
        request -> {
          var batch = CatalogCodec.decode(request, CatalogProtocol.HeartbeatBatch.class);
          batch.heartbeats().forEach(getLeadership()::recordRelayedHeartbeat);
          return encodeReply(publisher.createUpdate(batch.position()));
        });
    registerHandler(
        rpcServer,
        CatalogProtocol.CATCH_UP,
        request ->
            CompletableFuture.completedFuture(
                publisher.encodeCatchUpReply(CatalogCodec.decode(request, Position.class))));
    registerHandler(
        rpcServer,
        CatalogProtocol.LIST_SNAPSHOTS,
        _ -> {
          getLeadership();
          return encodeLargeReply(stateMachine.getState().listSnapshots());
        });
    registerHandler(
        rpcServer,
        CatalogProtocol.LIST_REPLACED_PATHS,
        _ -> {
          getLeadership();
          return encodeLargeReply(
              GarbageCollector.listReplacedPaths(stateMachine.getState().getHistory()));
        });
    registerHandler(
        rpcServer,
        CatalogProtocol.FETCH_SNAPSHOT,
        request -> {
          getLeadership();
          long snapshotId = CatalogCodec.decode(request, Long.class);
          SnapshotState snapshot = stateMachine.getState().findSnapshot(snapshotId);
          if (snapshot == null) {
            throw snapshotId < stateMachine.getState().getHeader().firstStoredSnapshotId()
                ? AbstractCatalog.createExpiredError(snapshotId)
                : createNotLeaderError();
          }
          return encodeReply(snapshot.toImage());
        });
  }

  private void startTasks() {
    Duration collectionInterval =
        Duration.ofMillis(
            Math.clamp(
                context.settings().get(CatalogSettings.SNAPSHOT_RETENTION).toMillis() / 10,
                100,
                10_000));
    tasks.startTask("catalog-commit", Duration.ZERO, batcher::replicateNextBatch);
    tasks.startTask(
        "catalog-poll-timeout",
        CatalogProtocol.MAX_POLL_DURATION,
        () -> publisher.completePolls(true));
    tasks.startTask("catalog-term", TERM_CHECK_INTERVAL, this::startTermIfElected);
    tasks.startTask("catalog-claim", NODE_CHECK_INTERVAL, this::renewClaimIfLeader);
    startLeaderTask("catalog-nodes", NODE_CHECK_INTERVAL, Leadership::updateNodesAndEpoch);
    startLeaderTask("catalog-backup", BACKUP_CHECK_INTERVAL, Leadership::runBackupRound);
    startLeaderTask("catalog-settle", Duration.ofSeconds(1), Leadership::writeManifests);
    startLeaderTask("catalog-collect", collectionInterval, Leadership::collectGarbage);
    context
        .meterRegistry()
        .gauge("loglake.catalog.leader", this, service -> service.isLeader() ? 1 : 0);
    context
        .meterRegistry()
        .gauge(
            "loglake.catalog.suspended",
            stateMachine.getState(),
            state -> state.getHeader().suspension() == null ? 0 : 1);
    context
        .meterRegistry()
        .gauge(
            "loglake.catalog.snapshot.id",
            stateMachine.getState(),
            state -> state.getLatestSnapshot().snapshotId());
    context
        .meterRegistry()
        .gauge(
            "loglake.catalog.backup.snapshot.id",
            stateMachine.getState(),
            state -> state.getHeader().backupSnapshotId());
  }

  private void startHealthTask(RpcClient rpcClient, String selfAddress) {
    List<String> addresses = CatalogSettings.getMemberAddresses(context.settings());
    List<String> peers = addresses.stream().filter(other -> !other.equals(selfAddress)).toList();
    var policy = new ResignationPolicy(addresses.size());
    tasks.startTask(
        "catalog-health",
        HEALTH_CHECK_INTERVAL,
        () -> {
          if (policy.recordCheck(
              !peers.isEmpty() && isDegradedLeader(), () -> countHealthyPeers(rpcClient, peers))) {
            LOGGER.error(
                "The catalog leader resigns, because the other members are healthy: fault={}",
                member.hasSlowDisk() ? "slow disk" : "unreachable object store");
            member.requestResignation();
          }
        });
  }

  /** A full store fails backups but not listings, and another leader would not help. */
  private boolean isDegradedLeader() {
    return isLeader()
        && (member.hasSlowDisk()
            || (findLeadership().filter(Leadership::hasBackupFailed).isPresent()
                && !Futures.await(probeObjectStore())));
  }

  private CompletableFuture<Boolean> probeObjectStore() {
    return objectStore
        .listObjectsFromQuorum(Claim.getPrefix(stateMachine.getState().getHeader().storageId()))
        .thenApply(_ -> true)
        .orTimeout(STORE_PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> false);
  }

  private long countHealthyPeers(RpcClient rpcClient, List<String> addresses) {
    byte[] request = CatalogCodec.encode(member.hasSlowDisk());
    List<CompletableFuture<Boolean>> replies =
        addresses.stream()
            .map(
                address ->
                    rpcClient
                        .call(address, CatalogProtocol.CHECK_HEALTH, request, PEER_HEALTH_TIMEOUT)
                        .thenApply(reply -> CatalogCodec.decode(reply, Boolean.class))
                        .exceptionally(_ -> false))
            .toList();
    return replies.stream().filter(Futures::await).count();
  }

  /**
   * {@code catalog.trust_local_state} covers no suspension that begins after the member's start.
   */
  private void renewClaimIfLeader() {
    if (member.isLogTrusted()
        && member.hasAppliedNewEntry()
        && stateMachine.getState().getHeader().suspension() == null) {
      member.revokeLogTrust();
    }
    findLeadership().ifPresent(leader -> leader.renewClaimIfDue(member.isLogTrusted()));
  }

  private void startLeaderTask(String name, Duration interval, Consumer<Leadership> task) {
    tasks.startTask(name, interval, () -> findLeadership().ifPresent(task));
  }

  private CompletableFuture<byte[]> handleRead(byte[] request) {
    Position position = CatalogCodec.decode(request, Position.class);
    return member
        .readTermStatus()
        .thenApply(
            status ->
                CatalogCodec.encode(
                    findLeadership(status.term())
                        .filter(_ -> status.isLeader())
                        .map(leader -> createLeaderReply(leader, position))
                        .orElseGet(() -> new ReadReply(status.term(), null, 0))));
  }

  private ReadReply createLeaderReply(Leadership leader, Position position) {
    if (batcher.hasOverdueStatement()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The catalog's log has neither committed nor discarded a statement that is past its deadline: nodeId="
              + context.nodeId());
    }
    return new ReadReply(
        leader.getTerm(), publisher.createUpdate(position), leader.getCatalogTimeMillis());
  }

  private CompletableFuture<byte[]> handleAwaitBackup(byte[] request) {
    Incarnation incarnation = CatalogCodec.decode(request, Incarnation.class);
    return getLeadership()
        .getNextBackupRound()
        .thenApply(
            _ -> {
              stateMachine.getState().checkIncarnation(incarnation);
              return CatalogCodec.encode(true);
            });
  }

  private CompletableFuture<byte[]> handleCheckHealth(byte[] request) {
    boolean requiresFastDisk = CatalogCodec.decode(request, Boolean.class);
    return member.hasRecovered()
            && (requiresFastDisk ? member.hasFastDisk() : !member.hasSlowDisk())
        ? probeObjectStore().thenApply(CatalogCodec::encode)
        : encodeReply(false);
  }

  private boolean hasPassed(CatalogProtocol.@Nullable Deadline deadline) {
    return deadline != null
        && findLeadership(deadline.term())
            .filter(leader -> leader.getCatalogTimeMillis() < deadline.catalogTimeMillis())
            .isEmpty();
  }

  private CompletableFuture<byte[]> handleSubmit(byte[] request) {
    getLeadership();
    Submission submission = CatalogCodec.decode(request, Submission.class);
    CommitTimeCheck.checkCommand(
        submission.request().command(), stateMachine.getState().getLatestSnapshot(), isClockBehind);
    return batcher
        .enqueueRequest(
            submission.request(), request.length, () -> hasPassed(submission.deadline()))
        .thenApplyAsync(
            result ->
                CatalogCodec.encode(
                    new SubmitReply(result, publisher.createUpdate(submission.position()))),
            requestExecutor);
  }

  private CompletableFuture<List<CommandResult>> replicateRequests(List<Request> requests) {
    return replicateEntry(getLeadership().getCatalogTimeMillis(), requests);
  }

  private CompletableFuture<List<CommandResult>> replicateEntry(
      long catalogTimeMillis, List<Request> requests) {
    byte[] entry =
        CatalogCodec.encode(
            new CatalogStateMachine.Entry(context.clock().millis(), catalogTimeMillis, requests));
    long startNanos = System.nanoTime();
    return member
        .submitEntry(entry)
        .thenApply(
            reply -> {
              replicationTimer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
              return List.of(CatalogCodec.decode(reply, CommandResult[].class));
            });
  }

  /** A new leader serves only after it has recorded what the members know about the log. */
  private void startTermIfElected() {
    OptionalLong term = member.findLeaderTerm();
    if (term.isEmpty()) {
      leadership = null;
      return;
    }
    if (findLeadership(term.getAsLong()).isPresent()) {
      return;
    }
    LogIntegrity integrity = member.readLogIntegrity();
    var random = new SecureRandom();
    List<Request> requests = new ArrayList<>();
    String catalogId = stateMachine.getState().getHeader().catalogId();
    if (catalogId.isEmpty()) {
      catalogId = ObjectPaths.createRandomId(random);
      // Nodes may outlive a catalog, and keep what they cache about a table under its id.
      requests.add(
          new Request("", new Command.Initialize(catalogId, random.nextLong(MAX_TABLE_ID_OFFSET))));
    }
    if (integrity != LogIntegrity.COMPLETE) {
      boolean isTruncated = integrity == LogIntegrity.TRUNCATED;
      String reason =
          isTruncated
              ? "a majority of its members lost log entries that they had acknowledged"
              : "a majority of its members restarted without a witness";
      requests.add(
          new Request(
              "",
              new Command.Suspend(
                  catalogId, ObjectPaths.createRandomId(random), isTruncated, reason)));
    }
    if (requests.isEmpty()
        || Futures.await(
                replicateEntry(stateMachine.getCatalogTimeMillis(), requests)
                    .orTimeout(REPLICATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
            .getLast()
            .isApplied()) {
      batcher.startTerm();
      leadership =
          new Leadership(
              term.getAsLong(), context, stateMachine, objectStore, this::submitLeaderCommand);
    }
  }

  private Optional<Leadership> findLeadership() {
    OptionalLong term = member.findLeaderTerm();
    return term.isPresent() ? findLeadership(term.getAsLong()) : Optional.empty();
  }

  private Optional<Leadership> findLeadership(long term) {
    return Optional.ofNullable(leadership).filter(current -> current.getTerm() == term);
  }

  private CommandResult submitLeaderCommand(Command command) {
    return Futures.await(
            batcher.enqueueRequest(
                new Request("", command), CatalogCodec.encode(command).length, () -> false))
        .throwIfError();
  }

  private Leadership getLeadership() {
    return findLeadership().orElseThrow(this::createNotLeaderError);
  }

  private LogLakeException createNotLeaderError() {
    return new LogLakeException(
        ErrorCode.UNAVAILABLE, "The catalog member is not the leader: nodeId=" + context.nodeId());
  }

  private static CompletableFuture<byte[]> encodeReply(Object reply) {
    return CompletableFuture.completedFuture(CatalogCodec.encode(reply));
  }

  private static CompletableFuture<byte[]> encodeLargeReply(Object reply) {
    return CompletableFuture.completedFuture(CatalogCodec.encodeWithChecksum(reply));
  }

  private void registerHandler(
      RpcServer rpcServer, RpcMethod method, Function<byte[], CompletableFuture<byte[]>> handler) {
    ExecutorService executor = method.isBulk() ? bulkExecutor : requestExecutor;
    rpcServer.registerHandler(
        method,
        request ->
            executor.isShutdown()
                ? CompletableFuture.failedFuture(createNotLeaderError())
                : CompletableFuture.completedFuture(request).thenComposeAsync(handler, executor));
  }

  /** The state machine as Raft sees it. */
  private record EncodedState(CatalogStateMachine stateMachine, DeltaPublisher publisher)
      implements ReplicatedState {
    @Override
    public byte[] applyEntry(byte[] entry) {
      List<CommandResult> results =
          stateMachine.applyEntry(CatalogCodec.decode(entry, CatalogStateMachine.Entry.class));
      publisher.completePolls(false);
      return CatalogCodec.encode(results);
    }

    @Override
    public byte[] createImage() {
      return CatalogCodec.encodeWithChecksum(stateMachine.createImage());
    }

    @Override
    public void loadImage(byte[] image) {
      // A follower's own history and the one in the leader's image can each fill half of the heap.
      clear();
      stateMachine.loadImage(CatalogCodec.decode(image, CatalogStateMachine.Image.class));
    }

    @Override
    public @Nullable Long findLogId() {
      return stateMachine.findLogId();
    }

    @Override
    public void clear() {
      stateMachine.loadImage(stateMachine.createEmptyImage());
    }
  }
}
