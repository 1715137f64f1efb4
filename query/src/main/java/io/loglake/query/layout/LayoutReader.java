package io.loglake.query.layout;

import io.loglake.catalog.Catalog;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.Shard;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Reads shard layouts from the local replica of the catalog. Thread-safe. */
public final class LayoutReader {
  private final Catalog catalog;
  private final Map<Long, VersionedLayout> layoutByTable = new ConcurrentHashMap<>();

  /** A layout and the version of its catalog property. */
  public record VersionedLayout(long version, ShardLayout layout) {}

  public LayoutReader(Catalog catalog) {
    this.catalog = catalog;
  }

  public ShardLayout getLayout(long tableId) {
    return readLayout(tableId).layout;
  }

  /** Returns the query nodes that take new work. */
  public static List<NodeInfo> findLiveWorkers(List<NodeInfo> nodes) {
    return nodes.stream()
        .filter(node -> node.roles().contains(Role.QUERY) && node.state() == NodeInfo.State.UP)
        .toList();
  }

  /**
   * Selects one of {@code nodes}, by rendezvous hashing, for a shard without a usable candidate.
   */
  public static NodeInfo selectFallback(Shard shard, List<NodeInfo> nodes) {
    return Collections.max(nodes, Comparator.comparingLong(node -> hashPair(shard, node.nodeId())));
  }

  /** Returns the score of a node for a shard in rendezvous hashing. */
  public static long hashPair(Shard shard, String nodeId) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(shard.getId()) ^ nodeId.hashCode());
  }

  public VersionedLayout readLayout(long tableId) {
    String key = ShardLayout.getPropertyKey(tableId);
    Catalog.Property property = catalog.getProperties(key).get(key);
    if (property == null) {
      layoutByTable.remove(tableId);
      return new VersionedLayout(0, ShardLayout.INITIAL);
    }
    return layoutByTable.compute(
        tableId,
        (_, cached) ->
            cached != null && cached.version == property.version()
                ? cached
                : new VersionedLayout(property.version(), ShardLayout.decode(property.value())));
  }
}
