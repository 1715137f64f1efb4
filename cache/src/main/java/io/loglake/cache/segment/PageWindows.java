package io.loglake.cache.segment;

import com.google.common.collect.Iterables;
import io.loglake.cache.source.PageDecoder;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.format.DensePage;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Rows of one file of a segment whose pages are too large to be fetched at once. Each iteration
 * over a column fetches one window of them at a time. Not thread-safe.
 */
public final class PageWindows {
  private static final long MAX_WINDOW_BYTES = 4 << 20;

  private final Segment segment;
  private final int fileIndex;
  private final ReadPriority priority;
  private final LongConsumer fetchListener;
  private final List<List<RowRange>> windows;

  /** {@code fetchListener} receives the bytes of each fetch. */
  public PageWindows(
      Segment segment,
      int fileIndex,
      List<RowRange> rows,
      List<Column> storedColumns,
      ReadPriority priority,
      LongConsumer fetchListener) {
    this.segment = segment;
    this.fileIndex = fileIndex;
    this.priority = priority;
    this.fetchListener = fetchListener;
    windows =
        Futures.await(
            SourceRows.splitByPageBytes(
                rows,
                MAX_WINDOW_BYTES,
                part ->
                    SourceRows.measureRows(
                        segment, storedColumns, SourceRows.selectFile(fileIndex, part), priority)));
  }

  /** Returns the values of each page. The parts of all columns have the same bounds. */
  public Iterable<DensePage> decodeDensePages(Column column) {
    TableSchema schema = segment.getTable().getSchema();
    // The file may lack the column, and then the others give the bounds of its pages.
    PageDecoder decoder =
        new PageDecoder(
            segment.getTable().getDerivedColumns(),
            List.of(
                column,
                schema.getColumn(schema.bucketFieldId()),
                schema.getColumn(schema.timeFieldId())));
    return Iterables.concat(
        Iterables.transform(
            windows, rows -> decoder.decodeDensePages(fetchPages(decoder, rows), column)));
  }

  private List<FetchedRows> fetchPages(PageDecoder decoder, List<RowRange> rows) {
    FetchedRows window =
        Futures.await(
                SourceRows.fetchRows(
                    segment,
                    decoder.getStoredColumns(),
                    SourceRows.selectFile(fileIndex, rows),
                    priority))
            .getFirst();
    fetchListener.accept(window.getFetchedBytes());
    return SourceRows.splitByPage(window);
  }
}
