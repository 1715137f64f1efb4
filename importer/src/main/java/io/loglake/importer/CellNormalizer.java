package io.loglake.importer;

import io.loglake.core.table.Column;
import java.util.function.Consumer;

/** Rewrites the locale-dependent numbers and dates of one file as a JSON record has them. */
final class CellNormalizer {
  private final CsvNumbers numbers;
  private final CsvDates dates;

  CellNormalizer(
      InputFile file, char separator, ImportOptions options, Consumer<String> warningConsumer) {
    numbers = new CsvNumbers(file, separator, options, warningConsumer);
    dates = new CsvDates(file, options.dateOrder());
  }

  String normalizeCell(Column column, String text, long lineNumber) {
    return switch (column.type().kind()) {
      case DATE -> dates.normalizeDate(column, text, lineNumber);
      case TIMESTAMP ->
          numbers.normalizeNumber(
              column, dates.normalizeDate(column, text, lineNumber), lineNumber);
      default -> numbers.normalizeNumber(column, text, lineNumber);
    };
  }

  /** Must be called at each header but the first. */
  void finishExport() {
    numbers.finishExport();
  }

  /** Must be called after the last row. Fails if the reading of an earlier cell is in doubt. */
  void validateColumns() {
    numbers.validateColumns();
  }

  /** Returns one reading of {@code text}, to tell a row from a title or a header. */
  static String findAnyReading(String text) {
    String date = CsvDates.findAnyReading(text);
    return date.equals(text) ? CsvNumbers.findAnyReading(text) : date;
  }

  static String describeCell(Column column, String text, long lineNumber) {
    return "line %d: %s in column %s".formatted(lineNumber, text, column.name());
  }
}
