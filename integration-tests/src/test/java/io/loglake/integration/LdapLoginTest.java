package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ModificationType;
import io.loglake.core.cluster.Role;
import io.loglake.server.local.ClusterOptions;
import io.loglake.testing.TestCertificates;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Signs in to a TLS cluster through OpenLDAP, with psql, JDBC and curl. */
final class LdapLoginTest {
  private static final String PASSWORD = "ldap:secret";
  private static final String COUNT_SQL = "SELECT count(*) FROM orders";

  @TempDir static Path directory;
  private static Slapd slapd;
  private static TestCluster cluster;
  private static String certificate;

  @BeforeAll
  static void startServers() throws IOException, LDAPException, SQLException {
    slapd = new Slapd(directory.resolve("slapd"));
    certificate = directory.resolve("node.pem").toString();
    String key = directory.resolve("node.key").toString();
    TestCertificates.createCertificate("loglake", certificate, key);
    ClusterOptions options =
        TestCluster.SMALL
            .withNodeCount(Role.QUERY, 2)
            .withResources(TestCluster.SMALL.coreCount(), 8L << 30)
            .withSetting("tls.certificate_file", certificate)
            .withSetting("tls.key_file", key)
            .withSetting("tls.ca_file", certificate)
            .withSetting("auth.ldap_recheck_interval", "1s");
    for (Map.Entry<String, String> setting : slapd.getSettings().entrySet()) {
      options = options.withSetting(setting.getKey(), setting.getValue());
    }
    cluster = TestCluster.start(options);
    cluster.execute(
        """
        CREATE TABLE orders (id BIGINT) WITH (kafka_topic = 'orders');
        CREATE ROLE analysts;
        CREATE SCHEMA reports AUTHORIZATION analysts;
        GRANT SELECT, INSERT ON orders TO analysts""");
  }

  @AfterAll
  static void stopServers() {
    try (Slapd _ = slapd;
        TestCluster _ = cluster) {}
  }

  private static String formatSqlUrl() {
    return "postgresql://127.0.0.1:%d/loglake?sslmode=verify-full&sslrootcert=%s"
        .formatted(URI.create(cluster.getStatus().sqlUrls().getFirst()).getPort(), certificate);
  }

  private static Connection connectAs(String userName, String password) throws SQLException {
    return DriverManager.getConnection("jdbc:" + formatSqlUrl(), userName, password);
  }

  private static List<String> executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql) ? TestCluster.readRows(statement.getResultSet()) : List.of();
    }
  }

  private static List<String> executeAs(String userName, String sql) throws SQLException {
    try (Connection connection = connectAs(userName, PASSWORD)) {
      return executeSql(connection, sql);
    }
  }

  private static void assertSqlState(String expectedState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(expectedState));
  }

  /** Returns the body and then the status code, from the node that has no SQL connection. */
  private static String runCurl(String path, String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "curl", "-sS", "--noproxy", "*", "--cacert", certificate, "-w", "%{http_code}"));
    command.addAll(List.of(arguments));
    command.add(cluster.getStatus().httpUrls().getLast() + path);
    return Programs.run(command, "").requireSuccess();
  }

  private static String postQuery(String credentials, String sql) {
    return runCurl("/v1/query", "-u", credentials, "-d", "{\"sql\": \"%s\"}".formatted(sql));
  }

  @Test
  void signsInOnEveryListener() throws LDAPException, SQLException {
    slapd.addUser("alice", PASSWORD, "Analysts", "unknown");
    String credentials = "alice:" + PASSWORD;

    assertThat(runCurl("/v1/tables/orders/records", "-u", credentials, "-d", "{\"id\": 7}"))
        .endsWith("200");
    cluster.waitForRowCount("orders", 1);
    assertThat(executeAs("alice", "SELECT current_user, id FROM orders"))
        .containsExactly("alice|7");
    assertThat(
            Programs.runPsql(formatSqlUrl() + "&user=alice&password=" + PASSWORD, COUNT_SQL)
                .requireSuccess())
        .isEqualTo("1\n");
    assertThat(postQuery(credentials, "TABLE orders")).contains("[[7]]").endsWith("200");
    assertThat(runCurl("/v1/status", "-H", "Authorization: Bearer " + credentials)).endsWith("200");
    assertThat(runCurl("/iceberg/v1/namespaces/public/tables/orders", "-u", credentials))
        .contains("s3.access-key-id")
        .endsWith("200");

    String token = runCurl("/v1/session", "-u", credentials, "-d", "").split("\"", -1)[3];
    assertThat(runCurl("/v1/tables", "-H", "Authorization: Session " + token))
        .contains("orders")
        .endsWith("200");
    assertThat(Instant.ofEpochSecond(Long.parseLong(token.split("\\.", -1)[1])))
        .isBefore(Instant.now().plus(Duration.ofMinutes(61)));
  }

  @Test
  void reportsThatAGroupRestoresARevokedRole() throws LDAPException, SQLException {
    slapd.addUser("rita", PASSWORD, "analysts");
    executeAs("rita", COUNT_SQL);

    try (Connection admin = cluster.connect();
        Statement statement = admin.createStatement()) {
      statement.execute("REVOKE analysts FROM rita");
      assertThat((Throwable) statement.getWarnings())
          .hasMessageContaining("regains role \"analysts\" at its next login");
    }
    assertThat(executeAs("rita", "SELECT pg_has_role('analysts', 'member')")).containsExactly("t");
  }

  @Test
  void refusesAndLogsWrongAndEmptyPasswords() throws LDAPException, SQLException {
    slapd.addUser("bob", PASSWORD);
    assertSqlState("42501", () -> executeAs("bob", COUNT_SQL));

    assertSqlState("28P01", () -> connectAs("Bob", "wrong"));
    assertSqlState("28P01", () -> connectAs("bob", ""));
    assertThat(postQuery("bob:wrong", "SELECT 1")).endsWith("401");
    assertThat(postQuery("bob:", "SELECT 1")).endsWith("401");

    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        executeAs(
                            "bob",
                            """
                            SELECT user_name, sqlstate, count(*) FROM system.query_log
                            WHERE sqlstate IN ('28P01', '42501') GROUP BY 1, 2 ORDER BY 2"""))
                    .containsExactly("bob|28P01|4", "bob|42501|1"));
  }

  @Test
  void keepsOneAccountAndItsTablesForEveryLetterCase() throws LDAPException, SQLException {
    slapd.addUser("Carol", PASSWORD, "analysts");

    executeAs("CAROL", "CREATE TABLE reports.totals AS SELECT 1 AS total");

    assertThat(executeAs("carol", "SELECT current_user, total FROM reports.totals"))
        .containsExactly("carol|1");
    assertThat(
            cluster.queryRows("SELECT user_name FROM system.users WHERE user_name ILIKE 'carol'"))
        .containsExactly("carol");
    assertSqlState("2BP01", () -> cluster.execute("DROP USER carol"));
  }

  @Test
  void directoryCannotNameALocalUserOrABuiltInRole()
      throws LDAPException, SQLException, IOException {
    cluster.execute("CREATE USER dave PASSWORD 'local' ROLE admin");
    for (String name : List.of("admin", "dave", "analysts", "pg_read_all_data", "public")) {
      slapd.addUser(name, PASSWORD);
      for (String spelling : List.of(name, name.toUpperCase(Locale.ROOT))) {
        assertSqlState("28P01", () -> connectAs(spelling, PASSWORD));
        assertThat(postQuery(spelling + ":" + PASSWORD, "SELECT 1")).endsWith("401");
      }
      assertThat(slapd.readLog()).doesNotContain("BIND dn=\"uid=" + name);
    }
    connectAs("dave", "local").close();

    slapd.addUser("erin", PASSWORD, "admin", "dave", "pg_read_all_data", "read_only");

    assertSqlState("42501", () -> executeAs("erin", COUNT_SQL));
    assertSqlState("42501", () -> executeAs("erin", "ALTER USER erin PASSWORD 'local'"));
  }

  @Test
  void removalFromAGroupAppliesToTheNextLoginAndToOpenConnections()
      throws LDAPException, SQLException {
    slapd.addUser("frank", PASSWORD, "analysts");
    assertThat(postQuery("frank:" + PASSWORD, COUNT_SQL)).endsWith("200");
    slapd.changeMembership(ModificationType.DELETE, "analysts", "frank");
    assertThat(postQuery("frank:" + PASSWORD, COUNT_SQL)).contains("42501");

    slapd.changeMembership(ModificationType.ADD, "analysts", "frank");
    try (Connection connection = connectAs("frank", PASSWORD)) {
      assertThat(executeSql(connection, COUNT_SQL)).hasSize(1);

      slapd.changeMembership(ModificationType.DELETE, "analysts", "frank");
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() -> assertSqlState("42501", () -> executeSql(connection, COUNT_SQL)));

      slapd.deleteUser("frank");
      await().atMost(TestCluster.TIMEOUT).until(() -> !connection.isValid(0));
    }
    assertSqlState("28P01", () -> connectAs("frank", PASSWORD));
  }

  @Test
  void droppedUserStaysDroppedUntilItsNextLogin() throws LDAPException, SQLException {
    slapd.addUser("grace", PASSWORD);
    try (Connection connection = connectAs("grace", PASSWORD)) {
      slapd.sendSignal("STOP");
      try {
        // A recheck starts within this time, and waits for the directory.
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1500));
        cluster.execute("DROP USER grace");
      } finally {
        slapd.sendSignal("CONT");
      }
      await().atMost(TestCluster.TIMEOUT).until(() -> !connection.isValid(0));
    }

    assertThat(cluster.queryRows("SELECT 1 FROM system.users WHERE user_name = 'grace'")).isEmpty();
    assertThat(executeAs("grace", "SELECT 1")).containsExactly("1");
  }

  @Test
  void administratorPreparesAndConvertsUsers() throws LDAPException, SQLException {
    slapd.addUser("heidi", PASSWORD);
    cluster.execute("CREATE USER heidi; GRANT analysts TO heidi");
    assertThat(executeAs("heidi", COUNT_SQL)).hasSize(1);
    assertSqlState("22023", () -> cluster.execute("CREATE USER \"Heidi\""));

    slapd.addUser("ivan", PASSWORD, "analysts");
    assertThat(executeAs("ivan", COUNT_SQL)).hasSize(1);
    cluster.execute("ALTER USER ivan PASSWORD 'local'");
    assertSqlState("28P01", () -> connectAs("ivan", PASSWORD));
    try (Connection connection = connectAs("ivan", "local")) {
      assertSqlState("42501", () -> executeSql(connection, COUNT_SQL));
      assertSqlState("42501", () -> executeSql(connection, "ALTER USER ivan PASSWORD NULL"));
    }

    cluster.execute("ALTER USER ivan PASSWORD NULL");
    assertSqlState("28P01", () -> connectAs("ivan", "local"));
    assertThat(executeAs("ivan", COUNT_SQL)).hasSize(1);
  }

  @Test
  void unreachableDirectoryAdmitsNobody() throws LDAPException, SQLException, IOException {
    slapd.addUser("judy", PASSWORD);
    assertThat(postQuery("judy:" + PASSWORD, "SELECT 1")).endsWith("200");
    try (Connection connection = connectAs("judy", PASSWORD)) {
      slapd.stopServer();
      try {
        assertSqlState("58030", () -> connectAs("judy", PASSWORD));
        assertThat(postQuery("judy:" + PASSWORD, "SELECT 1")).endsWith("503");
        assertThat(cluster.queryRows("SELECT 1")).containsExactly("1");
        assertThat(executeSql(connection, "SELECT 1")).containsExactly("1");
      } finally {
        slapd.startServer();
      }
    }

    assertThat(executeAs("judy", "SELECT 1")).containsExactly("1");
  }
}
