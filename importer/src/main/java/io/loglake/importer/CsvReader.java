package io.loglake.importer;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.TypeKind;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a CSV file as JSON records, and reports the lines that are not rows. */
final class CsvReader {
  private static final Pattern QUOTED_CELL = Pattern.compile(" *(\"[^\"]*+\")++ *");

  private static final String QUOTING_HINT =
      "pass --quoting none if quotes are text, else --quoting csv";

  private final InputFile file;
  private final ImportOptions options;
  private final Consumer<String> warningConsumer;
  private final Consumer<List<String>> textConsumer;
  private final CsvRowEncoder encoder;
  private final CsvHeaderFinder headerFinder;

  CsvReader(
      InputFile file,
      TableDefinition table,
      ImportOptions options,
      Consumer<String> warningConsumer,
      Consumer<List<String>> textConsumer) {
    this.textConsumer = textConsumer;
    this.file = file;
    this.options = options;
    this.warningConsumer = warningConsumer;
    encoder = new CsvRowEncoder(table, file.findLayout(table), options.nullText());
    headerFinder =
        new CsvHeaderFinder(file, table.schema(), options.separator(), encoder, warningConsumer);
  }

  void readRecords(ObjLongConsumer<byte[]> consumer) throws IOException {
    List<String> lines;
    try (BufferedReader reader = file.openText()) {
      lines = reader.lines().limit(CsvHeaderFinder.MAX_TITLE_LINES).toList();
      if (lines.stream().allMatch(String::isBlank) && reader.lines().allMatch(String::isBlank)) {
        return;
      }
    }
    boolean hasHeader = options.columnNames().isEmpty();
    CsvHeader header =
        hasHeader ? headerFinder.findFirstHeader(lines) : headerFinder.createHeader(options, lines);
    textConsumer.accept(lines.stream().limit(header.lineNumber()).toList());
    String headerLine = hasHeader ? lines.get((int) header.lineNumber() - 1) : "";
    boolean hasQuoting =
        options.quoting() == null
            ? headerLine.contains("\"") || !isUnquotedTsv(header)
            : options.quoting() == ImportOptions.Quoting.CSV;
    CsvStyle style = CsvStyle.parseHeaderLine(headerLine, header.separator());
    boolean isQuotedEmptyCellNull = isQuotedEmptyCellNull(header, style);
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(header.separator())
            .setQuote(hasQuoting ? Character.valueOf('"') : null)
            .setNullString("")
            .setQuoteMode(isQuotedEmptyCellNull ? QuoteMode.MINIMAL : QuoteMode.ALL_NON_NULL)
            .setIgnoreEmptyLines(header.names().size() > 1)
            .setIgnoreSurroundingSpaces(style.isPadded())
            .get();
    CsvConcatenationChecker concatenationChecker = new CsvConcatenationChecker(file, header, lines);
    boolean mayHaveRowNames =
        style.isQuoted()
            && lines.stream()
                .skip(header.lineNumber())
                .limit(1)
                .allMatch(CsvRowNameDetector::mayStartWithRowName);
    readRows(header, style.isQuoted(), mayHaveRowNames, format, concatenationChecker, consumer);
    concatenationChecker.validateStyles(options, isQuotedEmptyCellNull);
  }

  private boolean isQuotedEmptyCellNull(CsvHeader header, CsvStyle style) throws IOException {
    EmptyCellDetector detector = new EmptyCellDetector(header, style);
    if (!options.nullText().isEmpty() || !detector.isQuotedEmptyCellNull()) {
      return false;
    }
    try (BufferedReader reader = openRows(header)) {
      long lineNumber = header.lineNumber();
      for (String line = reader.readLine();
          line != null && detector.isQuotedEmptyCellNull();
          line = reader.readLine()) {
        detector.addLine(line, ++lineNumber);
      }
    }
    if (detector.isQuotedEmptyCellNull() && detector.getEmptyCellLineNumber() > 0) {
      warningConsumer.accept(
          "reading \"\" as NULL, because every cell is quoted; with --null it is empty text");
    }
    return detector.isQuotedEmptyCellNull();
  }

  private void readRows(
      CsvHeader firstHeader,
      boolean isHeaderQuoted,
      boolean mayHaveRowNames,
      CSVFormat format,
      CsvConcatenationChecker concatenationChecker,
      ObjLongConsumer<byte[]> consumer)
      throws IOException {
    CsvHeader header = firstHeader;
    CellNormalizer normalizer =
        new CellNormalizer(file, header.separator(), options, warningConsumer);
    EscapeDetector escapeDetector = new EscapeDetector(file, options, header, isHeaderQuoted);
    CsvShiftDetector shiftDetector = new CsvShiftDetector(file, options, encoder);
    CsvRowNameDetector rowNameDetector = new CsvRowNameDetector(file, encoder);
    Set<String> ignoredNames = new TreeSet<>();
    long emptyRowCount = 0;
    long unnamedValueRowCount = 0;
    int previousCellCount = 0;
    // A parser tells quoted from unquoted text for one null string, so --null needs a second one.
    try (CSVParser parser = format.parse(openRows(header));
        CSVParser nullTextParser =
            options.nullText().isEmpty()
                ? null
                : format
                    .builder()
                    .setNullString(options.nullText())
                    .get()
                    .parse(openRows(header))) {
      for (CSVRecord row : parser) {
        long lineNumber = firstHeader.lineNumber() + parser.getCurrentLineNumber();
        CSVRecord nullTextRow = nullTextParser == null ? row : nullTextParser.iterator().next();
        List<String> cells = new ArrayList<>(row.size());
        List<@Nullable String> values = new ArrayList<>(row.size());
        for (int index = 0; index < row.size(); index++) {
          cells.add(Strings.nullToEmpty(row.get(index)));
          values.add(nullTextRow.get(index) == null ? null : row.get(index));
        }
        if (Iterables.all(cells, String::isBlank)
            && (isHeaderQuoted || !values.contains(""))
            && !(header.acceptsCellCount(cells) && hasTextValue(header, values))) {
          emptyRowCount++;
        } else if (headerFinder.findNextHeader(header, cells, lineNumber)
            instanceof CsvHeader next) {
          concatenationChecker.addHeader(lineNumber);
          shiftDetector.finishExport();
          rowNameDetector.finishExport();
          normalizer.finishExport();
          header = next;
          previousCellCount = 0;
        } else {
          headerFinder.requireNoPathHeader(header, cells, values, lineNumber);
          validateRow(header, cells, previousCellCount, lineNumber);
          previousCellCount = cells.size();
          concatenationChecker.addRow(cells, lineNumber);
          // A program that quotes its header also quotes a value with a separator.
          if (!isHeaderQuoted) {
            shiftDetector.addRow(header, cells, lineNumber);
          } else if (mayHaveRowNames) {
            rowNameDetector.addRow(header, cells, lineNumber);
          }
          escapeDetector.addRow(header, cells, lineNumber);
          unnamedValueRowCount += header.hasUnnamedValue(cells) ? 1 : 0;
          encoder.collectIgnoredNames(header, values, ignoredNames);
          textConsumer.accept(header.joinOptionalCells(cells));
          consumer.accept(
              encoder.encodeRow(
                  header,
                  values,
                  (column, text) -> normalizer.normalizeCell(column, text, lineNumber)),
              lineNumber);
        }
      }
    }
    shiftDetector.finishExport();
    rowNameDetector.finishExport();
    normalizer.validateColumns();
    escapeDetector.requireLiteralBackslashes();
    if (!ignoredNames.isEmpty()) {
      warningConsumer.accept(
          "ignoring cells that are not JSON, in columns that only a PATH reads: "
              + String.join(", ", ignoredNames));
    }
    if (unnamedValueRowCount > 0) {
      warningConsumer.accept(
          "ignoring columns without a name; rows with values in them: " + unnamedValueRowCount);
    }
    if (emptyRowCount > 0) {
      warningConsumer.accept("skipping rows without any value: " + emptyRowCount);
    }
  }

  /** Whitespace is a value in a text column only. */
  private static boolean hasTextValue(CsvHeader header, List<@Nullable String> values) {
    return IntStream.range(0, Math.min(values.size(), header.columns().size()))
        .anyMatch(
            index ->
                values.get(index) != null
                    && header.columns().get(index) instanceof Column column
                    && column.type().kind() == TypeKind.VARCHAR);
  }

  /** Returns whether each line is one tab-separated row, and some quote is not CSV quoting. */
  private boolean isUnquotedTsv(CsvHeader header) throws IOException {
    if (header.separator() != '\t') {
      return false;
    }
    boolean hasLiteralQuote = false;
    try (BufferedReader reader = openRows(header)) {
      for (Iterator<String> lines = reader.lines().iterator(); lines.hasNext(); ) {
        String line = lines.next();
        if (line.contains("\"")) {
          List<String> cells = header.splitLine(line);
          if (!header.acceptsCellCount(cells)) {
            return false;
          }
          hasLiteralQuote |=
              cells.stream()
                  .anyMatch(cell -> cell.contains("\"") && !QUOTED_CELL.matcher(cell).matches());
        }
      }
    }
    if (hasLiteralQuote && isCsvWithMultilineRow(header)) {
      throw file.createError("quotes may join several lines into one row; " + QUOTING_HINT);
    }
    return hasLiteralQuote;
  }

  /** The first and the last line of a quoted cell each seem to have a literal quote. */
  private boolean isCsvWithMultilineRow(CsvHeader header) throws IOException {
    boolean hasMultilineRow = false;
    try (CSVParser parser =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(header.separator())
            .get()
            .parse(openRows(header))) {
      for (CSVRecord row : parser) {
        List<String> cells = row.toList();
        if (!header.acceptsCellCount(cells)) {
          return false;
        }
        hasMultilineRow |= hasLineBreak(cells);
      }
    } catch (UncheckedIOException exception) {
      if (exception.getCause() instanceof CSVException) {
        return false;
      }
      throw exception;
    }
    return hasMultilineRow;
  }

  /** {@code previousCellCount} is 0 for the first row below {@code header}. */
  private void validateRow(
      CsvHeader header, List<String> cells, int previousCellCount, long lineNumber) {
    if (!header.acceptsCellCount(cells)) {
      throw file.createError(header.describeCellCountMismatch(cells, lineNumber));
    }
    // An unquoted separator before an empty last cell resembles a trailing separator.
    if (previousCellCount > 0 && cells.size() != previousCellCount) {
      throw file.createError(
          "line %d has %d cells, but the preceding row has %d; quote each cell that contains the separator"
              .formatted(lineNumber, cells.size(), previousCellCount));
    }
    if (options.quoting() == null && hasLineBreak(cells)) {
      checkMultilineRow(header, cells, lineNumber);
    }
  }

  private static boolean hasLineBreak(List<String> cells) {
    for (String cell : cells) {
      if (cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Two literal quotes in one column enclose the rows between them, and are still valid CSV. */
  private void checkMultilineRow(CsvHeader header, List<String> cells, long lastLineNumber) {
    List<String> lines = String.join(String.valueOf(header.separator()), cells).lines().toList();
    long rowCount =
        lines.stream()
            .filter(line -> !line.isBlank() && encoder.isValidRow(header, header.splitLine(line)))
            .limit(2)
            .count();
    if (rowCount > 1) {
      String problem =
          "quotes join lines %d to %d into one row, but they are also valid as separate rows; %s"
              .formatted(lastLineNumber - lines.size() + 1, lastLineNumber, QUOTING_HINT);
      // Any line is a valid row of one text column.
      if (header.names().size() > 1) {
        throw file.createError(problem);
      }
      warningConsumer.accept(problem);
    }
  }

  private BufferedReader openRows(CsvHeader header) throws IOException {
    BufferedReader reader = file.openText();
    for (long line = 0; line < header.lineNumber(); line++) {
      reader.readLine();
    }
    return reader;
  }
}
