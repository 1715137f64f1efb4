package io.loglake.query.balance;

import com.google.common.net.HostAndPort;
import io.loglake.core.cluster.BucketRing;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.layout.ShardLayout.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Computes the next layout of a table. A shard goes to the nodes nearest to it on the ring, which
 * store its compacted files if they also have the blob role. Once queries have read the table, a
 * round changes few shards, because each change costs cache misses.
 */
final class LayoutPlanner {
  private static final long MAX_SPLIT_ROW_COUNT_PER_NODE = 16_000_000;
  private static final long MAX_REBUILD_ROW_COUNT_PER_NODE = 8_000_000;
  private static final int MAX_FRAGMENTATION = 4;

  private final TableSize size;
  private final BucketRing ring;
  private final WorkerStates states;
  private final boolean isBalancingDue;
  private final int nodeCount;
  private final int coreCount;

  /**
   * @param ring from {@link #planRing}; at least one of its nodes is up
   * @param isBalancingDue whether shards may also move because of load
   */
  LayoutPlanner(TableSize size, BucketRing ring, WorkerStates states, boolean isBalancingDue) {
    this.isBalancingDue = isBalancingDue;
    this.size = size;
    this.ring = ring;
    this.states = states;
    List<BucketRing.Member> members =
        listMembers(ring).filter(member -> states.isRetained(member.nodeId())).toList();
    nodeCount = members.size();
    coreCount = members.stream().mapToInt(BucketRing.Member::weight).sum();
  }

  /**
   * Returns the ring of the query nodes among {@code nodes}, weighted by cores. It follows {@code
   * blobRing} if most of them share a machine with a blob node, and {@code previous} otherwise.
   * Such a node stays a member when it is replaced, so that the ranges of the others stay where
   * their files are.
   */
  static BucketRing planRing(
      BucketRing previous, BucketRing blobRing, List<NodeInfo> nodes, WorkerStates states) {
    List<NodeInfo> queryNodes =
        nodes.stream().filter(node -> node.roles().contains(Role.QUERY)).toList();
    Map<String, String> queryIdByBlobId = pairNodes(nodes, states);
    Set<String> pairedIds = Set.copyOf(queryIdByBlobId.values());
    List<String> retainedIds =
        queryNodes.stream().map(NodeInfo::nodeId).filter(states::isRetained).toList();
    boolean followsBlobRing =
        2 * retainedIds.stream().filter(pairedIds::contains).count() >= retainedIds.size();
    return (followsBlobRing ? blobRing.renameMembers(queryIdByBlobId) : previous)
        .withMembers(
            queryNodes.stream()
                .filter(
                    node ->
                        states.isRetained(node.nodeId())
                            || (followsBlobRing && pairedIds.contains(node.nodeId())))
                .map(
                    node ->
                        new BucketRing.Member(
                            node.nodeId(), node.zone(), Math.max(1, node.coreCount())))
                .toList());
  }

  /**
   * Maps the id of a blob node to that of the query node in its process, or on its host if that has
   * no other blob node.
   */
  private static Map<String, String> pairNodes(List<NodeInfo> nodes, WorkerStates states) {
    Map<String, String> queryIdByBlobId = new HashMap<>();
    for (List<NodeInfo> host :
        nodes.stream()
            .collect(
                Collectors.groupingBy(node -> HostAndPort.fromString(node.rpcAddress()).getHost()))
            .values()) {
      List<NodeInfo> blobNodes =
          host.stream().filter(node -> node.roles().contains(Role.BLOB)).toList();
      for (NodeInfo blob : blobNodes) {
        if (blob.roles().contains(Role.QUERY)) {
          queryIdByBlobId.put(blob.nodeId(), blob.nodeId());
        } else if (blobNodes.size() == 1) {
          host.stream()
              .filter(node -> node.roles().contains(Role.QUERY))
              .map(NodeInfo::nodeId)
              .max(Comparator.comparing(states::isRetained))
              .ifPresent(queryId -> queryIdByBlobId.put(blob.nodeId(), queryId));
        }
      }
    }
    return queryIdByBlobId;
  }

  /**
   * {@code busyNanosByNode} is the measured load, or empty when the cluster is too idle to measure.
   */
  ShardLayout planLayout(ShardLayout previous, boolean isInUse, Map<String, Long> busyNanosByNode) {
    if (isInUse && !previous.isInUse() && !previous.equals(ShardLayout.INITIAL)) {
      return new ShardLayout(previous.entries(), previous.ring(), true);
    }
    List<Entry> entries = new ArrayList<>();
    long splitRowBudget = MAX_SPLIT_ROW_COUNT_PER_NODE * nodeCount;
    for (Entry entry : previous.entries()) {
      List<Shard> parts = splitRowBudget > 0 ? splitFully(entry.shard()) : List.of(entry.shard());
      splitRowBudget -= parts.size() > 1 ? size.estimateRowCount(entry.shard()) : 0;
      parts.forEach(part -> entries.add(entry.withShard(part)));
    }
    if (!previous.isInUse() || needsRebuild(entries, previous)) {
      List<Entry> unassigned =
          splitFully(Shard.of(BucketRange.ALL)).stream()
              .map(shard -> new Entry(shard, List.of(), ""))
              .toList();
      return new ShardLayout(planGroups(unassigned, GroupPlanner::assignEntries), ring, isInUse);
    }
    return new ShardLayout(
        planGroups(
            entries,
            (planner, groupEntries) ->
                planner.updateEntries(groupEntries, isBalancingDue, busyNanosByNode)),
        ring,
        true);
  }

  /** Applies {@code plan} to the entries of each group, and keeps the order of {@code entries}. */
  private List<Entry> planGroups(
      List<Entry> entries, BiFunction<GroupPlanner, List<Entry>, List<Entry>> plan) {
    Map<Shard, Entry> plannedByShard = new HashMap<>();
    for (BucketRing.Group group : ring.groups()) {
      plan.apply(
              new GroupPlanner(size, group, states),
              entries.stream()
                  .filter(
                      entry ->
                          group.buckets().contains(GroupPlanner.computePosition(entry.shard())))
                  .toList())
          .forEach(entry -> plannedByShard.put(entry.shard(), entry));
    }
    return entries.stream()
        .map(entry -> plannedByShard.getOrDefault(entry.shard(), entry))
        .toList();
  }

  /** Returns whether starting over is cheap, or gradual changes would take too long. */
  private boolean needsRebuild(List<Entry> entries, ShardLayout previous) {
    boolean wasSplit = entries.size() > previous.entries().size();
    long maxOwnedCost =
        Collections.max(
            entries.stream()
                .collect(
                    Collectors.groupingBy(
                        Entry::owner,
                        Collectors.summingLong(entry -> size.estimateCost(entry.shard()))))
                .values());
    return (wasSplit
            && (size.rowCount() < MAX_REBUILD_ROW_COUNT_PER_NODE * nodeCount
                || maxOwnedCost > MAX_FRAGMENTATION * size.rowCount() / nodeCount))
        || entries.size() > MAX_FRAGMENTATION * splitFully(Shard.of(BucketRange.ALL)).size();
  }

  private List<Shard> splitFully(Shard shard) {
    List<Shard> parts =
        size.splitShard(shard, size.computeRangeCount(nodeCount, coreCount), nodeCount);
    return parts.size() == 1
        ? parts
        : parts.stream().flatMap(part -> splitFully(part).stream()).toList();
  }

  private static Stream<BucketRing.Member> listMembers(BucketRing ring) {
    return ring.groups().stream().flatMap(group -> group.members().stream());
  }
}
