package io.loglake.blob;

import java.util.List;

/**
 * The result of verifying every checksum of an object's replicas.
 *
 * @param expectedCount three, or the number of registered blob nodes if that is lower, but at least
 *     {@code blob.min_replicas}
 */
public record ReplicaReport(
    String path,
    int expectedCount,
    List<String> intactNodeIds,
    List<String> corruptNodeIds,
    List<String> unreachableNodeIds) {
  public boolean isFullyReplicated() {
    return !intactNodeIds.isEmpty() && intactNodeIds.size() >= expectedCount;
  }
}
