package io.loglake.slices;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Shard;
import io.loglake.format.DataFileReader;
import io.loglake.format.EncodedFile;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each query node the bytes that it will read from a new level-0 file, before the commit. A
 * node that gets none reads them from the object store. Thread-safe. See
 * journal/design/fresh-file-reads.md.
 */
public final class SlicePublisher implements SliceSink {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlicePublisher.class);

  /** A larger slice has few readers, whose requests cost little beside its bytes. */
  private static final int MAX_SLICE_BYTES = 4 << 20;

  private final Membership membership;
  private final RpcClient client;
  private final long maxPendingBytes;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final Counter pushedBytes;
  private final Cache<String, List<Subscription>> subscriptionsByNodeId =
      Caffeine.newBuilder()
          .expireAfterWrite(SliceProtocol.RENEWAL_INTERVAL.multipliedBy(3))
          .build();

  public SlicePublisher(
      NodeContext node, Membership membership, RpcServer server, RpcClient client) {
    this.membership = membership;
    this.client = client;
    maxPendingBytes = node.heapBytes() / 8;
    pushedBytes = node.meterRegistry().counter("loglake.slices.pushed.bytes");
    server.registerHandler(
        SliceProtocol.SUBSCRIBE,
        bytes -> {
          var request = Json.decode(bytes, SliceProtocol.SubscribeRequest.class);
          subscriptionsByNodeId.put(request.nodeId(), request.subscriptions());
          return SliceProtocol.createEmptyReply();
        });
  }

  @Override
  public int countReaders() {
    return (int)
        subscriptionsByNodeId.asMap().values().stream().filter(tables -> !tables.isEmpty()).count();
  }

  @Override
  public CompletableFuture<Void> pushSlices(long tableId, EncodedFile file) {
    if (countReaders() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    ObjectStore store = new MemoryObjectStore();
    Futures.await(store.writeObject(file.file().path(), file.content()));
    DataFileReader reader =
        Futures.await(DataFileReader.open(store, file.file(), ReadPriority.SCAN));
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (NodeInfo node : membership.getNodes()) {
      List<Subscription> subscriptions = subscriptionsByNodeId.getIfPresent(node.nodeId());
      if (subscriptions == null || node.state() == NodeInfo.State.DOWN) {
        continue;
      }
      for (Subscription subscription : subscriptions) {
        if (subscription.tableId() == tableId) {
          calls.add(pushSlice(node, file, locateSlice(reader, subscription)));
        }
      }
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<?> pushSlice(NodeInfo node, EncodedFile file, List<ByteRange> ranges) {
    int sizeBytes = ranges.stream().mapToInt(ByteRange::length).sum();
    if (sizeBytes == 0 || sizeBytes > MAX_SLICE_BYTES || pendingBytes.get() > maxPendingBytes) {
      return CompletableFuture.completedFuture(null);
    }
    pendingBytes.addAndGet(sizeBytes);
    pushedBytes.increment(sizeBytes);
    return client
        .call(
            node.rpcAddress(),
            SliceProtocol.PUSH,
            Slice.encode(file, ranges),
            SliceProtocol.CALL_TIMEOUT)
        .handle(
            (_, failure) -> {
              if (failure != null) {
                LOGGER.debug("Cannot push a slice: nodeId={}", node.nodeId(), failure);
              }
              return pendingBytes.addAndGet(-sizeBytes);
            });
  }

  /** Returns ascending ranges, of which no two touch. */
  private static List<ByteRange> locateSlice(DataFileReader reader, Subscription subscription) {
    List<ByteRange> ranges = new ArrayList<>();
    for (Shard shard : subscription.shards()) {
      if (shard.buckets().overlaps(reader.getFile().buckets())) {
        ranges.addAll(
            Futures.await(reader.locateShard(subscription.columns(), shard, ReadPriority.SCAN)));
      }
    }
    ranges.sort(Comparator.comparingLong(ByteRange::offset));
    List<ByteRange> union = new ArrayList<>();
    long end = -1;
    for (ByteRange range : ranges) {
      long start = range.offset() <= end ? union.removeLast().offset() : range.offset();
      end = Math.max(end, range.offset() + range.length());
      union.add(new ByteRange(start, (int) (end - start)));
    }
    return union;
  }
}
