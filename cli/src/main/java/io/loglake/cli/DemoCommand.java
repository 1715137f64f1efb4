package io.loglake.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.IngestSettings;
import io.loglake.server.config.ResourcePlan;
import io.loglake.server.config.ServerSettings;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.ClusterStatus;
import io.loglake.server.local.LaunchCustomizer;
import io.loglake.server.local.LocalCluster;
import io.loglake.server.local.PortRange;
import io.loglake.server.local.SqlConnections;
import io.loglake.workload.EventSchema;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code loglake demo}. */
@Command(
    name = "demo",
    description = "Start a temporary cluster, stream generated traffic and query it.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class DemoCommand implements Callable<Integer> {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(15);
  private static final Duration COMMIT_TIMEOUT = Duration.ofMinutes(2);
  private static final String COUNT_SQL = "SELECT count(*) FROM events";
  private static final String FUNNEL_SQL =
      """
      SELECT funnel_level, count(*) AS user_count
      FROM (SELECT user_id, window_funnel(INTERVAL '30' MINUTE, event_time, event_type = 'item_view',
                   event_type = 'add_to_cart', event_type = 'purchase') AS funnel_level
            FROM events
            WHERE event_time >= now() - INTERVAL '1' HOUR AND user_id IS NOT NULL
              AND event_type IN ('item_view', 'add_to_cart', 'purchase')
            GROUP BY user_id) AS per_user
      GROUP BY funnel_level ORDER BY funnel_level""";
  private static final String CAMPAIGN_SQL =
      """
      SELECT campaign_id, count(*) AS events, count(DISTINCT user_id) AS users,
             sum(amount) FILTER (WHERE event_type = 'purchase') AS revenue
      FROM events WHERE campaign_id IS NOT NULL AND event_time >= now() - INTERVAL '1' HOUR
      GROUP BY campaign_id ORDER BY users DESC, campaign_id LIMIT 5""";
  private static final String BUYER_SQL =
      "SELECT user_id FROM events WHERE event_type = 'purchase' AND user_id IS NOT NULL ORDER BY event_time DESC LIMIT 1";
  private static final String LOOKUP_SQL =
      """
      SELECT event_time, event_type, page, item_id, amount FROM events
      WHERE user_id = %d ORDER BY event_time DESC LIMIT 5""";

  @Spec private CommandSpec command;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long to stream, such as 60s. Default: until Ctrl-C.")
  private @Nullable Duration duration;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Records a second. Default: ${DEFAULT-VALUE}.")
  private int recordsPerSecond = 2_000;

  private volatile boolean isInterrupted;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    if (recordsPerSecond < 1) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE, "Expected --rate >= 1, got " + recordsPerSecond);
    }
    PrintWriter output = command.commandLine().getOut();
    LocalCluster cluster =
        new LocalCluster(
            Files.createTempDirectory("loglake-demo-"),
            new LaunchCustomizer() {
              /** The nodes must not outlive a demo that is killed. */
              @Override
              public List<String> getCommandPrefix(String nodeId) {
                return List.of("setpriv", "--pdeathsig", "KILL");
              }
            });
    AtomicBoolean keepsLogs = new AtomicBoolean();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(cluster, keepsLogs.get())));
    try (PortRange ports = PortRange.reserve()) {
      output.println(
          "Starting a cluster (Kafka, catalog, blob, writer, query) in " + cluster.getDirectory());
      ClusterStatus status =
          cluster.start(
              ClusterOptions.DEFAULTS
                  .withSingleNodes()
                  .withBasePort(ports.getBasePort())
                  .withResources(
                      Math.min(8, Runtime.getRuntime().availableProcessors()),
                      Math.min(6L << 30, ResourcePlan.getMachineMemoryBytes() / 4 * 3))
                  .withSetting(IngestSettings.CHECKPOINT_INTERVAL.key(), "2s"));
      output.printf(
          "%nConsole: %s (user admin, password %s)%nSQL:     psql %s%nKafka:   %s (topic events)%n",
          status.httpUrls().getFirst(),
          cluster.getSettings().get(ServerSettings.ADMIN_PASSWORD),
          status.getLiveSqlUrl(),
          status.kafka());
      try (Connection connection = SqlConnections.connect(status.getLiveSqlUrl());
          Statement statement = connection.createStatement()) {
        statement.execute(EventSchema.getCreateTableSql("events", 4));
        streamAndQuery(output, statement, status.kafka());
      }
    } catch (RuntimeException | SQLException failure) {
      if (!isInterrupted) {
        keepsLogs.set(true);
        throw failure;
      }
    }
    return 0;
  }

  private void streamAndQuery(PrintWriter output, Statement statement, String kafka)
      throws SQLException, IOException, InterruptedException {
    Instant end = duration == null ? Instant.MAX : Instant.now().plus(duration);
    output.printf(
        "%nStreaming %,d records a second %s%n",
        recordsPerSecond, duration == null ? "until Ctrl-C" : "for " + duration.toSeconds() + " s");
    DemoTraffic traffic = new DemoTraffic(kafka, "events", recordsPerSecond);
    try (traffic) {
      Thread.sleep(Duration.ofSeconds(5));
      boolean printsSql = true;
      do {
        long sentCount = traffic.getAcknowledgedCount();
        Duration freshness = waitForRows(statement, Math.max(1, sentCount));
        printQuery(
            output, statement, "Funnel: item_view, add_to_cart, purchase", FUNNEL_SQL, printsSql);
        printQuery(output, statement, "Campaign report", CAMPAIGN_SQL, printsSql);
        long userId = queryNumber(statement, BUYER_SQL);
        printQuery(
            output, statement, "User lookup: " + userId, LOOKUP_SQL.formatted(userId), printsSql);
        output.printf(
            "%nFreshness: %.1f s from Kafka's acknowledgement of %,d records until all were queryable%n",
            freshness.toMillis() / 1000.0, sentCount);
        printsSql = false;
        Thread.sleep(
            Duration.between(
                Instant.now(), Collections.min(List.of(end, Instant.now().plus(REPORT_INTERVAL)))));
      } while (Instant.now().isBefore(end));
    }
    waitForRows(statement, traffic.getAcknowledgedCount());
    output.printf(
        "%nDone: %,d records sent, %,d rows in the table%n",
        traffic.getAcknowledgedCount(), queryNumber(statement, COUNT_SQL));
  }

  /** Returns the time until the table has {@code expectedCount} rows. */
  private static Duration waitForRows(Statement statement, long expectedCount)
      throws SQLException, InterruptedException {
    Instant start = Instant.now();
    while (queryNumber(statement, COUNT_SQL) < expectedCount) {
      if (Instant.now().isAfter(start.plus(COMMIT_TIMEOUT))) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "The table has fewer than %d rows after %d s"
                .formatted(expectedCount, COMMIT_TIMEOUT.toSeconds()));
      }
      Thread.sleep(Duration.ofMillis(200));
    }
    return Duration.between(start, Instant.now());
  }

  /** Returns the first value of the result, or 0 if it has no row. */
  private static long queryNumber(Statement statement, String sql) throws SQLException {
    try (ResultSet result = statement.executeQuery(sql)) {
      return result.next() ? result.getLong(1) : 0;
    }
  }

  private static void printQuery(
      PrintWriter output, Statement statement, String title, String sql, boolean printsSql)
      throws SQLException, IOException {
    long startNanos = System.nanoTime();
    try (ResultSet result = statement.executeQuery(sql)) {
      output.printf(
          "%n== %s (latency %d ms)%n%s",
          title, (System.nanoTime() - startNanos) / 1_000_000, printsSql ? sql + ";\n\n" : "");
      ResultPrinter.printResult(output, result, ResultPrinter.Format.TABLE);
    }
  }

  private void deleteCluster(LocalCluster cluster, boolean keepsLogs) {
    isInterrupted = true;
    try {
      if (cluster.exists()) {
        cluster.killAllNodes();
      }
      Path target = keepsLogs ? cluster.getDirectory().resolve("data") : cluster.getDirectory();
      if (Files.exists(target)) {
        MoreFiles.deleteRecursively(target, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
