package io.loglake.cache.dictionary;

import io.loglake.cache.block.NativeMemory;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import java.util.function.LongConsumer;

/** A {@link ValueTable} of 64-bit integers, which are stored at the index of their code. */
final class NumberTable extends ValueTable {
  /** Values from 0 to below this are also found without hashing. */
  private static final int SMALL_VALUE_LIMIT = 1 << 16;

  NumberTable(LongConsumer sizeListener) {
    super(sizeListener);
  }

  @Override
  long getValueBytes() {
    return (long) Long.BYTES * getSize();
  }

  @Override
  long hashValue(ColumnVector source, int position) {
    return hashNumber(((LongVector) source).values()[position]);
  }

  @Override
  boolean isEqual(int code, ColumnVector source, int position) {
    return NativeMemory.getLong(values.getAddress(), code)
        == ((LongVector) source).values()[position];
  }

  @Override
  boolean appendValue(ColumnVector source, int position) {
    values.ensureCapacity(Long.BYTES * (size + 2L));
    long number = ((LongVector) source).values()[position];
    NativeMemory.setLong(values.getAddress(), size + 1, number);
    if (number >= 0 && number < SMALL_VALUE_LIMIT) {
      long oldSizeBytes = directory.getSizeBytes();
      if (Integer.BYTES * number >= oldSizeBytes) {
        directory.resize(Integer.BYTES * 2 * Long.highestOneBit(number | 1));
        directory.asSegment().asSlice(oldSizeBytes).fill((byte) 0);
      }
      NativeMemory.setInt(directory.getAddress(), number, size + 1);
    }
    return true;
  }

  /**
   * Every row of a coded integer column is looked up, so a small table has a loop without a virtual
   * call.
   */
  @Override
  boolean lookUpValues(ColumnVector source, int[] codes) {
    if (size == 0 || size >= ValueDictionary.SMALL_CODE_LIMIT) {
      return super.lookUpValues(source, codes);
    }
    int minCode = 1;
    long[] numbers = ((LongVector) source).values();
    boolean[] nulls = ((LongVector) source).nulls();
    long smallCodes = directory.getAddress();
    long smallLimit = directory.getSizeBytes() / Integer.BYTES;
    for (int position = 0, count = source.size(); position < count; position++) {
      if (nulls != null && nulls[position]) {
        continue;
      }
      long number = numbers[position];
      int code;
      if (Long.compareUnsigned(number, smallLimit) < 0) {
        code = NativeMemory.getInt(smallCodes, number);
      } else {
        code =
            nulls == null && position > 0 && number == numbers[position - 1]
                ? codes[position - 1]
                : findCode(number);
      }
      codes[position] = code;
      minCode = Math.min(minCode, code);
    }
    return minCode > 0;
  }

  @Override
  ColumnVector readValues(int[] codes, int count) {
    long[] numbers = new long[count];
    for (int index = 0; index < count && size > 0; index++) {
      numbers[index] =
          codes[index] == 0 ? 0 : NativeMemory.getLong(values.getAddress(), codes[index]);
    }
    return new LongVector(numbers, findNulls(codes, count), count);
  }

  @Override
  void trimValues() {
    for (long number = 0; number < directory.getSizeBytes() / Integer.BYTES; number++) {
      if (NativeMemory.getInt(directory.getAddress(), number) > size) {
        NativeMemory.setInt(directory.getAddress(), number, 0);
      }
    }
    values.resize(Long.BYTES * (size + 1L));
  }

  private int findCode(long number) {
    for (int slot = getFirstSlot(hashNumber(number)); ; slot = (slot + 1) & slotMask) {
      int code = getSlot(slot) & slotMask;
      if (code == 0 || NativeMemory.getLong(values.getAddress(), code) == number) {
        return code;
      }
    }
  }

  private static long hashNumber(long number) {
    return (number ^ HASH_SEED) * HASH_MULTIPLIER;
  }
}
