package io.loglake.ingest.broker;

import com.google.common.net.HostAndPort;
import io.loglake.catalog.Catalog;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.VersionedProperty;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@code kafka} role: an Apache Kafka broker in this process, and on up to three nodes a
 * controller.
 */
public final class KafkaService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaService.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int POLLS_PER_LOG_MESSAGE = 100;

  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(2);

  private final KafkaRaftServer server;
  private final SourceTopics topics;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().daemon().name("kafka-maintenance-", 0).factory());

  private KafkaService(
      NodeContext context, Catalog catalog, RpcServer rpcServer, RpcClient rpcClient)
      throws IOException, InterruptedException {
    BrokerProperties.validateSettings(context.settings());
    Files.createDirectories(context.dataDirectory());
    CheckpointWriter.retryWhileUnavailable("catalog read", catalog::openLatestSnapshot).close();
    KafkaRegistry registry = registerNode(context, catalog, rpcServer.getAddress());
    int brokerId = registry.findBrokerId(context.nodeId());
    boolean isController = brokerId <= registry.controllerCount();
    LogDirectory logDirectory =
        new LogDirectory(
            context.dataDirectory().toAbsolutePath().resolve("log"), rpcServer, rpcClient);
    KafkaConfig configuration =
        KafkaConfig.fromProps(
            BrokerProperties.createProperties(context, registry, logDirectory.getPath()), false);
    topics = new SourceTopics(context.settings(), catalog);
    ReplicaRecovery recovery = new ReplicaRecovery(topics, catalog, logDirectory, brokerId);
    DiskGeneration generation = new DiskGeneration(context, catalog);
    formatStorage(configuration, registry, logDirectory.getPath());
    if (generation.isDiskOutdated()) {
      LOG.warn("The Kafka data directory was emptied or rolled back: {}", context.dataDirectory());
      boolean isOnlyController = isController && registry.controllerCount() == 1;
      if (!isOnlyController && !context.settings().get(IngestSettings.ACCEPT_DATA_LOSS)) {
        recovery.waitUntilSafeToStart(isController);
      } else if (registry.brokers().size() == 1) {
        logDirectory.stopTruncatedPartitions(catalog);
      }
      logDirectory.requireLogRecovery();
    }
    while (!CheckpointWriter.retryWhileUnavailable("disk generation update", generation::advance)) {
      Thread.sleep(POLL_INTERVAL);
    }
    server = new KafkaRaftServer(configuration, Time.SYSTEM);
    server.startup();
    scheduleRepeatedly(generation::advance);
    if (isController && registry.controllerCount() > 1) {
      scheduleRepeatedly(recovery::electMissingLeaders);
    }
  }

  /**
   * Registers this node in the catalog, and returns once the broker serves clients. With an emptied
   * or rolled-back disk, that waits for the other nodes.
   */
  public static KafkaService start(
      NodeContext context, Catalog catalog, RpcServer rpcServer, RpcClient rpcClient) {
    try {
      return new KafkaService(context, catalog, rpcServer, rpcClient);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    }
  }

  @Override
  public void close() {
    executor.shutdown();
    topics.close();
    server.shutdown();
    server.awaitShutdown();
  }

  private void scheduleRepeatedly(Runnable action) {
    Runnable loggingAction =
        () -> {
          try {
            action.run();
          } catch (RuntimeException exception) {
            LOG.info("Kafka maintenance will be retried: {}", exception.toString());
          }
        };
    long intervalMillis = MAINTENANCE_INTERVAL.toMillis();
    var _ =
        executor.scheduleWithFixedDelay(
            loggingAction, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /** Returns the registry once it holds this node and every controller. */
  private static KafkaRegistry registerNode(NodeContext context, Catalog catalog, String rpcAddress)
      throws InterruptedException {
    Settings settings = context.settings();
    String host = NodeSettings.getAdvertisedHost(settings);
    KafkaRegistry.Broker broker =
        new KafkaRegistry.Broker(
            context.nodeId(),
            HostAndPort.fromParts(host, settings.get(IngestSettings.PORT)).toString(),
            HostAndPort.fromParts(host, settings.get(IngestSettings.CONTROLLER_PORT)).toString(),
            rpcAddress);
    VersionedProperty<KafkaRegistry> property = KafkaRegistry.openProperty(catalog);
    for (int pollCount = 1; ; pollCount++) {
      VersionedProperty.Entry<KafkaRegistry> entry = property.read();
      KafkaRegistry registry =
          Objects.requireNonNullElseGet(
              entry.value(),
              () ->
                  new KafkaRegistry(
                      createClusterId(), settings.get(IngestSettings.CONTROLLER_COUNT), List.of()));
      if (!registry.brokers().contains(broker)) {
        CheckpointWriter.retryWhileUnavailable(
            "Kafka node registration",
            () -> property.compareAndSet(entry.version(), registry.withBroker(broker)));
      } else if (registry.brokers().size() >= registry.controllerCount()) {
        return registry;
      } else if (pollCount % POLLS_PER_LOG_MESSAGE == 0) {
        LOG.warn(
            "Waiting for more nodes with the kafka role: registered={}, kafka.controller_count={}",
            registry.brokers().size(),
            registry.controllerCount());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static String createClusterId() {
    return Uuid.randomUuid().toString();
  }

  private static void formatStorage(
      KafkaConfig configuration, KafkaRegistry registry, Path logDirectory) {
    if (!Files.exists(logDirectory.resolve("meta.properties"))) {
      // The parser requires --config, but runFormatCommand uses the given configuration.
      String[] arguments = {"format", "--cluster-id", registry.clusterId(), "--config", "unused"};
      StorageTool.runFormatCommand(
          StorageTool.parseArguments(arguments),
          configuration,
          new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8));
    }
  }
}
