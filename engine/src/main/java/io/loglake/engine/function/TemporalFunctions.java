package io.loglake.engine.function;

import static io.loglake.engine.value.Timestamps.DAY_MILLIS;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.TemporalText;
import io.loglake.engine.value.Timestamps;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;

/** Date, timestamp and interval operators and functions. */
final class TemporalFunctions {
  private static final int MILLIS_SCALE = 3;

  private TemporalFunctions() {}

  static void register(ScalarRegistry registry) {
    registry.addBinary("+(timestamp, interval) timestamp", Math::addExact);
    registry.addBinary("+(interval, timestamp) timestamp", Math::addExact);
    registry.addBinary("+(interval, interval) interval", Math::addExact);
    registry.addBinary("+(date, integer) date", Math::addExact);
    registry.addBinary("+(integer, date) date", Math::addExact);
    registry.addBinary("-(timestamp, interval) timestamp", Math::subtractExact);
    registry.addBinary("-(timestamp, timestamp) interval", Math::subtractExact);
    registry.addBinary("-(interval, interval) interval", Math::subtractExact);
    registry.addBinary("-(date, date) integer", Math::subtractExact);
    registry.addBinary("-(date, integer) date", Math::subtractExact);
    registry.addBinary("*(interval, bigint) interval", Math::multiplyExact);
    registry.addBinary("*(bigint, interval) interval", Math::multiplyExact);
    registry.addRows(
        "*(interval, double) interval", row -> roundMillis(row.getLong(0) * row.getDouble(1)));
    registry.addRows(
        "*(double, interval) interval", row -> roundMillis(row.getDouble(0) * row.getLong(1)));
    registry.addRows(
        "/(interval, double) interval",
        row -> roundMillis(row.getLong(0) / ArithmeticFunctions.checkDivisor(row.getDouble(1))));
    registry.addBinary(
        "add_months(timestamp, integer) timestamp",
        (millis, months) -> Timestamps.toMillis(Timestamps.toDateTime(millis).plusMonths(months)));
    registry.addBinary("age(timestamp, timestamp) interval", TemporalFunctions::computeAge);
    registry.addRows("isfinite(timestamp) boolean", _ -> true);
    registry.addRows(
        "make_interval(integer?, integer?, integer?, integer?, integer?, integer?, double?) interval",
        TemporalFunctions::createInterval);
    addTemplated(
        registry,
        "to_char(interval, text) text",
        (template, row) -> template.formatInterval(row.getLong(0)));
    registry.addUnary("justify_hours(interval) interval", millis -> millis);
    registry.addUnary("date(timestamp) date", Timestamps::toEpochDay);
    for (String type : List.of("timestamp", "interval")) {
      registerFieldFunctions(registry, type);
    }
    registry.addRows(
        "date_trunc(text, timestamp, text) timestamp",
        row -> {
          ZoneId zone = TemporalText.parseZone(row.getText(2));
          long localMillis =
              TemporalFields.createTruncation(
                      TemporalFields.normalizeField(row.getText(0)), DataType.TIMESTAMP)
                  .applyAsLong(toLocalMillis(row.getLong(1), zone));
          return java.time.ZonedDateTime.ofLocal(
                  Timestamps.toDateTime(localMillis),
                  zone,
                  zone.getRules().getOffset(Instant.ofEpochMilli(row.getLong(1))))
              .toInstant()
              .toEpochMilli();
        });
    registry.add(
        "date_bin(interval, timestamp, timestamp) timestamp",
        call ->
            Kernels.findConstant(call, 0) instanceof Long stride
                    && Kernels.findConstant(call, 2) instanceof Long origin
                ? mapSecondArgument(millis -> computeBin(stride, millis, origin))
                : Kernels.mapRows(
                    call,
                    false,
                    row -> computeBin(row.getLong(0), row.getLong(1), row.getLong(2))));
    addParameterized(
        registry,
        "timezone(text, timestamp) timestamp",
        (name, _) -> {
          ZoneId zone = parseRegion(name);
          return millis ->
              Timestamps.toDateTime(millis)
                  .atZone(zone)
                  .withLaterOffsetAtOverlap()
                  .toInstant()
                  .toEpochMilli();
        });
    addParameterized(
        registry,
        "to_local_time(text, timestamp) timestamp",
        (name, _) -> {
          ZoneId zone = parseRegion(name);
          return millis -> toLocalMillis(millis, zone);
        });
    registry.addRows(
        "to_timestamp(double) timestamp",
        row -> roundMillis(row.getDouble(0) * Timestamps.SECOND_MILLIS));
    registry.addRows(
        "make_date(integer, integer, integer) date", row -> createDate(row).toEpochDay());
    registry.addRows(
        "make_timestamp(integer, integer, integer, integer, integer, double) timestamp",
        row -> {
          if (!(row.getDouble(5) >= 0 && row.getDouble(5) <= 60)) {
            throw new DateTimeException("Invalid value for seconds: " + row.getDouble(5));
          }
          return Timestamps.toMillis(createDate(row).atTime(row.getInt(3), row.getInt(4)))
              + roundMillis(row.getDouble(5) * Timestamps.SECOND_MILLIS);
        });
    addTemplated(
        registry,
        "to_char(timestamp, text) text",
        (template, row) -> template.format(row.getLong(0)));
    addTemplated(
        registry,
        "to_timestamp(text, text) timestamp",
        (template, row) -> template.parse(row.getText(0)));
    addTemplated(
        registry,
        "to_date(text, text) date",
        (template, row) -> Math.floorDiv(template.parse(row.getText(0)), DAY_MILLIS));
  }

  private static void registerFieldFunctions(ScalarRegistry registry, String type) {
    addParameterized(
        registry,
        "date_trunc(text, %s) %s".formatted(type, type),
        (field, valueType) ->
            TemporalFields.createTruncation(TemporalFields.normalizeField(field), valueType));
    for (String field : TemporalFields.FIELDS) {
      String names =
          "extract_"
              + field
              + (field.endsWith("isecond") || field.endsWith("osecond")
                  ? " extract_" + field + "s"
                  : "");
      registry.add(
          "%s(%s) %s"
              .formatted(
                  names,
                  type,
                  TemporalFields.FRACTIONAL_FIELDS.contains(field) ? "decimal3" : "bigint"),
          call ->
              Kernels.mapLongs(
                  TemporalFields.createExtraction(field, Kernels.getArgumentType(call, 0))));
    }
    registry.add(
        "extract(text, %s) numeric".formatted(type),
        call -> Kernels.mapRows(call, false, row -> extractField(call, row)));
    registry.add(
        "date_part(text, %s) double".formatted(type),
        call -> Kernels.mapRows(call, false, row -> extractField(call, row).doubleValue()));
  }

  private static BigDecimal extractField(Call call, Arguments row) {
    String field = TemporalFields.normalizeField(row.getText(0));
    return BigDecimal.valueOf(
        TemporalFields.createExtraction(field, Kernels.getArgumentType(call, 1))
            .applyAsLong(row.getLong(1)),
        TemporalFields.FRACTIONAL_FIELDS.contains(field) ? MILLIS_SCALE : 0);
  }

  /**
   * Adds a function of a text parameter and a long; a literal parameter is interpreted only once.
   */
  private static void addParameterized(
      ScalarRegistry registry,
      String declaration,
      BiFunction<String, DataType, LongUnaryOperator> factory) {
    registry.add(
        declaration,
        call ->
            Kernels.findConstant(call, 0) instanceof String parameter
                ? mapSecondArgument(factory.apply(parameter, Kernels.getArgumentType(call, 1)))
                : Kernels.mapRows(
                    call,
                    false,
                    row ->
                        factory
                            .apply(row.getText(0), Kernels.getArgumentType(call, 1))
                            .applyAsLong(row.getLong(1))));
  }

  private static void addTemplated(
      ScalarRegistry registry,
      String declaration,
      BiFunction<TimestampTemplate, Arguments, Object> function) {
    registry.add(
        declaration,
        call -> {
          TimestampTemplate constant =
              Kernels.findConstant(call, 1) instanceof String text
                  ? new TimestampTemplate(text)
                  : null;
          return Kernels.mapRows(
              call,
              false,
              row ->
                  function.apply(
                      constant == null ? new TimestampTemplate(row.getText(1)) : constant, row));
        });
  }

  private static Kernel mapSecondArgument(LongUnaryOperator function) {
    Kernel kernel = Kernels.mapLongs(function);
    return (arguments, count) -> kernel.apply(arguments.subList(1, 2), count);
  }

  /** A zone name with digits and a sign is a POSIX offset, which counts westward. */
  private static ZoneId parseRegion(String name) {
    ZoneId zone = TemporalText.parseZone(name);
    return !name.contains("/") && zone.normalized() instanceof ZoneOffset offset
        ? ZoneOffset.ofTotalSeconds(-offset.getTotalSeconds())
        : zone;
  }

  private static long toLocalMillis(long millis, ZoneId zone) {
    return Timestamps.toMillis(LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), zone));
  }

  private static long roundMillis(double millis) {
    return Numbers.roundToLong(millis, DataType.INTERVAL);
  }

  private static LocalDate createDate(Arguments row) {
    if (row.getInt(0) == 0) {
      throw new DateTimeException("Invalid value for year: 0");
    }
    return LocalDate.of(
        row.getInt(0) < 0 ? row.getInt(0) + 1 : row.getInt(0), row.getInt(1), row.getInt(2));
  }

  private static long computeBin(long strideMillis, long millis, long originMillis) {
    if (strideMillis <= 0) {
      throw Kernels.createArgumentError(
          "The stride of date_bin must be positive: strideMillis=%d", strideMillis);
    }
    return Numbers.checkRange(
        millis - Math.floorMod(millis - originMillis, strideMillis), DataType.TIMESTAMP);
  }

  private static long computeAge(long endMillis, long startMillis) {
    if (Timestamps.toDateTime(startMillis)
            .until(Timestamps.toDateTime(endMillis), java.time.temporal.ChronoUnit.MONTHS)
        != 0) {
      throw createMonthsError("age");
    }
    return endMillis - startMillis;
  }

  private static long createInterval(Arguments row) {
    if (row.getInt(0, 0) != 0 || row.getInt(1, 0) != 0) {
      throw createMonthsError("make_interval");
    }
    return (7L * row.getInt(2, 0) + row.getInt(3, 0)) * DAY_MILLIS
        + row.getInt(4, 0) * Timestamps.HOUR_MILLIS
        + row.getInt(5, 0) * Timestamps.MINUTE_MILLIS
        + (row.size() > 6 ? roundMillis(row.getDouble(6) * Timestamps.SECOND_MILLIS) : 0);
  }

  private static LogLakeException createMonthsError(String function) {
    return Kernels.createError(
        ErrorCode.FEATURE_NOT_SUPPORTED,
        "The result of %s has months, but an INTERVAL value has a fixed length; subtract timestamps or use add_months",
        function);
  }
}
