package io.loglake.kafka;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.ingest.BrokerProbe;
import io.loglake.rpc.RpcClient;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Polls a sample of the writers for the Kafka nodes to which they cannot connect. */
final class WriterReports {
  private static final int MAX_SAMPLE_SIZE = 7;

  private final Membership membership;
  private final RpcClient rpcClient;
  private final Map<String, Set<String>> unreachableNodeIdsByWriterId =
      CacheBuilder.newBuilder()
          .expireAfterWrite(KafkaPeers.REPORT_MAX_AGE)
          .<String, Set<String>>build()
          .asMap();
  private volatile List<NodeInfo> sample = List.of();

  WriterReports(Membership membership, RpcClient rpcClient) {
    this.membership = membership;
    this.rpcClient = rpcClient;
  }

  void pollWriters() {
    sample =
        membership.getNodes().stream()
            .filter(node -> node.roles().contains(Role.WRITER) && node.state() == NodeInfo.State.UP)
            // Adjacent ids often share a rack.
            .sorted(
                Comparator.comparingInt(
                    node -> Hashing.murmur3_32_fixed().hashUnencodedChars(node.nodeId()).asInt()))
            .limit(MAX_SAMPLE_SIZE)
            .toList();
    for (NodeInfo writer : sample) {
      var _ =
          BrokerProbe.requestProbe(rpcClient, writer.rpcAddress())
              .thenAccept(nodeIds -> unreachableNodeIdsByWriterId.put(writer.nodeId(), nodeIds));
    }
  }

  /** Returns the nodes that most sampled writers report. One that does not answer reports none. */
  Set<String> getUnreachableNodeIds() {
    List<NodeInfo> writers = sample;
    Multiset<String> reports = HashMultiset.create();
    for (NodeInfo writer : writers) {
      reports.addAll(unreachableNodeIdsByWriterId.getOrDefault(writer.nodeId(), Set.of()));
    }
    return Set.copyOf(
        Sets.filter(reports.elementSet(), nodeId -> 2 * reports.count(nodeId) > writers.size()));
  }
}
