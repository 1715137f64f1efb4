package io.loglake.format;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files of a {@link RowInsertion} before their commit. It holds a window of a few pages
 * at a time.
 */
public final class InsertedFileStream implements BatchStream {
  /** The limit of a window's compressed pages. A window of one page may exceed it. */
  private static final long MAX_WINDOW_BYTES = 1 << 20;

  private final ObjectStore store;
  private final Iterator<DataFile> files;
  private final List<Column> columns;
  private final LongConsumer memoryResizer;
  private @Nullable DataFileReader reader;
  private List<RowRange> unfetchedPages = List.of();
  private Iterator<FetchedRows> pages = Collections.emptyIterator();

  /** For a caller whose own reservation covers the stream. */
  public InsertedFileStream(ObjectStore store, List<DataFile> files, List<Column> columns) {
    this(store, files, columns, _ -> {});
  }

  /**
   * {@code memoryResizer} receives the total heap that the stream needs, without its batches, and
   * throws to refuse it.
   */
  public InsertedFileStream(
      ObjectStore store, List<DataFile> files, List<Column> columns, LongConsumer memoryResizer) {
    this.store = store;
    this.files = files.iterator();
    this.columns = columns;
    this.memoryResizer = memoryResizer;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (reader == null || (!pages.hasNext() && unfetchedPages.isEmpty())) {
      close();
      if (!files.hasNext()) {
        return null;
      }
      DataFile file = files.next();
      if (columns.isEmpty()) {
        return new Batch(List.of(), Math.toIntExact(file.rowCount()));
      }
      reader = Futures.await(DataFileReader.open(store, file, ReadPriority.SCAN));
      unfetchedPages = Futures.await(reader.findPages(BucketRange.ALL, ReadPriority.SCAN));
    }
    if (!pages.hasNext()) {
      fetchWindow(reader);
    }
    return pages.next().decodeBatch();
  }

  @Override
  public void close() {
    reader = null;
    pages = Collections.emptyIterator();
    memoryResizer.accept(0);
  }

  private void fetchWindow(DataFileReader openReader) {
    pages = Collections.emptyIterator();
    int pageCount = unfetchedPages.size();
    long windowBytes = measurePages(openReader, pageCount);
    while (windowBytes > MAX_WINDOW_BYTES && pageCount > 1) {
      pageCount /= 2;
      windowBytes = measurePages(openReader, pageCount);
    }
    memoryResizer.accept(openReader.getSizeBytes() + windowBytes);
    FetchedRows window =
        Futures.await(
            openReader.fetchRows(columns, unfetchedPages.subList(0, pageCount), ReadPriority.SCAN));
    // The reader has grown by the dictionaries of the window.
    memoryResizer.accept(openReader.getSizeBytes() + windowBytes);
    pages = window.splitByPage().iterator();
    unfetchedPages = List.copyOf(unfetchedPages.subList(pageCount, unfetchedPages.size()));
  }

  private long measurePages(DataFileReader openReader, int pageCount) {
    return Futures.await(
            openReader.measurePages(
                columns, unfetchedPages.subList(0, pageCount), ReadPriority.SCAN))
        .sizeBytes();
  }
}
