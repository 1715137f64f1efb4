package io.loglake.compaction;

import static io.loglake.core.Futures.await;
import static io.loglake.core.storage.ObjectStore.ReadPriority.SCAN;

import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.format.DataFileReader;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import io.loglake.workload.EventStream;
import io.loglake.workload.Session;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Prints the single-thread CPU cost and the output size of both merges on the reference workload.
 */
final class CompactionBenchmark {
  private static final TableSchema SCHEMA = EventSchema.TABLE_SCHEMA;
  private static final int BATCH_ROWS = 16_384;
  private static final long TARGET_BYTES = 128 << 20;
  private final MemoryObjectStore store = new MemoryObjectStore();
  private int fileCount;

  private CompactionBenchmark() {}

  /**
   * Arguments: records per second, the inverse share of the buckets to generate, the number of
   * writers, the 10-second checkpoints of each writer in a level-0 merge, and the number of those
   * merges.
   */
  public static void main(String[] arguments) {
    int[] values = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    new CompactionBenchmark().run(values[0], values[1], values[2], values[3], values[4]);
  }

  private void run(
      int recordsPerSecond, int shareDivisor, int writerCount, int checkpointCount, int jobCount) {
    long millis = 1_800_000_000_000L;
    BucketRange buckets = new BucketRange(0, Buckets.BUCKET_COUNT / shareDivisor);
    EventStream stream =
        new EventStream(
            EventGenerator.create(1, recordsPerSecond),
            millis,
            session ->
                buckets.contains(
                    session.getUserId() == Session.NULL || session.isBot()
                        ? Math.floorMod(session.getSessionId(), Buckets.BUCKET_COUNT)
                        : Buckets.computeBucket(session.getUserId())));
    long[] nextOffsets = new long[16 * writerCount];
    List<DataFile> level1Files = new ArrayList<>();
    for (int job = 0; job < jobCount; job++) {
      List<DataFile> level0Files = new ArrayList<>();
      for (int checkpoint = 0; checkpoint < checkpointCount; checkpoint++) {
        List<List<EventBatchBuilder>> buildersByWriter =
            Stream.<List<EventBatchBuilder>>generate(ArrayList::new).limit(writerCount).toList();
        millis += 10_000;
        stream.advanceTo(
            millis,
            event -> {
              int partition = Math.floorMod(event.getUserId(), nextOffsets.length);
              // The rows of the buckets that are not generated take the offsets in between.
              nextOffsets[partition] +=
                  1 + Math.floorMod(event.getEventId() * 31 >> 3, 2 * shareDivisor - 1);
              List<EventBatchBuilder> builders = buildersByWriter.get(partition % writerCount);
              if (builders.isEmpty() || builders.getLast().getRowCount() == BATCH_ROWS) {
                builders.add(new EventBatchBuilder(BATCH_ROWS));
              }
              builders.getLast().appendEvent(event, partition, nextOffsets[partition]);
            });
        for (List<EventBatchBuilder> builders : buildersByWriter) {
          List<Batch> batches = builders.stream().map(EventBatchBuilder::build).toList();
          EncodedFile encoded = DataFileWriter.writeFile(SCHEMA, 0, "file-" + fileCount++, batches);
          await(store.writeObject(encoded.file().path(), encoded.content()));
          level0Files.add(encoded.file());
        }
      }
      level1Files.addAll(
          mergeFiles(
              level0Files,
              1,
              TimeSampler.computeMainTimes(TimeSampler.sampleTimes(store, SCHEMA, level0Files))));
    }
    printColumnSizes(mergeFiles(level1Files, 2, TimeRange.ALL));
  }

  private List<DataFile> mergeFiles(List<DataFile> inputs, int level, TimeRange mainTimes) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    List<DataFile> outputs =
        BucketPartitioner.partitionBuckets(inputs, TARGET_BYTES, 1).stream()
            .map(
                buckets ->
                    new MergeTask(
                        1,
                        SCHEMA,
                        inputs,
                        buckets,
                        level,
                        TARGET_BYTES,
                        Long.MIN_VALUE,
                        mainTimes,
                        List.of(),
                        false,
                        false,
                        false,
                        null))
            .flatMap(
                task ->
                    new MergeRunner(task, store, store, () -> "file-" + fileCount++, () -> false)
                        .runTask().storedFiles().stream())
            .toList();
    double rowCount = inputs.stream().mapToLong(DataFile::rowCount).sum();
    System.out.printf(
        "level %d: %.0f rows, %d -> %d files, %.2f -> %.2f B/row, %.0f ns/row%n",
        level,
        rowCount,
        inputs.size(),
        outputs.size(),
        inputs.stream().mapToLong(DataFile::sizeBytes).sum() / rowCount,
        outputs.stream().mapToLong(DataFile::sizeBytes).sum() / rowCount,
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / rowCount);
    inputs.forEach(file -> await(store.deleteObject(file.path())));
    return outputs;
  }

  private void printColumnSizes(List<DataFile> files) {
    double rowCount = files.stream().mapToLong(DataFile::rowCount).sum();
    for (Column column : SCHEMA.columns()) {
      long sizeBytes =
          files.stream()
              .mapToLong(
                  file ->
                      await(
                              await(DataFileReader.open(store, file, SCAN))
                                  .fetchBuckets(
                                      List.of(column), BucketRange.ALL, TimeRange.ALL, SCAN))
                          .getFetchedBytes())
              .sum();
      System.out.printf("%s %.2f, ", column.name(), sizeBytes / rowCount);
    }
    System.out.println("B/row");
  }
}
