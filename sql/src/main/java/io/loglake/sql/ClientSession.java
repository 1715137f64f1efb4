package io.loglake.sql;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.FunctionCatalog;
import io.loglake.engine.plan.Expression;
import io.loglake.sql.binder.Binder;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.StatementParser;
import io.loglake.sql.plan.PlanBuilder;
import io.loglake.sql.plan.QueryPlan;
import java.lang.ref.WeakReference;
import java.sql.Statement;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The statements, parameters and open results of one connection. */
final class ClientSession implements SqlSession {
  private static final List<ResultColumn> EXPLAIN_COLUMNS =
      List.of(new ResultColumn("QUERY PLAN", DataType.VARCHAR));
  private static final String SHOW_TABLES =
      "SELECT table_name FROM system.relations WHERE schema_name = 'public' ORDER BY 1";
  private static final String DESCRIBE_TABLE =
      """
      SELECT column_name, data_type, is_nullable, column_role FROM system.columns
      WHERE schema_name = '%s' AND table_name = '%s' AND NOT is_hidden ORDER BY ordinal_position""";

  private final SqlService service;
  private final String userName;
  private final SessionParameters parameters;
  private final Backend backend;
  private final Transaction transaction;
  private final List<RunningQuery> openQueries = new ArrayList<>();
  private volatile @Nullable RunningQuery activeQuery;
  private @Nullable Description pendingDescription;

  /** What {@link #prepareStatement} bound, kept for an execution in the same request. */
  private record Description(
      QueryStatement statement,
      StatementEnvironment environment,
      @Nullable BoundQuery executableQuery) {}

  ClientSession(SqlService service, String userName, SessionParameters parameters) {
    this.service = service;
    this.userName = userName;
    this.parameters = parameters;
  }

  /** The limits on nesting make a stack overflow unlikely, but a thread may have a small stack. */
  static LogLakeException convertFailure(Throwable failure) {
    return failure instanceof StackOverflowError
        ? new LogLakeException(ErrorCode.PROGRAM_LIMIT_EXCEEDED, "stack depth limit exceeded")
        : LogLakeException.from(failure);
  }

  @Override
  public List<String> splitStatements(String sql) {
    return runPositioned(sql, () -> StatementParser.splitStatements(sql));
  }

  @Override
  public void checkSyntax(String sql) {
    runPositioned(sql, () -> StatementParser.parseStatement(sql));
  }

  @Override
  public void beginBatch() {
    transaction.beginBatch();
  }

  @Override
  public List<String> takeNotices() {
    return transaction.takeNotices();
  }

  @Override
  public void commitBatch() {
    transaction.commitBatch();
  }

  @Override
  public void recordFailure() {
    transaction.recordFailure();
  }

  @Override
  public Statement prepareStatement(String sql, List<@Nullable DataType> parameterTypes) {
    finishRequest();
    return runPositioned(
        sql,
        () -> {
          Command command = StatementParser.parseStatement(sql);
          List<DataType> declaredTypes =
              parameterTypes.stream()
                  .map(type -> Objects.requireNonNullElse(type, DataType.VARCHAR))
                  .toList();
          return switch (command) {
            case Command.Query query -> new QueryStatement(sql, query, command, parameterTypes);
            case Command.Explain explain ->
                new QueryStatement(sql, explain.query(), explain, parameterTypes);
            case Command.ShowTables _ -> prepareStatement(SHOW_TABLES, parameterTypes);
            case Command.Describe describe -> prepareDescribe(describe.name(), parameterTypes);
            case Command.ShowParameter show when show.name().equals("all") ->
                prepareStatement("SELECT name, setting FROM system.settings", parameterTypes);
            case Command.ShowParameter show ->
                new UtilityStatement(
                    declaredTypes,
                    List.of(
                        new ResultColumn(
                            SessionParameters.getDisplayName(show.name()), DataType.VARCHAR)),
                    () ->
                        new Result(
                            "SHOW", createTextRows(List.of(parameters.getValue(show.name())))));
            default ->
                new UtilityStatement(
                    declaredTypes,
                    List.of(),
                    () -> new Result(executeCommand(command), BatchStream.of(List.of())));
          };
        });
  }

  @Override
  public void finishRequest() {
    if (pendingDescription != null) {
      pendingDescription.environment().close();
    }
    pendingDescription = null;
  }

  @Override
  public int getProcessId() {
    return backend.getProcessId();
  }

  @Override
  public void setTerminationHandler(Runnable handler) {
    backend.setTerminationHandler(handler);
  }

  @Override
  public void cancelStatement() {
    RunningQuery query = activeQuery;
    if (query != null) {
      query.cancelQuery();
    }
  }

  @Override
  public boolean isInTransaction() {
    return transaction.isInBlock();
  }

  @Override
  public Map<String, String> getReportedParameters() {
    return parameters.getReportedValues();
  }

  @Override
  public ZoneId getTimeZone() {
    return parameters.getTimeZone();
  }

  @Override
  public void close() {
    service.getQueries().removeBackend(backend);
    finishRequest();
    openQueries.forEach(RunningQuery::close);
  }

  private Statement prepareDescribe(List<String> name, List<@Nullable DataType> parameterTypes) {
    String schema = name.size() == 1 ? "public" : name.get(name.size() - 2);
    try {
      prepareStatement(
          "TABLE "
              + StatementParser.quoteIdentifier(schema)
              + "."
              + StatementParser.quoteIdentifier(name.getLast()),
          List.of());
    } catch (SqlException exception) {
      throw new SqlException(
          exception.getErrorCode(), String.valueOf(exception.getMessage()), 0, exception.getHint());
    }
    return prepareStatement(
        DESCRIBE_TABLE.formatted(schema.replace("'", "''"), name.getLast().replace("'", "''")),
        parameterTypes);
  }

  /** Executes a statement that returns no rows, and returns its tag. */
  private String executeCommand(Command command) {
    finishRequest();
    transaction.prepareChange();
    return switch (command) {
      case Command.AlterColumnType alter
          when !alter.convertsInUtc() && !getTimeZone().equals(ZoneOffset.UTC) ->
          throw new SqlException(
              ErrorCode.FEATURE_NOT_SUPPORTED,
              "stored times can be converted only in UTC: TimeZone=" + getTimeZone(),
              0,
              "Add: USING %s AT TIME ZONE 'UTC'."
                  .formatted(StatementParser.quoteIdentifier(alter.columnName())));
      case Command.SetParameter set -> {
        setParameter(set);
        yield set.tag();
      }
      case Command.Begin begin -> {
        transaction.beginBlock(begin.modes());
        yield begin.tag();
      }
      case Command.SetTransaction set -> {
        set.modes()
            .forEach(
                (name, value) ->
                    parameters.setValue(
                        set.setsDefaults() ? "default_" + name : name, value, false));
        yield "SET";
      }
      case Command.EndTransaction end -> transaction.endTransaction(end.tag().equals("ROLLBACK"));
      case Command.Savepoint savepoint -> {
        transaction.createSavepoint(savepoint.name());
        yield "SAVEPOINT";
      }
      case Command.ReleaseSavepoint release -> {
        transaction.releaseSavepoint(release.name());
        yield "RELEASE";
      }
      case Command.RollbackToSavepoint rollback -> {
        transaction.rollBackToSavepoint(rollback.name());
        yield "ROLLBACK";
      }
      case Command.DiscardAll _ -> {
        parameters.setValue("all", null, false);
        yield "DISCARD ALL";
      }
      case Command.Acknowledge acknowledge -> acknowledge.tag();
      default -> "";
    };
  }

  private void setParameter(Command.SetParameter set) {
    Long snapshotId =
        set.name().equals("snapshot_id") && set.value() != null
            ? com.google.common.primitives.Longs.tryParse(set.value())
            : null;
    if (snapshotId != null) {
      try (CatalogSnapshot latest = service.getCatalog().openLatestSnapshot()) {
        if (snapshotId > latest.getSnapshotId()) {
          throw new LogLakeException(
              ErrorCode.INVALID_PARAMETER_VALUE,
              "snapshot %d does not exist yet; the latest is %d"
                  .formatted(snapshotId, latest.getSnapshotId()));
        }
      }
      service.getCatalog().openSnapshot(snapshotId).close();
    }
    parameters.setValue(set.name(), set.value(), set.isLocal());
  }

  private StatementEnvironment createEnvironment() {
    return new StatementEnvironment(
        service, getProcessId(), parameters, service.getUsers().getAccount(userName), transaction);
  }

  private static BatchStream createTextRows(List<String> lines) {
    return BatchStream.of(
        List.of(new Batch(List.of(Vectors.createVector(DataType.VARCHAR, lines)), lines.size())));
  }

  /**
   * Runs {@code action} and converts an error's position from characters of {@code sql} to code
   * points.
   */
  private static <T> T runPositioned(String sql, Supplier<T> action) {
    try {
      return action.get();
    } catch (SqlException exception) {
      int position =
          exception.getPosition() == 0
              ? 0
              : sql.codePointCount(0, Math.min(sql.length(), exception.getPosition() - 1)) + 1;
      throw new SqlException(
          exception.getErrorCode(),
          String.valueOf(exception.getMessage()),
          position,
          exception.getHint());
    } catch (StackOverflowError error) {
      throw convertFailure(error);
    }
  }

  /** A statement that needs no plan. */
  private record UtilityStatement(
      List<DataType> parameterTypes, List<ResultColumn> columns, Supplier<Result> action)
      implements Statement {
    @Override
    public List<DataType> getParameterTypes() {
      return parameterTypes;
    }

    @Override
    public List<ResultColumn> getColumns() {
      return columns;
    }

    @Override
    public Result execute(List<@Nullable Object> parameterValues) {
      return action.get();
    }
  }

  /** A query or its EXPLAIN. Each execution plans it again, with the parameters as literals. */
  private final class QueryStatement implements Statement {
    private final String sql;

    /** A syntax tree is up to 200 times larger than its text, so it is parsed again if needed. */
    private WeakReference<Command.Query> parsedQuery;

    private final boolean isExplain;
    private final boolean runsPlan;
    private final List<DataType> parameterTypes;
    private final List<ResultColumn> columns;

    QueryStatement(
        String sql, Command.Query query, Command command, List<@Nullable DataType> declaredTypes) {
      this.sql = sql;
      parsedQuery = new WeakReference<>(query);
      isExplain = command instanceof Command.Explain;
      runsPlan = !(command instanceof Command.Explain explain) || explain.analyze();
      StatementEnvironment environment = createEnvironment();
      try {
        Binder binder = new Binder(environment, declaredTypes, null);
        BoundQuery bound = binder.bindStatement(query.tree());
        parameterTypes = binder.getParameterTypes();
        // An inferred type can change the overload that an earlier use of the parameter resolves
        // to.
        bound =
            parameterTypes.equals(declaredTypes)
                ? bound
                : new Binder(environment, new ArrayList<>(parameterTypes), null)
                    .bindStatement(query.tree());
        columns = listColumns(bound);
        pendingDescription =
            new Description(this, environment, binder.isExecutable() && !isExplain ? bound : null);
      } finally {
        if (pendingDescription == null) {
          environment.close();
        }
      }
    }

    @Override
    public List<DataType> getParameterTypes() {
      return parameterTypes;
    }

    @Override
    public List<ResultColumn> getColumns() {
      return !isExplain ? columns : EXPLAIN_COLUMNS;
    }

    @Override
    public Result execute(List<@Nullable Object> parameterValues) {
      Description description =
          pendingDescription != null && pendingDescription.statement() == this
              ? pendingDescription
              : null;
      if (description == null) {
        finishRequest();
      }
      pendingDescription = null;
      StatementEnvironment environment =
          description == null ? createEnvironment() : description.environment();
      BoundQuery described = description == null ? null : description.executableQuery();
      RunningQuery execution =
          new RunningQuery(service, environment, sql, active -> activeQuery = active);
      openQueries.removeIf(RunningQuery::isClosed);
      openQueries.add(execution);
      execution.startQuery(
          runner ->
              runPositioned(sql, () -> openRows(runner, environment, described, parameterValues)));
      return new Result(!isExplain ? "SELECT" : "EXPLAIN", execution);
    }

    private BatchStream openRows(
        PlanRunner runner,
        StatementEnvironment environment,
        @Nullable BoundQuery described,
        List<@Nullable Object> parameterValues) {
      long startNanos = System.nanoTime();
      if (runsPlan) {
        environment.setScalarEvaluator(runner::evaluateScalar);
      }
      BoundQuery bound =
          described != null
              ? described
              : new Binder(environment, new ArrayList<>(parameterTypes), parameterValues)
                  .bindStatement(getQuery().tree());
      List<Expression> outputs = conformOutputs(bound);
      QueryPlan plan = PlanBuilder.buildPlan(bound.relation(), outputs);
      return !isExplain
          ? runner.openPlan(plan)
          : createTextRows(ExplainReport.explainPlan(runner, plan, runsPlan, startNanos));
    }

    /**
     * Returns the outputs in the described types. Parameter values can narrow a timestamp's unit.
     */
    private List<Expression> conformOutputs(BoundQuery bound) {
      if (!(bound.names().equals(columns.stream().map(ResultColumn::name).toList())
          && IntStream.range(0, columns.size())
              .allMatch(
                  index ->
                      canConform(bound.columns().get(index).type(), columns.get(index).type())))) {
        throw new LogLakeException(
            ErrorCode.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
      }
      return IntStream.range(0, columns.size())
          .mapToObj(
              index ->
                  FunctionCatalog.createCast(bound.columns().get(index), columns.get(index).type()))
          .toList();
    }

    private static boolean canConform(DataType boundType, DataType describedType) {
      return describedType.equals(boundType) || describedType.equals(boundType.widenToMicros());
    }

    private Command.Query getQuery() {
      Command.Query query = parsedQuery.get();
      if (query == null) {
        Command command = StatementParser.parseStatement(sql);
        query =
        parsedQuery = new WeakReference<>(query);
      }
      return query;
    }

    private static List<ResultColumn> listColumns(BoundQuery bound) {
      return IntStream.range(0, bound.names().size())
          .mapToObj(
              index ->
                  new ResultColumn(bound.names().get(index), bound.columns().get(index).type()))
          .toList();
    }
  }
}
