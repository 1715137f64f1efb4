package io.loglake.blob;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** The calls between blob clients and blob nodes. Reads and writes are binary; the rest is JSON. */
final class BlobProtocol {
  /** The unit of stored checksums. */
  static final int BLOCK_BYTES = 16 * 1024;

  /** The most object bytes in one call, which bounds the memory of a transfer. */
  static final int PART_BYTES = 1024 * 1024;

  static final long MAX_OBJECT_BYTES = 1L << 30;
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  static final RpcMethod WRITE = new RpcMethod("blob.write", true);
  static final RpcMethod WRITE_REPLACEMENT = new RpcMethod("blob.write_replacement", true);
  static final RpcMethod READ = new RpcMethod("blob.read", true).withRelay();
  static final RpcMethod READ_SMALL = new RpcMethod("blob.read_small", false).withRelay();
  static final RpcMethod STAT = new RpcMethod("blob.stat", false).withRelay();
  static final RpcMethod LIST = new RpcMethod("blob.list", true);
  static final RpcMethod DELETE = new RpcMethod("blob.delete", false);
  static final RpcMethod REPLICATE = new RpcMethod("blob.replicate", false).withRelay();
  static final RpcMethod START_REPAIR = new RpcMethod("blob.start_repair", false);
  static final RpcMethod GET_DISK_STATUS = new RpcMethod("blob.get_disk_status", false);

  /** Lists the objects and markers that the calling node should hold. */
  static final RpcMethod LIST_SHARE = new RpcMethod("blob.list_share", true);

  /** As {@link #REPLICATE}, for objects with one replica, whose copy precedes the others. */
  static final RpcMethod REPLICATE_FIRST = new RpcMethod("blob.replicate_first", false).withRelay();

  /** As {@link #REPLICATE_FIRST}, and the copy may use reserved space. */
  static final RpcMethod REPLICATE_URGENTLY =
      new RpcMethod("blob.replicate_urgently", false).withRelay();

  /** Lists the paths whose deletion the node remembers. */
  static final RpcMethod LIST_DELETED = new RpcMethod("blob.list_deleted", true);

  static final RpcMethod REMOVE_MEMBER = new RpcMethod("blob.remove_member", false);

  /** Ends the path of an empty object that only records a name; see {@link StoreListing}. */
  static final String MARKER_SUFFIX = ".marker";

  private static final Pattern PATH_SEGMENT = Pattern.compile("[\\w=-][\\w=.-]{0,199}");
  private static final int MAX_PATH_LENGTH = 512;

  private BlobProtocol() {}

  /** What one node knows about an object. */
  enum ReplicaState {
    PRESENT,
    MISSING,
    CORRUPT,
    DELETED,
    /** Readable, but a surplus copy that its node is about to remove. */
    EVICTING;

    boolean hasBytes() {
      return this == PRESENT || this == CORRUPT || this == EVICTING;
    }
  }

  record StatRequest(List<String> paths, boolean verifiesChecksums) {}

  /** {@code waitReason} names no path, and is empty if the node is ready. */
  record DiskStatus(boolean isAdmitted, boolean lacksUnavailableObject, String waitReason) {}

  /** A response that names its sender. */
  private interface NodeResponse {
    String nodeId();
  }

  /**
   * The states of the requested replicas, and facts about their disk.
   *
   * @param reservedBytes the part of {@code availableBytes} that handoff copies leave free
   * @param lostPaths the requested paths whose loss the disk has accepted
   * @param isUnverified as in {@link WriteResponse}
   */
  record StatResponse(
      List<ReplicaState> states,
      long availableBytes,
      long reservedBytes,
      String nodeId,
      List<String> lostPaths,
      boolean isUnverified)
      implements NodeResponse {}

  /** {@code isCurrent} is true only if the disk is known not to be rolled back. */
  record ObjectList(List<ObjectInfo> objects, DiskState disk, boolean isCurrent)
      implements NodeResponse {
    @Override
    public String nodeId() {
      return disk.nodeId();
    }
  }

  /**
   * The acknowledgment of a part.
   *
   * @param memberCount the number of blob nodes that the sender's disk knows
   * @param isUnverified whether {@link ReplicaBackfill} has yet to admit that disk
   */
  record WriteResponse(String nodeId, int memberCount, boolean isUnverified)
      implements NodeResponse {
    static WriteResponse decode(NodeInfo node, byte[] bytes) {
      return decodeResponse(node, bytes, WriteResponse.class);
    }
  }

  /** Another node may listen at the address of {@code node}, and must not count as both. */
  private static <T> T decodeResponse(NodeInfo node, byte[] bytes, Class<T> responseType) {
    T response = Json.decode(bytes, responseType);
    if (response instanceof NodeResponse sender && !node.nodeId().equals(sender.nodeId())) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Another node answered: address=%s, expectedNodeId=%s, actualNodeId=%s"
              .formatted(node.rpcAddress(), node.nodeId(), sender.nodeId()));
    }
    return response;
  }

  /** Returns {@code DISK_FULL} if that is among the failures, else {@code UNAVAILABLE}. */
  static LogLakeException createCallError(
      String message, Map<String, LogLakeException> failuresByNodeId) {
    boolean isDiskFull =
        failuresByNodeId.values().stream()
            .anyMatch(failure -> failure.getErrorCode() == ErrorCode.DISK_FULL);
    Map<String, String> messages =
        Maps.transformValues(failuresByNodeId, failure -> String.valueOf(failure.getMessage()));
    return new LogLakeException(
        isDiskFull ? ErrorCode.DISK_FULL : ErrorCode.UNAVAILABLE,
        message + ", failures=" + Iterables.limit(messages.entrySet(), 10));
  }

  static boolean isMarker(String path) {
    return path.startsWith(ObjectStore.CATALOG_PREFIX) && path.endsWith(MARKER_SUFFIX);
  }

  /**
   * Reads ranges, each clamped to the object's size. The response is (object size, bytes, CRC32C of
   * both).
   */
  record ReadRequest(String path, ReadPriority priority, List<ByteRange> ranges) {
    byte[] encode() {
      ByteArrayDataOutput output = ByteStreams.newDataOutput();
      output.writeUTF(path);
      output.writeByte(priority.ordinal());
      output.writeInt(ranges.size());
      for (ByteRange range : ranges) {
        output.writeLong(range.offset());
        output.writeInt(range.length());
      }
      return output.toByteArray();
    }

    static ReadRequest decode(byte[] bytes) {
      ByteArrayDataInput input = ByteStreams.newDataInput(bytes);
      String path = input.readUTF();
      ReadPriority priority = ReadPriority.values()[input.readByte()];
      List<ByteRange> ranges = new ArrayList<>();
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        ranges.add(new ByteRange(input.readLong(), input.readInt()));
      }
      return new ReadRequest(path, priority, ranges);
    }

    int getByteCount() {
      return ranges.stream().mapToInt(ByteRange::length).sum();
    }
  }

  /**
   * One part of an upload, with the block checksums that the client computed. Parts arrive in
   * order; the last one commits.
   */
  record WritePart(
      long uploadId,
      String path,
      long sizeBytes,
      long offset,
      ByteBuffer checksums,
      ByteBuffer data) {
    static WritePart create(
        long uploadId, String path, long sizeBytes, long offset, ByteBuffer data) {
      return new WritePart(uploadId, path, sizeBytes, offset, computeBlockChecksums(data), data);
    }

    static WritePart createEmpty(String path) {
      return create(ThreadLocalRandom.current().nextLong(), path, 0, 0, ByteBuffer.allocate(0));
    }

    byte[] encode() {
      byte[] pathBytes = path.getBytes(StandardCharsets.UTF_8);
      return ByteBuffer.allocate(
              3 * Long.BYTES
                  + 2 * Integer.BYTES
                  + pathBytes.length
                  + checksums.remaining()
                  + data.remaining())
          .putInt(pathBytes.length)
          .put(pathBytes)
          .putLong(uploadId)
          .putLong(sizeBytes)
          .putLong(offset)
          .putInt(checksums.remaining())
          .put(checksums.duplicate())
          .put(data.duplicate())
          .array();
    }

    static WritePart decode(byte[] bytes) {
      ByteBuffer input = ByteBuffer.wrap(bytes);
      String path = StandardCharsets.UTF_8.decode(readSizedField(input)).toString();
      return new WritePart(
          input.getLong(),
          path,
          input.getLong(),
          input.getLong(),
          readSizedField(input),
          input.slice());
    }

    private static ByteBuffer readSizedField(ByteBuffer input) {
      int length = input.getInt();
      ByteBuffer field = input.slice(input.position(), length);
      input.position(input.position() + length);
      return field;
    }
  }

  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }

  /** Returns the CRC32C of each block of {@code data}, which starts at a block boundary. */
  static ByteBuffer computeBlockChecksums(ByteBuffer data) {
    ByteBuffer checksums =
        ByteBuffer.allocate(Integer.BYTES * Math.ceilDiv(data.remaining(), BLOCK_BYTES));
    for (int offset = data.position(); offset < data.limit(); offset += BLOCK_BYTES) {
      checksums.putInt(
          computeChecksum(data.slice(offset, Math.min(BLOCK_BYTES, data.limit() - offset))));
    }
    return checksums.flip();
  }

  static int getClampedLength(ByteRange range, long sizeBytes) {
    return Math.clamp(sizeBytes - range.offset(), 0, range.length());
  }

  static boolean isValidPath(String path) {
    return path.length() <= MAX_PATH_LENGTH
        && Arrays.stream(path.split("/", -1)).allMatch(PATH_SEGMENT.asMatchPredicate());
  }

  static void validatePath(String path) {
    if (!isValidPath(path)) {
      throw createPathError(path);
    }
  }

  static LogLakeException createPathError(String path) {
    return new LogLakeException(
        ErrorCode.INVALID_PARAMETER_VALUE,
        "An object path is up to 512 characters in segments of [A-Za-z0-9_=.-] that do not start with a dot: path="
            + com.google.common.base.Ascii.truncate(path, 100, "..."));
  }

  static <T> CompletableFuture<T> callJson(
      RpcClient client, NodeInfo node, RpcMethod method, Object request, Class<T> responseType) {
    return client
        .call(node.rpcAddress(), method, Json.encode(request), CALL_TIMEOUT)
        .thenApply(response -> decodeResponse(node, response, responseType));
  }

  /** Returns the state of {@code path} on {@code node}, or empty if the node does not answer. */
  static CompletableFuture<Optional<ReplicaState>> fetchState(
      RpcClient client, NodeInfo node, String path, boolean verifiesChecksums) {
    return callJson(
            client,
            node,
            STAT,
            new StatRequest(List.of(path), verifiesChecksums),
            StatResponse.class)
        .thenApply(response -> Optional.of(response.states().getFirst()))
        .exceptionally(_ -> Optional.empty());
  }
}
