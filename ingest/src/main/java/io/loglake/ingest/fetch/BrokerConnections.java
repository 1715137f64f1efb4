package io.loglake.ingest.fetch;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka network client that lets its owner wait for memory before it receives a large response.
 */
final class BrokerConnections implements AutoCloseable {
  static final int REQUEST_TIMEOUT_MILLIS = 10_000;
  static final long RETRY_DELAY_MILLIS = 200;

  private static final long METADATA_MAX_AGE_MILLIS = 60_000;
  private static final int MAX_SMALL_RESPONSE_BYTES = 16 << 10;
  private static final int MAX_IN_FLIGHT_REQUESTS = 2;

  /** Outlasts the propagation of a new leader epoch to the brokers. */
  private static final Duration MIN_ROLLBACK_DURATION = Duration.ofSeconds(5);

  final ApiVersions apiVersions = new ApiVersions();
  final Metadata metadata;
  final NetworkClient client;
  private final Metrics metrics = new Metrics();
  private final Selector selector;
  private final Runnable memoryAcquirer;
  private long memoryWaitNanos;
  private @Nullable Long olderEpochSinceNanos;
  private boolean isMetadataRolledBack;

  /** {@code memoryAcquirer} is called before a large response is allocated, and may block. */
  BrokerConnections(
      Map<String, Object> clientProperties, String topicName, Runnable memoryAcquirer) {
    Map<String, Object> properties =
        new HashMap<>(
            Map.of(
                "client.id",
                "loglake-writer",
                "key.deserializer",
                ByteArrayDeserializer.class,
                "value.deserializer",
                ByteArrayDeserializer.class,
                "metadata.max.age.ms",
                METADATA_MAX_AGE_MILLIS,
                "receive.buffer.bytes",
                -1,
                "request.timeout.ms",
                REQUEST_TIMEOUT_MILLIS,
                "socket.connection.setup.timeout.ms",
                3_000));
    properties.putAll(clientProperties);
    ConsumerConfig configuration = new ConsumerConfig(properties);
    LogContext logContext = new LogContext("[topic=" + topicName + "] ");
    metadata =
        new Metadata(
            RETRY_DELAY_MILLIS,
            5 * RETRY_DELAY_MILLIS,
            configuration.getLong("metadata.max.age.ms"),
            logContext,
            new ClusterResourceListeners()) {
          @Override
          protected MetadataRequest.Builder newMetadataRequestBuilder() {
            return MetadataRequest.Builder.forTopicNames(List.of(topicName), false);
          }

          @Override
          public synchronized void update(
              int requestVersion, MetadataResponse response, boolean isPartial, long nowMillis) {
            super.update(requestVersion, response, isPartial, nowMillis);
            compareLeaderEpochs(response);
          }

          /** After the bootstrap, one broker's refusal must not end the fetches from the others. */
          @Override
          public synchronized void fatalError(KafkaException exception) {
            if (!(exception instanceof AuthenticationException)
                || fetch().isBootstrapConfigured()) {
              super.fatalError(exception);
            }
          }
        };
    this.memoryAcquirer = memoryAcquirer;
    List<String> bootstrapServers = configuration.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG);
    ClientUtils.maybeBootstrapMetadataSynchronously(configuration, bootstrapServers, metadata);
    selector =
        new Selector(
            NetworkReceive.UNLIMITED,
            configuration.getLong("connections.max.idle.ms"),
            metrics,
            MonotonicTime.INSTANCE,
            "writer",
            Map.of(),
            false,
            false,
            ClientUtils.createChannelBuilder(configuration, MonotonicTime.INSTANCE, logContext),
            new ResponsePool(),
            logContext);
    client =
        new NetworkClient(
            null,
            metadata,
            selector,
            configuration.getString("client.id"),
            MAX_IN_FLIGHT_REQUESTS,
            configuration.getLong("reconnect.backoff.ms"),
            configuration.getLong("reconnect.backoff.max.ms"),
            configuration.getInt("send.buffer.bytes"),
            configuration.getInt("receive.buffer.bytes"),
            configuration.getInt("request.timeout.ms"),
            configuration.getLong("socket.connection.setup.timeout.ms"),
            configuration.getLong("socket.connection.setup.timeout.max.ms"),
            MonotonicTime.INSTANCE,
            true,
            apiVersions,
            metrics.sensor("throttle"),
            logContext,
            new DefaultHostResolver(),
            null,
            configuration.getLong("metadata.recovery.rebootstrap.trigger.ms"),
            MetadataRecoveryStrategy.forName(configuration.getString("metadata.recovery.strategy")),
            ClientUtils.bootstrapConfiguration(configuration, bootstrapServers),
            configuration.getBoolean("metadata.cluster.check.enable"));
  }

  /** Returns the time of a monotonic clock that stands still during waits for memory. */
  long getActiveNanos() {
    return System.nanoTime() - memoryWaitNanos;
  }

  static LogLakeException createRequestError(KafkaException cause) {
    return new LogLakeException(
        ErrorCode.UNAVAILABLE, "Kafka request failed: " + cause.getMessage(), cause);
  }

  /**
   * Identifies the connection to {@code node}, which must be ready. A reconnect replaces the key.
   */
  SelectionKey getConnectionKey(Node node) {
    return selector.channel(node.idString()).selectionKey();
  }

  /**
   * Returns whether the brokers keep reporting a lower leader epoch, which {@link #metadata}
   * ignores.
   */
  boolean isMetadataRolledBack() {
    return isMetadataRolledBack;
  }

  boolean hasPartialResponse() {
    return selector.channels().stream()
        .map(KafkaChannel::currentReceive)
        .anyMatch(receive -> receive != null && receive.memoryAllocated());
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }

  private void compareLeaderEpochs(MetadataResponse response) {
    boolean hasOlderEpoch =
        response.topicMetadata().stream()
            .flatMap(topic -> topic.partitionMetadata().stream())
            .anyMatch(
                partition ->
                    partition.leaderEpoch.orElse(Integer.MAX_VALUE)
                        < metadata.lastSeenLeaderEpoch(partition.topicPartition).orElse(-1));
    long nowNanos = System.nanoTime();
    long sinceNanos = Objects.requireNonNullElse(olderEpochSinceNanos, nowNanos);
    olderEpochSinceNanos = hasOlderEpoch ? sinceNanos : null;
    isMetadataRolledBack = hasOlderEpoch && nowNanos - sinceNanos > MIN_ROLLBACK_DURATION.toNanos();
  }

  private final class ResponsePool implements MemoryPool {
    @Override
    public ByteBuffer tryAllocate(int sizeBytes) {
      if (sizeBytes > MAX_SMALL_RESPONSE_BYTES) {
        long startNanos = System.nanoTime();
        memoryAcquirer.run();
        memoryWaitNanos += System.nanoTime() - startNanos;
      }
      return ByteBuffer.allocate(sizeBytes);
    }

    @Override
    public void release(ByteBuffer buffer) {}

    @Override
    public long size() {
      return Long.MAX_VALUE;
    }

    @Override
    public long availableMemory() {
      return Long.MAX_VALUE;
    }

    @Override
    public boolean isOutOfMemory() {
      return false;
    }
  }
}
