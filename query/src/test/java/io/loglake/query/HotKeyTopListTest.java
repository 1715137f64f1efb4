package io.loglake.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.Column;
import io.loglake.core.vector.Vectors;
import io.loglake.query.layout.LayoutReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class HotKeyTopListTest {
  private static final long FILE_ROW_COUNT = 100_000;
  private static final int FILE_COUNT = 16;

  /** The peak depends on the layout and on the order of the tasks. */
  @Test
  @Timeout(600)
  void ranksTheItemsOfAHotKeyWithinASmallMemoryLimit(@TempDir Path directory)
      throws InterruptedException {
    try (TestCluster cluster = new TestCluster()) {
      TestCluster.runStatement(
          cluster.openSession(),
          "CREATE TABLE events (user_id BIGINT, event_time TIMESTAMP(3), item_id BIGINT, step INTEGER)"
              + " WITH (time_column = 'event_time', bucket_by = 'user_id')");
      List<Column> columns = cluster.getTable("events").schema().columns();
      for (int index = 0; index < FILE_COUNT; index++) {
        List<List<Object>> rows =
            LongStream.range(index * FILE_ROW_COUNT, (index + 1) * FILE_ROW_COUNT)
                .mapToObj(rowId -> createRow(columns, rowId))
                .toList();
        cluster.appendFile(
            "events", Vectors.createBatch(columns.stream().map(Column::type).toList(), rows));
      }
      cluster.startNodes(
          directory, 3, Map.of("query.max_memory", "48MiB", "query.min_shard_rows", "1500"));
      var layouts = new LayoutReader(cluster.catalog);
      while (layouts.getLayout(cluster.getTable("events").tableId()).entries().size() == 1) {
        Thread.sleep(50);
      }

      String sql =
          """
          SELECT item_id, count(*) FILTER (WHERE level = 2) AS n
          FROM (SELECT item_id, window_funnel(INTERVAL '1' DAY, event_time, step = 0, step = 1) AS level
            FROM events GROUP BY user_id, item_id) AS u
          GROUP BY 1 ORDER BY n DIRECTION, 1 LIMIT 2""";
      // The descending list can succeed as the table's first query.
      for (String direction : List.of("ASC", "DESC")) {
        assertThat(
                TestCluster.runStatement(
                    cluster.openSession(), sql.replace("DIRECTION", direction)))
            .containsExactly("[0, 1]", "[1, 1]");
      }
    }
  }

  /** Each item has both steps of one user, which is user 0 for seven of eight items. */
  private static List<Object> createRow(List<Column> columns, long rowId) {
    long itemId = rowId / 2;
    Map<String, Object> values =
        Map.of(
            "user_id",
            itemId % 8 == 0 ? itemId : 0L,
            "event_time",
            1_700_000_000_000L + rowId,
            "item_id",
            itemId,
            "step",
            rowId % 2);
    return columns.stream().map(column -> values.getOrDefault(column.name(), 0L)).toList();
  }
}
