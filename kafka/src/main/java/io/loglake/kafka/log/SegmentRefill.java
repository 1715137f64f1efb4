package io.loglake.kafka.log;

import io.loglake.core.DurableFiles;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.KafkaRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores lost segments from other nodes while Kafka is stopped. A copy must have consecutive
 * offsets, the leader epochs of the local checkpoint and exactly the recorded size.
 */
public record SegmentRefill(
    LogDirectory logDirectory, LogTailRecovery tailRecovery, BooleanSupplier isDiskFull) {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRefill.class);

  /** Leaves a segment unchanged if none of {@code peers} has all its batches. */
  public void refillSegments(SegmentManifest manifest, Collection<KafkaRegistry.Broker> peers)
      throws IOException {
    for (var lost : manifest.findLostSegments().entrySet()) {
      for (Map.Entry<Long, Long> size : lost.getValue().entrySet()) {
        for (KafkaRegistry.Broker peer : peers) {
          if (refillSegment(peer, lost.getKey(), size.getKey(), size.getValue())) {
            break;
          }
        }
      }
    }
  }

  private boolean refillSegment(
      KafkaRegistry.Broker peer, TopicPartition partition, long baseOffset, long byteCount)
      throws IOException {
    Path directory = logDirectory.getPartitionPath(partition);
    if (Files.notExists(directory)) {
      return false;
    }
    Path segment = LogFileUtils.logFile(directory.toFile(), baseOffset).toPath();
    // After a crash, Kafka deletes a file with this suffix.
    Path copy = Path.of(segment + LogFileUtils.DELETED_FILE_SUFFIX);
    try {
      if (!writeCopy(peer, partition, baseOffset, byteCount, copy)) {
        return false;
      }
      // Kafka rebuilds all indexes of a segment that lacks this one.
      Files.deleteIfExists(SegmentFiles.getIndexFile(segment));
      DurableFiles.replaceFile(copy, segment);
      LOG.warn("Restored the Kafka segment {} from node {}", segment, peer.nodeId());
      return true;
    } catch (LogLakeException exception) {
      LOG.warn("Cannot copy {} from node {}: {}", segment, peer.nodeId(), exception.getMessage());
      return false;
    } finally {
      Files.deleteIfExists(copy);
    }
  }

  private boolean writeCopy(
      KafkaRegistry.Broker peer,
      TopicPartition partition,
      long baseOffset,
      long byteCount,
      Path copy)
      throws IOException {
    List<EpochEntry> epochs =
        SegmentFiles.readLeaderEpochs(logDirectory.getPartitionPath(partition));
    long nextOffset = baseOffset;
    long remainingBytes = byteCount;
    try (OutputStream output = Files.newOutputStream(copy)) {
      while (remainingBytes > 0 && !isDiskFull.getAsBoolean()) {
        byte[] response = tailRecovery.fetchBatches(peer, partition, -1, nextOffset, true);
        ByteBuffer batches =
            ByteBuffer.wrap(response, 0, (int) Math.min(response.length, remainingBytes));
        int length = 0;
        for (RecordBatch batch : MemoryRecords.readableRecords(batches).batches()) {
          // Trimming has removed the epochs of the first batches, which nobody reads again.
          int epoch = SegmentFiles.findEpoch(epochs, batch.lastOffset());
          if (epochs.isEmpty()
              || batch.baseOffset() != nextOffset
              || (epoch >= 0 && epoch != batch.partitionLeaderEpoch())) {
            return false;
          }
          nextOffset = batch.nextOffset();
          length += batch.sizeInBytes();
        }
        if (length == 0) {
          return false;
        }
        output.write(response, 0, length);
        remainingBytes -= length;
      }
    }
    return remainingBytes == 0;
  }
}
