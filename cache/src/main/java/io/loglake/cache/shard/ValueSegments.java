package io.loglake.cache.shard;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockCache;
import io.loglake.cache.segment.ReadContext;
import io.loglake.cache.segment.RowWeights;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.segment.SegmentTable;
import io.loglake.cache.source.FileReaders;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.format.DataFileReader;
import io.loglake.format.MatchedRows;
import io.loglake.format.PageTotals;
import io.loglake.format.RowRange;
import io.loglake.format.ValueSearch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Small segments with the rows that match an equality condition, found by {@link PageFilters}, the
 * secondary indexes of files, or a scan of one column. They answer selective scans on file sets
 * that are not cached. Thread-safe.
 */
public final class ValueSegments {
  /** A file set in which more than one in this many rows match is loaded instead. */
  private static final int ROWS_PER_MATCH = 32;

  /** The same for a column without an index, if the row order is cached or will be. */
  private static final int ROWS_PER_TRIAL_MATCH = 512;

  /** Bounds the heap of the row ranges of one scan of a shard, and of all recent results. */
  private static final int MAX_RANGE_COUNT = 500_000;

  /** The matches form one segment, and a row of a wide run may have a megabyte of text. */
  private static final int MAX_WIDE_RUN_MATCH_COUNT = 128;

  /** The heap of a result without rows, in row ranges. */
  private static final int RESULT_WEIGHT = 25;

  private static final int CONCURRENT_SET_COUNT = 32;

  /** Long enough for the passes of one query to share a result. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_SEARCH_COUNT = 64;

  private final Cache<Map.Entry<Column, Set<@Nullable Object>>, ValueSearch> recentSearches =
      Caffeine.newBuilder()
          .maximumSize(MAX_SEARCH_COUNT)
          .expireAfterWrite(IDLE_TIMEOUT)
          .executor(Runnable::run)
          .build();
  private final Cache<ValuesInSet, Matches> recentMatches;

  /**
   * The columns that some file has as ids. In the files of a hot key their values overlap, and have
   * no index.
   */
  private final Set<Integer> idFieldIds = ConcurrentHashMap.newKeySet();

  /**
   * An equality condition of a scan.
   *
   * @param requiredColumns the other columns that are loaded once searches recur
   * @param isCached whether a segment has what the scan needs, so that a search would not help
   */
  public record Request(
      Column column,
      Set<@Nullable Object> values,
      List<Column> requiredColumns,
      Predicate<SegmentReader> isCached) {}

  /** The segments that replace searched file sets, and what the scan then does not read. */
  public static final class Result {
    private final Map<FileSet, List<Segment>> segmentsBySet = new HashMap<>();
    private PageTotals prunedPages = PageTotals.ZERO;
    private int prunedFileCount;
    private int rangeCount;
    private boolean hasCommonValues;

    public boolean isEmpty() {
      return segmentsBySet.isEmpty();
    }

    /** Returns whether file sets were searched, and each has the values in few pages. */
    public boolean hasOnlyRareValues() {
      return !isEmpty() && !hasCommonValues;
    }

    public List<Segment> getSegments(FileSet set) {
      return segmentsBySet.getOrDefault(set, set.segments);
    }

    public PageTotals getPrunedPages() {
      return prunedPages;
    }

    public int getPrunedFileCount() {
      return prunedFileCount;
    }
  }

  /**
   * One scan of a shard.
   *
   * @param readColumns all stored columns that its result depends on
   */
  public record Scan(Shard shard, Supplier<List<Column>> readColumns, ReadContext context) {}

  private record ValuesInSet(
      FileSet set, Column column, Set<@Nullable Object> values, boolean hasKeys) {}

  public ValueSegments(BlockCache blocks) {
    recentMatches =
        Caffeine.newBuilder()
            .maximumWeight(MAX_RANGE_COUNT)
            .<ValuesInSet, Matches>weigher((_, matches) -> RESULT_WEIGHT + matches.getRangeCount())
            .expireAfterAccess(IDLE_TIMEOUT)
            .executor(Runnable::run)
            .<ValuesInSet, Matches>removalListener(
                (_, matches, _) ->
                    Objects.requireNonNull(matches)
                        .segments()
                        .forEach(segment -> blocks.dropGroup(segment.getBlocks())))
            .build();
  }

  public void dropExpiredSegments() {
    recentSearches.cleanUp();
    recentMatches.cleanUp();
  }

  /** Adds those of the uncached {@code sets} to {@code result} in which a search saves reads. */
  public void searchSets(List<FileSet> sets, Request request, Scan scan, Result result) {
    ValueSearch search =
        recentSearches.get(
            Map.entry(request.column, request.values),
            _ -> new ValueSearch(request.column, request.values));
    SegmentTable table = sets.getFirst().segments.getFirst().getTable();
    int keyFieldId = table.getSchema().bucketFieldId();
    Supplier<List<Column>> columnsInUse =
        Suppliers.memoize(() -> table.getColumnUsage().getColumnsInUse(table.getClock().millis()));
    boolean readsKeys =
        scan.readColumns.get().stream().anyMatch(column -> column.fieldId() == keyFieldId);
    for (List<FileSet> group : Lists.partition(sets, CONCURRENT_SET_COUNT)) {
      Map<ValuesInSet, Supplier<@Nullable Matches>> pending = new LinkedHashMap<>();
      for (FileSet set : group) {
        if (result.rangeCount < MAX_RANGE_COUNT && !result.segmentsBySet.containsKey(set)) {
          ValuesInSet key = new ValuesInSet(set, request.column, request.values, readsKeys);
          pending.put(key, startSearch(key, search, columnsInUse, scan));
        }
      }
      pending.forEach(
          (key, outcome) -> {
            if (result.rangeCount < MAX_RANGE_COUNT && outcome.get() instanceof Matches matches) {
              addMatches(key.set, matches, request, scan, result);
            }
          });
    }
  }

  /**
   * Starts to read the indexes. The returned function waits for them, and returns null if the set
   * must be loaded.
   */
  private Supplier<@Nullable Matches> startSearch(
      ValuesInSet key, ValueSearch search, Supplier<List<Column>> columnsInUse, Scan scan) {
    Matches recent = recentMatches.getIfPresent(key);
    if (recent != null) {
      return () -> recent;
    }
    FileSet set = key.set;
    SortedMap<Integer, List<RowRange>> filteredRows =
        set.isOutOfBounds(search) ? new TreeMap<>() : probeFilters(set, key.column, search);
    if (filteredRows != null && filteredRows.isEmpty()) {
      return () -> Matches.NONE;
    }
    boolean isIdSearch = idFieldIds.contains(key.column.fieldId()) && search.findHashes() != null;
    boolean isTrial =
        filteredRows == null
            && !isIdSearch
            && !SearchCosts.isPartitionColumn(set.segments.getFirst().getTable(), key.column)
            && !columnsInUse.get().contains(key.column)
            && set.getEstimatedRowCount() >= SegmentLoader.SMALL_SEGMENT_ROWS
            && set.getSearches(key.column).tryStartTrial();
    if (filteredRows == null && !isTrial && !isIdSearch && !set.mayBeSearched(search, scan.shard)) {
      return () -> null;
    }
    // Cached blocks may answer the scan although a file is unreadable; otherwise their load fails.
    CompletableFuture<List<MatchedRows>> request =
        (filteredRows != null
                ? openCandidates(set, filteredRows)
                : findCandidates(set, search, isTrial || isIdSearch, scan.shard))
            .exceptionally(_ -> List.of());
    return () -> {
      List<MatchedRows> candidates = scan.context.await(request);
      if (!isIdSearch
          && set.getEstimatedRowCount() >= SegmentLoader.SMALL_SEGMENT_ROWS
          && set.mayBeSearched(search, scan.shard)
          && set.secondaryIndexes.stream().anyMatch(search::isIdSearch)) {
        idFieldIds.add(key.column.fieldId());
      }
      boolean isCold = !set.segments.getFirst().hasStructure() && columnsInUse.get().isEmpty();
      int rowsPerMatch =
          isIdSearch || set.mayBeSearched(search, scan.shard) || (isTrial && isCold)
              ? ROWS_PER_MATCH
              : ROWS_PER_TRIAL_MATCH;
      Matches matches =
          verifyCandidates(
              key, search, candidates, set.getEstimatedRowCount() / rowsPerMatch, scan);
      set.getSearches(key.column).recordOutcome(matches != null && matches.areRare(set));
      return matches;
    };
  }

  private @Nullable Matches verifyCandidates(
      ValuesInSet key,
      ValueSearch search,
      List<MatchedRows> candidates,
      long maxRowCount,
      Scan scan) {
    List<MatchedRows> parts = new ArrayList<>();
    int keyFieldId = key.set.segments.getFirst().getTable().getSchema().bucketFieldId();
    long remainingCount =
        key.set.files.stream().anyMatch(RowWeights::mayHaveWideRun)
            ? Math.min(maxRowCount, MAX_WIDE_RUN_MATCH_COUNT)
            : maxRowCount;
    for (MatchedRows candidate : candidates) {
      MatchedRows part =
          search.verifyCandidates(
              candidate,
              remainingCount,
              RowRange.countRows(candidate.getRows()) <= Matches.RARE_PAGE_COUNT * Matches.PAGE_ROWS
                  ? ReadPriority.LOOKUP
                  : scan.context.getPriority(),
              scan.context::await);
      if (part == null) {
        return null;
      }
      scan.context.recordMiss(part.getSearchedPages().sizeBytes());
      remainingCount -= RowRange.countRows(part.getRows());
      parts.add(key.hasKeys ? part : part.omitColumn(keyFieldId));
    }
    return parts.isEmpty() ? null : recentMatches.get(key, _ -> Matches.create(key.set, parts));
  }

  /**
   * Returns the result of {@link PageFilters#findCandidates}, or null if the filters are not
   * cached.
   */
  private static @Nullable SortedMap<Integer, List<RowRange>> probeFilters(
      FileSet set, Column column, ValueSearch search) {
    Segment segment = set.segments.getFirst();
    PageFilters.Name name = new PageFilters.Name(column.fieldId());
    if (!(search.findHashes() instanceof long[] hashes
        && segment.getTable().getBlocks().tryAcquire(segment.getBlocks(), name)
            instanceof Block block)) {
      return null;
    }
    try {
      return PageFilters.findCandidates(block, hashes);
    } finally {
      block.release();
    }
  }

  private static CompletableFuture<List<MatchedRows>> openCandidates(
      FileSet set, SortedMap<Integer, List<RowRange>> rowsByFile) {
    FileReaders readers = set.segments.getFirst().getTable().getReaders();
    return Futures.collectResults(
        rowsByFile.entrySet().stream()
            .map(
                rows ->
                    readers
                        .openReader(set.files.get(rows.getKey()))
                        .thenApply(reader -> MatchedRows.ofCandidates(reader, rows.getValue())))
            .toList());
  }

  /** Returns at least one element for each file, or none if {@code set} must be loaded. */
  private static CompletableFuture<List<MatchedRows>> findCandidates(
      FileSet set, ValueSearch search, boolean needsNoIndex, Shard shard) {
    FileReaders readers = set.segments.getFirst().getTable().getReaders();
    return Futures.collectResults(set.files.stream().map(readers::openReader).toList())
        .thenCompose(
            files -> {
              set.secondaryIndexes =
                  files.stream().map(DataFileReader::getSecondaryIndexes).toList();
              List<DataFileReader> searched =
                  needsNoIndex || set.mayBeSearched(search, shard) ? files : List.of();
              return Futures.collectResults(
                  searched.stream()
                      .map(file -> search.findCandidates(file, shard, FileReaders.INDEX_PRIORITY))
                      .toList());
            })
        .thenApply(results -> results.stream().flatMap(List::stream).toList());
  }

  private void addMatches(FileSet set, Matches matches, Request request, Scan scan, Result result) {
    if (matches.parts().isEmpty()) {
      result.segmentsBySet.put(set, List.of());
      result.prunedFileCount += set.files.size();
      return;
    }
    List<Column> readColumns = SearchCosts.listFetchedColumns(set, scan.readColumns.get());
    PageTotals readPages = SearchCosts.measurePages(matches, readColumns, scan);
    PageTotals allPages = SearchCosts.estimatePages(matches, readColumns, scan.shard);
    // Each partition value reads the columns that have no copy by itself.
    boolean isPartitionSearch =
        SearchCosts.isPartitionColumn(set.segments.getFirst().getTable(), request.column);
    if (isPartitionSearch
        && (readPages.sizeBytes() > allPages.sizeBytes()
            || SearchCosts.isLoadCheaper(set, matches, request, scan))) {
      return;
    }
    readPages =
        matches.parts().stream()
            .map(MatchedRows::getSearchedPages)
            .reduce(readPages, PageTotals::plus);
    result.segmentsBySet.put(set, matches.segments());
    result.prunedPages = result.prunedPages.plus(allPages.minus(readPages));
    result.prunedFileCount +=
        Math.max(
            0,
            set.files.size()
                - matches.segments().stream().mapToInt(segment -> segment.getFiles().size()).sum());
    result.rangeCount += matches.getRangeCount();
    result.hasCommonValues |= !matches.areRare(set);
    SearchCosts.recordSearch(
        set,
        matches,
        request,
        scan.shard,
        readPages.sizeBytes(),
        idFieldIds.contains(request.column.fieldId()));
  }
}
