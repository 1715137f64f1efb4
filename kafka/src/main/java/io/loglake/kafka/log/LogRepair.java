package io.loglake.kafka.log;

import com.google.common.collect.Maps;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.kafka.log.SegmentValidator.InvalidBatch;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a corrupt batch with another node's copy wherever it would cost the intact replicas
 * records. A starting Kafka ends its log at such a batch and may still be elected. A running leader
 * that cannot seek past one takes its followers to be caught up.
 */
public final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);
  private static final RpcMethod READ_BATCH = new RpcMethod("kafka.read_batch", true);
  private static final RpcMethod LIST_END_OFFSETS = new RpcMethod("kafka.list_end_offsets", true);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final LogDirectory logDirectory;
  private final ReplicaRecovery recovery;
  private final Supplier<Set<UnifiedLog>> openLogs;
  private final RpcClient rpcClient;
  private final Set<ReplicaPosition> validatedPositions = new HashSet<>();
  private Set<ReplicaPosition> previousPositions = Set.of();

  /** The nodes that answered throughout the last check. Another one may have a missing copy. */
  private Set<KafkaRegistry.Broker> previousPeers = Set.of();

  private record BatchRequest(String topic, int partition, String partitionMetadata, long offset) {}

  private record EndOffsets(Map<String, Long> offsetsByPartition) {}

  private record ReplicaPosition(TopicPartition partition, long offset) {}

  public LogRepair(
      LogDirectory logDirectory,
      ReplicaRecovery recovery,
      Supplier<Set<UnifiedLog>> openLogs,
      RpcServer rpcServer,
      RpcClient rpcClient) {
    this.logDirectory = logDirectory;
    this.recovery = recovery;
    this.openLogs = openLogs;
    this.rpcClient = rpcClient;
    rpcServer.registerHandler(
        READ_BATCH,
        bytes ->
            LogDirectory.readAsynchronously(
                () -> readBatch(Json.decode(bytes, BatchRequest.class))));
    rpcServer.registerHandler(
        LIST_END_OFFSETS,
        _ -> LogDirectory.readAsynchronously(() -> Json.encode(listEndOffsets())));
  }

  /**
   * Repairs the batches that Kafka reads when it starts. After a crash, truncates each log at a
   * batch of which no node has a copy, so that {@link LogTailRecovery} continues from there.
   *
   * @return the other nodes that answered
   */
  public Set<KafkaRegistry.Broker> repairBeforeStart(
      KafkaRegistry registry, boolean acceptsDataLoss) throws IOException, InterruptedException {
    int peerCount = registry.brokers().size() - 1;
    boolean hasCrashed = logDirectory.hasCrashed();
    Map<TopicPartition, Long> recoveryPoints = logDirectory.readRecoveryPoints();
    Map<TopicPartition, Long> startOffsets = new HashMap<>();
    for (TopicPartition partition : SegmentFiles.listPartitions(logDirectory.getPath())) {
      List<Path> segments = SegmentFiles.listSegments(logDirectory.getPartitionPath(partition));
      if (hasCrashed) {
        startOffsets.put(partition, recoveryPoints.getOrDefault(partition, 0L));
      } else if (!segments.isEmpty() && !SegmentValidator.hasValidTail(segments.getLast())) {
        startOffsets.put(partition, Long.MAX_VALUE);
      }
    }
    for (Map.Entry<TopicPartition, Long> start : startOffsets.entrySet()) {
      repairHeaders(start.getKey(), start.getValue(), peerCount > 0);
    }
    if (peerCount == 0) {
      return Set.of();
    }
    Set<KafkaRegistry.Broker> peers = new HashSet<>();
    if (!startOffsets.isEmpty()) {
      peers.addAll(recovery.waitForPeers(registry));
    }
    for (Map.Entry<TopicPartition, Long> start : startOffsets.entrySet()) {
      Optional<InvalidBatch> invalid = repairLog(start.getKey(), start.getValue(), peers);
      while (hasCrashed
          && !acceptsDataLoss
          && peers.size() < peerCount
          && invalid.filter(InvalidBatch::isComplete).isPresent()) {
        LOG.warn(
            "Waiting for all Kafka nodes, because an absent one may have the only intact copy of a corrupt batch of {} (see kafka.accept_data_loss)",
            start.getKey());
        Thread.sleep(RETRY_DELAY);
        peers = new HashSet<>(recovery.waitForPeers(registry));
        invalid = repairLog(start.getKey(), start.getValue(), peers);
      }
      if (hasCrashed && invalid.isPresent()) {
        LOG.warn("Truncating the log of {} at {}", start.getKey(), invalid.get());
        SegmentFiles.truncateLog(invalid.get().segment(), invalid.get().position());
      }
    }
    return peers;
  }

  /** Repairs each segment in which a peer's shorter log has ended since the previous call. */
  public void repairForStalledReplicas(Collection<KafkaRegistry.Broker> allPeers)
      throws IOException {
    Set<KafkaRegistry.Broker> peers = new HashSet<>(allPeers);
    Set<ReplicaPosition> positions = new HashSet<>();
    for (byte[] response : callPeers(peers, LIST_END_OFFSETS, new byte[0])) {
      Map<String, Long> endOffsets = Json.decode(response, EndOffsets.class).offsetsByPartition();
      for (UnifiedLog log : openLogs.get()) {
        if (endOffsets.get(log.topicPartition().toString()) instanceof Long offset
            && offset < log.logEndOffset()) {
          positions.add(new ReplicaPosition(log.topicPartition(), offset));
        }
      }
    }
    List<ReplicaPosition> stalled = positions.stream().filter(previousPositions::contains).toList();
    previousPositions = positions;
    validatedPositions.retainAll(peers.equals(previousPeers) ? positions : Set.of());
    previousPeers = peers;
    for (ReplicaPosition position : stalled) {
      Map.Entry<Long, Path> segment =
          SegmentFiles.indexSegments(logDirectory.getPartitionPath(position.partition()))
              .floorEntry(position.offset());
      if (segment != null && !validatedPositions.contains(position)) {
        var _ = repairSegment(position.partition(), segment.getValue(), peers);
        validatedPositions.add(position);
      }
    }
  }

  /** Returns whether all batches are valid afterwards. Calls peers only for a corrupt segment. */
  public boolean repairAllSegments(
      TopicPartition partition, Collection<KafkaRegistry.Broker> allPeers) throws IOException {
    Set<KafkaRegistry.Broker> peers = new HashSet<>(allPeers);
    for (Path segment : SegmentFiles.listSegments(logDirectory.getPartitionPath(partition))) {
      if (SegmentValidator.repairSegment(segment, _ -> List.of()).isPresent()
          && repairSegment(partition, segment, peers).isPresent()) {
        return false;
      }
    }
    return true;
  }

  /** Kafka recovers the segments from {@code startOffset} on, and those without an index. */
  private static List<Path> listRecoveredSegments(
      NavigableMap<Long, Path> segments, long startOffset) {
    return segments.entrySet().stream()
        .filter(
            segment ->
                !(segments.higherKey(segment.getKey()) instanceof Long endOffset)
                    || endOffset > startOffset
                    || Files.notExists(SegmentFiles.getIndexFile(segment.getValue())))
        .map(Map.Entry::getValue)
        .toList();
  }

  void repairHeaders(TopicPartition partition, long startOffset, boolean mayHaveGaps)
      throws IOException {
    Path directory = logDirectory.getPartitionPath(partition);
    NavigableMap<Long, Path> segments = SegmentFiles.indexSegments(directory);
    List<EpochEntry> checkpoint = SegmentFiles.readLeaderEpochs(directory);
    // Kafka does not compact the last segment, but a follower copies gaps into it.
    long logEndOffset =
        mayHaveGaps ? BatchHeaderRepair.UNKNOWN_OFFSET : BatchHeaderRepair.CONSECUTIVE_OFFSET;
    for (Path segment : listRecoveredSegments(segments, startOffset)) {
      // The checkpoint lacks the epochs of a copied tail until Kafka has indexed it.
      List<EpochEntry> epochs =
          Files.exists(SegmentFiles.getIndexFile(segment)) ? checkpoint : List.of();
      try (FileChannel channel =
          FileChannel.open(segment, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        new BatchHeaderRepair(
                segment,
                channel,
                channel.size(),
                Objects.requireNonNullElse(
                    segments.higherKey(SegmentFiles.getBaseOffset(segment)), logEndOffset),
                offset ->
                    epochs.stream()
                        .filter(entry -> entry.startOffset() <= offset)
                        .mapToInt(EpochEntry::epoch)
                        .max(),
                new ReentrantLock())
            .repairAllHeaders();
      }
    }
  }

  private Optional<InvalidBatch> repairLog(
      TopicPartition partition, long startOffset, Set<KafkaRegistry.Broker> peers)
      throws IOException {
    var segments = SegmentFiles.indexSegments(logDirectory.getPartitionPath(partition));
    for (Path segment : listRecoveredSegments(segments, startOffset)) {
      Optional<InvalidBatch> invalid = repairSegment(partition, segment, peers);
      if (invalid.isPresent()) {
        return invalid;
      }
    }
    return Optional.empty();
  }

  private Optional<InvalidBatch> repairSegment(
      TopicPartition partition, Path segment, Set<KafkaRegistry.Broker> peers) throws IOException {
    String metadata = SegmentFiles.readPartitionMetadata(logDirectory.getPartitionPath(partition));
    return SegmentValidator.repairSegment(
        segment,
        offset -> {
          var request =
              new BatchRequest(partition.topic(), partition.partition(), metadata, offset);
          return callPeers(peers, READ_BATCH, Json.encode(request)).stream()
              .map(ByteBuffer::wrap)
              .toList();
        });
  }

  /** Returns the responses, and removes the nodes that give none from {@code peers}. */
  private List<byte[]> callPeers(
      Set<KafkaRegistry.Broker> peers, RpcMethod method, byte[] request) {
    Map<KafkaRegistry.Broker, CompletableFuture<byte[]>> calls =
        Maps.toMap(peers, peer -> rpcClient.call(peer.rpcAddress(), method, request, CALL_TIMEOUT));
    List<byte[]> responses = new ArrayList<>();
    calls.forEach(
        (peer, call) -> {
          try {
            responses.add(Futures.await(call));
          } catch (LogLakeException exception) {
            LOG.debug("{} failed on node {}: {}", method, peer.nodeId(), exception.getMessage());
            peers.remove(peer);
          }
        });
    return responses;
  }

  private EndOffsets listEndOffsets() {
    Map<String, Long> offsets = new HashMap<>();
    openLogs.get().forEach(log -> offsets.put(log.topicPartition().toString(), log.logEndOffset()));
    return new EndOffsets(offsets);
  }

  /** The requester validates the result. */
  private byte[] readBatch(BatchRequest request) throws IOException {
    Path directory =
        logDirectory.getPartitionPath(new TopicPartition(request.topic(), request.partition()));
    Map.Entry<Long, Path> segment =
        SegmentFiles.indexSegments(directory).floorEntry(request.offset());
    if (segment == null
        || !SegmentFiles.readPartitionMetadata(directory).equals(request.partitionMetadata())) {
      return new byte[0];
    }
    long position =
        segment.getKey() == request.offset()
            ? 0
            : SegmentFiles.findBatchEnd(
                    segment.getValue(), 0, end -> end.nextOffset() == request.offset())
                .map(SegmentFiles.BatchEnd::position)
                .orElse(0L);
    try (FileChannel channel = FileChannel.open(segment.getValue())) {
      return Utils.toArray(SegmentValidator.readBatch(channel, position));
    }
  }
}
