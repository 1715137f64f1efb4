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
import java.util.stream.IntStream;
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
    List<CompactedLog> logs = generateReplicas(history, replicaCount, random);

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

  /** The stale replicas were down while the first one removed markers. */
  private static List<CompactedLog> generateReplicas(
      CompactedLog history, int replicaCount, Random random) {
    CompactedLog leader = history.compactLog(history.batches().size(), true);
    List<CompactedLog> logs = new ArrayList<>(List.of(leader));
    while (2 * logs.size() <= replicaCount) {
      logs.add(compactPrefix(history, random));
    }
    List<Long> markerOffsets = new ArrayList<>(history.createTransactionIndex().keySet());
    markerOffsets.add(random.nextLong(history.getEndOffset()));
    while (logs.size() < replicaCount) {
      long downOffset = markerOffsets.get(random.nextInt(markerOffsets.size()));
      logs.add(compactPrefix(history.replicateFrom(leader, downOffset), random));
    }
    Collections.shuffle(logs, random);
    return logs;
  }

  private static CompactedLog compactPrefix(CompactedLog log, Random random) {
    int batchCount = log.batches().size();
    return log.compactLog(
        Math.min(batchCount, random.nextInt(2 * batchCount)), random.nextBoolean());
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
        .forEach(batch -> batch.header().forEach(record -> offsets.add(record.offset())));
    return offsets;
  }
}
