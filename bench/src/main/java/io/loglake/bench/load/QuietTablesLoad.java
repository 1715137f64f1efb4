package io.loglake.bench.load;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Latencies;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.SourcePosition;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.DoubleStream;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Sends one record a second to each of many further tables, and measures what they cost. */
final class QuietTablesLoad {
  private static final int CREATION_CONCURRENCY = 4;
  private static final int TICKS_PER_SECOND = 4;

  /** A record that is not committed by then has an infinite delay. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofMinutes(2);

  private final BenchmarkTable mainTable;
  private final Catalog catalog;
  private final ErrorLog errors;
  private final List<String> tableNames;
  private final BiMap<String, Long> tableIdsByName = HashBiMap.create();
  private final Queue<AcknowledgedRecord> pendingRecords = new ConcurrentLinkedQueue<>();
  private final DoubleStream.Builder delaySeconds = DoubleStream.builder();

  private record AcknowledgedRecord(RecordMetadata metadata, long acknowledgedMillis) {}

  QuietTablesLoad(BenchmarkTable mainTable, int tableCount, ErrorLog errors) {
    this.mainTable = mainTable;
    this.errors = errors;
    catalog = mainTable.getCluster().getCatalog();
    tableNames =
        IntStream.range(0, tableCount)
            .mapToObj(index -> mainTable.getDefinition().name() + "_quiet_" + index)
            .toList();
  }

  void createTables(List<String> urls) {
    tableNames.stream()
        .gather(
            Gatherers.mapConcurrent(
                CREATION_CONCURRENCY, name -> createTable(urls.getFirst(), name)))
        .reduce((_, last) -> last)
        .ifPresent(last -> Benchmarks.printProgress("Created the tables up to " + last));
  }

  LoadResult.QuietTables runLoad(Schedule schedule) {
    AtomicLong fileCount = new AtomicLong();
    if (!tableNames.isEmpty()) {
      resolveTableIds();
      catalog.addChangeListener(
          change -> {
            if (tableIdsByName.containsValue(change.tableId())
                && schedule.isMeasured(System.currentTimeMillis())) {
              fileCount.addAndGet(change.addedFiles().size());
            }
          });
      produceRecords(schedule);
      long deadlineMillis = System.currentTimeMillis() + COMMIT_TIMEOUT.toMillis();
      while (!pendingRecords.isEmpty() && System.currentTimeMillis() < deadlineMillis) {
        Benchmarks.sleepUntil(System.currentTimeMillis() + 1000 / TICKS_PER_SECOND);
        recordCommits();
      }
      pendingRecords.forEach(_ -> delaySeconds.add(Double.POSITIVE_INFINITY));
    }
    return new LoadResult.QuietTables(
        tableNames.size(),
        Latencies.summarize(delaySeconds.build()),
        fileCount.get() * (Duration.ofDays(1).toSeconds() / schedule.getMeasuredSeconds()));
  }

  private static String createTable(String url, String name) {
    try (SqlClient client = new SqlClient(url)) {
      client.execute(
          "CREATE TABLE IF NOT EXISTS %s (id BIGINT, event_time TIMESTAMPTZ(3), message VARCHAR) WITH (time_column = 'event_time')"
              .formatted(name));
      return name;
    } catch (SQLException exception) {
      throw LogLakeException.from(exception);
    }
  }

  private void resolveTableIds() {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      tableNames.forEach(
          name -> tableIdsByName.put(name, snapshot.getTable(name).getDefinition().tableId()));
    }
  }

  /** Each record has its own key, which spreads a table's records over all its partitions. */
  private void produceRecords(Schedule schedule) {
    try (var producer =
        new KafkaProducer<>(
            mainTable.getTopics().createClientProperties(),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      for (long tick = 0; System.currentTimeMillis() < schedule.endMillis(); tick++) {
        long tickMillis = schedule.startMillis() + tick * 1000 / TICKS_PER_SECOND;
        Benchmarks.sleepUntil(tickMillis);
        for (int index = (int) (tick % TICKS_PER_SECOND);
            index < tableNames.size();
            index += TICKS_PER_SECOND) {
          byte[] value =
              "{\"id\":%d,\"event_time\":%d,\"message\":\"heartbeat %d\"}"
                  .formatted(tick, tickMillis, index)
                  .getBytes(StandardCharsets.UTF_8);
          var _ =
              producer.send(
                  new ProducerRecord<>(tableNames.get(index), value, value),
                  (metadata, exception) -> {
                    long nowMillis = System.currentTimeMillis();
                    if (exception != null) {
                      errors.recordError("quiet table producer", exception.getMessage());
                    } else if (schedule.isMeasured(nowMillis)) {
                      pendingRecords.add(new AcknowledgedRecord(metadata, nowMillis));
                    }
                  });
        }
        recordCommits();
      }
    }
  }

  private void recordCommits() {
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      long nowMillis = System.currentTimeMillis();
      for (var records = pendingRecords.iterator(); records.hasNext(); ) {
        AcknowledgedRecord record = records.next();
        RecordMetadata metadata = record.metadata();
        if (snapshot
                    .findTable(Objects.requireNonNull(tableIdsByName.get(metadata.topic())))
                    .orElseThrow()
                    .getSourcePositions()
                    .get(metadata.partition())
                instanceof SourcePosition position
            && position.nextOffset() > metadata.offset()) {
          delaySeconds.add((nowMillis - record.acknowledgedMillis()) / 1000.0);
          records.remove();
        }
      }
    }
  }
}
