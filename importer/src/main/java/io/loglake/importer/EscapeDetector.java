package io.loglake.importer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fails if a file that is read as CSV by default may be in the format of {@link TextReader}. */
final class EscapeDetector {
  /** The characters that PostgreSQL and ClickHouse write after a backslash. */
  private static final String ESCAPE_CHARACTERS = "\\bfnrtv0'";

  private final InputFile file;
  private final ImportOptions options;
  private boolean mayHaveEscapes;
  private @Nullable String firstEscape;

  EscapeDetector(InputFile file, ImportOptions options, CsvHeader header, boolean isHeaderQuoted) {
    this.file = file;
    this.options = options;
    mayHaveEscapes =
        !isHeaderQuoted
            && options.quoting() != ImportOptions.Quoting.CSV
            && (header.separator() == '\t'
                || (header.names().size() == 1 && !file.hasExtension("csv")));
  }

  void addRow(CsvHeader header, List<String> cells, long lineNumber) {
    if (options.format() != null) {
      return;
    }
    for (int index = 0; index < Math.min(cells.size(), header.columns().size()); index++) {
      String cell = cells.get(index);
      if (cell.indexOf('\\') < 0 || cell.equals(options.nullText())) {
        continue;
      }
      boolean isImported = header.columns().get(index) != null;
      if (!cell.equals(TextReader.NULL_CELL)) {
        mayHaveEscapes &= hasOnlyEscapes(cell);
        if (isImported && firstEscape == null) {
          firstEscape = "line %d: column %s".formatted(lineNumber, header.names().get(index));
        }
      } else if (isImported) {
        throw file.createError(
            "line %d has the cell \\N; pass --format text if the file has backslash escapes, --null '\\N' if it has only this one, or --format csv if backslashes are text"
                .formatted(lineNumber));
      }
    }
  }

  /** Must be called after the last row. Fails if every backslash may start an escape. */
  void requireLiteralBackslashes() {
    if (mayHaveEscapes && firstEscape != null) {
      throw file.createError(
          firstEscape
              + " may have a backslash escape; if so, pass --format text, else --format csv");
    }
  }

  private static boolean hasOnlyEscapes(String cell) {
    for (int index = cell.indexOf('\\'); index >= 0; index = cell.indexOf('\\', index + 2)) {
      if (index + 1 == cell.length() || ESCAPE_CHARACTERS.indexOf(cell.charAt(index + 1)) < 0) {
        return false;
      }
    }
    return true;
  }
}
