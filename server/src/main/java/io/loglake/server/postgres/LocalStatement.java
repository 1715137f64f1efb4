package io.loglake.server.postgres;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.BatchStream;
import io.loglake.sql.SqlSession;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A statement that acts on the portals of a connection. */
record LocalStatement(
    List<DataType> parameterTypes,
    List<SqlSession.ResultColumn> columns,
    Function<List<@Nullable Object>, SqlSession.Result> action)
    implements SqlSession.Statement {
  static SqlSession.Result createEmptyResult(String command) {
    return new SqlSession.Result(command, BatchStream.of(List.of()));
  }

  @Override
  public List<DataType> getParameterTypes() {
    return parameterTypes;
  }

  @Override
  public List<SqlSession.ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public SqlSession.Result execute(List<@Nullable Object> parameters) {
    return action.apply(parameters);
  }
}
