package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.loglake.core.Futures;
import io.loglake.kafka.log.SegmentFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.commons.io.FileUtils;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** A start trusts no metadata file or state file of the only controller, node 1. */
class MetadataRepairTest {
  private static final String SEGMENT = "log/__cluster_metadata-0/%020d.log".formatted(0);
  private static final String ELECTION_FILE = "log/__cluster_metadata-0/quorum-state";
  private static final String TOPIC_ID_FILE = "log/events-0/partition.metadata";

  @TempDir private Path directory;
  private KafkaTestCluster cluster;

  @BeforeEach
  void startController() throws IOException {
    cluster = new KafkaTestCluster(directory, 1);
    cluster.startControllers();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void restoresAChangedTopicId() throws IOException {
    produceAndStop(List.of(1));
    String content = readText(TOPIC_ID_FILE);
    int index = content.length() - 10;
    char replacement = content.charAt(index) == 'a' ? 'A' : 'a';
    writeText(
        TOPIC_ID_FILE, content.substring(0, index) + replacement + content.substring(index + 1));

    startAndCheckRecords();

    assertThat(readText(TOPIC_ID_FILE)).isEqualTo(content);
  }

  @Test
  void startsWithMalformedStateFilesAndAnInterruptedWrite() throws IOException {
    produceAndStop(List.of(1));
    cluster.simulateCrash(1, true);
    replaceText(TOPIC_ID_FILE, "topic_id:", "topic_id*");
    writeText("log/__cluster_metadata-0/partition.metadata", "");
    replaceText(ELECTION_FILE, "{\"", "z\"");
    replaceText("log/meta.properties", "version", "wersion");
    replaceText("registry.v1", "{\"clusterId", "z\"clusterId");
    Files.write(getPath(SEGMENT), new byte[100], StandardOpenOption.APPEND);
    for (Path snapshot : SegmentFiles.listFiles(getPath(SEGMENT).getParent(), ".+\\.checkpoint")) {
      Files.write(snapshot, new byte[100]);
    }

    startAndCheckRecords();
  }

  @Test
  void startsWithChangedIdsInStateFiles() throws IOException {
    produceAndStop(List.of(1));
    replaceText("log/meta.properties", "node.id=1", "node.id=3");
    replaceText(ELECTION_FILE, "\"leaderEpoch\":", "\"leaderEpoch\":999");
    startAndCheckRecords();
    assertThat(readText(ELECTION_FILE)).doesNotContain("\"leaderEpoch\":999");
    assertThat(readText("log/__cluster_metadata-0/leader-changes.v1")).contains("\"epoch\":2");
    cluster.stopNodes(1);

    replaceText("registry.v1", "kafka-1", "kafka-3");
    startAndCheckRecords();
  }

  @Test
  void refusesToStartWithoutAnIntactCopy() throws IOException {
    produceAndStop(List.of(1));
    for (Map.Entry<String, String> corruption :
        Map.of(
                SEGMENT,
                readText(SEGMENT).replace(TOPIC, "dvents"),
                TOPIC_ID_FILE,
                "version: 0\ntopic_id: " + Uuid.randomUuid())
            .entrySet()) {
      String name = corruption.getKey();
      String content = readText(name);
      writeText(name, corruption.getValue());

      launchAndWaitForRetry(getPath(name));

      assertThat(readText(name)).isEqualTo(corruption.getValue());
      cluster.stopNodes(1);
      writeText(name, content);
    }
    startAndCheckRecords();
  }

  @Test
  void repairsAMetadataBatchAndADirectoryFromTheBrokers() throws IOException {
    cluster.startNodes(2);
    cluster.startNodes(3);
    produceAndStop(List.of(1, 2, 3));
    String content = readText(SEGMENT);
    replaceText(SEGMENT, TOPIC, "dvents");
    FileUtils.deleteDirectory(getPath("log/events-0").toFile());

    startAndCheckRecords();

    assertThat(readText(SEGMENT)).startsWith(content);
    assertThat(cluster.getFirstSegment(1, 0))
        .isNotEmptyFile()
        .hasSameBinaryContentAs(cluster.getFirstSegment(2, 0));
  }

  @Test
  void repairsAMetadataBatchThatANewBrokerNeeds() throws IOException {
    cluster.startNodes(2);
    cluster.createTopic(List.of(List.of(2)));
    cluster.produceRecords(0, 1, 100);
    try (RandomAccessFile file = new RandomAccessFile(getPath(SEGMENT).toFile(), "rw")) {
      file.seek(readText(SEGMENT).indexOf(TOPIC));
      file.write('d');
    }

    cluster.startNodes(3);

    assertThat(readText(SEGMENT)).contains(TOPIC).doesNotContain("dvents");
  }

  @Test
  void startsOnceAFileCanBeWritten() throws IOException {
    produceAndStop(List.of(1));
    Path obstacle = Files.createDirectory(getPath("run-id.v1.tmp"));
    launchAndWaitForRetry(obstacle);

    Files.delete(obstacle);

    cluster.waitUntilReady();
    cluster.waitForRecordCount(0, 10);
  }

  /** Two starts of node 1 must fail for {@code file}, without ending the process. */
  private void launchAndWaitForRetry(Path file) throws IOException {
    Logger logger = (Logger) LoggerFactory.getLogger(KafkaService.class);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.list = new CopyOnWriteArrayList<>();
    appender.start();
    logger.addAppender(appender);
    try {
      CompletableFuture<Void> start = cluster.launchNode(1, Map.of()).start();
      KafkaTestCluster.waitUntil(
          "two failures for " + file,
          () ->
              start.isDone()
                  || appender.list.stream()
                          .map(ILoggingEvent::getThrowableProxy)
                          .filter(
                              cause ->
                                  cause != null && cause.getMessage().contains(file.toString()))
                          .count()
                      >= 2);
      assertThat(start).isNotDone();
    } finally {
      logger.detachAppender(appender);
    }
  }

  /** Node 1 stops cleanly, and its machine reboots. */
  private void produceAndStop(List<Integer> replicaIds) throws IOException {
    cluster.createTopic(List.of(replicaIds));
    cluster.produceRecords(0, 10, 100);
    cluster.stopNodes(1);
    FileUtils.cleanDirectory(cluster.getWitnessDirectory(1).toFile());
  }

  private void startAndCheckRecords() throws IOException {
    Futures.await(cluster.launchNode(1, Map.of()).start());
    assertThat(cluster.getFirstSegment(1, 0)).isNotEmptyFile();
    cluster.waitForRecordCount(0, 10);
  }

  private void replaceText(String name, String text, String replacement) throws IOException {
    assertThat(readText(name)).contains(text);
    writeText(name, readText(name).replace(text, replacement));
  }

  private String readText(String name) throws IOException {
    return Files.readString(getPath(name), StandardCharsets.ISO_8859_1);
  }

  private void writeText(String name, String content) throws IOException {
    Files.writeString(getPath(name), content, StandardCharsets.ISO_8859_1);
  }

  private Path getPath(String name) {
    return cluster.getDataDirectory(1).resolve(name);
  }
}
