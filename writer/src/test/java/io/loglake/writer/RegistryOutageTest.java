package io.loglake.writer;

import static io.loglake.writer.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.Futures;
import io.loglake.core.type.DataType;
import io.loglake.ingest.Assignment;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.avro.AvroRecords;
import io.loglake.ingest.registry.MockRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.commons.io.FileUtils;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each way to read a topic saves every record once, although the registry fails in between. */
class RegistryOutageTest {
  private static final Schema SCHEMA =
      SchemaBuilder.record("Event").fields().requiredLong("id").endRecord();
  private static final long PRODUCER_MILLIS = System.currentTimeMillis();

  @TempDir private static Path directory;
  @AutoClose private static MockRegistry registry;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    registry = new MockRegistry();
    cluster = new TestCluster(directory, Map.of("schema_registry.url", registry.getUrl()));
  }

  @AfterEach
  void resetCluster() {
    registry.forcedResponse = null;
    cluster.reset();
  }

  @Test
  void continuesTheStripesOfAPartition() {
    String name = "striped";
    createTable(name);
    String topicId = cluster.topics.findTopic(name).orElseThrow().topicId();
    var stripes = new Assignment.Stripes(List.of("a", "b"), 16);
    Assignment.openProperty(cluster.catalog, getTableId(name))
        .compareAndSet(0, new Assignment(name, topicId, 1, Map.of(), Map.of(0, stripes)));
    for (String writerId : stripes.writerIds()) {
      Catalog withoutLease =
          WriterTest.intercept(
              Catalog.class,
              cluster.catalog.createClient(writerId),
              "tryAcquireLease",
              (_, _) -> false);
      cluster.startWriter(writerId, withoutLease, cluster.store, Map.of());
    }
    int knownId = registerSchema();
    produceIds(name, 0, 40, knownId);
    cluster.assertIds(name, LongStream.range(0, 40));

    assertOutageLosesNothing(name, knownId);
  }

  @Test
  void continuesAQuietTable() {
    String name = "quiet";
    for (int index = 0; index < QuietTablePolicy.MAX_CONTINUOUS_TABLE_COUNT; index++) {
      createTable("empty_" + index);
    }
    createTable(name);
    cluster.startWriter(
        "a",
        cluster.catalog.createClient("a"),
        cluster.store,
        Map.of("writer.split_rate", "1000000000"));
    int knownId = registerSchema();
    produceIds(name, 0, 40, knownId);
    cluster.assertIds(name, LongStream.range(0, 40));
    waitUntil(
        "a quiet assignment",
        () -> Assignment.openProperty(cluster.catalog, getTableId(name)).read().value().isQuiet());

    assertOutageLosesNothing(name, knownId);
  }

  /** The records have one timestamp, so only their values show where Kafka's log diverged. */
  @Test
  void resumesIngestWithASlowRegistry() throws IOException {
    String name = "resumed";
    cluster.createForeignTopic(name, Map.of());
    createTable(name);
    int schemaId = registerSchema();
    produceIds(name, 0, 30, schemaId);
    cluster.stopKafka();
    FileUtils.copyDirectory(
        directory.resolve("kafka").toFile(), directory.resolve("copy").toFile());
    cluster.startKafka();
    produceIds(name, 30, 50, schemaId);
    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(0, 50));
    cluster.stopWriter("a");
    cluster.stopKafka();
    FileUtils.deleteDirectory(directory.resolve("kafka").toFile());
    Files.move(directory.resolve("copy"), directory.resolve("kafka"));
    cluster.startKafka();
    produceIds(name, 50, 90, schemaId);
    cluster.startWriter("a");
    waitUntil(
        "a stopped partition",
        () -> !StoppedPartition.findAll(cluster.catalog, cluster.getTable(name)).isEmpty());
    CountDownLatch latch = new CountDownLatch(1);
    registry.responseLatch = latch;
    CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS).execute(latch::countDown);

    assertThat(cluster.resumeIngest(name)).isOne();

    cluster.assertIds(name, LongStream.range(0, 90));
  }

  /** The table has the ids below 40. The record with a new schema is in the middle of a batch. */
  private static void assertOutageLosesNothing(String name, int knownId) {
    int newId = registerSchema();
    registry.forcedResponse = new MockRegistry.Response(500, "{}");
    produceRecords(
        name,
        LongStream.range(40, 200)
            .mapToObj(id -> encodeId(id == 69 ? newId : knownId, id))
            .toList());
    waitUntil(
        "the cause of the stall",
        () ->
            cluster.admin.listPartitions(cluster.getTable(name)).getFirst().error()
                    instanceof String error
                && error.contains("HTTP 500"));
    cluster.assertIds(name, LongStream.range(0, 69));

    registry.forcedResponse = null;

    cluster.assertIds(name, LongStream.range(0, 200));
    assertThat(cluster.getTable(name).getRejectedFiles()).isEmpty();
    waitUntil(
        "the end of the stall",
        () -> cluster.admin.listPartitions(cluster.getTable(name)).getFirst().error() == null);
  }

  private static int registerSchema() {
    return registry.registerSchema("AVRO", SCHEMA.toString());
  }

  private static long getTableId(String name) {
    return cluster.getTable(name).getDefinition().tableId();
  }

  private static void createTable(String name) {
    cluster.topics.createTopicIfMissing(
        cluster.catalog.createTable(
            name,
            List.of(new ColumnDefinition("id", DataType.BIGINT, false)),
            Map.of("kafka_partitions", "1", "format", "avro")));
  }

  private static byte[] encodeId(int schemaId, long id) {
    return AvroRecords.encodeJson(schemaId, SCHEMA, "{\"id\":" + id + "}");
  }

  private static void produceIds(String name, long startId, long endId, int schemaId) {
    produceRecords(
        name, LongStream.range(startId, endId).mapToObj(id -> encodeId(schemaId, id)).toList());
  }

  /** Sends {@code values} in one batch. */
  private static void produceRecords(String name, List<byte[]> values) {
    try (var producer = cluster.createProducer(Map.of("linger.ms", 60_000))) {
      var results =
          values.stream()
              .map(
                  value ->
                      producer.send(new ProducerRecord<>(name, 0, PRODUCER_MILLIS, null, value)))
              .toList();
      producer.flush();
      results.forEach(Futures::await);
    }
  }
}
