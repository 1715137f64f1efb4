package io.loglake.writer;

import static io.loglake.writer.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.loglake.core.Futures;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.core.table.TableDefinition;
import io.loglake.ingest.CheckpointWriter;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readers and pipelines with a {@link MemoryBudget} that any one segment exhausts. */
class WriterMemoryTest {
  /** Longer than a test, so that time seals no checkpoint. */
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofHours(1);

  private static final long HEAP_BYTES = 256L << 20;
  private static TestCluster cluster;

  private final List<SourceReader> readers = new ArrayList<>();
  private final List<CheckpointPipeline> pipelines = new ArrayList<>();
  private final WriterContext context =
      new WriterContext(
          new NodeContext(
              "writer",
              Path.of("unused"),
              new Settings(Map.of()),
              2,
              HEAP_BYTES,
              0,
              Clock.systemUTC(),
              cluster.meters),
          cluster.catalog,
          cluster.topics,
          new CheckpointWriter(cluster.catalog, cluster.store, HEAP_BYTES),
          Executors.newFixedThreadPool(2),
          new MemoryBudget(1),
          new ReadBufferPool(HEAP_BYTES),
          HEAP_BYTES,
          CHECKPOINT_INTERVAL);

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void stopReaders() {
    readers.forEach(WriterMemoryTest::stopReader);
    pipelines.forEach(CheckpointPipeline::close);
    context.encodingExecutor().shutdownNow();
  }

  @Test
  void readsTheFirstStripeAfterALaterStripeExhaustsTheMemory() {
    TableDefinition table = createTable("striped", 1);
    CheckpointPipeline laterPipeline = createPipeline(table);
    cluster.produceIds(table.name(), 1, 0, 101);
    startReader(table, laterPipeline, Set.of(new PartitionTask(new PartitionShare(0, 100, 1, 2))));
    // Two checkpoints wait for the first stripe, and a third record is in the unsealed buffer.
    for (int id = 101; id < 103; id++) {
      waitUntil("a buffered record", context.memory()::isExhausted);
      laterPipeline.sealCheckpoint();
      waitUntil("a stored file", () -> !context.memory().isExhausted());
      cluster.produceIds(table.name(), 1, id, id + 1);
    }
    waitUntil("a buffered record", context.memory()::isExhausted);

    startReader(
        table, createPipeline(table), Set.of(new PartitionTask(new PartitionShare(0, 100, 0, 2))));

    assertAllRecordsCommit(table, 103);
  }

  @ParameterizedTest
  @CsvSource({"1, 16384", "1, 1000000", "3, 16384", "3, 1000000"})
  void leavesTheRestOfAResponseToTheNextReaderWhenItStops(int partitionCount, int batchBytes) {
    int recordCount = 60_000;
    TableDefinition table =
        createTable("stopped_" + partitionCount + "_" + batchBytes, partitionCount);
    try (var producer =
        cluster.createProducer(Map.of("batch.size", batchBytes, "linger.ms", 500))) {
      IntStream.range(0, recordCount)
          .mapToObj(
              id ->
                  producer.send(
                      TestCluster.createRecord(
                          table.name(), id % partitionCount, "{\"id\":" + id + "}")))
          .toList()
          .forEach(Futures::await);
    }
    Set<PartitionTask> tasks =
        IntStream.range(0, partitionCount)
            .mapToObj(partition -> new PartitionTask(PartitionShare.ofWholePartition(partition)))
            .collect(Collectors.toSet());
    CheckpointPipeline pipeline = createPipeline(table);
    SourceReader reader = startReader(table, pipeline, tasks);
    waitUntil("a buffered segment", context.memory()::isExhausted);
    long segmentBytes = context.memory().getUsedBytes();

    stopReader(reader);

    assertEquals(segmentBytes, context.memory().getUsedBytes());
    startReader(table, pipeline, tasks);
    assertAllRecordsCommit(table, recordCount);
  }

  private static TableDefinition createTable(String name, int partitionCount) {
    cluster.createTable(name, partitionCount);
    waitUntil("topic " + name, () -> cluster.topics.findTopic(name).isPresent());
    return cluster.getTable(name).getDefinition();
  }

  private CheckpointPipeline createPipeline(TableDefinition table) {
    pipelines.add(new CheckpointPipeline(context, table, CHECKPOINT_INTERVAL));
    return pipelines.getLast();
  }

  private SourceReader startReader(
      TableDefinition table, CheckpointPipeline pipeline, Set<PartitionTask> tasks) {
    String topicId = cluster.topics.findTopic(table.name()).orElseThrow().topicId();
    SourceReader reader = new SourceReader(context, table, topicId, pipeline);
    readers.add(reader);
    reader.assignTasks(tasks);
    reader.start();
    return reader;
  }

  private static void stopReader(SourceReader reader) {
    reader.requestStop();
    waitUntil("the end of the reader thread", () -> !reader.isRunning());
  }

  private void assertAllRecordsCommit(TableDefinition table, int recordCount) {
    waitUntil(
        recordCount + " rows in " + table.name(),
        () -> {
          pipelines.forEach(CheckpointPipeline::sealCheckpointIfDue);
          return cluster.getTable(table.name()).getRowCount() >= recordCount;
        });
    cluster.assertIds(table.name(), LongStream.range(0, recordCount));
  }
}
