package io.loglake.bench.ingest;

import io.loglake.bench.query.Dataset;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DataFileReader;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.FetchedRows;
import io.loglake.format.VectorSlice;
import io.loglake.ingest.json.EpochUnit;
import io.loglake.ingest.json.RecordConverter;
import io.loglake.workload.EventJsonEncoder;
import io.loglake.workload.EventSchema;
import io.loglake.workload.EventStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Stores one checkpoint as one packed file, and as one file per partition value and bucket, then
 * reads each as a funnel query and as a campaign query would without a cache.
 */
final class LayoutBenchmark {
  private static final TableSchema SCHEMA = EventSchema.TABLE_SCHEMA;
  private static final int BUCKET_COUNT = 16;
  private static final int CONCURRENT_REQUEST_COUNT = 64;
  private static final Set<String> FUNNEL_STEPS = Set.of("item_view", "add_to_cart", "purchase");

  private final IngestCluster cluster;
  private final Figures figures;
  private final long tableId;
  private final Batch rows;

  /** {@code eventType} is empty for the packed file. */
  private record Cell(String eventType, int bucket) {}

  LayoutBenchmark(IngestCluster cluster, Figures figures, Dataset dataset, Duration interval) {
    this.cluster = cluster;
    this.figures = figures;
    tableId = cluster.createTable("layout", Map.of());
    RecordConverter converter = new RecordConverter(SCHEMA, EpochUnit.MS);
    EventJsonEncoder encoder = new EventJsonEncoder();
    List<Batch> batches = new ArrayList<>();
    long[] nextOffsets = new long[dataset.partitionCount()];
    new EventStream(dataset.generator(), dataset.liveStartMillis(), _ -> true)
        .advanceTo(
            dataset.liveStartMillis() + interval.toMillis(),
            event -> {
              byte[] record = encoder.encodeEvent(event);
              int partition = dataset.getPartition(event);
              converter.addRecord(
                  record,
                  0,
                  record.length,
                  partition,
                  nextOffsets[partition]++,
                  event.getArrivalMillis() / 200 * 200);
              if (converter.isFull()) {
                batches.add(converter.takeBatches().rows());
              }
            });
    rows =
        new Batch(
            IntStream.range(0, SCHEMA.columns().size())
                .mapToObj(
                    column ->
                        VectorSlice.concatenate(
                            batches.stream()
                                .map(
                                    batch ->
                                        new VectorSlice(
                                            batch.getColumn(column), 0, batch.rowCount()))
                                .toList()))
                .toList(),
            batches.stream().mapToInt(Batch::rowCount).sum());
  }

  void measureLayouts(int roundCount) {
    BytesVector eventTypes =
        Vectors.flatten(
            rows.getColumn(SCHEMA.getColumnIndex(SCHEMA.partitionFieldIds().getFirst())));
    ColumnVector keys = rows.getColumn(SCHEMA.getColumnIndex(SCHEMA.bucketFieldId()));
    Map<Cell, Batch> cells = new HashMap<>();
    IntStream.range(0, rows.rowCount())
        .boxed()
        .collect(
            Collectors.groupingBy(
                row ->
                    new Cell(
                        eventTypes.getString(row),
                        Buckets.computeBucket(keys, row) * BUCKET_COUNT / Buckets.BUCKET_COUNT)))
        .forEach(
            (cell, positions) ->
                cells.put(
                    cell,
                    rows.gather(
                        com.google.common.primitives.Ints.toArray(positions), positions.size())));
    for (int round = 0; round <= roundCount; round++) {
      Figures target = round == 0 ? new Figures() : figures;
      measureLayout("Packed", Map.of(new Cell("", 0), rows), target);
      measureLayout("File per cell", cells, target);
    }
  }

  private void measureLayout(String name, Map<Cell, Batch> cells, Figures target) {
    long startNanos = System.nanoTime();
    Map<Cell, EncodedFile> files = new HashMap<>();
    cells.forEach(
        (cell, batch) ->
            files.put(
                cell,
                DataFileWriter.writeFile(
                    SCHEMA, 0, cluster.getCatalog().allocateFilePath(tableId), List.of(batch))));
    long encodedNanos = System.nanoTime();
    sumConcurrently(
        files.values(),
        file -> {
          Futures.await(cluster.getObjectStore().writeObject(file.file().path(), file.content()));
          return 0;
        });
    target.addValue(name + ": files", files.size());
    target.addValue(
        name + ": bytes a row",
        (double) files.values().stream().mapToLong(file -> file.content().length).sum()
            / rows.rowCount());
    target.addValue(name + ": encoding seconds", (encodedNanos - startNanos) / 1e9);
    target.addValue(name + ": upload seconds", (System.nanoTime() - encodedNanos) / 1e9);
    measureRead(
        name + ": funnel",
        com.google.common.collect.Maps.filterKeys(
                files,
                cell -> cell.eventType().isEmpty() || FUNNEL_STEPS.contains(cell.eventType()))
            .values(),
        Set.of("event_time", "event_type", "user_id"),
        target);
    measureRead(
        name + ": campaign",
        files.values(),
        Set.of("event_time", "user_id", "campaign_id", "amount"),
        target);
  }

  private void measureRead(
      String name, Collection<EncodedFile> files, Set<String> columnNames, Figures target) {
    List<Column> columns =
        SCHEMA.columns().stream().filter(column -> columnNames.contains(column.name())).toList();
    long startNanos = System.nanoTime();
    long byteCount =
        sumConcurrently(
            files,
            file -> {
              DataFileReader reader =
                  Futures.await(
                      DataFileReader.open(
                          cluster.getObjectStore(), file.file(), ObjectStore.ReadPriority.SCAN));
              FetchedRows fetched =
                  Futures.await(
                      reader.fetchBuckets(
                          columns, BucketRange.ALL, TimeRange.ALL, ObjectStore.ReadPriority.SCAN));
              fetched.decodeBatch();
              return fetched.getFetchedBytes() + file.file().footerBytes();
            });
    target.addValue(name + " read in ms", (System.nanoTime() - startNanos) / 1e6);
    target.addValue(name + " bytes a row", (double) byteCount / rows.rowCount());
  }

  private static long sumConcurrently(
      Collection<EncodedFile> files, ToLongFunction<EncodedFile> action) {
    return files.stream()
        .gather(
            java.util.stream.Gatherers.mapConcurrent(CONCURRENT_REQUEST_COUNT, action::applyAsLong))
        .mapToLong(count -> count)
        .sum();
  }
}
