package io.loglake.kafka.log;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import io.loglake.core.DurableFiles;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.jspecify.annotations.Nullable;

/**
 * Copies the files of another node's metadata log in chunks, while its Kafka may run. Kafka
 * rebuilds indexes, and truncates a batch that was copied in part.
 */
final class MetadataLogTransfer {
  private static final RpcMethod LIST_FILES = new RpcMethod("kafka.list_metadata_files", true);
  private static final RpcMethod READ_CHUNK = new RpcMethod("kafka.read_metadata_chunk", true);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
  private static final String NAME_PATTERN =
      "\\d+\\.log|[\\d-]+\\.checkpoint|partition\\.metadata|"
          + Pattern.quote(LeaderChanges.FILE_NAME);
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int MAX_ATTEMPTS = 5;

  private final Path directory;
  private final RpcClient rpcClient;

  /** The checksum of a file's first {@code size} bytes reveals a truncation between two chunks. */
  private record FilePrefix(String name, long size, int checksum) {}

  /** Includes the election state, which may change more often than a copy can complete. */
  private record Listing(List<FilePrefix> files, byte @Nullable [] electionState) {}

  private record ChunkRequest(String name, long position, long length) {}

  MetadataLogTransfer(Path directory, RpcServer rpcServer, RpcClient rpcClient) {
    this.directory = directory;
    this.rpcClient = rpcClient;
    rpcServer.registerHandler(
        LIST_FILES, _ -> LogDirectory.readAsynchronously(() -> Json.encode(listFiles())));
    rpcServer.registerHandler(
        READ_CHUNK,
        request ->
            LogDirectory.readAsynchronously(
                () -> readChunk(Json.decode(request, ChunkRequest.class))));
  }

  /** Replaces the content of {@code target} by the synced files of the log of {@code peer}. */
  void fetchLog(KafkaRegistry.Broker peer, Path target) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      Utils.delete(target.toFile());
      Files.createDirectories(target);
      if (fetchFiles(peer, target)) {
        return;
      }
    }
    throw new LogLakeException(
        ErrorCode.UNAVAILABLE,
        "The metadata log of Kafka node %s changed during each of %d copies"
            .formatted(peer.nodeId(), MAX_ATTEMPTS));
  }

  /** Returns false if the peer truncated or deleted a file after the listing. */
  private boolean fetchFiles(KafkaRegistry.Broker peer, Path target) throws IOException {
    Listing listing = Json.decode(callPeer(peer, LIST_FILES, new byte[0]), Listing.class);
    for (FilePrefix prefix : listing.files()) {
      Path file = resolveFile(target, prefix.name());
      try (OutputStream output = Files.newOutputStream(file)) {
        for (long position = 0; position < prefix.size(); position += CHUNK_BYTES) {
          var request = new ChunkRequest(prefix.name(), position, prefix.size() - position);
          output.write(callPeer(peer, READ_CHUNK, Json.encode(request)));
        }
      }
      if (!readPrefix(file).equals(prefix)) {
        return false;
      }
      DurableFiles.forceFile(file);
    }
    if (listing.electionState() instanceof byte[] state) {
      DurableFiles.writeFile(target.resolve(FileQuorumStateStore.DEFAULT_FILE_NAME), state);
    }
    DurableFiles.forceFile(target);
    return true;
  }

  private byte[] callPeer(KafkaRegistry.Broker peer, RpcMethod method, byte[] request) {
    return Futures.await(rpcClient.call(peer.rpcAddress(), method, request, CALL_TIMEOUT));
  }

  private Listing listFiles() throws IOException {
    List<FilePrefix> files = new ArrayList<>();
    for (Path file : SegmentFiles.listFiles(directory, NAME_PATTERN)) {
      files.add(readPrefix(file));
    }
    // Read last, so that its epoch is not earlier than that of any listed batch.
    Path stateFile = directory.resolve(FileQuorumStateStore.DEFAULT_FILE_NAME);
    return new Listing(files, Files.exists(stateFile) ? Files.readAllBytes(stateFile) : null);
  }

  private static FilePrefix readPrefix(Path file) throws IOException {
    long size = Files.size(file);
    ByteSource content = MoreFiles.asByteSource(file).slice(0, size);
    return new FilePrefix(
        file.getFileName().toString(), size, content.hash(Hashing.crc32c()).asInt());
  }

  /** Returns fewer bytes, or none, if Kafka has truncated or deleted the file. */
  private byte[] readChunk(ChunkRequest request) throws IOException {
    try {
      return MoreFiles.asByteSource(resolveFile(directory, request.name()))
          .slice(request.position(), Math.min(request.length(), CHUNK_BYTES))
          .read();
    } catch (NoSuchFileException _) {
      return new byte[0];
    }
  }

  private static Path resolveFile(Path parent, String name) throws IOException {
    if (!name.matches(NAME_PATTERN)) {
      throw new IOException("Not a file of the metadata log: name=" + name);
    }
    return parent.resolve(name);
  }
}
