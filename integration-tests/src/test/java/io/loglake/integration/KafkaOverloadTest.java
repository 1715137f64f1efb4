package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import io.loglake.core.cluster.Role;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Produce requests that together exceed the heap of a Kafka node. */
class KafkaOverloadTest {
  private static final int PRODUCER_COUNT = 40;

  @Test
  void acknowledgesManyLargeBatchesThatArriveTogether() throws SQLException {
    try (TestCluster cluster = TestCluster.start(TestCluster.SMALL.withNodeCount(Role.WRITER, 0))) {
      cluster.execute("CREATE TABLE events (id BIGINT) WITH (kafka_partitions = '1')");
      String value = "x".repeat(14_000_000);
      Map<String, Object> properties =
          Map.of(
              "max.request.size",
              15_000_000,
              "batch.size",
              15_000_000,
              "linger.ms",
              60_000,
              "request.timeout.ms",
              120_000,
              "delivery.timeout.ms",
              180_000);
      List<KafkaProducer<String, String>> producers =
          Stream.generate(() -> cluster.createProducer(properties)).limit(PRODUCER_COUNT).toList();
      var results =
          producers.stream()
              .map(producer -> producer.send(new ProducerRecord<>("events", value)))
              .toList();

      // Closing a producer sends its batch.
      try (ExecutorService executor = Executors.newCachedThreadPool()) {
        producers.forEach(producer -> executor.execute(producer::close));
      }

      assertThat(results.stream().map(result -> Futures.await(result).offset()).distinct())
          .hasSize(PRODUCER_COUNT);
    }
  }
}
