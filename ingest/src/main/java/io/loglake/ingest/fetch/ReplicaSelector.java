package io.loglake.ingest.fetch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.jspecify.annotations.Nullable;

/** Selects and connects to the brokers of a {@link Cursor}, by the client's current metadata. */
final class ReplicaSelector {
  private static final Duration FOLLOWER_CONNECTION_INTERVAL = Duration.ofSeconds(30);

  /** A follower that was not tried for longer may have recovered, so it is awaited again. */
  private static final Duration MAX_ATTEMPT_INTERVAL = Duration.ofSeconds(5);

  private final Metadata metadata;
  private final NetworkClient client;
  private final Collection<Cursor> cursors;

  /** The brokers that were not ready when a fetch last needed them. */
  private final Set<Node> connectingNodes = new HashSet<>();

  /** When each of {@link #connectingNodes} whose connection attempt has failed was last tried. */
  private final Map<Node, Long> attemptNanosByUnreachableNode = new HashMap<>();

  private boolean needsNewCredentials;

  /** {@code cursors} is a view of all cursors of the client. */
  ReplicaSelector(Metadata metadata, NetworkClient client, Collection<Cursor> cursors) {
    this.cursors = cursors;
    this.metadata = metadata;
    this.client = client;
  }

  /**
   * Returns the leader, and after each failure the next replica. A follower whose connection
   * attempt has failed is skipped until another attempt succeeds.
   */
  Node selectReplica(Cursor cursor, Node leader) {
    if (cursor.failureCount == 0) {
      return leader;
    }
    List<Node> replicas = listReplicas(cursor, leader);
    while (true) {
      Node replica = replicas.get(cursor.failureCount % replicas.size());
      if (replica.equals(leader) || !isUnreachable(replica)) {
        return replica;
      }
      cursor.failureCount++;
      cursor.pendingProbe = null;
    }
  }

  /** Also starts the next connection attempt. */
  private boolean isUnreachable(Node node) {
    if (!(attemptNanosByUnreachableNode.remove(node) instanceof Long attemptNanos)) {
      return false;
    }
    if (System.nanoTime() - attemptNanos > MAX_ATTEMPT_INTERVAL.toNanos()
        || client.ready(node, MonotonicTime.INSTANCE.milliseconds())) {
      connectingNodes.remove(node);
      return false;
    }
    attemptNanosByUnreachableNode.put(node, System.nanoTime());
    return true;
  }

  /** Returns {@code leader} and then the in-sync followers, the preferred one first. */
  private List<Node> listReplicas(Cursor cursor, Node leader) {
    List<Node> replicas = new ArrayList<>(List.of(leader));
    if (metadata.fetch().partition(cursor.partition) instanceof PartitionInfo partition) {
      Arrays.stream(partition.inSyncReplicas())
          .filter(node -> !node.isEmpty() && node.id() != leader.id())
          .sorted(Comparator.comparing(node -> node.id() != cursor.preferredFollowerId))
          .forEach(replicas::add);
    }
    return replicas;
  }

  /**
   * Returns the follower to probe, or null if all in-sync followers have confirmed the leader
   * epoch. A deposed leader cannot shrink its in-sync set, which thus includes its successor.
   */
  @Nullable Node startEpochProbe(Cursor cursor, Node leader) {
    var probe = new HeaderProbe.CurrentEpoch(getLeaderEpoch(cursor));
    for (Node replica : listReplicas(cursor, leader)) {
      if (probe.leaderEpoch() >= 0
          && !replica.equals(leader)
          && cursor.startProbe(replica, probe)) {
        return replica;
      }
    }
    return null;
  }

  /** Without a reachable leader, any broker that refuses the login may be the leader. */
  void requireAcceptedLogins() {
    for (Node node : metadata.fetch().nodes()) {
      if (client.authenticationException(node) instanceof RuntimeException failure) {
        handleRefusedLogin(failure);
      }
    }
  }

  /** Only a new client reloads the credentials. Throws unless another partition can continue. */
  private void handleRefusedLogin(RuntimeException failure) {
    needsNewCredentials = true;
    if (cursors.stream()
        .flatMap(cursor -> metadata.currentLeader(cursor.partition).leader.stream())
        .allMatch(
            leader ->
                client.connectionFailed(leader)
                    || client.authenticationException(leader) != null)) {
      throw failure;
    }
  }

  boolean needsNewCredentials() {
    return needsNewCredentials;
  }

  /** Throws if the leader refuses the login, and no other partition can continue. */
  boolean isReady(Cursor cursor, Node node, long nowMillis) {
    if (client.authenticationException(node) instanceof RuntimeException failure
        && isCurrentLeader(cursor, node)) {
      handleRefusedLogin(failure);
    }
    if (client.connectionFailed(node)) {
      if (isCurrentLeader(cursor, node)) {
        requireAcceptedLogins();
      }
      if (connectingNodes.contains(node)) {
        attemptNanosByUnreachableNode.put(node, System.nanoTime());
      }
      metadata.requestUpdate(false);
    }
    if (!client.ready(node, nowMillis)) {
      connectingNodes.add(node);
      return false;
    }
    connectingNodes.remove(node);
    attemptNanosByUnreachableNode.remove(node);
    return true;
  }

  /**
   * A leader without new records may be a deposed one that still names itself in its metadata, and
   * the client prefers connected brokers for its periodic metadata request.
   */
  void connectToFollowers(Cursor cursor, Node leader) {
    if (System.nanoTime() - cursor.nextFollowerConnectionNanos >= 0) {
      cursor.nextFollowerConnectionNanos =
          System.nanoTime() + FOLLOWER_CONNECTION_INTERVAL.toNanos();
      for (Node replica : listReplicas(cursor, leader)) {
        client.ready(replica, MonotonicTime.INSTANCE.milliseconds());
      }
    }
  }

  /** Returns -1 if the metadata has no epoch. */
  int getLeaderEpoch(Cursor cursor) {
    return metadata.currentLeader(cursor.partition).epoch.orElse(-1);
  }

  boolean hasSeveralReplicas(Cursor cursor) {
    return countInSyncReplicas(cursor) > 1;
  }

  /** Returns 0 if the partition has no leader. */
  int countInSyncReplicas(Cursor cursor) {
    return metadata
        .currentLeader(cursor.partition)
        .leader
        .map(node -> listReplicas(cursor, node).size())
        .orElse(0);
  }

  boolean isFallbackReplica(Cursor cursor, Node node) {
    return cursor.failureCount > 0 && !isCurrentLeader(cursor, node);
  }

  boolean isCurrentLeader(Cursor cursor, Node node) {
    return metadata.currentLeader(cursor.partition).leader.equals(Optional.of(node));
  }
}
