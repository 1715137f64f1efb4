package io.loglake.cache.segment;

import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.RowExtents;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.source.PageDecoder;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.format.DataFileWriter;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import io.loglake.format.VectorSlice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a column of a segment from the files' pages, without entering the cache. Segments and files
 * are both in key order, so ascending reads advance through each range of file rows, and fetch and
 * decode each page about once. Not thread-safe.
 */
public final class StreamedColumn implements CachedColumn {
  /**
   * A window grows by this factor while reads go on near its end, and otherwise has the least size.
   */
  private static final int WINDOW_GROWTH = 8;

  private static final int MIN_WINDOW_ROWS = 128;
  private static final int MAX_SKIPPED_ROWS = 2 * DataFileWriter.COMPACTED_PAGE_ROWS;

  /** The largest decoded size of the pages that one request fetches. */
  private static final int WINDOW_BYTES = 4 << 20;

  /**
   * A window whose rows are wider than their file records is shortened to this many times its size.
   */
  private static final int MAX_FETCH_FACTOR = 2;

  /** The windows of many cursors are smaller, as if there were only this many of the full size. */
  private static final int FULL_WINDOW_COUNT = 4;

  /** The most windows that are requested, and not yet accounted, at once. */
  private static final int MAX_PENDING_WINDOW_COUNT = 16;

  /**
   * Above this size of all cursors, a cursor releases its pages after each read. Decoding them
   * again uses up {@link #rowBudget}.
   */
  private static final long MAX_HELD_BYTES = 32 << 20;

  /** A read of more text than this exceeds its estimate, and is accounted while it grows. */
  private static final long MAX_UNACCOUNTED_BYTES = 16 << 20;

  /** A builder has up to twice the size of its values, and their copy is in the requested order. */
  private static final int HEAP_BYTES_PER_READ_BYTE = 3;

  /**
   * The sessions of a hot key overlap, so that reads in the segment's order decode a page many
   * times.
   */
  private static final int MAX_DECODINGS_PER_PAGE = 3;

  private final Segment segment;
  private final SegmentReader reader;
  private final ReadContext context;
  private final PageDecoder decoder;
  private final Column column;
  private final int windowRowCount;
  private final long maxFetchedBytes;
  private final Supplier<CachedColumn> loader;
  private final int sourceRowCount;
  private VectorBuilder sortedValues;

  /** The text that the current {@link #readValues} has copied. */
  private long readBytes;

  /** The rows that may still be decoded before {@link #loader} is tried. */
  private long rowBudget;

  /** The windows, dictionaries and decoded pages of all cursors. */
  private long totalHeldBytes;

  private @Nullable CachedColumn loadedColumn;
  private final List<Cursor> cursors = new ArrayList<>();

  /** {@code loader} loads the whole column, for reads that would cost more than that. */
  public StreamedColumn(
      Segment segment,
      SegmentReader reader,
      ReadContext context,
      PageDecoder decoder,
      Column column,
      Supplier<CachedColumn> loader) {
    this.loader = loader;
    sortedValues = new VectorBuilder(column.type());
    this.segment = segment;
    this.reader = reader;
    this.context = context;
    this.decoder = decoder;
    this.column = column;
    List<List<RowRange>> fileRows = reader.getOrigin().fileRows();
    for (int file = 0, sourceRow = 0; file < fileRows.size(); file++) {
      for (RowRange range : fileRows.get(file)) {
        sourceRow += range.getRowCount();
        cursors.add(new Cursor(file, range.end() - sourceRow, sourceRow));
      }
    }
    int windowBytes =
        FULL_WINDOW_COUNT * WINDOW_BYTES / Math.max(FULL_WINDOW_COUNT, cursors.size());
    windowRowCount = Math.max(1, windowBytes / Math.max(Long.SIZE, reader.getWidestColumnBytes()));
    maxFetchedBytes = (long) MAX_FETCH_FACTOR * windowBytes;
    sourceRowCount = cursors.isEmpty() ? 0 : cursors.getLast().endRow;
    rowBudget = (long) MAX_DECODINGS_PER_PAGE * sourceRowCount;
  }

  /**
   * Clears the bits of the {@code rows} whose values {@code predicate} does not select. It reads in
   * the files' order, so it decodes each page once and copies no value of a page whose rows are all
   * candidates.
   *
   * @param predicate writes the selected positions of a vector to an array, and returns their count
   */
  public void restrictRows(long[] rows, ToIntBiFunction<ColumnVector, int[]> predicate) {
    long[] candidates = new long[sourceRowCount / Long.SIZE + 2];
    RowExtents extents = reader.getSourceRows();
    extents.scatterBits(rows, reader.getRuns().getRowCount(), candidates);
    BitSet sourceRows = BitSet.valueOf(candidates);
    int row = sourceRows.nextSetBit(0);
    for (Cursor cursor : cursors) {
      while (row >= 0 && row < cursor.endRow) {
        row = sourceRows.nextSetBit(cursor.restrictPage(row, sourceRows, predicate));
      }
      cursor.releasePages();
    }
    extents.gatherBits(
        Arrays.copyOf(sourceRows.toLongArray(), candidates.length),
        reader.getRuns().getRowCount(),
        rows);
  }

  @Override
  public ColumnVector readValues(RowRanges ranges) {
    if (rowBudget < 0) {
      tryLoadColumn();
    }
    if (loadedColumn != null) {
      return loadedColumn.readValues(ranges);
    }
    int[] positions = reader.readSourceRows(ranges);
    // Each has a source row in its high half and its position in the result in its low half.
    long[] requests = new long[positions.length];
    Arrays.setAll(requests, position -> (long) positions[position] << Integer.SIZE | position);
    Arrays.sort(requests);
    int[] firstRequests = new int[cursors.size() + 1];
    IntList readCursors = new IntArrayList();
    for (int cursor = 0; cursor < cursors.size(); cursor++) {
      int end = Arrays.binarySearch(requests, (long) cursors.get(cursor).endRow << Integer.SIZE);
      firstRequests[cursor + 1] = end < 0 ? ~end : end;
      if (firstRequests[cursor] < firstRequests[cursor + 1]) {
        readCursors.add(cursor);
      }
    }
    sortedValues.clear();
    readBytes = 0;
    try {
      for (int index = 0, requestedCount = 0; index < readCursors.size(); index++) {
        while (requestedCount < Math.min(readCursors.size(), index + MAX_PENDING_WINDOW_COUNT)) {
          int next = readCursors.getInt(requestedCount++);
          cursors.get(next).requestWindow((int) (requests[firstRequests[next]] >>> Integer.SIZE));
        }
        int cursor = readCursors.getInt(index);
        for (int request = firstRequests[cursor]; request < firstRequests[cursor + 1]; request++) {
          cursors.get(cursor).appendValue((int) (requests[request] >>> Integer.SIZE), sortedValues);
          positions[(int) requests[request]] = request;
        }
        if (totalHeldBytes > MAX_HELD_BYTES) {
          cursors.get(cursor).releasePages();
        }
      }
      return sortedValues.build().gather(positions, positions.length);
    } finally {
      if (readBytes > MAX_UNACCOUNTED_BYTES) {
        sortedValues = new VectorBuilder(column.type());
        context.setFetchedSize(0, 0);
      }
    }
  }

  /** Estimates from the files' metadata, unless the column is loaded. */
  @Override
  public long measureTextBytes(RowRanges ranges) {
    return loadedColumn != null
        ? loadedColumn.measureTextBytes(ranges)
        : Math.max(
            (long) ranges.getRowCount() * reader.getWidestColumnBytes(),
            reader.estimateWideTextBytes(ranges));
  }

  private void tryLoadColumn() {
    rowBudget = Long.MAX_VALUE;
    try {
      loadedColumn = loader.get();
    } catch (LogLakeException failure) {
      if (failure.getErrorCode() != ErrorCode.OUT_OF_MEMORY
          && failure.getErrorCode() != ErrorCode.OVERLOADED) {
        throw failure;
      }
    }
  }

  /**
   * A window of compressed pages and one decoded page, in one range of a file. Rows are source
   * rows.
   */
  private final class Cursor {
    private final int file;
    private final int fileRowOffset;
    private final int endRow;
    private @Nullable CompletableFuture<List<FetchedRows>> pendingWindow;
    private final TreeMap<Integer, FetchedRows> pagesByFirstRow = new TreeMap<>();
    private int windowStart;
    private int windowEnd;
    private long windowBytes;
    private long heldBytes;
    private @Nullable ColumnVector page;
    private int pageStart;
    private final Map<Column, ColumnVector> unusedVectors = new HashMap<>();
    private int[] pagePositions = new int[0];
    private int[] selectedPositions = new int[0];

    Cursor(int file, int fileRowOffset, int endRow) {
      this.file = file;
      this.fileRowOffset = fileRowOffset;
      this.endRow = endRow;
    }

    /** Starts to fetch the pages from {@code row} on, unless the window has that row. */
    void requestWindow(int row) {
      if (row < windowStart || row >= windowEnd) {
        int rowCount =
            row - windowEnd > MAX_SKIPPED_ROWS ? 0 : WINDOW_GROWTH * (windowEnd - windowStart);
        ReadPriority priority = context.getPriority();
        windowStart = row;
        windowEnd =
            Math.min(endRow, row + Math.min(windowRowCount, Math.max(MIN_WINDOW_ROWS, rowCount)));
        pendingWindow =
            SourceRows.splitByPageBytes(
                    List.of(new RowRange(windowStart + fileRowOffset, windowEnd + fileRowOffset)),
                    maxFetchedBytes,
                    rows ->
                        SourceRows.measureRows(
                            segment,
                            decoder.getStoredColumns(),
                            SourceRows.selectFile(file, rows),
                            priority))
                .thenCompose(
                    parts ->
                        SourceRows.fetchRows(
                            segment,
                            decoder.getStoredColumns(),
                            SourceRows.selectFile(file, parts.getFirst()),
                            priority));
      }
    }

    void appendValue(int row, VectorBuilder values) {
      if (page == null || row < pageStart || row >= pageStart + page.size()) {
        page = decodePage(row);
      }
      readBytes += new VectorSlice(page, row - pageStart, row - pageStart + 1).countTextBytes();
      if (readBytes > MAX_UNACCOUNTED_BYTES) {
        context.setFetchedSize(0, HEAP_BYTES_PER_READ_BYTE * readBytes);
      }
      values.appendFrom(page, row - pageStart);
    }

    /**
     * Applies {@code predicate} to the {@code sourceRows} in the page of {@code row}, and returns
     * that page's end.
     */
    int restrictPage(int row, BitSet sourceRows, ToIntBiFunction<ColumnVector, int[]> predicate) {
      ColumnVector values = page = decodePage(row);
      int pageEnd = pageStart + values.size();
      pagePositions = IntArrays.grow(pagePositions, values.size(), 0);
      selectedPositions = IntArrays.grow(selectedPositions, values.size(), 0);
      int count = 0;
      long[] words = sourceRows.get(pageStart, pageEnd).toLongArray();
      for (int word = 0; word < words.length; word++) {
        for (long bits = words[word]; bits != 0; bits &= bits - 1) {
          pagePositions[count++] = Long.SIZE * word + Long.numberOfTrailingZeros(bits);
        }
      }
      int matchCount =
          predicate.applyAsInt(
              count == values.size() ? values : values.gather(pagePositions, count),
              selectedPositions);
      sourceRows.clear(pageStart, pageEnd);
      for (int index = 0; index < matchCount; index++) {
        sourceRows.set(pageStart + pagePositions[selectedPositions[index]]);
      }
      return pageEnd;
    }

    void releasePages() {
      page = null;
      windowEnd = windowStart;
      pagesByFirstRow.clear();
      unusedVectors.clear();
      setHeldBytes(0);
    }

    private ColumnVector decodePage(int row) {
      for (requestWindow(row); pendingWindow != null; requestWindow(row)) {
        FetchedRows window = context.await(pendingWindow).getFirst();
        pendingWindow = null;
        context.recordMiss(window.getFetchedBytes());
        windowBytes = window.getFetchedBytes() + window.getDictionaryBytes();
        pagesByFirstRow.clear();
        windowEnd = windowStart;
        for (FetchedRows part : SourceRows.splitByPage(window)) {
          pagesByFirstRow.put(windowEnd, part);
          windowEnd += part.getRowCount();
        }
      }
      Map.Entry<Integer, FetchedRows> entry = pagesByFirstRow.floorEntry(row);
      pageStart = entry.getKey();
      rowBudget -= entry.getValue().getRowCount();
      segment.getStreamedRowCount(column).addAndGet(entry.getValue().getRowCount());
      ColumnVector values = decoder.decodePage(entry.getValue(), column, unusedVectors);
      setHeldBytes(windowBytes + values.getSizeBytes());
      return values;
    }

    private void setHeldBytes(long bytes) {
      totalHeldBytes += bytes - heldBytes;
      heldBytes = bytes;
      reader.setStreamedBytes(column, totalHeldBytes);
    }
  }
}
