package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.loglake.core.Futures;
import io.loglake.kafka.log.SegmentFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start trusts neither the text of a checkpoint nor the durability of a crashed run's writes. */
class CheckpointRepairTest {
  @TempDir private Path directory;
  private KafkaTestCluster cluster;
  private Path logPath;

  /** The log has the offsets 1 to 9 of epoch 0, and its node is stopped. */
  @BeforeEach
  void createTrimmedLog() throws IOException {
    cluster = new KafkaTestCluster(directory, 1);
    logPath = cluster.getDataDirectory(1).resolve("log");
    cluster.startControllers();
    cluster.createTopic(List.of(List.of(1)));
    cluster.produceRecords(0, 10, 100);
    try (Admin admin = cluster.createAdmin()) {
      var offsets = Map.of(new TopicPartition(TOPIC, 0), RecordsToDelete.beforeOffset(1));
      Futures.await(admin.deleteRecords(offsets).all());
    }
    cluster.stopNodes(1);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void ignoresARaisedStartOffset() throws IOException {
    replaceText("log-start-offset-checkpoint", "events 0 1", "events 0 9");

    assertThat(startNode().logStartOffset()).isEqualTo(1);
  }

  @Test
  void keepsTheStartOffsetOfAnEarlierVersion() throws IOException {
    Files.delete(logPath.resolve("log-start-offsets.v1"));

    assertThat(startNode().logStartOffset()).isEqualTo(1);
  }

  @Test
  void startsWithMalformedCheckpoints() throws IOException {
    replaceText("events-0/leader-epoch-checkpoint", "\n0 ", "\np ");
    replaceText("__cluster_metadata-0/leader-epoch-checkpoint", " 0\n", " p\n");
    for (String name : List.of("log-start", "recovery-point", "replication")) {
      replaceText(name + "-offset-checkpoint", "events 0 ", "events p ");
    }

    assertThat(startNode().leaderEpochCache().epochForOffset(5)).hasValue(0);
  }

  @Test
  void repairsAChangedDigitOfAnEpochCheckpoint() throws IOException {
    Path file = logPath.resolve("events-0/leader-epoch-checkpoint");
    assertThat(file).content().containsPattern("\n0 [01]\n");
    Files.writeString(file, Files.readString(file).replaceFirst("\n0 [01]\n", "\n0 9\n"));

    assertThat(startNode().leaderEpochCache().epochForOffset(5))
        .as("the leader epoch of offset 5")
        .hasValue(0);
  }

  @Test
  void syncsTheSegmentsOfACrashedRun() throws IOException {
    cluster.simulateCrash(1, false);
    Path recordingFile = directory.resolve("recording.jfr");

    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      startNode();
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> event.getString("path"))
        .contains(SegmentFiles.listSegments(logPath.resolve("events-0")).getLast().toString());
  }

  private UnifiedLog startNode() throws IOException {
    cluster.startNodes(1);
    cluster.waitForRecordCount(0, 10);
    return Iterables.getOnlyElement(
        cluster.getNode(1).service().findKafka().orElseThrow().getLogs());
  }

  private void replaceText(String fileName, String text, String replacement) throws IOException {
    String content = Files.readString(logPath.resolve(fileName));
    assertThat(content).contains(text);
    Files.writeString(logPath.resolve(fileName), content.replace(text, replacement));
  }
}
