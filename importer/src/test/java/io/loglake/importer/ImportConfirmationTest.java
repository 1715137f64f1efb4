package io.loglake.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.core.Futures;
import io.loglake.core.type.DataType;
import io.loglake.importer.FileImporter.Result;
import io.loglake.ingest.TableProperties;
import io.loglake.writer.TestCluster;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What an import reports if Kafka loses records, and how it continues the imports that earlier
 * versions sent through Kafka. Each test starts without a writer, with id 0 saved and id 1 unsaved.
 */
class ImportConfirmationTest {
  /** The key and the state that the last such version stores for {@link #file}. */
  private static final String STATE_KEY =
      "import/141cfc9842c4b0e3/30c90a295b3743f1479622559eaadc6b389cf66603d5f7143503f83d36fb4be9";

  private static final String STATE_TEMPLATE =
      """
      {"content":{"fileName":"../data/ids.csv","byteCount":9,"startIndex":0,"recordCount":3,"lineNumberHash":2665156120843992057,"prefixHashes":[-5758387447963722834,-497838328086940389,-906133783387891516]},"committed":%s,"pending":%s}""";
  private static final String PROGRESS_TEMPLATE =
      """
      {"transactionCount":%d,"nextIndex":%<d,"rejectedCount":0,"rejectedBitmap":"","topicId":"%s","endOffsets":%s}""";
  private static final AtomicInteger TABLE_SEQUENCE = new AtomicInteger();
  @TempDir private static Path clusterDirectory;
  private static TestCluster cluster;

  private final String tableName = "events_" + TABLE_SEQUENCE.incrementAndGet();
  private Path file;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(clusterDirectory, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTableAndFile(@TempDir Path directory) throws Exception {
    cluster.createTable(tableName, 1);
    cluster.produceIds(tableName, 1, 0, 1);
    cluster.startWriter("writer");
    cluster.assertIds(tableName, LongStream.of(0));
    cluster.stopWriter("writer");
    cluster.produceIds(tableName, 1, 1, 2);
    file = Files.writeString(directory.resolve("ids.csv"), "id\n2\n3\n4\n");
  }

  @AfterEach
  void resetCluster() {
    cluster.reset();
  }

  @Test
  void keepsItsRowsIfKafkaIsRolledBackAndReusesOffsets(@TempDir Path directory) throws Exception {
    try (TestCluster other = new TestCluster(directory, Map.of())) {
      other.createTable("events", 1);
      other.stopKafka();
      FileUtils.copyDirectory(
          directory.resolve("kafka").toFile(), directory.resolve("copy").toFile());
      other.startKafka();
      FileImporter importer = new FileImporter(other.catalog, other.store, other.topics, _ -> {});
      importer.importFiles("events", List.of(file), ImportOptions.DEFAULTS);

      other.stopKafka();
      FileUtils.deleteDirectory(directory.resolve("kafka").toFile());
      Files.move(directory.resolve("copy"), directory.resolve("kafka"));
      other.startKafka();
      other.produceIds("events", 1, 5, 15);
      other.startWriter("writer");

      assertThat(importer.importFiles("events", List.of(file), ImportOptions.DEFAULTS))
          .isEqualTo(new Result(0, 0, 3));
      other.assertIds("events", LongStream.range(2, 15));
    }
  }

  @Test
  void confirmsAnImportAfterRecordsExpiredAndAColumnWasAdded() throws Exception {
    assertThat(importFile()).isEqualTo(new Result(3, 0, 0));
    expireAndResume(2);
    cluster.catalog.addColumn(
        tableName, new Catalog.ColumnDefinition("note", DataType.VARCHAR, true));

    assertThat(importFile()).isEqualTo(new Result(0, 0, 3));
    cluster.assertIds(tableName, LongStream.of(0, 2, 3, 4));
  }

  @Test
  void recognizesAFinishedKafkaImport() throws Exception {
    storeState(PROGRESS_TEMPLATE.formatted(3, "", "{}"), "null");
    expireAndResume(2);

    assertThat(importFile(createRestoredCatalog(), _ -> {})).isEqualTo(new Result(0, 0, 3));
    Files.writeString(file, "5\n", StandardOpenOption.APPEND);
    assertThat(importFile()).isEqualTo(new Result(1, 0, 3));
    Files.writeString(file, "id\n2\n3\n");
    assertThat(importFile()).isEqualTo(new Result(0, 0, 2));
  }

  @Test
  void continuesAnUnfinishedKafkaImportOnceWritersHaveSavedItsRecords() throws Exception {
    storeState(sendRecords(2), "null");
    AtomicBoolean hasWaited = new AtomicBoolean();

    Result result =
        importFile(
            cluster.catalog,
            message -> {
              if (message.contains("not yet saved") && !hasWaited.getAndSet(true)) {
                cluster.startWriter("writer");
              }
            });

    assertThat(hasWaited).isTrue();
    assertThat(result).isEqualTo(new Result(1, 0, 2));
    cluster.assertIds(tableName, LongStream.range(0, 5));
  }

  @Test
  void continuesAKafkaImportThatWasOnlyRegistered() throws Exception {
    String state = STATE_TEMPLATE.formatted(PROGRESS_TEMPLATE.formatted(0, "", "{}"), "null");
    storeProperty(
        "import_registration",
        "{\"key\":\"%s\",\"state\":%s}"
            .formatted(TableProperties.getKeyPrefix(getTableId()) + STATE_KEY, state));

    assertThat(importFile()).isEqualTo(new Result(3, 0, 0));
  }

  @Test
  void refusesAKafkaImportWhoseOffsetsWereReused() {
    storeState(formatProgress(3), "null");
    cluster.produceIds(tableName, 1, 2, 3);
    cluster.produceIds(tableName, 1, 10, 11);
    cluster.produceIds(tableName, 1, 4, 5);
    cluster.startWriter("writer");

    assertThatThrownBy(this::importFile)
        .hasMessageContainingAll("1 of them have no equal row", "--import-id");
  }

  @Test
  void refusesSuchAnImportIfEarlierRowsEqualItsRecords() {
    String topicId = cluster.topics.findTopic(tableName).orElseThrow().topicId();
    storeState(PROGRESS_TEMPLATE.formatted(3, topicId, "{\"0\":8}"), "null");
    cluster.produceIds(tableName, 1, 2, 8);
    cluster.startWriter("writer");

    assertThatThrownBy(this::importFile).hasMessageContaining("other records have their offsets");
  }

  @Test
  void refusesAFileThatMayEndInTheFirstRecordOfAKafkaImport() throws Exception {
    storeState(PROGRESS_TEMPLATE.formatted(3, "", "{}"), "null");
    Files.writeString(file, "id\n7");

    assertThatThrownBy(this::importFile).hasMessageContaining("end it with a line break");
    Files.writeString(file, "\n", StandardOpenOption.APPEND);
    assertThat(importFile()).isEqualTo(new Result(1, 0, 0));
  }

  @Test
  void refusesAKafkaImportWhoseRecordsExpired() throws Exception {
    storeState(sendRecords(3), "null");
    expireAndResume(3);
    cluster.assertIds(tableName, LongStream.of(0, 3, 4));

    assertThatThrownBy(this::importFile).hasMessageContainingAll("lost records", "--import-id");
    Files.writeString(file, "id\n2\n3\n");
    assertThatThrownBy(this::importFile).hasMessageContaining("shorter copy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "another-topic"})
  void refusesAKafkaImportWithInvalidOffsets(String topicId) {
    storeState(PROGRESS_TEMPLATE.formatted(1, topicId, "{\"0\":1}"), "null");

    assertThatThrownBy(this::importFile).hasMessageContainingAll("was replaced", "--import-id");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAKafkaImportByTheOutcomeOfItsPendingTransaction(boolean isCommitted)
      throws Exception {
    storeState(formatProgress(1), formatProgress(2));
    int sentCount = isCommitted ? 2 : 1;
    sendRecords(sentCount);
    cluster.startWriter("writer");

    assertThat(importFile()).isEqualTo(new Result(3 - sentCount, 0, sentCount));
    cluster.assertIds(tableName, LongStream.range(0, 5));
  }

  @Test
  void refusesAKafkaImportWhosePendingTransactionHasExpired() {
    storeState(formatProgress(1), formatProgress(2));

    assertThatThrownBy(this::importFile)
        .hasMessageContainingAll("first 1 records", "is unknown", "--import-id");
  }

  @Test
  void refusesAKafkaImportWhoseProgressARestoreHasLost() {
    storeState(formatProgress(1), "null");
    sendRecords(3);

    assertThatThrownBy(() -> importFile(createRestoredCatalog(), _ -> {}))
        .hasMessageContainingAll("is unknown", "--import-id");
  }

  @Test
  void writersSaveOneCopyOfARecordThatAKafkaImportSentTwice() {
    cluster.catalog.createTable(
        "other",
        List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
        Map.of("kafka_topic", tableName));
    byte[] prefix = "loglake-import-rejected:".getBytes(StandardCharsets.UTF_8);
    byte[] value = "{\"id\":2}".getBytes(StandardCharsets.UTF_8);
    try (var producer = cluster.createProducer(Map.of())) {
      for (byte copyIndex = 0; copyIndex < 2; copyIndex++) {
        ByteBuffer key =
            ByteBuffer.allocate(prefix.length + Long.BYTES + 1)
                .put(prefix)
                .putLong(getTableId())
                .put(copyIndex);
        Futures.await(producer.send(new ProducerRecord<>(tableName, key.array(), value)));
      }
    }
    cluster.produceIds(tableName, 1, 3, 4);

    cluster.startWriter("writer");

    cluster.assertIds(tableName, LongStream.range(0, 4));
    cluster.assertIds("other", LongStream.range(0, 4));
  }

  /** Sends the first {@code count} records of the file, and returns the progress after them. */
  private String sendRecords(int count) {
    cluster.produceIds(tableName, 1, 2, 2 + count);
    String importKey =
        cluster.topics.findTopic(tableName).orElseThrow().topicId()
            + TableProperties.getKeyPrefix(getTableId())
            + STATE_KEY;
    Futures.await(
        cluster
            .topics
            .getAdmin()
            .alterConsumerGroupOffsets(
                "loglake-import-" + Hashing.sha256().hashString(importKey, StandardCharsets.UTF_8),
                Map.of(
                    new TopicPartition(tableName, 0), new OffsetAndMetadata(count, count + ",0,")))
            .all());
    return formatProgress(count);
  }

  /** Each of the {@code count} records has a transaction of its own. */
  private String formatProgress(int count) {
    String topicId = cluster.topics.findTopic(tableName).orElseThrow().topicId();
    return PROGRESS_TEMPLATE.formatted(count, topicId, "{\"0\":" + (2 + count) + "}");
  }

  private void storeState(String committed, String pending) {
    storeProperty(STATE_KEY, STATE_TEMPLATE.formatted(committed, pending));
  }

  private void storeProperty(String name, String value) {
    cluster.catalog.compareAndSetProperty(
        TableProperties.getKeyPrefix(getTableId()) + name,
        0,
        "{\"formatVersion\":1,\"value\":" + value + "}");
  }

  private long getTableId() {
    return cluster.getTable(tableName).getDefinition().tableId();
  }

  private static Catalog createRestoredCatalog() {
    return Reflection.newProxy(
        Catalog.class,
        (_, method, arguments) ->
            method.getName().equals("isRestored")
                ? true
                : method.invoke(cluster.catalog, arguments));
  }

  private void expireAndResume(long logStartOffset) {
    var offsets =
        Map.of(new TopicPartition(tableName, 0), RecordsToDelete.beforeOffset(logStartOffset));
    Futures.await(cluster.topics.getAdmin().deleteRecords(offsets).all());
    cluster.startWriter("writer");
    TestCluster.waitUntil(
        "a stopped partition",
        () -> cluster.admin.listPartitions().getFirst().state().equals("stopped"));
    assertThat(cluster.resumeIngest(tableName)).isEqualTo(1);
  }

  private Result importFile() throws Exception {
    return importFile(cluster.catalog, _ -> {});
  }

  private Result importFile(Catalog catalog, Consumer<String> messageConsumer) throws Exception {
    return new FileImporter(catalog, cluster.store, cluster.topics, messageConsumer)
        .importFiles(tableName, List.of(file), ImportOptions.DEFAULTS);
  }
}
