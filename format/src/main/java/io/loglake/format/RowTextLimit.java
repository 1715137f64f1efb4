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
    rows.columns().forEach(vector -> addLengths(vector, textBytes));
    return textBytes;
  }

  /** Returns the reason why a row with {@code textBytes} is refused. */
  public static String describeViolation(long textBytes) {
    return "a row can have at most 1 MiB of text: textBytes=" + textBytes;
  }

  private static void addLengths(ColumnVector vector, long[] sums) {
    switch (vector) {
      case BytesVector flat -> addFlatLengths(flat, sums);
      case DictionaryVector encoded -> addEncodedLengths(encoded, sums);
      case MapVector maps -> addMapLengths(maps, sums);
      default -> {}
    }
  }

  private static void addFlatLengths(BytesVector text, long[] sums) {
    for (int row = 0; row < sums.length; row++) {
      sums[row] += text.isNull(row) ? 0 : text.getLength(row);
    }
  }

  private static void addEncodedLengths(DictionaryVector text, long[] sums) {
    int[] codes = text.codes();
    int[] offsets = text.dictionary().offsets();
    for (int row = 0; row < sums.length; row++) {
      sums[row] += codes[row] < 0 ? 0 : offsets[codes[row] + 1] - offsets[codes[row]];
    }
  }

  private static void addMapLengths(MapVector maps, long[] sums) {
    int[] offsets = maps.offsets();
    long[] entrySums = new long[offsets[sums.length]];
    addLengths(maps.keys(), entrySums);
    addLengths(maps.values(), entrySums);
    for (int row = 0; row < sums.length; row++) {
      int endEntry = maps.isNull(row) ? 0 : offsets[row + 1];
      for (int entry = offsets[row]; entry < endEntry; entry++) {
        sums[row] += entrySums[entry];
      }
    }
  }
}
