package io.loglake.integration;

import java.util.function.LongFunction;

/** A column type of the generated tests, with a distinct value for each number from 0 to 99,999. */
public enum ValueType {
  TEXT("text", number -> "v" + number),
  INTEGER("integer", Long::toString),
  NUMERIC("numeric", number -> number + "." + "0".repeat((int) number % 25) + "10"),
  REAL("real", number -> number + ".5"),
  UUID("uuid", "abcdef00-0000-4000-8000-%012x"::formatted),
  JSONB("jsonb", "{\"a\": [%d, null], \"bb\": \"é\"}"::formatted),
  INTERVAL("interval", number -> "%d days 00:00:01.000002".formatted(number + 2)),
  ARRAY("text[]", "{%d,NULL,\"a b\"}"::formatted);

  private final String sqlName;

  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  private final LongFunction<String> formatter;

  ValueType(String sqlName, LongFunction<String> formatter) {
    this.sqlName = sqlName;
    this.formatter = formatter;
  }

  public String getSqlName() {
    return sqlName;
  }

  /** Returns the text that PostgreSQL prints for the value of {@code number}. */
  public String formatValue(long number) {
    return formatter.apply(number);
  }

  public String formatLiteral(long number) {
    return "'%s'::%s".formatted(formatValue(number), sqlName);
  }
}
