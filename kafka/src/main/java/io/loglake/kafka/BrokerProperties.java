package io.loglake.kafka;

import com.google.common.net.HostAndPort;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.KafkaSecurity;
import io.loglake.ingest.SourceTopics;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The Kafka server configuration of one bundled node. */
final class BrokerProperties {
  static final int SEGMENT_BYTES = 64 << 20;
  static final int MIN_IN_SYNC_COUNT = 2;

  private static final List<String> LISTENER_NAMES = List.of("broker", "controller");

  private BrokerProperties() {}

  /** Throws unless the listeners are on loopback or require a password. */
  static void validateSettings(Settings settings) throws IOException {
    String bindHost = settings.get(NodeSettings.BIND_HOST);
    if (!KafkaSecurity.usesSasl(settings) && !InetAddress.getByName(bindHost).isLoopbackAddress()) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "The kafka role needs kafka.password on a non-loopback address: node.bind_host="
              + bindHost);
    }
    if (KafkaSecurity.hasProducerUser(settings)
        && (!KafkaSecurity.usesSasl(settings)
            || settings
                .get(IngestSettings.PASSWORD)
                .equals(settings.get(IngestSettings.PRODUCER_PASSWORD))
            || settings.get(IngestSettings.USERNAME).equals(KafkaSecurity.PRODUCER_USER))) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "kafka.producer_password needs a different kafka.password, and a kafka.username other than "
              + KafkaSecurity.PRODUCER_USER);
    }
    int controllerCount = settings.get(IngestSettings.CONTROLLER_COUNT);
    if (controllerCount != 1 && controllerCount != 3) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Expected kafka.controller_count to be 1 or 3, got " + controllerCount);
    }
  }

  static Properties createProperties(NodeContext context, KafkaRegistry registry, Path logDirectory)
      throws IOException {
    Map<String, Object> properties = new HashMap<>();
    addTopology(properties, context, registry);
    addSecurity(properties, context.settings());
    int replicaCount = registry.controllerCount();
    int minInSyncCount = Math.min(MIN_IN_SYNC_COUNT, replicaCount);
    properties.put("log.dirs", logDirectory);
    // Durability applies to every topic, Kafka's internal ones included.
    properties.put("log.flush.interval.messages", 1);
    properties.put("log.retention.ms", -1);
    properties.put("unclean.leader.election.enable", false);
    properties.put("default.replication.factor", replicaCount);
    properties.put("min.insync.replicas", minInSyncCount);
    properties.put("offsets.topic.replication.factor", replicaCount);
    properties.put("transaction.state.log.replication.factor", replicaCount);
    properties.put("transaction.state.log.min.isr", minInSyncCount);
    properties.put("share.coordinator.state.topic.replication.factor", replicaCount);
    properties.put("share.coordinator.state.topic.min.isr", minInSyncCount);
    // CREATE TABLE makes a topic, with the partitions, timestamps and trimming that it needs.
    properties.put("auto.create.topics.enable", false);
    // An interrupted import resumes from a group offset, however much later.
    properties.put("offsets.retention.minutes", Integer.MAX_VALUE);
    properties.put("offsets.topic.num.partitions", 4);
    properties.put("transaction.state.log.num.partitions", 4);
    properties.put("group.initial.rebalance.delay.ms", 0);
    properties.put("message.max.bytes", SourceTopics.MAX_MESSAGE_BYTES);
    // Kafka stops reading from its sockets while requests hold this much heap, plus one request.
    long queuedBytes = Math.max(2L * SourceTopics.MAX_MESSAGE_BYTES, context.heapBytes() / 8);
    properties.put("queued.max.request.bytes", queuedBytes);
    properties.put("socket.request.max.bytes", Math.min(queuedBytes, 100 << 20));
    // By default Kafka retains 1,000 answered requests, each of which may list thousands of
    // partitions.
    properties.put("fetch.purgatory.purge.interval.requests", 10);
    properties.put("producer.purgatory.purge.interval.requests", 10);
    // Trimming frees whole segments only.
    properties.put("log.segment.bytes", SEGMENT_BYTES);
    properties.put("log.index.size.max.bytes", 256 << 10);
    properties.put("log.retention.check.interval.ms", 10_000);
    properties.put("log.segment.delete.delay.ms", 5_000);
    properties.put("metadata.log.segment.bytes", 16 << 20);
    properties.put("metadata.max.retention.bytes", 32 << 20);
    properties.put("log.cleaner.dedupe.buffer.size", 4 << 20);
    // A dead or paused node stops delaying producers after these timeouts.
    properties.put("broker.heartbeat.interval.ms", 500);
    properties.put("broker.session.timeout.ms", 6_000);
    properties.put("replica.lag.time.max.ms", 10_000);
    properties.put("replica.socket.timeout.ms", 10_000);
    // A broker sends one request at a time to the controller, even after another one is elected.
    properties.put("controller.socket.timeout.ms", 5_000);
    properties.put("leader.imbalance.check.interval.seconds", 30);
    // Kafka halts the process when a node cannot register within this time.
    properties.put("initial.broker.registration.timeout.ms", Integer.MAX_VALUE);
    properties.put("num.network.threads", Math.clamp(context.coreCount(), 2, 8));
    properties.put("num.replica.fetchers", Math.clamp(context.coreCount(), 2, 4));
    properties.put("num.recovery.threads.per.data.dir", context.coreCount() + 1);
    // -1 leaves TCP window scaling to the kernel.
    properties.put("socket.send.buffer.bytes", -1);
    properties.put("socket.receive.buffer.bytes", -1);
    properties.put("replica.socket.receive.buffer.bytes", -1);
    properties.put("metric.reporters", "");
    Properties result = new Properties();
    properties.forEach((key, value) -> result.setProperty(key, value.toString()));
    return result;
  }

  private static void addTopology(
      Map<String, Object> properties, NodeContext context, KafkaRegistry registry) {
    Settings settings = context.settings();
    int brokerId = registry.findBrokerId(context.nodeId());
    KafkaRegistry.Broker broker = registry.brokers().get(brokerId - 1);
    String bindHost = settings.get(NodeSettings.BIND_HOST);
    String listeners =
        "BROKER://" + HostAndPort.fromParts(bindHost, settings.get(IngestSettings.PORT));
    String advertisedListeners = "BROKER://" + broker.clientAddress();
    boolean isController = brokerId <= registry.controllerCount();
    if (isController) {
      listeners +=
          ",CONTROLLER://"
              + HostAndPort.fromParts(bindHost, settings.get(IngestSettings.CONTROLLER_PORT));
      advertisedListeners += ",CONTROLLER://" + broker.controllerAddress();
    }
    properties.put("node.id", brokerId);
    properties.put("process.roles", isController ? "broker,controller" : "broker");
    properties.put("broker.rack", settings.get(NodeSettings.ZONE));
    properties.put("listeners", listeners);
    properties.put("advertised.listeners", advertisedListeners);
    properties.put("inter.broker.listener.name", "BROKER");
    properties.put("controller.listener.names", "CONTROLLER");
    properties.put(
        "controller.quorum.voters",
        IntStream.range(0, registry.controllerCount())
            .mapToObj(
                index -> (index + 1) + "@" + registry.brokers().get(index).controllerAddress())
            .collect(Collectors.joining(",")));
  }

  private static void addSecurity(Map<String, Object> properties, Settings settings)
      throws IOException {
    boolean usesTls = NodeSettings.isTlsEnabled(settings);
    String protocol = KafkaSecurity.getProtocol(settings, usesTls);
    properties.put(
        "listener.security.protocol.map", "BROKER:" + protocol + ",CONTROLLER:" + protocol);
    if (KafkaSecurity.usesSasl(settings)) {
      String mechanism = KafkaSecurity.BUNDLED_MECHANISM;
      properties.put("sasl.enabled.mechanisms", mechanism);
      // Kafka 4 rejects the SCRAM nonce of older librdkafka clients, such as Debian 12's kcat.
      properties.put("listener.name.broker.sasl.enabled.mechanisms", mechanism + ",PLAIN");
      properties.put(
          "listener.name.broker.plain.sasl.jaas.config",
          KafkaSecurity.createServerConfiguration(settings, "PLAIN"));
      properties.put("sasl.mechanism.inter.broker.protocol", mechanism);
      properties.put("sasl.mechanism.controller.protocol", mechanism);
      for (String listenerName : LISTENER_NAMES) {
        String prefix =
            "listener.name.%s.%s.".formatted(listenerName, mechanism.toLowerCase(Locale.ROOT));
        properties.put(
            prefix + "sasl.jaas.config",
            KafkaSecurity.createServerConfiguration(settings, mechanism));
        properties.put(
            prefix + "sasl.server.callback.handler.class", StaticScramHandler.class.getName());
      }
    }
    properties.put("authorizer.class.name", ProducerAuthorizer.class.getName());
    if (usesTls) {
      properties.put("ssl.keystore.type", "PEM");
      properties.put(
          "ssl.keystore.certificate.chain",
          Files.readString(Path.of(settings.get(NodeSettings.TLS_CERTIFICATE_FILE))));
      properties.put(
          "ssl.keystore.key", Files.readString(Path.of(settings.get(NodeSettings.TLS_KEY_FILE))));
      KafkaSecurity.addTrustedCertificates(properties, settings.get(NodeSettings.TLS_CA_FILE));
    }
  }
}
