package io.loglake.engine.function;

import static io.loglake.engine.function.TemporalKernels.mapBoxedArgument;
import static io.loglake.engine.value.IntervalText.normalizeUnit;
import static io.loglake.engine.value.Timestamps.HOUR_MICROS;
import static io.loglake.engine.value.Timestamps.MINUTE_MICROS;

import io.loglake.core.type.DataType;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.IntervalText;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.Timestamps;
import java.util.function.ToLongFunction;

/** Operators and functions of intervals. */
final class IntervalFunctions {
  private IntervalFunctions() {}

  static void register(ScalarRegistry registry) {
    registry.addRows(
        "+(interval, interval) interval", row -> row.getInterval(0).add(row.getInterval(1)));
    registry.addRows(
        "-(interval, interval) interval", row -> row.getInterval(0).subtract(row.getInterval(1)));
    registry.addRows(
        "*(interval, double) interval", row -> row.getInterval(0).multiply(row.getDouble(1)));
    registry.addRows(
        "*(double, interval) interval", row -> row.getInterval(1).multiply(row.getDouble(0)));
    registry.addRows(
        "/(interval, double) interval",
        row -> row.getInterval(0).divide(ArithmeticFunctions.checkDivisor(row.getDouble(1))));
    registry.addRows("negate(interval) interval", row -> row.getInterval(0).negate());
    registry.addRows(
        "abs(interval) interval",
        row ->
            row.getInterval(0).computeLengthMicros() < 0
                ? row.getInterval(0).negate()
                : row.getInterval(0));
    registry.addRows("justify_hours(interval) interval", row -> row.getInterval(0).justifyHours());
    registry.addRows("justify_days(interval) interval", row -> row.getInterval(0).justifyDays());
    registry.addRows(
        "justify_interval(interval) interval", row -> row.getInterval(0).justifyAllFields());
    registry.addRows(
        "parse_interval(text, text) interval",
        row -> IntervalText.parse(row.getText(0), row.getText(1)));
    registry.addRows("isfinite(interval) boolean", _ -> true);
    registry.addRows(
        "make_interval(integer?, integer?, integer?, integer?, integer?, integer?, double?) interval",
        IntervalFunctions::createInterval);
    registry.addRows(
        "date_trunc(text, interval) interval",
        row -> TemporalFields.truncateInterval(normalizeUnit(row.getText(0)), row.getInterval(1)));
    registry.addRows(
        "round_seconds(interval, integer) interval",
        row -> {
          Interval interval = row.getInterval(0);
          return new Interval(
              interval.months(),
              interval.days(),
              Timestamps.roundDuration(interval.micros(), row.getInt(1)));
        });
    registry.add(
        "to_char(interval, text) text",
        call ->
            mapBoxedArgument(
                call,
                0,
                parameters -> {
                  TemplateFormatter formatter = new TemplateFormatter(parameters.getText(1));
                  return row -> formatter.formatInterval(row.getInterval(0));
                }));
    for (String field : TemporalFields.FIELDS) {
      int scale = TemporalFields.getScale(field);
      registry.add(
          "extract_" + field + "(interval) " + (scale == 0 ? "bigint" : "decimal" + scale),
          call -> {
            ToLongFunction<Interval> extraction = TemporalFields.createIntervalExtraction(field);
            return Kernels.mapRows(call, false, row -> extraction.applyAsLong(row.getInterval(0)));
          });
    }
    registry.addRows(
        "date_part(text, interval) double",
        row -> {
          String field = normalizeUnit(row.getText(0));
          return Numbers.toDouble(
              TemporalFields.createIntervalExtraction(field).applyAsLong(row.getInterval(1)),
              TemporalFields.getScale(field));
        });
  }

  private static Interval createInterval(Arguments row) {
    return new Interval(
        Math.toIntExact(12L * row.getInt(0, 0) + row.getInt(1, 0)),
        Math.toIntExact(7L * row.getInt(2, 0) + row.getInt(3, 0)),
        Math.addExact(
            row.getInt(4, 0) * HOUR_MICROS + row.getInt(5, 0) * MINUTE_MICROS,
            row.size() > 6 ? Numbers.roundToLong(row.getDouble(6) * 1e6, DataType.INTERVAL) : 0));
  }
}
