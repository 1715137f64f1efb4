package io.loglake.importer;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Refuses an export whose rows all have an extra empty cell, if each of them is also a row with an
 * unquoted separator in a value and an empty last cell.
 */
final class CsvShiftDetector {
  private static final Pattern THOUSANDS =
      Pattern.compile("\\D{0,4}[1-9]\\d{0,2}(,\\d{3})++(\\.\\d++)?\\D{0,4}");
  private static final Pattern FRACTION = Pattern.compile("\\D{0,4}[\\d.]++,\\d++\\D{0,4}");

  private final InputFile file;
  private final boolean hasDecimalComma;
  private final CsvRowEncoder encoder;
  private boolean hasUnambiguousRow;
  private String problem = "";

  CsvShiftDetector(InputFile file, ImportOptions options, CsvRowEncoder encoder) {
    this.file = file;
    this.encoder = encoder;
    hasDecimalComma = options.decimalMark() == ImportOptions.DecimalMark.COMMA;
  }

  void addRow(CsvHeader header, List<String> cells, long lineNumber) {
    if (hasUnambiguousRow) {
      return;
    }
    int extraCount = cells.size() - header.names().size();
    for (int index = 0; extraCount > 0 && index + 1 < header.names().size(); index++) {
      String value = cells.get(index) + header.separator() + cells.get(index + 1);
      List<String> joined = new ArrayList<>(cells);
      joined.remove(index);
      joined.set(index, value);
      if (mayBeOneValue(value, cells.get(index + 1)) && encoder.isValidRow(header, joined)) {
        if (problem.isEmpty()) {
          problem =
              "every row has more cells than %s, so %s on line %d may be one value; quote such values, or, if each row ends with a separator, add one to the column names"
                  .formatted(header.describeSource(), value, lineNumber);
        }
        return;
      }
    }
    hasUnambiguousRow = true;
  }

  /** In text, a space follows a comma or a semicolon. */
  private boolean mayBeOneValue(String value, String secondCell) {
    return (secondCell.startsWith(" ") && !secondCell.isBlank())
        || (hasDecimalComma ? FRACTION : THOUSANDS).matcher(value).matches();
  }

  /** Must be called after the last row below each header. */
  void finishExport() {
    if (!hasUnambiguousRow && !problem.isEmpty()) {
      throw file.createError(problem);
    }
    hasUnambiguousRow = false;
    problem = "";
  }
}
