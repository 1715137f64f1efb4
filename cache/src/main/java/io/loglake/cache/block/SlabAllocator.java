package io.loglake.cache.block;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Best-fit allocation of cache-line-aligned native memory from large slabs backed by huge pages.
 * With 4 KiB pages, nearly every access of a kernel would also miss the TLB. The limit applies to
 * resident pages, so it includes fragmentation. Thread-safe.
 */
final class SlabAllocator {
  private static final long SLAB_BYTES = 256 << 20;
  private static final long LINE_BYTES = 64;

  /** The first touch of a page costs more than filling it, so free pages stay for later blocks. */
  private static final long MIN_RETAINED_BYTES = 64 << 20;

  private static final Comparator<Extent> SIZE_ORDER =
      Comparator.comparingLong(Extent::size).thenComparingLong(Extent::address);

  private final ResidentPages pages = new ResidentPages();
  private final Map<Long, Long> slabSizeByAddress = new HashMap<>();
  private final TreeMap<Long, Extent> freeByAddress = new TreeMap<>();

  /** Free extents that may contain resident pages. */
  private final TreeSet<Extent> dirtyExtents = new TreeSet<>(SIZE_ORDER);

  private final TreeSet<Extent> cleanExtents = new TreeSet<>(SIZE_ORDER);
  private long usedBytes;

  private record Extent(long address, long size) {}

  /** Returns no address if the resident size would exceed {@code limitBytes}. */
  synchronized OptionalLong tryAllocate(long sizeBytes, long limitBytes) {
    long size = roundUp(sizeBytes, LINE_BYTES);
    if (usedBytes + size > limitBytes) {
      return OptionalLong.empty();
    }
    Extent extent = takeExtent(size);
    usedBytes += size;
    pages.addRange(extent.address, size);
    releaseFreePages(limitBytes);
    if (pages.getSizeBytes() > limitBytes) {
      free(extent.address, size);
      releaseFreePages(limitBytes);
      return OptionalLong.empty();
    }
    return OptionalLong.of(extent.address);
  }

  /** {@code sizeBytes} is the size that was allocated. */
  synchronized void free(long address, long sizeBytes) {
    long start = address;
    long end = address + roundUp(sizeBytes, LINE_BYTES);
    usedBytes -= end - start;
    Map.Entry<Long, Extent> before = freeByAddress.lowerEntry(address);
    if (before != null
        && before.getKey() + before.getValue().size == start
        && !slabSizeByAddress.containsKey(start)) {
      start = before.getKey();
      removeExtent(before.getValue());
    }
    Extent after = freeByAddress.get(end);
    if (after != null && !slabSizeByAddress.containsKey(end)) {
      end += after.size;
      removeExtent(after);
    }
    addExtent(new Extent(start, end - start), dirtyExtents);
    releaseFreePages(2 * usedBytes + MIN_RETAINED_BYTES);
  }

  synchronized long getResidentBytes() {
    return pages.getSizeBytes();
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  private Extent takeExtent(long size) {
    Extent minimum = new Extent(0, size);
    Extent dirty = dirtyExtents.ceiling(minimum);
    Extent clean = cleanExtents.ceiling(minimum);
    // The pages at the ends of a hole stay resident, so a small hole is filled even if it is clean.
    Extent extent =
        dirty == null
                || (clean != null
                    && clean.size < Math.min(dirty.size, ResidentPages.HUGE_PAGE_BYTES))
            ? clean
            : dirty;
    if (extent == null) {
      freeEmptySlabs();
      extent = allocateSlab(Math.max(SLAB_BYTES, roundUp(size, ResidentPages.HUGE_PAGE_BYTES)));
    }
    removeExtent(extent);
    if (extent.size > size) {
      // The first write to a huge page also makes a part of the rest resident.
      boolean isDirty = extent.equals(dirty) || extent.size >= ResidentPages.HUGE_PAGE_BYTES;
      addExtent(
          new Extent(extent.address + size, extent.size - size),
          isDirty ? dirtyExtents : cleanExtents);
    }
    return new Extent(extent.address, size);
  }

  /** Starts with the largest extents, which splits the fewest huge pages. */
  private void releaseFreePages(long targetBytes) {
    while (pages.getSizeBytes() > targetBytes && !dirtyExtents.isEmpty()) {
      Extent extent = dirtyExtents.last();
      if (pages.releaseRange(extent.address, extent.size, targetBytes)) {
        cleanExtents.add(dirtyExtents.removeLast());
      }
    }
  }

  private void freeEmptySlabs() {
    for (long address : List.copyOf(slabSizeByAddress.keySet())) {
      Extent extent = freeByAddress.get(address);
      if (extent != null && slabSizeByAddress.remove(address, extent.size)) {
        removeExtent(extent);
        pages.releaseRange(address, extent.size, 0);
        Libc.free(address);
      }
    }
  }

  private Extent allocateSlab(long size) {
    long address = Libc.allocateAligned(ResidentPages.HUGE_PAGE_BYTES, size);
    if (address == 0) {
      throw new LogLakeException(
          ErrorCode.OUT_OF_MEMORY, "Cannot allocate cache memory: sizeBytes=" + size);
    }
    slabSizeByAddress.put(address, size);
    return new Extent(address, size);
  }

  private void addExtent(Extent extent, TreeSet<Extent> extents) {
    freeByAddress.put(extent.address, extent);
    extents.add(extent);
  }

  private void removeExtent(Extent extent) {
    freeByAddress.remove(extent.address);
    dirtyExtents.remove(extent);
    cleanExtents.remove(extent);
  }

  private static long roundUp(long value, long unit) {
    return Math.ceilDiv(value, unit) * unit;
  }
}
