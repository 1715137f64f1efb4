package io.loglake.importer;

import io.loglake.core.type.TypeKind;

/**
 * Decides what {@code ""} means in the lines of a CSV export. It is empty text, as in PostgreSQL,
 * unless the export quotes every cell, numbers included, and so has no other spelling of NULL.
 */
final class EmptyCellDetector {
  private final CsvHeader header;
  private boolean quotesEveryCell;
  private boolean isInQuotes;
  private int cellIndex;
  private int cellQuoteCount;
  private boolean isCellEmpty = true;
  private long emptyCellLineNumber;

  EmptyCellDetector(CsvHeader header, CsvStyle style) {
    this.header = header;
    quotesEveryCell =
        style.isQuoted()
            && header.columns().stream()
                .anyMatch(
                    column ->
                        column != null
                            && column.type().kind() != TypeKind.VARCHAR
                            && column.type().kind() != TypeKind.MAP);
  }

  void addLine(String line, long lineNumber) {
    for (int index = 0; index < line.length(); index++) {
      char character = line.charAt(index);
      if (character == '"') {
        isInQuotes = !isInQuotes;
        cellQuoteCount++;
      } else if (isInQuotes) {
        isCellEmpty = false;
      } else if (character == header.separator()) {
        finishCell(lineNumber);
      }
    }
    if (isInQuotes) {
      isCellEmpty = false;
      return;
    }
    // A blank line and a title without a separator are not rows.
    if (cellIndex > 0 || cellQuoteCount > 0) {
      finishCell(lineNumber);
    }
    cellIndex = 0;
  }

  private void finishCell(long lineNumber) {
    // The cell after a trailing separator has no name.
    if (cellIndex < header.names().size() && !header.names().get(cellIndex).isBlank()) {
      quotesEveryCell &= cellQuoteCount > 0;
      if (emptyCellLineNumber == 0 && cellQuoteCount == 2 && isCellEmpty) {
        emptyCellLineNumber = lineNumber;
      }
    }
    cellIndex++;
    cellQuoteCount = 0;
    isCellEmpty = true;
  }

  /** Once false, it stays false. */
  boolean isQuotedEmptyCellNull() {
    return quotesEveryCell;
  }

  /** Returns the line of the first {@code ""}, or 0 if there is none. */
  long getEmptyCellLineNumber() {
    return emptyCellLineNumber;
  }
}
