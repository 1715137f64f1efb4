package io.loglake.scan;

import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** An object store in memory that counts reads, and can hold back those that are not lookups. */
final class CountingStore implements ObjectStore {
  final AtomicLong readCount = new AtomicLong();
  final AtomicLong readBytes = new AtomicLong();
  final Semaphore blockedReads = new Semaphore(0);
  volatile CompletableFuture<Void> scanGate = CompletableFuture.completedFuture(null);
  private final ObjectStore objects = new MemoryObjectStore();

  @Override
  public CompletableFuture<List<byte[]>> readRanges(
      String path, List<ByteRange> ranges, ReadPriority priority) {
    readCount.incrementAndGet();
    readBytes.addAndGet(ranges.stream().mapToLong(ByteRange::length).sum());
    if (priority == ReadPriority.LOOKUP || scanGate.isDone()) {
      return objects.readRanges(path, ranges, priority);
    }
    blockedReads.release();
    return scanGate.thenCompose(_ -> objects.readRanges(path, ranges, priority));
  }

  @Override
  public CompletableFuture<Void> writeObject(String path, byte[] content) {
    return objects.writeObject(path, content);
  }

  @Override
  public CompletableFuture<byte[]> readObject(String path) {
    return objects.readObject(path);
  }

  @Override
  public CompletableFuture<Void> deleteObject(String path) {
    return objects.deleteObject(path);
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
    return objects.listObjects(prefix);
  }
}
