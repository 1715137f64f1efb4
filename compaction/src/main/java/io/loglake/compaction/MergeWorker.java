package io.loglake.compaction;

import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.rpc.RpcMethod;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Runs the merge tasks that the planner sends to this node, as many at once as cores and heap
 * allow.
 */
final class MergeWorker implements AutoCloseable {
  /** Not a bulk method: requests are file lists, and returned files are small. */
  static final RpcMethod MERGE = new RpcMethod("compaction.merge", false);

  static final RpcMethod RESOLVE_KEYS = new RpcMethod("compaction.resolve_keys", false);

  /**
   * With the pages in progress and the bitmaps, a {@link KeyTask} takes this many times the heap of
   * its records.
   */
  private static final int KEY_TASK_HEAP_FACTOR = 2;

  private static final int MAX_PATH_ATTEMPT_COUNT = 1000;

  private final Catalog catalog;
  private final ObjectStore store;
  private final ExecutorService executor;

  /** New rows wait for these tasks, which therefore do not queue behind merges. */
  private final ExecutorService keyExecutor;

  private final Counter rowCounter;
  private final Counter byteCounter;

  MergeWorker(
      NodeContext context, CompactionSettings settings, Catalog catalog, ObjectStore store) {
    this.catalog = catalog;
    this.store = store;

    executor =
        Executors.newFixedThreadPool(
            Math.clamp(
                context.heapBytes() / settings.getTaskHeapBytes(),
                1,
                Math.max(1, context.coreCount())),
            Thread.ofPlatform().daemon().name("compaction-merge-", 0).factory());
    keyExecutor =
        Executors.newFixedThreadPool(
            Math.clamp(
                context.heapBytes() / 4 / (KEY_TASK_HEAP_FACTOR * KeyResolver.PASS_BYTES),
                1,
                Math.max(1, context.coreCount())),
            Thread.ofPlatform().daemon().name("compaction-keys-", 0).factory());
    rowCounter = context.meterRegistry().counter("loglake.compaction.rows.written");
    byteCounter = context.meterRegistry().counter("loglake.compaction.bytes.written");
  }

  CompletableFuture<byte[]> handleRequest(byte[] request) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    return response.completeAsync(
        () -> {
          MergeTask task = Json.decode(request, MergeTask.class);
          MergeTask.Result result =
              new MergeRunner(task, store, store, createPathAllocator(task), response::isDone)
                  .runTask();
          result
              .storedFiles()
              .forEach(
                  file -> {
                    rowCounter.increment((double) file.rowCount());
                    byteCounter.increment((double) file.sizeBytes());
                  });
          return Json.encode(result);
        },
        executor);
  }

  CompletableFuture<byte[]> handleKeyRequest(byte[] request) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    Runnable cancellationCheck =
        () -> {
          if (response.isDone()) {
            throw new LogLakeException(
                ErrorCode.QUERY_CANCELED, "The resolution of keys was canceled");
          }
        };
    return response.completeAsync(
        () ->
            Json.encode(
                new KeyResolver(
                        Json.decode(request, KeyTask.class),
                        store,
                        KeyResolver.PASS_BYTES,
                        cancellationCheck)
                    .runTask()),
        keyExecutor);
  }

  /**
   * A path with the task's buckets is stored on the nodes of those buckets. If the task needs spare
   * space and one of them is nearly full, a path without buckets selects other nodes at random.
   */
  private Supplier<String> createPathAllocator(MergeTask task) {
    BucketRange buckets =
        new BucketRange(task.buckets().getFirst().start(), task.buckets().getLast().end());
    Predicate<String> filter =
        task.needsSpareSpace() ? Futures.await(store.fetchSparePathFilter()) : _ -> true;
    return () -> {
      for (int attempt = 0; attempt < MAX_PATH_ATTEMPT_COUNT; attempt++) {
        String randomPath = catalog.allocateFilePath(task.tableId());
        String path = attempt == 0 ? BucketPaths.addBuckets(randomPath, buckets) : randomPath;
        if (filter.test(path)) {
          return path;
        }
      }
      throw new LogLakeException(
          ErrorCode.DISK_FULL,
          "Too few blob nodes have spare space for the output of a merge: tableId="
              + task.tableId());
    };
  }

  @Override
  public void close() {
    executor.shutdownNow();
    keyExecutor.shutdownNow();
  }
}
