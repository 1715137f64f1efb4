package io.loglake.format;

import static io.loglake.format.RandomTable.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.filter2.compat.FilterCompat;
import org.apache.parquet.filter2.predicate.FilterApi;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reads our files with two independent Parquet implementations. */
class ParquetCompatibilityTest {
  @TempDir Path directory;

  private Path writeFile(RandomTable table, long seed) throws IOException {
    return Files.write(
        directory.resolve("file.parquet"), DataFileTest.writeFile(table, seed).content());
  }

  @ParameterizedTest
  @MethodSource("io.loglake.format.DataFileTest#listSeeds")
  void parquetJavaReadsSameRows(long seed) throws IOException {
    RandomTable table = DataFileTest.createTable(seed);
    Path path = writeFile(table, seed);
    assertThat(formatRows(readWithParquetJava(path, table, FilterCompat.NOOP)))
        .isEqualTo(formatRows(table.sortedRows));
    // The filter skips pages by the statistics and the page index; it must keep every match.
    List<Object> sample = table.sortedRows.get(table.sortedRows.size() / 2);
    var textFilter =
        FilterApi.eq(
            FilterApi.binaryColumn("column_8"),
            sample.get(8) == null ? null : Binary.fromString((String) sample.get(8)));
    var filter =
        FilterApi.and(
            textFilter, FilterApi.eq(FilterApi.longColumn("column_4"), (Long) sample.get(4)));
    Predicate<List<Object>> matches =
        row ->
            Objects.equals(row.get(8), sample.get(8)) && Objects.equals(row.get(4), sample.get(4));
    assertThat(
            formatRows(
                readWithParquetJava(path, table, FilterCompat.get(filter)).stream()
                    .filter(matches)
                    .toList()))
        .isEqualTo(formatRows(table.sortedRows.stream().filter(matches).toList()));
  }

  private static List<List<Object>> readWithParquetJava(
      Path path, RandomTable table, FilterCompat.Filter filter) throws IOException {
    var options =
        ParquetReadOptions.builder()
            .usePageChecksumVerification(true)
            .withRecordFilter(filter)
            .build();
    try (ParquetFileReader reader = ParquetFileReader.open(new LocalInputFile(path), options)) {
      MessageType schema = reader.getFileMetaData().getSchema();
      assertThat(schema.getFields().stream().map(field -> field.getId().intValue()))
          .isEqualTo(table.schema.columns().stream().map(Column::fieldId).toList());
      var pages = reader.readNextFilteredRowGroup();
      RecordReader<Group> records =
          new ColumnIOFactory(reader.getFileMetaData().getCreatedBy())
              .getColumnIO(schema)
              .getRecordReader(pages, new GroupRecordConverter(schema));
      List<List<Object>> rows = new ArrayList<>();
      while (rows.size() < pages.getRowCount()) {
        Group group = records.read();
        rows.add(
            IntStream.range(0, table.types.size())
                .mapToObj(field -> getValue(group, field, table.types.get(field)))
                .toList());
      }
      return rows;
    }
  }

  private static Object getValue(Group group, int field, DataType type) {
    if (group.getFieldRepetitionCount(field) == 0) {
      return null;
    }
    if (type.kind() == TypeKind.MAP) {
      Group entries = group.getGroup(field, 0);
      Map<Object, Object> map = new LinkedHashMap<>();
      for (int entry = 0; entry < entries.getFieldRepetitionCount(0); entry++) {
        map.put(
            getValue(entries.getGroup(0, entry), 0, DataType.VARCHAR),
            getValue(entries.getGroup(0, entry), 1, DataType.VARCHAR));
      }
      return map;
    }
    return switch (group.getType().getType(field).asPrimitiveType().getPrimitiveTypeName()) {
      case BOOLEAN -> group.getBoolean(field, 0) ? 1L : 0L;
      case INT32 -> (long) group.getInteger(field, 0);
      case INT64 -> group.getLong(field, 0);
      case DOUBLE -> group.getDouble(field, 0);
      default ->
          type.kind() == TypeKind.BINARY
              ? group.getBinary(field, 0).getBytes()
              : group.getString(field, 0);
    };
  }

  @ParameterizedTest
  @MethodSource("io.loglake.format.DataFileTest#listSeeds")
  void duckDbReadsSameRows(long seed) throws IOException, SQLException {
    RandomTable table = DataFileTest.createTable(seed);
    String selectList =
        table.schema.columns().stream()
            .map(ParquetCompatibilityTest::createExpression)
            .collect(Collectors.joining(", "));
    List<List<Object>> rows = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT %s FROM read_parquet('%s')"
                    .formatted(selectList, writeFile(table, seed)))) {
      while (result.next()) {
        List<Object> row = new ArrayList<>();
        for (int index = 0; index < table.types.size(); index++) {
          row.add(
              table.types.get(index).kind() == TypeKind.BINARY
                  ? result.getBytes(index + 1)
                  : result.getObject(index + 1));
        }
        rows.add(row);
      }
    }
    assertThat(formatRows(rows)).isEqualTo(formatRows(table.sortedRows));
  }

  private static String createExpression(Column column) {
    String template =
        switch (column.type().kind()) {
          case BOOLEAN -> "%s::BIGINT";
          case DATE -> "%s - DATE '1970-01-01'";
          case TIMESTAMP -> "epoch_ms(%s)";
          case DECIMAL -> "replace(%s::VARCHAR, '.', '')::BIGINT";
          default -> "%s";
        };
    return template.formatted('"' + column.name() + '"');
  }
}
