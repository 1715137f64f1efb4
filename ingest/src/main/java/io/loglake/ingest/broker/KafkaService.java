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

  private final KafkaRaftServer server;

  private KafkaService(KafkaRaftServer server) {
    this.server = server;
  }

  /** Registers this node in the catalog, and returns once the broker serves clients. */
  public static KafkaService start(
      NodeContext context, Catalog catalog, RpcServer rpcServer, RpcClient rpcClient) {
    try {
      BrokerProperties.validateSettings(context.settings());
      KafkaRegistry registry = registerNode(context, catalog, rpcServer.getAddress());
      Path logDirectory = context.dataDirectory().toAbsolutePath().resolve("log");
      KafkaConfig configuration =
          KafkaConfig.fromProps(
              BrokerProperties.createProperties(context, registry, logDirectory), false);
      formatStorage(configuration, registry, logDirectory);
      KafkaRaftServer server = new KafkaRaftServer(configuration, Time.SYSTEM);
      server.startup();
      return new KafkaService(server);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    }
  }

  @Override
  public void close() {
    server.shutdown();
    server.awaitShutdown();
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
