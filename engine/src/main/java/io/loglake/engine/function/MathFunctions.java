package io.loglake.engine.function;

import com.google.common.math.BigIntegerMath;
import io.loglake.core.ErrorCode;
import io.loglake.core.type.DataType;
import io.loglake.engine.value.Numbers;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleUnaryOperator;

/** Rounding, exponential and trigonometric functions. */
final class MathFunctions {
  private static final int MAX_ROUNDING_DIGITS = 2000;
  private static final int MAX_FACTORIAL_ARGUMENT = 4000;

  private MathFunctions() {}

  static void register(ScalarRegistry registry) {
    addRounding(registry, "round", Math::rint, RoundingMode.HALF_UP);
    addRounding(
        registry,
        "trunc",
        value -> value < 0 ? Math.ceil(value) : Math.floor(value),
        RoundingMode.DOWN);
    addRounding(registry, "ceil ceiling", Math::ceil, RoundingMode.CEILING);
    addRounding(registry, "floor", Math::floor, RoundingMode.FLOOR);
    addDouble(registry, "sign", value -> Double.isNaN(value) ? 0 : Math.signum(value) + 0.0);
    registry.addRows(
        "sign(numeric) numeric", row -> BigDecimal.valueOf(row.getNumeric(0).signum()));
    registry.addRows("scale(numeric) integer", row -> row.getNumeric(0).scale());
    registry.addRows("trim_scale(numeric) numeric", row -> row.getNumeric(0).stripTrailingZeros());
    addDouble(registry, "sqrt", Math::sqrt);
    addDouble(registry, "cbrt", StrictMath::cbrt);
    addDouble(registry, "exp", StrictMath::exp);
    addDouble(registry, "ln", value -> StrictMath.log(checkPositive(value)));
    addDouble(registry, "log log10", value -> StrictMath.log10(checkPositive(value)));
    registry.add(
        "log(double, double) double",
        _ ->
            Kernels.combineDoubles(
                (base, value) ->
                    StrictMath.log10(checkPositive(value))
                        / ArithmeticFunctions.checkDivisor(StrictMath.log10(checkPositive(base)))));
    registry.add(
        "power pow ^(double, double) double",
        _ -> Kernels.combineDoubles(MathFunctions::computePower));
    addDouble(registry, "sin", StrictMath::sin);
    addDouble(registry, "cos", StrictMath::cos);
    addDouble(registry, "tan", StrictMath::tan);
    addDouble(registry, "cot", value -> 1 / StrictMath.tan(value));
    addDouble(registry, "asin", StrictMath::asin);
    addDouble(registry, "acos", StrictMath::acos);
    addDouble(registry, "atan", StrictMath::atan);
    addDouble(registry, "sinh", StrictMath::sinh);
    addDouble(registry, "cosh", StrictMath::cosh);
    addDouble(registry, "tanh", StrictMath::tanh);
    addDouble(registry, "degrees", Math::toDegrees);
    addDouble(registry, "radians", Math::toRadians);
    registry.add("atan2(double, double) double", _ -> Kernels.combineDoubles(StrictMath::atan2));
    registry.addRows("pi() double", _ -> Math.PI);
    registry.addRows("random() double", _ -> ThreadLocalRandom.current().nextDouble());
    registry.addRows(
        "factorial(integer) numeric",
        row -> {
          if (row.getInt(0) < 0 || row.getInt(0) > MAX_FACTORIAL_ARGUMENT) {
            throw Numbers.createOverflowError(DataType.NUMERIC);
          }
          return new BigDecimal(BigIntegerMath.factorial(row.getInt(0)));
        });
    registry.addRows(
        "width_bucket(double, double, double, integer) integer",
        row -> computeBucket(row.getDouble(0), row.getDouble(1), row.getDouble(2), row.getInt(3)));
  }

  /**
   * Adds a function of one double; a NaN result of another argument means that it is outside the
   * domain.
   */
  private static void addDouble(
      ScalarRegistry registry, String names, DoubleUnaryOperator function) {
    registry.add(
        names + "(double) double",
        call ->
            Kernels.combineDoubles(
                (value, _) -> {
                  double result = function.applyAsDouble(value);
                  if (Double.isNaN(result) && !Double.isNaN(value)) {
                    throw Kernels.createError(
                        call.function().equals("sqrt")
                            ? ErrorCode.INVALID_ARGUMENT_FOR_POWER
                            : ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                        "Argument of %s is outside its domain: %s",
                        call.function(),
                        value);
                  }
                  return result;
                }));
  }

  private static void addRounding(
      ScalarRegistry registry, String names, DoubleUnaryOperator function, RoundingMode mode) {
    addDouble(registry, names, function);
    registry.addRows(names + "(numeric) numeric", row -> row.getNumeric(0).setScale(0, mode));
    registry.addGenericRows(
        names,
        types ->
            types.size() == 2
                    && TypeRules.isCoercible(types.get(0), DataType.DOUBLE)
                    && TypeRules.isCoercible(types.get(1), DataType.INTEGER)
                ? new ScalarRegistry.Typing(
                    List.of(DataType.NUMERIC, DataType.INTEGER), DataType.NUMERIC)
                : null,
        row ->
            row.getNumeric(0)
                .setScale(
                    Math.clamp(row.getInt(1), -MAX_ROUNDING_DIGITS, MAX_ROUNDING_DIGITS), mode));
  }

  private static double checkPositive(double value) {
    if (value <= 0) {
      throw Kernels.createError(
          ErrorCode.INVALID_ARGUMENT_FOR_LOGARITHM,
          "Logarithm needs a positive argument: %s",
          value);
    }
    return value;
  }

  private static double computePower(double base, double exponent) {
    if ((base == 0 && exponent < 0) || (base < 0 && Math.floor(exponent) < exponent)) {
      throw Kernels.createError(
          ErrorCode.INVALID_ARGUMENT_FOR_POWER,
          "Power is undefined: base=%s, exponent=%s",
          base,
          exponent);
    }
    return base == 1 ? 1 : StrictMath.pow(base, exponent);
  }

  private static long computeBucket(double value, double low, double high, int count) {
    if (count <= 0 || low == high || Double.isNaN(value) || !Double.isFinite(high - low)) {
      throw Kernels.createArgumentError(
          "width_bucket needs a positive count and distinct finite bounds: value=%s, low=%s, high=%s, count=%d",
          value, low, high, count);
    }
    return (long) Math.clamp(Math.floor(count * (value - low) / (high - low)), -1, count) + 1;
  }
}
