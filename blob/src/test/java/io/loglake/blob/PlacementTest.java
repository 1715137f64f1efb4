package io.loglake.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.cluster.BucketRing;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private static Placement createPlacement(int nodeCount) {
    List<NodeInfo> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index ->
                    new NodeInfo(
                        "n" + index,
                        Set.of(Role.BLOB),
                        "z" + index % 3,
                        "localhost:1",
                        1,
                        NodeInfo.State.UP,
                        Map.of()))
            .toList();
    return new Placement(() -> nodes);
  }

  @ParameterizedTest
  @CsvSource({"26, 128", "217, 1024", "891, 1024"})
  void storesTheFilesOfABucketRangeOnItsNodesAndWithFewPeers(int nodeCount, int fileCount) {
    Placement placement = createPlacement(nodeCount);
    BucketRing ring = BucketRing.create(BucketRing.listBlobMembers(placement.getNodes()));
    int width = Buckets.BUCKET_COUNT / fileCount;
    Set<Set<String>> replicaSets = new HashSet<>();
    int localBucketCount = 0;
    for (int start = 0; start < Buckets.BUCKET_COUNT; start += width) {
      BucketRange buckets = new BucketRange(start, start + width);
      List<NodeInfo> targets =
          placement.selectNodes(BucketPaths.addBuckets("t/a.parquet", buckets), 3, _ -> true);
      String path = BucketPaths.addBuckets("t/b.parquet", buckets);
      assertThat(targets)
          .isEqualTo(placement.selectNodes(path, 3, _ -> true))
          .extracting(NodeInfo::zone)
          .containsExactlyInAnyOrder("z0", "z1", "z2");
      List<NodeInfo> withHandoff =
          placement.selectNodes(path, 3, node -> !node.equals(targets.getFirst()));
      assertThat(withHandoff.getLast().zone()).isEqualTo(targets.getFirst().zone());
      assertThat(withHandoff)
          .extracting(NodeInfo::nodeId)
          .isSubsetOf(ring.findGroup(start + width / 2).listNodeIds());
      List<String> nodeIds = targets.stream().map(NodeInfo::nodeId).toList();
      replicaSets.add(Set.copyOf(nodeIds));
      for (int bucket = start; bucket < buckets.end(); bucket++) {
        localBucketCount +=
            nodeIds.containsAll(ring.findGroup(bucket).selectNodeIds(bucket, 1, _ -> true)) ? 1 : 0;
      }
    }
    assertThat((double) localBucketCount / Buckets.BUCKET_COUNT).isGreaterThan(0.99);
    assertThat(replicaSets).hasSizeLessThanOrEqualTo(nodeCount);
  }

  @ParameterizedTest
  @CsvSource({"0, 65536", "777, 778"})
  void spreadsWideFilesAndThoseOfAHotBucketOverAllNodes(int start, int end) {
    Placement placement = createPlacement(30);
    Map<String, Integer> replicaCounts = new HashMap<>();
    Set<Set<NodeInfo>> replicaSets = new HashSet<>();
    for (int index = 0; index < 3000; index++) {
      List<NodeInfo> targets =
          placement.selectTargets(
              BucketPaths.addBuckets("t/" + index + ".parquet", new BucketRange(start, end)),
              _ -> true);
      targets.forEach(node -> replicaCounts.merge(node.nodeId(), 1, Integer::sum));
      replicaSets.add(Set.copyOf(targets));
    }
    assertThat(replicaSets).hasSize(30);
    assertThat(replicaCounts.values())
        .hasSize(30)
        .allSatisfy(count -> assertThat(count).isBetween(240, 360));
  }

  @Test
  void spreadsReplicasEvenlyOverZonesAndMovesFewWhenNodeIsAdded() {
    Placement before = createPlacement(30);
    Placement after = createPlacement(31);
    Map<String, Integer> replicaCounts = new HashMap<>();
    for (int index = 0; index < 10_000; index++) {
      List<NodeInfo> targets = before.selectNodes("t/" + index, 3, _ -> true);
      assertThat(targets).extracting(NodeInfo::zone).containsExactlyInAnyOrder("z0", "z1", "z2");
      targets.forEach(node -> replicaCounts.merge(node.nodeId(), 1, Integer::sum));
      assertThat(after.selectNodes("t/" + index, 3, _ -> true))
          .allMatch(node -> targets.contains(node) || node.nodeId().equals("n30"));
    }
    assertThat(replicaCounts.values())
        .hasSize(30)
        .allSatisfy(count -> assertThat(count).isBetween(880, 1120));
  }
}
