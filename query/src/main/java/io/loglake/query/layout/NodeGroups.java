package io.loglake.query.layout;

import com.google.common.math.IntMath;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Divides query nodes into groups by the hash of their ids. A shard's standby is in the group of
 * its owner. Groups change only when the node count doubles or halves.
 */
public final class NodeGroups {
  private static final int MAX_MEAN_GROUP_SIZE = 48;

  private NodeGroups() {}

  /** Returns the index of the group of {@code nodeId} among {@code nodeCount} query nodes. */
  public static int findGroupIndex(String nodeId, int nodeCount) {
    return findGroupIndex(nodeId, nodeCount, MAX_MEAN_GROUP_SIZE);
  }

  /** Like {@link #findGroupIndex(String, int)}, for groups of another size. */
  public static int findGroupIndex(String nodeId, int nodeCount, int maxMeanGroupSize) {
    int groupCount = IntMath.ceilingPowerOfTwo(Math.ceilDiv(nodeCount, maxMeanGroupSize));
    return HashCommon.murmurHash3(nodeId.hashCode()) & (groupCount - 1);
  }
}
