package io.loglake.writer;

import static io.loglake.writer.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.Checkpoint;
import io.loglake.core.cluster.QuietTableSlowdown;
import io.loglake.ingest.Assignment;
import io.loglake.ingest.StoppedPartition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables that are read at intervals, because the cluster has many and they have little traffic. */
class QuietTablesTest {
  private static final List<String> TABLE_NAMES =
      IntStream.rangeClosed(0, QuietTablePolicy.MAX_CONTINUOUS_TABLE_COUNT)
          .mapToObj(index -> "quiet_" + index)
          .toList();

  /** No rate that a test can reach makes a table busy. */
  private static final Map<String, String> ALWAYS_QUIET = Map.of("writer.split_rate", "1000000000");

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, ALWAYS_QUIET);
    TABLE_NAMES.forEach(name -> cluster.createTable(name, 2));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void stopWriters() {
    cluster.stopWriters();
  }

  @Test
  void readsWithoutAPermanentReaderAndAcrossAWriterFailure() {
    String name = "trickle";
    cluster.createTable(name, 4);
    List.of("a", "b").forEach(cluster::startWriter);
    cluster.produceIds(name, 4, 0, 10);
    cluster.assertIds(name, LongStream.range(0, 10));
    waitUntil(
        "an assignment to one writer",
        () -> isQuiet(name) && getAssignment(name).partitionsByWriter().size() == 1);
    waitUntilNoReaderRuns(name);

    cluster.produceIds(name, 4, 10, 11);
    cluster.assertIds(name, LongStream.range(0, 11));
    cluster.stopWriter(getAssignment(name).listWriterIds().getFirst().getFirst());
    cluster.topics.increasePartitionCount(cluster.topics.findTopic(name).orElseThrow(), 5);
    cluster.produceIds(name, 5, 11, 30);

    cluster.assertIds(name, LongStream.range(0, 30));
  }

  @Test
  void reportsFailedCheckpointsAndSlowsDownWhileManyTablesHaveRecords() {
    AtomicBoolean failsCommits = new AtomicBoolean(true);
    TABLE_NAMES.forEach(name -> cluster.produceIds(name, 2, 0, 4));
    cluster.startWriter(
        "a",
        WriterTest.intercept(
            Catalog.class,
            cluster.catalog.createClient("a"),
            "commitCheckpoint",
            (call, arguments) -> {
              if (failsCommits.get() && !((Checkpoint) arguments[0]).dataFiles().isEmpty()) {
                throw new IllegalStateException("injected failure");
              }
              return call.call();
            }),
        cluster.store,
        Map.of());
    String first = TABLE_NAMES.getFirst();

    waitUntil("the failure's report", () -> findError(first).contains("injected failure"));
    waitUntil("the slowdown", () -> QuietTableSlowdown.readFactor(cluster.catalog) == 2);
    failsCommits.set(false);

    TABLE_NAMES.forEach(name -> cluster.assertIds(name, LongStream.range(0, 4)));
    waitUntil("the report's removal", () -> findError(first).isEmpty());
    waitUntil("the end of the slowdown", () -> QuietTableSlowdown.readFactor(cluster.catalog) == 1);
  }

  @Test
  void stopsAndResumesAPartition() {
    String name = "trimmed";
    cluster.createTable(name, 2);
    cluster.produceIds(name, 2, 0, 6);
    cluster.topics.deleteRecords(cluster.topics.findTopic(name).orElseThrow(), Map.of(0, 1L));
    cluster.startWriter("a");

    waitUntil(
        "the stop",
        () -> StoppedPartition.findAll(cluster.catalog, cluster.getTable(name)).containsKey(0));
    cluster.assertIds(name, LongStream.of(1, 3, 5));
    waitUntilNoReaderRuns(name);
    assertThat(cluster.resumeIngest(name)).isOne();

    cluster.assertIds(name, LongStream.range(1, 6));
  }

  @Test
  void readsContinuouslyOnceTheRateRises() {
    String name = "growing";
    cluster.createTable(name, 2);
    cluster.startWriter(
        "a", cluster.catalog.createClient("a"), cluster.store, Map.of("writer.split_rate", "1000"));
    waitUntil("a quiet assignment", () -> isQuiet(name));

    long[] recordCount = {0};
    waitUntil(
        "a busy assignment",
        () -> {
          cluster.produceIds(name, 2, recordCount[0], recordCount[0] + 500);
          recordCount[0] += 500;
          return !isQuiet(name);
        });

    cluster.assertIds(name, LongStream.range(0, recordCount[0]));
  }

  @Test
  void samplesTheOtherTopicsBesideAMissingOne() {
    String name = "sampled";
    cluster.createTable(name, 2);
    cluster.produceIds(name, 2, 0, 3);

    var expected =
        Map.of(
            name,
            new TopicSample(cluster.topics.findTopic(name).orElseThrow(), Map.of(0, 2L, 1, 1L)));

    waitUntil(
        "the sample",
        () ->
            TopicSample.fetchSamples(cluster.topics, List.of("missing", name, "unknown"))
                .equals(expected));
    var existing = new TopicPartition(name, 0);
    waitUntil(
        "the offset",
        () ->
            cluster
                .topics
                .getOffsets()
                .listStableOffsets(
                    List.of(
                        new TopicPartition("missing", 0), new TopicPartition(name, 2), existing),
                    Duration.ofSeconds(1))
                .equals(Map.of(existing, 2L)));
  }

  private static void waitUntilNoReaderRuns(String name) {
    waitUntil(
        "the end of all readers",
        () ->
            Thread.getAllStackTraces().keySet().stream()
                .noneMatch(thread -> thread.getName().equals("ingest-reader-" + name)));
  }

  private static String findError(String name) {
    return Objects.toString(
        cluster.admin.listPartitions(cluster.getTable(name)).getFirst().error(), "");
  }

  private static boolean isQuiet(String name) {
    return getAssignment(name) instanceof Assignment assignment && assignment.isQuiet();
  }

  private static Assignment getAssignment(String name) {
    return Assignment.openProperty(
            cluster.catalog, cluster.getTable(name).getDefinition().tableId())
        .read()
        .value();
  }
}
