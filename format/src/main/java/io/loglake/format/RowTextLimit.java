package io.loglake.format;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.loglake.core.table.Column;
import io.loglake.core.table.FieldPath;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.MapVector;
import java.util.List;
import java.util.stream.IntStream;

/** The limit on the text of a row, on which the sizes of pages and cache segments rely. */
public final class RowTextLimit {
  public static final int MAX_TEXT_BYTES = 1 << 20;

  /** The limit on the text that the columns with a PATH copy from one record. */
  public static final int MAX_PATH_TEXT_BYTES = 40 << 20;

  private RowTextLimit() {}

  /**
   * Returns an upper bound on the number of columns that store one byte of a record: those whose
   * PATH leads to a value that contains it, and the one that matches its field by name.
   */
  public static int computeMaxCopyCount(TableSchema schema) {
    Multiset<List<FieldPath.Step>> paths = HashMultiset.create();
    for (Column column : schema.columns()) {
      TypeKind kind = column.type().kind();
      if (column.path() instanceof String path
          && !column.isHidden()
          && (kind == TypeKind.VARCHAR || kind == TypeKind.MAP)) {
        paths.add(FieldPath.parse(path).steps());
      }
    }
    return 1
        + paths.elementSet().stream()
            .mapToInt(
                steps ->
                    IntStream.rangeClosed(1, steps.size())
                        .map(length -> paths.count(steps.subList(0, length)))
                        .sum())
            .max()
            .orElse(0);
  }

  /** Returns an upper bound on the text of a row that a record of {@code schema} becomes. */
  public static int computeMaxTextBytes(TableSchema schema) {
    return MAX_TEXT_BYTES
        + Math.min(MAX_PATH_TEXT_BYTES, (computeMaxCopyCount(schema) - 1) * MAX_TEXT_BYTES);
  }

  /** Returns the decoded size of the text and the map entries of each row. */
  public static long[] measureRows(Batch rows) {
    long[] textBytes = new long[rows.rowCount()];
    rows.columns().forEach(vector -> addLengths(vector, textBytes));
    return textBytes;
  }

  /** Returns the reason why a row with {@code textBytes} is refused. */
  public static String describeViolation(long textBytes) {
    return describeViolation(textBytes, MAX_TEXT_BYTES);
  }

  /** {@code maxTextBytes} is a result of {@link #computeMaxTextBytes}. */
  public static String describeViolation(long textBytes, int maxTextBytes) {
    return "a row can have at most "
        + (maxTextBytes >> 20)
        + " MiB of text: textBytes="
        + textBytes;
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
