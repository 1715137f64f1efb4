package io.loglake.importer;

import com.google.common.base.CharMatcher;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Fails if a row of a concatenated CSV export may read differently in a file of its own. */
final class CsvConcatenationChecker {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final InputFile file;
  private final CsvHeader firstHeader;
  private final long titleLineCount;
  private final Set<Long> headerLineNumbers = new HashSet<>();

  /** The line of the last row with one value, as a title has; 0 if there is none. */
  private long titleLineNumber;

  private long rowCountAfterTitle;

  CsvConcatenationChecker(InputFile file, CsvHeader firstHeader, List<String> firstLines) {
    this.file = file;
    this.firstHeader = firstHeader;
    titleLineCount =
        firstLines.stream().limit(firstHeader.lineNumber()).filter(line -> !line.isBlank()).count()
            - 1;
  }

  void addRow(List<String> cells, long lineNumber) {
    if (firstHeader.lineNumber() == 0 && cells.getFirst().startsWith(BYTE_ORDER_MARK)) {
      throw createError(lineNumber, "starts with the byte order mark of another file");
    }
    rowCountAfterTitle++;
    if (titleLineCount > 0 && cells.stream().filter(cell -> !cell.isBlank()).count() == 1) {
      titleLineNumber = lineNumber;
      rowCountAfterTitle = 0;
    }
  }

  void addHeader(long lineNumber) {
    if (titleLineNumber > 0 && rowCountAfterTitle < titleLineCount) {
      throw createError(titleLineNumber, "may be a row or the title of another export");
    }
    headerLineNumbers.add(lineNumber);
  }

  /** Checks that the rules which the first header selected hold for each later export. */
  void validateStyles(ImportOptions options, boolean isQuotedEmptyCellNull) throws IOException {
    if (headerLineNumbers.isEmpty() || firstHeader.lineNumber() == 0) {
      return;
    }
    try (BufferedReader reader = file.openText()) {
      CsvStyle firstStyle = CsvStyle.parseHeaderLine("", firstHeader.separator());
      CsvStyle style = firstStyle;
      List<EmptyCellDetector> detectors = new ArrayList<>();
      long lineNumber = 0;
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (++lineNumber == firstHeader.lineNumber() || headerLineNumbers.contains(lineNumber)) {
          style =
              CsvStyle.parseHeaderLine(
                  CharMatcher.anyOf(BYTE_ORDER_MARK).trimLeadingFrom(line),
                  firstHeader.separator());
          firstStyle = lineNumber == firstHeader.lineNumber() ? style : firstStyle;
          detectors.add(new EmptyCellDetector(firstHeader, style));
        } else if (style.isPadded() != firstStyle.isPadded()
            && firstHeader.splitLine(line).stream().anyMatch(cell -> !cell.equals(cell.strip()))) {
          throw createError(lineNumber, "has spaces around a cell, and only some headers do");
        } else if (!detectors.isEmpty()) {
          detectors.getLast().addLine(line, lineNumber);
        }
      }
      for (EmptyCellDetector detector : detectors) {
        if (options.nullText().isEmpty()
            && detector.getEmptyCellLineNumber() > 0
            && detector.isQuotedEmptyCellNull() != isQuotedEmptyCellNull) {
          throw createError(
              detector.getEmptyCellLineNumber(),
              "has the cell \"\", and only some exports quote every cell");
        }
      }
    }
  }

  private RuntimeException createError(long lineNumber, String problem) {
    return file.createError(
        "line %d %s; import each export as a file of its own".formatted(lineNumber, problem));
  }
}
