package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.Futures;
import io.loglake.core.table.SourcePosition;
import io.loglake.ingest.fetch.BatchFetcher;
import io.loglake.ingest.fetch.FetchResult;
import io.loglake.kafka.log.SegmentFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A corrupt batch in one replica changes neither the other replicas nor what writers read. */
public class CorruptBatchTest {
  private static final int BATCH_COUNT = 4;

  /** The size of a batch with one record of 10 bytes. */
  private static final int BATCH_BYTES = 78;

  private static final int BASE_OFFSET_INDEX = 7;
  private static final int LENGTH_INDEX = 9;
  private static final int EPOCH_INDEX = 15;
  private static final int MAGIC_INDEX = 16;
  private static final int CHECKSUM_INDEX = 18;
  private static final int PAYLOAD_INDEX = 70;

  @TempDir private Path directory;

  @Test
  void keepsAllRecordsWhenAllNodesCrash() throws IOException {
    List<List<Integer>> corruptions =
        List.of(
            List.of(PAYLOAD_INDEX),
            List.of(BASE_OFFSET_INDEX),
            List.of(LENGTH_INDEX),
            List.of(EPOCH_INDEX),
            List.of(MAGIC_INDEX),
            List.of(CHECKSUM_INDEX),
            List.of(EPOCH_INDEX, CHECKSUM_INDEX));
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      List<byte[]> expectedLogs = createLogs(cluster, 3 * corruptions.size());
      crashNodes(cluster, 1, 2, 3);
      // Whichever node led last has each kind of corruption in one partition.
      for (int partition = 0; partition < expectedLogs.size(); partition++) {
        for (int byteIndex : corruptions.get(partition / 3)) {
          flipBit(cluster.getFirstSegment(partition % 3 + 1, partition), 1, byteIndex);
        }
      }

      cluster.startNodes(1, 2, 3);

      assertLogs(cluster, expectedLogs);
    }
  }

  @Test
  void keepsAllRecordsWhenAllNodesRestartCleanly() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      List<byte[]> expectedLogs = createLogs(cluster, 3);
      cluster.stopNodes(1, 2, 3);
      for (int partition = 0; partition < 3; partition++) {
        flipBit(cluster.getFirstSegment(partition + 1, partition), 1, LENGTH_INDEX);
      }

      cluster.startNodes(1, 2, 3);

      assertLogs(cluster, expectedLogs);
    }
  }

  @Test
  void keepsTheRecordsAfterACorruptBatchThatTheOtherNodesTrimmed() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      List<byte[]> logs = createLogs(cluster, 3);
      crashNodes(cluster, 1, 2, 3);
      for (int partition = 0; partition < 3; partition++) {
        for (int number = 1; number <= 3; number++) {
          Path segment = cluster.getFirstSegment(number, partition);
          if (number == partition + 1) {
            flipBit(segment, 1, PAYLOAD_INDEX);
          } else {
            Files.delete(segment);
            Files.write(
                segment.resolveSibling("%020d.log".formatted(2)),
                Arrays.copyOfRange(
                    logs.get(partition), 2 * BATCH_BYTES, BATCH_COUNT * BATCH_BYTES));
          }
        }
      }

      cluster.startNodes(1, 2, 3);

      cluster.waitForInSyncReplicas(1, 2, 3);
      for (int partition = 0; partition < 3; partition++) {
        cluster.waitForRecordCount(partition, BATCH_COUNT);
      }
    }
  }

  @Test
  void replicatesATailThatWasCopiedBelowAnEpochWithoutRecords() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      byte[] log = createLogs(cluster, 1).getFirst();
      // Node 1 had two unreplicated batches when epoch 1 began.
      crashNodes(cluster, 1);
      cluster.waitForInSyncReplicas(2, 3);
      crashNodes(cluster, 2, 3);
      for (int number = 2; number <= 3; number++) {
        Path segment = cluster.getFirstSegment(number, 0);
        Files.write(segment, Arrays.copyOf(log, 2 * BATCH_BYTES));
        Files.writeString(segment.resolveSibling("leader-epoch-checkpoint"), "0\n2\n0 0\n1 2\n");
      }

      cluster.startNodes(1, 2, 3);

      cluster.waitForInSyncReplicas(1, 2, 3);
      cluster.produceRecords(0, 1, 10);
    }
  }

  @Test
  void waitsForTheOnlyIntactCopy() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      createLogs(cluster, 1);
      cluster.stopNodes(3);
      produceBatches(cluster, 1);
      crashNodes(cluster, 1, 2);
      flipBit(cluster.getFirstSegment(2, 0), BATCH_COUNT, PAYLOAD_INDEX);

      cluster.launchNodes(2, 3);

      assertThatThrownBy(() -> cluster.getNode(2).start().get(15, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      assertThat(cluster.getFirstSegment(2, 0)).hasSize(2L * BATCH_COUNT * BATCH_BYTES);
      cluster.startNodes(1);
      cluster.waitForRecordCount(0, 2L * BATCH_COUNT);
    }
  }

  @Test
  void fetchesAndReplicatesIntactBatchesDespiteACorruptHeader() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      List<byte[]> logs = createLogs(cluster, 3);
      flipBit(cluster.getFirstSegment(1, 0), 1, LENGTH_INDEX);
      flipBit(cluster.getFirstSegment(1, 1), 2, BASE_OFFSET_INDEX);
      flipBit(cluster.getFirstSegment(1, 2), BATCH_COUNT - 1, EPOCH_INDEX);

      for (int partition = 0; partition < 3; partition++) {
        try (BatchFetcher fetcher = createFetcher(cluster)) {
          fetcher.startPartition(partition, new SourcePosition("", 0, -1));
          assertThat(fetchBytes(fetcher, BATCH_COUNT * BATCH_BYTES)).isEqualTo(logs.get(partition));
        }
      }

      produceBatches(cluster, 1);
      waitForLogSize(cluster, 0, 2 * BATCH_COUNT * BATCH_BYTES);
    }
  }

  @Test
  void confirmsTheBaseOffsetOfTheFirstFetchedBatch() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      byte[] expectedBatch = createBatchWithLowerBaseOffset(cluster);

      try (BatchFetcher fetcher = createFetcher(cluster)) {
        fetcher.startPartition(0, new SourcePosition("", 1, -1));
        assertThat(fetchBytes(fetcher, expectedBatch.length)).startsWith(expectedBatch);
      }
    }
  }

  @Test
  void ignoresAFollowersCorruptBaseOffsetThatResemblesLogCompaction() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      List<byte[]> logs = createLogs(cluster, 2);
      cluster.stopNodes(1, 2, 3);
      // Log compaction removed offset 1 of partition 0.
      for (int number = 1; number <= 3; number++) {
        Path segment = cluster.getFirstSegment(number, 0);
        Files.write(segment, Arrays.copyOf(logs.getFirst(), BATCH_BYTES));
        Files.write(
            segment,
            Arrays.copyOfRange(logs.getFirst(), 2 * BATCH_BYTES, BATCH_COUNT * BATCH_BYTES),
            StandardOpenOption.APPEND);
      }
      cluster.startNodes(1, 2, 3);
      cluster.waitForInSyncReplicas(1, 2, 3);
      cluster.stopNodes(3);
      cluster.waitForInSyncReplicas(1, 2);
      electPreferredLeaders(cluster);

      // The follower has offset 0 of partition 0 at 1, and offset 1 of partition 1 at 0.
      for (int partition = 0; partition < 2; partition++) {
        try (BatchFetcher fetcher = createFetcher(cluster)) {
          flipBit(cluster.getFirstSegment(2, partition), partition, BASE_OFFSET_INDEX);
          byte[] expected =
              Arrays.copyOfRange(
                  logs.get(partition), (2 - partition) * BATCH_BYTES, BATCH_COUNT * BATCH_BYTES);

          fetcher.startPartition(partition, new SourcePosition("", 1, -1));

          assertThat(fetchBytes(fetcher, expected.length)).isEqualTo(expected);
        }
      }
    }
  }

  /** Waits until nodes 1 and 2 both report leader 1 and two in-sync replicas for each partition. */
  private static void electPreferredLeaders(KafkaTestCluster cluster) {
    try (Admin admin = cluster.createAdmin()) {
      for (Object address : (List<?>) cluster.createClientProperties().get("bootstrap.servers")) {
        Map<String, Object> properties = Map.of("bootstrap.servers", address);
        waitUntil(
            "leader 1 in the metadata of " + address,
            () -> {
              Futures.await(admin.electLeaders(ElectionType.PREFERRED, null).partitions());
              // Only a client's first metadata request is certain to go to its bootstrap server.
              try (var consumer =
                  new KafkaConsumer<>(
                      properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
                return consumer.partitionsFor(TOPIC).stream()
                    .allMatch(info -> info.leader().id() == 1 && info.inSyncReplicas().length == 2);
              }
            });
      }
    }
  }

  @Test
  void fetchesTheCommittedBatchesDespiteACorruptTransactionIndex() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      cluster.createTopic(Collections.nCopies(4, List.of(1)));
      for (int partition = 0; partition < 4; partition++) {
        TestTransactions.produceTransactions(
            cluster.createClientProperties(),
            partition,
            partition < 2 ? 10 : TestTransactions.LARGE_RECORD_BYTES);
        flipBits(
            cluster.getFirstSegment(1, partition).resolveSibling("%020d.txnindex".formatted(0)),
            partition % 2 == 0
                ? TestTransactions.PRODUCER_ID_INDEX
                : TestTransactions.FIRST_OFFSET_INDEX,
            2);

        assertCommittedBatches(cluster, partition);
      }

      // An entry begins with its version.
      Path index = cluster.getFirstSegment(1, 0).resolveSibling("%020d.txnindex".formatted(0));
      flipBits(index, 1, 1);
      assertCommittedBatches(cluster, 0);
      cluster.stopNodes(1);
      flipBits(index, 0, 128);
      Futures.await(cluster.launchNode(1, Map.of()).start());
      assertCommittedBatches(cluster, 0);
    }
  }

  private static void assertCommittedBatches(KafkaTestCluster cluster, int partition) {
    List<FetchResult.SourceBatch> batches = new ArrayList<>();
    try (BatchFetcher fetcher = createFetcher(cluster)) {
      fetcher.startPartition(partition, new SourcePosition("", 0, -1));
      waitUntil(
          "three transactions",
          () -> {
            for (FetchResult result : fetcher.pollResults(Duration.ofMillis(100), () -> true)) {
              if (result instanceof FetchResult.Batches fetched) {
                batches.addAll(fetched.batches());
              }
            }
            return batches.size() == 6;
          });
    }
    assertThat(batches)
        .filteredOn(FetchResult.SourceBatch::isVisible)
        .extracting(batch -> batch.header().baseOffset())
        .containsExactly(0L, 4L);
  }

  @Test
  void restoresTheCorruptHeadersOfTheOnlyReplica() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1)));
      byte[] expectedBatch = createBatchWithLowerBaseOffset(cluster);
      Path segment = cluster.getFirstSegment(1, 0);

      try (BatchFetcher fetcher = createFetcher(cluster)) {
        fetcher.startPartition(0, new SourcePosition("", 1, -1));
        assertThat(fetchBytes(fetcher, expectedBatch.length)).startsWith(expectedBatch);

        byte[] expectedLog = Files.readAllBytes(segment);
        corruptLastHeader(segment);
        // Kafka's seek throws at a magic byte of 0.
        flipBits(segment, MAGIC_INDEX, 2);
        fetcher.stopPartition(0);
        fetcher.startPartition(0, new SourcePosition("", 0, -1));
        assertThat(fetchBytes(fetcher, expectedLog.length)).isEqualTo(expectedLog);

        crashNodes(cluster, 1);
        corruptLastHeader(segment);
        cluster.startNodes(1);
        assertThat(segment).hasBinaryContent(expectedLog);
      }
    }
  }

  @Test
  void replicatesARecordAfterACorruptLengthBeforeAcknowledgingIt() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      createLogs(cluster, 1);
      flipBit(cluster.getFirstSegment(1, 0), 1, LENGTH_INDEX);

      produceBatches(cluster, 1);

      assertThat(List.of(cluster.getFirstSegment(2, 0), cluster.getFirstSegment(3, 0)))
          .anySatisfy(segment -> assertThat(segment).hasSize(2L * BATCH_COUNT * BATCH_BYTES));
    }
  }

  @Test
  void replicatesARecordAfterACorruptHeaderBeforeAcknowledgingIt() throws IOException {
    // Only a peer's copy repairs two flipped bits of a length.
    List<List<Integer>> corruptions =
        List.of(List.of(LENGTH_INDEX), List.of(LENGTH_INDEX, LENGTH_INDEX + 1));
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      createLogs(cluster, corruptions.size());
      for (int partition = 0; partition < corruptions.size(); partition++) {
        for (int byteIndex : corruptions.get(partition)) {
          flipBit(cluster.getFirstSegment(1, partition), 1, byteIndex);
        }

        cluster.produceRecords(partition, 1, 10);

        assertThat(
                List.of(
                    cluster.getFirstSegment(2, partition), cluster.getFirstSegment(3, partition)))
            .anySatisfy(segment -> assertThat(segment).hasSize((BATCH_COUNT + 1L) * BATCH_BYTES));
      }
    }
  }

  @Test
  void repairsTheTransactionLogBeforeACoordinatorLoadsIt() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      try (Admin admin = cluster.createAdmin()) {
        // Each call appends one batch with the next producer epoch.
        for (int index = 0; index < BATCH_COUNT; index++) {
          Futures.await(admin.fenceProducers(List.of("loader")).all());
        }
        var expected =
            Futures.await(admin.describeTransactions(List.of("loader")).description("loader"));
        String segmentName =
            "log/__transaction_state-%d/%020d.log".formatted(Utils.abs("loader".hashCode()) % 4, 0);
        int leaderId = expected.coordinatorId();
        byte[] expectedLog =
            Files.readAllBytes(cluster.getDataDirectory(leaderId).resolve(segmentName));
        int batchBytes =
            MemoryRecords.readableRecords(ByteBuffer.wrap(expectedLog)).firstBatchSize();
        for (int index = 0; index < 2; index++) {
          Path segment = cluster.getDataDirectory((leaderId + index) % 3 + 1).resolve(segmentName);
          waitUntil("a complete " + segment, () -> Files.size(segment) == expectedLog.length);
          flipBits(segment, (long) index * batchBytes + PAYLOAD_INDEX, 1);
          flipBits(segment, expectedLog.length - batchBytes + MAGIC_INDEX, 64);
        }

        cluster.stopNodes(leaderId);

        var actual =
            Futures.await(admin.describeTransactions(List.of("loader")).description("loader"));
        assertThat(actual.producerEpoch()).isEqualTo(expected.producerEpoch());
        assertThat(cluster.getDataDirectory(actual.coordinatorId()).resolve(segmentName))
            .hasBinaryContent(expectedLog);
      }
    }
  }

  /** Changes every field that the checksum omits. */
  private static void corruptLastHeader(Path segment) throws IOException {
    for (int byteIndex : List.of(BASE_OFFSET_INDEX, LENGTH_INDEX, EPOCH_INDEX, MAGIC_INDEX)) {
      flipBits(segment, Files.size(segment) - BATCH_BYTES + byteIndex, 2);
    }
  }

  /** Changes the base offset of a batch on node 1 from 1 to 0, and returns the intact batch. */
  private static byte[] createBatchWithLowerBaseOffset(KafkaTestCluster cluster)
      throws IOException {
    cluster.produceRecords(0, 1, 10);
    var properties = cluster.createClientProperties();
    properties.put("linger.ms", 60_000);
    try (var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      var results =
          Stream.generate(() -> producer.send(new ProducerRecord<>(TOPIC, new byte[10])))
              .limit(3)
              .toList();
      producer.flush();
      results.forEach(Futures::await);
    }
    byte[] log = Files.readAllBytes(cluster.getFirstSegment(1, 0));
    produceBatches(cluster, 1);
    flipBit(cluster.getFirstSegment(1, 0), 1, BASE_OFFSET_INDEX);
    return Arrays.copyOfRange(log, BATCH_BYTES, log.length);
  }

  /** Starts the cluster, and returns the content of each partition. */
  private static List<byte[]> createLogs(KafkaTestCluster cluster, int partitionCount)
      throws IOException {
    cluster.startControllers();
    cluster.createTopic(Collections.nCopies(partitionCount, List.of(1, 2, 3)));
    produceBatches(cluster, partitionCount);
    List<byte[]> logs = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      waitForLogSize(cluster, partition, BATCH_COUNT * BATCH_BYTES);
      logs.add(Files.readAllBytes(cluster.getFirstSegment(1, partition)));
    }
    cluster.waitForInSyncReplicas(1, 2, 3);
    return logs;
  }

  private static void produceBatches(KafkaTestCluster cluster, int partitionCount) {
    try (var producer = cluster.createProducer()) {
      for (int index = 0; index < partitionCount * BATCH_COUNT; index++) {
        Futures.await(
            producer.send(new ProducerRecord<>(TOPIC, index % partitionCount, null, new byte[10])));
      }
    }
  }

  private static void waitForLogSize(KafkaTestCluster cluster, int partition, int expectedBytes) {
    for (int number = 1; number <= 3; number++) {
      Path segment = cluster.getFirstSegment(number, partition);
      waitUntil(expectedBytes + " bytes in " + segment, () -> Files.size(segment) == expectedBytes);
    }
  }

  private static void assertLogs(KafkaTestCluster cluster, List<byte[]> expectedLogs) {
    cluster.waitForInSyncReplicas(1, 2, 3);
    for (int partition = 0; partition < expectedLogs.size(); partition++) {
      byte[] expectedLog = expectedLogs.get(partition);
      for (int number = 1; number <= 3; number++) {
        Path partitionDirectory = cluster.getFirstSegment(number, partition).getParent();
        waitUntil(
            "the original batches in " + partitionDirectory,
            () -> {
              ByteArrayOutputStream log = new ByteArrayOutputStream();
              for (Path segment : SegmentFiles.listSegments(partitionDirectory)) {
                Files.copy(segment, log);
              }
              return Arrays.equals(log.toByteArray(), expectedLog);
            });
      }
      cluster.waitForRecordCount(partition, BATCH_COUNT);
    }
  }

  private static void crashNodes(KafkaTestCluster cluster, int... numbers) throws IOException {
    cluster.stopNodes(numbers);
    for (int number : numbers) {
      cluster.deleteShutdownFiles(number);
    }
  }

  private static BatchFetcher createFetcher(KafkaTestCluster cluster) {
    return new BatchFetcher(
        cluster.createClientProperties(), TOPIC, Uuid.ZERO_UUID, true, _ -> {}, () -> {});
  }

  private static byte[] fetchBytes(BatchFetcher fetcher, int minBytes) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    waitUntil(
        minBytes + " fetched bytes",
        () -> {
          for (FetchResult result : fetcher.pollResults(Duration.ZERO, () -> true)) {
            if (result instanceof FetchResult.Batches fetched) {
              fetched.batches().forEach(batch -> bytes.writeBytes(Utils.toArray(batch.bytes())));
            }
          }
          return bytes.size() >= minBytes;
        });
    return bytes.toByteArray();
  }

  private static void flipBit(Path segment, int batchIndex, int byteIndex) throws IOException {
    flipBits(segment, (long) batchIndex * BATCH_BYTES + byteIndex, 1);
  }

  public static void flipBits(Path segment, long position, int mask) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(position);
      int value = file.readByte();
      file.seek(position);
      file.write(value ^ mask);
    }
  }
}
