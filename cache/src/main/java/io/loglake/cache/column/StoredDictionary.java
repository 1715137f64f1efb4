package io.loglake.cache.column;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import java.util.Arrays;

/**
 * The values of a {@link ValueDictionary} in code order: {@code numbers}, or {@code text} if it has
 * {@code textOffsets}.
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredDictionary(long[] numbers, byte[] text, int[] textOffsets, boolean isFull) {
  public static StoredDictionary copyFrom(ValueDictionary dictionary) {
    ColumnVector values = dictionary.getValues();
    return values instanceof BytesVector text
        ? new StoredDictionary(
            new long[0],
            Arrays.copyOf(text.bytes(), text.offsets()[text.size()]),
            Arrays.copyOf(text.offsets(), text.size() + 1),
            dictionary.isFull())
        : new StoredDictionary(
            values instanceof LongVector longs
                ? Arrays.copyOf(longs.values(), longs.size())
                : new long[0],
            new byte[0],
            new int[0],
            dictionary.isFull());
  }

  /**
   * Fills the empty {@code dictionary}, so that each value has its former code. Returns false if
   * the node's budget has no room for all values.
   */
  public boolean tryCopyTo(ValueDictionary dictionary) {
    ColumnVector values =
        textOffsets.length > 0
            ? new BytesVector(text, textOffsets, null, textOffsets.length - 1)
            : new LongVector(numbers, null, numbers.length);
    for (int position = 0; position < values.size(); position++) {
      if (dictionary.addValue(values, position) != position + 1) {
        return false;
      }
    }

    return true;
  }
}
