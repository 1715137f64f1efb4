package io.loglake.ingest.fetch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the committed, still compressed batches of one topic over Kafka's own network client. It
 * replaces KafkaConsumer, which allocates about twice the size of each record (see
 * journal/ingest-hot-path.md). Not thread-safe.
 */
public final class BatchFetcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BatchFetcher.class);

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
  private static final long FAILURE_DELAY_MILLIS = 500;
  private static final long METADATA_MAX_AGE_MILLIS = 60_000;

  private static final int MAX_EMPTY_RESPONSE_COUNT = 5;
  private static final Duration MAX_EPOCH_MISMATCH = Duration.ofSeconds(60);

  private final String topicName;
  private final boolean allowsGaps;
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
    boolean isAtBatchStart;
    boolean hasReportedSuccess;

    /** Consecutive responses that had room for the next batch and did not hold it. */
    int emptyResponseCount;

    /** The failures at {@link #offset}. Each moves the next fetch to another replica. */
    int failureCount;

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

  /**
   * {@code byteCounter} receives the size of every fetched record set. Without {@code allowsGaps},
   * a missing offset is a failure.
   */
  public BatchFetcher(
      Map<String, Object> clientProperties,
      String topicName,
      boolean allowsGaps,
      LongConsumer byteCounter) {
    this.allowsGaps = allowsGaps;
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
    results.removeIf(result -> result.partition() == partition);
    cursors.remove(partition);
  }

  /** Returns what arrives within {@code timeout}, and requests more. */
  public List<FetchResult> pollResults(Duration timeout) {
    sendRequests();
    client.poll(timeout.toMillis(), Time.SYSTEM.milliseconds());
    metadata.maybeThrowAnyException();
    if (responseHandlers.isEmpty() && results.isEmpty()) {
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
      Node node = leader.leader.map(leaderNode -> selectReplica(cursor, leaderNode)).orElse(null);
      if (node == null || isOutdatedLeader(cursor, leader.epoch.orElse(Integer.MAX_VALUE))) {
        metadata.requestUpdate(false);
      } else if (!busyNodes.contains(node)) {
        boolean hasConnectionFailed = client.connectionFailed(node);
        if (!isReady(node, nowMillis)) {
          if (hasConnectionFailed) {
            retryLater(cursor, node, "The connection failed");
          }
          continue;
        }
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

  /** Returns the leader, and after each failure the next replica. */
  private Node selectReplica(Cursor cursor, Node leader) {
    if (cursor.failureCount == 0) {
      return leader;
    }
    List<Node> replicas = new ArrayList<>(List.of(leader));
    if (metadata.fetch().partition(cursor.partition) instanceof PartitionInfo partition) {
      Arrays.stream(partition.inSyncReplicas())
          .filter(node -> !node.isEmpty() && node.id() != leader.id())
          .forEach(replicas::add);
    }
    return replicas.get(cursor.failureCount % replicas.size());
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
    // The response is stale for a partition that was stopped or restarted after the request.
    requested.values().removeIf(cursor -> cursor != cursors.get(cursor.partition.partition()));
    if (response.versionMismatch() != null) {
      throw response.versionMismatch();
    }
    if (!(response.responseBody() instanceof FetchResponse fetch) || fetch.error() != Errors.NONE) {
      requested.values().forEach(cursor -> retryLater(cursor, node, "The fetch request failed"));
      return;
    }
    boolean hasRoom = fetch.throttleTimeMs() == 0;
    for (FetchResponseData.FetchableTopicResponse topic : fetch.data().responses()) {
      for (FetchResponseData.PartitionData data : topic.partitions()) {
        Cursor cursor = requested.get(data.partitionIndex());
        if (cursor != null) {
          handlePartition(cursor, node, data, hasRoom);
        }
        hasRoom &= FetchResponse.recordsSize(data) == 0;
      }
    }
  }

  /** {@code hasRoom} is false if a quota or earlier partitions may have displaced the records. */
  private void handlePartition(
      Cursor cursor, Node node, FetchResponseData.PartitionData data, boolean hasRoom) {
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
      if (cursor.failureCount > 0
          && !metadata.currentLeader(cursor.partition).leader.equals(Optional.of(node))) {
        // A follower's short log proves nothing.
        switchReplica(cursor, node, "The replica lacks offset " + cursor.offset);
        return;
      }
      cursors.remove(partition);
      results.add(
          error == Errors.NONE
              ? new FetchResult.Diverged(partition, data.divergingEpoch().endOffset())
              : new FetchResult.OutOfRange(partition));
    } else if (error == Errors.NONE) {
      handleRecords(cursor, node, data, hasRoom);
    } else if (error.exception() instanceof RetriableException && error != Errors.CORRUPT_MESSAGE) {
      retryLater(cursor, node, error.message());
    } else {
      switchReplica(cursor, node, error.message());
    }
  }

  private void handleRecords(
      Cursor cursor, Node node, FetchResponseData.PartitionData data, boolean hasRoom) {
    int partition = data.partitionIndex();
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    byteCounter.accept(records.sizeInBytes());
    ValidatedBatches validated =
        ValidatedBatches.splitRecords(
            records,
            Objects.requireNonNullElse(data.abortedTransactions(), List.of()),
            cursor.offset,
            cursor.isAtBatchStart,
            allowsGaps);
    List<FetchResult.SourceBatch> batches = validated.batches();
    if (!batches.isEmpty()) {
      cursor.offset = batches.getLast().header().nextOffset();
      cursor.lastEpoch = batches.getLast().header().partitionLeaderEpoch();
      cursor.isAtBatchStart = true;
      cursor.hasReportedSuccess = true;
      cursor.failureCount = 0;
      cursor.emptyResponseCount = 0;
      cursors.put(partition, cursors.remove(partition));
      results.add(
          new FetchResult.Batches(
              partition, batches, Math.max(0, data.lastStableOffset() - cursor.offset)));
    } else if (validated.error() instanceof String cause) {
      switchReplica(cursor, node, cause);
    } else if (data.lastStableOffset() > cursor.offset) {
      // A broker sends the first batch of a response whole, unless its length field is corrupt.
      if (hasRoom && ++cursor.emptyResponseCount > MAX_EMPTY_RESPONSE_COUNT) {
        switchReplica(
            cursor,
            node,
            "The batch at offset %d is corrupt: it is incomplete".formatted(cursor.offset));
      }
    } else if (!cursor.hasReportedSuccess) {
      cursor.hasReportedSuccess = true;
      cursor.failureCount = 0;
      results.add(new FetchResult.Idle(partition));
    }
  }

  /** Handles an error that new metadata or time resolves. */
  private void retryLater(Cursor cursor, Node node, String cause) {
    if (cursor.failureCount > 0) {
      cursor.failureCount++;
    }
    reportFailure(cursor, node, cause, RETRY_DELAY_MILLIS);
    metadata.requestUpdate(false);
  }

  /** Handles an error that {@code node} would repeat. */
  private void switchReplica(Cursor cursor, Node node, String cause) {
    if (cursor.failureCount++ == 0) {
      LOG.warn("Cannot fetch {} from broker {}: {}", cursor.partition, node.id(), cause);
    }
    reportFailure(cursor, node, cause, FAILURE_DELAY_MILLIS);
  }

  private void reportFailure(Cursor cursor, Node node, String cause, long delayMillis) {
    cursor.retryNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    cursor.hasReportedSuccess = false;
    results.add(
        new FetchResult.Failed(
            cursor.partition.partition(),
            "Cannot fetch from Kafka broker %d: %s".formatted(node.id(), cause)));
  }
}
