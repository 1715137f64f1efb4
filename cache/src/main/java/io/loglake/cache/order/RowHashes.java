package io.loglake.cache.order;

import com.google.common.hash.Hashing;
import io.loglake.cache.dictionary.Repeats;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DensePage;
import java.util.Arrays;

/** The hashes by which rows are clustered. They are equal in every process. */
public final class RowHashes {
  private RowHashes() {}

  /**
   * Returns a number for each row of {@code part} that is equal for equal values, however they are
   * encoded. It is the value of an integer, and {@code Long.MIN_VALUE} for NULL.
   */
  public static long[] hashValues(DensePage part) {
    ColumnVector values = part.values();
    long[] hashes;
    if (values instanceof LongVector numbers) {
      hashes = numbers.values();
    } else {
      hashes = new long[values.size()];
      Repeats repeats = new Repeats();
      int count = repeats.findSequences(values);
      int[] starts = repeats.listStarts();
      for (int index = 0; index < count; index++) {
        Arrays.fill(
            hashes,
            starts[index],
            starts[index + 1],
            values instanceof DictionaryVector encoded
                ? hashText(encoded.dictionary(), encoded.codes()[starts[index]])
                : hashText((BytesVector) values, starts[index]));
      }
    }
    if (part.presence() == null) {
      return hashes;
    }
    long[] rowHashes = new long[part.rowCount()];
    int[] indexes = part.listValueIndexes();
    for (int row = 0; row < indexes.length; row++) {
      rowHashes[row] = indexes[row] < 0 ? Long.MIN_VALUE : hashes[indexes[row]];
    }
    return rowHashes;
  }

  private static long hashText(BytesVector text, int position) {
    return Hashing.farmHashFingerprint64()
        .hashBytes(text.bytes(), text.offsets()[position], text.getLength(position))
        .asLong();
  }
}
