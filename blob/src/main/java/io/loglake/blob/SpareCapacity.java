package io.loglake.blob;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import io.loglake.blob.BlobProtocol.StatRequest;
import io.loglake.blob.BlobProtocol.StatResponse;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.rpc.RpcClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The size of further objects that the blob disks can take above their reserves, if none of those
 * objects has a replica on {@code excludedNodeIds}.
 */
record SpareCapacity(long spareBytes, Set<String> excludedNodeIds) {
  /** A disk is nearly full if the median disk has over this many times its spare bytes. */
  private static final int NEARLY_FULL_FACTOR = 10;

  record Disk(String nodeId, String zone, long spareBytes) {}

  /** Asks the live nodes. Those of one host count as sharing a disk. */
  static SpareCapacity fetchCapacity(Placement placement, RpcClient client)
      throws InterruptedException {
    List<NodeInfo> nodes = placement.getLiveNodes();
    var request = new StatRequest(List.of(), false);
    Map<String, StatResponse> responses =
        NodeResponses.collect(
                nodes,
                node ->
                    BlobProtocol.callJson(
                        client, node, BlobProtocol.STAT, request, StatResponse.class))
            .values();
    Multiset<String> hosts =
        ImmutableMultiset.copyOf(Lists.transform(nodes, SpareCapacity::getHost));
    List<Disk> disks = new ArrayList<>();
    for (NodeInfo node : nodes) {
      if (responses.get(node.nodeId()) instanceof StatResponse response) {
        long spareBytes = Math.max(0, response.availableBytes() - response.reservedBytes());
        disks.add(new Disk(node.nodeId(), node.zone(), spareBytes / hosts.count(getHost(node))));
      }
    }
    return computeCapacity(disks, placement.getReplicaCount());
  }

  private static String getHost(NodeInfo node) {
    return HostAndPort.fromString(node.rpcAddress()).getHost();
  }

  /**
   * Every disk gets an equal share of the replicas, so the fullest one decides. Nearly full disks
   * are excluded if the others have the disks and zones for {@code replicaCount} replicas. One of
   * those may then get a replica of every object.
   */
  static SpareCapacity computeCapacity(List<Disk> disks, int replicaCount) {
    if (disks.isEmpty()) {
      return new SpareCapacity(0, Set.of());
    }
    List<Disk> sorted = disks.stream().sorted(Comparator.comparingLong(Disk::spareBytes)).toList();
    long minSpareBytes = sorted.get((sorted.size() - 1) / 2).spareBytes() / NEARLY_FULL_FACTOR;
    List<Disk> excluded =
        sorted.stream().filter(disk -> disk.spareBytes() < minSpareBytes).toList();
    List<Disk> remaining = sorted.subList(excluded.size(), sorted.size());
    long equalShareBytes =
        (long) ((double) sorted.getFirst().spareBytes() * disks.size() / replicaCount);
    return !excluded.isEmpty()
            && remaining.size() >= replicaCount
            && countZones(remaining) >= Math.min(replicaCount, countZones(disks))
            && remaining.getFirst().spareBytes() > equalShareBytes
        ? new SpareCapacity(
            remaining.getFirst().spareBytes(),
            excluded.stream().map(Disk::nodeId).collect(Collectors.toUnmodifiableSet()))
        : new SpareCapacity(equalShareBytes, Set.of());
  }

  private static long countZones(List<Disk> disks) {
    return disks.stream().map(Disk::zone).distinct().count();
  }

  /** Checks the nodes that a write selects now, and those to which repair moves its replicas. */
  boolean acceptsPath(Placement placement, String path) {
    return spareBytes > 0
        && Stream.of(
                placement.selectTargets(path, node -> node.state() == NodeInfo.State.UP),
                placement.selectTargets(path, node -> node.state() != NodeInfo.State.DRAINING))
            .flatMap(List::stream)
            .noneMatch(node -> excludedNodeIds.contains(node.nodeId()));
  }
}
