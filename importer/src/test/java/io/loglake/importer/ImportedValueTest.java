package io.loglake.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.writer.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Float16Type;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The values that a column named {@code c} gets from files that DuckDB writes. */
class ImportedValueTest {
  private static final Map<String, DataType> TYPES =
      Map.of(
          "text",
          DataType.VARCHAR,
          "double",
          DataType.DOUBLE,
          "date",
          DataType.DATE,
          "map",
          DataType.MAP);
  private static final AtomicInteger TABLE_SEQUENCE = new AtomicInteger();
  private static TestCluster cluster;

  private final List<String> messages = new ArrayList<>();
  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          x.parquet | double | s.x      | [{'x': 'nan'::double}, NULL, {'x': '-inf'::double}] s | [NaN, null, -Infinity]
          x.parquet | double | s[1].x   | [[{'x': 1}, {'x': 'nan'::double}], [], NULL, [NULL, NULL], [{'x': 2}]] s | [NaN, null, null, null, null]
          x.parquet | double | s.x      | [MAP {'y': 1, 'x': 'inf'::double}, MAP {'y': 2}, NULL, MAP {'x': 3}] s | [Infinity, null, null, 3.0]
          x.parquet | text   | s[1]     | [[[1], [2, 3], [4]], [[5]], [[], []], [[6], [7]]] s | [[2,3], null, [], [7]]
          x.parquet | text   | s[1][1]  | [[[1, 9], [2, 3], [4]], [[5, 8]], [[], []], [[6], [7]]] s | [3, null, null, null]
          x.parquet | map    | s.m      | [{'m': MAP {'k': 'v'}}, NULL, {'m': MAP {}}] s | [{k=v}, null, {}]
          x.parquet | map    | s[0]     | [[MAP {'k': 'v'}, MAP {'a': 'b'}], [], [MAP {'l': 'w'}]] s | [{k=v}, null, {l=w}]
          x.parquet | text   | s.x      | [{'x': 'a', 'id': '\\xff'::blob, 'y': repeat('y', 1200000)}] s | [a]
          x.parquet | text   | s[0].x   | [[{'x': 'a', 'id': '\\xff'::blob}]] s | [a]
          x.parquet | text   | s.j.x    | [{'j': '{"x": 1}'::json}, NULL] s | [1, null]
          x.parquet | text   | s.x      | ['{"x": 1}', '{"x": 2, "y', '[INFO] x', '{x}'] s | [1, null, null]
          x.csv     | text   | s.x      | ['{"x": 1}', '{"x": 2, "y', '[INFO] x', '{"x": 3}}'] s | [1, null]
          x.csv     | text   | s.x      | ['{"x": 1}', '{''x'': 2}', '{x}'] s | [1]
          c=de/x.json | text | s        | ['jp', NULL] s | [jp, null]
          c=de/x.json | text | s.x      | [{'x': NULL}, NULL, {'x': 'jp'}] s | [null, de, jp]
          c=de/x.csv | text  | s.x      | ['{"x": null}', '{}', '{"x": "jp"}'] s | [null, de, jp]
          x.parquet | text   | s.x      | ['de'] c | [de]
          x.parquet | text   | c.x      | ['de', '{"x": "jp"}'] c | [de, jp]
          x.json    | text   | a.b      | ['de'] "$.a.b" | [null]
          x.parquet | text   |          | [501::double, 12345678, 12345678.5, 0, 0.001, 1e-7] c | [501, 12345678, 12345678.5, 0, 0.001, 1.0E-7]
          x.csv     | date   |          | [19700102, 19701301] c | [1]
          c=19700102/x.parquet | date | | [1] other | [1]
          """)
  void readsTheValuesOfAColumn(
      String fileName, String type, String path, String values, String expected) throws Exception {
    int nameStart = values.lastIndexOf(' ');
    Path file = writeFile(fileName, values.substring(0, nameStart), values.substring(nameStart));

    assertThat(importColumn(file, TYPES.get(type), path))
        .as(messages.toString())
        .hasToString(expected);
  }

  @Test
  void keepsTheCellOfAPathColumnBesideOtherCellsOfThatPath() throws Exception {
    List<Column> columns =
        cluster
            .catalog
            .createTable(
                "pages",
                List.of(
                    new ColumnDefinition("url", DataType.VARCHAR, true, false, "context.url"),
                    new ColumnDefinition("link", DataType.VARCHAR, true, false, "context.url"),
                    new ColumnDefinition("context", DataType.VARCHAR, true)),
                Map.of())
            .schema()
            .columns();
    Path file = Files.writeString(directory.resolve("x.csv"), "url,link,context\n/a,/b,{}\n");

    new FileImporter(cluster.catalog, cluster.store, cluster.topics, messages::add)
        .importFiles("pages", List.of(file), ImportOptions.DEFAULTS);

    assertThat(cluster.readRows(cluster.getFiles("pages"), columns.subList(0, 3)))
        .containsExactly(List.of("/a", "/b", "{}"));
  }

  @Test
  void reportsPlainTextInACellThatOnlyAPathReads() throws Exception {
    Path file = Files.writeString(directory.resolve("x.csv"), "id,page\n1,/a\n");

    assertThat(importColumn(file, DataType.VARCHAR, "page.url")).hasToString("[null]");
    assertThat(messages).anyMatch(message -> message.endsWith("only a PATH reads: page"));
  }

  @Test
  void readsARowWhoseValuesAreTheFirstNamesOfPaths() throws Exception {
    cluster.catalog.createTable(
        "actions",
        List.of(
            new ColumnDefinition("type", DataType.VARCHAR, true),
            new ColumnDefinition("actor", DataType.VARCHAR, true),
            new ColumnDefinition("url", DataType.VARCHAR, true, false, "page.url"),
            new ColumnDefinition("user_id", DataType.VARCHAR, true, false, "user.id")),
        Map.of());
    Path file =
        Files.writeString(
            directory.resolve("x.csv"), "type,actor,url\ntrack,bot,/a\npage,user,/b\n");

    assertThat(
            new FileImporter(cluster.catalog, cluster.store, cluster.topics, messages::add)
                .importFiles("actions", List.of(file), ImportOptions.DEFAULTS))
        .isEqualTo(new FileImporter.Result(2, 0, 0));
  }

  @Test
  void readsAFooterWhoseRowCountIsZero() throws Exception {
    Path file = writeFile("x.parquet", "['a', 'b']", "c");
    editFooter(file, footer -> footer.setNum_rows(0));

    assertThat(importColumn(file, DataType.VARCHAR, null)).containsExactly("a", "b");
  }

  /** The first two bytes of a page with one INTEGER are read as a FLOAT16. */
  @ParameterizedTest
  @CsvSource({"0x7e00, NaN", "0x7c00, Infinity", "0x3e00, 1.5"})
  void readsAFloat16(int bits, double expected) throws Exception {
    Path file = writeFile("x.parquet", "[%d]".formatted(bits), "c");
    editFooter(
        file,
        footer -> {
          footer
              .getSchema()
              .getLast()
              .setType(Type.FIXED_LEN_BYTE_ARRAY)
              .setType_length(2)
              .setLogicalType(LogicalType.FLOAT16(new Float16Type()))
              .unsetConverted_type();
          footer
              .getRow_groups()
              .getFirst()
              .getColumns()
              .getLast()
              .getMeta_data()
              .setType(Type.FIXED_LEN_BYTE_ARRAY);
        });

    assertThat(importColumn(file, DataType.DOUBLE, null)).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"{id: 2} AS usr | other", "NULL AS usr | other", "0 AS unread | c"})
  void givesAPathColumnNoFieldOfARecordThatLacksThePath(String extraField, String otherPath)
      throws Exception {
    Path file = directory.resolve("x.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT 1 AS id, 'view' AS c, %s) TO '%s'".formatted(extraField, file));
    }
    String tableName = "values_" + TABLE_SEQUENCE.incrementAndGet();
    List<Column> columns =
        cluster
            .catalog
            .createTable(
                tableName,
                List.of(
                    new ColumnDefinition("c", DataType.VARCHAR, true, false, "usr.name"),
                    new ColumnDefinition("id", DataType.BIGINT, false),
                    new ColumnDefinition("event", DataType.VARCHAR, true, false, otherPath)),
                Map.of())
            .schema()
            .columns();

    new FileImporter(cluster.catalog, cluster.store, cluster.topics, messages::add)
        .importFiles(tableName, List.of(file), ImportOptions.DEFAULTS);

    assertThat(cluster.readRows(cluster.getFiles(tableName), columns.subList(0, 2)))
        .hasToString("[[null, 1]]");
  }

  private static void editFooter(Path file, Consumer<FileMetaData> editor) throws Exception {
    byte[] bytes = Files.readAllBytes(file);
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int trailerStart = bytes.length - 2 * Integer.BYTES;
    int footerStart = trailerStart - buffer.getInt(trailerStart);
    FileMetaData footer =
        Util.readFileMetaData(new ByteArrayInputStream(bytes, footerStart, bytes.length));
    editor.accept(footer);
    ByteArrayOutputStream newFooter = new ByteArrayOutputStream();
    Util.writeFileMetaData(footer, newFooter);
    buffer.putInt(trailerStart, newFooter.size());
    try (OutputStream output = Files.newOutputStream(file)) {
      output.write(bytes, 0, footerStart);
      newFooter.writeTo(output);
      output.write(bytes, trailerStart, 2 * Integer.BYTES);
    }
  }

  private Path writeFile(String name, String valueList, String columnName) throws Exception {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT generate_subscripts(list, 1) AS id, unnest(list) AS %s FROM (SELECT %s AS list)) TO '%s'"
              .formatted(columnName, valueList, file));
    }
    return file;
  }

  /** Returns the values in the order of the file, without those of rejected rows. */
  private List<Object> importColumn(Path file, DataType type, String path) throws Exception {
    String tableName = "values_" + TABLE_SEQUENCE.incrementAndGet();
    List<Column> columns =
        cluster
            .catalog
            .createTable(
                tableName,
                List.of(
                    new ColumnDefinition("id", DataType.BIGINT, false),
                    new ColumnDefinition("c", type, true, false, path)),
                Map.of())
            .schema()
            .columns();
    new FileImporter(cluster.catalog, cluster.store, cluster.topics, messages::add)
        .importFiles(tableName, List.of(file), ImportOptions.DEFAULTS);
    return cluster.readRows(cluster.getFiles(tableName), columns.subList(0, 2)).stream()
        .sorted(Comparator.comparing(row -> (Long) row.getFirst()))
        .map(List::getLast)
        .toList();
  }
}
