package io.loglake.bench.peak;

import io.loglake.bench.query.Answers;
import io.loglake.bench.query.Dataset;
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
final class SqlClient implements AutoCloseable {
  private final List<String> urls;
  private final Predicate<String> isReachable;
  private volatile int urlIndex;
  private volatile @Nullable Connection connection;
  private volatile boolean isClosed;

  SqlClient(List<String> urls, int firstUrlIndex, Predicate<String> isReachable) {
    this.isReachable = isReachable;
    this.urls = urls;
    urlIndex = firstUrlIndex % urls.size();
  }

  /** Returns the {@code host:port} of the current query node. */
  String getCoordinator() {
    String url = urls.get(urlIndex);
    return url.substring(url.indexOf('@') + 1, url.indexOf("/loglake", url.indexOf('@')));
  }

  boolean usesUrl(String url) {
    return urls.get(urlIndex).equals(url);
  }

  /** Returns whether the connection broke or its query node is shutting down. */
  static boolean isConnectionFailure(SQLException exception) {
    String state = String.valueOf(exception.getSQLState());
    return state.startsWith("08") || state.startsWith("57P");
  }

  /** Connects unless connected, trying each reachable query node once. */
  Connection connect() throws SQLException {
    Connection current = connection;
    if (current != null && !current.isClosed() && !isClosed) {
      return current;
    }
    SQLException failure = new SQLException("No query node is reachable", "08001");
    for (int attempt = 0; attempt <= urls.size() && !isClosed; attempt++) {
      try {
        if (isReachable.test(urls.get(urlIndex))) {
          current = SqlConnections.connect(urls.get(urlIndex));
          connection = current;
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

  /** Runs a query and returns its rows as {@link Answers} spells them. */
  List<List<String>> fetchRows(String sql) throws SQLException {
    try (Statement statement = connect().createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      return Answers.readRows(rows);
    }
  }

  /** Runs a statement and receives its whole result without converting it. */
  void execute(String sql) throws SQLException {
    try (Statement statement = connect().createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the committed offset of each Kafka partition at the connection's snapshot. */
  long[] fetchNextOffsets(Dataset dataset) throws SQLException {
    long[] offsets = new long[dataset.partitionCount()];
    for (List<String> row :
        fetchRows(
            "SELECT source_partition, next_offset FROM system.source_offsets WHERE table_name = '%s' AND source_partition < %d"
                .formatted(dataset.table(), offsets.length))) {
      offsets[Integer.parseInt(row.getFirst())] = Long.parseLong(row.getLast());
    }
    return offsets;
  }

  /** Closes the socket, which fails a running statement. Any thread may call it. */
  void disconnect() {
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
