package io.loglake.bench.load;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.load.LoadResult.TimedTrace;
import io.loglake.core.Futures;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.engine.value.RecordCodec;
import io.loglake.query.layout.LayoutReader;
import io.loglake.query.trace.QueryTrace;
import io.loglake.query.trace.TraceLog;
import io.loglake.server.ClusterConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Polls the coordinators for the traces of their queries. */
final class TraceCollector {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** Bounds the result file, because lookups are many and alike. */
  private static final int LOOKUPS_PER_KEPT_TRACE = 4;

  private final ClusterConnection cluster;
  private final Map<String, Long> lastPollNanosByNode = new ConcurrentHashMap<>();
  private final Queue<TimedTrace> traces = new ConcurrentLinkedQueue<>();

  TraceCollector(ClusterConnection cluster) {
    this.cluster = cluster;
  }

  List<TimedTrace> getTraces() {
    return List.copyOf(traces);
  }

  void recordTraces(Schedule schedule) {
    for (long timeMillis = schedule.startMillis();
        timeMillis < schedule.endMillis() + POLL_INTERVAL.toMillis();
        timeMillis += POLL_INTERVAL.toMillis()) {
      Benchmarks.sleepUntil(timeMillis);
      LayoutReader.findLiveWorkers(cluster.getCatalog().getNodes()).stream()
          .map(this::pollNode)
          .toList()
          .forEach(Futures::await);
    }
  }

  /** A node that does not answer is asked for the same traces in the next round. */
  private CompletableFuture<Void> pollNode(NodeInfo node) {
    return cluster
        .getRpcClient()
        .call(
            node.rpcAddress(),
            TraceLog.READ_TRACES,
            RecordCodec.encode(
                new TraceLog.Request(
                    lastPollNanosByNode.getOrDefault(node.nodeId(), Long.MIN_VALUE))),
            POLL_INTERVAL)
        .thenAccept(reply -> addPage(node, RecordCodec.decode(reply, TraceLog.Page.class)))
        .exceptionally(_ -> null);
  }

  private void addPage(NodeInfo node, TraceLog.Page page) {
    long nowMillis = System.currentTimeMillis();
    lastPollNanosByNode.put(node.nodeId(), page.nowNanos());
    for (TraceLog.Entry entry : page.entries()) {
      if (entry.trace().kind() != QueryTrace.Kind.LOOKUP
          || ThreadLocalRandom.current().nextInt(LOOKUPS_PER_KEPT_TRACE) == 0) {
        traces.add(
            new TimedTrace(
                nowMillis - TimeUnit.NANOSECONDS.toMillis(page.nowNanos() - entry.endNanos()),
                entry.trace()));
      }
    }
  }
}
