package io.loglake.bench.faults;

import io.loglake.bench.common.SqlClient;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the statements of the fault runner. */
final class FaultSql {
  private static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(90);

  private FaultSql() {}

  static SqlClient createClient(String url) {
    return new SqlClient(
        url
            + (url.contains("?") ? "&" : "?")
            + "connectTimeout=5&socketTimeout="
            + NETWORK_TIMEOUT.toSeconds());
  }

  /**
   * Runs {@code sql} at {@code snapshotId}, or at the latest snapshot if that is 0. Returns rows as
   * joined text. After a failure, the next statement gets a new session.
   */
  static List<String> executeSql(SqlClient client, String sql, long snapshotId)
      throws SQLException {
    try {
      return client.fetchRows(sql, snapshotId, FaultSql::readRows);
    } catch (SQLException exception) {
      client.disconnect();
      throw exception;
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
