package io.loglake.workload.profile;

import io.loglake.workload.sql.SqlExpression;
import io.loglake.workload.sql.SqlExpression.ColumnValue;
import io.loglake.workload.sql.SqlExpression.MapValue;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a profile's columns mean, which is all that the query generator knows about a table.
 *
 * @param rowId unique
 * @param steps values of {@code type} in funnel order; the last is the purchase
 * @param order identifies a purchase
 * @param urlFragment matches the part of a URL that {@code LIKE} conditions search for
 * @param duration a non-negative integer
 * @param region has the values of {@link io.loglake.workload.EventSchema#REGIONS}
 * @param attributes at least three columns or map values with few distinct values
 * @param mapValues at least three further values of one map column
 */
public record ColumnRoles(
    ColumnValue rowId,
    ColumnValue time,
    ColumnValue type,
    List<String> steps,
    ColumnValue user,
    @Nullable ColumnValue session,
    ColumnValue order,
    ColumnValue item,
    ColumnValue campaign,
    ColumnValue url,
    Pattern urlFragment,
    ColumnValue money,
    ColumnValue duration,
    SqlExpression region,
    List<SqlExpression> attributes,
    List<MapValue> mapValues) {
  static ColumnValue createText(String name) {
    return new ColumnValue(name, true, false);
  }

  static ColumnValue createNullableText(String name) {
    return new ColumnValue(name, true, true);
  }

  static ColumnValue createNumber(String name) {
    return new ColumnValue(name, false, false);
  }

  static ColumnValue createNullableNumber(String name) {
    return new ColumnValue(name, false, true);
  }
}
