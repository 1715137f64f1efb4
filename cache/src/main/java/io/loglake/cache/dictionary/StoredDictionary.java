package io.loglake.cache.dictionary;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link ValueDictionary} in code order: {@code numbers}, or {@code text} if it has
 * {@code textOffsets}.
 *
 * @param rowCount the rows that the dictionary has encoded
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredDictionary(long[] numbers, byte[] text, int[] textOffsets, long rowCount) {
  /** The manifest is built on the heap every 30 seconds. */
  private static final long MAX_VALUE_BYTES = 8 << 20;

  /** The field names, the punctuation and {@code rowCount}. */
  private static final long FIXED_JSON_BYTES = 80;

  /** Returns null if {@code dictionary} is too large, or has no capacity left for new values. */
  public static @Nullable StoredDictionary tryCopyFrom(ValueDictionary dictionary) {
    if (dictionary.getValueBytes() > MAX_VALUE_BYTES
        || (dictionary.isFull() && dictionary.getCodeLimit() > 1)) {
      return null;
    }
    ColumnVector values = dictionary.getValues();
    return values instanceof BytesVector text
        ? new StoredDictionary(new long[0], text.bytes(), text.offsets(), dictionary.getRowCount())
        : new StoredDictionary(
            ((LongVector) values).values(), new byte[0], new int[0], dictionary.getRowCount());
  }

  /** Returns an upper bound for the JSON, with base64 text and comma-separated decimals. */
  public long estimateJsonBytes() {
    return FIXED_JSON_BYTES
        + 4L * Math.ceilDiv(text.length, 3)
        + 8L * textOffsets.length
        + 21L * numbers.length;
  }

  /**
   * Fills the empty {@code dictionary}, so that each value has its former code. Returns false if
   * the node's budget has no capacity for all values.
   */
  public boolean tryCopyTo(ValueDictionary dictionary) {
    ColumnVector values =
        textOffsets.length > 0
            ? new BytesVector(text, textOffsets, null, textOffsets.length - 1)
            : new LongVector(numbers, null, numbers.length);
    dictionary.countRows(rowCount, rowCount);
    return values.size() == 0
        || (dictionary.tryInsertValues(values, new int[values.size()])
            && dictionary.tryPublishCodes());
  }
}
