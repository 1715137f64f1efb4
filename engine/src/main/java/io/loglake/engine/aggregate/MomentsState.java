package io.loglake.engine.aggregate;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.engine.value.ByteReader;
import io.loglake.engine.value.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The means and centered second moments of (y, x) pairs, for variance, covariance and regression.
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
  private double meanX;
  private double meanY;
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
    mergeMoments(1, x, y);
  }

  /** Adds a set of pairs whose own centered moments the caller adds. */
  private void mergeMoments(long otherCount, double otherMeanX, double otherMeanY) {
    double share = (double) otherCount / (double) (count + otherCount);
    double deltaX = otherMeanX - meanX;
    double deltaY = otherMeanY - meanY;
    double weight = share * (double) count;
    sumXx += deltaX * weight * deltaX;
    sumYy += deltaY * weight * deltaY;
    sumXy += deltaX * weight * deltaY;
    meanX += deltaX * share;
    meanY += deltaY * share;
    count += otherCount;
  }

  @Override
  public void writeState(ByteWriter writer) {
    writer.writeVarLong(count);
    for (double value : new double[] {meanX, meanY, sumXx, sumYy, sumXy}) {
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
    double size = (double) count;
    return switch (function) {
      case "variance", "var_samp", "covar_samp" -> count == 1 ? null : sumXy / (size - 1);
      case "var_pop", "covar_pop" -> sumXy / size;
      case "stddev", "stddev_samp" -> count == 1 ? null : Math.sqrt(sumXx / (size - 1));
      case "stddev_pop" -> Math.sqrt(sumXx / size);
      case "corr" -> sumXx == 0 || sumYy == 0 ? null : sumXy / Math.sqrt(sumXx * sumYy);
      case "regr_slope" -> sumXx == 0 ? null : sumXy / sumXx;
      case "regr_intercept" -> sumXx == 0 ? null : meanY - meanX * sumXy / sumXx;
      case "regr_r2" -> sumXx == 0 ? null : sumYy == 0 ? 1.0 : sumXy * sumXy / (sumXx * sumYy);
      case "regr_avgx" -> meanX;
      case "regr_avgy" -> meanY;
      case "regr_sxx" -> sumXx;
      case "regr_syy" -> sumYy;
      default -> sumXy;
    };
  }
}
