package io.loglake.bench.common;

import io.loglake.bench.query.Answers;
import io.loglake.core.LogLakeException;
import io.loglake.server.local.SqlConnections;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One pgjdbc connection that moves to another query node when it breaks. One thread at a time may
 * run statements.
 */
public final class SqlClient implements AutoCloseable {
  private final List<String> urls;
  private final @Nullable String userInfo;
  private final Predicate<String> isReachable;
  private volatile int urlIndex;
  private volatile @Nullable Connection connection;
  private volatile boolean isClosed;

  /** The value of {@code snapshot_id} in the session, or 0. */
  private long pinnedSnapshotId;

  /** Converts the rows of a result. */
  public interface RowReader<T> {
    List<T> readRows(ResultSet result) throws SQLException;
  }

  public SqlClient(String url) {
    this(List.of(url), 0, null, _ -> true);
  }

  /** {@code userInfo}, unless null, replaces the {@code user:password} of the URLs. */
  public SqlClient(
      List<String> urls,
      int firstUrlIndex,
      @Nullable String userInfo,
      Predicate<String> isReachable) {
    this.userInfo = userInfo;
    this.isReachable = isReachable;
    this.urls = urls;
    urlIndex = firstUrlIndex % urls.size();
  }

  /** Returns the {@code host:port} of the current query node. */
  public String getCoordinator() {
    String url = urls.get(urlIndex);
    return url.substring(url.indexOf('@') + 1, url.indexOf("/loglake", url.indexOf('@')));
  }

  public boolean usesUrl(String url) {
    return urls.get(urlIndex).equals(url);
  }

  /** Returns whether the connection broke or its query node is shutting down. */
  public static boolean isConnectionFailure(SQLException exception) {
    String state = String.valueOf(exception.getSQLState());
    return state.startsWith("08") || state.startsWith("57P");
  }

  /** Connects unless connected, trying each reachable query node once. */
  public Connection connect() throws SQLException {
    Connection current = connection;
    if (current != null && !current.isClosed() && !isClosed) {
      return current;
    }
    SQLException failure = new SQLException("No query node is reachable", "08001");
    for (int attempt = 0; attempt <= urls.size() && !isClosed; attempt++) {
      try {
        String url = urls.get(urlIndex);
        if (isReachable.test(url)) {
          current =
              SqlConnections.connect(
                  userInfo == null ? url : url.replaceFirst("//[^@]*", "//" + userInfo));
          connection = current;
          pinnedSnapshotId = 0;
          if (isClosed) {
            disconnect();
          }
          return current;
        }
      } catch (SQLException exception) {
        failure = exception;
      }
      // The first replacement is uniform over the reachable nodes, which spreads a lost zone's
      // clients.
      int[] candidates =
          IntStream.range(0, urls.size())
              .filter(index -> isReachable.test(urls.get(index)))
              .toArray();
      urlIndex =
          attempt == 0 && candidates.length > 0
              ? candidates[ThreadLocalRandom.current().nextInt(candidates.length)]
              : (urlIndex + 1) % urls.size();
    }
    throw failure;
  }

  /** Runs a statement and receives its whole result without converting it. */
  public void execute(String sql) throws SQLException {
    fetchRows(sql, 0, _ -> List.of());
  }

  /** Returns rows as {@link Answers} spells them. */
  public List<List<String>> fetchRows(String sql, long snapshotId) throws SQLException {
    return fetchRows(sql, snapshotId, Answers::readRows);
  }

  /** Runs {@code sql} at {@code snapshotId}, or at the latest snapshot if that is 0. */
  public <T> List<T> fetchRows(String sql, long snapshotId, RowReader<T> reader)
      throws SQLException {
    try (Statement statement = connect().createStatement()) {
      if (snapshotId != pinnedSnapshotId) {
        statement.execute(
            snapshotId == 0 ? "RESET snapshot_id" : "SET snapshot_id = " + snapshotId);
        pinnedSnapshotId = snapshotId;
      }
      return statement.execute(sql) ? reader.readRows(statement.getResultSet()) : List.of();
    }
  }

  /** Closes the socket, which fails a running statement. Any thread may call it. */
  public void disconnect() {
    Connection current = connection;
    try {
      if (current != null) {
        current.abort(Runnable::run);
      }
    } catch (SQLException exception) {
      throw LogLakeException.from(exception);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    disconnect();
  }
}
