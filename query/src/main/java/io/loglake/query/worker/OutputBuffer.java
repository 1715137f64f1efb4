package io.loglake.query.worker;

import io.loglake.core.vector.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The output rows of a task. A streamed buffer blocks its producers when it is full and drops rows
 * once they are read; any other buffer keeps all rows for repeated reads. Thread-safe.
 */
final class OutputBuffer {
  static final long PAGE_BYTES = 4 << 20;
  private static final CompletableFuture<Boolean> READY = CompletableFuture.completedFuture(true);

  private final QueryAccount account;
  private final boolean isStreamed;
  private final List<List<Batch>> pages = new ArrayList<>();
  private final Map<Protocol.Partition, List<Batch>> partitions = new HashMap<>();
  private final CompletableFuture<Boolean> isReadable = new CompletableFuture<>();
  private List<Batch> openPage = new ArrayList<>();
  private CompletableFuture<Boolean> changed = new CompletableFuture<>();
  private long openPageBytes;
  private long sizeBytes;
  private long sentPageBytes;
  private boolean isFinished;

  OutputBuffer(QueryAccount account, boolean isStreamed) {
    this.account = account;
    this.isStreamed = isStreamed;
  }

  /**
   * Completes with true when the output is complete, or with false when a streamed buffer is full.
   */
  CompletableFuture<Boolean> getReadableSignal() {
    return isReadable;
  }

  /** Adds rows and returns a future that completes when the producer may continue. */
  CompletableFuture<Boolean> addBatch(Batch batch) {
    long batchBytes = batch.getSizeBytes();
    account.reserveMemory(batchBytes);
    synchronized (this) {
      openPage.add(batch);
      sizeBytes += batchBytes;
      openPageBytes += batchBytes;
      if (openPageBytes >= PAGE_BYTES) {
        closePage();
      }
      if (!isStreamed || sizeBytes < 2 * PAGE_BYTES) {
        return READY;
      }
    }
    isReadable.complete(false);
    return waitUntil(() -> sizeBytes < 2 * PAGE_BYTES);
  }

  void finish() {
    synchronized (this) {
      isFinished = true;
      closePage();
    }
    isReadable.complete(true);
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  synchronized List<Batch> getAllRows() {
    return pages.stream().flatMap(List::stream).toList();
  }

  /** Blocks until the page exists. */
  Page readPage(int pageIndex) {
    account.await(waitUntil(() -> pageIndex < pages.size()));
    synchronized (this) {
      List<Batch> rows = pages.get(pageIndex);
      if (isStreamed) {
        long pageBytes = Protocol.computeSizeBytes(pages.set(pageIndex, List.of()));
        sizeBytes -= pageBytes;
        // A page stays on the heap while it is sent, which has ended when the next is requested.
        account.releaseMemory(sentPageBytes);
        sentPageBytes = pageBytes;
        signalChange();
      }
      return new Page(rows, isFinished && pageIndex == pages.size() - 1);
    }
  }

  /** Returns one hash partition of a finished buffer. The first call computes all partitions. */
  synchronized Page readPartition(Protocol.Partition partition) {
    if (!partitions.containsKey(partition)) {
      account.reserveMemory(sizeBytes);
      List<List<Batch>> rows =
          Protocol.partitionRows(getAllRows(), partition.keyColumns(), partition.count());
      for (int index = 0; index < rows.size(); index++) {
        partitions.put(
            new Protocol.Partition(partition.keyColumns(), index, partition.count()),
            rows.get(index));
      }
    }
    return new Page(Objects.requireNonNull(partitions.get(partition)), true);
  }

  private void closePage() {
    pages.add(openPage);
    openPage = new ArrayList<>();
    openPageBytes = 0;
    signalChange();
  }

  private void signalChange() {
    CompletableFuture<Boolean> previous = changed;
    changed = new CompletableFuture<>();
    previous.complete(true);
  }

  private synchronized CompletableFuture<Boolean> waitUntil(BooleanSupplier condition) {
    return condition.getAsBoolean() ? READY : changed.thenCompose(_ -> waitUntil(condition));
  }

  record Page(List<Batch> rows, boolean isLast) {}
}
