package io.loglake.cache.source;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import io.loglake.cache.dictionary.CacheWeights;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.cache.stored.StoredSegment;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.TimeRange;
import io.loglake.format.DataFileReader;
import io.loglake.format.DeletionVectors;
import io.loglake.format.DictionaryCache;
import io.loglake.format.RowRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Keeps data files open, so that footers, indexes and dictionaries are read once. Thread-safe. */
public final class FileReaders {
  /**
   * Reads of footers and indexes are small and shared, so a lookup may be waiting for any of them.
   */
  public static final ReadPriority INDEX_PRIORITY = ReadPriority.LOOKUP;

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** Covers the further attempts of a query whose streamed read has failed. */
  private static final Duration UNREACHABLE_TIMEOUT = Duration.ofMinutes(1);

  /** Most deletion vectors are soon replaced, and cached segments keep what they need of one. */
  private static final Duration DELETIONS_IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final Cache<String, Boolean> unreachablePaths =
      Caffeine.newBuilder().expireAfterWrite(UNREACHABLE_TIMEOUT).build();
  private final ObjectStore store;
  private final long heapBytes;
  private final AsyncCache<String, OpenFile> openFiles;
  private final DictionaryCache dictionaries;
  private final AsyncCache<String, BitSet> deletedRowsByPath;

  /** {@code sliceByColumn} has the reads of {@link #prefetchSlice}. */
  private record OpenFile(
      DataFileReader reader,
      StoredSegment segment,
      PageCache pages,
      Map<Column, CompletableFuture<Void>> sliceByColumn) {
    int getWeight() {
      return (int)
          Math.min(
              Integer.MAX_VALUE,
              reader.getSizeBytes() + segment.estimateHeapBytes() + pages.getSizeBytes());
    }
  }

  /** Dictionaries get what the readers leave of {@code heapBytes}, but at least half as much. */
  public FileReaders(ObjectStore store, long heapBytes) {
    this.heapBytes = heapBytes;
    dictionaries = new DictionaryCache(heapBytes);
    this.store = UnreadableFileException.wrapStore(store);
    deletedRowsByPath =
        Caffeine.newBuilder()
            .maximumWeight(heapBytes / 2)
            .expireAfterAccess(DELETIONS_IDLE_TIMEOUT)
            .<String, BitSet>weigher((path, rows) -> path.length() + rows.size() / Byte.SIZE)
            .buildAsync();
    openFiles =
        Caffeine.newBuilder()
            .maximumWeight(heapBytes)
            .expireAfterAccess(IDLE_TIMEOUT)
            .<String, OpenFile>weigher((_, file) -> file.getWeight())
            .evictionListener((_, file, _) -> Objects.requireNonNull(file).pages.evictPages())
            .buildAsync();
  }

  public CompletableFuture<DataFileReader> openReader(DataFile file) {
    return openFile(file).thenApply(OpenFile::reader);
  }

  /** {@code file} must {@link SegmentEncoder#hasSegment have a stored segment}. */
  public CompletableFuture<StoredSegment> openSegment(DataFile file) {
    return openFile(file).thenApply(OpenFile::segment);
  }

  /** Returns the positions of {@code vector}, which must not be changed. */
  public CompletableFuture<BitSet> readDeletedRows(DeletionVector vector) {
    return deletedRowsByPath
        .get(vector.path(), (_, _) -> DeletionVectors.readPositions(store, vector, INDEX_PRIORITY))
        .copy();
  }

  /** Fails if the footer of {@code file} cannot be read now, even if a reader is open. */
  public CompletableFuture<Void> checkReachable(DataFile file) {
    return DataFileReader.open(store, file, INDEX_PRIORITY).thenAccept(_ -> {});
  }

  /**
   * Reads {@code columns} of a level-0 file for the ascending, disjoint {@code slice} into its
   * {@link PageCache}, once and in one request. Completes normally even if the read fails.
   */
  public CompletableFuture<Void> prefetchSlice(
      DataFile file, List<BucketRange> slice, List<Column> columns, ReadPriority priority) {
    return openFile(file)
        .thenCompose(
            open -> {
              synchronized (open.sliceByColumn) {
                List<Column> missing =
                    columns.stream()
                        .filter(column -> !open.sliceByColumn.containsKey(column))
                        .toList();
                if (!missing.isEmpty()) {
                  CompletableFuture<Void> read = fetchSlice(open.reader, slice, missing, priority);
                  missing.forEach(column -> open.sliceByColumn.put(column, read));
                }
                return CompletableFuture.allOf(
                    columns.stream()
                        .map(open.sliceByColumn::get)
                        .toArray(CompletableFuture[]::new));
              }
            })
        .exceptionally(_ -> null);
  }

  /** Weighs the readers again; they grow as they read indexes and pages. */
  public void updateWeights() {
    unreachablePaths.cleanUp();
    deletedRowsByPath.synchronous().cleanUp();
    openFiles.asMap().keySet().forEach(this::updateWeight);
    dictionaries.setLimitBytes(
        Math.max(heapBytes / 2, heapBytes - CacheWeights.getWeight(openFiles.synchronous())));
  }

  private void updateWeight(String path) {
    Policy<String, OpenFile> policy = openFiles.synchronous().policy();
    if (policy.getIfPresentQuietly(path) instanceof OpenFile file
        && file.getWeight()
            > 1.25 * policy.eviction().orElseThrow().weightOf(path).orElse(Integer.MAX_VALUE)) {
      openFiles.synchronous().asMap().replace(path, file, file);
    }
  }

  /** Notes for a while that no replica of {@code file} has answered. */
  public void recordUnreachableFile(DataFile file) {
    unreachablePaths.put(file.path(), true);
  }

  public boolean isUnreachable(DataFile file) {
    return unreachablePaths.getIfPresent(file.path()) != null;
  }

  /** May be true for a short time after the last {@link #isUnreachable} file has expired. */
  public boolean hasUnreachableFiles() {
    return unreachablePaths.estimatedSize() > 0;
  }

  public boolean isLocal(DataFile file) {
    return store.isLocal(file.path());
  }

  public long getSizeBytes() {
    return CacheWeights.getWeight(openFiles.synchronous())
        + CacheWeights.getWeight(deletedRowsByPath.synchronous())
        + dictionaries.getSizeBytes();
  }

  public void closeReader(DataFile file) {
    openFiles.synchronous().invalidate(file.path());
  }

  private CompletableFuture<OpenFile> openFile(DataFile file) {
    if (openFiles.synchronous().getIfPresent(file.path()) instanceof OpenFile open
        && open.reader.hasReadCorruptBytes()) {
      closeReader(file);
    }
    return openFiles.get(
        file.path(),
        (_, _) -> {
          PageCache pages = new PageCache(store, () -> updateWeight(file.path()));
          return DataFileReader.open(
                  file.level() == 0 ? pages : store, file, INDEX_PRIORITY, dictionaries)
              .thenApply(
                  reader ->
                      new OpenFile(reader, new StoredSegment(reader), pages, new HashMap<>()));
        });
  }

  private static CompletableFuture<Void> fetchSlice(
      DataFileReader reader, List<BucketRange> slice, List<Column> columns, ReadPriority priority) {
    DataFile file = reader.getFile();
    return uniteRows(
            slice.stream()
                .map(buckets -> reader.findRows(buckets, TimeRange.ALL, INDEX_PRIORITY))
                .toList())
        .thenCompose(
            rows ->
                reader.fetchRows(
                    columns,
                    RowRange.countRows(rows) * (file.sizeBytes() / Math.max(1, file.rowCount()))
                            > PageCache.MAX_BYTES
                        ? List.of()
                        : rows,
                    priority))
        .thenAccept(_ -> {});
  }

  /**
   * Returns the rows that are in any of the results of {@code requests}, as ascending, disjoint
   * ranges.
   */
  public static CompletableFuture<List<RowRange>> uniteRows(
      List<CompletableFuture<List<RowRange>>> requests) {
    return CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> {
              List<RowRange> union = new ArrayList<>();
              for (RowRange range :
                  requests.stream()
                      .flatMap(request -> request.join().stream())
                      .sorted(Comparator.comparingInt(RowRange::start))
                      .toList()) {
                if (!union.isEmpty() && range.start() <= union.getLast().end()) {
                  RowRange last = union.removeLast();
                  union.add(new RowRange(last.start(), Math.max(last.end(), range.end())));
                } else {
                  union.add(range);
                }
              }
              return union;
            });
  }
}
