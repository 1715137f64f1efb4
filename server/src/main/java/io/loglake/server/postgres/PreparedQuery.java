package io.loglake.server.postgres;

import com.google.common.base.CharMatcher;
import io.loglake.sql.SqlSession;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a Parse message.
 *
 * @param statement null for an empty query
 * @param parameterOids the declared type of each parameter, or the inferred one
 * @param textBytes the heap of the name and the SQL text
 * @param planningBytes the heap that each execution needs for the statement
 */
record PreparedQuery(
    SqlSession.@Nullable Statement statement,
    List<Integer> parameterOids,
    long textBytes,
    long planningBytes) {
  private static final long BYTES_PER_FIELD = 64;

  /** The statement's objects and its entry in the connection's map. */
  private static final long OVERHEAD_BYTES = 256;

  /** Returns the heap of the characters of {@code text}. The JVM stores ASCII in one byte each. */
  static long measureTextBytes(String text) {
    return (CharMatcher.ascii().matchesAllOf(text) ? 1L : 2L) * text.length();
  }

  /** Returns the heap of the text and the description. A query retains no syntax tree. */
  long getSizeBytes() {
    // A statement without a result also retains its parsed names and values.
    long copyCount = getColumns().isEmpty() ? 2 : 1;
    return OVERHEAD_BYTES
        + copyCount * textBytes
        + BYTES_PER_FIELD * (parameterOids.size() + getColumns().size());
  }

  /** Returns the query for a Bind or Describe message. A FETCH has its current cursor's columns. */
  PreparedQuery resolveCursor() {
    return statement instanceof FetchStatement fetch
        ? new PreparedQuery(fetch.describeAgain(), parameterOids, textBytes, planningBytes)
        : this;
  }

  /** Returns the columns of the DataRow messages, which COPY and DECLARE do not send. */
  List<SqlSession.ResultColumn> getColumns() {
    return statement == null || statement.getPortalCommand() != null
        ? List.of()
        : statement.getColumns();
  }
}
