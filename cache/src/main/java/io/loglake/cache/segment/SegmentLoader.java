package io.loglake.cache.segment;

import com.google.common.collect.ComparisonChain;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockKey;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.CpuAccount;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.micrometer.core.instrument.Counter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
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
import org.jspecify.annotations.Nullable;

/**
 * Builds segment blocks, most urgent first, and then the accounts in turn. A segment has one build
 * at a time, and each skips what is cached by then, which merges concurrent misses. {@link
 * LoadMemory} bounds their heap. There are more threads than cores, so that fetching overlaps
 * decoding. Small segments and lookups have their own threads, so they never wait behind a cold
 * scan. So have <em>deferred</em> builds, which no query waits for and which yield to scans.
 * Thread-safe.
 */
public final class SegmentLoader implements AutoCloseable {
  public static final int SMALL_SEGMENT_ROWS = 100_000;
  private static final int SMALL_COMPACTED_SEGMENT_ROWS = 16_384;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** The arrays that sort a segment or encode one of its columns. */
  private static final int BUILD_BYTES_PER_ROW = 24;

  /** With the request that follows, a block still counts as requested once. */
  private static final float READ_AHEAD_SCORE = 0.9f;

  private static final long INLINE_WAIT_MILLIS = 100;

  private final LoadQueue lookupLoads;
  private final LoadQueue smallLoads;
  private final LoadQueue largeLoads;
  private final ThreadPoolExecutor deferredBuilds;
  private final AtomicLong nextSequence = new AtomicLong();
  private final Counter remoteBytes;
  private final Counter recoveredLoads;
  private final LoadMemory memory;

  /** The CPU time of large loads of evicted blocks for scans, and the time of their disk reads. */
  private final LongAdder missNanos = new LongAdder();

  /** The CPU time of the other large loads for scans, which shared scans would not save. */
  private final LongAdder firstLoadNanos = new LongAdder();

  /** Referenced blocks, which the receiver must release, and the bytes fetched to build them. */
  public record Result(Map<BlockKey, Block> blocks, long fetchedBytes) {
    public void releaseBlocks() {
      blocks.values().forEach(Block::release);
    }
  }

  private record LoadQueue(ThreadPoolExecutor executor, LoadRounds rounds) {
    LoadQueue(ThreadPoolExecutor executor) {
      this(executor, new LoadRounds());
    }
  }

  private record Task(ReadPriority priority, long round, long sequence, Runnable action)
      implements Runnable, Comparable<Task> {
    @Override
    public void run() {
      action.run();
    }

    @Override
    public int compareTo(Task other) {
      return ComparisonChain.start()
          .compare(priority, other.priority)
          .compare(round, other.round)
          .compare(sequence, other.sequence)
          .result();
    }
  }

  public SegmentLoader(NodeContext node) {
    lookupLoads =
        new LoadQueue(createUrgentExecutor("cache-lookup-load-", 4 * node.coreCount() + 12));
    smallLoads = new LoadQueue(createUrgentExecutor("cache-small-load-", 2 * node.coreCount() + 4));
    largeLoads =
        new LoadQueue(
            createExecutor(
                BackgroundThreads.createFactory("cache-large-load-"), 2 * node.coreCount() + 1));
    deferredBuilds =
        createExecutor(
            BackgroundThreads.createDeferredFactory("cache-deferred-"), 1 + node.coreCount() / 2);
    memory = new LoadMemory(node.heapBytes() / 4);
    node.meterRegistry()
        .gauge("loglake.cache.load.memory.bytes", memory, LoadMemory::getReservedBytes);
    node.meterRegistry()
        .more()
        .counter(
            "loglake.cache.miss.seconds",
            List.of(),
            missNanos,
            nanos -> (nanos.sum() + firstLoadNanos.sum()) / 1e9);

    remoteBytes = node.meterRegistry().counter("loglake.cache.loaded.bytes");
    recoveredLoads = node.meterRegistry().counter("loglake.cache.recovered.loads");
    node.meterRegistry()
        .gauge("loglake.cache.queued.loads", largeLoads, queue -> queue.executor.getQueue().size());
  }

  /** Counts a load whose stored segment is corrupt. */
  void recordRecoveredLoad() {
    recoveredLoads.increment();
  }

  public LoadMemory getMemory() {
    return memory;
  }

  public LongAdder getMissNanos() {
    return missNanos;
  }

  /**
   * Acquires the block {@code blockKey}, and loads it and the missing {@code columns} if necessary.
   */
  public CompletableFuture<Result> requestLoad(
      Segment segment,
      BlockKey blockKey,
      List<Column> columns,
      ReadPriority priority,
      float score) {
    return requestLoad(segment, blockKey, columns, priority, CpuAccount.NONE, score);
  }

  /** As the other overload, and charges the load to {@code account}. */
  public CompletableFuture<Result> requestLoad(
      Segment segment,
      BlockKey blockKey,
      List<Column> columns,
      ReadPriority priority,
      CpuAccount account,
      float score) {
    return requestBuild(
        segment,
        priority,
        account,
        score,
        isReload(segment, blockKey, columns),
        builder -> builder.loadFromFiles(blockKey, columns, priority));
  }

  /**
   * As {@link #requestLoad}, on the thread of a scan, whose CPU cache then has the blocks. Returns
   * null unless a stored segment on this machine has all of them, and no other load of it runs.
   * Other scans wait only briefly for this load, because the scan may have a low priority.
   */
  @Nullable Result tryLoadInline(
      Segment segment, BlockKey blockKey, List<Column> columns, ReadContext context, float score) {
    if (context.getPriority() != ReadPriority.SCAN
        || !segment.isStored()
        || !segment.isLocal()
        || segment.runningBuild.get() != null) {
      return null;
    }
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    if (segment.inlineLoad.compareAndExchange(null, completion)
        instanceof CompletableFuture<Boolean> running) {
      context.await(
          running.copy().completeOnTimeout(false, INLINE_WAIT_MILLIS, TimeUnit.MILLISECONDS));
      return null;
    }
    DataFile file = segment.files.getFirst();
    long maxFetchedBytes = file.segmentBytes() * segment.estimatedRowCount / file.rowCount();
    boolean isReserved = memory.tryReserveReadAhead(maxFetchedBytes);
    Map<BlockKey, Block> blocks = new HashMap<>();
    Result result = null;
    try {
      SegmentBuilder builder = new SegmentBuilder(segment, blocks, score);
      LongAdder cpuNanos = isReload(segment, blockKey, columns) ? missNanos : firstLoadNanos;
      long startCpuNanos = THREADS.getCurrentThreadCpuTime();
      if (isReserved && builder.tryLoadWithoutPages(blockKey, columns, context)) {
        cpuNanos.add(THREADS.getCurrentThreadCpuTime() - startCpuNanos);
        remoteBytes.increment((double) builder.getFetchedBytes());
        result = new Result(blocks, builder.getFetchedBytes());
      }
      return result;
    } finally {
      if (result == null) {
        blocks.values().forEach(Block::release);
      }
      memory.releaseReadAhead(isReserved ? maxFetchedBytes : 0);
      segment.inlineLoad.set(null);
      completion.complete(true);
    }
  }

  private static boolean isReload(Segment segment, BlockKey blockKey, List<Column> columns) {
    return segment.blocks.wasEvicted(blockKey)
        || segment.listBlockKeys(columns).stream().anyMatch(segment.blocks::wasEvicted);
  }

  /**
   * Like {@link #requestLoad}, but ranks the blocks below all others and counts as a cost of the
   * query if the segment is large.
   */
  public CompletableFuture<Result> loadRareColumns(
      Segment segment, BlockKey blockKey, List<Column> columns, CpuAccount account) {
    Consumer<SegmentBuilder> action =
        builder -> builder.loadFromFiles(blockKey, columns, ReadPriority.SCAN);
    CompletableFuture<Result> result = new CompletableFuture<>();
    Runnable build =
        () -> runBuild(segment, SegmentReader.RARE_BLOCK_SCORE, action, firstLoadNanos, result);
    submitBuild(segment, ReadPriority.SCAN, account, isSmall(segment), build);
    return result;
  }

  /**
   * Starts a load that no reader waits for yet, unless the segment already has one, or is large and
   * a column is rare.
   */
  public void readAhead(
      Segment segment, BlockKey blockKey, List<Column> columns, ReadContext context) {
    boolean isRare = context.isCostly() || columns.stream().anyMatch(segment.table::isRareColumn);
    if ((!isRare || isSmall(segment)) && segment.hasReadAhead.compareAndSet(false, true)) {
      var _ =
          requestLoad(
                  segment,
                  blockKey,
                  columns,
                  context.getPriority(),
                  context.getCpuAccount(),
                  READ_AHEAD_SCORE)
              .thenAccept(
                  result -> {
                    result.releaseBlocks();
                    if (result.fetchedBytes > 0) {
                      context.recordMiss(result.fetchedBytes);
                    }
                  })
              .whenComplete((_, _) -> segment.hasReadAhead.set(false));
    }
  }

  public CompletableFuture<Result> requestBuild(
      Segment segment, ReadPriority priority, float score, Consumer<SegmentBuilder> action) {
    return requestBuild(segment, priority, CpuAccount.NONE, score, false, action);
  }

  /**
   * As {@link #requestBuild}, for a background thread that waits for the result. A small build that
   * is not deferred runs on that thread, because those of small loads compete with lookups.
   */
  public CompletableFuture<Result> requestBackgroundBuild(
      Segment segment, boolean isDeferred, float score, Consumer<SegmentBuilder> action) {
    if (!isDeferred && !isSmall(segment)) {
      return requestBuild(segment, ReadPriority.BACKGROUND, score, action);
    }
    CompletableFuture<Result> result = new CompletableFuture<>();
    submitTask(
        isDeferred ? deferredBuilds : Runnable::run,
        segment,
        createBackgroundTask(() -> runBuild(segment, score, action, null, result)));
    return result;
  }

  /** Runs {@code action}, which must not wait for a deferred build, on the threads of those. */
  public CompletableFuture<Void> runDeferred(Runnable action) {
    return CompletableFuture.runAsync(
        action, task -> deferredBuilds.execute(createBackgroundTask(task)));
  }

  private Task createBackgroundTask(Runnable action) {
    return new Task(ReadPriority.BACKGROUND, 0, nextSequence.getAndIncrement(), action);
  }

  private CompletableFuture<Result> requestBuild(
      Segment segment,
      ReadPriority priority,
      CpuAccount account,
      float score,
      boolean isReload,
      Consumer<SegmentBuilder> action) {
    LongAdder cpuNanos =
        priority != ReadPriority.SCAN ? null : isReload ? missNanos : firstLoadNanos;
    CompletableFuture<Result> result = new CompletableFuture<>();
    submitBuild(
        segment, priority, account, true, () -> runBuild(segment, score, action, cpuNanos, result));
    return result;
  }

  /** Adds the CPU time of a large build to {@code cpuNanos}, unless that is null. */
  private void runBuild(
      Segment segment,
      float score,
      Consumer<SegmentBuilder> action,
      @Nullable LongAdder cpuNanos,
      CompletableFuture<Result> result) {
    Map<BlockKey, Block> blocks = new HashMap<>();
    try {

      SegmentBuilder builder = new SegmentBuilder(segment, blocks, score);
      long startCpuNanos = THREADS.getCurrentThreadCpuTime();
      if (segment.keys != null) {
        action.accept(builder);
      } else {
        memory.runReserved(
            isSmall(segment), estimateBuildBytes(segment), () -> action.accept(builder));
      }
      if (cpuNanos != null && !isSmall(segment)) {
        cpuNanos.add(THREADS.getCurrentThreadCpuTime() - startCpuNanos);
      }
      remoteBytes.increment((double) builder.getFetchedBytes());
      result.complete(new Result(blocks, builder.getFetchedBytes()));
    } catch (RuntimeException | Error failure) {
      blocks.values().forEach(Block::release);
      result.completeExceptionally(failure);
    }
  }

  @Override
  public void close() {
    // Queued loads still run, so that no request is left pending.
    List.of(lookupLoads, smallLoads, largeLoads).forEach(queue -> queue.executor.shutdown());
    deferredBuilds.shutdown();
  }

  private void submitBuild(
      Segment segment,
      ReadPriority priority,
      CpuAccount account,
      boolean isShared,
      Runnable build) {
    LoadQueue queue = isLookup(segment) ? lookupLoads : isSmall(segment) ? smallLoads : largeLoads;
    long round = queue.rounds.assignRound(account);
    Runnable chargedBuild =
        () -> {
          queue.rounds.recordStart(round);
          long startCpuNanos = THREADS.getCurrentThreadCpuTime();
          Runnable finishWork = account.startWork();
          build.run();
          account.chargeCpu(THREADS.getCurrentThreadCpuTime() - startCpuNanos, isShared);
          finishWork.run();
        };
    submitTask(
        queue.executor,
        segment,
        new Task(priority, round, nextSequence.getAndIncrement(), chargedBuild));
  }

  /** Queues {@code task} again, at its old position, if {@code segment} has a running build. */
  private static void submitTask(Executor executor, Segment segment, Task task) {
    executor.execute(
        new Task(
            task.priority,
            task.round,
            task.sequence,
            () -> {
              CompletableFuture<Void> runningBuild = tryRunExclusively(segment, task);
              if (runningBuild != null) {
                var _ = runningBuild.thenRun(() -> submitTask(executor, segment, task));
              }
            }));
  }

  /**
   * Runs {@code build} and returns null, or returns the completion of the segment's running build.
   */
  private static @Nullable CompletableFuture<Void> tryRunExclusively(
      Segment segment, Runnable build) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    CompletableFuture<Void> runningBuild =
        segment.runningBuild.compareAndExchange(null, completion);
    if (runningBuild == null) {
      build.run();
      segment.runningBuild.set(null);
      completion.complete(null);
    }
    return runningBuild;
  }

  /** Returns the heap that a build of {@code segment} has reserved when it starts. */
  static long getReservedBytes(Segment segment) {
    return segment.keys != null ? 0 : estimateBuildBytes(segment);
  }

  /** Counts the compressed pages of all columns, which bounds those that a build fetches. */
  private static long estimateBuildBytes(Segment segment) {
    long pageBytesPerRow =
        segment.files.stream()
            .mapToLong(file -> file.sizeBytes() / Math.max(1, file.rowCount()))
            .max()
            .orElse(0);
    return segment.estimatedRowCount * (BUILD_BYTES_PER_ROW + pageBytesPerRow);
  }

  /** Returns whether {@code segment} has only a few pages of some keys or values. */
  public static boolean isLookup(Segment segment) {
    return segment.isPartial() && isSmall(segment);
  }

  /** The many days of a long range must not delay fresh rows, even if each has few rows. */
  public static boolean isSmall(Segment segment) {
    int rowLimit =
        segment.isPartial() || segment.files.getFirst().level() < 2
            ? SMALL_SEGMENT_ROWS
            : SMALL_COMPACTED_SEGMENT_ROWS;
    return segment.files.stream()
        .allMatch(file -> segment.estimatedRowCount * RowWeights.computeRowWeight(file) < rowLimit);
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
