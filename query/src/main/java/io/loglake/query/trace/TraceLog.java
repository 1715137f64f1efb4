package io.loglake.query.trace;

import com.google.common.collect.EvictingQueue;
import io.loglake.engine.value.RecordCodec;
import io.loglake.rpc.RpcMethod;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** The traces of the latest queries of one coordinator. Thread-safe. */
public final class TraceLog {
  /** A {@link Request}. The reply is a {@link Page}. Both are encoded by {@link RecordCodec}. */
  public static final RpcMethod READ_TRACES = new RpcMethod("query.read_traces", false);

  private static final int MAX_TRACE_COUNT = 2048;

  private final LongSupplier clock;
  private final Queue<Entry> entries = EvictingQueue.create(MAX_TRACE_COUNT);

  /** Asks for the traces that were added after {@code afterNanos}, on the coordinator's clock. */
  public record Request(long afterNanos) {}

  /** {@code nowNanos} is the time of the reply on the coordinator's clock. */
  public record Page(long nowNanos, List<Entry> entries) {}

  /** {@code endNanos} is the end of the query on the coordinator's clock. */
  public record Entry(long endNanos, QueryTrace trace) {}

  public TraceLog(LongSupplier clock) {
    this.clock = clock;
  }

  public synchronized void addTrace(QueryTrace trace) {
    entries.add(new Entry(clock.getAsLong(), trace));
  }

  /** Handles {@link #READ_TRACES}. */
  public CompletableFuture<byte[]> readTraces(byte[] message) {
    long afterNanos = RecordCodec.decode(message, Request.class).afterNanos;
    return CompletableFuture.completedFuture(RecordCodec.encode(createPage(afterNanos)));
  }

  private synchronized Page createPage(long afterNanos) {
    return new Page(
        clock.getAsLong(), entries.stream().filter(entry -> entry.endNanos > afterNanos).toList());
  }
}
