package io.loglake.ingest.fetch;

import io.loglake.core.table.SourcePosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the committed, still compressed batches of one topic over Kafka's own network client. It
 * replaces KafkaConsumer, which allocates about twice the size of each record (see
 * journal/design/ingest-hot-path.md). Not thread-safe.
 */
public final class BatchFetcher implements AutoCloseable {
  /**
   * The first version with which the broker checks for truncation, and the last with topic names.
   */
  private static final short FETCH_VERSION = 12;

  /** The first version with topic ids. Brokers before Kafka 3.1 get an older one. */
  private static final short TOPIC_ID_FETCH_VERSION = 13;

  private static final int MIN_RESPONSE_BYTES = 512 << 10;
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MAX_PARTITION_BYTES = 2 << 20;
  private static final int MAX_LOOKUP_BYTES = 64 << 10;
  private static final int MAX_WAIT_MILLIS = 300;

  private final String topicName;
  private final Uuid topicId;
  private final boolean allowsGaps;
  private final BrokerConnections connections;
  private final Metadata metadata;
  private final NetworkClient client;
  private final ReplicaSelector replicas;
  private final FailureHandler failures;
  private final MarkerVerifier markers;
  private final ReplicaProber prober;
  private final LongConsumer byteCounter;

  /**
   * In fetch order. A partition that returned data goes last, so that a full response starves none.
   */
  private final Map<Integer, Cursor> cursors = new LinkedHashMap<>();

  /** When each outstanding fetch was sent, by {@link BrokerConnections#getActiveNanos}. */
  private final Map<Node, Long> requestNanosByNode = new HashMap<>();

  /** The brokers whose last request searched for markers. */
  private final Set<Node> searchedNodes = new HashSet<>();

  private final List<Runnable> responseHandlers = new ArrayList<>();
  private final List<FetchResult> results = new ArrayList<>();
  private boolean isLookupMode;
  private boolean isCommittedLookup;
  private boolean checksMarkers = true;

  /**
   * {@code byteCounter} receives the size of every fetched record set. Without {@code allowsGaps},
   * a missing offset is a failure. {@code memoryAcquirer} is called before a large response is
   * received, and may block. Unless {@code topicId} is zero, a broker that has another topic named
   * {@code topicName} refuses each fetch. If it is zero, each response is fetched twice, with a
   * check of the last batch in between.
   */
  public BatchFetcher(
      Map<String, Object> clientProperties,
      String topicName,
      Uuid topicId,
      boolean allowsGaps,
      LongConsumer byteCounter,
      Runnable memoryAcquirer) {
    this.allowsGaps = allowsGaps;
    this.topicName = topicName;
    this.topicId = topicId;
    this.byteCounter = byteCounter;
    connections = new BrokerConnections(clientProperties, topicName, memoryAcquirer);
    metadata = connections.metadata;
    client = connections.client;
    replicas = new ReplicaSelector(metadata, client, cursors.values());
    failures = new FailureHandler(metadata, replicas, this::addResult);
    markers = new MarkerVerifier(failures, allowsGaps, this::addResult);
    prober = new ReplicaProber(replicas, failures, markers, allowsGaps);
  }

  /**
   * Fetches from {@code position}. After each start, reconnect and leader change, a replica must
   * first serve the batch of the last fingerprint again.
   */
  public void startPartition(int partition, SourcePosition position) {
    cursors.put(partition, new Cursor(new TopicPartition(topicName, partition), position));
  }

  /**
   * Makes brokers respond at once, also with open transactions, and stops each partition after its
   * first batches. Their visibility is then undefined.
   */
  void enableLookupMode() {
    isLookupMode = true;
    disableMarkerChecks();
  }

  /** Makes lookups end at the last stable offset, and report aborted batches as invisible. */
  void setCommittedLookup(boolean isCommittedLookup) {
    this.isCommittedLookup = isCommittedLookup;
  }

  /** For brokers that derive the aborted transactions of a response from the markers. */
  public void disableMarkerChecks() {
    checksMarkers = false;
  }

  public void stopPartition(int partition) {
    results.removeIf(result -> result.partition() == partition);
    cursors.remove(partition);
  }

  /** Returns what arrives within {@code timeout}, and requests more if {@code sendsRequests}. */
  public List<FetchResult> pollResults(Duration timeout, BooleanSupplier sendsRequests) {
    if (sendsRequests.getAsBoolean()) {
      sendRequests();
    }
    client.poll(timeout.toMillis(), MonotonicTime.INSTANCE.milliseconds());
    metadata.maybeThrowAnyException();
    disconnectSilentBrokers();
    if (!holdsResponses() && results.isEmpty()) {
      return List.of();
    }
    responseHandlers.forEach(Runnable::run);
    responseHandlers.clear();
    List<FetchResult> arrived = List.copyOf(results);
    results.clear();
    // The next responses fill the socket buffers while the caller converts these.
    if (sendsRequests.getAsBoolean()) {
      sendRequests();
    }
    client.poll(0, MonotonicTime.INSTANCE.milliseconds());
    return arrived;
  }

  /**
   * Returns whether a refused login has held up a partition. Only a new fetcher reloads the
   * credentials.
   */
  public boolean needsNewCredentials() {
    return replicas.needsNewCredentials();
  }

  /** Returns whether a response is in memory, wholly or partly, and not yet returned. */
  public boolean holdsResponses() {
    return !responseHandlers.isEmpty() || connections.hasPartialResponse();
  }

  @Override
  public void close() {
    connections.close();
  }

  /** The client's own request timeout would count the waits for memory. */
  private void disconnectSilentBrokers() {
    requestNanosByNode.forEach(
        (node, requestNanos) -> {
          if (connections.getActiveNanos() - requestNanos
              > TimeUnit.MILLISECONDS.toNanos(BrokerConnections.REQUEST_TIMEOUT_MILLIS)) {
            client.disconnect(node.idString());
          }
        });
  }

  private void sendRequests() {
    long nowMillis = MonotonicTime.INSTANCE.milliseconds();
    long nowNanos = System.nanoTime();
    Map<Node, Map<TopicPartition, FetchRequest.PartitionData>> requests = new HashMap<>();
    for (Cursor cursor : cursors.values()) {
      if (cursor.isInFlight || nowNanos - cursor.retryNanos < 0) {
        continue;
      }
      Metadata.LeaderAndEpoch leader = metadata.currentLeader(cursor.partition);
      Node node = leader.leader.map(leaderNode -> prepareFetch(cursor, leaderNode)).orElse(null);
      if (leader.leader.isEmpty()) {
        replicas.requireAcceptedLogins();
        if (connections.isMetadataRolledBack()) {
          throw createRollbackError(cursor);
        }
      }
      if (node == null) {
        metadata.requestUpdate(false);
      } else if (!requestNanosByNode.containsKey(node)) {
        boolean hasConnectionFailed = client.connectionFailed(node);
        if (!replicas.isReady(cursor, node, nowMillis)) {
          if (hasConnectionFailed) {
            failures.retryLater(
                cursor,
                node,
                client.authenticationException(node) instanceof RuntimeException failure
                    ? "The connection failed: " + failure.getMessage()
                    : "The connection failed");
          }
          continue;
        }
        cursor.requestEpoch = leader.epoch.orElse(-1);
        cursor.requestConnectionKey = connections.getConnectionKey(node);
        if (cursor.pendingProbe == null
            && !cursor.isLastBatchMissing
            && !cursor.isLogVerified(node)) {
          cursor.pendingProbe = cursor.createLastBatchProbe();
        }
        cursor.isLastBatchMissing = false;
        HeaderProbe probe = cursor.pendingProbe;
        int lastEpoch = probe == null ? cursor.getLastFetchedEpoch() : probe.lastEpoch();
        boolean checksEpoch =
            lastEpoch >= 0
                && connections.apiVersions.get(node.idString()).latestUsableVersion(ApiKeys.FETCH)
                    >= FETCH_VERSION;
        requests
            .computeIfAbsent(node, _ -> new LinkedHashMap<>())
            .put(
                cursor.partition,
                new FetchRequest.PartitionData(
                    topicId,
                    probe == null ? cursor.offset : probe.offset(),
                    FetchRequest.INVALID_LOG_START_OFFSET,
                    isLookupMode ? MAX_LOOKUP_BYTES : MAX_PARTITION_BYTES,
                    leader.epoch,
                    checksEpoch ? Optional.of(lastEpoch) : Optional.empty()));
      }
    }
    requests.forEach(
        (node, partitions) -> {
          // A request has one isolation level, so searches alternate with the other fetches.
          boolean hasSearch = partitions.keySet().stream().anyMatch(this::searchesMarker);
          boolean isSearch =
              hasSearch
                  && (!searchedNodes.remove(node)
                      || partitions.keySet().stream().allMatch(this::searchesMarker));
          if (isSearch) {
            searchedNodes.add(node);
          }
          partitions.keySet().removeIf(partition -> searchesMarker(partition) != isSearch);
          Map<Integer, Cursor> requested = new HashMap<>();
          partitions
              .keySet()
              .forEach(
                  partition ->
                      requested.put(partition.partition(), cursors.get(partition.partition())));
          requested.values().forEach(cursor -> cursor.isInFlight = true);
          requestNanosByNode.put(node, connections.getActiveNanos());
          boolean verifiesLog =
              requested.values().stream()
                  .anyMatch(cursor -> cursor.pendingProbe instanceof HeaderProbe.LastBatch);
          FetchRequest.Builder request =
              FetchRequest.Builder.forConsumer(
                      topicId.equals(Uuid.ZERO_UUID) ? FETCH_VERSION : TOPIC_ID_FETCH_VERSION,
                      isLookupMode || hasSearch ? 0 : MAX_WAIT_MILLIS,
                      verifiesLog ? 1 : MIN_RESPONSE_BYTES,
                      partitions)
                  .isolationLevel(
                      (isLookupMode && !isCommittedLookup) || isSearch
                          ? IsolationLevel.READ_UNCOMMITTED
                          : IsolationLevel.READ_COMMITTED)
                  .setMaxBytes(MAX_RESPONSE_BYTES);
          client.send(
              client.newClientRequest(
                  node.idString(),
                  request,
                  nowMillis,
                  true,
                  Integer.MAX_VALUE,
                  response ->
                      responseHandlers.add(() -> handleResponse(node, requested, response))),
              nowMillis);
        });
  }

  private boolean searchesMarker(TopicPartition partition) {
    return Objects.requireNonNull(cursors.get(partition.partition())).pendingProbe
        instanceof HeaderProbe.MarkerSearch;
  }

  /**
   * Returns the broker of the next fetch, or null if the fetch must wait for new metadata.
   *
   * <p>A leader that lacks the offset, or is older than the last record, may be a deposed one, so
   * its followers are probed first. Those connections also serve later metadata requests. If the
   * followers confirm an older epoch and it stays, the cluster was rolled back, and the leader is
   * asked where its current epoch began. A fingerprint shows a rollback without that delay.
   */
  private @Nullable Node prepareFetch(Cursor cursor, Node leader) {
    int leaderEpoch = replicas.getLeaderEpoch(cursor);
    boolean isOutdated = leaderEpoch >= 0 && leaderEpoch < cursor.lastEpoch;
    boolean lacksOffset = leaderEpoch >= 0 && leaderEpoch == cursor.missingOffsetEpoch;
    if ((isOutdated || lacksOffset)
        && replicas.startEpochProbe(cursor, leader) instanceof Node follower) {
      return follower;
    }
    if (isOutdated && cursor.fingerprint == null && !isLookupMode) {
      if (!cursor.hasEpochMismatchPersisted()) {
        return null;
      }
      cursor.lastEpoch = leaderEpoch - 1;
    }
    return replicas.selectReplica(cursor, leader);
  }

  private void handleResponse(Node node, Map<Integer, Cursor> requested, ClientResponse response) {
    requestNanosByNode.remove(node);
    requested.values().forEach(cursor -> cursor.isInFlight = false);
    // The response is stale for a partition that was stopped or restarted after the request.
    requested.values().removeIf(cursor -> cursor != cursors.get(cursor.partition.partition()));
    if (response.versionMismatch() != null) {
      throw response.versionMismatch();
    }
    if (!(response.responseBody() instanceof FetchResponse fetch) || fetch.error() != Errors.NONE) {
      requested
          .values()
          .forEach(cursor -> failures.retryLater(cursor, node, "The fetch request failed"));
      return;
    }
    boolean hasCapacity = fetch.throttleTimeMs() == 0;
    for (FetchResponseData.FetchableTopicResponse topic : fetch.data().responses()) {
      for (FetchResponseData.PartitionData data : topic.partitions()) {
        Cursor cursor = requested.get(data.partitionIndex());
        if (cursor != null) {
          handlePartition(cursor, node, data, hasCapacity);
        }
        hasCapacity &= FetchResponse.recordsSize(data) == 0;
      }
    }
  }

  /**
   * {@code hasCapacity} is false if a quota or earlier partitions may have displaced the records.
   */
  private void handlePartition(
      Cursor cursor, Node node, FetchResponseData.PartitionData data, boolean hasCapacity) {
    int partition = data.partitionIndex();
    Errors error = Errors.forCode(data.errorCode());
    if (error == Errors.NONE) {
      cursor.epochMismatchNanos = null;
    } else if (error == Errors.UNKNOWN_LEADER_EPOCH
        && (cursor.hasEpochMismatchPersisted() || connections.isMetadataRolledBack())) {
      throw createRollbackError(cursor);
    }
    if (cursor.pendingProbe instanceof HeaderProbe probe
        && (error == Errors.NONE || error == Errors.OFFSET_OUT_OF_RANGE)) {
      byteCounter.accept(FetchResponse.recordsSize(data));
      prober.handleProbe(cursor, node, probe, data, hasCapacity);
    } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
      failures.handleMissingPosition(cursor, node, new FetchResult.OutOfRange(partition));
    } else if (error == Errors.NONE && FetchResponse.isDivergingEpoch(data)) {
      failures.handleDivergence(cursor, node, data.divergingEpoch().endOffset());
    } else if (error == Errors.NONE) {
      if (cursor.isLogVerified(node) || prober.verifyLogStart(cursor, node, data)) {
        handleRecords(cursor, node, data, hasCapacity);
      }
    } else if (error.exception() instanceof RetriableException && error != Errors.CORRUPT_MESSAGE) {
      if (error == Errors.OFFSET_NOT_AVAILABLE) {
        cursor.confirmation.recordLaggingReplica();
      }
      failures.retryLater(cursor, node, error.message());
    } else {
      failures.switchReplica(cursor, node, error.message());
    }
  }

  /** Metadata never accepts a lower epoch, so only a new fetcher can continue. */
  private static RuntimeException createRollbackError(Cursor cursor) {
    return Errors.UNKNOWN_LEADER_EPOCH.exception(
        "The leader epoch of " + cursor.partition + " went back");
  }

  private void handleRecords(
      Cursor cursor, Node node, FetchResponseData.PartitionData data, boolean hasCapacity) {
    int partition = data.partitionIndex();
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    byteCounter.accept(records.sizeInBytes());
    // A re-created topic has the same connection and can have the same leader epoch.
    if (topicId.equals(Uuid.ZERO_UUID)
        && !cursor.confirmTopic(node, HeaderProbe.listHeaders(records))) {
      return;
    }
    ValidatedBatches validated =
        ValidatedBatches.splitRecords(
            records,
            Objects.requireNonNullElse(data.abortedTransactions(), List.of()),
            cursor.offset,
            cursor.isAtBatchStart,
            allowsGaps);
    boolean requiresVote = allowsGaps && checksMarkers;
    if (requiresVote) {
      cursor.vote.recordResponse(node.id(), validated.batches());
    }
    if (checksMarkers) {
      validated = markers.confirmByMarkers(cursor, node, validated);
      if (cursor.pendingProbe != null) {
        return;
      }
    }
    List<FetchResult.SourceBatch> batches = validated.batches();
    long endOffset =
        isLookupMode && !isCommittedLookup ? data.highWatermark() : data.lastStableOffset();
    if (!batches.isEmpty()) {
      batches = prober.confirmHeaders(cursor, node, data, batches, endOffset);
      if (requiresVote && !batches.isEmpty()) {
        batches = prober.confirmByVote(cursor, node, batches);
      }
      if (!batches.isEmpty()) {
        acceptBatches(cursor, node, batches, endOffset);
      }
    } else if (validated.error() instanceof String cause) {
      failures.switchReplica(cursor, node, cause);
    } else if (endOffset > cursor.offset) {
      if (hasCapacity) {
        failures.handleEmptyResponse(cursor, node, records.sizeInBytes() > 0);
      }
    } else if (replicas.isFallbackReplica(cursor, node)) {
      // An empty response of a follower does not resolve the leader's failure.
      cursor.confirmation.recordLaggingReplica();
      cursor.failureCount++;
    } else {
      replicas.connectToFollowers(cursor, node);
      if (!cursor.hasReportedSuccess) {
        cursor.recordSuccess();
        results.add(new FetchResult.Idle(partition));
      }
    }
  }

  private void acceptBatches(
      Cursor cursor, Node node, List<FetchResult.SourceBatch> batches, long endOffset) {
    int partition = cursor.partition.partition();
    if (replicas.isFallbackReplica(cursor, node)) {
      cursor.preferredFollowerId = node.id();
    }
    cursor.advancePastBatches(batches);
    cursor.markLogVerified(node);
    addResult(new FetchResult.Batches(partition, batches, Math.max(0, endOffset - cursor.offset)));
  }

  private void addResult(FetchResult result) {
    int partition = result.partition();
    if (result instanceof FetchResult.OutOfRange || result instanceof FetchResult.Diverged) {
      cursors.remove(partition);
      markers.clearMarkers(partition);
    } else if (result instanceof FetchResult.Batches
        || result instanceof FetchResult.AwaitingMarker) {
      Cursor cursor = cursors.remove(partition);
      if (!isLookupMode) {
        cursors.put(partition, cursor);
      }
    }
    results.add(result);
  }
}
