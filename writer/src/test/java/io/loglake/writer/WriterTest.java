package io.loglake.writer;

import static io.loglake.writer.TestCluster.createRecord;
import static io.loglake.writer.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.SourceTopics;
import io.micrometer.core.instrument.Gauge;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers against a real Kafka node. */
class WriterTest {
  private static TestCluster cluster;

  /** Replaces calls of one method; {@code call} runs the real one. */
  interface Interceptor {
    Object intercept(java.util.concurrent.Callable<Object> call, Object[] arguments)
        throws Exception;
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void resetCluster() {
    cluster.reset();
  }

  @Test
  void rejectsBadRecordsInTheSameCommitAndContinues() {
    cluster.createTable("mixed", 1);
    String oversized = "{\"id\":9,\"padding\":\"" + "x".repeat(1 << 20) + "\"}";
    try (var producer = cluster.createProducer(Map.of())) {
      for (String value :
          Arrays.asList(
              "{\"id\":0}",
              "null",
              "{\"id\":1",
              null,
              "",
              "{\"id\":\"x\"}",
              "{\"a\":\"\\u12",
              oversized,
              "{}",
              "{\"id\":1}")) {
        var _ = producer.send(createRecord("mixed", 0, value));
      }
    }
    cluster.startWriter("a");

    cluster.assertIds("mixed", LongStream.range(0, 2));

    List<List<Object>> rejected =
        cluster.readRows(
            cluster.getTable("mixed").getRejectedFiles(), TableSchema.REJECTED_RECORDS.columns());
    assertThat(rejected)
        .extracting(row -> row.get(3))
        .containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L);
    assertThat(rejected)
        .filteredOn(row -> row.get(3).equals(7L))
        .singleElement()
        .satisfies(
            row ->
                assertThat((byte[]) row.get(1))
                    .isEqualTo(oversized.getBytes(StandardCharsets.UTF_8)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void readsEveryCompression(String compression) {
    cluster.createTable(compression, 2);
    cluster.startWriter("a");
    try (var producer =
        cluster.createProducer(Map.of("compression.type", compression, "batch.size", 1 << 20))) {
      IntStream.range(0, 30_000)
          .forEach(
              id -> {
                var _ = producer.send(createRecord(compression, id % 2, "{\"id\":" + id + "}"));
              });
    }

    cluster.assertIds(compression, LongStream.range(0, 30_000));
  }

  @Test
  void hidesAbortedAndOpenTransactionsAndPassesTheirMarkers() {
    cluster.createTable("transactions", 1);
    cluster.startWriter("a");
    try (var producer = cluster.createProducer(Map.of("transactional.id", "producer"))) {
      producer.initTransactions();
      for (int id = 0; id < 4; id++) {
        producer.beginTransaction();
        Futures.await(producer.send(createRecord("transactions", 0, "{\"id\":" + id + "}")));
        if (id % 2 == 0) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
      producer.beginTransaction();
      Futures.await(producer.send(createRecord("transactions", 0, "{\"id\":4}")));
      cluster.produceIds("transactions", 1, 5, 6);
      waitUntil("the position after the last marker", () -> getNextOffset("transactions") == 8);
      cluster.assertIds("transactions", LongStream.of(0, 2));

      producer.commitTransaction();
    }

    cluster.assertIds("transactions", LongStream.of(0, 2, 4, 5));
    waitUntil("no lag", () -> getNextOffset("transactions") == 11);
    assertThat(cluster.admin.listPartitions())
        .extracting(IngestAdmin.PartitionStatus::state, IngestAdmin.PartitionStatus::lagRecords)
        .containsExactly(tuple("running", 0L));
  }

  @Test
  void savesRecordsOnceWhenCommitRepliesAreLost() {
    AtomicInteger callCount = new AtomicInteger();
    Catalog lossy =
        intercept(
            Catalog.class,
            cluster.catalog.createClient("a"),
            "commitCheckpoint",
            (call, _) -> {
              Object result = call.call();
              if (callCount.incrementAndGet() % 2 == 1) {
                throw new LogLakeException(ErrorCode.UNAVAILABLE, "Reply lost");
              }
              return result;
            });
    cluster.createTable("lost_reply", 2);
    cluster.startWriter("a", lossy, cluster.store, Map.of());

    for (int round = 1; round <= 3; round++) {
      cluster.produceIds("lost_reply", 2, (round - 1) * 100L, round * 100L);
      cluster.assertIds("lost_reply", LongStream.range(0, round * 100L));
    }
  }

  @Test
  void fencesAStaleWriterAfterTakeover() {
    CountDownLatch isPaused = new CountDownLatch(1);
    CountDownLatch mayResume = new CountDownLatch(1);
    CompletableFuture<Object> staleResult = new CompletableFuture<>();
    Catalog pausing =
        intercept(
            Catalog.class,
            cluster.catalog.createClient("a"),
            "commitCheckpoint",
            (call, arguments) -> {
              if (((Checkpoint) arguments[0]).dataFiles().isEmpty()) {
                return call.call();
              }
              isPaused.countDown();
              mayResume.await();
              Object result = call.call();
              staleResult.complete(result);
              return result;
            });
    cluster.createTable("stale", 4);
    cluster.startWriter("a", pausing, cluster.store, Map.of());
    cluster.produceIds("stale", 4, 0, 100);
    waitUntil("the paused commit", () -> isPaused.getCount() == 0);
    cluster.setWriterState("a", NodeInfo.State.DOWN);
    cluster.startWriter("b");
    cluster.assertIds("stale", LongStream.range(0, 100));

    mayResume.countDown();

    assertThat(Futures.await(staleResult)).isInstanceOf(CommitResult.Conflict.class);
    cluster.setWriterState("a", NodeInfo.State.UP);
    cluster.produceIds("stale", 4, 100, 200);
    cluster.assertIds("stale", LongStream.range(0, 200));
  }

  @Test
  void keepsOtherPartitionsRowsWhenOnePartitionConflicts() {
    cluster.createTable("conflict", 2);
    cluster.produceIds("conflict", 2, 0, 100);
    AtomicBoolean isInjected = new AtomicBoolean();
    Catalog racing =
        intercept(
            Catalog.class,
            cluster.catalog.createClient("a"),
            "commitCheckpoint",
            (call, arguments) -> {
              Checkpoint checkpoint = (Checkpoint) arguments[0];
              if (!checkpoint.dataFiles().isEmpty() && !isInjected.getAndSet(true)) {
                // Another writer commits partition 1 first, here without rows.
                var range =
                    new Checkpoint.SourceRange(
                        1,
                        0,
                        new SourcePosition(checkpoint.ranges().getFirst().end().topicId(), 50, -1));
                cluster.catalog.commitCheckpoint(
                    new Checkpoint(checkpoint.tableId(), List.of(range), List.of(), List.of()));
              }
              return call.call();
            });

    cluster.startWriter("a", racing, cluster.store, Map.of("writer.checkpoint_interval", "2s"));

    cluster.assertIds("conflict", LongStream.range(0, 50).map(index -> 2 * index));
    assertThat(cluster.getCount("a", "input.bytes")).as("bytes read once").isEqualTo(890);
  }

  @Test
  void keepsTheFieldOfAColumnAddedJustBeforeTheRecord() {
    cluster.createTable("altered", 1);
    cluster.startWriter("a");
    cluster.produceIds("altered", 1, 0, 1);
    try (var producer = cluster.createProducer(Map.of("linger.ms", 0))) {
      Futures.await(producer.send(createRecord("altered", 0, "{\"id\":1}")));
      cluster.assertIds("altered", LongStream.range(0, 2));
      cluster.catalog.addColumn(
          "altered", new Catalog.ColumnDefinition("note", DataType.VARCHAR, true));
      Futures.await(producer.send(createRecord("altered", 0, "{\"id\":2,\"note\":\"kept\"}")));
    }

    cluster.assertIds("altered", LongStream.range(0, 3));
    assertThat(
            cluster.readRows(
                cluster.getFiles("altered"),
                cluster.getTable("altered").getDefinition().schema().columns().subList(0, 2)))
        .contains(List.of(2L, "kept"));
  }

  @Test
  void readsAddedPartitionsAndForgetsDroppedTables() {
    cluster.createTable("growing", 1);
    cluster.startWriter("a");
    cluster.produceIds("growing", 1, 0, 10);
    cluster.assertIds("growing", LongStream.range(0, 10));

    Futures.await(
        cluster
            .topics
            .getAdmin()
            .createPartitions(Map.of("growing", NewPartitions.increaseTo(3)))
            .all());
    waitUntil(
        "three partitions",
        () -> cluster.topics.findTopic("growing").orElseThrow().partitionCount() == 3);
    cluster.produceIds("growing", 3, 10, 40);
    cluster.assertIds("growing", LongStream.range(0, 40));

    cluster.catalog.dropTable("growing");
    waitUntil(
        "no tasks",
        () -> cluster.getWriterMeters("a").get("loglake.ingest.tasks").gauge().value() == 0);
  }

  @Test
  void stopsAtExpiredOffsetsUntilResumed() {
    cluster.createTable("expired", 1);
    cluster.catalog.setTableOptions("expired", Map.of("kafka_start", "earliest"));
    cluster.produceIds("expired", 1, 0, 10);
    SourceTopics.Topic topic = cluster.topics.findTopic("expired").orElseThrow();
    cluster.topics.deleteRecords(topic, Map.of(0, 5L));
    cluster.startWriter("a");
    cluster.assertIds("expired", LongStream.range(5, 10));
    cluster.stopWriter("a");
    cluster.produceIds("expired", 1, 10, 30);
    cluster.topics.deleteRecords(topic, Map.of(0, 20L));

    cluster.startWriter("a");

    waitUntilStopped(cluster, "Offsets 10 to 19 were deleted");
    cluster.assertIds("expired", LongStream.range(5, 10));
    assertThat(cluster.resumeIngest("expired")).isEqualTo(1);
    cluster.assertIds(
        "expired", LongStream.concat(LongStream.range(5, 10), LongStream.range(20, 30)));
  }

  @Test
  void stopsIfItsOwnTopicIsTrimmedBeforeTheFirstRead() {
    cluster.createTable("trimmed", 1);
    cluster.produceIds("trimmed", 1, 0, 10);
    cluster.topics.deleteRecords(cluster.topics.findTopic("trimmed").orElseThrow(), Map.of(0, 5L));

    cluster.startWriter("a");

    waitUntilStopped(cluster, "Offsets 0 to 4 were deleted");
  }

  @Test
  void stallsAtRecordsThatLogCompactionRemovedUntilThatIsAllowed() {
    cluster.createTable("cleaned", 1);
    setTopicOptions(
        "cleaned",
        Map.of(
            "cleanup.policy",
            "compact",
            "segment.bytes",
            "" + (1 << 20),
            "min.cleanable.dirty.ratio",
            "0"));
    SourceTopics.Topic topic = cluster.topics.findTopic("cleaned").orElseThrow();
    waitUntil("the new options", () -> cluster.topics.isKnownToBeCompacted(topic));
    // Each record fills a segment, and has the same key.
    try (var producer = cluster.createProducer(Map.of())) {
      for (int id = 0; id < 3; id++) {
        String value = "{\"id\":" + id + " ".repeat(600_000) + "}";
        Futures.await(
            producer.send(
                new ProducerRecord<>(
                    "cleaned", new byte[1], value.getBytes(StandardCharsets.UTF_8))));
      }
    }

    // A search by timestamp returns offset 0 until that record is removed.
    waitUntil(
        "log compaction",
        () ->
            cluster
                    .topics
                    .getOffsets()
                    .listOffsets(topic, OffsetSpec.forTimestamp(0), Duration.ofSeconds(5))
                    .getOrDefault(0, 0L)
                != 0);

    cluster.startWriter("a");

    waitUntil(
        "a stall",
        () ->
            String.valueOf(cluster.admin.listPartitions().getFirst().error())
                .contains("cleanup.policy"));
    assertThat(cluster.getTable("cleaned").getRowCount()).isZero();
    cluster.catalog.setTableOptions("cleaned", Map.of("kafka_allow_compacted", "true"));
    cluster.assertIds("cleaned", LongStream.of(1, 2));
  }

  @Test
  void trimsOtherTopicsWhileOneFails() {
    List<String> names = List.of("trim_a", "trim_b", "trim_c");
    for (String name : names) {
      cluster.createTable(name, 1);
      cluster.produceIds(name, 1, 0, 10);
    }
    // Kafka refuses to delete records of a compacted topic.
    setTopicOptions("trim_b", Map.of("cleanup.policy", "compact"));

    cluster.startWriter(
        "a", cluster.catalog.createClient("a"), cluster.store, Map.of("kafka.trim_delay", "0s"));

    waitUntil("trimming", () -> getLogStart("trim_a") == 9 && getLogStart("trim_c") == 9);
  }

  @Test
  void showsAFullStoreAndAMissingWriterAsStalls() {
    AtomicBoolean isFull = new AtomicBoolean(true);
    ObjectStore store =
        intercept(
            ObjectStore.class,
            cluster.store,
            "writeObject",
            (call, _) ->
                isFull.get()
                    ? CompletableFuture.failedFuture(
                        new LogLakeException(ErrorCode.DISK_FULL, "Disk is full"))
                    : call.call());
    cluster.createTable("full", 1);
    cluster.produceIds("full", 1, 0, 10);
    waitForStatus("stalled: No writer is up");

    cluster.startWriter("a", cluster.catalog.createClient("a"), store, Map.of());
    waitForStatus("stalled: Cannot store a file: Disk is full");

    isFull.set(false);
    cluster.assertIds("full", LongStream.range(0, 10));
    waitForStatus("running: null");
  }

  @Test
  void stopsAtARecreatedTopicUntilResumed() {
    cluster.createTable("recreated", 1);
    cluster.startWriter("a");
    cluster.produceIds("recreated", 1, 0, 3);
    cluster.assertIds("recreated", LongStream.range(0, 3));

    Futures.await(cluster.topics.getAdmin().deleteTopics(List.of("recreated")).all());
    waitUntilStopped(cluster, "was deleted");
    Futures.await(
        cluster
            .topics
            .getAdmin()
            .createTopics(List.of(new NewTopic("recreated", 2, (short) 1)))
            .all());
    cluster.produceIds("recreated", 2, 3, 20);

    waitUntilStopped(cluster, "was re-created");
    cluster.assertIds("recreated", LongStream.range(0, 3));
    cluster.resumeIngest("recreated");
    cluster.assertIds("recreated", LongStream.range(0, 20));
  }

  @Test
  void trimsOnlyItsOwnTopicsAndOnlyBelowEveryTablesPosition() {
    Futures.await(
        cluster
            .topics
            .getAdmin()
            .createTopics(List.of(new NewTopic("foreign", 1, (short) 1)))
            .all());
    cluster.createTable("foreign", 1);
    cluster.createTable("owned", 1);
    cluster.createTable("shared", 1);
    long slowTableId =
        cluster
            .catalog
            .createTable(
                "slow",
                List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
                Map.of("kafka_topic", "shared"))
            .tableId();
    Catalog blocking =
        intercept(
            Catalog.class,
            cluster.catalog.createClient("a"),
            "commitCheckpoint",
            (call, arguments) ->
                ((Checkpoint) arguments[0]).tableId() == slowTableId
                    ? new CommitResult.Conflict("Blocked")
                    : call.call());
    Stream.of("foreign", "owned", "shared").forEach(topic -> cluster.produceIds(topic, 1, 0, 10));

    cluster.startWriter("a", blocking, cluster.store, Map.of("kafka.trim_delay", "0s"));

    waitUntil("trimming", () -> getLogStart("owned") == 9);
    assertThat(getLogStart("foreign")).isZero();
    assertThat(getLogStart("shared")).isZero();
  }

  @Test
  void boundsMemoryWhileStorageIsDownAndThenCatchesUp() {
    AtomicBoolean isDown = new AtomicBoolean(true);
    ObjectStore failing =
        intercept(
            ObjectStore.class,
            cluster.store,
            "writeObject",
            (call, _) ->
                isDown.get()
                    ? CompletableFuture.failedFuture(
                        new LogLakeException(ErrorCode.UNAVAILABLE, "Down"))
                    : call.call());
    cluster.createTable("overload", 2);
    cluster.produceIds("overload", 2, 0, 400_000);
    cluster.startWriter(
        "a",
        cluster.catalog.createClient("a"),
        failing,
        Map.of("writer.checkpoint_size", "256KiB"));
    Gauge bufferedBytes = cluster.getWriterMeters("a").get("loglake.ingest.buffered.bytes").gauge();
    waitUntil("a full pipeline", () -> bufferedBytes.value() > 1 << 20);
    com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    assertThat(bufferedBytes.value()).isLessThan(6 << 20);

    isDown.set(false);

    cluster.assertIds("overload", LongStream.range(0, 400_000));
    waitUntil("released memory", () -> bufferedBytes.value() == 0);
  }

  @Test
  void throttlesOnlyWhileCompactionDebtIsPublished() {
    cluster.createTable("debt", 2);
    cluster.startWriter("a");
    cluster.produceIds("debt", 2, 0, 20_000);
    cluster.assertIds("debt", LongStream.range(0, 20_000));
    assertThat(cluster.getCount("a", "throttled.seconds")).isZero();

    String key = "compaction/debt/" + cluster.getTable("debt").getDefinition().tableId();
    assertThat(cluster.catalog.compareAndSetProperty(key, 0, "3.0")).isTrue();
    AtomicLong nextId = new AtomicLong(20_000);
    waitUntil(
        "a throttled reader",
        () -> {
          cluster.produceIds("debt", 2, nextId.get(), nextId.addAndGet(20_000));
          return cluster.getCount("a", "throttled.seconds") > 0;
        });
    cluster.assertIds("debt", LongStream.range(0, nextId.get()));

    long version = cluster.catalog.getProperties(key).get(key).version();
    assertThat(cluster.catalog.compareAndSetProperty(key, version, null)).isTrue();
    waitUntil(
        "20,000 records without throttling",
        () -> {
          double throttledSeconds = cluster.getCount("a", "throttled.seconds");
          cluster.produceIds("debt", 2, nextId.get(), nextId.addAndGet(20_000));
          cluster.assertIds("debt", LongStream.range(0, nextId.get()));
          return cluster.getCount("a", "throttled.seconds") == throttledSeconds;
        });
  }

  @Test
  void keepsLevel0FilesWithinTwiceTheTargetSize() {
    cluster.createTable("incompressible", 1);
    long[] ids = new Random(1).longs(50_000).toArray();
    try (var producer = cluster.createProducer(Map.of())) {
      for (long id : ids) {
        var _ = producer.send(createRecord("incompressible", 0, "{\"id\":" + id + "}"));
      }
    }

    cluster.startWriter(
        "a",
        cluster.catalog.createClient("a"),
        cluster.store,
        Map.of("compaction.target_file_size", "16KiB"));

    cluster.assertIds("incompressible", Arrays.stream(ids).sorted());
    assertThat(cluster.getFiles("incompressible"))
        .hasSizeLessThan(200)
        .allSatisfy(file -> assertThat(file.sizeBytes()).isLessThanOrEqualTo(32 << 10));
  }

  @Test
  void dividesAHotPartitionWhileWritersJoinAndLeave() throws InterruptedException {
    Map<String, String> settings = Map.of("writer.split_rate", "1000");
    cluster.createTable("hot", 2);
    Stream.of("a", "b")
        .forEach(
            nodeId ->
                cluster.startWriter(
                    nodeId, cluster.catalog.createClient(nodeId), cluster.store, settings));
    AtomicBoolean isProducing = new AtomicBoolean(true);
    AtomicLong nextId = new AtomicLong();
    Thread producerThread =
        Thread.ofPlatform()
            .start(
                () -> {
                  try (var producer = cluster.createProducer(Map.of("transactional.id", "hot"))) {
                    producer.initTransactions();
                    for (int transaction = 0; isProducing.get(); transaction++) {
                      boolean isAborted = transaction % 5 == 4;
                      producer.beginTransaction();
                      for (int index = 0; index < 500; index++) {
                        var _ =
                            producer.send(
                                createRecord(
                                    "hot",
                                    index == 0 ? 1 : 0,
                                    "{\"id\":"
                                        + (isAborted ? -1 : nextId.getAndIncrement())
                                        + "}"));
                      }
                      producer.flush();
                      if (isAborted) {
                        producer.abortTransaction();
                      } else {
                        producer.commitTransaction();
                      }
                      com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly(
                          Duration.ofMillis(20));
                    }
                  }
                });
    try {
      waitUntil(
          "two busy writers",
          () -> Stream.of("a", "b").allMatch(nodeId -> cluster.getCount(nodeId, "rows") > 10_000));
      cluster.startWriter("c", cluster.catalog.createClient("c"), cluster.store, settings);
      waitUntil("a third busy writer", () -> cluster.getCount("c", "rows") > 10_000);
      cluster.stopWriter("b");
    } finally {
      isProducing.set(false);
      producerThread.join();
    }

    cluster.assertIds("hot", LongStream.range(0, nextId.get()));
  }

  static void waitUntilStopped(TestCluster target, String expectedReason) {
    waitUntil(
        "the error '" + expectedReason + "'",
        () ->
            target.admin.listPartitions().stream()
                .anyMatch(
                    status ->
                        status.state().equals("stopped")
                            && status.error().contains(expectedReason)));
  }

  private static long getNextOffset(String tableName) {
    SourcePosition position = cluster.getTable(tableName).getSourcePositions().get(0);
    return position == null ? -1 : position.nextOffset();
  }

  private static long getLogStart(String topicName) {
    return cluster
        .topics
        .getOffsets()
        .listOffsets(
            cluster.topics.findTopic(topicName).orElseThrow(),
            OffsetSpec.earliest(),
            Duration.ofSeconds(10))
        .get(0);
  }

  static <T> T intercept(Class<T> type, T target, String methodName, Interceptor interceptor) {
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          try {
            return method.getName().equals(methodName)
                ? interceptor.intercept(() -> method.invoke(target, arguments), arguments)
                : method.invoke(target, arguments);
          } catch (InvocationTargetException exception) {
            throw exception.getCause();
          }
        });
  }

  private static void waitForStatus(String expected) {
    waitUntil(
        expected,
        () ->
            cluster.admin.listPartitions().stream()
                .allMatch(status -> expected.equals(status.state() + ": " + status.error())));
  }

  private static void setTopicOptions(String topic, Map<String, String> options) {
    Futures.await(
        cluster
            .topics
            .getAdmin()
            .incrementalAlterConfigs(
                Map.of(
                    new ConfigResource(ConfigResource.Type.TOPIC, topic),
                    options.entrySet().stream()
                        .map(
                            option ->
                                new AlterConfigOp(
                                    new ConfigEntry(option.getKey(), option.getValue()),
                                    AlterConfigOp.OpType.SET))
                        .toList()))
            .all());
  }
}
