package io.loglake.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.Column;
import io.loglake.core.vector.Vectors;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LimitedSubqueryMemoryTest {
  private static final int ROW_COUNT = 1200;
  private static final int FILE_ROW_COUNT = 50;
  private static final int BODY_LENGTH = 64_000;

  /** The 1,000 rows within the limit take 64 MB, and their result a few kilobytes. */
  @Test
  void limitsWideRowsWithASubqueryWithinASmallMemoryLimit(@TempDir Path directory)
      throws InterruptedException {
    try (TestCluster cluster = new TestCluster()) {
      TestCluster.runStatement(
          cluster.openSession(),
          "CREATE TABLE events (user_id BIGINT, event_time TIMESTAMP(3), body VARCHAR)"
              + " WITH (time_column = 'event_time', bucket_by = 'user_id')");
      List<Column> columns = cluster.getTable("events").schema().columns();
      for (int start = 0; start < ROW_COUNT; start += FILE_ROW_COUNT) {
        cluster.appendFile(
            "events",
            Vectors.createBatch(
                columns.stream().map(Column::type).toList(),
                LongStream.range(start, start + FILE_ROW_COUNT)
                    .mapToObj(userId -> createRow(columns, userId))
                    .toList()));
      }
      cluster.startNodes(directory, 2, Map.of("query.max_memory", "48MiB"));

      List<String> rows =
          TestCluster.runStatement(
              cluster.openSession(),
              """
              SELECT user_id, length(body),
                (SELECT max(100 / (other.user_id + 1)) FROM events other WHERE other.user_id = events.user_id)
              FROM events ORDER BY user_id LIMIT 1000""");

      assertThat(rows)
          .containsExactlyInAnyOrderElementsOf(
              LongStream.range(0, 1000)
                  .mapToObj(userId -> List.of(userId, BODY_LENGTH + userId, 100 / (userId + 1)))
                  .map(List::toString)
                  .toList());
    }
  }

  private static List<Object> createRow(List<Column> columns, long userId) {
    Map<String, Object> values =
        Map.of(
            "user_id",
            userId,
            "event_time",
            1_700_000_000_000L + userId,
            "body",
            "x".repeat(BODY_LENGTH + (int) userId));
    return columns.stream().map(column -> values.getOrDefault(column.name(), 0L)).toList();
  }
}
