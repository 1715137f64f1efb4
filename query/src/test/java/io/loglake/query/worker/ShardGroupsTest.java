package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;
import io.loglake.query.plan.Fragment;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardGroupsTest {
  @ParameterizedTest(name = "isOrdered={0}, limit={1}, isLookup={2}")
  @CsvSource({
    "true, 100, true, 8",
    "true, 100, false, 4",
    "true, 1000000, false, 1",
    "false, 100, true, 1"
  })
  void groupsShardsOnlyForASmallOrderedLimit(
      boolean isOrdered, long limit, boolean isLookup, int expectedGroupSize) {
    List<Shard> shards =
        IntStream.range(0, 16)
            .mapToObj(bucket -> Shard.of(new BucketRange(bucket, bucket + 1)))
            .toList();
    PlanNode sort =
        new PlanNode.Sort(
            new PlanNode.TableScan(1, List.of()),
            isOrdered ? List.of(new SortKey(0, true, false)) : List.of(),
            0,
            limit);
    SchedulingPolicy policy =
        new SchedulingPolicy(4, Runnable::run, Runnable::run, () -> false, () -> 0, () -> 0);

    List<List<Shard>> groups =
        ShardGroups.groupShards(shards, new Fragment(sort, null, Long.MAX_VALUE), isLookup, policy);

    assertThat(groups).extracting(List::size).containsOnly(expectedGroupSize);
    assertThat(groups.stream().flatMap(List::stream)).containsExactlyElementsOf(shards);
  }
}
