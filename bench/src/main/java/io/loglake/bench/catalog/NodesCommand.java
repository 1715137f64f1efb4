package io.loglake.bench.catalog;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.CatalogSettings;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.Checkpoint.SourceRange;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.core.Futures;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcOptions;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.LocalCluster;
import io.loglake.server.local.PortRange;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code loglake bench nodes}: the control plane under many lightweight nodes. */
@Command(
    name = "nodes",
    description =
        "Measure three catalog processes that serve many nodes. Each node is a catalog client with its own connections and replica, in this process.")
public final class NodesCommand implements Callable<Integer> {
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(10);
  private static final int NODES_PER_WRITER = 10;
  private static final int READS_PER_SECOND = 500;

  /** Property changes, as of 40 Kafka nodes, and as many lease attempts of writers. */
  private static final int SMALL_COMMANDS_PER_SECOND = 20;

  /** The compressed size of a layout of 3,400 shards, which changes every ten seconds. */
  private static final int LAYOUT_BYTES = 32 << 10;

  @Spec private @Nullable CommandSpec specification;

  @Option(
      names = "--count",
      description = "Number of nodes; a tenth of them commit checkpoints. Default: 1000.")
  private int nodeCount = 1000;

  @Option(names = "--duration", description = "Length of each of the two phases. Default: 30s.")
  private Duration duration = Duration.ofSeconds(30);

  private final List<CatalogClient> clients = new ArrayList<>();
  private final List<NettyRpcClient> rpcClients = new ArrayList<>();
  private final List<NettyRpcServer> rpcServers = new ArrayList<>();
  private final LongAdder callCount = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();
  private final Map<Long, Long> firstDeliveryNanos = new ConcurrentHashMap<>();
  private final Map<String, Queue<Double>> millisByMeasure = new ConcurrentHashMap<>();
  private final Set<String> downNodeIds = ConcurrentHashMap.newKeySet();

  @Override
  public Integer call() throws IOException {
    PrintWriter output = Objects.requireNonNull(specification).commandLine().getOut();
    var cluster = new LocalCluster(Files.createTempDirectory("loglake-nodes-"));
    try (PortRange ports = PortRange.reserve();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.start(
          new ClusterOptions(
              ports.getBasePort(),
              Map.of(Role.BLOB, 1, Role.WRITER, 0, Role.QUERY, 0, Role.KAFKA, 0),
              8,
              6L << 30,
              Map.of()));
      long startNanos = System.nanoTime();
      Settings settings = cluster.getSettings();
      IntStream.range(0, nodeCount).forEach(index -> startClient("node-" + index, settings));
      while (!clients.stream().allMatch(CatalogClient::isReady)) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
      }
      output.printf(
          Locale.ROOT,
          "nodes=%d registered_s=%.1f received_MB=%.1f%n",
          nodeCount,
          (System.nanoTime() - startNanos) / 1e9,
          receivedBytes.sum() / 1e6);
      CatalogClient observer = clients.getFirst();
      long tableId =
          observer
              .createTable(
                  "events", List.of(new ColumnDefinition("id", DataType.BIGINT, false)), Map.of())
              .tableId();
      observer.addMetadataListener(
          () ->
              observer.getNodes().stream()
                  .filter(node -> node.state() == NodeInfo.State.DOWN)
                  .forEach(node -> downNodeIds.add(node.nodeId())));
      runPhase(executor, tableId);
      String leaderId = measurePhase("steady", cluster, executor, tableId, output);
      cluster.killNodes(List.of(leaderId));
      measurePhase(
          "after SIGKILL of the busiest member, " + leaderId, cluster, executor, tableId, output);
      return 0;
    } finally {
      clients.parallelStream().forEach(CatalogClient::close);
      rpcClients.parallelStream().forEach(NettyRpcClient::close);
      rpcServers.parallelStream().forEach(NettyRpcServer::close);
      if (cluster.exists()) {
        cluster.killAllNodes();
      }
      MoreFiles.deleteRecursively(cluster.getDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void startClient(String nodeId, Settings settings) {
    var meters = new CompositeMeterRegistry();
    var options = RpcOptions.create(settings.get(NodeSettings.CLUSTER_SECRET), settings, 1, meters);
    var rpcClient = new NettyRpcClient(options);
    var rpcServer = new NettyRpcServer(options);
    List<String> members = settings.get(CatalogSettings.ADDRESSES);
    RpcClient countingClient =
        (address, method, request, timeout) ->
            rpcClient
                .call(address, method, request, timeout)
                .thenApply(
                    reply -> {
                      if (members.contains(address)) {
                        callCount.increment();
                        receivedBytes.add(reply.length);
                      }
                      return reply;
                    });
    CatalogClient client =
        CatalogClient.start(
            new NodeContext(nodeId, Path.of(""), settings, 1, 0, 0, Clock.systemUTC(), meters),
            new NodeInfo(
                nodeId,
                Set.of(Role.QUERY),
                "default",
                rpcServer.getAddress(),
                1,
                NodeInfo.State.UP,
                Map.of()),
            countingClient,
            _ -> new MemoryObjectStore());
    client.addChangeListener(
        change ->
            recordSince(
                "delivery after the first node",
                firstDeliveryNanos.computeIfAbsent(change.snapshotId(), _ -> System.nanoTime())));
    client.startRelay(rpcServer);
    rpcServers.add(rpcServer);
    rpcClients.add(rpcClient);
    clients.add(client);
  }

  /** Returns the id of the member that used the most CPU time, which is the leader. */
  private String measurePhase(
      String name,
      LocalCluster cluster,
      ExecutorService executor,
      long tableId,
      PrintWriter output) {
    millisByMeasure.clear();
    receivedBytes.reset();
    callCount.reset();
    Map<String, Duration> cpuBefore = readCpuTimes(cluster);
    runPhase(executor, tableId);
    Map<String, Long> cpuPercents = new TreeMap<>();
    readCpuTimes(cluster)
        .forEach(
            (nodeId, cpuTime) ->
                cpuPercents.put(
                    nodeId,
                    cpuTime
                        .minus(cpuBefore.getOrDefault(nodeId, Duration.ZERO))
                        .multipliedBy(100)
                        .dividedBy(duration)));
    output.printf(
        Locale.ROOT,
        "%s: core_percent=%s calls_per_s=%d sent_MB_per_s=%.2f down_nodes=%s%n",
        name,
        cpuPercents,
        callCount.sum() / duration.toSeconds(),
        receivedBytes.sum() / 1e3 / duration.toMillis(),
        downNodeIds);
    new TreeMap<>(millisByMeasure)
        .forEach(
            (measure, millis) -> {
              Map<Integer, Double> percentiles =
                  Quantiles.percentiles().indexes(50, 99, 100).compute(List.copyOf(millis));
              output.printf(
                  Locale.ROOT,
                  "  %s: count=%d p50=%.1f ms p99=%.1f ms max=%.1f ms%n",
                  measure,
                  millis.size(),
                  percentiles.get(50),
                  percentiles.get(99),
                  percentiles.get(100));
            });
    return Collections.max(cpuPercents.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private void runPhase(ExecutorService executor, long tableId) {
    List<Future<?>> operations = new ArrayList<>();
    int writerCount = Math.ceilDiv(nodeCount, NODES_PER_WRITER);
    long startNanos = System.nanoTime();
    long checkpointCount = 0;
    for (long readCount = 0; readCount < duration.toSeconds() * READS_PER_SECOND; readCount++) {
      long dueNanos = TimeUnit.SECONDS.toNanos(readCount) / READS_PER_SECOND;
      LockSupport.parkNanos(startNanos + dueNanos - System.nanoTime());
      CatalogClient reader = clients.get(ThreadLocalRandom.current().nextInt(nodeCount));
      operations.add(
          executor.submit(
              () -> {
                long readNanos = System.nanoTime();
                reader.openLatestSnapshot().close();
                recordSince("linearizable read", readNanos);
              }));
      if (readCount % (READS_PER_SECOND / SMALL_COMMANDS_PER_SECOND) == 0) {
        operations.add(
            executor.submit(
                () ->
                    replaceProperty(
                        reader, "counter-" + ThreadLocalRandom.current().nextInt(100), 8)));
        operations.add(
            executor.submit(() -> reader.tryAcquireLease("planner", CHECKPOINT_INTERVAL)));
      }
      if (checkpointCount * CHECKPOINT_INTERVAL.toNanos() <= dueNanos * writerCount) {
        int writerIndex = (int) (checkpointCount++ % writerCount);
        operations.add(executor.submit(() -> commitCheckpoint(writerIndex, tableId)));
        if (writerIndex == 0) {
          operations.add(executor.submit(() -> replaceProperty(reader, "layout", LAYOUT_BYTES)));
        }
      }
    }
    operations.forEach(Futures::await);
  }

  private void commitCheckpoint(int writerIndex, long tableId) {
    CatalogClient writer = clients.get(writerIndex);
    try (CatalogSnapshot snapshot = writer.openLocalSnapshot()) {
      Map<Integer, SourcePosition> positions =
          snapshot.findTable(tableId).map(TableSnapshot::getSourcePositions).orElse(Map.of());
      List<SourceRange> ranges =
          IntStream.range(writerIndex * 4, writerIndex * 4 + 4)
              .mapToObj(
                  partition -> {
                    long startOffset =
                        positions
                            .getOrDefault(partition, new SourcePosition("", 0, 0))
                            .nextOffset();
                    return new SourceRange(
                        partition,
                        startOffset,
                        new SourcePosition("topic", startOffset + 50_000, 0));
                  })
              .toList();
      var file =
          new DataFile(
              writer.allocateFilePath(tableId),
              0,
              200_000,
              7 << 20,
              50_000,
              BucketRange.ALL,
              TimeRange.ALL,
              ThreadLocalRandom.current().nextLong(),
              Map.of());
      long startNanos = System.nanoTime();
      CommitResult result =
          writer.commitCheckpoint(new Checkpoint(tableId, ranges, List.of(file), List.of()));
      recordSince(result instanceof CommitResult.Committed ? "commit" : "conflict", startNanos);
    }
  }

  private static void replaceProperty(CatalogClient client, String key, int sizeBytes) {
    byte[] value = new byte[sizeBytes];
    ThreadLocalRandom.current().nextBytes(value);
    Catalog.Property current = client.getProperties(key).get(key);
    client.compareAndSetProperty(
        key, current == null ? 0 : current.version(), Base64.getEncoder().encodeToString(value));
  }

  private void recordSince(String measure, long startNanos) {
    millisByMeasure
        .computeIfAbsent(measure, _ -> new ConcurrentLinkedQueue<>())
        .add((System.nanoTime() - startNanos) / 1e6);
  }

  private static Map<String, Duration> readCpuTimes(LocalCluster cluster) {
    Map<String, Duration> cpuTimes = new TreeMap<>();
    cluster.getNodeIds().stream()
        .filter(nodeId -> nodeId.startsWith("catalog"))
        .forEach(
            nodeId ->
                cluster
                    .findProcess(nodeId)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .ifPresent(cpuTime -> cpuTimes.put(nodeId, cpuTime)));
    return cpuTimes;
  }
}
