package io.loglake.workload.sql;

import java.util.Arrays;

/** The scalar operators and functions, each with its PostgreSQL spelling. */
public enum SqlOperator {
  AND("%s AND %s"),
  OR("(%s OR %s)"),
  AT_LEAST("%s >= %s"),
  LESS_THAN("%s < %s"),
  NOT_EQUAL("%s <> %s"),
  BETWEEN("%s BETWEEN %s AND %s"),
  IS_NOT_NULL("%s IS NOT NULL"),
  /** The pattern is {@code %text%}, with no other wildcard. */
  LIKE("%s LIKE %s"),
  CASE("CASE WHEN %s THEN %s ELSE %s END"),
  COALESCE("coalesce(%s, %s)"),
  UPPER("upper(%s)"),
  URL_PATH("split_part(%s, '?', 1)"),
  MULTIPLY_AS_DOUBLE("%s::double precision * %s"),
  HOUR("date_trunc('hour', %s)"),
  UTC_DATE("%s::date"),
  LOCAL_DATE("(%s AT TIME ZONE 'UTC' AT TIME ZONE %s)::date"),
  LOCAL_WEEK("date_trunc('week', %s AT TIME ZONE 'UTC' AT TIME ZONE %s)::date");

  private final String template;

  SqlOperator(String template) {
    this.template = template;
  }

  String getTemplate() {
    return template;
  }

  /** Returns a call. An operand that is not a {@link SqlExpression} becomes a literal. */
  public SqlExpression createCall(Object... operands) {
    return new SqlExpression.Call(
        this,
        Arrays.stream(operands)
            .map(
                operand ->
                    operand instanceof SqlExpression expression
                        ? expression
                        : new SqlExpression.Literal(operand))
            .toList());
  }
}
