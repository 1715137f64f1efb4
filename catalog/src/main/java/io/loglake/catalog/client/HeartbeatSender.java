package io.loglake.catalog.client;

import io.loglake.catalog.protocol.CatalogProtocol;
import io.loglake.catalog.protocol.CatalogProtocol.Heartbeat;
import io.loglake.catalog.protocol.CatalogProtocol.Update;
import io.loglake.catalog.protocol.MemberRouter;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.Nodes;
import io.loglake.catalog.state.OpenSnapshots;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports a node and its open snapshots to the leader, directly or through a relay. Thread-safe.
 */
final class HeartbeatSender {
  static final int HEARTBEATS_PER_NODE_TIMEOUT = 6;

  private final String nodeId;
  private final @Nullable NodeInfo self;
  private final Duration heartbeatInterval;
  private final CatalogState state;
  private final OpenSnapshots openSnapshots;
  private final MemberRouter router;
  private final RelaySelector relaySelector;
  private final LeaderCaller leaderCaller;
  private final Consumer<Update> updateConsumer;
  private volatile long liveUntilNanos = System.nanoTime();

  HeartbeatSender(
      String nodeId,
      @Nullable NodeInfo self,
      Duration heartbeatInterval,
      CatalogState state,
      OpenSnapshots openSnapshots,
      MemberRouter router,
      RelaySelector relaySelector,
      LeaderCaller leaderCaller,
      Consumer<Update> updateConsumer) {
    this.nodeId = nodeId;
    this.self = self;
    this.heartbeatInterval = heartbeatInterval;
    this.state = state;
    this.openSnapshots = openSnapshots;
    this.router = router;
    this.relaySelector = relaySelector;
    this.leaderCaller = leaderCaller;
    this.updateConsumer = updateConsumer;
  }

  /** See {@link CatalogClient#isReady}. */
  boolean isLive() {
    return isListedAsLive() && (self == null || System.nanoTime() - liveUntilNanos < 0);
  }

  private boolean isListedAsLive() {
    NodeInfo registered = self == null ? null : state.findNode(self.nodeId());
    return state.getHeader().isInitialized()
        && (self == null
            || (registered != null
                && registered.state() != NodeInfo.State.DOWN
                && Nodes.withState(registered, self.state()).equals(self)));
  }

  /** Returns null if this node calls the members directly. */
  @Nullable String findRelayAddress() {
    return self != null && self.roles().contains(Role.CATALOG)
        ? null
        : relaySelector.findRelayAddress(state.getNodes());
  }

  void sendHeartbeat() {
    long startNanos = System.nanoTime();
    String relayAddress = isListedAsLive() ? findRelayAddress() : null;
    Update update =
        relayAddress == null
            ? null
            : router.tryCallRelay(
                relayAddress,
                CatalogProtocol.RELAY_HEARTBEAT,
                createHeartbeat(),
                heartbeatInterval.multipliedBy(2));
    if (update == null) {
      reportToLeader(CatalogProtocol.HEARTBEAT, this::createHeartbeat);
    } else {
      updateConsumer.accept(update);
    }
    liveUntilNanos = startNanos + heartbeatInterval.toNanos() * HEARTBEATS_PER_NODE_TIMEOUT;
    relaySelector.recordHeartbeat(relayAddress != null && update == null);
  }

  private Heartbeat createHeartbeat() {
    return new Heartbeat(
        state.getPosition(), nodeId, self, openSnapshots.getUsage(), ClusterVersion.getLatest());
  }

  void sendHeartbeatBatch(List<Heartbeat> heartbeats) {
    reportToLeader(
        CatalogProtocol.HEARTBEAT_BATCH,
        () -> new CatalogProtocol.HeartbeatBatch(state.getPosition(), heartbeats));
  }

  private void reportToLeader(RpcMethod method, Supplier<Object> request) {
    Duration timeout = heartbeatInterval.multipliedBy(2);
    updateConsumer.accept(
        leaderCaller.callLeader(
            timeout,
            leader -> router.callAndWait(leader, method, request.get(), timeout, Update.class)));
  }
}
