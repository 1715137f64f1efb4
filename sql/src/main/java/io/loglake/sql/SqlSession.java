package io.loglake.sql;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.BatchStream;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One client connection's SQL state. Only {@link #cancelStatement} may be called concurrently. */
public interface SqlSession extends AutoCloseable {
  /** Splits a simple-protocol query string at top-level semicolons. */
  List<String> splitStatements(String sql);

  /** Throws if one statement cannot be parsed. */
  void checkSyntax(String sql);

  /**
   * Makes the statements up to {@link #commitBatch} one transaction, unless they begin or end
   * transactions themselves. Without a batch, each statement commits at once.
   */
  void beginBatch();

  void commitBatch();

  /** Reports that the client received an error, after which its transaction must not commit. */
  void recordFailure();

  /** Parses and validates one statement. A null or missing parameter type is inferred. */
  Statement prepareStatement(String sql, List<@Nullable DataType> parameterTypes);

  /**
   * Ends a request, before the server waits for the client. A statement that one request prepares
   * and executes reads the snapshot of its preparation; a later execution opens a new one.
   */
  void finishRequest();

  void cancelStatement();

  /** Returns and clears the notices of the statements that have taken effect. */
  List<String> takeNotices();

  /** Returns the value of {@code pg_backend_pid()}. */
  int getProcessId();

  /** Sets what {@code pg_terminate_backend} does, on any thread. By default it only cancels. */
  void setTerminationHandler(Runnable handler);

  /** Returns whether the client is between BEGIN and COMMIT or ROLLBACK. */
  boolean isInTransaction();

  /**
   * Returns the run-time parameters that the wire protocol reports, such as {@code server_version}.
   */
  Map<String, String> getReportedParameters();

  /** Returns the zone in which instants are parsed and formatted. */
  ZoneId getTimeZone();

  @Override
  void close();

  /** A prepared statement, which may be executed many times. */
  interface Statement {
    List<DataType> getParameterTypes();

    /** Returns the result's columns, or an empty list for a statement that returns no rows. */
    List<ResultColumn> getColumns();

    /** Executes with parameters boxed as {@code Vectors} defines. Blocks. */
    Result execute(List<@Nullable Object> parameters);
  }

  /** A column of a result. */
  record ResultColumn(String name, DataType type) {}

  /**
   * {@code command} is the PostgreSQL command tag without a row count. The caller closes {@code
   * rows}.
   */
  record Result(String command, BatchStream rows) {}
}
