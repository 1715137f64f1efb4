package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends produce requests directly, so that the test chooses the sequence numbers. */
class RetriedBatchesTest {
  /** The last version whose transactions share an epoch, as those of librdkafka do. */
  private static final short PRODUCE_VERSION = 11;

  private static final String TRANSACTIONAL_ID = "application";

  private static final Response OUT_OF_ORDER =
      new Response(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, -1);

  private static final Response NOT_APPENDED = new Response(Errors.NOT_ENOUGH_REPLICAS, -1);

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

  /** The batch with sequence number 0 got a retriable error, for example from an earlier leader. */
  @Test
  void storesNoBatchBeforeTheFirstOfANewProducer() throws IOException {
    produceBatch(2, 0, 0, 1);

    assertEquals(-1, sendBatch(createBatch(1, 0, 1, 1)).baseOffset(), "the overtaking batch");
    assertEquals(NOT_APPENDED, sendBatch(createBatch(1, 0, 2, 1)));
    for (int sequence = 0; sequence < 3; sequence++) {
      assertEquals(
          new Response(Errors.NONE, sequence + 1), sendBatch(createBatch(1, 0, sequence, 1)));
    }
  }

  @Test
  void refusesALaterBatchAgainIfTheRetryOfTheFirstMetAFullDisk() throws IOException {
    produceBatch(2, 0, 0, 1);
    assertEquals(NOT_APPENDED, sendBatch(createBatch(1, 0, 1, 1)));
    KafkaTestCluster.TestDisk disk = cluster.getNode(1).disk();
    LongSupplier usableBytes = disk.usableBytes;
    // Below the reserve of 1 GiB, but above the half at which Kafka stops.
    disk.usableBytes = () -> 900 << 20;
    assertEquals(Errors.KAFKA_STORAGE_ERROR, sendBatch(createBatch(1, 0, 0, 1)).error());
    disk.usableBytes = usableBytes;

    assertEquals(-1, sendBatch(createBatch(1, 0, 1, 1)).baseOffset());
    assertEquals(new Response(Errors.NONE, 1), produceBatch(1, 0, 0, 1));
  }

  @Test
  void acceptsAForgottenProducerFromItsFirstRetry() throws IOException {
    produceBatch(2, 0, 0, 1);

    assertEquals(NOT_APPENDED, sendBatch(createBatch(1, 0, 6, 1)));
    assertEquals(NOT_APPENDED, sendBatch(createBatch(1, 0, 7, 1)));
    for (int sequence = 5; sequence < 8; sequence++) {
      assertEquals(
          new Response(Errors.NONE, sequence - 4), sendBatch(createBatch(1, 0, sequence, 1)));
    }
  }

  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {false, true})
  void acknowledgesATransactionalRetryOnlyWithinItsTransaction(boolean restarts)
      throws IOException {
    long producerId = initializeProducer();
    addPartition(producerId);
    for (int sequence = 0; sequence < 8; sequence++) {
      assertEquals(new Response(Errors.NONE, sequence), produceInTransaction(producerId, sequence));
    }
    assertEquals(new Response(Errors.NONE, 1), produceInTransaction(producerId, 1));
    assertEquals(new Response(Errors.NONE, 6), produceInTransaction(producerId, 6));
    abortTransaction(producerId);
    // This succeeds only after the abort marker is written.
    addPartition(producerId);
    if (restarts) {
      cluster.stopNodes(1);
      cluster.startNodes(1);
    }

    for (int sequence : List.of(1, 6, 7)) {
      assertEquals(
          new Response(Errors.UNKNOWN_PRODUCER_ID, -1), produceInTransaction(producerId, sequence));
    }
    abortTransaction(producerId);
    addPartition(producerId);
    assertEquals(new Response(Errors.NONE, 10), produceInTransaction(producerId, 8));
    assertEquals(new Response(Errors.NONE, 10), produceInTransaction(producerId, 8));
    for (int sequence : List.of(1, 6, 7)) {
      assertEquals(-1, produceInTransaction(producerId, sequence).baseOffset());
    }
  }

  /** A read of the first segment fails, which makes the response a storage error. */
  @Test
  void readsOnlyTheBatchesSinceThePossibleOriginal() throws IOException {
    produceBatch(2, 0, 0, 1);
    UnifiedLog log =
        Iterables.getOnlyElement(cluster.getNode(1).service().findKafka().orElseThrow().getLogs());
    LogSegment firstSegment = log.activeSegment();
    log.roll();
    for (int sequence = 0; sequence < 8000; sequence += 1000) {
      produceBatch(1, 0, sequence, 1000);
    }
    firstSegment.log().channel().close();

    assertEquals(OUT_OF_ORDER, sendBatch(createBatch(1, 1, 1, 1)), "a new epoch");
    assertEquals(OUT_OF_ORDER, sendBatch(createBatch(2, 0, 2, 1)), "a sequence gap");
    assertEquals(new Response(Errors.NONE, 1), sendBatch(createBatch(1, 0, 0, 1000)));
    assertEquals(new Response(Errors.NONE, 1001), sendBatch(createBatch(1, 0, 1000, 1000)));
  }

  private long initializeProducer() {
    var lookup = new FindCoordinatorRequestData().setKeyType((byte) 1).setKey(TRANSACTIONAL_ID);
    waitForSuccess(new FindCoordinatorRequest.Builder(lookup).build((short) 3));
    var data =
        new InitProducerIdRequestData()
            .setTransactionalId(TRANSACTIONAL_ID)
            .setTransactionTimeoutMs(600_000);
    var response = waitForSuccess(new InitProducerIdRequest.Builder(data).build((short) 4));
    return ((InitProducerIdResponse) response).data().producerId();
  }

  private void addPartition(long producerId) {
    waitForSuccess(
        AddPartitionsToTxnRequest.Builder.forClient(
                TRANSACTIONAL_ID, producerId, (short) 0, List.of(new TopicPartition(TOPIC, 0)))
            .build((short) 3));
  }

  private void abortTransaction(long producerId) {
    var data =
        new EndTxnRequestData().setTransactionalId(TRANSACTIONAL_ID).setProducerId(producerId);
    waitForSuccess(new EndTxnRequest.Builder(data, false).build((short) 3));
  }

  private AbstractResponse waitForSuccess(AbstractRequest request) {
    AtomicReference<AbstractResponse> response = new AtomicReference<>();
    KafkaTestCluster.waitUntil(
        "the success of " + request.apiKey(),
        () -> {
          response.set(sendRequest(request));
          return response.get().errorCounts().keySet().equals(Set.of(Errors.NONE));
        });
    return response.get();
  }

  private Response produceInTransaction(long producerId, int sequence) {
    return produceBatch(
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, producerId, (short) 0, sequence, createRecords(1)));
  }

  private Response produceBatch(long producerId, int epoch, int baseSequence, int recordCount) {
    return produceBatch(createBatch(producerId, epoch, baseSequence, recordCount));
  }

  /** Returns the first response that is not a retriable error. */
  private Response produceBatch(MemoryRecords batch) {
    AtomicReference<Response> response = new AtomicReference<>();
    KafkaTestCluster.waitUntil(
        "a response of the leader",
        () -> {
          response.set(sendBatch(batch));
          return !(response.get().error().exception() instanceof RetriableException);
        });
    return response.get();
  }

  private static MemoryRecords createBatch(
      long producerId, int epoch, int baseSequence, int recordCount) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, producerId, (short) epoch, baseSequence, createRecords(recordCount));
  }

  private static SimpleRecord[] createRecords(int recordCount) {
    SimpleRecord[] records = new SimpleRecord[recordCount];
    // Kafka expires a producer whose last record is a day old.
    Arrays.fill(records, new SimpleRecord(System.currentTimeMillis(), new byte[1]));
    return records;
  }

  private Response sendBatch(MemoryRecords records) throws IOException {
    ProduceRequestData data =
        new ProduceRequestData()
            .setAcks((short) -1)
            .setTimeoutMs(60_000)
            .setTransactionalId(records.firstBatch().isTransactional() ? TRANSACTIONAL_ID : null);
    data.topicData()
        .add(
            new TopicProduceData()
                .setName(TOPIC)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
    var response = (ProduceResponse) sendRequest(new ProduceRequest(data, PRODUCE_VERSION));
    var partition = response.data().responses().iterator().next().partitionResponses().getFirst();
    return new Response(Errors.forCode(partition.errorCode()), partition.baseOffset());
  }

  private AbstractResponse sendRequest(AbstractRequest request) throws IOException {
    RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "test", 1);
    byte[] bytes = Utils.toArray(request.serializeWithHeader(header));
    HostAndPort address =
        HostAndPort.fromString(cluster.getRegistry().getBroker(1).clientAddress());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(bytes.length);
      output.write(bytes);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      return AbstractResponse.parseResponse(
          ByteBuffer.wrap(input.readNBytes(input.readInt())), header);
    }
  }
}
