package io.loglake.engine.function;

import static io.loglake.engine.value.Timestamps.MILLISECOND_MICROS;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.TimeZones;
import io.loglake.engine.value.Timestamps;
import io.loglake.engine.value.ZoneConverter;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds kernels whose units, zones and templates are interpreted once if they are literals. */
final class TemporalKernels {
  private TemporalKernels() {}

  /**
   * Maps the long-backed argument at {@code valueIndex} with the function that {@code factory}
   * derives from the other arguments.
   */
  static Kernel mapLongArgument(
      Call call, int valueIndex, Function<Arguments, LongUnaryOperator> factory) {
    Arguments constants = findConstants(call, valueIndex);
    if (constants == null) {
      return Kernels.mapRows(
          call, false, row -> factory.apply(row).applyAsLong(row.getLong(valueIndex)));
    }
    LongUnaryOperator function = factory.apply(constants);
    DataType type = call.type();
    Kernel kernel =
        Kernels.mapLongs(value -> Numbers.checkRange(function.applyAsLong(value), type));
    return (arguments, count) -> kernel.apply(List.of(arguments.get(valueIndex)), count);
  }

  /** As {@link #mapLongArgument}, for boxed values. {@code factory} must not read the value. */
  static Kernel mapBoxedArgument(
      Call call, int valueIndex, Function<Arguments, Kernels.RowFunction> factory) {
    Arguments constants = findConstants(call, valueIndex);
    return Kernels.mapRows(
        call,
        false,
        constants == null ? row -> factory.apply(row).apply(row) : factory.apply(constants));
  }

  /**
   * Returns the zone that the argument at {@code index} names, or UTC for an overload without it.
   */
  static ZoneConverter readZone(Arguments arguments, int index) {
    return new ZoneConverter(
        index < arguments.size()
            ? TimeZones.parseArgument(arguments.getText(index))
            : ZoneOffset.UTC);
  }

  /**
   * Adapts a function of microseconds, which must keep whole milliseconds whole, to {@code type}.
   */
  static LongUnaryOperator adaptUnit(DataType type, LongUnaryOperator function) {
    return Timestamps.getUnitMicros(type) == 1
        ? function
        : millis ->
            function.applyAsLong(Math.multiplyExact(millis, MILLISECOND_MICROS))
                / MILLISECOND_MICROS;
  }

  /** Returns null unless every argument but the one at {@code valueIndex} is a non-NULL literal. */
  private static @Nullable Arguments findConstants(Call call, int valueIndex) {
    @Nullable Object[] values = new Object[call.arguments().size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = Kernels.findConstant(call, index);
      if (values[index] == null && index != valueIndex) {
        return null;
      }
    }
    return new Arguments(values);
  }
}
