package io.loglake.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.LocalCatalog;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.ingest.json.EpochUnit;
import io.loglake.ingest.json.RecordConverter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class InputFileTest {
  private static final TableSchema SCHEMA =
      new LocalCatalog()
          .createTable(
              "orders",
              List.of(
                  new Catalog.ColumnDefinition("order_id", DataType.BIGINT, false),
                  new Catalog.ColumnDefinition("note", DataType.VARCHAR, true),
                  new Catalog.ColumnDefinition("amount", DataType.createDecimal(8, 2), true),
                  new Catalog.ColumnDefinition("tags", DataType.MAP, true)),
              Map.of())
          .schema();
  private static final String CLEAN_CSV =
      "order_id,note,amount,tags\n1,\"é, \"\"x\"\"\",1.50,\"{\"\"a\"\":1}\"\n2,,,\n";
  private static final String JSON_LINES =
      "{\"order_id\":1,\"note\":\"é, \\\"x\\\"\",\"amount\":1.5,\"tags\":{\"a\":1}}\n{\"order_id\":2}\n";
  private static final String EXPECTED_ROWS = "[[1, é, \"x\", 150, {a=1}], [2, null, null, null]]";

  @TempDir private Path directory;

  static Stream<String> listEquivalentTexts() {
    return Stream.of(
        CLEAN_CSV,
        "\uFEFF" + CLEAN_CSV.replace("\n", "\r\n"),
        CLEAN_CSV.replace("\n", "\r"),
        CLEAN_CSV.strip(),
        "Orders \"2027, amount\n\n" + CLEAN_CSV.replace("\n", "\n\n,,,\n"),
        CLEAN_CSV.replace("order_id,note", "Order ID,NOTE"),
        CLEAN_CSV.replace("\n", ",\n"),
        "sep=;\norder_id;note;amount;tags\n1;é, \"x\";1.50;{\"a\":1}\n2;;;\n",
        "tags\torder_id\tnote\tamount\n{\"a\":1}\t1\té, \"x\"\t1.50\n\t2\t\t\n",
        "\"order_id\",\"note\",\"amount\",\"tags\"\n\"1\",\"é, \"\"x\"\"\",\"1.50\",\"{\"\"a\"\":1}\"\n\"2\",\"\",\"\",\"\"\n",
        JSON_LINES,
        "\uFEFF\r\n" + JSON_LINES.replace("\n", "\r\n \r\n"));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentTexts")
  void readsTheSameRowsFromEverySpelling(String text) throws IOException {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);

    assertThat(readRows(bytes, ImportOptions.DEFAULTS)).isEqualTo(EXPECTED_ROWS);
    assertThat(readRows(compressBytes(bytes), ImportOptions.DEFAULTS)).isEqualTo(EXPECTED_ROWS);
    assertThat(
            readRows(
                text.replace("\uFEFF", "").getBytes(StandardCharsets.UTF_16),
                ImportOptions.DEFAULTS))
        .isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void appliesOptionsAndKeepsQuotedEmptyText() throws IOException {
    byte[] bytes =
        "order_id;note;amount\n1.000;é;1.234,5\n2;\"\";NA\n".getBytes(StandardCharsets.ISO_8859_1);

    assertThat(readRows(bytes, new ImportOptions(null, StandardCharsets.ISO_8859_1, "NA", true)))
        .isEqualTo("[[1000, é, 123450, null], [2, , null, null]]");
    assertThatThrownBy(() -> readRows(bytes, ImportOptions.DEFAULTS))
        .hasMessageContaining("--encoding");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      1,a\\n2,b                     | no header
      note\\na                      | lacks the NOT NULL column order_id
      order_id,ORDER_ID\\n1,2       | twice
      order_id,note\\n1,a\\n2,b,c   | line 3 has 3 cells
      order_id,note\\n1,"a          | EOF reached
      order_id\\n1.23457E+18        | rounded by a spreadsheet
      order_id;note\\n1.000;a       | --decimal-comma
      [{"order_id":1}]              | JSON array
      """)
  void namesTheCauseOfAnUnreadableFile(String text, String expectedMessage) {
    assertThatThrownBy(
            () ->
                readRows(
                    text.replace("\\n", "\n").getBytes(StandardCharsets.UTF_8),
                    ImportOptions.DEFAULTS))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void reportsTruncatedGzip() throws IOException {
    byte[] compressed = compressBytes(JSON_LINES.getBytes(StandardCharsets.UTF_8));

    assertThatThrownBy(
            () ->
                readRows(Arrays.copyOf(compressed, compressed.length - 12), ImportOptions.DEFAULTS))
        .hasMessageContaining("truncated");
  }

  private String readRows(byte[] content, ImportOptions options) throws IOException {
    RecordConverter converter = new RecordConverter(SCHEMA, EpochUnit.MS);
    new InputFile("input", Files.write(directory.resolve("input"), content), options)
        .readRecords(
            SCHEMA, (record, _) -> converter.addRecord(record, 0, record.length, 0, 0, 0), _ -> {});
    return Vectors.toRows(
            SCHEMA.columns().subList(0, 4).stream().map(Column::type).toList(),
            converter.takeBatches().rows())
        .toString();
  }

  private static byte[] compressBytes(byte[] bytes) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(output)) {
      gzip.write(bytes);
    }
    return output.toByteArray();
  }
}
