package io.loglake.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.TopicLifecycle;
import io.loglake.ingest.TrimLock;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** CREATE TABLE fixes where a table starts, even if it is renamed before a writer runs. */
class TableStartTest {
  private static final Map<String, String> ONE_PARTITION = Map.of("kafka_partitions", "1");
  private static TestCluster cluster;
  private final TopicLifecycle lifecycle = new TopicLifecycle(cluster.catalog, cluster.topics);

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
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

  @ParameterizedTest
  @CsvSource({"latest,5", "0:2,2", "2020-01-01T00:00:00Z,0"})
  void resolvesKafkaStartAtCreation(String start, long expectedFirstId) {
    String name = "start_" + expectedFirstId;
    cluster.createForeignTopic(name, Map.of());
    cluster.produceIds(name, 1, 0, 5);
    createTable(name, Map.of("kafka_start", start));
    cluster.produceIds(name, 1, 5, 8);
    cluster.catalog.changeDefinitions(batch -> addRename(batch, name, name + "_renamed"));

    cluster.startWriter("a");

    cluster.assertIds(name + "_renamed", LongStream.range(expectedFirstId, 8));
  }

  @Test
  void skipsOnlyTheRecordsOfTheDroppedTableWithItsFirstName() {
    createTable("swapped", ONE_PARTITION);
    cluster.produceIds("swapped", 1, 0, 3);
    createTable("copy", Map.of("kafka_topic", "swapped"));
    cluster.dropTable("swapped");
    cluster.catalog.changeDefinitions(
        batch -> {
          addCreation(batch, "swapped", Map.of());
          addRename(batch, "swapped", "first_successor");
        });
    createTable("swapped", Map.of("kafka_topic", "swapped"));
    cluster.catalog.changeDefinitions(
        batch -> {
          addRename(batch, "swapped", "successor");
          addRename(batch, "copy", "swapped");
        });
    cluster.produceIds("swapped", 1, 3, 5);

    cluster.startWriter("a");

    cluster.assertIds("swapped", LongStream.range(0, 5));
    cluster.assertIds("first_successor", LongStream.range(3, 5));
    cluster.assertIds("successor", LongStream.range(3, 5));
  }

  @Test
  void refusesTheRecordsOfATableThatWasRenamedAndDropped() {
    createTable("first", ONE_PARTITION);
    cluster.produceIds("first", 1, 0, 3);
    cluster.catalog.changeDefinitions(batch -> addRename(batch, "first", "second"));
    cluster.dropTable("second");

    assertThatThrownBy(() -> createTable("first", Map.of()))
        .hasMessageContaining("may belong to a dropped table");
    createTable("first", Map.of("kafka_start", "latest"));
    cluster.produceIds("first", 1, 3, 5);
    cluster.startWriter("a");

    cluster.assertIds("first", LongStream.range(3, 5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsAfterTheRecordsBehindAnOpenTransaction(boolean startsAtTime) {
    String name = "open_" + startsAtTime;
    cluster.createForeignTopic(name, Map.of());
    try (var producer = cluster.createProducer(Map.of("transactional.id", name))) {
      producer.initTransactions();
      producer.beginTransaction();
      Futures.await(producer.send(TestCluster.createRecord(name, 0, "{\"id\":-1}")));
      cluster.produceIds(name, 1, 0, 5);
      createTable(
          name,
          Map.of("kafka_start", startsAtTime ? Instant.now().plusMillis(10).toString() : "latest"));
      producer.commitTransaction();
    }
    cluster.produceIds(name, 1, 5, 8);

    cluster.startWriter("a");

    cluster.assertIds(name, LongStream.range(5, 8));
  }

  @Test
  void startsAtARecordOfThatTimeAndNotAtAMarker() {
    cluster.createForeignTopic("backfill", Map.of());
    Instant firstTime = Instant.now().minus(Duration.ofDays(1));
    try (var producer =
        cluster.createProducer(Map.of("transactional.id", "backfill", "linger.ms", 1000))) {
      producer.initTransactions();
      for (int id = 0; id < 10; id++) {
        if (id % 2 == 0) {
          producer.beginTransaction();
        }
        byte[] value = ("{\"id\":" + id + "}").getBytes(StandardCharsets.UTF_8);
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "backfill", 0, firstTime.plusSeconds(id).toEpochMilli(), null, value));
        if (id % 2 == 1) {
          producer.commitTransaction();
        }
      }
    }
    createTable("backfill", Map.of("kafka_start", firstTime.plusSeconds(7).toString()));

    cluster.startWriter("a");

    cluster.assertIds("backfill", LongStream.range(7, 10));
  }

  @Test
  void startsAtNoAbortedRecord() {
    cluster.createForeignTopic("aborted", Map.of());
    Instant startTime = Instant.now().minus(Duration.ofDays(1));
    try (var producer = cluster.createProducer(Map.of("transactional.id", "aborted"))) {
      producer.initTransactions();
      for (int id = 0; id < 3; id++) {
        producer.beginTransaction();
        byte[] value = ("{\"id\":" + id + "}").getBytes(StandardCharsets.UTF_8);
        long timeMillis = startTime.plusSeconds(id == 1 ? -1 : 1).toEpochMilli();
        Futures.await(producer.send(new ProducerRecord<>("aborted", 0, timeMillis, null, value)));
        if (id == 0) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }
    createTable("aborted", Map.of("kafka_start", startTime.toString()));

    cluster.startWriter("a");

    cluster.assertIds("aborted", LongStream.of(2));
  }

  /** A record starts a segment if it is over an hour later than the first one of the last. */
  @ParameterizedTest
  @CsvSource({"4 0 6 8 10, 1, 2", "4 0 6 8 10, 2, 2", "12 0 0 0 14, 1, 4", "12 0 0 0 0, 1, 5"})
  void startsInALaterSegmentIfTheFirstRecordOfThatTimeWasDeleted(
      String recordHours, long logStartOffset, long expectedFirstId) {
    String name = "deleted_" + logStartOffset + "_" + expectedFirstId;
    cluster.createForeignTopic(name, Map.of("segment.ms", "3600000"));
    Instant firstTime = Instant.now().minus(Duration.ofDays(1));
    try (var producer = cluster.createProducer(Map.of())) {
      int id = 0;
      for (String hour : Splitter.on(' ').split(recordHours)) {
        byte[] value = ("{\"id\":" + id++ + "}").getBytes(StandardCharsets.UTF_8);
        long timeMillis = firstTime.plus(Duration.ofHours(Long.parseLong(hour))).toEpochMilli();
        Futures.await(producer.send(new ProducerRecord<>(name, 0, timeMillis, null, value)));
      }
    }
    cluster.topics.deleteRecords(
        cluster.topics.findTopic(name).orElseThrow(), Map.of(0, logStartOffset));
    createTable(name, Map.of("kafka_start", firstTime.plus(Duration.ofHours(2)).toString()));
    cluster.produceIds(name, 1, 5, 6);

    cluster.startWriter("a");

    cluster.assertIds(name, LongStream.range(expectedFirstId, 6));
  }

  /** Without the Create permission, the controller does not report the topic either. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void startsAtTheLatestOffsetIfAStaleBrokerLacksTheTopic(boolean isReportedByController) {
    String name = "stale_" + isReportedByController;
    cluster.createForeignTopic(name, Map.of());
    cluster.produceIds(name, 1, 0, 2);
    var missing = cluster.topics.getAdmin().describeTopics(List.of("missing"));
    var refused =
        cluster.topics.getAdmin().createTopics(List.of(new NewTopic("invalid name", 1, (short) 1)));
    AtomicBoolean isFirstCall = new AtomicBoolean(true);
    try (SourceTopics stale =
        new SourceTopics(
            Settings.DEFAULTS,
            cluster.catalog,
            properties ->
                WriterTest.intercept(
                    Admin.class,
                    WriterTest.intercept(
                        Admin.class,
                        Admin.create(properties),
                        "createTopics",
                        (call, _) -> isReportedByController ? call.call() : refused),
                    "describeTopics",
                    (call, _) -> isFirstCall.getAndSet(false) ? missing : call.call()))) {
      cluster.catalog.changeDefinitions(
          batch ->
              addCreation(
                  new TopicLifecycle(cluster.catalog, stale),
                  batch,
                  name,
                  Map.of("kafka_start", "latest")));
    }
    cluster.produceIds(name, 1, 2, 4);

    cluster.startWriter("a");

    cluster.assertIds(name, LongStream.range(2, 4));
  }

  @Test
  void refusesAStartInTheFuture() {
    assertThatThrownBy(
            () ->
                createTable(
                    "future", Map.of("kafka_start", Instant.now().plusSeconds(3600).toString())))
        .hasMessageContaining("in the future");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void needsAStartIfADropWithoutKafkaLeftUnsavedRecords(boolean hasUnsavedRecords) {
    String name = "outage_" + hasUnsavedRecords;
    createTable(name, ONE_PARTITION);
    cluster.produceIds(name, 1, 0, 2);
    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(0, 2));
    cluster.stopWriter("a");
    cluster.produceIds(name, 1, 2, hasUnsavedRecords ? 4 : 2);
    try (SourceTopics unreachable =
        new SourceTopics(
            Settings.DEFAULTS,
            cluster.catalog,
            _ -> {
              throw new LogLakeException(ErrorCode.UNAVAILABLE, "Injected failure");
            })) {
      cluster.dropTable(unreachable, cluster.getTable(name), () -> {});
    }

    if (hasUnsavedRecords) {
      assertThatThrownBy(() -> createTable(name, Map.of()))
          .hasMessageContaining("may belong to a dropped table");
    }
    createTable(name, hasUnsavedRecords ? Map.of("kafka_start", "latest") : Map.of());
    cluster.produceIds(name, 1, 4, 6);

    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(4, 6));
  }

  @Test
  void sharesTheTopicOfARenamedTableOnlyOnRequest() {
    createTable("current", ONE_PARTITION);
    cluster.produceIds("current", 1, 0, 3);
    assertThatThrownBy(
            () ->
                cluster.catalog.changeDefinitions(
                    batch -> {
                      addRename(batch, "current", "archive");
                      batch.dropTable("archive");
                      addCreation(batch, "current", Map.of());
                    }))
        .hasMessageContaining("was renamed from current");
    cluster.catalog.changeDefinitions(batch -> addRename(batch, "current", "archive"));

    assertThatThrownBy(() -> createTable("current", Map.of()))
        .hasMessageContaining("was renamed from current");
    createTable("current", Map.of("kafka_topic", "current"));

    cluster.startWriter("a");
    cluster.assertIds("current", LongStream.range(0, 3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trimsNothingOfATableThatIsCreatedDuringThePass(boolean startsAtEarliest) {
    String topic = "raced_" + startsAtEarliest;
    createTable(topic, ONE_PARTITION);
    cluster.produceIds(topic, 1, 0, 10);
    Map<String, String> options =
        startsAtEarliest
            ? Map.of("kafka_topic", topic, "kafka_start", "earliest")
            : Map.of("kafka_topic", topic);
    cluster.startWriter("a");
    cluster.assertIds(topic, LongStream.range(0, 10));
    cluster.stopWriter("a");
    AtomicBoolean isFirstPass = new AtomicBoolean(true);
    CompletableFuture<Void> firstPassEnd = new CompletableFuture<>();
    Catalog racingCatalog =
        WriterTest.intercept(
            Catalog.class,
            cluster.catalog.createClient("b"),
            "openLatestSnapshot",
            (call, _) -> {
              Object snapshot = call.call();
              if (isTrimPass() && isFirstPass.getAndSet(false)) {
                createTable("copy", options);
              }
              return snapshot;
            });
    Catalog delayedCatalog =
        WriterTest.intercept(
            Catalog.class,
            racingCatalog,
            "getBackupSnapshotId",
            (call, _) -> {
              if (isTrimPass() && !isFirstPass.get()) {
                firstPassEnd.complete(null);
              }
              return call.call();
            });
    // The new table gets no position, and so reads nothing, before the pass has ended.
    Catalog writerCatalog =
        WriterTest.intercept(
            Catalog.class,
            delayedCatalog,
            "resetSourcePositions",
            (call, _) -> {
              Futures.await(firstPassEnd);
              return call.call();
            });

    cluster.startWriter("b", writerCatalog, cluster.store, Map.of("kafka.trim_delay", "0s"));

    assertThat(firstPassEnd).succeedsWithin(Duration.ofMinutes(2));
    cluster.assertIds("copy", LongStream.range(0, 10));
  }

  @Test
  void checksTheStartOfATableAfterARunningTrimHasEnded() {
    createTable("locked", ONE_PARTITION);
    cluster.produceIds("locked", 1, 0, 10);
    CompletableFuture<Void> creationStart = new CompletableFuture<>();
    CompletableFuture<Void> creation = new CompletableFuture<>();

    try (CatalogSnapshot snapshot = cluster.catalog.openLatestSnapshot()) {
      new TrimLock(cluster.catalog, "locked")
          .runTrim(
              snapshot,
              () -> {
                var _ =
                    creation.completeAsync(
                        () -> {
                          creationStart.complete(null);
                          createTable(
                              "copy", Map.of("kafka_topic", "locked", "kafka_start", "earliest"));
                          return null;
                        });
                Futures.await(creationStart);
                assertThat(Futures.awaitCompletion(creation, Duration.ofMillis(500))).isFalse();
                cluster.topics.deleteRecords(
                    cluster.topics.findTopic("locked").orElseThrow(), Map.of(0, 9L));
              });
    }

    Futures.await(creation);
    cluster.startWriter("a");
    cluster.assertIds("copy", LongStream.of(9));
  }

  private static boolean isTrimPass() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(
                    frame -> frame.getClassName().equals(TopicTrimmer.class.getName())));
  }

  @Test
  void needsNoTopicForATableWithoutASource() {
    createTable("plain", Map.of("source", "none"));
    cluster.catalog.changeDefinitions(batch -> addRename(batch, "plain", "plain_renamed"));

    assertThat(cluster.admin.listPartitions(cluster.getTable("plain_renamed"))).isEmpty();
    cluster.dropTable("plain_renamed");
    assertThat(cluster.topics.findTopic("plain")).isEmpty();
  }

  private void createTable(String name, Map<String, String> options) {
    cluster.catalog.changeDefinitions(batch -> addCreation(batch, name, options));
  }

  private void addCreation(DefinitionBatch batch, String name, Map<String, String> options) {
    addCreation(lifecycle, batch, name, options);
  }

  private static void addCreation(
      TopicLifecycle lifecycle, DefinitionBatch batch, String name, Map<String, String> options) {
    batch.createTable(
        cluster.catalog.reserveTableId(),
        name,
        List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
        options);
    lifecycle.prepareCreate(batch.getTable(name), batch, _ -> {});
  }

  private void addRename(DefinitionBatch batch, String name, String newName) {
    TableDefinition table = batch.getTable(name);
    batch.renameTable(name, newName);
    lifecycle.prepareRename(table, newName, batch);
  }
}
