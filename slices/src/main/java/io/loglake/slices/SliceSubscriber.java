package io.loglake.slices;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.core.Json;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A query node's object store. It subscribes to all writers, and answers reads from the slices that
 * they push. Thread-safe.
 */
public final class SliceSubscriber extends ForwardingObjectStore {
  /** Covers the time from a push until the commit and the cache's load. */
  private static final Duration SLICE_LIFETIME = Duration.ofSeconds(30);

  private final String nodeId;
  private final Membership membership;
  private final RpcClient client;
  private final Cache<String, Slice> slicesByPath;
  private final Counter hits;
  private final Counter misses;

  /** The request that each writer has accepted or is being sent. */
  private final Cache<String, SliceProtocol.SubscribeRequest> requestsByWriter =
      Caffeine.newBuilder().expireAfterWrite(SliceProtocol.RENEWAL_INTERVAL).build();

  public SliceSubscriber(
      NodeContext node,
      ObjectStore store,
      Membership membership,
      RpcServer server,
      RpcClient client) {
    super(store);
    nodeId = node.nodeId();
    this.membership = membership;
    this.client = client;
    hits = node.meterRegistry().counter("loglake.slices.reads", "result", "hit");
    misses = node.meterRegistry().counter("loglake.slices.reads", "result", "miss");
    slicesByPath =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(SLICE_LIFETIME)
            .maximumWeight(node.heapBytes() / 20)
            .<String, Slice>weigher((_, slice) -> slice.getSizeBytes())
            .build();
    server.registerHandler(
        SliceProtocol.PUSH,
        message -> {
          Slice slice = new Slice(message);
          slicesByPath.put(slice.getPath(), slice);
          return SliceProtocol.createEmptyReply();
        });
  }

  /** Sends {@code subscriptions} to the writers that lack them. Call it about every second. */
  public void renewSubscriptions(List<Subscription> subscriptions) {
    var request =
        new SliceProtocol.SubscribeRequest(
            nodeId,
            subscriptions.stream()
                .filter(table -> !table.shards().isEmpty() && !table.columns().isEmpty())
                .toList());
    for (NodeInfo node : membership.getNodes()) {
      if (!node.roles().contains(Role.WRITER)) {
        continue;
      }
      SliceProtocol.SubscribeRequest sent = requestsByWriter.getIfPresent(node.nodeId());
      if (node.state() == NodeInfo.State.DOWN) {
        requestsByWriter.invalidate(node.nodeId());
      } else if (sent == null ? !request.subscriptions().isEmpty() : !sent.equals(request)) {
        requestsByWriter.put(node.nodeId(), request);
        var _ =
            client
                .call(
                    node.rpcAddress(),
                    SliceProtocol.SUBSCRIBE,
                    Json.encode(request),
                    SliceProtocol.CALL_TIMEOUT)
                .whenComplete(
                    (_, failure) -> {
                      if (failure != null) {
                        requestsByWriter.invalidate(node.nodeId());
                      }
                    });
      }
    }
  }

  @Override
  public CompletableFuture<List<byte[]>> readRanges(
      String path, List<ByteRange> ranges, ReadPriority priority) {
    Slice slice = slicesByPath.getIfPresent(path);
    List<byte[]> parts = slice == null ? null : slice.readRanges(ranges);
    if (parts != null) {
      hits.increment();
      return CompletableFuture.completedFuture(parts);
    }
    // No slice is meant for a lookup, or for a file that compaction has divided by bucket.
    if (priority != ReadPriority.LOOKUP
        && BucketPaths.parseBuckets(path).orElse(BucketRange.ALL).equals(BucketRange.ALL)) {
      misses.increment();
    }
    return super.readRanges(path, ranges, priority);
  }
}
