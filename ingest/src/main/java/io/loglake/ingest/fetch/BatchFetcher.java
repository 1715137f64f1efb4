package io.loglake.ingest.fetch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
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
 * journal/ingest-hot-path.md). Not thread-safe.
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
  private static final int MAX_WAIT_MILLIS = 300;
  private static final long FAILURE_DELAY_MILLIS = 500;

  private static final int MAX_EMPTY_RESPONSE_COUNT = 5;
  private static final Duration FOLLOWER_CONNECTION_INTERVAL = Duration.ofSeconds(30);

  private final String topicName;
  private final Uuid topicId;
  private final boolean allowsGaps;
  private final BrokerConnections connections;
  private final Metadata metadata;
  private final NetworkClient client;
  private final LongConsumer byteCounter;

  /**
   * In fetch order. A partition that returned data goes last, so that a full response starves none.
   */
  private final Map<Integer, Cursor> cursors = new LinkedHashMap<>();

  /** When each outstanding fetch was sent, by {@link BrokerConnections#getActiveNanos}. */
  private final Map<Node, Long> requestNanosByNode = new HashMap<>();

  private final List<Runnable> responseHandlers = new ArrayList<>();
  private final List<FetchResult> results = new ArrayList<>();
  private int maxWaitMillis = MAX_WAIT_MILLIS;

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
  }

  /**
   * Fetches from {@code offset}. {@code lastEpoch} is the leader epoch of the record before it, or
   * -1.
   */
  public void startPartition(int partition, long offset, int lastEpoch) {
    cursors.put(partition, new Cursor(new TopicPartition(topicName, partition), offset, lastEpoch));
  }

  /** Makes brokers respond at once, instead of waiting for {@link #MIN_RESPONSE_BYTES}. */
  void disableFetchWait() {
    maxWaitMillis = 0;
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
    if (responseHandlers.isEmpty() && results.isEmpty()) {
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
        requireAcceptedLogins();
      }
      if (node == null) {
        metadata.requestUpdate(false);
      } else if (!requestNanosByNode.containsKey(node)) {
        boolean hasConnectionFailed = client.connectionFailed(node);
        if (!isReady(cursor, node, nowMillis)) {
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
        HeaderProbe probe = cursor.pendingProbe;
        int lastEpoch = probe == null ? cursor.lastEpoch : probe.lastEpoch();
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
                    MAX_PARTITION_BYTES,
                    leader.epoch,
                    checksEpoch ? Optional.of(lastEpoch) : Optional.empty()));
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
          requestNanosByNode.put(node, connections.getActiveNanos());
          FetchRequest.Builder request =
              FetchRequest.Builder.forConsumer(
                      topicId.equals(Uuid.ZERO_UUID) ? FETCH_VERSION : TOPIC_ID_FETCH_VERSION,
                      maxWaitMillis,
                      MIN_RESPONSE_BYTES,
                      partitions)
                  .isolationLevel(IsolationLevel.READ_COMMITTED)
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

  /** Returns the leader, and after each failure the next replica. */
  private Node selectReplica(Cursor cursor, Node leader) {
    if (cursor.failureCount == 0) {
      return leader;
    }
    List<Node> replicas = listReplicas(cursor, leader);
    return replicas.get(cursor.failureCount % replicas.size());
  }

  /** Returns {@code leader} and then the in-sync followers, the preferred one first. */
  private List<Node> listReplicas(Cursor cursor, Node leader) {
    List<Node> replicas = new ArrayList<>(List.of(leader));
    if (metadata.fetch().partition(cursor.partition) instanceof PartitionInfo partition) {
      Arrays.stream(partition.inSyncReplicas())
          .filter(node -> !node.isEmpty() && node.id() != leader.id())
          .sorted(Comparator.comparing(node -> node.id() != cursor.preferredFollowerId))
          .forEach(replicas::add);
    }
    return replicas;
  }

  /**
   * Returns the broker of the next fetch, or null if the fetch must wait for new metadata.
   *
   * <p>A leader that lacks the offset, or is older than the last record, may be a deposed one, so
   * its followers are probed first. Those connections also serve later metadata requests. If the
   * followers confirm an older epoch and it stays, the cluster was rolled back, and the leader is
   * asked where its current epoch began.
   */
  private @Nullable Node prepareFetch(Cursor cursor, Node leader) {
    int leaderEpoch = getLeaderEpoch(cursor);
    boolean isOutdated = leaderEpoch >= 0 && leaderEpoch < cursor.lastEpoch;
    boolean lacksOffset = leaderEpoch >= 0 && leaderEpoch == cursor.missingOffsetEpoch;
    if (lacksOffset
        && cursor.divergence == null
        && startProbe(cursor, leader, new HeaderProbe.EndOffset(cursor.offset, leaderEpoch))) {
      return leader;
    }
    if ((isOutdated || lacksOffset) && startEpochProbe(cursor, leader) instanceof Node follower) {
      return follower;
    }
    if (isOutdated) {
      if (!cursor.hasEpochMismatchPersisted()) {
        return null;
      }
      cursor.lastEpoch = leaderEpoch - 1;
    }
    return selectReplica(cursor, leader);
  }

  /**
   * Returns the follower to probe, or null if all in-sync followers have confirmed the leader
   * epoch. A deposed leader cannot shrink its in-sync set, which thus includes its successor.
   */
  private @Nullable Node startEpochProbe(Cursor cursor, Node leader) {
    var probe = new HeaderProbe.CurrentEpoch(getLeaderEpoch(cursor));
    for (Node replica : listReplicas(cursor, leader)) {
      if (probe.leaderEpoch() >= 0
          && !replica.equals(leader)
          && startProbe(cursor, replica, probe)) {
        return replica;
      }
    }
    return null;
  }

  /** Without a reachable leader, any broker that refuses the login may be the leader. */
  private void requireAcceptedLogins() {
    for (Node node : metadata.fetch().nodes()) {
      if (client.authenticationException(node) instanceof RuntimeException failure) {
        throw failure;
      }
    }
  }

  /** Throws if the leader refuses the login, because only a new client reloads the credentials. */
  private boolean isReady(Cursor cursor, Node node, long nowMillis) {
    if (client.authenticationException(node) instanceof RuntimeException failure
        && isCurrentLeader(cursor, node)) {
      throw failure;
    }
    if (client.connectionFailed(node)) {
      if (isCurrentLeader(cursor, node)) {
        requireAcceptedLogins();
      }
      metadata.requestUpdate(false);
    }
    return client.ready(node, nowMillis);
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
    } else if (error == Errors.UNKNOWN_LEADER_EPOCH && cursor.hasEpochMismatchPersisted()) {
      // Metadata never accepts a lower epoch, so only a new fetcher can continue.
      throw error.exception("The leader epoch of " + cursor.partition + " went back");
    }
    if (cursor.pendingProbe instanceof HeaderProbe probe
        && (error == Errors.NONE || error == Errors.OFFSET_OUT_OF_RANGE)) {
      handleProbe(cursor, node, probe, data, hasRoom);
    } else if (cursor.pendingProbe == null
        && cursor.requestEpoch >= 0
        && cursor.requestEpoch == cursor.missingOffsetEpoch
        && cursor.divergence instanceof FetchResult.Diverged divergence) {
      // In this epoch, prepareFetch sends only probes until the followers have confirmed it.
      cursors.remove(partition);
      results.add(divergence);
    } else if (error == Errors.OFFSET_OUT_OF_RANGE
        || (error == Errors.NONE && FetchResponse.isDivergingEpoch(data))) {
      if (isFallbackReplica(cursor, node)) {
        // A follower's short log proves nothing.
        switchReplica(cursor, node, "The replica lacks offset " + cursor.offset);
        return;
      }
      FetchResult.Diverged divergence =
          error == Errors.NONE
              ? new FetchResult.Diverged(partition, data.divergingEpoch().endOffset())
              : null;
      if (!isCurrentLeader(cursor, node) || startEpochProbe(cursor, node) != null) {
        cursor.missingOffsetEpoch = cursor.requestEpoch;
        cursor.divergence = divergence;
        return;
      }
      cursors.remove(partition);
      results.add(divergence == null ? new FetchResult.OutOfRange(partition) : divergence);
    } else if (error == Errors.NONE) {
      handleRecords(cursor, node, data, hasRoom);
    } else if (error.exception() instanceof RetriableException && error != Errors.CORRUPT_MESSAGE) {
      if (error == Errors.OFFSET_NOT_AVAILABLE) {
        cursor.confirmation.recordLaggingReplica();
      }
      retryLater(cursor, node, error.message());
    } else {
      switchReplica(cursor, node, error.message());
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
    if (probe instanceof HeaderProbe.EndOffset
        && FetchResponse.isDivergingEpoch(data)
        && data.divergingEpoch().endOffset() < cursor.offset) {
      cursor.divergence =
          new FetchResult.Diverged(data.partitionIndex(), data.divergingEpoch().endOffset());
    }
    String cause =
        switch (probe) {
          case HeaderProbe.Successor successor -> successor.findContradiction(data);
          case HeaderProbe.BatchStart start -> start.findContradiction(headers, allowsGaps);
          case HeaderProbe.Predecessor _, HeaderProbe.CurrentEpoch _, HeaderProbe.EndOffset _ ->
              null;
        };
    if (cause != null) {
      switchReplica(
          cursor, node, "The batch at offset %d is corrupt: %s".formatted(cursor.offset, cause));
    } else if (probe instanceof HeaderProbe.Predecessor predecessor) {
      if (!cursor.isAtBatchStart
          && !headers.isEmpty()
          && headers.getFirst().nextOffset() == cursor.offset) {
        cursor.confirmation.addPredecessor(headers.getFirst());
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
    boolean hasUnexpectedHeader = hasUnexpectedHeader(cursor, batches, data.lastStableOffset());
    if (hasUnexpectedHeader && hasSeveralReplicas(cursor)) {
      if (batches.getFirst().header().baseOffset() > cursor.offset
          && cursor.offset > Math.max(0, data.logStartOffset())
          && startProbe(cursor, node, HeaderProbe.Predecessor.createFirstProbe(cursor.offset))) {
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
      if (startBatchStartProbe(cursor, node, batches.getFirst().header(), data.logStartOffset())) {
        return;
      }
      batches = confirmByProbes(cursor, node, batches, data.lastStableOffset());
      if (batches.isEmpty()) {
        return;
      }
    }
    if (!batches.isEmpty()) {
      if (isFallbackReplica(cursor, node)) {
        cursor.preferredFollowerId = node.id();
      }
      cursor.confirmation.clearResponses();
      cursor.confirmation.replacePredecessor(batches.getLast().header());
      cursor.completedProbes.clear();
      cursor.missingOffsetEpoch = -1;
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
    } else if (isFallbackReplica(cursor, node)) {
      // An empty response of a follower does not resolve the leader's failure.
      cursor.confirmation.recordLaggingReplica();
      cursor.failureCount++;
    } else {
      connectToFollowers(cursor, node);
      if (!cursor.hasReportedSuccess) {
        cursor.confirmation.clearResponses();
        cursor.completedProbes.clear();
        cursor.missingOffsetEpoch = -1;
        cursor.hasReportedSuccess = true;
        cursor.failureCount = 0;
        results.add(new FetchResult.Idle(partition));
      }
    }
  }

  /**
   * A leader without new records may be a deposed one that still names itself in its metadata, and
   * the client prefers connected brokers for its periodic metadata request.
   */
  private void connectToFollowers(Cursor cursor, Node leader) {
    if (System.nanoTime() - cursor.nextFollowerConnectionNanos >= 0) {
      cursor.nextFollowerConnectionNanos =
          System.nanoTime() + FOLLOWER_CONNECTION_INTERVAL.toNanos();
      for (Node replica : listReplicas(cursor, leader)) {
        client.ready(replica, MonotonicTime.INSTANCE.milliseconds());
      }
    }
  }

  /**
   * Returns whether a base offset or leader epoch in {@code batches} does not follow from the
   * adjacent batches or the current leader.
   */
  private boolean hasUnexpectedHeader(
      Cursor cursor, List<FetchResult.SourceBatch> batches, long endOffset) {
    long expectedOffset = cursor.isAtBatchStart || cursor.offset == 0 ? cursor.offset : -1;
    int leaderEpoch = getLeaderEpoch(cursor);
    for (int index = 0; index < batches.size(); index++) {
      RecordBatch header = batches.get(index).header();
      if (header.baseOffset() != expectedOffset
          || !isEpochExpected(cursor, batches, index, leaderEpoch, endOffset)) {
        return true;
      }
      expectedOffset = header.nextOffset();
    }
    return false;
  }

  private static boolean isEpochExpected(
      Cursor cursor,
      List<FetchResult.SourceBatch> batches,
      int index,
      int leaderEpoch,
      long endOffset) {
    RecordBatch header = batches.get(index).header();
    int epoch = header.partitionLeaderEpoch();
    if (leaderEpoch < 0 || epoch == leaderEpoch) {
      return true;
    }
    int previousEpoch =
        index == 0 ? cursor.lastEpoch : batches.get(index - 1).header().partitionLeaderEpoch();
    boolean isLastOfEpoch =
        index + 1 < batches.size()
            ? batches.get(index + 1).header().partitionLeaderEpoch() != epoch
            : header.nextOffset() >= endOffset;
    return epoch == previousEpoch && (epoch < 0 || !isLastOfEpoch);
  }

  /** Returns -1 if the metadata has no epoch. */
  private int getLeaderEpoch(Cursor cursor) {
    return metadata.currentLeader(cursor.partition).epoch.orElse(-1);
  }

  private boolean hasSeveralReplicas(Cursor cursor) {
    return metadata
        .currentLeader(cursor.partition)
        .leader
        .filter(node -> listReplicas(cursor, node).size() > 1)
        .isPresent();
  }

  /**
   * Returns the leading batches of the only readable replica that need no further probe. If there
   * are none, it starts the probe of the first.
   */
  private List<FetchResult.SourceBatch> confirmByProbes(
      Cursor cursor, Node node, List<FetchResult.SourceBatch> batches, long endOffset) {
    int leaderEpoch = getLeaderEpoch(cursor);
    for (int index = 0; index < batches.size(); index++) {
      RecordBatch header = batches.get(index).header();
      boolean checksBaseOffset =
          !allowsGaps
              && !cursor.isAtBatchStart
              && cursor.offset > 0
              && batches.size() == 1
              && header.magic() >= RecordBatch.MAGIC_VALUE_V2
              && header.nextOffset() != endOffset;
      if (checksBaseOffset || !isEpochExpected(cursor, batches, index, leaderEpoch, endOffset)) {
        var probe =
            new HeaderProbe.Successor(
                header.nextOffset(), header.partitionLeaderEpoch(), checksBaseOffset);
        if (index > 0 || startProbe(cursor, node, probe)) {
          return batches.subList(0, index);
        }
      }
    }
    return batches;
  }

  /** Returns false if the base offset of {@code header} is confirmed, or nothing precedes it. */
  private static boolean startBatchStartProbe(
      Cursor cursor, Node node, RecordBatch header, long logStartOffset) {
    if (cursor.isAtBatchStart || header.magic() < RecordBatch.MAGIC_VALUE_V2) {
      return false;
    }
    long offset =
        Math.max(Math.min(header.baseOffset(), cursor.offset) - 1, Math.max(0, logStartOffset));
    return offset < cursor.offset
        && startProbe(
            cursor,
            node,
            new HeaderProbe.BatchStart(offset, header.baseOffset(), header.lastOffset()));
  }

  /** Returns false if {@code probe} has already succeeded on {@code node}. */
  private static boolean startProbe(Cursor cursor, Node node, HeaderProbe probe) {
    if (cursor.completedProbes.contains(Map.entry(node.id(), probe))) {
      return false;
    }
    cursor.pendingProbe = probe;
    return true;
  }

  private boolean isFallbackReplica(Cursor cursor, Node node) {
    return cursor.failureCount > 0 && !isCurrentLeader(cursor, node);
  }

  private boolean isCurrentLeader(Cursor cursor, Node node) {
    return metadata.currentLeader(cursor.partition).leader.equals(Optional.of(node));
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
