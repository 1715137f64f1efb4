package io.loglake.integration.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.loglake.integration.TestCluster;
import io.loglake.integration.ValueType;
import io.loglake.integration.transactions.StatementGenerator.Kind;
import io.loglake.integration.transactions.StatementGenerator.Step;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Interleaves the transactions of three sessions, which mix DDL and rows, and compares every result
 * and every committed state with a model. PostgreSQL would block where these transactions conflict.
 * A transaction may fail only if another one has committed since it began.
 */
final class GeneratedHistoryTest {
  private static final int STEP_COUNT = 600;
  private static final List<String> ISOLATION_LEVELS =
      List.of("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE");

  private final TestCluster cluster = TestCluster.getShared();
  private final List<String> history = new ArrayList<>();
  private final List<Commit> commits = new ArrayList<>();
  private final Multiset<String> outcomes = HashMultiset.create();

  private record Commit(long snapshotId, Database state) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void agreesWithTheModel(long seed) throws SQLException {
    runHistory(seed, ValueType.TEXT, STEP_COUNT);

    assertThat(List.of("result", "commit", "concurrent commit", "conflict"))
        .allSatisfy(
            outcome -> assertThat(outcomes.count(outcome)).as("%s", outcomes).isGreaterThan(5));
  }

  @ParameterizedTest
  @CsvSource({"4, NUMERIC", "5, REAL", "6, UUID", "7, JSONB", "8, INTERVAL", "9, ARRAY"})
  void agreesWithTheModelForEachColumnType(long seed, ValueType type) throws SQLException {
    runHistory(seed, type, STEP_COUNT / 4);

    assertThat(outcomes).contains("result", "concurrent commit");
  }

  private void runHistory(long seed, ValueType type, int stepCount) throws SQLException {
    Random random = new Random(seed);
    StatementGenerator generator = new StatementGenerator(random, type);
    try (Connection first = cluster.connect();
        Connection second = cluster.connect();
        Connection third = cluster.connect()) {
      executeSql(first, "CREATE SCHEMA IF NOT EXISTS " + StatementGenerator.SCHEMA_NAME);
      Database state = new Database(Map.of(), 0);
      for (String name : StatementGenerator.TABLE_NAMES) {
        Step creation = generator.createTable(name, null);
        executeSql(first, creation.sql());
        state = creation.change().apply(state);
      }
      recordCommit(first, state);
      List<Session> sessions =
          List.of(new Session("A", first), new Session("B", second), new Session("C", third));
      for (int index = 0; index < stepCount; index++) {
        sessions.get(random.nextInt(sessions.size())).runStep(random, generator);
      }
    }
  }

  private void recordCommit(Connection connection, Database state) throws SQLException {
    for (String name : StatementGenerator.TABLE_NAMES) {
      assertThat(executeSql(connection, "TABLE " + name))
          .as("%s after %s", name, formatHistory())
          .isEqualTo(state.getTable(name).formatRows());
    }
    assertThat(executeSql(connection, "TABLE " + StatementGenerator.VIEW_NAME))
        .as("the view after %s", formatHistory())
        .isEqualTo(state.formatViewRows());
    commits.add(
        new Commit(
            Long.parseLong(cluster.queryRows("SELECT current_snapshot_id()").getFirst()), state));
  }

  private String formatHistory() {
    return String.join("\n", history.subList(Math.max(0, history.size() - 40), history.size()));
  }

  /** Returns the sorted rows of a query, or else the sum of the update counts. */
  private static List<String> executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        int rowCount = 0;
        for (; statement.getUpdateCount() >= 0; statement.getMoreResults()) {
          rowCount += statement.getUpdateCount();
        }
        return List.of(Integer.toString(rowCount));
      }
      ResultSet result = statement.getResultSet();
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        StringJoiner row = new StringJoiner(" ");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getMetaData().getColumnLabel(column) + "=" + result.getString(column));
        }
        rows.add(row.toString());
      }
      return rows.stream().sorted().toList();
    }
  }

  /** One connection, and the model of its open transaction. */
  private final class Session {
    private final String name;
    private final Connection connection;
    private final List<Step> steps = new ArrayList<>();
    private String isolationLevel = "";
    private int initialCommitCount;

    /** Null at READ COMMITTED. */
    private @Nullable Database snapshot;

    Session(String name, Connection connection) {
      this.name = name;
      this.connection = connection;
    }

    void runStep(Random random, StatementGenerator generator) throws SQLException {
      if (isolationLevel.isEmpty()) {
        beginTransaction(ISOLATION_LEVELS.get(random.nextInt(ISOLATION_LEVELS.size())));
      }
      Optional<Database> state =
          applySteps(snapshot == null ? commits.getLast().state() : snapshot);
      if (state.isEmpty() || (!steps.isEmpty() && random.nextInt(3) == 0)) {
        commitTransaction();
        return;
      }
      Commit pinned = commits.get(random.nextInt(commits.size()));
      Step step = generator.generateStep(state.get(), pinned.snapshotId(), pinned.state());
      List<String> result;
      try {
        result = executeLogged(step.sql());
      } catch (SQLException failure) {
        checkConflict(failure);
        executeLogged("ROLLBACK");
        isolationLevel = "";
        return;
      }
      assertThat(result).as("%s", formatHistory()).isEqualTo(step.expectedResult());
      outcomes.add("result");
      steps.add(step);
    }

    private void beginTransaction(String level) throws SQLException {
      isolationLevel = level;
      steps.clear();
      initialCommitCount = commits.size();
      snapshot = level.equals("READ COMMITTED") ? null : commits.getLast().state();
      executeLogged("BEGIN ISOLATION LEVEL " + level);
      executeSql(connection, "SELECT 1");
    }

    private void commitTransaction() throws SQLException {
      Database latest = commits.getLast().state();
      boolean hasChanges = steps.stream().anyMatch(step -> step.kind() != Kind.QUERY);
      Optional<Database> expected =
          applySteps(latest).filter(state -> state.equals(latest) || isIsolated(latest));
      isolationLevel = "";
      try {
        executeLogged("COMMIT");
      } catch (SQLException failure) {
        assertThat(hasChanges).as("%s", formatHistory()).isTrue();
        checkConflict(failure);
        recordCommit(connection, latest);
        commits.removeLast();
        return;
      }
      assertThat(expected).as("the state after %s", formatHistory()).isPresent();
      if (hasChanges) {
        outcomes.add(commits.size() > initialCommitCount ? "concurrent commit" : "commit");
        recordCommit(connection, expected.orElseThrow());
      }
    }

    /** Returns whether the tables that the isolation level protects are as in the snapshot. */
    private boolean isIsolated(Database latest) {
      return snapshot == null
          || steps.stream()
              .filter(step -> step.kind() == Kind.DELETION || isolationLevel.equals("SERIALIZABLE"))
              .flatMap(
                  step ->
                      snapshot.tables().values().stream()
                          .filter(table -> table.tableId() == step.readTableId()))
              .allMatch(latest.tables()::containsValue);
    }

    private void checkConflict(SQLException failure) {
      assertThat(failure.getSQLState()).as("%s%n%s", formatHistory(), failure).isEqualTo("40001");
      assertThat(commits.size())
          .as("%s%n%s", formatHistory(), failure)
          .isGreaterThan(initialCommitCount);
      outcomes.add("conflict");
    }

    private Optional<Database> applySteps(Database base) {
      Database state = base;
      try {
        for (Step step : steps) {
          state = step.change() == null ? state : step.change().apply(state);
        }
      } catch (Database.ConflictException _) {
        return Optional.empty();
      }
      return Optional.of(state);
    }

    private List<String> executeLogged(String sql) throws SQLException {
      history.add(name + ": " + sql);
      return executeSql(connection, sql);
    }
  }
}
