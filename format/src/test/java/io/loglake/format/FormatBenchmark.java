package io.loglake.format;

import static io.loglake.core.Futures.await;
import static io.loglake.core.storage.ObjectStore.ReadPriority.SCAN;

import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import io.loglake.workload.EventStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Prints sizes and single-thread CPU costs of a level-0 file of the reference workload. */
final class FormatBenchmark {
  private static final int BATCH_ROWS = 16_384;

  private FormatBenchmark() {}

  /** Arguments: records per second, and seconds of traffic in the file. */
  public static void main(String[] arguments) {
    TableSchema schema = EventSchema.TABLE_SCHEMA;
    List<Batch> batches =
        generateBatches(Double.parseDouble(arguments[0]), Long.parseLong(arguments[1]));
    double rowCount = batches.stream().mapToInt(Batch::rowCount).sum();
    MemoryObjectStore store = new MemoryObjectStore();
    for (int iteration = 0; iteration < 8; iteration++) {
      long start = getCpuNanos();
      int[] positions = RowSorter.sortRows(schema, batches);
      long sorted = getCpuNanos();
      DataFileWriter writer = new DataFileWriter(schema, 0);
      writer.appendRows(batches, positions);
      EncodedFile encoded = writer.finishFile("file");
      long written = getCpuNanos();
      await(store.writeObject("file", encoded.content()));
      DataFileReader reader = await(DataFileReader.open(store, encoded.file(), SCAN));
      StringBuilder report = new StringBuilder();
      long decodeNanos = 0;
      for (Column column : schema.columns()) {
        long fetchedBytes = 0;
        long columnNanos = 0;
        for (int bucket = 0; bucket < Buckets.BUCKET_COUNT; bucket += 4096) {
          FetchedRows rows =
              await(
                  reader.fetchBuckets(
                      List.of(column),
                      new BucketRange(bucket, bucket + 4096),
                      TimeRange.ALL,
                      SCAN));
          columnNanos -= getCpuNanos();
          rows.decodeColumn(0);
          columnNanos += getCpuNanos();
          fetchedBytes += rows.getFetchedBytes();
        }
        decodeNanos += columnNanos;
        report.append(
            "  %-18s %5.2f B/row, decode %5.1f ns/row%n"
                .formatted(column.name(), fetchedBytes / rowCount, columnNanos / rowCount));
      }
      System.out.printf(
          "%.0f rows, %.2f B/row, footer %d B; ns/row: sort %.0f, encode %.0f, decode %.0f%n%s",
          rowCount,
          encoded.content().length / rowCount,
          encoded.file().footerBytes(),
          (sorted - start) / rowCount,
          (written - sorted) / rowCount,
          decodeNanos / rowCount,
          iteration == 7 ? report : "");
    }
  }

  static List<Batch> generateBatches(double recordsPerSecond, long seconds) {
    long startMillis = 1_800_000_000_000L;
    List<Batch> batches = new ArrayList<>();
    EventBatchBuilder[] builder = {new EventBatchBuilder(BATCH_ROWS)};
    long[] nextOffsets = new long[16];
    new EventStream(EventGenerator.create(1, recordsPerSecond), startMillis, _ -> true)
        .advanceTo(
            startMillis + 1000 * seconds,
            event -> {
              int partition = Math.floorMod(event.getUserId(), nextOffsets.length);
              builder[0].appendEvent(event, partition, nextOffsets[partition]++);
              if (builder[0].getRowCount() == BATCH_ROWS) {
                batches.add(builder[0].build());
                builder[0] = new EventBatchBuilder(BATCH_ROWS);
              }
            });
    return batches;
  }

  static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
