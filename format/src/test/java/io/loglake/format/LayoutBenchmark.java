package io.loglake.format;

import static io.loglake.core.Futures.await;
import static io.loglake.core.storage.ObjectStore.ReadPriority.SCAN;

import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.workload.EventSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Compares file layouts for the same reference rows by size, requests, bytes read and CPU time. */
final class LayoutBenchmark {
  private static final TableSchema SCHEMA = EventSchema.TABLE_SCHEMA;
  private static final int TYPE_COLUMN = 2;
  private static final int USER_COLUMN = 3;
  private static final int READER_COUNT = 200;
  private static final int LOOKUP_COUNT = 20;
  private static final Set<String> FUNNEL_TYPES = Set.of("item_view", "add_to_cart", "purchase");
  private final CountingStore store = new CountingStore();
  private final Map<DataFile, String> typeByFile = new HashMap<>();

  /** A file's rows: an event type or "" for all, and a node of the bucket tree. */
  private record Cell(String type, int bucketGroup) {}

  private LayoutBenchmark() {}

  /**
   * Arguments: records per second, seconds of traffic, file level, and the bucket count of the
   * partitioned layout.
   */
  public static void main(String[] arguments) {
    List<Batch> batches =
        FormatBenchmark.generateBatches(
            Double.parseDouble(arguments[0]), Long.parseLong(arguments[1]));
    Batch rows =
        new Batch(
            IntStream.range(0, SCHEMA.columns().size())
                .mapToObj(column -> VectorSlice.concatenateColumn(batches, column))
                .toList(),
            batches.stream().mapToInt(Batch::rowCount).sum());
    for (int iteration = 0; iteration < 3; iteration++) {
      new LayoutBenchmark().measureLayout(rows, Integer.parseInt(arguments[2]), false, 1);
      new LayoutBenchmark()
          .measureLayout(
              rows, Integer.parseInt(arguments[2]), true, Integer.parseInt(arguments[3]));
    }
  }

  private void measureLayout(Batch rows, int level, boolean isPartitioned, int bucketCount) {
    Map<Cell, IntStream.Builder> cells = new HashMap<>();
    for (int row = 0; row < rows.rowCount(); row++) {
      String type =
          isPartitioned
              ? (String) Vectors.getValue(rows.getColumn(TYPE_COLUMN), DataType.VARCHAR, row)
              : "";
      cells
          .computeIfAbsent(
              new Cell(
                  type,
                  Buckets.computeBucket(rows.getColumn(USER_COLUMN), row)
                      * bucketCount
                      / Buckets.BUCKET_COUNT),
              _ -> IntStream.builder())
          .add(row);
    }
    long startNanos = FormatBenchmark.getCpuNanos();
    cells.forEach(
        (cell, builder) -> {
          int[] positions = builder.build().toArray();
          EncodedFile encoded =
              DataFileWriter.writeFile(
                  SCHEMA,
                  level,
                  cell.toString(),
                  List.of(isPartitioned ? rows.gather(positions, positions.length) : rows));
          await(store.writeObject(encoded.file().path(), encoded.content()));
          typeByFile.put(encoded.file(), cell.type);
        });
    System.out.printf(
        "%s: %d rows, %d files, %.1f B/row, write %d ns/row%n",
        isPartitioned ? "partitioned" : "packed",
        rows.rowCount(),
        typeByFile.size(),
        typeByFile.keySet().stream().mapToLong(DataFile::sizeBytes).sum()
            / (double) rows.rowCount(),
        (FormatBenchmark.getCpuNanos() - startNanos) / rows.rowCount());
    int nodeCount = level == 0 ? READER_COUNT : 1;
    // A partitioned layout knows the event type without reading it.
    List<Column> funnelColumns =
        isPartitioned
            ? getColumns("user_id", "event_time")
            : getColumns("user_id", "event_time", "event_type");
    measureReads(
        "funnel",
        nodeCount,
        1,
        node ->
            scanSlice(
                node,
                nodeCount,
                funnelColumns,
                type -> type.isEmpty() || FUNNEL_TYPES.contains(type)));
    measureReads(
        "campaign",
        nodeCount,
        1,
        node ->
            scanSlice(
                node,
                nodeCount,
                getColumns("user_id", "event_time", "campaign_id", "amount"),
                _ -> true));
    measureReads(
        "lookup",
        LOOKUP_COUNT,
        LOOKUP_COUNT,
        lookup -> lookUpKey(rows.getColumn(USER_COLUMN), lookup * 1000));
  }

  private static List<Column> getColumns(String... names) {
    return SCHEMA.columns().stream()
        .filter(column -> List.of(names).contains(column.name()))
        .toList();
  }

  private void scanSlice(
      int node, int nodeCount, List<Column> columns, Predicate<String> typeFilter) {
    BucketRange buckets =
        new BucketRange(
            Buckets.BUCKET_COUNT * node / nodeCount, Buckets.BUCKET_COUNT * (node + 1) / nodeCount);
    typeByFile.forEach(
        (file, type) -> {
          if (typeFilter.test(type) && file.buckets().overlaps(buckets)) {
            await(
                    await(DataFileReader.open(store, file, SCAN))
                        .fetchBuckets(columns, buckets, TimeRange.ALL, SCAN))
                .decodeBatch();
          }
        });
  }

  private void lookUpKey(ColumnVector keys, int position) {
    for (DataFile file : typeByFile.keySet()) {
      if (file.buckets().contains(Buckets.computeBucket(keys, position))) {
        DataFileReader reader = await(DataFileReader.open(store, file, SCAN));
        // A hot key's lookup stops after its latest rows.
        List<RowRange> ranges =
            await(reader.findKeyRows(keys, position, TimeRange.ALL, SCAN)).stream()
                .map(range -> new RowRange(Math.max(range.start(), range.end() - 100), range.end()))
                .toList();
        await(reader.fetchRows(SCHEMA.columns(), ranges, SCAN)).decodeBatch();
      }
    }
  }

  private void measureReads(
      String name, int stepCount, int queryCount, java.util.function.IntConsumer step) {
    store.requestCount = 0;
    store.readBytes = 0;
    long startNanos = FormatBenchmark.getCpuNanos();
    IntStream.range(0, stepCount).forEach(step);
    System.out.printf(
        "  cold %s: %d requests, %d KiB, %.1f ms of CPU%n",
        name,
        store.requestCount / queryCount,
        store.readBytes / queryCount >> 10,
        (FormatBenchmark.getCpuNanos() - startNanos) / 1e6 / queryCount);
  }

  private static final class CountingStore extends ForwardingObjectStore {
    long requestCount;
    long readBytes;

    CountingStore() {
      super(new MemoryObjectStore());
    }

    @Override
    public CompletableFuture<List<byte[]>> readRanges(
        String path, List<ByteRange> ranges, ReadPriority priority) {
      requestCount++;
      readBytes += ranges.stream().mapToLong(ByteRange::length).sum();
      return super.readRanges(path, ranges, priority);
    }
  }
}
