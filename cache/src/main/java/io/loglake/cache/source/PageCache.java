package io.loglake.cache.source;

import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the byte ranges that were read from one level-0 file, and answers reads within them. A node
 * reads its whole slice of such a file at once; its shards share the pages, and read them again if
 * compaction takes only a part of a merged segment. Thread-safe.
 */
final class PageCache extends ForwardingObjectStore {
  /** Nothing more is kept beyond this size, where reads are large enough to share few pages. */
  static final int MAX_BYTES = 8 << 20;

  private final NavigableMap<Long, Entry> entryByOffset = new TreeMap<>();
  private final Runnable growthListener;
  private long sizeBytes;
  private boolean isEvicted;

  private record Entry(ByteRange range, CompletableFuture<byte[]> content) {
    boolean contains(ByteRange part) {
      return !content.isCompletedExceptionally()
          && part.offset() + part.length() <= range.offset() + range.length();
    }

    CompletableFuture<byte[]> readPart(ByteRange part) {
      int start = (int) (part.offset() - range.offset());
      return part.equals(range)
          ? content
          : content.thenApply(bytes -> Arrays.copyOfRange(bytes, start, start + part.length()));
    }
  }

  /** {@code growthListener} runs, without a lock, before each read from {@code store}. */
  PageCache(ObjectStore store, Runnable growthListener) {
    super(store);
    this.growthListener = growthListener;
  }

  /** Keeps no ranges from now on, because queries may still reference the file's reader. */
  synchronized void evictPages() {
    isEvicted = true;
    entryByOffset.clear();
    sizeBytes = 0;
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public CompletableFuture<List<byte[]>> readRanges(
      String path, List<ByteRange> ranges, ReadPriority priority) {
    List<CompletableFuture<byte[]>> parts = new ArrayList<>();
    List<ByteRange> missing = new ArrayList<>();
    CompletableFuture<List<byte[]>> fetch = new CompletableFuture<>();
    synchronized (this) {
      for (ByteRange range : ranges) {
        Map.Entry<Long, Entry> floor = entryByOffset.floorEntry(range.offset());
        if (floor != null && floor.getValue().contains(range)) {
          parts.add(floor.getValue().readPart(range));
          continue;
        }
        int index = missing.size();
        missing.add(range);
        parts.add(fetch.thenApply(contents -> contents.get(index)));
        if (!isEvicted && sizeBytes + range.length() <= MAX_BYTES) {
          addEntry(new Entry(range, parts.getLast()));
        }
      }
    }
    if (!missing.isEmpty()) {
      growthListener.run();
      var _ =
          CompletableFuture.completedFuture(missing)
              .thenCompose(_ -> super.readRanges(path, missing, priority))
              .handle(
                  (contents, failure) ->
                      failure == null
                          ? fetch.complete(contents)
                          : fetch.completeExceptionally(failure));
    }
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
  }

  /** Replaces the entries that start within {@code entry}, which would hide it from later reads. */
  private void addEntry(Entry entry) {
    Map<Long, Entry> replaced =
        entryByOffset.subMap(entry.range.offset(), entry.range.offset() + entry.range.length());
    sizeBytes +=
        entry.range.length()
            - replaced.values().stream().mapToLong(old -> old.range.length()).sum();
    replaced.clear();
    entryByOffset.put(entry.range.offset(), entry);
  }
}
