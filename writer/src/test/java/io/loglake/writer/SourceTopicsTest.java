package io.loglake.writer;

import static io.loglake.writer.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.TopicLifecycle;
import io.loglake.ingest.TopicOwnership;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Topics and Kafka connections after failures. */
class SourceTopicsTest {
  private static TestCluster cluster;
  private static Path logDirectory;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, Map.of());
    logDirectory = directory.resolve("kafka/log");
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
  void ownsATopicWhoseCreatorFailedBeforeItRecordedThat() {
    failCreation("interrupted", "ingest/owned_topic/", false);
    SourceTopics.Topic topic = waitForTopic("interrupted");
    assertThat(cluster.topics.isOwnedTopic(topic)).isFalse();

    cluster.startWriter(
        "a", cluster.catalog.createClient("a"), cluster.store, Map.of("kafka.trim_delay", "0s"));

    waitUntil("ownership", () -> cluster.topics.isOwnedTopic(topic));
  }

  @Test
  void doesNotOwnATopicThatAUserCreatedAfterAFailedCreation() {
    failCreation("manual", "ingest/pending_topic/", true);
    SourceTopics.Topic topic = cluster.createForeignTopic("manual", Map.of());

    cluster.topics.completeCreation(topic);

    assertThat(cluster.topics.isOwnedTopic(topic)).isFalse();
  }

  @Test
  void tellsItsTopicsFromOthersWithoutTopicIds() {
    String zeroId = Uuid.ZERO_UUID.toString();
    cluster.createTable("own_first", 1);
    cluster.createTable("own_second", 1);
    cluster.createTable("of_another_cluster", 1);
    cluster.createForeignTopic("recreated", Map.of());
    Stream.of("own_first", "own_second", "recreated")
        .forEach(name -> new TopicOwnership(cluster.catalog).recordOwnedTopic(name, zeroId));

    assertThat(List.of("own_first", "own_second", "of_another_cluster", "recreated"))
        .filteredOn(name -> cluster.topics.isOwnedTopic(new SourceTopics.Topic(name, zeroId, 1)))
        .containsExactly("own_first", "own_second");
  }

  @Test
  void doesNotTrimAnExternalKafkaFromAClonedCatalog() {
    try (TestCluster clone =
        new TestCluster(
            Map.of(
                "kafka.bootstrap_servers",
                cluster.topics.getBootstrapServers(),
                "kafka.trim_delay",
                "0s"))) {
      clone.createTable("cloned", 1);
      clone.produceIds("cloned", 1, 0, 10);
      // The coordinator lists these properties after each round of trimming.
      AtomicInteger roundCount = new AtomicInteger();
      Catalog observed =
          WriterTest.intercept(
              Catalog.class,
              WriterTest.intercept(
                  Catalog.class, clone.catalog.createClient("a"), "isRestored", (_, _) -> true),
              "getProperties",
              (call, arguments) -> {
                roundCount.addAndGet(arguments[0].equals("ingest/table/") ? 1 : 0);
                return call.call();
              });

      clone.startWriter("a", observed, clone.store, Map.of());

      clone.assertIds("cloned", LongStream.range(0, 10));
      roundCount.set(0);
      waitUntil("two rounds of trimming", () -> roundCount.get() >= 2);
      assertThat(
              clone
                  .topics
                  .getOffsets()
                  .listOffsets(
                      waitForTopic("cloned"), OffsetSpec.earliest(), Duration.ofSeconds(30)))
          .containsEntry(0, 0L);
    }
  }

  @Test
  void refusesTheRecordsOfATableThatWasDroppedWithoutItsOffsets() {
    cluster.createTable("forgotten", 1);
    cluster.produceIds("forgotten", 1, 0, 10);
    TableDefinition table = cluster.getTable("forgotten").getDefinition();
    cluster.catalog.dropTable("forgotten");

    assertThatThrownBy(
            () ->
                new TopicLifecycle(cluster.catalog, cluster.topics)
                    .prepareCreate(table, cluster.catalog.createValidationBatch(), _ -> {}))
        .hasMessageContainingAll("dropped table", "kafka_start");
  }

  @Test
  void startsWithTheFingerprintOfADroppedTablesLastUnsavedRecord() {
    cluster.createTable("unsaved", 1);
    cluster.produceIds("unsaved", 1, 0, 4);
    SourceTopics.Topic topic = waitForTopic("unsaved");
    var lifecycle = new TopicLifecycle(cluster.catalog, cluster.topics);

    cluster.dropTable("unsaved");
    cluster.createTable("unsaved", 1);

    waitUntil("a position", () -> lifecycle.commitStartOffsets(cluster.getTable("unsaved"), topic));
    assertThat(cluster.getTable("unsaved").getSourcePositions().values())
        .singleElement()
        .extracting(
            SourcePosition::nextOffset,
            SourcePosition::leaderEpoch,
            position -> position.fingerprint().endOffset())
        .containsExactly(4L, 0, 4L);
  }

  /** Each checkpoint checks the topic id in this way, on an arbitrary broker. */
  @Test
  void findsATopicAlthoughTheFirstBrokerRefusesTheLogin() {
    cluster.createTable("refused_once", 1);
    var refusal = new KafkaFutureImpl<TopicDescription>();
    refusal.completeExceptionally(new SaslAuthenticationException("Authentication failed"));
    AtomicBoolean isFirstCall = new AtomicBoolean(true);
    WriterTest.Interceptor refuseFirstCall =
        (call, _) ->
            isFirstCall.getAndSet(false)
                ? new DescribeTopicsResult(null, Map.of("refused_once", refusal)) {}
                : call.call();
    try (SourceTopics topics =
        new SourceTopics(
            Settings.DEFAULTS,
            cluster.catalog,
            properties ->
                WriterTest.intercept(
                    Admin.class, Admin.create(properties), "describeTopics", refuseFirstCall))) {
      assertThat(
              CheckpointWriter.retryWhileUnavailable(
                  "topic check", () -> topics.findTopic("refused_once")))
          .isPresent();
    }
  }

  /** The only broker refuses 3 and 2 replicas, so each count must reach it. */
  @Test
  void doesNotTakeARefusedLoginForARefusedReplicaCount() {
    var refusal = new KafkaFutureImpl<CreateTopicsResult.TopicMetadataAndConfig>();
    refusal.completeExceptionally(new SaslAuthenticationException("Authentication failed"));
    AtomicInteger callCount = new AtomicInteger();
    List<Integer> replicaCounts = new ArrayList<>();
    WriterTest.Interceptor refuseFirstCalls =
        (call, arguments) -> {
          if (callCount.incrementAndGet() <= 5) {
            return new CreateTopicsResult(Map.of("counted", refusal)) {};
          }
          replicaCounts.add(
              (int) ((NewTopic) ((List<?>) arguments[0]).getFirst()).replicationFactor());
          return call.call();
        };
    try (SourceTopics topics =
        new SourceTopics(
            new Settings(Map.of("kafka.bootstrap_servers", cluster.topics.getBootstrapServers())),
            cluster.catalog,
            properties ->
                WriterTest.intercept(
                    Admin.class, Admin.create(properties), "createTopics", refuseFirstCalls))) {
      topics.createTopicIfMissing(createTableWithoutTopic(cluster.catalog, "counted"));
    }

    assertThat(replicaCounts).startsWith(3).contains(2).endsWith(1);
  }

  @Test
  void listsTheEndOffsetOfAHealthyLeaderWhileAnotherBrokerRefusesTheLogin() {
    cluster.createTable("half_refused", 2);
    var topicRefusal = new KafkaFutureImpl<TopicDescription>();
    topicRefusal.completeExceptionally(new SaslAuthenticationException("Authentication failed"));
    var offsetRefusal = new KafkaFutureImpl<ListOffsetsResult.ListOffsetsResultInfo>();
    offsetRefusal.completeExceptionally(new SaslAuthenticationException("Authentication failed"));
    AtomicBoolean isFirstDescription = new AtomicBoolean(true);
    AtomicBoolean isFirstListing = new AtomicBoolean(true);
    TopicPartition healthy = new TopicPartition("half_refused", 0);
    WriterTest.Interceptor refuseDescription =
        (call, _) ->
            isFirstDescription.getAndSet(false)
                ? new DescribeTopicsResult(null, Map.of("half_refused", topicRefusal)) {}
                : call.call();
    WriterTest.Interceptor refuseListing =
        (call, _) ->
            new ListOffsetsResult(
                Map.of(
                    healthy,
                    isFirstListing.getAndSet(false)
                        ? offsetRefusal
                        : ((ListOffsetsResult) call.call()).partitionResult(healthy),
                    new TopicPartition("half_refused", 1),
                    offsetRefusal));
    try (SourceTopics topics =
        new SourceTopics(
            Settings.DEFAULTS,
            cluster.catalog,
            properties ->
                WriterTest.intercept(
                    Admin.class,
                    WriterTest.intercept(
                        Admin.class, Admin.create(properties), "describeTopics", refuseDescription),
                    "listOffsets",
                    refuseListing))) {
      assertThat(new IngestAdmin(cluster.catalog, topics).listPartitions())
          .extracting(IngestAdmin.PartitionStatus::endOffset)
          .startsWith(0L);
    }
  }

  @Test
  void createsATopicWhoseOnlyLeaderRefusesTheLogin() {
    var refusal = new KafkaFutureImpl<ListOffsetsResult.ListOffsetsResultInfo>();
    refusal.completeExceptionally(new SaslAuthenticationException("Authentication failed"));
    WriterTest.Interceptor refuseListing =
        (_, _) -> new ListOffsetsResult(Map.of(new TopicPartition("unreadable", 0), refusal));
    try (SourceTopics topics =
        new SourceTopics(
            Settings.DEFAULTS,
            cluster.catalog,
            properties ->
                WriterTest.intercept(
                    Admin.class, Admin.create(properties), "listOffsets", refuseListing))) {
      assertThat(
              topics.createTopicIfMissing(createTableWithoutTopic(cluster.catalog, "unreadable")))
          .isTrue();
    }
  }

  @Test
  void signsInAgainOnceKafkaAcceptsThePassword(@TempDir Path directory) {
    Map<String, String> settings = Map.of("kafka.password", "right-secret");
    AtomicBoolean isRefused = new AtomicBoolean(true);
    // Like a client that has cached a refusal, one with a wrong password never recovers.
    Function<Map<String, Object>, Admin> adminFactory =
        properties -> {
          if (isRefused.get()) {
            properties.compute(
                "sasl.jaas.config", (_, login) -> login.toString().replace("right-", "wrong-"));
          }
          return Admin.create(properties);
        };
    try (TestCluster secured = new TestCluster(directory, settings);
        SourceTopics topics =
            new SourceTopics(new Settings(settings), secured.catalog, adminFactory)) {
      secured.createTable("secured", 1);
      assertThatThrownBy(() -> topics.findTopic("secured"))
          .hasMessageContaining("Authentication failed");

      isRefused.set(false);

      IngestAdmin admin = new IngestAdmin(secured.catalog, topics);
      waitUntil("an end offset", () -> admin.listPartitions().getFirst().endOffset() != null);
    }
  }

  @Test
  void createsAndOwnsATopicWithoutThePermissionToDescribeOptions() {
    WriterTest.Interceptor hideMetadata =
        (call, _) ->
            new CreateTopicsResult(
                Map.of(
                    "restricted",
                    ((CreateTopicsResult) call.call())
                        .all()
                        .thenApply(
                            _ ->
                                new CreateTopicsResult.TopicMetadataAndConfig(
                                    new TopicAuthorizationException("No DescribeConfigs"))))) {};
    try (SourceTopics topics =
        new SourceTopics(
            Settings.DEFAULTS,
            cluster.catalog,
            properties ->
                WriterTest.intercept(
                    Admin.class, Admin.create(properties), "createTopics", hideMetadata))) {
      topics.createTopicIfMissing(createTableWithoutTopic(cluster.catalog, "restricted"));

      assertThat(
              topics.isOwnedTopic(
                  topics.getOrCreateTopic(cluster.getTable("restricted").getDefinition())))
          .isTrue();
    }
  }

  @Test
  void createsATopicAfterABrokerHasFinishedShuttingDown() {
    AtomicInteger attemptCount = new AtomicInteger();
    // The only broker refuses two replicas as three brokers refuse three during a shutdown.
    WriterTest.Interceptor refuseFirstAttempts =
        (call, _) ->
            attemptCount.incrementAndGet() > 2
                ? call.call()
                : cluster
                    .topics
                    .getAdmin()
                    .createTopics(List.of(new NewTopic("retried", 1, (short) 2)));
    try (SourceTopics topics =
        new SourceTopics(
            Settings.DEFAULTS,
            cluster.catalog,
            properties ->
                WriterTest.intercept(
                    Admin.class, Admin.create(properties), "createTopics", refuseFirstAttempts))) {
      topics.createTopicIfMissing(createTableWithoutTopic(cluster.catalog, "retried"));

      assertThat(waitForTopic("retried").partitionCount()).isEqualTo(1);
    }
  }

  @Test
  void returnsOnlyAfterTheBrokerHasCreatedEveryNewPartition() {
    cluster.createTable("wide", 200);
    assertThat(countPartitionDirectories("wide")).isEqualTo(200);

    cluster.topics.increasePartitionCount(waitForTopic("wide"), 300);
    assertThat(countPartitionDirectories("wide")).isEqualTo(300);
  }

  @Test
  void followsTheOnlyBrokerToAnotherPort() {
    cluster.createTable("moved", 2);
    cluster.startWriter("a");
    cluster.produceIds("moved", 2, 0, 10);
    cluster.assertIds("moved", LongStream.range(0, 10));

    cluster.restartKafkaOnAnotherPort();

    cluster.produceIds("moved", 2, 10, 20);
    cluster.assertIds("moved", LongStream.range(0, 20));
    assertThat(cluster.topics.findTopic("moved")).isPresent();
  }

  @Test
  void listsManyTablesWithinOneTimeoutWhileKafkaHangs() throws IOException {
    try (ServerSocket silentBroker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        TestCluster client =
            new TestCluster(
                Map.of("kafka.bootstrap_servers", "localhost:" + silentBroker.getLocalPort()))) {
      for (int index = 0; index < 1000; index++) {
        createTableWithoutTopic(client.catalog, "table_" + index);
      }

      assertThat(CompletableFuture.supplyAsync(client.admin::listPartitions))
          .succeedsWithin(Duration.ofSeconds(30))
          .satisfies(
              statuses ->
                  assertThat(statuses)
                      .hasSize(1000)
                      .allMatch(status -> status.state().equals("unavailable")));
    }
  }

  /** Fails the write of the property with {@code keyPrefix}, after it if {@code isWritten}. */
  private static void failCreation(String name, String keyPrefix, boolean isWritten) {
    TableDefinition table = createTableWithoutTopic(cluster.catalog, name);
    Catalog failing =
        WriterTest.intercept(
            Catalog.class,
            cluster.catalog,
            "compareAndSetProperty",
            (call, arguments) -> {
              if (!arguments[0].toString().startsWith(keyPrefix)) {
                return call.call();
              }
              if (isWritten) {
                call.call();
              }
              throw new LogLakeException(ErrorCode.UNAVAILABLE, "Injected failure");
            });
    try (SourceTopics topics = new SourceTopics(Settings.DEFAULTS, failing)) {
      assertThatThrownBy(() -> topics.createTopicIfMissing(table))
          .hasMessageContaining("Injected failure");
    }
  }

  private static TableDefinition createTableWithoutTopic(Catalog catalog, String name) {
    return catalog.createTable(
        name,
        List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
        Map.of("kafka_partitions", "1"));
  }

  private static int countPartitionDirectories(String topicName) {
    return logDirectory.toFile().list((_, name) -> name.startsWith(topicName + "-")).length;
  }

  private static SourceTopics.Topic waitForTopic(String name) {
    waitUntil("topic " + name, () -> cluster.topics.findTopic(name).isPresent());
    return cluster.topics.findTopic(name).orElseThrow();
  }
}
