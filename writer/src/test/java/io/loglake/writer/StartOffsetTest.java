package io.loglake.writer;

import static io.loglake.writer.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import io.loglake.core.table.Column;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.type.DataType;
import io.loglake.ingest.Assignment;
import io.loglake.ingest.DroppedRecords;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.TopicLifecycle;
import io.loglake.ingest.TopicOwnership;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AbstractOptions;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No record below the first committed range of a partition is skipped. */
class StartOffsetTest {
  private static TestCluster cluster;
  private static ServerSocket silentBroker;
  private static Admin silentAdmin;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, Map.of());
    silentBroker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    silentAdmin =
        Admin.create(Map.of("bootstrap.servers", "localhost:" + silentBroker.getLocalPort()));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    silentAdmin.close(Duration.ZERO);
    silentBroker.close();
    cluster.close();
  }

  @AfterEach
  void resetCluster() {
    cluster.reset();
  }

  @Test
  void waitsForTheFirstStripeOfANewPartition() {
    cluster.createTable("striped", 1);
    cluster.produceIds("striped", 1, 0, 200);
    String topicId = cluster.topics.findTopic("striped").orElseThrow().topicId();
    Assignment.openProperty(cluster.catalog, getTableId("striped"))
        .compareAndSet(
            0,
            new Assignment(
                "striped",
                topicId,
                1,
                Map.of(),
                Map.of(0, new Assignment.Stripes(List.of("a", "b"), 100))));

    startWriterWithoutLease("b");

    waitUntil("a position", () -> !cluster.getTable("striped").getSourcePositions().isEmpty());
    assertThat(cluster.getTable("striped").getSourcePositions().get(0).nextOffset()).isZero();
    startWriterWithoutLease("a");
    cluster.assertIds("striped", LongStream.range(0, 200));
  }

  /** A restore also removes the rows. Here they stay, so those that are read again appear twice. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void readsFromTheStartAfterItsPositionWasRemoved(int laterRecordCount) {
    String name = "restored_" + laterRecordCount;
    cluster.createTable(name, 1);
    cluster.produceIds(name, 1, 0, 5);
    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(0, 5));

    cluster.catalog.resetSourcePositions(
        getTableId(name), cluster.getTable(name).getSourcePositions(), Map.of());
    cluster.produceIds(name, 1, 5, 5 + laterRecordCount);

    cluster.assertIds(
        name,
        LongStream.concat(LongStream.range(0, 5), LongStream.range(0, 5 + laterRecordCount))
            .sorted());
  }

  @Test
  void stopsAtExpiredOffsetsOfAnAddedPartition() {
    SourceTopics.Topic topic = cluster.createForeignTopic("added", Map.of());
    cluster.createTable("added", 1);
    cluster.startWriter("a");
    waitUntil("a position", () -> !cluster.getTable("added").getSourcePositions().isEmpty());
    cluster.stopWriter("a");
    cluster.topics.increasePartitionCount(topic, 2);
    cluster.produceIds("added", 2, 0, 20);
    cluster.topics.deleteRecords(topic, Map.of(1, 5L));

    cluster.startWriter("a");

    WriterTest.waitUntilStopped(cluster, "Offsets 0 to 4 were deleted");
  }

  @Test
  void listsAStoppedPartitionThatTheTopicLacks() {
    cluster.createTable("shrunk", 1);
    var position =
        new SourcePosition(cluster.topics.findTopic("shrunk").orElseThrow().topicId(), 100, 0);
    cluster.catalog.resetSourcePositions(getTableId("shrunk"), Map.of(), Map.of(1, position));
    assertThat(cluster.admin.listPartitions(cluster.getTable("shrunk")))
        .filteredOn(status -> status.state().equals("stopped"))
        .extracting(IngestAdmin.PartitionStatus::partition)
        .containsExactly(1);
    cluster.resumeIngest("shrunk");
    assertThat(cluster.admin.listPartitions(cluster.getTable("shrunk"))).hasSize(1);
  }

  @Test
  void stopsAtATopicThatWasRecreatedBeforeTheFirstRead() {
    cluster.createTable("replaced", 1);
    cluster.catalog.changeDefinitions(
        batch ->
            new TopicLifecycle(cluster.catalog, cluster.topics)
                .prepareCreate(cluster.getTable("replaced").getDefinition(), batch, _ -> {}));
    Futures.await(cluster.topics.getAdmin().deleteTopics(List.of("replaced")).all());
    waitUntil("the deletion", () -> cluster.topics.findTopic("replaced").isEmpty());
    cluster.createForeignTopic("replaced", Map.of());
    cluster.produceIds("replaced", 1, 0, 3);

    cluster.startWriter("a");

    WriterTest.waitUntilStopped(cluster, "was re-created");
    cluster.resumeIngest("replaced");
    cluster.assertIds("replaced", LongStream.range(0, 3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAtOffsetsThatExpireBetweenCreateTableAndTheFirstRead(boolean startsAtEarliest) {
    String name = "unread_" + startsAtEarliest;
    SourceTopics.Topic topic = cluster.createForeignTopic(name, Map.of());
    cluster.produceIds(name, 1, 0, 10);
    cluster.topics.deleteRecords(topic, Map.of(0, 2L));
    cluster.createTable(name, 1);
    if (startsAtEarliest) {
      cluster.catalog.setTableOptions(name, Map.of("kafka_start", "earliest"));
    }
    cluster.catalog.changeDefinitions(
        batch ->
            new TopicLifecycle(cluster.catalog, cluster.topics)
                .prepareCreate(cluster.getTable(name).getDefinition(), batch, _ -> {}));
    cluster.topics.deleteRecords(topic, Map.of(0, 5L));

    cluster.startWriter("a");

    WriterTest.waitUntilStopped(cluster, "Offsets 2 to 4 were deleted");
  }

  @Test
  void stopsAtExpiredOffsetsAfterAFailedDropAndCreate() {
    SourceTopics.Topic topic = cluster.createForeignTopic("kept", Map.of());
    cluster.produceIds("kept", 1, 0, 10);
    cluster.createTable("kept", 1);
    TableSnapshot table = cluster.getTable("kept");
    var lifecycle = new TopicLifecycle(cluster.catalog, cluster.topics);
    cluster.catalog.changeDefinitions(
        batch -> lifecycle.prepareCreate(table.getDefinition(), batch, _ -> {}));
    cluster.topics.deleteRecords(topic, Map.of(0, 5L));

    prepareFailedDrop(table);
    lifecycle.prepareCreate(
        table.getDefinition(), cluster.catalog.createValidationBatch(), _ -> {});

    cluster.startWriter("a");
    WriterTest.waitUntilStopped(cluster, "Offsets 0 to 4 were deleted");
  }

  @Test
  void startsAfterTheRowsThatWereSavedWhileDropTableWaitedForKafka() {
    cluster.createTable("dropped", 1);
    cluster.produceIds("dropped", 1, 0, 2);
    cluster.startWriter("a");
    cluster.assertIds("dropped", LongStream.range(0, 2));
    TableSnapshot snapshotBeforeWait = cluster.getTable("dropped");
    cluster.produceIds("dropped", 1, 2, 4);
    cluster.assertIds("dropped", LongStream.range(0, 4));
    cluster.stopWriter("a");

    try (SourceTopics unreachable = createUnreachableTopics()) {
      cluster.dropTable(unreachable, snapshotBeforeWait, () -> {});
    }
    cluster.createTable("dropped", 1);
    cluster.produceIds("dropped", 1, 4, 6);
    // A DROP TABLE that fails before its commit does not move the start.
    prepareFailedDrop(cluster.getTable("dropped"));

    cluster.startWriter("a");
    cluster.assertIds("dropped", LongStream.range(4, 6));
  }

  @Test
  void startsAfterTheRowsThatWereSavedJustBeforeDropTableCommitted() {
    cluster.createTable("racing", 1);
    cluster.produceIds("racing", 1, 0, 2);
    cluster.startWriter("a");
    cluster.assertIds("racing", LongStream.range(0, 2));
    var lifecycle = new TopicLifecycle(cluster.catalog, cluster.topics);
    cluster.dropTable(
        cluster.topics,
        cluster.getTable("racing"),
        () -> {
          cluster.produceIds("racing", 1, 2, 4);
          cluster.assertIds("racing", LongStream.range(0, 4));
          cluster.stopWriter("a");
        });

    cluster.createTable("racing", 1);
    lifecycle.commitStartOffsets(
        cluster.getTable("racing"), cluster.topics.findTopic("racing").orElseThrow());

    assertThat(cluster.getTable("racing").getSourcePositions().values())
        .extracting(position -> position.nextOffset())
        .containsExactly(4L);
  }

  @Test
  void startsAfterTheFirstRowsOfATableThatWasDroppedWithoutKafka() {
    cluster.createTable("first_rows", 1);
    TableSnapshot unreadTable = cluster.getTable("first_rows");
    cluster.catalog.changeDefinitions(
        batch ->
            new TopicLifecycle(cluster.catalog, cluster.topics)
                .prepareCreate(unreadTable.getDefinition(), batch, _ -> {}));
    try (SourceTopics unreachable = createUnreachableTopics()) {
      cluster.dropTable(
          unreachable,
          unreadTable,
          () -> {
            cluster.produceIds("first_rows", 1, 0, 2);
            cluster.startWriter("a");
            cluster.assertIds("first_rows", LongStream.range(0, 2));
          });
    }

    cluster.createTable("first_rows", 1);
    cluster.produceIds("first_rows", 1, 2, 4);
    cluster.assertIds("first_rows", LongStream.range(2, 4));
  }

  @Test
  void readsTheRecordsThatTheLaterOfTwoConcurrentDropsFound() {
    cluster.createTable("dropped_twice", 1);
    cluster.produceIds("dropped_twice", 1, 0, 2);
    TableSnapshot droppedTable = cluster.getTable("dropped_twice");
    cluster.dropTable("dropped_twice");
    cluster.createTable("dropped_twice", 1);
    cluster.produceIds("dropped_twice", 1, 2, 4);

    cluster.catalog.changeDefinitions(
        batch ->
            new TopicLifecycle(cluster.catalog, cluster.topics)
                .prepareDrop(droppedTable, droppedTable.getDefinition(), batch));

    cluster.startWriter("a");
    cluster.assertIds("dropped_twice", LongStream.range(2, 4));
  }

  @Test
  void keepsTheNewerEndOffsetsOfTwoConcurrentDrops() {
    cluster.createTable("slow_drop", 1);
    TableSnapshot table = cluster.getTable("slow_drop");
    Runnable fasterDrop =
        () -> {
          cluster.produceIds("slow_drop", 1, 0, 2);
          cluster.dropTable("slow_drop");
        };

    assertThatThrownBy(() -> cluster.dropTable(cluster.topics, table, fasterDrop))
        .hasMessageContaining("does not exist");

    cluster.createTable("slow_drop", 1);
    cluster.produceIds("slow_drop", 1, 2, 4);
    cluster.startWriter("a");
    cluster.assertIds("slow_drop", LongStream.range(2, 4));
  }

  @ParameterizedTest
  @ValueSource(strings = {"describeTopics", "listOffsets"})
  void startsAfterUnsavedRecordsAlthoughACallOfDropTableTimedOut(String methodName) {
    String name = methodName.toLowerCase(Locale.ROOT);
    cluster.createTable(name, 1);
    cluster.produceIds(name, 1, 0, 2);

    try (SourceTopics topics = createTopicsWithTimeout(methodName)) {
      cluster.dropTable(topics, cluster.getTable(name), () -> {});
    }

    cluster.createTable(name, 1);
    cluster.produceIds(name, 1, 2, 4);
    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(2, 4));
  }

  @ParameterizedTest
  @ValueSource(strings = {"describeTopics", "createTopics", "describeConfigs"})
  void createsATableAlthoughACallTimedOut(String methodName) {
    TableDefinition table = createTableWithoutTopic("retried", "retried_" + methodName);

    try (SourceTopics topics = createTopicsWithTimeout(methodName)) {
      TopicLifecycle lifecycle = new TopicLifecycle(cluster.catalog, topics);
      cluster.catalog.changeDefinitions(batch -> lifecycle.prepareCreate(table, batch, _ -> {}));
      // The second call finds an existing topic.
      cluster.catalog.changeDefinitions(batch -> lifecycle.prepareCreate(table, batch, _ -> {}));

      assertThat(topics.findTopic("retried_" + methodName).filter(topics::isOwnedTopic))
          .isPresent();
    }
  }

  @Test
  void addsPartitionsAlthoughACallTimedOut() {
    SourceTopics.Topic topic = cluster.createForeignTopic("grown", Map.of());

    try (SourceTopics topics = createTopicsWithTimeout("createPartitions")) {
      topics.increasePartitionCount(topic, 2);
      // As after an attempt whose response was lost.
      topics.increasePartitionCount(topic, 2);

      assertThat(topics.findTopic("grown").orElseThrow().partitionCount()).isEqualTo(2);
    }
  }

  @Test
  void ignoresTheEndOffsetOfADeposedLeaderAtDropTable() {
    cluster.createTable("deposed", 1);
    cluster.produceIds("deposed", 1, 0, 2);
    cluster.startWriter("a");
    cluster.assertIds("deposed", LongStream.range(0, 2));
    cluster.stopWriter("a");
    cluster.produceIds("deposed", 1, 2, 4);

    assertDropIgnoresDeposedLeader(
        "deposed", cluster.getTable("deposed").getSourcePositions().get(0).leaderEpoch() - 1);
  }

  @Test
  void ignoresADeposedLeaderBeforeARecordOfTheNewLeaderIsSaved() {
    cluster.createTable("unsaved", 1);
    cluster.produceIds("unsaved", 1, 0, 4);
    TopicPartition partition = new TopicPartition("unsaved", 0);
    var result = cluster.topics.getAdmin().listOffsets(Map.of(partition, OffsetSpec.latest()));
    int leaderEpoch = Futures.await(result.partitionResult(partition)).leaderEpoch().orElseThrow();

    assertDropIgnoresDeposedLeader("unsaved", leaderEpoch - 1);
  }

  @Test
  void omitsTheEndOffsetOfADeposedLeaderThatKeepsAnswering() {
    cluster.createTable("answering", 1);
    SourceTopics.Topic topic = cluster.topics.findTopic("answering").orElseThrow();

    try (SourceTopics topics = createTopicsWithDeposedLeader("answering", -1, Integer.MAX_VALUE)) {
      assertThat(topics.getOffsets().listCurrentEndOffsets(topic, Map.of(), Duration.ofMillis(100)))
          .isEmpty();
    }
  }

  @Test
  void inheritsAPositionBeyondTheEndOffsetOfAnUnrecognizedDeposedLeader() {
    cluster.createTable("inherited", 1);
    cluster.produceIds("inherited", 1, 0, 4);
    cluster.startWriter("a");
    cluster.assertIds("inherited", LongStream.range(0, 4));
    cluster.stopWriter("a");
    var expected = cluster.getTable("inherited").getSourcePositions();

    dropWithDeposedLeader("inherited", expected.get(0).leaderEpoch());

    cluster.createTable("inherited", 1);
    cluster.startWriter("a");
    waitUntil("a position", () -> !cluster.getTable("inherited").getSourcePositions().isEmpty());
    assertThat(cluster.getTable("inherited").getSourcePositions()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inheritsTheLeaderEpochAtTheEndOffsetUnlessThePartitionIsStopped(boolean isStopped) {
    String name = "epoch_" + isStopped;
    cluster.createTable(name, 1);
    cluster.produceIds(name, 1, 0, 4);
    SourceTopics.Topic topic = cluster.topics.findTopic(name).orElseThrow();
    // Without the last record, only the dropped table's position has the epoch.
    cluster.topics.deleteRecords(topic, Map.of(0, 4L));
    var position = new SourcePosition(topic.topicId(), 4, 0);
    cluster.catalog.resetSourcePositions(getTableId(name), Map.of(), Map.of(0, position));
    if (isStopped) {
      new StoppedPartition(0, position, "truncated")
          .publish(cluster.catalog, cluster.getTable(name));
    }
    var lifecycle = new TopicLifecycle(cluster.catalog, cluster.topics);

    cluster.dropTable(name);
    cluster.createTable(name, 1);

    waitUntil("a position", () -> lifecycle.commitStartOffsets(cluster.getTable(name), topic));
    assertThat(cluster.getTable(name).getSourcePositions().values())
        .containsExactly(
            isStopped
                ? new SourcePosition(
                    topic.topicId(), 4, -1, SourcePosition.Fingerprint.ofLogStart(4))
                : position);
  }

  @Test
  void dropsUnsavedRecordsAlthoughOneBrokerLacksTheTopic() {
    cluster.createTable("unknown", 1);
    prepareCreate("unknown");
    cluster.produceIds("unknown", 1, 0, 2);
    var missing = cluster.topics.getAdmin().describeTopics(List.of("missing"));

    try (SourceTopics topics =
        new SourceTopics(
            Settings.DEFAULTS,
            cluster.catalog,
            properties ->
                WriterTest.intercept(
                    Admin.class, Admin.create(properties), "describeTopics", (_, _) -> missing))) {
      cluster.dropTable(topics, cluster.getTable("unknown"), () -> {});
    }

    cluster.createTable("unknown", 1);
    cluster.produceIds("unknown", 1, 2, 4);
    cluster.startWriter("a");
    cluster.assertIds("unknown", LongStream.range(2, 4));
  }

  @Test
  void ignoresTheTopicOfAFailedCreateTableOfTheSameName() {
    TableDefinition uncommitted = createTableWithoutTopic("surviving", "other");
    cluster.catalog.dropTable("surviving");
    cluster.createTable("surviving", 1);
    cluster.produceIds("surviving", 1, 0, 3);

    cluster.catalog.changeDefinitions(
        batch ->
            new TopicLifecycle(cluster.catalog, cluster.topics)
                .prepareCreate(uncommitted, batch, _ -> {}));

    cluster.startWriter("a");
    cluster.assertIds("surviving", LongStream.range(0, 3));
  }

  @Test
  void replacesAKafkaTimestampThatIsOutOfRange() {
    cluster.createForeignTopic(
        "nanoseconds", Map.of("message.timestamp.after.max.ms", Long.toString(Long.MAX_VALUE)));
    cluster.createTable("nanoseconds", 1);
    try (var producer = cluster.createProducer(Map.of())) {
      byte[] value = "{\"id\":0}".getBytes(StandardCharsets.UTF_8);
      Futures.await(producer.send(new ProducerRecord<>("nanoseconds", 0, 1L << 60, null, value)));
    }

    cluster.startWriter("a");

    cluster.assertIds("nanoseconds", LongStream.of(0));
    assertThat(cluster.readRows(cluster.getFiles("nanoseconds"), List.of(Column.ARRIVAL_TIME)))
        .singleElement()
        .satisfies(
            row -> assertThat((Long) row.getFirst()).isBetween(0L, System.currentTimeMillis()));
  }

  @Test
  void recordsTheDropOfATableWhoseTopicCreationIsPending() {
    cluster.createTable("pending", 1);
    SourceTopics.Topic topic = cluster.topics.findTopic("pending").orElseThrow();
    cluster
        .catalog
        .getProperties("ingest/owned_topic/" + topic.topicId())
        .forEach(
            (key, property) ->
                cluster.catalog.compareAndSetProperty(key, property.version(), null));
    new TopicOwnership(cluster.catalog).beginCreation("pending");

    cluster.dropTable("pending");

    assertThat(DroppedRecords.listTableIds(cluster.catalog.createValidationBatch(), topic))
        .hasSize(1);
  }

  /** The topic has 4 records, but the first response is end offset 1 in {@code previousEpoch}. */
  private static void assertDropIgnoresDeposedLeader(String name, int previousEpoch) {
    dropWithDeposedLeader(name, previousEpoch);

    cluster.createTable(name, 1);
    cluster.produceIds(name, 1, 4, 6);
    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(4, 6));
  }

  private static void prepareFailedDrop(TableSnapshot table) {
    new TopicLifecycle(cluster.catalog, cluster.topics)
        .prepareDrop(table, table.getDefinition(), cluster.catalog.createValidationBatch());
  }

  private static void dropWithDeposedLeader(String name, int previousEpoch) {
    try (SourceTopics topics = createTopicsWithDeposedLeader(name, previousEpoch, 1)) {
      cluster.dropTable(topics, cluster.getTable(name), () -> {});
    }
  }

  private static SourceTopics createTopicsWithDeposedLeader(
      String name, int previousEpoch, int outdatedResponseCount) {
    var outdatedResult =
        new ListOffsetsResult(
            Map.of(
                new TopicPartition(name, 0),
                KafkaFuture.completedFuture(
                    new ListOffsetsResult.ListOffsetsResultInfo(
                        1, -1, Optional.of(previousEpoch)))));
    AtomicInteger callCount = new AtomicInteger();
    return new SourceTopics(
        Settings.DEFAULTS,
        cluster.catalog,
        properties ->
            WriterTest.intercept(
                Admin.class,
                Admin.create(properties),
                "listOffsets",
                (call, _) ->
                    callCount.getAndIncrement() < outdatedResponseCount
                        ? outdatedResult
                        : call.call()));
  }

  private static void prepareCreate(String name) {
    var lifecycle = new TopicLifecycle(cluster.catalog, cluster.topics);
    cluster.catalog.changeDefinitions(
        batch -> lifecycle.prepareCreate(cluster.getTable(name).getDefinition(), batch, _ -> {}));
  }

  private static TableDefinition createTableWithoutTopic(String name, String topicName) {
    return cluster.catalog.createTable(
        name,
        List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
        Map.of("kafka_partitions", "1", "kafka_topic", topicName));
  }

  private static SourceTopics createUnreachableTopics() {
    return new SourceTopics(
        Settings.DEFAULTS,
        cluster.catalog,
        _ -> {
          throw new LogLakeException(ErrorCode.UNAVAILABLE, "Injected failure");
        });
  }

  /** The first call of the admin client's {@code methodName} goes to {@link #silentBroker}. */
  private static SourceTopics createTopicsWithTimeout(String methodName) {
    AtomicBoolean isFirstCall = new AtomicBoolean(true);
    return new SourceTopics(
        Settings.DEFAULTS,
        cluster.catalog,
        properties -> {
          Admin admin = Admin.create(properties);
          return Reflection.newProxy(
              Admin.class,
              (_, method, arguments) -> {
                boolean timesOut =
                    method.getName().equals(methodName)
                        && !(arguments[arguments.length - 1] instanceof CreateTopicsOptions creation
                            && creation.shouldValidateOnly())
                        && isFirstCall.getAndSet(false);
                if (timesOut
                    && arguments[arguments.length - 1] instanceof AbstractOptions<?> options) {
                  options.timeoutMs(10);
                }
                return method.invoke(timesOut ? silentAdmin : admin, arguments);
              });
        });
  }

  private static void startWriterWithoutLease(String nodeId) {
    cluster.startWriter(
        nodeId,
        WriterTest.intercept(
            Catalog.class,
            cluster.catalog.createClient(nodeId),
            "tryAcquireLease",
            (_, _) -> false),
        cluster.store,
        Map.of());
  }

  private static long getTableId(String name) {
    return cluster.getTable(name).getDefinition().tableId();
  }
}
