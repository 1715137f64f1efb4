package io.loglake.writer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.RestoreKeys;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.core.table.TableChange;
import io.loglake.ingest.SourceTopics;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentRollerTest {
  private static final String TABLE_NAME = "events";
  private static final long RECORD_COUNT = 10;

  @Test
  void changesAnExternalTopicOnlyAfterARestoredCatalogAdoptsIt(@TempDir Path directory)
      throws Exception {
    try (var kafka = new ExternalKafka(directory);
        var cluster = new TestCluster(Map.of("kafka.bootstrap_servers", kafka.getAddress()))) {
      cluster.createTable(TABLE_NAME, 1);
      cluster.startWriter(
          "a",
          cluster.catalog.createClient("a"),
          cluster.store,
          Map.of("writer.checkpoint_interval", "100ms"));
      cluster.produceIds(TABLE_NAME, 1, 0, RECORD_COUNT);
      cluster.assertIds(TABLE_NAME, LongStream.range(0, RECORD_COUNT));
      cluster.stopWriters();
      truncateTable(cluster);
      Map<String, String> originalOptions = cluster.topics.readTopicOptions(TABLE_NAME);
      SegmentRoller roller = createRollerOfRestoredCatalog(cluster, kafka, directory);

      roller.rollSegments();

      // The broker applies metadata in order, so it then knows every earlier change of options.
      cluster.createForeignTopic("barrier", Map.of());
      assertThat(cluster.topics.readTopicOptions(TABLE_NAME)).isEqualTo(originalOptions);
      assertThat(readEndOffset(cluster)).isEqualTo(RECORD_COUNT);

      cluster.catalog.compareAndSetProperty(RestoreKeys.ORIGINAL_CLUSTER_KEY, 0, "");

      TestCluster.waitUntil(
          "the aborted transaction",
          () -> {
            roller.rollSegments();
            return readEndOffset(cluster) > RECORD_COUNT;
          });
      assertThat(cluster.topics.readTopicOptions(TABLE_NAME)).containsEntry("segment.ms", "5000");
    }
  }

  private static void truncateTable(TestCluster cluster) {
    var change =
        new Catalog.FileChange(
            cluster.getTable(TABLE_NAME).getDefinition(),
            TableChange.Operation.TRUNCATE,
            List.of(),
            List.of(),
            List.of(),
            List.of());
    cluster.catalog.changeDefinitions(batch -> batch.changeFiles(change));
    assertThat(cluster.getTable(TABLE_NAME).getErasureVersion()).isPositive();
  }

  private static long readEndOffset(TestCluster cluster) {
    SourceTopics.Topic topic = cluster.topics.findTopic(TABLE_NAME).orElseThrow();
    return cluster
        .topics
        .getOffsets()
        .listOffsets(topic, OffsetSpec.latest(), Duration.ofSeconds(30))
        .get(0);
  }

  private static SegmentRoller createRollerOfRestoredCatalog(
      TestCluster cluster, ExternalKafka kafka, Path directory) {
    Catalog restored =
        Reflection.newProxy(
            Catalog.class,
            (_, method, arguments) ->
                method.getName().equals("isRestored")
                    ? true
                    : method.invoke(cluster.catalog, arguments));
    var settings =
        new Settings(
            Map.of("kafka.bootstrap_servers", kafka.getAddress(), "kafka.trim_delay", "1s"));
    var node =
        new NodeContext("a", directory, settings, 1, 0, 0, Clock.systemUTC(), cluster.meters);
    return new SegmentRoller(
        new WriterContext(
            node, restored, cluster.topics, null, null, null, null, 0, Duration.ZERO));
  }
}
