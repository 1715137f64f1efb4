package io.loglake.server.postgres;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.sql.SqlSession;
import io.loglake.sql.parser.PortalCommand;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A FETCH, described with the columns that its cursor had at one time.
 *
 * @param authorization executing it only authorizes the user
 * @param cursorResolver returns the open cursor of a name, or throws
 */
record FetchStatement(
    PortalCommand.FetchRows fetch,
    SqlSession.Statement authorization,
    Function<String, Portal> cursorResolver,
    List<SqlSession.ResultColumn> columns)
    implements SqlSession.Statement {
  FetchStatement(
      PortalCommand.FetchRows fetch,
      SqlSession.Statement authorization,
      Function<String, Portal> cursorResolver) {
    this(fetch, authorization, cursorResolver, cursorResolver.apply(fetch.name()).getColumns());
  }

  /** Returns this statement with the columns of the cursor that has its name now. */
  FetchStatement describeAgain() {
    return new FetchStatement(fetch, authorization, cursorResolver);
  }

  @Override
  public List<DataType> getParameterTypes() {
    return List.of();
  }

  @Override
  public List<SqlSession.ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public SqlSession.Result execute(List<@Nullable Object> parameters) {
    authorization.execute(List.of()).rows().close();
    Portal cursor = cursorResolver.apply(fetch.name());
    if (!cursor.getColumns().equals(columns)) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    }
    return new SqlSession.Result("FETCH", cursor.fetchRows(fetch.rowCount()));
  }
}
