package io.loglake.ingest.importer;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.ingest.json.ColumnMatcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Tells the headers of a CSV file from its title and its rows, and fails where it cannot. */
final class CsvHeaderFinder {
  static final int MAX_TITLE_LINES = 50;

  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final Pattern NUMBER_OR_TIME = Pattern.compile("\\s*[+-]?\\d[\\d\\s.,:/TZ+-]*");
  private static final String COLUMNS_HINT =
      "; if the file has no header, name its columns with --columns";

  private final InputFile file;
  private final List<Column> columns;
  private final ColumnMatcher<Column> matcher;
  private final CsvRowEncoder encoder;
  private final Consumer<String> warningConsumer;

  CsvHeaderFinder(
      InputFile file, TableSchema schema, CsvRowEncoder encoder, Consumer<String> warningConsumer) {
    this.file = file;
    this.encoder = encoder;
    this.warningConsumer = warningConsumer;
    columns = schema.columns().stream().filter(column -> !column.isHidden()).toList();
    matcher = new ColumnMatcher<>(columns, column -> column);
  }

  /** The separator is the one that splits the most {@code lines} into one cell per name. */
  CsvHeader createHeader(List<String> names, List<String> lines) {
    char separator =
        Collections.max(
            List.of('\t', ';', '|', ','),
            Comparator.comparingLong(
                candidate ->
                    lines.stream()
                        .filter(line -> parseLine(line, candidate).size() == names.size())
                        .count()));
    return validateHeader(
        CsvHeader.matchNames(0, names.size() == 1 ? ',' : separator, names, matcher));
  }

  /** Returns the first of {@code lines} that is a header. */
  CsvHeader findFirstHeader(List<String> lines) {
    for (int index = 0; index < lines.size(); index++) {
      CsvHeader header = parseHeader(index + 1, lines.get(index));
      List<String> nextLines = lines.subList(index + 1, lines.size());
      if (header.countKnownColumns() > 1
          || (header.countKnownColumns() == 1
              && (header.listUnknownNames().isEmpty() || fitsNextLine(header, nextLines)))) {
        requireNoRow(header);
        skipTitle(header, lines.subList(0, index));
        return validateHeader(header);
      }
    }
    throw file.createError(
        "no header in the first %d lines names a column of the table (%s), separated by comma, semicolon, tab or |%s"
            .formatted(
                MAX_TITLE_LINES,
                columns.stream().map(Column::name).collect(Collectors.joining(", ")),
                COLUMNS_HINT));
  }

  /** Returns null unless {@code cells} are the header of a concatenated file. */
  @Nullable CsvHeader findNextHeader(CsvHeader current, List<String> cells, long lineNumber) {
    for (String cell : cells) {
      if (!cell.isEmpty() && Character.isDigit(cell.charAt(0)) && !current.names().contains(cell)) {
        return null;
      }
    }
    CsvHeader next = CsvHeader.matchNames(lineNumber, current.separator(), cells, matcher);
    if (next.countKnownColumns() == 0) {
      return null;
    }
    Set<String> currentNames = current.normalizeNames();
    boolean hasAllNames = next.normalizeNames().containsAll(currentNames);
    boolean hasOnlyColumns = next.countKnownColumns() > 1 && next.listUnknownNames().isEmpty();
    if ((hasAllNames && currentNames.size() > 1)
        || next.sharesNonTextColumn(current)
        || (hasOnlyColumns && !encoder.isValidRow(current, cells))) {
      warningConsumer.accept("line %d is a header, not a row".formatted(lineNumber));
      return next.names().equals(current.names()) ? next : validateHeader(next);
    }
    if (hasAllNames || hasOnlyColumns) {
      warningConsumer.accept(
          "line %d holds only column names, but is read as a row".formatted(lineNumber));
    }
    return null;
  }

  private static boolean fitsNextLine(CsvHeader header, List<String> nextLines) {
    return nextLines.stream()
        .filter(line -> !line.isBlank())
        .limit(1)
        .map(line -> parseLine(line, header.separator()))
        .allMatch(cells -> cells.isEmpty() || header.acceptsCellCount(cells));
  }

  /** Fails if {@code header} may be a row in which a value equals a column name. */
  private void requireNoRow(CsvHeader header) {
    if (isPartial(header)
        && (header.listUnknownNames().stream().anyMatch(NUMBER_OR_TIME.asMatchPredicate())
            || (header.countKnownColumns() == 1 && !header.hasNonTextColumn()))) {
      throw file.createError(
          "line %d may be a header or a row, because %s is not a column; name the file's columns with --columns"
              .formatted(header.lineNumber(), header.listUnknownNames().getFirst()));
    }
  }

  /** Returns whether {@code header} both lacks a column and has an unknown name. */
  private boolean isPartial(CsvHeader header) {
    return header.countKnownColumns() < columns.size() && !header.listUnknownNames().isEmpty();
  }

  private void skipTitle(CsvHeader header, List<String> lines) {
    for (int index = 0; index < lines.size(); index++) {
      List<String> cells = parseLine(lines.get(index), header.separator());
      long valueCount = cells.stream().filter(cell -> !cell.isBlank()).count();
      if ((valueCount >= Math.min(2, header.names().size()) && encoder.isValidRow(header, cells))
          || (valueCount == header.names().size() && isPartial(header))) {
        throw file.createError(
            "line %d may be a row, but precedes %s%s"
                .formatted(index + 1, header.describeSource(), COLUMNS_HINT));
      }
    }
    if (!lines.stream().allMatch(String::isBlank)) {
      warningConsumer.accept("skipping the lines above " + header.describeSource());
    }
  }

  private CsvHeader parseHeader(int lineNumber, String line) {
    return Collections.max(
        SEPARATORS.stream()
            .map(
                separator ->
                    CsvHeader.matchNames(
                        lineNumber, separator, parseLine(line, separator), matcher))
            .toList(),
        Comparator.comparingLong(CsvHeader::countKnownColumns));
  }

  /** Returns no cells if a quote is malformed or continues on the next line. */
  private static List<String> parseLine(String line, char separator) {
    CSVFormat format =
        CSVFormat.DEFAULT.builder().setDelimiter(separator).setIgnoreSurroundingSpaces(true).get();
    try (CSVParser parser = CSVParser.parse(line, format)) {
      return parser.stream().flatMap(CSVRecord::stream).toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  private CsvHeader validateHeader(CsvHeader header) {
    if (header.countKnownColumns() == 0) {
      throw file.createError(header.describeSource() + " names no column of the table");
    }
    for (Column column : columns) {
      int count = Collections.frequency(header.columns(), column);
      if (count > 1 || (count == 0 && !column.nullable())) {
        throw file.createError(
            header.describeSource()
                + (count > 1
                    ? " names column " + column.name() + " twice"
                    : " lacks the NOT NULL column " + column.name()));
      }
    }
    if (!header.listUnknownNames().isEmpty()) {
      warningConsumer.accept(
          "ignoring columns that the table lacks: " + String.join(", ", header.listUnknownNames()));
    }
    return header;
  }
}
