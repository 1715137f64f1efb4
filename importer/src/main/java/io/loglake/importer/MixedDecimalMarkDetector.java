package io.loglake.importer;

import com.google.common.collect.Sets;
import io.loglake.core.table.Column;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a number like 1.250 or 7,250 in a part of a file that has decimal commas, however many
 * decimal points the other parts have. A part is an export below its own header or, because
 * concatenation may omit headers, a block of consecutive rows without a certain decimal point.
 */
final class MixedDecimalMarkDetector {
  /** A single row with a decimal comma may be mistyped. */
  private static final int MIN_COMMA_ROW_COUNT = 2;

  private final InputFile file;
  private Export export = new Export();

  /** A number with a decimal comma in the first export that has a column of such numbers. */
  private @Nullable Cell commaExportCell;

  /** The first ambiguous number in an export without a certain decimal point. */
  private @Nullable Cell unsupportedCell;

  private long rowLineNumber;
  private boolean hasPointInRow;
  private @Nullable Cell rowCommaCell;
  private @Nullable Cell rowAmbiguousCell;

  private long blockCommaRowCount;
  private @Nullable Cell blockCommaCell;
  private @Nullable Cell blockAmbiguousCell;

  private @Nullable String problem;

  private record Cell(Column column, String text, long lineNumber) {
    String describeValue() {
      return CellNormalizer.describeCell(column, text, lineNumber);
    }
  }

  private static final class Export {
    final Set<Column> pointColumns = Sets.newIdentityHashSet();

    /** Each column's count of certain decimal points, less its decimal commas. */
    final Map<Column, Long> pointMargins = new IdentityHashMap<>();

    final Map<Column, Cell> firstCommaCells = new IdentityHashMap<>();
    final Map<Column, Cell> firstAmbiguousCells = new IdentityHashMap<>();

    boolean hasPointMajority(Column column) {
      return pointMargins.getOrDefault(column, 0L) > 0;
    }

    Optional<Cell> findFirstWithoutPointMajority(Map<Column, Cell> cells) {
      return cells.values().stream()
          .filter(cell -> !hasPointMajority(cell.column()))
          .min(
              Comparator.comparingLong(Cell::lineNumber)
                  .thenComparing(cell -> cell.column().name()));
    }
  }

  MixedDecimalMarkDetector(InputFile file) {
    this.file = file;
  }

  void addPointValue(Column column, long lineNumber) {
    selectRow(lineNumber);
    hasPointInRow = true;
    export.pointColumns.add(column);
    export.pointMargins.merge(column, 1L, Long::sum);
  }

  void addCommaValue(Column column, String text, long lineNumber) {
    selectRow(lineNumber);
    rowCommaCell = new Cell(column, text, lineNumber);
    export.firstCommaCells.putIfAbsent(column, rowCommaCell);
    export.pointMargins.merge(column, -1L, Long::sum);
  }

  void addAmbiguousValue(Column column, String text, long lineNumber) {
    selectRow(lineNumber);
    rowAmbiguousCell = new Cell(column, text, lineNumber);
    export.firstAmbiguousCells.putIfAbsent(column, rowAmbiguousCell);
  }

  /** Must be called after the last row below each header. */
  void finishExport() {
    finishRow();
    resetBlock();
    Cell commaCell = export.findFirstWithoutPointMajority(export.firstCommaCells).orElse(null);
    Cell ambiguousCell =
        export.findFirstWithoutPointMajority(export.firstAmbiguousCells).orElse(null);
    recordProblem(ambiguousCell, commaCell);
    if (commaExportCell == null) {
      commaExportCell = commaCell;
    }
    if (unsupportedCell == null && export.pointColumns.isEmpty()) {
      unsupportedCell = ambiguousCell;
    }
    recordProblem(unsupportedCell, commaExportCell);
    export = new Export();
  }

  /** Must be called after the last row of the file. */
  void finishFile() {
    finishExport();
    if (problem != null) {
      throw file.createError(problem);
    }
  }

  private void selectRow(long lineNumber) {
    if (lineNumber != rowLineNumber) {
      finishRow();
      rowLineNumber = lineNumber;
    }
  }

  /** A row with a decimal comma is rejected, so its ambiguous numbers are not stored. */
  private void finishRow() {
    if (hasPointInRow) {
      resetBlock();
    } else if (rowCommaCell != null) {
      blockCommaCell = rowCommaCell;
      blockCommaRowCount++;
    } else if (blockAmbiguousCell == null) {
      blockAmbiguousCell = rowAmbiguousCell;
    }
    if (blockCommaRowCount >= MIN_COMMA_ROW_COUNT) {
      recordProblem(blockAmbiguousCell, blockCommaCell);
    }
    hasPointInRow = false;
    rowCommaCell = null;
    rowAmbiguousCell = null;
  }

  private void resetBlock() {
    blockCommaRowCount = 0;
    blockCommaCell = null;
    blockAmbiguousCell = null;
  }

  private void recordProblem(@Nullable Cell ambiguousCell, @Nullable Cell commaCell) {
    if (problem == null && ambiguousCell != null && commaCell != null) {
      problem =
          "%s is ambiguous, because the file has both decimal points and decimal commas (%s); import each export as a file of its own, or correct the values with a decimal comma"
              .formatted(ambiguousCell.describeValue(), commaCell.describeValue());
    }
  }
}
