package io.loglake.ingest.fetch;

import static io.loglake.ingest.fetch.BatchFetcherTest.waitForResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.SourcePosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MarkerVerifierTest {
  private static final long PRODUCER_ID = 7;
  private static final short PRODUCER_EPOCH = 0;

  private final LongAdder fetchedBytes = new LongAdder();
  private final FakeBroker broker;
  private final BatchFetcher fetcher;

  /** Each test starts during a marker search. */
  MarkerVerifierTest() throws IOException {
    List<FakeBroker> brokers = new CopyOnWriteArrayList<>();
    broker = new FakeBroker(brokers);
    brokers.add(broker);
    broker.log = createTransaction(30, 1);
    fetcher =
        new BatchFetcher(
            Map.of("bootstrap.servers", broker.getAddress()),
            FakeBroker.TOPIC,
            FakeBroker.TOPIC_ID,
            false,
            fetchedBytes::add,
            () -> {});
    fetcher.startPartition(0, new SourcePosition("", 0, -1));
    waitForResult(fetcher, FetchResult.AwaitingMarker.class::isInstance);
  }

  @AfterEach
  void closeConnections() throws IOException {
    fetcher.close();
    broker.close();
  }

  @Test
  void restartsASearchWhoseRangeWasTruncated() throws IOException {
    broker.restartWithLog(createTransaction(4, 100));
    waitForResult(fetcher, MarkerVerifierTest::reportsCorruption);

    assertThat(
            waitForResult(
                fetcher,
                result -> result instanceof FetchResult.Batches || reportsCorruption(result)))
        .isInstanceOf(FetchResult.Batches.class);
  }

  @Test
  void continuesAThrottledSearchWithoutAFetchAtThePosition() {
    broker.omitsRecords = true;
    waitForResult(fetcher, FetchResult.Failed.class::isInstance);
    fetchedBytes.reset();

    broker.omitsRecords = false;
    waitForResult(fetcher, FetchResult.AwaitingMarker.class::isInstance);

    assertThat(fetchedBytes.intValue())
        .isEqualTo(FakeBroker.MAX_RESPONSE_BATCH_COUNT * broker.log.getFirst().sizeInBytes());
  }

  private static boolean reportsCorruption(FetchResult result) {
    return result instanceof FetchResult.Failed failed && failed.cause().contains("corrupt");
  }

  /** Every batch but the last has one record. */
  private static List<RecordBatch> createTransaction(int batchCount, int lastRecordCount) {
    List<MemoryRecords> batches = new ArrayList<>();
    long offset = 0;
    for (int index = 0; index < batchCount; index++) {
      SimpleRecord[] records = new SimpleRecord[index == batchCount - 1 ? lastRecordCount : 1];
      Arrays.fill(records, new SimpleRecord(new byte[1]));
      batches.add(
          MemoryRecords.withTransactionalRecords(
              offset, Compression.NONE, PRODUCER_ID, PRODUCER_EPOCH, 0, 0, records));
      offset += records.length;
    }
    var marker = new EndTransactionMarker(ControlRecordType.COMMIT, 0);
    batches.add(
        MemoryRecords.withEndTransactionMarker(offset, 0, 0, PRODUCER_ID, PRODUCER_EPOCH, marker));
    return batches.stream().map(MemoryRecords::firstBatch).toList();
  }
}
