package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.DISK_BYTES;
import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.kafka.log.SegmentFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that fails while Kafka starts costs no record, and Kafka starts once writes succeed. */
class FailedRecoveryTest {
  /** Every write to this device fails with ENOSPC. */
  private static final Path FULL_DEVICE = Path.of("/dev/full");

  /** Below the reserve, but enough for a start. */
  private static final long FULL_DISK_USABLE_BYTES = 100 << 20;

  @TempDir private Path directory;

  /** Recovery writes a producer snapshot for the end of each segment. */
  @ParameterizedTest
  @ValueSource(strings = {"events-0", "__cluster_metadata-0"})
  void keepsALogWhoseSnapshotCannotBeWritten(String logName) throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1)));
      cluster.produceRecords(0, 10, 100);
      cluster.stopNodes(1);
      cluster.simulateCrash(1, false);
      Path logPath = cluster.getDataDirectory(1).resolve("log").resolve(logName);
      Path segment = SegmentFiles.listSegments(logPath).getLast();
      byte[] content = Files.readAllBytes(segment);
      Path snapshot = SegmentFiles.listFiles(logPath, ".+\\.snapshot").getLast();
      Files.delete(snapshot);
      Files.createSymbolicLink(snapshot, FULL_DEVICE);

      cluster.initialUsableBytes = FULL_DISK_USABLE_BYTES;
      KafkaTestCluster.TestNode node = cluster.launchNode(1, Map.of());
      waitForStarts(cluster, 3);

      assertThat(Files.readAllBytes(segment)).startsWith(content);
      Files.delete(snapshot);
      assertKeepsRecords(cluster, node);
    }
  }

  /** The failure ends the thread that delivers the metadata for which the broker waits. */
  @Test
  void startsAgainAfterAFaultInAMappedFile() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      KafkaService service = cluster.getNode(1).service();
      KafkaInstance failedKafka = service.findKafka().orElseThrow();

      cluster.catalogCallHook =
          () -> {
            if (Thread.currentThread().getName().equals("kafka-supervisor")) {
              cluster.catalogCallHook = () -> {};
              throw new InternalError("a fault occurred in an unsafe memory access operation");
            }
          };

      KafkaTestCluster.waitUntil(
          "a new run", () -> service.findKafka().orElseThrow() != failedKafka && service.isReady());
      assertThat(failedKafka.hasFailed()).isTrue();
    }
  }

  @Test
  void startsAgainAfterTheMetadataQuorumFailedDuringAStart() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      cluster.produceRecords(0, 10, 100);
      cluster.stopNodes(1, 2, 3);
      cluster.initialUsableBytes = FULL_DISK_USABLE_BYTES;
      KafkaTestCluster.TestNode node = cluster.launchNode(1, Map.of());
      waitUntil(
          "the controller",
          () -> node.service().findKafka().orElseThrow().getSharedServer().loader() != null);

      // Without a majority, the node repeatedly replaces its election state through this file.
      Path temporaryFile =
          cluster.getDataDirectory(1).resolve("log/__cluster_metadata-0/quorum-state.tmp");
      waitUntil(
          "the obstacle",
          () -> Files.exists(Files.createDirectories(temporaryFile.resolve("obstacle"))));
      waitUntil("the end of the start", () -> node.service().findKafka().isEmpty());

      FileUtils.deleteDirectory(temporaryFile.toFile());
      cluster.initialUsableBytes = DISK_BYTES;
      cluster.launchNodes(2, 3);
      assertKeepsRecords(cluster, node);
    }
  }

  /** A lack of inodes or file descriptors fails the same calls, on a disk that has space. */
  @Test
  void startsAgainAfterAFileCannotBeCreated() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1)));
      cluster.produceRecords(0, 10, 100);
      KafkaService service = cluster.getNode(1).service();
      Path probeFile = Files.createDirectory(cluster.getDataDirectory(1).resolve("probe-0"));

      // Kafka replaces this checkpoint every five seconds.
      Path temporaryFile =
          cluster.getDataDirectory(1).resolve("log/replication-offset-checkpoint.tmp");
      waitUntil("the obstacle", () -> Files.exists(Files.createDirectory(temporaryFile)));
      waitUntil("the end of the run", () -> service.findKafka().isEmpty());

      Files.delete(temporaryFile);
      Files.delete(probeFile);
      assertKeepsRecords(cluster, cluster.getNode(1));
    }
  }

  @Test
  void startsAgainAfterItsDirectoryWasRemoved() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      KafkaService service = cluster.getNode(1).service();

      Files.move(cluster.getDataDirectory(1), directory.resolve("removed"));

      waitUntil("the end of the run", () -> !service.isReady());
      cluster.waitUntilReady();
    }
  }

  /** Each start advances the disk generation. */
  private static void waitForStarts(KafkaTestCluster cluster, int startCount) {
    long expectedValue = DiskGeneration.readCatalogValue(cluster.catalog, "kafka-1") + startCount;
    waitUntil(
        startCount + " starts",
        () -> DiskGeneration.readCatalogValue(cluster.catalog, "kafka-1") >= expectedValue);
  }

  /** The disk counts as full until Kafka serves, because a fault would otherwise halt the JVM. */
  private static void assertKeepsRecords(KafkaTestCluster cluster, KafkaTestCluster.TestNode node) {
    cluster.waitForRecordCount(0, 10);
    node.disk().usableBytes = () -> DISK_BYTES;
    cluster.waitUntilReady();
    cluster.produceRecords(0, 1, 100);
    cluster.waitForRecordCount(0, 11);
  }
}
