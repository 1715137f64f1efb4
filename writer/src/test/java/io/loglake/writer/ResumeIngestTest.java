package io.loglake.writer;

import static io.loglake.writer.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.ReusedOffsets;
import io.loglake.core.Futures;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.type.DataType;
import io.loglake.ingest.ReplacedPositions;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.TableProperties;
import io.loglake.ingest.resume.IngestResumer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each table has saved the ids up to {@link #SAVED_COUNT}. Kafka then lost those from {@link
 * #KEPT_COUNT} on, and appended other ids in the same leader epoch. In a user's topic all records
 * have one timestamp, so only their values tell them apart.
 */
class ResumeIngestTest {
  private static final long KEPT_COUNT = 3_001;
  private static final long SAVED_COUNT = 5_000;
  private static final long TOTAL_COUNT = 9_000;
  private static final long PRODUCER_MILLIS = System.currentTimeMillis();
  private static final String EQUAL_RECORD = "{\"id\":0}";
  private static final List<String> OWN_TOPICS =
      List.of("own", "own_deleted", "recreated", "legacy", "untrimmed", "returned", "resumed");
  private static final List<String> USER_TOPICS =
      List.of("plain", "added", "renamed", "unit", "dropped", "deleted", "rejected", "stated");

  private static TestCluster cluster;

  @BeforeAll
  static void rollBackKafka(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, Map.of());
    USER_TOPICS.forEach(name -> cluster.createForeignTopic(name, Map.of()));
    List<String> names = new ArrayList<>(USER_TOPICS);
    names.addAll(OWN_TOPICS);
    names.forEach(ResumeIngestTest::createTable);
    names.forEach(name -> produceRecords(name, 0, KEPT_COUNT));
    createTable("emptied");
    createTable("aborted");
    produceAbortedRecord("aborted");
    produceRecords("aborted", 0, 2);
    cluster.createForeignTopic("ahead", Map.of());
    createTable("ahead");
    produceRecords("ahead", 0, 2);
    produceCopies(
        cluster, "ahead", "invalid", 1, PRODUCER_MILLIS + Duration.ofMinutes(50).toMillis());
    cluster.createForeignTopic("identical", Map.of());
    createTable("identical");
    cluster.createForeignTopic("equal", Map.of());
    createTable("equal");
    produceCopies(cluster, "equal", EQUAL_RECORD, 2, PRODUCER_MILLIS);
    copyDisk(cluster, directory, "copy");
    produceRecords("emptied", 0, 3);
    produceCopies(cluster, "identical", EQUAL_RECORD, 2, PRODUCER_MILLIS);
    produceRecords("aborted", 2, 4);
    produceRecords("ahead", 2, 4);
    produceCopies(cluster, "equal", EQUAL_RECORD, 2, PRODUCER_MILLIS + 1);
    names.forEach(name -> produceRecords(name, KEPT_COUNT, SAVED_COUNT));
    cluster.dropTable("recreated");
    cluster.startWriter("a");
    waitUntil(
        "all rows",
        () ->
            names.stream()
                .allMatch(name -> name.equals("recreated") || getNextOffset(name) == SAVED_COUNT));
    cluster.assertIds("emptied", LongStream.range(0, 3));
    cluster.assertIds("aborted", LongStream.range(0, 4));
    cluster.assertIds("ahead", LongStream.range(0, 4));
    cluster.assertIds("identical", LongStream.of(new long[2]));
    cluster.assertIds("equal", LongStream.of(new long[4]));
    cluster.stopWriter("a");
    restoreDisk(cluster, directory, "copy");
    produceAbortedRecord("aborted");
    produceRecords("aborted", 4, 7);
    produceCopies(cluster, "identical", EQUAL_RECORD, 1, PRODUCER_MILLIS);
    produceRecords("ahead", 4, 7);
    produceCopies(cluster, "equal", EQUAL_RECORD, 3, PRODUCER_MILLIS + 2);
    names.forEach(name -> produceRecords(name, SAVED_COUNT, TOTAL_COUNT));
    createTable("recreated");
    TableSnapshot returned = cluster.getTable("returned");
    long returnedId = returned.getDefinition().tableId();
    new ReplacedPositions(1, returned.getSourcePositions())
        .storePositions(cluster.catalog, returnedId);
    cluster.catalog.resetSourcePositions(
        returnedId, returned.getSourcePositions(), Map.of(0, new SourcePosition("interim", 0, -1)));
    SourcePosition legacy = removeFingerprint("legacy");
    new StoppedPartition(0, legacy, "Kafka truncated the log")
        .publish(cluster.catalog, cluster.getTable("legacy"));
    cluster.startWriter("a");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"own", "plain", "legacy"})
  void continuesAfterTheLastSavedRecord(String name) {
    assertResumeSavesIds(name, LongStream.range(0, TOTAL_COUNT));
  }

  @Test
  void continuesAtTheStartOfALogThatLostAllRecords() {
    assertResumeSavesIds("emptied", LongStream.range(0, 3));

    produceRecords("emptied", 3, 5);

    cluster.assertIds("emptied", LongStream.range(0, 5));
  }

  @Test
  void locatesTheTruncationOfATopicThatReturns() {
    cluster.resumeIngest("returned");

    cluster.assertIds("returned", LongStream.range(0, TOTAL_COUNT));
  }

  @Test
  void ignoresAColumnThatWasAddedSince() {
    cluster.catalog.changeDefinitions(
        batch -> batch.addColumn("added", new ColumnDefinition("extra", DataType.BIGINT, true)));

    assertResumeSavesIds("added", LongStream.range(0, TOTAL_COUNT));
  }

  @Test
  void comparesARenamedColumn() {
    cluster.catalog.changeDefinitions(batch -> batch.renameColumn("renamed", "id", "event_id"));

    assertResumeSavesIds("renamed", LongStream.range(0, TOTAL_COUNT));
  }

  @Test
  void comparesTimesThatWereSavedWithAnotherEpochUnit() {
    cluster.catalog.setTableOptions("unit", Map.of("epoch_unit", "us"));

    assertResumeSavesIds("unit", LongStream.range(0, TOTAL_COUNT));
  }

  @Test
  void comparesRejectedRecords() {
    waitUntilStopped("rejected");

    cluster.resumeIngest("rejected");

    waitUntil(
        "all records", () -> getNextOffset("rejected") == KEPT_COUNT + TOTAL_COUNT - SAVED_COUNT);
    assertThat(
            cluster.getTable("rejected").getRejectedFiles().stream()
                .mapToLong(DataFile::rowCount)
                .sum())
        .isEqualTo(TOTAL_COUNT);
  }

  @Test
  void searchesALogWithAbortedTransactions() {
    assertResumeSavesIds("aborted", LongStream.range(0, 7));
  }

  @Test
  void repeatsNoRejectedRecordOfAProducerWhoseClockIsAhead() {
    assertThatThrownBy(() -> cluster.resumeIngest("ahead"))
        .hasMessageContaining("an offset from 2 to 3");
  }

  @Test
  void requiresAnOffsetIfEqualRecordsReplacedTheLastBatch() {
    assertThatThrownBy(() -> cluster.resumeIngest("equal"))
        .hasMessageContainingAll("equal the rows", "PARTITION p OFFSET n");
  }

  @Test
  void readsAnEqualRecordOfAReusedLeaderEpochFromAStatedOffset() {
    assertThatThrownBy(() -> cluster.resumeIngest("identical"))
        .hasMessageContainingAll("it is at offset 1, unless", "PARTITION p OFFSET n");
    assertThat(getNextOffset("identical")).isEqualTo(2);

    cluster.resumeIngest(cluster.topics, "identical", Map.of(0, 0L));

    cluster.assertIds("identical", LongStream.of(new long[3]));
    assertThat(
            ReusedOffsets.listRanges(
                cluster.catalog, cluster.getTable("identical").getDefinition().tableId()))
        .extracting(ReusedOffsets.Range::startOffset)
        .containsExactly(0L);
  }

  @Test
  void requiresAnOffsetIfADroppedColumnMayHaveDiffered() {
    cluster.catalog.changeDefinitions(batch -> batch.dropColumn("dropped", "nested"));

    assertOffsetIsRequired("dropped");

    cluster.assertIds("dropped", LongStream.range(0, TOTAL_COUNT));
  }

  @Test
  void requiresAnOffsetIfTheRowsOfAUsersTopicWereDeleted() {
    deleteRows("deleted");

    assertOffsetIsRequired("deleted");

    cluster.assertIds("deleted", LongStream.range(SAVED_COUNT, TOTAL_COUNT));
  }

  @Test
  void locatesTheTruncationByAppendTimesIfTheRowsWereDeleted() {
    deleteRows("own_deleted");

    assertResumeSavesIds("own_deleted", LongStream.range(SAVED_COUNT, TOTAL_COUNT));
  }

  @Test
  void stopsAtATruncationBetweenDropTableAndTheNextTable() {
    assertResumeSavesIds("recreated", LongStream.range(SAVED_COUNT, TOTAL_COUNT));
  }

  @Test
  void trimsNoRegrownLogBeforeItsPartitionIsStopped() {
    String stopKey =
        TableProperties.getKeyPrefix(cluster.getTable("untrimmed").getDefinition().tableId())
            + "stopped/";
    Catalog withoutStop =
        WriterTest.intercept(
            Catalog.class,
            cluster.catalog.createClient("a"),
            "getProperties",
            (call, arguments) -> arguments[0].equals(stopKey) ? Map.of() : call.call());
    createTable("trimmed");
    cluster.stopWriter("a");

    cluster.startWriter("a", withoutStop, cluster.store, Map.of("kafka.trim_delay", "0s"));

    // The second trimming shows that a pass over all topics has ended.
    for (long lastId : new long[] {1, 3}) {
      produceRecords("trimmed", lastId - 1, lastId + 1);
      waitUntil("trimming", () -> getLogStart("trimmed") == lastId);
    }
    assertThat(getLogStart("untrimmed")).isZero();
  }

  @Test
  void trimsNothingThatABackupFromBeforeTheResumeWouldReadAgain() {
    waitUntilStopped("resumed");
    cluster.stopWriter("a");
    long backupSnapshotId = cluster.catalog.getBackupSnapshotId();
    cluster.resumeIngest("resumed");
    AtomicBoolean hasBackup = new AtomicBoolean();
    AtomicInteger passCount = new AtomicInteger();
    Catalog withOldBackup =
        WriterTest.intercept(
            Catalog.class,
            cluster.catalog.createClient("a"),
            "getBackupSnapshotId",
            (_, _) -> {
              if (!hasBackup.get()) {
                return 0L;
              }
              passCount.incrementAndGet();
              return backupSnapshotId;
            });
    cluster.startWriter("a", withOldBackup, cluster.store, Map.of("kafka.trim_delay", "0s"));
    waitUntil(
        "the new records",
        () -> getNextOffset("resumed") == KEPT_COUNT + TOTAL_COUNT - SAVED_COUNT);

    hasBackup.set(true);

    waitUntil("the end of a pass", () -> passCount.get() >= 2);
    assertThat(getLogStart("resumed")).isZero();
  }

  @Test
  void rejectsAnOffsetOutsideOfTheLogOrOfARunningPartition() {
    waitUntilStopped("stated");

    assertThatThrownBy(() -> cluster.resumeIngest(cluster.topics, "stated", Map.of(0, TOTAL_COUNT)))
        .hasMessageContaining("Expected an offset from 0 to 7001");
    assertThat(getNextOffset("stated")).isEqualTo(SAVED_COUNT);
    cluster.resumeIngest("stated");
    assertThatThrownBy(() -> cluster.resumeIngest(cluster.topics, "stated", Map.of(0, 0L)))
        .hasMessageContaining("is not stopped");
  }

  @Test
  void addsTheFingerprintToAnIdlePositionOfAnEarlierVersion() {
    createTable("idle");
    produceRecords("idle", 0, 3);
    cluster.assertIds("idle", LongStream.range(0, 3));
    var expected =
        Map.of(0, cluster.getTable("idle").getSourcePositions().get(0).withoutReadSpan());
    cluster.stopWriter("a");
    removeFingerprint("idle");

    cluster.startWriter("a");

    waitUntil(
        "the fingerprint", () -> cluster.getTable("idle").getSourcePositions().equals(expected));
  }

  /**
   * The logs of two unclean elections: epoch 0 ends at offset 5 in the one that was read, and at 8
   * in the current one.
   */
  @Test
  void continuesWithinAnEpochThatIsLongerThanItWasRead(@TempDir Path directory) throws IOException {
    try (TestCluster other = new TestCluster(directory, Map.of())) {
      other.createForeignTopic("events", Map.of());
      other.createTable("events", 1);
      other.produceIds("events", 1, 0, 5);
      copyDisk(other, directory, "follower");
      other.produceIds("events", 1, 5, 8);
      copyDisk(other, directory, "leader");
      restoreDisk(other, directory, "follower");
      copyDisk(other, directory, "short");
      other.produceIds("events", 1, 8, 18);
      other.startWriter("a");
      other.assertIds("events", LongStream.concat(LongStream.range(0, 5), LongStream.range(8, 18)));
      other.stopWriter("a");
      restoreDisk(other, directory, "short");
      other.produceIds("events", 1, 100, 102);
      AtomicBoolean isFirstCheck = new AtomicBoolean(true);
      Runnable replaceLog =
          () -> {
            if (isFirstCheck.getAndSet(false)) {
              Uncheck.run(() -> restoreDisk(other, directory, "leader"));
              other.produceIds("events", 1, 18, 30);
            }
          };
      var resumer = new IngestResumer(other.catalog, other.topics, other.store);

      assertThatThrownBy(() -> resumer.resumePartitions("events", Map.of(), _ -> {}, replaceLog))
          .hasMessageContaining("truncated the log again; retry");
      other.resumeIngest("events");

      other.startWriter("a");
      other.assertIds("events", LongStream.range(0, 30));
    }
  }

  @Test
  void readsEqualRecordsOfALaterLeaderEpoch(@TempDir Path directory) throws IOException {
    try (TestCluster other = new TestCluster(directory, Map.of())) {
      other.createForeignTopic("events", Map.of());
      other.createTable("events", 1);
      produceCopies(other, "events", EQUAL_RECORD, 2, PRODUCER_MILLIS);
      copyDisk(other, directory, "copy");
      produceCopies(other, "events", EQUAL_RECORD, 2, PRODUCER_MILLIS);
      other.startWriter("a");
      other.assertIds("events", LongStream.of(new long[4]));
      other.stopWriter("a");
      restoreDisk(other, directory, "copy");
      // The second start raises the leader epoch above that of the lost records.
      copyDisk(other, directory, "unused");
      produceCopies(other, "events", EQUAL_RECORD, 3, PRODUCER_MILLIS);

      other.resumeIngest("events");

      assertThat(other.getTable("events").getSourcePositions().get(0).nextOffset()).isEqualTo(2);
      other.startWriter("a");
      other.assertIds("events", LongStream.of(new long[7]));
    }
  }

  private static void assertResumeSavesIds(String name, LongStream expectedIds) {
    waitUntilStopped(name);
    assertThat(cluster.resumeIngest(name)).isOne();
    cluster.assertIds(name, expectedIds);
  }

  private static void assertOffsetIsRequired(String name) {
    waitUntilStopped(name);
    assertThatThrownBy(() -> cluster.resumeIngest(name))
        .hasMessageContainingAll("In partition 0", "PARTITION p OFFSET n");
    assertThat(getNextOffset(name)).isEqualTo(SAVED_COUNT);
    cluster.resumeIngest(cluster.topics, name, Map.of(0, KEPT_COUNT));
  }

  private static void waitUntilStopped(String name) {
    waitUntil(
        "the stop of " + name,
        () -> !StoppedPartition.findAll(cluster.catalog, cluster.getTable(name)).isEmpty());
  }

  private static long getLogStart(String name) {
    return cluster
        .topics
        .getOffsets()
        .listOffsets(name, List.of(0), OffsetSpec.earliest(), Duration.ofMinutes(1))
        .get(0);
  }

  private static long getNextOffset(String name) {
    return cluster.getTable(name).getSourcePositions().get(0) instanceof SourcePosition position
        ? position.nextOffset()
        : -1;
  }

  private static SourcePosition removeFingerprint(String name) {
    SourcePosition current = cluster.getTable(name).getSourcePositions().get(0);
    var legacy = new SourcePosition(current.topicId(), current.nextOffset(), current.leaderEpoch());
    cluster.catalog.resetSourcePositions(
        cluster.getTable(name).getDefinition().tableId(), Map.of(0, current), Map.of(0, legacy));
    return legacy;
  }

  private static void deleteRows(String name) {
    cluster.catalog.replaceFiles(
        cluster.getTable(name).getDefinition().tableId(),
        TableChange.Operation.RETENTION,
        cluster.getFiles(name),
        List.of());
    assertThat(cluster.getTable(name).getRowCount()).isZero();
  }

  private static void createTable(String name) {
    cluster.topics.createTopicIfMissing(
        cluster.catalog.createTable(
            name,
            List.of(
                new ColumnDefinition("id", DataType.BIGINT, false),
                new ColumnDefinition("time", DataType.TIMESTAMPTZ, true),
                new ColumnDefinition("nested", DataType.BIGINT, true, false, "$.parent.child")),
            Map.of("kafka_partitions", "1", "epoch_unit", "ms")));
  }

  private static void produceRecords(String name, long startId, long endId) {
    String format =
        name.equals("rejected")
            ? "invalid %d"
            : "{\"id\":%d,\"time\":1800000000000%s,\"parent\":{\"child\":%1$d},\"extra\":1}";
    String timeSuffix = name.equals("unit") && startId >= SAVED_COUNT ? "000" : "";
    LongFunction<byte[]> createValue =
        id -> format.formatted(id, timeSuffix).getBytes(StandardCharsets.UTF_8);
    // A broker that is still creating the partition can reorder concurrent requests.
    try (var producer =
        cluster.createProducer(Map.of("max.in.flight.requests.per.connection", 1))) {
      LongStream.range(startId, endId)
          .mapToObj(
              id ->
                  producer.send(
                      new ProducerRecord<>(name, 0, PRODUCER_MILLIS, null, createValue.apply(id))))
          .toList()
          .forEach(Futures::await);
    }
  }

  private static void produceCopies(
      TestCluster target, String name, String value, int count, long timestampMillis) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    try (var producer = target.createProducer(Map.of())) {
      for (int index = 0; index < count; index++) {
        Futures.await(producer.send(new ProducerRecord<>(name, 0, timestampMillis, null, bytes)));
      }
    }
  }

  private static void produceAbortedRecord(String name) {
    try (var producer = cluster.createProducer(Map.of("transactional.id", name))) {
      producer.initTransactions();
      producer.beginTransaction();
      long offset =
          Futures.await(producer.send(TestCluster.createRecord(name, 0, "{\"id\":-1}"))).offset();
      producer.abortTransaction();
      waitUntil(
          "the abort marker",
          () ->
              cluster
                      .topics
                      .getOffsets()
                      .listOffsets(name, List.of(0), OffsetSpec.latest(), Duration.ofMinutes(1))
                      .getOrDefault(0, 0L)
                  > offset + 1);
    }
  }

  private static void copyDisk(TestCluster target, Path directory, String copyName)
      throws IOException {
    target.stopKafka();
    FileUtils.copyDirectory(
        directory.resolve("kafka").toFile(), directory.resolve(copyName).toFile());
    target.startKafka();
  }

  private static void restoreDisk(TestCluster target, Path directory, String copyName)
      throws IOException {
    target.stopKafka();
    FileUtils.deleteDirectory(directory.resolve("kafka").toFile());
    Files.move(directory.resolve(copyName), directory.resolve("kafka"));
    target.startKafka();
  }
}
