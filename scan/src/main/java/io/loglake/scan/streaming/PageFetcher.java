package io.loglake.scan.streaming;

import io.loglake.cache.segment.SourceRows;
import io.loglake.cache.source.FileReaders;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.format.DataFileReader;
import io.loglake.format.FetchSize;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fetches the compressed pages of a split, file by file, with bounded read-ahead. */
final class PageFetcher implements AutoCloseable {
  private static final int READ_AHEAD_COUNT = 4;
  private static final BitSet NO_ROWS = new BitSet();

  /** The stored size of all columns of the rows of one request, which bounds the response. */
  private static final long MAX_REQUEST_BYTES = 4 << 20;

  /** A file with more uncached, compressed dictionaries is not read ahead of the previous one. */
  private static final long MAX_READ_AHEAD_DICTIONARY_BYTES = 2 << 20;

  private final PageScan scan;
  private final PageSplit split;
  private final List<Column> storedColumns;
  private final List<TextCondition> textConditions;
  private final QueryContext context;
  private final MemoryAccount memory;
  private final Iterator<DataFile> files;
  private final Deque<CompletableFuture<List<Request>>> indexReads = new ArrayDeque<>();
  private final Deque<Request> unsentRequests = new ArrayDeque<>();
  private final Deque<CompletableFuture<FetchedRows>> responses = new ArrayDeque<>();
  private final Deque<Page> pages = new ArrayDeque<>();
  private final Deque<Request> sentRequests = new ArrayDeque<>();
  private boolean needsTimeFilter;

  /** The rows of the split's buckets in one page, and the deleted rows of that whole page. */
  record Page(FetchedRows rows, BitSet deletedRows) {}

  private record Request(DataFileReader reader, List<RowRange> rows, long dictionaryBytes) {}

  PageFetcher(PageScan scan, PageSplit split, List<Column> storedColumns) {
    this.storedColumns = storedColumns;
    this.scan = scan;
    this.split = split;
    textConditions =
        scan.conjuncts.stream()
            .flatMap(conjunct -> TextCondition.extract(conjunct, scan.columns).stream())
            .toList();
    context = scan.scope.context();
    memory = new MemoryAccount(context);
    files = split.listFiles(scan.scope.snapshot()).iterator();
  }

  /** Returns null after the last page. */
  @Nullable Page readPage() {
    context.checkCanceled();
    while (pages.isEmpty()) {
      sendRequests();
      if (responses.isEmpty()) {
        return null;
      }
      FetchedRows rows = context.await(responses.remove());
      Request request = sentRequests.remove();
      needsTimeFilter = !split.containsTimes(request.reader.getFile().times());
      memory.updateUsage(
          rows.getFetchedBytes() * (1 + responses.size()) + rows.getDictionaryBytes());
      context.addCount(Counter.REMOTE_BYTES, rows.getFetchedBytes());
      context.addCount(Counter.ROWS_SCANNED, rows.getRowCount());
      addPages(request, rows.withColumns(storedColumns).splitByPage());
    }
    return pages.remove();
  }

  private void addPages(Request request, List<FetchedRows> fetchedPages) {
    if (!(scan.scope.snapshot().getKeyState().findVector(request.reader.getFile())
        instanceof DeletionVector vector)) {
      fetchedPages.forEach(rows -> pages.add(new Page(rows, NO_ROWS)));
      return;
    }
    BitSet deletedRows = context.await(scan.scope.table().getReaders().readDeletedRows(vector));
    int rowCount = 0;
    for (FetchedRows rows : fetchedPages) {
      List<RowRange> rowsInPage = rows.getRowsInPage();
      int pageStart =
          SourceRows.sliceRows(request.rows, rowCount, rowCount + 1).getFirst().start()
              - rowsInPage.getFirst().start();
      pages.add(new Page(rows, deletedRows.get(pageStart, pageStart + rowsInPage.getLast().end())));
      rowCount += rows.getRowCount();
    }
  }

  /** Returns whether the last page may have rows whose time is not in the split. */
  boolean needsTimeFilter() {
    return needsTimeFilter;
  }

  private void sendRequests() {
    while (responses.size() < READ_AHEAD_COUNT) {
      while (indexReads.size() < READ_AHEAD_COUNT && files.hasNext()) {
        DataFile file = files.next();
        indexReads.add(
            recordFailure(
                file,
                scan.scope.table().getReaders().openReader(file).thenCompose(this::planRequests)));
      }
      if (unsentRequests.peek() instanceof Request request) {
        if (request.dictionaryBytes > MAX_READ_AHEAD_DICTIONARY_BYTES
            && !responses.isEmpty()
            && !request.reader.getFile().equals(sentRequests.getLast().reader.getFile())) {
          return;
        }
        unsentRequests.remove();
        responses.add(
            recordFailure(
                request.reader.getFile(),
                request.reader.fetchRows(
                    listColumns(request.reader.getFile()), request.rows, ReadPriority.SCAN)));
        sentRequests.add(request);
      } else if (indexReads.isEmpty()) {
        return;
      } else {
        unsentRequests.addAll(context.await(indexReads.remove()));
      }
    }
  }

  /**
   * Lets the next attempt of the scan read the rows of an unreachable {@code file} from the cache.
   */
  private <T> CompletableFuture<T> recordFailure(DataFile file, CompletableFuture<T> read) {
    return read.whenComplete(
        (_, failure) -> {
          if (failure != null
              && LogLakeException.from(failure).getErrorCode() == ErrorCode.UNAVAILABLE) {
            scan.scope.table().getReaders().recordUnreachableFile(file);
          }
        });
  }

  /** Always has the bucket key, because a file may lack all other columns. */
  private List<Column> listColumns(DataFile file) {
    List<Column> columns = new ArrayList<>(storedColumns);
    if (!scan.predicateColumns.get(PageScan.TIME_INDEX)
        && !scan.outputColumns.get(PageScan.TIME_INDEX)
        && split.containsTimes(file.times())) {
      columns.remove(PageScan.TIME_INDEX);
    }
    return columns;
  }

  private CompletableFuture<List<Request>> planRequests(DataFileReader reader) {
    DataFile file = reader.getFile();
    int maxRowCount =
        Math.clamp(MAX_REQUEST_BYTES * file.rowCount() / file.sizeBytes(), 1, Integer.MAX_VALUE);
    CompletableFuture<List<RowRange>> rows =
        reader.findRowsByPageTimes(
            split.shard().buckets(), split::overlapsTimes, FileReaders.INDEX_PRIORITY);
    for (TextCondition text : textConditions) {
      rows =
          rows.thenCompose(
              ranges ->
                  reader.restrictToSubstrings(
                      ranges, text.column(), text.substrings(), ReadPriority.SCAN));
    }
    Function<List<RowRange>, CompletableFuture<FetchSize>> measurer =
        ranges -> reader.measureFetch(storedColumns, ranges, FileReaders.INDEX_PRIORITY);
    return rows.thenCompose(
        ranges ->
            measurer
                .apply(ranges)
                .thenCompose(
                    size ->
                        partitionRows(ranges, maxRowCount, size, measurer)
                            .thenApply(
                                parts ->
                                    parts.stream()
                                        .map(
                                            part ->
                                                new Request(reader, part, size.dictionaryBytes()))
                                        .toList())));
  }

  /** Parts of {@code maxRowCount} rows are divided again if their rows are far above the mean. */
  private static CompletableFuture<List<List<RowRange>>> partitionRows(
      List<RowRange> ranges,
      int maxRowCount,
      FetchSize totalSize,
      Function<List<RowRange>, CompletableFuture<FetchSize>> measurer) {
    List<List<RowRange>> parts = new ArrayList<>();
    int remainingCount = 0;
    for (RowRange range : ranges) {
      for (int start = range.start(); start < range.end(); ) {
        if (remainingCount == 0) {
          parts.add(new ArrayList<>());
          remainingCount = maxRowCount;
        }
        int rowCount = Math.min(remainingCount, range.end() - start);
        parts.getLast().add(new RowRange(start, start + rowCount));
        start += rowCount;
        remainingCount -= rowCount;
      }
    }
    long maxBytes = 2 * MAX_REQUEST_BYTES;
    return totalSize.pageBytes() <= maxBytes
        ? CompletableFuture.completedFuture(parts)
        : Futures.collectResults(
                parts.stream()
                    .map(part -> SourceRows.splitByPageBytes(part, maxBytes, measurer))
                    .toList())
            .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  @Override
  public void close() {
    memory.close();
  }
}
