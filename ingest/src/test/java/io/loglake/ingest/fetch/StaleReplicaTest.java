package io.loglake.ingest.fetch;

import static io.loglake.ingest.fetch.BatchFetcherTest.waitForResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.SourcePosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Generated replicas at different stages of log compaction, of which a minority is stale. */
class StaleReplicaTest {
  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsEachCurrentRecordAndNoAbortedOne(int seed) throws IOException {
    var random = new Random(new Random(seed).nextLong());
    int replicaCount = Math.max(3, 2 + seed % 4);
    CompactedLog history = CompactedLog.generateLog(random);
    CompactedLog leader = history.compactLog(history.batches().size(), true);
    List<CompactedLog> logs =
        generateReplicas(history, leader, replicaCount, log -> compactPrefix(log, random), random);

    assertExactRead(history, logs, random);
  }

  @ParameterizedTest
  @MethodSource("listTombstoneSeeds")
  void readsEachCurrentRecordDespiteTombstonesAndEmptiedBatches(int seed) throws IOException {
    var random = new Random(new Random(seed).nextLong());
    int replicaCount = Math.max(3, 2 + seed % 4);
    CompactedLog history = CompactedLog.generateLog(random).generateTombstones(random);
    CompactedLog leader = compactWithExpiry(history, random);
    List<CompactedLog> logs =
        generateReplicas(
            history, leader, replicaCount, log -> compactWithExpiry(log, random), random);

    assertExactRead(history, logs, random);
  }

  private static void assertExactRead(CompactedLog history, List<CompactedLog> logs, Random random)
      throws IOException {
    List<Long> offsets = fetchVisibleOffsets(logs, random);

    CompactedLog current = history.compactLog(history.batches().size(), true);
    assertThat(offsets)
        .as("visible offsets of %s", logs)
        .containsAll(current.listCommittedOffsets())
        .isSubsetOf(history.listCommittedOffsets())
        .doesNotHaveDuplicates();
  }

  /**
   * The high seeds are rare layouts: 273 of N810, 413 of N940, 3085 of N941, 2967 and 4270 of N942.
   */
  private static IntStream listSeeds() {
    return IntStream.concat(IntStream.range(0, 60), IntStream.of(273, 413, 3085, 2967, 4270));
  }

  /** The high seeds are rare layouts of N980. */
  private static IntStream listTombstoneSeeds() {
    return IntStream.concat(IntStream.range(0, 40), IntStream.of(23786, 70146, 217850, 269622));
  }

  /** The stale replicas were down while {@code leader} removed markers. */
  private static List<CompactedLog> generateReplicas(
      CompactedLog history,
      CompactedLog leader,
      int replicaCount,
      UnaryOperator<CompactedLog> cleaner,
      Random random) {
    List<CompactedLog> logs = new ArrayList<>(List.of(leader));
    while (2 * logs.size() <= replicaCount) {
      logs.add(cleaner.apply(history));
    }
    List<Long> markerOffsets = new ArrayList<>(history.createTransactionIndex().keySet());
    markerOffsets.add(random.nextLong(history.getEndOffset()));
    while (logs.size() < replicaCount) {
      long downOffset = markerOffsets.get(random.nextInt(markerOffsets.size()));
      logs.add(cleaner.apply(history.replicateFrom(leader, downOffset)));
    }
    Collections.shuffle(logs, random);
    return logs;
  }

  private static CompactedLog compactPrefix(CompactedLog log, Random random) {
    int batchCount = log.batches().size();
    return log.compactLog(
        Math.min(batchCount, random.nextInt(2 * batchCount)), random.nextBoolean());
  }

  /** Kafka retains the header of a cleaning's last batch, and of each producer's last one. */
  private static CompactedLog compactWithExpiry(CompactedLog log, Random random) {
    int batchCount = log.batches().size();
    int endIndex = Math.min(batchCount, batchCount / 2 + random.nextInt(batchCount));
    long[] expiryOffsets = {0, random.nextLong(log.getEndOffset()), Long.MAX_VALUE, Long.MAX_VALUE};
    return log.compactLog(
        endIndex,
        expiryOffsets[random.nextInt(expiryOffsets.length)],
        batch -> batch.equals(log.batches().get(endIndex - 1)) || random.nextInt(8) == 0);
  }

  /** Throws if the fetcher does not reach the end of the logs. */
  private static List<Long> fetchVisibleOffsets(List<CompactedLog> logs, Random random)
      throws IOException {
    CompressionType[] types = CompressionType.values();
    Compression compression = Compression.of(types[random.nextInt(types.length)]).build();
    List<FakeBroker> brokers = new CopyOnWriteArrayList<>();
    for (CompactedLog log : logs) {
      var broker = new FakeBroker(brokers);
      broker.log = log.encodeBatches(compression);
      broker.abortedTransactions = log.createTransactionIndex();
      broker.maxBatchCount = 1 + random.nextInt(12);
      brokers.add(broker);
    }
    List<FetchResult.SourceBatch> batches = new ArrayList<>();
    try (var fetcher =
        new BatchFetcher(
            Map.of("bootstrap.servers", brokers.getFirst().getAddress()),
            FakeBroker.TOPIC,
            FakeBroker.TOPIC_ID,
            true,
            _ -> {},
            () -> {})) {
      fetcher.startPartition(0, new SourcePosition("", 0, -1));
      waitForResult(
          fetcher,
          result ->
              result instanceof FetchResult.Batches fetched
                  && batches.addAll(fetched.batches())
                  && batches.getLast().header().nextOffset() == logs.getFirst().getEndOffset());
    } finally {
      for (FakeBroker broker : brokers) {
        broker.close();
      }
    }
    List<Long> offsets = new ArrayList<>();
    batches.stream()
        .filter(FetchResult.SourceBatch::isVisible)
        .flatMap(batch -> StreamSupport.stream(batch.header().spliterator(), false))
        .filter(record -> record.hasValue())
        .forEach(record -> offsets.add(record.offset()));
    return offsets;
  }
}
