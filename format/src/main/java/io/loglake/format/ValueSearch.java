package io.loglake.format;

import com.google.common.base.Suppliers;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a superset of the rows in which one column has one of a few values, through the {@link
 * SecondaryIndexes} of files. Thread-safe.
 */
public final class ValueSearch {
  private static final int MAX_SMALL_FILE_BYTES = 2 << 20;
  private static final int SLOT_BITS = 12;

  /** The number of matches is extrapolated once it has reached this part of its limit. */
  private static final int MIN_SAMPLE_DIVISOR = 8;

  private final Column column;
  private final Set<@Nullable Object> values;
  private final int[] buckets;

  /** The ascending results of {@link ValueHasher}. */
  private final long[] hashes;

  /** Whether any of {@link #hashes} has each result of {@link #findSlot}. */
  private final boolean[] isSlotUsed = new boolean[1 << SLOT_BITS];

  /** The candidates in whole files, which the shards of a file share. */
  private final Map<String, CompletableFuture<FileCandidates>> candidatesByPath =
      new ConcurrentHashMap<>();

  /** The first shard that uses {@code rows} takes the pages that were read for them. */
  private record FileCandidates(List<RowRange> rows, AtomicReference<PageTotals> uncountedPages) {}

  /**
   * {@code values} has at least one boxed value of a searchable {@code column}, with null for NULL.
   */
  public ValueSearch(Column column, Set<@Nullable Object> values) {
    this.column = column;
    this.values = new HashSet<>(values);
    ColumnVector vector = Vectors.createVector(column.type(), new ArrayList<>(values));
    buckets =
        IntStream.range(0, vector.size())
            .map(position -> Buckets.computeBucket(vector, position))
            .distinct()
            .toArray();
    hashes =
        Arrays.stream(new ValueHasher().hashValues(vector), 0, vector.size()).sorted().toArray();
    Arrays.stream(hashes).forEach(hash -> isSlotUsed[findSlot(hash)] = true);
  }

  /** Returns what {@link HashedPages} gives for the values, or null if one of them is NULL. */
  public long @Nullable [] findHashes() {
    return values.contains(null) ? null : hashes;
  }

  public static boolean isSearchable(DataType type) {
    return type.isLongBacked() || type.kind() == TypeKind.VARCHAR;
  }

  /** Returns whether {@code indexes} suggest that few rows of their file match. */
  public boolean isSupported(SecondaryIndexes indexes) {
    return findPartitionIndex(indexes) != null || findIdColumn(indexes) != null;
  }

  /** Returns whether the bounds in {@code indexes} show that no row matches. */
  public boolean isOutOfBounds(SecondaryIndexes indexes) {
    return findIdColumn(indexes) instanceof IdColumn ids
        && Arrays.stream(hashes).allMatch(hash -> hash < ids.minValue() || hash > ids.maxValue());
  }

  /**
   * Returns candidates among the rows of {@code shard}: at least one element, and all its pages if
   * the file has no index. Reads only indexes.
   */
  public CompletableFuture<List<MatchedRows>> findCandidates(
      DataFileReader reader, Shard shard, ReadPriority priority) {
    BucketRange keyBuckets = shard.buckets();
    SecondaryIndexes indexes = reader.getSecondaryIndexes();
    if (isOutOfBounds(indexes)) {
      return CompletableFuture.completedFuture(
          List.of(new MatchedRows(reader, List.of(), PageTotals.ZERO, null)));
    }
    if (findPartitionIndex(indexes) instanceof PartitionIndex partitions) {
      CompletableFuture<RowRange> keyRows = reader.findBucketRows(keyBuckets, priority);
      return reader
          .openEmbeddedFile(partitions.file(), priority)
          .thenCompose(
              index ->
                  keyRows.thenCompose(
                      rows ->
                          Futures.collectResults(
                              Arrays.stream(buckets)
                                  .mapToObj(
                                      bucket ->
                                          readPartition(
                                              reader, index, partitions, bucket, rows, priority))
                                  .toList())));
    }
    if (findIdColumn(indexes) instanceof IdColumn ids
        && ids.index() instanceof EmbeddedFile idIndex) {
      return selectCandidates(
          reader,
          () ->
              reader
                  .openEmbeddedFile(idIndex, priority)
                  .thenCompose(index -> readIdIndex(index, priority)),
          keyBuckets,
          priority);
    }
    if (reader.getFile().rowCount() < SecondaryIndexes.MIN_FILE_ROWS
        && reader.getFile().sizeBytes() < MAX_SMALL_FILE_BYTES) {
      return selectCandidates(reader, () -> scanSmallFile(reader, priority), keyBuckets, priority);
    }
    return reader
        .findRowsByPageTimes(keyBuckets, shard::overlapsTimes, priority)
        .thenApply(rows -> List.of(MatchedRows.ofCandidates(reader, rows)));
  }

  /**
   * Reads the searched column of {@code candidates} on the calling thread and keeps the rows that
   * match. Returns null once they are expected to exceed {@code maxRowCount}.
   *
   * @param waiter blocks until a read completes
   */
  public @Nullable MatchedRows verifyCandidates(
      MatchedRows candidates,
      long maxRowCount,
      ReadPriority priority,
      Function<CompletableFuture<FetchedRows>, FetchedRows> waiter) {
    if (candidates.hasCopy() || candidates.getRows().isEmpty()) {
      return RowRange.countRows(candidates.getRows()) > maxRowCount ? null : candidates;
    }
    MatchCollector matches =
        new MatchCollector(maxRowCount, RowRange.countRows(candidates.getRows()));
    PageTotals pages =
        new HashedPages(matches)
            .scanRows(candidates.getReader(), column, candidates.getRows(), priority, waiter);
    return pages == null
        ? null
        : new MatchedRows(
            candidates.getReader(), matches.rows, candidates.getSearchedPages().plus(pages), null);
  }

  private static int findSlot(long hash) {
    return (int) (hash * 0x9e3779b97f4a7c15L >>> (Long.SIZE - SLOT_BITS));
  }

  /** Lists the matching rows, and stops once they are expected to exceed a limit. */
  private final class MatchCollector implements HashedPages.PageConsumer {
    private final List<RowRange> rows = new ArrayList<>();
    private final boolean matchesNull = values.contains(null);
    private final long maxRowCount;
    private final int candidateCount;
    private long matchCount;
    private long scannedCount;

    MatchCollector(long maxRowCount, int candidateCount) {
      this.maxRowCount = maxRowCount;
      this.candidateCount = candidateCount;
    }

    @Override
    public boolean acceptPage(int firstRow, DensePage page, long[] pageHashes) {
      PresenceBitmap matches = matchHashes(pageHashes, page.values().size());
      for (int row = 0, index = 0; row < page.rowCount(); row += Long.SIZE) {
        long allRows = -1L >>> Math.max(0, row + Long.SIZE - page.rowCount());
        long present = page.presence() instanceof long[] presence ? presence[row >>> 6] : allRows;
        // Long.expand moves the bit of each value to that of its row.
        addRows(
            firstRow + row,
            Long.expand(matches.getBits(index, Integer.MAX_VALUE), present)
                | (matchesNull ? allRows & ~present : 0));
        index += Long.bitCount(present);
      }
      scannedCount += page.rowCount();
      return matchCount <= maxRowCount / MIN_SAMPLE_DIVISOR
          || matchCount * candidateCount / scannedCount <= maxRowCount;
    }

    private PresenceBitmap matchHashes(long[] pageHashes, int count) {
      PresenceBitmap matches = new PresenceBitmap(count);
      for (int index = findCandidate(pageHashes, 0, count);
          index < count;
          index = findCandidate(pageHashes, index + 1, count)) {
        matches.setBits(index, 1, Arrays.binarySearch(hashes, pageHashes[index]) >= 0 ? 1 : 0);
      }
      return matches;
    }

    private int findCandidate(long[] pageHashes, int start, int end) {
      int index = start;
      while (index < end && !isSlotUsed[findSlot(pageHashes[index])]) {
        index++;
      }
      return index;
    }

    private void addRows(int firstRow, long word) {
      matchCount += Long.bitCount(word);
      // Adding its lowest bit to a word clears the first sequence of set bits.
      for (long bits = word; bits != 0; bits &= bits + Long.lowestOneBit(bits)) {
        int start = Long.numberOfTrailingZeros(bits);
        RowRange.appendRows(
            rows,
            firstRow + start,
            firstRow + start + Long.numberOfTrailingZeros(~(bits >>> start)));
      }
    }
  }

  private @Nullable PartitionIndex findPartitionIndex(SecondaryIndexes indexes) {
    for (PartitionIndex index : indexes.partitionIndexes()) {
      if (index.fieldId() == column.fieldId()
          && Arrays.stream(buckets).noneMatch(index.omittedBuckets()::contains)) {
        return index;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code indexes} show that each value of the column is in a few pages, and none
   * is NULL.
   */
  public boolean isIdSearch(SecondaryIndexes indexes) {
    return findIdColumn(indexes) != null;
  }

  private @Nullable IdColumn findIdColumn(SecondaryIndexes indexes) {
    for (IdColumn ids : indexes.idColumns()) {
      if (ids.fieldId() == column.fieldId() && !values.contains(null)) {
        return ids;
      }
    }
    return null;
  }

  private static CompletableFuture<MatchedRows> readPartition(
      DataFileReader reader,
      DataFileReader index,
      PartitionIndex partitions,
      int bucket,
      RowRange rows,
      ReadPriority priority) {
    return index
        .findRows(
            new BucketRange(bucket, bucket + 1),
            new TimeRange(rows.start(), rows.end() - 1L),
            priority)
        .thenCompose(
            pages -> {
              // The bounds of the first and the last page also cover other buckets, so the ranges
              // may have gaps.
              RowRange entries =
                  pages.isEmpty()
                      ? new RowRange(0, 0)
                      : new RowRange(pages.getFirst().start(), pages.getLast().end());
              return index
                  .fetchRows(List.of(PartitionIndex.ROW_NUMBER), List.of(entries), priority)
                  .thenApply(
                      fetched -> {
                        long[] rowNumbers = ((LongVector) fetched.decodeColumn(0)).values();
                        List<RowRange> matches = new ArrayList<>();
                        int firstEntry = entries.start();
                        for (int entry = 0;
                            entry < entries.getRowCount() && rowNumbers[entry] < rows.end();
                            entry++) {
                          int row = (int) rowNumbers[entry];
                          if (row < rows.start()) {
                            firstEntry++;
                          } else {
                            RowRange.appendRows(matches, row, row + 1);
                          }
                        }
                        return new MatchedRows(
                            reader,
                            matches,
                            fetched.getPageTotals(),
                            new MatchedRows.Copy(index, partitions.copiedFieldIds(), firstEntry));
                      });
            });
  }

  private CompletableFuture<FileCandidates> readIdIndex(
      DataFileReader index, ReadPriority priority) {
    long[] fingerprints =
        Arrays.stream(hashes)
            .map(
                hash ->
                    IdColumn.truncateFingerprint(
                        IdColumn.computeFingerprint(hash), (int) index.getFile().rowCount()))
            .sorted()
            .toArray();
    return index
        .findRowsByPageTimes(BucketRange.ALL, bounds -> containsAny(bounds, fingerprints), priority)
        .thenCompose(pages -> index.fetchRows(IdColumn.ENTRY_COLUMNS, pages, priority))
        .thenApply(
            fetched ->
                new FileCandidates(
                    decodeGranules(fetched, fingerprints),
                    new AtomicReference<>(fetched.getPageTotals())));
  }

  private CompletableFuture<FileCandidates> scanSmallFile(
      DataFileReader reader, ReadPriority priority) {
    return reader
        .fetchRows(
            List.of(column), List.of(new RowRange(0, (int) reader.getFile().rowCount())), priority)
        .thenApply(
            fetched -> {
              MatchCollector matches = new MatchCollector(Long.MAX_VALUE, fetched.getRowCount());
              new HashedPages(matches).scanFetchedRows(fetched, 0);
              return new FileCandidates(
                  matches.rows, new AtomicReference<>(fetched.getPageTotals()));
            });
  }

  private CompletableFuture<List<MatchedRows>> selectCandidates(
      DataFileReader reader,
      Supplier<CompletableFuture<FileCandidates>> fileSearch,
      BucketRange keyBuckets,
      ReadPriority priority) {
    return candidatesByPath
        .compute(
            reader.getFile().path(),
            (_, known) ->
                known == null || known.isCompletedExceptionally() ? fileSearch.get() : known)
        .thenCompose(
            candidates -> {
              CompletableFuture<RowRange> keyRows =
                  candidates.rows.isEmpty()
                      ? CompletableFuture.completedFuture(new RowRange(0, 0))
                      : reader.findBucketRows(keyBuckets, priority);
              return keyRows.thenApply(
                  bounds -> {
                    List<RowRange> rows = new ArrayList<>();
                    candidates.rows.forEach(
                        range ->
                            RowRange.appendRows(
                                rows,
                                Math.max(bounds.start(), range.start()),
                                Math.min(bounds.end(), range.end())));
                    return List.of(
                        new MatchedRows(
                            reader,
                            rows,
                            candidates.uncountedPages.getAndSet(PageTotals.ZERO),
                            null));
                  });
            });
  }

  private static boolean containsAny(TimeRange bounds, long[] sortedValues) {
    int index = Arrays.binarySearch(sortedValues, bounds.minMillis());
    int next = index < 0 ? -index - 1 : index;
    return next < sortedValues.length && sortedValues[next] <= bounds.maxMillis();
  }

  private static List<RowRange> decodeGranules(FetchedRows entries, long[] sortedFingerprints) {
    long[] fingerprints = ((LongVector) entries.decodeColumn(0)).values();
    Supplier<Batch> batch = Suppliers.memoize(entries::decodeBatch);
    BitSet granules = new BitSet();
    for (int entry = 0; entry < entries.getRowCount(); entry++) {
      if (Arrays.binarySearch(sortedFingerprints, fingerprints[entry]) >= 0) {
        int firstGranule = (int) ((LongVector) batch.get().getColumn(1)).values()[entry];
        int granuleCount = (int) ((LongVector) batch.get().getColumn(2)).values()[entry];
        granules.set(firstGranule, firstGranule + granuleCount);
      }
    }
    return granules.stream()
        .mapToObj(
            granule ->
                new RowRange(
                    granule << IdColumn.GRANULE_BITS, (granule + 1) << IdColumn.GRANULE_BITS))
        .toList();
  }
}
