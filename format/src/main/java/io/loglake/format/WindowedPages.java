package io.loglake.format;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the pages of a stored file, and keeps one window of consecutive pages of each column. */
final class WindowedPages implements FilePages {
  private static final int WINDOW_PAGE_COUNT = 32;

  private final DataFileReader reader;
  private final TableSchema schema;
  private final ReadPriority priority;
  private final List<RowRange> pages;
  private final Map<Column, Window> windowByColumn = new HashMap<>();

  private record Window(int firstPage, List<FetchedRows> pages) {}

  WindowedPages(DataFileReader reader, TableSchema schema, ReadPriority priority) {
    this.reader = reader;
    this.schema = schema;
    this.priority = priority;
    pages = Futures.await(reader.findPages(BucketRange.ALL, priority));
  }

  @Override
  public TableSchema schema() {
    return schema;
  }

  @Override
  public List<RowRange> pages() {
    return pages;
  }

  @Override
  public FetchedRows fetchPage(Column column, int page) {
    Window window = windowByColumn.get(column);
    if (window == null
        || page < window.firstPage
        || page >= window.firstPage + window.pages.size()) {
      List<RowRange> rows = pages.subList(page, Math.min(pages.size(), page + WINDOW_PAGE_COUNT));
      FetchedRows fetched = Futures.await(reader.fetchRows(List.of(column), rows, priority));
      if (fetched.getFetchedBytes() == 0) {
        // The file lacks the column.
        return Futures.await(reader.fetchRows(List.of(column), rows.subList(0, 1), priority));
      }
      window = new Window(page, fetched.splitByPage());
      windowByColumn.put(column, window);
    }
    return window.pages.get(page - window.firstPage);
  }
}
