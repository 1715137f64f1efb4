package io.loglake.engine.function;

import io.loglake.core.ErrorCode;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.ZoneConverter;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.LongStream;

/** The values of {@code generate_series} over timestamps. */
public final class TimestampSeries {
  /** The scalar function that returns a series as an array. */
  public static final String ARRAY_FUNCTION = "generate_series_array";

  private static final int MAX_ARRAY_LENGTH = 1 << 20;

  private TimestampSeries() {}

  /** Adds {@code step} to each value in turn, so a day that a short month clamps stays clamped. */
  public static LongStream generateValues(
      long startMicros, long stopMicros, Interval step, ZoneId zone) {
    int direction = step.compareLength(Interval.ZERO);
    if (direction == 0) {
      throw Kernels.createArgumentError("step size cannot equal zero");
    }
    ZoneConverter converter = new ZoneConverter(zone);
    return LongStream.iterate(
        startMicros,
        value -> Long.compare(value, stopMicros) != direction,
        value -> converter.addInterval(value, step));
  }

  static List<Long> createArray(Arguments row) {
    List<Long> values =
        generateValues(
                row.getLong(0),
                row.getLong(1),
                row.getInterval(2),
                TemporalKernels.readZone(row, 3).getZone())
            .limit(MAX_ARRAY_LENGTH + 1)
            .boxed()
            .toList();
    if (values.size() > MAX_ARRAY_LENGTH) {
      throw Kernels.createError(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "generate_series returns too many timestamps for one input row: maxCount=%d",
          MAX_ARRAY_LENGTH);
    }
    return values;
  }
}
