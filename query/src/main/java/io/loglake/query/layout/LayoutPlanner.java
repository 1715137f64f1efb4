package io.loglake.query.layout;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.query.layout.ShardLayout.Entry;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Computes the next layout of a table. Before the first query, each node gets one contiguous run of
 * buckets, which minimizes the pages that it reads from fresh files. Afterwards, a round changes
 * few shards, because each change costs cache misses.
 */
final class LayoutPlanner {

  private static final long MAX_SPLIT_ROW_COUNT_PER_NODE = 16_000_000;
  private static final long MAX_REBUILD_ROW_COUNT_PER_NODE = 8_000_000;
  private static final double MAX_WARMING_SHARE = 0.5;

  /**
   * Narrower shards share a standby, because each run of buckets costs a page of every fresh file.
   */
  private static final int MIN_STANDBY_BUCKET_COUNT = 32;

  private static final int MAX_FRAGMENTATION = 4;

  private final TableSize size;
  private final Map<String, NodeInfo> workers = new LinkedHashMap<>();
  private final Set<String> retainedNodeIds;
  private final Set<String> warmingNodeIds;
  private final int coreCount;

  /**
   * @param liveWorkers the query nodes that take work; not empty
   * @param retainedNodeIds nodes that keep their shards, including those expected back shortly
   * @param warmingNodeIds nodes that were loading their caches, which makes their load
   *     unrepresentative
   */
  LayoutPlanner(
      TableSize size,
      List<NodeInfo> liveWorkers,
      Set<String> retainedNodeIds,
      Set<String> warmingNodeIds) {
    this.warmingNodeIds = warmingNodeIds;
    this.size = size;
    this.retainedNodeIds = retainedNodeIds;
    liveWorkers.forEach(worker -> workers.put(worker.nodeId(), worker));
    coreCount = liveWorkers.stream().mapToInt(NodeInfo::coreCount).sum();
  }

  /**
   * {@code busyNanosByNode} is the measured load, or empty when the cluster is too idle to measure.
   */
  ShardLayout planLayout(ShardLayout previous, boolean isInUse, Map<String, Long> busyNanosByNode) {
    if (isInUse && !previous.isInUse() && !previous.equals(ShardLayout.INITIAL)) {
      return new ShardLayout(previous.entries(), true);
    }
    List<Entry> entries = new ArrayList<>();
    long splitRowBudget = MAX_SPLIT_ROW_COUNT_PER_NODE * workers.size();
    for (Entry entry : previous.entries()) {
      List<Shard> parts = splitRowBudget > 0 ? splitFully(entry.shard()) : List.of(entry.shard());
      splitRowBudget -= parts.size() > 1 ? size.estimateRowCount(entry.shard()) : 0;
      parts.forEach(part -> entries.add(settleOwner(entry.withShard(part))));
    }
    if (!previous.isInUse() || needsRebuild(entries, previous)) {
      return new ShardLayout(
          assignStandbys(assignContiguously(splitFully(Shard.of(BucketRange.ALL)))), isInUse);
    }
    if (entries.size() == previous.entries().size()
        && warmingNodeIds.size() <= MAX_WARMING_SHARE * workers.size()) {
      new ShardBalancer(
              size,
              workers.values(),
              sumCostsByOwner(entries),
              busyNanosByNode,
              findUnsettledNodes(previous))
          .moveShards(entries, warmingNodeIds);
    }
    return new ShardLayout(assignStandbys(entries), true);
  }

  /** Returns whether starting over is cheap, or gradual changes would take too long. */
  private boolean needsRebuild(List<Entry> entries, ShardLayout previous) {
    boolean wasSplit = entries.size() > previous.entries().size();
    long maxOwnedCost = Collections.max(sumCostsByOwner(entries).values());
    return (wasSplit
            && (size.rowCount() < MAX_REBUILD_ROW_COUNT_PER_NODE * workers.size()
                || maxOwnedCost > MAX_FRAGMENTATION * size.rowCount() / workers.size()))
        || entries.size() > MAX_FRAGMENTATION * splitFully(Shard.of(BucketRange.ALL)).size();
  }

  private Map<String, Long> sumCostsByOwner(List<Entry> entries) {
    return entries.stream()
        .collect(
            Collectors.groupingBy(
                Entry::owner, Collectors.summingLong(entry -> size.estimateCost(entry.shard()))));
  }

  /** Returns the nodes whose last measured load does not describe their current shards. */
  private Set<String> findUnsettledNodes(ShardLayout previous) {
    Set<String> nodeIds = new HashSet<>();
    for (Entry entry : previous.entries()) {
      if (!entry.nextOwner().isEmpty() || !retainedNodeIds.contains(entry.owner())) {
        nodeIds.addAll(
            List.of(
                entry.owner(), entry.nextOwner().isEmpty() ? entry.standby() : entry.nextOwner()));
      }
    }
    return nodeIds;
  }

  private List<Shard> splitFully(Shard shard) {
    List<Shard> parts = size.splitShard(shard, size.computeRangeCount(coreCount), workers.size());
    return parts.size() == 1
        ? parts
        : parts.stream().flatMap(part -> splitFully(part).stream()).toList();
  }

  /**
   * Deals out the stripes in turn, then fills each node up to its share with consecutive ranges.
   */
  private List<Entry> assignContiguously(List<Shard> shards) {
    List<NodeInfo> nodes = List.copyOf(workers.values());
    Map<Shard, String> ownerByShard = new HashMap<>();
    double[] remainingCosts = new double[nodes.size()];
    double costPerCore = shards.stream().mapToDouble(size::estimateCost).sum() / coreCount;
    Arrays.setAll(remainingCosts, index -> costPerCore * nodes.get(index).coreCount());
    int nodeIndex = 0;
    for (Shard shard : shards.stream().filter(shard -> shard.stripeCount() > 1).toList()) {
      ownerByShard.put(shard, nodes.get(nodeIndex).nodeId());
      remainingCosts[nodeIndex] -= size.estimateCost(shard);
      nodeIndex = (nodeIndex + 1) % nodes.size();
    }
    nodeIndex = 0;
    for (Shard shard : shards.stream().filter(shard -> shard.stripeCount() == 1).toList()) {
      long cost = size.estimateCost(shard);
      while (nodeIndex < nodes.size() - 1 && remainingCosts[nodeIndex] < cost / 2.0) {
        remainingCosts[nodeIndex + 1] += remainingCosts[nodeIndex];
        nodeIndex++;
      }
      ownerByShard.put(shard, nodes.get(nodeIndex).nodeId());
      remainingCosts[nodeIndex] -= cost;
    }
    return shards.stream()
        .map(shard -> new Entry(shard, ownerByShard.getOrDefault(shard, ""), "", ""))
        .toList();
  }

  /** Completes a move, and replaces an owner that has left. */
  private Entry settleOwner(Entry entry) {
    if (workers.containsKey(entry.nextOwner())) {
      return warmingNodeIds.contains(entry.nextOwner()) && workers.containsKey(entry.owner())
          ? entry
          : new Entry(entry.shard(), entry.nextOwner(), entry.owner(), "");
    }
    if (retainedNodeIds.contains(entry.owner())) {
      return new Entry(entry.shard(), entry.owner(), entry.standby(), "");
    }
    return new Entry(
        entry.shard(),
        workers.containsKey(entry.standby())
            ? entry.standby()
            : selectNode(entry.shard(), List.copyOf(workers.values())).nodeId(),
        "",
        "");
  }

  /** Spreads the standbys of a node's shards over its group, in other zones where there are any. */
  private List<Entry> assignStandbys(List<Entry> entries) {
    Multiset<String> shardCounts =
        HashMultiset.create(entries.stream().map(Entry::standby).toList());
    Map<String, List<NodeInfo>> candidatesByOwner = new HashMap<>();
    List<Entry> assigned = new ArrayList<>();
    for (Entry entry : entries) {
      NodeInfo owner = workers.get(entry.owner());
      String standby = entry.standby();
      if (owner != null && workers.size() > 1 && !retainedNodeIds.contains(standby)) {
        standby =
            !assigned.isEmpty() && canShareStandby(assigned.getLast(), entry)
                ? assigned.getLast().standby()
                : selectStandby(
                    entry.shard(),
                    candidatesByOwner.computeIfAbsent(
                        entry.owner(), _ -> findStandbyCandidates(owner)),
                    shardCounts);
        shardCounts.add(standby);
      }
      assigned.add(new Entry(entry.shard(), entry.owner(), standby, entry.nextOwner()));
    }
    return assigned;
  }

  private static boolean canShareStandby(Entry previous, Entry next) {
    return previous.owner().equals(next.owner())
        && previous.shard().buckets().start() / MIN_STANDBY_BUCKET_COUNT
            == next.shard().buckets().start() / MIN_STANDBY_BUCKET_COUNT;
  }

  /** Returns the id of one of the {@code candidates} with the fewest standby shards a core. */
  private static String selectStandby(
      Shard shard, List<NodeInfo> candidates, Multiset<String> shardCounts) {
    return selectNode(
            shard,
            candidates.stream()
                .collect(
                    Collectors.groupingBy(
                        node -> shardCounts.count(node.nodeId()) / node.coreCount(),
                        TreeMap::new,
                        Collectors.toList()))
                .firstEntry()
                .getValue())
        .nodeId();
  }

  private List<NodeInfo> findStandbyCandidates(NodeInfo owner) {
    int groupIndex = NodeGroups.findGroupIndex(owner.nodeId(), workers.size());
    List<NodeInfo> others =
        workers.values().stream().filter(worker -> !worker.equals(owner)).toList();
    return filterIfAny(
        filterIfAny(others, worker -> !worker.zone().equals(owner.zone())),
        worker -> NodeGroups.findGroupIndex(worker.nodeId(), workers.size()) == groupIndex);
  }

  /** Returns the nodes that match {@code predicate}, or all {@code nodes} if none does. */
  private static List<NodeInfo> filterIfAny(List<NodeInfo> nodes, Predicate<NodeInfo> predicate) {
    List<NodeInfo> matches = nodes.stream().filter(predicate).toList();
    return matches.isEmpty() ? nodes : matches;
  }

  /** Selects one of {@code candidates} by rendezvous hashing. */
  static NodeInfo selectNode(Shard shard, List<NodeInfo> candidates) {
    return Collections.max(
        candidates,
        Comparator.comparingLong(
            node -> HashCommon.murmurHash3(shard.getId() << 32 ^ node.nodeId().hashCode())));
  }
}
