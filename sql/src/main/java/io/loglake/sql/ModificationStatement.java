package io.loglake.sql;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.RowConflictException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BatchStream;
import io.loglake.sql.binder.Binder;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.PortalCommand;
import io.loglake.sql.parser.StatementParser;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A prepared {@link Command.Modification}. Each execution parses and binds it again. */
final class ModificationStatement implements SqlSession.Statement {
  private static final CopySource MISSING_COPY_SOURCE =
      (_, _, _) -> {
        throw new LogLakeException(
            ErrorCode.FEATURE_NOT_SUPPORTED, "COPY FROM STDIN needs the PostgreSQL protocol");
      };

  private final CommandExecutor commands;
  private final Runnable statementStarter;
  private final Transaction transaction;
  private final String sql;
  private final String name;
  private final boolean checksPrimaryKey;
  private final boolean retriesInAutocommit;
  private final Supplier<Duration> statementTimeout;
  private final @Nullable PortalCommand portalCommand;
  private final List<DataType> parameterTypes;

  ModificationStatement(
      CommandExecutor commands,
      Runnable statementStarter,
      String sql,
      Command.Modification command,
      List<@Nullable DataType> declaredTypes) {
    this.commands = commands;
    this.statementStarter = statementStarter;
    transaction = commands.getTransaction();
    this.sql = sql;
    name = ModificationPlanner.getStatementName(command);
    portalCommand = command instanceof Command.CopyFrom copy ? copy.command() : null;
    try (StatementEnvironment environment = commands.createEnvironment()) {
      if (environment.getParameters().isInTransaction()) {
        environment.joinTransaction();
      }
      statementTimeout = environment.getParameters()::getStatementTimeout;
      Binder binder = new Binder(environment, declaredTypes, null);
      var _ =
          new ModificationPlanner(transaction, environment, binder)
              .planCommand(command, MISSING_COPY_SOURCE);
      parameterTypes = binder.getParameterTypes();
      checksPrimaryKey = new PrimaryKeyCheck(transaction, environment).appliesTo(command);
    }
    retriesInAutocommit = checksPrimaryKey || command instanceof Command.ChangeRows;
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
  public boolean retriesInAutocommit() {
    return retriesInAutocommit;
  }

  @Override
  public @Nullable PortalCommand getPortalCommand() {
    return portalCommand;
  }

  @Override
  public SqlSession.Result execute(List<@Nullable Object> parameterValues) {
    return executeStatement(parameterValues, MISSING_COPY_SOURCE);
  }

  @Override
  public SqlSession.Result executeCopy(CopySource source) {
    return executeStatement(List.of(), source);
  }

  private SqlSession.Result executeStatement(
      List<@Nullable Object> parameterValues, CopySource copySource) {
    statementStarter.run();
    boolean canRetry = retriesInAutocommit && transaction.isAutocommit();
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return executeAttempt(parameterValues, copySource);
      } catch (LogLakeException failure) {
        boolean isConflict =
            failure instanceof RowConflictException
                || (checksPrimaryKey && failure.getErrorCode() == ErrorCode.SERIALIZATION_FAILURE);
        // The client has seen no result, so the statement can run after the other transaction.
        if (!isConflict
            || !canRetry
            || System.nanoTime() - startNanos >= statementTimeout.get().toNanos()) {
          throw failure;
        }
      }
    }
  }

  private SqlSession.Result executeAttempt(
      List<@Nullable Object> parameterValues, CopySource copySource) {
    AtomicReference<ModificationPlanner.Outcome> outcome = new AtomicReference<>();
    try (StatementEnvironment environment = commands.createEnvironment()) {
      transaction.executeModification(
          environment.getUser(),
          () -> {
            commands
                .createQuery(environment, sql)
                .runToCompletion(
                    runner ->
                        outcome.set(
                            ClientSession.runPositioned(
                                sql,
                                () -> runQuery(runner, environment, parameterValues, copySource))));
            return Objects.requireNonNull(outcome.get());
          });
    } catch (RuntimeException failure) {
      if (outcome.get() != null) {
        // The query has been recorded as finished, but its changes were not committed.
        commands.getLog().logFailure(sql, System.nanoTime(), LogLakeException.from(failure));
      }
      throw failure;
    }
    return new SqlSession.Result(
        Objects.requireNonNull(outcome.get()).tag(), BatchStream.of(List.of()));
  }

  private ModificationPlanner.Outcome runQuery(
      PlanRunner runner,
      StatementEnvironment environment,
      List<@Nullable Object> parameterValues,
      CopySource copySource) {
    environment.joinTransaction();
    transaction.checkWritable(name);
    transaction.recordWriteSnapshot(environment.getLatestSnapshot().getSnapshotId());
    environment.enableSubplans();
    Binder binder = new Binder(environment, new ArrayList<>(parameterTypes), parameterValues);
    var command = (Command.Modification) StatementParser.parseStatement(sql);
    ModificationPlanner.Outcome outcome =
        new ModificationPlanner(transaction, environment, binder)
            .planCommand(command, copySource)
            .apply(runner);
    new PrimaryKeyCheck(transaction, environment).checkWrites(runner, command, outcome.writes());
    return outcome;
  }
}
