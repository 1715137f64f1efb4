package io.loglake.cache.block;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Tracks which pages of the slabs may be resident, and returns pages to the operating system. Not
 * thread-safe.
 */
final class ResidentPages {
  static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final long PAGE_BYTES = HUGE_PAGE_BYTES / Integer.SIZE;
  private static final int ALL_PAGES = -1;

  /** For the address of a huge page, one bit for each of its pages. */
  private final Long2IntMap maskByHugePage = new Long2IntOpenHashMap();

  private long sizeBytes;

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Counts a range that is about to be written. The first write to a huge page maps all of it. */
  void addRange(long address, long rangeBytes) {
    long start = address & -PAGE_BYTES;
    long end = (address + rangeBytes + PAGE_BYTES - 1) & -PAGE_BYTES;
    for (long hugePage = start & -HUGE_PAGE_BYTES; hugePage < end; hugePage += HUGE_PAGE_BYTES) {
      int mask = maskByHugePage.get(hugePage);
      setMask(hugePage, mask == 0 ? ALL_PAGES : mask | computeMask(hugePage, start, end));
    }
  }

  /**
   * Releases the pages that lie within a free range, from its end, until the resident size is at
   * most {@code targetBytes}. Returns whether it released all of them.
   */
  boolean releaseRange(long address, long rangeBytes, long targetBytes) {
    long start = (address + PAGE_BYTES - 1) & -PAGE_BYTES;
    long end = (address + rangeBytes) & -PAGE_BYTES;
    while (start < end && sizeBytes > targetBytes) {
      long hugePage = (end - 1) & -HUGE_PAGE_BYTES;
      long partStart = Math.max(start, hugePage);
      if (setMask(hugePage, maskByHugePage.get(hugePage) & ~computeMask(hugePage, start, end))) {
        Libc.adviseRange(partStart, end - partStart, Libc.MADV_DONTNEED);
      }
      end = partStart;
    }
    return start >= end;
  }

  /** Returns whether the mask changed. */
  private boolean setMask(long hugePage, int mask) {
    int oldMask = mask == 0 ? maskByHugePage.remove(hugePage) : maskByHugePage.put(hugePage, mask);
    sizeBytes += (Integer.bitCount(mask) - Integer.bitCount(oldMask)) * PAGE_BYTES;
    if ((mask == ALL_PAGES) != (oldMask == ALL_PAGES)) {
      // The kernel would otherwise fill a partly released huge page again in the background.
      Libc.adviseRange(
          hugePage, HUGE_PAGE_BYTES, mask == ALL_PAGES ? Libc.MADV_HUGEPAGE : Libc.MADV_NOHUGEPAGE);
    }
    return mask != oldMask;
  }

  private static int computeMask(long hugePage, long start, long end) {
    int firstPage = Math.clamp((start - hugePage) / PAGE_BYTES, 0, Integer.SIZE);
    int endPage = Math.clamp((end - hugePage) / PAGE_BYTES, 0, Integer.SIZE);
    return (int) ((1L << endPage) - (1L << firstPage));
  }
}
