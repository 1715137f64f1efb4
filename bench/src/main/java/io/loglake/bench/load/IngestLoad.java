package io.loglake.bench.load;

import com.google.common.primitives.Ints;
import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.load.LoadResult.FreshnessProbe;
import io.loglake.bench.load.LoadResult.IngestState;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.core.Futures;
import io.loglake.workload.EventJsonEncoder;
import io.loglake.workload.EventStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * One part's Kafka producers and its measurement of freshness. Each partition has one idempotent
 * producer, which resumes the partition's sequence of records at its end offset.
 */
final class IngestLoad {
  private static final int RECORDS_PER_SECOND_PER_THREAD = 100_000;
  private static final int SAMPLED_SESSION_COUNT = 200_000;
  private static final long PROBE_INTERVAL_MILLIS = 1000;
  private static final long POLL_INTERVAL_MILLIS = 250;

  private record Acknowledgement(long nextOffset, long timeMillis) {}

  private record EncodedEvent(long order, byte @Nullable [] key, byte[] value) {}

  private final BenchmarkTable table;
  private final Dataset dataset;
  private final ErrorLog errors;
  private final long[] startOffsets;
  private final List<Integer> partitions;
  private final AtomicLongArray acknowledgedOffsets;
  private final List<Queue<Acknowledgement>> pendingProbes;
  private final List<FreshnessProbe> probes = new ArrayList<>();
  private final List<IngestState> states = new ArrayList<>();
  private final AtomicLong lastArrivalMillis = new AtomicLong();
  private final List<PartitionProducer> producers = new ArrayList<>();

  /** Connects the producers and skips the records that earlier runs produced. */
  IngestLoad(BenchmarkTable table, Part part, double ingestFactor, ErrorLog errors) {
    this.table = table;
    this.errors = errors;
    dataset = table.getDataset();
    startOffsets = table.fetchEndOffsets();
    acknowledgedOffsets = new AtomicLongArray(startOffsets);
    partitions = selectPartitions(dataset, part);
    pendingProbes =
        Stream.<Queue<Acknowledgement>>generate(ConcurrentLinkedQueue::new)
            .limit(dataset.partitionCount())
            .toList();
    int threadCount =
        Math.min(
            partitions.size(),
            (int)
                Math.ceil(
                    dataset.getLiveRecordsPerSecond()
                        * Math.max(1, ingestFactor)
                        / part.count
                        / RECORDS_PER_SECOND_PER_THREAD));
    for (int thread = 0; thread < threadCount; thread++) {
      producers.add(
          new PartitionProducer(
              IntStream.iterate(
                      thread, index -> index < partitions.size(), index -> index + threadCount)
                  .mapToObj(partitions::get)
                  .toList()));
    }
    producers.parallelStream().forEach(PartitionProducer::skipProducedRecords);
  }

  /**
   * Deals each partition, the busiest first, to the part with the least traffic, and returns those
   * of {@code part}. A bot's partition alone can fill a core.
   */
  static List<Integer> selectPartitions(Dataset dataset, Part part) {
    int[] sessionCounts = new int[dataset.partitionCount()];
    long firstIndex = dataset.generator().findSessionIndex(dataset.liveStartMillis());
    for (int number = 0; number < SAMPLED_SESSION_COUNT; number++) {
      sessionCounts[dataset.getPartition(dataset.generator().openSession(firstIndex + number))]++;
    }
    int[] partCounts = new int[part.count];
    List<Integer> selected = new ArrayList<>();
    for (int partition :
        IntStream.range(0, sessionCounts.length)
            .boxed()
            .sorted(Comparator.comparingInt(index -> -sessionCounts[index]))
            .toList()) {
      int owner = Ints.indexOf(partCounts, Ints.min(partCounts));
      partCounts[owner] += sessionCounts[partition];
      if (owner == part.index) {
        selected.add(partition);
      }
    }
    return selected;
  }

  /** Returns about the arrival time of the newest record in Kafka before this run. */
  long getStartArrivalMillis() {
    return dataset.liveStartMillis()
        + (long) (Arrays.stream(startOffsets).sum() * 1000 / dataset.getLiveRecordsPerSecond());
  }

  long getLastArrivalMillis() {
    return Math.max(dataset.liveStartMillis(), lastArrivalMillis.get());
  }

  List<FreshnessProbe> getProbes() {
    return probes;
  }

  List<IngestState> getStates() {
    return states;
  }

  /**
   * Produces until the end of the run, and polls the committed offsets until every probe is
   * queryable.
   */
  void runProducers(Schedule schedule, SqlClient client) {
    Benchmarks.sleepUntil(schedule.startMillis());
    try (ExecutorService executor = Executors.newCachedThreadPool();
        client) {
      List<? extends Future<?>> tasks =
          producers.stream()
              .map(producer -> executor.submit(() -> producer.produceRecords(schedule)))
              .toList();
      CompletableFuture.delayedExecutor(
              schedule.deadlineMillis() - System.currentTimeMillis(), TimeUnit.MILLISECONDS)
          .execute(client::close);
      for (long nowMillis = System.currentTimeMillis();
          nowMillis < schedule.deadlineMillis()
              && !(tasks.stream().allMatch(Future::isDone)
                  && pendingProbes.stream().allMatch(Queue::isEmpty));
          nowMillis = System.currentTimeMillis()) {
        pollOffsets(client);
        Benchmarks.sleepUntil(nowMillis + POLL_INTERVAL_MILLIS);
      }
      tasks.forEach(Futures::await);
    }
    partitions.forEach(
        partition ->
            pendingProbes
                .get(partition)
                .forEach(
                    probe -> probes.add(new FreshnessProbe(partition, probe.timeMillis(), -1))));
  }

  /**
   * Returns the committed offset of each Kafka partition at {@code snapshotId}; 0 is the latest.
   */
  static long[] fetchNextOffsets(SqlClient client, Dataset dataset, long snapshotId)
      throws SQLException {
    long[] offsets = new long[dataset.partitionCount()];
    for (List<String> row :
        client.fetchRows(
            "SELECT source_partition, next_offset FROM system.source_offsets WHERE table_name = '%s' AND source_partition < %d"
                .formatted(dataset.table(), offsets.length),
            snapshotId)) {
      offsets[Integer.parseInt(row.getFirst())] = Long.parseLong(row.getLast());
    }
    return offsets;
  }

  private void pollOffsets(SqlClient client) {
    try {
      long[] committedOffsets = fetchNextOffsets(client, dataset, 0);
      long nowMillis = System.currentTimeMillis();
      for (int partition : partitions) {
        Queue<Acknowledgement> pending = pendingProbes.get(partition);
        while (!pending.isEmpty()
            && pending.element().nextOffset() <= committedOffsets[partition]) {
          long acknowledgedMillis = pending.remove().timeMillis();
          probes.add(
              new FreshnessProbe(
                  partition, acknowledgedMillis, Math.max(0, nowMillis - acknowledgedMillis)));
        }
      }
      states.add(
          new IngestState(
              nowMillis,
              partitions.stream().mapToLong(acknowledgedOffsets::get).sum(),
              partitions.stream().mapToLong(partition -> committedOffsets[partition]).sum()));
    } catch (SQLException exception) {
      errors.recordError("freshness poll", exception.getMessage());
    }
  }

  /** The producer of some partitions. */
  private final class PartitionProducer {
    private final List<Integer> ownPartitions;
    private final EventStream stream;
    private final EventJsonEncoder encoder = new EventJsonEncoder();
    private final Producer<byte[], byte[]> producer;
    private final List<List<EncodedEvent>> tickEvents =
        Stream.<List<EncodedEvent>>generate(ArrayList::new)
            .limit(dataset.partitionCount())
            .toList();
    private final long[] nextOffsets = new long[dataset.partitionCount()];
    private final long[] nextProbeMillis = new long[dataset.partitionCount()];
    private final int[] skippedCounts = new int[dataset.partitionCount()];
    private long arrivalMillis = dataset.liveStartMillis();

    PartitionProducer(List<Integer> ownPartitions) {
      this.ownPartitions = ownPartitions;
      stream =
          new EventStream(
              dataset.generator(),
              arrivalMillis,
              session -> ownPartitions.contains(dataset.getPartition(session)));
      Map<String, Object> properties = table.getTopics().createClientProperties();
      properties.putAll(
          Map.of(
              "acks",
              "all",
              "enable.idempotence",
              "true",
              "compression.type",
              "zstd",
              "compression.zstd.level",
              "1",
              "linger.ms",
              "200",
              "batch.size",
              512 << 10,
              "buffer.memory",
              128L << 20,
              "delivery.timeout.ms",
              Integer.MAX_VALUE,
              "max.block.ms",
              300_000L,
              "max.request.size",
              4 << 20));
      producer =
          new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
      producer.partitionsFor(dataset.table());
    }

    /** Ends when no partition lacks a record that an earlier run produced. */
    void skipProducedRecords() {
      while (ownPartitions.stream()
          .anyMatch(partition -> nextOffsets[partition] < startOffsets[partition])) {
        produceTick();
      }
    }

    void produceRecords(Schedule schedule) {
      try {
        for (long nowMillis = System.currentTimeMillis();
            nowMillis < schedule.endMillis();
            nowMillis = System.currentTimeMillis()) {
          if (arrivalMillis + EventStream.TICK_MILLIS <= schedule.getArrivalMillis(nowMillis)) {
            produceTick();
          } else {
            Benchmarks.sleepUntil(nowMillis + 10);
          }
        }
      } finally {
        producer.close(
            Duration.ofMillis(Math.max(0, schedule.deadlineMillis() - System.currentTimeMillis())));
      }
    }

    private void produceTick() {
      arrivalMillis += EventStream.TICK_MILLIS;
      lastArrivalMillis.accumulateAndGet(arrivalMillis, Math::max);
      long maxTickEventCount =
          100
              + (long)
                  (Math.max(
                          dataset.getLiveRecordsPerSecond(), dataset.generator().recordsPerSecond())
                      * 4
                      * EventStream.TICK_MILLIS
                      / 1000);
      stream.advanceTo(
          arrivalMillis,
          event -> {
            int partition = dataset.getPartition(event);
            // Records far below the end offset need neither encoding nor ordering.

            if (nextOffsets[partition] + maxTickEventCount < startOffsets[partition]) {
              skippedCounts[partition]++;
            } else {
              tickEvents
                  .get(partition)
                  .add(
                      new EncodedEvent(
                          dataset.getProduceOrder(event),
                          dataset.getKey(event),
                          encoder.encodeEvent(event)));
            }
          });
      ownPartitions.forEach(this::sendEvents);
    }

    private void sendEvents(int partition) {
      nextOffsets[partition] += skippedCounts[partition];
      skippedCounts[partition] = 0;
      List<EncodedEvent> events = tickEvents.get(partition);
      events.sort(Comparator.comparingLong(EncodedEvent::order));
      for (int index = 0; index < events.size(); index++) {
        long offset = nextOffsets[partition]++;
        if (offset >= startOffsets[partition]) {
          var record =
              new ProducerRecord<>(
                  dataset.table(), partition, events.get(index).key(), events.get(index).value());
          var _ =
              producer.send(
                  record,
                  index < events.size() - 1
                      ? null
                      : (metadata, failure) -> {
                        if (failure != null) {
                          errors.recordError("produce", failure.toString());
                        } else {
                          recordAcknowledgement(partition, offset, metadata.offset());
                        }
                      });
        }
      }
      events.clear();
    }

    private void recordAcknowledgement(int partition, long expectedOffset, long actualOffset) {
      // Kafka reports no offset for a retried batch that it already had.
      if (actualOffset >= 0 && actualOffset != expectedOffset) {
        errors.recordError(
            "produce offset",
            "partition=%d, expectedOffset=%d, actualOffset=%d"
                .formatted(partition, expectedOffset, actualOffset));
      }
      acknowledgedOffsets.set(partition, expectedOffset + 1);
      long nowMillis = System.currentTimeMillis();
      if (nowMillis >= nextProbeMillis[partition]) {
        nextProbeMillis[partition] = nowMillis + PROBE_INTERVAL_MILLIS;
        pendingProbes.get(partition).add(new Acknowledgement(expectedOffset + 1, nowMillis));
      }
    }
  }
}
