package io.loglake.catalog.client;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.CatalogSettings;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Incarnation;
import io.loglake.catalog.RestoreOptions;
import io.loglake.catalog.backup.CatalogBackups;
import io.loglake.catalog.backup.CatalogRestorer;
import io.loglake.catalog.protocol.CatalogProtocol;
import io.loglake.catalog.protocol.CatalogProtocol.CatchUpReply;
import io.loglake.catalog.protocol.CatalogProtocol.Heartbeat;
import io.loglake.catalog.protocol.CatalogProtocol.SubmitReply;
import io.loglake.catalog.protocol.CatalogProtocol.Update;
import io.loglake.catalog.protocol.MemberRouter;
import io.loglake.catalog.protocol.PeriodicTasks;
import io.loglake.catalog.state.AbstractCatalog;
import io.loglake.catalog.state.CatalogCodec;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.CatalogStateMachine;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.CommandResult;
import io.loglake.catalog.state.Delta;
import io.loglake.catalog.state.ManifestStore;
import io.loglake.catalog.state.Nodes;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.catalog.state.OpenSnapshots;
import io.loglake.catalog.state.Position;
import io.loglake.catalog.state.SnapshotState;
import io.loglake.catalog.state.Suspension;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ObjectStore;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's connection to the replicated catalog. It long-polls one member for deltas and sends
 * heartbeats to the leader, in a large cluster through a {@link Relay}, and combines concurrent
 * linearizable reads. Every reply carries the deltas that the local replica lacks, so a failed poll
 * delays it by one heartbeat at most.
 */
public final class CatalogClient extends AbstractCatalog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogClient.class);
  private static final int CLAIM_INTERVALS_PER_RESTORE = 3;
  private static final Duration SUBMIT_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration POLL_TIMEOUT =
      CatalogProtocol.MAX_POLL_DURATION.plus(SUBMIT_TIMEOUT);

  /** How long a snapshot that another node has opened may take to arrive before it is requested. */
  private static final Duration DELIVERY_TIMEOUT = Duration.ofMillis(10);

  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MAX_POLL_RETRY_DELAY = Duration.ofSeconds(3);
  private static final long MIN_MANIFEST_CACHE_BYTES = 64 << 20;
  private static final long MIN_HISTORY_BYTES = 16 << 20;

  private final List<String> addresses;
  private final @Nullable NodeInfo self;
  private final MemberRouter router;
  private final QuorumReader quorumReader;
  private final Duration requestTimeout;
  private final Duration heartbeatInterval;
  private final Duration claimInterval;
  private final long maxHistoryBytes;
  private final Supplier<ObjectStore> objectStore;
  private final PeriodicTasks tasks = new PeriodicTasks();
  private final LoadingCache<Long, SnapshotState> fetchedSnapshots;
  private final SummaryFetcher summaryFetcher = new SummaryFetcher(this::requestSummaries);
  private final RelaySelector relaySelector;
  private final Relay relay;
  private final ReadQueue reads;
  private final LeaderCaller leaderCaller;
  private final HeartbeatSender heartbeatSender;
  private final EmptiedCatalogCheck emptiedCatalogCheck;
  private volatile QuorumReader.LeaderClock leaderClock = new QuorumReader.LeaderClock(-1, 0, 0);
  private volatile @Nullable String lastReadFailure;
  private int pollIndex;

  private CatalogClient(
      NodeContext context,
      @Nullable NodeInfo self,
      RpcClient rpcClient,
      Supplier<ObjectStore> objectStore) {
    super(
        context.nodeId(),
        new CatalogState(
            new ManifestStore(
                objectStore, Math.max(MIN_MANIFEST_CACHE_BYTES, context.heapBytes() / 8)),
            createListenerExecutor()),
        new SecureRandom());
    this.addresses = CatalogSettings.getMemberAddresses(context.settings());
    this.self = self;
    this.relaySelector = new RelaySelector(nodeId);
    this.relay = new Relay(state);
    this.router = new MemberRouter(addresses, rpcClient);
    this.objectStore = objectStore;
    this.emptiedCatalogCheck = new EmptiedCatalogCheck(state, self, objectStore);
    this.quorumReader = new QuorumReader(addresses, router);
    this.requestTimeout = context.settings().get(CatalogSettings.REQUEST_TIMEOUT);
    this.claimInterval = context.settings().get(CatalogSettings.CLAIM_INTERVAL);
    this.heartbeatInterval =
        context
            .settings()
            .get(CatalogSettings.NODE_TIMEOUT)
            .dividedBy(HeartbeatSender.HEARTBEATS_PER_NODE_TIMEOUT);
    this.reads = new ReadQueue(addresses);
    this.leaderCaller = new LeaderCaller(nodeId, reads, requestTimeout);
    this.heartbeatSender =
        new HeartbeatSender(
            nodeId,
            self,
            heartbeatInterval,
            state,
            openSnapshots,
            router,
            relaySelector,
            leaderCaller,
            this::applyHeartbeatReply);
    this.maxHistoryBytes = Math.max(MIN_HISTORY_BYTES, context.heapBytes() / 16);
    this.pollIndex = ThreadLocalRandom.current().nextInt(addresses.size());
    this.fetchedSnapshots =
        Caffeine.newBuilder()
            .maximumSize(8)
            .expireAfterAccess(Duration.ofMinutes(1))
            .build(
                snapshotId ->
                    SnapshotState.fromImage(
                        fetchFromLeader(
                            CatalogProtocol.FETCH_SNAPSHOT, snapshotId, SnapshotState.Image.class),
                        state.getManifestStore()));
  }

  /** A slow listener must not delay deltas or reads. The thread ends when it is idle. */
  private static Executor createListenerExecutor() {
    return new ThreadPoolExecutor(
        0,
        1,
        10,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().daemon().name("catalog-listeners").factory());
  }

  /**
   * Starts a client without waiting for the catalog.
   *
   * @param self the node to register, or null for a tool
   * @param objectStoreFactory creates the store that holds manifests, from this client's membership
   *     view
   */
  public static CatalogClient start(
      NodeContext context,
      @Nullable NodeInfo self,
      RpcClient rpcClient,
      Function<Membership, ObjectStore> objectStoreFactory) {
    var store = new CompletableFuture<ObjectStore>();
    var client = new CatalogClient(context, self, rpcClient, store::join);
    store.complete(objectStoreFactory.apply(client));
    client.tasks.startTask("catalog-read", Duration.ZERO, client::serveNextRead);
    client.tasks.startTask("catalog-poll", Duration.ZERO, MAX_POLL_RETRY_DELAY, client::pollDeltas);
    client.tasks.startFixedRateTask(
        "catalog-heartbeat", client.heartbeatInterval, client.heartbeatSender::sendHeartbeat);
    return client;
  }

  /** Lets other clients use this node as their relay. Every node calls it once. */
  public void startRelay(RpcServer rpcServer) {
    relay.registerHandlers(rpcServer);
    tasks.startTask(
        "catalog-relay-heartbeat",
        heartbeatInterval,
        () -> relay.forwardHeartbeats(heartbeatSender::sendHeartbeatBatch));
    tasks.startTask("catalog-relay-flush", Relay.FLUSH_INTERVAL, relay::flushPolls);
  }

  public ObjectStore getObjectStore() {
    return objectStore.get();
  }

  /**
   * Returns whether the replica lists this node as live, and the leader has received a heartbeat
   * within the node timeout. A node that is cut off never learns that it is DOWN. Never blocks.
   */
  public boolean isReady() {
    return heartbeatSender.isLive();
  }

  /** Returns whether the replica shows a suspension that only a restore ends. Never blocks. */
  public boolean needsRestore() {
    return state.getHeader().needsRestore();
  }

  /** Returns whether the replica shows any suspension. Never blocks. */
  public boolean isSuspended() {
    return state.getHeader().suspension() != null;
  }

  public boolean isClosed() {
    return leaderCaller.isClosed();
  }

  /** Waits until {@link #isReady}; throws {@code UNAVAILABLE} after {@code timeout}. */
  public void awaitReady(Duration timeout) {
    leaderCaller.retryUntilTimeout(
        timeout,
        () -> {
          // While the image loads, additional heartbeats would only add to the leader's load.
          if (!isReady()
              && (leaderCaller.findLeaderAddress() == null || state.getHeader().isInitialized())) {
            heartbeatSender.sendHeartbeat();
          }
          if (!isReady()) {
            throw new LogLakeException(
                ErrorCode.UNAVAILABLE,
                state.getHeader().isInitialized()
                    ? "The catalog replica does not list this node as live: nodeId=%s, position=%s"
                        .formatted(nodeId, state.getPosition())
                    : "The catalog image is not loaded: leaderAddress=%s, lastReadFailure=%s"
                        .formatted(leaderCaller.findLeaderAddress(), lastReadFailure));
          }
          if (self == null) {
            // Members share an image for some seconds, and a tool has no registration to wait for.
            reads.awaitRead(requestTimeout);
          }
          return true;
        });
  }

  /**
   * Loads a backup into a catalog that is suspended or has no tables. Returns the backup's path, or
   * nothing if the suspended catalog's own state was newer than every backup.
   *
   * @param backupPath null selects the newest state
   */
  public Optional<String> restoreBackup(@Nullable String backupPath) {
    return restoreBackup(RestoreOptions.ofBackup(backupPath), notice -> LOGGER.warn("{}", notice));
  }

  /** {@code noticeListener} receives the omitted tables and the absent Kafka nodes as messages. */
  public Optional<String> restoreBackup(RestoreOptions options, Consumer<String> noticeListener) {
    awaitOwnershipCheck();
    var restorer =
        new CatalogRestorer(state, objectStore.get(), this::submitCommand, new SecureRandom());
    Optional<String> restoredPath =
        restorer.restoreBackup(
            options,
            () ->
                Uninterruptibles.sleepUninterruptibly(
                    claimInterval.multipliedBy(CLAIM_INTERVALS_PER_RESTORE)));
    restorer.getNotices().forEach(noticeListener);
    confirmDurability(state.getIncarnation(), Set.of());
    return restoredPath;
  }

  @Override
  public CatalogSnapshot openLatestSnapshot() {
    return addEmptiedCheck(super.openLatestSnapshot());
  }

  @Override
  public CatalogSnapshot openSnapshot(long snapshotId) {
    return addEmptiedCheck(super.openSnapshot(snapshotId));
  }

  /** The check is deferred, because nodes start and are listed before a restore. */
  private CatalogSnapshot addEmptiedCheck(CatalogSnapshot snapshot) {
    CatalogState.Header header = state.getHeader();
    if (snapshot.getSnapshotId() == 0 && isRestored()) {
      snapshot.close();
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "The catalog was restored during the request");
    }
    return EmptiedCatalogCheck.isUnused(header, snapshot.getSnapshotId())
        ? new CheckedSnapshot(
            snapshot, () -> emptiedCatalogCheck.checkNewCluster(header.storageId()))
        : snapshot;
  }

  @Override
  protected void checkNotEmptied() {
    CatalogState.Header header = state.getHeader();
    if (EmptiedCatalogCheck.isUnused(header, state.getLatestSnapshot().snapshotId())) {
      emptiedCatalogCheck.checkNewCluster(header.storageId());
    }
  }

  @Override
  public List<SnapshotSummary> listSnapshots() {
    synchronizeActiveReplica();
    checkNotEmptied();
    return summaryFetcher.fetchSummaries();
  }

  private List<SnapshotSummary> requestSummaries() {
    return List.of(fetchFromLeader(CatalogProtocol.LIST_SNAPSHOTS, "", SnapshotSummary[].class));
  }

  /** Returns the objects that a retained snapshot uses and the latest one does not. */
  public List<String> listReplacedPaths() {
    synchronizeActiveReplica();
    return List.of(fetchFromLeader(CatalogProtocol.LIST_REPLACED_PATHS, "", String[].class));
  }

  /**
   * Returns the objects that a restore of each other catalog in the store needs. Throws {@code
   * UNAVAILABLE} if too few blob nodes answer to find every backup.
   */
  public List<String> listPathsOfOtherCatalogs() {
    var backups = new CatalogBackups(getObjectStore());
    return backups.findBackupsOfOtherCatalogs(state.getHeader().storageId()).stream()
        .flatMap(path -> backups.listObjectPaths(path, state.getManifestStore()).stream())
        .toList();
  }

  /**
   * Stops following, and reports this node as DOWN so that others need not wait for its timeout.
   */
  @Override
  public void close() {
    leaderCaller.close();
    tasks.close();
    relay.close();
    String leader = leaderCaller.findLeaderAddress();
    if (leader != null) {
      try {
        router.callAndWait(
            leader,
            CatalogProtocol.HEARTBEAT,
            new Heartbeat(
                state.getPosition(),
                nodeId,
                self == null ? null : Nodes.withState(self, NodeInfo.State.DOWN),
                OpenSnapshots.Usage.NONE,
                ClusterVersion.getLatest()),
            heartbeatInterval,
            Update.class);
      } catch (LogLakeException exception) {
        LOGGER.debug("The last heartbeat failed", exception);
      }
    }
  }

  @Override
  public CommandResult submitRequest(CatalogStateMachine.Request request) {
    return submitRequest(request, () -> {});
  }

  @Override
  protected CommandResult submitRequest(
      CatalogStateMachine.Request request, Runnable cancellationCheck) {
    var attempts = new SubmissionAttempts();
    Function<String, SubmitReply> attempt =
        leader -> submitTo(leader, request, attempts, cancellationCheck);
    try {
      SubmitReply reply = leaderCaller.retryOnLeader(attempt);
      if (reply.result().errorCode() == ErrorCode.UNAVAILABLE) {
        synchronizeActiveReplica();
        reply = leaderCaller.retryOnLeader(attempt);
      }
      if (!applyUpdate(reply.update())) {
        synchronizeReplica();
      }
      return reply.result();
    } catch (LeaderCaller.AbortedOperationException cancellation) {
      throw attempts.convertFailure(cancellation.getFailure());
    } catch (RuntimeException failure) {
      throw attempts.convertFailure(LogLakeException.from(failure));
    }
  }

  private SubmitReply submitTo(
      String address,
      CatalogStateMachine.Request request,
      SubmissionAttempts attempts,
      Runnable cancellationCheck) {
    CatalogProtocol.Deadline deadline = leaderClock.createDeadline(SUBMIT_TIMEOUT);
    // After the deadline is set, so that nothing is appended later than SUBMIT_TIMEOUT after a
    // cancel.
    try {
      cancellationCheck.run();
    } catch (LogLakeException cancellation) {
      throw new LeaderCaller.AbortedOperationException(cancellation);
    }
    attempts.recordAttempt(deadline);
    return router.callAndWait(
        address,
        CatalogProtocol.SUBMIT,
        new CatalogProtocol.Submission(state.getPosition(), request, deadline),
        SUBMIT_TIMEOUT,
        SubmitReply.class);
  }

  @Override
  protected void awaitDefinitionBackup(Incarnation incarnation) {
    leaderCaller.retryOnLeader(
        leader ->
            router.callAndWait(
                leader, CatalogProtocol.AWAIT_BACKUP, incarnation, SUBMIT_TIMEOUT, Boolean.class));
  }

  /**
   * The client of a node that was paused may have given up and changed the definition elsewhere.
   */
  @Override
  protected void checkRetryDeadline(long startNanos) {
    if (System.nanoTime() - startNanos > requestTimeout.toNanos()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The statement was not applied: it exceeded catalog.request_timeout, and another one changed a definition meanwhile");
    }
  }

  @Override
  protected void synchronizeActiveReplica() {
    awaitOwnershipCheck();
    state.checkNotSuspended();
  }

  /** Synchronizes the replica until the catalog is either in service or needs a restore. */
  private void awaitOwnershipCheck() {
    long deadlineNanos = System.nanoTime() + requestTimeout.toNanos();
    leaderCaller.retryUntilTimeout(
        requestTimeout,
        () -> {
          reads.awaitRead(Duration.ofNanos(deadlineNanos - System.nanoTime()));
          if (!state.getHeader().needsRestore()) {
            state.checkNotSuspended();
          }
          return true;
        });
  }

  @Override
  public void synchronizeReplica() {
    long deadlineNanos = System.nanoTime() + requestTimeout.toNanos();
    leaderCaller.retryUntilTimeout(
        requestTimeout, () -> reads.awaitRead(Duration.ofNanos(deadlineNanos - System.nanoTime())));
  }

  /** Otherwise each worker that a scan reaches before the delta would call all members. */
  @Override
  protected void awaitDelivery(long snapshotId) {
    long deadlineNanos = System.nanoTime() + DELIVERY_TIMEOUT.toNanos();
    synchronized (state) {
      try {
        while (state.getLatestSnapshot().snapshotId() < snapshotId
            && deadlineNanos - System.nanoTime() > 0) {
          TimeUnit.NANOSECONDS.timedWait(state, deadlineNanos - System.nanoTime());
        }
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw LogLakeException.from(exception);
      }
    }
  }

  @Override
  protected SnapshotState fetchSnapshot(long snapshotId) {
    return fetchedSnapshots.get(snapshotId);
  }

  /** Only this thread loads images, and only from a confirmed leader. */
  private void serveNextRead() {
    CompletableFuture<Void> read = reads.takeNextRead();
    try {
      Position start = state.getPosition();
      QuorumReader.LeaderUpdate leader = quorumReader.readLeader(start);
      leaderClock = leader.clock();
      leaderCaller.setLeaderAddress(leader.leaderAddress());
      Position latest = leader.update().latest();
      if (start.includes(latest) && !start.equals(latest)) {
        throw reportLostChanges(leader.leaderAddress(), latest.catalogId());
      }
      while (!applyUpdate(leader.update())) {
        catchUp(leader.leaderAddress(), state.getPosition());
        if (!state.getHeader().catalogId().equals(latest.catalogId())) {
          break;
        }
      }
      read.complete(null);
    } catch (RuntimeException exception) {
      lastReadFailure = exception.getMessage();
      read.completeExceptionally(
          new LogLakeException(
              ErrorCode.UNAVAILABLE, String.valueOf(exception.getMessage()), exception));
      throw exception;
    }
  }

  /** Suspends a catalog that is behind this replica, and returns the error of the current read. */
  private LogLakeException reportLostChanges(String address, String catalogId) {
    String reason =
        "it lost changes that a node had seen: nodeId=%s, snapshotId=%d"
            .formatted(nodeId, state.getLatestSnapshot().snapshotId());
    submitTo(
        address,
        new CatalogStateMachine.Request(
            "",
            new Command.Suspend(
                catalogId, ObjectPaths.createRandomId(new SecureRandom()), true, reason)),
        new SubmissionAttempts(),
        () -> {});
    return new Suspension(true, reason, 0).createError(List.of());
  }

  private void catchUp(String address, Position start) {
    CatchUpReply reply =
        router.callAndWait(
            address, CatalogProtocol.CATCH_UP, start, BULK_TIMEOUT, CatchUpReply.class);
    CatalogState.Image image = reply.image();
    if (image != null
        && !image.header().needsRestore()
        && !image.header().catalogId().equals(start.catalogId())
        && image.header().storageId().equals(state.getHeader().storageId())
        && image.baseSnapshot().snapshotId() < state.getLatestSnapshot().snapshotId()) {
      throw reportLostChanges(address, image.header().catalogId());
    }
    synchronized (state) {
      if (image == null) {
        applyUpdate(Objects.requireNonNull(reply.update()));
      } else if (image.header().isInitialized()
          && !state
              .getPosition()
              .includes(new Position(image.header().catalogId(), image.sequence()))) {
        relay.deltaLog.clear();
        state.loadImage(image);
        fetchedSnapshots.invalidateAll();
      }
      if (state.getPosition().equals(start)) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "The catalog member is behind its earlier reply: address=" + address);
      }
    }
  }

  /**
   * Returns whether the replica has reached the position of the member that sent {@code update}.
   */
  private boolean applyUpdate(Update update) {
    synchronized (state) {
      long sequence = update.start().sequence();
      for (byte[] delta : update.deltas()) {
        if (state.getPosition().equals(new Position(update.start().catalogId(), sequence++))) {
          relay.deltaLog.appendDelta(sequence, delta);
          Delta decoded = CatalogCodec.decode(delta, Delta.class);
          state.applyDelta(decoded, delta.length);
          state.trimHistory(maxHistoryBytes);
          state.notifyAll();
          relay.notifyChange(decoded);
        }
      }
      return state.getPosition().includes(update.latest());
    }
  }

  private void applyHeartbeatReply(Update update) {
    if (!applyUpdate(update)) {
      var _ = reads.requestRead();
    }
  }

  private void pollDeltas() {
    if (!state.getHeader().isInitialized()) {
      reads.awaitRead(BULK_TIMEOUT);
    }
    String relayAddress = heartbeatSender.findRelayAddress();
    if (relayAddress == null) {
      pollMember();
      return;
    }
    Update update =
        router.tryCallRelay(
            relayAddress, CatalogProtocol.RELAY_POLL, state.getPosition(), POLL_TIMEOUT);
    if (update == null || !applyUpdate(update)) {
      relaySelector.suspendRelay();
    }
  }

  private void pollMember() {
    int index = pollIndex;
    pollIndex = (index + 1) % addresses.size();
    // Followers learn of a commit only with the next entry. The clients of a suspended relay
    // poll all members in turn, which limits the leader's load.
    String leader = leaderCaller.findLeaderAddress();
    String address = leader == null || relaySelector.isSuspended() ? addresses.get(index) : leader;
    Update update =
        router.callAndWait(
            address, CatalogProtocol.POLL, state.getPosition(), POLL_TIMEOUT, Update.class);
    if (!update.latest().catalogId().equals(update.start().catalogId())) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The catalog member has not loaded this catalog: address=" + address);
    }
    if (!applyUpdate(update)) {
      reads.awaitRead(BULK_TIMEOUT);
    }
    // A member that had nothing to send may be cut off from the leader, so the next poll goes
    // elsewhere.
    if (!update.deltas().isEmpty()) {
      pollIndex = index;
    }
  }

  private <T> T fetchFromLeader(RpcMethod method, Object request, Class<T> replyType) {
    return leaderCaller.retryOnLeader(
        leader -> router.callAndWait(leader, method, request, BULK_TIMEOUT, replyType));
  }
}
