package io.loglake.ingest.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.SourcePosition.Fingerprint;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In a log, a batch is written baseOffset:values, with one character for each record. */
class BatchFetcherTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final List<FakeBroker> brokers = new CopyOnWriteArrayList<>();
  private final Map<String, Object> properties = new HashMap<>();

  @AfterEach
  void stopBrokers() throws IOException {
    for (FakeBroker broker : brokers) {
      broker.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void switchesFromADeposedLeaderToItsSuccessor(int lastEpoch) throws IOException {
    startBroker("0:a");
    FakeBroker successor = startBroker("0:a 1:b 2:c");
    successor.leaderId = 1;
    successor.leaderEpoch = 1;

    try (BatchFetcher fetcher = startFetcher(2, lastEpoch, false)) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(2L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void reportsNoMissingOffsetWhileAnInSyncFollowerIsUnreachable(int lastEpoch) throws IOException {
    startBroker("0:a");
    startBroker("0:a");
    startBroker("0:a 1:b").close();

    try (BatchFetcher fetcher = startFetcher(2, lastEpoch, false)) {
      assertThat(waitForResult(fetcher, _ -> true)).isInstanceOf(FetchResult.Failed.class);
    }
  }

  @Test
  void switchesFromAnIdleDeposedLeaderToItsSuccessor() throws IOException {
    startBroker("0:a");
    FakeBroker successor = startBroker("0:a 1:b");
    successor.leaderId = 1;
    successor.leaderEpoch = 1;

    try (BatchFetcher fetcher = startFetcher(1, 0, false)) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(1L);
    }
  }

  @Test
  void reportsAMissingOffsetOfAConfirmedLeader() throws IOException {
    startBroker("0:a");
    startBroker("0:a");

    try (BatchFetcher fetcher = startFetcher(2, -1, false)) {
      assertThat(waitForResult(fetcher, result -> !(result instanceof FetchResult.Failed)))
          .isEqualTo(new FetchResult.OutOfRange(0));
    }
  }

  @Test
  void reportsAMissingOffsetOfTheOnlyReplica() throws IOException {
    startBroker("0:a");

    try (BatchFetcher fetcher = startFetcher(2, -1, false)) {
      assertThat(waitForResult(fetcher, result -> !(result instanceof FetchResult.Failed)))
          .isEqualTo(new FetchResult.OutOfRange(0));
    }
  }

  @Test
  void reportsAnExpiredOffsetOfAConfirmedLeader() throws IOException {
    startBroker("3:d").logStartOffset = 3;
    startBroker("3:d").logStartOffset = 3;

    try (BatchFetcher fetcher = startFetcher(2, -1, false)) {
      assertThat(waitForResult(fetcher, result -> !(result instanceof FetchResult.Failed)))
          .isEqualTo(new FetchResult.OutOfRange(0));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void reportsATruncationIfTheLogGrowsBeforeTheFollowerConfirms(int lastEpoch) throws IOException {
    FakeBroker leader = startBroker("0:a");
    FakeBroker follower = startBroker("0:a");
    leader.leaderEpoch = 1;

    try (BatchFetcher fetcher = startFetcher(createPositionAfter("1:b", lastEpoch), false)) {
      waitForFailure(fetcher, "broker 1");
      leader.log = follower.log = parseLog("0:a 1:x 2:y");
      follower.leaderEpoch = 1;

      assertThat(waitForResult(fetcher, result -> !(result instanceof FetchResult.Failed)))
          .isEqualTo(new FetchResult.Diverged(0, 1));
    }
  }

  @Test
  void reportsATruncationIfTheLeaderEpochChangesBeforeTheFollowerConfirms() throws IOException {
    FakeBroker leader = startBroker("0:a");
    FakeBroker follower = startBroker("0:a");
    leader.leaderEpoch = 1;

    try (BatchFetcher fetcher = startFetcher(createPositionAfter("1:b", -1), false)) {
      waitForFailure(fetcher, "broker 1");
      leader.log = follower.log = parseLog("0:a 1:x 2:y");
      leader.leaderEpoch = follower.leaderEpoch = 2;

      assertThat(waitForResult(fetcher, result -> !(result instanceof FetchResult.Failed)))
          .isEqualTo(new FetchResult.Diverged(0, 1));
    }
  }

  /** The record before offset 3 is compacted. */
  @ParameterizedTest
  @CsvSource({"2, 0, 1:b", "3, -1, 3:def", "4, 0, 3:def", "6, 0, 3:def"})
  void fetchesTheFingerprintOfAPosition(long offset, int expectedEpoch, String expectedBatch)
      throws IOException {
    try (LogReader reader = openReaderOfTrimmedLog()) {
      assertThat(reader.fetchPosition(0, offset, 1))
          .isEqualTo(
              new SourcePosition(
                  FakeBroker.TOPIC_ID.toString(),
                  offset,
                  expectedEpoch,
                  createPositionAfter(expectedBatch, 0).fingerprint()));
    }
  }

  @Test
  void fetchesNoBatchOutsideOfTheLog() throws IOException {
    try (LogReader reader = openReaderOfTrimmedLog()) {
      assertThat(reader.fetchPosition(0, 1, 1).fingerprint()).isEqualTo(Fingerprint.ofLogStart(1));
      assertThat(reader.fetchPositions(Map.of(0, 7L), Map.of())).isEmpty();
      assertThatThrownBy(() -> reader.fetchPosition(0, 8, 1)).hasMessageContaining("retry");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0:a 1:x 2:y", "0:a 1:xy 3:z", "0:a 1:x"})
  void reportsAReusedLeaderEpochAfterAReconnect(String newLog) throws IOException {
    FakeBroker broker = startBroker("0:a 1:b");

    try (BatchFetcher fetcher = startFetcher(0, -1, false)) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L, 1L);
      broker.restartWithLog(parseLog(newLog));

      assertThat(waitForResult(fetcher, result -> !(result instanceof FetchResult.Failed)))
          .isEqualTo(new FetchResult.Diverged(0, 1));
    }
  }

  /** The last metadata of a broker that shuts down can have no leader, which is id -1. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0})
  void throwsIfTheLeaderEpochWentBack(int lastLeaderId) throws IOException {
    FakeBroker broker = startBroker("0:a");
    broker.partitionCount = 2;
    broker.leaderId = lastLeaderId;
    broker.leaderEpoch = 2;

    try (BatchFetcher fetcher = startFetcher(0, -1, false)) {
      fetcher.startPartition(1, new SourcePosition("", 0, -1));
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L);
      fetcher.stopPartition(1);
      broker.leaderEpoch = 1;
      broker.leaderId = 0;

      assertThatThrownBy(() -> fetchBaseOffsets(fetcher)).hasMessageContaining("went back");
    }
  }

  @Test
  void reportsALogThatStartsBelowAPositionAtItsStart() throws IOException {
    startBroker("0:a 1:x 2:y");

    try (BatchFetcher fetcher =
        startFetcher(new SourcePosition("", 2, -1, Fingerprint.ofLogStart(2)), false)) {
      assertThat(waitForResult(fetcher, result -> !(result instanceof FetchResult.Failed)))
          .isEqualTo(new FetchResult.Diverged(0, 2));
    }
  }

  @ParameterizedTest
  @CsvSource({"0:a 1:b 2:c, 0", "0:a 2:c, 0", "2:c, 2"})
  void continuesIfTheLastBatchIsIntactCompactedOrTrimmed(String log, long logStartOffset)
      throws IOException {
    startBroker(log).logStartOffset = logStartOffset;

    try (BatchFetcher fetcher = startFetcher(createPositionAfter("1:b", 0), true)) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(2L);
    }
  }

  @Test
  void reportsEmptyResponsesAsADelay() throws IOException {
    FakeBroker broker = startBroker("0:a");
    broker.omitsRecords = true;

    try (BatchFetcher fetcher = startFetcher(0, -1, false)) {
      assertThat(
              waitForResult(fetcher, result -> result.toString().contains("offset 0")).toString())
          .contains("delays")
          .doesNotContain("corrupt");
      broker.omitsRecords = false;

      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L);
    }
  }

  /** Batch b was at offset 5, or the saved batch d at offset 3. */
  @ParameterizedTest
  @ValueSource(strings = {"0:a 3:d 1:b 6:z", "0:a 7:d 9:z"})
  void rejectsAShiftedBaseOffsetInACompactedLogOfTheOnlyReplica(String log) throws IOException {
    startBroker(log);

    assertCorruptionIsReported(createPositionAfter("3:d", 0), true);
  }

  @Test
  void refetchesTheLastBatchAtAGapOfTheOnlyReplica() throws IOException {
    FakeBroker broker = startBroker("0:a 1:b");

    try (BatchFetcher fetcher = startFetcher(0, -1, true)) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L, 1L);
      broker.log = parseLog("0:a 1:b 0:c 6:z");

      waitForFailure(fetcher, "corrupt header");
    }
  }

  @Test
  void continuesToFetchWhileAnotherPartitionsLeaderRefusesTheLogin() throws IOException {
    FakeBroker leader = startBroker("0:a");
    FakeBroker otherLeader = startBroker("0:a");
    leader.partitionCount = 2;
    otherLeader.refusesLogins = true;

    try (BatchFetcher fetcher = startSaslFetcher(1)) {
      fetcher.startPartition(1, new SourcePosition("", 0, -1));
      waitForFailure(fetcher, "Authentication failed");
      leader.log = parseLog("0:a 1:b");

      assertThat(fetchBaseOffsets(fetcher)).containsExactly(1L);
      assertThat(fetcher.needsNewCredentials()).isTrue();
    }
  }

  @Test
  void continuesToFetchWhileAFollowerRefusesTheLogin() throws IOException {
    FakeBroker leader = startBroker("0:a");
    FakeBroker follower = startBroker("0:a");
    follower.refusesLogins = true;

    try (BatchFetcher fetcher = startSaslFetcher(0)) {
      // The client logs in again only after it has handled the first refusal.
      for (int attempt = 0; follower.loginCount.get() < 2; attempt++) {
        assertThat(attempt).isLessThan(400);
        fetcher.startPartition(0, new SourcePosition("", 0, -1));
        assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L);
        fetcher.startPartition(0, new SourcePosition("", 1, 0));
        waitForResult(fetcher, FetchResult.Idle.class::isInstance);
      }
      leader.log = parseLog("0:a 1:b");

      assertThat(fetchBaseOffsets(fetcher)).containsExactly(1L);
    }
  }

  @Test
  void throwsIfALoginIsRefusedWhileNoLeaderIsKnown() throws IOException {
    FakeBroker broker = startBroker("0:a");
    broker.leaderId = -1;
    broker.maxLoginCount = 1;

    try (BatchFetcher fetcher = startSaslFetcher(0)) {
      assertThatThrownBy(() -> fetchBaseOffsets(fetcher))
          .isInstanceOf(AuthenticationException.class);
    }
  }

  @Test
  void throwsIfALoginIsRefusedWhileTheKnownLeaderIsDown() throws IOException {
    FakeBroker follower = startBroker("0:a");
    follower.leaderId = 1;
    follower.maxLoginCount = 1;
    startBroker("0:a").close();

    try (BatchFetcher fetcher = startSaslFetcher(0)) {
      assertThatThrownBy(() -> fetchBaseOffsets(fetcher))
          .isInstanceOf(AuthenticationException.class);
    }
  }

  @Test
  void reportsATruncationWithoutFetchVersion12() throws IOException {
    FakeBroker broker = startBroker("0:a");
    broker.maxFetchVersion = 11;
    broker.leaderEpoch = 1;
    broker.log = parseLogWithEpochs("0:a 1:x 2:y", 0, 1, 1);

    try (BatchFetcher fetcher = startFetcher(createPositionAfter("1:b", 0), false)) {
      assertThat(waitForResult(fetcher, result -> !(result instanceof FetchResult.Failed)))
          .isEqualTo(new FetchResult.Diverged(0, 1));
    }
  }

  @Test
  void retriesAProbeOfAFollowerThatRefusesTheLogin() throws IOException {
    startBroker("0:a");
    FakeBroker follower = startBroker("0:a");
    follower.refusesLogins = true;

    try (BatchFetcher fetcher = startSaslFetcher(2)) {
      waitForFailure(fetcher, "Authentication failed");
      follower.refusesLogins = false;

      assertThat(waitForResult(fetcher, result -> !(result instanceof FetchResult.Failed)))
          .isEqualTo(new FetchResult.OutOfRange(0));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void throwsIfTheBootstrapServerOrTheLeaderRefusesTheLogin(int brokerId) throws IOException {
    startBroker("0:a").leaderId = 1;
    startBroker("0:a").leaderId = 1;
    brokers.get(brokerId).refusesLogins = true;

    try (BatchFetcher fetcher = startSaslFetcher(0)) {
      assertThatThrownBy(() -> fetchBaseOffsets(fetcher))
          .isInstanceOf(AuthenticationException.class);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0:abc 2:def 5:g, 3",
    "0:ab 3:cde 6:f, 5",
    "0:ab 3:c 4:d, 3",
    "0:a 0:bcd 3:e, 1",
    "0:abc 2:d 3:e 4:f, 3"
  })
  void rejectsACorruptBaseOffsetAfterWhichTheOnlyReplicaAppended(String log, long position)
      throws IOException {
    startBroker(log);

    assertCorruptionIsReported(new SourcePosition("", position, 0), false);
  }

  /** Batch gh was at offset 6. A reported truncation would make RESUME INGEST skip it. */
  @Test
  @ExpectedFailure(value = "N149", message = "FetchResult.OutOfRange")
  void rejectsALastBatchThatWasLoweredBelowThePosition() throws IOException {
    startBroker("0:abc 3:def 2:gh");

    assertCorruptionIsReported(createPositionAfter("3:def", 0), false);
  }

  /** Batch def was at offset 3. The responses equal those of a log trimmed within a batch. */
  @Test
  void rejectsSuchABaseOffsetIfThePrecedingBatchIsTrimmed() throws IOException {
    startBroker("0:abc 2:def 5:g").logStartOffset = 3;

    assertCorruptionIsReported(createPositionAfter("0:abc", 0), false);
  }

  @ParameterizedTest
  @CsvSource({
    "0:abc 3:def 6:g, 0, 1, false, 0",
    "0:abc 3:def 6:g, 0, 3, false, 3",
    "0:abc 3:def 6:g, 0, 5, false, 3",
    "0:abc 3:def 6:g, 3, 3, false, 3",
    "0:abc 3:def 6:g, 3, 5, false, 3",
    "0:abc 3:def 6:g, 4, 5, false, 3",
    "0:a 3:def 6:g, 0, 4, true, 3",
    "0:a 3:def 6:g, 0, 2, true, 3"
  })
  void acceptsTheIntactFirstBatchOfTheOnlyReplica(
      String log, long logStartOffset, long position, boolean allowsGaps, long expectedOffset)
      throws IOException {
    startBroker(log).logStartOffset = logStartOffset;

    try (BatchFetcher fetcher = startFetcher(position, 0, allowsGaps)) {
      assertThat(fetchBaseOffsets(fetcher)).startsWith(expectedOffset);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0:a 1:b 6:y 7:z, 0:a 5:b 6:y 7:z, 4, 6",
    "0:a 1:b 6:y 7:z, 0:a 5:b 6:y 7:z, 5, 6",
    "0:a 1:b 2:c 3:d 9:e 900:z, 0:a 1:b 2:c 3:d 521:e 900:z, 500, 900",
    "0:a 5:b 6:y 7:z, 0:a 1:b 6:y 7:z, 4, 5"
  })
  void outvotesAReplicaWhoseBatchMovedAcrossThePosition(
      String intactLog, String corruptLog, long position, long expectedOffset) throws IOException {
    for (int index = 0; index < 3; index++) {
      startBroker(intactLog);
    }

    for (FakeBroker broker : brokers) {
      broker.log = parseLog(corruptLog);
      try (BatchFetcher fetcher = startFetcher(position, 0, true)) {
        assertThat(fetchBaseOffsets(fetcher)).startsWith(expectedOffset);
      }
      broker.log = parseLog(intactLog);
    }
  }

  @Test
  void stallsIfTwoReplicasHaveABatchOnDifferentSidesOfThePosition() throws IOException {
    startBroker("0:a 1:b 6:z");
    startBroker("0:a 5:b 6:z");

    try (BatchFetcher fetcher = startFetcher(4, 0, true)) {
      for (int attempt = 0; attempt < 3; attempt++) {
        assertThat(waitForResult(fetcher, _ -> true)).isInstanceOf(FetchResult.Failed.class);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0:a 1:b 6:z, 0:a 1:b 5:x 6:z",
    "6:z, 5:x 6:z",
    "6:z, 1:x 5:x 6:z",
    "0:a 1:b 1:x 6:z, 0:a 1:b 5:x 6:z"
  })
  void acceptsAnUnreadBatchThatOnlyTheFollowerServes(String leaderLog, String followerLog)
      throws IOException {
    startBroker(leaderLog);
    startBroker(followerLog);

    try (BatchFetcher fetcher = startFetcher(4, 0, true)) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(5L, 6L);
    }
  }

  /** Batch b was at offset 5. The log equals an intact compacted one. */
  @Test
  @ExpectedFailure(value = "N35", message = "FetchResult.Batches")
  void rejectsAShiftedBaseOffsetIfLogCompactionRemovedTheLastBatch() throws IOException {
    startBroker("0:a 1:b 6:z");

    assertCorruptionIsReported(createPositionAfter("3:d", 0), true);
  }

  @Test
  void rejectsAnAlreadyReadBatchInAGapThatAppearsDuringASession() throws IOException {
    for (int index = 0; index < 3; index++) {
      startBroker("0:a 1:b 2:c");
    }

    try (BatchFetcher fetcher = startFetcher(0, -1, true)) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L, 1L, 2L);
      brokers.get(2).log = parseLog("0:a 1:b 6:z");
      brokers.get(1).log = parseLog("0:a 5:b 6:z");
      brokers.get(0).log = parseLog("0:a 1:b 6:z");

      assertThat(fetchBaseOffsets(fetcher)).containsExactly(6L);
    }
  }

  @Test
  void confirmsLaterGapsWithTheFollowerThatAnswered() throws IOException {
    for (int index = 0; index < 3; index++) {
      startBroker("0:a 2:b 4:c 6:d 8:e 10:f");
    }
    brokers.get(1).close();

    try (BatchFetcher fetcher = startFetcher(0, -1, true)) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L, 2L, 4L);
      assertThat(waitForResult(fetcher, _ -> true)).isInstanceOf(FetchResult.Batches.class);
    }
  }

  /** Each failed connection costs a connection timeout if the follower's packets are dropped. */
  @Test
  void fetchesLaterGapsWithoutWaitingForTheOnlyFollowerAgain() throws IOException {
    for (int index = 0; index < 2; index++) {
      startBroker("0:a 2:b 4:c 6:d 8:e 10:f");
    }
    brokers.get(1).close();

    try (BatchFetcher fetcher = startFetcher(0, -1, true)) {
      assertThat(fetchBaseOffsets(fetcher)).containsExactly(0L, 2L, 4L);
      assertThat(waitForResult(fetcher, _ -> true)).isInstanceOf(FetchResult.Batches.class);
    }
  }

  private LogReader openReaderOfTrimmedLog() throws IOException {
    FakeBroker broker = startBroker("1:b 3:def");
    broker.logStartOffset = 1;
    broker.leaderEpoch = 2;
    return new LogReader(
        Map.of("bootstrap.servers", broker.getAddress()),
        FakeBroker.TOPIC,
        FakeBroker.TOPIC_ID.toString(),
        TIMEOUT);
  }

  private FakeBroker startBroker(String log) throws IOException {
    FakeBroker broker = new FakeBroker(brokers);
    broker.log = parseLog(log);
    brokers.add(broker);
    return broker;
  }

  private BatchFetcher startFetcher(long position, int lastEpoch, boolean allowsGaps) {
    return startFetcher(new SourcePosition("", position, lastEpoch), allowsGaps);
  }

  private BatchFetcher startFetcher(SourcePosition position, boolean allowsGaps) {
    properties.put("bootstrap.servers", brokers.getFirst().getAddress());
    properties.put("metadata.max.age.ms", 1_000);
    var fetcher =
        new BatchFetcher(
            properties, FakeBroker.TOPIC, FakeBroker.TOPIC_ID, allowsGaps, _ -> {}, () -> {});
    fetcher.startPartition(0, position);
    return fetcher;
  }

  private BatchFetcher startSaslFetcher(long position) {
    properties.put("security.protocol", "SASL_PLAINTEXT");
    properties.put("sasl.mechanism", "PLAIN");
    properties.put(
        "sasl.jaas.config",
        PlainLoginModule.class.getName() + " required username=\"reader\" password=\"secret\";");
    return startFetcher(position, -1, false);
  }

  private static void waitForFailure(BatchFetcher fetcher, String expectedText) {
    waitForResult(
        fetcher,
        result ->
            result instanceof FetchResult.Failed failed && failed.cause().contains(expectedText));
  }

  private void assertCorruptionIsReported(SourcePosition position, boolean allowsGaps) {
    try (BatchFetcher fetcher = startFetcher(position, allowsGaps)) {
      assertThat(
              waitForResult(
                  fetcher,
                  result ->
                      !(result instanceof FetchResult.Failed failed)
                          || failed.cause().contains("corrupt")))
          .isInstanceOf(FetchResult.Failed.class);
    }
  }

  static List<Long> fetchBaseOffsets(BatchFetcher fetcher) {
    FetchResult fetched =
        waitForResult(
            fetcher,
            result ->
                !(result instanceof FetchResult.Failed || result instanceof FetchResult.Idle));
    assertThat(fetched).isInstanceOf(FetchResult.Batches.class);
    return ((FetchResult.Batches) fetched)
        .batches().stream().map(batch -> batch.header().baseOffset()).toList();
  }

  static FetchResult waitForResult(BatchFetcher fetcher, Predicate<FetchResult> filter) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      for (FetchResult result : fetcher.pollResults(Duration.ofMillis(10), () -> true)) {
        if (filter.test(result)) {
          return result;
        }
      }
    }
    throw new IllegalStateException("No matching fetch result within " + TIMEOUT);
  }

  private static SourcePosition createPositionAfter(String batch, int lastEpoch) {
    RecordBatch header = parseLog(batch).getFirst();
    return new SourcePosition(
        "",
        header.nextOffset(),
        lastEpoch,
        new FetchResult.SourceBatch(header, ByteBuffer.allocate(0), true).createFingerprint());
  }

  static List<RecordBatch> parseLog(String log) {
    return Stream.of(log.split(" ")).map(batch -> createBatch(batch.split(":"))).toList();
  }

  private static List<RecordBatch> parseLogWithEpochs(String log, int... leaderEpochs) {
    List<RecordBatch> batches = parseLog(log);
    for (int index = 0; index < leaderEpochs.length; index++) {
      ((MutableRecordBatch) batches.get(index)).setPartitionLeaderEpoch(leaderEpochs[index]);
    }
    return batches;
  }

  private static RecordBatch createBatch(String[] fields) {
    SimpleRecord[] records =
        fields[1]
            .chars()
            .mapToObj(
                value ->
                    new SimpleRecord(
                        fields.length > 2 ? Long.parseLong(fields[2]) : RecordBatch.NO_TIMESTAMP,
                        new byte[] {(byte) value}))
            .toArray(SimpleRecord[]::new);
    return MemoryRecords.withRecords(Long.parseLong(fields[0]), Compression.NONE, 0, records)
        .firstBatch();
  }
}
