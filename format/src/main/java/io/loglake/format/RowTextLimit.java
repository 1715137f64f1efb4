package io.loglake.format;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.MapVector;

/** The limit on the text of a row, on which the sizes of pages and cache segments rely. */
public final class RowTextLimit {
  public static final int MAX_TEXT_BYTES = 1 << 20;

  private RowTextLimit() {}

  /** Returns the decoded size of the text and the map entries of each row. */
  public static long[] measureRows(Batch rows) {
    long[] textBytes = new long[rows.rowCount()];
    for (ColumnVector vector : rows.columns()) {
      if (vector instanceof MapVector maps) {
        for (int row = 0; row < textBytes.length; row++) {
          for (int entry = maps.offsets()[row];
              entry < maps.offsets()[row + 1] && !maps.isNull(row);
              entry++) {
            textBytes[row] += getLength(maps.keys(), entry) + getLength(maps.values(), entry);
          }
        }
      } else if (vector instanceof BytesVector || vector instanceof DictionaryVector) {
        for (int row = 0; row < textBytes.length; row++) {
          textBytes[row] += getLength(vector, row);
        }
      }
    }
    return textBytes;
  }

  /** Returns the reason why a row with {@code textBytes} is refused. */
  public static String describeViolation(long textBytes) {
    return "a row can have at most 1 MiB of text: textBytes=" + textBytes;
  }

  private static long getLength(ColumnVector text, int position) {
    if (text instanceof DictionaryVector encoded) {
      return encoded.isNull(position)
          ? 0
          : encoded.dictionary().getLength(encoded.codes()[position]);
    }
    BytesVector flat = (BytesVector) text;
    return flat.isNull(position) ? 0 : flat.getLength(position);
  }
}
