package io.loglake.bench.faults;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.faults.Violation.Kind;
import io.loglake.core.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Sends changes to one table for each {@link KeyModel.Rule}, updates their rows with statements,
 * and checks their snapshots on every query node.
 */
final class KeyWorkload implements AutoCloseable {
  private static final Duration READ_INTERVAL = Duration.ofMillis(500);
  private static final Duration STATEMENT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration DELIVERY_TIMEOUT = Duration.ofMinutes(15);

  private final TestRecord.Generator generator;
  private final List<String> sqlUrls;
  private final List<KeyChecker> tables;
  private final KafkaProducer<byte[], byte[]> producer;
  private final Queue<Violation> violations = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> outcomeCounts = new ConcurrentSkipListMap<>();
  private final List<CompletableFuture<?>> clients = new ArrayList<>();
  private volatile long recordCount;
  private volatile boolean isRunning = true;

  /** {@code outcomeCounts} has the checked snapshots, committed statements and each SQLSTATE. */
  record Report(long recordCount, Map<String, Long> outcomeCounts, List<Violation> violations) {}

  private interface Operation {
    /** Returns the name of its outcome. */
    String runOperation(KeyChecker table, SqlClient client, SplittableRandom random)
        throws SQLException;
  }

  /** Each table gets {@code recordsPerSecond}. */
  KeyWorkload(
      long seed, int recordsPerSecond, List<String> sqlUrls, Map<String, Object> kafkaProperties)
      throws SQLException {
    this.sqlUrls = sqlUrls;
    generator = new TestRecord.Generator(seed, System.currentTimeMillis(), recordsPerSecond);
    String prefix = Workload.TABLE_PREFIX + Long.toString(generator.startMillis(), 36) + "_";
    tables =
        Stream.of(KeyModel.Rule.values())
            .map(
                rule ->
                    new KeyChecker(
                        prefix + rule.name().toLowerCase(Locale.ROOT),
                        new KeyModel(rule, generator),
                        violations::add))
            .toList();
    try (SqlClient client = FaultSql.createClient(sqlUrls.getFirst())) {
      for (KeyChecker table : tables) {
        table.createTables(client);
      }
    }
    // The model needs every record, so the producer outlasts any fault.
    Map<String, Object> properties = new HashMap<>(kafkaProperties);
    properties.put("linger.ms", 50);
    properties.put("request.timeout.ms", 5000);
    properties.put("metadata.max.age.ms", 10_000);
    properties.put("delivery.timeout.ms", (int) DELIVERY_TIMEOUT.toMillis());
    properties.put("max.block.ms", DELIVERY_TIMEOUT.toMillis());
    producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    startClient(this::produceRecords);
    for (String url : sqlUrls) {
      var random = new SplittableRandom(seed * 1000 + clients.size());
      SplittableRandom statementRandom = random.split();
      startClient(() -> repeatOperation(url, random, READ_INTERVAL, KeyWorkload::checkSnapshot));
      startClient(
          () -> repeatOperation(url, statementRandom, STATEMENT_INTERVAL, KeyWorkload::changeRows));
    }
  }

  /** Stops the clients, waits until the tables have all records, and compares every row. */
  Report finishRun() {
    isRunning = false;
    clients.forEach(Futures::await);
    producer.flush();
    long deadlineNanos = System.nanoTime() + HistoryChecker.MAX_FRESHNESS.toNanos();
    for (KeyChecker table : tables) {
      for (int attempt = 0; !tryCheckFinalRows(table, attempt); attempt++) {
        if (System.nanoTime() - deadlineNanos > 0) {
          violations.add(
              new Violation(
                  Kind.LATE_RECORD, "No snapshot has all records: table=" + table.getTableName()));
          break;
        }
        Uninterruptibles.sleepUninterruptibly(READ_INTERVAL);
      }
    }
    return new Report(recordCount * tables.size(), outcomeCounts, List.copyOf(violations));
  }

  @Override
  public void close() {
    isRunning = false;
    producer.close(Duration.ZERO);
  }

  private static String checkSnapshot(KeyChecker table, SqlClient client, SplittableRandom random)
      throws SQLException {
    return table.checkSnapshot(client, random) ? "checked_snapshots" : "unknown_snapshots";
  }

  private static String changeRows(KeyChecker table, SqlClient client, SplittableRandom random)
      throws SQLException {
    table.changeRows(client, random);
    return "committed_statements";
  }

  private boolean tryCheckFinalRows(KeyChecker table, int attempt) {
    try (SqlClient client = FaultSql.createClient(sqlUrls.get(attempt % sqlUrls.size()))) {
      return table.tryCheckFinalRows(client, recordCount);
    } catch (SQLException failure) {
      recordFailure(table, failure);
      return false;
    }
  }

  private void startClient(Runnable client) {
    clients.add(
        CompletableFuture.runAsync(client, Thread.ofPlatform().daemon().name("key-client")::start));
  }

  private void produceRecords() {
    var random = new SplittableRandom(generator.seed());
    long startNanos = System.nanoTime();
    for (long recordId = 0; isRunning; recordId++) {
      while (Duration.ofNanos(System.nanoTime() - startNanos).toMillis()
          < generator.getScheduledMillis(recordId) - generator.startMillis()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
      for (KeyChecker table : tables) {
        sendChange(table, table.getModel().addChange(recordId, random));
      }
      recordCount = recordId + 1;
    }
  }

  private void sendChange(KeyChecker table, KeyModel.Change change) {
    byte[] value = table.getModel().encodeChange(change);
    var _ =
        producer.send(
            new ProducerRecord<>(table.getTableName(), change.partition(), null, value),
            (metadata, failure) -> {
              if (failure == null) {
                change.offset().complete(metadata.offset());
              } else {
                violations.add(new Violation(Kind.NO_RECOVERY, "A send failed: " + failure));
              }
            });
  }

  private void repeatOperation(
      String url, SplittableRandom random, Duration interval, Operation operation) {
    try (SqlClient client = FaultSql.createClient(url)) {
      while (isRunning) {
        KeyChecker table = tables.get(random.nextInt(tables.size()));
        try {
          outcomeCounts.merge(operation.runOperation(table, client, random), 1L, Long::sum);
        } catch (SQLException failure) {
          recordFailure(table, failure);
        }
        Uninterruptibles.sleepUninterruptibly(interval);
      }
    }
  }

  private void recordFailure(KeyChecker table, SQLException failure) {
    String sqlState = String.valueOf(failure.getSQLState());
    outcomeCounts.merge(sqlState, 1L, Long::sum);
    if (!sqlState.startsWith("08") && !HistoryChecker.DELETION_FAULT_STATES.contains(sqlState)) {
      violations.add(
          new Violation(
              Kind.UNEXPECTED_ERROR,
              "table=%s, sqlState=%s: %s"
                  .formatted(table.getTableName(), sqlState, failure.getMessage())));
    }
  }
}
