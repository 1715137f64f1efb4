package io.loglake.sql;

import io.loglake.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** FETCH, MOVE or CLOSE, which only the wire protocol can execute. */
record CursorStatement(PortalCommand command) implements SqlSession.Statement {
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
    throw new IllegalStateException("The caller must execute the portal command: " + command);
  }
}
