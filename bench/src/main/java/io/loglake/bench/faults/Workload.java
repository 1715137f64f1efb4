package io.loglake.bench.faults;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.faults.History.Read;
import io.loglake.bench.faults.History.Row;
import io.loglake.bench.faults.History.Send;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Produces records at a fixed rate and queries them through every query node, recording all
 * outcomes.
 */
final class Workload implements AutoCloseable {
  static final String TABLE_PREFIX = "faults_";
  private static final int READERS_PER_NODE = 2;
  private static final Duration READ_INTERVAL = Duration.ofMillis(300);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration DELETE_INTERVAL = Duration.ofSeconds(4);
  private static final int DUMP_PAGE_OFFSETS = 200_000;

  private final String table;
  private final List<String> sqlUrls;
  private final TestRecord.Generator generator;
  private final KafkaProducer<byte[], byte[]> producer;
  private final long startNanos = System.nanoTime();
  private final List<CompletableFuture<Send>> sends =
      Collections.synchronizedList(new ArrayList<>());
  private final List<Read> reads = Collections.synchronizedList(new ArrayList<>());
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("workload-", 0).factory());
  private final List<Future<?>> readers = new ArrayList<>();
  private final List<Future<?>> deleters = new ArrayList<>();
  private final Deleter deleter;
  private final Future<?> production;
  private volatile long lastSuccessMicros;
  private volatile boolean isProducing = true;
  private volatile boolean isReading = true;

  private interface TableReader<T> {
    T readTable(SqlClient client) throws SQLException;
  }

  /** Creates a new table and starts the clients. */
  Workload(
      long seed, int recordsPerSecond, List<String> sqlUrls, Map<String, Object> kafkaProperties)
      throws SQLException {
    this.generator = new TestRecord.Generator(seed, System.currentTimeMillis(), recordsPerSecond);
    this.table = TABLE_PREFIX + Long.toString(generator.startMillis(), 36);
    this.sqlUrls = sqlUrls;
    this.deleter = new Deleter(table, generator, sends, this::getElapsedMicros);
    try (var client = FaultSql.createClient(sqlUrls.getFirst())) {
      FaultSql.executeSql(client, TestRecord.getCreateTableSql(table), 0);
      deleter.createLogTable(client);
    }
    Map<String, Object> properties = new HashMap<>(kafkaProperties);
    properties.putAll(
        Map.of(
            "acks",
            "all",
            "linger.ms",
            "50",
            "batch.size",
            "262144",
            "request.timeout.ms",
            "5000",
            "delivery.timeout.ms",
            "120000",
            "metadata.max.age.ms",
            "10000"));
    this.producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    this.production = executor.submit(this::produceRecords);
    readers.add(executor.submit(this::probeWhileReadersWait));
    for (int index = 0; index < sqlUrls.size() * READERS_PER_NODE; index++) {
      int readerIndex = index;
      readers.add(
          executor.submit(
              () -> {
                runReader(readerIndex);
                return null;
              }));
    }
    IntStream.range(0, sqlUrls.size())
        .forEach(
            nodeIndex ->
                deleters.add(
                    executor.submit(
                        () -> {
                          runDeleter(nodeIndex);
                          return null;
                        })));
  }

  String getTableName() {
    return table;
  }

  long getElapsedMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
  }

  /** Waits until a query has returned records, so that a cluster that never worked fails early. */
  void waitUntilQueryable() {
    long deadlineMicros = getElapsedMicros() + TimeUnit.MINUTES.toMicros(1);
    while (!hasReadOffsets(Map.of())) {
      if (getElapsedMicros() > deadlineMicros) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "No record became queryable in 60 s: lastRead="
                + Iterables.getLast(List.copyOf(reads), null));
      }
      Uninterruptibles.sleepUninterruptibly(READ_INTERVAL);
    }
  }

  /**
   * Stops producing, waits until every acknowledged record is committed, and reads the whole table.
   */
  History finishRun(List<History.Fault> faults) throws SQLException {
    isProducing = false;
    Futures.await(production);
    deleters.forEach(Futures::await);
    producer.flush();
    List<Send> outcomes = sends.stream().map(Futures::await).toList();
    Map<Integer, Long> expectedOffsets =
        outcomes.stream()
            .filter(send -> send.offset() >= 0)
            .collect(Collectors.toMap(Send::partition, send -> send.offset() + 1, Math::max));
    long deadlineMicros =
        getElapsedMicros() + TimeUnit.MICROSECONDS.convert(HistoryChecker.MAX_FRESHNESS);
    while (getElapsedMicros() < deadlineMicros && !hasReadOffsets(expectedOffsets)) {
      Uninterruptibles.sleepUninterruptibly(READ_INTERVAL);
    }
    isReading = false;
    readers.forEach(Futures::await);
    return new History(
        History.FORMAT_VERSION,
        generator,
        outcomes,
        List.copyOf(reads),
        faults,
        readFromAnyNode(this::dumpTable),
        deleter.listDeletions(),
        readFromAnyNode(deleter::readLogTable));
  }

  @Override
  public void close() {
    isProducing = false;
    isReading = false;
    executor.shutdownNow();
    producer.close(Duration.ZERO);
  }

  private void produceRecords() {
    while (isProducing) {
      for (long dueCount = getElapsedMicros() * generator.recordsPerSecond() / 1_000_000;
          isProducing && sends.size() < dueCount; ) {
        TestRecord record = generator.createRecord(sends.size());
        var outcome = new CompletableFuture<Send>();
        sends.add(outcome);
        try {
          var _ =
              producer.send(
                  new ProducerRecord<>(
                      table,
                      String.valueOf(record.userId()).getBytes(StandardCharsets.UTF_8),
                      record.encodeJson()),
                  (metadata, failure) ->
                      outcome.complete(
                          failure == null
                              ? new Send(
                                  metadata.partition(), metadata.offset(), getElapsedMicros())
                              : new Send(-1, -1, getElapsedMicros())));
        } catch (KafkaException _) {
          outcome.complete(new Send(-1, -1, getElapsedMicros()));
        }
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  private void runDeleter(int nodeIndex) throws SQLException {
    var random = new SplittableRandom(generator.seed() * 1000 - 1 - nodeIndex);
    try (var client = FaultSql.createClient(sqlUrls.get(nodeIndex))) {
      while (isProducing) {
        Read coverage =
            recordRead("node%d/deleter".formatted(nodeIndex + 1), client, Query.COVERAGE, 0);
        if (coverage.snapshotId() != 0) {
          deleter.deleteRecords(
              client,
              coverage.rows().stream()
                  .map(HistoryChecker::parseNumbers)
                  .collect(Collectors.toMap(values -> (int) values[1], values -> values[2])),
              random);
        }
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofMillis(random.nextLong(DELETE_INTERVAL.toMillis())));
      }
    }
  }

  /** Reads the latest snapshot, then queries it or the previous one pinned. */
  private void runReader(int readerIndex) throws SQLException {
    var random = new SplittableRandom(generator.seed() * 1000 + readerIndex);
    String name =
        "node%d/reader%d".formatted(readerIndex % sqlUrls.size() + 1, readerIndex / sqlUrls.size());
    try (var client = FaultSql.createClient(sqlUrls.get(readerIndex % sqlUrls.size()))) {
      long previousId = 0;
      while (isReading) {
        long latestId = recordRead(name, client, Query.COVERAGE, 0).snapshotId();
        long snapshotId = previousId != 0 && random.nextInt(4) == 0 ? previousId : latestId;
        if (latestId != 0
            && recordRead(name, client, Query.OFFSETS, snapshotId).sqlState() == null) {
          recordRead(name, client, drawQuery(random), snapshotId);
        }
        previousId = latestId;
        Uninterruptibles.sleepUninterruptibly(READ_INTERVAL);
      }
    }
  }

  /**
   * A machine that loses power closes no connection, so its readers wait for their socket timeout.
   * While no read succeeds, new connections find out when records are queryable again.
   */
  private void probeWhileReadersWait() {
    while (isReading) {
      Uninterruptibles.sleepUninterruptibly(PROBE_INTERVAL);
      if (getElapsedMicros() - lastSuccessMicros
          > TimeUnit.MICROSECONDS.convert(PROBE_INTERVAL) / 2) {
        for (String url : sqlUrls) {
          var _ =
              executor.submit(
                  () -> {
                    try (var client = FaultSql.createClient(url)) {
                      return recordRead(
                          "node%d/probe".formatted(sqlUrls.indexOf(url) + 1),
                          client,
                          Query.COVERAGE,
                          0);
                    }
                  });
        }
      }
    }
  }

  /** Ranges are log-uniform in length, and most end now. */
  private Query drawQuery(SplittableRandom random) {
    Query.Kind kind =
        List.of(Query.Kind.LOOKUP, Query.Kind.CAMPAIGN, Query.Kind.FUNNEL).get(random.nextInt(3));
    long endId = random.nextInt(4) == 0 ? random.nextLong(sends.size() + 1) : sends.size();
    long firstId =
        Math.max(
            0,
            endId
                - (long)
                    (4000 * Math.pow(kind == Query.Kind.LOOKUP ? 250 : 50, random.nextDouble())));
    long key =
        kind == Query.Kind.CAMPAIGN
            ? random.nextInt(TestRecord.CAMPAIGN_COUNT)
            : random.nextInt(8) == 0
                ? TestRecord.HOT_USER_ID
                : random.nextInt(TestRecord.USER_COUNT);
    return new Query(
        kind,
        firstId,
        endId,
        random.nextBoolean() ? 0 : generator.getScheduledMillis(firstId),
        key);
  }

  private Read recordRead(String name, SqlClient client, Query query, long pinnedId) {
    long startMicros = getElapsedMicros();
    Read read;
    try {
      List<String> rows = FaultSql.executeSql(client, query.toSql(table), pinnedId);
      read =
          new Read(
              name,
              query,
              startMicros,
              getElapsedMicros(),
              pinnedId != 0 || rows.isEmpty()
                  ? pinnedId
                  : HistoryChecker.parseNumbers(rows.getFirst())[0],
              rows,
              null);
    } catch (SQLException exception) {
      read =
          new Read(
              name,
              query,
              startMicros,
              getElapsedMicros(),
              pinnedId,
              List.of(String.valueOf(exception.getMessage())),
              String.valueOf(exception.getSQLState()));
    }
    if (read.sqlState() == null) {
      lastSuccessMicros = read.endMicros();
    }
    reads.add(read);
    return read;
  }

  private boolean hasReadOffsets(Map<Integer, Long> expectedOffsets) {
    return List.copyOf(reads).reversed().stream()
        .filter(read -> read.query().equals(Query.OFFSETS) && read.sqlState() == null)
        .findFirst()
        .map(
            read ->
                read.rows().stream()
                    .map(HistoryChecker::parseNumbers)
                    .collect(Collectors.toMap(values -> (int) values[0], values -> values[1])))
        .filter(
            nextOffsets ->
                expectedOffsets.entrySet().stream()
                    .allMatch(
                        expected ->
                            nextOffsets.getOrDefault(expected.getKey(), 0L) >= expected.getValue()))
        .isPresent();
  }

  /** Tries each query node, because on a cluster that others disturb some may be gone. */
  private <T> T readFromAnyNode(TableReader<T> reader) throws SQLException {
    SQLException failure = new SQLException("No query node returned the table " + table);
    for (String url : sqlUrls) {
      try (var client = FaultSql.createClient(url)) {
        return reader.readTable(client);
      } catch (SQLException exception) {
        failure = exception;
      }
    }
    throw failure;
  }

  private List<Row> dumpTable(SqlClient client) throws SQLException {
    List<Row> rows = new ArrayList<>();
    for (String coverage : FaultSql.executeSql(client, Query.COVERAGE.toSql(table), 0)) {
      long[] values = HistoryChecker.parseNumbers(coverage);
      for (long offset = 0; offset <= values[2]; offset += DUMP_PAGE_OFFSETS) {
        String sql =
            "SELECT _source_partition, _source_offset, event_id, event_time, event_type, user_id, campaign_id, url, amount, properties['slot'] FROM %s WHERE _source_partition = %d AND _source_offset >= %d AND _source_offset < %d"
                .formatted(table, values[1], offset, offset + DUMP_PAGE_OFFSETS);
        FaultSql.executeSql(client, sql, 0).forEach(row -> rows.add(parseRow(row, false)));
      }
    }
    FaultSql.executeSql(
            client,
            "SELECT source_partition, source_offset, payload FROM system.rejected_records WHERE table_name = '%s'"
                .formatted(table),
            0)
        .forEach(row -> rows.add(parseRow(row, true)));
    return rows;
  }

  /** In a row and in a payload alike, the id is the first number. */
  private static Row parseRow(String text, boolean isRejected) {
    String[] parts = text.split("\\|", 3);
    Long id = Longs.tryParse(parts[2].replaceFirst("(?s)^[^0-9-]*(-?\\d+).*", "$1"));
    return new Row(
        Integer.parseInt(parts[0]),
        Long.parseLong(parts[1]),
        id == null ? -1 : id,
        isRejected,
        Row.hashContent(parts[2]));
  }
}
