package io.loglake.engine.aggregate;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.engine.value.ByteReader;
import io.loglake.engine.value.ByteWriter;
import io.loglake.engine.value.Numbers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sums and centered second moments of (y, x) pairs, for variance, covariance and regression.
 * The updates are those of Youngs and Cramer, as in PostgreSQL.
 */
final class MomentsState implements GroupState.Mergeable {
  static final List<String> UNARY_NAMES =
      List.of("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop");
  static final List<String> BINARY_NAMES =
      List.of(
          "corr",
          "covar_samp",
          "covar_pop",
          "regr_slope",
          "regr_intercept",
          "regr_r2",
          "regr_count",
          "regr_avgx",
          "regr_avgy",
          "regr_sxx",
          "regr_syy",
          "regr_sxy");
  private final String function;
  private long count;
  private double sumX;
  private double sumY;
  private double sumXx;
  private double sumYy;
  private double sumXy;

  MomentsState(String function) {
    this.function = function;
  }

  @Override
  public void addRow(ColumnVector[] arguments, int row) {
    double x = ((DoubleVector) arguments[arguments.length - 1]).values()[row];
    double y = ((DoubleVector) arguments[0]).values()[row];
    count++;
    sumX += x;
    sumY += y;
    double size = (double) count;
    // An infinite value makes its deviation, and so its moments, NaN.
    double deviationX = x * size - sumX;
    double deviationY = y * size - sumY;
    double weight = count == 1 ? 0 : 1 / (size * (size - 1));
    sumXx += deviationX * deviationX * weight;
    sumYy += deviationY * deviationY * weight;
    sumXy += deviationX * deviationY * weight;
  }

  /** Adds a set of pairs whose own centered moments the caller adds. */
  private void mergeMoments(long otherCount, double otherSumX, double otherSumY) {
    if (count > 0) {
      double deltaX = sumX / (double) count - otherSumX / (double) otherCount;
      double deltaY = sumY / (double) count - otherSumY / (double) otherCount;
      double pairCount = (double) count * (double) otherCount;
      double size = (double) (count + otherCount);
      sumXx += pairCount * deltaX * deltaX / size;
      sumYy += pairCount * deltaY * deltaY / size;
      sumXy += pairCount * deltaX * deltaY / size;
    }
    count += otherCount;
    sumX += otherSumX;
    sumY += otherSumY;
  }

  @Override
  public void writeState(ByteWriter writer) {
    writer.writeVarLong(count);
    for (double value : new double[] {sumX, sumY, sumXx, sumYy, sumXy}) {
      writer.writeLong(Double.doubleToRawLongBits(value));
    }
  }

  @Override
  public void mergeState(ByteReader reader) {
    mergeMoments(reader.readVarLong(), readDouble(reader), readDouble(reader));
    sumXx += readDouble(reader);
    sumYy += readDouble(reader);
    sumXy += readDouble(reader);
  }

  private static double readDouble(ByteReader reader) {
    return Double.longBitsToDouble(reader.readLong());
  }

  @Override
  public @Nullable Object computeResult() {
    if (function.equals("regr_count")) {
      return count;
    }
    if (count == 0) {
      return null;
    }
    if (Double.isInfinite(sumXx) || Double.isInfinite(sumYy)) {
      throw Numbers.createOverflowError(DataType.DOUBLE);
    }
    double size = (double) count;
    return switch (function) {
      case "variance", "var_samp", "covar_samp" -> count == 1 ? null : sumXy / (size - 1);
      case "var_pop", "covar_pop" -> sumXy / size;
      case "stddev", "stddev_samp" -> count == 1 ? null : Math.sqrt(sumXx / (size - 1));
      case "stddev_pop" -> Math.sqrt(sumXx / size);
      case "corr" -> sumXx == 0 || sumYy == 0 ? null : sumXy / Math.sqrt(sumXx * sumYy);
      case "regr_slope" -> sumXx == 0 ? null : sumXy / sumXx;
      case "regr_intercept" -> sumXx == 0 ? null : (sumY - sumX * sumXy / sumXx) / size;
      case "regr_r2" -> sumXx == 0 ? null : sumYy == 0 ? 1.0 : sumXy * sumXy / (sumXx * sumYy);
      case "regr_avgx" -> sumX / size;
      case "regr_avgy" -> sumY / size;
      case "regr_sxx" -> sumXx;
      case "regr_syy" -> sumYy;
      default -> sumXy;
    };
  }
}
