package io.loglake.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.state.LocalCatalog;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.image.TopicsDelta;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The directories are those of broker 1. */
class StrayReplicasTest {
  private static final Uuid TOPIC_ID = Uuid.randomUuid();

  private final LocalCatalog catalog = new LocalCatalog();

  @TempDir private Path logPath;

  @Test
  void deletesAMovedReplicaOnceAllOthersAreInSync() throws IOException {
    Path segment = createStraySegment(TOPIC_ID);
    StrayReplicas strays = new StrayReplicas(logPath, 1, catalog);

    strays.deleteObsoleteReplicas(createImage(List.of(2, 3, 4), List.of(2, 3)), 0);
    strays.deleteObsoleteReplicas(createImage(List.of(1, 2, 3), List.of(1, 2, 3)), 0);
    assertThat(segment).isNotEmptyFile();

    try (FileChannel openSegment = FileChannel.open(segment)) {
      strays.deleteObsoleteReplicas(createImage(List.of(2, 3, 4), List.of(2, 3, 4)), 0);
      assertThat(openSegment.size()).isZero();
    }
    assertThat(segment.getParent()).doesNotExist();
  }

  @Test
  void deletesAnotherTopicOfTheSameNameOnlyAfterItsCommittedDeletion() throws IOException {
    Uuid deletedId = Uuid.randomUuid();
    Uuid uncommittedId = Uuid.randomUuid();
    TestMetadataLogs.writeSegment(
        logPath.resolve("__cluster_metadata-0"),
        0,
        new RemoveTopicRecord().setTopicId(deletedId),
        new RemoveTopicRecord().setTopicId(uncommittedId));
    Path deleted = createStraySegment(deletedId);
    Path uncommitted = createStraySegment(uncommittedId);
    Path unknown = createStraySegment(Uuid.randomUuid());
    Path withoutId = createStraySegment(TOPIC_ID);
    Files.delete(withoutId.resolveSibling("partition.metadata"));

    new StrayReplicas(logPath, 1, catalog)
        .deleteObsoleteReplicas(createImage(List.of(2, 3, 4), List.of(2, 3, 4)), 0);

    assertThat(deleted.getParent()).doesNotExist();
    assertThat(List.of(uncommitted, unknown, withoutId))
        .allSatisfy(segment -> assertThat(segment).isNotEmptyFile());
  }

  @Test
  void deletesATopicWhoseDeletionOnlyAnotherNodeHasSeen(@TempDir Path otherLogPath)
      throws IOException {
    Path segment = createStraySegment(TOPIC_ID);
    StrayReplicas strays = new StrayReplicas(logPath, 1, catalog);
    StrayReplicas otherStrays = new StrayReplicas(otherLogPath, 2, catalog);
    otherStrays.deleteObsoleteReplicas(createImage(List.of(1, 2), List.of(2)), 0);
    strays.deleteObsoleteReplicas(TopicsImage.EMPTY, 2);
    assertThat(segment).isNotEmptyFile();

    TestMetadataLogs.writeSegment(
        otherLogPath.resolve("__cluster_metadata-0"),
        1,
        new RemoveTopicRecord().setTopicId(TOPIC_ID));
    otherStrays.deleteObsoleteReplicas(TopicsImage.EMPTY, 1);
    strays.deleteObsoleteReplicas(TopicsImage.EMPTY, 2);

    assertThat(segment.getParent()).doesNotExist();
  }

  private Path createStraySegment(Uuid topicId) throws IOException {
    Path directory =
        Files.createDirectory(
            logPath.resolve(UnifiedLog.logStrayDirName(new TopicPartition("events", 0))));
    PartitionIdRepair.restoreTopicId(directory, topicId);
    return Files.write(directory.resolve("%020d.log".formatted(0)), new byte[100]);
  }

  private static TopicsImage createImage(List<Integer> replicaIds, List<Integer> inSyncIds) {
    TopicsDelta delta = new TopicsDelta(TopicsImage.EMPTY);
    delta.replay(new TopicRecord().setName("events").setTopicId(TOPIC_ID));
    delta.replay(
        new PartitionRecord()
            .setTopicId(TOPIC_ID)
            .setPartitionId(0)
            .setReplicas(replicaIds)
            .setIsr(inSyncIds)
            .setLeader(inSyncIds.getFirst()));
    return delta.apply();
  }
}
