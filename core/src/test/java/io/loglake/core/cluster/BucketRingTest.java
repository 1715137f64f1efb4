package io.loglake.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.cluster.BucketRing.Member;
import io.loglake.core.table.Buckets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketRingTest {
  private static final int BUCKET_STEP = 8;

  @ParameterizedTest
  @ValueSource(ints = {7, 26, 217, 891})
  void movesFewReplicasWhenANodeJoinsOrLeaves(int nodeCount) {
    List<Member> members = createMembers(nodeCount);
    BucketRing before = BucketRing.create(members);
    BucketRing joined = before.withMembers(createMembers(nodeCount + 1));
    Member removed = members.remove(nodeCount / 5);
    BucketRing left = before.withMembers(members);
    members.add(new Member("replacement", removed.zone(), 1));

    assertThat(List.of(joined, left, before.withMembers(members)))
        .allSatisfy(
            after ->
                assertThat(computeMovedShare(before, after))
                    .isBetween(0.5 / nodeCount, 7.0 / nodeCount));
    assertThat(BucketRing.decode(joined.encode()).withMembers(createMembers(nodeCount + 1)))
        .isEqualTo(joined);
  }

  @Test
  void keepsGroupsSmallAndReplicasEvenWhileTheClusterGrowsAndShrinks() {
    BucketRing ring = BucketRing.EMPTY;
    for (int step = 3; step < 398; step++) {
      int nodeCount = Math.min(step, 400 - step);
      ring = ring.withMembers(createMembers(nodeCount));
      assertThat(ring.groups()).allMatch(group -> group.members().size() <= 48);
      if (nodeCount % 30 == 0) {
        Map<String, Integer> replicaCounts = new HashMap<>();
        for (int bucket = 0; bucket < Buckets.BUCKET_COUNT; bucket += BUCKET_STEP) {
          List<String> nodeIds = selectNodeIds(ring, bucket);
          assertThat(nodeIds)
              .map(nodeId -> Integer.parseInt(nodeId) % 3)
              .containsExactlyInAnyOrder(0, 1, 2);
          nodeIds.forEach(nodeId -> replicaCounts.merge(nodeId, BUCKET_STEP, Integer::sum));
        }

        assertThat(replicaCounts.values())
            .hasSize(nodeCount)
            .allMatch(count -> count < 2 * 3 * Buckets.BUCKET_COUNT / nodeCount);
      }
    }
  }

  private static double computeMovedShare(BucketRing before, BucketRing after) {
    int movedCount = 0;
    for (int bucket = 0; bucket < Buckets.BUCKET_COUNT; bucket += BUCKET_STEP) {
      List<String> nodeIds = selectNodeIds(after, bucket);
      nodeIds.removeAll(selectNodeIds(before, bucket));
      movedCount += BUCKET_STEP * nodeIds.size();
    }
    return movedCount / (3.0 * Buckets.BUCKET_COUNT);
  }

  private static List<String> selectNodeIds(BucketRing ring, int bucket) {
    return ring.findGroup(bucket).selectNodeIds(bucket, 3, _ -> true);
  }

  private static List<Member> createMembers(int nodeCount) {
    return IntStream.range(0, nodeCount)
        .mapToObj(index -> new Member(String.valueOf(index), "zone-" + index % 3, 1))
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
