package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import com.yammer.metrics.core.Gauge;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.server.metrics.KafkaYammerMetrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The memory that requests hold in a broker. */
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

  @Test
  void recoversFromClientsThatStopWithinARequest(@TempDir Path directory) throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1);
        Closer sockets = Closer.create()) {
      cluster.checkInterval = Duration.ofMillis(100);
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1)));
      HostAndPort address =
          HostAndPort.fromString(cluster.getRegistry().getBroker(1).clientAddress());
      List<Socket> clients = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        clients.add(sockets.register(new Socket(address.getHost(), address.getPort())));
        clients.getLast().getOutputStream().write(Ints.toByteArray(30 << 20));
      }
      clients.getFirst().setSoTimeout(120_000);

      assertThat(clients.getFirst().getInputStream().read()).isEqualTo(-1);

      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 1);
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
