package io.loglake.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.loglake.catalog.ReusedOffsets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TruncatedLogTest {
  @Test
  void stopsAtALostOrRewrittenTailUntilResumed(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, Map.of())) {
      cluster.createTable("events", 2);
      cluster.produceIds("events", 2, 0, 10);
      Map<Path, byte[]> oldSegments = new HashMap<>();
      for (int partition = 0; partition < 2; partition++) {
        Path segment =
            directory.resolve("kafka/log/events-" + partition + "/00000000000000000000.log");
        oldSegments.put(segment, Files.readAllBytes(segment));
      }
      cluster.produceIds("events", 2, 10, 20);
      cluster.startWriter("a");
      cluster.assertIds("events", LongStream.range(0, 20));
      cluster.stopWriter("a");
      cluster.stopKafka();
      for (Map.Entry<Path, byte[]> segment : oldSegments.entrySet()) {
        restoreSegment(segment.getKey(), segment.getValue());
      }
      cluster.startKafka();
      // Partition 0 grows past its committed offset again, and partition 1 stays short.
      cluster.produceIds("events", 1, 20, 40);

      cluster.startWriter("a");

      TestCluster.waitUntil(
          "two stopped partitions",
          () ->
              cluster.admin.listPartitions().stream()
                  .allMatch(status -> status.state().equals("stopped")));
      assertThat(cluster.admin.listPartitions())
          .allSatisfy(status -> assertThat(status.error()).contains("truncated the log"));
      cluster.produceIds("events", 2, 40, 60);
      cluster.assertIds("events", LongStream.range(0, 20));
      assertThat(cluster.resumeIngest("events")).isEqualTo(2);
      cluster.assertIds("events", LongStream.range(0, 60));
      assertThat(
              ReusedOffsets.listRanges(
                  cluster.catalog, cluster.getTable("events").getDefinition().tableId()))
          .extracting(
              ReusedOffsets.Range::partition,
              ReusedOffsets.Range::startOffset,
              ReusedOffsets.Range::endOffset)
          .containsExactlyInAnyOrder(tuple(0, 5L, 10L), tuple(1, 5L, 10L));
    }
  }

  @Test
  void stopsAtASecondTruncationBeforeTheFirstRecordAfterAResume(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, Map.of())) {
      Path segment = directory.resolve("kafka/log/events-0/00000000000000000000.log");
      cluster.createTable("events", 1);
      cluster.produceIds("events", 1, 0, 3);
      byte[] threeRecords = Files.readAllBytes(segment);
      cluster.produceIds("events", 1, 3, 6);
      byte[] sixRecords = Files.readAllBytes(segment);
      cluster.produceIds("events", 1, 6, 10);
      cluster.startWriter("a");
      cluster.assertIds("events", LongStream.range(0, 10));
      cluster.stopWriter("a");
      cluster.stopKafka();
      restoreSegment(segment, sixRecords);
      cluster.startKafka();
      cluster.startWriter("a");
      WriterTest.waitUntilStopped(cluster, "truncated the log");
      cluster.stopWriter("a");

      cluster.resumeIngest("events");
      cluster.stopKafka();
      restoreSegment(segment, threeRecords);
      cluster.startKafka();
      cluster.produceIds("events", 1, 10, 20);
      cluster.startWriter("a");

      WriterTest.waitUntilStopped(cluster, "truncated the log");
      cluster.resumeIngest("events");
      cluster.assertIds("events", LongStream.range(0, 20));
    }
  }

  @Test
  void stopsWhenTheOnlyKafkaNodeIsRolledBackAndGrowsAgain(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, Map.of())) {
      rollBackSavedRecords(cluster, directory);
      cluster.produceIds("events", 1, 10, 30);
      cluster.startWriter("a");

      WriterTest.waitUntilStopped(cluster, "truncated the log");
      cluster.resumeIngest("events");
      cluster.assertIds("events", LongStream.range(0, 30));
    }
  }

  @Test
  void savesARecordTwiceIfItIsProducedAgainAfterATruncation(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, Map.of())) {
      rollBackSavedRecords(cluster, directory);
      cluster.produceIds("events", 1, 5, 11);
      cluster.startWriter("a");
      WriterTest.waitUntilStopped(cluster, "truncated the log");

      cluster.resumeIngest("events");

      cluster.assertIds(
          "events", LongStream.concat(LongStream.range(0, 10), LongStream.range(5, 11)).sorted());
    }
  }

  @Test
  void resumesAfterTheSavedRecordsIfTheIntactDiskReturns(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, Map.of())) {
      rollBackSavedRecords(cluster, directory);
      cluster.startWriter("a");
      WriterTest.waitUntilStopped(cluster, "truncated the log");
      restoreIntactDisk(cluster, directory);
      cluster.produceIds("events", 1, 10, 12);

      cluster.resumeIngest("events");

      cluster.assertIds("events", LongStream.range(0, 12));
    }
  }

  @Test
  void stopsIfTheIntactDiskReturnsAfterAResume(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, Map.of())) {
      rollBackSavedRecords(cluster, directory);
      assertThat(cluster.resumeIngest("events")).isOne();
      restoreIntactDisk(cluster, directory);
      cluster.produceIds("events", 1, 10, 12);

      cluster.startWriter("a");

      WriterTest.waitUntilStopped(cluster, "may be saved ones");
      cluster.resumeIngest("events");
      cluster.assertIds("events", LongStream.range(0, 12));
    }
  }

  private static void restoreIntactDisk(TestCluster cluster, Path directory) throws IOException {
    cluster.stopKafka();
    FileUtils.deleteDirectory(directory.resolve("kafka").toFile());
    Files.move(directory.resolve("intact"), directory.resolve("kafka"));
    cluster.startKafka();
  }

  private static void restoreSegment(Path segment, byte[] content) throws IOException {
    Files.write(segment, content);
    try (Stream<Path> files = Files.list(segment.getParent())) {
      for (Path file :
          files.filter(path -> path.toString().matches(".*(index|snapshot)")).toList()) {
        Files.delete(file);
      }
    }
  }

  /** Saves ids 0 to 9 in table events, then restarts Kafka on a disk that has only ids 0 to 4. */
  private static void rollBackSavedRecords(TestCluster cluster, Path directory) throws IOException {
    cluster.createTable("events", 1);
    cluster.produceIds("events", 1, 0, 5);
    cluster.stopKafka();
    FileUtils.copyDirectory(
        directory.resolve("kafka").toFile(), directory.resolve("copy").toFile());
    cluster.startKafka();
    cluster.produceIds("events", 1, 5, 10);
    cluster.startWriter("a");
    cluster.assertIds("events", LongStream.range(0, 10));
    cluster.stopWriter("a");
    cluster.stopKafka();
    Files.move(directory.resolve("kafka"), directory.resolve("intact"));
    Files.move(directory.resolve("copy"), directory.resolve("kafka"));
    cluster.startKafka();
  }
}
