package io.loglake.bench.faults;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.faults.Violation.Kind;
import io.loglake.core.Futures;
import io.loglake.server.auth.Secrets;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Creates, alters and drops tables and users, and checks on every query node that each acknowledged
 * change is in effect. A round ends at a change whose outcome is unknown; the next uses new names.
 */
final class DdlWorkload implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final List<String> sqlUrls;
  private final Random random;
  private final KafkaProducer<String, String> producer;
  private final List<Violation> violations = new ArrayList<>();
  private final CompletableFuture<?> rounds;
  private int completedRoundCount;
  private volatile boolean isRunning = true;

  record Report(int completedRoundCount, List<Violation> violations) {}

  DdlWorkload(long seed, List<String> sqlUrls, Map<String, Object> kafkaProperties) {
    this.sqlUrls = sqlUrls;
    this.random = new Random(seed);
    this.producer =
        new KafkaProducer<>(kafkaProperties, new StringSerializer(), new StringSerializer());
    this.rounds =
        CompletableFuture.runAsync(
            this::runRounds, Thread.ofPlatform().daemon().name("ddl-workload")::start);
  }

  /** Waits for the current round. */
  Report finishRun() {
    isRunning = false;
    Futures.await(rounds);
    if (completedRoundCount == 0) {
      runRound("ddl_final");
    }
    if (completedRoundCount == 0) {
      violations.add(new Violation(Kind.NO_RECOVERY, "No round of DDL was completed"));
    }
    return new Report(completedRoundCount, List.copyOf(violations));
  }

  @Override
  public void close() {
    isRunning = false;
    producer.close(Duration.ZERO);
  }

  private void runRounds() {
    for (int round = 0; isRunning; round++) {
      runRound("ddl_" + round);
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private void runRound(String name) {
    String url = sqlUrls.get(random.nextInt(sqlUrls.size()));
    try (var client = FaultSql.createClient(url)) {
      changeUser(client, name);
      changeTable(client, name);
      completedRoundCount++;
    } catch (SQLException exception) {
      if (!HistoryChecker.isFaultState(String.valueOf(exception.getSQLState()))) {
        violations.add(new Violation(Kind.UNEXPECTED_ERROR, name + ": " + exception));
      }
    } catch (ExecutionException _) {
      // Kafka did not acknowledge a record, so the table's content is unknown.
    }
  }

  private void changeUser(SqlClient client, String user) throws SQLException {
    String password = Secrets.generateSecret();
    List<String> userUrls =
        sqlUrls.stream()
            .map(url -> url.replaceFirst("//[^@]*@", "//%s:%s@".formatted(user, password)))
            .toList();
    FaultSql.executeSql(client, "CREATE USER %s PASSWORD '%s'".formatted(user, password), 0);
    checkOutcome(userUrls, "SELECT current_user", user);
    FaultSql.executeSql(client, "DROP USER " + user, 0);
    checkOutcome(userUrls, "SELECT current_user", "28P01");
  }

  private void changeTable(SqlClient client, String table) throws SQLException, ExecutionException {
    FaultSql.executeSql(
        client,
        "CREATE TABLE %s (event_time TIMESTAMPTZ(3), age VARCHAR) WITH (time_column = 'event_time', kafka_partitions = '1')"
            .formatted(table),
        0);
    String selection = "SELECT age FROM %s ORDER BY event_time".formatted(table);
    checkOutcome(sqlUrls, selection, "");
    sendRecord(table, Instant.now().minus(Duration.ofDays(30)), "old");
    waitForChange(client, selection, "", "old");
    sendRecord(table, Instant.now(), "new");
    waitForChange(client, selection, "old", "old,new");
    FaultSql.executeSql(client, "ALTER TABLE %s ADD COLUMN added BIGINT".formatted(table), 0);
    checkOutcome(sqlUrls, "SELECT count(*), count(added) FROM " + table, "2|0");
    FaultSql.executeSql(client, "ALTER TABLE %s SET (retention = '7d')".formatted(table), 0);
    waitForChange(client, selection, "old,new", "new");
    checkOutcome(sqlUrls, selection, "new");
    FaultSql.executeSql(client, "DROP TABLE " + table, 0);
    checkOutcome(sqlUrls, selection, "42P01");
  }

  private void sendRecord(String topic, Instant time, String age) throws ExecutionException {
    Uninterruptibles.getUninterruptibly(
        producer.send(
            new ProducerRecord<>(
                topic, "{\"event_time\":%d,\"age\":\"%s\"}".formatted(time.toEpochMilli(), age))));
  }

  /** Expects {@code sql} to return {@code previous} until it returns {@code expected}. */
  private void waitForChange(SqlClient client, String sql, String previous, String expected)
      throws SQLException {
    long deadlineNanos = System.nanoTime() + HistoryChecker.MAX_FRESHNESS.toNanos();
    String actual = previous;
    while (actual.equals(previous) && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      actual = String.join(",", FaultSql.executeSql(client, sql, 0));
    }
    if (!actual.equals(expected)) {
      addViolation(
          actual.equals(previous) ? Kind.NO_RECOVERY : Kind.WRONG_ANSWER, sql, expected, actual);
    }
  }

  private void checkOutcome(List<String> urls, String sql, String expected) {
    for (String url : urls) {
      String actual = readOutcome(url, sql);
      if (actual != null && !actual.equals(expected)) {
        addViolation(Kind.WRONG_ANSWER, sql, expected, actual);
      }
    }
  }

  /** Returns the joined rows or the SQLSTATE, or null if a fault kept the node from answering. */
  private static @Nullable String readOutcome(String url, String sql) {
    try (var client = FaultSql.createClient(url)) {
      return String.join(",", FaultSql.executeSql(client, sql, 0));
    } catch (SQLException exception) {
      String sqlState = String.valueOf(exception.getSQLState());
      return HistoryChecker.isFaultState(sqlState) ? null : sqlState;
    }
  }

  private void addViolation(Kind kind, String sql, String expected, String actual) {
    violations.add(
        new Violation(kind, "sql=%s, expected=%s, actual=%s".formatted(sql, expected, actual)));
  }
}
