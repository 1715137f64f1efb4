package io.loglake.cache.shard;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.segment.SegmentTable;
import io.loglake.cache.shard.ValueSegments.Request;
import io.loglake.cache.shard.ValueSegments.Scan;
import io.loglake.cache.source.FileReaders;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.format.MatchedRows;
import io.loglake.format.PageTotals;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Weighs the searches of {@link ValueSegments} against page filters and loads. */
final class SearchCosts {

  /**
   * Costs are in thousandths of loading the file set. The requests of any search cost this much.
   */
  private static final int MIN_SEARCH_COST = 60;

  /** Searches of this total cost start a load. */
  private static final int LOAD_THRESHOLD = 2000;

  /**
   * Searches for rare values of this total cost, in thousandths of scanning the column, build its
   * filters.
   */
  private static final int FILTER_THRESHOLD = 1000;

  private static final int MAX_PAGES_PER_ID = 4;

  /** Cheaper searches never displace cached blocks. */
  private static final int MIN_DISPLACING_COST = 500;

  private SearchCosts() {}

  /**
   * Counts a search that reads {@code readBytes}, which may start to build page filters or to load
   * columns.
   */
  static void recordSearch(
      FileSet set,
      Matches matches,
      Request request,
      Shard shard,
      long readBytes,
      boolean isIdColumn) {
    boolean isPartitionSearch =
        isPartitionColumn(set.segments.getFirst().getTable(), request.column());
    if (!isPartitionSearch && matches.areRare(set)) {
      if (!matches.isCounted().getAndSet(true)) {
        recordRareSearch(set, matches, request.column(), shard);
      }
      // Unlike an id, a value in many pages is read faster from a cached column.
      if (matches.segments().isEmpty()
          || isIdColumn
          || matches.segments().getFirst().getEstimatedRowCount()
              <= (long) MAX_PAGES_PER_ID * Matches.PAGE_ROWS * request.values().size()) {
        return;
      }
    }
    List<Column> loadedColumns =
        Stream.concat(request.requiredColumns().stream(), Stream.of(request.column())).toList();
    long loadBytes =
        estimatePages(matches, listFetchedColumns(set, loadedColumns), shard).sizeBytes();
    recordLoadCost(set, loadedColumns, computeCost(readBytes, loadBytes));
  }

  /**
   * Returns whether the row order is cached, and the matches need half as many bytes as the missing
   * columns.
   */
  static boolean isLoadCheaper(FileSet set, Matches matches, Request request, Scan scan) {
    Segment segment = set.segments.getFirst();
    if (!segment.hasStructure()) {
      return false;
    }
    List<Column> columns =
        Stream.concat(request.requiredColumns().stream(), Stream.of(request.column())).toList();
    List<Column> missing =
        segment
            .getTable()
            .getDerivedColumns()
            .listStoredColumns(
                columns.stream()
                    .filter(column -> !segment.getBlocks().contains(segment.getBlockKey(column)))
                    .toList());
    return 2 * measurePages(matches, listFetchedColumns(set, columns), scan).sizeBytes()
        > estimatePages(matches, missing, scan.shard()).sizeBytes();
  }

  static PageTotals measurePages(Matches matches, List<Column> columns, Scan scan) {
    return matches.parts().stream()
        .map(part -> scan.context().await(part.measurePages(columns, FileReaders.INDEX_PRIORITY)))
        .reduce(PageTotals.ZERO, PageTotals::plus);
  }

  private static int computeCost(long readBytes, long totalBytes) {
    return Math.clamp(
        1000 * readBytes / Math.max(1, totalBytes), MIN_SEARCH_COST, MIN_DISPLACING_COST);
  }

  /**
   * Builds the filters of {@code column} in the background once searches have cost more than that.
   */
  private static void recordRareSearch(FileSet set, Matches matches, Column column, Shard shard) {
    Segment segment = set.segments.getFirst();
    SegmentTable table = segment.getTable();
    PageFilters.Name name = new PageFilters.Name(column.fieldId());
    long searchedBytes =
        matches.parts().stream().mapToLong(part -> part.getSearchedPages().sizeBytes()).sum();
    if (searchedBytes == 0
        || segment.getBlocks().contains(name)
        || !set.getSearches(column)
            .addCost(
                computeCost(
                    searchedBytes,
                    estimatePages(matches, List.of(column), shard).sizeBytes()
                        / shard.stripeCount()),
                FILTER_THRESHOLD)) {
      return;
    }
    Supplier<Block> builder =
        () -> PageFilters.buildBlock(table.getReaders(), set.files, shard, column);
    var _ =
        table
            .getLoader()
            .requestBuild(
                segment,
                ReadPriority.BACKGROUND,
                0,
                _ -> {
                  if (!segment.getBlocks().contains(name)) {
                    Block block =
                        table
                            .getIndexCosts()
                            .measureBuild(name, segment.getEstimatedRowCount(), builder);
                    table.getBlocks().insertBlock(segment.getBlocks(), name, block, 2);
                    block.release();
                  }
                });
  }

  /** Returns the stored columns that a load of {@code columns} fetches. */
  static List<Column> listFetchedColumns(FileSet set, List<Column> columns) {
    SegmentTable table = set.segments.getFirst().getTable();
    TableSchema schema = table.getSchema();
    return table
        .getDerivedColumns()
        .listStoredColumns(
            Stream.concat(
                    columns.stream(),
                    Stream.of(
                        schema.getColumn(schema.bucketFieldId()),
                        schema.getColumn(schema.timeFieldId())))
                .toList());
  }

  static PageTotals estimatePages(Matches matches, List<Column> columns, Shard shard) {
    return matches.parts().stream()
        .map(MatchedRows::getReader)
        .distinct()
        .map(reader -> reader.estimatePages(columns, shard.buckets()))
        .reduce(PageTotals.ZERO, PageTotals::plus);
  }

  /**
   * Loads {@code columns}, which end with the searched one, in the background once the searches of
   * {@code set} have cost more than that.
   */
  private static void recordLoadCost(FileSet set, List<Column> columns, int cost) {
    if (!set.getSearches(columns.getLast()).addCost(cost, LOAD_THRESHOLD)) {
      return;
    }
    for (Segment segment : set.segments) {
      SegmentTable table = segment.getTable();
      var _ =
          table
              .getLoader()
              .requestBuild(
                  segment,
                  ReadPriority.BACKGROUND,
                  2,
                  builder -> {
                    if (cost >= MIN_DISPLACING_COST || table.getBlocks().hasFreeMemory()) {
                      // A load skips a wide column unless it is the required one.
                      builder.loadFromFiles(
                          table.getBlocks().hasCapacityForWideColumn(0)
                              ? segment.getBlockKey(columns.getLast())
                              : BlockKey.Structure.RUNS,
                          columns,
                          ReadPriority.BACKGROUND);
                    }
                  })
              .thenAccept(SegmentLoader.Result::releaseBlocks);
    }
  }

  static boolean isPartitionColumn(SegmentTable table, Column column) {
    return table.getSchema().partitionFieldIds().contains(column.fieldId());
  }
}
