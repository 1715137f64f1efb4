package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;

import io.loglake.core.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatchedBrokerTest {
  @Test
  void writesTheCommitMarkerOnceThePartitionHasALeader(@TempDir Path directory) throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(3)));
      Map<String, Object> properties = cluster.createClientProperties();
      properties.put("transactional.id", "producer");
      properties.put("transaction.timeout.ms", 600_000);
      properties.put("max.block.ms", 180_000);
      try (var producer =
          new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
        producer.initTransactions();
        producer.beginTransaction();
        Futures.await(producer.send(new ProducerRecord<>(TOPIC, new byte[1])));
        cluster.stopNodes(3);

        producer.commitTransaction();
      }
      cluster.startNodes(3);

      // The marker has an offset of its own.
      cluster.waitForRecordCount(0, 2);
    }
  }
}
