package io.loglake.scan.task;

import io.loglake.core.LogLakeException;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.value.TimeZones;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Recognizes functions of a timestamp that cannot change within a quarter of an hour, such as a
 * local date or weekday.
 */
public final class CalendarFunctions {
  public static final TimeBinning QUARTERS = new TimeBinning(Duration.ofMinutes(15).toMillis(), 0);

  /** Since 2012, all zone offsets and transitions are multiples of a quarter of an hour. */
  public static final long MIN_MILLIS = Instant.parse("2012-01-02T00:00:00Z").toEpochMilli();

  private static final Set<String> COARSE_FIELDS =
      Set.of("hour", "day", "dow", "isodow", "doy", "week", "month", "quarter", "year", "isoyear");

  private CalendarFunctions() {}

  /**
   * Returns whether {@code expression} is such a function of the column {@code timeFieldId}, for
   * times from {@link #MIN_MILLIS} on.
   */
  public static boolean matches(ScanPipeline pipeline, int timeFieldId, Expression expression) {
    BitSet columns = Expressions.findColumns(expression);
    return columns.cardinality() == 1
        && pipeline.scan().columns().get(columns.nextSetBit(0)).fieldId() == timeFieldId
        && Expressions.isDeterministic(expression)
        && isConstantInQuarters(expression);
  }

  private static boolean isConstantInQuarters(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression instanceof Literal;
    }
    return call.arguments().stream().allMatch(CalendarFunctions::isConstantInQuarters)
        || (isCoarse(call) && hasAlignedTime(call));
  }

  private static boolean isCoarse(Call call) {
    return switch (call.function()) {
      case "cast" -> call.type().kind() == TypeKind.DATE;
      case "date_trunc", "date_part" ->
          call.arguments().getFirst() instanceof Literal(String unit, _)
              && COARSE_FIELDS.contains(unit.toLowerCase(Locale.ROOT));
      default ->
          COARSE_FIELDS.stream().anyMatch(field -> call.function().equals("extract_" + field));
    };
  }

  /**
   * Returns whether the timestamp argument of {@code call}, in the zone that may follow it, is the
   * time shifted by whole quarters.
   */
  private static boolean hasAlignedTime(Call call) {
    List<Expression> arguments =
        call.arguments().stream().dropWhile(Literal.class::isInstance).toList();
    Expression time = arguments.getFirst();
    return time.type().kind() == TypeKind.TIMESTAMP
        && arguments.stream().skip(1).allMatch(CalendarFunctions::isAlignedZone)
        && (!(time instanceof Call cast)
            || (cast.function().equals("cast") && hasAlignedTime(cast)));
  }

  private static boolean isAlignedZone(Expression zone) {
    try {
      return zone instanceof Literal(String name, _)
          && TimeZones.parseArgument(name)
                      .getRules()
                      .getOffset(Instant.ofEpochMilli(MIN_MILLIS))
                      .getTotalSeconds()
                  * 1000L
                  % QUARTERS.widthMillis()
              == 0;
    } catch (LogLakeException _) {
      // The engine reports an unknown zone if it evaluates a row.
      return false;
    }
  }
}
