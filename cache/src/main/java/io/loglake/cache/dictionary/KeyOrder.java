package io.loglake.cache.dictionary;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import java.util.Arrays;

/** The order of bucket keys within a bucket: NULL first, numbers signed, text by unsigned bytes. */
public final class KeyOrder {
  private KeyOrder() {}

  /** Compares keys of vectors without dictionary encoding. */
  public static int compareKeys(
      ColumnVector left, int leftPosition, ColumnVector right, int rightPosition) {
    if (left.isNull(leftPosition) || right.isNull(rightPosition)) {
      return Boolean.compare(right.isNull(rightPosition), left.isNull(leftPosition));
    }
    if (left instanceof LongVector longs) {
      return Long.compare(
          longs.values()[leftPosition], ((LongVector) right).values()[rightPosition]);
    }
    BytesVector leftText = (BytesVector) left;
    BytesVector rightText = (BytesVector) right;
    return Arrays.compareUnsigned(
        leftText.bytes(),
        leftText.offsets()[leftPosition],
        leftText.offsets()[leftPosition + 1],
        rightText.bytes(),
        rightText.offsets()[rightPosition],
        rightText.offsets()[rightPosition + 1]);
  }

  /** Returns {@code keys} without dictionary encoding. */
  public static ColumnVector flattenKeys(ColumnVector keys) {
    return keys instanceof DictionaryVector encoded ? encoded.flatten() : keys;
  }
}
