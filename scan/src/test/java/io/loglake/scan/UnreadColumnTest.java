package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.cache.column.TableCodecs;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreadColumnTest {
  private static final Column UNREAD_COLUMN = new Column(19, "unread", DataType.BIGINT, true);
  private static final TableSchema SCHEMA =
      TestTable.createSchema(
          List.of(
              new Column(10, "user_id", DataType.BIGINT, true),
              new Column(13, "event_time", DataType.TIMESTAMP, true),
              new Column(16, "kind", DataType.BIGINT, true),
              UNREAD_COLUMN),
          List.of());

  @Test
  void getsNoCodecFromACheckpointOfTheCache(@TempDir Path directory) {
    Plans plans = new Plans(SCHEMA);
    Batch rows =
        Vectors.createBatch(
            SCHEMA.columns().stream().map(Column::type).toList(),
            List.of(List.<Object>of(1L, 2L, 3L, 4L, 0L, 0L, 0L)));
    try (TestTable table = new TestTable(SCHEMA, directory, Map.of())) {
      table.commitChange(Operation.APPEND, List.of(table.writeFile(2, List.of(rows))), List.of());
      table.execute(
          Plans.aggregate(
              plans.scan(List.of()),
              List.of(plans.column("kind")),
              List.of(Plans.Measure.of("count"))),
          table.getSnapshot(),
          List.of(Shard.of(BucketRange.ALL)));

      table.restartService();

      TableCodecs.Generation codecs =
          table.service.getCache().getTable(table.getSnapshot()).getCurrentCodecs();
      assertThat(codecs.findCodec(SCHEMA.getColumn(16))).isPresent();
      assertThat(codecs.findCodec(UNREAD_COLUMN)).isEmpty();
    }
  }
}
