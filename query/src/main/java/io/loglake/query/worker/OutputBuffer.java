package io.loglake.query.worker;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.Cancellation;
import io.loglake.engine.memory.SpillFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output rows of a task. A streamed buffer blocks its producers when it is full and drops rows
 * once they are read; any other buffer keeps all rows for repeated reads, on disk if memory is
 * scarce. Thread-safe.
 */
final class OutputBuffer {
  static final long PAGE_BYTES = 4 << 20;
  private static final CompletableFuture<Boolean> READY = CompletableFuture.completedFuture(true);

  private static final long MIN_SPILL_BYTES = 256 << 10;
  private static final long PAGES_PER_MEMORY_LIMIT = 64;

  /** Outputs stay until their query ends, so they leave most of its limit to operators. */
  private static final double RESIDENT_LIMIT_SHARE = 0.3;

  private final QueryAccount account;
  private final boolean isStreamed;
  private final long minSpillBytes;
  private final long targetPageBytes;
  private final List<Chunk> pages = new ArrayList<>();
  private final Map<Protocol.Partition, List<List<Chunk>>> pagesByPartition = new HashMap<>();
  private final CompletableFuture<Boolean> isReadable = new CompletableFuture<>();
  private List<Batch> openPage = new ArrayList<>();
  private CompletableFuture<Boolean> changed = new CompletableFuture<>();
  private long openPageBytes;
  private long sizeBytes;
  private long sentPageBytes;
  private boolean isFinished;
  private int spilledPageCount;
  private @Nullable SpillFile spillFile;

  /** Rows in memory or on disk, with their size in memory. */
  private record Chunk(Supplier<List<Batch>> rows, long sizeBytes) {}

  /** With {@code isRanked}, rows stay in memory for as long as {@link #canRank} holds. */
  OutputBuffer(QueryAccount account, boolean isStreamed, boolean isRanked) {
    minSpillBytes = isRanked ? account.getMemoryOwner().getLimitBytes() / 5 : MIN_SPILL_BYTES;
    targetPageBytes = computePageBytes(account.getMemoryOwner().getLimitBytes());
    this.account = account;
    this.isStreamed = isStreamed;
  }

  /** Pages that are being filled or read cannot spill, so a small limit gets small pages. */
  static long computePageBytes(long memoryLimitBytes) {
    return Math.clamp(memoryLimitBytes / PAGES_PER_MEMORY_LIMIT, MIN_SPILL_BYTES, PAGE_BYTES);
  }

  /**
   * Completes with true when the output is complete, or with false when a streamed buffer is full.
   */
  CompletableFuture<Boolean> getReadableSignal() {
    return isReadable;
  }

  /** Adds rows and returns a future that completes when the producer may continue. */
  CompletableFuture<Boolean> addBatch(Batch batch) {
    account.checkCanceled();
    long batchBytes = batch.getSizeBytes();
    if (batchBytes > 2 * PAGE_BYTES && batch.rowCount() > 1) {
      int sliceRowCount = (int) Math.max(1, batch.rowCount() * PAGE_BYTES / batchBytes);
      CompletableFuture<Boolean> hasCapacity = READY;
      for (int start = 0; start < batch.rowCount(); start += sliceRowCount) {
        hasCapacity =
            addBatch(
                Batches.slice(batch, start, Math.min(sliceRowCount, batch.rowCount() - start)));
      }
      return hasCapacity;
    }
    account.reserveMemory(batchBytes);
    synchronized (this) {
      openPage.add(batch);
      sizeBytes += batchBytes;
      openPageBytes += batchBytes;
      if (openPageBytes >= targetPageBytes) {
        closePage();
        spillIfScarce();
      }
      if (!isStreamed || sizeBytes < 2 * targetPageBytes) {
        return READY;
      }
    }
    isReadable.complete(false);
    return waitUntil(() -> sizeBytes < 2 * targetPageBytes);
  }

  /** Moves all rows so far to disk if memory is scarce. */
  synchronized void spillIfScarce() {
    if (isStreamed || sizeBytes <= minSpillBytes || !isMemoryScarce()) {
      return;
    }
    if (!openPage.isEmpty()) {
      closePage();
    }
    for (; spilledPageCount < pages.size(); spilledPageCount++) {
      Chunk page = pages.get(spilledPageCount);
      pages.set(spilledPageCount, spillRows(page.rows.get(), page.sizeBytes));
      account.releaseMemory(page.sizeBytes);
    }
  }

  /** Returns whether the rows of a ranked buffer are few enough to compute their bounds. */
  synchronized boolean canRank() {
    return sizeBytes <= minSpillBytes;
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
    return readChunks(pages);
  }

  /** Blocks until the page exists. */
  Page readPage(int pageIndex) {
    account.await(waitUntil(() -> pageIndex < pages.size()));
    synchronized (this) {
      List<Batch> rows = pages.get(pageIndex).rows.get();
      if (isStreamed) {
        long pageBytes = pages.set(pageIndex, new Chunk(List::of, 0)).sizeBytes;
        sizeBytes -= pageBytes;
        // A page stays on the heap while it is sent, which has ended when the next is requested.
        account.releaseMemory(sentPageBytes);
        sentPageBytes = pageBytes;
        signalChange();
      }
      return new Page(rows, isFinished && pageIndex == pages.size() - 1);
    }
  }

  /** Returns a page of one hash partition of a finished buffer. */
  Page readPartition(Protocol.Partition partition, int pageIndex) {
    List<List<Chunk>> partitionPages = getPartitionPages(partition);
    return new Page(
        readChunks(partitionPages.get(pageIndex)), pageIndex == partitionPages.size() - 1);
  }

  BatchStream openPartition(Protocol.Partition partition) {
    return new ConcatenatedStream(
        getPartitionPages(partition).stream()
            .flatMap(List::stream)
            .<Supplier<BatchStream>>map(chunk -> () -> BatchStream.of(chunk.rows.get()))
            .toList(),
        1);
  }

  /** The first call computes all partitions. */
  private synchronized List<List<Chunk>> getPartitionPages(Protocol.Partition partition) {
    if (!pagesByPartition.containsKey(partition)) {
      List<List<Chunk>> chunks =
          Stream.<List<Chunk>>generate(ArrayList::new).limit(partition.count()).toList();
      for (Chunk page : pages) {
        account.checkCanceled();
        // A driver's context could yield its core, while other drivers wait for this monitor.
        List<List<Batch>> parts =
            ScopedValue.where(Cancellation.CONTEXT, account)
                .call(
                    () ->
                        Protocol.partitionRows(
                            page.rows.get(), partition.keyColumns(), partition.count()));
        for (int index = 0; index < parts.size(); index++) {
          if (!parts.get(index).isEmpty()) {
            chunks.get(index).add(storeRows(parts.get(index)));
          }
        }
      }
      for (int index = 0; index < chunks.size(); index++) {
        pagesByPartition.put(
            new Protocol.Partition(partition.keyColumns(), index, partition.count()),
            groupChunks(chunks.get(index)));
      }
    }
    return Objects.requireNonNull(pagesByPartition.get(partition));
  }

  private List<List<Chunk>> groupChunks(List<Chunk> chunks) {
    List<List<Chunk>> groups = new ArrayList<>(List.of(new ArrayList<>()));
    long groupBytes = 0;
    for (Chunk chunk : chunks) {
      if (groupBytes > 0 && groupBytes + chunk.sizeBytes > targetPageBytes) {
        groups.add(new ArrayList<>());
        groupBytes = 0;
      }
      groups.getLast().add(chunk);
      groupBytes += chunk.sizeBytes;
    }
    return groups;
  }

  private Chunk storeRows(List<Batch> rows) {
    long rowBytes = Protocol.computeSizeBytes(rows);
    if (isMemoryScarce()) {
      return spillRows(rows, rowBytes);
    }
    account.reserveMemory(rowBytes);
    return new Chunk(() -> rows, rowBytes);
  }

  private Chunk spillRows(List<Batch> rows, long rowBytes) {
    if (spillFile == null) {
      spillFile = account.createSpillFile();
    }
    return new Chunk(spillFile.writeRows(rows)::readRows, rowBytes);
  }

  private boolean isMemoryScarce() {
    return spillFile != null || account.getMemoryOwner().isMemoryScarce(RESIDENT_LIMIT_SHARE);
  }

  private static List<Batch> readChunks(List<Chunk> chunks) {
    return chunks.stream().flatMap(chunk -> chunk.rows.get().stream()).toList();
  }

  private void closePage() {
    List<Batch> rows = openPage;
    pages.add(new Chunk(() -> rows, openPageBytes));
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
