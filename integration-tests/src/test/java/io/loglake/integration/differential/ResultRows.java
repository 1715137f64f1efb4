package io.loglake.integration.differential;

import io.loglake.core.Json;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Reads results in a form that does not depend on the driver, and compares them. */
final class ResultRows {
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private ResultRows() {}

  /**
   * Exact numbers become BigDecimal, floating-point numbers Double, and all other values String.
   */
  static List<Object[]> readRows(Connection connection, String sql, boolean isOrdered)
      throws SQLException {
    List<Object[]> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      int columnCount = result.getMetaData().getColumnCount();
      while (result.next()) {
        Object[] row = new Object[columnCount];
        for (int column = 1; column <= columnCount; column++) {
          row[column - 1] = readValue(result, column);
        }
        rows.add(row);
      }
    }
    if (!isOrdered) {
      rows.sort(
          (left, right) ->
              Arrays.compare(left, right, Comparator.nullsLast(ResultRows::compareValues)));
    }
    return rows;
  }

  private static Object readValue(ResultSet result, int column) throws SQLException {
    Object value = result.getObject(column);
    return switch (value) {
      case null -> null;
      case Double number -> number;
      case Number number -> new BigDecimal(number.toString());
      case java.sql.Timestamp _, LocalDateTime _ ->
          result.getObject(column, LocalDateTime.class).toString();
      case Map<?, ?> entries -> new TreeMap<>(entries).toString();
      case org.postgresql.util.PGobject json ->
          Json.decode(json.getValue().getBytes(StandardCharsets.UTF_8), TreeMap.class).toString();
      default -> value.toString();
    };
  }

  private static int compareValues(Object left, Object right) {
    if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
      return first.compareTo(second);
    }
    return left instanceof Number first && right instanceof Number second
        ? Double.compare(first.doubleValue() + 0.0, second.doubleValue() + 0.0)
        : left.toString().compareTo(right.toString());
  }

  private static boolean isEqual(Object actual, Object expected) {
    if (actual instanceof Number first && expected instanceof Double second) {
      return Math.abs(first.doubleValue() - second)
          <= RELATIVE_TOLERANCE * Math.max(1, Math.abs(second));
    }
    return actual == null || expected == null
        ? Objects.equals(actual, expected)
        : compareValues(actual, expected) == 0;
  }

  /** Describes the first difference, if there is one. */
  static Optional<String> findDifference(List<Object[]> actual, List<Object[]> expected) {
    for (int index = 0; index < Math.max(actual.size(), expected.size()); index++) {
      Object[] actualRow = index < actual.size() ? actual.get(index) : new Object[0];
      Object[] expectedRow = index < expected.size() ? expected.get(index) : new Object[0];
      if (!Arrays.equals(actualRow, expectedRow, (left, right) -> isEqual(left, right) ? 0 : 1)) {
        return Optional.of(
            "rowIndex=%d, actual=%s, expected=%s, actualRowCount=%d, expectedRowCount=%d"
                .formatted(
                    index,
                    Arrays.toString(actualRow),
                    Arrays.toString(expectedRow),
                    actual.size(),
                    expected.size()));
      }
    }
    return Optional.empty();
  }
}
