package io.loglake.server.postgres;

import io.loglake.sql.SqlSession;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a Parse message.
 *
 * @param statement null for an empty query
 * @param parameterOids the declared type of each parameter, or the inferred one
 */
record PreparedQuery(SqlSession.@Nullable Statement statement, List<Integer> parameterOids) {
  List<SqlSession.ResultColumn> getColumns() {
    return statement == null ? List.of() : statement.getColumns();
  }
}
