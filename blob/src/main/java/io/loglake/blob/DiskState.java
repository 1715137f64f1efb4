package io.loglake.blob;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a blob disk records about itself and its store. It outlives the catalog, which does not know
 * the blob nodes at a restore.
 *
 * @param isCaughtUp whether the disk has copied its share of the objects that are older than it
 * @param hasMarkers whether it has copied the markers that are older than it, which takes less time
 * @param hasLostReplicas whether files were deleted from it since it last caught up
 * @param declaresMinReplicas false for a disk that is older than {@code blob.min_replicas}
 * @param members every node that the disk has seen in the store, by node id
 */
record DiskState(
    String diskId,
    String nodeId,
    boolean isCaughtUp,
    boolean hasMarkers,
    boolean hasLostReplicas,
    boolean declaresMinReplicas,
    Map<String, Member> members) {
  DiskState {
    hasMarkers |= isCaughtUp;
  }

  /**
   * One node of the store.
   *
   * @param firstDiskId the disk with which the node was first seen, or empty if it had no id
   * @param version increases when the node is removed or added again
   */
  record Member(String firstDiskId, boolean isRemoved, int version) {}

  /** Returns a state without ids or members. */
  static DiskState createAnonymous() {
    return new DiskState("", "", true, true, false, false, Map.of());
  }

  DiskState withProgress(boolean isCaughtUp, boolean hasMarkers, boolean hasLostReplicas) {
    return new DiskState(
        diskId, nodeId, isCaughtUp, hasMarkers, hasLostReplicas, declaresMinReplicas, members);
  }

  DiskState withMembers(Map<String, Member> members) {
    return new DiskState(
        diskId, nodeId, isCaughtUp, hasMarkers, hasLostReplicas, declaresMinReplicas, members);
  }

  /** Under another id, a disk has another share. */
  DiskState withNodeId(String newNodeId) {
    return newNodeId.equals(nodeId)
        ? this
        : new DiskState(
            diskId, newNodeId, false, false, hasLostReplicas, declaresMinReplicas, members);
  }

  /** Returns the ids of the members that are not removed. */
  Set<String> getMemberIds() {
    return Maps.filterValues(members, member -> !member.isRemoved()).keySet();
  }

  /**
   * Returns whether {@code peerStates} agree that this disk replaces no other, and it is intact.
   */
  boolean isFirstDiskOfNode(List<DiskState> peerStates) {
    return !hasLostReplicas
        && !peerStates.isEmpty()
        && peerStates.stream()
            .map(state -> state.members().get(nodeId))
            .allMatch(member -> member != null && member.firstDiskId().equals(diskId));
  }

  /** Returns the other members that are not among {@code peerIds}. */
  Set<String> findMissingPeerIds(Set<String> peerIds) {
    return Sets.difference(getMemberIds(), Sets.union(peerIds, Set.of(nodeId)));
  }

  /** Returns this state with the entries of {@code otherMembers} that have a higher version. */
  DiskState mergeMembers(Map<String, Member> otherMembers) {
    Map<String, Member> merged = new TreeMap<>(members);
    otherMembers.forEach(
        (memberId, member) ->
            merged.merge(
                memberId, member, (own, other) -> other.version() > own.version() ? other : own));
    return withMembers(merged);
  }
}
