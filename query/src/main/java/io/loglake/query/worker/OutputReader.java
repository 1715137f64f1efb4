package io.loglake.query.worker;

import io.loglake.core.Json;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.rpc.RpcClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the output of a task from the worker that holds it, one page ahead of the consumer. Both
 * pages count as query memory.
 */
public final class OutputReader implements BatchStream {
  private final RpcClient rpc;
  private final Protocol.OutputLocation location;
  private final Protocol.@Nullable Partition partition;
  private final Duration timeout;
  private final long expectedPageBytes;
  private final QueryContext context;
  private final MemoryAccount memory;
  private @Nullable CompletableFuture<byte[]> nextPage;
  private BatchStream page = BatchStream.of(List.of());
  private int pageIndex;

  /** Requests the first page. Without {@code partition}, reads all rows. */
  public OutputReader(
      RpcClient rpc,
      Protocol.OutputLocation location,
      Protocol.@Nullable Partition partition,
      Duration timeout,
      long memoryLimitBytes,
      QueryContext context) {
    expectedPageBytes =
        Math.min(
            location.sizeBytes() / (partition == null ? 1 : partition.count()),
            OutputBuffer.computePageBytes(memoryLimitBytes));
    this.rpc = rpc;
    this.location = location;
    this.partition = partition;
    this.timeout = timeout;
    this.context = context;
    memory = new MemoryAccount(context);
    nextPage = requestPage();
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = page.readBatch();
    while (batch == null && nextPage != null) {
      ByteBuffer message = ByteBuffer.wrap(context.await(nextPage));
      context.addCount(QueryContext.Counter.EXCHANGE_BYTES, message.remaining());
      boolean isLast = Protocol.readValue(message, Boolean.class);
      List<Batch> rows = Protocol.readRows(message);
      memory.releaseUsed();
      memory.reserve(Protocol.computeSizeBytes(rows));
      nextPage = isLast ? null : requestPage();
      page = BatchStream.of(rows);
      batch = page.readBatch();
    }
    return batch;
  }

  @Override
  public void close() {
    if (nextPage != null) {
      nextPage.cancel(false);
    }
    memory.close();
  }

  private CompletableFuture<byte[]> requestPage() {
    memory.reserve(expectedPageBytes);
    return rpc.call(
        location.address(),
        Protocol.FETCH_OUTPUT,
        Json.encode(new Protocol.FetchRequest(location.outputId(), partition, pageIndex++)),
        timeout);
  }
}
