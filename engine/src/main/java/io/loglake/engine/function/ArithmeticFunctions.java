package io.loglake.engine.function;

import static io.loglake.core.type.DataType.DOUBLE;
import static io.loglake.core.type.DataType.INTEGER;
import static io.loglake.core.type.DataType.NUMERIC;
import static io.loglake.core.type.DataType.VARCHAR;
import static java.util.Objects.requireNonNull;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.function.ScalarRegistry.Typing;
import io.loglake.engine.value.Numbers;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/** Arithmetic on numbers. DECIMAL results that may need more than 18 digits are NUMERIC. */
final class ArithmeticFunctions {
  private ArithmeticFunctions() {}

  static void register(ScalarRegistry registry) {
    addOperator(
        registry,
        "+",
        ArithmeticFunctions::typeDecimalSum,
        Math::addExact,
        Double::sum,
        BigDecimal::add);
    addOperator(
        registry,
        "-",
        ArithmeticFunctions::typeDecimalSum,
        Math::subtractExact,
        (left, right) -> left - right,
        BigDecimal::subtract);
    addOperator(
        registry,
        "*",
        ArithmeticFunctions::typeDecimalProduct,
        Math::multiplyExact,
        (left, right) -> checkUnderflow(left * right, left, right),
        BigDecimal::multiply);
    addOperator(
        registry,
        "/",
        (_, _) -> createUniformTyping(NUMERIC),
        (left, right) -> Math.divideExact(left, checkDivisor(right)),
        (left, right) ->
            Double.isNaN(left) ? left : checkUnderflow(left / checkDivisor(right), left, right),
        Numbers::divide);
    addOperator(
        registry,
        "% mod",
        (_, _) -> createUniformTyping(NUMERIC),
        (left, right) -> left % checkDivisor(right),
        (left, right) -> left % checkDivisor(right),
        (left, right) ->
            left.remainder(checkDivisor(right))
                .setScale(Math.max(left.scale(), right.scale()), RoundingMode.UNNECESSARY));
    registry.addRows(
        "div(numeric, numeric) numeric",
        row -> row.getNumeric(0).divide(checkDivisor(row.getNumeric(1)), 0, RoundingMode.DOWN));
    addSignFunction(registry, "negate", Math::negateExact, value -> -value, BigDecimal::negate);
    addSignFunction(registry, "abs", Math::absExact, Math::abs, BigDecimal::abs);
    for (String type : List.of("integer", "bigint")) {
      String binary = "(%s, %s) %s".formatted(type, type, type);
      registry.addBinary("& bitand" + binary, (left, right) -> left & right);
      registry.addBinary("| bitor" + binary, (left, right) -> left | right);
      registry.addBinary("# bitxor" + binary, (left, right) -> left ^ right);
      registry.addUnary("~ bitnot(%s) %s".formatted(type, type), value -> ~value);
      registry.addBinary("gcd" + binary, (left, right) -> computeGcd(left, right).longValueExact());
      registry.addBinary(
          "lcm" + binary,
          (left, right) ->
              left == 0
                  ? 0
                  : Math.absExact(
                      Math.multiplyExact(left / computeGcd(left, right).longValue(), right)));
    }
    registry.addBinary(
        "<<(integer, integer) integer", (value, distance) -> (int) value << (int) distance);
    registry.addBinary("<<(bigint, integer) bigint", (value, distance) -> value << distance);
    registry.addBinary(
        ">>(integer, integer) integer", (value, distance) -> (int) value >> (int) distance);
    registry.addBinary(">>(bigint, integer) bigint", (value, distance) -> value >> distance);
  }

  private static void addOperator(
      ScalarRegistry registry,
      String names,
      BiFunction<DataType, DataType, Typing> decimalRule,
      LongBinaryOperator longOperator,
      DoubleBinaryOperator doubleOperator,
      BinaryOperator<BigDecimal> numericOperator) {
    registry.addGeneric(
        names,
        types -> {
          DataType common = types.size() == 2 ? TypeRules.findCommonType(types) : null;
          if (common == null || !TypeRules.isNumber(common)) {
            return null;
          }
          return common.kind() == TypeKind.DECIMAL
              ? decimalRule.apply(requireNonNull(types.get(0)), requireNonNull(types.get(1)))
              : createUniformTyping(common);
        },
        call ->
            switch (call.type().kind()) {
              case DOUBLE -> Kernels.combineDoubles(doubleOperator);
              case NUMERIC -> Kernels.combineNumerics(numericOperator);
              case INTEGER ->
                  Kernels.combineLongs(
                      (left, right) -> Math.toIntExact(longOperator.applyAsLong(left, right)));
              default -> Kernels.combineLongs(longOperator);
            });
  }

  private static void addSignFunction(
      ScalarRegistry registry,
      String name,
      LongUnaryOperator longOperator,
      DoubleUnaryOperator doubleOperator,
      UnaryOperator<BigDecimal> numericOperator) {
    registry.addGeneric(
        name,
        types -> {
          DataType type =
              types.size() == 1 ? Objects.requireNonNullElse(types.getFirst(), DOUBLE) : VARCHAR;
          return TypeRules.isNumber(type) ? new Typing(List.of(type), type) : null;
        },
        call ->
            switch (call.type().kind()) {
              case DOUBLE ->
                  Kernels.combineDoubles((value, _) -> doubleOperator.applyAsDouble(value));
              case NUMERIC ->
                  Kernels.mapRows(call, false, row -> numericOperator.apply(row.getNumeric(0)));
              default ->
                  Kernels.mapLongs(
                      value -> Numbers.checkRange(longOperator.applyAsLong(value), call.type()));
            });
  }

  private static Typing createUniformTyping(DataType type) {
    return new Typing(List.of(type, type), type);
  }

  private static Typing typeDecimalSum(DataType left, DataType right) {
    return createUniformTyping(
        TypeRules.createExactType(
            Math.max(TypeRules.countIntegerDigits(left), TypeRules.countIntegerDigits(right)) + 1,
            Math.max(left.scale(), right.scale())));
  }

  private static Typing typeDecimalProduct(DataType left, DataType right) {
    DataType type =
        TypeRules.createExactType(
            TypeRules.countIntegerDigits(left) + TypeRules.countIntegerDigits(right),
            left.scale() + right.scale());
    return type.equals(NUMERIC)
        ? createUniformTyping(type)
        : new Typing(List.of(left, right), type);
  }

  /** Returns {@code result}, unless it is zero although both operands are finite and non-zero. */
  static double checkUnderflow(double result, double left, double right) {
    if (result == 0 && left != 0 && right != 0 && Double.isFinite(left) && Double.isFinite(right)) {
      throw Numbers.createOverflowError(DOUBLE);
    }
    return result;
  }

  private static BigInteger computeGcd(long left, long right) {
    return BigInteger.valueOf(left).gcd(BigInteger.valueOf(right));
  }

  private static long checkDivisor(long divisor) {
    if (divisor == 0) {
      throw Numbers.createDivisionError();
    }
    return divisor;
  }

  static double checkDivisor(double divisor) {
    if (divisor == 0) {
      throw Numbers.createDivisionError();
    }
    return divisor;
  }

  private static BigDecimal checkDivisor(BigDecimal divisor) {
    checkDivisor(divisor.signum());
    return divisor;
  }
}
