package io.loglake.blob;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a blob disk records about itself and its store. It outlives the catalog, which does not know
 * the blob nodes at a restore.
 *
 * @param isCaughtUp whether the disk has copied its share of the objects that are older than it
 * @param members every node that the disk has seen in the store, by node id
 */
record DiskState(String diskId, String nodeId, boolean isCaughtUp, Map<String, Member> members) {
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

  /** Returns this state with the entries of {@code otherMembers} that have a higher version. */
  DiskState mergeMembers(Map<String, Member> otherMembers) {
    Map<String, Member> merged = new TreeMap<>(members);
    otherMembers.forEach(
        (memberId, member) ->
            merged.merge(
                memberId, member, (own, other) -> other.version() > own.version() ? other : own));
    return new DiskState(diskId, nodeId, isCaughtUp, merged);
  }
}
