package io.loglake.ingest;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import io.loglake.core.table.TableDefinition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * The source topics of tables, in the bundled Kafka cluster or the user's own. Thread-safe. Methods
 * block, and throw {@code UNAVAILABLE} when Kafka does not answer.
 */
public final class SourceTopics implements AutoCloseable {
  /**
   * The largest record batch of the bundled cluster, so that records over 1 MiB can be rejected.
   */
  public static final int MAX_MESSAGE_BYTES = 16 << 20;

  private static final String OWNED_TOPIC_PREFIX = "ingest/owned_topic/";
  private static final int MAX_REPLICA_COUNT = 3;
  private static final int MAX_VISIBILITY_ATTEMPTS = 100;
  private static final Duration VISIBILITY_DELAY = Duration.ofMillis(20);
  private static final int CALL_TIMEOUT_MILLIS = 15_000;

  private final Settings settings;
  private final Catalog catalog;
  private final VersionedProperty<KafkaRegistry> registry;
  private @Nullable Admin admin;

  /** An existing topic. A re-created topic has another {@code topicId}. */
  public record Topic(String name, String topicId, int partitionCount) {}

  public SourceTopics(Settings settings, Catalog catalog) {
    this.settings = settings;
    this.catalog = catalog;
    registry = KafkaRegistry.openProperty(catalog);
  }

  public static String getTopicName(TableDefinition table) {
    return TableOptions.parse(table).kafkaTopic();
  }

  /**
   * Returns whether a Kafka cluster is configured, or a node with the kafka role has registered.
   */
  public boolean hasCluster() {
    return !settings.get(IngestSettings.BOOTSTRAP_SERVERS).isEmpty()
        || registry.read().value() != null;
  }

  public String getBootstrapServers() {
    String configured = settings.get(IngestSettings.BOOTSTRAP_SERVERS);
    if (!configured.isEmpty()) {
      return configured;
    }
    if (!hasCluster()) {
      // The local replica may be behind the registration.
      catalog.openLatestSnapshot().close();
    }
    KafkaRegistry bundled = registry.read().value();
    if (bundled == null) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "No Kafka cluster: start a node with the kafka role or set kafka.bootstrap_servers");
    }
    return bundled.brokers().stream()
        .map(KafkaRegistry.Broker::clientAddress)
        .collect(Collectors.joining(","));
  }

  /** Returns a mutable map of the connection and security properties of any Kafka client. */
  public Map<String, Object> createClientProperties() {
    return KafkaSecurity.createClientProperties(settings, getBootstrapServers());
  }

  /** Creates the table's topic unless it exists. LogLake trims only the topics it creates. */
  public void createTopicIfMissing(TableDefinition table) {
    String name = getTopicName(table);
    if (findTopic(name).isPresent()) {
      return;
    }
    int replicaCount = Math.min(MAX_REPLICA_COUNT, countBrokers());
    int partitionCount = TableOptions.parse(table).kafkaPartitions();
    NewTopic topic =
        new NewTopic(name, partitionCount, (short) replicaCount)
            .configs(
                Map.of(
                    "min.insync.replicas", Integer.toString(Math.min(2, replicaCount)),
                    "unclean.leader.election.enable", "false",
                    "flush.messages", "1",
                    "message.timestamp.type", "LogAppendTime",
                    "cleanup.policy", "delete",
                    "retention.ms", "-1",
                    "retention.bytes", "-1"));
    CreateTopicsResult result = getAdmin().createTopics(List.of(topic));
    try {
      catalog.compareAndSetProperty(
          OWNED_TOPIC_PREFIX + awaitResult(result.topicId(name)), 0, name);
    } catch (LogLakeException exception) {
      if (!(exception.getCause() instanceof TopicExistsException)) {
        throw exception;
      }
    }
    waitForPartitions(name, 1);
  }

  Topic getOrCreateTopic(TableDefinition table) {
    createTopicIfMissing(table);
    return findTopic(getTopicName(table))
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.UNAVAILABLE,
                    "The topic of table " + table.name() + " is not visible yet; retry"));
  }

  void increasePartitionCount(Topic topic, int partitionCount) {
    awaitResult(
        getAdmin()
            .createPartitions(Map.of(topic.name(), NewPartitions.increaseTo(partitionCount)))
            .all());
    waitForPartitions(topic.name(), partitionCount);
  }

  /** Brokers learn of partitions shortly after the controller has created them. */
  private void waitForPartitions(String name, int minPartitionCount) {
    for (int attempt = 0;
        attempt < MAX_VISIBILITY_ATTEMPTS
            && findTopic(name).map(Topic::partitionCount).orElse(0) < minPartitionCount;
        attempt++) {
      Uninterruptibles.sleepUninterruptibly(VISIBILITY_DELAY);
    }
  }

  public boolean isOwnedTopic(String topicId) {
    return !catalog.getProperties(OWNED_TOPIC_PREFIX + topicId).isEmpty();
  }

  /** Returns false without the DescribeConfigs permission. Readers still detect removed records. */
  boolean isKnownToBeCompacted(Topic topic) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
    try {
      return awaitResult(getAdmin().describeConfigs(List.of(resource)).all()).values().stream()
          .map(configuration -> configuration.get("cleanup.policy"))
          .anyMatch(policy -> policy != null && policy.value().contains("compact"));
    } catch (LogLakeException exception) {
      if (exception.getCause() instanceof AuthorizationException) {
        return false;
      }
      throw exception;
    }
  }

  public Optional<Topic> findTopic(String name) {
    return findTopic(name, Duration.ofMillis(CALL_TIMEOUT_MILLIS));
  }

  public Optional<Topic> findTopic(String name, Duration timeout) {
    var options = new DescribeTopicsOptions().timeoutMs((int) timeout.toMillis());
    try {
      TopicDescription description =
          awaitResult(getAdmin().describeTopics(List.of(name), options).allTopicNames()).get(name);
      return Optional.ofNullable(description)
          .map(found -> new Topic(name, found.topicId().toString(), found.partitions().size()));
    } catch (LogLakeException exception) {
      if (exception.getCause() instanceof UnknownTopicOrPartitionException) {
        return Optional.empty();
      }
      throw exception;
    }
  }

  /**
   * Returns an offset of each partition whose leader answers within {@code timeout}. The latest
   * offset is the last stable offset, which excludes open transactions.
   */
  public Map<Integer, Long> listOffsets(Topic topic, OffsetSpec specification, Duration timeout) {
    return listOffsets(
        topic.name(),
        IntStream.range(0, topic.partitionCount()).boxed().toList(),
        specification,
        timeout);
  }

  public Map<Integer, Long> listOffsets(
      String topicName, List<Integer> partitions, OffsetSpec specification, Duration timeout) {
    return listOffsets(
        topicName, partitions, specification, IsolationLevel.READ_COMMITTED, timeout);
  }

  private Map<Integer, Long> listOffsets(
      String topicName,
      List<Integer> partitions,
      OffsetSpec specification,
      IsolationLevel isolation,
      Duration timeout) {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    partitions.forEach(
        partition -> request.put(new TopicPartition(topicName, partition), specification));
    var result =
        getAdmin()
            .listOffsets(
                request, new ListOffsetsOptions(isolation).timeoutMs((int) timeout.toMillis()));
    Map<Integer, Long> offsets = new HashMap<>();
    for (TopicPartition partition : request.keySet()) {
      try {
        offsets.put(partition.partition(), awaitResult(result.partitionResult(partition)).offset());
      } catch (LogLakeException exception) {
        if (exception.getErrorCode() != ErrorCode.UNAVAILABLE) {
          throw exception;
        }
      }
    }
    return offsets;
  }

  /** Like {@link #listOffsets(Topic, OffsetSpec, Duration)}, but includes open transactions. */
  public Map<Integer, Long> listUncommittedOffsets(
      Topic topic, OffsetSpec specification, Duration timeout) {
    return listOffsets(
        topic.name(),
        IntStream.range(0, topic.partitionCount()).boxed().toList(),
        specification,
        IsolationLevel.READ_UNCOMMITTED,
        timeout);
  }

  /** Deletes the records below the given offset of each partition. */
  public void deleteRecords(Topic topic, Map<Integer, Long> offsetsByPartition) {
    Map<TopicPartition, RecordsToDelete> request = new HashMap<>();
    offsetsByPartition.forEach(
        (partition, offset) ->
            request.put(
                new TopicPartition(topic.name(), partition), RecordsToDelete.beforeOffset(offset)));
    awaitResult(getAdmin().deleteRecords(request).all());
  }

  @Override
  public synchronized void close() {
    if (admin != null) {
      admin.close(Duration.ZERO);
    }
  }

  /** Counts registered brokers too, so that an outage does not lower a new topic's replication. */
  private int countBrokers() {
    KafkaRegistry bundled = registry.read().value();
    return bundled != null && settings.get(IngestSettings.BOOTSTRAP_SERVERS).isEmpty()
        ? Math.max(bundled.controllerCount(), bundled.brokers().size())
        : awaitResult(getAdmin().describeCluster().nodes()).size();
  }

  /** Returns the shared admin client, which {@link #close} closes. */
  public synchronized Admin getAdmin() {
    if (admin == null) {
      Map<String, Object> properties = createClientProperties();
      properties.put("default.api.timeout.ms", CALL_TIMEOUT_MILLIS);
      properties.put("request.timeout.ms", CALL_TIMEOUT_MILLIS / 3);
      properties.put("socket.connection.setup.timeout.ms", CALL_TIMEOUT_MILLIS / 5);
      admin = Admin.create(properties);
    }
    return admin;
  }

  private static <T> T awaitResult(KafkaFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    } catch (ExecutionException exception) {
      Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
      throw new LogLakeException(
          cause instanceof RetriableException
              ? ErrorCode.UNAVAILABLE
              : ErrorCode.INVALID_CONFIGURATION,
          "Kafka request failed: " + cause.getMessage(),
          cause);
    }
  }
}
