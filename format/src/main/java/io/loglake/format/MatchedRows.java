package io.loglake.format;

import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one file that a {@link ValueSearch} has found. Columns that a partition index has are
 * read from there. Thread-safe.
 */
public final class MatchedRows {
  private final DataFileReader reader;
  private final List<RowRange> rows;
  private final PageTotals searchedPages;
  private final @Nullable Copy copy;
  private final Set<Integer> omittedFieldIds;

  /**
   * The matched rows are consecutive in the embedded file of {@code reader}, from {@code firstRow}
   * on.
   */
  record Copy(DataFileReader reader, List<Integer> fieldIds, int firstRow) {}

  MatchedRows(
      DataFileReader reader, List<RowRange> rows, PageTotals searchedPages, @Nullable Copy copy) {
    this(reader, rows, searchedPages, copy, Set.of());
  }

  private MatchedRows(
      DataFileReader reader,
      List<RowRange> rows,
      PageTotals searchedPages,
      @Nullable Copy copy,
      Set<Integer> omittedFieldIds) {
    this.omittedFieldIds = omittedFieldIds;
    this.reader = reader;
    this.rows = rows;
    this.searchedPages = searchedPages;
    this.copy = copy;
  }

  /** Returns candidates that were found without reading the file. */
  public static MatchedRows ofCandidates(DataFileReader reader, List<RowRange> rows) {
    return new MatchedRows(reader, rows, PageTotals.ZERO, null);
  }

  public DataFileReader getReader() {
    return reader;
  }

  /** Returns ascending, disjoint ranges. */
  public List<RowRange> getRows() {
    return rows;
  }

  /** Returns what was read to find the rows. */
  public PageTotals getSearchedPages() {
    return searchedPages;
  }

  /**
   * Returns these rows for a reader that ignores the column {@code fieldId}, which may then be
   * NULL.
   */
  public MatchedRows omitColumn(int fieldId) {
    return new MatchedRows(reader, rows, searchedPages, copy, Set.of(fieldId));
  }

  boolean hasCopy() {
    return copy != null;
  }

  /** As {@link DataFileReader#fetchRows}, for a {@code subset} of {@link #getRows}. */
  public CompletableFuture<FetchedRows> fetchRows(
      List<Column> columns, List<RowRange> subset, ReadPriority priority) {
    List<Column> uncopied = selectColumns(columns, false);
    if (copy == null) {
      return reader
          .fetchRows(uncopied, subset, priority)
          .thenApply(fetched -> fetched.withColumns(columns));
    }
    return copy.reader
        .fetchRows(selectColumns(columns, true), locateCopies(subset, copy.firstRow), priority)
        .thenCombine(
            reader.fetchRows(uncopied, uncopied.isEmpty() ? List.of() : subset, priority),
            (copies, originals) -> copies.joinColumns(originals, columns));
  }

  /** Returns what {@link #fetchRows} reads for all rows. */
  public CompletableFuture<PageTotals> measurePages(List<Column> columns, ReadPriority priority) {
    return sumOverFiles(DataFileReader::measurePages, PageTotals::plus, columns, rows, priority);
  }

  /** As {@link DataFileReader#measureFetch}, for a {@code subset} of {@link #getRows}. */
  public CompletableFuture<FetchSize> measureFetch(
      List<Column> columns, List<RowRange> subset, ReadPriority priority) {
    return sumOverFiles(DataFileReader::measureFetch, FetchSize::plus, columns, subset, priority);
  }

  private interface Measurement<T> {
    CompletableFuture<T> measureRows(
        DataFileReader reader, List<Column> columns, List<RowRange> rows, ReadPriority priority);
  }

  /** Adds up the measurements of the file and of its partition index. */
  private <T> CompletableFuture<T> sumOverFiles(
      Measurement<T> measurement,
      BinaryOperator<T> adder,
      List<Column> columns,
      List<RowRange> subset,
      ReadPriority priority) {
    List<Column> uncopied = selectColumns(columns, false);
    CompletableFuture<T> originals =
        measurement.measureRows(
            reader, uncopied, uncopied.isEmpty() ? List.of() : subset, priority);
    return copy == null
        ? originals
        : originals.thenCombine(
            measurement.measureRows(
                copy.reader,
                selectColumns(columns, true),
                locateCopies(subset, copy.firstRow),
                priority),
            adder);
  }

  private List<Column> selectColumns(List<Column> columns, boolean isCopied) {
    return columns.stream()
        .filter(column -> !omittedFieldIds.contains(column.fieldId()))
        .filter(column -> isCopied == (copy != null && copy.fieldIds.contains(column.fieldId())))
        .toList();
  }

  private List<RowRange> locateCopies(List<RowRange> subset, int firstCopyRow) {
    List<RowRange> copies = new ArrayList<>();
    int index = 0;
    int copyRow = firstCopyRow;
    for (RowRange range : subset) {
      while (rows.get(index).end() < range.end()) {
        copyRow += rows.get(index++).getRowCount();
      }
      int shift = copyRow - rows.get(index).start();
      RowRange.appendRows(copies, range.start() + shift, range.end() + shift);
    }
    return copies;
  }
}
