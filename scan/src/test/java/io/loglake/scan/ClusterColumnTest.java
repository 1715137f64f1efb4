package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.vector.Batch;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import io.loglake.workload.profile.TableProfile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterColumnTest {
  private static final long START_MILLIS = 1_800_000_000_000L;

  @ParameterizedTest
  @CsvSource({"REFERENCE,session_id", "NO_SESSIONS,", "VISITORS,"})
  void sortsOnlyByAColumnThatSeparatesSessions(
      TableProfile profile, String expectedName, @TempDir Path directory) {
    try (TestTable table =
        new TestTable(profile.getSchema(), directory, Map.of("cache.disk_size", "0"))) {
      List<Batch> rows =
          profile.generateBatches(
              profile.createGenerator(1, 60_000),
              START_MILLIS,
              START_MILLIS + profile.getHistory().toMillis(),
              0,
              0);
      table.commitChange(Operation.APPEND, List.of(table.writeFile(2, rows)), List.of());
      Plans plans = new Plans(table.schema);
      PlanNode plan =
          Plans.aggregate(
              plans.scan(List.of()),
              List.of(plans.column(table.schema.getColumn(table.schema.bucketFieldId()).name())),
              List.of(
                  Measure.of("count"),
                  Measure.of(
                      "max",
                      plans.column(table.schema.getColumn(table.schema.timeFieldId()).name()))));

      assertThat(
              TestTable.countRows(
                  table.execute(plan, table.getSnapshot(), List.of(Shard.of(BucketRange.ALL)))))
          .isEqualTo(TestTable.countRows(TestTable.executeGeneric(plan, rows)));
      Column column = table.service.getCache().getTable(table.getSnapshot()).getClusterColumn();
      assertThat(column == null ? null : column.name()).isEqualTo(expectedName);
    }
  }
}
