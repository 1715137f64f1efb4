package io.loglake.bench.query;

import io.loglake.core.Json;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Query results as rows of text that can be compared: times are epoch milliseconds, and maps are
 * sorted by key.
 */
public final class Answers {
  public static final String NULL = "NULL";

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
