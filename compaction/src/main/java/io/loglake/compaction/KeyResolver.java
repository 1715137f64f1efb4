package io.loglake.compaction;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DataFileReader;
import io.loglake.format.DeletionVectors;
import io.loglake.format.KeyHasher;
import io.loglake.format.PageBuckets;
import io.loglake.format.RowRange;
import io.loglake.format.VectorSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Runs one {@link KeyTask}. The sorted files are the index of the keys: each pass holds the records
 * of some buckets in memory, and reads the key columns of the pages that may have their keys.
 */
final class KeyResolver {
  /** The heap of the records of one pass. */
  static final long PASS_BYTES = 32 << 20;

  /** The heap of a record without its key columns. */
  private static final int RECORD_BYTES = 96;

  private static final int CONCURRENT_FILE_COUNT = 4;
  private static final long FETCH_BYTES = 1 << 20;

  private final KeyTask task;
  private final ObjectStore store;
  private final long passBytes;
  private final Runnable cancellationCheck;
  private final List<DataFileReader> sourceReaders;
  private final Map<Integer, BitSet> discardedRowsBySource = new HashMap<>();
  private final Map<Integer, BitSet> deletedRowsByTarget = new HashMap<>();

  /** Some records of one source, with their rows in it. */
  private record RecordPage(int sourceIndex, Batch records, int[] positions) {}

  private interface PageConsumer {
    void acceptPage(int firstPosition, Batch rows);
  }

  /** {@code cancellationCheck} throws once the task is canceled. */
  KeyResolver(KeyTask task, ObjectStore store, long passBytes, Runnable cancellationCheck) {
    this.task = task;
    this.store = store;
    this.passBytes = passBytes;
    this.cancellationCheck = cancellationCheck;
    sourceReaders =
        Futures.await(
            Futures.collectResults(
                task.sources().stream().map(source -> openReader(source.file())).toList()));
  }

  KeyTask.Result runTask() {
    resolveBuckets(task.buckets());
    return new KeyTask.Result(
        compressRows(discardedRowsBySource, index -> task.sources().get(index).file()),
        compressRows(deletedRowsByTarget, task.targets()::get));
  }

  private static Map<String, RowPositions> compressRows(
      Map<Integer, BitSet> rowsByFileIndex, IntFunction<DataFile> files) {
    return rowsByFileIndex.entrySet().stream()
        .collect(
            Collectors.toMap(
                entry -> files.apply(entry.getKey()).path(),
                entry -> RowPositions.compressBitmap(entry.getValue())));
  }

  private void resolveBuckets(BucketRange buckets) {
    long passCount = Math.ceilDiv(estimateRecordBytes(buckets), passBytes);
    if (passCount > 1 && buckets.getBucketCount() > 1) {
      int middle = buckets.start() + buckets.getBucketCount() / 2;
      resolveBuckets(new BucketRange(buckets.start(), middle));
      resolveBuckets(new BucketRange(middle, buckets.end()));
      return;
    }
    for (int pass = 0; pass < passCount; pass++) {
      runPass(buckets, pass, passCount);
    }
  }

  private long estimateRecordBytes(BucketRange buckets) {
    List<RowRange> rows =
        Futures.await(
            Futures.collectResults(
                sourceReaders.stream()
                    .map(reader -> reader.findBucketRows(buckets, ReadPriority.BACKGROUND))
                    .toList()));
    double sizeBytes = 0;
    for (int index = 0; index < rows.size(); index++) {
      KeyTask.Source source = task.sources().get(index);
      double share =
          source.selectedRows() instanceof RowPositions selected
              ? (double) selected.rowCount() / source.file().rowCount()
              : 1;
      // The pages and their concatenation both have each value.
      long keyBytes =
          task.key().columns().stream()
              .mapToLong(
                  column ->
                      2L
                          * (Long.BYTES
                              + (column.type().isLongBacked()
                                  ? 0
                                  : source.file().widestColumnBytes())))
              .sum();
      sizeBytes += share * rows.get(index).getRowCount() * (RECORD_BYTES + keyBytes);
    }
    return (long) Math.ceil(sizeBytes);
  }

  /** Only a hot bucket has several passes, which divide its keys by their hashes. */
  private void runPass(BucketRange buckets, int pass, long passCount) {
    List<RecordPage> pages =
        mapFiles(sourceReaders.size(), index -> readRecords(index, buckets, pass, passCount))
            .stream()
            .flatMap(List::stream)
            .toList();
    if (pages.isEmpty()) {
      return;
    }
    List<Batch> batches = Lists.transform(pages, RecordPage::records);
    int[] positions = Ints.concat(pages.stream().map(RecordPage::positions).toArray(int[][]::new));
    int[] sourceIndexes = new int[positions.length];
    int count = 0;
    for (RecordPage page : pages) {
      Arrays.fill(sourceIndexes, count, count + page.positions.length, page.sourceIndex);
      count += page.positions.length;
    }
    Batch records =
        new Batch(
            IntStream.range(0, batches.getFirst().columns().size())
                .mapToObj(column -> VectorSlice.concatenateColumn(batches, column))
                .toList(),
            count);
    KeyReplay replay = new KeyReplay(task, records, sourceIndexes, positions);
    KeyLocations locations = createLocations(buckets, records);
    var _ =
        mapFiles(task.targets().size(), index -> searchTarget(index, buckets, locations, replay));
    KeyHasher hasher = createHasher();
    for (DataFile file : task.tombstoneFiles()) {
      searchFile(
          file, buckets, locations, (_, rows) -> replay.addTombstones(rows, hasher.hashKeys(rows)));
    }
    replay.replayRecords(
        (source, position) ->
            discardedRowsBySource.computeIfAbsent(source, _ -> new BitSet()).set(position),
        (target, position) ->
            deletedRowsByTarget.computeIfAbsent(target, _ -> new BitSet()).set(position));
  }

  private KeyLocations createLocations(BucketRange buckets, Batch records) {
    TableSchema schema = task.schema();
    List<Column> keyColumns = task.key().columns();
    int timeIndex = keyColumns.indexOf(schema.getColumn(schema.timeFieldId()));
    return new KeyLocations(
        buckets,
        records.getColumn(keyColumns.indexOf(schema.getColumn(schema.bucketFieldId()))),
        timeIndex < 0 ? null : ((LongVector) records.getColumn(timeIndex)).values());
  }

  private List<RecordPage> readRecords(
      int sourceIndex, BucketRange buckets, int pass, long passCount) {
    DataFileReader reader = sourceReaders.get(sourceIndex);
    BitSet selected =
        task.sources().get(sourceIndex).selectedRows() instanceof RowPositions rows
            ? rows.decompressBitmap()
            : null;
    List<RowRange> ranges =
        Futures.await(reader.findPages(buckets, ReadPriority.BACKGROUND)).stream()
            .filter(page -> selected == null || !selected.get(page.start(), page.end()).isEmpty())
            .toList();
    List<RecordPage> pages = new ArrayList<>();
    KeyHasher hasher = createHasher();
    readPages(
        reader,
        KeyReplay.listRecordColumns(task.key()),
        ranges,
        (firstPosition, page) -> {
          IntStream candidates =
              selected == null
                  ? IntStream.range(0, page.rowCount())
                  : selected.get(firstPosition, firstPosition + page.rowCount()).stream();
          long[] hashes = passCount == 1 ? null : hasher.hashKeys(page);
          int[] rows =
              (hashes == null
                      ? candidates
                      : candidates.filter(
                          row -> (hashes[row] >>> Integer.SIZE) % passCount == pass))
                  .toArray();
          Batch records = rows.length == page.rowCount() ? page : page.gather(rows, rows.length);
          Arrays.setAll(rows, index -> firstPosition + rows[index]);
          if (rows.length > 0) {
            pages.add(new RecordPage(sourceIndex, records, rows));
          }
        });
    return pages;
  }

  private boolean searchTarget(
      int targetIndex, BucketRange buckets, KeyLocations locations, KeyReplay replay) {
    DataFile file = task.targets().get(targetIndex);
    Supplier<BitSet> deletedRows =
        Suppliers.memoize(
            () ->
                Futures.await(
                    DeletionVectors.readPositions(
                        store, task.deletionVectors().get(file.path()), ReadPriority.BACKGROUND)));
    KeyHasher hasher = createHasher();
    searchFile(
        file,
        buckets,
        locations,
        (firstPosition, rows) ->
            replay.addStoredRows(
                targetIndex, firstPosition, rows, hasher.hashKeys(rows), deletedRows.get()));
    return true;
  }

  private void searchFile(
      DataFile file, BucketRange buckets, KeyLocations locations, PageConsumer consumer) {
    if (locations.hasRecord(file.buckets(), file.times())) {
      DataFileReader reader = Futures.await(openReader(file));
      List<PageBuckets> pages =
          Futures.await(
              reader.findPageBuckets(buckets, locations::hasRecord, ReadPriority.BACKGROUND));
      readPages(
          reader,
          KeyReplay.listStoredColumns(task.key()),
          locations.comparesTimes()
              ? selectPagesByTime(reader, pages, locations)
              : listSpans(pages),
          consumer);
    }
  }

  /**
   * A late record is within the time bounds of many pages, and this reads only one column of those.
   */
  private List<RowRange> selectPagesByTime(
      DataFileReader reader, List<PageBuckets> pages, KeyLocations locations) {
    List<RowRange> selected = new ArrayList<>();
    Iterator<PageBuckets> unreadPages = pages.iterator();
    readPages(
        reader,
        List.of(task.schema().getColumn(task.schema().timeFieldId())),
        listSpans(pages),
        (_, times) -> {
          PageBuckets page = unreadPages.next();
          Preconditions.checkState(
              times.rowCount() == page.getSpan().getRowCount(), "Expected one batch for each page");
          if (locations.hasRecord(page, ((LongVector) times.getColumn(0)).values())) {
            selected.add(page.getSpan());
          }
        });
    return selected;
  }

  private static List<RowRange> listSpans(List<PageBuckets> pages) {
    return pages.stream().map(PageBuckets::getSpan).toList();
  }

  private void readPages(
      DataFileReader reader, List<Column> columns, List<RowRange> pages, PageConsumer consumer) {
    PageCursor cursor = new PageCursor(reader, columns, pages, FETCH_BYTES);
    for (Batch page = cursor.readBatch(); page != null; page = cursor.readBatch()) {
      cancellationCheck.run();
      consumer.acceptPage(cursor.getFirstPosition(), page);
    }
  }

  private KeyHasher createHasher() {
    return new KeyHasher(task.key().columns().size());
  }

  private CompletableFuture<DataFileReader> openReader(DataFile file) {
    return DataFileReader.open(store, file, ReadPriority.BACKGROUND);
  }

  /** Overlaps the requests of some files with the decoding of others. */
  private static <T> List<T> mapFiles(int fileCount, IntFunction<T> mapper) {
    return IntStream.range(0, fileCount)
        .boxed()
        .gather(Gatherers.mapConcurrent(CONCURRENT_FILE_COUNT, mapper::apply))
        .toList();
  }
}
