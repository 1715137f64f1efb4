package io.loglake.compaction;

import static io.loglake.core.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.Json;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DataFileReader;
import io.loglake.format.DataFileWriter;
import io.loglake.format.DeletionVectors;
import io.loglake.format.EncodedFile;
import io.loglake.rpc.RpcClient;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One table, three in-process writers and planners that a test steps through simulated time. */
final class CompactionHarness implements AutoCloseable {
  static final long NOW_MILLIS = Instant.parse("2027-01-20T12:00:00Z").toEpochMilli();
  static final long DAY_MILLIS = 86_400_000;
  static final long TARGET_BYTES = 64 << 10;

  /** The wall clock of the catalog and the planners. */
  final AtomicLong wallMillis = new AtomicLong(NOW_MILLIS);

  private final InstantSource wallClock = () -> Instant.ofEpochMilli(wallMillis.get());
  final LocalCatalog catalog = new LocalCatalog(wallClock.withZone(ZoneOffset.UTC));
  final MemoryObjectStore store = new MemoryObjectStore();
  final CompactionSettings settings =
      new CompactionSettings(TARGET_BYTES, Duration.ofSeconds(60), Duration.ofHours(1), 8);
  final Map<String, AtomicInteger> callCounts = new ConcurrentHashMap<>();
  final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  final long tableId;

  /** Wraps each call to a worker, given its address. */
  volatile BiFunction<String, Supplier<CompletableFuture<byte[]>>, CompletableFuture<byte[]>>
      network = (_, call) -> call.get();

  /** The arrival time of the rows that are committed next. */
  long arrivalMillis = NOW_MILLIS;

  /** The size of all objects at which the store reports no spare bytes. */
  long capacityBytes = Long.MAX_VALUE;

  /** Rejects the paths that have a replica on a nearly full disk. */
  volatile Predicate<String> sparePathFilter = _ -> true;

  volatile Consumer<MergeTask> requestListener = _ -> {};

  private final NodeContext context =
      new NodeContext(
          "writer",
          Path.of("unused"),
          Settings.DEFAULTS,
          2,
          1L << 30,
          0,
          Clock.fixed(Instant.ofEpochMilli(NOW_MILLIS), ZoneOffset.UTC),
          meters);
  private final MergeWorker worker =
      new MergeWorker(
          context,
          settings,
          catalog,
          new ForwardingObjectStore(store) {
            @Override
            public CompletableFuture<Predicate<String>> fetchSparePathFilter() {
              return CompletableFuture.completedFuture(sparePathFilter);
            }
          });
  private final List<CompactionPlanner> planners = new ArrayList<>();
  private final Random random = new Random(1);
  private long elapsedMillis;
  private long nextOffset;

  CompactionHarness(Map<String, String> extraOptions) {
    Map<String, String> options = new HashMap<>(extraOptions);
    options.putAll(Map.of("time_column", "time", "bucket_by", "key"));
    tableId =
        catalog
            .createTable(
                "events",
                List.of(
                    new Catalog.ColumnDefinition("key", DataType.BIGINT, true),
                    new Catalog.ColumnDefinition("time", DataType.TIMESTAMP, true),
                    new Catalog.ColumnDefinition("text", DataType.VARCHAR, true)),
                options)
            .tableId();
    for (int index = 0; index < 3; index++) {
      catalog.updateNode(
          new NodeInfo(
              "writer-" + index,
              Set.of(Role.WRITER),
              "zone",
              "127.0.0.1" + index,
              1,
              NodeInfo.State.UP,
              Map.of()));
    }
    addPlanner(catalog);
  }

  void addPlanner(Catalog client) {
    RpcClient rpc =
        (address, method, request, _) -> {
          if (method.equals(MergeWorker.RESOLVE_KEYS)) {
            return network.apply(address, () -> worker.handleKeyRequest(request));
          }
          callCounts.computeIfAbsent(address, _ -> new AtomicInteger()).incrementAndGet();
          requestListener.accept(Json.decode(request, MergeTask.class));
          return network.apply(address, () -> worker.handleRequest(request));
        };
    ObjectStore limitedStore =
        new ForwardingObjectStore(store) {
          @Override
          public CompletableFuture<Long> fetchSpareBytes() {
            return CompletableFuture.completedFuture(capacityBytes - measureStoredBytes());
          }
        };
    CompactionPlanner planner =
        new CompactionPlanner(
            context, settings, client, limitedStore, rpc, () -> elapsedMillis, wallMillis::get);
    catalog.addChangeListener(planner::enqueueChange);
    planners.add(planner);
  }

  long measureStoredBytes() {
    return await(store.listObjects("")).stream().mapToLong(ObjectStore.ObjectInfo::sizeBytes).sum();
  }

  CompactionPlanner getPlanner() {
    return planners.getFirst();
  }

  /** {@code taskListener} runs before each rewrite that the writer requests. */
  RowWriter createRowWriter(boolean reservesFiles, Runnable taskListener) {
    return new RowWriter(
        catalog,
        store,
        (_, method, request, _) -> {
          if (method.equals(FileReservations.RESERVE)) {
            return CompletableFuture.completedFuture(
                reservesFiles
                    ? planners.getFirst().getReservations().handleRequest(request)
                    : FileReservations.createEmptyReply());
          }
          taskListener.run();
          return worker.handleRequest(request);
        });
  }

  void stopPlanners() {
    planners.forEach(CompactionPlanner::close);
    planners.clear();
  }

  TableSnapshot getTable() {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return snapshot.findTable(tableId).orElseThrow();
    }
  }

  List<DataFile> listFiles() {
    return getTable().findFiles(BucketRange.ALL, TimeRange.ALL);
  }

  /** Commits rows with random keys and times within a second of {@code timeMillis}. */
  DataFile appendRows(int rowCount, long timeMillis) {
    return appendRows(rowCount, random::nextLong, () -> timeMillis + random.nextInt(1000));
  }

  DataFile appendRows(int rowCount, Supplier<Long> keys, Supplier<Long> times) {
    return commitRows(
        getTable().getDefinition().schema(),
        rowCount,
        () -> Arrays.asList(keys.get(), times.get(), Long.toHexString(random.nextLong())));
  }

  void appendRejectedRecord() {
    commitRows(TableSchema.REJECTED_RECORDS, 1, () -> List.of("malformed", new byte[] {'{'}));
  }

  DataFile commitRows(TableSchema schema, int rowCount, Supplier<List<Object>> values) {
    long startOffset = nextOffset;
    List<List<Object>> rows = new ArrayList<>();
    while (rows.size() < rowCount) {
      List<Object> row = new ArrayList<>(values.get());
      while (row.size() < schema.columns().size() - Column.HIDDEN_COLUMNS.size()) {
        row.add(nextOffset);
      }
      row.addAll(List.of(0L, nextOffset++, arrivalMillis));
      rows.add(row);
    }
    EncodedFile encoded =
        DataFileWriter.writeFile(
            schema,
            0,
            catalog.allocateFilePath(tableId),
            List.of(Vectors.createBatch(getTypes(schema), rows)));
    await(store.writeObject(encoded.file().path(), encoded.content()));
    boolean isRejected = schema == TableSchema.REJECTED_RECORDS;
    commitFiles(
        startOffset,
        isRejected ? List.of() : List.of(encoded.file()),
        isRejected ? List.of(encoded.file()) : List.of());
    return encoded.file();
  }

  /**
   * Commits {@code file} again under a new path, or nothing, and advances the source position by
   * {@code offsetCount}.
   */
  void commitOffsets(int offsetCount, List<DataFile> files) {
    nextOffset += offsetCount;
    commitFiles(nextOffset - offsetCount, files, List.of());
  }

  private void commitFiles(long startOffset, List<DataFile> files, List<DataFile> rejectedFiles) {
    assertThat(
            catalog.commitCheckpoint(
                new Checkpoint(
                    tableId,
                    List.of(
                        new Checkpoint.SourceRange(
                            0, startOffset, new SourcePosition("topic", nextOffset, 0))),
                    files,
                    rejectedFiles)))
        .isInstanceOf(CommitResult.Committed.class);
  }

  private static List<DataType> getTypes(TableSchema schema) {
    return schema.columns().stream().map(Column::type).toList();
  }

  /** Returns all rows in the order of their source offsets. */
  List<List<Object>> readRows() {
    TableSnapshot table = getTable();
    TableSchema schema = table.getDefinition().schema();
    return table.findFiles(BucketRange.ALL, TimeRange.ALL).stream()
        .flatMap(file -> Vectors.toRows(getTypes(schema), readLiveRows(table, file)).stream())
        .sorted(Comparator.comparingLong(row -> (Long) row.get(row.size() - 2)))
        .toList();
  }

  Batch readLiveRows(TableSnapshot table, DataFile file) {
    BitSet rows =
        await(
            DeletionVectors.readPositions(
                store, table.getKeyState().findVector(file), ReadPriority.SCAN));
    rows.flip(0, (int) file.rowCount());
    return readFile(table.getDefinition().schema(), file)
        .gather(rows.stream().toArray(), rows.cardinality());
  }

  Batch readFile(DataFile file) {
    return readFile(getTable().getDefinition().schema(), file);
  }

  Batch readFile(TableSchema schema, DataFile file) {
    DataFileReader reader = await(DataFileReader.open(store, file, ReadPriority.SCAN));
    return await(
            reader.fetchBuckets(
                schema.columns(), BucketRange.ALL, TimeRange.ALL, ReadPriority.SCAN))
        .decodeBatch();
  }

  TableVerifier.Report verifyTable() {
    return TableVerifier.verifyTable(catalog, store, "events", 2);
  }

  /** Lets {@code duration} pass and starts the jobs that are due. */
  void startJobs(Duration duration) {
    planners.forEach(CompactionPlanner::planJobs);
    elapsedMillis += duration.toMillis();
    planners.forEach(CompactionPlanner::planJobs);
  }

  /** Lets {@code duration} pass and runs jobs until none is due. */
  void runJobs(Duration duration) {
    startJobs(duration);
    waitUntil(
        () -> {
          planners.forEach(CompactionPlanner::planJobs);
          return planners.stream().noneMatch(CompactionPlanner::hasRunningJobs);
        });
  }

  void runUntilIdle() {
    for (int round = 0; round < 5; round++) {
      runJobs(Duration.ofMinutes(5));
    }
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as("timeout").isLessThan(deadlineNanos);
      LockSupport.parkNanos(500_000);
    }
  }

  @Override
  public void close() {
    stopPlanners();
    worker.close();
  }
}
