package io.loglake.bench.peers;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.bench.query.Answers;
import io.loglake.core.cluster.Role;
import io.loglake.server.local.ClusterStatus;
import io.loglake.server.local.LocalCluster;
import io.loglake.server.local.SqlConnections;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Runs queries through pgjdbc, and charges them the CPU time of the query, blob and catalog
 * processes.
 */
final class LogLakeRunner implements QueryRunner {
  private final LocalCluster cluster;
  private ClusterStatus status;

  LogLakeRunner(LocalCluster cluster) {
    this.cluster = cluster;
    status = cluster.getStatus();
  }

  @Override
  public Outcome runQueries(List<Shape.Query> queries) {
    List<List<List<String>>> answers = new ArrayList<>();
    try (Connection connection = SqlConnections.connect(status.getLiveSqlUrl());
        Statement statement = connection.createStatement()) {
      double startCpuSeconds = getCpuSeconds();
      long wallNanos = 0;
      for (Shape.Query query : queries) {
        long startNanos = System.nanoTime();
        try (ResultSet rows = statement.executeQuery(query.sql())) {
          wallNanos += System.nanoTime() - startNanos;
          answers.add(Answers.readRows(rows));
        }
      }
      return new Outcome(getCpuSeconds() - startCpuSeconds, wallNanos / 1e9, answers, "");
    } catch (SQLException exception) {
      return new Outcome(0, 0, answers, String.valueOf(exception.getMessage()));
    }
  }

  private double getCpuSeconds() {
    return Stream.of(Role.QUERY, Role.BLOB, Role.CATALOG)
            .flatMap(role -> status.getNodes(role).stream())
            .map(ClusterStatus.NodeStatus::pid)
            .filter(Objects::nonNull)
            .flatMap(
                pid ->
                    ProcessHandle.of(pid)
                        .flatMap(process -> process.info().totalCpuDuration())
                        .stream())
            .mapToLong(Duration::toNanos)
            .sum()
        / 1e9;
  }

  @Override
  public void restartProcess() throws IOException {
    List<String> nodeIds =
        status.getNodes(Role.QUERY).stream().map(ClusterStatus.NodeStatus::id).toList();
    cluster.killNodes(nodeIds);
    for (String nodeId : nodeIds) {
      MoreFiles.deleteDirectoryContents(
          Path.of(status.getNode(nodeId).dataDirectory()), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    cluster.startNodes(nodeIds);
    status = cluster.getStatus();
  }
}
