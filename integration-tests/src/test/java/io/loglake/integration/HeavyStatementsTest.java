package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Units;
import io.loglake.server.local.SqlConnections;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGStatement;

/**
 * Runs statements that need much memory on two query nodes of 4 GiB. The system properties {@code
 * heavy.duration}, {@code heavy.history} and {@code heavy.seed} select a longer run.
 */
class HeavyStatementsTest {
  private static final long NODE_MEMORY_BYTES = 4L << 30;
  private static final int MIX_CLIENT_COUNT = 24;
  private static final String SUCCESS = "00000";
  private static final List<String> ALLOWED_STATES =
      List.of(SUCCESS, "53000", "53200", "54000", "57014");

  /** Each succeeds on an idle cluster. */
  private static final List<String> LARGE_QUERIES =
      List.of(
          "SELECT count(*), count(DISTINCT url || event_id) FROM events",
          "SELECT max(n) FROM (SELECT row_number() OVER (PARTITION BY url || event_id) AS n FROM events) AS ranked",
          "SELECT platform, count(DISTINCT url), count(DISTINCT md5(event_id::text)) FROM events GROUP BY 1",
          "SELECT count(latest.url) FROM events AS orders LEFT JOIN LATERAL (SELECT url FROM events WHERE session_id = orders.session_id AND event_time <= orders.event_time ORDER BY event_time DESC LIMIT 1) AS latest ON true WHERE orders.event_type = 'purchase'",
          "SELECT * FROM events WHERE event_id % 4 = 0 ORDER BY url OFFSET 100000000",
          "SELECT max(level) FROM (SELECT window_funnel(INTERVAL '1' HOUR, event_time, url LIKE '%7%', properties['slot'] = 'v11') AS level FROM events GROUP BY session_id) AS sessions");

  private static final List<String> OVERSIZED_QUERIES =
      List.of(
          "SELECT " + repeatTerm("repeat('0001', 4000000)", 200),
          "SELECT "
              + repeatTerm("a", 1000)
              + " FROM (SELECT repeat(url, 200000) AS a FROM (SELECT url FROM events LIMIT 1) AS one LIMIT 1) AS wide",
          "SELECT max(cardinality(string_to_array(repeat('a,', 8000000) || url, ','))) FROM events",
          "SELECT max(cardinality(regexp_split_to_array(repeat('a', 16000000) || url, ''))) FROM events",
          "SELECT cardinality(('{' || repeat('1,', 8000000) || '1}')::text[])",
          "SELECT count(*) FROM events WHERE url = greatest("
              + repeatTerm("repeat(url, 200000)", 200)
              + ")",
          "SELECT max(greatest(event_id, "
              + repeatTerm("1", 100_000)
              + ")) FROM (SELECT event_id FROM events LIMIT 4096) AS few",
          "SELECT count(*) FROM events WHERE item_id IN ("
              + IntStream.range(0, 140_000)
                  .mapToObj(String::valueOf)
                  .collect(Collectors.joining(","))
              + ")",
          "SELECT length(string_agg(url, ',')) FROM events",
          "SELECT cardinality(array_agg(url)) FROM events",
          "SELECT max(n) FROM (SELECT rank() OVER (ORDER BY url) AS n FROM events) AS ranked",
          "SELECT count(DISTINCT md5(n::text)) FROM generate_series(1, 100000000) AS n");

  private static TestCluster cluster;
  private static List<String> sqlUrls;

  private interface Action {
    void run(Connection connection) throws SQLException;
  }

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        TestCluster.start(
            TestCluster.SMALL
                .withNodeCount(Role.QUERY, 2)
                .withSetting("node.memory", String.valueOf(NODE_MEMORY_BYTES))
                .withSetting("node.cores", "2")
                .withSetting("cache.disk_size", "512MiB"));
    Programs.runLogLake(
            "bench",
            "peak",
            "backfill",
            "--scale=0.001",
            "--partitions=4",
            "--backfill-threads=3",
            "--history=" + System.getProperty("heavy.history", "1000s"),
            "--config=" + cluster.getLocalCluster().getConfigurationFile())
        .requireSuccess();
    cluster.execute("CREATE USER analyst PASSWORD 'secret' ROLE read_only TIME LIMIT '15s'");
    sqlUrls =
        cluster.getStatus().sqlUrls().stream()
            .map(url -> url.replaceFirst("//.*@", "//analyst:secret@"))
            .toList();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void finishesEachLargeQueryOnAnIdleCluster() {
    for (String sql : LARGE_QUERIES) {
      assertThat(runAction(cluster.getSqlUrl(), connection -> runSql(connection, sql)))
          .as(sql)
          .isEqualTo(SUCCESS);
    }
  }

  @Test
  void survivesManyClientsWithLargeArrayParameters() throws IOException {
    Long[] ids = new Random(1).longs(100_000).boxed().toArray(Long[]::new);
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<String>> states =
          IntStream.range(0, 300)
              .mapToObj(
                  _ ->
                      clients.submit(
                          () ->
                              runAction(
                                  sqlUrls.getFirst(), connection -> findItems(connection, ids))))
              .toList();

      assertThat(states)
          .map(Futures::await)
          .contains(SUCCESS)
          .isSubsetOf(SUCCESS, "53000", "57014");
    }
    assertNodesStayedWithinMemory();
  }

  @Test
  void survivesAMixOfHeavyStatementsAndAnswersEveryLookup() throws IOException, SQLException {
    Map<String, Action> actions = new TreeMap<>();
    for (List<String> queries : List.of(LARGE_QUERIES, OVERSIZED_QUERIES)) {
      queries.forEach(
          sql -> actions.put("%.60s".formatted(sql), connection -> runSql(connection, sql)));
    }
    Long[] ids = new Random(1).longs(100_000).boxed().toArray(Long[]::new);
    actions.put("array parameter", connection -> findItems(connection, ids));
    actions.put("prepared statements", HeavyStatementsTest::prepareLargeStatements);
    List<String> names = List.copyOf(actions.keySet());
    List<String> userIds =
        cluster.queryRows(
            "SELECT user_id FROM events WHERE event_type = 'purchase' AND user_id IS NOT NULL LIMIT 500");
    Instant deadline =
        Instant.now().plus(Units.parseDuration(System.getProperty("heavy.duration", "15s")));
    Map<String, Map<String, Integer>> countsByName = new ConcurrentSkipListMap<>();

    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int client = 0; client < MIX_CLIENT_COUNT; client++) {
        Random random = new Random(Long.getLong("heavy.seed", 1) * MIX_CLIENT_COUNT + client);
        int firstIndex = client % names.size();
        clients.execute(
            () -> {
              for (int index = firstIndex;
                  Instant.now().isBefore(deadline);
                  index = random.nextInt(names.size())) {
                String state =
                    runAction(
                        sqlUrls.get(random.nextInt(sqlUrls.size())), actions.get(names.get(index)));
                countsByName
                    .computeIfAbsent(names.get(index), _ -> new ConcurrentSkipListMap<>())
                    .merge(state, 1, Integer::sum);
              }
            });
      }
      try (Connection connection = cluster.connect()) {
        for (int index = 0; Instant.now().isBefore(deadline); index++) {
          runSql(
              connection,
              "SELECT * FROM events WHERE user_id = %s ORDER BY event_time DESC LIMIT 100"
                  .formatted(userIds.get(index % userIds.size())));
          countsByName.put("lookup", Map.of(SUCCESS, index + 1));
        }
      }
    } finally {
      countsByName.forEach((name, counts) -> System.out.println(counts + " " + name));
    }

    countsByName.forEach(
        (name, counts) -> assertThat(counts.keySet()).as(name).isSubsetOf(ALLOWED_STATES));
    assertNodesStayedWithinMemory();
  }

  private static void assertNodesStayedWithinMemory() throws IOException {
    for (var node : cluster.getStatus().nodes()) {
      assertThat(node.state()).as(node.id()).isEqualTo("up");
      long peakKibibytes =
          Long.parseLong(
              Files.readString(Path.of("/proc/" + node.pid() + "/status"))
                  .replaceAll("(?s).*VmHWM:\\s*(\\d+).*", "$1"));
      System.out.println(node.id() + ": peakResidentMiB=" + (peakKibibytes >> 10));
      assertThat(peakKibibytes << 10).as(node.id()).isLessThan(NODE_MEMORY_BYTES);
    }
  }

  private static void findItems(Connection connection, Long[] ids) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT count(*) FROM events WHERE item_id = ANY(?)")) {
      statement.setArray(1, connection.createArrayOf("int8", ids));
      statement.executeQuery().close();
    }
  }

  /** The statements stay open until the connection closes. */
  private static void prepareLargeStatements(Connection connection) throws SQLException {
    for (int index = 0; index < 570; index++) {
      PreparedStatement statement =
          connection.prepareStatement(
              "SELECT length('%d%s')".formatted(index, "x".repeat(1_000_000)));
      statement.unwrap(PGStatement.class).setPrepareThreshold(1);
      statement.executeQuery().close();
    }
  }

  private static void runSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Runs {@code action} on a new connection and returns its SQLSTATE. */
  private static String runAction(String sqlUrl, Action action) {
    try (Connection connection = SqlConnections.connect(sqlUrl)) {
      action.run(connection);
      return SUCCESS;
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static String repeatTerm(String term, int count) {
    return String.join(",", Collections.nCopies(count, term));
  }
}
