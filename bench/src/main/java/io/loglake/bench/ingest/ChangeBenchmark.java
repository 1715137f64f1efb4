package io.loglake.bench.ingest;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.bench.common.Latencies;
import io.loglake.bench.common.ProfileTables;
import io.loglake.bench.common.SqlClient;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSnapshot;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Sends Debezium's events to a large table with a primary key, and compares its queries with those
 * of an unchanging copy without a key.
 */
final class ChangeBenchmark {
  private static final int PRODUCER_COUNT = 2;
  private static final int TICK_MILLIS = 50;
  private static final int DELETE_PERCENT = 2;
  private static final int REPLACED_KEY_COUNT = 1000;
  private static final Duration QUERY_PAUSE = Duration.ofMillis(200);

  /** A prime that scatters the frequent keys over the table. */
  private static final long KEY_STRIDE = 2_654_435_761L;

  private static final Map<String, String> SQL_BY_SHAPE =
      ImmutableMap.of(
          "Funnel",
              """
      SELECT level, count(*) FROM (SELECT user_id, window_funnel(INTERVAL '10' MINUTE, event_time, status = 'created', status = 'paid', status = 'shipped') AS level
      FROM %s WHERE status IN ('created', 'paid', 'shipped') AND event_time >= now() - INTERVAL '%d' MINUTE GROUP BY user_id) AS users GROUP BY level""",
          "Report",
              "SELECT region, count(*), sum(amount) FROM %s WHERE status = 'paid' AND event_time >= now() - INTERVAL '%d' MINUTE GROUP BY region",
          "Report of one campaign",
              "SELECT status, count(DISTINCT user_id), sum(amount) FROM %s WHERE campaign_id = %d GROUP BY status");

  private final IngestCluster cluster;
  private final Figures figures;
  private final OrderTable orders;
  private final int partitionCount;
  private final Random random;
  private final long tableId;
  private final boolean comparesTables;

  /** By order; negated while it is deleted. */
  private final int[] versions;

  private final List<Queue<Probe>> probesByPartition;
  private final List<Double> freshnessSeconds = Collections.synchronizedList(new ArrayList<>());
  private final LongAdder acknowledgedCount = new LongAdder();
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
  private volatile boolean isMeasuring;

  private record Probe(long offset, long acknowledgedNanos, boolean isMeasured) {}

  ChangeBenchmark(
      IngestCluster cluster,
      Figures figures,
      int keyCount,
      int partitionCount,
      long seed,
      boolean comparesTables) {
    this.comparesTables = comparesTables;
    this.cluster = cluster;
    this.figures = figures;
    this.partitionCount = partitionCount;
    random = new Random(seed);
    versions = new int[keyCount];
    probesByPartition =
        Stream.<Queue<Probe>>generate(ConcurrentLinkedQueue::new).limit(partitionCount).toList();
    orders = new OrderTable(cluster, keyCount);
    if (comparesTables) {
      orders.createTable("plain", Map.of("source", "none"));
    }
    tableId =
        orders.createTable(
            "keyed",
            Map.of(
                "primary_key",
                "user_id,order_id",
                "kafka_topic",
                IngestCluster.TOPIC,
                "format",
                "debezium-json"));
  }

  void measureChanges(int changesPerSecond, Duration warmUp, Duration duration, int roundCount)
      throws SQLException {
    try (SqlClient client = cluster.connectSql()) {
      for (int round = 0; round < roundCount; round++) {
        measureReplacement();
      }
      if (comparesTables) {
        compareUpdates(client);
      }
      long startNanos = System.nanoTime();
      Duration total = warmUp.plus(duration.multipliedBy(roundCount));
      CompletableFuture<Void> production =
          CompletableFuture.allOf(
              IntStream.range(0, PRODUCER_COUNT)
                  .mapToObj(
                      index ->
                          CompletableFuture.runAsync(
                              () -> produceChanges(index, changesPerSecond / PRODUCER_COUNT, total),
                              task -> Thread.ofPlatform().start(task)))
                  .toArray(CompletableFuture[]::new));
      CompletableFuture<Void> observation =
          CompletableFuture.runAsync(
              () -> waitForProbes(production::isDone), Thread::startVirtualThread);
      compareQueries(client, startNanos + warmUp.toNanos(), new Figures());
      isMeasuring = true;
      for (int round = 1; round <= roundCount; round++) {
        measureRound(client, startNanos + warmUp.plus(duration.multipliedBy(round)).toNanos());
      }
      Futures.await(production);
      Futures.await(observation);
      Latencies freshness =
          Latencies.summarize(freshnessSeconds.stream().mapToDouble(seconds -> seconds));
      figures.addValue("Freshness p50 in seconds", freshness.p50());
      figures.addValue("Freshness p99 in seconds", freshness.p99());
      figures.addValue("Freshness maximum in seconds", Collections.max(freshnessSeconds));
      verifyRows(client);
    }
  }

  private void measureRound(SqlClient client, long endNanos) throws SQLException {
    IngestCluster.Sample start = cluster.takeSample();
    long startCount = acknowledgedCount.sum();
    long startNanos = System.nanoTime();
    compareQueries(client, endNanos, figures);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long changeCount = acknowledgedCount.sum() - startCount;
    IngestCluster.Sample sample = cluster.takeSample().subtract(start);
    figures.addValue("Changes a second", changeCount / seconds);
    figures.addValue(
        "Cores used by writers",
        sample.sumValues("writer", IngestCluster.Sample.CPU_SECONDS) / seconds);
    figures.addValue(
        "Cores used by all nodes",
        sample.sumValues("", IngestCluster.Sample.CPU_SECONDS) / seconds);
    figures.addValue(
        "Rows written by merges for each change",
        sample.sumValues("writer", "loglake_compaction_rows_written") / changeCount);
    figures.addValue(
        "Stored rows over live rows",
        (double) cluster.listFiles(tableId).stream().mapToLong(DataFile::rowCount).sum()
            / cluster.readTable(tableId, TableSnapshot::getRowCount));
    cluster.trimTopic(tableId);
  }

  /** Sends each query to both tables, in alternating order. */
  private void compareQueries(SqlClient client, long endNanos, Figures results)
      throws SQLException {
    if (!comparesTables) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(endNanos - System.nanoTime()));
      return;
    }
    Map<String, DoubleSummaryStatistics> millisByQuery = new HashMap<>();
    for (List<String> tables = List.of("plain", "keyed");
        System.nanoTime() - endNanos < 0 || millisByQuery.isEmpty();
        tables = tables.reversed()) {
      for (Map.Entry<String, String> shape : SQL_BY_SHAPE.entrySet()) {
        int literal = random.nextInt(120, 840);
        for (String table : tables) {
          millisByQuery
              .computeIfAbsent(shape.getKey() + table, _ -> new DoubleSummaryStatistics())
              .accept(timeMillis(client, shape.getValue().formatted(table, literal)));
        }
        Uninterruptibles.sleepUninterruptibly(QUERY_PAUSE);
      }
    }
    for (String shape : SQL_BY_SHAPE.keySet()) {
      double plainMillis = Objects.requireNonNull(millisByQuery.get(shape + "plain")).getAverage();
      results.addValue(shape + ": mean ms without a key", plainMillis);
      results.addValue(
          shape + ": keyed over that",
          Objects.requireNonNull(millisByQuery.get(shape + "keyed")).getAverage() / plainMillis);
    }
  }

  private static double timeMillis(SqlClient client, String sql) throws SQLException {
    long startNanos = System.nanoTime();
    client.execute(sql);
    return (System.nanoTime() - startNanos) / 1e6;
  }

  private void measureReplacement() {
    Set<String> knownPaths = listObjectSizes(tableId).keySet();
    try (KafkaProducer<byte[], byte[]> producer = cluster.createProducer("zstd")) {
      random
          .ints(REPLACED_KEY_COUNT, 0, versions.length)
          .forEach(orderId -> sendChange(producer, orderId, false, true));
    }
    waitForProbes(() -> true);
    figures.addValue(
        "Percent of the table written for 1,000 records",
        computeWrittenPercent(tableId, knownPaths));
  }

  /** The table without a key rewrites the files of the rows. */
  private void compareUpdates(SqlClient client) throws SQLException {
    String userIds =
        random
            .ints(REPLACED_KEY_COUNT, 0, versions.length)
            .mapToObj(orderId -> Long.toString(OrderTable.getUserId(orderId)))
            .collect(Collectors.joining(","));
    for (String table : List.of("keyed", "plain")) {
      long id =
          ProfileTables.findDefinition(cluster.getConnection(), table).orElseThrow().tableId();
      Set<String> knownPaths = listObjectSizes(id).keySet();
      figures.addValue(
          "UPDATE of 1,000 rows, %s: ms".formatted(table),
          timeMillis(
              client,
              "UPDATE %s SET note = 'updated' WHERE user_id IN (%s) AND order_id %% 10 = 0"
                  .formatted(table, userIds)));
      figures.addValue(
          "UPDATE of 1,000 rows, %s: percent of the table written".formatted(table),
          computeWrittenPercent(id, knownPaths));
    }
  }

  private double computeWrittenPercent(long id, Set<String> knownPaths) {
    return 100.0
        * Maps.filterKeys(listObjectSizes(id), path -> !knownPaths.contains(path)).values().stream()
            .mapToLong(Long::longValue)
            .sum()
        / cluster.listFiles(id).stream().mapToLong(DataFile::sizeBytes).sum();
  }

  private Map<String, Long> listObjectSizes(long id) {
    String path = cluster.getCatalog().allocateFilePath(id);
    return Futures.await(
            cluster.getObjectStore().listObjects(path.substring(0, path.lastIndexOf('/') + 1)))
        .stream()
        .collect(Collectors.toMap(ObjectStore.ObjectInfo::path, ObjectStore.ObjectInfo::sizeBytes));
  }

  /**
   * A tenth of the changes go to a thousandth of the keys, and half of them to an eighth. Each key
   * has one producer.
   */
  private void produceChanges(int producerIndex, int changesPerSecond, Duration duration) {
    SplittableRandom keys = new SplittableRandom(random.nextLong());
    int ownKeyCount = versions.length / PRODUCER_COUNT;
    long startMillis = System.currentTimeMillis();
    try (KafkaProducer<byte[], byte[]> producer = cluster.createProducer("zstd")) {
      for (long elapsedMillis = 0;
          elapsedMillis < duration.toMillis();
          elapsedMillis += TICK_MILLIS) {
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofMillis(startMillis + elapsedMillis - System.currentTimeMillis()));
        for (int count = changesPerSecond * TICK_MILLIS / 1000; count > 0; count--) {
          long rank = (long) (ownKeyCount * Math.pow(keys.nextDouble(), 3));
          sendChange(
              producer,
              (int) (rank * KEY_STRIDE % ownKeyCount) * PRODUCER_COUNT + producerIndex,
              keys.nextInt(100) < DELETE_PERCENT,
              count <= partitionCount);
        }
      }
    }
  }

  private void sendChange(
      KafkaProducer<byte[], byte[]> producer, int orderId, boolean deletes, boolean isProbe) {
    versions[orderId] = (Math.abs(versions[orderId]) + 1) * (deletes ? -1 : 1);
    int partition = (int) (OrderTable.getUserId(orderId) % partitionCount);
    var _ =
        producer.send(
            new ProducerRecord<>(
                IngestCluster.TOPIC,
                partition,
                null,
                orders.formatChange(orderId, versions[orderId]).getBytes(StandardCharsets.UTF_8)),
            (metadata, exception) -> {
              failure.compareAndSet(null, exception);
              acknowledgedCount.increment();
              if (isProbe && exception == null) {
                probesByPartition
                    .get(partition)
                    .add(new Probe(metadata.offset(), System.nanoTime(), isMeasuring));
              }
            });
  }

  private void waitForProbes(BooleanSupplier isProductionDone) {
    while (!isProductionDone.getAsBoolean()
        || probesByPartition.stream().anyMatch(probes -> !probes.isEmpty())) {
      TableSnapshot table = cluster.readTable(tableId, Function.identity());
      for (int partition = 0; partition < partitionCount; partition++) {
        Queue<Probe> probes = probesByPartition.get(partition);
        while (probes.peek() instanceof Probe probe
            && probe.offset < table.getVisibleOffset(partition)) {
          if (probes.remove().isMeasured) {
            freshnessSeconds.add((System.nanoTime() - probe.acknowledgedNanos) / 1e9);
          }
        }
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
  }

  private void verifyRows(SqlClient client) throws SQLException {
    if (failure.get() instanceof Exception exception) {
      throw LogLakeException.from(exception);
    }
    cluster.waitForRecords(tableId, acknowledgedCount.sum());
    LongSummaryStatistics amounts =
        IntStream.range(0, versions.length)
            .filter(orderId -> versions[orderId] >= 0)
            .mapToLong(orderId -> OrderTable.computeAmount(orderId, versions[orderId]))
            .summaryStatistics();
    List<List<String>> expected =
        List.of(List.of(Long.toString(amounts.getCount()), Long.toString(amounts.getSum())));
    List<List<String>> actual = client.fetchRows("SELECT count(*), sum(amount) FROM keyed", 0);
    if (!actual.equals(expected)) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "The table differs from the changes: expected=%s, actual=%s".formatted(expected, actual));
    }
  }
}
