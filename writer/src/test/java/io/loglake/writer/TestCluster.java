package io.loglake.writer;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.Futures;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DataFileReader;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.TopicLifecycle;
import io.loglake.ingest.resume.IngestResumer;
import io.loglake.kafka.KafkaService;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcOptions;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A catalog, an object store and a real Kafka node in this process, with any number of writers. */
public final class TestCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  public final LocalCatalog catalog = new LocalCatalog();
  public final ObjectStore store = new MemoryObjectStore();
  public final MeterRegistry meters = new SimpleMeterRegistry();
  public final SourceTopics topics;
  public final IngestAdmin admin;

  private final Path directory;
  private final Map<String, String> settings;
  private final NettyRpcServer rpcServer = new NettyRpcServer(RpcOptions.create("secret"));
  private final NettyRpcClient rpcClient = new NettyRpcClient(RpcOptions.create("secret"));
  private final Map<String, WriterService> writers = new HashMap<>();
  private final Map<String, MeterRegistry> writerMeters = new HashMap<>();
  private KafkaService kafka;

  public TestCluster(Path directory, Map<String, String> extraSettings) {
    this.directory = directory;
    settings =
        new HashMap<>(
            Map.of(
                "kafka.port",
                TestPorts.findFreePort(),
                "kafka.controller_port",
                TestPorts.findFreePort(),
                "kafka.controller_count",
                "1",
                "writer.checkpoint_interval",
                "300ms"));
    settings.putAll(extraSettings);
    startKafka();
    topics = new SourceTopics(new Settings(settings), catalog);
    admin = new IngestAdmin(catalog, topics);
  }

  /** Uses the Kafka cluster of {@code clientSettings} as an outside cluster. */
  public TestCluster(Map<String, String> clientSettings) {
    directory = Path.of("unused");
    settings = clientSettings;
    topics = new SourceTopics(new Settings(settings), catalog);
    admin = new IngestAdmin(catalog, topics);
  }

  public void startKafka() {
    catalog.updateNode(
        new NodeInfo(
            "kafka",
            Set.of(Role.KAFKA),
            "zone",
            rpcServer.getAddress(),
            2,
            NodeInfo.State.UP,
            Map.of()));
    kafka =
        KafkaService.start(createContext("kafka", Map.of(), meters), catalog, rpcServer, rpcClient);
    kafka.waitUntilStarted();
  }

  public void restartKafkaOnAnotherPort() {
    restartKafkaWithSetting("kafka.port", TestPorts.findFreePort());
  }

  /** Creates a topic as a user would, and waits until the broker knows it. */
  public SourceTopics.Topic createForeignTopic(String name, Map<String, String> options) {
    Futures.await(
        topics
            .getAdmin()
            .createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(options)))
            .all());
    waitUntil("topic " + name, () -> topics.findTopic(name).isPresent());
    return topics.findTopic(name).orElseThrow();
  }

  public void restartKafkaWithSetting(String key, String value) {
    stopKafka();
    settings.put(key, value);
    startKafka();
  }

  public void stopKafka() {
    kafka.close();
    kafka = null;
  }

  public void startWriter(String nodeId) {
    startWriter(nodeId, catalog.createClient(nodeId), store, Map.of());
  }

  public void startWriter(
      String nodeId,
      Catalog writerCatalog,
      ObjectStore writerStore,
      Map<String, String> extraSettings) {
    writerMeters.put(nodeId, new SimpleMeterRegistry());
    writers.put(
        nodeId,
        WriterService.start(
            createContext(nodeId, extraSettings, writerMeters.get(nodeId)),
            writerCatalog,
            writerStore,
            rpcServer,
            rpcClient));
    setWriterState(nodeId, NodeInfo.State.UP);
  }

  public void setWriterState(String nodeId, NodeInfo.State state) {
    catalog.updateNode(
        new NodeInfo(nodeId, Set.of(Role.WRITER), "zone", nodeId + ":1", 2, state, Map.of()));
  }

  public void stopWriter(String nodeId) {
    writers.remove(nodeId).close();
    setWriterState(nodeId, NodeInfo.State.DOWN);
  }

  public void stopWriters() {
    List.copyOf(writers.keySet()).forEach(this::stopWriter);
  }

  /** Stops the writers and drops the tables. Kafka keeps running. */
  public void reset() {
    stopWriters();
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      snapshot.getTables().forEach(table -> catalog.dropTable(table.getDefinition().name()));
    }
  }

  public int resumeIngest(String tableName) {
    return resumeIngest(topics, tableName, Map.of());
  }

  public int resumeIngest(
      SourceTopics sourceTopics, String tableName, Map<Integer, Long> statedOffsets) {
    return new IngestResumer(catalog, sourceTopics, store)
        .resumePartitions(tableName, statedOffsets, _ -> {}, () -> {});
  }

  public MeterRegistry getWriterMeters(String nodeId) {
    return writerMeters.get(nodeId);
  }

  public double getCount(String nodeId, String counterName) {
    return getWriterMeters(nodeId).find("loglake.ingest." + counterName).counters().stream()
        .mapToDouble(Counter::count)
        .sum();
  }

  /** Creates a table with one column, {@code id BIGINT NOT NULL}, and its topic. */
  public void createTable(String name, int partitionCount) {
    topics.createTopicIfMissing(
        catalog.createTable(
            name,
            List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
            Map.of("kafka_partitions", "" + partitionCount)));
  }

  public void dropTable(String name) {
    dropTable(topics, getTable(name), () -> {});
  }

  /** Runs {@code beforeCommit} after the drop has read the end offsets. */
  public void dropTable(SourceTopics sourceTopics, TableSnapshot table, Runnable beforeCommit) {
    catalog.changeDefinitions(
        batch -> {
          batch.dropTable(table.getDefinition().name());
          new TopicLifecycle(catalog, sourceTopics)
              .prepareDrop(table, table.getDefinition(), batch);
          beforeCommit.run();
        });
  }

  public KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> extraProperties) {
    Map<String, Object> properties = topics.createClientProperties();
    properties.put("max.request.size", SourceTopics.MAX_MESSAGE_BYTES);
    properties.putAll(extraProperties);
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  public static ProducerRecord<byte[], byte[]> createRecord(
      String topic, int partition, String value) {
    return new ProducerRecord<>(
        topic, partition, null, value == null ? null : value.getBytes(StandardCharsets.UTF_8));
  }

  /** Produces the ids from {@code startId} up to {@code endId}, round robin over the partitions. */
  public void produceIds(String topic, int partitionCount, long startId, long endId) {
    try (var producer = createProducer(Map.of())) {
      List<Future<RecordMetadata>> results =
          LongStream.range(startId, endId)
              .mapToObj(
                  id ->
                      producer.send(
                          createRecord(topic, (int) (id % partitionCount), "{\"id\":" + id + "}")))
              .toList();
      results.forEach(Futures::await);
    }
  }

  public TableSnapshot getTable(String name) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return snapshot.findTable(name).orElseThrow();
    }
  }

  public List<DataFile> getFiles(String tableName) {
    return getTable(tableName).findFiles(BucketRange.ALL, TimeRange.ALL);
  }

  public List<List<Object>> readRows(List<DataFile> files, List<Column> columns) {
    List<List<Object>> rows = new ArrayList<>();
    for (DataFile file : files) {
      DataFileReader reader =
          Futures.await(DataFileReader.open(store, file, ObjectStore.ReadPriority.SCAN));
      rows.addAll(
          Vectors.toRows(
              columns.stream().map(Column::type).toList(),
              Futures.await(
                      reader.fetchBuckets(
                          columns, BucketRange.ALL, TimeRange.ALL, ObjectStore.ReadPriority.SCAN))
                  .decodeBatch()));
    }
    return rows;
  }

  /**
   * Waits until the table has as many rows as {@code expectedIds}, then compares its first column.
   */
  public void assertIds(String tableName, LongStream expectedIds) {
    long[] expected = expectedIds.toArray();
    waitUntil(
        expected.length + " rows in " + tableName,
        () -> getTable(tableName).getRowCount() >= expected.length);
    long[] actual =
        readRows(
                getFiles(tableName),
                getTable(tableName).getDefinition().schema().columns().subList(0, 1))
            .stream()
            .mapToLong(row -> (Long) row.getFirst())
            .sorted()
            .toArray();
    org.junit.jupiter.api.Assertions.assertArrayEquals(expected, actual);
  }

  public static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNanos) {
        throw new AssertionError("Timed out waiting for " + description);
      }
      com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    stopWriters();
    topics.close();
    if (kafka != null) {
      kafka.close();
    }
    rpcClient.close();
    rpcServer.close();
  }

  private NodeContext createContext(
      String nodeId, Map<String, String> extraSettings, MeterRegistry registry) {
    Map<String, String> values = new HashMap<>(settings);
    values.putAll(extraSettings);
    return new NodeContext(
        nodeId,
        directory.resolve(nodeId),
        new Settings(values),
        2,
        256L << 20,
        0,
        Clock.systemUTC(),
        registry);
  }
}
