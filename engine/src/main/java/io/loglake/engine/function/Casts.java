package io.loglake.engine.function;

import static io.loglake.core.type.DataType.BOOLEAN;
import static io.loglake.core.type.DataType.DOUBLE;
import static io.loglake.core.type.DataType.NUMERIC;
import static io.loglake.core.type.DataType.VARCHAR;
import static java.util.Objects.requireNonNull;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.value.JsonText;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.ValueText;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Explicit conversions between types. */
public final class Casts {
  private Casts() {}

  public static boolean isSupported(DataType source, DataType target) {
    if (source.elementType() != null && target.elementType() != null) {
      return isSupported(source.elementType(), target.elementType());
    }
    return (source.isJson() && (TypeRules.isNumber(target) || target.equals(BOOLEAN)))
        || source.equals(VARCHAR)
        || target.equals(VARCHAR)
        || TypeRules.findCommonType(List.of(source, target)) != null
        || (source.equals(BOOLEAN) && TypeRules.isInteger(target))
        || (target.equals(BOOLEAN) && TypeRules.isInteger(source));
  }

  /** Returns whether the cast leaves every stored value unchanged and cannot fail. */
  public static boolean isIdentity(DataType source, DataType target) {
    return source.equals(target)
        || (source.isLongBacked()
            && target.isLongBacked()
            && TypeRules.isExact(source)
            && source.scale() == target.scale()
            && target.equals(TypeRules.findCommonType(List.of(source, target))));
  }

  static Kernel createKernel(Call call) {
    DataType source = Kernels.getArgumentType(call, 0);
    DataType target = call.type();
    if (isIdentity(source, target)) {
      return (arguments, _) -> arguments.getFirst();
    }
    ZoneId zone = TemporalCasts.getZone(call);
    if (TemporalCasts.isTemporalCast(call)) {
      return Kernels.mapLongs(TemporalCasts.createConversion(source, target, zone));
    }
    if (source.isLongBacked() && target.isLongBacked()) {
      return Kernels.mapLongs(value -> convertLong(value, source, target));
    }
    if (source.isLongBacked() && target.equals(DOUBLE)) {
      return (arguments, count) -> {
        LongVector input = (LongVector) arguments.getFirst();
        double[] results = new double[count];
        for (int row = 0; row < count; row++) {
          results[row] =
              source.scale() == 0
                  ? (double) input.values()[row]
                  : Numbers.toDouble(input.values()[row], source.scale());
        }
        return new DoubleVector(results, input.nulls(), count);
      };
    }
    if (source.isLongBacked() && target.equals(NUMERIC)) {
      return (arguments, count) -> {
        LongVector input = (LongVector) arguments.getFirst();
        @Nullable Object[] results = new Object[count];
        for (int row = 0; row < count; row++) {
          results[row] =
              input.isNull(row) ? null : BigDecimal.valueOf(input.values()[row], source.scale());
        }
        return new ObjectVector(results, count);
      };
    }
    return Kernels.mapRows(
        call, false, arguments -> convertValue(arguments.getValue(0), source, target, zone));
  }

  /**
   * Adds {@code try_cast(value, NULL of the target type, zone)}, which is NULL for a value that
   * does not convert.
   */
  static void register(ScalarRegistry registry) {
    registry.addGeneric(
        "try_cast",
        types ->
            types.size() == 3
                    && types.get(0) instanceof DataType source
                    && types.get(1) instanceof DataType target
                    && isSupported(source, target)
                ? new ScalarRegistry.Typing(List.of(source, target, VARCHAR), target)
                : null,
        call -> {
          DataType source = Kernels.getArgumentType(call, 0);
          ZoneId zone =
              ZoneId.of(String.valueOf(((Expression.Literal) call.arguments().getLast()).value()));
          return Kernels.mapRows(
              call,
              true,
              row ->
                  row.getNullable(0) == null
                      ? null
                      : tryConvertValue(row.getValue(0), source, call.type(), zone));
        });
  }

  private static @Nullable Object tryConvertValue(
      Object value, DataType source, DataType target, ZoneId zone) {
    try {
      Object result = convertValue(value, source, target, zone);
      return result instanceof Long number ? Numbers.checkRange(number, target) : result;
    } catch (LogLakeException exception) {
      // The types are supported, so FEATURE_NOT_SUPPORTED is about the form of this value.
      if (PlannerChecks.isDataError(exception.getErrorCode())
          || exception.getErrorCode() == ErrorCode.FEATURE_NOT_SUPPORTED) {
        return null;
      }
      throw exception;
    }
  }

  /** Converts a boxed value between types for which {@link #isSupported} holds. */
  public static Object convertValue(Object value, DataType source, DataType target) {
    return convertValue(value, source, target, ZoneOffset.UTC);
  }

  private static Object convertValue(Object value, DataType source, DataType target, ZoneId zone) {
    if (source.equals(target)) {
      return value;
    }
    if (target.equals(VARCHAR)) {
      return source.equals(BOOLEAN)
          ? Boolean.toString((Long) value != 0)
          : ValueText.format(value, source, zone);
    }
    return switch (value) {
      case Map<?, ?> entries -> JsonText.convertMap(entries);
      case String json when source.isJson() && target.equals(BOOLEAN) ->
          ValueText.parse(JsonText.requireScalar(json, "boolean"), BOOLEAN);
      case String json when source.isJson() && TypeRules.isNumber(target) ->
          convertNumeric(
              (BigDecimal) ValueText.parse(JsonText.requireScalar(json, "number"), NUMERIC),
              target);
      case String text -> ValueText.parse(text, target, zone);
      case Long time when TypeRules.isDateOrTimestamp(target) ->
          TemporalCasts.createConversion(source, target, zone).applyAsLong(time);
      case Long number when target.isLongBacked() -> convertLong(number, source, target);
      case Long number -> convertNumeric(BigDecimal.valueOf(number, source.scale()), target);
      case Double number when TypeRules.isInteger(target) -> Numbers.roundToLong(number, target);
      case Double number -> convertNumeric(Numbers.toNumeric(number), target);
      case BigDecimal number -> convertNumeric(number, target);
      default ->
          ((List<?>) value)
              .stream()
                  .<@Nullable Object>map(
                      element ->
                          element == null
                              ? null
                              : convertValue(
                                  element,
                                  requireNonNull(source.elementType()),
                                  requireNonNull(target.elementType()),
                                  zone))
                  .toList();
    };
  }

  private static Object convertNumeric(BigDecimal number, DataType target) {
    if (target.isLongBacked()) {
      return Numbers.toStoredValue(number, target);
    }
    if (target.equals(NUMERIC)) {
      return number;
    }
    double converted = number.doubleValue();
    if (Double.isInfinite(converted) || (converted == 0 && number.signum() != 0)) {
      throw Numbers.createOverflowError(target);
    }
    return converted;
  }

  private static long convertLong(long value, DataType source, DataType target) {
    return switch (target.kind()) {
      case BOOLEAN -> value == 0 ? 0 : 1;

      default ->
          Numbers.checkRange(rescale(value, target.scale() - source.scale(), target), target);
    };
  }

  private static long rescale(long value, int addedDigits, DataType target) {
    long factor = Numbers.getPowerOfTen(Math.abs(addedDigits));
    if (addedDigits < 0) {
      return (value + Long.signum(value) * (factor / 2)) / factor;
    }
    long product = value * factor;
    if (Math.multiplyHigh(value, factor) != product >> 63) {
      throw Numbers.createOverflowError(target);
    }
    return product;
  }
}
