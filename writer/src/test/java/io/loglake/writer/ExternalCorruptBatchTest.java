package io.loglake.writer;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static io.loglake.writer.ExternalKafka.MAX_BATCH_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import io.loglake.core.table.SourcePosition;
import io.loglake.ingest.fetch.BatchFetcher;
import io.loglake.ingest.fetch.FetchResult;
import io.loglake.kafka.CorruptBatchTest;
import io.loglake.kafka.TestTransactions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fetches from the only replica of an unmodified Kafka, which serves corrupt batch headers. */
class ExternalCorruptBatchTest {
  private static final int BASE_OFFSET_INDEX = 7;
  private static final int EPOCH_INDEX = 15;

  @TempDir private static Path directory;
  private static ExternalKafka kafka;

  @BeforeAll
  static void startKafka() throws Exception {
    kafka = new ExternalKafka(directory);
    createLogWithCorruptLastBatch(0, BASE_OFFSET_INDEX, 3);
    createLogWithCorruptLastBatch(1, EPOCH_INDEX, 3);
  }

  @AfterAll
  static void stopKafka() {
    kafka.close();
  }

  @Test
  void rejectsACorruptBaseOffsetOfALoneBatch() {
    assertThat(fetchFromOffsetOne(0, false))
        .allSatisfy(batch -> assertThat(batch.baseOffset()).isOne());
  }

  @Test
  void rejectsACorruptLeaderEpoch() {
    assertThat(fetchFromOffsetOne(1, false))
        .allSatisfy(batch -> assertThat(batch.partitionLeaderEpoch()).isZero());
  }

  @Test
  void acceptsAnIntactBatchThatFillsAResponse() {
    produceBatch(2, 3, 800_000);
    produceBatch(2, 1, 10);

    assertThat(fetchFromOffsetOne(2, false))
        .extracting(RecordBatch::baseOffset)
        .containsExactly(0L);
  }

  /** The broker passes over the batch, but a fetch of the preceding one shows the overlap. */
  @Test
  void rejectsAGapThatALoweredBaseOffsetLeavesInACompactedTopic() throws IOException {
    createLogWithCorruptLastBatch(3, BASE_OFFSET_INDEX, 1);
    produceBatch(3, 1, 10);

    assertThat(fetchFromOffsetOne(3, true).stream().limit(1))
        .allSatisfy(batch -> assertThat(batch.baseOffset()).isOne());
  }

  @Test
  void rejectsATransactionIndexThatAMarkerContradicts() throws IOException {
    assertThat(fetchAbortedBatch(4, 10)).isEmpty();
  }

  @Test
  void rejectsACorruptTransactionIndexBeforeItFetchesTheMarker() throws IOException {
    assertThat(fetchAbortedBatch(5, TestTransactions.LARGE_RECORD_BYTES))
        .noneMatch(FetchResult.SourceBatch::isVisible);
  }

  @Test
  void rejectsACorruptTransactionIndexIfTheMarkerFollowsAnOpenTransaction() throws IOException {
    try (var aborting = startTransaction("unstable_aborted", 6);
        var _ = startTransaction("unstable_open", 6)) {
      aborting.abortTransaction();
      Path index = directory.resolve("%s-6/%020d.txnindex".formatted(TOPIC, 0));
      waitUntil("the index entry", () -> index.toFile().length() > 0);
      CorruptBatchTest.flipBits(index, TestTransactions.PRODUCER_ID_INDEX, 64);

      assertThat(fetchBatches(6, 0, false)).noneMatch(FetchResult.SourceBatch::isVisible);
    }
  }

  /** The second transaction keeps the first one's marker beyond the last stable offset. */
  @Test
  void savesNoRowsUntilTheTransactionIndexAgreesWithTheMarker() throws IOException {
    try (TestCluster cluster =
            new TestCluster(
                Map.of(
                    "kafka.bootstrap_servers",
                    kafka.getAddress(),
                    "writer.checkpoint_interval",
                    "300ms"));
        var aborting = cluster.createProducer(Map.of("transactional.id", "aborting"));
        var committing = cluster.createProducer(Map.of("transactional.id", "committing"))) {
      cluster.createTable("contradicted", 1);
      long id = 0;
      for (var producer : List.of(aborting, committing)) {
        producer.initTransactions();
        producer.beginTransaction();
        Futures.await(
            producer.send(
                TestCluster.createRecord("contradicted", 0, "{\"id\":%d}".formatted(id++))));
      }
      aborting.abortTransaction();
      Path index = directory.resolve("contradicted-0/%020d.txnindex".formatted(0));
      TestCluster.waitUntil("the index entry", () -> index.toFile().length() > 0);
      CorruptBatchTest.flipBits(index, TestTransactions.PRODUCER_ID_INDEX, 64);
      cluster.startWriter("a");

      TestCluster.waitUntil(
          "the stall",
          () ->
              String.valueOf(cluster.admin.listPartitions().getFirst().error())
                  .contains("contradicts the marker of the batch at offset 0"));
      assertThat(cluster.getTable("contradicted").getRowCount()).isZero();
      CorruptBatchTest.flipBits(index, TestTransactions.PRODUCER_ID_INDEX, 64);
      TestCluster.waitUntil(
          "the offset after the aborted record",
          () -> cluster.getTable("contradicted").getSourcePositions().get(0).nextOffset() == 1);
      committing.commitTransaction();
      cluster.assertIds("contradicted", LongStream.of(1));
    }
  }

  /** Each record starts a stripe, and all stripes share one search for the marker. */
  @Test
  @Timeout(300)
  void checksTheMarkerOfALongTransactionOnce() throws IOException {
    int partition = 7;
    int recordCount = 40;
    int recordBytes = 1_500_000;
    try (var producer = startTransaction("long", partition)) {
      for (int index = 1; index < recordCount; index++) {
        Futures.await(
            producer.send(new ProducerRecord<>(TOPIC, partition, null, new byte[recordBytes])));
      }
      producer.abortTransaction();
    }
    List<Long> searchOffsets = new ArrayList<>();
    try (BatchFetcher fetcher =
        new BatchFetcher(
            Map.of("bootstrap.servers", kafka.getAddress()),
            TOPIC,
            Uuid.ZERO_UUID,
            false,
            _ -> {},
            () -> {})) {
      fetcher.startPartition(1, new SourcePosition("", 0, -1));
      for (int offset = 0; offset < 5; offset++) {
        fetcher.startPartition(partition, new SourcePosition("", offset, -1));
        List<FetchResult.SourceBatch> batches = new ArrayList<>();
        while (batches.isEmpty()) {
          for (FetchResult result : fetcher.pollResults(Duration.ofMillis(10), () -> true)) {
            if (result instanceof FetchResult.AwaitingMarker awaiting) {
              searchOffsets.add(awaiting.searchOffset());
            } else if (result instanceof FetchResult.Batches fetched
                && result.partition() == partition) {
              batches.addAll(fetched.batches());
            }
          }
        }
        assertThat(batches).noneMatch(FetchResult.SourceBatch::isVisible);
      }
    }
    assertThat(searchOffsets).hasSizeGreaterThan(recordCount / 2).doesNotHaveDuplicates();

    CorruptBatchTest.flipBits(
        directory.resolve("%s-%d/%020d.txnindex".formatted(TOPIC, partition, 0)),
        TestTransactions.PRODUCER_ID_INDEX,
        64);

    assertThat(fetchBatches(partition, 0, false)).isEmpty();
  }

  /** Offset 0 is in the broker's topic, and offset 100 is beyond its end. */
  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void fetchesNothingFromAnotherTopicWithTheSameName(long offset) {
    try (BatchFetcher fetcher =
        new BatchFetcher(
            Map.of("bootstrap.servers", kafka.getAddress()),
            TOPIC,
            Uuid.randomUuid(),
            false,
            _ -> {},
            () -> {})) {
      fetcher.startPartition(0, new SourcePosition("", offset, 0));
      List<FetchResult> results = new ArrayList<>();
      waitUntil(
          "a response for the topic id",
          () -> {
            results.addAll(fetcher.pollResults(Duration.ZERO, () -> true));
            return results.stream()
                .anyMatch(
                    result ->
                        !(result instanceof FetchResult.Failed failed)
                            || failed.cause().contains(Errors.UNKNOWN_TOPIC_ID.message()));
          });

      assertThat(results).hasOnlyElementsOfType(FetchResult.Failed.class);
    }
  }

  private static KafkaProducer<byte[], byte[]> startTransaction(
      String transactionalId, int partition) {
    var producer =
        new KafkaProducer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                kafka.getAddress(),
                "transactional.id",
                transactionalId,
                "transaction.timeout.ms",
                900_000,
                "max.request.size",
                MAX_BATCH_BYTES),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    producer.initTransactions();
    producer.beginTransaction();
    Futures.await(producer.send(new ProducerRecord<>(TOPIC, partition, null, new byte[1])));
    return producer;
  }

  private static List<FetchResult.SourceBatch> fetchAbortedBatch(int partition, int recordBytes)
      throws IOException {
    TestTransactions.produceTransactions(
        Map.of("bootstrap.servers", kafka.getAddress()), partition, recordBytes);
    CorruptBatchTest.flipBits(
        directory.resolve("%s-%d/%020d.txnindex".formatted(TOPIC, partition, 0)),
        TestTransactions.PRODUCER_ID_INDEX,
        2);
    return fetchBatches(partition, 2, false);
  }

  /**
   * Appends offset 0 and a batch of {@code recordCount} records, and flips a bit at {@code
   * byteIndex} of the latter.
   */
  private static void createLogWithCorruptLastBatch(int partition, int byteIndex, int recordCount)
      throws IOException {
    produceBatch(partition, 1, 10);
    Path segment = directory.resolve("%s-%d/%020d.log".formatted(TOPIC, partition, 0));
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      long position = file.length() + byteIndex;
      produceBatch(partition, recordCount, 10);
      file.seek(position);
      int value = file.readByte();
      file.seek(position);
      file.write(value ^ 1);
    }
  }

  private static void produceBatch(int partition, int recordCount, int recordBytes) {
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                kafka.getAddress(),
                "linger.ms",
                60_000,
                "batch.size",
                MAX_BATCH_BYTES,
                "max.request.size",
                MAX_BATCH_BYTES),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      var results =
          Stream.generate(
                  () ->
                      producer.send(
                          new ProducerRecord<>(TOPIC, partition, null, new byte[recordBytes])))
              .limit(recordCount)
              .toList();
      producer.flush();
      results.forEach(Futures::await);
    }
  }

  private static List<RecordBatch> fetchFromOffsetOne(int partition, boolean allowsGaps) {
    return fetchBatches(partition, 1, allowsGaps).stream()
        .map(FetchResult.SourceBatch::header)
        .toList();
  }

  /** Returns no batch if the fetcher reports the corruption. */
  private static List<FetchResult.SourceBatch> fetchBatches(
      int partition, long offset, boolean allowsGaps) {
    List<FetchResult.SourceBatch> batches = new ArrayList<>();
    try (BatchFetcher fetcher =
        new BatchFetcher(
            Map.of("bootstrap.servers", kafka.getAddress()),
            TOPIC,
            Uuid.ZERO_UUID,
            allowsGaps,
            _ -> {},
            () -> {})) {
      fetcher.startPartition(partition, new SourcePosition("", offset, 0));
      waitUntil(
          "a batch or a corruption error",
          () -> {
            boolean isRejected = false;
            for (FetchResult result : fetcher.pollResults(Duration.ZERO, () -> true)) {
              if (result instanceof FetchResult.Batches fetched) {
                batches.addAll(fetched.batches());
              }
              isRejected |=
                  result instanceof FetchResult.Failed failed && failed.cause().contains("corrupt");
            }
            return isRejected || !batches.isEmpty();
          });
    }
    return batches;
  }
}
