package io.loglake.integration.postgres;

import static io.loglake.integration.postgres.StatementResult.executeStatement;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.integration.TestCluster;
import io.loglake.server.local.SqlConnections;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** One session on LogLake and one on PostgreSQL, which run the same statements. */
public record PostgresComparison(Connection logLake, Connection postgres) implements AutoCloseable {
  /** Connects to the shared cluster and the shared PostgreSQL server. */
  public static PostgresComparison open() throws SQLException {
    return new PostgresComparison(
        TestCluster.getShared().connect(), ReferencePostgres.getShared().connect());
  }

  /**
   * Runs {@code sql} in both sessions. Describes the results unless they have the same text values
   * in the same order, or the same SQLSTATE. The text {@code {database}} stands for each server's
   * database.
   */
  public Optional<String> findDifference(String sql) {
    StatementResult actual = executeStatement(logLake, sql.replace("{database}", "loglake"));
    StatementResult expected = executeStatement(postgres, sql.replace("{database}", "postgres"));
    return actual.sqlState().equals(expected.sqlState()) && actual.rows().equals(expected.rows())
        ? Optional.empty()
        : Optional.of("%s%n  actual=%s%n  expected=%s".formatted(sql, actual, expected));
  }

  /** Runs a CREATE TABLE without options on both servers. LogLake's table gets a topic. */
  void createTableWithTopic(String definition) {
    assertThat(StatementResult.executeStatement(postgres, definition).errorMessage()).isEmpty();
    assertThat(
            StatementResult.executeStatement(logLake, definition + " WITH (kafka_partitions = '4')")
                .errorMessage())
        .isEmpty();
  }

  /** Runs {@code statements} in order and reports all differences together. */
  public void assertSameResults(Collection<String> statements) {
    assertThat(statements.stream().flatMap(sql -> findDifference(sql).stream())).isEmpty();
  }

  public void assertSameResults(String... statements) {
    assertSameResults(List.of(statements));
  }

  /** Creates a user without privileges on both shared servers, and opens its sessions. */
  public PostgresComparison createUser(String name) throws SQLException {
    assertSameResults("CREATE USER %s PASSWORD 'secret'".formatted(name));
    return new PostgresComparison(
        SqlConnections.connect(
            TestCluster.getShared().getSqlUrl().replaceFirst("//[^@]+@", "//" + name + ":secret@")),
        ReferencePostgres.getShared().connectUser(name, "secret"));
  }

  /** Runs each line of {@code script} in one new pair of sessions. */
  public static void assertSameScriptResults(String script) throws SQLException {
    try (PostgresComparison comparison = open()) {
      comparison.assertSameResults(script.lines().toList());
    }
  }

  @Override
  public void close() throws SQLException {
    try (logLake) {
      postgres.close();
    }
  }
}
