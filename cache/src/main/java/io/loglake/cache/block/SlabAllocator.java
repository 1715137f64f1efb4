package io.loglake.cache.block;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Best-fit allocation of cache-line-aligned native memory from large slabs backed by huge pages.
 * With 4 KiB pages, nearly every access of a kernel would also miss the TLB. Thread-safe.
 */
final class SlabAllocator {
  private static final long SLAB_BYTES = 64 << 20;
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final long LINE_BYTES = 64;

  /** Linux's advice number. Other systems refuse it, and the slab keeps small pages. */
  private static final int MADV_HUGEPAGE = 14;

  private static final MethodHandle ALIGNED_ALLOC =
      link(
          "aligned_alloc",
          FunctionDescriptor.of(
              ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
  private static final MethodHandle MADVISE =
      link(
          "madvise",
          FunctionDescriptor.ofVoid(
              ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));
  private static final MethodHandle FREE =
      link("free", FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG));

  private final Map<Long, Long> slabSizeByAddress = new HashMap<>();
  private final TreeMap<Long, Extent> freeByAddress = new TreeMap<>();
  private final TreeSet<Extent> freeBySize =
      new TreeSet<>(Comparator.comparingLong(Extent::size).thenComparingLong(Extent::address));
  private long freeBytes;
  private long reservedBytes;

  private record Extent(long address, long size) {}

  synchronized long allocate(long sizeBytes) {
    long size = roundUp(sizeBytes, LINE_BYTES);
    Extent extent = freeBySize.ceiling(new Extent(0, size));
    if (extent == null) {
      // Empty slabs that are too small must not add to the peak.
      freeEmptySlabs(0);
      extent = allocateSlab(Math.max(SLAB_BYTES, roundUp(size, HUGE_PAGE_BYTES)));
    } else {
      removeExtent(extent);
    }
    if (extent.size > size) {
      addExtent(new Extent(extent.address + size, extent.size - size));
    }
    return extent.address;
  }

  /** {@code sizeBytes} is the size that was allocated. */
  synchronized void free(long address, long sizeBytes) {
    long start = address;
    long end = address + roundUp(sizeBytes, LINE_BYTES);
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
    addExtent(new Extent(start, end - start));
    // The first touch of a page costs more than filling it, so empty slabs stay for later blocks.
    if (slabSizeByAddress.containsKey(start) && freeBytes > SLAB_BYTES + reservedBytes / 2) {
      freeEmptySlabs(SLAB_BYTES);
    }
  }

  /** Returns the size of all slabs. */
  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** Frees empty slabs for as long as at least {@code minFreeBytes} stay free. */
  private void freeEmptySlabs(long minFreeBytes) {
    for (Extent extent : List.copyOf(freeBySize.tailSet(new Extent(0, SLAB_BYTES)))) {
      if (freeBytes - extent.size >= minFreeBytes
          && slabSizeByAddress.remove(extent.address, extent.size)) {
        removeExtent(extent);
        reservedBytes -= extent.size;
        try {
          FREE.invokeExact(extent.address);
        } catch (Throwable failure) {
          throw LogLakeException.from(failure);
        }
      }
    }
  }

  private Extent allocateSlab(long size) {
    long address;
    try {
      address = (long) ALIGNED_ALLOC.invokeExact(HUGE_PAGE_BYTES, size);
      MADVISE.invokeExact(address, address == 0 ? 0 : size, MADV_HUGEPAGE);
    } catch (Throwable failure) {
      throw LogLakeException.from(failure);
    }
    if (address == 0) {
      throw new LogLakeException(
          ErrorCode.OUT_OF_MEMORY, "Cannot allocate cache memory: sizeBytes=" + size);
    }
    slabSizeByAddress.put(address, size);
    reservedBytes += size;
    return new Extent(address, size);
  }

  private void addExtent(Extent extent) {
    freeByAddress.put(extent.address, extent);
    freeBySize.add(extent);
    freeBytes += extent.size;
  }

  private void removeExtent(Extent extent) {
    freeByAddress.remove(extent.address);
    freeBySize.remove(extent);
    freeBytes -= extent.size;
  }

  private static long roundUp(long value, long unit) {
    return Math.ceilDiv(value, unit) * unit;
  }

  private static MethodHandle link(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
