package io.loglake.engine;

import io.loglake.core.type.DataType;

/** PostgreSQL's text form of boxed values. */
public final class ValueText {
  private ValueText() {}

  public static String format(Object value, DataType type) {
    throw new UnsupportedOperationException();
  }

  public static Object parse(String text, DataType type) {
    throw new UnsupportedOperationException();
  }

  /** An interval's calendar months and its fixed-length remainder. */
  public record Interval(int months, long millis) {}

  public static Interval parseInterval(String text) {
    throw new UnsupportedOperationException();
  }
}
