package io.loglake.cache;

import io.loglake.cache.block.Block;
import io.loglake.cache.column.ColumnCodec;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.LongVector;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Maps the rows of a segment to the rows of its files, and reads them from there. */
final class SourceRows {
  private static final ColumnCodec CODEC = new ColumnCodec(DataType.BIGINT, false);

  private SourceRows() {}

  /** Stores the distance to the row number, which is constant in a run that a file has in order. */
  static Block encode(int[] sourceRows, RowOrder order) {
    int[] positions = order.positions();
    long[] distances = new long[positions.length];
    for (int row = 0; row < positions.length; row++) {
      distances[row] = sourceRows[positions[row]] - row;
    }
    return ColumnCodec.encodeNumbers(
        new LongVector(distances, null, distances.length), order.runStarts());
  }

  static int[] decodeAll(Block block, Runs runs) {
    FixedColumn column = (FixedColumn) CODEC.openColumn(block, runs::getStart);
    int[] rows = new int[runs.getRowCount()];
    for (int run = 0; run < runs.getRunCount(); run++) {
      int start = runs.getStart(run);
      int end = runs.getStart(run + 1);
      if (column.isConstant(run)) {
        int distance = (int) (column.getRunValue(run) + column.getBase());
        for (int row = start; row < end; row++) {
          rows[row] = row + distance;
        }
      } else {
        for (int row = start, entry = column.getFirstEntry(run); row < end; row++) {
          rows[row] = row + (int) (column.getEntry(entry++) + column.getBase());
        }
      }
    }
    return rows;
  }

  /**
   * Returns the rows that are in any of the results of {@code requests}, as ascending, disjoint
   * ranges.
   */
  static CompletableFuture<List<RowRange>> uniteRows(
      List<CompletableFuture<List<RowRange>>> requests) {
    return CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> {
              List<RowRange> union = new ArrayList<>();
              for (RowRange range :
                  requests.stream()
                      .flatMap(request -> request.join().stream())
                      .sorted(Comparator.comparingInt(RowRange::start))
                      .toList()) {
                if (!union.isEmpty() && range.start() <= union.getLast().end()) {
                  RowRange last = union.removeLast();
                  union.add(new RowRange(last.start(), Math.max(last.end(), range.end())));
                } else {
                  union.add(range);
                }
              }
              return union;
            });
  }

  static int[] decode(Block block, Runs runs, RowRanges ranges) {
    long[] distances =
        ((LongVector) CODEC.openColumn(block, runs::getStart).readValues(ranges)).values();
    int[] rows = ColumnCodec.listRows(ranges, runs::getStart);
    Arrays.setAll(rows, position -> rows[position] + (int) distances[position]);
    return rows;
  }

  /** Returns the file rows of the ascending {@code sourceRows}, which index {@code fileRows}. */
  static List<List<RowRange>> selectFileRows(List<List<RowRange>> fileRows, int[] sourceRows) {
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
  static CompletableFuture<List<FetchedRows>> fetchRows(
      Segment segment, List<Column> columns, List<List<RowRange>> fileRows, ReadPriority priority) {
    List<CompletableFuture<FetchedRows>> requests =
        IntStream.range(0, fileRows.size())
            .filter(index -> !fileRows.get(index).isEmpty())
            .mapToObj(
                index ->
                    segment
                        .table
                        .readers
                        .openReader(segment.files.get(index))
                        .thenCompose(
                            reader -> reader.fetchRows(columns, fileRows.get(index), priority)))
            .toList();
    return CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
        .thenApply(_ -> requests.stream().map(CompletableFuture::join).toList());
  }
}
