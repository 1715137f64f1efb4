package io.loglake.integration.postgres;

import static io.loglake.integration.postgres.StatementResult.executeStatement;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.integration.ValueType;
import io.loglake.integration.postgres.PrivilegeStatements.Step;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Four users run random DDL, grants, row changes and queries on LogLake and PostgreSQL. Each
 * statement must fail on both, or return the same rows. SQLSTATEs are not compared, because a
 * random statement often has several errors. The system properties {@code privileges.*} select a
 * longer run.
 */
final class GeneratedPrivilegesTest {
  private static final int STEP_COUNT = Integer.getInteger("privileges.stepCount", 1200);

  private final Map<String, PostgresComparison> sessionsByUser = new HashMap<>();
  private final List<String> history = new ArrayList<>();
  private final Set<String> outcomes = new HashSet<>();

  static LongStream streamSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("privileges.seedCount", 2));
  }

  @AfterEach
  void closeSessions() throws SQLException {
    for (PostgresComparison session : sessionsByUser.values()) {
      session.close();
    }
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void authorizesAsPostgresDoes(long seed) throws SQLException {
    compareHistory(seed, ValueType.INTEGER, STEP_COUNT);

    assertThat(outcomes)
        .as("outcomes of users other than the administrator")
        .contains(
            "SELECT rows",
            "SELECT 42501",
            "CREATE ",
            "CREATE 42501",
            "INSERT ",
            "UPDATE ",
            "UPDATE 42501",
            "GRANT ",
            "ALTER ");
  }

  @ParameterizedTest
  @CsvSource({
    "1001, NUMERIC",
    "1002, REAL",
    "1003, UUID",
    "1004, JSONB",
    "1005, INTERVAL",
    "1006, ARRAY"
  })
  void authorizesColumnsOfEachType(long seed, ValueType type) throws SQLException {
    compareHistory(seed, type, STEP_COUNT / 2);

    assertThat(outcomes).contains("SELECT rows", "SELECT 42501", "CREATE ", "INSERT ");
  }

  @Test
  void resolvesKeywordsForTheSessionUser() throws SQLException {
    PostgresComparison admin = PostgresComparison.open();
    sessionsByUser.put(PrivilegeStatements.ADMIN, admin);
    PostgresComparison user = admin.createUser("keyword_user");
    sessionsByUser.put("keyword_user", user);
    String ownerQuery =
        "SELECT tableowner = current_user FROM pg_tables WHERE tablename = 'keyword_table'";
    admin.assertSameResults(
        "CREATE ROLE keyword_role",
        "GRANT keyword_role TO keyword_user",
        "CREATE SCHEMA keyword_schema AUTHORIZATION CURRENT_USER",
        "ALTER SCHEMA keyword_schema OWNER TO keyword_role",
        "CREATE TABLE keyword_schema.keyword_table (id INTEGER)",
        "ALTER TABLE keyword_schema.keyword_table OWNER TO keyword_role");

    user.assertSameResults(
        ownerQuery,
        "ALTER TABLE keyword_schema.keyword_table OWNER TO \"current_user\"",
        "ALTER TABLE keyword_schema.keyword_table OWNER TO CURRENT_USER",
        ownerQuery,
        "GRANT SELECT ON keyword_schema.keyword_table TO SESSION_USER, keyword_role",
        "ALTER DEFAULT PRIVILEGES FOR ROLE CURRENT_ROLE GRANT SELECT ON TABLES TO keyword_role",
        "ALTER USER CURRENT_USER PASSWORD 'another password'");
    admin.assertSameResults(
        "REASSIGN OWNED BY keyword_user TO CURRENT_USER",
        ownerQuery,
        "ALTER SCHEMA keyword_schema OWNER TO SESSION_USER",
        "SELECT pg_get_userbyid(nspowner) = current_user FROM pg_namespace WHERE nspname = 'keyword_schema'");
  }

  private void compareHistory(long seed, ValueType type, int stepCount) throws SQLException {
    var random = new Random(seed);
    var statements = new PrivilegeStatements(random, "gp" + seed + "_", type);
    PostgresComparison admin = PostgresComparison.open();
    sessionsByUser.put(PrivilegeStatements.ADMIN, admin);
    for (String name : statements.getUserNames()) {
      sessionsByUser.put(name, admin.createUser(name));
    }
    statements.listSetupSteps().forEach(step -> assertThat(compareStep(step)).isTrue());

    for (int index = 0; index < stepCount; index++) {
      String userName = statements.drawSessionName();
      if (random.nextInt(8) > 0) {
        compareStep(statements.drawStep(userName));
        continue;
      }
      // PostgreSQL's locks would block another session, so transactions do not overlap.
      boolean isValid =
          compareStep(
              new Step(
                  userName,
                  "BEGIN ISOLATION LEVEL "
                      + (random.nextBoolean() ? "READ COMMITTED" : "SERIALIZABLE")));
      for (int count = 0; count < 4 && isValid; count++) {
        isValid = compareStep(statements.drawStep(userName));
      }
      compareStep(new Step(userName, isValid && random.nextInt(4) > 0 ? "COMMIT" : "ROLLBACK"));
    }
  }

  /** Returns false if the statement failed. */
  private boolean compareStep(Step step) {
    PostgresComparison session = sessionsByUser.get(step.userName());
    if (step.skipQuery() instanceof String query
        && !executeStatement(session.postgres(), query).rows().isEmpty()) {
      return true;
    }
    StatementResult actual =
        executeStatement(session.logLake(), step.sql().replace("{database}", "loglake"));
    history.add("%s: %s -- %s".formatted(step.userName(), step.sql(), actual.sqlState()));
    StatementResult expected =
        executeStatement(session.postgres(), step.sql().replace("{database}", "postgres"));
    // PostgreSQL only warns of such a statement by a user who does not own the object.
    boolean isRefusedGrant =
        step.sql().matches("(GRANT|REVOKE) .* ON .*") && actual.sqlState().equals("42501");
    if (!isRefusedGrant) {
      assertThat(actual.isError() ? "ERROR" : actual.rows())
          .as(
              () ->
                  "actual=%s, expected=%s, history:%n%s"
                      .formatted(actual, expected, String.join("\n", history)))
          .isEqualTo(expected.isError() ? "ERROR" : expected.rows());
    }
    if (!step.userName().equals(PrivilegeStatements.ADMIN)) {
      outcomes.add(
          step.sql().replaceFirst(" .*", " ")
              + (actual.rows().isEmpty() ? actual.sqlState() : "rows"));
    }
    return !actual.isError();
  }
}
