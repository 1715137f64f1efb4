package io.loglake.bench.ingest;

import io.loglake.bench.query.Dataset;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.workload.EventJsonEncoder;
import io.loglake.workload.EventStream;
import io.loglake.workload.Session;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** Produces the reference events, keyed by user, on several threads that share the sessions. */
final class EventProducer {
  private static final int RECORDS_PER_SECOND_PER_THREAD = 70_000;
  private static final int MIN_THREAD_COUNT = 2;

  /**
   * With 1% copies, a thread holds a copy back for about 7 s on average, and a few for a minute.
   */
  private static final int MAX_UNSENT_COPY_COUNT = 5000;

  private final IngestCluster cluster;
  private final Dataset dataset;
  private final double hotShare;
  private final double copyShare;
  private final LongAdder copyCount = new LongAdder();
  private final String compression;
  private final LongAdder recordCount = new LongAdder();
  private final LongAdder jsonBytes = new LongAdder();
  private final LongAdder sentBytes = new LongAdder();
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
  private volatile boolean isStopped;

  /** The length of the traffic of earlier calls. */
  private long producedMillis;

  /**
   * {@code hotShare} of the sessions go to partition 0 whatever their key. A positive {@code
   * copyShare} of the events is sent again later, to any partition; sessions without a user are
   * then left out, because a primary key has no NULL.
   */
  EventProducer(
      IngestCluster cluster,
      Dataset dataset,
      double hotShare,
      double copyShare,
      String compression) {
    this.copyShare = copyShare;
    this.cluster = cluster;
    this.dataset = dataset;
    this.hotShare = hotShare;
    this.compression = compression;
  }

  long getRecordCount() {
    return recordCount.sum();
  }

  long getCopyCount() {
    return copyCount.sum();
  }

  /** Makes {@link #produceEvents} return early. */
  void stop() {
    isStopped = true;
  }

  void addFigures(Figures figures) {
    if (getRecordCount() > 0) {
      figures.addValue(
          "Network bytes a record: producers to Kafka, and to each further replica",
          sentBytes.doubleValue() / getRecordCount());
      figures.addValue("JSON bytes a record", jsonBytes.doubleValue() / getRecordCount());
      figures.addValue("Records", getRecordCount());
    }
  }

  /**
   * Produces the events of the next {@code duration} and returns when all are acknowledged.
   *
   * @param isPaced whether to follow the wall clock instead of producing as fast as possible
   * @param copyDirectory where to also write the records as JSON Lines files, or null
   * @param listener receives the partition and the offset of each acknowledged record
   */
  void produceEvents(
      Duration duration,
      boolean isPaced,
      @Nullable Path copyDirectory,
      ObjLongConsumer<Integer> listener) {
    int threadCount =
        Math.max(
            MIN_THREAD_COUNT,
            (int)
                Math.ceil(dataset.generator().recordsPerSecond() / RECORDS_PER_SECOND_PER_THREAD));
    long startMillis = System.currentTimeMillis();
    long firstEventMillis = dataset.liveStartMillis() + producedMillis;
    producedMillis += duration.toMillis();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      IntStream.range(0, threadCount)
          .mapToObj(
              index ->
                  executor.submit(
                      () -> {
                        EventStream stream =
                            new EventStream(
                                dataset.generator(),
                                firstEventMillis,
                                session ->
                                    Math.floorMod(session.getSessionIndex(), threadCount) == index
                                        && (copyShare == 0 || session.getUserId() != Session.NULL));
                        List<byte[]> unsentCopies = new ArrayList<>();
                        try (OutputStream copy =
                                copyDirectory == null
                                    ? OutputStream.nullOutputStream()
                                    : new BufferedOutputStream(
                                        Files.newOutputStream(
                                            copyDirectory.resolve(index + ".jsonl")),
                                        1 << 20);
                            KafkaProducer<byte[], byte[]> producer =
                                cluster.createProducer(compression)) {
                          EventJsonEncoder encoder = new EventJsonEncoder();
                          for (long elapsedMillis = EventStream.TICK_MILLIS;
                              elapsedMillis <= duration.toMillis() && !isStopped;
                              elapsedMillis += EventStream.TICK_MILLIS) {
                            Thread.sleep(
                                isPaced
                                    ? Math.max(
                                        0, startMillis + elapsedMillis - System.currentTimeMillis())
                                    : 0);
                            stream.advanceTo(
                                firstEventMillis + elapsedMillis,
                                event ->
                                    sendEvent(
                                        producer,
                                        event,
                                        encoder.encodeEvent(event),
                                        copy,
                                        listener,
                                        unsentCopies));
                          }
                          producer.flush();
                          producer
                              .metrics()
                              .forEach(
                                  (name, metric) ->
                                      sentBytes.add(
                                          name.name().equals("outgoing-byte-total")
                                                  && name.group().equals("producer-metrics")
                                              ? ((Number) metric.metricValue()).longValue()
                                              : 0));
                        }
                        return null;
                      }))
          .toList()
          .forEach(Futures::await);
    }
    if (failure.get() instanceof Exception exception) {
      throw LogLakeException.from(exception);
    }
  }

  private void sendEvent(
      KafkaProducer<byte[], byte[]> producer,
      Session event,
      byte[] value,
      OutputStream copy,
      ObjLongConsumer<Integer> listener,
      List<byte[]> unsentCopies) {
    int partition =
        Math.floorMod(event.getSessionId(), 997) < hotShare * 997 ? 0 : dataset.getPartition(event);
    sendRecord(
        producer,
        new ProducerRecord<>(IngestCluster.TOPIC, partition, dataset.getKey(event), value),
        listener);
    RandomGenerator random = ThreadLocalRandom.current();
    if (random.nextDouble() < copyShare) {
      unsentCopies.add(value);
      if (unsentCopies.size() > MAX_UNSENT_COPY_COUNT) {
        Collections.swap(
            unsentCopies, random.nextInt(unsentCopies.size()), unsentCopies.size() - 1);
        sendRecord(
            producer,
            new ProducerRecord<>(
                IngestCluster.TOPIC,
                random.nextInt(dataset.partitionCount()),
                null,
                unsentCopies.removeLast()),
            listener);
        copyCount.increment();
      }
    }
    try {
      copy.write(value);
      copy.write('\n');
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void sendRecord(
      KafkaProducer<byte[], byte[]> producer,
      ProducerRecord<byte[], byte[]> record,
      ObjLongConsumer<Integer> listener) {
    var _ =
        producer.send(
            record,
            (metadata, exception) -> {
              if (exception == null) {
                recordCount.increment();
                listener.accept(metadata.partition(), metadata.offset());
              } else {
                failure.compareAndSet(null, exception);
              }
            });
    jsonBytes.add(record.value().length);
  }
}
