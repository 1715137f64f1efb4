package io.loglake.kafka.log;

import com.google.common.hash.Hashing;
import io.loglake.catalog.CatalogSettings;
import io.loglake.core.DurableFiles;
import io.loglake.core.cluster.NodeContext;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.server.common.TopicIdPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log ends of this node's last Kafka run, in a memory file system. The file outlives the
 * process but not the machine, and no copy of the disk includes it. A disk of the same run that
 * reaches these ends therefore has every record that the node acknowledged.
 *
 * <p>The file has a random run id, which the disk stores too, and then one fixed-size entry for
 * each partition: topic id, partition index, leader epoch and next offset.
 */
public final class VolatileLogEnds {
  private static final Logger LOG = LoggerFactory.getLogger(VolatileLogEnds.class);
  private static final int ENTRY_BYTES = 32;

  /** Aligns the entries, so that none spans two pages. */
  private static final int RUN_ID_BYTES = ENTRY_BYTES;

  private final Path path;
  private final Path runIdFile;
  private final LogDirectory logDirectory;
  private final Map<TopicIdPartition, Entry> entries = new HashMap<>();
  private final Set<UnifiedLog> deletedLogs = Collections.newSetFromMap(new WeakHashMap<>());
  private @Nullable RandomAccessFile file;

  /** {@code leaderEpoch} is that of the last record, or -1 if it was trimmed. */
  public record RecordedEnd(int leaderEpoch, long nextOffset) {
    public boolean isReachedBy(LogDirectory.LogEnd end) {
      return end.nextOffset() >= nextOffset
          && (end.leaderEpoch() < 0 || end.leaderEpoch() >= leaderEpoch);
    }
  }

  private record Entry(int index, RecordedEnd end) {}

  public VolatileLogEnds(NodeContext context, LogDirectory logDirectory) {
    this.logDirectory = logDirectory;
    String owner = context.dataDirectory().toAbsolutePath().normalize() + "@" + context.nodeId();
    path =
        Path.of(context.settings().get(CatalogSettings.WITNESS_DIRECTORY))
            .resolve("loglake-kafka-v1-" + Hashing.murmur3_128().hashUnencodedChars(owner));
    runIdFile = context.dataDirectory().resolve("run-id.v1");
  }

  /**
   * Returns whether the disk has everything that its last run acknowledged. Without the file, a
   * clean shutdown shows that if {@code isGenerationRecorded}, because a later run would have
   * advanced the generation.
   */
  public boolean confirmsDisk(boolean isGenerationRecorded) throws IOException {
    ByteBuffer content = readContent();
    if (content.remaining() < RUN_ID_BYTES) {
      return logDirectory.hasCleanShutdown() ? isGenerationRecorded : isNewDisk();
    }
    return Arrays.equals(
            Files.readAllBytes(runIdFile), Arrays.copyOf(content.array(), RUN_ID_BYTES))
        && findUnreachedEnds().isEmpty();
  }

  private boolean isNewDisk() throws IOException {
    return Files.notExists(runIdFile)
        && SegmentFiles.listPartitions(logDirectory.getPath()).isEmpty();
  }

  /** Returns the recorded ends that the disk's logs do not reach. Kafka must not be running. */
  public Map<TopicIdPartition, RecordedEnd> findUnreachedEnds() throws IOException {
    ByteBuffer content = readContent();
    content.position(Math.min(RUN_ID_BYTES, content.limit()));
    Map<TopicIdPartition, RecordedEnd> ends = new HashMap<>();
    while (content.remaining() >= ENTRY_BYTES) {
      ends.put(
          new TopicIdPartition(new Uuid(content.getLong(), content.getLong()), content.getInt()),
          new RecordedEnd(content.getInt(), content.getLong()));
    }
    ends.values().removeIf(end -> end.nextOffset() == 0);
    List<TopicPartition> partitions =
        new ArrayList<>(SegmentFiles.listPartitions(logDirectory.getPath()));
    partitions.add(Topic.CLUSTER_METADATA_TOPIC_PARTITION);
    for (TopicPartition partition : partitions) {
      ends.computeIfPresent(
          logDirectory.readPartitionId(partition),
          (_, end) -> end.isReachedBy(logDirectory.readLogEnd(partition)) ? null : end);
    }
    return ends;
  }

  /** Begins an empty file. The disk must have everything that earlier runs acknowledged. */
  public synchronized void beginRun() throws IOException {
    byte[] runId = new byte[RUN_ID_BYTES];
    ThreadLocalRandom.current().nextBytes(runId);
    DurableFiles.writeFile(runIdFile, runId);
    endRun();
    try {
      Files.deleteIfExists(path);
      file = new RandomAccessFile(Files.createFile(path).toFile(), "rw");
      file.write(runId);
    } catch (IOException exception) {
      discardFile(exception);
    }
  }

  public synchronized void endRun() throws IOException {
    entries.clear();
    if (file != null) {
      file.close();
      file = null;
    }
  }

  /** Must be called after an append or a truncation, before another node learns of it. */
  public synchronized void recordLogEnd(UnifiedLog log) {
    if (deletedLogs.contains(log)) {
      return;
    }
    long nextOffset = log.logEndOffset();
    writeEntry(
        getPartitionId(log),
        new RecordedEnd(
            log.leaderEpochCache().epochForOffset(nextOffset - 1).orElse(-1), nextOffset));
  }

  /** Like {@link #recordLogEnd}, for the metadata log. */
  public synchronized void recordMetadataEnd(int leaderEpoch, long nextOffset) {
    writeEntry(
        new TopicIdPartition(Uuid.METADATA_TOPIC_ID, 0), new RecordedEnd(leaderEpoch, nextOffset));
  }

  /** Later ends of {@code log} are ignored, because fetches continue until Kafka has deleted it. */
  public synchronized void recordDeletion(UnifiedLog log) {
    deletedLogs.add(log);
    writeEntry(getPartitionId(log), new RecordedEnd(-1, 0));
  }

  private static TopicIdPartition getPartitionId(UnifiedLog log) {
    return new TopicIdPartition(
        log.topicId().orElse(Uuid.ZERO_UUID), log.topicPartition().partition());
  }

  private void writeEntry(TopicIdPartition partition, RecordedEnd end) {
    Entry previous = entries.get(partition);
    Entry entry = new Entry(previous == null ? entries.size() : previous.index(), end);
    if (file == null || entry.equals(previous)) {
      return;
    }
    try {
      file.seek(RUN_ID_BYTES + (long) entry.index() * ENTRY_BYTES);
      file.write(
          ByteBuffer.allocate(ENTRY_BYTES)
              .putLong(partition.topicId().getMostSignificantBits())
              .putLong(partition.topicId().getLeastSignificantBits())
              .putInt(partition.partitionId())
              .putInt(end.leaderEpoch())
              .putLong(end.nextOffset())
              .array());
      entries.put(partition, entry);
    } catch (IOException exception) {
      discardFile(exception);
    }
  }

  /** A file that misses an update would confirm a rolled-back disk. */
  private void discardFile(IOException cause) {
    LOG.warn(
        "Cannot write the volatile ends of the Kafka logs; after a crash this node will wait for the others: path={}, cause={}",
        path,
        cause.toString());
    try {
      if (file != null) {
        Files.deleteIfExists(path);
      }
      endRun();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Returns no bytes if the file is missing, unreadable or another user's, or the disk has no run
   * id.
   */
  private ByteBuffer readContent() {
    try {
      return Files.getOwner(path).equals(Files.getOwner(runIdFile))
          ? ByteBuffer.wrap(Files.readAllBytes(path))
          : ByteBuffer.allocate(0);
    } catch (IOException _) {
      return ByteBuffer.allocate(0);
    }
  }
}
