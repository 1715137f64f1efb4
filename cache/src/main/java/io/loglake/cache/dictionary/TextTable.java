package io.loglake.cache.dictionary;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.function.LongConsumer;

/** A {@link ValueTable} of up to 2 GiB of byte strings. */
final class TextTable extends ValueTable {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private volatile int maxValueBytes;

  TextTable(LongConsumer sizeListener) {
    super(sizeListener);
  }

  @Override
  long getValueBytes() {
    return runShared(() -> getEnd(size));
  }

  @Override
  long hashValue(ColumnVector source, int position) {
    BytesVector text = (BytesVector) source;
    int offset = text.offsets()[position];
    int end = text.offsets()[position + 1];
    long hash = mixBits(HASH_SEED + end - offset);
    for (; offset < end - Long.BYTES; offset += Long.BYTES) {
      hash = mixBits(hash ^ (long) WORDS.get(text.bytes(), offset));
    }
    return mixBits(hash ^ readLastWord(text.bytes(), offset, end - offset));
  }

  @Override
  boolean isEqual(int code, ColumnVector source, int position) {
    BytesVector text = (BytesVector) source;
    int length = text.getLength(position);
    if (getEnd(code) - getEnd(code - 1) != length) {
      return false;
    }
    long address = values.getAddress() + getEnd(code - 1);
    int start = text.offsets()[position];
    long differences = 0;
    int offset = 0;
    for (; offset < length - Long.BYTES; offset += Long.BYTES) {
      differences |=
          NativeMemory.getLong(address + offset, 0)
              ^ (long) WORDS.get(text.bytes(), start + offset);
    }
    return differences == 0
        && keepLowBytes(NativeMemory.getLong(address + offset, 0), length - offset)
            == readLastWord(text.bytes(), start + offset, length - offset);
  }

  @Override
  boolean appendValue(ColumnVector source, int position) {
    BytesVector text = (BytesVector) source;
    int start = getEnd(size);
    int length = text.getLength(position);
    if (length > Integer.MAX_VALUE - start) {
      return false;
    }
    values.ensureCapacity(start + length + 1L);
    directory.ensureCapacity(Integer.BYTES * (size + 2L));
    NativeMemory.setBytes(
        values.getAddress() + start, text.bytes(), text.offsets()[position], length);
    NativeMemory.setInt(directory.getAddress(), size + 1, start + length);
    if (length > maxValueBytes) {
      maxValueBytes = length;
    }
    return true;
  }

  int getMaxValueBytes() {
    return maxValueBytes;
  }

  /** Returns the length of the values of {@code codes}, of which adjacent equal ones count once. */
  long measureValues(int[] codes) {
    return runShared(
        () -> {
          long sizeBytes = 0;
          for (int index = 0; index < codes.length; index++) {
            if (index == 0 || codes[index] != codes[index - 1]) {
              int code = Objects.checkIndex(codes[index], size + 1);
              sizeBytes += getEnd(code) - getEnd(code - 1);
            }
          }
          return sizeBytes;
        });
  }

  @Override
  ColumnVector readValues(int[] codes, int count) {
    int[] starts = new int[count];
    int[] offsets = new int[count + 1];
    for (int index = 0; index < count; index++) {
      starts[index] = getEnd(codes[index] - 1);
      offsets[index + 1] = Math.addExact(offsets[index], getEnd(codes[index]) - starts[index]);
    }
    byte[] bytes = new byte[offsets[count]];
    for (int start = 0, end = 1; start < count; start = end++) {
      while (end < count && codes[end] == codes[end - 1] + 1) {
        end++;
      }
      NativeMemory.copyBytes(
          values.getAddress() + starts[start],
          bytes,
          offsets[start],
          offsets[end] - offsets[start]);
    }
    return new BytesVector(bytes, offsets, findNulls(codes, count), count);
  }

  @Override
  void trimValues() {
    values.resize(getEnd(size) + 1L);
    directory.resize(Integer.BYTES * (size + 1L));
  }

  @Override
  void prefetchValues(int[] codes, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      // The end of code 1 stands in for NULL, and for the start of code 1.
      sum +=
          NativeMemory.getUnsignedByte(values.getAddress(), getEnd(Math.max(1, codes[index] - 1)));
    }
    Prefetcher.keepLoads(sum);
  }

  /** Folds the 128-bit product, so that every bit of the result depends on every input bit. */
  private static long mixBits(long value) {
    return Math.unsignedMultiplyHigh(value, HASH_MULTIPLIER) ^ value * HASH_MULTIPLIER;
  }

  private int getEnd(int code) {
    return code <= 0 ? 0 : NativeMemory.getInt(directory.getAddress(), code);
  }

  /** Returns the 0 to 8 bytes from {@code offset} as a little-endian number. */
  private static long readLastWord(byte[] bytes, int offset, int length) {
    if (offset <= bytes.length - Long.BYTES) {
      return keepLowBytes((long) WORDS.get(bytes, offset), length);
    }
    long word = 0;
    for (int index = 0; index < length; index++) {
      word |= (bytes[offset + index] & 0xffL) << Byte.SIZE * index;
    }
    return word;
  }

  /** Shifts twice, because a shift by 64 would change nothing. */
  private static long keepLowBytes(long word, int byteCount) {
    return word & ~(-1L << 4 * byteCount << 4 * byteCount);
  }
}
