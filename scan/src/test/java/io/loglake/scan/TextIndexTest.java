package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Streamed text filters skip granules through the text index of level-3 files. */
class TextIndexTest {
  private static final int ROW_COUNT = 100_000;
  private static final Shard SHARD = Shard.of(new BucketRange(1000, 60_000));
  private static final List<String> RARE_WORDS =
      List.of(
          "OutOfMemory",
          "100%_full",
          "C:\\\\temp\\\\x",
          "\u212Aernel pan\u0130c",
          "ÉCHEC réseau",
          "磁盘已满",
          "deadbeef");
  private static final TableSchema SCHEMA =
      TestTable.createSchema(
          List.of(
              new Column(11, "user_id", DataType.BIGINT, true),
              new Column(12, "event_time", DataType.TIMESTAMP, true),
              new Column(13, "message", DataType.VARCHAR, true)),
          List.of());

  private final Plans plans = new Plans(SCHEMA);
  private final Random random = new Random(1);
  private TestTable table;
  private List<Batch> shardRows;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    table = new TestTable(SCHEMA, directory, Map.of("scan.streaming", "always"));
    List<List<Object>> rows = new ArrayList<>();
    for (long row = 0; row < ROW_COUNT; row++) {
      String word =
          row % 5000 == 1 ? RARE_WORDS.get((int) row / 5000 % RARE_WORDS.size()) : "served";
      String message =
          row % 10 == 0 ? null : "request %x was %s".formatted(random.nextLong(), word);
      rows.add(Arrays.asList(random.nextLong(), row, message, 0L, row, row));
    }
    Batch batch = Vectors.createBatch(SCHEMA.columns().stream().map(Column::type).toList(), rows);
    table.commitChange(
        TableChange.Operation.APPEND, List.of(table.writeFile(3, List.of(batch))), List.of());
    shardRows = table.readRows(table.getSnapshot().files(), SHARD);
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void readsOnlyTheGranulesOfARareWord() {
    assertThat(countScannedRows(plans.compare("message", "like", "%OutOfMemory%")))
        .isBetween(1L, 3 * 4096L);
    assertThat(countScannedRows(plans.compare("message", "ilike", "%kernel panic")))
        .isBetween(1L, 3 * 4096L);
    assertThat(countScannedRows(plans.compare("message", "=", "no such message"))).isZero();
  }

  @Test
  void matchesTheEngineOnGeneratedPatterns() {
    for (int round = 0; round < 150; round++) {
      String word = RARE_WORDS.get(round % RARE_WORDS.size());
      StringBuilder pattern = new StringBuilder("%");
      for (char character : word.substring(random.nextInt(3)).toCharArray()) {
        switch (random.nextInt(12)) {
          case 0 -> pattern.append('_');
          case 1 -> pattern.append('%');
          case 2, 3 ->
              pattern
                  .append('\\')
                  .append(round % 3 == 0 ? character : Character.toLowerCase(character));
          default -> pattern.append('\\').append(character);
        }
      }
      countScannedRows(
          plans.compare("message", round % 2 == 0 ? "like" : "ilike", pattern.toString()));
    }
  }

  /** Asserts that the result equals that of the generic engine. */
  private long countScannedRows(Expression condition) {
    PlanNode plan = plans.scan(List.of(condition));
    SimpleQueryContext context = new SimpleQueryContext();
    assertThat(table.execute(plan, table.getSnapshot(), List.of(SHARD), context))
        .as("condition=%s", condition)
        .containsExactlyInAnyOrderElementsOf(TestTable.executeGeneric(plan, shardRows));
    return context.getCount(Counter.ROWS_SCANNED);
  }
}
