package io.loglake.query.worker;

import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.engine.BatchCodec;
import io.loglake.engine.HashPartitioner;
import io.loglake.rpc.RpcMethod;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The messages between coordinators and workers. Each is a JSON header followed by binary frames.
 */
public final class Protocol {
  /** Frames: the {@code Fragment}, then the rows of each of {@link TaskRequest#inputs}. */
  public static final RpcMethod RUN_TASK = new RpcMethod("query.run_task", false);

  /** The reply is a JSON boolean, true for the last page, and a frame of rows. */
  public static final RpcMethod FETCH_OUTPUT = new RpcMethod("query.fetch_output", true);

  public static final RpcMethod RELEASE_QUERY = new RpcMethod("query.release", false);
  public static final RpcMethod TAKE_LOAD = new RpcMethod("query.take_load", false);

  /** The reply is a JSON boolean: whether the worker has lately finished no scan task. */
  public static final RpcMethod CHECK_STALL = new RpcMethod("query.check_stall", false);

  private Protocol() {}

  /**
   * Runs a fragment once per shard, or once if there is no shard.
   *
   * @param tableId the table whose layout {@code shards} belong to
   * @param ageMillis how long ago the query started, which orders tasks without comparing clocks
   * @param maxInlineBytes the largest encoded output that the reply may carry
   * @param isStreamed whether the consumer reads the output once, while the task produces it
   */
  public record TaskRequest(
      String queryId,
      String coordinatorId,
      long snapshotId,
      long tableId,
      List<Shard> shards,
      List<TaskInput> inputs,
      long ageMillis,
      long timeoutMillis,
      int maxInlineBytes,
      boolean isLookup,
      boolean isStreamed) {}

  /** An input of a task: its frame of rows, and {@code partition} of each of {@code outputs}. */
  public record TaskInput(
      int inputId, List<OutputLocation> outputs, @Nullable Partition partition) {}

  /** One hash partition of rows. */
  public record Partition(List<Integer> keyColumns, int index, int count) {}

  /** A task output that a worker holds until its query is released. */
  public record OutputLocation(String address, String outputId, long sizeBytes) {}

  /**
   * The reply to {@link #RUN_TASK}. Without {@code failure} and {@code output}, a frame holds the
   * rows.
   */
  public record TaskResponse(
      @Nullable Failure failure,
      @Nullable OutputLocation output,
      List<Long> counts,
      WorkerLoad load) {}

  /** An error of the task itself; a failed call instead means that the worker is unreachable. */
  public record Failure(ErrorCode errorCode, String message) {}

  /** Requests a whole partition, or without one the page {@code pageIndex}. */
  public record FetchRequest(String outputId, @Nullable Partition partition, int pageIndex) {}

  /** The time that the shards of each table held cores of a worker since the previous report. */
  public record LoadReport(
      Map<Long, Long> busyNanosByTable,
      boolean isWarm,
      Map<Long, List<Integer>> fieldIdsInUseByTable) {}

  /** Asks for a {@link LoadReport}, and names the columns that most workers scan. */
  public record LoadRequest(Map<Long, List<Integer>> fieldIdsInUseByTable) {}

  public static byte[] encodeMessage(Object header, List<byte[]> frames) {
    List<byte[]> parts = Stream.concat(Stream.of(Json.encode(header)), frames.stream()).toList();
    ByteBuffer buffer =
        ByteBuffer.allocate(parts.stream().mapToInt(part -> Integer.BYTES + part.length).sum());
    parts.forEach(part -> buffer.putInt(part.length).put(part));
    return buffer.array();
  }

  public static byte[] readFrame(ByteBuffer message) {
    byte[] frame = new byte[message.getInt()];
    message.get(frame);
    return frame;
  }

  public static <T> T readJson(ByteBuffer message, Class<T> type) {
    return Json.decode(readFrame(message), type);
  }

  public static List<Batch> readRows(ByteBuffer message) {
    return BatchCodec.decode(ByteBuffer.wrap(readFrame(message)));
  }

  public static long computeSizeBytes(List<Batch> batches) {
    return batches.stream().mapToLong(Batch::getSizeBytes).sum();
  }

  /** Divides rows into {@code partitionCount} lists, without empty batches. */
  public static List<List<Batch>> partitionRows(
      List<Batch> batches, List<Integer> keyColumns, int partitionCount) {
    List<List<Batch>> partitions =
        Stream.<List<Batch>>generate(ArrayList::new).limit(partitionCount).toList();
    for (Batch batch : batches) {
      List<Batch> parts = HashPartitioner.partition(batch, keyColumns, partitionCount);
      for (int index = 0; index < partitionCount; index++) {
        if (parts.get(index).rowCount() > 0) {
          partitions.get(index).add(parts.get(index));
        }
      }
    }
    return partitions;
  }
}
