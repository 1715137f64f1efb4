package io.loglake.format;

import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link ValueHasher hashes} of one column of a file page by page, on the calling thread.
 */
public final class HashedPages {
  /** Pages are fetched in parts of about this size, and at most two such parts are in memory. */
  static final int FETCH_BYTES = 1 << 20;

  private final ValueHasher hasher = new ValueHasher();
  private final PageConsumer consumer;
  private @Nullable DensePage lastPage;

  /** Receives adjacent rows of one page. The arguments are valid during the call. */
  public interface PageConsumer {
    /**
     * {@code hashes} has an element for each value of {@code page}. Returns whether to continue.
     */
    boolean acceptPage(int firstRow, DensePage page, long[] hashes);
  }

  public HashedPages(PageConsumer consumer) {
    this.consumer = consumer;
  }

  /**
   * Returns the pages that were fetched, or null if the consumer has stopped the scan.
   *
   * @param waiter blocks until a read completes
   */
  public @Nullable PageTotals scanRows(
      DataFileReader reader,
      Column column,
      List<RowRange> rows,
      ReadPriority priority,
      Function<CompletableFuture<FetchedRows>, FetchedRows> waiter) {
    long columnBytes = reader.estimatePages(List.of(column), BucketRange.ALL).sizeBytes();
    long fetchRowCount = 1 + reader.getFile().rowCount() * FETCH_BYTES / Math.max(1, columnBytes);
    List<RowRange> parts = new ArrayList<>();
    for (RowRange range : rows) {
      for (long row = range.start(); row < range.end(); row += fetchRowCount) {
        parts.add(new RowRange((int) row, (int) Math.min(range.end(), row + fetchRowCount)));
      }
    }
    Deque<CompletableFuture<FetchedRows>> requests = new ArrayDeque<>();
    Iterator<RowRange> unrequested = parts.iterator();
    long pendingRowCount = 0;
    PageTotals totals = PageTotals.ZERO;
    for (RowRange part : parts) {
      while (pendingRowCount <= fetchRowCount && unrequested.hasNext()) {
        RowRange next = unrequested.next();
        requests.add(reader.fetchRows(List.of(column), List.of(next), priority));
        pendingRowCount += next.getRowCount();
      }
      FetchedRows fetched = waiter.apply(requests.remove());
      pendingRowCount -= part.getRowCount();
      totals = totals.plus(fetched.getPageTotals());
      if (!scanFetchedRows(fetched, part.start())) {
        return null;
      }
    }
    return totals;
  }

  /** Scans the only column of adjacent rows, and returns false if the consumer has stopped. */
  boolean scanFetchedRows(FetchedRows fetched, int firstRow) {
    int row = firstRow;
    for (FetchedRows page :
        fetched.getFetchedBytes() == 0 ? List.of(fetched) : fetched.splitByPage()) {
      lastPage = page.decodeDensePage(0, lastPage);
      if (!consumer.acceptPage(row, lastPage, hasher.hashValues(lastPage.values()))) {
        return false;
      }
      row += page.getRowCount();
    }
    return true;
  }
}
