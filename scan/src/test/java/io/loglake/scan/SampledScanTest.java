package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.engine.function.BucketSample;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares scans of a {@link BucketSample} with the generic engine. */
class SampledScanTest {
  private static final List<Shard> SHARDS =
      List.of(
          Shard.of(new BucketRange(0, 50_000)),
          Shard.of(new BucketRange(50_000, Buckets.BUCKET_COUNT)));

  @ParameterizedTest(name = "seed={0}, streaming={1}")
  @CsvSource({"1, never", "2, never", "3, never", "4, never", "1, always", "2, always"})
  void matchesGenericEngine(long seed, String streaming, @TempDir Path directory) {
    RandomWorkload workload = new RandomWorkload(seed);
    try (TestTable table =
        new TestTable(
            workload.schema,
            directory,
            Map.of("scan.streaming", streaming, "cache.segment_rows", "3000"))) {
      table.appendRows(workload.createRows(5000));
      table.compactFiles(table.getSnapshot().files());
      table.appendRows(workload.createRows(1000));
      List<Batch> rows = table.readRows(table.getSnapshot().files(), Shard.of(BucketRange.ALL));
      for (int index = 0; index < 30; index++) {
        PlanNode wholePlan =
            index % 4 == 0 ? workload.createFilteredAggregate() : workload.createPlan();
        for (int repetition = 0; repetition < 4; repetition++) {
          BucketSample sample = BucketSample.draw(workload.getRandom().nextDouble(), index);
          PlanNode plan =
              filterScans(
                  wholePlan, sample.createPredicate(new Plans(workload.schema).column("user_id")));

          assertThat(TestTable.countRows(table.execute(plan, table.getSnapshot(), SHARDS)))
              .as("plan=%s", plan)
              .isEqualTo(TestTable.countRows(TestTable.executeGeneric(plan, rows)));
        }
      }
    }
  }

  private static PlanNode filterScans(PlanNode node, Expression predicate) {
    return node instanceof PlanNode.TableScan
        ? new PlanNode.Filter(node, predicate)
        : node.withChildren(
            node.getChildren().stream().map(child -> filterScans(child, predicate)).toList());
  }
}
