package io.loglake.compaction;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.format.DataFileReader;
import io.loglake.format.FetchedRows;
import io.loglake.format.PageSplitter;
import io.loglake.format.RowRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decodes some rows of a file one page at a time, while the next pages are being fetched. */
final class PageCursor implements BatchStream {
  /** The result of {@link #estimatePageHeap} for full pages that compress to three quarters. */
  static final long FULL_PAGE_HEAP_BYTES = 6 << 20;

  private final DataFileReader reader;
  private final List<Column> columns;
  private final List<RowRange> pages;
  private final long[] pageBytes;
  private final long windowBytes;
  private final Deque<FetchedRows> pageParts = new ArrayDeque<>();
  private final Deque<FetchedRows> fetchedPages = new ArrayDeque<>();
  private int fetchedPageCount;

  /** The rows of the last batch, and the next row as an offset in one of {@link #pages}. */
  private final List<RowRange> batchRows = new ArrayList<>();

  private int nextPageIndex;
  private int nextOffset;
  private @Nullable CompletableFuture<FetchedRows> nextWindow;

  /** One request fetches about {@code windowBytes} of {@code pages}, and at least one page. */
  PageCursor(DataFileReader reader, List<Column> columns, List<RowRange> pages, long windowBytes) {
    this.reader = reader;
    this.columns = columns;
    this.pages = pages;
    this.windowBytes = windowBytes;
    pageBytes = Futures.await(reader.measureFetchHeap(columns, pages, ReadPriority.BACKGROUND));
    fetchNextWindow();
  }

  static double getRowBytes(DataFile file) {
    return (double) file.sizeBytes() / file.rowCount();
  }

  /**
   * Estimates the heap of a cursor beyond its {@code windowBytes}: one decoded page, and a stored
   * page more in each of two windows.
   */
  static long estimatePageHeap(DataFileReader reader, List<Column> columns, List<RowRange> pages) {
    if (pages.isEmpty()) {
      return 0;
    }
    long storedBytes =
        Longs.max(Futures.await(reader.measureFetchHeap(columns, pages, ReadPriority.BACKGROUND)));
    return 2 * storedBytes
        + PageSplitter.estimateDecodedBytes(
            columns.size(),
            pages.stream().mapToInt(RowRange::getRowCount).max().orElseThrow(),
            reader.getFile().widestColumnBytes());
  }

  @Override
  public @Nullable Batch readBatch() {
    if (pageParts.isEmpty() && fetchedPages.isEmpty() && nextWindow != null) {
      fetchedPages.addAll(Futures.await(nextWindow).splitByPage());
      fetchNextWindow();
    }
    if (pageParts.isEmpty() && !fetchedPages.isEmpty()) {
      pageParts.addAll(fetchedPages.remove().splitByDecodedSize());
    }
    if (pageParts.isEmpty()) {
      return null;
    }
    advanceRows(pageParts.element().getRowCount());
    return pageParts.remove().decodeBatch();
  }

  /** Returns the position in the file of the last batch, which must come from one of the ranges. */
  int getFirstPosition() {
    return Objects.requireNonNull(Iterables.getOnlyElement(batchRows)).start();
  }

  /** Returns the bits that {@code fileRows} has for the rows of the last batch. */
  BitSet selectBatchBits(BitSet fileRows) {
    BitSet selected = new BitSet();
    int rowCount = 0;
    for (RowRange rows : batchRows) {
      BitSet bits = fileRows.get(rows.start(), rows.end());
      for (int bit = bits.nextSetBit(0); bit >= 0; bit = bits.nextSetBit(bit + 1)) {
        selected.set(rowCount + bit);
      }
      rowCount += rows.getRowCount();
    }
    return selected;
  }

  private void advanceRows(int rowCount) {
    batchRows.clear();
    for (int remainingCount = rowCount; remainingCount > 0; ) {
      RowRange page = pages.get(nextPageIndex);
      int count = Math.min(remainingCount, page.getRowCount() - nextOffset);
      batchRows.add(new RowRange(page.start() + nextOffset, page.start() + nextOffset + count));
      remainingCount -= count;
      nextOffset += count;
      if (nextOffset == page.getRowCount()) {
        nextPageIndex++;
        nextOffset = 0;
      }
    }
  }

  private void fetchNextWindow() {
    int start = fetchedPageCount;
    long sizeBytes = 0;
    while (fetchedPageCount < pages.size() && sizeBytes <= windowBytes) {
      sizeBytes += pageBytes[fetchedPageCount++];
    }
    List<RowRange> window = pages.subList(start, fetchedPageCount);
    nextWindow =
        window.isEmpty() ? null : reader.fetchRows(columns, window, ReadPriority.BACKGROUND);
  }
}
