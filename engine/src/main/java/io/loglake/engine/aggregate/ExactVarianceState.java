package io.loglake.engine.aggregate;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.value.ByteReader;
import io.loglake.engine.value.ByteWriter;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.NumericMath;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The exact count, sum and sum of squares of integer, DECIMAL or NUMERIC values. */
final class ExactVarianceState implements GroupState.Mergeable {
  /** Stored values below this have squares below 2^124. */
  private static final long MAX_COMPACT_VALUE = 1L << 62;

  private final String function;
  private final int scale;
  private long count;
  private BigDecimal sum = BigDecimal.ZERO;
  private BigDecimal squareSum = BigDecimal.ZERO;

  // Stored values are summed in 64 bits, and their squares in 128, until either nears overflow.
  private long pendingSum;
  private long pendingSquaresHigh;
  private long pendingSquaresLow;

  ExactVarianceState(String function, DataType inputType) {
    this.function = function;
    scale = inputType.scale();
  }

  @Override
  public void addRow(ColumnVector[] arguments, int row) {
    count++;
    if (!(arguments[0] instanceof LongVector longs)) {
      addNumeric((BigDecimal) Objects.requireNonNull(((ObjectVector) arguments[0]).values()[row]));
      return;
    }
    long value = longs.values()[row];
    if (!isCompact(value)) {
      addNumeric(BigDecimal.valueOf(value, scale));
      return;
    }
    pendingSum += value;
    pendingSquaresLow += value * value;
    pendingSquaresHigh +=
        Math.multiplyHigh(value, value)
            + (Long.compareUnsigned(pendingSquaresLow, value * value) < 0 ? 1 : 0);
    if (!isCompact(pendingSum) || !isCompact(pendingSquaresHigh)) {
      flushPendingSums();
    }
  }

  private static boolean isCompact(long value) {
    return value > -MAX_COMPACT_VALUE && value < MAX_COMPACT_VALUE;
  }

  private void addNumeric(BigDecimal value) {
    sum = sum.add(value);
    squareSum = squareSum.add(value.multiply(value));
  }

  private void flushPendingSums() {
    byte[] squares =
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(pendingSquaresHigh)
            .putLong(pendingSquaresLow)
            .array();
    sum = sum.add(BigDecimal.valueOf(pendingSum, scale));
    squareSum = squareSum.add(new BigDecimal(new BigInteger(squares), 2 * scale));
    pendingSum = 0;
    pendingSquaresHigh = 0;
    pendingSquaresLow = 0;
  }

  @Override
  public void writeState(ByteWriter writer) {
    flushPendingSums();
    writer.writeVarLong(count);
    for (BigDecimal value : List.of(sum, squareSum)) {
      writer.writeByteArray(value.unscaledValue().toByteArray());
      writer.writeVarLong(value.scale());
    }
  }

  @Override
  public void mergeState(ByteReader reader) {
    count += reader.readVarLong();
    sum = sum.add(readNumeric(reader));
    squareSum = squareSum.add(readNumeric(reader));
  }

  private static BigDecimal readNumeric(ByteReader reader) {
    return new BigDecimal(new BigInteger(reader.readByteArray()), reader.readVarInt());
  }

  @Override
  public @Nullable Object computeResult() {
    long degreesOfFreedom = function.endsWith("_pop") ? count : count - 1;
    if (degreesOfFreedom <= 0) {
      return null;
    }
    flushPendingSums();
    BigDecimal size = BigDecimal.valueOf(count);
    BigDecimal numerator = squareSum.multiply(size).subtract(sum.multiply(sum));
    if (numerator.signum() == 0) {
      return BigDecimal.ZERO;
    }
    BigDecimal variance =
        Numbers.divide(numerator, size.multiply(BigDecimal.valueOf(degreesOfFreedom)));
    return function.startsWith("var")
        ? variance
        : NumericMath.computeSquareRoot(variance, variance.scale());
  }
}
