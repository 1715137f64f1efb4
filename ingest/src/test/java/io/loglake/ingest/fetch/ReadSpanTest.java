package io.loglake.ingest.fetch;

import static io.loglake.ingest.fetch.BatchFetcherTest.fetchBaseOffsets;
import static io.loglake.ingest.fetch.BatchFetcherTest.parseLog;
import static io.loglake.ingest.fetch.BatchFetcherTest.waitForResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.SourcePosition;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a fetcher concludes from a log in which the last batch that it read has changed. */
class ReadSpanTest {
  private final List<FakeBroker> brokers = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopBroker() throws IOException {
    brokers.getFirst().close();
  }

  /** A batch is offset:values:timestamp. */
  @ParameterizedTest
  @CsvSource({
    "0:x:40 1:y:41 4:z:42, true",
    "0:a:10 2:y:41 4:z:42, true",
    "0:x:31 9:z:42, true",
    "0:a:10 1:bc:30 4:z:42, false",
    "1:bc:30 4:z:5, false",
    "4:z:42, false"
  })
  void checksTheEarlierBatchesIfLogCompactionRemovedTheLastOne(String log, boolean isRolledBack)
      throws IOException {
    FakeBroker broker = startBroker("0:a:10 1:bc:30 3:d:15");
    try (BatchFetcher fetcher = startFetcher()) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L, 1L, 3L);

      broker.restartWithLog(parseLog(log));

      assertThat(
              waitForResult(
                  fetcher,
                  result ->
                      !(result instanceof FetchResult.Failed
                          || result instanceof FetchResult.Idle)))
          .isInstanceOf(isRolledBack ? FetchResult.Diverged.class : FetchResult.Batches.class);
    }
  }

  /**
   * The log was rolled back to offset 1, and its new batch at offset 3 was then trimmed or
   * compacted. An intact log can give the same responses.
   */
  @ParameterizedTest
  @CsvSource({"4:z:42, 4", "0:a:10 1:x:20 4:z:42, 0"})
  @ExpectedFailure(value = "LS14", message = "FetchResult.Diverged")
  void reportsARollbackThatLeftNoNewerBatchBelowThePosition(String log, long logStartOffset)
      throws IOException {
    FakeBroker broker = startBroker("0:a:10 1:bc:30 3:d:15");
    try (BatchFetcher fetcher = startFetcher()) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L, 1L, 3L);

      broker.logStartOffset = logStartOffset;
      broker.restartWithLog(parseLog(log));

      assertThat(
              waitForResult(
                  fetcher,
                  result ->
                      !(result instanceof FetchResult.Failed
                          || result instanceof FetchResult.Idle)))
          .isInstanceOf(FetchResult.Diverged.class);
    }
  }

  /**
   * An external Kafka crashed before it stored its start offset 2. A log that was rolled back and
   * has grown again can give the same responses.
   */
  @Test
  @ExpectedFailure(value = "N601", message = "FetchResult.Batches")
  void continuesAtALogStartThatACrashLowered() throws IOException {
    startBroker("0:a 1:b 2:c");
    try (BatchFetcher fetcher = startFetcher()) {
      fetcher.startPartition(
          0, new SourcePosition("", 2, -1, SourcePosition.Fingerprint.ofLogStart(2)));

      assertThat(fetchBaseOffsets(fetcher)).containsExactly(2L);
    }
  }

  /** The first replica's cleaner is ahead, and has removed the newest records of batch 0. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void acceptsAReplicaThatIsLessCompacted(int remainingCount) throws IOException {
    FakeBroker broker = startBroker("0:a");
    broker.log = List.of(createCompactedBatch(2));
    try (BatchFetcher fetcher = startFetcher()) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L);

      broker.restartWithLog(
          List.of(createCompactedBatch(remainingCount), parseLog("4:z:50").getFirst()));

      assertThat(fetchBaseOffsets(fetcher)).containsExactly(4L);
    }
  }

  @Test
  void acceptsANewerBatchInAGapOfTheReplicaThatWasRead() throws IOException {
    FakeBroker broker = startBroker("0:a:10 2:c:20");
    try (BatchFetcher fetcher = startFetcher()) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L, 2L);

      broker.restartWithLog(parseLog("0:a:10 1:b:30 3:z:40"));

      assertThat(fetchBaseOffsets(fetcher)).containsExactly(3L);
    }
  }

  /** Returns the first records of a batch of offsets 0 to 3, whose timestamps ascend. */
  private static RecordBatch createCompactedBatch(int remainingCount) {
    var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024), Compression.NONE, TimestampType.CREATE_TIME, 0);
    for (int offset = 0; offset < remainingCount; offset++) {
      builder.append(10L + offset, null, new byte[1]);
    }
    builder.overrideLastOffset(3);
    var batch = (MutableRecordBatch) builder.build().firstBatch();
    batch.setPartitionLeaderEpoch(0);
    return batch;
  }

  private FakeBroker startBroker(String log) throws IOException {
    FakeBroker broker = new FakeBroker(brokers);
    broker.log = parseLog(log);
    brokers.add(broker);
    return broker;
  }

  private BatchFetcher startFetcher() {
    var fetcher =
        new BatchFetcher(
            Map.of("bootstrap.servers", brokers.getFirst().getAddress()),
            FakeBroker.TOPIC,
            FakeBroker.TOPIC_ID,
            true,
            _ -> {},
            () -> {});
    fetcher.startPartition(0, new SourcePosition("", 0, -1));
    return fetcher;
  }
}
