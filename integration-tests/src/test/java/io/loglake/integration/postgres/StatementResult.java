package io.loglake.integration.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * The outcome of one statement: rows of text values, with {@code null} for NULL, or an error.
 *
 * @param sqlState empty if the statement succeeded
 */
public record StatementResult(
    List<String> typeNames, List<List<String>> rows, String sqlState, String errorMessage) {

  public static StatementResult executeStatement(Connection connection, String sql) {
    List<String> typeNames = new ArrayList<>();
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (statement.execute(sql)) {
        ResultSet result = statement.getResultSet();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          typeNames.add(result.getMetaData().getColumnTypeName(column));
        }
        while (result.next()) {
          List<String> row = new ArrayList<>();
          for (int column = 1; column <= typeNames.size(); column++) {
            row.add(result.getString(column));
          }
          rows.add(row);
        }
      }
      return new StatementResult(typeNames, rows, "", "");
    } catch (SQLException exception) {
      return new StatementResult(
          List.of(), List.of(), exception.getSQLState(), exception.getMessage());
    }
  }

  public boolean isError() {
    return !sqlState.isEmpty();
  }

  /** Returns whether the statement failed with {@code feature_not_supported}. */
  public boolean isUnsupported() {
    return sqlState.equals("0A000");
  }

  @Override
  public String toString() {
    return isError() ? "ERROR %s %s".formatted(sqlState, errorMessage) : rows.toString();
  }
}
