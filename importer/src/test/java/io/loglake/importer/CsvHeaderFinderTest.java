package io.loglake.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.Json;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the texts, a slash separates lines. */
class CsvHeaderFinderTest {
  private static final TableDefinition TABLE =
      new LocalCatalog()
          .createTable(
              "visits",
              List.of(
                  new Catalog.ColumnDefinition("city", DataType.VARCHAR, true),
                  new Catalog.ColumnDefinition("country", DataType.VARCHAR, true),
                  new Catalog.ColumnDefinition("zip", DataType.VARCHAR, true),
                  new Catalog.ColumnDefinition("clicks", DataType.BIGINT, true)),
              Map.of());

  private static final TableDefinition PATH_TABLE =
      new LocalCatalog()
          .createTable(
              "visits",
              List.of(
                  new Catalog.ColumnDefinition("city", DataType.VARCHAR, true, false, "town.name"),
                  new Catalog.ColumnDefinition(
                      "country", DataType.VARCHAR, true, false, "geo.code"),
                  new Catalog.ColumnDefinition("zip", DataType.VARCHAR, true, false, "geo.zip"),
                  new Catalog.ColumnDefinition("lane", DataType.VARCHAR, true, false, "street"),
                  new Catalog.ColumnDefinition("flat", DataType.VARCHAR, true, false, "unit"),
                  new Catalog.ColumnDefinition("seen", DataType.TIMESTAMP, true),
                  new Catalog.ColumnDefinition("clicks", DataType.BIGINT, true),
                  new Catalog.ColumnDefinition("paid", DataType.BOOLEAN, true)),
              Map.of());

  private final List<String> warnings = new ArrayList<>();
  private String fileName = "input";
  private TableDefinition table = TABLE;
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "City,,/,,/city,country,clicks/Lyon,FR,1/Osaka,JP,2",
        "January,/city,country/Lyon,FR/\"city\", \"country\"/\"Osaka\",\"JP\"",
        "\"a/b\";city;country/x;Lyon;FR/x;Osaka;JP",
        "\"Visits by/city and day\",/city,country/Lyon,FR/Osaka,JP",
        "City//city;country/Lyon;FR/Osaka;JP",
        "city,country,clicks,note/Lyon,FR,1,x/country,city,clicks,comment/JP,Osaka,2,x",
        "city,country/Lyon,FR/City,Country/Osaka,JP",
        "city,country,zip,clicks,2024/Lyon,FR,,1,1/country,city,zip,clicks,2025/JP,Osaka,,2,1",
        "city,country,clicks/Lyon,FR,1/clicks,country,city,7d_trend/2,JP,Osaka,x",
        "city,country,clicks/Lyon,FR,1/country,city/JP,Osaka",
        "city,country,note/Lyon,FR,city/Osaka,JP,zip"
      })
  void readsEachRowByItsOwnHeader(String text) throws IOException {
    assertThat(readCities(text)).containsExactly("Lyon FR", "Osaka JP");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "City,,/January,,/city,country,zip/Lyon,FR,1 | line 1 may be a header or a title",
        "city,country,clicks/Lyon,FR,1/country,city,comment/JP,Osaka,x | line 3 may be a row or the header",
        "clicks,city,country,zip/unknown,country,city,x/1,Lyon,FR,1 | line 2 may be a row or the header",
        "city,country/country,city/Lyon,FR | line 2 may be a row or the header",
        "city,country,note/Lyon,FR,x/country,city,comment/JP,Osaka,x | line 3 may be a row or the header",
        "clicks,city/1,Lyon/clicks,comment/2,x | line 3 may be a row or the header",
        "city,country,clicks/Lyon,FR,1/nation,city,hits/JP,Osaka,2 | line 3 may be a row or the header",
        "city,country,clicks/City name,Country code,Clicks/Lyon,FR,1 | line 2 may be a row or the header",
        "city,country,clicks/Paris,FR,#CLICKS/Lyon,FR,1 | line 2 may be a row or the header",
        "city,country,zip/Lyon,FR,1/country,city,comment/JP,Osaka,x | line 3 may be a row or the header"
      })
  void refusesAnAmbiguousHeader(String text, String expectedMessage) {
    assertThatThrownBy(() -> readCities(text)).hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"city\",\"country\",\"zip\"/\"1\",\"Lyon\",\"FR\",/\"2\",\"Osaka\",\"JP\",",
        "\"city\",\"clicks\",\"zip\"/\"5\",\"Lyon\",7,/\"9\",\"Osaka\",x,",
        "\"zip\",\"city\",\"country\"/\"1\",\"69001\",\"Lyon\",",
        "\"city\"\t\"country\"\t\"zip\"/\"a\"\t\"Lyon\"\t\"FR\"\t\"\""
      })
  void refusesRowsThatMayStartWithARowName(String text) {
    assertThatThrownBy(() -> readCities(text)).hasMessageContaining("row name");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"\",\"city\",\"country\",\"zip\"/\"1\",\"Lyon\",\"FR\",/\"2\",\"Osaka\",\"JP\",",
        "\"city\",\"country\",/\"Lyon\",\"FR\",/\"Osaka\",\"JP\",",
        "\"city\",\"clicks\",\"country\"/\"Lyon\",1,\"FR\",/\"Osaka\",2,\"JP\",",
        "clicks,city,country/1,Lyon,FR,/2,Osaka,JP,"
      })
  void readsRowsWithAnEmptyLastCellThatFitOnlyUnshifted(String text) throws IOException {
    assertThat(readCities(text)).containsExactly("Lyon FR", "Osaka JP");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "city,country,\"a/b\"/Lyon,FR,x",
        "Report/\"old/zip\";city;country/x;Lyon;FR",
        "city,\"a/b/c\",country/Lyon,x,FR"
      })
  void namesALineBreakInTheHeader(String text) {
    assertThatThrownBy(() -> readCities(text)).hasMessageContaining("has a line break in a name");
  }

  /** The same text is an ordinary file with a separator after each row. */
  @Test
  @ExpectedFailure(value = "N680", message = "Expecting code to raise a throwable")
  void refusesUnquotedRowNames() {
    assertThatThrownBy(() -> readCities("city,country,zip/1,Lyon,FR,/2,Osaka,JP,"))
        .hasMessageContaining("row name");
  }

  @Test
  void readsColumnNamesAsValuesInAFileWithoutAHeader() throws IOException {
    ImportOptions options = createHeaderlessOptions("city", "country");

    assertThat(readCities("Lyon,FR/country,city/Osaka,JP", options))
        .containsExactly("Lyon FR", "country city", "Osaka JP");
    assertThatThrownBy(() -> readCities("country,city/JP,Osaka", options))
        .hasMessageContaining("line 1 may be a row or the header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "January,/city,country/Lyon,FR/February,/,/city,country/Osaka,JP",
        "city,clicks/Lyon,1/\"city\",\"clicks\"/\"\",\"2\"",
        "city, country/Lyon, FR/city,country/Osaka, JP",
        "\"city\", \"clicks\"/\"Lyon\", 1/\"city\", \"clicks\"/\"\", \"2\"",
        "Report,/Month,January/city,clicks/Report,/Month,February/city,clicks/Osaka,1",
        "city,country/Lyon,FR/city, country/Osaka, JP"
      })
  void refusesAConcatenatedExportThatWouldReadDifferentlyAlone(String text) {
    assertThatThrownBy(() -> readCities(text))
        .hasMessageContainingAll("line 4", "a file of its own");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      value = {
        "Lyon,FR; EU/Osaka,JP; Asia -> separator may be",
        "Lyon,\"FR|EU\" -> separator may be",
        "Lyon,FR/\uFEFF\"Osaka\",JP -> line 2 starts with the byte order mark"
      })
  void refusesAnAmbiguousFileWithoutAHeader(String text, String expectedMessage) {
    assertThatThrownBy(() -> readCities(text, createHeaderlessOptions("city", "country")))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void takesNoDecimalCommaForTheSeparator() throws IOException {
    String text = "Lyon;980,00/Osaka;about 1.234,00";
    ImportOptions options = createDecimalCommaOptions();

    assertThat(readCities(text, options)).containsExactly("Lyon ", "Osaka ");
    assertThat(readCities("3,50;\"Dupont/12, rue Pasteur\"/4,25;Martin", options))
        .containsExactly("3,50 ", "4,25 ");
    assertThatThrownBy(() -> readCities("Lyon|Bron,\"980,50\"", options))
        .hasMessageContaining("separator may be");
    assertThatThrownBy(() -> readCities(text, createHeaderlessOptions("city", "clicks")))
        .hasMessageContaining("separator may be");
  }

  @Test
  void keepsTheSeparatorDespiteAnIrregularLine() throws IOException {
    ImportOptions options = createDecimalCommaOptions();

    assertThat(readCities("4,25;Martin;/3,5;Lee;", options)).containsExactly("4,25 ", "3,5 ");
    assertThat(readCities("4,25;Martin/".repeat(49) + "3,5;\"a/b, c\"", options))
        .containsOnly("4,25 ", "3,5 ");
    assertThatThrownBy(() -> readCities("4,25;Martin/".repeat(20) + "3,5", options))
        .hasMessageContaining("line 21 has 1 cells");
    fileName = "input.tsv";
    assertThat(readCities("3,5\t\"Big\" Lee", options)).containsExactly("3,5 ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "city,country,zip/Lyon,FR,/Paris, Texas,US,",
        "city,country,zip/Paris, Texas,US,/Lyon,FR,",
        "city,country,zip/Lyon,FR,,/Paris, Texas,US,,",
        "city,country,zip,/Lyon,FR,/Paris, Texas,US,"
      })
  void refusesAnExtraEmptyCellInSomeRows(String text) {
    assertThatThrownBy(() -> readCities(text)).hasMessageContainingAll("line 3 has", "cells");
  }

  @Test
  void acceptsASeparatorAfterEveryRowOfAnExport() throws IOException {
    assertThat(readCities("city,country/Lyon,FR,/Nice,FR,/city,country/Osaka,JP"))
        .containsExactly("Lyon FR", "Nice FR", "Osaka JP");
  }

  @Test
  void selectsTheOnlySeparatorThatFitsEveryLine() throws IOException {
    assertThat(
            readCities(
                "Lyon,FR|EU/Osaka,JP/Nice,FR|EU", createHeaderlessOptions("city", "country")))
        .containsExactly("Lyon FR|EU", "Osaka JP", "Nice FR|EU");
    assertThat(readCities("Lyon,FR", createHeaderlessOptions("city", " ")))
        .containsExactly("Lyon ");
  }

  @Test
  void findsTheTabAfterAnUnnamedFirstColumn() throws IOException {
    assertThat(readCities("\tcity/0\tLyon")).containsExactly("Lyon ");
  }

  @Test
  void keepsTheCommasOfATsvFileWithOneColumn() throws IOException {
    fileName = "input.tsv";

    assertThat(readCities("city/Lyon,/,")).containsExactly("Lyon, ", ", ");
    assertThat(readCities("Lyon,/,", createHeaderlessOptions("city")))
        .containsExactly("Lyon, ", ", ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "city\tclicks\tcountry/Lyon\t1\t\"FR/\tat\tEU\"",
        "city\tcountry/Lyon\t\"FR/\tEU\"",
        "city\tclicks/\"Lyon\t1/Osaka\"\tNA",
        "city;clicks/\"Lyon;1.234,00/Osaka\";2.000,00"
      })
  void refusesQuotesThatMayOrMayNotJoinLines(String text) {
    assertThatThrownBy(() -> readCities(text)).hasMessageContaining("--quoting");
  }

  private static ImportOptions createDecimalCommaOptions() {
    return new ImportOptions(
        null,
        StandardCharsets.UTF_8,
        "",
        ImportOptions.DecimalMark.COMMA,
        null,
        List.of("city", "zip"),
        null,
        null,
        "",
        false);
  }

  private static ImportOptions createHeaderlessOptions(String... columnNames) {
    return new ImportOptions(
        null, StandardCharsets.UTF_8, "", null, null, List.of(columnNames), null, null, "", false);
  }

  @Test
  void keepsTheHeaderAfterAnInvalidCellThatEqualsItsColumnName() throws IOException {
    assertThat(readCities("city,country,clicks/,,clicks/Lyon,FR,1/Osaka,JP,2"))
        .hasSize(3)
        .endsWith("Lyon FR", "Osaka JP");
  }

  @Test
  void reportsValuesInAColumnWithoutAName() throws IOException {
    assertThat(readCities(",city,country/0,Lyon,FR")).containsExactly("Lyon FR");
    assertThat(warnings).singleElement().asString().contains("without a name");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "city,country/Lyon,FR/town,geo/{},{}",
        "city,country/Lyon,FR/town,geo",
        "country,zip/FR,1/geo,note/,x",
        "city,country/Lyon,FR/geo,note/,x/{},y",
        "city/Lyon/town/{}",
        "city,country/Lyon,FR/geo,note/null,x/{},y",
        "city,country/Lyon,FR/geo,2fa/{},y",
        "city,country/Lyon,FR/geo,2024/{\"code\":1},y",
        "city,country/Lyon,FR/0,geo/x,{\"code\":1}",
        "country,paid/FR,n/geo,y/{\"code\":1},t",
        "clicks,country/1,FR/2024,geo/2,{\"code\":1}",
        "city,seen/Lyon,/geo,note/{},",
        "city,seen/Lyon,/geo,/{},",
        "city,country/Lyon,FR/geo,note/unknown,x/[],y/{\"code\":1},z",
        "city,country/Lyon,FR/street,unit/Main,1"
      })
  void refusesALaterHeaderWithOnlyTheFirstNamesOfPaths(String text) {
    table = PATH_TABLE;

    assertThatThrownBy(() -> readCities(text))
        .hasMessageContaining("line 3 may be a row or the header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "city,country/Lyon,FR/geo,note/unknown,x",
        "clicks,paid,country/1,n,FR/2024,y,geo/2,n,{\"code\":1}"
      })
  @ExpectedFailure(value = "N555", message = "to raise a throwable")
  void refusesALaterHeaderThatIsAlsoAnOrdinaryRow(String text) {
    table = PATH_TABLE;

    assertThatThrownBy(() -> readCities(text))
        .hasMessageContaining("line 3 may be a row or the header");
  }

  @Test
  void readsTheFirstNameOfAPathAsAValueAbovePlainText() throws IOException {
    table = PATH_TABLE;

    assertThat(readCities("city,country/town,FR/Osaka,geo/{},JP"))
        .containsExactly("town FR", "Osaka geo", "{} JP");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "city,country/7,geo/8,{}/9,FR",
        "paid,country/y,geo/n,{}/y,FR",
        "clicks,paid,country/1,y,geo/2,n,{\"code\":1}/3,y,FR",
        "seen,country/2027-01-09 10:00:01 UTC,geo/,{\"code\":1}/,FR",
        "seen,country/9 Jan 2027 10:00:01,geo/,{}/,FR",
        "city,country,id,note/Lyon,geo,2027-01-09T10:00:01Z,x/Nice,{},2027-01-09T10:00:02Z,y/Pau,FR,,z",
        "city,country/Lyon,geo/Nice,[]/Pau,{\"other\":1}",
        "city,country/Lyon,geo/Nice,FR/city,country/Pau,{\"code\":1}"
      })
  void readsTheFirstNameOfAPathAsAValueAboveUnrelatedJson(String text) throws IOException {
    table = PATH_TABLE;

    assertThat(readCities(text)).hasSize(3).first().asString().endsWith(" geo");
  }

  private List<String> readCities(String text) throws IOException {
    return readCities(text, ImportOptions.DEFAULTS);
  }

  private List<String> readCities(String text, ImportOptions options) throws IOException {
    Path file = Files.writeString(directory.resolve("input"), text.replace('/', '\n'));
    List<String> cities = new ArrayList<>();
    new InputFile(fileName, file, options)
        .readRecords(
            table,
            (record, _) -> {
              JsonNode fields = Json.decode(record, JsonNode.class);
              cities.add(fields.path("city").asText() + " " + fields.path("country").asText());
            },
            warnings::add);
    return cities;
  }
}
