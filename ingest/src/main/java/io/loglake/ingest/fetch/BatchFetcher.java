package io.loglake.ingest.fetch;

import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.SourcePosition.Fingerprint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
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
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the committed, still compressed batches of one topic over Kafka's own network client. It
 * replaces KafkaConsumer, which allocates about twice the size of each record (see
 * journal/design/ingest-hot-path.md). Not thread-safe.
 */
public final class BatchFetcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BatchFetcher.class);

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
  private static final long FAILURE_DELAY_MILLIS = 500;

  /** After more empty responses below the log end, the fetches alternate between the replicas. */
  private static final int MAX_EMPTY_RESPONSE_COUNT = 5;

  /** After more of them, the delay is reported. Each takes up to {@link #MAX_WAIT_MILLIS}. */
  private static final int MAX_UNREPORTED_RESPONSE_COUNT = 60;

  private final String topicName;
  private final Uuid topicId;
  private final boolean allowsGaps;
  private final BrokerConnections connections;
  private final Metadata metadata;
  private final NetworkClient client;
  private final ReplicaSelector replicas;
  private final LongConsumer byteCounter;

  /**
   * In fetch order. A partition that returned data goes last, so that a full response starves none.
   */
  private final SequencedMap<Integer, Cursor> cursors = new LinkedHashMap<>();

  /** When each outstanding fetch was sent, by {@link BrokerConnections#getActiveNanos}. */
  private final Map<Node, Long> requestNanosByNode = new HashMap<>();

  /** Outlives a cursor, so that the stripes of a long transaction share one search. */
  private final Map<Integer, MarkerIndex> markersByPartition = new HashMap<>();

  /** The brokers whose last request searched for markers. */
  private final Set<Node> searchedNodes = new HashSet<>();

  private final List<Runnable> responseHandlers = new ArrayList<>();
  private final List<FetchResult> results = new ArrayList<>();
  private boolean isLookupMode;
  private boolean checksMarkers = true;

  /**
   * {@code byteCounter} receives the size of every fetched record set. Without {@code allowsGaps},
   * a missing offset is a failure. {@code memoryAcquirer} is called before a large response is
   * received, and may block. Unless {@code topicId} is zero, a broker that has another topic named
   * {@code topicName} refuses each fetch.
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
    replicas = new ReplicaSelector(metadata, client);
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
            retryLater(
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
                      isLookupMode || isSearch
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
    } else if (error == Errors.UNKNOWN_LEADER_EPOCH
        && (cursor.hasEpochMismatchPersisted() || connections.isMetadataRolledBack())) {
      throw createRollbackError(cursor);
    }
    if (cursor.pendingProbe instanceof HeaderProbe probe
        && (error == Errors.NONE || error == Errors.OFFSET_OUT_OF_RANGE)) {
      handleProbe(cursor, node, probe, data, hasRoom);
    } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
      handleMissingPosition(cursor, node, new FetchResult.OutOfRange(partition));
    } else if (error == Errors.NONE && FetchResponse.isDivergingEpoch(data)) {
      handleDivergence(cursor, node, data.divergingEpoch().endOffset());
    } else if (error == Errors.NONE) {
      if (cursor.isLogVerified(node) || verifyLogStart(cursor, node, data)) {
        handleRecords(cursor, node, data, hasRoom);
      }
    } else if (error.exception() instanceof RetriableException && error != Errors.CORRUPT_MESSAGE) {
      if (error == Errors.OFFSET_NOT_AVAILABLE) {
        cursor.confirmation.recordLaggingReplica();
      }
      retryLater(cursor, node, error.message());
    } else {
      switchReplica(cursor, node, error.message());
    }
  }

  /** Metadata never accepts a lower epoch, so only a new fetcher can continue. */
  private static RuntimeException createRollbackError(Cursor cursor) {
    return Errors.UNKNOWN_LEADER_EPOCH.exception(
        "The leader epoch of " + cursor.partition + " went back");
  }

  private void handleDivergence(Cursor cursor, Node node, long maxDivergentOffset) {
    handleMissingPosition(
        cursor, node, new FetchResult.Diverged(cursor.partition.partition(), maxDivergentOffset));
  }

  /** Reports {@code result} only if it comes from a leader that its followers have confirmed. */
  private void handleMissingPosition(Cursor cursor, Node node, FetchResult result) {
    cursor.clearVerifiedLogs();
    getMarkers(cursor).clearMarkers();
    if (replicas.isFallbackReplica(cursor, node)) {
      // A follower's short log proves nothing.
      switchReplica(cursor, node, "The replica lacks offset " + cursor.offset);
    } else if (!replicas.isCurrentLeader(cursor, node)
        || replicas.startEpochProbe(cursor, node) != null) {
      cursor.missingOffsetEpoch = cursor.requestEpoch;
    } else {
      cursors.remove(result.partition());
      results.add(result);
    }
  }

  /**
   * Handles a regular response of a replica that has not served the last batch. Returns whether the
   * response can be used.
   */
  private boolean verifyLogStart(Cursor cursor, Node node, FetchResponseData.PartitionData data) {
    Fingerprint fingerprint = Objects.requireNonNull(cursor.fingerprint);
    if (data.logStartOffset() >= fingerprint.endOffset()) {
      cursor.markLogVerified(node);
      return true;
    }
    if (fingerprint.isLogStart() && data.logStartOffset() >= 0) {
      handleDivergence(cursor, node, cursor.offset);
      return false;
    }
    if (FetchResponse.recordsSize(data) > 0) {
      handleEmptyResponse(cursor, node, false);
      return false;
    }
    return true;
  }

  private void verifyLastBatch(
      Cursor cursor,
      Node node,
      HeaderProbe.LastBatch probe,
      FetchResponseData.PartitionData data,
      List<RecordBatch> headers) {
    long baseOffset = probe.fingerprint().baseOffset();
    if (FetchResponse.isDivergingEpoch(data)) {
      handleDivergence(cursor, node, data.divergingEpoch().endOffset());
    } else if (FetchResponse.recordsSize(data) == 0) {
      cursor.isLastBatchMissing = true;
    } else {
      switch (FingerprintCheck.compareHeaders(probe.fingerprint(), headers, allowsGaps)) {
        case PASSED -> {
          cursor.markLogVerified(node);
          cursor.completedProbes.add(Map.entry(node.id(), probe));
        }
        case DIVERGED -> handleDivergence(cursor, node, baseOffset);
        case CORRUPT ->
            switchReplica(
                cursor,
                node,
                "The batch at offset %d or the next one has a corrupt header"
                    .formatted(baseOffset));
      }
    }
  }

  /**
   * A broker sends the first batch of a response whole, unless its length field is corrupt. It
   * sends no bytes while a quota delays reads from tiered storage.
   */
  private void handleEmptyResponse(Cursor cursor, Node node, boolean hasPartialBatch) {
    if (++cursor.emptyResponseCount <= MAX_EMPTY_RESPONSE_COUNT) {
      return;
    }
    if (hasPartialBatch) {
      switchReplica(
          cursor,
          node,
          "The batch at offset %d is corrupt: it is incomplete".formatted(cursor.offset));
    } else if (cursor.emptyResponseCount > MAX_UNREPORTED_RESPONSE_COUNT) {
      switchReplica(cursor, node, "The broker delays the records at offset " + cursor.offset);
    } else {
      cursor.failureCount++;
    }
  }

  private void handleProbe(
      Cursor cursor,
      Node node,
      HeaderProbe probe,
      FetchResponseData.PartitionData data,
      boolean hasRoom) {
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    byteCounter.accept(records.sizeInBytes());
    List<RecordBatch> headers = HeaderProbe.listHeaders(records);
    if (headers.isEmpty() && !hasRoom && data.errorCode() == Errors.NONE.code()) {
      return;
    }
    cursor.pendingProbe = null;
    String cause =
        switch (probe) {
          case HeaderProbe.Successor successor -> successor.findContradiction(data);
          case HeaderProbe.BatchStart start -> start.findContradiction(headers, allowsGaps);
          case HeaderProbe.Predecessor _,
              HeaderProbe.CurrentEpoch _,
              HeaderProbe.LastBatch _,
              HeaderProbe.MarkerSearch _ ->
              null;
        };
    if (cause != null) {
      switchReplica(
          cursor, node, "The batch at offset %d is corrupt: %s".formatted(cursor.offset, cause));
    } else if (probe instanceof HeaderProbe.LastBatch lastBatch) {
      verifyLastBatch(cursor, node, lastBatch, data, headers);
    } else if (probe instanceof HeaderProbe.MarkerSearch search) {
      continueMarkerSearch(cursor, node, search, data);
    } else if (probe instanceof HeaderProbe.Predecessor predecessor) {
      if (!cursor.isAtBatchStart
          && !headers.isEmpty()
          && headers.getFirst().nextOffset() == cursor.offset) {
        cursor.confirmation.addPredecessor(headers.getFirst().checksum());
      }
      headers.stream()
          .takeWhile(header -> header.nextOffset() <= cursor.offset)
          .reduce((last, next) -> next.nextOffset() > last.nextOffset() ? next : last)
          .ifPresent(header -> cursor.confirmation.recordEarlierBatch(node.id(), header));
      cursor.pendingProbe =
          predecessor.createNextProbe(headers, cursor.offset, Math.max(0, data.logStartOffset()));
      if (cursor.pendingProbe == null) {
        cursor.completedProbes.add(
            Map.entry(node.id(), HeaderProbe.Predecessor.createFirstProbe(cursor.offset)));
      }
    } else {
      cursor.completedProbes.add(Map.entry(node.id(), probe));
    }
  }

  private void continueMarkerSearch(
      Cursor cursor,
      Node node,
      HeaderProbe.MarkerSearch search,
      FetchResponseData.PartitionData data) {
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    ValidatedBatches validated =
        ValidatedBatches.splitRecords(records, List.of(), search.offset(), true, allowsGaps);
    MarkerIndex markers = getMarkers(cursor);
    markers.addBatches(validated.batches());
    if (markers.findOutcome(search.producerId(), search.recordOffset()) != null) {
      return;
    }
    cursor.pendingProbe =
        new HeaderProbe.MarkerSearch(
            markers.getEndOffset(), search.producerId(), search.recordOffset());
    if (!validated.batches().isEmpty()) {
      cursor.emptyResponseCount = 0;
      cursors.putLast(data.partitionIndex(), cursor);
      results.add(new FetchResult.AwaitingMarker(data.partitionIndex(), markers.getEndOffset()));
    } else if (validated.error() instanceof String cause) {
      switchReplica(cursor, node, cause);
    } else if (data.highWatermark() > search.offset() && data.errorCode() == Errors.NONE.code()) {
      handleEmptyResponse(cursor, node, records.sizeInBytes() > 0);
    } else {
      markers.clearMarkers();
      switchReplica(
          cursor,
          node,
          "The log has no marker for the transaction at offset " + search.recordOffset());
    }
  }

  /**
   * The unconfirmed batches are fetched again. If they are the majority, a {@link
   * HeaderProbe.MarkerSearch} starts instead.
   */
  private ValidatedBatches confirmByMarkers(Cursor cursor, ValidatedBatches validated) {
    MarkerIndex markers = getMarkers(cursor);
    markers.moveStartOffset(cursor.offset);
    ValidatedBatches confirmed = validated.confirmByMarkers(markers);
    int confirmedCount = confirmed.batches().size();
    if (confirmed.error() != null) {
      // A contradicting marker may be from a log that Kafka has truncated since.
      markers.clearMarkers();
    } else if (2 * confirmedCount < validated.batches().size()) {
      RecordBatch next = validated.batches().get(confirmedCount).header();
      cursor.pendingProbe =
          new HeaderProbe.MarkerSearch(
              markers.getEndOffset(), next.producerId(), next.lastOffset());
    }
    return confirmed;
  }

  private MarkerIndex getMarkers(Cursor cursor) {
    return markersByPartition.computeIfAbsent(cursor.partition.partition(), _ -> new MarkerIndex());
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
    if (checksMarkers) {
      validated = confirmByMarkers(cursor, validated);
      if (cursor.pendingProbe != null) {
        return;
      }
    }
    List<FetchResult.SourceBatch> batches = validated.batches();
    long endOffset = isLookupMode ? data.highWatermark() : data.lastStableOffset();
    int leaderEpoch = replicas.getLeaderEpoch(cursor);
    boolean hasUnexpectedHeader =
        UnexpectedHeaders.hasUnexpectedHeader(cursor, batches, leaderEpoch, endOffset);
    if (hasUnexpectedHeader && replicas.hasSeveralReplicas(cursor)) {
      if (batches.getFirst().header().baseOffset() > cursor.offset
          && cursor.offset > Math.max(0, data.logStartOffset())
          && cursor.startProbe(node, HeaderProbe.Predecessor.createFirstProbe(cursor.offset))) {
        return;
      }
      batches = cursor.confirmation.confirmBatches(node.id(), batches);
      if (batches.isEmpty()) {
        if (!cursor.confirmation.hasContradiction(node.id())) {
          cursor.failureCount++;
        } else {
          String cause =
              "The batch at offset %d is corrupt: its header differs between replicas"
                  .formatted(cursor.offset);
          LOG.warn("Cannot fetch {}: {}", cursor.partition, cause);
          switchReplica(cursor, node, cause);
        }
        return;
      }
      hasUnexpectedHeader = !cursor.confirmation.hasSeveralResponses();
    }
    if (hasUnexpectedHeader) {
      RecordBatch first = batches.getFirst().header();
      if (UnexpectedHeaders.startBatchStartProbe(cursor, node, first, data.logStartOffset())
          || UnexpectedHeaders.startGapProbe(cursor, node, first, data.logStartOffset())) {
        return;
      }
      batches =
          UnexpectedHeaders.confirmByProbes(
              cursor, node, batches, leaderEpoch, endOffset, allowsGaps);
      if (batches.isEmpty()) {
        return;
      }
    }
    if (!batches.isEmpty()) {
      acceptBatches(cursor, node, batches, endOffset);
    } else if (validated.error() instanceof String cause) {
      switchReplica(cursor, node, cause);
    } else if (endOffset > cursor.offset) {
      if (hasRoom) {
        handleEmptyResponse(cursor, node, records.sizeInBytes() > 0);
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
    cursor.advancePastBatch(batches.getLast());
    cursor.markLogVerified(node);
    cursors.remove(partition);
    if (!isLookupMode) {
      cursors.put(partition, cursor);
    }
    results.add(
        new FetchResult.Batches(partition, batches, Math.max(0, endOffset - cursor.offset)));
  }

  /** Handles an error that new metadata or time resolves. */
  private void retryLater(Cursor cursor, Node node, String cause) {
    if (cursor.failureCount > 0) {
      cursor.failureCount++;
    }
    reportFailure(cursor, node, cause, BrokerConnections.RETRY_DELAY_MILLIS);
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
    cursor.pendingProbe = null;
    results.add(
        new FetchResult.Failed(
            cursor.partition.partition(),
            "Cannot fetch from Kafka broker %d: %s".formatted(node.id(), cause)));
  }
}
