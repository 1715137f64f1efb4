package io.loglake.catalog;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.CatalogProtocol.CatchUpReply;
import io.loglake.catalog.CatalogProtocol.Heartbeat;
import io.loglake.catalog.CatalogProtocol.Position;
import io.loglake.catalog.CatalogProtocol.SubmitReply;
import io.loglake.catalog.CatalogProtocol.Update;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.ObjectStore;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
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
  private static final int HEARTBEATS_PER_NODE_TIMEOUT = 6;
  private static final int CLAIM_INTERVALS_PER_RESTORE = 3;
  private static final Duration SUBMIT_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration POLL_TIMEOUT =
      CatalogProtocol.MAX_POLL_DURATION.plus(SUBMIT_TIMEOUT);

  /** How long a snapshot that another node has opened may take to arrive before it is requested. */
  private static final Duration DELIVERY_TIMEOUT = Duration.ofMillis(10);

  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_POLL_RETRY_DELAY = Duration.ofSeconds(3);
  private static final long MIN_MANIFEST_CACHE_BYTES = 64 << 20;

  private final List<String> addresses;
  private final @Nullable NodeInfo self;
  private final RpcClient rpcClient;
  private final QuorumReader quorumReader;
  private final Duration requestTimeout;
  private final Duration heartbeatInterval;
  private final Duration claimInterval;
  private final Supplier<ObjectStore> objectStore;
  private final PeriodicTasks tasks = new PeriodicTasks();
  private final LoadingCache<Long, SnapshotState> fetchedSnapshots;
  private final RelaySelector relaySelector;
  private final Relay relay;
  private final Semaphore readSignal = new Semaphore(0);
  private final AtomicReference<@Nullable CompletableFuture<Void>> nextRead =
      new AtomicReference<>();
  private volatile @Nullable String leaderAddress;
  private volatile @Nullable String lastReadFailure;
  private volatile boolean isClosed;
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
    this.rpcClient = rpcClient;
    this.objectStore = objectStore;
    this.quorumReader = new QuorumReader(addresses, rpcClient);
    this.requestTimeout = context.settings().get(CatalogSettings.REQUEST_TIMEOUT);
    this.claimInterval = context.settings().get(CatalogSettings.CLAIM_INTERVAL);
    this.heartbeatInterval =
        context.settings().get(CatalogSettings.NODE_TIMEOUT).dividedBy(HEARTBEATS_PER_NODE_TIMEOUT);
    this.pollIndex = ThreadLocalRandom.current().nextInt(addresses.size());
    this.fetchedSnapshots =
        Caffeine.newBuilder()
            .maximumSize(8)
            .expireAfterAccess(Duration.ofMinutes(1))
            .build(
                snapshotId ->
                    SnapshotState.fromImage(
                        retryOnLeader(
                            leader ->
                                call(
                                    leader,
                                    CatalogProtocol.FETCH_SNAPSHOT,
                                    snapshotId,
                                    BULK_TIMEOUT,
                                    SnapshotState.Image.class)),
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
        "catalog-heartbeat", client.heartbeatInterval, client::sendHeartbeat);
    return client;
  }

  /** Lets other clients use this node as their relay. Every node calls it once. */
  public void startRelay(RpcServer rpcServer) {
    relay.registerHandlers(rpcServer);
    tasks.startTask(
        "catalog-relay-heartbeat",
        heartbeatInterval,
        () -> relay.forwardHeartbeats(this::sendHeartbeatBatch));
    tasks.startTask("catalog-relay-flush", Relay.FLUSH_INTERVAL, relay::flushPolls);
  }

  public ObjectStore getObjectStore() {
    return objectStore.get();
  }

  /** Returns whether the replica is loaded and lists this node as live. Never blocks. */
  public boolean isReady() {
    NodeInfo registered = self == null ? null : state.findNode(self.nodeId());
    return state.getHeader().isInitialized()
        && (self == null
            || (registered != null
                && registered.state() != NodeInfo.State.DOWN
                && Nodes.withState(registered, self.state()).equals(self)));
  }

  /** Returns whether the replica shows a suspension that only a restore ends. Never blocks. */
  public boolean needsRestore() {
    return state.getHeader().needsRestore();
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Waits until {@link #isReady}; throws {@code UNAVAILABLE} after {@code timeout}. */
  public void awaitReady(Duration timeout) {
    retryUntilTimeout(
        timeout,
        () -> {
          // While the image loads, additional heartbeats would only add to the leader's load.
          if (!isReady() && (leaderAddress == null || state.getHeader().isInitialized())) {
            sendHeartbeat();
          }
          if (!isReady()) {
            throw new LogLakeException(
                ErrorCode.UNAVAILABLE,
                state.getHeader().isInitialized()
                    ? "The catalog replica does not list this node as live: nodeId=%s, position=%s"
                        .formatted(nodeId, state.getPosition())
                    : "The catalog image is not loaded: leaderAddress=%s, lastReadFailure=%s"
                        .formatted(leaderAddress, lastReadFailure));
          }
          if (self == null) {
            // Members share an image for some seconds, and a tool has no registration to wait for.
            awaitRead(requestTimeout);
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
    awaitOwnershipCheck();
    return new CatalogRestorer(state, objectStore.get(), this::submitCommand, new SecureRandom())
        .restoreBackup(
            backupPath,
            () ->
                Uninterruptibles.sleepUninterruptibly(
                    claimInterval.multipliedBy(CLAIM_INTERVALS_PER_RESTORE)));
  }

  @Override
  public List<SnapshotSummary> listSnapshots() {
    synchronizeActiveReplica();
    return List.of(
        this.<SnapshotSummary[]>retryOnLeader(
            leader ->
                call(
                    leader,
                    CatalogProtocol.LIST_SNAPSHOTS,
                    "",
                    BULK_TIMEOUT,
                    SnapshotSummary[].class)));
  }

  /**
   * Stops following, and reports this node as DOWN so that others need not wait for its timeout.
   */
  @Override
  public void close() {
    isClosed = true;
    tasks.close();
    relay.close();
    String leader = leaderAddress;
    if (leader != null) {
      try {
        call(
            leader,
            CatalogProtocol.HEARTBEAT,
            new Heartbeat(
                state.getPosition(),
                nodeId,
                self == null ? null : Nodes.withState(self, NodeInfo.State.DOWN),
                OpenSnapshots.Usage.NONE),
            heartbeatInterval,
            Update.class);
      } catch (LogLakeException exception) {
        LOGGER.debug("The last heartbeat failed", exception);
      }
    }
  }

  @Override
  CommandResult submitRequest(CatalogStateMachine.Request request) {
    SubmitReply reply = retryOnLeader(leader -> submitTo(leader, request));
    if (reply.result().errorCode() == ErrorCode.UNAVAILABLE) {
      synchronizeActiveReplica();
      reply = retryOnLeader(leader -> submitTo(leader, request));
    }
    if (!applyUpdate(reply.update())) {
      synchronizeReplica();
    }
    return reply.result();
  }

  private SubmitReply submitTo(String address, CatalogStateMachine.Request request) {
    return call(
        address,
        CatalogProtocol.SUBMIT,
        new CatalogProtocol.Submission(state.getPosition(), request),
        SUBMIT_TIMEOUT,
        SubmitReply.class);
  }

  @Override
  void synchronizeActiveReplica() {
    awaitOwnershipCheck();
    state.getHeader().checkNotSuspended();
  }

  /** Synchronizes the replica until the catalog is either in service or needs a restore. */
  private void awaitOwnershipCheck() {
    long deadlineNanos = System.nanoTime() + requestTimeout.toNanos();
    retryUntilTimeout(
        requestTimeout,
        () -> {
          awaitRead(Duration.ofNanos(deadlineNanos - System.nanoTime()));
          if (!state.getHeader().needsRestore()) {
            state.getHeader().checkNotSuspended();
          }
          return true;
        });
  }

  @Override
  void synchronizeReplica() {
    long deadlineNanos = System.nanoTime() + requestTimeout.toNanos();
    retryUntilTimeout(
        requestTimeout, () -> awaitRead(Duration.ofNanos(deadlineNanos - System.nanoTime())));
  }

  /** Otherwise each worker that a scan reaches before the delta would call all members. */
  @Override
  void awaitDelivery(long snapshotId) {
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
  SnapshotState fetchSnapshot(long snapshotId) {
    return fetchedSnapshots.get(snapshotId);
  }

  /** Returns the read that starts next. One that is already in flight could miss a commit. */
  private CompletableFuture<Void> requestRead() {
    var created = new CompletableFuture<Void>();
    CompletableFuture<Void> waiting = nextRead.compareAndExchange(null, created);
    if (waiting != null) {
      return waiting;
    }
    readSignal.release();
    return created;
  }

  private boolean awaitRead(Duration timeout) {
    try {
      requestRead().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    } catch (TimeoutException exception) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The catalog did not answer in time: addresses=" + addresses,
          exception);
    } catch (ExecutionException exception) {
      throw LogLakeException.from(exception);
    }
  }

  /** Only this thread loads images, and only from a confirmed leader. */
  private void serveNextRead() {
    try {
      readSignal.acquire();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    }
    CompletableFuture<Void> read = Objects.requireNonNull(nextRead.getAndSet(null));
    try {
      Position start = state.getPosition();
      QuorumReader.LeaderUpdate leader = quorumReader.readLeader(start);
      leaderAddress = leader.leaderAddress();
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
                catalogId, ObjectPaths.createRandomId(new SecureRandom()), true, reason)));
    return new Suspension(true, reason, 0).createError();
  }

  private void catchUp(String address, Position start) {
    CatchUpReply reply =
        call(address, CatalogProtocol.CATCH_UP, start, BULK_TIMEOUT, CatchUpReply.class);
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
          state.notifyAll();
          relay.notifyChange(decoded);
        }
      }
      return state.getPosition().includes(update.latest());
    }
  }

  private void pollDeltas() {
    if (!state.getHeader().isInitialized()) {
      awaitRead(BULK_TIMEOUT);
    }
    String relayAddress = findRelayAddress();
    if (relayAddress == null) {
      pollMember();
      return;
    }
    Update update =
        tryCall(relayAddress, CatalogProtocol.RELAY_POLL, state.getPosition(), POLL_TIMEOUT);
    if (update == null || !applyUpdate(update)) {
      relaySelector.suspendRelay();
    }
  }

  private @Nullable String findRelayAddress() {
    return self != null && self.roles().contains(Role.CATALOG)
        ? null
        : relaySelector.findRelayAddress(state.getNodes());
  }

  private @Nullable Update tryCall(
      String address, RpcMethod method, Object request, Duration timeout) {
    try {
      return call(address, method, request, timeout, Update.class);
    } catch (LogLakeException exception) {
      LOGGER.debug("The call failed: address={}, method={}", address, method.name(), exception);
      return null;
    }
  }

  private void pollMember() {
    int index = pollIndex;
    pollIndex = (index + 1) % addresses.size();
    // Followers learn of a commit only with the next entry. The clients of a suspended relay
    // poll all members in turn, which limits the leader's load.
    String leader = leaderAddress;
    String address = leader == null || relaySelector.isSuspended() ? addresses.get(index) : leader;
    Update update =
        call(address, CatalogProtocol.POLL, state.getPosition(), POLL_TIMEOUT, Update.class);
    if (!update.latest().catalogId().equals(update.start().catalogId())) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The catalog member has not loaded this catalog: address=" + address);
    }
    if (!applyUpdate(update)) {
      awaitRead(BULK_TIMEOUT);
    }
    // A member that had nothing to send may be cut off from the leader, so the next poll goes
    // elsewhere.
    if (!update.deltas().isEmpty()) {
      pollIndex = index;
    }
  }

  private void sendHeartbeat() {
    String relayAddress = isReady() ? findRelayAddress() : null;
    Update update =
        relayAddress == null
            ? null
            : tryCall(
                relayAddress,
                CatalogProtocol.RELAY_HEARTBEAT,
                createHeartbeat(),
                heartbeatInterval.multipliedBy(2));
    if (update == null) {
      reportToLeader(CatalogProtocol.HEARTBEAT, this::createHeartbeat);
    } else if (!applyUpdate(update)) {
      var _ = requestRead();
    }
    relaySelector.recordHeartbeat(relayAddress != null && update == null);
  }

  private Heartbeat createHeartbeat() {
    return new Heartbeat(state.getPosition(), nodeId, self, openSnapshots.getUsage());
  }

  private void sendHeartbeatBatch(List<Heartbeat> heartbeats) {
    reportToLeader(
        CatalogProtocol.HEARTBEAT_BATCH,
        () -> new CatalogProtocol.HeartbeatBatch(state.getPosition(), heartbeats));
  }

  private void reportToLeader(RpcMethod method, Supplier<Object> request) {
    Duration timeout = heartbeatInterval.multipliedBy(2);
    if (!applyUpdate(
        callLeader(
            timeout, leader -> call(leader, method, request.get(), timeout, Update.class)))) {
      var _ = requestRead();
    }
  }

  private <T> T retryOnLeader(Function<String, T> operation) {
    return retryUntilTimeout(requestTimeout, () -> callLeader(requestTimeout, operation));
  }

  private <T> T callLeader(Duration discoveryTimeout, Function<String, T> operation) {
    String leader = leaderAddress;
    while (leader == null) {
      awaitRead(discoveryTimeout);
      leader = leaderAddress;
    }
    try {
      return operation.apply(leader);
    } catch (LogLakeException exception) {
      if (isRetryable(exception) && leader.equals(leaderAddress)) {
        leaderAddress = null;
        var _ = requestRead();
      }
      throw exception;
    }
  }

  private <T> T retryUntilTimeout(Duration timeout, Supplier<T> operation) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    LogLakeException failure = null;
    for (int attemptCount = 1; ; attemptCount++) {
      Duration delay = RetryDelays.computeDelay(attemptCount, MAX_RETRY_DELAY);
      if (isClosed) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE, "The catalog client is closed: nodeId=" + nodeId);
      }
      try {
        return operation.get();
      } catch (LogLakeException exception) {
        if (!isRetryable(exception)) {
          throw exception;
        }
        // The last attempt may have almost no time, and must not hide why the others failed.
        if (failure == null || !(exception.getCause() instanceof TimeoutException)) {
          failure = exception;
        }
        if (System.nanoTime() + delay.toNanos() - deadlineNanos >= 0) {
          throw new LogLakeException(
              ErrorCode.UNAVAILABLE, String.valueOf(failure.getMessage()), failure);
        }
      }
      try {
        Thread.sleep(delay);
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw LogLakeException.from(exception);
      }
    }
  }

  /** A member that is starting or stopping can fail with an internal error. */
  private static boolean isRetryable(LogLakeException exception) {
    return exception.getErrorCode() == ErrorCode.UNAVAILABLE
        || exception.getErrorCode() == ErrorCode.INTERNAL_ERROR;
  }

  private <T> T call(
      String address, RpcMethod method, Object request, Duration timeout, Class<T> replyType) {
    return CatalogCodec.decode(
        Futures.await(rpcClient.call(address, method, CatalogCodec.encode(request), timeout)),
        replyType);
  }
}
