package io.loglake.kafka;

import io.loglake.core.Futures;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Produces a log with one entry in its transaction index. */
public final class TestTransactions {
  /** The last byte of the entry's producer id, and of its first offset. */
  public static final int PRODUCER_ID_INDEX = 9;

  static final int FIRST_OFFSET_INDEX = 17;

  /** A response with such a record has no room for its marker. */
  public static final int LARGE_RECORD_BYTES = 3 << 20;

  private TestTransactions() {}

  /** Commits offset 0, aborts offset 2 and commits offset 4. The odd offsets are markers. */
  public static void produceTransactions(
      Map<String, Object> clientProperties, int partition, int recordBytes) {
    Map<String, Object> properties = new HashMap<>(clientProperties);
    properties.put("transactional.id", "producer-" + partition);
    properties.put("max.request.size", 2 * LARGE_RECORD_BYTES);
    try (var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      producer.initTransactions();
      for (int index = 0; index < 3; index++) {
        producer.beginTransaction();
        Futures.await(
            producer.send(
                new ProducerRecord<>(
                    KafkaTestCluster.TOPIC, partition, null, new byte[recordBytes])));
        if (index == 1) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }
  }
}
