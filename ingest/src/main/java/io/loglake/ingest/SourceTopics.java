package io.loglake.ingest;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.fetch.LeaderEpochs;
import io.loglake.ingest.fetch.LogReader;
import io.loglake.ingest.registry.SchemaRegistry;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownServerException;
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

  /** The options of every topic that LogLake creates. */
  private static final Map<String, String> TOPIC_OPTIONS =
      Map.of(
          "unclean.leader.election.enable", "false",
          "flush.messages", "1",
          "message.timestamp.type", "LogAppendTime",
          "cleanup.policy", "delete",
          "retention.ms", "-1",
          "retention.bytes", "-1");

  private static final int MAX_REPLICA_COUNT = 3;
  private static final int MAX_VISIBILITY_ATTEMPTS = 100;
  private static final Duration VISIBILITY_DELAY = Duration.ofMillis(20);
  private static final Duration PLACEMENT_RETRY_DELAY = Duration.ofMillis(250);
  private static final Duration AUTHENTICATION_RETRY_DELAY = Duration.ofSeconds(5);
  private static final int CALL_TIMEOUT_MILLIS = 15_000;
  private static final int ATTEMPT_TIMEOUT_MILLIS = 3_000;

  private final Settings settings;
  private final Catalog catalog;
  private final VersionedProperty<KafkaRegistry> registry;
  private final TopicOwnership ownership;
  private final SchemaRegistry schemaRegistry;
  private final Function<Map<String, Object>, Admin> adminFactory;
  private @Nullable Admin admin;
  private String adminBootstrapServers = "";
  private long adminCreationNanos;
  private ClockStepDetector adminStepDetector = new ClockStepDetector(Clock.systemUTC());
  private volatile boolean hasAuthenticationFailed;

  /** An existing topic. A re-created topic has another {@code topicId}. */
  public record Topic(String name, String topicId, int partitionCount) {
    public List<TopicPartition> listPartitions() {
      return IntStream.range(0, partitionCount)
          .mapToObj(partition -> new TopicPartition(name, partition))
          .toList();
    }
  }

  public SourceTopics(Settings settings, Catalog catalog) {
    this(settings, catalog, Admin::create);
  }

  public SourceTopics(
      Settings settings, Catalog catalog, Function<Map<String, Object>, Admin> adminFactory) {
    this.adminFactory = adminFactory;
    this.settings = settings;
    this.catalog = catalog;
    registry = KafkaRegistry.openProperty(catalog);
    ownership = new TopicOwnership(catalog);
    schemaRegistry = new SchemaRegistry(settings);
  }

  public SchemaRegistry getSchemaRegistry() {
    return schemaRegistry;
  }

  public static boolean hasTopic(TableSnapshot table) {
    return TableOptions.parse(table.getDefinition()).hasTopic();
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
    List<KafkaRegistry.Broker> brokers =
        bundled == null ? List.of() : bundled.listMemberBrokers(catalog);
    if (brokers.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "No Kafka cluster: start a node with the kafka role or set kafka.bootstrap_servers");
    }
    return brokers.stream()
        .map(KafkaRegistry.Broker::clientAddress)
        .collect(Collectors.joining(","));
  }

  /** Returns whether a client that was given {@code bootstrapServers} must be replaced. */
  public boolean haveAddressesChanged(String bootstrapServers) {
    return hasCluster() && !getBootstrapServers().equals(bootstrapServers);
  }

  /** Returns a mutable map of the connection and security properties of any Kafka client. */
  public Map<String, Object> createClientProperties() {
    return KafkaSecurity.createClientProperties(settings, getBootstrapServers());
  }

  /**
   * Creates the table's topic unless it exists, and returns false if it did exist. LogLake trims
   * only the topics it creates.
   */
  public boolean createTopicIfMissing(TableDefinition table) {
    String name = getTopicName(table);
    if (name.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Table %s has no topic (source = 'none'); add rows with INSERT".formatted(table.name()));
    }

    Optional<Topic> existing = findTopic(name);
    if (existing.isPresent()) {
      completeCreation(existing.get());
      return false;
    }
    waitForRegisteredCluster();
    int replicaCount = Math.min(MAX_REPLICA_COUNT, countBrokers(name));
    int partitionCount = TableOptions.parse(table).kafkaPartitions();
    Map<String, String> options = new HashMap<>(TOPIC_OPTIONS);
    options.put("min.insync.replicas", Integer.toString(Math.min(2, replicaCount)));
    NewTopic topic = new NewTopic(name, partitionCount, (short) replicaCount).configs(options);
    ownership.beginCreation(name);
    boolean isCreated = true;
    try {
      retryReplicaPlacement(
          () ->
              retryAfterTimeouts(
                  CALL_TIMEOUT_MILLIS,
                  timeoutMillis ->
                      getAdmin()
                          .createTopics(
                              List.of(topic), new CreateTopicsOptions().timeoutMs(timeoutMillis))
                          .all()));
      // The result holds the topic id only with the DescribeConfigs permission.
      waitForPartitions(name, 1)
          .ifPresent(
              created -> {
                ownership.recordOwnedTopic(name, created.topicId());
                ownership.endCreation(name);
              });
    } catch (LogLakeException exception) {
      if (!(exception.getCause() instanceof TopicExistsException)) {
        if (exception.getErrorCode() == ErrorCode.INVALID_CONFIGURATION) {
          ownership.endCreation(name);
        }
        throw exception;
      }
      // An attempt that timed out may have created the topic.
      existing = waitForPartitions(name, 1);
      existing.ifPresent(this::completeCreation);
      isCreated = existing.filter(this::isOwnedTopic).isPresent();
    }
    waitForPartitions(name, 1).ifPresent(getOffsets()::waitForLeaders);
    return isCreated;
  }

  /**
   * Returns whether the catalog's Kafka cluster, and not only a stale broker or a node of another
   * cluster, lacks the topic {@code topicId}. It may have another one named {@code name}.
   */
  public boolean isTopicDeleted(String name, String topicId) {
    waitForRegisteredCluster();
    if (findConfirmedTopic(name).filter(topic -> topic.topicId().equals(topicId)).isPresent()) {
      return false;
    }
    requireController(name);
    return LeaderEpochs.fetchHighestEpochs(createClientProperties(), name, topicId).isEmpty();
  }

  /**
   * Like {@link #findTopic}, which asks one broker, but returns nothing only if the controller does
   * not report the topic either.
   */
  public Optional<Topic> findConfirmedTopic(String name) {
    Optional<Topic> topic = findTopic(name);
    if (topic.isPresent() || !isReportedByController(name)) {
      return topic;
    }
    return Optional.of(
        waitForPartitions(name, 1)
            .orElseThrow(
                () ->
                    new LogLakeException(
                        ErrorCode.UNAVAILABLE,
                        "Topic %s exists, but a Kafka broker's metadata lacks it; retry"
                            .formatted(name))));
  }

  /** Throws unless the controller answers. Otherwise every broker that answers may be stale. */
  public void requireController(String topicName) {
    isReportedByController(topicName);
  }

  /**
   * Validates a creation, which brokers forward to the controller. It checks the name before the
   * replica count and its policies, but reports no topic without the Create permission.
   */
  private boolean isReportedByController(String name) {
    try {
      validateCreation(name, 1);
      return false;
    } catch (LogLakeException exception) {
      if (exception.getErrorCode() != ErrorCode.INVALID_CONFIGURATION
          || exception.getCause() instanceof AuthenticationException) {
        throw exception;
      }
      return exception.getCause() instanceof TopicExistsException;
    }
  }

  private void validateCreation(String name, int replicaCount) {
    retryAfterTimeouts(
        CALL_TIMEOUT_MILLIS,
        timeoutMillis ->
            getAdmin()
                .createTopics(
                    List.of(new NewTopic(name, 1, (short) replicaCount)),
                    new CreateTopicsOptions().validateOnly(true).timeoutMs(timeoutMillis))
                .all());
  }

  /**
   * After a restore, bundled nodes of another cluster either register it or discard it. They can
   * discard it only while it has no record.
   */
  private void waitForRegisteredCluster() {
    long deadlineNanos = System.nanoTime() + Duration.ofMillis(CALL_TIMEOUT_MILLIS).toNanos();
    while (settings.get(IngestSettings.BOOTSTRAP_SERVERS).isEmpty()
        && registry.read().value() instanceof KafkaRegistry bundled
        && catalog.isRestored()) {
      String clusterId =
          retryAfterTimeouts(
              CALL_TIMEOUT_MILLIS,
              timeoutMillis ->
                  getAdmin()
                      .describeCluster(new DescribeClusterOptions().timeoutMs(timeoutMillis))
                      .clusterId());
      if (bundled.clusterId().equals(clusterId)) {
        return;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "A Kafka node has not joined the restored catalog's cluster yet; retry: clusterId=%s, expectedClusterId=%s"
                .formatted(clusterId, bundled.clusterId()));
      }
      Uninterruptibles.sleepUninterruptibly(PLACEMENT_RETRY_DELAY);
    }
  }

  /**
   * Records the owner of a topic whose creation was interrupted. The options tell it from a topic
   * that a user created after the failure.
   */
  public void completeCreation(Topic topic) {
    if (ownership.isCreationPending(topic.name())) {
      if (hasOwnOptions(topic.name())) {
        ownership.recordOwnedTopic(topic.name(), topic.topicId());
      }
      ownership.endCreation(topic.name());
    }
  }

  public Topic getOrCreateTopic(TableDefinition table) {
    createTopicIfMissing(table);
    return waitForTopic(table);
  }

  /** Returns the table's topic, which must exist. */
  Topic waitForTopic(TableDefinition table) {
    return waitForPartitions(getTopicName(table), 1)
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.UNAVAILABLE,
                    "The topic of table " + table.name() + " is not visible yet; retry"));
  }

  public void increasePartitionCount(Topic topic, int partitionCount) {
    try {
      retryReplicaPlacement(
          () ->
              retryAfterTimeouts(
                  CALL_TIMEOUT_MILLIS,
                  timeoutMillis ->
                      getAdmin()
                          .createPartitions(
                              Map.of(topic.name(), NewPartitions.increaseTo(partitionCount)),
                              new CreatePartitionsOptions().timeoutMs(timeoutMillis))
                          .all()));
    } catch (LogLakeException exception) {
      // An attempt that timed out may have added the partitions.
      if (!(exception.getCause() instanceof InvalidPartitionsException)
          || waitForPartitions(topic.name(), partitionCount).map(Topic::partitionCount).orElse(0)
              != partitionCount) {
        throw exception;
      }
    }
    waitForPartitions(topic.name(), partitionCount).ifPresent(getOffsets()::waitForLeaders);
  }

  /** Kafka places replicas on a broker that is up or down, but not on one that is shutting down. */
  private void retryReplicaPlacement(Runnable request) {
    long deadlineNanos = System.nanoTime() + Duration.ofMillis(CALL_TIMEOUT_MILLIS).toNanos();
    while (true) {
      try {
        request.run();
        return;
      } catch (LogLakeException exception) {
        if (!(exception.getCause() instanceof InvalidReplicationFactorException)
            || System.nanoTime() - deadlineNanos >= 0) {
          throw exception;
        }
      }
      Uninterruptibles.sleepUninterruptibly(PLACEMENT_RETRY_DELAY);
    }
  }

  /** Brokers learn of partitions shortly after the controller has created them. */
  private Optional<Topic> waitForPartitions(String name, int minPartitionCount) {
    // The caller must use this result, because another call may reach a broker that lags.
    Optional<Topic> topic = findTopic(name);
    for (int attempt = 0;
        attempt < MAX_VISIBILITY_ATTEMPTS
            && topic.map(Topic::partitionCount).orElse(0) < minPartitionCount;
        attempt++) {
      Uninterruptibles.sleepUninterruptibly(VISIBILITY_DELAY);
      topic = findTopic(name);
    }
    return topic;
  }

  /** Without a unique id, the options tell the topic from one that a user re-created. */
  public boolean isOwnedTopic(Topic topic) {
    return ownership.isOwned(topic.name(), topic.topicId())
        && (TopicOwnership.isUniqueId(topic.topicId()) || hasOwnOptions(topic.name()));
  }

  private boolean hasOwnOptions(String topicName) {
    return readTopicOptions(topicName).entrySet().containsAll(TOPIC_OPTIONS.entrySet());
  }

  /** Returns false without the DescribeConfigs permission. Readers still detect removed records. */
  public boolean isKnownToBeCompacted(Topic topic) {
    return readTopicOptions(topic.name()).getOrDefault("cleanup.policy", "").contains("compact");
  }

  /** Returns no options without the DescribeConfigs permission. */
  public Map<String, String> readTopicOptions(String topicName) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    try {
      return retryAfterTimeouts(
              CALL_TIMEOUT_MILLIS,
              timeoutMillis ->
                  getAdmin()
                      .describeConfigs(
                          List.of(resource), new DescribeConfigsOptions().timeoutMs(timeoutMillis))
                      .all())
          .values()
          .stream()
          .flatMap(configuration -> configuration.entries().stream())
          .filter(entry -> entry.value() != null)
          .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value));
    } catch (LogLakeException exception) {
      if (exception.getCause() instanceof AuthorizationException) {
        return Map.of();
      }
      throw exception;
    }
  }

  public Optional<Topic> findTopic(String name) {
    return findTopic(name, Duration.ofMillis(CALL_TIMEOUT_MILLIS));
  }

  public Optional<Topic> findTopic(String name, Duration timeout) {
    try {
      TopicDescription description =
          retryAfterTimeouts(
                  timeout.toMillis(),
                  timeoutMillis ->
                      getAdmin()
                          .describeTopics(
                              List.of(name), new DescribeTopicsOptions().timeoutMs(timeoutMillis))
                          .allTopicNames())
              .get(name);
      return Optional.ofNullable(description).map(SourceTopics::toTopic);
    } catch (LogLakeException exception) {
      if (exception.getCause() instanceof UnknownTopicOrPartitionException) {
        return Optional.empty();
      }
      throw exception;
    }
  }

  /** Describes many topics at once. Omits those that Kafka lacks or refuses to describe. */
  public Map<String, Topic> findTopics(Collection<String> names) {
    Map<String, Topic> topics = new HashMap<>();
    Map<String, KafkaFuture<TopicDescription>> descriptions = new HashMap<>();
    try {
      retryAfterTimeouts(
          CALL_TIMEOUT_MILLIS,
          timeoutMillis -> {
            var result =
                getAdmin()
                    .describeTopics(names, new DescribeTopicsOptions().timeoutMs(timeoutMillis));
            descriptions.putAll(result.topicNameValues());
            return result.allTopicNames();
          });
    } catch (LogLakeException exception) {
      if (!(exception.getCause() instanceof UnknownTopicOrPartitionException
          || exception.getCause() instanceof AuthorizationException)) {
        throw exception;
      }
    }
    descriptions.forEach(
        (name, description) -> {
          if (description.isDone() && !description.isCompletedExceptionally()) {
            topics.put(name, toTopic(awaitResult(description)));
          }
        });
    return topics;
  }

  private static Topic toTopic(TopicDescription description) {
    return new Topic(
        description.name(), description.topicId().toString(), description.partitions().size());
  }

  public TopicOffsets getOffsets() {
    return new TopicOffsets(this);
  }

  public LogReader openReader(Topic topic, Duration timeout) {
    return new LogReader(createClientProperties(), topic.name(), topic.topicId(), timeout);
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
    schemaRegistry.close();
    if (admin != null) {
      admin.close(Duration.ZERO);
    }
  }

  /** Counts registered brokers too, so that an outage does not lower a new topic's replication. */
  private int countBrokers(String topicName) {
    KafkaRegistry bundled = registry.read().value();
    if (bundled != null && settings.get(IngestSettings.BOOTSTRAP_SERVERS).isEmpty()) {
      return Math.max(bundled.controllerCount(), bundled.brokers().size());
    }
    int knownCount = countBrokersByReplicas();
    for (int count = MAX_REPLICA_COUNT; count > knownCount; count--) {
      if (acceptsReplicaCount(topicName, count)) {
        return count;
      }
    }
    return knownCount;
  }

  /** A cluster without ZooKeeper accepts a replica for each registered broker, up or down. */
  private boolean acceptsReplicaCount(String topicName, int replicaCount) {
    try {
      validateCreation(topicName, replicaCount);
      return true;
    } catch (LogLakeException exception) {
      // These failures say nothing about replicaCount.
      Throwable cause = exception.getCause();
      if (exception.getErrorCode() == ErrorCode.INVALID_CONFIGURATION
          && !(cause instanceof AuthenticationException
              || cause instanceof AuthorizationException
              || cause instanceof UnknownServerException)) {
        return false;
      }
      throw exception;
    }
  }

  /** A broker that is down is listed only as a replica of its topics. */
  private int countBrokersByReplicas() {
    Collection<Node> liveBrokers =
        retryAfterTimeouts(
            CALL_TIMEOUT_MILLIS,
            timeoutMillis ->
                getAdmin()
                    .describeCluster(new DescribeClusterOptions().timeoutMs(timeoutMillis))
                    .nodes());
    if (liveBrokers.size() >= MAX_REPLICA_COUNT) {
      return liveBrokers.size();
    }
    Set<String> topicNames =
        retryAfterTimeouts(
            CALL_TIMEOUT_MILLIS,
            timeoutMillis ->
                getAdmin()
                    .listTopics(new ListTopicsOptions().listInternal(true).timeoutMs(timeoutMillis))
                    .names());
    Stream<Node> replicas =
        retryAfterTimeouts(
                CALL_TIMEOUT_MILLIS,
                timeoutMillis ->
                    getAdmin()
                        .describeTopics(
                            topicNames, new DescribeTopicsOptions().timeoutMs(timeoutMillis))
                        .allTopicNames())
            .values()
            .stream()
            .flatMap(topic -> topic.partitions().stream())
            .flatMap(partition -> partition.replicas().stream());
    return (int) Stream.concat(liveBrokers.stream(), replicas).map(Node::id).distinct().count();
  }

  /** Returns the shared admin client. Do not close or keep it: it may be replaced. */
  public synchronized Admin getAdmin() {
    if (admin instanceof Admin outdated && isAdminOutdated()) {
      admin = null;
      Thread.ofVirtual()
          .start(
              () -> {
                // Other threads may still be about to call it.
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2 * CALL_TIMEOUT_MILLIS));
                outdated.close(Duration.ZERO);
              });
    }
    if (admin == null) {
      adminBootstrapServers = getBootstrapServers();
      adminCreationNanos = System.nanoTime();
      adminStepDetector = new ClockStepDetector(Clock.systemUTC());
      hasAuthenticationFailed = false;
      Map<String, Object> properties = createClientProperties();
      properties.put("default.api.timeout.ms", CALL_TIMEOUT_MILLIS);
      properties.put("request.timeout.ms", CALL_TIMEOUT_MILLIS / 3);
      properties.put("socket.connection.setup.timeout.ms", CALL_TIMEOUT_MILLIS / 5);
      // Calls for the controller go to the broker that the metadata names, even a silent one.
      properties.put("metadata.max.age.ms", ATTEMPT_TIMEOUT_MILLIS);
      admin = adminFactory.apply(properties);
    }
    return admin;
  }

  /** An admin client repeats an authentication failure until its metadata expires, for minutes. */
  private boolean isAdminOutdated() {
    return haveAddressesChanged(adminBootstrapServers)
        || adminStepDetector.hasSteppedBack()
        || (hasAuthenticationFailed
            && System.nanoTime() - adminCreationNanos > AUTHENTICATION_RETRY_DELAY.toNanos());
  }

  /**
   * Returns the timeout of each attempt. One admin call may wait for a silent broker until its
   * deadline, whereas a new call selects a broker again. The last attempt is the longest.
   */
  static List<Integer> splitTimeout(long timeoutMillis) {
    List<Integer> timeouts = new ArrayList<>();
    long remainingMillis = timeoutMillis;
    while (remainingMillis > 2 * ATTEMPT_TIMEOUT_MILLIS) {
      timeouts.add(ATTEMPT_TIMEOUT_MILLIS);
      remainingMillis -= ATTEMPT_TIMEOUT_MILLIS;
    }
    timeouts.add((int) remainingMillis);
    return timeouts;
  }

  /**
   * Also retries a refused login, which another broker may accept. {@code request} receives the
   * timeout of its attempt in milliseconds.
   */
  private <T> T retryAfterTimeouts(long timeoutMillis, IntFunction<KafkaFuture<T>> request) {
    long deadlineNanos = System.nanoTime() + Duration.ofMillis(timeoutMillis).toNanos();
    Iterator<Integer> timeouts = splitTimeout(timeoutMillis).iterator();
    int attemptTimeoutMillis = timeouts.next();
    while (true) {
      try {
        return awaitResult(request.apply(attemptTimeoutMillis));
      } catch (LogLakeException exception) {
        if (exception.getCause() instanceof TimeoutException && timeouts.hasNext()) {
          attemptTimeoutMillis = timeouts.next();
        } else if (!LoginRefusals.isRefusal(exception)
            || !LoginRefusals.waitForRetry(deadlineNanos)) {
          throw exception;
        }
      }
    }
  }

  <T> T awaitResult(KafkaFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    } catch (ExecutionException exception) {
      Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
      if (cause instanceof AuthenticationException) {
        hasAuthenticationFailed = true;
      }
      throw new LogLakeException(
          cause instanceof RetriableException
              ? ErrorCode.UNAVAILABLE
              : ErrorCode.INVALID_CONFIGURATION,
          "Kafka request failed: " + cause.getMessage(),
          cause);
    }
  }
}
