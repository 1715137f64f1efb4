package io.loglake.cache.block;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** Evicted blocks that stay in memory until a background thread has written them. Thread-safe. */
final class DiskWriteQueue {
  private final Executor writerThread;
  private final BiConsumer<CacheEntry, Block> writer;
  private final SequencedSet<Write> waitingWrites = new LinkedHashSet<>();
  private long pendingBytes;

  private record Write(CacheEntry entry, Block block) {}

  DiskWriteQueue(Executor writerThread, BiConsumer<CacheEntry, Block> writer) {
    this.writerThread = writerThread;
    this.writer = writer;
  }

  /** Returns the size of the waiting and the running writes. */
  synchronized long getPendingBytes() {
    return pendingBytes;
  }

  /** Takes over a reference to {@code block}, and returns the action that starts its write. */
  synchronized Runnable addWrite(CacheEntry entry, Block block) {
    Write write = new Write(entry, block);
    entry.isWritePending = true;
    pendingBytes += block.getSizeBytes();
    waitingWrites.add(write);
    return () -> writerThread.execute(() -> runWrite(write));
  }

  /** Drops the block that was queued last, and returns false if no write is waiting. */
  boolean cancelLastWrite() {
    Write write;
    synchronized (this) {
      if (waitingWrites.isEmpty()) {
        return false;
      }
      write = waitingWrites.removeLast();
    }
    finishWrite(write);
    return true;
  }

  private void runWrite(Write write) {
    synchronized (this) {
      if (!waitingWrites.remove(write)) {
        return;
      }
    }
    writer.accept(write.entry, write.block);
    finishWrite(write);
  }

  private void finishWrite(Write write) {
    synchronized (this) {
      write.entry.isWritePending = false;
      pendingBytes -= write.block.getSizeBytes();
    }
    write.block.release();
  }
}
