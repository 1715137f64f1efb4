package io.loglake.sql;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.QueryContext.Counter;
import io.loglake.engine.function.BackendSignals;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a query, from admission until its result is closed. It owns the statement's
 * snapshot.
 */
final class RunningQuery implements BatchStream {
  private static final int MAX_RECORDED_TEXT_LENGTH = 2048;

  private final SqlService service;
  private final StatementEnvironment environment;
  private final Consumer<RunningQuery> activationListener;
  private final String sqlText;
  private final String queryId;
  private final PlanRunner runner;
  private final long startNanos = System.nanoTime();
  private BatchStream rows = BatchStream.of(List.of());
  private volatile String state = "running";
  private volatile @Nullable LogLakeException failure;
  private volatile long endNanos;
  private volatile boolean isClosed;

  /**
   * {@code activationListener} learns when this query becomes the one that a cancel request refers
   * to.
   */
  RunningQuery(
      SqlService service,
      StatementEnvironment environment,
      String sql,
      Consumer<RunningQuery> activationListener) {
    this.service = service;
    this.environment = environment;
    this.activationListener = activationListener;
    sqlText = truncateText(sql);
    queryId = service.getQueries().createQueryId();
    runner = new PlanRunner(service, environment, queryId);
    environment.setRunner(runner);
  }

  /**
   * Admits the query and opens the stream that {@code opener} returns. A failure closes the query.
   */
  void startQuery(Function<PlanRunner, BatchStream> opener) {
    runStep(
        () -> {
          service.getQueries().addQuery(this, environment.getUser());
          rows = opener.apply(runner);
          return null;
        });
  }

  void cancelQuery() {
    if (!isClosed) {
      runner.cancel(
          new LogLakeException(
              ErrorCode.QUERY_CANCELED, "canceling statement due to user request"));
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  QueryRegistry.QuerySummary createSummary() {
    LogLakeException error = failure;
    return new QueryRegistry.QuerySummary(
        queryId,
        service.getSessions().getNodeId(),
        environment.getProcessId(),
        environment.getUser().name(),
        sqlText,
        state,
        environment.findSnapshotId(),
        environment.getStartTimeMillis(),
        TimeUnit.NANOSECONDS.toMillis((isClosed ? endNanos : System.nanoTime()) - startNanos),
        Stream.of(Counter.values()).map(runner::getCount).toList(),
        error == null ? null : error.getErrorCode().getSqlState(),
        error == null ? null : truncateText(String.valueOf(error.getMessage())));
  }

  @Override
  public @Nullable Batch readBatch() {
    if (failure != null) {
      throw failure;
    }
    Batch batch = isClosed ? null : runStep(rows::readBatch);
    if (batch == null) {
      close();
    }
    return batch;
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    endNanos = System.nanoTime();
    isClosed = true;
    LogLakeException error = failure;
    state =
        error == null
            ? "finished"
            : error.getErrorCode() == ErrorCode.QUERY_CANCELED ? "canceled" : "failed";
    try (environment;
        runner) {
      rows.close();
    } finally {
      service.getQueries().finishQuery(this, createSummary());
    }
  }

  private @Nullable Batch runStep(Supplier<@Nullable Batch> step) {
    activationListener.accept(this);
    try {
      return ScopedValue.where(
              BackendSignals.SENDER,
              (processId, terminates) ->
                  service.getSessions().signalBackend(processId, terminates, environment.getUser()))
          .call(() -> Optional.ofNullable(step.get()))
          .orElse(null);
    } catch (RuntimeException | StackOverflowError exception) {
      LogLakeException error = ClientSession.convertFailure(exception);
      failure = error;
      close();
      throw error;
    }
  }

  private static String truncateText(String text) {
    return text.length() <= MAX_RECORDED_TEXT_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(MAX_RECORDED_TEXT_LENGTH, -1)) + "...";
  }
}
