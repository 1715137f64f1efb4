package io.loglake.ingest.json;

import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The values of one column in the batch being built. A row is NULL until it is set. */
final class ColumnBuffer {
  static final int MAX_ROW_CAPACITY = 4096;

  private static final boolean[] NO_NULLS = new boolean[MAX_ROW_CAPACITY];

  final Column column;
  final TypeKind kind;
  final boolean roundsDecimals;

  /** Whether any text is a value, unlike in a column that stores another type as text. */
  final boolean isPlainText;

  final boolean isReal;

  /** Whether a DATE is a number of days, and JSON the content of a string, as Debezium has them. */
  final boolean readsChangeEvents;

  /** The largest absolute value, unscaled, that fits the type whatever its sign. */
  final long maxMagnitude;

  final MapBuffer entries;

  /** The number of the last record with a field for this column, and that field's precedence. */
  long lastRecord = -1;

  private ColumnMatcher.Precedence lastPrecedence = ColumnMatcher.Precedence.NAME;

  /** Whether the record has a value, even null, at the PATH. Valid only with a default value. */
  boolean hasPathValue;

  /** Why the current record's value does not convert. A later duplicate key clears it. */
  @Nullable String error;

  /** The range of unsigned integer literals that are stored unchanged. Empty for other types. */
  final long minLiteral;

  final long maxLiteral;

  final boolean[] isNull;
  private final long[] numbers;
  final TextBuffer texts = new TextBuffer();

  ColumnBuffer(
      Column column,
      int rowCapacity,
      EpochUnit epochUnit,
      boolean roundsDecimals,
      boolean readsChangeEvents) {
    this.readsChangeEvents = readsChangeEvents;
    this.roundsDecimals = roundsDecimals;
    this.column = column;
    kind = column.type().kind();
    isPlainText = column.type().equals(DataType.VARCHAR);
    isReal = column.type().equals(DataType.REAL);
    maxMagnitude =
        switch (kind) {
          case INTEGER -> Integer.MAX_VALUE;
          case DECIMAL -> Math.powExact(10L, column.type().precision()) - 1;
          default -> Long.MAX_VALUE;
        };
    boolean isEpochMillis = kind == TypeKind.TIMESTAMP && epochUnit == EpochUnit.MS;
    minLiteral = isEpochMillis ? EpochUnit.MIN_MILLIS : 0;
    maxLiteral =
        isEpochMillis
            ? EpochUnit.MAX_MILLIS
            : kind == TypeKind.INTEGER || kind == TypeKind.BIGINT ? maxMagnitude : -1;
    isNull = new boolean[rowCapacity];
    Arrays.fill(isNull, true);
    numbers = new long[kind == TypeKind.VARCHAR || kind == TypeKind.MAP ? 0 : rowCapacity];
    entries = new MapBuffer(kind == TypeKind.MAP ? rowCapacity : 0);
  }

  /**
   * Returns whether a field of {@code precedence} fills {@code row}, which is then NULL, or whether
   * an earlier field of the same {@code record} keeps it.
   */
  boolean tryClaimRow(int row, long record, ColumnMatcher.Precedence precedence) {
    if (lastRecord == record) {
      if (precedence.compareTo(lastPrecedence) < 0) {
        return false;
      }
      clearRows(row, row + 1);
    }
    lastRecord = record;
    lastPrecedence = precedence;
    return true;
  }

  /** Returns the size of the text or the map entries of {@code row}, which is the last row. */
  long measureText(int row) {
    return switch (kind) {
      case VARCHAR -> isNull[row] ? 0 : texts.getValue(row).length;
      case MAP -> isNull[row] ? 0 : entries.measureText(row);
      default -> 0;
    };
  }

  /** Returns the first NULL row from {@code start} to {@code end}, or {@code end}. */
  int findNull(int start, int end) {
    int index = Arrays.mismatch(isNull, start, end, NO_NULLS, start, end);
    return index < 0 ? end : start + index;
  }

  /** Sets the rows from {@code firstRow} to {@code values[start..end)}. */
  void setNumbers(int firstRow, long[] values, int start, int end) {
    System.arraycopy(values, start, numbers, firstRow, end - start);
    Arrays.fill(isNull, firstRow, firstRow + end - start, false);
  }

  /** Sets a long-backed value or the bits of a double. */
  void setNumber(int row, long value) {
    numbers[row] = value;
    isNull[row] = false;
  }

  long getNumber(int row) {
    return numbers[row];
  }

  /** Copies a number or a text that is not NULL. */
  void copyValue(int row, ColumnBuffer source, int sourceRow) {
    if (kind == TypeKind.VARCHAR) {
      byte[] text = source.texts.getValue(sourceRow);
      setText(row, Arrays.copyOf(text, text.length + JsonScanner.PADDING_BYTES), 0, text.length);
    } else {
      setNumber(row, source.numbers[sourceRow]);
    }
  }

  void setText(int row, byte[] source, int start, int length) {
    if (texts.size() != row) {
      texts.setSize(row);
    }
    texts.appendValue(source, start, length);
    isNull[row] = false;
  }

  /** Sets the JSON string whose opening quote is at {@code start}, and returns its end. */
  int readString(int row, JsonScanner scanner, byte[] bytes, int start) {
    if (texts.size() != row) {
      texts.setSize(row);
    }
    isNull[row] = false;
    return texts.readString(scanner, bytes, start);
  }

  void finishMap(int row) {
    entries.finishRow();
    isNull[row] = false;
  }

  /** Makes the last rows, from {@code row} to {@code endRow}, NULL again. */
  void clearRows(int row, int endRow) {
    Arrays.fill(isNull, row, endRow, true);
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

  /** Returns the size of the arrays that grow with the values. */
  long getRetainedBytes() {
    return switch (kind) {
      case VARCHAR -> texts.getRetainedBytes();
      case MAP -> entries.getRetainedBytes();
      default -> 0;
    };
  }

  /** Frees the arrays that have grown. The buffer must be empty. */
  void releaseMemory() {
    if (kind == TypeKind.VARCHAR) {
      texts.releaseMemory();
    } else if (kind == TypeKind.MAP) {
      entries.releaseMemory();
    }
  }

  private boolean @Nullable [] takeNullFlags(int rowCount) {
    boolean[] nulls = findNull(0, rowCount) == rowCount ? null : Arrays.copyOf(isNull, rowCount);
    Arrays.fill(isNull, 0, rowCount, true);
    return nulls;
  }
}
