package io.loglake.bench.fresh;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.bench.common.EmptyDiskCatalog;
import io.loglake.bench.common.ThreadTimes;
import io.loglake.blob.BlobDisk;
import io.loglake.blob.BlobObjectStore;
import io.loglake.blob.BlobService;
import io.loglake.core.Futures;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.format.DataFileReader;
import io.loglake.format.EncodedFile;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcOptions;
import io.loglake.rpc.RpcServer;
import io.loglake.rpc.Tls;
import io.loglake.slices.SlicePublisher;
import io.loglake.slices.SliceSubscriber;
import io.loglake.slices.Subscription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** Three blob nodes, one writer and many readers, each with its own connections. */
final class ReaderCluster implements AutoCloseable {
  private static final int REPLICA_COUNT = 3;
  private static final long TABLE_ID = 1;

  private final List<Column> columns;
  private final List<NodeInfo> nodes = new CopyOnWriteArrayList<>();
  private final List<Runnable> closers = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final LongAdder callCount = new LongAdder();
  private final LongAdder sentBytes = new LongAdder();
  private final Set<Thread> readerThreads = new HashSet<>();
  private final ExecutorService decoders =
      Executors.newFixedThreadPool(2, Thread.ofPlatform().daemon().name("decoder-", 0).factory());
  private final ObjectStore writerStore;
  private final SlicePublisher publisher;

  /** {@code senderNanos} is the CPU time of the three replicas, or of the writer. */
  record Cost(
      int readerCount,
      long callCount,
      long sentBytes,
      long senderNanos,
      long readerNanos,
      long delayNanos) {}

  private record Reader(List<Shard> shards, ObjectStore store) {}

  private record Endpoint(NodeContext context, RpcServer server, RpcClient client) {}

  ReaderCluster(Path directory, List<List<Shard>> shardsByReader, List<Column> columns)
      throws IOException {
    this.columns = columns;
    List<Endpoint> blobs = new ArrayList<>();
    for (int index = 0; index < REPLICA_COUNT; index++) {
      blobs.add(addNode(Role.BLOB, Files.createDirectories(directory.resolve("blob-" + index))));
    }
    Endpoint writer = addNode(Role.WRITER, directory);
    List<NodeInfo> senders = List.copyOf(nodes);
    List<BlobService> services = new ArrayList<>();
    for (Endpoint blob : blobs) {
      BlobService service =
          BlobService.start(
              blob.context,
              BlobDisk.open(blob.context),
              new EmptyDiskCatalog(),
              () -> senders,
              blob.server,
              blob.client);
      services.add(service);
      closers.add(service::close);
    }
    while (services.stream().anyMatch(service -> service.findWaitReason().isPresent())) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
    writerStore =
        new BlobObjectStore(() -> senders, writer.client, "", writer.context.meterRegistry());
    publisher = new SlicePublisher(writer.context, () -> nodes, writer.server, writer.client);
    // The first calls start the I/O threads of the senders.
    Futures.await(writerStore.writeObject("first", new byte[1]));
    Set<Thread> senderThreads = ThreadTimes.listThreads();
    for (List<Shard> shards : shardsByReader) {
      Endpoint node = addNode(Role.QUERY, directory);
      var store =
          new SliceSubscriber(
              node.context,
              new BlobObjectStore(() -> senders, node.client, "", node.context.meterRegistry()),
              () -> senders,
              node.server,
              node.client);

      store.renewSubscriptions(List.of(new Subscription(TABLE_ID, Set.copyOf(shards), columns)));
      readers.add(new Reader(shards, store));
    }
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    ThreadTimes.listThreads().stream()
        .filter(thread -> thread.getName().startsWith("rpc-") && !senderThreads.contains(thread))
        .forEach(readerThreads::add);
  }

  /** Stores a copy of {@code source}, and has each reader decode its rows. */
  Cost deliverFile(EncodedFile source, boolean isPushed) {
    DataFile file = FreshFilesCommand.renameFile(source.file(), UUID.randomUUID().toString());
    Futures.await(writerStore.writeObject(file.path(), source.content()));
    callCount.reset();
    sentBytes.reset();
    var times = new ThreadTimes();
    if (isPushed) {
      Futures.await(publisher.pushSlices(TABLE_ID, new EncodedFile(file, source.content())));
    }
    long commitNanos = System.nanoTime();
    List<CompletableFuture<Batch>> reads =
        readers.stream()
            .filter(
                reader ->
                    reader.shards.stream()
                        .anyMatch(shard -> shard.buckets().overlaps(file.buckets())))
            .map(reader -> readRows(reader, file))
            .toList();
    long rowCount = reads.stream().mapToLong(read -> Futures.await(read).rowCount()).sum();
    long delayNanos = System.nanoTime() - commitNanos;
    long expectedRowCount =
        file.rowCount()
            * readers.stream()
                .flatMap(reader -> reader.shards.stream())
                .mapToInt(shard -> shard.buckets().getBucketCount())
                .sum()
            / Buckets.BUCKET_COUNT;
    if (rowCount != expectedRowCount) {
      throw new IllegalStateException(
          "The readers read a different number of rows than expected: rowCount=%d, expectedRowCount=%d"
              .formatted(rowCount, expectedRowCount));
    }
    Predicate<Thread> isReader =
        thread -> readerThreads.contains(thread) || thread.getName().startsWith("decoder-");
    return new Cost(
        reads.size(),
        callCount.sum(),
        sentBytes.sum(),
        times.sumNanos(isReader.negate()),
        times.sumNanos(isReader),
        delayNanos);
  }

  private CompletableFuture<Batch> readRows(Reader reader, DataFile file) {
    return CompletableFuture.completedFuture(file)
        .thenComposeAsync(
            _ ->
                DataFileReader.open(reader.store, file, ReadPriority.LOOKUP)
                    .thenCompose(open -> fetchShards(open, reader.shards)),
            decoders)
        .thenApplyAsync(FetchedRows::decodeBatch, decoders);
  }

  private CompletableFuture<FetchedRows> fetchShards(DataFileReader reader, List<Shard> shards) {
    List<CompletableFuture<List<RowRange>>> rows =
        shards.stream()
            .map(shard -> reader.findRows(shard.buckets(), TimeRange.ALL, ReadPriority.LOOKUP))
            .toList();
    return CompletableFuture.allOf(rows.toArray(CompletableFuture[]::new))
        .thenCompose(
            _ ->
                reader.fetchRows(
                    columns,
                    rows.stream().flatMap(ranges -> ranges.join().stream()).toList(),
                    ReadPriority.SCAN));
  }

  private Endpoint addNode(Role role, Path directory) {
    NodeContext context = FreshFilesCommand.createContext("node-" + nodes.size(), directory);
    var options =
        new RpcOptions(
            "benchmark",
            Tls.create(Settings.DEFAULTS),
            1,
            Duration.ofSeconds(30),
            context.meterRegistry());
    var server = new NettyRpcServer(options);
    var client = new NettyRpcClient(options);
    closers.add(server::close);
    closers.add(client::close);
    nodes.add(
        new NodeInfo(
            context.nodeId(),
            Set.of(role),
            "",
            server.getAddress(),
            1,
            NodeInfo.State.UP,
            Map.of()));
    return new Endpoint(
        context,
        server,
        (address, method, request, timeout) -> {
          callCount.increment();
          return client
              .call(address, method, request, timeout)
              .whenComplete(
                  (reply, _) -> sentBytes.add(request.length + (reply == null ? 0 : reply.length)));
        });
  }

  @Override
  public void close() {
    decoders.close();
    closers.reversed().parallelStream().forEach(Runnable::run);
  }
}
