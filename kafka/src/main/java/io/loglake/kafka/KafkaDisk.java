package io.loglake.kafka;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** The file system of a Kafka node's data directory. */
class KafkaDisk {
  /** Above {@code blob.min_free_space}, so that a backlog leaves a shared disk able to save it. */
  private static final long MAX_RESERVE_BYTES = 1L << 30;

  private static final int MIN_RUNNING_BYTES = 4 << 20;
  private static final int MIN_FREE_FILE_COUNT = 32;
  private static final long MIN_SEGMENT_BYTES = 64 << 10;

  private final Path directory;
  private final Path ballastFile;

  KafkaDisk(Path directory) {
    this.directory = directory;
    ballastFile = directory.resolve("ballast");
  }

  long getUsableBytes() {
    return directory.toFile().getUsableSpace();
  }

  long getTotalBytes() {
    return directory.toFile().getTotalSpace();
  }

  /** Overwrites one byte durably. Blocks while the disk hangs. */
  void writeProbe() throws IOException {
    Files.write(
        directory.resolve("probe"),
        new byte[1],
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE,
        StandardOpenOption.DSYNC);
  }

  /** Throws unless there are inodes and file descriptors for {@link #MIN_FREE_FILE_COUNT} files. */
  final void probeFileCreation() throws IOException {
    try (Closer closer = Closer.create()) {
      for (int index = 0; index < MIN_FREE_FILE_COUNT; index++) {
        closer.register(
            FileChannel.open(
                directory.resolve("probe-" + index),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE));
      }
    }
  }

  /** Returns whether only the reserve is left, which is for replication, metadata and trimming. */
  final boolean isFull() {
    return getBytesAboveReserve() < 0;
  }

  final long getBytesAboveReserve() {
    return getUsableBytes() - getReserveBytes();
  }

  /** Returns whether this disk is full, or {@code failure} is that of a file or its content. */
  final boolean mayHaveCausedFailure(Throwable failure) {
    Throwable rootCause = Throwables.getRootCause(failure);
    if (rootCause instanceof SocketException || rootCause instanceof UnknownHostException) {
      return isFull();
    }
    return isFull()
        || Throwables.getCausalChain(failure).stream()
            .anyMatch(
                cause ->
                    switch (cause) {
                      case IOException _, KafkaStorageException _ -> true;
                      case LogLakeException error ->
                          error.getErrorCode() == ErrorCode.DATA_CORRUPTED;
                      default -> false;
                    });
  }

  /** Returns whether replication has used half of the reserve. */
  final boolean isReserveExhausted() {
    return getUsableBytes() < getReserveBytes() / 2;
  }

  final boolean isNearlyFull() {
    return getSpareBytes(getUsableBytes(), getTotalBytes()) < 0;
  }

  /** Returns how many bytes a disk can take before it is nearly full. */
  static long getSpareBytes(long usableBytes, long totalBytes) {
    return usableBytes - 2 * getReserveBytes(totalBytes);
  }

  /** Returns whether Kafka can start, for which this deletes the ballast file if necessary. */
  final boolean ensureSpaceToStart() throws IOException {
    if (getUsableBytes() < MIN_RUNNING_BYTES) {
      Files.deleteIfExists(ballastFile);
    }
    return getUsableBytes() >= MIN_RUNNING_BYTES;
  }

  /** Sets space aside with which Kafka can start and trim after the reserve was used up. */
  final void createBallast() throws IOException {
    if (!isFull() && !Files.exists(ballastFile)) {
      byte[] content = new byte[2 * MIN_RUNNING_BYTES];
      ThreadLocalRandom.current().nextBytes(content);
      Files.write(ballastFile, content);
    }
  }

  /**
   * Trimming never frees the segment with a log's last record. Rolls segments early, so that those
   * take a quarter of the space at most.
   */
  final void rollLargeSegments(Collection<UnifiedLog> logs) throws IOException {
    long usableBytes = getUsableBytes();
    long segmentCount = 4L * logs.size();
    if (usableBytes >= segmentCount * BrokerProperties.SEGMENT_BYTES) {
      return;
    }
    long capacityBytes = usableBytes + logs.stream().mapToLong(UnifiedLog::size).sum();
    long maxSegmentBytes =
        Math.max(MIN_SEGMENT_BYTES, (capacityBytes - getReserveBytes()) / segmentCount);
    for (UnifiedLog log : logs) {
      if (log.activeSegment().size() > maxSegmentBytes) {
        log.roll();
      }
    }
  }

  private long getReserveBytes() {
    return getReserveBytes(getTotalBytes());
  }

  private static long getReserveBytes(long totalBytes) {
    return Math.min(MAX_RESERVE_BYTES, totalBytes / 5);
  }
}
