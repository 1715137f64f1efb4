package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.scan.filter.EntryIndex;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryIndexTest {
  private static final Column FIRST_LOAD = new Column(16, "first", DataType.TIMESTAMP, true);
  private static final Column SECOND_LOAD = new Column(19, "second", DataType.TIMESTAMP, true);
  private static final TableSchema SCHEMA =
      TestTable.createSchema(
          List.of(
              new Column(10, "user_id", DataType.BIGINT, true),
              new Column(13, "event_time", DataType.TIMESTAMP, true),
              FIRST_LOAD,
              SECOND_LOAD),
          List.of());

  /**
   * Two columns stand for two loads of one. They differ in {@code firstValue}, which changes the
   * base or the width as a row of another stripe does.
   */
  @ParameterizedTest
  @ValueSource(longs = {999, 1_000_000})
  void readsASparseColumnThatIsLoadedAgainWithAnotherEncoding(
      long firstValue, @TempDir Path directory) {
    try (var table = new TestTable(SCHEMA, directory, Map.of())) {
      table.appendRows(
          Vectors.createBatch(
              SCHEMA.columns().stream().map(Column::type).toList(),
              LongStream.range(0, 1000).mapToObj(row -> createRow(row, firstValue)).toList()));
      try (SegmentReader reader =
          table
              .service
              .getCache()
              .getTable(table.getSnapshot())
              .getView(table.getSnapshot(), Shard.of(BucketRange.ALL))
              .openReaders(
                  List.of(FIRST_LOAD, SECOND_LOAD), TimeRange.ALL, table.createReadContext())
              .getFirst()) {
        for (Column column : List.of(FIRST_LOAD, SECOND_LOAD)) {
          var values = (FixedColumn) reader.getColumn(column);
          var index = new EntryIndex(reader, FIRST_LOAD.fieldId(), values);

          assertThat(values.isSparse()).isTrue();
          assertThat(values.getBase() + index.getEntries().getElement(index.findEntry(500)))
              .as(column.name())
              .isEqualTo(1500);
        }
      }
    }
  }

  private static List<Object> createRow(long row, long firstValue) {
    Long value = row % 10 == 0 ? 1000 + row : null;
    return Arrays.asList(1L, row, value, row == 0 ? Long.valueOf(firstValue) : value, 0L, row, 0L);
  }
}
