package io.loglake.sql;

import io.loglake.core.type.DataType;
import io.loglake.sql.parser.PortalCommand;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** FETCH or MOVE. The wire protocol reads the rows, after {@code authorization} has run. */
record CursorStatement(PortalCommand command, Supplier<SqlSession.Result> authorization)
    implements SqlSession.Statement {
  @Override
  public List<DataType> getParameterTypes() {
    return List.of();
  }

  @Override
  public List<SqlSession.ResultColumn> getColumns() {
    return List.of();
  }

  @Override
  public PortalCommand getPortalCommand() {
    return command;
  }

  @Override
  public SqlSession.Result execute(List<@Nullable Object> parameters) {
    return authorization.get();
  }
}
