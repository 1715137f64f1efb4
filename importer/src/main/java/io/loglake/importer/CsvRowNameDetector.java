package io.loglake.importer;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an export whose rows all have an extra empty cell, if they also fit the layout of R's
 * {@code write.table}: a unique row name that the header omits, and an empty last column.
 */
final class CsvRowNameDetector {
  private static final Pattern QUOTED_NUMBER = Pattern.compile("[^\"]\"-?\\d[\\d.]*+\"");

  private final InputFile file;
  private final CsvRowEncoder encoder;
  private boolean hasUnambiguousRow;
  private @Nullable String previousRowName;
  private String problem = "";

  CsvRowNameDetector(InputFile file, CsvRowEncoder encoder) {
    this.file = file;
    this.encoder = encoder;
  }

  /** Below a quoted header, R quotes row names but not numbers. Default row names start at 1. */
  static boolean mayStartWithRowName(String firstRow) {
    return firstRow.startsWith("\"1\"")
        || (firstRow.startsWith("\"") && !QUOTED_NUMBER.matcher(firstRow).find());
  }

  void addRow(CsvHeader header, List<String> cells, long lineNumber) {
    if (hasUnambiguousRow) {
      return;
    }
    if (cells.size() != header.names().size() + 1 || cells.getFirst().equals(previousRowName)) {
      hasUnambiguousRow = true;
    } else if (!encoder.isValidRow(header, cells.subList(1, cells.size()))) {
      hasUnambiguousRow = encoder.isValidRow(header, cells);
    } else if (problem.isEmpty()) {
      problem =
          "every row has one more cell than %s, so %s on line %d may be a row name; if so, add a separator before the column names, else add one after them"
              .formatted(header.describeSource(), cells.getFirst(), lineNumber);
    }
    previousRowName = cells.getFirst();
  }

  /** Must be called after the last row below each header. */
  void finishExport() {
    if (!hasUnambiguousRow && !problem.isEmpty()) {
      throw file.createError(problem);
    }
    hasUnambiguousRow = false;
    previousRowName = null;
    problem = "";
  }
}
