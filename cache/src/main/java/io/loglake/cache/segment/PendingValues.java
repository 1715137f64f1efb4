package io.loglake.cache.segment;

import io.loglake.cache.column.VectorParts;
import io.loglake.cache.source.PageDecoder;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.format.FetchSize;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import io.loglake.format.VectorSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A read of a few rows of a segment from the files' pages. Each row may lie in another page and
 * file, so the pages and dictionaries are measured first. They are read ahead if the node has
 * memory for that, and otherwise fetched and decoded in windows of bounded size. Not thread-safe.
 */
public final class PendingValues implements AutoCloseable {
  private static final long MAX_READ_AHEAD_BYTES = 16 << 20;

  /** The limit of a window's compressed pages and dictionaries. Those of one row may exceed it. */
  private static final long MAX_WINDOW_BYTES = 4 << 20;

  private final Segment segment;
  private final List<List<RowRange>> fileRows;
  private final List<Column> columns;
  private final Window allValues;
  private final ReadContext context;
  private final int[] sortedRows;

  /** The index in {@link #sortedRows} of each requested row. */
  private final int[] positions;

  private final LoadMemory nodeMemory;
  private final List<List<ColumnVector>> partsByColumn = new ArrayList<>();
  private final List<ColumnSize> sizesByColumn = new ArrayList<>();
  private long decodedBytes;
  private long maxColumnBytes;

  /** The bytes that the read-ahead has reserved, or empty if there is none. */
  private final CompletableFuture<Optional<Long>> reservation;

  /** Null once this read is closed. */
  private @Nullable CompletableFuture<List<FetchedRows>> readAhead;

  /** Ranges of {@link #sortedRows} and {@link #columns}, and the decoder of those columns. */
  private record Window(
      int startRow, int endRow, int startColumn, int endColumn, PageDecoder decoder) {
    Window selectRows(int start, int end) {
      return new Window(start, end, startColumn, endColumn, decoder);
    }
  }

  /**
   * The size of a column's concatenation, which stays dictionary-encoded if all of its parts are.
   */
  private static final class ColumnSize {
    private long flatBytes;
    private long sizeBytes;
    private boolean isEncoded = true;

    /** Returns the growth in bytes. */
    long addPart(ColumnVector part) {
      long partBytes =
          VectorSlice.estimateFlatBytes(List.of(new Batch(List.of(part), part.size())));
      long previousBytes = sizeBytes;
      flatBytes += partBytes;
      if (isEncoded && part instanceof DictionaryVector encoded) {
        sizeBytes +=
            Math.min(
                partBytes,
                (long) Integer.BYTES * part.size() + encoded.dictionary().getSizeBytes());
      } else {
        isEncoded = false;
        sizeBytes = flatBytes;
      }
      return sizeBytes - previousBytes;
    }
  }

  /** {@code sourceRows} are distinct indexes into {@code fileRows}, the rows of the segment. */
  public PendingValues(
      Segment segment,
      List<List<RowRange>> fileRows,
      int[] sourceRows,
      List<Column> columns,
      PageDecoder decoder,
      ReadContext context) {
    this.segment = segment;
    this.fileRows = fileRows;
    this.columns = columns;
    this.context = context;
    sortedRows = IntStream.of(sourceRows).sorted().toArray();
    positions = IntStream.of(sourceRows).map(row -> Arrays.binarySearch(sortedRows, row)).toArray();
    columns.forEach(_ -> partsByColumn.add(new ArrayList<>()));
    columns.forEach(_ -> sizesByColumn.add(new ColumnSize()));
    nodeMemory = segment.getTable().getLoader().getMemory();
    allValues = new Window(0, sortedRows.length, 0, columns.size(), decoder);
    reservation =
        measureFetch(allValues).thenApply(size -> tryReserveReadAhead(size.getTotalBytes()));
    readAhead =
        reservation.thenCompose(
            bytes ->
                bytes.isPresent()
                    ? fetchPages(allValues)
                    : CompletableFuture.completedFuture(List.of()));
  }

  /** Waits for the pages, returns a vector for each column, and closes this read. */
  public List<ColumnVector> readValues() {
    if (readAhead == null) {
      throw new IllegalStateException("The read is closed");
    }
    try {
      List<FetchedRows> parts = context.await(readAhead);
      if (reservation.join().isPresent()) {
        decodeParts(allValues, parts, 0);
      } else {
        readWindows(allValues);
      }
      List<ColumnVector> vectors = new ArrayList<>();
      for (int index = 0; index < columns.size(); index++) {
        vectors.add(
            VectorParts.gather(columns.get(index).type(), partsByColumn.get(index), positions));
        partsByColumn.get(index).clear();
      }
      return vectors;
    } finally {
      context.setFetchedSize(0, 0);
      close();
    }
  }

  @Override
  public void close() {
    if (readAhead != null) {
      // The pages of an unfinished request are on the heap until it ends.
      var _ =
          readAhead
              .handle((_, _) -> true)
              .thenCompose(_ -> reservation)
              .thenAccept(bytes -> bytes.ifPresent(nodeMemory::releaseReadAhead));
      readAhead = null;
    }
    partsByColumn.clear();
  }

  private Optional<Long> tryReserveReadAhead(long bytes) {
    return bytes <= MAX_READ_AHEAD_BYTES && nodeMemory.tryReserveReadAhead(bytes)
        ? Optional.of(bytes)
        : Optional.empty();
  }

  /** Reads {@code window} in parts of bounded size. The parts of each column ascend. */
  private void readWindows(Window window) {
    context.checkCanceled();
    long fetchBytes = context.await(measureFetch(window)).getTotalBytes();
    List<Window> halves =
        fetchBytes > MAX_WINDOW_BYTES ? splitWindow(window, fetchBytes) : List.of();
    if (halves.isEmpty()) {
      reportSize(fetchBytes);
      decodeParts(window, context.await(fetchPages(window)), fetchBytes);
    }
    halves.forEach(this::readWindows);
  }

  /** Returns no windows if {@code window}, of {@code fetchBytes}, cannot be made smaller. */
  private List<Window> splitWindow(Window window, long fetchBytes) {
    FetchSize firstRow =
        context.await(measureFetch(window.selectRows(window.startRow, window.startRow + 1)));
    // Windows of the same columns of a file would each need the same dictionaries.
    if (firstRow.dictionaryBytes() > MAX_WINDOW_BYTES / 2
        && window.endColumn - window.startColumn > 1) {
      int middle = (window.startColumn + window.endColumn) >>> 1;
      return List.of(
          selectColumns(window, window.startColumn, middle),
          selectColumns(window, middle, window.endColumn));
    }
    int middle = (window.startRow + window.endRow) >>> 1;
    return middle > window.startRow && fetchBytes > firstRow.getTotalBytes()
        ? List.of(
            window.selectRows(window.startRow, middle), window.selectRows(middle, window.endRow))
        : List.of();
  }

  private Window selectColumns(Window window, int startColumn, int endColumn) {
    return new Window(
        window.startRow,
        window.endRow,
        startColumn,
        endColumn,
        window.decoder.createDecoder(columns.subList(startColumn, endColumn)));
  }

  /** {@code pageBytes} is the size of {@code parts} that is accounted to the query. */
  private void decodeParts(Window window, List<FetchedRows> parts, long pageBytes) {
    context.recordMiss(parts.stream().mapToLong(FetchedRows::getFetchedBytes).sum());
    for (int index = window.startColumn; index < window.endColumn; index++) {
      for (FetchedRows part : parts) {
        ColumnVector values =
            VectorSlice.trimDictionaries(
                window.decoder.decodePage(part, columns.get(index), new HashMap<>()));
        decodedBytes += sizesByColumn.get(index).addPart(values);
        maxColumnBytes = Math.max(maxColumnBytes, sizesByColumn.get(index).sizeBytes);
        reportSize(pageBytes);
        partsByColumn.get(index).add(values);
      }
    }
  }

  /** One column at a time is also held concatenated and in the requested order. */
  private void reportSize(long pageBytes) {
    context.setFetchedSize(pageBytes, decodedBytes + 2 * maxColumnBytes);
  }

  private CompletableFuture<FetchSize> measureFetch(Window window) {
    return SourceRows.measureRows(
        segment, window.decoder.getStoredColumns(), selectFileRows(window), context.getPriority());
  }

  private CompletableFuture<List<FetchedRows>> fetchPages(Window window) {
    return SourceRows.fetchRows(
        segment, window.decoder.getStoredColumns(), selectFileRows(window), context.getPriority());
  }

  private List<List<RowRange>> selectFileRows(Window window) {
    return SourceRows.selectFileRows(
        fileRows, Arrays.copyOfRange(sortedRows, window.startRow, window.endRow));
  }
}
