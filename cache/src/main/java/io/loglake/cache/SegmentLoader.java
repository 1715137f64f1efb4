package io.loglake.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockGroup;
import io.loglake.cache.column.RowMapping;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.micrometer.core.instrument.Counter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Builds segment blocks, most urgent first. A segment has one build at a time, and each skips what
 * is cached by then, which merges concurrent misses. The thread counts bound remote reads, and
 * {@link LoadMemory} the heap; there are more threads than cores, so that fetching overlaps
 * decoding. Small segments and lookups have their own threads, so they never wait behind a cold
 * scan. Thread-safe.
 */
final class SegmentLoader implements AutoCloseable {
  static final int SMALL_SEGMENT_ROWS = 100_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Duration ROW_MAPPING_TIMEOUT = Duration.ofSeconds(5);
  private static final int HEAP_BYTES_PER_LOADED_ROW = 170;

  /** The arrays of a build that needs no sort, without its compressed pages. */
  private static final int BUILD_BYTES_PER_ROW = 24;

  /** With the request that follows, a block still counts as requested once. */
  private static final float READ_AHEAD_SCORE = 0.9f;

  private final ThreadPoolExecutor lookupLoads;
  private final ThreadPoolExecutor smallLoads;
  private final ThreadPoolExecutor largeLoads;
  private final AtomicLong nextSequence = new AtomicLong();
  private final Counter remoteBytes;
  private final LoadMemory memory;

  /** The decoded row order of recently built segments, whose other columns tend to follow. */
  final Cache<Segment, RowMapping> rowMappings;

  /** The CPU time of large loads for scans, and the time of their disk reads. */
  final LongAdder missNanos = new LongAdder();

  /** Referenced blocks, which the receiver must release, and the bytes fetched to build them. */
  record Result(Map<Object, Block> blocks, long fetchedBytes) {
    void releaseBlocks() {
      blocks.values().forEach(Block::release);
    }
  }

  private record Task(ReadPriority priority, long sequence, Runnable action)
      implements Runnable, Comparable<Task> {
    @Override
    public void run() {
      action.run();
    }

    @Override
    public int compareTo(Task other) {
      return priority != other.priority
          ? priority.compareTo(other.priority)
          : Long.compare(sequence, other.sequence);
    }
  }

  SegmentLoader(NodeContext node, int segmentRows) {
    memory = new LoadMemory(node.heapBytes() / 4);
    node.meterRegistry()
        .gauge("loglake.cache.load.memory.bytes", memory, LoadMemory::getReservedBytes);
    lookupLoads = createUrgentExecutor("cache-lookup-load-", 4 * node.coreCount() + 12);
    smallLoads = createUrgentExecutor("cache-small-load-", 2 * node.coreCount() + 4);
    largeLoads =
        createExecutor(
            BackgroundThreads.createFactory("cache-large-load-"),
            Math.clamp(
                node.heapBytes() / ((long) HEAP_BYTES_PER_LOADED_ROW * segmentRows),
                1,
                2 * node.coreCount() + 1));
    node.meterRegistry()
        .more()
        .counter("loglake.cache.miss.seconds", List.of(), missNanos, nanos -> nanos.sum() / 1e9);
    rowMappings =
        Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(node.heapBytes() / 32)
            .<Segment, RowMapping>weigher((_, rows) -> Ints.saturatedCast(rows.getSizeBytes()))
            .expireAfterAccess(ROW_MAPPING_TIMEOUT)
            .executor(Runnable::run)
            .build();
    remoteBytes = node.meterRegistry().counter("loglake.cache.loaded.bytes");
    node.meterRegistry()
        .gauge("loglake.cache.queued.loads", largeLoads, executor -> executor.getQueue().size());
  }

  /** Acquires the block {@code name}, and loads it and the missing {@code columns} if necessary. */
  CompletableFuture<Result> requestLoad(
      Segment segment, Object name, List<Column> columns, ReadPriority priority, float score) {
    return requestBuild(
        segment,
        priority,
        score,
        builder -> builder.loadFromFiles(name, addSharedColumns(segment, columns), priority));
  }

  /** Starts a load that no reader waits for yet, unless the segment already has one. */
  void readAhead(Segment segment, Object name, List<Column> columns, ReadPriority priority) {
    if (segment.hasReadAhead.compareAndSet(false, true)) {
      var _ =
          requestLoad(segment, name, columns, priority, READ_AHEAD_SCORE)
              .thenAccept(Result::releaseBlocks)
              .whenComplete((_, _) -> segment.hasReadAhead.set(false));
    }
  }

  CompletableFuture<Result> requestBuild(
      Segment segment, ReadPriority priority, float score, Consumer<SegmentBuilder> action) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    submitBuild(
        segment,
        priority,
        nextSequence.getAndIncrement(),
        () -> {
          Map<Object, Block> blocks = new HashMap<>();
          try {
            segment.table.blocks.checkPinnedBytes();
            SegmentBuilder builder = new SegmentBuilder(segment, blocks, score);
            long startCpuNanos = THREADS.getCurrentThreadCpuTime();
            if (segment.keys != null) {
              action.accept(builder);
            } else {
              memory.runReserved(
                  isSmall(segment), estimateBuildBytes(segment), () -> action.accept(builder));
            }
            if (priority == ReadPriority.SCAN && !isSmall(segment)) {
              missNanos.add(THREADS.getCurrentThreadCpuTime() - startCpuNanos);
            }
            remoteBytes.increment((double) builder.getFetchedBytes());
            result.complete(new Result(blocks, builder.getFetchedBytes()));
          } catch (RuntimeException | Error failure) {
            blocks.values().forEach(Block::release);
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  @Override
  public void close() {
    // Queued loads still run, so that no request is left pending.
    List.of(lookupLoads, smallLoads, largeLoads).forEach(ThreadPoolExecutor::shutdown);
  }

  private void submitBuild(Segment segment, ReadPriority priority, long sequence, Runnable build) {
    Executor executor =
        segment.keys != null ? lookupLoads : isSmall(segment) ? smallLoads : largeLoads;
    executor.execute(
        new Task(
            priority,
            sequence,
            () -> {
              CompletableFuture<Void> completion = new CompletableFuture<>();
              CompletableFuture<Void> runningBuild =
                  segment.runningBuild.compareAndExchange(null, completion);
              if (runningBuild != null) {
                var _ = runningBuild.thenRun(() -> submitBuild(segment, priority, sequence, build));
                return;
              }
              build.run();
              segment.runningBuild.set(null);
              completion.complete(null);
            }));
  }

  /** While the cache fills, one request fetches what the other scans of the shard will need. */
  private static List<Column> addSharedColumns(Segment segment, List<Column> columns) {
    TableCache table = segment.table;
    return segment.keys == null
            && table.blocks.hasFreeMemory()
            && table.getRetention(segment.shard) == BlockGroup.Retention.SHARED_SCAN
        ? Stream.concat(
                columns.stream(), table.columnUsage.getColumnsInUse(table.clock.millis()).stream())
            .toList()
        : columns;
  }

  /** Returns the heap that all large builds together may use. */
  long getMaxBuildBytes() {
    return memory.getMaxBuildBytes();
  }

  private static long estimateBuildBytes(Segment segment) {
    boolean isSorted = Stream.of(Segment.Structure.values()).allMatch(segment.blocks::contains);
    return segment.estimatedRowCount
        * segment.files.stream()
            .mapToLong(
                file ->
                    file.sizeBytes() / Math.max(1, file.rowCount())
                        + (isSorted
                            ? BUILD_BYTES_PER_ROW
                            : FileSet.computeSortBytesPerRow(segment.table, file)))
            .max()
            .orElse(0);
  }

  private static boolean isSmall(Segment segment) {
    return segment.files.stream()
        .allMatch(
            file ->
                segment.estimatedRowCount * FileSet.computeRowWeight(file) < SMALL_SEGMENT_ROWS);
  }

  /** Starts all threads now, as one that a scan started would inherit the scan's low priority. */
  private static ThreadPoolExecutor createUrgentExecutor(String namePrefix, int threadCount) {
    ThreadPoolExecutor executor =
        createExecutor(Thread.ofPlatform().daemon().name(namePrefix, 0).factory(), threadCount);
    executor.prestartAllCoreThreads();
    return executor;
  }

  private static ThreadPoolExecutor createExecutor(ThreadFactory threads, int threadCount) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new PriorityBlockingQueue<>(),
        threads,
        (task, _) -> task.run());
  }
}
