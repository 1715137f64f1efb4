package io.loglake.engine.function;

import static io.loglake.engine.function.TemporalKernels.adaptUnit;
import static io.loglake.engine.function.TemporalKernels.mapBoxedArgument;
import static io.loglake.engine.function.TemporalKernels.mapLongArgument;
import static io.loglake.engine.function.TemporalKernels.readZone;
import static io.loglake.engine.value.IntervalText.normalizeUnit;
import static io.loglake.engine.value.Timestamps.DAY_MICROS;
import static io.loglake.engine.value.Timestamps.HOUR_MICROS;
import static io.loglake.engine.value.Timestamps.MINUTE_MICROS;

import io.loglake.core.ErrorCode;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.IntervalText;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.TimeZones;
import io.loglake.engine.value.Timestamps;
import io.loglake.engine.value.ZoneConverter;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Date and timestamp operators and functions. */
final class TemporalFunctions {
  private TemporalFunctions() {}

  static void register(ScalarRegistry registry) {
    registry.addBinary("+(date, integer) date", Math::addExact);
    registry.addBinary("+(integer, date) date", Math::addExact);
    registry.addBinary("-(date, date) integer", Math::subtractExact);
    registry.addBinary("-(date, integer) date", Math::subtractExact);
    for (String type : List.of("timestamp3", "timestamp", "timestamptz3", "timestamptz")) {
      registerBinning(registry, type);
    }
    for (String type : List.of("timestamp", "timestamptz")) {
      registerTimestampFunctions(registry, type);
    }
    for (String type : List.of("date", "timestamp", "timestamptz")) {
      registerIntervalAddition(registry, type);
      registerExtraction(registry, type);
    }
    for (String zoneType : List.of("text", "interval")) {
      registry.add(
          "timezone(%s, timestamp) timestamptz".formatted(zoneType),
          call -> mapLongArgument(call, 1, row -> readZoneOrOffset(row)::toInstant));
      registry.add(
          "timezone(%s, timestamptz) timestamp".formatted(zoneType),
          call -> mapLongArgument(call, 1, row -> readZoneOrOffset(row)::toLocal));
    }
    registerConstructors(registry);
  }

  /**
   * Replaces {@code T} with {@code type}, and drops the zone parameter for a type without a zone.
   */
  private static String expandDeclaration(String declaration, String type) {
    return (type.contains("tz") ? declaration : declaration.replace(", zone", ""))
        .replace("T", type);
  }

  private static void registerBinning(ScalarRegistry registry, String type) {
    registry.add(
        expandDeclaration("date_trunc(text, T, zone) T", type),
        call ->
            mapLongArgument(
                call,
                1,
                row -> {
                  String field = normalizeUnit(row.getText(0));
                  return adaptUnit(
                      call.type(),
                      call.type().withTimeZone()
                          ? TemporalFields.createTruncation(field, readZone(row, 2))
                          : TemporalFields.createTruncation(field));
                }));
    // A stride may have a fraction of a millisecond, so only TemporalRewrites chooses that unit.
    registry.add(
        expandDeclaration(
            (type.endsWith("3") ? FixedTimeBins.MILLISECOND_FUNCTION : "date_bin")
                + "(interval, T, T) T",
            type),
        call ->
            mapLongArgument(
                call,
                1,
                row -> {
                  long stride =
                      getStrideMicros(row.getInterval(0), call.type())
                          / Timestamps.getUnitMicros(call.type());
                  long origin = row.getLong(2);
                  return value ->
                      Math.subtractExact(
                          value, Math.floorMod(Math.subtractExact(value, origin), stride));
                }));
  }

  private static long getStrideMicros(Interval stride, DataType type) {
    if (stride.months() != 0) {
      throw Kernels.createError(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "The stride of date_bin cannot have months or years: stride=%s",
          IntervalText.format(stride));
    }
    if (stride.computeLengthMicros() < Timestamps.getUnitMicros(type)) {
      throw Kernels.createError(
          ErrorCode.DATETIME_OVERFLOW,
          "The stride of date_bin must be positive: stride=%s",
          IntervalText.format(stride));
    }
    return stride.computeLengthMicros();
  }

  private static void registerTimestampFunctions(ScalarRegistry registry, String type) {
    registry.add(
        expandDeclaration("-(T, T) interval", type), _ -> TemporalFunctions::subtractTimestamps);
    registry.addBinary(
        expandDeclaration("subtract_to_micros(T, T) bigint", type), Math::subtractExact);
    registry.addBinary(
        expandDeclaration("subtract_to_seconds(T, T) decimal6", type), Math::subtractExact);
    registry.addRows(
        expandDeclaration(TimestampSeries.ARRAY_FUNCTION + "(T, T, interval, zone) T[]", type),
        TimestampSeries::createArray);
    registry.addBinary(
        expandDeclaration("round_seconds(T, integer) T", type), Timestamps::roundTimestamp);
    registry.add(
        expandDeclaration("add_months(T, integer, zone) T", type),
        call ->
            mapLongArgument(
                call,
                0,
                row -> createAddition(new Interval(row.getInt(1), 0, 0), readZone(row, 2), 1)));
    registry.add(
        expandDeclaration("to_local_time(text, T) timestamp", type),
        call -> mapLongArgument(call, 1, row -> readZone(row, 0)::toLocal));
    registry.addRows(
        expandDeclaration("age(T, T, zone) interval", type),
        row -> {
          ZoneConverter zone = readZone(row, 2);
          long first = zone.toLocal(row.getLong(0));
          long second = zone.toLocal(row.getLong(1));
          return row.getLong(0) < row.getLong(1)
              ? Timestamps.computeAge(second, first).negate()
              : Timestamps.computeAge(first, second);
        });
    registry.add(
        expandDeclaration("to_char(T, text, zone) text", type),
        call ->
            mapBoxedArgument(
                call,
                0,
                parameters -> {
                  TemplateFormatter formatter = new TemplateFormatter(parameters.getText(1));
                  ZoneConverter zone = parameters.size() > 2 ? readZone(parameters, 2) : null;
                  return row -> formatter.formatTimestamp(row.getLong(0), zone);
                }));
  }

  private static ColumnVector subtractTimestamps(List<ColumnVector> arguments, int count) {
    long[] ends = ((LongVector) arguments.get(0)).values();
    long[] starts = ((LongVector) arguments.get(1)).values();
    boolean[] nulls = Batches.combineNulls(arguments, count);
    @Nullable Object[] results = new Object[count];
    for (int row = 0; row < count; row++) {
      if (nulls == null || !nulls[row]) {
        results[row] = Interval.computeDifference(ends[row], starts[row]);
      }
    }
    return new ObjectVector(results, count);
  }

  private static void registerIntervalAddition(ScalarRegistry registry, String type) {
    for (String declaration :
        List.of("+(T, interval, zone) ", "+(interval, T, zone) ", "-(T, interval, zone) ")) {
      int valueIndex = declaration.contains("(T") ? 0 : 1;
      registry.add(
          expandDeclaration(declaration, type) + (type.equals("date") ? "timestamp" : type),
          call ->
              mapLongArgument(
                  call,
                  valueIndex,
                  row -> {
                    Interval interval = row.getInterval(1 - valueIndex);
                    return createAddition(
                        call.function().equals("-") ? interval.negate() : interval,
                        readZone(row, 2),
                        Timestamps.getUnitMicros(Kernels.getArgumentType(call, valueIndex)));
                  }));
    }
  }

  private static LongUnaryOperator createAddition(
      Interval interval, ZoneConverter zone, long unitMicros) {
    return value -> zone.addInterval(value * unitMicros, interval);
  }

  private static void registerExtraction(ScalarRegistry registry, String type) {
    registry.addRows(expandDeclaration("isfinite(T) boolean", type), _ -> true);
    for (String field : TemporalFields.FIELDS) {
      int scale = getScale(type, field);
      registry.add(
          "extract_"
              + field
              + expandDeclaration("(T, zone) ", type)
              + (scale == 0 ? "bigint" : "decimal" + scale),
          call -> mapLongArgument(call, 0, row -> createExtraction(type, field, readZone(row, 1))));
    }
    registry.add(
        expandDeclaration("date_part(text, T, zone) double", type),
        call ->
            mapBoxedArgument(
                call,
                1,
                parameters -> {
                  String field = normalizeUnit(parameters.getText(0));
                  int scale = getScale(type, field);
                  LongUnaryOperator extraction =
                      createExtraction(type, field, readZone(parameters, 2));
                  return row -> Numbers.toDouble(extraction.applyAsLong(row.getLong(1)), scale);
                }));
  }

  private static int getScale(String type, String field) {
    return type.equals("date") ? 0 : TemporalFields.getScale(field);
  }

  private static LongUnaryOperator createExtraction(String type, String field, ZoneConverter zone) {
    return switch (type) {
      case "timestamptz" -> TemporalFields.createExtraction(field, zone);
      case "timestamp" -> TemporalFields.createExtraction(field);
      default -> TemporalFields.createDateExtraction(field);
    };
  }

  private static void registerConstructors(ScalarRegistry registry) {
    registry.addRows(
        "to_timestamp(double) timestamptz", row -> convertEpochSeconds(row.getDouble(0)));
    registry.addRows(
        "make_date(integer, integer, integer) date", row -> createDate(row).toEpochDay());
    String fields = "integer, integer, integer, integer, integer, double";
    registry.addRows(
        "make_timestamp(%s) timestamp".formatted(fields), TemporalFunctions::createTimestamp);
    registry.addRows(
        "make_timestamptz(%s, zone) timestamptz".formatted(fields),
        row ->
            new ZoneConverter(TimeZones.parseSuffix(row.getText(6)))
                .toInstant(createTimestamp(row)));
    registry.add(
        "to_timestamp(text, text, zone) timestamptz",
        call ->
            mapBoxedArgument(
                call,
                0,
                parameters -> {
                  List<TemplateToken> tokens = TemplateToken.parseTemplate(parameters.getText(1));
                  ZoneConverter zone = readZone(parameters, 2);
                  return row -> new TemplateParser(tokens, row.getText(0)).parseInstant(zone);
                }));
    registry.add(
        "to_date(text, text) date",
        call ->
            mapBoxedArgument(
                call,
                0,
                parameters -> {
                  List<TemplateToken> tokens = TemplateToken.parseTemplate(parameters.getText(1));
                  return row ->
                      Timestamps.toEpochDay(
                          new TemplateParser(tokens, row.getText(0)).parseLocalTime());
                }));
  }

  private static ZoneConverter readZoneOrOffset(Arguments row) {
    return row.getValue(0) instanceof Interval offset
        ? new ZoneConverter(TimeZones.toOffset(offset))
        : readZone(row, 0);
  }

  /** Rounds relative to 2000-01-01, which decides the last digit as in PostgreSQL. */
  private static long convertEpochSeconds(double seconds) {
    if (!Double.isFinite(seconds)) {
      throw new DateTimeException("Invalid value for seconds: " + seconds);
    }
    return Timestamps.addMicros(
        Timestamps.POSTGRES_EPOCH_MICROS,
        (long) Math.rint((seconds - (double) Timestamps.POSTGRES_EPOCH_MICROS / 1e6) * 1e6));
  }

  private static LocalDate createDate(Arguments row) {
    if (row.getInt(0) == 0) {
      throw new DateTimeException("Invalid value for year: 0");
    }
    return LocalDate.of(
        row.getInt(0) < 0 ? row.getInt(0) + 1 : row.getInt(0), row.getInt(1), row.getInt(2));
  }

  private static long createTimestamp(Arguments row) {
    int hour = row.getInt(3);
    int minute = row.getInt(4);
    double seconds = row.getDouble(5);
    long microsOfDay =
        hour * HOUR_MICROS + minute * MINUTE_MICROS + (long) Math.rint(seconds * 1e6);
    if (hour < 0
        || minute < 0
        || minute > 59
        || !(seconds >= 0 && seconds <= 60)
        || microsOfDay > DAY_MICROS) {
      throw new DateTimeException(
          "hour=%d, minute=%d, seconds=%s".formatted(hour, minute, seconds));
    }
    return Timestamps.toMicros(createDate(row)) + microsOfDay;
  }
}
