package io.loglake.scan.streaming;

import io.loglake.cache.source.PageDecoder;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.format.FetchedRows;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a split that satisfy the conjuncts of a scan, one page at a time. A column is decoded
 * only in the pages in which a row has passed the conjuncts before its first use.
 */
final class PageStream implements BatchStream {
  private final PageScan scan;
  private final PageSplit split;
  private final PageFetcher fetcher;
  private final DecodedPage page;
  private final List<PageFilter> filters;

  PageStream(PageScan scan, PageSplit split) {
    this.scan = scan;
    this.split = split;
    PageDecoder decoder = new PageDecoder(scan.scope.table().getDerivedColumns(), scan.columns);
    page = new DecodedPage(scan.columns, decoder);
    filters = scan.conjuncts.stream().map(PageFilter::new).toList();
    fetcher = new PageFetcher(scan, split, decoder.getStoredColumns());
  }

  @Override
  public @Nullable Batch readBatch() {
    while (fetcher.readPage() instanceof PageFetcher.Page(FetchedRows rows, BitSet deletedRows)) {
      page.setRows(rows);
      page.removeRows(deletedRows);
      if (fetcher.needsTimeFilter()) {
        page.retainTimes(split);
      }
      filters.forEach(filter -> filter.restrictRows(page));
      if (!page.isEmpty()) {
        return page.copyRows(scan.outputColumns);
      }
    }
    return null;
  }

  @Override
  public void close() {
    fetcher.close();
  }
}
