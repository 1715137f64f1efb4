package io.loglake.blob;

import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** The outcome of one call to several blob nodes, by node id. */
record NodeResponses<T>(Map<String, T> values, Map<String, LogLakeException> failures) {
  /** Calls {@code nodes} in parallel and blocks until all calls have ended. */
  static <T> NodeResponses<T> collect(
      List<NodeInfo> nodes, Function<NodeInfo, CompletableFuture<T>> call)
      throws InterruptedException {
    return collect(nodes, call, _ -> false, Duration.ZERO);
  }

  /**
   * Calls {@code nodes} in parallel. Once the responses satisfy {@code isSufficient}, it waits at
   * most {@code graceTimeout} for each further one; the remaining calls continue unobserved.
   */
  static <T> NodeResponses<T> collect(
      List<NodeInfo> nodes,
      Function<NodeInfo, CompletableFuture<T>> call,
      Predicate<Map<String, T>> isSufficient,
      Duration graceTimeout)
      throws InterruptedException {
    BlockingQueue<Map.Entry<String, CompletableFuture<T>>> endedCalls = new LinkedBlockingQueue<>();
    for (NodeInfo node : nodes) {
      CompletableFuture<T> future = call.apply(node);
      var _ = future.whenComplete((_, _) -> endedCalls.add(Map.entry(node.nodeId(), future)));
    }
    var responses = new NodeResponses<T>(new TreeMap<>(), new TreeMap<>());
    for (int endedCount = 0; endedCount < nodes.size(); endedCount++) {
      var ended =
          endedCalls.isEmpty() && isSufficient.test(responses.values())
              ? endedCalls.poll(graceTimeout.toNanos(), TimeUnit.NANOSECONDS)
              : endedCalls.take();
      if (ended == null) {
        break;
      }
      try {
        responses.values().put(ended.getKey(), Futures.await(ended.getValue()));
      } catch (LogLakeException failure) {
        responses.failures().put(ended.getKey(), failure);
      }
    }
    return responses;
  }
}
