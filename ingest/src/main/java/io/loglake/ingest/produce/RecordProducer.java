package io.loglake.ingest.produce;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.TableDefinition;
import io.loglake.ingest.ClockStepDetector;
import io.loglake.ingest.SourceTopics;
import java.time.Clock;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Sends records through one idempotent Kafka producer, which starts on first use. Thread-safe. */
public final class RecordProducer implements AutoCloseable {
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(30);

  /** A producer can be unusable after a failure. It is replaced at most this often. */
  private static final Duration MIN_CLIENT_LIFETIME = Duration.ofSeconds(5);

  /** Bounds the futures that the producer holds for one request, however small its records are. */
  private static final int MAX_UNACKNOWLEDGED_COUNT = 32_768;

  private static final int HEAP_BYTES_PER_UNACKNOWLEDGED_RECORD = 160;
  private static final int BATCH_BYTES = 256 << 10;

  /** Kafka's default {@code max.message.bytes}. */
  private static final int DEFAULT_MAX_MESSAGE_BYTES = 1 << 20;

  /** Covers the headers of a batch, and the growth of data that does not compress. */
  private static final double MAX_RECORD_SHARE_OF_MESSAGE = 0.99;

  private final SourceTopics topics;
  private final LoadingCache<String, PartitionSelector> selectors =
      CacheBuilder.newBuilder()
          .expireAfterAccess(Duration.ofMinutes(5))
          .build(CacheLoader.from(PartitionSelector::new));
  private @Nullable Client currentClient;

  /** A producer and its state, which the lock of {@link RecordProducer} guards. */
  private static final class Client {
    private final Producer<byte[], byte[]> producer;
    private final String bootstrapServers;
    private final long creationNanos = System.nanoTime();
    private final ClockStepDetector stepDetector = new ClockStepDetector(Clock.systemUTC());

    /** The running requests, plus one while it is the current client. */
    private int referenceCount = 1;

    private boolean hasFailed;

    Client(SourceTopics topics) {
      bootstrapServers = topics.getBootstrapServers();
      int timeoutMillis = Math.toIntExact(DELIVERY_TIMEOUT.toMillis());
      Map<String, Object> properties = topics.createClientProperties();
      properties.put("acks", "all");
      properties.put("enable.idempotence", true);
      properties.put("compression.type", "zstd");
      properties.put("compression.zstd.level", 1);
      properties.put("batch.size", BATCH_BYTES);
      properties.put("max.request.size", SourceTopics.MAX_MESSAGE_BYTES);
      properties.put("delivery.timeout.ms", timeoutMillis);
      properties.put("max.block.ms", timeoutMillis / 2);
      properties.put("request.timeout.ms", timeoutMillis / 3);
      properties.put("metadata.max.age.ms", timeoutMillis);
      producer =
          new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    }
  }

  public RecordProducer(SourceTopics topics) {
    this.topics = topics;
  }

  /** Returns the heap that {@link #sendRecords} needs beside the producer's own buffer. */
  public static long estimateHeapBytes(JsonRecords records) {
    return (long) HEAP_BYTES_PER_UNACKNOWLEDGED_RECORD
            * Math.min(records.getRecordCount(), MAX_UNACKNOWLEDGED_COUNT)
        + records.getMaxRecordBytes();
  }

  /**
   * Appends {@code records} to one partition of the topic of {@code table} in order, and returns
   * once all in-sync replicas have all of them. Throws {@code PROGRAM_LIMIT_EXCEEDED} before it
   * sends any, or {@code UNAVAILABLE}, after which any of them may be stored.
   */
  public void sendRecords(TableDefinition table, JsonRecords records) {
    String topic = TableOptions.parse(table).kafkaTopic();
    if (records.getRecordCount() == 0) {
      return;
    }
    checkRecordSize(topic, records.getMaxRecordBytes());
    PartitionSelector selector = selectors.getUnchecked(topic);
    Client client = acquireClient();
    String outcome = "No record was stored";
    boolean hasFailed = true;
    try {
      int partition =
          dependsOnOrder(table)
              ? 0
              : selector.selectPartition(
                  client.producer.partitionsFor(topic), records.getTextBytes());
      outcome = "Some of the records may have been stored";
      sendToPartition(client.producer, topic, partition, records);
      hasFailed = false;
    } catch (RuntimeException | TimeoutException | InterruptedException failure) {
      selector.skipPartition();
      throw createUnavailableError(outcome, failure);
    } finally {
      releaseClient(client, hasFailed);
    }
  }

  /** A later request replaces the rows of an earlier one only if both are in one partition. */
  private static boolean dependsOnOrder(TableDefinition table) {
    return PrimaryKey.findKey(table)
        .filter(key -> key.mergeEngine() == PrimaryKey.MergeEngine.DEDUPLICATE)
        .isPresent();
  }

  private static LogLakeException createUnavailableError(String outcome, Exception cause) {
    if (cause instanceof InterruptedException) {
      Thread.currentThread().interrupt();
    }
    return new LogLakeException(
        ErrorCode.UNAVAILABLE,
        "%s. Kafka did not acknowledge the request: %s".formatted(outcome, cause.getMessage()),
        cause);
  }

  private void checkRecordSize(String topic, int recordBytes) {
    if (recordBytes <= BATCH_BYTES) {
      return;
    }
    String option = topics.readTopicOptions(topic).get("max.message.bytes");
    int messageBytes = option == null ? DEFAULT_MAX_MESSAGE_BYTES : Integer.parseInt(option);
    int maxRecordBytes =
        (int)
            (MAX_RECORD_SHARE_OF_MESSAGE * Math.min(messageBytes, SourceTopics.MAX_MESSAGE_BYTES));
    if (recordBytes > maxRecordBytes) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "A record is too large for the table's topic: recordBytes=%d, maxRecordBytes=%d"
              .formatted(recordBytes, maxRecordBytes));
    }
  }

  private static void sendToPartition(
      Producer<byte[], byte[]> producer, String topic, int partition, JsonRecords records)
      throws InterruptedException, TimeoutException {
    Semaphore permits = new Semaphore(MAX_UNACKNOWLEDGED_COUNT);
    AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();
    Callback callback =
        (_, failure) -> {
          if (failure != null) {
            firstFailure.compareAndSet(null, failure);
          }
          permits.release();
        };
    for (Iterator<byte[]> values = records.iterator();
        values.hasNext() && firstFailure.get() == null; ) {
      acquirePermits(permits, 1);
      var _ = producer.send(new ProducerRecord<>(topic, partition, null, values.next()), callback);
    }
    acquirePermits(permits, MAX_UNACKNOWLEDGED_COUNT);
    if (firstFailure.get() instanceof Exception failure) {
      throw new KafkaException(failure.getMessage(), failure);
    }
  }

  /** The producer's own timeouts follow the wall clock, which can step back. */
  private static void acquirePermits(Semaphore permits, int count)
      throws InterruptedException, TimeoutException {
    long timeoutSeconds = 2 * DELIVERY_TIMEOUT.toSeconds();
    if (!permits.tryAcquire(count, timeoutSeconds, TimeUnit.SECONDS)) {
      throw new TimeoutException("no response for %d s".formatted(timeoutSeconds));
    }
  }

  private synchronized Client acquireClient() {
    if (currentClient instanceof Client client && isOutdated(client)) {
      close();
    }
    if (currentClient == null) {
      try {
        currentClient = new Client(topics);
      } catch (KafkaException failure) {
        throw createUnavailableError("No record was stored", failure);
      }
    }
    currentClient.referenceCount++;
    return currentClient;
  }

  private boolean isOutdated(Client client) {
    return topics.haveAddressesChanged(client.bootstrapServers)
        || client.stepDetector.hasSteppedBack()
        || (client.hasFailed
            && System.nanoTime() - client.creationNanos > MIN_CLIENT_LIFETIME.toNanos());
  }

  private synchronized void releaseClient(Client client, boolean hasFailed) {
    client.hasFailed |= hasFailed;
    if (--client.referenceCount == 0) {
      Thread.startVirtualThread(() -> client.producer.close(Duration.ZERO));
    }
  }

  /** Closes the producer once its running requests have ended. */
  @Override
  public synchronized void close() {
    if (currentClient instanceof Client client) {
      currentClient = null;
      releaseClient(client, false);
    }
  }
}
