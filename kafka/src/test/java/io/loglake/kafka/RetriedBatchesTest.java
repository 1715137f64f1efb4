package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.net.HostAndPort;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends produce requests directly, so that the test chooses the sequence numbers. */
class RetriedBatchesTest {
  /** The last version that identifies a topic by name. */
  private static final short PRODUCE_VERSION = 12;

  private static final Response OUT_OF_ORDER =
      new Response(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, -1);

  private KafkaTestCluster cluster;

  private record Response(Errors error, long baseOffset) {}

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new KafkaTestCluster(directory, 1);
    cluster.startControllers();
    cluster.createTopic(List.of(List.of(1)));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void acknowledgesRetriesAfterARestart() throws IOException {
    produceBatch(1, 0, 0, 2);
    produceBatch(1, 0, 2, 3);
    cluster.stopNodes(1);
    cluster.startNodes(1);

    assertEquals(new Response(Errors.NONE, 0), produceBatch(1, 0, 0, 2));
    assertEquals(new Response(Errors.NONE, 2), produceBatch(1, 0, 2, 3));
    assertEquals(new Response(Errors.NONE, 5), produceBatch(1, 0, 5, 1));
  }

  @Test
  void acknowledgesAnOldRetryOnlyIfTheLogHasItsBatch() throws IOException {
    for (int sequence = 0; sequence < 20; sequence += 2) {
      produceBatch(1, 0, sequence, 2);
      if (sequence == 6) {
        for (UnifiedLog log : cluster.getNode(1).service().findKafka().orElseThrow().getLogs()) {
          log.roll();
        }
      }
    }

    assertEquals(new Response(Errors.NONE, 2), produceBatch(1, 0, 2, 2));
    assertEquals(new Response(Errors.NONE, 8), produceBatch(1, 0, 8, 2));
    assertEquals(OUT_OF_ORDER, produceBatch(1, 0, 2, 3), "another record count");
    assertEquals(OUT_OF_ORDER, produceBatch(1, 0, 22, 2), "a sequence gap");
    assertEquals(new Response(Errors.NONE, 20), produceBatch(2, 0, 2, 2));
    assertEquals(OUT_OF_ORDER, produceBatch(2, 0, 0, 2), "another producer");
    assertEquals(new Response(Errors.NONE, 22), produceBatch(1, 1, 0, 1));
    assertEquals(OUT_OF_ORDER, produceBatch(1, 1, 2, 2), "another epoch");
  }

  /** Returns the first response that is not a retriable error. */
  private Response produceBatch(long producerId, int epoch, int baseSequence, int recordCount) {
    SimpleRecord[] records = new SimpleRecord[recordCount];
    // Kafka expires a producer whose last record is a day old.
    Arrays.fill(records, new SimpleRecord(System.currentTimeMillis(), new byte[1]));
    AtomicReference<Response> response = new AtomicReference<>();
    KafkaTestCluster.waitUntil(
        "a response of the leader",
        () -> {
          response.set(
              sendRequest(
                  MemoryRecords.withIdempotentRecords(
                      Compression.NONE, producerId, (short) epoch, baseSequence, records)));
          return !(response.get().error().exception() instanceof RetriableException);
        });
    return response.get();
  }

  private Response sendRequest(MemoryRecords records) throws IOException {
    ProduceRequestData data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(60_000);
    data.topicData()
        .add(
            new TopicProduceData()
                .setName(TOPIC)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
    RequestHeader header = new RequestHeader(ApiKeys.PRODUCE, PRODUCE_VERSION, "test", 1);
    byte[] request =
        Utils.toArray(new ProduceRequest(data, PRODUCE_VERSION).serializeWithHeader(header));
    HostAndPort address =
        HostAndPort.fromString(cluster.getRegistry().getBroker(1).clientAddress());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(request.length);
      output.write(request);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      ByteBuffer buffer = ByteBuffer.wrap(input.readNBytes(input.readInt()));
      var response = (ProduceResponse) AbstractResponse.parseResponse(buffer, header);
      var partition = response.data().responses().iterator().next().partitionResponses().getFirst();
      return new Response(Errors.forCode(partition.errorCode()), partition.baseOffset());
    }
  }
}
