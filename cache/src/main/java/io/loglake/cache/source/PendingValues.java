package io.loglake.cache.source;

import io.loglake.cache.ReadContext;
import io.loglake.cache.column.VectorParts;
import io.loglake.cache.segment.LoadMemory;
import io.loglake.cache.segment.Segment;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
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
 * A read of a few rows of a segment from the files' pages. Each row may lie in another page, so the
 * pages are measured first. They are read ahead if the node has memory for that, and otherwise
 * fetched and decoded in windows of bounded size. Not thread-safe.
 */
public final class PendingValues implements AutoCloseable {
  private static final long MAX_READ_AHEAD_BYTES = 16 << 20;

  /** The limit of a window's compressed pages. Those of one row may exceed it. */
  private static final long MAX_WINDOW_BYTES = 4 << 20;

  private final Segment segment;
  private final List<List<RowRange>> fileRows;
  private final List<Column> columns;
  private final PageDecoder decoder;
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
    this.decoder = decoder;
    this.context = context;
    sortedRows = IntStream.of(sourceRows).sorted().toArray();
    positions = IntStream.of(sourceRows).map(row -> Arrays.binarySearch(sortedRows, row)).toArray();
    columns.forEach(_ -> partsByColumn.add(new ArrayList<>()));
    columns.forEach(_ -> sizesByColumn.add(new ColumnSize()));
    nodeMemory = segment.getTable().getLoader().getMemory();
    reservation = measurePages(0, sortedRows.length).thenApply(this::tryReserveReadAhead);
    readAhead =
        reservation.thenCompose(
            bytes ->
                bytes.isPresent()
                    ? fetchPages(0, sortedRows.length)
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
        decodeParts(parts, 0);
      } else {
        readWindows(0, sortedRows.length);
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

  /** Reads {@code sortedRows[start..end)}. */
  private void readWindows(int start, int end) {
    context.checkCanceled();
    long pageBytes = context.await(measurePages(start, end));
    if (pageBytes > MAX_WINDOW_BYTES && pageBytes > context.await(measurePages(start, start + 1))) {
      int middle = (start + end) >>> 1;
      readWindows(start, middle);
      readWindows(middle, end);
      return;
    }
    reportSize(pageBytes);
    decodeParts(context.await(fetchPages(start, end)), pageBytes);
  }

  /** {@code pageBytes} is the size of {@code parts} that is accounted to the query. */
  private void decodeParts(List<FetchedRows> parts, long pageBytes) {
    context.recordMiss(parts.stream().mapToLong(FetchedRows::getFetchedBytes).sum());
    for (int index = 0; index < columns.size(); index++) {
      for (FetchedRows part : parts) {
        ColumnVector values = decoder.decodePage(part, columns.get(index), new HashMap<>());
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

  private CompletableFuture<Long> measurePages(int start, int end) {
    return SourceRows.measureRows(
        segment, decoder.getStoredColumns(), selectFileRows(start, end), context.getPriority());
  }

  private CompletableFuture<List<FetchedRows>> fetchPages(int start, int end) {
    return SourceRows.fetchRows(
        segment, decoder.getStoredColumns(), selectFileRows(start, end), context.getPriority());
  }

  private List<List<RowRange>> selectFileRows(int start, int end) {
    return SourceRows.selectFileRows(fileRows, Arrays.copyOfRange(sortedRows, start, end));
  }
}
