package io.loglake.ingest.broker;

import static io.loglake.ingest.broker.KafkaTestCluster.TOPIC;
import static io.loglake.ingest.broker.KafkaTestCluster.waitUntil;

import com.yammer.metrics.core.Gauge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.server.metrics.KafkaYammerMetrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a broker retains of requests that it has answered. */
class BrokerMemoryTest {
  @Test
  void releasesTheFetchesOfIdlePartitions(@TempDir Path directory) throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1)));
      Map<String, Object> properties =
          Map.of(
              "bootstrap.servers",
              cluster.getRegistry().getBroker(1).clientAddress(),
              "fetch.max.wait.ms",
              10);

      try (var consumer =
          new KafkaConsumer<>(
              properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
        consumer.assign(List.of(new TopicPartition(TOPIC, 0)));
        waitUntil(
            "100 fetches",
            () ->
                consumer.poll(Duration.ofMillis(500)).isEmpty()
                    && consumer.metrics().values().stream()
                        .anyMatch(
                            metric ->
                                metric.metricName().name().equals("fetch-total")
                                    && (double) metric.metricValue() >= 100));
      }

      waitUntil("the release", () -> getRetainedFetchCount() <= 20);
    }
  }

  private static int getRetainedFetchCount() {
    return KafkaYammerMetrics.defaultRegistry().allMetrics().entrySet().stream()
        .filter(
            entry ->
                entry.getKey().getMBeanName().endsWith("name=PurgatorySize,delayedOperation=Fetch"))
        .mapToInt(entry -> (Integer) ((Gauge<?>) entry.getValue()).value())
        .findFirst()
        .orElseThrow();
  }
}
