package io.loglake.ingest.json;

import io.loglake.core.table.Column;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The values of one column in the batch being built. A row is NULL until it is set. */
final class ColumnBuffer {
  final Column column;
  final TypeKind kind;

  /** The largest absolute value, unscaled, that fits the type whatever its sign. */
  final long maxMagnitude;

  final MapBuffer entries;

  /**
   * The number of the last record with a field for this column, and of one whose name differed in
   * case.
   */
  long lastRecord = -1;

  long lastInexactRecord = -1;

  /** Why the current record's value does not convert. A later duplicate key clears it. */
  @Nullable String error;

  private final boolean[] isSet;
  private final long[] numbers;
  private final TextBuffer texts = new TextBuffer();

  ColumnBuffer(Column column, int rowCapacity) {
    this.column = column;
    kind = column.type().kind();
    maxMagnitude =
        switch (kind) {
          case INTEGER -> Integer.MAX_VALUE;
          case DECIMAL -> Math.powExact(10L, column.type().precision()) - 1;
          default -> Long.MAX_VALUE;
        };
    isSet = new boolean[rowCapacity];
    numbers = new long[kind == TypeKind.VARCHAR || kind == TypeKind.MAP ? 0 : rowCapacity];
    entries = new MapBuffer(kind == TypeKind.MAP ? rowCapacity : 0);
  }

  boolean isNull(int row) {
    return !isSet[row];
  }

  /** Sets a long-backed value or the bits of a double. */
  void setNumber(int row, long value) {
    numbers[row] = value;
    isSet[row] = true;
  }

  void setText(int row, byte[] source, int start, int length) {
    if (texts.size() != row) {
      texts.setSize(row);
    }
    texts.appendValue(source, start, length);
    isSet[row] = true;
  }

  void finishMap(int row) {
    entries.finishRow();
    isSet[row] = true;
  }

  /** Makes the last row NULL again. */
  void clearRow(int row) {
    isSet[row] = false;
    error = null;
    if (kind == TypeKind.VARCHAR) {
      texts.setSize(row);
    } else if (kind == TypeKind.MAP) {
      entries.startRow(row);
    }
  }

  /** Returns a copy of the first {@code rowCount} rows and empties this buffer. */
  ColumnVector takeVector(int rowCount) {
    boolean[] nulls = takeNullFlags(rowCount);
    return switch (kind) {
      case VARCHAR -> {
        texts.setSize(rowCount);
        yield texts.takeVector(nulls);
      }
      case MAP -> entries.takeVector(rowCount, nulls);
      case DOUBLE -> {
        double[] values = new double[rowCount];
        Arrays.setAll(values, row -> Double.longBitsToDouble(numbers[row]));
        yield new DoubleVector(values, nulls, rowCount);
      }
      default -> new LongVector(Arrays.copyOf(numbers, rowCount), nulls, rowCount);
    };
  }

  private boolean @Nullable [] takeNullFlags(int rowCount) {
    int firstNull = 0;
    while (firstNull < rowCount && isSet[firstNull]) {
      firstNull++;
    }
    boolean[] nulls = null;
    if (firstNull < rowCount) {
      nulls = new boolean[rowCount];
      for (int row = 0; row < rowCount; row++) {
        nulls[row] = !isSet[row];
      }
    }
    Arrays.fill(isSet, 0, rowCount, false);
    return nulls;
  }
}
