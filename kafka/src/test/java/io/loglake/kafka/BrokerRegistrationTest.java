package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.config.Settings;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.VersionedProperty;
import io.loglake.kafka.log.LogDirectory;
import io.loglake.kafka.log.ReplicaRecovery;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's ids stay with the disks when the catalog is emptied or restored. */
class BrokerRegistrationTest {
  @TempDir private Path directory;

  @ParameterizedTest(name = "hasRegistryCopy={0}")
  @ValueSource(booleans = {true, false})
  void keepsTheIdsWhenTheCatalogAndOneDiskAreEmptied(boolean hasRegistryCopy) throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      cluster.produceRecords(0, 10, 100);
      KafkaRegistry expected = cluster.getRegistry();
      cluster.stopNodes(1, 2, 3);
      cluster.catalog = new LocalCatalog();
      cluster.emptyDisk(3);
      if (!hasRegistryCopy) {
        Files.delete(cluster.getDataDirectory(1).resolve("registry.v1"));
        Files.delete(cluster.getDataDirectory(2).resolve("registry.v1"));
      }

      cluster.launchNodes(3);
      waitUntil("the first registration", () -> cluster.getRegistry() != null);
      cluster.startNodes(2, 1);

      assertThat(cluster.getRegistry().clusterId()).isEqualTo(expected.clusterId());
      assertThat(cluster.getRegistry().brokers())
          .extracting(KafkaRegistry.Broker::nodeId)
          .containsExactly("kafka-1", "kafka-2", "kafka-3");
      cluster.waitForRecordCount(0, 10);
    }
  }

  @Test
  void keepsTheRecordsWhenTheCatalogAndTheOnlyControllerAreEmptied() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      cluster.startNodes(2, 3);
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      cluster.produceRecords(0, 10, 100);
      KafkaRegistry backup = cluster.getRegistry();
      // Without the controller, all three stay in the in-sync replicas.
      cluster.refuseConnections(1);
      cluster.stopNodes(1, 2, 3);
      cluster.catalog = new LocalCatalog();
      cluster.emptyDisk(1);

      cluster.startNodes(1);
      Map<String, Object> properties = cluster.createClientProperties();
      properties.put("transactional.id", "producer");
      try (var producer =
          new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
        producer.initTransactions();
      }

      try (SourceTopics topics =
          new SourceTopics(Settings.DEFAULTS, cluster.createCatalogClient())) {
        TableDefinition table = createTable(cluster);
        // Every running node has a new RPC address.
        cluster.restoreExactRegistry(backup);
        CompletableFuture<Void> creation =
            CompletableFuture.runAsync(
                () ->
                    waitUntil(
                        "the topic creation",
                        () -> {
                          topics.createTopicIfMissing(table);
                          return true;
                        }),
                Thread.ofVirtual()::start);
        Path identityFile = cluster.getDataDirectory(1).resolve("log/meta.properties");
        waitUntil(
            "the restored cluster id",
            () -> Files.readString(identityFile).contains(backup.clusterId()));
        cluster.startNodes(2, 3);

        Futures.await(creation);
        waitUntil(
            "the topic in the restored cluster", () -> topics.findTopic(table.name()).isPresent());
      }
      assertThat(cluster.getRegistry().clusterId()).isEqualTo(backup.clusterId());
      cluster.waitForRecordCount(0, 10);
    }
  }

  @ParameterizedTest(name = "isRestored={0}")
  @ValueSource(booleans = {false, true})
  void keepsATopicWhenTheCatalogIsEmptiedAndTheOnlyControllerIsRolledBack(boolean isRestored)
      throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      Path copy = directory.resolve("copy");
      cluster.startControllers();
      cluster.startNodes(2, 3);
      cluster.stopNodes(1);
      FileUtils.copyDirectory(cluster.getDataDirectory(1).toFile(), copy.toFile());
      cluster.startNodes(1);
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      cluster.produceRecords(0, 10, 100);
      // Without the controller, all three stay in the in-sync replicas.
      cluster.refuseConnections(1);
      cluster.stopNodes(1, 2, 3);
      KafkaRegistry backup = cluster.getRegistry();
      cluster.catalog = new LocalCatalog();
      if (isRestored) {
        // The backup is older than the copy.
        new VersionedProperty<>(cluster.catalog, "ingest/kafka_generation/kafka-1/", Long.class)
            .compareAndSet(0, 2L);
        cluster.restoreExactRegistry(backup);
      }
      FileUtils.cleanDirectory(cluster.getWitnessDirectory(1).toFile());
      cluster.emptyDisk(1);
      FileUtils.copyDirectory(copy.toFile(), cluster.getDataDirectory(1).toFile());

      cluster.startNodes(2, 3, 1);

      try (Admin admin = cluster.createAdmin()) {
        assertThat(Futures.await(admin.listTopics().names())).contains(KafkaTestCluster.TOPIC);
      }
      cluster.waitForRecordCount(0, 10);
    }
  }

  @Test
  void joinsTheEarlierClusterAfterFoundingAnUnusedOne() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.checkInterval = Duration.ofMillis(100);
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1)));
      cluster.produceRecords(0, 10, 100);
      KafkaRegistry backup = cluster.getRegistry();
      cluster.stopNodes(1);
      cluster.catalog = new LocalCatalog();

      cluster.startNodes(2, 3);
      cluster.launchNodes(1);
      cluster.getNode(1).service().waitUntilStarted(Duration.ofSeconds(1));
      assertThat(cluster.getRegistry().clusterId()).isNotEqualTo(backup.clusterId());
      cluster.restoreRegistry(backup);

      waitUntil(
          "three nodes in the earlier cluster",
          () ->
              cluster.getRegistry() instanceof KafkaRegistry registry
                  && registry.clusterId().equals(backup.clusterId())
                  && registry.brokers().size() == 3);
      cluster.waitUntilReady();
      cluster.waitForRecordCount(0, 10);
    }
  }

  @Test
  void keepsTheNewClusterIfEveryRestoredBrokerWasEmptied() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      cluster.startNodes(2);
      KafkaRegistry expected = cluster.getRegistry();

      cluster.restoreRegistry(new KafkaRegistry("earlier", 1, expected.brokers()));

      waitUntil("the running nodes' registry", () -> cluster.getRegistry().equals(expected));
    }
  }

  @Test
  void rejoinsTheRestoredClusterFromANewAddress() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      KafkaRegistry backup = createRegistry("127.0.0.1:1");

      cluster.restoreExactRegistry(backup);

      waitUntil("the new address", () -> !cluster.getRegistry().equals(backup));
      assertThat(cluster.getRegistry().clusterId()).isEqualTo(backup.clusterId());
    }
  }

  @Test
  void deletesTheAddressesThatAnEarlierVersionRecorded() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.catalog.compareAndSetProperty("ingest/kafka_addresses/cluster/", 0, "{}");

      cluster.startControllers();

      assertThat(cluster.catalog.getProperties("ingest/kafka_addresses/")).isEmpty();
    }
  }

  @Test
  void registersANewAddressWhileThePeersProbeTheRestoredOne() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1);
        NettyRpcServer peers = new NettyRpcServer(RpcOptions.create("secret"))) {
      var status = new KafkaPeers.Status(false, false, false, Set.of("kafka-1"), Set.of());
      peers.registerHandler(
          new RpcMethod("kafka.get_status", false),
          _ -> CompletableFuture.completedFuture(Json.encode(status)));
      cluster.startControllers();
      KafkaRegistry.Broker expected = cluster.getRegistry().getBroker(1);
      KafkaRegistry backup = createRegistry(peers.getAddress());
      KafkaTestCluster.registerNode(cluster.catalog, "kafka-2", peers.getAddress());
      KafkaTestCluster.registerNode(cluster.catalog, "kafka-3", peers.getAddress());

      cluster.restoreRegistry(backup);

      waitUntil("the new address", () -> cluster.getRegistry().getBroker(1).equals(expected));
      assertThat(cluster.getRegistry().clusterId()).isEqualTo(backup.clusterId());
    }
  }

  @Test
  void startsIfTheLastBrokerReturnsEmptyAfterTheRestore() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      KafkaRegistry backup = createRegistry("127.0.0.1:1");
      backup
          .brokers()
          .forEach(
              broker ->
                  waitUntil(
                      "the disk generation",
                      () -> {
                        DiskGeneration.markAsUsed(cluster.catalog, broker.nodeId());
                        return true;
                      }));
      cluster.restoreRegistry(backup);
      Path identityFile = cluster.getDataDirectory(1).resolve("log/meta.properties");
      waitUntil(
          "the restored cluster id",
          () -> Files.readString(identityFile).contains(backup.clusterId()));

      cluster.startNodes(2, 3);

      cluster.createTopic(List.of(List.of(1, 2, 3)));
      cluster.produceRecords(0, 10, 100);
      cluster.waitForRecordCount(0, 10);
    }
  }

  @Test
  void startsWithoutMetadataOnlyAfterGivingUpAnUnusedCluster() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1);
        NettyRpcServer server = new NettyRpcServer(RpcOptions.create("secret"))) {
      cluster.restoreExactRegistry(createRegistry("127.0.0.1:1"));
      var logDirectory =
          new LogDirectory(
              Files.createDirectory(directory.resolve("log")), _ -> true, server, null);
      var recovery = new ReplicaRecovery(null, null, cluster.createCatalogClient(), logDirectory);

      assertThat(recovery.isRestoredWithoutMetadata()).isFalse();
      logDirectory.archiveStorage();
      assertThat(recovery.isRestoredWithoutMetadata()).isTrue();
    }
  }

  @Test
  void refusesAnotherClustersDiskWhileTheRegisteredNodeRestarts() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1);
        NettyRpcServer peer = new NettyRpcServer(RpcOptions.create("secret"))) {
      cluster.startNodes(4);
      cluster.stopNodes(4);
      cluster.catalog = new LocalCatalog();
      KafkaRegistry expected = createRegistry(peer.getAddress());
      KafkaRegistry.openProperty(cluster.catalog).compareAndSet(0, expected);
      KafkaTestCluster.registerNode(cluster.catalog, "kafka-1", peer.getAddress());
      byte[] identity = Json.encode(new LogDirectory.Identity(expected.clusterId(), 1));
      AtomicInteger callCount = new AtomicInteger();
      peer.registerHandler(
          new RpcMethod("kafka.get_identity", false),
          _ ->
              callCount.incrementAndGet() == 1
                  ? CompletableFuture.completedFuture(identity)
                  : CompletableFuture.failedFuture(new IOException("The node is restarting")));

      CompletableFuture<Void> start = cluster.launchNode(4, Map.of()).start();

      waitUntil("two failed identity calls", () -> callCount.get() > 3 || start.isDone());
      assertThat(cluster.getRegistry()).isEqualTo(expected);
      createTable(cluster);
      assertThatThrownBy(() -> start.get(1, TimeUnit.MINUTES))
          .hasMessageContaining("check node.data_dir");
    }
  }

  @Test
  void refusesAnotherClustersDiskBeforeTheFirstRecord() throws IOException {
    try (KafkaTestCluster other = new KafkaTestCluster(directory, 1)) {
      other.startControllers();
      other.createTopic(List.of(List.of(1)));
      other.produceRecords(0, 10, 100);
    }
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startNodes(2);
      createTable(cluster);
      KafkaRegistry expected = cluster.getRegistry();

      CompletableFuture<Void> start = cluster.launchNode(1, Map.of()).start();

      assertThatThrownBy(() -> start.get(1, TimeUnit.MINUTES))
          .hasMessageContaining("check node.data_dir");
      assertThat(cluster.getRegistry()).isEqualTo(expected);
    }
  }

  @ParameterizedTest(name = "controllerCount={0}")
  @ValueSource(ints = {1, 3})
  void keepsTheRecordsOfADiskWithEmptyMetaProperties(int controllerCount) throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, controllerCount)) {
      List<Integer> replicaIds = List.of(1, 2, 3).subList(0, controllerCount);
      cluster.startControllers();
      cluster.createTopic(List.of(replicaIds));
      cluster.produceRecords(0, 10, 100);
      cluster.stopNodes(1);
      Files.writeString(cluster.getDataDirectory(1).resolve("log/meta.properties"), "");

      Futures.await(cluster.launchNode(1, Map.of()).start());

      cluster.waitForInSyncReplicas(replicaIds.toArray(Integer[]::new));
      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 11);
    }
  }

  @Test
  void followsAControllerThatMovesWhileTheBrokerStarts() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      launchBrokerWithoutController(cluster);

      cluster.launchNode(
          1,
          Map.of("node.advertised_host", cluster.getBindHost(1), "kafka.controller_port", "1094"));

      cluster.waitUntilReady();
    }
  }

  @Test
  void retriesACanceledStartAfterTheControllerAddressIsReverted() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      launchBrokerWithoutController(cluster);
      KafkaRegistry original = cluster.getRegistry();
      AtomicBoolean isReverted = new AtomicBoolean();
      // The supervisor blocks in the broker's start, so its next call follows the cancellation.
      cluster.catalogCallHook =
          () -> {
            if (Thread.currentThread().getName().equals("kafka-supervisor")
                && !isReverted.get()
                && cluster.getRegistry().hasMovedController(original)) {
              cluster.restoreExactRegistry(original);
              isReverted.set(true);
            }
          };
      String address = "127.0.0.1:1";

      cluster.restoreExactRegistry(
          original.withBroker(new KafkaRegistry.Broker("kafka-1", address, address, address)));
      waitUntil("the reverted registry", isReverted::get);
      cluster.launchNodes(1);

      assertThat(cluster.getNode(2).start()).succeedsWithin(Duration.ofMinutes(3));
    }
  }

  @Test
  void registersAgainAfterARestoreWhileTheBrokerStarts() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      launchBrokerWithoutController(cluster);
      KafkaRegistry expected = cluster.getRegistry();
      String address = "127.0.0.1:1";

      for (KafkaRegistry backup :
          List.of(
              expected.withBroker(new KafkaRegistry.Broker("kafka-2", address, address, address)),
              new KafkaRegistry(expected.clusterId(), 1, List.of(expected.getBroker(1))))) {
        cluster.restoreExactRegistry(backup);

        waitUntil("the registration of node 2", () -> cluster.getRegistry().equals(expected));
      }
    }
  }

  @Test
  void followsAControllerToItsNewAddress() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.checkInterval = Duration.ofMillis(100);
      cluster.startControllers();
      cluster.startNodes(2);
      cluster.stopNodes(1);

      cluster.launchNode(1, Map.of("node.advertised_host", cluster.getBindHost(1)));
      cluster.refuseConnections(1);
      Futures.await(cluster.getNode(1).start());

      Map<String, Object> properties =
          Map.of("bootstrap.servers", cluster.getRegistry().getBroker(1).clientAddress());
      try (Admin admin = Admin.create(properties)) {
        NewTopic topic = new NewTopic(KafkaTestCluster.TOPIC, Map.of(0, List.of(1, 2)));
        waitUntil(
            "the topic on node 2",
            () -> {
              // The restart of node 2 may fail a request that it forwards.
              admin
                  .createTopics(List.of(topic))
                  .all()
                  .toCompletionStage()
                  .exceptionally(_ -> null)
                  .toCompletableFuture()
                  .join();
              return Files.exists(cluster.getFirstSegment(2, 0));
            });
      }
    }
  }

  @Test
  void allocatesNoProducerIdAgainAfterTheOnlyDiskWasEmptied() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      List<Long> producerIds = new ArrayList<>();
      for (int runIndex = 0; runIndex < 2; runIndex++) {
        cluster.startNodes(1);
        cluster.createTopic(List.of(List.of(1)));
        cluster.produceRecords(0, 1, 10);
        byte[] log = Files.readAllBytes(cluster.getFirstSegment(1, 0));
        producerIds.add(
            MemoryRecords.readableRecords(ByteBuffer.wrap(log)).firstBatch().producerId());
        cluster.stopNodes(1);
        cluster.emptyDisk(1);
      }

      assertThat(producerIds).doesNotHaveDuplicates();
    }
  }

  @Test
  void refusesAnotherNodeIdWithoutRegisteringIt() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      for (boolean isDiskEmpty : List.of(false, true)) {
        cluster.stopNodes(1);
        if (isDiskEmpty) {
          cluster.emptyDisk(1);
        }

        CompletableFuture<Void> start = cluster.launchNode(1, Map.of("node.id", "other")).start();

        assertThatThrownBy(() -> start.get(1, TimeUnit.MINUTES))
            .hasMessageContaining("set node.id=kafka-1");
        assertThat(cluster.getRegistry().brokers()).hasSize(1);
      }
    }
  }

  @Test
  void replacesTheRestoredRegistryOfAnEarlierKafkaCluster() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      KafkaRegistry expected = cluster.getRegistry();
      writeRegistry(cluster, "earlier");
      waitUntil("the running nodes' registry", () -> cluster.getRegistry().equals(expected));
      cluster.stopNodes(1, 2, 3);
      writeRegistry(cluster, "earlier");

      cluster.startNodes(1, 2, 3);

      assertThat(cluster.getRegistry().clusterId()).isEqualTo(expected.clusterId());
    }
  }

  @Test
  void refusesTheDiskOfAnotherKafkaCluster() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.stopNodes(1);
      cluster.emptyDisk(1);
      try (KafkaTestCluster other = new KafkaTestCluster(directory, 1)) {
        other.startControllers();
      }
      KafkaRegistry expected = cluster.getRegistry();

      CompletableFuture<Void> start = cluster.launchNode(1, Map.of()).start();

      assertThatThrownBy(() -> start.get(1, TimeUnit.MINUTES))
          .hasMessageContaining("check node.data_dir");
      assertThat(cluster.getRegistry()).isEqualTo(expected);
    }
  }

  @ParameterizedTest(name = "nodeNumber={0}")
  @ValueSource(ints = {1, 2, 4})
  void waitsForRestoredNodesWithoutContactingThemUntilTheyAreDeclaredLost(int nodeNumber)
      throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1);
        ServerSocketChannel original = ServerSocketChannel.open()) {
      original.bind(new InetSocketAddress("127.0.0.1", 0)).configureBlocking(false);
      KafkaRegistry backup = createRegistry("127.0.0.1:" + original.socket().getLocalPort());
      cluster.restoreExactRegistry(backup);
      try (SourceTopics topics =
          new SourceTopics(Settings.DEFAULTS, cluster.createCatalogClient())) {
        assertThatThrownBy(topics::getBootstrapServers).hasMessageContaining("No Kafka cluster");
      }

      CompletableFuture<Void> start = cluster.launchNode(nodeNumber, Map.of()).start();

      assertThatThrownBy(() -> start.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      assertThat(cluster.getRegistry().clusterId()).isEqualTo(backup.clusterId());

      cluster.stopNodes(nodeNumber);
      cluster.launchNode(nodeNumber, Map.of("kafka.accept_data_loss", "true"));
      cluster.waitUntilReady();

      assertThat(cluster.getRegistry().clusterId()).isNotEqualTo(backup.clusterId());
      assertThat(cluster.getRegistry().brokers()).hasSize(1);
      assertThat(original.accept()).isNull();
    }
  }

  /** Returns once node 2 is starting its broker, while the controller is stopped. */
  private static void launchBrokerWithoutController(KafkaTestCluster cluster) throws IOException {
    cluster.startControllers();
    cluster.startNodes(2);
    cluster.stopNodes(2);
    cluster.stopNodes(1);
    cluster.refuseConnections(1);
    HostAndPort address =
        HostAndPort.fromString(cluster.getRegistry().getBroker(1).controllerAddress());
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(new InetSocketAddress(address.getHost(), address.getPort()));
      listener.setSoTimeout(180_000);
      cluster.launchNodes(2);
      // Node 2 connects to the controller's previous address.
      listener.accept().close();
    }
  }

  /** Returns a new cluster with one controller, whose three nodes all have {@code address}. */
  private static KafkaRegistry createRegistry(String address) {
    return new KafkaRegistry(
        Uuid.randomUuid().toString(),
        1,
        Stream.of("kafka-1", "kafka-2", "kafka-3")
            .map(nodeId -> new KafkaRegistry.Broker(nodeId, address, address, address))
            .toList());
  }

  private static TableDefinition createTable(KafkaTestCluster cluster) {
    return cluster.catalog.createTable(
        "orders",
        List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
        Map.of("kafka_partitions", "1"));
  }

  private static void writeRegistry(KafkaTestCluster cluster, String clusterId) {
    VersionedProperty<KafkaRegistry> property = KafkaRegistry.openProperty(cluster.catalog);
    KafkaRegistry registry =
        new KafkaRegistry(clusterId, 3, cluster.getRegistry().brokers().reversed());
    waitUntil(
        "the registry update", () -> property.compareAndSet(property.read().version(), registry));
  }
}
