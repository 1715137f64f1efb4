package io.loglake.engine.value;

import io.loglake.core.type.DataType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/** Conversion between stored dates and timestamps and {@code java.time}, in UTC. */
public final class Timestamps {
  public static final long SECOND_MILLIS = 1000;
  public static final long MINUTE_MILLIS = 60 * SECOND_MILLIS;
  public static final long HOUR_MILLIS = 60 * MINUTE_MILLIS;
  public static final long DAY_MILLIS = 24 * HOUR_MILLIS;
  static final long MIN_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
  static final long MAX_DAY = LocalDate.of(294_276, 12, 31).toEpochDay();

  private Timestamps() {}

  public static long toEpochDay(long epochMillis) {
    return Math.floorDiv(epochMillis, DAY_MILLIS);
  }

  public static LocalDate toDate(long epochMillis) {
    return LocalDate.ofEpochDay(toEpochDay(epochMillis));
  }

  public static LocalDateTime toDateTime(long epochMillis) {
    return LocalDateTime.ofInstant(Instant.ofEpochMilli(epochMillis), ZoneOffset.UTC);
  }

  public static long toMillis(LocalDate date) {
    return toMillis(date.atStartOfDay());
  }

  public static long toMillis(LocalDateTime dateTime) {
    return Numbers.checkRange(
        dateTime.toInstant(ZoneOffset.UTC).toEpochMilli(), DataType.TIMESTAMP);
  }
}
