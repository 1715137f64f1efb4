package io.loglake.bench.load;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.NodeAddresses;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.server.ClusterConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The read-only SQL users of one part, which exist until it is closed. */
public final class SqlUsers implements AutoCloseable {
  private final ClusterConnection cluster;
  private final List<String> names;
  private final String password = UUID.randomUUID().toString();

  public SqlUsers(BenchmarkTable table, int firstNumber, int count) {
    cluster = table.getCluster();
    names =
        IntStream.range(firstNumber, firstNumber + count)
            .mapToObj(number -> "bench_%s_%d".formatted(table.getDataset().table(), number))
            .toList();
    try {
      // An interrupted run leaves its users.
      executeForAll("DROP USER IF EXISTS %s");
      executeForAll("CREATE USER %s PASSWORD '" + password + "' ROLE read_only");
    } catch (SQLException exception) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Cannot create the benchmark's users: " + exception.getMessage(),
          exception);
    }
  }

  /** Returns {@code user:password} of each user. */
  public List<String> listCredentials() {
    return names.stream().map(name -> name + ":" + password).toList();
  }

  /** Uses one transaction, because each waits for a catalog backup. */
  private void executeForAll(String format) throws SQLException {
    if (names.isEmpty()) {
      return;
    }
    List<String> urls =
        NodeAddresses.listSqlUrls(cluster).stream().map(url -> url + "&socketTimeout=60").toList();
    try (SqlClient client = new SqlClient(urls, 0, null, _ -> true)) {
      client.execute(
          names.stream()
              .map(format::formatted)
              .collect(Collectors.joining("; ", "BEGIN; ", "; COMMIT")));
    }
  }

  /** A cluster that the load has overwhelmed must not cost the run its report. */
  @Override
  public void close() {
    try {
      executeForAll("DROP USER IF EXISTS %s");
    } catch (SQLException | LogLakeException exception) {
      Benchmarks.printProgress("Cannot drop the benchmark's users: " + exception.getMessage());
    }
  }
}
