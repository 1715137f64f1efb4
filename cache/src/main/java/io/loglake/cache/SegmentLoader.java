package io.loglake.cache;

import io.loglake.cache.block.Block;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.micrometer.core.instrument.Counter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Loads segment blocks from files, most urgent first. A segment has one load at a time, which
 * merges concurrent misses. The thread counts bound remote reads and decoding memory; small
 * segments have their own threads, so fresh rows never wait behind a cold scan. Thread-safe.
 */
final class SegmentLoader implements AutoCloseable {
  private static final int SMALL_SEGMENT_ROWS = 100_000;
  private static final int HEAP_BYTES_PER_LOADED_ROW = 200;

  private final ThreadPoolExecutor smallLoads;
  private final ThreadPoolExecutor largeLoads;
  private final AtomicLong nextSequence = new AtomicLong();
  private final Counter remoteBytes;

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
    smallLoads = createExecutor("cache-small-load-", 2 * node.coreCount() + 4);
    largeLoads =
        createExecutor(
            "cache-large-load-",
            Math.clamp(
                node.heapBytes() / ((long) HEAP_BYTES_PER_LOADED_ROW * segmentRows),
                1,
                node.coreCount() + 1));
    remoteBytes = node.meterRegistry().counter("loglake.cache.loaded.bytes");
  }

  /**
   * Loads the block {@code name} and the missing {@code columns}. If another load of the segment is
   * running, completes after it without any block, and the caller looks in the cache again.
   */
  CompletableFuture<Result> requestLoad(
      Segment segment, Object name, List<Column> columns, ReadPriority priority, float score) {
    CompletableFuture<Void> load = new CompletableFuture<>();
    CompletableFuture<Void> runningLoad = segment.runningLoad.compareAndExchange(null, load);
    if (runningLoad != null) {
      return runningLoad.thenApply(_ -> new Result(Map.of(), 0));
    }
    CompletableFuture<Result> result = new CompletableFuture<>();
    Task task =
        new Task(
            priority,
            nextSequence.getAndIncrement(),
            () -> {
              Map<Object, Block> blocks = new HashMap<>();
              Runnable completion;
              try {
                SegmentBuilder builder = new SegmentBuilder(segment, blocks, score);
                builder.loadFromFiles(name, columns, priority);
                remoteBytes.increment((double) builder.getFetchedBytes());
                completion = () -> result.complete(new Result(blocks, builder.getFetchedBytes()));
              } catch (RuntimeException | Error failure) {
                blocks.values().forEach(Block::release);
                completion = () -> result.completeExceptionally(failure);
              }
              segment.runningLoad.set(null);
              completion.run();
              load.complete(null);
            });
    (segment.estimatedRowCount < SMALL_SEGMENT_ROWS ? smallLoads : largeLoads).execute(task);
    return result;
  }

  @Override
  public void close() {
    // Queued loads still run, and fail at their first wait, so that no request is left pending.
    for (ThreadPoolExecutor executor : List.of(smallLoads, largeLoads)) {
      executor.shutdown();
    }
  }

  private static ThreadPoolExecutor createExecutor(String namePrefix, int threadCount) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new PriorityBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(namePrefix, 0).factory(),
            (task, _) -> task.run());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }
}
