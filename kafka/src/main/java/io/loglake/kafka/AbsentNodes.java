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
 * @param excludedId the controller in this disk's {@link ControllerExclusion}, or {@link #NO_ID}
 * @param stoppedIds the {@link StoppedPeers}, which are not in {@code absentIds}
 */
record AbsentNodes(
    int localId,
    int controllerCount,
    int excludedId,
    Set<Integer> stoppedIds,
    Set<Integer> absentIds,
    Map<Integer, PeerDisk> peerDisks) {
  static final int NO_ID = -1;

  /**
   * @param isVerified whether the disk has everything that its node acknowledged
   * @param excludedId the controller that the disk's last run had excluded, or {@link #NO_ID}
   */
  record PeerDisk(boolean isVerified, int excludedId) {}

  /** Returns whether the present nodes have all committed metadata of the absent ones. */
  boolean isMetadataComplete() {
    if (haveNoNewerData()) {
      return true;
    }
    if (controllerCount == 1) {
      // The brokers' copies are the only evidence of that controller's rollback.
      return false;
    }
    long verifiedCount = getVerifiedIds().stream().filter(id -> id <= controllerCount).count();
    // With one inactive controller, the other two both have each later commit.
    boolean hasInactivePeer =
        localId <= controllerCount
            && IntStream.rangeClosed(1, controllerCount)
                .filter(id -> id != localId && !getVerifiedIds().contains(id))
                .anyMatch(id -> id == excludedId || stoppedIds.contains(id));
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
    return haveNoNewerData()
        || Collections.disjoint(replicaIds, absentIds)
        // Kafka does not elect a replica outside the set.
        || (!inSyncIds.isEmpty() && !inSyncIds.contains(localId))
        || !Collections.disjoint(inSyncIds, getVerifiedIds());
  }

  /** A controller that both other nodes have excluded got nothing after any copy of their disks. */
  private boolean haveNoNewerData() {
    return absentIds.isEmpty()
        || (absentIds.equals(Set.of(excludedId))
            && !peerDisks.isEmpty()
            && peerDisks.values().stream().allMatch(peer -> peer.excludedId() == excludedId));
  }

  private Set<Integer> getVerifiedIds() {
    return Maps.filterValues(peerDisks, PeerDisk::isVerified).keySet();
  }
}
