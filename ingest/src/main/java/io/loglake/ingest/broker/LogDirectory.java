package io.loglake.ingest.broker;

import com.google.common.io.MoreFiles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Kafka's log directory, and the calls with which other nodes read it during recovery. */
final class LogDirectory {
  private static final RpcMethod GET_LOG_END = new RpcMethod("kafka.get_log_end", false);
  private static final RpcMethod READ_METADATA_LOG = new RpcMethod("kafka.read_metadata_log", true);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
  private static final String METADATA_PARTITION = "__cluster_metadata-0";
  private static final Executor EXECUTOR = task -> Thread.ofVirtual().start(task);

  private static final int LENGTH_INDEX = 8;
  private static final int LEADER_EPOCH_INDEX = 12;
  private static final int LAST_OFFSET_DELTA_INDEX = 23;
  private static final int BATCH_HEADER_BYTES = 27;

  private final Path path;
  private final RpcClient rpcClient;

  /**
   * The last record batch of a replica. The greatest one among replicas has every acknowledged
   * record.
   */
  record LogEnd(int leaderEpoch, long nextOffset) {
    static final Comparator<LogEnd> ORDER =
        Comparator.comparingInt(LogEnd::leaderEpoch).thenComparingLong(LogEnd::nextOffset);
  }

  private record PartitionName(String topic, int partition) {}

  private record FileSet(Map<String, byte[]> contentsByName) {}

  LogDirectory(Path path, RpcServer rpcServer, RpcClient rpcClient) {
    this.path = path;
    this.rpcClient = rpcClient;
    rpcServer.registerHandler(
        GET_LOG_END,
        request ->
            CompletableFuture.supplyAsync(
                () -> Json.encode(readLogEnd(Json.decode(request, PartitionName.class))),
                EXECUTOR));
    rpcServer.registerHandler(
        READ_METADATA_LOG,
        _ -> CompletableFuture.supplyAsync(() -> Json.encode(readMetadataLog()), EXECUTOR));
  }

  Path getPath() {
    return path;
  }

  LogEnd fetchLogEnd(KafkaRegistry.Broker broker, TopicPartition partition) {
    return Json.decode(
        Futures.await(
            rpcClient.call(
                broker.rpcAddress(),
                GET_LOG_END,
                Json.encode(new PartitionName(partition.topic(), partition.partition())),
                CALL_TIMEOUT)),
        LogEnd.class);
  }

  /**
   * Replaces the local metadata log and vote by those of {@code leader}. Kafka must not be running.
   */
  void copyMetadataLog(KafkaRegistry.Broker leader) throws IOException {
    FileSet files =
        Json.decode(
            Futures.await(
                rpcClient.call(leader.rpcAddress(), READ_METADATA_LOG, new byte[0], CALL_TIMEOUT)),
            FileSet.class);
    Path directory = path.resolve(METADATA_PARTITION);
    Utils.delete(directory.toFile());
    Files.createDirectories(directory);
    for (Map.Entry<String, byte[]> file : files.contentsByName().entrySet()) {
      Files.write(
          directory.resolve(Path.of(file.getKey()).getFileName()),
          file.getValue(),
          java.nio.file.StandardOpenOption.CREATE_NEW,
          java.nio.file.StandardOpenOption.SYNC);
    }
    Utils.flushDir(directory);
    Utils.flushDir(path);
  }

  /**
   * Makes Kafka check every log at startup, because an old copy may have been taken while it ran.
   */
  void requireLogRecovery() throws IOException {
    Files.deleteIfExists(path.resolve(".kafka_cleanshutdown"));
    Files.deleteIfExists(path.resolve("recovery-point-offset-checkpoint"));
  }

  /**
   * Stops the partitions whose committed records the only Kafka node has lost. Writers could miss
   * that, because a rolled-back node reuses leader epochs and its logs grow again.
   */
  void stopTruncatedPartitions(Catalog catalog) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      for (TableSnapshot table : snapshot.getTables()) {
        String topicName = SourceTopics.getTopicName(table.getDefinition());
        table
            .getSourcePositions()
            .forEach(
                (partition, position) -> {
                  long endOffset = readLogEnd(new PartitionName(topicName, partition)).nextOffset();
                  if (Files.exists(path.resolve(topicName + "-" + partition))
                      && endOffset < position.nextOffset()) {
                    StoppedPartition.ofTruncation(partition, position, endOffset)
                        .publish(catalog, table);
                  }
                });
      }
    }
  }

  /** Kafka rebuilds indexes, and truncates a batch that was copied in part. */
  private FileSet readMetadataLog() {
    Map<String, byte[]> contents = new TreeMap<>();
    try {
      for (Path file :
          listFiles(
              path.resolve(METADATA_PARTITION),
              "\\d+\\.log|[\\d-]+\\.checkpoint|quorum-state|partition\\.metadata")) {
        contents.put(file.getFileName().toString(), Files.readAllBytes(file));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return new FileSet(contents);
  }

  private LogEnd readLogEnd(PartitionName name) {
    org.apache.kafka.common.internals.Topic.validate(name.topic());
    try {
      List<Path> segments =
          listFiles(path.resolve(name.topic() + "-" + name.partition()), "\\d+\\.log");
      for (Path segment : segments.reversed()) {
        LogEnd end = readSegmentEnd(segment);
        if (end != null) {
          return end;
        }
      }
      // The name of an empty segment is the offset at which the log continues.
      return new LogEnd(
          -1,
          segments.isEmpty()
              ? 0
              : Long.parseLong(MoreFiles.getNameWithoutExtension(segments.getLast())));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Walks the batch headers of Kafka's message format 2. */
  private static @Nullable LogEnd readSegmentEnd(Path segment) throws IOException {
    LogEnd end = null;
    try (FileChannel channel = FileChannel.open(segment)) {
      ByteBuffer header = ByteBuffer.allocate(BATCH_HEADER_BYTES);
      for (long position = 0; channel.read(header.clear(), position) == BATCH_HEADER_BYTES; ) {
        int length = header.getInt(LENGTH_INDEX);
        position += LEADER_EPOCH_INDEX + (long) length;
        if (length <= 0 || position > channel.size()) {
          break;
        }
        end =
            new LogEnd(
                header.getInt(LEADER_EPOCH_INDEX),
                header.getLong(0) + header.getInt(LAST_OFFSET_DELTA_INDEX) + 1);
      }
    }
    return end;
  }

  private static List<Path> listFiles(Path directory, String namePattern) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().matches(namePattern))
          .sorted()
          .toList();
    }
  }
}
