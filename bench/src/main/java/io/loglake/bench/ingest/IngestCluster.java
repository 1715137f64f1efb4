package io.loglake.bench.ingest;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.bench.common.NodeCounters;
import io.loglake.bench.common.ProfileTables;
import io.loglake.bench.common.SqlClient;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.ingest.SourceTopics;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.LocalCluster;
import io.loglake.workload.profile.TableProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A local cluster under an ingest benchmark: its tables, producers and counters. */
final class IngestCluster implements AutoCloseable {
  static final String TOPIC = "ingest_benchmark";
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** Longer than the compaction delays of the benchmarks that wait for it. */
  private static final Duration IDLE_TIME = Duration.ofSeconds(7);

  private static final double MAX_IDLE_CPU_SECONDS = 1;

  private final LocalCluster cluster;
  private final ClusterConnection connection;
  private final SourceTopics topics;
  private final NodeCounters counters;

  /** The counters of each node at one time, or their increase over a time. */
  record Sample(Map<String, Map<String, Double>> valuesByNode) {
    static final String CPU_SECONDS = "cpu_seconds";

    /**
     * Sums the series that start with {@code name} over the nodes whose id starts with {@code
     * nodePrefix}.
     */
    double sumValues(String nodePrefix, String name) {
      return valuesByNode.entrySet().stream()
          .filter(node -> node.getKey().startsWith(nodePrefix))
          .flatMap(node -> node.getValue().entrySet().stream())
          .filter(series -> series.getKey().startsWith(name))
          .mapToDouble(Map.Entry::getValue)
          .sum();
    }

    Sample subtract(Sample earlier) {
      Map<String, Map<String, Double>> increases = new TreeMap<>();
      valuesByNode.forEach(
          (nodeId, values) ->
              increases.put(
                  nodeId,
                  values.entrySet().stream()
                      .collect(
                          Collectors.toMap(
                              Map.Entry::getKey,
                              series ->
                                  series.getValue()
                                      - earlier
                                          .valuesByNode
                                          .getOrDefault(nodeId, Map.of())
                                          .getOrDefault(series.getKey(), 0.0)))));
      return new Sample(increases);
    }
  }

  /** Creates the topic itself, so that LogLake does not trim it between rounds. */
  IngestCluster(LocalCluster cluster, int partitionCount) {
    this.cluster = cluster;
    connection = ClusterConnection.open(cluster.getSettings());
    topics = new SourceTopics(connection.getSettings(), connection.getCatalog());
    counters = new NodeCounters(connection.getSettings());
    Futures.await(
        topics
            .getAdmin()
            .createTopics(
                List.of(
                    new NewTopic(TOPIC, Optional.of(partitionCount), Optional.empty())
                        .configs(Map.of("message.timestamp.type", "LogAppendTime"))))
            .all());
    waitUntil(
        "the topic's partitions",
        () ->
            topics
                    .findTopic(TOPIC)
                    .map(
                        topic ->
                            topics
                                .getOffsets()
                                .listOffsets(topic, OffsetSpec.latest(), Duration.ofSeconds(5))
                                .size())
                    .orElse(0)
                == partitionCount);
  }

  Catalog getCatalog() {
    return connection.getCatalog();
  }

  ObjectStore getObjectStore() {
    return connection.getObjectStore();
  }

  LocalCluster getLocalCluster() {
    return cluster;
  }

  List<String> getWriterIds() {
    return cluster.getNodeIds().stream().filter(nodeId -> nodeId.startsWith("writer")).toList();
  }

  /** Creates the reference table, which starts reading the topic from its beginning. */
  long createTable(String name, Map<String, String> extraOptions) {
    Map<String, String> options = new HashMap<>(extraOptions);
    options.put("kafka_topic", TOPIC);
    return ProfileTables.createTable(TableProfile.REFERENCE, getCatalog(), name, options).tableId();
  }

  ClusterConnection getConnection() {
    return connection;
  }

  SqlClient connectSql() {
    return new SqlClient(cluster.getStatus().getLiveSqlUrl());
  }

  /** Returns the number of records that queries see the effect of. */
  long countVisibleRecords(long tableId) {
    return readTable(
        tableId,
        table ->
            table.getSourcePositions().keySet().stream().mapToLong(table::getVisibleOffset).sum());
  }

  void waitForRecords(long tableId, long recordCount) {
    waitUntil("the records", () -> countVisibleRecords(tableId) >= recordCount);
  }

  /** The writers must compact without delay. */
  void waitForCompaction(long tableId) {
    waitUntil("the end of compaction", () -> isCompactionFinished(tableId));
  }

  /**
   * The end shows as idle writers and no level-0 file. The later rewrite of a single level-1 file,
   * which adds its secondary indexes, is not measured.
   */
  private boolean isCompactionFinished(long tableId) {
    if (listFiles(tableId).stream().anyMatch(file -> file.level() == 0)) {
      return false;
    }
    Sample start = takeSample();
    Uninterruptibles.sleepUninterruptibly(IDLE_TIME);
    Sample sample = takeSample().subtract(start);
    return sample.sumValues("writer", "loglake_compaction_rows_written") == 0
        && sample.sumValues("writer", Sample.CPU_SECONDS)
            < MAX_IDLE_CPU_SECONDS * getWriterIds().size();
  }

  <T> T readTable(long tableId, Function<TableSnapshot, T> reader) {
    try (CatalogSnapshot snapshot = getCatalog().openLatestSnapshot()) {
      return reader.apply(snapshot.findTable(tableId).orElseThrow());
    }
  }

  /** Deletes the records that the table has committed, which a long load has no disk space for. */
  void trimTopic(long tableId) {
    Map<TopicPartition, RecordsToDelete> offsets = new HashMap<>();
    readTable(tableId, TableSnapshot::getSourcePositions)
        .forEach(
            (partition, position) ->
                offsets.put(
                    new TopicPartition(TOPIC, partition),
                    // A writer reads the record before a stripe.
                    RecordsToDelete.beforeOffset(Math.max(0, position.nextOffset() - 1))));
    topics.getAdmin().deleteRecords(offsets);
  }

  List<DataFile> listFiles(long tableId) {
    return readTable(tableId, table -> table.findFiles(BucketRange.ALL, TimeRange.ALL));
  }

  KafkaProducer<byte[], byte[]> createProducer(String compression) {
    Map<String, Object> properties = topics.createClientProperties();
    properties.putAll(
        Map.of(
            "compression.type",
            compression,
            "compression.zstd.level",
            1,
            "linger.ms",
            200,
            "batch.size",
            256 << 10,
            "buffer.memory",
            256L << 20));
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  Sample takeSample() {
    Map<String, Map<String, Double>> valuesByNode = new TreeMap<>();
    for (NodeInfo node : getCatalog().getNodes()) {
      cluster
          .findProcess(node.nodeId())
          .ifPresent(
              process -> {
                Map<String, Double> values =
                    new HashMap<>(Futures.await(counters.fetchCounters(node)));
                values.put(
                    Sample.CPU_SECONDS,
                    process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3);
                valuesByNode.put(node.nodeId(), values);
              });
    }
    return new Sample(valuesByNode);
  }

  /** Returns the highest resident memory that a running writer has had. */
  long getPeakWriterMemoryBytes() throws IOException {
    long peakBytes = 0;
    for (ProcessHandle process :
        getWriterIds().stream().flatMap(nodeId -> cluster.findProcess(nodeId).stream()).toList()) {
      for (String line : Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"))) {
        if (line.startsWith("VmHWM")) {
          peakBytes = Math.max(peakBytes, Long.parseLong(line.replaceAll("\\D", "")) << 10);
        }
      }
    }
    return peakBytes;
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new LogLakeException(ErrorCode.UNAVAILABLE, "Timed out waiting for " + description);
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
  }

  @Override
  public void close() {
    try (connection;
        topics) {
      counters.close();
    }
  }
}
