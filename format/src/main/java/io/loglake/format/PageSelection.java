package io.loglake.format;

import io.loglake.core.storage.ByteRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The pages that hold some row ranges, and their positions in each column chunk. */
final class PageSelection {
  /** The heap of the object that locates a fetched page of one column chunk. */
  private static final int FETCHED_PAGE_HEAP_BYTES = 48;

  private final List<SelectedPage> pages = new ArrayList<>();

  /** {@code rows} are the selected rows, counted from the start of the page. */
  private record SelectedPage(int number, IndexSegment segment, int rowCount, List<RowRange> rows) {
    int getOffset(int chunkId) {
      return segment.pageOffsets()[chunkId][number % IndexSegment.PAGE_COUNT];
    }

    int getEnd(int chunkId) {
      return segment.pageOffsets()[chunkId][number % IndexSegment.PAGE_COUNT + 1];
    }
  }

  PageSelection(SortedMap<Integer, IndexSegment> segments, List<RowRange> rows) {
    int firstRange = 0;
    for (Map.Entry<Integer, IndexSegment> entry : segments.entrySet()) {
      int number = entry.getKey() * IndexSegment.PAGE_COUNT;
      for (IndexSegment.Page page : entry.getValue().pages()) {
        int start = page.rows().start();
        int end = page.rows().end();
        while (firstRange < rows.size() && rows.get(firstRange).end() <= start) {
          firstRange++;
        }
        List<RowRange> pageRows = new ArrayList<>();
        for (int index = firstRange;
            index < rows.size() && rows.get(index).start() < end;
            index++) {
          RowRange.appendRows(
              pageRows,
              Math.max(start, rows.get(index).start()) - start,
              Math.min(end, rows.get(index).end()) - start);
        }
        if (!pageRows.isEmpty()) {
          pages.add(new SelectedPage(number, entry.getValue(), end - start, pageRows));
        }
        number++;
      }
    }
  }

  boolean startsBefore(int pageNumber) {
    return !pages.isEmpty() && pages.getFirst().number < pageNumber;
  }

  PageTotals measurePages(List<Integer> chunkIds) {
    return new PageTotals(
        (long) pages.size() * chunkIds.size(),
        chunkIds.stream()
            .flatMap(id -> getByteRanges(id).stream())
            .mapToLong(ByteRange::length)
            .sum());
  }

  /** Returns the heap that a fetch takes for each of {@code rows}, which are the selected ones. */
  long[] measureFetchHeap(List<Integer> chunkIds, List<RowRange> rows) {
    TreeMap<Integer, Long> bytesByStartRow = new TreeMap<>();
    for (SelectedPage page : pages) {
      bytesByStartRow.put(
          page.segment.pages().get(page.number % IndexSegment.PAGE_COUNT).rows().start(),
          chunkIds.stream()
              .mapToLong(id -> FETCHED_PAGE_HEAP_BYTES + page.getEnd(id) - page.getOffset(id))
              .sum());
    }
    return rows.stream()
        .mapToLong(
            range ->
                bytesByStartRow
                    .subMap(bytesByStartRow.floorKey(range.start()), range.end())
                    .values()
                    .stream()
                    .mapToLong(Long::longValue)
                    .sum())
        .toArray();
  }

  private boolean isRunStart(int index) {
    return index == 0 || pages.get(index - 1).number + 1 != pages.get(index).number;
  }

  /** Returns one range for each run of consecutive pages. */
  List<ByteRange> getByteRanges(int chunkId) {
    List<ByteRange> ranges = new ArrayList<>();
    for (int index = 0; index < pages.size(); index++) {
      long offset =
          isRunStart(index) ? pages.get(index).getOffset(chunkId) : ranges.removeLast().offset();
      ranges.add(new ByteRange(offset, (int) (pages.get(index).getEnd(chunkId) - offset)));
    }
    return ranges;
  }

  /** Returns the pages within {@code parts}, which hold the ranges of {@link #getByteRanges}. */
  List<FetchedChunk.Page> locatePages(int chunkId, List<byte[]> parts) {
    List<FetchedChunk.Page> located = new ArrayList<>();
    int part = -1;
    int partOffset = 0;
    for (int index = 0; index < pages.size(); index++) {
      SelectedPage page = pages.get(index);
      int offset = page.getOffset(chunkId);
      if (isRunStart(index)) {
        part++;
        partOffset = offset;
      }
      located.add(
          new FetchedChunk.Page(
              parts.get(part),
              offset - partOffset,
              page.getEnd(chunkId) - offset,
              page.segment.pageTags()[chunkId][page.number % IndexSegment.PAGE_COUNT],
              page.rowCount,
              page.rows));
    }
    return located;
  }
}
