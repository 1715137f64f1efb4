package io.loglake.cache.stored;

import io.loglake.cache.block.NativeArray;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.PackedArray;

/** Unpacks integers with vector instructions, from a copy of the slice in native memory. */
final class VectorSliceInput extends SliceInput implements AutoCloseable {
  private final NativeArray copy = new NativeArray();

  /** The address of position 0 of the source. */
  private long origin;

  VectorSliceInput(String path) {
    super(path);
  }

  @Override
  void openSlice(byte[] content, int offset, int length) {
    super.openSlice(content, offset, length);
    copy.ensureCapacity(length);
    NativeMemory.setBytes(copy.getAddress(), content, offset, length);
    origin = copy.getAddress() - getSource().getPosition();
  }

  @Override
  void unpackInts(int start, int bits, int count, int[] target, int targetIndex) {
    new PackedArray(origin + start, bits).unpackElements(0, count, target, targetIndex);
  }

  @Override
  public void close() {
    copy.close();
  }
}
