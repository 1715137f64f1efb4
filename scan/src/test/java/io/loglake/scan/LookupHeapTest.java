package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.plan.PlanNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a lookup of 20 MB in a JVM whose heap is smaller than the 900 MB of its dictionaries. */
final class LookupHeapTest {
  private static final int FILE_COUNT = 200;
  private static final int FILE_ROW_COUNT = 45;
  private static final int TEXT_COLUMN_COUNT = 50;
  private static final int TEXT_LENGTH = 2000;
  private static final String MARKER_FILE_NAME = "lookup-started";

  /** The heap in use depends on the order of the reads and on evictions. */
  @Test
  void looksUpAKeyInManyFilesWithLargeDictionaries(@TempDir Path directory)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-Xmx512m",
            "-XX:ActiveProcessorCount=2",
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"),
            LookupHeapTest.class.getName(),
            directory.toString()));
    Path log = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(process.waitFor(10, TimeUnit.MINUTES)).isTrue();
      assertThat(directory.resolve(MARKER_FILE_NAME)).exists();
      assertThat(process.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    TableSchema schema = createSchema();
    try (var table =
        new TestTable(schema, directory.resolve("node"), Map.of("cache.disk_size", "0"))) {
      table.heapBytes = Runtime.getRuntime().maxMemory();
      table.restartService();
      for (int index = 0; index < FILE_COUNT; index++) {
        table.appendRows(createRows(schema, index));
      }
      Plans plans = new Plans(schema);
      PlanNode plan = plans.scan(List.of(plans.compare("user_id", "=", 7L)));
      Files.createFile(directory.resolve(MARKER_FILE_NAME));

      assertThat(
              table.execute(plan, table.getSnapshot(), List.of(Shard.of(BucketRange.ALL))).size())
          .isEqualTo(FILE_COUNT);
    }
  }

  private static TableSchema createSchema() {
    List<Column> columns = new ArrayList<>();
    columns.add(new Column(10, "user_id", DataType.BIGINT, true));
    columns.add(new Column(13, "event_time", DataType.TIMESTAMP, true));
    for (int index = 0; index < TEXT_COLUMN_COUNT; index++) {
      columns.add(new Column(16 + 3 * index, "text" + index, DataType.VARCHAR, true));
    }
    return TestTable.createSchema(columns, List.of());
  }

  /** Returns one row for each user. */
  private static Batch createRows(TableSchema schema, int fileIndex) {
    List<List<Object>> rows = new ArrayList<>();
    for (long userId = 0; userId < FILE_ROW_COUNT; userId++) {
      long rowId = (long) fileIndex * FILE_ROW_COUNT + userId;
      List<Object> row = new ArrayList<>(List.of(userId, rowId));
      String text = Strings.padStart(Long.toString(rowId), TEXT_LENGTH, 'x');
      row.addAll(Collections.nCopies(TEXT_COLUMN_COUNT, text));
      row.addAll(List.of(0L, rowId, 0L));
      rows.add(row);
    }
    return Vectors.createBatch(schema.columns().stream().map(Column::type).toList(), rows);
  }
}
