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
 * @param members every node that the disk has seen in the store, by node id
 */
record DiskState(
    String diskId,
    String nodeId,
    boolean isCaughtUp,
    boolean hasMarkers,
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

  /** Returns the ids of the members that are not removed. */
  Set<String> getMemberIds() {
    return Maps.filterValues(members, member -> !member.isRemoved()).keySet();
  }

  /** Returns whether {@code peerStates} agree that this disk replaces no other. */
  boolean isFirstDiskOfNode(List<DiskState> peerStates) {
    return !peerStates.isEmpty()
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
    return new DiskState(diskId, nodeId, isCaughtUp, hasMarkers, merged);
  }
}
