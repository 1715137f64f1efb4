package io.loglake.kafka;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.Futures;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.kafka.log.SegmentManifest;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcOptions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Kafka nodes in this process, on loopback addresses of their own. Node {@code n} has broker id
 * {@code n}, and its peers reach it through a proxy.
 */
public final class KafkaTestCluster implements AutoCloseable {
  public static final String TOPIC = "events";
  static final long DISK_BYTES = 100L << 30;

  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int CLIENT_PORT = 1092;
  private static final int CONTROLLER_PORT = 1093;

  LocalCatalog catalog = new LocalCatalog();
  Duration checkInterval = Duration.ofSeconds(1);

  /** The free space of the disks of the nodes that are launched from now on. */
  long initialUsableBytes = DISK_BYTES;

  /** The node whose controller port does not answer, or 0. */
  volatile int silentControllerNumber;

  /** Runs on the calling thread before each call of a node to the catalog. */
  volatile Runnable catalogCallHook = () -> {};

  private final Path directory;
  private final int controllerCount;
  private final String hostPrefix =
      "127.%d.%d."
          .formatted(
              ThreadLocalRandom.current().nextInt(1, 255),
              ThreadLocalRandom.current().nextInt(256));
  private final NettyRpcClient rpcClient = new NettyRpcClient(RpcOptions.create("secret"));
  private final Map<Integer, TestNode> nodes = new ConcurrentHashMap<>();
  private final Map<Integer, Closer> proxies = new ConcurrentHashMap<>();
  private volatile boolean isCatalogRestored;

  record TestNode(
      KafkaService service,
      CompletableFuture<Void> start,
      TestDisk disk,
      NettyRpcServer rpcServer) {}

  /** A disk whose free space and write latency a test sets. */
  static final class TestDisk extends KafkaDisk {
    volatile LongSupplier usableBytes = () -> DISK_BYTES;
    volatile long totalBytes = DISK_BYTES;
    volatile CountDownLatch writeBarrier = new CountDownLatch(0);

    TestDisk(Path directory) {
      super(directory);
    }

    @Override
    long getUsableBytes() {
      return usableBytes.getAsLong();
    }

    @Override
    long getTotalBytes() {
      return totalBytes;
    }

    @Override
    void writeProbe() {
      Uninterruptibles.awaitUninterruptibly(writeBarrier);
    }
  }

  KafkaTestCluster(Path directory, int controllerCount) {
    this.directory = directory;
    this.controllerCount = controllerCount;
  }

  /** Starts the controllers of a new cluster. */
  void startControllers() throws IOException {
    for (int number = 1; number <= controllerCount; number++) {
      launchNode(number, Map.of());
      int expectedCount = number;
      waitUntil("registration", () -> getRegistry().brokers().size() == expectedCount);
    }
    waitUntilReady();
  }

  void launchNodes(int... numbers) throws IOException {
    for (int number : numbers) {
      launchNode(number, Map.of());
    }
  }

  /** Launches nodes, and waits until every launched node is ready. */
  void startNodes(int... numbers) throws IOException {
    launchNodes(numbers);
    waitUntilReady();
  }

  TestNode launchNode(int number, Map<String, String> extraSettings) throws IOException {
    Map<String, String> settings =
        new HashMap<>(
            Map.of(
                "node.id", "kafka-" + number,
                "node.bind_host", getBindHost(number),
                "node.advertised_host", hostPrefix + number,
                "kafka.port", "" + CLIENT_PORT,
                "kafka.controller_port", "" + CONTROLLER_PORT,
                "kafka.controller_count", "" + controllerCount));
    settings.put(
        "catalog.witness_directory",
        Files.createDirectories(getWitnessDirectory(number)).toString());
    settings.putAll(extraSettings);
    NodeContext context =
        new NodeContext(
            settings.get("node.id"),
            getDataDirectory(number),
            new Settings(settings),
            2,
            384L << 20,
            0,
            Clock.systemUTC(),
            new SimpleMeterRegistry());
    NettyRpcServer rpcServer = new NettyRpcServer(RpcOptions.create("secret"));
    registerNode(catalog, context.nodeId(), rpcServer.getAddress());
    acceptConnections(number);
    TestDisk disk = new TestDisk(context.dataDirectory());
    long usableBytes = initialUsableBytes;
    disk.usableBytes = () -> usableBytes;
    KafkaService service =
        new KafkaService(context, createCatalogClient(), rpcServer, rpcClient, disk, checkInterval);
    nodes.put(number, new TestNode(service, service.startSupervisor(), disk, rpcServer));
    return getNode(number);
  }

  static void registerNode(LocalCatalog catalog, String nodeId, String rpcAddress) {
    catalog.updateNode(
        new NodeInfo(
            nodeId, Set.of(Role.KAFKA), "zone", rpcAddress, 2, NodeInfo.State.UP, Map.of()));
  }

  /** Returns a catalog with {@code registry}, whose nodes have all registered. */
  static LocalCatalog createCatalog(KafkaRegistry registry) {
    LocalCatalog catalog = new LocalCatalog();
    KafkaRegistry.openProperty(catalog).compareAndSet(0, registry);
    registry
        .brokers()
        .forEach(broker -> registerNode(catalog, broker.nodeId(), broker.rpcAddress()));
    return catalog;
  }

  void stopNodes(int... numbers) {
    IntStream.of(numbers)
        .mapToObj(nodes::remove)
        .map(
            node ->
                Thread.ofPlatform()
                    .start(
                        () -> {
                          node.service().close();
                          node.rpcServer().close();
                        }))
        .toList()
        .forEach(Uninterruptibles::joinUninterruptibly);
  }

  TestNode getNode(int number) {
    return nodes.get(number);
  }

  KafkaRegistry getRegistry() {
    return KafkaRegistry.openProperty(catalog).read().value();
  }

  /** Returns a view of {@link #catalog} that is restored after {@link #restoreRegistry}. */
  Catalog createCatalogClient() {
    Catalog target = catalog;
    return Reflection.newProxy(
        Catalog.class,
        (_, method, arguments) -> {
          catalogCallHook.run();
          try {
            return switch (method.getName()) {
              case "isRestored" -> isCatalogRestored;
              case "getIncarnationId" -> target.getIncarnationId() + "/" + isCatalogRestored;
              default -> method.invoke(target, arguments);
            };
          } catch (InvocationTargetException exception) {
            throw exception.getCause();
          }
        });
  }

  /** Restores {@code backup} as if the running nodes had kept their RPC ports. */
  void restoreRegistry(KafkaRegistry backup) {
    List<KafkaRegistry.Broker> brokers =
        backup.brokers().stream()
            .map(
                broker ->
                    catalog.getNodes().stream()
                        .filter(node -> node.nodeId().equals(broker.nodeId()))
                        .map(
                            node ->
                                new KafkaRegistry.Broker(
                                    broker.nodeId(),
                                    broker.clientAddress(),
                                    broker.controllerAddress(),
                                    node.rpcAddress()))
                        .findAny()
                        .orElse(broker))
            .toList();
    restoreExactRegistry(new KafkaRegistry(backup.clusterId(), backup.controllerCount(), brokers));
  }

  void restoreExactRegistry(KafkaRegistry restored) {
    var property = KafkaRegistry.openProperty(catalog);
    isCatalogRestored = true;
    waitUntil("the restore", () -> property.compareAndSet(property.read().version(), restored));
  }

  Path getDataDirectory(int number) {
    return directory.resolve("kafka-" + number);
  }

  Path getFirstSegment(int number, int partition) {
    return getDataDirectory(number).resolve("log/%s-%d/%020d.log".formatted(TOPIC, partition, 0));
  }

  /** Makes a stopped node's disk look as after a crash of its process, or of its machine. */
  void simulateCrash(int number, boolean isReboot) throws IOException {
    deleteShutdownFiles(number);
    var shutdown = StoppedPeers.openProperty(catalog, "kafka-" + number);
    shutdown.compareAndSet(shutdown.read().version(), null);
    if (isReboot) {
      FileUtils.cleanDirectory(getWitnessDirectory(number).toFile());
    }
  }

  /** Deletes the files that only a clean shutdown writes. */
  void deleteShutdownFiles(int number) throws IOException {
    Files.deleteIfExists(getDataDirectory(number).resolve("log/.kafka_cleanshutdown"));
    Files.deleteIfExists(getDataDirectory(number).resolve("log/" + SegmentManifest.FILE_NAME));
  }

  Path getWitnessDirectory(int number) {
    return directory.resolve("witness-" + number);
  }

  void emptyDisk(int number) throws IOException {
    FileUtils.cleanDirectory(getDataDirectory(number).toFile());
  }

  void acceptConnections(int number) throws IOException {
    if (!proxies.containsKey(number)) {
      Closer closer = Closer.create();
      for (int port : List.of(CLIENT_PORT, CONTROLLER_PORT)) {
        closer.register(
            new TcpProxy(
                new InetSocketAddress(hostPrefix + number, port),
                new InetSocketAddress(getBindHost(number), port),
                () -> port == CONTROLLER_PORT && number == silentControllerNumber));
      }
      proxies.put(number, closer);
    }
  }

  /** Cuts the inbound connections of a node's Kafka ports. */
  void refuseConnections(int number) throws IOException {
    proxies.remove(number).close();
  }

  Admin createAdmin() {
    Map<String, Object> properties = createClientProperties();
    properties.put("request.timeout.ms", 10_000);
    return Admin.create(properties);
  }

  /** Creates {@link #TOPIC} with one partition for each list of replicas. */
  void createTopic(List<List<Integer>> replicaIds) {
    try (Admin admin = createAdmin()) {
      var assignments =
          Maps.toMap(IntStream.range(0, replicaIds.size()).iterator(), replicaIds::get);
      Futures.await(admin.createTopics(List.of(new NewTopic(TOPIC, assignments))).all());
    }
  }

  KafkaProducer<byte[], byte[]> createProducer() {
    Map<String, Object> properties = createClientProperties();
    properties.put("delivery.timeout.ms", (int) TIMEOUT.toMillis());
    properties.put("max.in.flight.requests.per.connection", 1);
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  void produceRecords(int partition, int recordCount, int recordBytes) {
    try (var producer = createProducer()) {
      IntStream.range(0, recordCount)
          .mapToObj(
              _ ->
                  producer.send(
                      new ProducerRecord<>(TOPIC, partition, null, new byte[recordBytes])))
          .toList()
          .forEach(Futures::await);
    }
  }

  /** Waits until the leader has {@code expectedCount} committed records. */
  void waitForRecordCount(int partition, long expectedCount) {
    TopicPartition name = new TopicPartition(TOPIC, partition);
    try (Admin admin = createAdmin()) {
      waitUntil(
          expectedCount + " records in " + name,
          () ->
              admin
                      .listOffsets(Map.of(name, OffsetSpec.latest()))
                      .partitionResult(name)
                      .get()
                      .offset()
                  == expectedCount);
    }
  }

  void waitForInSyncReplicas(Integer... expectedIds) {
    try (Admin admin = createAdmin()) {
      waitUntil(
          "in-sync replicas " + List.of(expectedIds),
          () ->
              admin
                  .describeTopics(List.of(TOPIC))
                  .allTopicNames()
                  .get()
                  .get(TOPIC)
                  .partitions()
                  .stream()
                  .allMatch(
                      info ->
                          info.isr().stream()
                              .map(Node::id)
                              .sorted()
                              .toList()
                              .equals(List.of(expectedIds))));
    }
  }

  void waitUntilReady() {
    nodes.forEach(
        (number, node) ->
            waitUntil(
                "node " + number,
                () -> {
                  node.start().getNow(null);
                  return node.service().isReady();
                }));
  }

  /** An exception of {@code condition} counts as false. */
  public static void waitUntil(String description, Callable<Boolean> condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    Exception lastFailure = null;
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (Exception exception) {
        lastFailure = exception;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
    throw new AssertionError("Timed out waiting for " + description, lastFailure);
  }

  @Override
  public void close() throws IOException {
    stopNodes(Ints.toArray(nodes.keySet()));
    for (Closer proxy : proxies.values()) {
      proxy.close();
    }
    rpcClient.close();
  }

  String getBindHost(int number) {
    return hostPrefix + (100 + number);
  }

  Map<String, Object> createClientProperties() {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            nodes.keySet().stream()
                .map(number -> hostPrefix + number + ":" + CLIENT_PORT)
                .toList()));
  }
}
