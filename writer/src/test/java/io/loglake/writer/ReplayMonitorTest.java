package io.loglake.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.ReplayProgress;
import io.loglake.core.Futures;
import io.loglake.core.config.Settings;
import io.loglake.core.table.SourcePosition;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restored table is complete once it has the records that Kafka had after the restore. */
class ReplayMonitorTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** A monitor would check the replays of the other tests too. */
  @AfterEach
  void deleteReplays() {
    ReplayProgress.listAll(cluster.catalog)
        .forEach(replay -> replay.deleteProperty(cluster.catalog));
  }

  @Test
  void completesAtASnapshotWithEveryEarlierRecord() {
    long tableId = createPendingTable("replayed", 2);
    new ReplayMonitor(cluster.catalog, cluster.topics).updateReplays();
    assertThat(getReplay(tableId).isPending()).isTrue();

    cluster.startWriter("writer");
    try {
      TestCluster.waitUntil("the replay is complete", () -> !getReplay(tableId).isPending());
    } finally {
      cluster.stopWriters();
    }

    try (CatalogSnapshot snapshot =
        cluster.catalog.openSnapshot(getReplay(tableId).completeSnapshotId())) {
      assertThat(snapshot.getTable("replayed").getRowCount()).isEqualTo(100);
    }
  }

  @Test
  void doesNotWaitForAStoppedPartition() {
    long tableId = createPendingTable("stopped", 1);
    String topicId = cluster.topics.findTopic("stopped").orElseThrow().topicId();
    var position = new SourcePosition(topicId, 0, 0);
    cluster.catalog.resetSourcePositions(tableId, Map.of(), Map.of(0, position));
    var monitor = new ReplayMonitor(cluster.catalog, cluster.topics);
    monitor.updateReplays();
    assertThat(getReplay(tableId).isPending()).isTrue();

    new StoppedPartition(0, position, "test").publish(cluster.catalog, cluster.getTable("stopped"));

    TestCluster.waitUntil(
        "the replay is complete",
        () -> {
          monitor.updateReplays();
          return !getReplay(tableId).isPending();
        });
  }

  @Test
  void doesNotWaitForADeletedTopic() {
    long tableId = createPendingTable("deleted", 1);
    String topicId = cluster.topics.findTopic("deleted").orElseThrow().topicId();
    cluster.catalog.resetSourcePositions(
        tableId, Map.of(), Map.of(0, new SourcePosition(topicId, 0, 0)));
    var monitor = new ReplayMonitor(cluster.catalog, cluster.topics);
    monitor.updateReplays();
    assertThat(getReplay(tableId).isPending()).isTrue();

    Futures.await(cluster.topics.getAdmin().deleteTopics(List.of("deleted")).all());
    TestCluster.waitUntil(
        "the topic is deleted", () -> cluster.topics.findTopic("deleted").isEmpty());
    monitor.updateReplays();

    assertThat(getReplay(tableId).isPending()).isFalse();
  }

  @Test
  void waitsIfOnlyAStaleBrokerLacksTheTopic() {
    long tableId = createPendingTable("unknown", 1);
    String topicId = cluster.topics.findTopic("unknown").orElseThrow().topicId();
    cluster.catalog.resetSourcePositions(
        tableId, Map.of(), Map.of(0, new SourcePosition(topicId, 0, 0)));
    var missing = cluster.topics.getAdmin().describeTopics(List.of("missing"));

    updateReplaysWithResult("describeTopics", missing);

    assertThat(getReplay(tableId).isPending()).as("replay is pending").isTrue();
  }

  @Test
  void waitsIfOnlyAStaleBrokerHasAnEarlierTopicOfTheName() {
    long tableId = createPendingTable("replaced", 1);
    var earlier = cluster.topics.getAdmin().describeTopics(List.of("replaced"));
    String earlierId =
        Futures.await(earlier.allTopicNames()).values().iterator().next().topicId().toString();
    Futures.await(cluster.topics.getAdmin().deleteTopics(List.of("replaced")).all());
    TestCluster.waitUntil(
        "the topic is deleted", () -> cluster.topics.findTopic("replaced").isEmpty());
    String topicId =
        cluster.topics.getOrCreateTopic(cluster.getTable("replaced").getDefinition()).topicId();
    cluster.catalog.resetSourcePositions(
        tableId, Map.of(), Map.of(0, new SourcePosition(topicId, 0, 0)));

    updateReplaysWithResult("describeTopics", earlier);

    assertThat(getReplay(tableId).isPending()).isTrue();
    assertThat(cluster.topics.isTopicDeleted("replaced", earlierId)).isTrue();
  }

  /** A broker that is cut off still names itself as the leader, and reports its old end offset. */
  @Test
  void trustsNoEndOffsetWhileTheControllerIsUnreachable() {
    long tableId = createPendingTable("cut_off", 1);
    String topicId = cluster.topics.findTopic("cut_off").orElseThrow().topicId();
    cluster.catalog.resetSourcePositions(
        tableId, Map.of(), Map.of(0, new SourcePosition(topicId, 100, 0)));
    var timeout = new KafkaFutureImpl<CreateTopicsResult.TopicMetadataAndConfig>();
    timeout.completeExceptionally(new TimeoutException("No controller"));

    updateReplaysWithResult("createTopics", new CreateTopicsResult(Map.of("cut_off", timeout)) {});
    assertThat(getReplay(tableId).isPending()).isTrue();

    new ReplayMonitor(cluster.catalog, cluster.topics).updateReplays();
    assertThat(getReplay(tableId).isPending()).isFalse();
  }

  /** Every call of the admin client's method {@code methodName} returns {@code result}. */
  private static void updateReplaysWithResult(String methodName, Object result) {
    try (SourceTopics stale =
        new SourceTopics(
            Settings.DEFAULTS,
            cluster.catalog,
            properties ->
                WriterTest.intercept(
                    Admin.class, Admin.create(properties), methodName, (_, _) -> result))) {
      new ReplayMonitor(cluster.catalog, stale).updateReplays();
    }
  }

  private static long createPendingTable(String name, int partitionCount) {
    cluster.createTable(name, partitionCount);
    cluster.produceIds(name, partitionCount, 0, 100);
    long tableId = cluster.getTable(name).getDefinition().tableId();
    cluster.catalog.compareAndSetProperty(
        ReplayProgress.getKey(tableId), 0, ReplayProgress.PENDING_VALUE);
    return tableId;
  }

  private static ReplayProgress getReplay(long tableId) {
    return ReplayProgress.listAll(cluster.catalog).stream()
        .filter(replay -> replay.tableId() == tableId)
        .findFirst()
        .orElseThrow();
  }
}
