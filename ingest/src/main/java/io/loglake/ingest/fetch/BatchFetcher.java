package io.loglake.ingest.fetch;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the committed, still compressed batches of one topic over Kafka's own network client. It
 * replaces KafkaConsumer, which allocates about twice the size of each record (see
 * journal/ingest-hot-path.md). Not thread-safe.
 */
public final class BatchFetcher implements AutoCloseable {
  /**
   * The first version with which the broker checks for truncation, and the last with topic names.
   */
  private static final short FETCH_VERSION = 12;

  private static final int MIN_RESPONSE_BYTES = 512 << 10;
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MAX_PARTITION_BYTES = 2 << 20;
  private static final int MAX_WAIT_MILLIS = 300;
  private static final int REQUEST_TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_DELAY_MILLIS = 200;
  private static final long METADATA_MAX_AGE_MILLIS = 60_000;

  private static final Duration MAX_EPOCH_MISMATCH = Duration.ofSeconds(60);

  private final String topicName;
  private final Metrics metrics = new Metrics();
  private final ApiVersions apiVersions = new ApiVersions();
  private final Metadata metadata;
  private final NetworkClient client;
  private final LongConsumer byteCounter;

  /**
   * In fetch order. A partition that returned data goes last, so that a full response starves none.
   */
  private final Map<Integer, Cursor> cursors = new LinkedHashMap<>();

  private final Set<Node> busyNodes = new HashSet<>();
  private final List<Runnable> responseHandlers = new ArrayList<>();
  private final List<FetchResult> results = new ArrayList<>();

  private static final class Cursor {
    final TopicPartition partition;
    long offset;
    int lastEpoch;
    boolean isInFlight;
    long retryNanos = System.nanoTime();
    @Nullable Long epochMismatchNanos;

    Cursor(TopicPartition partition, long offset, int lastEpoch) {
      this.partition = partition;
      this.offset = offset;
      this.lastEpoch = lastEpoch;
    }

    /** Records a mismatch of leader epochs, and returns whether there was no success for long. */
    boolean hasEpochMismatchPersisted() {
      epochMismatchNanos = Objects.requireNonNullElse(epochMismatchNanos, System.nanoTime());
      return System.nanoTime() - epochMismatchNanos > MAX_EPOCH_MISMATCH.toNanos();
    }
  }

  /** {@code byteCounter} receives the size of every fetched record set. */
  public BatchFetcher(
      Map<String, Object> clientProperties, String topicName, LongConsumer byteCounter) {
    this.topicName = topicName;
    this.byteCounter = byteCounter;
    Map<String, Object> properties =
        new HashMap<>(
            Map.of(
                "client.id",
                "loglake-writer",
                "key.deserializer",
                ByteArrayDeserializer.class,
                "value.deserializer",
                ByteArrayDeserializer.class,
                "receive.buffer.bytes",
                -1,
                "request.timeout.ms",
                REQUEST_TIMEOUT_MILLIS,
                "socket.connection.setup.timeout.ms",
                3_000));
    properties.putAll(clientProperties);
    ConsumerConfig configuration = new ConsumerConfig(properties);
    LogContext logContext = new LogContext("[topic=" + topicName + "] ");
    metadata =
        new Metadata(
            RETRY_DELAY_MILLIS,
            5 * RETRY_DELAY_MILLIS,
            METADATA_MAX_AGE_MILLIS,
            logContext,
            new ClusterResourceListeners()) {
          @Override
          protected MetadataRequest.Builder newMetadataRequestBuilder() {
            return MetadataRequest.Builder.forTopicNames(List.of(topicName), false);
          }
        };
    List<String> bootstrapServers = configuration.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG);
    ClientUtils.maybeBootstrapMetadataSynchronously(configuration, bootstrapServers, metadata);
    client =
        ClientUtils.createNetworkClient(
            configuration,
            bootstrapServers,
            metrics,
            "writer",
            logContext,
            apiVersions,
            Time.SYSTEM,
            2,
            metadata,
            metrics.sensor("throttle"),
            null);
  }

  /**
   * Fetches from {@code offset}. {@code lastEpoch} is the leader epoch of the record before it, or
   * -1.
   */
  public void startPartition(int partition, long offset, int lastEpoch) {
    cursors.put(partition, new Cursor(new TopicPartition(topicName, partition), offset, lastEpoch));
  }

  public void stopPartition(int partition) {
    cursors.remove(partition);
  }

  /**
   * Returns what arrives within {@code timeout}, at most one result a partition, and requests more.
   */
  public List<FetchResult> pollResults(Duration timeout) {
    sendRequests();
    client.poll(timeout.toMillis(), Time.SYSTEM.milliseconds());
    metadata.maybeThrowAnyException();
    if (responseHandlers.isEmpty()) {
      return List.of();
    }
    responseHandlers.forEach(Runnable::run);
    responseHandlers.clear();
    List<FetchResult> arrived = List.copyOf(results);
    results.clear();
    // The next responses fill the socket buffers while the caller converts these.
    sendRequests();
    client.poll(0, Time.SYSTEM.milliseconds());
    return arrived;
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }

  private void sendRequests() {
    long nowMillis = Time.SYSTEM.milliseconds();
    long nowNanos = System.nanoTime();
    Map<Node, Map<TopicPartition, FetchRequest.PartitionData>> requests = new HashMap<>();
    for (Cursor cursor : cursors.values()) {
      if (cursor.isInFlight || nowNanos - cursor.retryNanos < 0) {
        continue;
      }
      Metadata.LeaderAndEpoch leader = metadata.currentLeader(cursor.partition);
      Node node = leader.leader.orElse(null);
      if (node == null || isOutdatedLeader(cursor, leader.epoch.orElse(Integer.MAX_VALUE))) {
        metadata.requestUpdate(false);
      } else if (!busyNodes.contains(node) && isReady(node, nowMillis)) {
        boolean checksEpoch =
            cursor.lastEpoch >= 0
                && apiVersions.get(node.idString()).latestUsableVersion(ApiKeys.FETCH)
                    >= FETCH_VERSION;
        requests
            .computeIfAbsent(node, _ -> new LinkedHashMap<>())
            .put(
                cursor.partition,
                new FetchRequest.PartitionData(
                    Uuid.ZERO_UUID,
                    cursor.offset,
                    FetchRequest.INVALID_LOG_START_OFFSET,
                    MAX_PARTITION_BYTES,
                    leader.epoch,
                    checksEpoch ? Optional.of(cursor.lastEpoch) : Optional.empty()));
      }
    }
    requests.forEach(
        (node, partitions) -> {
          Map<Integer, Cursor> requested = new HashMap<>();
          partitions
              .keySet()
              .forEach(
                  partition ->
                      requested.put(partition.partition(), cursors.get(partition.partition())));
          requested.values().forEach(cursor -> cursor.isInFlight = true);
          busyNodes.add(node);
          FetchRequest.Builder request =
              FetchRequest.Builder.forConsumer(
                      FETCH_VERSION, MAX_WAIT_MILLIS, MIN_RESPONSE_BYTES, partitions)
                  .isolationLevel(IsolationLevel.READ_COMMITTED)
                  .setMaxBytes(MAX_RESPONSE_BYTES);
          client.send(
              client.newClientRequest(
                  node.idString(),
                  request,
                  nowMillis,
                  true,
                  REQUEST_TIMEOUT_MILLIS,
                  response ->
                      responseHandlers.add(() -> handleResponse(node, requested, response))),
              nowMillis);
        });
  }

  /**
   * A leader older than the last record is normally a deposed one, whose short log proves nothing.
   * If it stays, the cluster was rolled back, and the broker is asked where its current epoch
   * began.
   */
  private static boolean isOutdatedLeader(Cursor cursor, int leaderEpoch) {
    if (leaderEpoch < cursor.lastEpoch && cursor.hasEpochMismatchPersisted()) {
      cursor.lastEpoch = leaderEpoch - 1;
    }
    return leaderEpoch < cursor.lastEpoch;
  }

  private boolean isReady(Node node, long nowMillis) {
    if (client.authenticationException(node) instanceof RuntimeException failure) {
      throw failure;
    }
    if (client.connectionFailed(node)) {
      metadata.requestUpdate(false);
    }
    return client.ready(node, nowMillis);
  }

  private void handleResponse(Node node, Map<Integer, Cursor> requested, ClientResponse response) {
    busyNodes.remove(node);
    requested.values().forEach(cursor -> cursor.isInFlight = false);
    if (response.versionMismatch() != null) {
      throw response.versionMismatch();
    }
    if (!(response.responseBody() instanceof FetchResponse fetch) || fetch.error() != Errors.NONE) {
      requested.values().forEach(this::retryLater);
      return;
    }
    for (FetchResponseData.FetchableTopicResponse topic : fetch.data().responses()) {
      for (FetchResponseData.PartitionData data : topic.partitions()) {
        Cursor cursor = requested.get(data.partitionIndex());
        // The response is stale if the partition was stopped or restarted after the request.
        if (cursor != null && cursor == cursors.get(data.partitionIndex())) {
          handlePartition(cursor, data);
        }
      }
    }
  }

  private void handlePartition(Cursor cursor, FetchResponseData.PartitionData data) {
    int partition = data.partitionIndex();
    Errors error = Errors.forCode(data.errorCode());
    if (error == Errors.NONE) {
      cursor.epochMismatchNanos = null;
    } else if (error == Errors.UNKNOWN_LEADER_EPOCH && cursor.hasEpochMismatchPersisted()) {
      // Metadata never accepts a lower epoch, so only a new fetcher can continue.
      throw error.exception("The leader epoch of " + cursor.partition + " went back");
    }
    if (error == Errors.OFFSET_OUT_OF_RANGE
        || (error == Errors.NONE && FetchResponse.isDivergingEpoch(data))) {
      cursors.remove(partition);
      results.add(
          error == Errors.NONE
              ? new FetchResult.Diverged(partition, data.divergingEpoch().endOffset())
              : new FetchResult.OutOfRange(partition));
    } else if (error.exception() instanceof RetriableException) {
      retryLater(cursor);
    } else if (error != Errors.NONE) {
      throw error.exception("Cannot fetch " + cursor.partition + ": " + error.message());
    } else if (FetchResponse.recordsOrFail(data) instanceof MemoryRecords records
        && records.sizeInBytes() > 0) {
      byteCounter.accept(records.sizeInBytes());
      List<FetchResult.SourceBatch> batches =
          splitBatches(records, Objects.requireNonNullElse(data.abortedTransactions(), List.of()));
      if (!batches.isEmpty()) {
        cursor.offset = batches.getLast().header().nextOffset();
        cursor.lastEpoch = batches.getLast().header().partitionLeaderEpoch();
        cursors.put(partition, cursors.remove(partition));
        results.add(
            new FetchResult.Batches(
                partition, batches, Math.max(0, data.lastStableOffset() - cursor.offset)));
      }
    }
  }

  private void retryLater(Cursor cursor) {
    cursor.retryNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MILLIS);
    metadata.requestUpdate(false);
  }

  /**
   * Checks each whole batch. An aborted transaction runs from its first offset to its producer's
   * next marker.
   */
  private static List<FetchResult.SourceBatch> splitBatches(
      MemoryRecords records, List<FetchResponseData.AbortedTransaction> abortedTransactions) {
    PriorityQueue<FetchResponseData.AbortedTransaction> notStarted =
        new PriorityQueue<>(
            Comparator.comparingLong(FetchResponseData.AbortedTransaction::firstOffset));
    notStarted.addAll(abortedTransactions);
    Set<Long> abortingProducerIds = new HashSet<>();
    List<FetchResult.SourceBatch> batches = new ArrayList<>();
    ByteBuffer bytes = records.buffer();
    int position = bytes.position();
    for (RecordBatch batch : records.batches()) {
      batch.ensureValid();
      while (!notStarted.isEmpty() && notStarted.element().firstOffset() <= batch.lastOffset()) {
        abortingProducerIds.add(notStarted.remove().producerId());
      }
      if (batch.isControlBatch()) {
        abortingProducerIds.remove(batch.producerId());
      }
      boolean isAborted =
          batch.isTransactional() && abortingProducerIds.contains(batch.producerId());
      batches.add(
          new FetchResult.SourceBatch(
              batch,
              bytes.slice(position, batch.sizeInBytes()),
              !batch.isControlBatch() && !isAborted));
      position += batch.sizeInBytes();
    }
    return batches;
  }
}
