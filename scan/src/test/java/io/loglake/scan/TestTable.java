package io.loglake.scan;

import com.google.common.collect.Lists;
import io.loglake.cache.segment.BackgroundReadContext;
import io.loglake.cache.segment.ReadContext;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.KeyState;
import io.loglake.core.table.Shard;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.Engine;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.PlanNode;
import io.loglake.format.DataFileReader;
import io.loglake.format.DataFileWriter;
import io.loglake.format.DeletionVectors;
import io.loglake.format.EncodedFile;
import io.loglake.format.RowSorter;
import io.loglake.scan.streaming.StreamingPolicy;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table of real Parquet files in memory, with a scan service that follows its commits. */
final class TestTable implements AutoCloseable {
  static final long TABLE_ID = 7;

  volatile TableSchema schema;
  final CountingStore store = new CountingStore();
  MeterRegistry meters;
  NodeContext node;
  ScanService service;

  /** Takes effect at the next {@link #restartService}. */
  long heapBytes = 4L << 30;

  /** Takes effect at the next {@link #restartService}. */
  long offHeapBytes = 8L << 30;

  private final Path directory;
  private final Map<String, String> settings;
  private final AtomicLong nowMillis = new AtomicLong(1_800_000_000_000L);
  private final AtomicInteger fileCount = new AtomicInteger();
  private volatile Snapshot latest;

  record Snapshot(
      TableSchema schema,
      long version,
      long erasureVersion,
      List<DataFile> files,
      KeyState keyState)
      implements TableSnapshot {
    Snapshot(TableSchema schema, long version, long erasureVersion, List<DataFile> files) {
      this(schema, version, erasureVersion, files, KeyState.EMPTY);
    }

    @Override
    public KeyState getKeyState() {
      return keyState;
    }

    @Override
    public TableDefinition getDefinition() {
      return new TableDefinition(TABLE_ID, "events", schema, Map.of());
    }

    @Override
    public long getVersion() {
      return version;
    }

    @Override
    public long getErasureVersion() {
      return erasureVersion;
    }

    @Override
    public long getRowCount() {
      return files.stream().mapToLong(DataFile::rowCount).sum();
    }

    @Override
    public List<DataFile> findFiles(BucketRange buckets, TimeRange times) {
      return files.stream()
          .filter(file -> file.buckets().overlaps(buckets) && file.times().overlaps(times))
          .toList();
    }

    @Override
    public List<DataFile> getRejectedFiles() {
      return List.of();
    }

    @Override
    public Map<Integer, SourcePosition> getSourcePositions() {
      return Map.of();
    }
  }

  TestTable(TableSchema schema, Path directory, Map<String, String> settings) {
    this.schema = schema;
    latest = new Snapshot(schema, 1, 0, List.of());
    this.directory = directory;
    this.settings = settings;
    startService();
  }

  /** Replaces the service with a new one on the same directory. */
  void restartService() {
    service.close();
    startService();
  }

  private void startService() {
    meters = new SimpleMeterRegistry();
    InstantSource time = () -> Instant.ofEpochMilli(nowMillis.get());
    node =
        new NodeContext(
            "node",
            directory,
            new Settings(settings),
            4,
            heapBytes,
            offHeapBytes,
            time.withZone(ZoneOffset.UTC),
            meters);
    service = new ScanService(node, store);
  }

  Snapshot getSnapshot() {
    return latest;
  }

  void advanceClock(Duration duration) {
    nowMillis.addAndGet(duration.toMillis());
  }

  void runMaintenance() {
    service.getCache().startMaintenance().join();
  }

  void awaitIndexBuilds() {
    service.getCache().getTable(latest).getIndexPolicy().awaitBuilds().join();
  }

  ReadContext createReadContext() {
    return new BackgroundReadContext(service.getCache().getTable(latest).leaseDictionaries());
  }

  long getLoadedBytes() {
    return (long) meters.counter("loglake.cache.loaded.bytes").count();
  }

  DataFile writeFile(int level, List<Batch> batches) {
    EncodedFile file =
        DataFileWriter.writeFile(
            schema, level, "data/" + fileCount.incrementAndGet() + ".parquet", batches);
    store.writeObject(file.file().path(), file.content()).join();
    return file.file();
  }

  /** Writes a file of level 2 as compaction does, with a stored segment if it has enough rows. */
  DataFile writeStoredFile(List<Batch> batches) {
    DataFileWriter writer = new DataFileWriter(schema, SegmentEncoder.MIN_LEVEL);
    writer.appendRows(batches, RowSorter.sortRows(schema, batches));
    EncodedFile file =
        writer.finishFile(
            "data/" + fileCount.incrementAndGet() + ".parquet",
            SegmentEncoder.selectEncoder(SegmentEncoder.MIN_LEVEL));
    store.writeObject(file.file().path(), file.content()).join();
    return file.file();
  }

  void appendRows(Batch rows) {
    commitChange(Operation.APPEND, List.of(writeFile(0, List.of(rows))), List.of());
  }

  /** Rewrites {@code inputs} as one file per half of the buckets. */
  void compactFiles(List<DataFile> inputs) {
    List<DataFile> outputs = new ArrayList<>();
    for (int half = 0; half < 2; half++) {
      List<Batch> rows =
          readRows(
              inputs,
              Shard.of(
                  new BucketRange(
                      half * Buckets.BUCKET_COUNT / 2, (half + 1) * Buckets.BUCKET_COUNT / 2)));
      if (!rows.isEmpty()) {
        outputs.add(
            writeFile(1 + inputs.stream().mapToInt(DataFile::level).max().orElseThrow(), rows));
      }
    }
    commitChange(Operation.COMPACT, outputs, inputs);
  }

  void commitChange(Operation operation, List<DataFile> added, List<DataFile> removed) {
    Map<String, DeletionVector> vectors = new HashMap<>(latest.keyState.deletionVectors());
    boolean hasVectors = vectors.keySet().removeAll(Lists.transform(removed, DataFile::path));
    latest =
        new Snapshot(
            schema,
            latest.version + 1,
            operation.erasesRows() ? latest.version + 1 : latest.erasureVersion,
            Stream.concat(
                    latest.files.stream().filter(file -> !removed.contains(file)), added.stream())
                .toList(),
            new KeyState(latest.version + 1, vectors, List.of(), List.of()));
    service.applyChange(
        new TableChange(TABLE_ID, latest.version, operation, added, removed, hasVectors));
  }

  /**
   * Adds the rows of {@code file} whose source offset passes {@code offsetFilter} to its deletion
   * vector.
   */
  void markDeletedRows(DataFile file, LongPredicate offsetFilter) {
    long[] offsets =
        ((LongVector)
                readRows(List.of(file), Shard.of(BucketRange.ALL))
                    .getFirst()
                    .getColumn(schema.getColumnIndex(Column.SOURCE_OFFSET.fieldId())))
            .values();
    BitSet positions =
        DeletionVectors.readPositions(
                store, latest.keyState.findVector(file), ObjectStore.ReadPriority.SCAN)
            .join();
    IntStream.range(0, (int) file.rowCount())
        .filter(row -> offsetFilter.test(offsets[row]))
        .forEach(positions::set);
    Map<String, DeletionVector> vectors = new HashMap<>(latest.keyState.deletionVectors());
    vectors.put(
        file.path(),
        DeletionVectors.writeVector(
            store, "data/" + fileCount.incrementAndGet() + ".parquet", file, positions, 0));
    latest =
        new Snapshot(
            schema,
            latest.version + 1,
            latest.erasureVersion,
            latest.files,
            new KeyState(latest.version + 1, vectors, List.of(), List.of()));
  }

  void alterSchema(TableSchema newSchema) {
    schema = newSchema;
    commitChange(Operation.ALTER, List.of(), List.of());
  }

  /** Returns all columns of the rows of {@code shard}, without the cache. */
  List<Batch> readRows(List<DataFile> files, Shard shard) {
    List<Batch> batches = new ArrayList<>();
    for (DataFile file : files) {
      Batch batch =
          DataFileReader.open(store, file, ObjectStore.ReadPriority.SCAN)
              .thenCompose(
                  reader ->
                      reader.fetchBuckets(
                          schema.columns(),
                          shard.buckets(),
                          TimeRange.ALL,
                          ObjectStore.ReadPriority.SCAN))
              .join()
              .decodeBatch();
      LongVector times = (LongVector) batch.getColumn(schema.getColumnIndex(schema.timeFieldId()));
      int[] positions =
          IntStream.range(0, batch.rowCount())
              .filter(
                  row ->
                      shard.containsTime(times.isNull(row) ? Long.MIN_VALUE : times.values()[row]))
              .toArray();
      if (positions.length > 0) {
        batches.add(batch.gather(positions, positions.length));
      }
    }
    return batches;
  }

  List<List<Object>> execute(PlanNode plan, TableSnapshot snapshot, List<Shard> shards) {
    return execute(plan, snapshot, shards, new SimpleQueryContext());
  }

  List<List<Object>> execute(
      PlanNode plan, TableSnapshot snapshot, List<Shard> shards, QueryContext context) {
    return collectRows(
        plan, Engine.execute(plan, service.createSource(snapshot, shards, context), context));
  }

  /** Runs {@code plan} with {@code policy} in place of the service's. */
  List<List<Object>> execute(
      PlanNode plan,
      TableSnapshot snapshot,
      List<Shard> shards,
      QueryContext context,
      StreamingPolicy policy) {
    return collectRows(
        plan,
        Engine.execute(plan, service.createSource(snapshot, shards, context, policy), context));
  }

  /** Runs {@code plan}, whose scan has all columns, in the generic engine over {@code rows}. */
  static List<List<Object>> executeGeneric(PlanNode plan, List<Batch> rows) {
    return collectRows(
        plan,
        Engine.execute(
            plan,
            node -> node instanceof PlanNode.TableScan ? BatchStream.of(rows) : null,
            new SimpleQueryContext()));
  }

  static List<List<Object>> collectRows(PlanNode plan, BatchStream stream) {
    List<List<Object>> rows = new ArrayList<>();
    stream.readAll().forEach(batch -> rows.addAll(Vectors.toRows(plan.getOutputTypes(), batch)));
    return rows;
  }

  /** The first of {@code columns} is the bucket key, and the second is the time column. */
  static TableSchema createSchema(List<Column> columns, List<Integer> partitionFieldIds) {
    return new TableSchema(
        Stream.concat(columns.stream(), Column.HIDDEN_COLUMNS.stream()).toList(),
        columns.get(0).fieldId(),
        columns.get(1).fieldId(),
        partitionFieldIds);
  }

  @Override
  public void close() {
    service.close();
  }

  /** Returns {@code rows} as a multiset. */
  static Map<List<Object>, Long> countRows(List<List<Object>> rows) {
    return rows.stream().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }
}
