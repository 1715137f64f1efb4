package io.loglake.cache;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.BlockCache;
import io.loglake.cache.block.BlockGroup;
import io.loglake.cache.block.NativeMemory;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Caches the byte ranges of one file that are likely to be read again: those of lookups, and those
 * of a level-0 file, which is read again when compaction takes only a part of a merged segment.
 */
record PageCache(ObjectStore store, BlockCache blocks, BlockGroup pages, boolean cachesAllReads)
    implements ObjectStore {
  /** Below the score of any segment block, so pages are evicted first until they are reused. */
  private static final float INITIAL_SCORE = 0.5f;

  private static final int MAX_RANGE_BYTES = 1 << 20;

  @Override
  public CompletableFuture<List<byte[]>> readRanges(
      String path, List<ByteRange> ranges, ReadPriority priority) {
    if (!cachesAllReads && priority != ReadPriority.LOOKUP) {
      return store.readRanges(path, ranges, priority);
    }
    Map<ByteRange, byte[]> contentByRange = new HashMap<>();
    List<ByteRange> missing = new ArrayList<>();
    for (ByteRange range : ranges) {
      Block block = blocks.tryAcquire(pages, range);
      if (block == null) {
        missing.add(range);
      } else {
        byte[] content = new byte[range.length()];
        NativeMemory.copyBytes(block.getSection(0), content, 0, content.length);
        block.release();
        contentByRange.put(range, content);
      }
    }
    CompletableFuture<List<byte[]>> fetch =
        missing.isEmpty()
            ? CompletableFuture.completedFuture(List.of())
            : store.readRanges(path, missing, priority);
    return fetch.thenApply(
        contents -> {
          for (int index = 0; index < missing.size(); index++) {
            contentByRange.put(missing.get(index), contents.get(index));
            insertRange(missing.get(index), contents.get(index));
          }
          return ranges.stream()
              .map(range -> Objects.requireNonNull(contentByRange.get(range)))
              .toList();
        });
  }

  private void insertRange(ByteRange range, byte[] content) {
    if (content.length <= MAX_RANGE_BYTES) {
      Block block = Block.create(new long[0], MemorySegment.ofArray(content));
      blocks.insertBlock(pages, range, block, INITIAL_SCORE);
      block.release();
    }
  }

  @Override
  public CompletableFuture<Void> writeObject(String path, byte[] content) {
    return store.writeObject(path, content);
  }

  @Override
  public CompletableFuture<byte[]> readObject(String path) {
    return store.readObject(path);
  }

  @Override
  public CompletableFuture<Void> deleteObject(String path) {
    return store.deleteObject(path);
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
    return store.listObjects(prefix);
  }
}
