package io.loglake.engine.value;

import ch.obermuhlner.math.big.BigDecimalMath;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;

/**
 * Roots, powers and logarithms of NUMERIC values. Results have PostgreSQL's scale: about 16
 * significant digits, and at least the scale of each argument.
 */
public final class NumericMath {
  private static final int SIGNIFICANT_DIGITS = 16;
  private static final int MAX_SCALE = 1000;
  private static final int MAX_NATURAL_EXPONENT = 6000;

  /** Digits that are computed beyond the result's scale, to decide its rounding. */
  private static final int GUARD_DIGITS = 7;

  /** Up to this accuracy, double-double arithmetic replaces the much slower BigDecimal series. */
  private static final int DOUBLE_DOUBLE_DIGITS = 28;

  private static final DD LOG_OF_TWO =
      DD.from(BigDecimalMath.log(BigDecimal.TWO, new MathContext(40)));
  private static final List<DD> INVERSE_FACTORIALS =
      IntStream.range(0, 23)
          .mapToObj(number -> DD.from(BigDecimalMath.factorial(number)).reciprocal())
          .toList();
  private static final BigDecimal ONE_TENTH = new BigDecimal("0.1");
  private static final double LOG10_OF_E = Math.log10(Math.E);

  private NumericMath() {}

  public static BigDecimal computeSquareRoot(BigDecimal value) {
    return computeSquareRoot(
        value, selectScale(2 * Numbers.computeWeight(value) + 1, value.scale()));
  }

  public static BigDecimal computeSquareRoot(BigDecimal value, int scale) {
    if (value.signum() < 0) {
      throw createPowerError(value, 0.5);
    }
    return new BigDecimal(value.movePointRight(2 * scale + 2).toBigInteger().sqrt(), scale + 1)
        .setScale(scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal computeExponential(BigDecimal value) {
    double estimate = value.doubleValue();
    if (estimate >= MAX_NATURAL_EXPONENT) {
      throw Numbers.createOverflowError(DataType.NUMERIC);
    }
    if (estimate <= -MAX_NATURAL_EXPONENT) {
      return BigDecimal.valueOf(0, MAX_SCALE);
    }
    int magnitude = (int) (estimate * LOG10_OF_E);
    return roundExponential(value, magnitude, selectScale(magnitude, value.scale()));
  }

  public static BigDecimal computeLogarithm(BigDecimal value) {
    int scale = selectScale(estimateLogarithmMagnitude(value), value.scale());
    return approximateLogarithm(value, scale + GUARD_DIGITS).setScale(scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
    int baseMagnitude = estimateLogarithmMagnitude(base);
    int magnitude = estimateLogarithmMagnitude(value) - baseMagnitude;
    if (base.compareTo(BigDecimal.ONE) == 0) {
      throw Numbers.createDivisionError();
    }
    int scale = selectScale(magnitude, Math.max(base.scale(), value.scale()));
    int workingScale = scale + Math.max(0, magnitude) - baseMagnitude + GUARD_DIGITS;
    return approximateLogarithm(value, workingScale)
        .divide(approximateLogarithm(base, workingScale), scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
    boolean isWhole = exponent.stripTrailingZeros().scale() <= 0;
    if ((base.signum() == 0 && exponent.signum() < 0) || (base.signum() < 0 && !isWhole)) {
      throw createPowerError(base, exponent);
    }
    boolean isInteger = isWhole && exponent.toBigInteger().bitLength() < Integer.SIZE;
    int integerScale = selectScale(0, base.scale());
    if (base.signum() == 0) {
      return BigDecimal.valueOf(exponent.signum() == 0 ? 1 : 0)
          .setScale(isInteger ? integerScale : SIGNIFICANT_DIGITS);
    }
    double estimate = estimatePowerMagnitude(base.abs(), exponent);
    if (!(estimate
        < (isInteger ? Numbers.MAX_NUMERIC_DIGITS : MAX_NATURAL_EXPONENT * LOG10_OF_E))) {
      throw Numbers.createOverflowError(DataType.NUMERIC);
    }
    int magnitude = (int) Math.max(estimate, -2 * MAX_SCALE);
    int scale =
        isInteger ? integerScale : selectScale(magnitude, Math.max(base.scale(), exponent.scale()));
    if (magnitude + scale < -1) {
      return BigDecimal.valueOf(0, scale);
    }
    int digitCount = magnitude + scale + GUARD_DIGITS;
    if (isInteger && getMagnitude(exponent) < 9) {
      return base.pow(exponent.intValue(), new MathContext(digitCount + GUARD_DIGITS))
          .setScale(scale, RoundingMode.HALF_UP);
    }
    BigDecimal logarithm =
        approximateLogarithm(base.abs(), digitCount + Math.max(0, getMagnitude(exponent) + 1));
    BigDecimal power = roundExponential(logarithm.multiply(exponent), magnitude, scale);
    return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? power.negate() : power;
  }

  public static LogLakeException createPowerError(Number base, Number exponent) {
    return new LogLakeException(
        ErrorCode.INVALID_ARGUMENT_FOR_POWER,
        "Power is undefined: base=%s, exponent=%s".formatted(base, exponent));
  }

  public static LogLakeException createLogarithmError(Number value) {
    return new LogLakeException(
        ErrorCode.INVALID_ARGUMENT_FOR_LOGARITHM, "Logarithm needs a positive argument: " + value);
  }

  private static int selectScale(int resultMagnitude, int argumentScale) {
    return Math.clamp(Math.max(SIGNIFICANT_DIGITS - resultMagnitude, argumentScale), 0, MAX_SCALE);
  }

  /** Returns the power of ten of the leading digit. */
  private static int getMagnitude(BigDecimal value) {
    return value.signum() == 0 ? 0 : value.precision() - value.scale() - 1;
  }

  private static double estimateLogarithm(BigDecimal value) {
    int magnitude = getMagnitude(value);
    return magnitude == 0 || magnitude == -1
        ? Math.log1p(value.subtract(BigDecimal.ONE).doubleValue())
        : Math.log(value.scaleByPowerOfTen(-magnitude).doubleValue()) + magnitude / LOG10_OF_E;
  }

  /** Rounds to 8 digits as PostgreSQL does, which decides the scale of an exact power of ten. */
  private static double estimatePowerMagnitude(BigDecimal base, BigDecimal exponent) {
    int scale = 8 - estimateLogarithmMagnitude(base);
    return BigDecimal.valueOf(estimateLogarithm(base))
            .setScale(scale, RoundingMode.HALF_UP)
            .multiply(exponent)
            .setScale(scale, RoundingMode.HALF_UP)
            .doubleValue()
        * LOG10_OF_E;
  }

  private static int estimateLogarithmMagnitude(BigDecimal value) {
    if (value.signum() <= 0) {
      throw createLogarithmError(value);
    }
    BigDecimal excess = value.subtract(BigDecimal.ONE);
    return excess.abs().compareTo(ONE_TENTH) <= 0
        ? getMagnitude(excess)
        : (int) Math.log10(Math.abs(estimateLogarithm(value)));
  }

  /**
   * Returns the natural logarithm, correct to about {@code scale} digits after the point. Each step
   * of Newton's method doubles the number of correct digits.
   */
  private static BigDecimal approximateLogarithm(BigDecimal value, int scale) {
    if (scale > DOUBLE_DOUBLE_DIGITS || Math.abs(getMagnitude(value)) > DOUBLE_DOUBLE_DIGITS) {
      // BigDecimalMath.log can stop iterating too early, as it does for 5e-61.
      BigDecimal logarithm = BigDecimal.valueOf(estimateLogarithm(value));
      for (int correctScale = 10; correctScale < scale; correctScale *= 2) {
        MathContext context = new MathContext(Math.min(scale, 2 * correctScale) + 2 * GUARD_DIGITS);
        logarithm =
            logarithm.add(
                value
                    .multiply(BigDecimalMath.exp(logarithm.negate(), context))
                    .subtract(BigDecimal.ONE),
                context);
      }
      return logarithm;
    }
    DD argument = DD.from(value);
    double estimate = Math.log(argument.hi());
    return argument
        .multiply(approximateExponential(DD.of(-estimate)))
        .subtract(1)
        .add(estimate)
        .bigDecimalValue();
  }

  private static BigDecimal roundExponential(BigDecimal value, int resultMagnitude, int scale) {
    int digitCount = Math.max(0, resultMagnitude + scale) + 1 + GUARD_DIGITS;
    BigDecimal result =
        digitCount > DOUBLE_DOUBLE_DIGITS || Math.abs(resultMagnitude) > DOUBLE_DOUBLE_DIGITS
            ? BigDecimalMath.exp(value, new MathContext(digitCount + GUARD_DIGITS))
            : approximateExponential(DD.from(value)).bigDecimalValue();
    return result.setScale(scale, RoundingMode.HALF_UP);
  }

  /** Sums the Taylor series of the remainder modulo ln 2. */
  private static DD approximateExponential(DD value) {
    int binaryExponent = (int) Math.rint(value.hi() / LOG_OF_TWO.hi());
    DD remainder = value.subtract(LOG_OF_TWO.multiply(binaryExponent));
    DD sum = DD.ZERO;
    for (DD coefficient : INVERSE_FACTORIALS.reversed()) {
      sum = sum.multiply(remainder).add(coefficient);
    }
    return sum.scalb(binaryExponent);
  }
}
