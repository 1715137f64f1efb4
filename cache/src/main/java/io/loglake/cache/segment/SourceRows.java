package io.loglake.cache.segment;

import io.loglake.cache.source.FileReaders;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.format.FetchSize;
import io.loglake.format.FetchedRows;
import io.loglake.format.MatchedRows;
import io.loglake.format.RowRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the rows of a segment in its files, and reads them from there. */
public final class SourceRows {
  private SourceRows() {}

  /** Returns the file rows of the ascending {@code sourceRows}, which index {@code fileRows}. */
  public static List<List<RowRange>> selectFileRows(
      List<List<RowRange>> fileRows, int[] sourceRows) {
    List<List<RowRange>> result = new ArrayList<>();
    int next = 0;
    int firstSourceRow = 0;
    for (List<RowRange> ranges : fileRows) {
      List<RowRange> selected = new ArrayList<>();
      for (RowRange range : ranges) {
        int endSourceRow = firstSourceRow + range.getRowCount();
        while (next < sourceRows.length && sourceRows[next] < endSourceRow) {
          int start = next++;
          while (next < sourceRows.length
              && sourceRows[next] < endSourceRow
              && sourceRows[next] == sourceRows[next - 1] + 1) {
            next++;
          }
          int fileRow = range.start() + sourceRows[start] - firstSourceRow;
          selected.add(new RowRange(fileRow, fileRow + next - start));
        }
        firstSourceRow = endSourceRow;
      }
      result.add(selected);
    }
    return result;
  }

  /** Fetches {@code fileRows} from the files of {@code segment}. Files without rows are omitted. */
  public static CompletableFuture<List<FetchedRows>> fetchRows(
      Segment segment, List<Column> columns, List<List<RowRange>> fileRows, ReadPriority priority) {
    return requestFiles(
        segment,
        fileRows,
        priority,
        (file, rows, filePriority) -> file.fetchRows(columns, rows, filePriority));
  }

  /** Returns the bytes that {@link #fetchRows} reads. */
  public static CompletableFuture<FetchSize> measureRows(
      Segment segment, List<Column> columns, List<List<RowRange>> fileRows, ReadPriority priority) {
    return requestFiles(
            segment,
            fileRows,
            priority,
            (file, rows, filePriority) -> file.measureFetch(columns, rows, filePriority))
        .thenApply(sizes -> sizes.stream().reduce(FetchSize.ZERO, FetchSize::plus));
  }

  /** Returns the argument of {@link #fetchRows} for {@code rows} of only one file. */
  static List<List<RowRange>> selectFile(int fileIndex, List<RowRange> rows) {
    List<List<RowRange>> fileRows = new ArrayList<>(Collections.nCopies(fileIndex, List.of()));
    fileRows.add(rows);
    return fileRows;
  }

  /** As {@link FetchedRows#splitByPage}, but the file may lack all requested columns. */
  public static List<FetchedRows> splitByPage(FetchedRows rows) {
    return rows.getFetchedBytes() == 0 ? List.of(rows) : rows.splitByPage();
  }

  /**
   * Divides {@code rows} of one file, in order, into parts whose pages have at most {@code
   * maxBytes}, unless one page has more. The mean size of a file's rows gives no such bound.
   */
  public static CompletableFuture<List<List<RowRange>>> splitByPageBytes(
      List<RowRange> rows,
      long maxBytes,
      Function<List<RowRange>, CompletableFuture<FetchSize>> measurer) {
    return measurer
        .apply(rows)
        .thenCompose(
            size ->
                size.pageBytes() <= maxBytes
                    ? CompletableFuture.completedFuture(true)
                    : measurer
                        .apply(sliceRows(rows, 0, 1))
                        .thenApply(firstRow -> size.pageBytes() <= firstRow.pageBytes()))
        .thenCompose(
            isOnePart -> {
              if (isOnePart) {
                return CompletableFuture.completedFuture(List.of(rows));
              }
              int rowCount = RowRange.countRows(rows);
              return splitByPageBytes(sliceRows(rows, 0, rowCount / 2), maxBytes, measurer)
                  .thenCombine(
                      splitByPageBytes(sliceRows(rows, rowCount / 2, rowCount), maxBytes, measurer),
                      (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
            });
  }

  /** Returns the rows at the positions {@code [from, to)} among all rows of {@code ranges}. */
  public static List<RowRange> sliceRows(List<RowRange> ranges, int from, int to) {
    List<RowRange> part = new ArrayList<>();
    int firstPosition = 0;
    for (RowRange range : ranges) {
      int start = Math.max(0, from - firstPosition);
      int end = Math.min(range.getRowCount(), to - firstPosition);
      if (start < end) {
        part.add(new RowRange(range.start() + start, range.start() + end));
      }
      firstPosition += range.getRowCount();
    }
    return part;
  }

  private interface FileRequest<T> {
    CompletableFuture<T> sendRequest(MatchedRows file, List<RowRange> rows, ReadPriority priority);
  }

  private static <T> CompletableFuture<List<T>> requestFiles(
      Segment segment,
      List<List<RowRange>> fileRows,
      ReadPriority priority,
      FileRequest<T> request) {
    ReadPriority matchPriority = SegmentLoader.isLookup(segment) ? ReadPriority.LOOKUP : priority;
    List<CompletableFuture<T>> requests = new ArrayList<>();
    for (int index = 0; index < fileRows.size(); index++) {
      List<RowRange> rows = fileRows.get(index);
      if (rows.isEmpty()) {
        continue;
      }
      requests.add(
          !segment.getMatchedRows().isEmpty()
              ? request.sendRequest(segment.getMatchedRows().get(index), rows, matchPriority)
              : segment
                  .getTable()
                  .getReaders()
                  .openReader(segment.getFiles().get(index))
                  .thenCompose(
                      reader ->
                          request.sendRequest(
                              MatchedRows.ofCandidates(reader, rows), rows, priority)));
    }
    return Futures.collectResults(requests);
  }

  /** Returns the rows of the buckets of {@code segment} in each page of {@code file}. */
  public static CompletableFuture<List<RowRange>> findPages(Segment segment, DataFile file) {
    return segment
        .getTable()
        .getReaders()
        .openReader(file)
        .thenCompose(
            reader -> reader.findPages(segment.getShard().buckets(), FileReaders.INDEX_PRIORITY));
  }

  /** Returns how many rows of {@code ranges} each page has. Both lists ascend and are disjoint. */
  public static int[] countRowsByPage(List<RowRange> ranges, List<RowRange> pages) {
    int[] rowCounts = new int[pages.size()];
    for (int rangeIndex = 0, pageIndex = 0;
        rangeIndex < ranges.size() && pageIndex < pages.size(); ) {
      RowRange range = ranges.get(rangeIndex);
      RowRange page = pages.get(pageIndex);
      rowCounts[pageIndex] +=
          Math.max(0, Math.min(range.end(), page.end()) - Math.max(range.start(), page.start()));
      if (range.end() < page.end()) {
        rangeIndex++;
      } else {
        pageIndex++;
      }
    }
    return rowCounts;
  }
}
