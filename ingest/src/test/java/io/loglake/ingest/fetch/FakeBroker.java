package io.loglake.ingest.fetch;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Serves one topic over Kafka's protocol, from a log and metadata that the test sets. */
final class FakeBroker implements AutoCloseable {
  static final String TOPIC = "events";
  static final Uuid TOPIC_ID = new Uuid(1, 1);
  private static final String HOST = "127.0.0.1";
  static final int MAX_RESPONSE_BATCH_COUNT = 3;

  volatile List<RecordBatch> log = List.of();
  volatile long logStartOffset;
  volatile int maxBatchCount = MAX_RESPONSE_BATCH_COUNT;
  volatile int leaderId;
  volatile int leaderEpoch;
  volatile short maxFetchVersion = ApiKeys.FETCH.latestVersion();

  /** Whether responses have no records, as during a throttled read from tiered storage. */
  volatile boolean omitsRecords;

  /** The answer to every fetch whose last fetched epoch follows the epoch of this value. */
  volatile FetchResponseData.@Nullable EpochEndOffset divergingEpoch;

  /** The transaction index, by the offset of each abort marker. */
  volatile NavigableMap<Long, FetchResponseData.AbortedTransaction> abortedTransactions =
      new TreeMap<>();

  volatile boolean refusesLogins;
  volatile int maxLoginCount = Integer.MAX_VALUE;
  final AtomicInteger loginCount = new AtomicInteger();

  /** All partitions share {@link #log}. Their leaders' ids ascend from {@link #leaderId}. */
  volatile int partitionCount = 1;

  private final List<FakeBroker> replicas;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final ServerSocket serverSocket = new ServerSocket(0, 0, InetAddress.ofLiteral(HOST));

  /** {@code replicas} are in sync, and the index of each is its broker id. */
  FakeBroker(List<FakeBroker> replicas) throws IOException {
    this.replicas = replicas;
    Thread.startVirtualThread(this::serveConnection);
  }

  String getAddress() {
    return HOST + ":" + serverSocket.getLocalPort();
  }

  /** Closes all connections before any request reads {@code newLog}. */
  synchronized void restartWithLog(List<RecordBatch> newLog) throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    log = newLog;
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
  }

  private void serveConnection() {
    try (Socket socket = serverSocket.accept()) {
      Thread.startVirtualThread(this::serveConnection);
      sockets.add(socket);
      socket.setTcpNoDelay(true);
      var input = new DataInputStream(socket.getInputStream());
      var output = new DataOutputStream(socket.getOutputStream());
      while (true) {
        byte[] request = new byte[input.readInt()];
        input.readFully(request);
        byte[] response = handleRequest(ByteBuffer.wrap(request));
        output.writeInt(response.length);
        output.write(response);
      }
    } catch (IOException _) {
      // The client or the test closed the socket.
    }
  }

  private byte[] handleRequest(ByteBuffer request) {
    RequestHeader header = RequestHeader.parse(request);
    ApiMessage response =
        switch (header.apiKey()) {
          case API_VERSIONS -> {
            var versions =
                ApiVersionsResponse.filterApis(ApiMessageType.ListenerType.BROKER, false, false);
            versions.find(ApiKeys.FETCH.id).setMaxVersion(maxFetchVersion);
            yield new ApiVersionsResponseData().setApiKeys(versions);
          }
          case SASL_HANDSHAKE -> new SaslHandshakeResponseData().setMechanisms(List.of("PLAIN"));
          case SASL_AUTHENTICATE -> {
            Errors error =
                loginCount.incrementAndGet() > maxLoginCount || refusesLogins
                    ? Errors.SASL_AUTHENTICATION_FAILED
                    : Errors.NONE;
            yield new SaslAuthenticateResponseData()
                .setErrorCode(error.code())
                .setErrorMessage(error.message());
          }
          case METADATA -> createMetadataResponse();
          case FETCH ->
              createFetchResponse(
                  new FetchRequestData(new ByteBufferAccessor(request), header.apiVersion()));
          default -> throw new IllegalArgumentException("Unexpected request " + header);
        };
    ResponseHeader responseHeader = header.toResponseHeader();
    return Utils.toArray(
        RequestUtils.serialize(
            responseHeader.data(), responseHeader.headerVersion(), response, header.apiVersion()));
  }

  private MetadataResponseData createMetadataResponse() {
    var response = new MetadataResponseData();
    var partition =
        new MetadataResponseData.MetadataResponsePartition()
            .setLeaderId(leaderId)
            .setLeaderEpoch(leaderEpoch);
    for (int id = 0; id < replicas.size(); id++) {
      partition.replicaNodes().add(id);
      partition.isrNodes().add(id);
      var broker = new MetadataResponseData.MetadataResponseBroker().setNodeId(id).setHost(HOST);
      response.brokers().add(broker.setPort(replicas.get(id).serverSocket.getLocalPort()));
    }
    var topic = new MetadataResponseData.MetadataResponseTopic().setName(TOPIC);
    for (int index = 0; index < partitionCount; index++) {
      topic
          .partitions()
          .add(partition.duplicate().setPartitionIndex(index).setLeaderId(leaderId + index));
    }
    response.topics().add(topic);
    return response;
  }

  private synchronized FetchResponseData createFetchResponse(FetchRequestData request) {
    var partition = request.topics().getFirst().partitions().getFirst();
    long offset = partition.fetchOffset();
    long endOffset = log.getLast().nextOffset();
    var data = new FetchResponseData.PartitionData().setRecords(MemoryRecords.EMPTY);
    data.setPartitionIndex(partition.partition());
    if (partition.currentLeaderEpoch() < leaderEpoch) {
      data.setErrorCode(Errors.FENCED_LEADER_EPOCH.code());
    } else if (partition.currentLeaderEpoch() > leaderEpoch) {
      data.setErrorCode(Errors.UNKNOWN_LEADER_EPOCH.code());
    } else if (divergingEpoch instanceof FetchResponseData.EpochEndOffset diverging
        && partition.lastFetchedEpoch() == diverging.epoch() + 1) {
      data.setDivergingEpoch(diverging);
    } else if (offset < logStartOffset || offset > endOffset) {
      data.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
    } else {
      if (offset == endOffset) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(request.maxWaitMs()));
      }
      ByteBuffer bytes = ByteBuffer.allocate(log.stream().mapToInt(RecordBatch::sizeInBytes).sum());
      log.stream()
          .dropWhile(batch -> batch.lastOffset() < offset)
          .limit(omitsRecords ? 0 : maxBatchCount)
          .forEach(batch -> batch.writeTo(bytes));
      data.setLogStartOffset(logStartOffset)
          .setHighWatermark(endOffset)
          .setLastStableOffset(endOffset)
          .setAbortedTransactions(List.copyOf(abortedTransactions.tailMap(offset).values()))
          .setRecords(MemoryRecords.readableRecords(bytes.flip()));
    }
    var topic = new FetchResponseData.FetchableTopicResponse().setTopic(TOPIC).setTopicId(TOPIC_ID);
    return new FetchResponseData().setResponses(List.of(topic.setPartitions(List.of(data))));
  }
}
