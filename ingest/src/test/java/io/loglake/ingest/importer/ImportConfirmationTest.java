package io.loglake.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.core.Futures;
import io.loglake.ingest.TestCluster;
import io.loglake.ingest.importer.FileImporter.Result;
import io.loglake.testing.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What an import reports if Kafka loses records before it has seen their commit. Each test starts
 * without a writer, with id 0 saved and id 1 unsaved; the file's ids 2 to 4 equal their offsets.
 */
class ImportConfirmationTest {
  @TempDir private Path directory;
  private TestCluster cluster;
  private Path file;

  @BeforeEach
  void createTableAndFile() throws Exception {
    cluster = new TestCluster(directory, Map.of());
    cluster.createTable("events", 1);
    cluster.produceIds("events", 1, 0, 1);
    cluster.startWriter("writer");
    cluster.assertIds("events", LongStream.of(0));
    cluster.stopWriter("writer");
    cluster.produceIds("events", 1, 1, 2);
    file = Files.writeString(directory.resolve("ids.csv"), "id\n2\n3\n4\n");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"true,5", "false,3"})
  void refusesAnInterruptedImportWhoseRecordsExpired(boolean isPending, long logStartOffset) {
    interruptImport(isPending);
    expireAndResume(logStartOffset);

    assertRefused(() -> importFile(cluster.catalog));
    assertRefused(() -> importFile(cluster.catalog));
  }

  @Test
  void failsAWaitingImportWhoseRecordsExpired() {
    assertRefused(() -> importFile(interceptCommittedWrite(false, () -> expireAndResume(5))));
  }

  @Test
  void confirmsAnImportIfOnlyEarlierRecordsExpired() throws Exception {
    Files.writeString(file, "id\n2\n2\n4\n");
    interruptImport(false);
    expireAndResume(2);

    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(0, 0, 3));
    cluster.assertIds("events", LongStream.of(0, 2, 2, 4));
  }

  @Test
  @ExpectedFailure("N205")
  void confirmsSuchAnImportAfterItsSavedRecordsExpiredToo() {
    interruptImport(false);
    expireAndResume(2);
    cluster.assertIds("events", LongStream.of(0, 2, 3, 4));
    deleteRecords(5);

    assertThatCode(() -> importFile(cluster.catalog)).doesNotThrowAnyException();
  }

  @Test
  void failsAWaitingImportWhoseTopicIsReplaced() {
    Catalog catalog =
        interceptCommittedWrite(
            false,
            () -> {
              replaceTopic();
              cluster.produceIds("events", 1, 10, 20);
              resumeIngest();
            });

    assertRefused(() -> importFile(catalog));
    assertRefused(() -> importFile(cluster.catalog));
  }

  @Test
  void confirmsRecordsThatWereSavedBeforeTheTopicWasReplaced() throws Exception {
    interruptImport(false);
    cluster.startWriter("writer");
    cluster.assertIds("events", LongStream.range(0, 5));
    cluster.stopWriter("writer");
    replaceTopic();
    resumeIngest();

    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(0, 0, 3));
  }

  @Test
  void refusesAnImportWhoseRecordsWereTruncated() throws Exception {
    copyKafkaDisk();
    cluster.produceIds("events", 1, 9, 10);
    cluster.startWriter("writer");
    cluster.assertIds("events", LongStream.of(0, 1, 9));
    cluster.stopWriter("writer");
    interruptImport(false);
    rollBackKafkaAndReuseOffsets();
    resumeIngest();

    assertRefused(() -> importFile(cluster.catalog));
  }

  @Test
  @ExpectedFailure("N205")
  void refusesSuchAnImportIfTheTruncationStopsNoPartition() throws Exception {
    copyKafkaDisk();
    interruptImport(false);
    rollBackKafkaAndReuseOffsets();
    cluster.startWriter("writer");

    assertRefused(() -> importFile(cluster.catalog));
  }

  @Test
  void failsIfTheTableIsRecreatedDuringTheImport() {
    FileImporter importer =
        new FileImporter(
            cluster.catalog,
            cluster.topics,
            message -> {
              if (message.startsWith("Waiting") && cluster.getTable("events").getRowCount() == 1) {
                cluster.catalog.dropTable("events");
                replaceTopic();
                cluster.createTable("events", 1);
                cluster.produceIds("events", 1, 10, 20);
                cluster.startWriter("writer");
              }
            });

    assertThatThrownBy(() -> importer.importFiles("events", List.of(file), ImportOptions.DEFAULTS))
        .hasMessageContaining("was dropped");
  }

  private static void assertRefused(ThrowingCallable importCall) {
    assertThatThrownBy(importCall).hasMessageContainingAll("not all may be saved", "--import-id");
  }

  private void copyKafkaDisk() throws Exception {
    cluster.stopKafka();
    FileUtils.copyDirectory(
        directory.resolve("kafka").toFile(), directory.resolve("copy").toFile());
    cluster.startKafka();
  }

  private void rollBackKafkaAndReuseOffsets() throws Exception {
    cluster.stopKafka();
    FileUtils.deleteDirectory(directory.resolve("kafka").toFile());
    Files.move(directory.resolve("copy"), directory.resolve("kafka"));
    cluster.startKafka();
    cluster.produceIds("events", 1, 10, 20);
  }

  private void replaceTopic() {
    Futures.await(cluster.topics.getAdmin().deleteTopics(List.of("events")).all());
    TestCluster.waitUntil("topic deletion", () -> cluster.topics.findTopic("events").isEmpty());
    cluster.createForeignTopic("events", Map.of());
  }

  private void deleteRecords(long logStartOffset) {
    var offsets =
        Map.of(new TopicPartition("events", 0), RecordsToDelete.beforeOffset(logStartOffset));
    Futures.await(cluster.topics.getAdmin().deleteRecords(offsets).all());
  }

  private void expireAndResume(long logStartOffset) {
    deleteRecords(logStartOffset);
    resumeIngest();
  }

  private void resumeIngest() {
    cluster.startWriter("writer");
    TestCluster.waitUntil(
        "a stopped partition",
        () -> cluster.admin.listPartitions().getFirst().state().equals("stopped"));
    assertThat(cluster.admin.resumePartitions("events", _ -> {})).isEqualTo(1);
  }

  private void interruptImport(boolean isPending) {
    Executable failure =
        () -> {
          throw new IllegalStateException("Injected failure");
        };
    Catalog catalog = interceptCommittedWrite(isPending, failure);
    assertThatThrownBy(() -> importFile(catalog)).hasMessageEndingWith("Injected failure");
  }

  /**
   * Runs {@code action} before or after the third write of the state, which follows Kafka's commit.
   */
  private Catalog interceptCommittedWrite(boolean isBeforeWrite, Executable action) {
    AtomicInteger writeCount = new AtomicInteger();
    return Reflection.newProxy(
        Catalog.class,
        (_, method, arguments) -> {
          boolean isCommittedWrite =
              method.getName().equals("compareAndSetProperty")
                  && arguments[0].toString().contains("/import/")
                  && writeCount.incrementAndGet() == 3;
          if (isCommittedWrite && isBeforeWrite) {
            action.execute();
          }
          Object result = method.invoke(cluster.catalog, arguments);
          if (isCommittedWrite && !isBeforeWrite) {
            action.execute();
          }
          return result;
        });
  }

  private Result importFile(Catalog catalog) throws Exception {
    return new FileImporter(catalog, cluster.topics, _ -> {})
        .importFiles("events", List.of(file), ImportOptions.DEFAULTS);
  }
}
