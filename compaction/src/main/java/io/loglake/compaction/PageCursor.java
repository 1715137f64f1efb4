package io.loglake.compaction;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.format.DataFileReader;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decodes some rows of a file one page at a time, while the next pages are being fetched. */
final class PageCursor implements BatchStream {
  private final DataFileReader reader;
  private final List<Column> columns;
  private final Deque<RowRange> unfetchedPages;
  private final long windowRows;
  private final Deque<FetchedRows> fetchedPages = new ArrayDeque<>();
  private @Nullable CompletableFuture<FetchedRows> nextWindow;

  /** One request fetches about {@code windowBytes} of {@code pages}, and at least one page. */
  PageCursor(DataFileReader reader, List<Column> columns, List<RowRange> pages, long windowBytes) {
    this.reader = reader;
    this.columns = columns;
    unfetchedPages = new ArrayDeque<>(pages);
    windowRows = Math.max(1, (long) (windowBytes / getRowBytes(reader.getFile())));
    fetchNextWindow();
  }

  static double getRowBytes(DataFile file) {
    return (double) file.sizeBytes() / file.rowCount();
  }

  @Override
  public @Nullable Batch readBatch() {
    if (fetchedPages.isEmpty() && nextWindow != null) {
      fetchedPages.addAll(Futures.await(nextWindow).splitByPage());
      fetchNextWindow();
    }
    return fetchedPages.isEmpty() ? null : fetchedPages.remove().decodeBatch();
  }

  private void fetchNextWindow() {
    List<RowRange> window = new ArrayList<>();
    for (long rowCount = 0;
        rowCount < windowRows && !unfetchedPages.isEmpty();
        rowCount += window.getLast().getRowCount()) {
      window.add(unfetchedPages.remove());
    }
    nextWindow =
        window.isEmpty() ? null : reader.fetchRows(columns, window, ReadPriority.BACKGROUND);
  }
}
