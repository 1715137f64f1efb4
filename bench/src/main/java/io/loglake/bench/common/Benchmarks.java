package io.loglake.bench.common;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** Progress messages, reports, flag validation and pacing of the benchmark commands. */
public final class Benchmarks {
  /** The time between two progress messages, and between two points of a plot. */
  public static final long INTERVAL_MILLIS = 10_000;

  private static final ObjectMapper MAPPER =
      Json.MAPPER.copy().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private Benchmarks() {}

  /** Writes a line to standard error, which keeps standard output for the report. */
  public static void printProgress(String message) {
    System.err.println(
        LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.SECONDS) + " " + message);
  }

  /** Returns a report as indented JSON with snake_case keys. */
  public static String formatJson(Object report) throws IOException {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(report);
  }

  public static void requireValid(boolean condition, String message) {
    if (!condition) {
      throw new LogLakeException(ErrorCode.INVALID_PARAMETER_VALUE, message);
    }
  }

  public static void sleepUntil(long wallMillis) {
    Uninterruptibles.sleepUninterruptibly(
        Duration.ofMillis(Math.max(0, wallMillis - System.currentTimeMillis())));
  }
}
