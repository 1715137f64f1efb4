package io.loglake.ingest.fetch;

import static io.loglake.ingest.fetch.BatchFetcherTest.parseLog;
import static io.loglake.ingest.fetch.BatchFetcherTest.waitForResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.SourcePosition;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that were built from a log after log compaction had removed parts of it. */
class CompactedReplicaTest {
  private static final long PRODUCER_ID = 7;
  private static final short PRODUCER_EPOCH = 0;

  private final List<FakeBroker> brokers = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopBrokers() throws IOException {
    for (FakeBroker broker : brokers) {
      broker.close();
    }
  }

  /** One replica missed the marker that aborted the batches from offset 1 on. */
  @ParameterizedTest
  @CsvSource({
    "0:a 8:T 9:commit, 0:a 1:X 8:T 9:commit",
    "0:a 8:T 9:commit, 0:a 1:V 2:W 3:X 4:Y 5:Z 8:T 9:commit"
  })
  @ExpectedFailure(value = "N410", message = "visible offsets")
  void hidesATransactionalBatchThatAnotherReplicaHasRemoved(String leaderLog, String followerLog)
      throws IOException {
    startBroker(parseTransactions(leaderLog));
    startBroker(parseTransactions(followerLog));

    assertThat(fetchVisibleOffsets(new SourcePosition("", 0, -1)))
        .as("visible offsets")
        .containsExactly(0L, 8L);
  }

  @Test
  void skipsATransactionalBatchBeforeAGapThatTheFollowerHasRemoved() throws IOException {
    startBroker(parseTransactions("0:a 1:X 8:T 9:commit"));
    startBroker(parseTransactions("0:a 8:T 9:commit"));

    assertThat(fetchVisibleOffsets(new SourcePosition("", 0, -1))).containsExactly(0L, 8L);
  }

  /** The writer takes an invisible batch for an aborted one, which its marker would contradict. */
  @Test
  void keepsACommittedBatchThatAnotherReplicaHasRemoved() throws IOException {
    startBroker(parseTransactions("0:a 2:commit 8:T 9:commit"));
    startBroker(parseTransactions("0:a 1:X 2:commit 8:T 9:commit"));

    assertThat(fetchVisibleOffsets(new SourcePosition("", 0, -1))).containsExactly(0L, 1L, 8L);
  }

  /** A response of the leader ends with batch b, whose base offset is corrupt. */
  @Test
  void keepsATransactionalBatchBelowABaseOffsetThatAnotherReplicaHasRaised() throws IOException {
    startBroker(parseTransactions("0:a 7:b 2:X 3:commit 8:T 9:commit")).maxBatchCount = 1;
    startBroker(parseTransactions("0:a 1:b 2:X 3:commit 8:T 9:commit"));
    startBroker(parseTransactions("0:a 1:b 2:X 3:commit 8:T 9:commit"));

    assertThat(fetchVisibleOffsets(new SourcePosition("", 0, -1))).containsExactly(0L, 1L, 2L, 8L);
  }

  /** The leader's first response has no gap, so no follower is asked. */
  @Test
  @ExpectedFailure(value = "N410", message = "visible offsets")
  void hidesATransactionalBatchThatOnlyTheLeaderHas() throws IOException {
    startBroker(parseTransactions("0:a 1:V 2:W 3:X 8:T 9:commit"));
    startBroker(parseTransactions("0:a 8:T 9:commit"));

    assertThat(fetchVisibleOffsets(new SourcePosition("", 0, -1)))
        .as("visible offsets")
        .containsExactly(0L, 8L);
  }

  /** A committed transaction of X and T leaves the same log, if compaction removes others' keys. */
  @Test
  @ExpectedFailure(value = "N410", message = "visible offsets")
  void hidesATransactionalBatchWhoseMarkerTheOnlyReplicaMissed() throws IOException {
    startBroker(parseTransactions("0:a 1:X 8:T 9:commit"));

    assertThat(fetchVisibleOffsets(new SourcePosition("", 0, -1)))
        .as("visible offsets")
        .containsExactly(0L, 8L);
  }

  /** A gap separates X from its marker, and one base offset of the leader is corrupt. */
  @ParameterizedTest
  @CsvSource({
    "0:a 7:b 2:X 8:T 9:commit, 2",
    "0:a 7:b 2:X 8:T 9:commit, 3",
    "0:a 1:b 5:X 8:T 9:commit, 5",
    "0:a 1:b 0:X 8:T 9:commit, 5"
  })
  void keepsATransactionalBatchBeforeAGapThatNoReplicaHasRemoved(String leaderLog, int batchCount)
      throws IOException {
    startBroker(parseTransactions(leaderLog)).maxBatchCount = batchCount;
    startBroker(parseTransactions("0:a 1:b 2:X 8:T 9:commit"));
    startBroker(parseTransactions("0:a 1:b 2:X 8:T 9:commit"));

    assertThat(fetchVisibleOffsets(new SourcePosition("", 0, -1))).containsExactly(0L, 1L, 2L, 8L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void keepsACommittedBatchThatAStaleReplicaHasRemoved(int staleBrokerId) throws IOException {
    startBrokersWithStaleReplica(staleBrokerId);

    assertThat(fetchVisibleOffsets(createPositionAfter("0:a", 0))).contains(1L, 8L);
  }

  /** All replicas have the batches 0 and 3, and only the stale one lacks batch C between them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void keepsACommittedBatchThatAStaleFollowerLacksWithinAResponse(int staleBrokerId)
      throws IOException {
    startBrokersWithStaleReplica(staleBrokerId);

    assertThat(fetchVisibleOffsets(new SourcePosition("", 0, -1)))
        .as("visible offsets")
        .containsExactly(0L, 1L, 8L);
  }

  @Test
  @ExpectedFailure(value = "N683", message = "visible offsets")
  void keepsACommittedBatchThatTwoStaleFollowersHaveRemoved() throws IOException {
    startBroker(parseTransactions("0:a 1:C 3:commit 8:T 9:commit"));
    startBroker(parseTransactions("0:a 3:commit 4:X 8:T 9:commit"));
    startBroker(parseTransactions("0:a 3:commit 4:X 8:T 9:commit"));

    assertThat(fetchVisibleOffsets(new SourcePosition("", 0, -1)))
        .as("visible offsets")
        .contains(1L);
  }

  @Test
  void skipsAStaleLeadersBatchIfTheThirdReplicaIsUnreachable() throws IOException {
    startBroker(parseTransactions("0:a 1:X 8:T 9:commit"));
    startBroker(parseTransactions("0:a 8:T 9:commit"));
    startBroker(parseTransactions("0:a 8:T 9:commit")).close();

    assertThat(fetchVisibleOffsets(new SourcePosition("", 0, -1))).containsExactly(0L, 8L);
  }

  /**
   * Offset 0 and the last transaction are in every log. Each offset from 1 to 4 is committed and
   * current, or superseded; each replica has removed the superseded ones up to its own offset.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsCurrentBatchesAndNoAbortedOneDespiteOneFaultyReplica(int seed) throws IOException {
    var random = new Random(seed / 3 * 7919L);
    int faultyBrokerId = seed % 3;
    boolean isStale = seed / 3 % 3 != 0;
    List<String> history = new ArrayList<>(List.of("0:a"));
    List<Long> expectedOffsets = new ArrayList<>(List.of(0L, 8L));
    for (int offset = 1; offset <= 4; offset++) {
      history.add(offset + ":" + (char) ((random.nextBoolean() ? 'A' : 'a') + offset));
      if (random.nextInt(3) > 0) {
        expectedOffsets.add((long) offset);
      }
    }
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      boolean isFaulty = brokerId == faultyBrokerId;
      int cleanedOffset = random.nextInt(6);
      List<String> log = new ArrayList<>();
      for (int offset = 0; offset < history.size(); offset++) {
        boolean isSuperseded = !expectedOffsets.contains((long) offset) && offset < cleanedOffset;
        boolean isRemovedWrongly = offset > 0 && isFaulty && isStale && random.nextBoolean();
        if (!isSuperseded && !isRemovedWrongly) {
          log.add(history.get(offset));
        }
      }
      if (isFaulty && !isStale) {
        int index = random.nextInt(log.size());
        int baseOffset = Character.digit(log.get(index).charAt(0), 10) ^ 1 << random.nextInt(3);
        log.set(index, baseOffset + log.get(index).substring(1));
      }
      String end = isFaulty && isStale ? " 5:commit 6:X 8:T 9:commit" : " 5:commit 8:T 9:commit";
      startBroker(parseTransactions(String.join(" ", log) + end)).maxBatchCount =
          2 + random.nextInt(7);
    }

    assertThat(fetchVisibleOffsets(new SourcePosition("", 0, -1)))
        .containsAll(expectedOffsets)
        .doesNotContain(5L, 6L, 7L)
        .doesNotHaveDuplicates();
  }

  private static IntStream listSeeds() {
    return IntStream.range(0, 27);
  }

  /** The leader passes over batch X, whose base offset is corrupt. */
  @ParameterizedTest
  @CsvSource({"0:X", "2:X"})
  void keepsATransactionalBatchWhoseBaseOffsetAnotherReplicaHasLowered(String corruptBatch)
      throws IOException {
    startBroker(parseTransactions("3:a " + corruptBatch + " 8:T 9:commit"));
    startBroker(parseTransactions("3:a 4:X 8:T 9:commit"));
    startBroker(parseTransactions("3:a 4:X 8:T 9:commit"));

    assertThat(fetchVisibleOffsets(createPositionAfter("3:a", 0))).containsExactly(4L, 8L);
  }

  /** The last batch that was read, 2:c, has epoch 1. The replica knows only epochs 0 and 2. */
  @ParameterizedTest
  @CsvSource({
    "5:z, 2, 5, false",
    "5:z, 2, 2, true",
    "5:z, 0, 6, true",
    "2:z, 0, 3, true",
    "2:c, 0, 3, true"
  })
  void continuesIfLogCompactionRemovedTheLastEpoch(
      String nextBatch, int nextEpoch, long epochEndOffset, boolean isTruncated)
      throws IOException {
    List<RecordBatch> log = parseLog("0:a " + nextBatch);
    ((MutableRecordBatch) log.getLast()).setPartitionLeaderEpoch(nextEpoch);
    FakeBroker broker = startBroker(log);
    broker.leaderEpoch = 2;
    broker.divergingEpoch =
        new FetchResponseData.EpochEndOffset().setEpoch(0).setEndOffset(epochEndOffset);

    try (BatchFetcher fetcher = startFetcher(createPositionAfter("2:c", 1))) {
      FetchResult result = waitForResult(fetcher, _ -> true);

      if (isTruncated) {
        assertThat(result).isEqualTo(new FetchResult.Diverged(0, epochEndOffset));
      } else {
        assertThat(result).isInstanceOf(FetchResult.Batches.class);
      }
    }
  }

  /** The stale replica missed the abort of X, so its cleaner removed batch C as superseded. */
  private void startBrokersWithStaleReplica(int staleBrokerId) throws IOException {
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      startBroker(
          parseTransactions(
              brokerId == staleBrokerId
                  ? "0:a 3:commit 4:X 8:T 9:commit"
                  : "0:a 1:C 3:commit 8:T 9:commit"));
    }
  }

  /** Reads up to offset 10. */
  private List<Long> fetchVisibleOffsets(SourcePosition position) {
    List<FetchResult.SourceBatch> batches = new ArrayList<>();
    try (BatchFetcher fetcher = startFetcher(position)) {
      waitForResult(
          fetcher,
          result ->
              result instanceof FetchResult.Batches fetched
                  && batches.addAll(fetched.batches())
                  && batches.getLast().header().nextOffset() == 10);
    }
    return batches.stream()
        .filter(FetchResult.SourceBatch::isVisible)
        .map(batch -> batch.header().baseOffset())
        .toList();
  }

  /** A batch is offset:value, and a value in upper case is transactional. */
  private static List<RecordBatch> parseTransactions(String log) {
    return Stream.of(log.split(" ")).map(CompactedReplicaTest::parseBatch).toList();
  }

  private static RecordBatch parseBatch(String batch) {
    long offset = Character.digit(batch.charAt(0), 10);
    char value = batch.charAt(2);
    if (batch.endsWith("commit")) {
      var marker = new EndTransactionMarker(ControlRecordType.COMMIT, 0);
      return MemoryRecords.withEndTransactionMarker(
              offset, 0, 0, PRODUCER_ID, PRODUCER_EPOCH, marker)
          .firstBatch();
    }
    return Character.isUpperCase(value)
        ? MemoryRecords.withTransactionalRecords(
                offset,
                Compression.NONE,
                PRODUCER_ID,
                PRODUCER_EPOCH,
                value,
                0,
                new SimpleRecord(new byte[] {(byte) value}))
            .firstBatch()
        : parseLog(batch).getFirst();
  }

  private static SourcePosition createPositionAfter(String batch, int lastEpoch) {
    RecordBatch header = parseBatch(batch);
    return new SourcePosition(
        "",
        header.nextOffset(),
        lastEpoch,
        new FetchResult.SourceBatch(header, ByteBuffer.allocate(0), true).createFingerprint());
  }

  private FakeBroker startBroker(List<RecordBatch> log) throws IOException {
    FakeBroker broker = new FakeBroker(brokers);
    broker.log = log;
    brokers.add(broker);
    return broker;
  }

  private BatchFetcher startFetcher(SourcePosition position) {
    var fetcher =
        new BatchFetcher(
            Map.of("bootstrap.servers", brokers.getFirst().getAddress()),
            FakeBroker.TOPIC,
            FakeBroker.TOPIC_ID,
            true,
            _ -> {},
            () -> {});
    fetcher.startPartition(0, position);
    return fetcher;
  }
}
