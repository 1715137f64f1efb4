package io.loglake.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.ingest.json.EpochUnit;
import io.loglake.ingest.json.RecordConverter;
import io.loglake.testing.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputFileTest {
  private static final TableDefinition TABLE =
      new LocalCatalog()
          .createTable(
              "orders",
              List.of(
                  new Catalog.ColumnDefinition("order_id", DataType.BIGINT, false),
                  new Catalog.ColumnDefinition("note", DataType.VARCHAR, true),
                  new Catalog.ColumnDefinition("amount", DataType.createDecimal(8, 2), true),
                  new Catalog.ColumnDefinition("tags", DataType.MAP, true)),
              Map.of());
  private static final TableSchema SCHEMA = TABLE.schema();
  private static final ImportOptions DECIMAL_COMMA_OPTIONS =
      new ImportOptions(
          null,
          StandardCharsets.UTF_8,
          "NA",
          ImportOptions.DecimalMark.COMMA,
          null,
          List.of(),
          null,
          null,
          "",
          false);
  private static final String CLEAN_CSV =
      "order_id,note,amount,tags\n1,\"é, \"\"x\"\"\",1.50,\"{\"\"a\"\":1}\"\n2,,,\n";
  private static final String JSON_LINES =
      "{\"order_id\":1,\"note\":\"é, \\\"x\\\"\",\"amount\":1.5,\"tags\":{\"a\":1}}\n{\"order_id\":2}\n";
  private static final String EXPECTED_ROWS = "[[1, é, \"x\", 150, {a=1}], [2, null, null, null]]";

  private final List<String> warnings = new ArrayList<>();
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
        JSON_LINES.replace("order_id", "orderId"),
        JSON_LINES.replace("{", "{\n  "),
        "[" + JSON_LINES.strip().replace("\n", ",") + "]\n",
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

    assertThat(
            readRows(
                bytes,
                new ImportOptions(
                    null,
                    StandardCharsets.ISO_8859_1,
                    "NA",
                    ImportOptions.DecimalMark.COMMA,
                    null,
                    List.of(),
                    null,
                    null,
                    "",
                    false)))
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
      order_id,note\\n25.000,a      | line 2: 25.000 in column order_id
      order_id\\n5.41E+08           | rounded by a spreadsheet
      order_id\\n1.23457e+07        | --accept-rounded
      order_id\\n1.2345678e17       | rounded by a spreadsheet
      order_id;amount\\n1;1.250\\n2;3,5 | line 2: 1.250 in column amount
      1,a\\n2,b\\n3,note\\n4,c       | line 3 may be a header or a row
      1,order_id\\n2,b              | --columns
      alice,note\\nbob,b            | --columns
      1,a\\norder_id,note\\n2,b      | line 1 may be a row
      order_id,note\\n1,"a\\n2,b\\n3,c" | quotes join lines 2 to 4
      order_id,note\\n1,"a" b       | --quoting none
      [{"order_id":1},\\n{"order_id" | invalid JSON on line 2
      [{"order_id":1}               | invalid JSON on line 1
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
  void keepsLiteralQuotesOfTsv() throws IOException {
    assertThat(readRows("order_id\tnote\n1\t\"red shoes\n2\t\"hat\"\n3\tmonitor 27\"\n4\tb\n"))
        .isEqualTo(
            "[[1, \"red shoes, null, null], [2, \"hat\", null, null], [3, monitor 27\", null, null], [4, b, null, null]]");
  }

  @Test
  void readsQuotedCellsThatSpanLines() throws IOException {
    String text = "order_id|note\n1|\"27\"\"\nSpringfield, IL\"\n";

    assertThat(List.of(readRows(text.replace('|', '\t')), readRows(text.replace('|', ','))))
        .containsOnly("[[1, 27\"\nSpringfield, IL, null, null]]");
  }

  @Test
  void quotingOptionSelectsAReadingOfAmbiguousQuotes() throws IOException {
    String text = "1,\"a\n2,b\"\n";

    assertThat(readRows(text, createHeaderlessOptions(ImportOptions.Quoting.CSV)))
        .isEqualTo("[[1, a\n2,b, null, null]]");
    assertThat(readRows(text, createHeaderlessOptions(ImportOptions.Quoting.NONE)))
        .isEqualTo("[[1, \"a, null, null], [2, b\", null, null]]");
  }

  @Test
  void readsEveryRowOfAFileWithoutAHeader() throws IOException {
    assertThat(readRows("1;a,b\n2;note\n", createHeaderlessOptions(null)))
        .isEqualTo("[[1, a,b, null, null], [2, note, null, null]]");
  }

  @Test
  void readsEachConcatenatedExportByItsOwnHeader() throws IOException {
    assertThat(
            readRows(
                "Orders\norder_id,note\n1,a\n,\n\uFEFF\"order_id\",note,amount\n2,b,3\nNote,Order ID\nc,3\n"))
        .isEqualTo("[[1, a, null, null], [2, b, 300, null], [3, c, null, null]]");
    assertThat(warnings)
        .containsExactly(
            "skipping the lines above the header on line 2",
            "line 5 is a header, not a row",
            "line 7 is a header, not a row",
            "skipping rows without any value: 1");
  }

  @Test
  void keepsQuotedNullTextInATextColumn() throws IOException {
    assertThat(
            readRows(
                "\"order_id\";\"note\";\"amount\"\n1;\"NA\";\"NA\"\n2;NA;NA\n3;\"\";\n4;;\n",
                DECIMAL_COMMA_OPTIONS))
        .isEqualTo(
            "[[1, NA, null, null], [2, null, null, null], [3, , null, null], [4, null, null, null]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"0.125|1,5", "12.5|1,5", "1,234.50|1,5", "1.250E-1|1,5", "12.500|7"})
  void refusesADecimalPointUnderDecimalComma(String value, String otherValue) {
    assertThatThrownBy(
            () ->
                readRows(
                    "order_id;amount\n1;%s\n2;%s\n".formatted(value, otherValue),
                    DECIMAL_COMMA_OPTIONS))
        .hasMessageContainingAll("line 2: " + value, "decimal point");
  }

  @ParameterizedTest
  @CsvSource({
    "504b0304ff,zip",
    "425a6839314159265359ff,bzip2",
    "504152311504ff,Parquet",
    "28b52ffd,zstd"
  })
  void namesAnUnsupportedFormat(String hexContent, String expectedName) {
    assertThatThrownBy(() -> readRows(HexFormat.of().parseHex(hexContent), ImportOptions.DEFAULTS))
        .hasMessageContaining(expectedName);
  }

  @Test
  void keepsTheTextOfNumbersInAJsonArray() throws IOException {
    assertThat(readRows("[{\"order_id\":9007199254740993,\"note\":1.50e+3}]\n[]"))
        .isEqualTo("[[9007199254740993, 1.50e+3, null, null]]");
  }

  /** The text spans many buffers of the parser and several windows of the recorded input. */
  @Test
  void keepsTheSourceTextOfOneLineRecordsInAJsonArray() throws IOException {
    Random random = new Random(922);
    List<String> fragments = List.of("a\\/b", "caf\\u00e9", "é", "😀", "\\\"}", " ", "\\n");
    List<String> separators = List.of(",", ", ", ",\n", "\r\n,\t", ",\r");
    List<String> expectedRecords = new ArrayList<>();
    StringBuilder text = new StringBuilder("\uFEFF [");
    while (text.length() < 9_000_000) {
      String value =
          fragments
              .get(random.nextInt(fragments.size()))
              .repeat(random.nextInt(random.nextInt(2000) == 0 ? 100_000 : 20));
      String record = "{ \"note\": {\"k\" : [\"%s\", 1.50]}, \"n\":1}".formatted(value);
      text.append(
              expectedRecords.isEmpty() ? "" : separators.get(random.nextInt(separators.size())))
          .append(record);
      expectedRecords.add(record);
    }
    List<String> records = new ArrayList<>();

    createInput(text + "]")
        .readRecords(
            TABLE,
            (record, _) -> records.add(new String(record, StandardCharsets.UTF_8)),
            warnings::add);

    assertThat(records).isEqualTo(expectedRecords);
  }

  /** Import states of earlier versions hold hashes of the compact records. */
  @Test
  void hashesTheCompactRecordsOfAJsonArray() throws IOException {
    RecordPrefixHasher expectedHasher = new RecordPrefixHasher();
    expectedHasher.addContext("{\"note\":[\"/\"]}".getBytes(StandardCharsets.UTF_8));
    expectedHasher.addRecord("{\"note\":[\"/\"]}".getBytes(StandardCharsets.UTF_8));
    CheckedFile file =
        CheckedFile.checkFile(
            createInput("[{\"note\": [\"\\/\"]}, {\"note\": [ \"/\" ]}]"),
            TABLE,
            new ImportReporter(warnings::add));

    assertThat(file.hashRecordPrefixes(TABLE, 1).getPrefixHashes())
        .isEqualTo(expectedHasher.getPrefixHashes());
    assertThat(file.hashRecordPrefixes(TABLE, 0).getPrefixHashes())
        .endsWith(expectedHasher.getPrefixHashes().getLast());
  }

  @Test
  void loadsARecordOfAJsonArrayThatFitsOnlyWithoutItsWhitespace() throws IOException {
    assertThat(readRows("[{\"order_id\":1,\"note\":[" + " ".repeat(5 << 20) + "1]}]"))
        .isEqualTo("[[1, [1], null, null]]");
  }

  @Test
  @ExpectedFailure(value = "N922", message = "a/b")
  void keepsTheEscapesOfAnIndentedRecord() throws IOException {
    assertThat(readRows("{\n  \"order_id\": 1,\n  \"note\": [\"a\\/b\"]\n}")).contains("a\\/b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"order_id\": 1, \"note\": \"a%sb\"}",
        "[{\"order_id\": 1, \"note\": \"a%sb\"}]"
      })
  void refusesAnUnpairedSurrogateInUtf32(String template) throws IOException {
    ImportOptions options =
        new ImportOptions(
            null, StandardCharsets.UTF_32BE, "", null, null, List.of(), null, null, "", false);
    String pair = Character.toString(0x1F600);
    String text = template.formatted(pair.charAt(0));
    ByteBuffer bytes = ByteBuffer.allocate(text.length() * Integer.BYTES);
    text.chars().forEach(bytes::putInt);

    assertThatThrownBy(() -> readRows(bytes.array(), options))
        .hasMessageContaining("not valid UTF-32BE text");
    assertThat(readRows(template.formatted(pair).getBytes(StandardCharsets.UTF_32BE), options))
        .contains("a" + pair + "b");
  }

  private InputFile createInput(String text) throws IOException {
    return new InputFile(
        "input", Files.writeString(directory.resolve("input"), text), ImportOptions.DEFAULTS);
  }

  @Test
  void reportsTruncatedGzip() throws IOException {
    byte[] compressed = compressBytes(JSON_LINES.getBytes(StandardCharsets.UTF_8));

    assertThatThrownBy(
            () ->
                readRows(Arrays.copyOf(compressed, compressed.length - 12), ImportOptions.DEFAULTS))
        .hasMessageContaining("truncated");
  }

  @Test
  void readsJoinedGzipMembersWhollyOrFails() throws IOException {
    byte[] first = compressBytes("{\"order_id\":1}\n".getBytes(StandardCharsets.UTF_8));
    byte[] joined = Bytes.concat(first, first);

    assertThat(readRows(joined, ImportOptions.DEFAULTS))
        .isEqualTo("[[1, null, null, null], [1, null, null, null]]");
    for (int index = first.length; index < first.length + 3; index++) {
      byte[] damaged = joined.clone();
      damaged[index] ^= 1;
      assertThatThrownBy(() -> readRows(damaged, ImportOptions.DEFAULTS))
          .hasMessageContaining("gz");
    }
    for (int length = first.length + 1; length < joined.length; length++) {
      byte[] truncated = Arrays.copyOf(joined, length);
      assertThatThrownBy(() -> readRows(truncated, ImportOptions.DEFAULTS))
          .hasMessageContaining("gz");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"city, state\"", " city"})
  void keepsSpacesInCellsUnlessTheWholeHeaderIsPadded(String lastName) throws IOException {
    assertThat(readRows("order_id,note," + lastName + "\n1,  padded  ,x\n"))
        .isEqualTo("[[1,   padded  , null, null]]");
    assertThat(readRows("order_id, note, " + lastName + "\n1, \"a,b\", x\n"))
        .isEqualTo("[[1, a,b, null, null]]");
  }

  @ParameterizedTest
  @CsvSource({"1.25E7, 12500000", "1.0E7, 10000000", "-1.25E+7, -12500000", "1e+05, 100000"})
  void readsAnExponentThatOmitsOnlyZeros(String cell, long expectedId) throws IOException {
    assertThat(readRows("order_id,amount\n%s,1.25E5\n".formatted(cell)))
        .isEqualTo("[[%d, null, 12500000, null]]".formatted(expectedId));
  }

  @Test
  void readsARoundedNumberOnRequest() throws IOException {
    var options =
        new ImportOptions(
            null, StandardCharsets.UTF_8, "", null, null, List.of(), null, null, "", true);

    assertThat(readRows("order_id\n5.41E+08\n", options))
        .isEqualTo("[[541000000, null, null, null]]");
  }

  /** The first text is pyarrow's default. */
  @ParameterizedTest
  @ValueSource(strings = {"1,\"\"\n2,\n", "\"1\",\"\"\n\"2\",\n", "\"1\",\"\",\n\"2\",,\n"})
  void keepsEmptyTextBelowAQuotedHeaderIfACellIsUnquoted(String rows) throws IOException {
    assertThat(readRows("\"order_id\",\"note\"\n" + rows))
        .isEqualTo("[[1, , null, null], [2, null, null, null]]");
  }

  @Test
  void reportsThatEmptyTextIsNullIfEveryCellIsQuoted() throws IOException {
    assertThat(readRows("\"order_id\",\"note\"\n\"1\",\"\",\n\n\"2\",\"a,\nb\",\n"))
        .isEqualTo("[[1, null, null, null], [2, a,\nb, null, null]]");
    assertThat(warnings).singleElement().asString().contains("every cell is quoted");
  }

  @Test
  void keepsRowsOfEmptyOrBlankText() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("input"), "order_id,note\n\"\",\"\"\n\" \",\" \"\n,\n  \n");
    List<Long> lineNumbers = new ArrayList<>();

    new InputFile("input", file, ImportOptions.DEFAULTS)
        .readRecords(TABLE, (_, lineNumber) -> lineNumbers.add(lineNumber), warnings::add);

    assertThat(lineNumbers).containsExactly(2L, 3L);
  }

  @Test
  void keepsNestedTextOfAJsonArrayAndRejectsUnpairedSurrogates() throws IOException {
    String nested = "{\"k\":\"" + "a😀".repeat(5000) + "\"}";

    assertThat(
            readRows(
                "[{\"order_id\":1,\"note\":"
                    + nested
                    + "},{\"order_id\":2,\"note\":\"\\ud83dx\"},{\"order_id\":3,\"note\":\"\\ude00\\ud83d\"}]"))
        .isEqualTo("[[1, " + nested + ", null, null]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "order_id,amount,note\n2,1,299.00,\n3,12,000,\n",
        "order_id,note,amount\n1,Main Street, 5,\n",
        "order_id,note\n1,a\norder_id,amount,note\n2,1,299.00,\norder_id,note\n3,b\n"
      })
  void refusesRowsThatMayAllBeShiftedByAnUnquotedSeparator(String text) {
    assertThatThrownBy(() -> readRows(text)).hasMessageContaining("may be one value");
  }

  /** The note is a,b and the amount is empty. The file is also one with trailing separators. */
  @Test
  @ExpectedFailure(value = "WA18", message = "Expecting code to raise a throwable")
  void refusesRowsThatAreAllShiftedByAnUnquotedSeparatorInText() {
    assertThatThrownBy(() -> readRows("order_id,note,amount\n1,room,12,\n"))
        .hasMessageContaining("may be one value");
  }

  @Test
  void acceptsTrailingSeparatorsIfARowOrTheHeaderRulesOutAShift() throws IOException {
    assertThat(readRows("order_id,amount,note\n2,1,299,\n3,1,x,\n"))
        .isEqualTo("[[2, 299, 100, null], [3, x, 100, null]]");
    assertThat(readRows("\"order_id\",\"amount\",\"note\"\n\"2\",\"1\",\"299\",\n"))
        .isEqualTo("[[2, 299, 100, null]]");
    assertThat(readRows("order_id,amount,note,\n2,1,299,\n")).isEqualTo("[[2, 299, 100, null]]");
  }

  private static ImportOptions createHeaderlessOptions(ImportOptions.Quoting quoting) {
    return new ImportOptions(
        null,
        StandardCharsets.UTF_8,
        "",
        null,
        null,
        List.of("order_id", "note"),
        null,
        quoting,
        "",
        false);
  }

  private String readRows(String text) throws IOException {
    return readRows(text, ImportOptions.DEFAULTS);
  }

  private String readRows(String text, ImportOptions options) throws IOException {
    return readRows(text.getBytes(StandardCharsets.UTF_8), options);
  }

  private String readRows(byte[] content, ImportOptions options) throws IOException {
    RecordConverter converter = new RecordConverter(SCHEMA, EpochUnit.MS);
    new InputFile("input", Files.write(directory.resolve("input"), content), options)
        .readRecords(
            TABLE,
            (record, _) -> converter.addRecord(record, 0, record.length, 0, 0, 0),
            warnings::add);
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
