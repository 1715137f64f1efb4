package io.loglake.writer;

import static io.loglake.writer.TestCluster.waitUntil;
import static org.apache.kafka.common.record.internal.ControlRecordType.ABORT;
import static org.apache.kafka.common.record.internal.ControlRecordType.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.core.Futures;
import io.loglake.core.table.SourcePosition;
import io.loglake.ingest.Assignment;
import io.loglake.ingest.StoppedPartition;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads logs of an unmodified Kafka with and without all transaction markers. */
class MissingMarkerTest {
  private static final List<String> WRITER_IDS = List.of("a", "b");

  private static ExternalKafka kafka;
  private static int topicCount;

  private TestCluster cluster;
  private String name;
  private long endOffset;

  @BeforeAll
  static void startKafka(@TempDir Path directory) throws Exception {
    kafka = new ExternalKafka(directory);
  }

  @AfterAll
  static void stopKafka() {
    kafka.close();
  }

  @BeforeEach
  void createTable() {
    cluster =
        new TestCluster(
            Map.of(
                "kafka.bootstrap_servers",
                kafka.getAddress(),
                "writer.checkpoint_interval",
                "100ms"));
    name = "events_" + topicCount++;
    cluster.createTable(name, 1);
  }

  @AfterEach
  void stopWriters() {
    cluster.close();
  }

  @ParameterizedTest(name = "stripeLength={0}")
  @ValueSource(ints = {0, 2, 3})
  void stopsBeforeEachTransactionWithoutAMarker(int stripeLength) {
    appendRecord(1, 0);
    appendMarker(1, 1, COMMIT);
    appendRecord(1, 1);
    appendRecord(2, 0);
    appendRecord(1, 1);
    appendRecord(1, 2);
    appendRecord(1, 3);
    appendMarker(1, 4, COMMIT);
    appendMarker(2, 0, ABORT);
    assignPartition(stripeLength);
    startWriters();

    assertThat(waitForStop()).contains("from offset 2", "at offset 5", "saves them");
    cluster.assertIds(name, LongStream.of(0));

    WRITER_IDS.forEach(cluster::stopWriter);
    assertThat(cluster.resumeIngest(name)).isOne();
    startWriters();
    assertThat(waitForStop()).contains("from offset 5", "at offset 6");
    cluster.assertIds(name, LongStream.of(0, 2, 4));

    assertThat(cluster.resumeIngest(name)).isOne();
    waitForLogEnd();
    cluster.assertIds(name, LongStream.of(0, 2, 4, 5, 6));
  }

  @Test
  void stopsAtOffsetZeroBeforeItOmitsRecords() {
    appendRecord(1, 0);
    appendRecord(1, 1);
    appendMarker(1, 2, ABORT);
    appendRecord(1, 2);
    appendMarker(1, 3, COMMIT);
    assignPartition(0);
    startWriters();

    assertThat(waitForStop()).contains("from offset 0", "omits them");
    assertThat(cluster.resumeIngest(name)).isOne();

    waitForLogEnd();
    cluster.assertIds(name, LongStream.of(3));
  }

  @Test
  void skipsTheTransactionWithAStatedOffset() {
    appendRecord(1, 0);
    appendRecord(1, 1);
    appendMarker(1, 2, COMMIT);
    assignPartition(0);
    startWriters();

    assertThat(waitForStop()).contains("at offset 1");
    cluster.resumeIngest(cluster.topics, name, Map.of(0, 1L));

    waitForLogEnd();
    cluster.assertIds(name, LongStream.of(1));
  }

  /**
   * A marker has the epoch of its records in transaction version 1, the next in version 2, and a
   * higher one after a timeout. A restart raises the epoch without a marker.
   */
  @ParameterizedTest(name = "stripeLength={0}")
  @ValueSource(ints = {0, 61})
  void missesNoMarkerInAnIntactTrimmedLog(int stripeLength) {
    var random = new Random(stripeLength);
    int[] epochs = new int[3];
    List<List<Long>> openIds = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    List<Long> committedIds = new ArrayList<>();
    while (endOffset < 400 || !openIds.stream().allMatch(List::isEmpty)) {
      int producerId = random.nextInt(epochs.length);
      if (endOffset < 400 && random.nextInt(3) > 0) {
        openIds.get(producerId).add(endOffset);
        appendRecord(producerId, epochs[producerId]);
      } else {
        ControlRecordType outcome = random.nextBoolean() ? COMMIT : ABORT;
        epochs[producerId] += random.nextInt(3);
        appendMarker(producerId, epochs[producerId], outcome);
        epochs[producerId] += random.nextInt(2);
        if (outcome == COMMIT) {
          committedIds.addAll(openIds.get(producerId));
        }
        openIds.get(producerId).clear();
      }
    }
    long logStartOffset = 10;
    Futures.await(
        cluster
            .topics
            .getAdmin()
            .deleteRecords(
                Map.of(new TopicPartition(name, 0), RecordsToDelete.beforeOffset(logStartOffset)))
            .all());
    assignPartition(stripeLength);
    startWriters();
    assertThat(waitForStop()).contains("were deleted from Kafka");
    cluster.resumeIngest(name);

    waitForLogEnd();
    cluster.assertIds(
        name,
        committedIds.stream().mapToLong(id -> id).filter(id -> id >= logStartOffset).sorted());
  }

  @Test
  void neverStopsForFencedAndRestartedProducers() {
    assignPartition(0);
    startWriters();
    try (var fenced = startProducer()) {
      sendInTransaction(fenced, 0);
      fenced.commitTransaction();
      sendInTransaction(fenced, 1);
      try (var successor = startProducer()) {
        sendInTransaction(successor, 2);
        successor.abortTransaction();
        sendInTransaction(successor, 3);
        successor.commitTransaction();
      }
    }
    try (var restarted = startProducer()) {
      sendInTransaction(restarted, 4);
      restarted.commitTransaction();
    }

    cluster.assertIds(name, LongStream.of(0, 3, 4));
  }

  private KafkaProducer<byte[], byte[]> startProducer() {
    var producer = cluster.createProducer(Map.of("transactional.id", name));
    producer.initTransactions();
    return producer;
  }

  private void sendInTransaction(KafkaProducer<byte[], byte[]> producer, long id) {
    producer.beginTransaction();
    Futures.await(producer.send(TestCluster.createRecord(name, 0, "{\"id\":" + id + "}")));
  }

  /** The record's id is its offset. */
  private void appendRecord(long producerId, int producerEpoch) {
    byte[] value = ("{\"id\":" + endOffset + "}").getBytes(StandardCharsets.UTF_8);
    appendBatch(
        MemoryRecords.withTransactionalRecords(
            Compression.NONE,
            producerId,
            (short) producerEpoch,
            0,
            new SimpleRecord(System.currentTimeMillis(), value)));
  }

  private void appendMarker(long producerId, int producerEpoch, ControlRecordType type) {
    appendBatch(
        MemoryRecords.withEndTransactionMarker(
            producerId, (short) producerEpoch, new EndTransactionMarker(type, 0)));
  }

  private void appendBatch(MemoryRecords batch) {
    kafka.appendBatch(new TopicPartition(name, 0), batch);
    endOffset++;
  }

  /** One writer reads the whole partition if {@code stripeLength} is 0. */
  private void assignPartition(int stripeLength) {
    Assignment.openProperty(cluster.catalog, cluster.getTable(name).getDefinition().tableId())
        .compareAndSet(
            0,
            new Assignment(
                name,
                cluster.topics.findTopic(name).orElseThrow().topicId(),
                1,
                stripeLength == 0 ? Map.of("a", List.of(0)) : Map.of(),
                stripeLength == 0
                    ? Map.of()
                    : Map.of(0, new Assignment.Stripes(WRITER_IDS, stripeLength))));
  }

  /** Without the lease, no writer changes the assignment. */
  private void startWriters() {
    for (String writerId : WRITER_IDS) {
      cluster.startWriter(
          writerId,
          WriterTest.intercept(
              Catalog.class,
              cluster.catalog.createClient(writerId),
              "tryAcquireLease",
              (_, _) -> false),
          cluster.store,
          Map.of());
    }
  }

  private String waitForStop() {
    waitUntil("the stop", () -> !findStops().isEmpty());
    return findStops().get(0).reason();
  }

  private void waitForLogEnd() {
    waitUntil(
        "offset " + endOffset,
        () -> {
          assertThat(findStops()).isEmpty();
          return cluster.getTable(name).getSourcePositions().get(0)
                  instanceof SourcePosition position
              && position.nextOffset() == endOffset;
        });
    assertThat(cluster.getTable(name).getSourcePositions().get(0).openTransactions()).isEmpty();
  }

  private Map<Integer, StoppedPartition> findStops() {
    return StoppedPartition.findAll(cluster.catalog, cluster.getTable(name));
  }
}
