package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.Futures;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.ingest.SourceTopics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.TopicDescription;
import org.junit.jupiter.api.Test;

/** A topic in the user's Kafka gets its replicas even while a broker is down. */
class TopicReplicationTest {
  @Test
  void countsABrokerThatIsDown() {
    LocalCatalog catalog = new LocalCatalog();
    try (TestCluster cluster =
            TestCluster.start(
                TestCluster.SMALL.withNodeCount(Role.KAFKA, 3).withResources(4, 8L << 30));
        SourceTopics topics =
            new SourceTopics(
                new Settings(Map.of("kafka.bootstrap_servers", cluster.getStatus().kafka())),
                catalog)) {
      TableDefinition table =
          catalog.createTable(
              "events",
              List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, true)),
              Map.of("kafka_partitions", "1"));
      cluster.getLocalCluster().stopNodes(List.of("kafka-3"));
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> Futures.await(topics.getAdmin().describeCluster().nodes()).size() == 2);

      TopicDescription topic =
          await()
              .atMost(TestCluster.TIMEOUT)
              .ignoreExceptions()
              .until(
                  () -> {
                    topics.createTopicIfMissing(table);
                    return Futures.await(
                            topics.getAdmin().describeTopics(List.of("events")).allTopicNames())
                        .get("events");
                  },
                  Objects::nonNull);

      assertThat(topic.partitions().getFirst().replicas()).hasSize(3);
    }
  }
}
