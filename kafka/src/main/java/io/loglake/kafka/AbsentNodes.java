package io.loglake.kafka;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides whether {@link DiskVerification} may proceed without some Kafka nodes. Any number of
 * unverified disks may have been rolled back, so the mere presence of a peer proves nothing. All
 * ids are broker ids.
 *
 * @param excludedIds the nodes in this disk's {@link ControllerExclusion}
 * @param stoppedIds the {@link StoppedPeers}, which are not in {@code absentIds}
 */
record AbsentNodes(
    int localId,
    int controllerCount,
    Set<Integer> excludedIds,
    Set<Integer> stoppedIds,
    Set<Integer> absentIds,
    Map<Integer, PeerDisk> peerDisks) {
  /**
   * @param isStarted whether the disk has passed its checks. It then lacks only what the cluster
   *     had replaced before the node rejoined, and only if {@code isCatchingUp}.
   * @param isCatchingUp whether {@link ReplicaCatchUp} is in progress
   * @param excludedIds the nodes in the {@link ControllerExclusion} of an unverified disk
   */
  record PeerDisk(boolean isStarted, boolean isCatchingUp, Set<Integer> excludedIds) {}

  /** Returns whether the present nodes have all committed metadata of the absent ones. */
  boolean isMetadataComplete() {
    if (absentIds.isEmpty()) {
      return true;
    }
    if (controllerCount == 1) {
      // The brokers' copies are the only evidence of that controller's rollback.
      return false;
    }
    // Two absent controllers may have committed metadata without any present node.
    if (areExcludedEverywhere()
        && 2 * absentIds.stream().filter(id -> id <= controllerCount).count() < controllerCount) {
      return true;
    }
    long verifiedCount = getVerifiedIds().stream().filter(id -> id <= controllerCount).count();
    // With one inactive controller, the other two both have each later commit.
    boolean hasInactivePeer =
        localId <= controllerCount
            && IntStream.rangeClosed(1, controllerCount)
                .filter(id -> id != localId && !getVerifiedIds().contains(id))
                .anyMatch(id -> excludedIds.contains(id) || stoppedIds.contains(id));
    return 2 * (verifiedCount + (hasInactivePeer ? 1 : 0)) > controllerCount;
  }

  /**
   * Returns whether the present nodes have each acknowledged record of a partition that the absent
   * ones have.
   *
   * @param replicaIds the present and former replicas
   * @param inSyncIds the last writable in-sync set, or empty if it is unknown
   */
  boolean isPartitionComplete(Collection<Integer> replicaIds, Collection<Integer> inSyncIds) {
    return Collections.disjoint(replicaIds, absentIds)
        || (areExcludedEverywhere()
            && !inSyncIds.isEmpty()
            && Collections.disjoint(inSyncIds, absentIds))
        // Kafka does not elect a replica outside the set.
        || (!inSyncIds.isEmpty() && !inSyncIds.contains(localId))
        || !Collections.disjoint(inSyncIds, getVerifiedIds());
  }

  /** Returns whether each present disk has all that its node exchanged with the absent nodes. */
  private boolean areExcludedEverywhere() {
    return excludedIds.containsAll(absentIds)
        && peerDisks.values().stream()
            .allMatch(peer -> peer.isStarted() || peer.excludedIds().containsAll(absentIds));
  }

  /** Returns the peers whose disks have everything that they acknowledged. */
  private Set<Integer> getVerifiedIds() {
    return Maps.filterValues(peerDisks, peer -> peer.isStarted() && !peer.isCatchingUp()).keySet();
  }
}
