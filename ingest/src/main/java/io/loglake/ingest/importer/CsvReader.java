package io.loglake.ingest.importer;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import io.loglake.core.table.TableDefinition;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a CSV file as JSON records, and reports the lines that are not rows. */
final class CsvReader {
  private static final Pattern QUOTED_CELL = Pattern.compile(" *(\"[^\"]*+\")++ *");

  private final InputFile file;
  private final ImportOptions options;
  private final Consumer<String> warningConsumer;
  private final CsvRowEncoder encoder;
  private final CsvHeaderFinder headerFinder;

  CsvReader(
      InputFile file,
      TableDefinition table,
      ImportOptions options,
      Consumer<String> warningConsumer) {
    this.file = file;
    this.options = options;
    this.warningConsumer = warningConsumer;
    encoder = new CsvRowEncoder(table, options.nullText());
    headerFinder = new CsvHeaderFinder(file, table.schema(), encoder, warningConsumer);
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
        hasHeader
            ? headerFinder.findFirstHeader(lines)
            : headerFinder.createHeader(options.columnNames(), lines);
    String headerLine = hasHeader ? lines.get((int) header.lineNumber() - 1) : "";
    boolean hasQuoting =
        options.quoting() == null
            ? headerLine.contains("\"") || !isUnquotedTsv(header)
            : options.quoting() == ImportOptions.Quoting.CSV;
    // As in PostgreSQL, "" is empty text, unless the header shows that every cell is quoted.
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(header.separator())
            .setQuote(hasQuoting ? Character.valueOf('"') : null)
            .setNullString("")
            .setQuoteMode(
                headerLine.startsWith("\"") && options.nullText().isEmpty()
                    ? QuoteMode.MINIMAL
                    : QuoteMode.ALL_NON_NULL)
            .setIgnoreEmptyLines(header.names().size() > 1)
            .setIgnoreSurroundingSpaces(headerLine.contains(header.separator() + " "))
            .get();
    readRows(header, format, consumer);
  }

  private void readRows(CsvHeader firstHeader, CSVFormat format, ObjLongConsumer<byte[]> consumer)
      throws IOException {
    CsvHeader header = firstHeader;
    CsvNumbers numbers = new CsvNumbers(file, options.hasDecimalComma());
    long emptyRowCount = 0;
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
        if (Iterables.all(cells, String::isBlank) && !values.contains("")) {
          emptyRowCount++;
        } else if (headerFinder.findNextHeader(header, cells, lineNumber)
            instanceof CsvHeader next) {
          header = next;
        } else {
          validateRow(header, cells, lineNumber);
          consumer.accept(
              encoder.encodeRow(
                  header,
                  values,
                  (column, text) -> numbers.normalizeNumber(column, text, lineNumber)),
              lineNumber);
        }
      }
    }
    numbers.validateColumns();
    if (emptyRowCount > 0) {
      warningConsumer.accept("skipping rows without any value: " + emptyRowCount);
    }
  }

  /** Returns whether each line is one tab-separated row, and some quote is not CSV quoting. */
  private boolean isUnquotedTsv(CsvHeader header) throws IOException {
    if (header.separator() != '\t' && !(header.names().size() == 1 && file.hasExtension("tsv"))) {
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
    return hasLiteralQuote;
  }

  private void validateRow(CsvHeader header, List<String> cells, long lineNumber) {
    if (!header.acceptsCellCount(cells)) {
      throw file.createError(
          "line %d has %d cells, but %s has %d"
              .formatted(lineNumber, cells.size(), header.describeSource(), header.names().size()));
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
          "quotes join lines %d to %d into one row, but they are also valid as separate rows; pass --quoting none if quotes are text, else --quoting csv"
              .formatted(lastLineNumber - lines.size() + 1, lastLineNumber);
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
