package io.loglake.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import io.loglake.core.config.Settings;
import io.loglake.core.table.SourcePosition;
import io.loglake.testing.ExpectedFailure;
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
      assertThat(new IngestAdmin(cluster.catalog, topics).resumePartitions("returning", _ -> {}))
          .isOne();
    }
    cluster.produceIds("returning", 1, 2, 4);

    cluster.admin.resumePartitions("returning", _ -> {});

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

    cluster.admin.resumePartitions("successor", _ -> {});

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
        new IngestAdmin(cluster.catalog, topics).resumePartitions(name, _ -> {});
      }
      var lifecycle = new TopicLifecycle(cluster.catalog, topics);
      lifecycle.prepareDrop(cluster.getTable(name));
      cluster.catalog.dropTable(name);
      cluster.createTable(name, 1);
      if (startsAtEarliest) {
        cluster.catalog.setTableOptions(name, Map.of("kafka_start", "earliest"));
      }
      assertThat(lifecycle.commitStartOffsets(cluster.getTable(name), interim)).isTrue();
    }
    cluster.produceIds(name, 1, 2, 4);

    assertThat(cluster.admin.resumePartitions(name, _ -> {})).isOne();

    cluster.startWriter("a");
    cluster.assertIds(name, LongStream.range(expectedFirstId, 4));
  }

  @Test
  @ExpectedFailure("N202")
  void keepsThePositionsInATopicThatAKafkaUpgradeGaveAnId() {
    String name = "upgraded";
    cluster.createTable(name, 1);
    cluster.produceIds(name, 1, 0, 4);
    cluster.catalog.resetSourcePositions(
        cluster.getTable(name).getDefinition().tableId(),
        Map.of(),
        Map.of(0, new SourcePosition(Uuid.ZERO_UUID.toString(), 2, 0)));

    assertThat(cluster.admin.resumePartitions(name, _ -> {})).isOne();

    assertThat(cluster.getTable(name).getSourcePositions().get(0).nextOffset()).isEqualTo(2);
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
    new TopicLifecycle(cluster.catalog, cluster.topics).prepareDrop(cluster.getTable(name));
    cluster.catalog.dropTable(name);
    cluster.createTable(name, 1);
    var lifecycle = new TopicLifecycle(cluster.catalog, cluster.topics);
    cluster.catalog.changeDefinitions(
        batch -> lifecycle.prepareCreate(cluster.getTable(name).getDefinition(), batch, _ -> {}));
  }
}
