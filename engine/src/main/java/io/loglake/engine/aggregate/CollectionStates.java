package io.loglake.engine.aggregate;

import static java.util.Objects.requireNonNull;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The states of functions that keep their input values. */
final class CollectionStates {
  private CollectionStates() {}

  /** {@code string_agg}; the concatenation of partial results is again a {@code string_agg}. */
  static final class JoinedText implements GroupState {
    private static final long MAX_LENGTH = 256 << 20;
    private final String delimiter;
    private final MemoryAccount memory;
    private @Nullable StringBuilder text;

    JoinedText(String delimiter, MemoryAccount memory) {
      this.delimiter = delimiter;
      this.memory = memory;
    }

    @Override
    public void addRow(ColumnVector[] arguments, int row) {
      String value = (String) requireNonNull(Vectors.getValue(arguments[0], DataType.VARCHAR, row));
      memory.reserve(3L * (value.length() + delimiter.length()));
      text = (text == null ? new StringBuilder() : text.append(delimiter)).append(value);
      if (text.length() > MAX_LENGTH) {
        throw new LogLakeException(
            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
            "Result of string_agg is too long: maxLength=" + MAX_LENGTH);
      }
    }

    @Override
    public @Nullable Object computeResult() {
      return text == null ? null : text.toString();
    }
  }

  /** {@code array_agg}, or with {@code flattensArrays} the concatenation of its partial results. */
  static final class Elements implements GroupState {
    private final DataType inputType;
    private final boolean flattensArrays;
    private final MemoryAccount memory;
    private final List<@Nullable Object> elements = new ArrayList<>();

    Elements(DataType inputType, boolean flattensArrays, MemoryAccount memory) {
      this.inputType = inputType;
      this.flattensArrays = flattensArrays;
      this.memory = memory;
    }

    @Override
    public void addRow(ColumnVector[] arguments, int row) {
      Object value = Vectors.getValue(arguments[0], inputType, row);
      memory.reserve(2 * Long.BYTES + ObjectVector.estimateBytes(value));
      if (flattensArrays) {
        elements.addAll((List<?>) requireNonNull(value));
      } else {
        elements.add(value);
      }
    }

    @Override
    public @Nullable Object computeResult() {
      return elements.isEmpty() ? null : new ArrayList<>(elements);
    }
  }

  /** The value of a scalar subquery. */
  static final class SingleValue implements GroupState {
    private final DataType type;
    private final MemoryAccount memory;
    private @Nullable Object value;
    private boolean hasRow;

    SingleValue(DataType type, MemoryAccount memory) {
      this.type = type;
      this.memory = memory;
    }

    @Override
    public void addRow(ColumnVector[] arguments, int row) {
      if (hasRow) {
        throw new LogLakeException(
            ErrorCode.CARDINALITY_VIOLATION,
            "More than one row returned by a subquery used as an expression");
      }
      hasRow = true;
      value = Vectors.getValue(arguments[0], type, row);
      memory.reserve(ObjectVector.estimateBytes(value));
    }

    @Override
    public @Nullable Object computeResult() {
      return value;
    }
  }
}
