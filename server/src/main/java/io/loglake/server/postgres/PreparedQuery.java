package io.loglake.server.postgres;

import io.loglake.sql.SqlSession;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a Parse message.
 *
 * @param statement null for an empty query
 * @param parameterOids the declared type of each parameter, or the inferred one
 * @param planningBytes the heap that each execution needs for the statement
 */
record PreparedQuery(
    SqlSession.@Nullable Statement statement,
    List<Integer> parameterOids,
    int messageBytes,
    long planningBytes) {
  private static final long BYTES_PER_FIELD = 64;

  /** Returns the heap of the text and the description. The syntax tree is not retained. */
  long getSizeBytes() {
    return 2L * messageBytes + BYTES_PER_FIELD * (parameterOids.size() + getColumns().size());
  }

  List<SqlSession.ResultColumn> getColumns() {
    return statement == null ? List.of() : statement.getColumns();
  }
}
