package io.loglake.sql;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.BatchStream;
import io.loglake.sql.binder.Binder;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.StatementParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A prepared {@link Command.Modification}. Each execution parses and binds it again. */
final class ModificationStatement implements SqlSession.Statement {
  private final ClientSession session;
  private final Transaction transaction;
  private final String sql;
  private final String name;
  private final List<DataType> parameterTypes;

  ModificationStatement(
      ClientSession session,
      Transaction transaction,
      String sql,
      Command.Modification command,
      List<@Nullable DataType> declaredTypes) {
    this.session = session;
    this.transaction = transaction;
    this.sql = sql;
    name = ModificationPlanner.getStatementName(command);
    try (StatementEnvironment environment = session.createEnvironment()) {
      Binder binder = new Binder(environment, declaredTypes, null);
      var _ = new ModificationPlanner(transaction, environment, binder).planCommand(command);
      parameterTypes = binder.getParameterTypes();
    }
  }

  @Override
  public List<DataType> getParameterTypes() {
    return parameterTypes;
  }

  @Override
  public List<SqlSession.ResultColumn> getColumns() {
    return List.of();
  }

  @Override
  public SqlSession.Result execute(List<@Nullable Object> parameterValues) {
    session.finishRequest();
    transaction.prepareChange();
    transaction.checkWritable(name);
    StatementEnvironment environment = session.createEnvironment();
    AtomicReference<ModificationPlanner.Outcome> result = new AtomicReference<>();
    session
        .createQuery(environment, sql)
        .runToCompletion(
            runner -> {
              environment.setScalarEvaluator(runner::evaluateScalar);
              var planner =
                  new ModificationPlanner(
                      transaction,
                      environment,
                      new Binder(environment, new ArrayList<>(parameterTypes), parameterValues));
              result.set(
                  ClientSession.runPositioned(
                      sql,
                      () ->
                          planner
                              .planCommand(
                                  (Command.Modification) StatementParser.parseStatement(sql))
                              .apply(runner)));
            });
    ModificationPlanner.Outcome outcome = Objects.requireNonNull(result.get());
    transaction.addWrites(outcome.creation(), outcome.writes());
    return new SqlSession.Result(outcome.tag(), BatchStream.of(List.of()));
  }
}
