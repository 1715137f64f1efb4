package io.loglake.compaction;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.DataFile;
import io.loglake.core.vector.BatchStream;
import io.loglake.format.DataFileReader;
import io.loglake.format.RowRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Opens the rows of a {@link MergeTask} as sorted streams. A reader retains the decoded
 * dictionaries and the index of its file, and a stream its current pages. If those of all inputs
 * exceed their limits, groups of inputs are first merged into a {@link SortedRun} each.
 */
final class MergeInputs implements AutoCloseable {
  /**
   * One fetch from all inputs together is this part of the target size; two are in memory at a
   * time.
   */
  private static final double FETCH_SHARE = 0.2;

  static final long MIN_HEAP_LIMIT_BYTES = 32 << 20;

  /** The limit of the current pages over that of the dictionaries and indexes. */
  private static final int PAGE_LIMIT_FACTOR = 2;

  private final MergeTask task;
  private final ObjectStore runStore;
  private final Supplier<String> pathAllocator;
  private final Runnable cancellationCheck;
  private final long heapLimitBytes;

  /** The readers that have not been read, in groups that fit the limits or have only one reader. */
  private final Deque<List<DataFileReader>> groups = new ArrayDeque<>();

  private final List<SortedRun> runs = new ArrayList<>();
  private final boolean exceedsHeapLimit;

  private record Input(DataFileReader reader, List<RowRange> pages) {
    double estimateBytes() {
      return RowRange.countRows(pages) * PageCursor.getRowBytes(reader.getFile());
    }
  }

  /** {@code cancellationCheck} throws once the task is canceled. */
  MergeInputs(
      MergeTask task,
      ObjectStore inputStore,
      ObjectStore runStore,
      Supplier<String> pathAllocator,
      Runnable cancellationCheck) {
    this.task = task;
    this.runStore = runStore;
    this.pathAllocator = pathAllocator;
    this.cancellationCheck = cancellationCheck;
    heapLimitBytes = Math.max(MIN_HEAP_LIMIT_BYTES, task.targetFileBytes());
    List<DataFileReader> readers =
        awaitAll(task.inputs().stream().map(file -> openReader(inputStore, file)).toList());
    List<Long> heapBytes =
        awaitAll(
            readers.stream()
                .map(
                    reader ->
                        reader.measureRetainedHeap(
                            task.schema().columns(), task.buckets(), ReadPriority.BACKGROUND))
                .toList());
    exceedsHeapLimit = heapBytes.stream().mapToLong(Long::longValue).sum() > heapLimitBytes;
    // Measuring the pages loads the indexes, which must not all be in memory above the limit.
    List<Long> pageBytes =
        exceedsHeapLimit
            ? Collections.nCopies(readers.size(), PageCursor.FULL_PAGE_HEAP_BYTES)
            : findPages(readers).stream()
                .map(
                    input ->
                        PageCursor.estimatePageHeap(
                            input.reader, task.schema().columns(), input.pages))
                .toList();
    long groupBytes = 0;
    long groupPageBytes = 0;
    for (int index = 0; index < readers.size(); index++) {
      if (groups.isEmpty()
          || groupBytes + heapBytes.get(index) > heapLimitBytes
          || groupPageBytes + pageBytes.get(index) > PAGE_LIMIT_FACTOR * heapLimitBytes) {
        groups.add(new ArrayList<>());
        groupBytes = 0;
        groupPageBytes = 0;
      }
      groups.getLast().add(readers.get(index));
      groupBytes += heapBytes.get(index);
      groupPageBytes += pageBytes.get(index);
    }
  }

  private static CompletableFuture<DataFileReader> openReader(ObjectStore store, DataFile file) {
    return DataFileReader.open(store, file, ReadPriority.BACKGROUND);
  }

  private static <T> List<T> awaitAll(List<CompletableFuture<T>> futures) {
    return futures.stream().map(Futures::await).toList();
  }

  boolean exceedsHeapLimit() {
    return exceedsHeapLimit;
  }

  /** With several inputs, this must follow {@link #openStreams}, or it loads all their indexes. */
  long countRows() {
    return runs.stream().mapToLong(SortedRun::countRows).sum()
        + groups.stream()
            .flatMap(group -> findPages(group).stream())
            .mapToLong(input -> RowRange.countRows(input.pages))
            .sum();
  }

  /** Can be called once. {@code rowFilter} returns the rows to merge of an input. */
  List<BatchStream> openStreams(
      long chunkBytes, BiFunction<DataFile, PageCursor, BatchStream> rowFilter) {
    if (groups.size() == 1) {
      return openCursors(groups.getFirst(), rowFilter);
    }
    int runCount = groups.size();
    while (!groups.isEmpty()) {
      SortedRun run = new SortedRun(task, runStore, pathAllocator, heapLimitBytes / runCount);
      runs.add(run);
      run.writeRows(
          new ChunkMerger(task.schema(), openCursors(groups.remove(), rowFilter), chunkBytes),
          cancellationCheck);
    }
    long windowBytes = (long) (FETCH_SHARE * task.targetFileBytes() / runCount);
    return runs.stream().map(run -> run.openStream(windowBytes)).toList();
  }

  private List<BatchStream> openCursors(
      List<DataFileReader> readers, BiFunction<DataFile, PageCursor, BatchStream> rowFilter) {
    List<Input> inputs = findPages(readers);
    double inputBytes = inputs.stream().mapToDouble(Input::estimateBytes).sum();
    return inputs.stream()
        .map(
            input ->
                rowFilter.apply(
                    input.reader.getFile(),
                    new PageCursor(
                        input.reader,
                        task.schema().columns(),
                        input.pages,
                        (long)
                            (FETCH_SHARE
                                * task.targetFileBytes()
                                * input.estimateBytes()
                                / inputBytes))))
        .toList();
  }

  private List<Input> findPages(List<DataFileReader> readers) {
    return awaitAll(readers.stream().map(this::findPages).toList());
  }

  private CompletableFuture<Input> findPages(DataFileReader reader) {
    return Futures.collectResults(
            task.buckets().stream()
                .map(buckets -> reader.findPages(buckets, ReadPriority.BACKGROUND))
                .toList())
        .thenApply(pages -> new Input(reader, pages.stream().flatMap(List::stream).toList()));
  }

  @Override
  public void close() {
    runs.forEach(SortedRun::deleteFiles);
  }
}
