package io.loglake.cache.block;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Immutable arrays in one reference-counted native allocation, with a few numbers on the heap that
 * describe them. The creator holds the first reference. Thread-safe.
 */
public final class Block {
  /** Lets word and vector loads read past the end of the last section. */
  private static final int PADDING_BYTES = 128;

  private static final SlabAllocator ALLOCATOR = new SlabAllocator();

  private final long address;
  private final long[] sectionOffsets;
  private final long[] header;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  Block(long[] header, long[] sectionOffsets) {
    this.header = header;
    this.sectionOffsets = sectionOffsets;
    address = ALLOCATOR.allocate(getSizeBytes() + PADDING_BYTES);
  }

  /** Copies {@code sections}, which wrap heap arrays, to native memory. */
  public static Block create(long[] header, MemorySegment... sections) {
    long[] offsets = new long[sections.length + 1];
    for (int index = 0; index < sections.length; index++) {
      offsets[index + 1] = (offsets[index] + sections[index].byteSize() + 63) & ~63L;
    }
    Block block = new Block(header, offsets);
    for (int index = 0; index < sections.length; index++) {
      MemorySegment.copy(
          sections[index],
          0,
          NativeMemory.ALL,
          block.getSection(index),
          sections[index].byteSize());
    }
    return block;
  }

  public long getHeader(int index) {
    return header[index];
  }

  /** Returns the address of a section. */
  public long getSection(int index) {
    return address + sectionOffsets[index];
  }

  public long getSizeBytes() {
    return sectionOffsets[sectionOffsets.length - 1];
  }

  /** Adds a reference unless the memory has been freed. */
  public boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      ALLOCATOR.free(address, getSizeBytes() + PADDING_BYTES);
    }
  }

  boolean isFreed() {
    return referenceCount.get() == 0;
  }

  StoredBlock describeFile(String fileName, long checksum) {
    return new StoredBlock(fileName, checksum, header, sectionOffsets);
  }

  MemorySegment getContent() {
    return NativeMemory.ALL.asSlice(address, getSizeBytes());
  }
}
