package io.loglake.engine.function;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.BatchTooLargeException;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.Cancellation;
import io.loglake.engine.memory.VectorConcatenation;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.value.Numbers;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds kernels from functions of one row. Unless stated, a NULL argument gives NULL. */
public final class Kernels {
  private static final long MAX_VALUE_LENGTH = 16 << 20;

  private Kernels() {}

  /** Returns a boxed value; an Integer or a Boolean stands for the corresponding Long. */
  @FunctionalInterface
  interface RowFunction {
    @Nullable Object apply(Arguments arguments);
  }

  static LogLakeException createArgumentError(String format, Object... values) {
    return createError(ErrorCode.INVALID_PARAMETER_VALUE, format, values);
  }

  static LogLakeException createError(ErrorCode code, String format, Object... values) {
    return new LogLakeException(code, String.format(Locale.ROOT, format, values));
  }

  /** Refuses a text value of {@code length} characters before it is built. */
  static void checkValueLength(long length) {
    if (length > MAX_VALUE_LENGTH) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "Function result is too long: length=%d, maxLength=%d"
              .formatted(length, MAX_VALUE_LENGTH));
    }
    BatchTooLargeException.checkSize(length);
  }

  /** Removes any dictionary encoding, unless the repeated entries would be too large. */
  static BytesVector flattenText(ColumnVector vector) {
    if (vector instanceof DictionaryVector) {
      BatchTooLargeException.checkSize(VectorConcatenation.countBytes(vector));
    }
    return Vectors.flatten(vector);
  }

  /** Returns the argument's value if it is a non-NULL literal. */
  public static @Nullable Object findConstant(Call call, int index) {
    return call.arguments().get(index) instanceof Literal literal ? literal.value() : null;
  }

  public static DataType getArgumentType(Call call, int index) {
    return call.arguments().get(index).type();
  }

  static Kernel mapLongs(LongUnaryOperator function) {
    return (arguments, count) -> {
      LongVector input = (LongVector) arguments.getFirst();
      long[] values = input.values();
      boolean[] nulls = input.nulls();
      long[] results = new long[count];
      for (int row = 0; row < count; row++) {
        if (nulls == null || !nulls[row]) {
          results[row] = function.applyAsLong(values[row]);
        }
      }
      return new LongVector(results, nulls, count);
    };
  }

  static Kernel combineLongs(LongBinaryOperator function) {
    return (arguments, count) -> {
      long[] left = ((LongVector) arguments.get(0)).values();
      long[] right = ((LongVector) arguments.get(1)).values();
      boolean[] nulls = Batches.combineNulls(arguments, count);
      long[] results = new long[count];
      for (int row = 0; row < count; row++) {
        if (nulls == null || !nulls[row]) {
          results[row] = function.applyAsLong(left[row], right[row]);
        }
      }
      return new LongVector(results, nulls, count);
    };
  }

  /**
   * Applies {@code function} to the first and the last argument; an infinite result of finite
   * arguments is an error.
   */
  static Kernel combineDoubles(DoubleBinaryOperator function) {
    return (arguments, count) -> {
      double[] left = ((DoubleVector) arguments.getFirst()).values();
      double[] right = ((DoubleVector) arguments.getLast()).values();
      boolean[] nulls = Batches.combineNulls(arguments, count);
      double[] results = new double[count];
      for (int row = 0; row < count; row++) {
        if (nulls == null || !nulls[row]) {
          results[row] = function.applyAsDouble(left[row], right[row]);
          if (Double.isInfinite(results[row])
              && Double.isFinite(left[row])
              && Double.isFinite(right[row])) {
            throw Numbers.createOverflowError(DataType.DOUBLE);
          }
        }
      }
      return new DoubleVector(results, nulls, count);
    };
  }

  /**
   * Calls {@code function} with boxed arguments; with {@code acceptsNulls} also when some are NULL.
   */
  static Kernel mapRows(Call call, boolean acceptsNulls, RowFunction function) {
    List<DataType> types = call.arguments().stream().map(Expression::type).toList();
    @Nullable Object[] values = new Object[types.size()];
    Arguments row = new Arguments(values);
    return (arguments, count) -> {
      boolean[] nulls = acceptsNulls ? null : Batches.combineNulls(arguments, count);
      VectorBuilder results = new VectorBuilder(call.type());
      long resultBytes = 0;
      for (int position = 0; position < count; position++) {
        Cancellation.checkIteration(position);
        if (nulls != null && nulls[position]) {
          results.appendNull();
          continue;
        }
        for (int index = 0; index < values.length; index++) {
          values[index] =
              call.arguments().get(index) instanceof Literal literal
                  ? literal.value()
                  : Vectors.getValue(arguments.get(index), types.get(index), position);
        }
        Object result = function.apply(row);
        switch (result) {
          case Boolean flag -> results.appendLong(flag ? 1 : 0);
          case Integer number -> results.appendLong(number);
          case Long number -> results.appendLong(Numbers.checkRange(number, call.type()));
          case BigDecimal number -> results.appendValue(Numbers.checkNumeric(number));
          case null, default -> {
            if (result instanceof String text) {
              checkValueLength(text.length());
            }
            resultBytes += ObjectVector.estimateBytes(result);
            BatchTooLargeException.checkSize(resultBytes);
            results.appendValue(result);
          }
        }
      }
      return results.build();
    };
  }

  static Kernel combineNumerics(BinaryOperator<BigDecimal> function) {
    return (arguments, count) -> {
      @Nullable Object[] left = ((ObjectVector) arguments.get(0)).values();
      @Nullable Object[] right = ((ObjectVector) arguments.get(1)).values();
      @Nullable Object[] results = new Object[count];
      for (int row = 0; row < count; row++) {
        Cancellation.checkIteration(row);
        if (left[row] instanceof BigDecimal first && right[row] instanceof BigDecimal second) {
          results[row] = Numbers.checkNumeric(function.apply(first, second));
        }
      }
      return new ObjectVector(results, count);
    };
  }
}
