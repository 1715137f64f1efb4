package io.loglake.kafka.log;

import com.google.common.collect.Maps;
import io.loglake.core.DurableFiles;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.SourceTopics;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import kafka.server.KafkaConfig;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.properties.MetaProperties;
import org.apache.kafka.server.common.TopicIdPartition;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadataFile;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Kafka's log directory, and the calls with which other nodes read it during recovery. */
public final class LogDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(LogDirectory.class);
  private static final RpcMethod GET_LOG_END = new RpcMethod("kafka.get_log_end", false);
  private static final Duration LOG_END_TIMEOUT = Duration.ofSeconds(15);
  private static final String CLEAN_SHUTDOWN_FILE = ".kafka_cleanshutdown";
  private static final String RECOVERY_POINT_FILE = "recovery-point-offset-checkpoint";
  private static final String HIGH_WATERMARK_FILE = "replication-offset-checkpoint";
  private static final String IDENTITY_FILE = "meta.properties";
  private static final String IDENTITY_COPY_FILE = "identity.v1";
  private static final String ARCHIVE_PREFIX = "unused-log-";
  private static final String METADATA_PARTITION = "__cluster_metadata-0";

  private final Path path;
  private final Predicate<TopicPartition> isIncomplete;
  private final RpcClient rpcClient;
  private final MetadataLogTransfer metadataTransfer;

  /** The ids with which Kafka's storage was formatted. */
  public record Identity(String clusterId, int brokerId) {}

  /**
   * The last record batch of a replica.
   *
   * @param isIncomplete whether the replica may lack records that it acknowledged
   * @param highWatermark every record below this offset is committed
   * @param epochStarts the first offset of each leader epoch that is known
   */
  public record LogEnd(
      int leaderEpoch,
      long nextOffset,
      boolean isIncomplete,
      long highWatermark,
      List<EpochEntry> epochStarts) {
    public static final Comparator<LogEnd> ORDER =
        Comparator.comparingInt(LogEnd::leaderEpoch).thenComparingLong(LogEnd::nextOffset);

    /**
     * Returns whether this log provably has every record of {@code other} that may be committed.
     */
    public boolean coversLog(LogEnd other) {
      if (other.nextOffset <= highWatermark
          || (other.nextOffset <= nextOffset
              && (other.leaderEpoch < 0
                  || other.leaderEpoch == leaderEpoch
                  || other.leaderEpoch == findEpoch(other.nextOffset - 1)))) {
        return true;
      }
      // Of two logs that differ at a committed record, the other commits nothing after the split.
      int committedEpoch = findEpoch(highWatermark - 1);
      int otherEpoch = other.findEpoch(highWatermark - 1);
      return committedEpoch >= 0 && otherEpoch >= 0 && committedEpoch != otherEpoch;
    }

    /** Returns -1 if the epoch is unknown. */
    int findEpoch(long offset) {
      return SegmentFiles.findEpoch(epochStarts, offset);
    }
  }

  /** A node whose disk belongs to another cluster than {@code clusterId} refuses the request. */
  private record LogEndRequest(String topic, int partition, @Nullable String clusterId) {}

  public LogDirectory(
      Path path, Predicate<TopicPartition> isIncomplete, RpcServer rpcServer, RpcClient rpcClient) {
    this.path = path;
    this.isIncomplete = isIncomplete;
    this.rpcClient = rpcClient;
    rpcServer.registerHandler(
        GET_LOG_END,
        request ->
            readAsynchronously(
                () -> Json.encode(answerRequest(Json.decode(request, LogEndRequest.class)))));
    metadataTransfer =
        new MetadataLogTransfer(path.resolve(METADATA_PARTITION), rpcServer, rpcClient);
  }

  private LogEnd answerRequest(LogEndRequest request) throws IOException {
    String clusterId = findClusterId();
    if (clusterId != null
        && request.clusterId() != null
        && !clusterId.equals(request.clusterId())) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The disk belongs to another Kafka cluster: clusterId=" + clusterId);
    }
    return readLogEnd(new TopicPartition(request.topic(), request.partition()));
  }

  private @Nullable String findClusterId() {
    try {
      return findIdentity().map(Identity::clusterId).orElse(null);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Runs the disk access of an RPC handler outside the event loop. */
  static CompletableFuture<byte[]> readAsynchronously(Callable<byte[]> read) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                response.complete(read.call());
              } catch (Exception exception) {
                response.completeExceptionally(exception);
              }
            });
    return response;
  }

  public Path getPath() {
    return path;
  }

  public Path getPartitionPath(TopicPartition partition) {
    Topic.validate(partition.topic());
    return path.resolve(partition.topic() + "-" + partition.partition());
  }

  /** A disk whose file is missing or malformed is formatted again, which keeps its logs. */
  public Optional<Identity> findIdentity() throws IOException {
    Path file = path.resolve(IDENTITY_FILE);
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    try {
      MetaProperties properties =
          new MetaProperties.Builder(Utils.loadProps(file.toString())).build();
      return Optional.of(
          new Identity(properties.clusterId().orElseThrow(), properties.nodeId().orElseThrow()));
    } catch (RuntimeException _) {
      return Optional.empty();
    }
  }

  /** Stores a second copy of the ids, because no checksum covers Kafka's file. */
  public void recordIdentity() throws IOException {
    Identity identity = findIdentity().orElseThrow();
    if (!hasIdentityCopy(identity)) {
      DurableFiles.writeFile(path.resolve(IDENTITY_COPY_FILE), Json.encode(identity));
    }
  }

  /**
   * Leaves the disk unformatted if {@code expected} and the copy of the ids both contradict Kafka's
   * file. Kafka must not be running.
   */
  public void discardCorruptIdentity(Identity expected) throws IOException {
    Path file = path.resolve(IDENTITY_FILE);
    if (hasIdentityCopy(expected)
        && !findIdentity().equals(Optional.of(expected))
        && Files.deleteIfExists(file)) {
      LOG.warn("Discarded the corrupt file {}: expected={}", file, expected);
    }
  }

  private boolean hasIdentityCopy(Identity identity) throws IOException {
    Path file = path.resolve(IDENTITY_COPY_FILE);
    return Files.exists(file) && Arrays.equals(Files.readAllBytes(file), Json.encode(identity));
  }

  public void formatStorage(KafkaConfig configuration, String clusterId) throws IOException {
    Files.deleteIfExists(path.resolve(IDENTITY_COPY_FILE));
    Files.deleteIfExists(path.resolve(IDENTITY_FILE));
    // The parser requires --config, but runFormatCommand uses the given configuration.
    String[] arguments = {"format", "--cluster-id", clusterId, "--config", "unused"};
    StorageTool.runFormatCommand(
        StorageTool.parseArguments(arguments),
        configuration,
        new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8));
  }

  /**
   * Returns whether no partition on this disk has ever had a record. Internal topics do not count,
   * because a transactional producer writes to one as soon as it connects.
   */
  public boolean isUnused() throws IOException {
    for (TopicPartition partition : SegmentFiles.listPartitions(path)) {
      if (Topic.isInternal(partition.topic())) {
        continue;
      }
      for (Path segment : SegmentFiles.listSegments(getPartitionPath(partition))) {
        if (SegmentFiles.getBaseOffset(segment) > 0 || Files.size(segment) > 0) {
          return false;
        }
      }
    }
    return true;
  }

  /** Leaves the disk unformatted. Kafka must not be running. */
  public void archiveStorage() throws IOException {
    Files.move(path, path.resolveSibling(ARCHIVE_PREFIX + UUID.randomUUID()));
    Utils.flushDir(path.getParent());
  }

  boolean hasArchivedStorage() throws IOException {
    return !SegmentFiles.listFiles(path.resolveSibling("."), ARCHIVE_PREFIX + ".*").isEmpty();
  }

  /** Returns whether Kafka left partitions here without a clean shutdown. */
  public boolean hasCrashed() throws IOException {
    return !hasCleanShutdown() && !SegmentFiles.listPartitions(path).isEmpty();
  }

  boolean hasCleanShutdown() {
    return Files.exists(path.resolve(CLEAN_SHUTDOWN_FILE));
  }

  /** The topic id is zero until Kafka has stored it, which precedes the first append. */
  public TopicIdPartition readPartitionId(TopicPartition partition) {
    PartitionMetadataFile file = openPartitionMetadata(partition);
    return new TopicIdPartition(
        file.exists() ? file.read().topicId() : Uuid.ZERO_UUID, partition.partition());
  }

  /**
   * Creates the missing directories of the partitions that the metadata log gives this broker, also
   * in place of those of a deleted topic with the same name.
   */
  public void createAssignedPartitions(int brokerId) throws IOException {
    for (Map.Entry<TopicPartition, Uuid> entry :
        MetadataSegments.readAssignment(path.resolve(METADATA_PARTITION), brokerId)
            .topicIds()
            .entrySet()) {
      PartitionMetadataFile file = openPartitionMetadata(entry.getKey());
      if (file.exists() && !file.read().topicId().equals(entry.getValue())) {
        markAsStray(entry.getKey());
      }
      PartitionIdRepair.restoreTopicId(
          Files.createDirectories(getPartitionPath(entry.getKey())), entry.getValue());
    }
    Utils.flushDir(path);
  }

  /** Renames the directory as Kafka would. Its checkpoints identify a partition only by name. */
  private void markAsStray(TopicPartition partition) throws IOException {
    for (String name :
        List.of(
            RECOVERY_POINT_FILE,
            HIGH_WATERMARK_FILE,
            LogManager.LOG_START_OFFSET_CHECKPOINT_FILE)) {
      var checkpoint =
          new OffsetCheckpointFile(path.resolve(name).toFile(), new LogDirFailureChannel(1));
      checkpoint.write(Maps.filterKeys(checkpoint.read(), key -> !key.equals(partition)));
    }
    Files.move(getPartitionPath(partition), path.resolve(UnifiedLog.logStrayDirName(partition)));
  }

  private PartitionMetadataFile openPartitionMetadata(TopicPartition partition) {
    return new PartitionMetadataFile(
        PartitionMetadataFile.newFile(getPartitionPath(partition).toFile()),
        new LogDirFailureChannel(1));
  }

  /**
   * Syncs what a crashed run may have written without a sync. Kafka would acknowledge the retry of
   * such a batch, or report it to a leader, as if it were durable.
   */
  public void syncAfterCrash() throws IOException {
    if (hasCleanShutdown()) {
      return;
    }
    for (Path directory : SegmentFiles.listLogDirectories(path)) {
      for (Path segment : SegmentFiles.listSegments(directory)) {
        DurableFiles.forceFile(segment);
      }
      DurableFiles.forceFile(directory);
    }
    DurableFiles.forceFile(path);
  }

  public void markAsCrashed() throws IOException {
    Files.deleteIfExists(path.resolve(CLEAN_SHUTDOWN_FILE));
  }

  public LogEnd fetchLogEnd(KafkaRegistry.Broker broker, TopicPartition partition) {
    return Json.decode(
        Futures.await(
            rpcClient.call(
                broker.rpcAddress(),
                GET_LOG_END,
                Json.encode(
                    new LogEndRequest(partition.topic(), partition.partition(), findClusterId())),
                LOG_END_TIMEOUT)),
        LogEnd.class);
  }

  /**
   * Deletes the segments whose records the leaders have trimmed. Kafka must not be running, and
   * deletes their indexes when it starts.
   */
  public void deleteTrimmedSegments(SourceTopics topics) throws IOException {
    List<TopicPartition> partitions = SegmentFiles.listPartitions(path);
    var result = topics.getAdmin().listOffsets(Maps.toMap(partitions, _ -> OffsetSpec.earliest()));
    for (TopicPartition partition : partitions) {
      long startOffset =
          Futures.await(
              result
                  .partitionResult(partition)
                  .toCompletionStage()
                  .handle((start, failure) -> failure == null ? start.offset() : 0)
                  .toCompletableFuture());
      Path directory = getPartitionPath(partition);
      Long firstKeptOffset =
          SegmentFiles.readLogEnd(directory).nextOffset() < startOffset
              ? Long.valueOf(startOffset)
              : SegmentFiles.indexSegments(directory).floorKey(startOffset);
      if (firstKeptOffset != null) {
        SegmentFiles.deleteSegmentsBefore(directory, firstKeptOffset);
      }
    }
  }

  /**
   * Replaces the local metadata log by that of {@code peer}, if the copy is intact and reaches
   * {@code requiredEnd}. Kafka must not be running.
   */
  boolean copyMetadataLog(KafkaRegistry.Broker peer, LogEnd requiredEnd) throws IOException {
    return MetadataLogReplacement.replaceLog(
        path.resolve(METADATA_PARTITION),
        copy -> {
          metadataTransfer.fetchLog(peer, copy);
          MetadataLogScan scan = new MetadataLogScan(copy);
          if (scan.findCorruptFile().orElse(null) instanceof Path file) {
            LOG.warn(
                "The metadata file {} of Kafka node {} is corrupt",
                file.getFileName(),
                peer.nodeId());
            return false;
          }
          scan.discardInvalidData();
          PartitionIdRepair.restoreTopicId(copy, Uuid.METADATA_TOPIC_ID);
          return LogEnd.ORDER.compare(scan.getValidEnd(), requiredEnd) >= 0;
        });
  }

  /**
   * As {@link #copyMetadataLog}, from the first suitable peer in descending order of their ends.
   */
  boolean copyIntactMetadataLog(Map<KafkaRegistry.Broker, LogEnd> peerEnds, LogEnd requiredEnd)
      throws IOException {
    for (var peer :
        peerEnds.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(LogEnd.ORDER.reversed()))
            .toList()) {
      if (copyMetadataLog(peer.getKey(), requiredEnd)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the local metadata log reaches all of {@code peerEnds} afterwards. */
  public boolean copyLatestMetadataLog(Map<KafkaRegistry.Broker, LogEnd> peerEnds)
      throws IOException {
    List<LogEnd> laterEnds = new ArrayList<>(peerEnds.values());
    LogEnd localEnd = readLogEnd(Topic.CLUSTER_METADATA_TOPIC_PARTITION);
    laterEnds.removeIf(end -> LogEnd.ORDER.compare(end, localEnd) <= 0);
    laterEnds.sort(LogEnd.ORDER.reversed());
    for (LogEnd end : laterEnds) {
      if (copyIntactMetadataLog(peerEnds, end)) {
        return LogEnd.ORDER.compare(end, laterEnds.getFirst()) == 0;
      }
    }
    return laterEnds.isEmpty();
  }

  Map<TopicPartition, Long> readRecoveryPoints() throws IOException {
    Path file = path.resolve(RECOVERY_POINT_FILE);
    try {
      return new OffsetCheckpointFile(file.toFile(), new LogDirFailureChannel(1)).read();
    } catch (KafkaStorageException _) {
      // Kafka then recovers all segments too.
      return Map.of();
    }
  }

  /**
   * Makes Kafka check every log at startup, because an old copy may have been taken while it ran.
   */
  public void requireLogRecovery() throws IOException {
    markAsCrashed();
    Files.deleteIfExists(path.resolve(RECOVERY_POINT_FILE));
  }

  public LogEnd readLogEnd(TopicPartition partition) {
    // Read first: the replica may catch up while its segments are read.
    boolean wasIncomplete = isIncomplete.test(partition);
    try {
      SegmentFiles.BatchEnd end = SegmentFiles.readLogEnd(getPartitionPath(partition));
      return new LogEnd(
          end.leaderEpoch(),
          end.nextOffset(),
          wasIncomplete,
          // Only committed records are trimmed.
          end.leaderEpoch() < 0
              ? end.nextOffset()
              : Math.min(end.nextOffset(), readHighWatermark(partition)),
          end.leaderEpoch() < 0
              ? List.of()
              : SegmentFiles.readLeaderEpochs(getPartitionPath(partition)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the value that Kafka stores every five seconds, or 0 if it is unknown. */
  private long readHighWatermark(TopicPartition partition) throws IOException {
    Path file = path.resolve(HIGH_WATERMARK_FILE);
    try {
      return Files.exists(file)
          ? new OffsetCheckpointFile(file.toFile(), new LogDirFailureChannel(1))
              .read()
              .getOrDefault(partition, 0L)
          : 0;
    } catch (KafkaStorageException | NumberFormatException _) {
      return 0;
    }
  }
}
