package io.loglake.kafka.log;

import io.loglake.core.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Validates every batch of the snapshots and segments of a metadata log that no Kafka has open.
 * Kafka would truncate the log at a corrupt batch, and fail on a corrupt snapshot.
 */
final class MetadataLogScan {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataLogScan.class);

  private final Path directory;
  private final LeaderChanges leaderChanges;

  /** The epoch of the last record of each intact snapshot, by its end offset. */
  private final NavigableMap<Long, Integer> snapshotEpochs = new TreeMap<>();

  private final List<Path> corruptSnapshots = new ArrayList<>();

  /** The end offset of the last intact snapshot, or 0. */
  private long snapshotEndOffset;

  private LogDirectory.LogEnd validEnd = createEnd(-1, 0);
  private LogDirectory.LogEnd lastBatchEnd = validEnd;

  /** The end of the valid prefix. Null if no snapshot precedes the first segment. */
  private @Nullable BatchPosition validPosition;

  private @Nullable Path invalidSegment;

  /** The first batch after the valid prefix whose checksum matches. */
  private @Nullable BatchPosition nextIntactBatch;

  private record BatchPosition(Path segment, int position, long offset) {}

  MetadataLogScan(Path directory) throws IOException {
    this.directory = directory;
    leaderChanges = new LeaderChanges(directory);
    for (Path snapshot : MetadataSegments.listSnapshots(directory)) {
      if (isSnapshotIntact(snapshot)) {
        snapshotEndOffset = MetadataSegments.getEndOffset(snapshot);
        snapshotEpochs.put(snapshotEndOffset, MetadataSegments.getEpoch(snapshot));
      } else {
        corruptSnapshots.add(snapshot);
      }
    }
    for (Path segment : SegmentFiles.listSegments(directory)) {
      scanSegment(segment);
    }
  }

  /** Returns the end of the consecutive valid batches. */
  LogDirectory.LogEnd getValidEnd() {
    return validEnd;
  }

  /** Returns the end of the last batch whose checksum matches, also after a corrupt one. */
  LogDirectory.LogEnd getLastBatchEnd() {
    return lastBatchEnd;
  }

  boolean hasInvalidSegment() {
    return invalidSegment != null;
  }

  /**
   * Returns a file without which the log lacks records. An invalid tail that no intact batch
   * follows is an interrupted write, and a snapshot is redundant if the other files cover it.
   */
  Optional<Path> findCorruptFile() {
    boolean lacksStart = invalidSegment != null && validPosition == null;
    if (!corruptSnapshots.isEmpty()) {
      long endOffset = MetadataSegments.getEndOffset(corruptSnapshots.getLast());
      if (endOffset > snapshotEndOffset && (lacksStart || endOffset > validEnd.nextOffset())) {
        return Optional.of(corruptSnapshots.getLast());
      }
    }
    return lacksStart || nextIntactBatch != null
        ? Optional.ofNullable(invalidSegment)
        : Optional.empty();
  }

  /** Returns whether {@link #discardInvalidData} leaves a log that Kafka can load. */
  boolean hasValidStart() {
    return validPosition != null;
  }

  /** Deletes the corrupt snapshots and everything after the valid prefix. */
  void discardInvalidData() throws IOException {
    for (Path snapshot : corruptSnapshots) {
      LOG.warn("Deleting the corrupt Kafka metadata snapshot {}", snapshot);
      Files.delete(snapshot);
    }
    if (invalidSegment != null && validPosition != null) {
      LOG.warn("Truncating the Kafka metadata log at {}", validPosition);
      SegmentFiles.truncateLog(validPosition.segment(), validPosition.position());
    }
  }

  /** Starts the log after its first corrupt batch. Returns false unless a snapshot covers that. */
  boolean trimCorruptPrefix() throws IOException {
    BatchPosition start = nextIntactBatch;
    if (start == null
        || start.offset() <= validEnd.nextOffset()
        || start.offset() > snapshotEndOffset) {
      return false;
    }
    LOG.warn("Trimming the corrupt Kafka metadata log to {}, which a snapshot covers", start);
    byte[] content = Files.readAllBytes(start.segment());
    DurableFiles.writeFile(
        LogFileUtils.logFile(directory.toFile(), start.offset()).toPath(),
        Arrays.copyOfRange(content, start.position(), content.length));
    SegmentFiles.deleteSegmentsBefore(directory, start.offset());
    return true;
  }

  private void scanSegment(Path segment) throws IOException {
    long baseOffset = SegmentFiles.getBaseOffset(segment);
    if (invalidSegment == null) {
      if (baseOffset >= validEnd.nextOffset()
          && baseOffset <= Math.max(validEnd.nextOffset(), snapshotEndOffset)) {
        validEnd = createEnd(validEnd.leaderEpoch(), baseOffset);
        validPosition = new BatchPosition(segment, 0, baseOffset);
      } else {
        invalidSegment = segment;
      }
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(segment));
    while (content.hasRemaining()) {
      int position = content.position();
      RecordBatch batch = readBatch(content);
      // The checksum omits the base offset and the epoch.
      if (invalidSegment == null
          && (batch == null
              || batch.baseOffset() != validEnd.nextOffset()
              || batch.partitionLeaderEpoch() < validEnd.leaderEpoch()
              || leaderChanges.contradictsEpoch(batch)
              || hasCorruptRaisedEpoch(batch))) {
        invalidSegment = segment;
      }
      if (batch == null) {
        content.position(position + 1);
        continue;
      }
      lastBatchEnd = createEnd(batch.partitionLeaderEpoch(), batch.nextOffset());
      if (invalidSegment == null) {
        validEnd = lastBatchEnd;
        validPosition = new BatchPosition(segment, content.position(), batch.nextOffset());
      } else if (nextIntactBatch == null) {
        nextIntactBatch = new BatchPosition(segment, position, batch.baseOffset());
      }
    }
  }

  /**
   * Each epoch begins with a control batch, and only after the election state has that epoch. The
   * epoch checkpoint must contradict such a batch too, because an earlier version's files have no
   * checksum.
   */
  private boolean hasCorruptRaisedEpoch(RecordBatch batch) throws IOException {
    int epoch = batch.partitionLeaderEpoch();
    if (epoch <= lastBatchEnd.leaderEpoch()) {
      return false;
    }
    if (!batch.isControlBatch()) {
      if (lastBatchEnd.leaderEpoch() >= 0) {
        return lastBatchEnd.nextOffset() == batch.baseOffset();
      }
      // A snapshot has the predecessor of the log's first batch.
      var snapshot = snapshotEpochs.ceilingEntry(batch.baseOffset());
      return batch.baseOffset() > 0 && snapshot != null && snapshot.getValue() < epoch;
    }
    return MetadataLogReplacement.readElectionState(directory)
            .filter(state -> state.epoch() < epoch)
            .isPresent()
        && SegmentFiles.readLeaderEpochs(directory).stream()
            .anyMatch(entry -> entry.startOffset() == batch.baseOffset() && entry.epoch() < epoch);
  }

  /** A snapshot has consecutive batches from offset 0, and a control batch at either end. */
  private static boolean isSnapshotIntact(Path snapshot) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(snapshot));
    long nextOffset = 0;
    while (readBatch(content) instanceof RecordBatch batch && batch.baseOffset() == nextOffset) {
      if (!content.hasRemaining()) {
        return batch.isControlBatch() && nextOffset > 0;
      }
      nextOffset = batch.nextOffset();
    }
    return false;
  }

  /** Advances {@code content} if a batch with a matching checksum begins at its position. */
  private static @Nullable RecordBatch readBatch(ByteBuffer content) {
    if (content.remaining() > Records.MAGIC_OFFSET
        && content.get(content.position() + Records.MAGIC_OFFSET) == RecordBatch.MAGIC_VALUE_V2
        && SegmentValidator.parseValidBatch(content) instanceof RecordBatch batch) {
      content.position(content.position() + batch.sizeInBytes());
      return batch;
    }
    return null;
  }

  private static LogDirectory.LogEnd createEnd(int leaderEpoch, long nextOffset) {
    return new LogDirectory.LogEnd(leaderEpoch, nextOffset, false, 0, List.of());
  }
}
