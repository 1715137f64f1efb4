package io.loglake.sql;

import io.loglake.core.LogLakeException;
import io.loglake.engine.memory.QueryContext;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Records DDL statements in {@code system.queries}. */
final class DefinitionLog {
  private DefinitionLog() {}

  /** Runs {@code execution} and records its outcome. {@code sqlText} must have no password. */
  static String recordExecution(
      SqlService service,
      int processId,
      UserIdentity user,
      String sqlText,
      Supplier<String> execution) {
    long startTimeMillis = System.currentTimeMillis();
    long startNanos = System.nanoTime();
    LogLakeException failure = null;
    try {
      return execution.get();
    } catch (RuntimeException exception) {
      failure = LogLakeException.from(exception);
      throw exception;
    } finally {
      service
          .getQueries()
          .addFinishedStatement(
              new QueryRegistry.QuerySummary(
                  service.getQueries().createQueryId(),
                  service.getSessions().getNodeId(),
                  processId,
                  user.name(),
                  user.userId(),
                  RunningQuery.truncateText(sqlText),
                  failure == null ? "finished" : "failed",
                  null,
                  startTimeMillis,
                  TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                  Collections.nCopies(QueryContext.Counter.values().length, 0L),
                  false,
                  failure == null ? null : failure.getErrorCode().getSqlState(),
                  failure == null
                      ? null
                      : RunningQuery.truncateText(String.valueOf(failure.getMessage()))));
    }
  }
}
