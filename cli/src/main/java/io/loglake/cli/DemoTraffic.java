package io.loglake.cli;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventJsonEncoder;
import io.loglake.workload.EventStream;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the reference workload to a topic in real time, after a short history so that funnels have
 * converted.
 */
final class DemoTraffic implements AutoCloseable {
  private static final Duration HISTORY = Duration.ofMinutes(3);

  private final KafkaProducer<byte[], byte[]> producer;
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();

  DemoTraffic(String bootstrapServers, String topic, int recordsPerSecond) {
    producer =
        new KafkaProducer<>(
            Map.of(
                ProducerConfig.BOOTSTRAP_SERVERS_CONFIG,
                bootstrapServers,
                ProducerConfig.COMPRESSION_TYPE_CONFIG,
                "lz4",
                ProducerConfig.LINGER_MS_CONFIG,
                100,
                ProducerConfig.BATCH_SIZE_CONFIG,
                256 * 1024),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    EventStream stream =
        new EventStream(
            EventGenerator.create(1, recordsPerSecond),
            System.currentTimeMillis() - HISTORY.toMillis(),
            _ -> true);
    EventJsonEncoder encoder = new EventJsonEncoder();
    var _ =
        scheduler.scheduleWithFixedDelay(
            () -> {
              try {
                stream.advanceTo(
                    System.currentTimeMillis(),
                    event ->
                        producer.send(
                            new ProducerRecord<>(topic, encoder.encodeEvent(event)),
                            (_, exception) -> {
                              if (exception == null) {
                                acknowledgedCount.incrementAndGet();
                              } else {
                                failure.set(exception);
                              }
                            }));
              } catch (RuntimeException exception) {
                failure.set(exception);
              }
            },
            0,
            EventStream.TICK_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Returns the number of records that Kafka has acknowledged, or throws if it refused one. */
  long getAcknowledgedCount() {
    Exception cause = failure.get();
    if (cause != null) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "Cannot send to Kafka: " + cause.getMessage(), cause);
    }
    return acknowledgedCount.get();
  }

  /** Stops generating and waits for the outstanding acknowledgements. */
  @Override
  public void close() {
    scheduler.close();
    producer.close();
  }
}
