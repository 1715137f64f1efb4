package io.loglake.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.importer.ImportOptions.DateOrder;
import io.loglake.importer.ImportOptions.DecimalMark;
import io.loglake.importer.ImportOptions.Format;
import io.loglake.ingest.json.RecordConverter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Separators, backslash escapes, and the numbers and dates of spreadsheets. */
class CellFormatTest {
  private static final TableDefinition TABLE =
      new LocalCatalog()
          .createTable(
              "orders",
              List.of(
                  new ColumnDefinition("id", DataType.BIGINT, true),
                  new ColumnDefinition("note", DataType.VARCHAR, true),
                  new ColumnDefinition("amount", DataType.DOUBLE, true),
                  new ColumnDefinition("day", DataType.DATE, true),
                  new ColumnDefinition("at", DataType.TIMESTAMP, true)),
              Map.of());

  private final List<String> warnings = new ArrayList<>();
  @TempDir private Path directory;
  private Format format;
  private String nullText = "";
  private DecimalMark decimalMark;
  private DateOrder dateOrder;
  private List<String> columnNames = List.of();
  private Character separator;

  @Test
  void separatorOptionSelectsAmongSeveralThatFit() throws IOException {
    columnNames = List.of("id", "note");
    assertThatThrownBy(() -> readColumn("note", "4,a=1;b=2;\n"))
        .hasMessageContaining("--separator");

    separator = ',';

    assertThat(readColumn("note", "4,a=1;b=2;\n")).containsExactly("a=1;b=2;");
  }

  @ParameterizedTest
  @ValueSource(chars = {'~', ' ', '\1'})
  void readsAnyOtherSeparator(char character) throws IOException {
    separator = character;

    assertThat(readColumn("note", "id_amount_note\n1__a,b\n".replace('_', character)))
        .containsExactly("a,b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void decodesTheEscapesOfTheTextFormat(String lineBreak) throws IOException {
    format = Format.TEXT;
    String text =
        String.join(
            lineBreak,
            "id\tnote",
            "1\t\\N",
            "\\N\t",
            "3\t\\\\N",
            "4\t\"a\\tb\\r\\n\\b\\f\\v\"",
            "5\tD:\\\\new\\\\",
            "6\t\\303\\xa9\\101\\xg it\\'s \\$1",
            "7\ta\\\tb\\\nc",
            "\\.",
            "");

    assertThat(readColumn("note", text))
        .containsExactly(
            null, "", "\\N", "\"a\tb\r\n\b\f\13\"", "D:\\new\\", "éAxg it's $1", "a\tb\nc");
  }

  @Test
  void decodesALongSequenceOfByteEscapes() throws IOException {
    format = Format.TEXT;

    assertThat(readColumn("note", "note\n" + "\\303\\xa9".repeat(50_000)))
        .containsExactly("é".repeat(50_000));
  }

  @Test
  void readsAnEmptyLineOfOneTextColumnAsARow() throws IOException {
    format = Format.TEXT;
    columnNames = List.of("note");

    assertThat(readColumn("note", "note\n\n\\N\n")).containsExactly("note", "", null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      value = {
        "1|a|b -> line 2 has 3 cells",
        "1|a\\ -> line 2 ends within an escape",
        "1|\\xff -> not valid UTF-8",
        "\\./1|a -> line 3 follows the end marker",
        "1|a/id|note -> line 3 repeats the header"
      })
  void refusesMalformedText(String rows, String expectedMessage) {
    format = Format.TEXT;
    separator = '|';

    assertThatThrownBy(() -> readColumn("note", "id|note\n" + rows.replace('/', '\n')))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\N", "left\\tright", "D:\\\\logs"})
  void refusesPossibleEscapesUnlessTheFormatIsGiven(String cell) throws IOException {
    String text = "id\tnote\n1\t" + cell;
    assertThatThrownBy(() -> readColumn("note", text))
        .hasMessageContainingAll("line 2", "--format text", "--format csv");

    format = Format.CSV;

    assertThat(readColumn("note", text)).containsExactly(cell);
  }

  @Test
  void keepsBackslashesThatNoExportWritesAsEscapes() throws IOException {
    assertThat(readColumn("note", "id\tnote\n1\tD:\\temp\n2\tD:\\logs\n"))
        .containsExactly("D:\\temp", "D:\\logs");
    assertThat(readColumn("note", "id,note\n1,D:\\temp\n")).containsExactly("D:\\temp");
  }

  @Test
  void nullOptionCoversOnlyTheNullEscape() throws IOException {
    nullText = "\\N";

    assertThat(readColumn("note", "id\tnote\n1\t\\N\n2\ta\n")).containsExactly(null, "a");
    assertThatThrownBy(() -> readColumn("note", "id\tnote\n1\t\\N\n2\ta\\tb\n"))
        .hasMessageContainingAll("line 3", "--format text");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      12,480.75/2,000,150/-1,23,456 |       | [12480.75, 2000150.0, -123456.0]
      7,250/1.250/3.5               |       | [7250.0, 1.25, 3.5]
      12 480.75/1'250.125           |       | [12480.75, 1250.125]
      7,250/1.250                   | POINT | [7250.0, 1.25]
      7,250/1.250/12 480,75         | COMMA | [7.25, 1250.0, 12480.75]
      """)
  void readsThousandsSeparators(String cells, DecimalMark mark, String expectedValues)
      throws IOException {
    decimalMark = mark;

    assertThat(readAmounts(cells)).hasToString(expectedValues);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      7,250/12      |       | line 2: 7,250 in column amount is ambiguous; pass --decimal-point
      7,250/1.250   |       | ambiguous
      7,250/n.a     |       | ambiguous
      7,250/3.5/3,5 |       | ambiguous
      3,5           | POINT | contradicts --decimal-point
      2,000,150     | COMMA | contradicts --decimal-comma
      """)
  void refusesANumberInDoubt(String cells, DecimalMark mark, String expectedMessage) {
    decimalMark = mark;

    assertThatThrownBy(() -> readAmounts(cells)).hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "id;amount/12,00;980/2;1.250 | column id has numbers that need --decimal-comma",
        "id;amount/1;1.250/2.000.000;980 | column id has numbers that need --decimal-comma",
        "id\tamount/12,00\t980/2\t1.250 | column id has numbers that need --decimal-comma",
        "id;amount/12,00;980/13,00;5/1.0;1.250 | else correct the values of that column",
        "id;amount/1;1.250/2;12.500 | else pass --decimal-point",
        "id;amount/1;980/2;1.250 | else pass --decimal-point"
      })
  void refusesAPointThatMaySeparateThousands(String text, String expectedMessage) {
    assertThatThrownBy(() -> readColumn("amount", text.replace('/', '\n')))
        .hasMessageContainingAll("1.250 in column amount", expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "id;amount/12,00;980/2;1.250 | COMMA | [980.0, 1250.0]",
        "id\tamount/12,00\t980/2\t1.250 | COMMA | [980.0, 1250.0]",
        "id;amount/1;980/2;1.250 | POINT | [980.0, 1.25]",
        "id,amount/1,980/2,1.250 | | [980.0, 1.25]",
        "id\tamount/1\t980/2\t1.250 | | [980.0, 1.25]",
        "id,amount/1,980.000/2,1.250 | | [980.0, 1.25]",
        "id,amount/1.0,1.255/\"3,5\",12.125/3.0,2.500 | | [1.255, 2.5]",
        "id;amount/1;0.125/2;1.250 | | [0.125, 1.25]",
        "id;amount/1.0;980/2;1.250 | | [980.0, 1.25]"
      })
  void readsAPointBeforeThreeDigits(String text, DecimalMark mark, String expectedValues)
      throws IOException {
    decimalMark = mark;

    assertThat(readColumn("amount", text.replace('/', '\n'))).hasToString(expectedValues);
  }

  @Test
  void namesTheOptionForARejectedDecimalComma() throws IOException {
    assertThat(readAmounts("3,5/1,2,3/4")).containsExactly(4.0);
    assertThat(warnings).singleElement().asString().contains("line 2: 3,5", "--decimal-comma");
  }

  @ParameterizedTest
  @CsvSource({
    "8/23/2026,,2026-08-23",
    "23.08.2026,,2026-08-23",
    "8-8-2026,,2026-08-08",
    "08/03/2026,MDY,2026-08-03",
    "08/03/2026,DMY,2026-03-08"
  })
  void readsADateThatEndsWithTheYear(String cell, DateOrder order, LocalDate expected)
      throws IOException {
    dateOrder = order;

    assertThat(readColumn("day", "day\n" + cell)).containsExactly(expected.toEpochDay());
    assertThat(readColumn("at", "at\n" + cell + " 7:15 PM"))
        .containsExactly(Instant.parse(expected + "T19:15:00Z").toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource({"08/03/2026,,--date-order mdy", "8/23/2026,DMY,contradicts --date-order dmy"})
  void refusesADateInDoubt(String cell, DateOrder order, String expectedMessage) {
    dateOrder = order;

    assertThatThrownBy(() -> readColumn("day", "day\n" + cell))
        .hasMessageContainingAll("line 2: " + cell, expectedMessage);
  }

  @Test
  void doesNotSkipARowWithSpreadsheetValuesAsATitle() {
    assertThatThrownBy(() -> readColumn("day", "8/3/2026;12,480.75\nday;amount\n8/23/2026;1\n"))
        .hasMessageContaining("line 1 may be a row");
  }

  @Test
  void refusesAThousandsPointInAnExportAfterOneWithDecimalPoints() {
    String text = "id;amount/1.0;2/2.0;3/3.0;4/id;amount/12,00;980/20;1.250".replace('/', '\n');

    assertThatThrownBy(() -> readColumn("amount", text))
        .hasMessageContaining("1.250 in column amount");
  }

  /** The same bytes could be an export with decimal commas before one with decimal points. */
  @Test
  void namesTheCorrectionOfAMistypedCommaInAColumnWithThreeDecimalPlaces() throws IOException {
    String text = "id,amount/1,1.255/2,\"12,5\"/3,0.125/4,3.5/5,7.25".replace('/', '\n');

    assertThatThrownBy(() -> readColumn("amount", text))
        .hasMessageContainingAll("1.255 in column amount", "else correct the values with a comma");
    assertThat(readColumn("amount", text.replace("12,5", "12.5")))
        .containsExactly(1.255, 12.5, 0.125, 3.5, 7.25);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.0;2.5/2.0;3.5/id;amount/12,00;980/20;1.250",
        "1.0;2.5/2.0;3.5/3.0;4/id;amount/12,00;980/20;1.250/3;ca. 5/14,5;7",
        "1.0;2.5/2.0;3.5/amount;id/980;12,00/7,250;20",
        "1.5;2/2.5;3/3.5;4/id;amount/4,5;12/5;1.250",
        "4,5;12/5;1.250/id;amount/1.5;2/2.5;3/3.5;4",
        "1.5;2/2.5;3/3.5;4/id;amount/4,5;12/id;amount/5;1.250",
        "5;1.250/id;amount/1.5;2/2.5;3/3.5;4/id;amount/4,5;12",
        "1.0;2.5/2.0;3.5/3.0;4/12,00;980/20;1.250/13,00;5",
        "1.0;2.5/2.0;3.5/3.0;4/20;7,250/12,00;980/13,00;5/4.0;1"
      })
  void refusesAnAmbiguousNumberInAPartWithDecimalCommas(String rows) {
    assertThatThrownBy(() -> readColumn("amount", "id;amount\n" + rows.replace('/', '\n')))
        .hasMessageContainingAll("250 in column amount is ambiguous", "a file of its own");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1;2.5/2;3.5/3;4.5/id;amount/4;12,5/5;1.250",
        "4;12,5/5;1.250/id;amount/1;2.5/2;3.5/3;4.5",
        "1;2.5/2;3.5/3;4.5/id;amount/4;12,5/id;amount/5;1.250",
        "5;1.250/id;amount/1;2.5/2;3.5/3;4.5/id;amount/4;12,5"
      })
  void refusesAnAmbiguousPointIfAnyExportHasACommaInItsColumn(String rows) {
    assertThatThrownBy(() -> readColumn("amount", "id;amount\n" + rows.replace('/', '\n')))
        .hasMessageContainingAll("1.250 in column amount", "the column has commas too");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.250/2.500/12,5",
        "1.250/3.5/12,5",
        "2.5/3.5/7.25/12,5/1.250",
        "12,5/2.5/1.250/13,5/3.5/4.5",
        "2.5/3.5/4.5/12,5/1.250/2.5",
        "1.250/2.5/3.5/4.5/12,5/13,5",
        "1.250/2.5/3.5/4.5/1.234,5",
        "1.250/2.5/3.5/4.5/2.000.000"
      })
  void refusesAnAmbiguousPointIfTheCommasOfItsColumnMayBeIntended(String cells) {
    assertThatThrownBy(() -> readAmounts(cells))
        .hasMessageContainingAll("1.250 in column amount", "else correct the values with a comma");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1;2.5/id;amount/2;1.250 | [2.5, 1.25]",
        "1;2.5/id;amount/2;7,250 | [2.5, 7250.0]",
        "1.0;1.250/2,0;1.500/3,0;1.750/4.0;2.250/5.0;2 | [1.25, 2.25, 2.0]",
        "1.0;1.250/2.0;3/id;amount/3,0;4 | [1.25, 3.0]",
        "1.0;2/2,0;3/3.0;4/id;amount/4;1.250 | [2.0, 4.0, 1.25]"
      })
  void readsAnAmbiguousNumberAmongDecimalPoints(String rows, String expectedValues)
      throws IOException {
    assertThat(readColumn("amount", "id;amount\n" + rows.replace('/', '\n')))
        .hasToString(expectedValues);
  }

  /** Each export with decimal commas has at least one, so 1.250 in it must never become 1.25. */
  @Test
  void neverMisreadsGeneratedConcatenations() throws IOException {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int iteration = 0; iteration < 1000; iteration++) {
      StringBuilder text = new StringBuilder();
      List<Object> expectedValues = new ArrayList<>();
      boolean hasCommaExport = false;
      for (int exportCount = random.nextInt(1, 4); exportCount > 0; exportCount--) {
        boolean hasComma = random.nextInt(3) == 0;
        hasCommaExport |= hasComma;
        List<String> cells =
            hasComma ? List.of("980", "1.250", "7,250") : List.of("980", "1,250", "7.250");
        text.append("id;amount\n");
        text.append(hasComma ? (random.nextBoolean() ? "1,0;2\n" : "1;2,5\n") : "1.0;2.5\n");
        if (!hasComma) {
          expectedValues.add(2.5);
        }
        for (int rowCount = random.nextInt(5); rowCount > 0; rowCount--) {
          int index = random.nextInt(cells.size());
          text.append(hasComma ? "1;" : "1.0;").append(cells.get(index)).append('\n');
          expectedValues.add(List.of(980.0, 1250.0, 7.25).get(index));
        }
      }
      try {
        assertThat(readColumn("amount", text.toString())).as("%s", text).isEqualTo(expectedValues);
        acceptedCount++;
      } catch (LogLakeException exception) {
        assertThat(hasCommaExport).as("%s%s", text, exception).isTrue();
      }
    }
    assertThat(acceptedCount).isGreaterThan(400);
  }

  private List<Object> readAmounts(String cells) throws IOException {
    return readColumn("amount", "id;amount\n1;" + cells.replace("/", "\n1;"));
  }

  private List<Object> readColumn(String name, String text) throws IOException {
    ImportOptions options =
        new ImportOptions(
            format,
            StandardCharsets.UTF_8,
            nullText,
            decimalMark,
            dateOrder,
            columnNames,
            separator,
            null,
            "",
            false);
    RecordConverter converter = new RecordConverter(TABLE);
    new InputFile("input", Files.writeString(directory.resolve("input"), text), options)
        .readRecords(
            TABLE,
            (record, _) -> converter.addRecord(record, 0, record.length, 0, 0, 0),
            warnings::add);
    List<Column> columns = TABLE.schema().columns();
    int columnIndex = columns.stream().map(Column::name).toList().indexOf(name);
    return Vectors.toRows(
            columns.stream().map(Column::type).toList(), converter.takeBatches().rows())
        .stream()
        .map(row -> row.get(columnIndex))
        .toList();
  }
}
