package io.loglake.bench.faults;

import io.loglake.server.local.SqlConnections;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One JDBC connection that reopens after a failure. Not thread-safe. */
final class SqlClient implements AutoCloseable {
  private static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(90);

  private final String url;
  private @Nullable Connection connection;
  private long pinnedSnapshotId;

  SqlClient(String url) {
    this.url = url;
  }

  /**
   * Runs {@code sql} at {@code snapshotId}, or at the latest snapshot if that is 0. Returns rows as
   * joined text.
   */
  List<String> executeSql(String sql, long snapshotId) throws SQLException {
    try {
      if (connection == null) {
        connection =
            SqlConnections.connect(
                url
                    + (url.contains("?") ? "&" : "?")
                    + "connectTimeout=5&socketTimeout="
                    + NETWORK_TIMEOUT.toSeconds());
        pinnedSnapshotId = 0;
      }
      try (Statement statement = connection.createStatement()) {
        if (snapshotId != pinnedSnapshotId) {
          statement.execute(
              snapshotId == 0 ? "RESET snapshot_id" : "SET snapshot_id = " + snapshotId);
          pinnedSnapshotId = snapshotId;
        }
        return statement.execute(sql) ? readRows(statement.getResultSet()) : List.of();
      }
    } catch (SQLException exception) {
      close();
      throw exception;
    }
  }

  @Override
  public void close() throws SQLException {
    Connection open = connection;
    connection = null;
    if (open != null) {
      open.close();
    }
  }

  private static List<String> readRows(ResultSet result) throws SQLException {
    List<String> rows = new ArrayList<>();
    @Nullable Object[] values = new Object[result.getMetaData().getColumnCount()];
    while (result.next()) {
      for (int column = 1; column <= values.length; column++) {
        values[column - 1] =
            switch (result.getMetaData().getColumnType(column)) {
              case Types.TIMESTAMP ->
                  result
                      .getObject(column, LocalDateTime.class)
                      .toInstant(ZoneOffset.UTC)
                      .toEpochMilli();
              case Types.BINARY -> new String(result.getBytes(column), StandardCharsets.UTF_8);
              default -> result.getString(column);
            };
      }
      rows.add(TestRecord.joinValues(values));
    }
    return rows;
  }
}
