package io.loglake.format;

import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.encoding.PageCodec;
import io.loglake.format.encoding.ParquetSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Reads one data file. Opening reads only the footer; index segments and dictionaries are read on
 * first use and kept, the latter optionally in a {@link DictionaryCache}, so callers should cache
 * readers. Thread-safe, and no method blocks. Futures may complete on an I/O thread; {@link
 * FetchedRows} decodes on the thread that calls it.
 */
public final class DataFileReader {
  private static final int MAX_PAGE_HEADER_BYTES = 64;

  private final ObjectStore store;
  private final DataFile file;
  private final FileDirectory directory;
  private final List<Type> storedTypes;
  private final FileDecoder decoder;
  private final RangeCache<IndexSegment> segments;
  private final RangeCache<BytesVector> dictionaries;

  /** Replaces {@link #dictionaries} unless it is null. */
  private final @Nullable DictionaryCache dictionaryCache;

  private final Map<EmbeddedFile, CompletableFuture<DataFileReader>> embeddedReaders =
      new ConcurrentHashMap<>();
  private final AtomicLong sizeBytes = new AtomicLong();

  private DataFileReader(
      ObjectStore store,
      DataFile file,
      byte[] tail,
      PageCodec codec,
      @Nullable DictionaryCache dictionaryCache) {
    this.dictionaryCache = dictionaryCache;
    this.store = store;
    this.file = file;
    FileDirectory directory = FileDirectory.read(file.path(), tail, codec);
    this.directory = directory;
    storedTypes = StoredTypes.readTypes(tail, directory.chunks());
    decoder = new FileDecoder(file.path());
    sizeBytes.set(512 + 48L * directory.chunks().size() + 160L * directory.segments().size());
    segments = new RangeCache<>(id -> directory.segments().get(id).location(), this::decodeSegment);
    dictionaries = new RangeCache<>(this::locateDictionary, (_, page) -> decodeDictionary(page));
  }

  public static CompletableFuture<DataFileReader> open(
      ObjectStore store, DataFile file, ReadPriority priority) {
    return open(store, file, priority, null);
  }

  /** Opens a reader that keeps its dictionaries in {@code dictionaryCache}, unless that is null. */
  public static CompletableFuture<DataFileReader> open(
      ObjectStore store,
      DataFile file,
      ReadPriority priority,
      @Nullable DictionaryCache dictionaryCache) {
    return store
        .readRanges(file.path(), List.of(locateTail(file)), priority)
        .thenApply(
            parts ->
                PageCodec.decode(
                    file.path(),
                    codec ->
                        new DataFileReader(store, file, parts.getFirst(), codec, dictionaryCache)));
  }

  FileDirectory getDirectory() {
    return directory;
  }

  public DataFile getFile() {
    return file;
  }

  /** Returns whether fetched bytes were corrupt, in which case no cache may keep them. */
  public boolean hasReadCorruptBytes() {
    return decoder.hasFailed()
        || (!embeddedReaders.isEmpty()
            && streamEmbeddedReaders().anyMatch(DataFileReader::hasReadCorruptBytes));
  }

  /** Returns the heap that this reader retains. It grows as segments and dictionaries are read. */
  public long getSizeBytes() {
    return sizeBytes.get() + streamEmbeddedReaders().mapToLong(DataFileReader::getSizeBytes).sum();
  }

  private Stream<DataFileReader> streamEmbeddedReaders() {
    return embeddedReaders.values().stream()
        .filter(reader -> reader.state() == Future.State.SUCCESS)
        .map(CompletableFuture::join);
  }

  public Optional<SegmentSection> getSegmentSection() {
    return directory.segmentSection();
  }

  public SecondaryIndexes getSecondaryIndexes() {
    return directory.secondaryIndexes();
  }

  /** Returns the share of {@code buckets} in the pages of {@code columns}. */
  public PageTotals estimatePages(List<Column> columns, BucketRange buckets) {
    List<Integer> chunkIds = listChunkIds(columns);
    long pageBytes = 0;
    for (int id : chunkIds) {
      FileDirectory.Chunk chunk = directory.chunks().get(id);
      long endOffset =
          id + 1 < directory.chunks().size()
              ? directory.chunks().get(id + 1).offset()
              : getSecondaryIndexes().chunksEndOffset();
      // Without secondary indexes, the end of the last chunk is unknown.
      pageBytes += Math.max(0, endOffset - chunk.offset() - chunk.dictionaryBytes());
    }
    double rowCount = 0;
    for (FileDirectory.Segment segment : directory.segments()) {
      int overlap =
          Math.min(buckets.end(), segment.buckets().end())
              - Math.max(buckets.start(), segment.buckets().start());
      rowCount +=
          Math.max(0.0, overlap)
              / segment.buckets().getBucketCount()
              * segment.rows().getRowCount();
    }
    double share = rowCount / file.rowCount();
    long pageCount =
        Math.max(
            getSecondaryIndexes().pageCount(),
            Math.ceilDiv(file.rowCount(), DataFileWriter.COMPACTED_PAGE_ROWS));
    return new PageTotals(
        Math.round(share * chunkIds.size() * pageCount), Math.round(share * pageBytes));
  }

  /** Returns what {@link #fetchRows} would read. */
  CompletableFuture<PageTotals> measurePages(
      List<Column> columns, List<RowRange> rows, ReadPriority priority) {
    return rows.isEmpty()
        ? CompletableFuture.completedFuture(PageTotals.ZERO)
        : selectPages(rows, priority)
            .thenApply(selection -> selection.measurePages(listChunkIds(columns)));
  }

  /**
   * Returns the bytes that {@link #fetchRows} would read: the pages, and the dictionaries that are
   * not in the {@link DictionaryCache}.
   */
  public CompletableFuture<FetchSize> measureFetch(
      List<Column> columns, List<RowRange> rows, ReadPriority priority) {
    if (rows.isEmpty()) {
      return CompletableFuture.completedFuture(FetchSize.ZERO);
    }
    List<Integer> chunkIds = listChunkIds(columns);
    return selectPages(rows, priority)
        .thenApply(
            selection ->
                new FetchSize(
                    selection.measurePages(chunkIds).sizeBytes(),
                    selectDictionaryIds(chunkIds, selection).stream()
                        .map(directory.chunks()::get)
                        .filter(
                            chunk ->
                                dictionaryCache == null || !dictionaryCache.containsPage(chunk))
                        .mapToLong(FileDirectory.Chunk::dictionaryBytes)
                        .sum()));
  }

  /**
   * Returns the heap of the compressed pages of each of {@code rows}, which are ascending, disjoint
   * and not empty.
   */
  public CompletableFuture<long[]> measureFetchHeap(
      List<Column> columns, List<RowRange> rows, ReadPriority priority) {
    return selectPages(rows, priority)
        .thenApply(selection -> selection.measureFetchHeap(listChunkIds(columns), rows));
  }

  /**
   * Returns the most heap that a new reader retains once it has read {@code columns} of {@code
   * buckets}. Reads only the headers of the dictionaries, which compression can shrink a
   * thousandfold.
   */
  public CompletableFuture<Long> measureRetainedHeap(
      List<Column> columns, List<BucketRange> buckets, ReadPriority priority) {
    long segmentBytes =
        directory.segments().stream()
            .map(FileDirectory.Segment::buckets)
            .filter(range -> buckets.stream().anyMatch(range::overlaps))
            .mapToLong(
                range ->
                    IndexSegment.computeSizeBytes(
                        directory.chunks().size(), IndexSegment.PAGE_COUNT, range.getBucketCount()))
            .sum();
    List<ByteRange> headers =
        listChunkIds(columns).stream()
            .map(directory.chunks()::get)
            .filter(chunk -> chunk.dictionaryBytes() > 0)
            .map(
                chunk ->
                    new ByteRange(
                        chunk.offset(), Math.min(chunk.dictionaryBytes(), MAX_PAGE_HEADER_BYTES)))
            .toList();
    return readRanges(headers, priority)
        .thenApply(
            parts ->
                segmentBytes
                    + decoder.decode(
                        _ ->
                            parts.stream()
                                .map(part -> PageCodec.readHeader(part, 0, part.length))
                                .mapToLong(PageHeader::getUncompressed_page_size)
                                .sum()));
  }

  private CompletableFuture<PageSelection> selectPages(List<RowRange> rows, ReadPriority priority) {
    int[] ends = rows.stream().mapToInt(RowRange::end).toArray();
    return loadSegments(
            segment -> {
              int index = Arrays.binarySearch(ends, segment.rows().start());
              return rows.subList(index < 0 ? ~index : index, ends.length).stream()
                  .takeWhile(range -> range.start() < segment.rows().end())
                  .anyMatch(segment.rows()::overlaps);
            },
            priority)
        .thenApply(loaded -> new PageSelection(loaded, rows));
  }

  CompletableFuture<DataFileReader> openEmbeddedFile(EmbeddedFile embedded, ReadPriority priority) {
    return embeddedReaders.compute(
        embedded,
        (_, reader) ->
            reader == null || reader.isCompletedExceptionally()
                ? embedded.openReader(store, file.path(), priority, dictionaryCache)
                : reader);
  }

  /** Returns the rows of {@code buckets}. Reads at most the two index segments at their ends. */
  public CompletableFuture<RowRange> findBucketRows(BucketRange buckets, ReadPriority priority) {
    return findFirstRow(buckets.start(), priority)
        .thenCombine(findFirstRow(buckets.end(), priority), RowRange::new);
  }

  /** Returns the first row whose bucket is at least {@code bucket}, or the row count. */
  private CompletableFuture<Integer> findFirstRow(int bucket, ReadPriority priority) {
    for (FileDirectory.Segment segment : directory.segments()) {
      if (segment.buckets().start() >= bucket) {
        return CompletableFuture.completedFuture(segment.rows().start());
      }
      if (segment.buckets().end() > bucket) {
        return loadSegments(segment::equals, priority)
            .thenApply(loaded -> loaded.firstEntry().getValue().findFirstRow(bucket));
      }
    }
    return CompletableFuture.completedFuture((int) file.rowCount());
  }

  /**
   * Returns ascending ranges with exactly the rows of {@code buckets}, except the pages that have
   * no time in {@code times}. With {@link TimeRange#ALL} there is at most one range.
   */
  public CompletableFuture<List<RowRange>> findRows(
      BucketRange buckets, TimeRange times, ReadPriority priority) {
    return findRows(buckets, times, _ -> true, priority);
  }

  /**
   * Returns ascending ranges with the rows of {@code buckets} in the pages whose times pass {@code
   * filter}.
   */
  public CompletableFuture<List<RowRange>> findRowsByPageTimes(
      BucketRange buckets, Predicate<TimeRange> filter, ReadPriority priority) {
    return findRows(buckets, TimeRange.ALL, page -> filter.test(page.times()), priority);
  }

  /**
   * Returns ascending ranges with all rows whose bucket key is {@code keys[position]} and whose
   * time is in {@code times}, and some other rows of that bucket.
   */
  public CompletableFuture<List<RowRange>> findKeyRows(
      ColumnVector keys, int position, TimeRange times, ReadPriority priority) {
    int bucket = Buckets.computeBucket(keys, position);
    byte[] key = SortKeys.createKeyBound(keys, position);
    return findRows(
        new BucketRange(bucket, bucket + 1),
        times,
        page ->
            Arrays.compareUnsigned(page.firstKey(), key) <= 0
                && Arrays.compareUnsigned(key, page.lastKey()) <= 0,
        priority);
  }

  private CompletableFuture<List<RowRange>> findRows(
      BucketRange buckets,
      TimeRange times,
      Predicate<IndexSegment.Page> filter,
      ReadPriority priority) {
    return loadSegments(
            segment -> segment.buckets().overlaps(buckets) && segment.times().overlaps(times),
            priority)
        .thenApply(
            loaded -> {
              List<RowRange> ranges = new ArrayList<>();
              for (IndexSegment segment : loaded.values()) {
                int start = segment.findFirstRow(buckets.start());
                int end = segment.findFirstRow(buckets.end());
                for (IndexSegment.Page page : segment.pages()) {
                  if (page.times().overlaps(times) && filter.test(page)) {
                    RowRange.appendRows(
                        ranges,
                        Math.max(start, page.rows().start()),
                        Math.min(end, page.rows().end()));
                  }
                }
              }
              return ranges;
            });
  }

  /**
   * Returns the rows of {@code buckets} in each page that has any. Reading whole pages decodes none
   * twice.
   */
  public CompletableFuture<List<RowRange>> findPages(BucketRange buckets, ReadPriority priority) {
    return loadSegments(segment -> segment.buckets().overlaps(buckets), priority)
        .thenApply(
            loaded -> {
              List<RowRange> ranges = new ArrayList<>();
              for (IndexSegment segment : loaded.values()) {
                RowRange rows =
                    new RowRange(
                        segment.findFirstRow(buckets.start()), segment.findFirstRow(buckets.end()));
                segment.pages().stream()
                    .map(IndexSegment.Page::rows)
                    .filter(rows::overlaps)
                    .forEach(
                        page ->
                            ranges.add(
                                new RowRange(
                                    Math.max(rows.start(), page.start()),
                                    Math.min(rows.end(), page.end()))));
              }
              return ranges;
            });
  }

  /**
   * Returns, by page, those of {@code buckets} that pass {@code filter} with the times of the page.
   */
  public CompletableFuture<List<PageBuckets>> findPageBuckets(
      BucketRange buckets, BiPredicate<BucketRange, TimeRange> filter, ReadPriority priority) {
    return loadSegments(
            segment ->
                segment.buckets().overlaps(buckets)
                    && filter.test(segment.buckets(), segment.times()),
            priority)
        .thenApply(
            loaded ->
                loaded.values().stream()
                    .flatMap(segment -> segment.selectPages(buckets, filter).stream())
                    .toList());
  }

  /**
   * Returns {@code rows} without some in which {@code column} lacks one of {@code substrings}, even
   * in another ASCII case. Without a text index it returns them all.
   */
  public CompletableFuture<List<RowRange>> restrictToSubstrings(
      List<RowRange> rows, Column column, List<byte[]> substrings, ReadPriority priority) {
    for (TextIndex index : getSecondaryIndexes().textIndexes()) {
      if (index.fieldId() == column.fieldId() && !rows.isEmpty()) {
        int[] bits = index.selectBits(substrings);
        return readRanges(Arrays.stream(bits).mapToObj(index::locateGroup).toList(), priority)
            .thenApply(groups -> decoder.decode(_ -> index.restrictRows(rows, bits, groups)));
      }
    }
    return CompletableFuture.completedFuture(rows);
  }

  /** Returns the time bounds of each page that has rows of {@code buckets}. */
  public CompletableFuture<List<TimeRange>> findPageTimes(
      BucketRange buckets, ReadPriority priority) {
    return loadSegments(segment -> segment.buckets().overlaps(buckets), priority)
        .thenCombine(
            findBucketRows(buckets, priority),
            (loaded, rows) ->
                loaded.values().stream()
                    .flatMap(segment -> segment.pages().stream())
                    .filter(page -> page.rows().overlaps(rows))
                    .map(IndexSegment.Page::times)
                    .toList());
  }

  /** Fetches the rows of {@link #findRows}. */
  public CompletableFuture<FetchedRows> fetchBuckets(
      List<Column> columns, BucketRange buckets, TimeRange times, ReadPriority priority) {
    return findRows(buckets, times, priority)
        .thenCompose(rows -> fetchRows(columns, rows, priority));
  }

  /**
   * Fetches the pages of {@code columns} for {@code rows}, which are ascending and disjoint, in one
   * request.
   */
  public CompletableFuture<FetchedRows> fetchRows(
      List<Column> columns, List<RowRange> rows, ReadPriority priority) {
    int previousEnd = 0;
    for (RowRange range : rows) {
      if (range.start() < previousEnd || range.end() > file.rowCount()) {
        throw new IllegalArgumentException(
            "Expected ascending, disjoint ranges within the file: range=%s, previousEnd=%d, rowCount=%d"
                .formatted(range, previousEnd, file.rowCount()));
      }
      previousEnd = range.end();
    }
    List<Integer> chunkIds = listChunkIds(columns);
    return selectPages(rows, priority)
        .thenCompose(
            selection -> {
              List<ByteRange> ranges =
                  chunkIds.stream().flatMap(id -> selection.getByteRanges(id).stream()).toList();
              return readRanges(ranges, priority)
                  .thenCombine(
                      loadDictionaries(selectDictionaryIds(chunkIds, selection), priority),
                      (parts, loadedDictionaries) -> {
                        Map<Integer, FetchedChunk> chunksByFieldId = new HashMap<>();
                        int partCount = chunkIds.isEmpty() ? 0 : parts.size() / chunkIds.size();
                        for (int index = 0; index < chunkIds.size(); index++) {
                          int id = chunkIds.get(index);
                          FileDirectory.Chunk chunk = directory.chunks().get(id);
                          chunksByFieldId.put(
                              chunk.fieldId(),
                              new FetchedChunk(
                                  storedTypes.get(id),
                                  chunk.maxDefinitionLevel(),
                                  selection.locatePages(
                                      id,
                                      parts.subList(index * partCount, (index + 1) * partCount)),
                                  loadedDictionaries.apply(id)));
                        }
                        return new FetchedRows(
                            decoder,
                            columns,
                            RowRange.countRows(rows),
                            chunksByFieldId,
                            ranges.stream().mapToLong(ByteRange::length).sum());
                      });
            });
  }

  /**
   * Returns the parts of the file that a new reader reads to fetch {@code columns} of {@code
   * shard}.
   */
  public CompletableFuture<List<ByteRange>> locateShard(
      List<Column> columns, Shard shard, ReadPriority priority) {
    Predicate<FileDirectory.Segment> filter =
        segment -> segment.buckets().overlaps(shard.buckets());
    return loadSegments(filter, priority)
        .thenCombine(
            findRowsByPageTimes(shard.buckets(), shard::overlapsTimes, priority),
            (loaded, rows) -> {
              List<ByteRange> ranges = new ArrayList<>(List.of(locateTail(file)));
              loaded.keySet().forEach(id -> ranges.add(directory.segments().get(id).location()));
              PageSelection selection = new PageSelection(loaded, rows);
              for (int id : listChunkIds(columns)) {
                ranges.addAll(selection.getByteRanges(id));
                if (selection.startsBefore(directory.chunks().get(id).dictionaryPageCount())) {
                  ranges.add(locateDictionary(id));
                }
              }
              return ranges;
            });
  }

  private static ByteRange locateTail(DataFile file) {
    return new ByteRange(file.sizeBytes() - file.footerBytes(), file.footerBytes());
  }

  private ByteRange locateDictionary(int chunkId) {
    return locateChunkDictionary(directory.chunks().get(chunkId));
  }

  private static ByteRange locateChunkDictionary(FileDirectory.Chunk chunk) {
    return new ByteRange(chunk.offset(), chunk.dictionaryBytes());
  }

  private List<Integer> selectDictionaryIds(List<Integer> chunkIds, PageSelection selection) {
    return chunkIds.stream()
        .filter(id -> selection.startsBefore(directory.chunks().get(id).dictionaryPageCount()))
        .toList();
  }

  /** The function returns the entries by chunk id, or null for a chunk not in {@code chunkIds}. */
  private CompletableFuture<IntFunction<@Nullable Supplier<BytesVector>>> loadDictionaries(
      List<Integer> chunkIds, ReadPriority priority) {
    if (dictionaryCache == null || chunkIds.isEmpty()) {
      return dictionaries
          .loadAll(chunkIds, locations -> readRanges(locations, priority))
          .thenApply(
              loaded -> id -> loaded.get(id) instanceof BytesVector entries ? () -> entries : null);
    }
    return dictionaryCache
        .loadPages(
            chunkIds.stream().map(directory.chunks()::get).toList(),
            decoder,
            chunks ->
                readRanges(
                    chunks.stream().map(DataFileReader::locateChunkDictionary).toList(), priority))
        .thenApply(loaded -> id -> loaded.get(directory.chunks().get(id)));
  }

  private List<Integer> listChunkIds(List<Column> columns) {
    return columns.stream()
        .flatMap(column -> ParquetSchema.getLeaves(column).stream())
        .map(leaf -> directory.findChunk(leaf.fieldId()))
        .filter(id -> id >= 0)
        .distinct()
        .sorted()
        .toList();
  }

  /** Reads bytes of the file as they are, in one request. */
  public CompletableFuture<List<byte[]>> readRanges(List<ByteRange> ranges, ReadPriority priority) {
    return ranges.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : store.readRanges(file.path(), ranges, priority);
  }

  private CompletableFuture<SortedMap<Integer, IndexSegment>> loadSegments(
      Predicate<FileDirectory.Segment> filter, ReadPriority priority) {
    List<Integer> ids =
        IntStream.range(0, directory.segments().size())
            .filter(id -> filter.test(directory.segments().get(id)))
            .boxed()
            .toList();
    return segments
        .loadAll(ids, locations -> readRanges(locations, priority))
        .thenApply(TreeMap::new);
  }

  private IndexSegment decodeSegment(int id, byte[] block) {
    IndexSegment segment =
        decoder.decode(
            codec ->
                IndexSegment.read(
                    codec.readBlock(block, 0, block.length),
                    directory.segments().get(id).rows().start(),
                    directory.chunks().size()));
    sizeBytes.addAndGet(segment.getSizeBytes());
    return segment;
  }

  private BytesVector decodeDictionary(byte[] bytes) {
    BytesVector dictionary = DictionaryPage.decodeEntries(decoder, bytes);
    sizeBytes.addAndGet(dictionary.getSizeBytes());
    return dictionary;
  }
}
