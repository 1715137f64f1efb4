package io.loglake.ingest.importer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.loglake.core.Json;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.TypeKind;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/**
 * Converts CSV rows to JSON records. The header is the line, and the separator the character, that
 * name the most columns of the table; lines above it are a title.
 */
final class CsvReader {
  private static final String SEPARATORS = ",;\t|";
  private static final int MAX_TITLE_LINES = 50;
  private static final Pattern SPREADSHEET_EXPONENT =
      Pattern.compile("-?\\d[.,]\\d+E\\+(1[1-9]|[2-9]\\d)");
  private static final Pattern COMMA_DECIMAL =
      Pattern.compile("[+-]?(\\d{1,3}(\\.\\d{3})+|\\d+)(,\\d+)?([eE][+-]?\\d+)?");
  private static final Pattern POINT_THOUSANDS = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.\\d{3}");
  private static final Map<String, String> BOOLEANS =
      Map.of(
          "t", "true", "yes", "true", "y", "true", "1", "true", "f", "false", "no", "false", "n",
          "false", "0", "false");

  private final InputFile file;
  private final List<Column> columns;
  private final ImportOptions options;

  /** {@code columns} has the column of each cell, or null for an unknown name. */
  private record Header(
      int lineNumber, CSVFormat format, List<String> names, List<@Nullable Column> columns) {
    long countKnownColumns() {
      return columns.stream().filter(Objects::nonNull).count();
    }
  }

  CsvReader(InputFile file, TableSchema schema, ImportOptions options) {
    this.file = file;
    this.options = options;
    columns = schema.columns().stream().filter(column -> !column.isHidden()).toList();
  }

  void readRecords(ObjLongConsumer<byte[]> consumer, Consumer<String> warningConsumer)
      throws IOException {
    Header header = findHeader();
    if (header == null) {
      return;
    }
    validateHeader(header, warningConsumer);
    try (BufferedReader reader = file.openText()) {
      for (int line = 0; line < header.lineNumber(); line++) {
        reader.readLine();
      }
      CSVParser parser = header.format().parse(reader);
      for (CSVRecord row : parser) {
        long lineNumber = header.lineNumber() + parser.getCurrentLineNumber();
        List<String> cells = row.stream().map(cell -> Objects.toString(cell, "")).toList();
        if (!cells.stream().allMatch(String::isBlank) && !cells.equals(header.names())) {
          validateCellCount(header, cells, lineNumber);
          consumer.accept(encodeRecord(header, row, lineNumber), lineNumber);
        }
      }
    }
  }

  /** Returns null for a file without any text. */
  private @Nullable Header findHeader() throws IOException {
    List<String> lines;
    try (BufferedReader reader = file.openText()) {
      lines = reader.lines().limit(MAX_TITLE_LINES).toList();
    }
    Header best = null;
    for (int index = 0; index < lines.size(); index++) {
      for (char separator : SEPARATORS.toCharArray()) {
        Header candidate = parseHeader(index + 1, lines.get(index), separator);
        if (candidate.countKnownColumns() > (best == null ? 0 : best.countKnownColumns())) {
          best = candidate;
        }
      }
    }
    if (best == null && !lines.stream().allMatch(String::isBlank)) {
      throw file.createError(
          "no header in the first %d lines names a column of the table (%s), separated by comma, semicolon, tab or |"
              .formatted(
                  MAX_TITLE_LINES,
                  columns.stream().map(Column::name).collect(Collectors.joining(", "))));
    }
    return best;
  }

  private Header parseHeader(int lineNumber, String line, char separator) {
    // As in PostgreSQL, "" is empty text, unless the header shows that every cell is quoted.
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(separator)
            .setNullString("")
            .setQuoteMode(line.startsWith("\"") ? QuoteMode.MINIMAL : QuoteMode.ALL_NON_NULL)
            .setIgnoreSurroundingSpaces(line.contains(separator + " "))
            .get();
    List<String> names;
    try (CSVParser parser = CSVParser.parse(line, format)) {
      names =
          parser.stream()
              .flatMap(CSVRecord::stream)
              .map(name -> Objects.toString(name, ""))
              .toList();
    } catch (IOException | UncheckedIOException _) {
      names = List.of();
    }
    List<@Nullable Column> matches = new ArrayList<>();
    for (String name : names) {
      matches.add(
          Stream.concat(
                  columns.stream().filter(column -> column.name().equals(name)),
                  columns.stream()
                      .filter(column -> normalizeName(column.name()).equals(normalizeName(name))))
              .findFirst()
              .orElse(null));
    }
    return new Header(lineNumber, format, names, matches);
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[\\h_#\uFEFF-]", "");
  }

  private void validateHeader(Header header, Consumer<String> warningConsumer) {
    for (Column column : columns) {
      int count = Collections.frequency(header.columns(), column);
      if (count > 1 || (count == 0 && !column.nullable())) {
        throw file.createError(
            "the header on line %d %s"
                .formatted(
                    header.lineNumber(),
                    count > 1
                        ? "names column " + column.name() + " twice"
                        : "lacks the NOT NULL column " + column.name()));
      }
    }
    List<String> unknownNames =
        IntStream.range(0, header.names().size())
            .filter(index -> header.columns().get(index) == null)
            .mapToObj(header.names()::get)
            .filter(name -> !name.isBlank())
            .toList();
    if (!unknownNames.isEmpty()) {
      warningConsumer.accept(
          "%s: ignoring columns that the table lacks: %s"
              .formatted(file.getName(), String.join(", ", unknownNames)));
    }
  }

  /** Only empty cells may be extra, and only unnamed ones may be missing. */
  private void validateCellCount(Header header, List<String> cells, long lineNumber) {
    List<String> longer = cells.size() > header.names().size() ? cells : header.names();
    if (!longer.subList(Math.min(cells.size(), header.names().size()), longer.size()).stream()
        .allMatch(String::isBlank)) {
      throw file.createError(
          "line %d has %d cells, but the header on line %d has %d"
              .formatted(lineNumber, cells.size(), header.lineNumber(), header.names().size()));
    }
  }

  private byte[] encodeRecord(Header header, CSVRecord row, long lineNumber) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
      generator.writeStartObject();
      for (int index = 0; index < Math.min(row.size(), header.columns().size()); index++) {
        Column column = header.columns().get(index);
        String cell = row.get(index);
        if (column == null
            || cell == null
            || (!cell.isEmpty() && cell.equals(options.nullText()))) {
          continue;
        }
        generator.writeFieldName(column.name());
        if (column.type().kind() == TypeKind.MAP && isJsonObject(cell)) {
          generator.writeRawValue(cell);
        } else {
          generator.writeString(normalizeCell(header, column, cell, lineNumber));
        }
      }
      generator.writeEndObject();
    }
    return output.toByteArray();
  }

  private String normalizeCell(Header header, Column column, String cell, long lineNumber) {
    String text = cell.strip();
    return switch (column.type().kind()) {
      case VARCHAR -> cell;
      case BOOLEAN -> BOOLEANS.getOrDefault(text.toLowerCase(Locale.ROOT), text);
      case INTEGER, BIGINT, DECIMAL, DOUBLE, TIMESTAMP -> {
        boolean isExact = column.type().kind() != TypeKind.DOUBLE;
        if (isExact && text.contains("E") && SPREADSHEET_EXPONENT.matcher(text).matches()) {
          throw file.createError(
              "line %d: %s in column %s was rounded by a spreadsheet; export the column with all digits"
                  .formatted(lineNumber, text, column.name()));
        }
        if (options.hasDecimalComma()) {
          yield COMMA_DECIMAL.matcher(text).matches()
              ? text.replace(".", "").replace(',', '.')
              : text;
        }
        boolean isInteger =
            column.type().kind() == TypeKind.INTEGER || column.type().kind() == TypeKind.BIGINT;
        if (isInteger
            && header.format().getDelimiterString().equals(";")
            && POINT_THOUSANDS.matcher(text).matches()) {
          throw file.createError(
              "line %d: the point of %s in column %s may separate thousands; if so, pass --decimal-comma"
                  .formatted(lineNumber, text, column.name()));
        }
        yield text;
      }
      default -> text;
    };
  }

  private static boolean isJsonObject(String text) {
    try {
      return Json.MAPPER
          .reader()
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readTree(text)
          .isObject();
    } catch (JsonProcessingException _) {
      return false;
    }
  }
}
