package io.loglake.kafka.log;

import io.loglake.core.DurableFiles;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the logs of a crashed node from the other nodes before Kafka starts. After all replicas
 * crash, Kafka elects the last leader and the others truncate to its log. That loses records if its
 * disk went back by less than {@code DiskGeneration} can detect.
 */
public final class LogTailRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogTailRecovery.class);
  private static final RpcMethod READ_LOG_TAIL = new RpcMethod("kafka.read_log_tail", true);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final int RESPONSE_BYTES = 4 << 20;

  private final LogDirectory logDirectory;
  private final RpcClient rpcClient;

  /**
   * @param partitionMetadata the content of the file that holds the topic id
   * @param includesInSync whether a running replica that is in sync sends its records too
   */
  private record TailRequest(
      String topic,
      int partition,
      String partitionMetadata,
      int leaderEpoch,
      long nextOffset,
      boolean includesInSync) {}

  /**
   * Kafka prefers a running replica that is in sync to a crashed one, so by default it sends no
   * records.
   */
  public LogTailRecovery(
      LogDirectory logDirectory,
      Predicate<TopicPartition> isInSync,
      RpcServer rpcServer,
      RpcClient rpcClient) {
    this.logDirectory = logDirectory;
    this.rpcClient = rpcClient;
    rpcServer.registerHandler(
        READ_LOG_TAIL,
        bytes ->
            LogDirectory.readAsynchronously(
                () -> {
                  TailRequest request = Json.decode(bytes, TailRequest.class);
                  TopicPartition partition =
                      new TopicPartition(request.topic(), request.partition());
                  return !request.includesInSync() && isInSync.test(partition)
                      ? new byte[0]
                      : readTail(logDirectory.getPartitionPath(partition), request);
                }));
  }

  /** Appends to each local log the batches of {@code peer} that continue it. */
  public void copyTails(KafkaRegistry.Broker peer, BooleanSupplier isDiskFull) throws IOException {
    try {
      for (TopicPartition partition : SegmentFiles.listPartitions(logDirectory.getPath())) {
        while (!isDiskFull.getAsBoolean() && copyBatches(peer, partition, false)) {
          LOG.info("Extended the log of {} from node {}", partition, peer.nodeId());
        }
      }
    } catch (LogLakeException exception) {
      LOG.warn("Cannot compare Kafka logs with node {}: {}", peer.nodeId(), exception.getMessage());
    }
  }

  /**
   * As {@link #copyTails} for one partition, but also from a replica that is in sync, up to {@code
   * endOffset}. Throws if {@code peer} fails, and returns false if the disk has no space.
   */
  public boolean copyWholeTail(
      KafkaRegistry.Broker peer,
      TopicPartition partition,
      long endOffset,
      BooleanSupplier isDiskFull)
      throws IOException {
    while (logDirectory.readLogEnd(partition).nextOffset() < endOffset) {
      if (isDiskFull.getAsBoolean()) {
        return false;
      }
      if (!copyBatches(peer, partition, true)) {
        break;
      }
      LOG.info("Extended the log of {} from node {}", partition, peer.nodeId());
    }
    return true;
  }

  /**
   * Removes the batches from the first offset at which {@code peer} has one of another leader
   * epoch, unless they are below the high watermark. The caller must know that they are not
   * committed.
   */
  public void truncateDivergedTail(
      KafkaRegistry.Broker peer, TopicPartition partition, LogDirectory.LogEnd peerEnd)
      throws IOException {
    LogDirectory.LogEnd localEnd = logDirectory.readLogEnd(partition);
    // Two logs diverge where one of them begins an epoch.
    for (long offset :
        Stream.of(localEnd, peerEnd)
            .flatMap(end -> end.epochStarts().stream())
            .map(EpochEntry::startOffset)
            .filter(start -> start >= localEnd.highWatermark() && start < localEnd.nextOffset())
            .filter(start -> localEnd.findEpoch(start) != peerEnd.findEpoch(start))
            .collect(Collectors.toCollection(TreeSet::new))) {
      // The epoch checkpoints may be stale, so the batches decide.
      ByteBuffer batches = ByteBuffer.wrap(fetchBatches(peer, partition, -1, offset, true));
      if (SegmentValidator.parseValidBatch(batches) instanceof RecordBatch peerBatch
          && peerBatch.baseOffset() == offset
          && truncateIfDifferent(partition, peerBatch)) {
        LOG.warn(
            "Removed the uncommitted records of {} from offset {}, where node {} has others",
            partition,
            offset,
            peer.nodeId());
        return;
      }
    }
  }

  private boolean truncateIfDifferent(TopicPartition partition, RecordBatch peerBatch)
      throws IOException {
    long offset = peerBatch.baseOffset();
    Path directory = logDirectory.getPartitionPath(partition);
    Map.Entry<Long, Path> segment = SegmentFiles.indexSegments(directory).floorEntry(offset);
    if (segment == null) {
      return false;
    }
    Optional<Long> position =
        segment.getKey() == offset
            ? Optional.of(0L)
            : SegmentFiles.findBatchEnd(segment.getValue(), 0, end -> end.nextOffset() >= offset)
                .filter(end -> end.nextOffset() == offset)
                .map(SegmentFiles.BatchEnd::position);
    if (position.isEmpty()
        || SegmentFiles.findBatchEnd(segment.getValue(), position.get(), _ -> true)
            .filter(end -> end.leaderEpoch() != peerBatch.partitionLeaderEpoch())
            .isEmpty()) {
      return false;
    }
    logDirectory.markAsCrashed();
    SegmentFiles.truncateLog(segment.getValue(), position.get());
    return true;
  }

  /** Returns whether the log grew. Kafka's recovery validates and indexes the new batches. */
  private boolean copyBatches(
      KafkaRegistry.Broker peer, TopicPartition partition, boolean includesInSync)
      throws IOException {
    Path directory = logDirectory.getPartitionPath(partition);
    List<Path> segments = SegmentFiles.listSegments(directory);
    SegmentFiles.BatchEnd end = SegmentFiles.readLogEnd(directory);
    byte[] batches =
        fetchBatches(peer, partition, end.leaderEpoch(), end.nextOffset(), includesInSync);
    if (batches.length == 0) {
      return false;
    }
    logDirectory.markAsCrashed();
    ClosedSegments.deleteSizes(directory);
    // A later snapshot describes batches that this log has lost, which need not be the copied ones.
    SegmentFiles.deleteSnapshots(directory, offset -> offset > end.nextOffset());
    if (!segments.isEmpty()) {
      // Kafka would discard everything after a batch that was written in part.
      SegmentFiles.truncateLog(segments.getLast(), end.position());
    }
    // An epoch in which this node led without a record must not cover the copied batches.
    SegmentFiles.openEpochCheckpoint(directory)
        .write(
            SegmentFiles.readLeaderEpochs(directory).stream()
                .filter(entry -> entry.startOffset() < end.nextOffset())
                .toList());
    long baseOffset = ByteBuffer.wrap(batches).getLong();
    if (baseOffset > end.nextOffset()) {
      // The offsets below baseOffset were trimmed. A crash must not leave a log with a gap.
      SegmentFiles.deleteSegmentsBefore(directory, baseOffset);
    }
    DurableFiles.writeFile(LogFileUtils.logFile(directory.toFile(), baseOffset).toPath(), batches);
    return true;
  }

  /** {@code leaderEpoch} is that of the batch before {@code nextOffset}, or -1 to match any. */
  byte[] fetchBatches(
      KafkaRegistry.Broker peer,
      TopicPartition partition,
      int leaderEpoch,
      long nextOffset,
      boolean includesInSync)
      throws IOException {
    TailRequest request =
        new TailRequest(
            partition.topic(),
            partition.partition(),
            SegmentFiles.readPartitionMetadata(logDirectory.getPartitionPath(partition)),
            leaderEpoch,
            nextOffset,
            includesInSync);
    return Futures.await(
        rpcClient.call(peer.rpcAddress(), READ_LOG_TAIL, Json.encode(request), CALL_TIMEOUT));
  }

  /**
   * Returns the batches after the requester's last one, or none if this log has another batch in
   * its place. If it was trimmed here, returns the first batches.
   */
  private static byte[] readTail(Path directory, TailRequest request) throws IOException {
    if (!SegmentFiles.readPartitionMetadata(directory).equals(request.partitionMetadata())) {
      return new byte[0];
    }
    NavigableMap<Long, Path> segments = SegmentFiles.indexSegments(directory);
    Map.Entry<Long, Path> previous = segments.lowerEntry(request.nextOffset());
    if (previous == null) {
      Map.Entry<Long, Path> first = segments.firstEntry();
      return first == null ? new byte[0] : readBatches(first.getValue(), 0, first.getKey());
    }
    Optional<SegmentFiles.BatchEnd> commonEnd =
        SegmentFiles.findBatchEnd(
                previous.getValue(), 0, end -> end.nextOffset() >= request.nextOffset())
            .filter(
                end ->
                    end.nextOffset() == request.nextOffset()
                        && (request.leaderEpoch() < 0
                            || end.leaderEpoch() == request.leaderEpoch()));
    if (commonEnd.isEmpty()) {
      return new byte[0];
    }
    return segments.get(request.nextOffset()) instanceof Path segment
        ? readBatches(segment, 0, request.nextOffset())
        : readBatches(previous.getValue(), commonEnd.get().position(), request.nextOffset());
  }

  /** Stops before a corrupt batch, which the requester then gets from another node. */
  private static byte[] readBatches(Path segment, long startPosition, long startOffset)
      throws IOException {
    long endPosition =
        SegmentFiles.findBatchEnd(
                segment, startPosition, end -> end.position() - startPosition >= RESPONSE_BYTES)
            .map(SegmentFiles.BatchEnd::position)
            .orElse(startPosition);
    ByteBuffer batches = ByteBuffer.allocate(Math.toIntExact(endPosition - startPosition));
    try (FileChannel channel = FileChannel.open(segment)) {
      Utils.readFullyOrFail(channel, batches, startPosition, "record batches");
    }
    return Utils.toArray(batches.flip(), SegmentValidator.countValidBytes(batches, startOffset));
  }
}
