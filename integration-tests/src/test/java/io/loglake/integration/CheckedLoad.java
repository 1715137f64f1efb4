package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.core.Futures;
import io.loglake.server.local.SqlConnections;
import java.net.URI;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * Produces records into the table {@code readings} and queries it through both query nodes. Any
 * failed record, failed query or wrong answer fails {@link #awaitNewRows} and {@link #stopLoad}.
 */
final class CheckedLoad implements AutoCloseable {
  private static final int PARTITION_COUNT = 4;
  private static final int RECORDS_PER_BATCH = 100;
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(50);

  /** A partition's records have the ids 0, 1, 2 and so on, so any snapshot holds a prefix. */
  private static final String QUERY =
      "SELECT count(*), count(DISTINCT id), max(id) + 1 FROM readings GROUP BY part";

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> tasks = new ArrayList<>();
  private final AtomicLong sentCount = new AtomicLong();
  private final AtomicLong visibleCount = new AtomicLong();
  private final AtomicLong queryCount = new AtomicLong();
  private volatile boolean isStopped;

  CheckedLoad(TestCluster cluster) throws SQLException {
    cluster.execute(
        "CREATE TABLE readings (id BIGINT, part INTEGER) WITH (bucket_by = 'id', kafka_partitions = '%d')"
            .formatted(PARTITION_COUNT));
    List<String> urls = cluster.getStatus().sqlUrls();
    URI secondUrl = URI.create(urls.getLast());
    String failoverUrl =
        urls.getFirst()
            .replace(
                "/loglake",
                ",%s:%d/loglake?loadBalanceHosts=true"
                    .formatted(secondUrl.getHost(), secondUrl.getPort()));
    KafkaProducer<String, String> producer = cluster.createProducer();
    tasks.add(executor.submit(() -> produceRecords(producer)));
    tasks.add(executor.submit(() -> runQueries(failoverUrl)));
    tasks.add(executor.submit(() -> runQueries(failoverUrl)));
  }

  /** Waits until a query has seen a record that was sent after this call. */
  void awaitNewRows() {
    long earlierCount = sentCount.get();
    await("new rows")
        .atMost(TestCluster.TIMEOUT)
        .failFast(() -> tasks.stream().filter(Future::isDone).forEach(Futures::await))
        .until(() -> visibleCount.get() > earlierCount);
  }

  /** Returns the number of records, all of which Kafka has acknowledged. */
  long stopLoad() {
    close();
    tasks.forEach(Futures::await);
    System.out.printf("Load: recordCount=%s, queryCount=%s%n", sentCount, queryCount);
    return sentCount.get();
  }

  @Override
  public void close() {
    isStopped = true;
    executor.close();
  }

  private Void produceRecords(KafkaProducer<String, String> producer) throws InterruptedException {
    try (producer) {
      while (!isStopped) {
        List<Future<RecordMetadata>> results = new ArrayList<>();
        for (int index = 0; index < RECORDS_PER_BATCH; index++) {
          long number = sentCount.getAndIncrement();
          int partition = (int) (number % PARTITION_COUNT);
          String value =
              "{\"id\": %d, \"part\": %d}".formatted(number / PARTITION_COUNT, partition);
          results.add(producer.send(new ProducerRecord<>("readings", partition, null, value)));
        }
        results.forEach(Futures::await);
        Thread.sleep(BATCH_INTERVAL);
      }
    }
    return null;
  }

  private Void runQueries(String url) throws SQLException, InterruptedException {
    while (!isStopped) {
      long earlierCount = visibleCount.get();
      long rowCount = 0;
      try (Connection connection = SqlConnections.connect(url);
          ResultSet result = connection.createStatement().executeQuery(QUERY)) {
        while (result.next()) {
          assertThat(result.getLong(1)).isEqualTo(result.getLong(2)).isEqualTo(result.getLong(3));
          rowCount += result.getLong(1);
        }
      }
      assertThat(rowCount).isBetween(earlierCount, sentCount.get());
      visibleCount.accumulateAndGet(rowCount, Math::max);
      queryCount.incrementAndGet();
      Thread.sleep(BATCH_INTERVAL);
    }
    return null;
  }
}
