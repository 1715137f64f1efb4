package io.loglake.bench.query;

import io.loglake.core.Json;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Query results as rows of text that can be compared: times are epoch milliseconds, and maps are
 * sorted by key.
 */
public final class Answers {
  public static final String NULL = "NULL";
  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+([eE][-+]?\\d{1,3})?)?");
  private static final int MONEY_SCALE = 2;
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private Answers() {}

  /** Reads the remaining rows of {@code rows}. */
  public static List<List<String>> readRows(ResultSet rows) throws SQLException {
    ResultSetMetaData columns = rows.getMetaData();
    List<List<String>> result = new ArrayList<>();
    while (rows.next()) {
      List<String> row = new ArrayList<>();
      for (int column = 1; column <= columns.getColumnCount(); column++) {
        row.add(readValue(rows, column, columns.getColumnType(column)));
      }
      result.add(row);
    }
    return result;
  }

  /** Describes the first difference between two answers, if there is one. */
  public static Optional<String> findDifference(
      List<List<String>> expected, List<List<String>> actual) {
    return IntStream.range(0, Math.max(expected.size(), actual.size()))
        .filter(
            row ->
                row >= Math.min(expected.size(), actual.size())
                    || !areRowsEqual(expected.get(row), actual.get(row)))
        .mapToObj(
            row ->
                "row %d: expected %s, got %s"
                    .formatted(
                        row,
                        row < expected.size() ? expected.get(row) : "no row",
                        row < actual.size() ? actual.get(row) : "no row"))
        .findFirst();
  }

  private static boolean areRowsEqual(List<String> expected, List<String> actual) {
    return expected.size() == actual.size()
        && IntStream.range(0, expected.size())
            .allMatch(column -> areValuesEqual(expected.get(column), actual.get(column)));
  }

  /** Integers and money are exact. Floating-point sums depend on the order of their terms. */
  private static boolean areValuesEqual(String expected, String actual) {
    if (expected.equals(actual)) {
      return true;
    }
    if (!NUMBER.matcher(expected).matches() || !NUMBER.matcher(actual).matches()) {
      return false;
    }
    BigDecimal expectedNumber = new BigDecimal(expected);
    BigDecimal difference = expectedNumber.subtract(new BigDecimal(actual)).stripTrailingZeros();
    return difference.signum() == 0
        || (difference.scale() > MONEY_SCALE
            && Math.abs(difference.doubleValue())
                <= RELATIVE_TOLERANCE * Math.abs(expectedNumber.doubleValue()));
  }

  private static String readValue(ResultSet rows, int column, int type) throws SQLException {
    String text = rows.getString(column);
    if (text == null) {
      return NULL;
    }
    return switch (type) {
      case Types.TIMESTAMP ->
          Long.toString(
              rows.getObject(column, java.time.LocalDateTime.class)
                  .toInstant(java.time.ZoneOffset.UTC)
                  .toEpochMilli());
      case Types.OTHER ->
          Json.decode(text.getBytes(StandardCharsets.UTF_8), TreeMap.class).toString();
      default -> text;
    };
  }
}
