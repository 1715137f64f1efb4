package io.loglake.format;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.ColumnVector;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** The finished column chunks of a file, which index builders decode again. */
record WrittenColumns(TableSchema schema, List<Chunks> columnChunks, List<RowRange> pages)
    implements FilePages {
  /**
   * The chunks of one column of the schema.
   *
   * @param textBytes the estimated decoded size of its text
   * @param pageReader returns a page, with only this column
   */
  record Chunks(
      long compressedBytes,
      long textBytes,
      Supplier<Statistics> statistics,
      IntFunction<FetchedRows> pageReader) {}

  @Override
  public FetchedRows fetchPage(Column column, int page) {
    return getChunks(column).pageReader.apply(page);
  }

  long getCompressedBytes(Column column) {
    return getChunks(column).compressedBytes;
  }

  Statistics getStatistics(Column column) {
    return getChunks(column).statistics.get();
  }

  List<Column> listColumnsBySize() {
    return schema.columns().stream()
        .sorted(Comparator.comparingLong(this::getCompressedBytes))
        .toList();
  }

  /** May overwrite the arrays of {@code unused}. */
  ColumnVector decodePage(Column column, int page, @Nullable ColumnVector unused) {
    return fetchPage(column, page).decodeColumn(0, unused);
  }

  Chunks getChunks(Column column) {
    return columnChunks.get(schema.getColumnIndex(column.fieldId()));
  }
}
