package io.loglake.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.Futures;
import io.loglake.core.config.Settings;
import io.loglake.core.table.SourcePosition;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.TopicLifecycle;
import io.loglake.ingest.TopicOwnership;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's topic is replaced by another of the same name, and then returns. */
class ReturningTopicTest {
  private static TestCluster cluster;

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
  void resumesAfterTheSavedRecordsOfATopicThatReturns() {
    cluster.createTable("returning", 1);
    cluster.produceIds("returning", 1, 0, 2);
    cluster.startWriter("a");
    cluster.assertIds("returning", LongStream.range(0, 2));
    cluster.stopWriter("a");
    try (SourceTopics topics = createTopicsWithInterimTopic("returning")) {
      assertThat(cluster.resumeIngest(topics, "returning", Map.of())).isOne();
    }
    cluster.produceIds("returning", 1, 2, 4);

    cluster.resumeIngest("returning");

    cluster.startWriter("a");
    cluster.assertIds("returning", LongStream.range(0, 4));
  }

  @Test
  void startsAfterDroppedRecordsAlthoughAWriterFirstSeesAnotherTopic() {
    recreateAfterTwoRecords("first_seen");

    new TopicLifecycle(cluster.catalog, cluster.topics)
        .commitStartOffsets(
            cluster.getTable("first_seen"), new SourceTopics.Topic("first_seen", "interim", 1));

    assertThat(cluster.getTable("first_seen").getSourcePositions().get(0).nextOffset())
        .isEqualTo(2);
  }

  @Test
  void resumesAfterDroppedRecordsInATopicThatReturns() {
    recreateAfterTwoRecords("successor");
    cluster.catalog.resetSourcePositions(
        cluster.getTable("successor").getDefinition().tableId(),
        Map.of(),
        Map.of(0, new SourcePosition("interim", 0, -1)));

    cluster.resumeIngest("successor");

    assertThat(cluster.getTable("successor").getSourcePositions().get(0).nextOffset()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"false, false, 2", "true, false, 2", "true, true, 0"})
  void resumesAfterTheRowsOfATableThatWasDroppedOnAnInterimTopic(
      boolean resumesBeforeDrop, boolean startsAtEarliest, long expectedFirstId) {
    String name = "swapped_" + resumesBeforeDrop + "_" + startsAtEarliest;
    cluster.createTable(name, 1);
    cluster.produceIds(name, 1, 0, 2);
    String topicId = cluster.topics.findTopic(name).orElseThrow().topicId();
    cluster.catalog.resetSourcePositions(
        cluster.getTable(name).getDefinition().tableId(),
        Map.of(),
        Map.of(0, new SourcePosition(topicId, 2, 0)));
    try (SourceTopics topics = createTopicsWithInterimTopic(name)) {
      SourceTopics.Topic interim = topics.findTopic(name).orElseThrow();
      new TopicOwnership(cluster.catalog).recordOwnedTopic(name, interim.topicId());
      if (resumesBeforeDrop) {
        cluster.resumeIngest(topics, name, Map.of());
      }
      var lifecycle = new TopicLifecycle(cluster.catalog, topics);
      cluster.dropTable(topics, cluster.getTable(name), () -> {});
      cluster.createTable(name, 1);
      if (startsAtEarliest) {
        cluster.catalog.setTableOptions(name, Map.of("kafka_start", "earliest"));
      }
      assertThat(lifecycle.commitStartOffsets(cluster.getTable(name), interim)).isTrue();
    }
    cluster.produceIds(name, 1, 2, 4);

    assertThat(cluster.resumeIngest(name)).isOne();

    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(expectedFirstId, 4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsThePositionsInATopicThatAKafkaUpgradeGaveAnId(boolean hasFingerprint) {
    String name = "upgraded_" + hasFingerprint;
    saveTwoRecordsWithoutTopicId(name, hasFingerprint);
    cluster.produceIds(name, 1, 2, 4);

    assertThat(cluster.resumeIngest(name)).isOne();

    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(0, 4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsTheWholeTopicThatReplacedOneWithoutAnId(boolean hasFingerprint) {
    String name = "moved_" + hasFingerprint;
    saveTwoRecordsWithoutTopicId(name, hasFingerprint);
    Futures.await(cluster.topics.getAdmin().deleteTopics(List.of(name)).all());
    TestCluster.waitUntil("the deletion", () -> cluster.topics.findTopic(name).isEmpty());
    cluster.createForeignTopic(name, Map.of());
    cluster.produceIds(name, 1, 2, 6);

    assertThat(cluster.resumeIngest(name)).isOne();

    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(0, 6));
  }

  /** Before Kafka 3.1, a fetch from another topic of the same name can cause such a stop (N171). */
  @Test
  void repeatsNoRowAfterAStopThatAnotherTopicCaused() {
    String name = "falsely_stopped";
    cluster.createTable(name, 1);
    cluster.produceIds(name, 1, 0, 2);
    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(0, 2));
    cluster.stopWriter("a");
    var table = cluster.getTable(name);
    new StoppedPartition(
            0, table.getSourcePositions().get(0), "Kafka truncated the log to offset 0")
        .publish(cluster.catalog, table);
    cluster.produceIds(name, 1, 2, 4);

    assertThat(cluster.resumeIngest(name)).isOne();

    assertThat(cluster.getTable(name).getSourcePositions()).isEqualTo(table.getSourcePositions());
    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(0, 4));
  }

  @Test
  void refusesToContinueWithoutATopicIdAFingerprintOrRows() {
    cluster.createTable("rowless", 1);
    cluster.produceIds("rowless", 1, 0, 4);
    cluster.catalog.resetSourcePositions(
        cluster.getTable("rowless").getDefinition().tableId(),
        Map.of(),
        Map.of(0, new SourcePosition(Uuid.ZERO_UUID.toString(), 2, 0)));

    assertThatThrownBy(() -> cluster.resumeIngest("rowless"))
        .hasMessageContainingAll("offset from 0 to 2", "PARTITION p OFFSET n");
  }

  private static void saveTwoRecordsWithoutTopicId(String name, boolean hasFingerprint) {
    cluster.createForeignTopic(name, Map.of());
    cluster.createTable(name, 1);
    cluster.produceIds(name, 1, 0, 2);
    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(0, 2));
    cluster.stopWriter("a");
    var positions = cluster.getTable(name).getSourcePositions();
    var fingerprint = hasFingerprint ? positions.get(0).fingerprint() : null;
    cluster.catalog.resetSourcePositions(
        cluster.getTable(name).getDefinition().tableId(),
        positions,
        Map.of(0, new SourcePosition(Uuid.ZERO_UUID.toString(), 2, 0, fingerprint)));
  }

  /** Describes the topic {@code name} with the id of another topic. */
  private static SourceTopics createTopicsWithInterimTopic(String name) {
    String interimName = cluster.createForeignTopic("interim_" + name, Map.of()).name();
    var interim =
        Futures.await(
                cluster.topics.getAdmin().describeTopics(List.of(interimName)).allTopicNames())
            .get(interimName);
    var description =
        new DescribeTopicsResult(null, Map.of(name, KafkaFuture.completedFuture(interim))) {};
    return new SourceTopics(
        Settings.DEFAULTS,
        cluster.catalog,
        properties ->
            WriterTest.intercept(
                Admin.class, Admin.create(properties), "describeTopics", (_, _) -> description));
  }

  private static void recreateAfterTwoRecords(String name) {
    cluster.createTable(name, 1);
    cluster.produceIds(name, 1, 0, 2);
    cluster.dropTable(name);
    cluster.createTable(name, 1);
    var lifecycle = new TopicLifecycle(cluster.catalog, cluster.topics);
    cluster.catalog.changeDefinitions(
        batch -> lifecycle.prepareCreate(cluster.getTable(name).getDefinition(), batch, _ -> {}));
  }
}
