package io.loglake.scan;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.loglake.cache.shard.TableCache;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.cache.stored.SegmentVerifier;
import io.loglake.core.Json;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.engine.Engine;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.format.DataFileReader;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.RowSorter;
import io.loglake.format.SegmentSection;
import io.loglake.scan.streaming.StreamingPolicy;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.RowGenerator;
import io.loglake.workload.profile.TableProfile;
import io.loglake.workload.sql.SqlExpression;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares the CPU time of scans of one week of daily files with and without stored segments.
 * Arguments: a directory that keeps the files for later runs, a table profile, a pattern of the
 * scans to run, and a pattern of the measurements.
 */
public final class StoredSegmentBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long START_MILLIS = 20_820 * DAY_MILLIS;
  private static final long FILE_MILLIS = Long.getLong("scan.fileMillis", DAY_MILLIS);
  private static final int FILE_COUNT = Integer.getInteger("scan.fileCount", 7);
  private static final int FILE_ROWS = Integer.getInteger("scan.fileRows", 864_000);
  private static final int SHARD_COUNT = Integer.getInteger("scan.shardCount", 4);

  /** If above 1, the shards are the time stripes of the largest bucket. */
  private static final int STRIPE_COUNT = Integer.getInteger("scan.stripeCount", 1);

  private static final int LEVEL = 3;
  private static final int ROUND_COUNT = 3;
  private static final int TIMED_COUNT = 3;
  private static final Duration WARM_UP_TIME =
      Duration.ofSeconds(Long.getLong("scan.warmUpSeconds", 60));
  private static final Duration TURN_TIME = Duration.ofMillis(500);

  private final TableProfile profile;
  private final List<Shard> shards = new ArrayList<>();
  private final LongAdder plainWriteNanos = new LongAdder();
  private final LongAdder storedWriteNanos = new LongAdder();

  /** {@code preparation} runs before each scan of {@code table}, and is not measured. */
  private record Measurement(
      String name, TestTable table, StreamingPolicy policy, Consumer<TestTable> preparation) {}

  /** CPU time a row: of all Java threads, and of those that load blocks. */
  private record Cost(double totalNanos, double loadNanos) {}

  private StoredSegmentBenchmark(TableProfile profile) {
    this.profile = profile;
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    TableProfile profile =
        TableProfile.valueOf(arguments[1].toUpperCase(Locale.ROOT).replace('-', '_'));
    Map<String, String> settings =
        Map.of(
            "scan.result_reuse",
            "never",
            "cache.disk_size",
            "0",
            "scan.adaptive_indexes",
            System.getProperty("scan.adaptiveIndexes", "true"));
    try (TestTable plain =
            new TestTable(
                profile.getSchema(), Files.createTempDirectory(directory, "node"), settings);
        TestTable stored =
            new TestTable(
                profile.getSchema(), Files.createTempDirectory(directory, "node"), settings)) {
      StoredSegmentBenchmark benchmark = new StoredSegmentBenchmark(profile);
      Path files = directory.resolve(profile.toString());
      if (Files.exists(files)) {
        readFiles(plain, files.resolve("pages"));
        readFiles(stored, files.resolve("stored"));
      } else {
        benchmark.fillTables(plain, stored);
        saveFiles(plain, files.resolve("pages"));
        saveFiles(stored, files.resolve("stored"));
      }
      benchmark.addShards(plain.getSnapshot().files().getFirst());
      List<Measurement> measurements =
          Stream.of(
                  new Measurement("streamed", plain, StreamingPolicy.ALWAYS, _ -> {}),
                  new Measurement(
                      "pages/empty", plain, StreamingPolicy.NEVER, TestTable::restartService),
                  new Measurement(
                      "pages/evicted", plain, StreamingPolicy.NEVER, benchmark::dropBlocks),
                  new Measurement(
                      "stored/empty", stored, StreamingPolicy.NEVER, TestTable::restartService),
                  new Measurement(
                      "stored/evicted", stored, StreamingPolicy.NEVER, benchmark::dropBlocks),
                  new Measurement("pages/warm", plain, StreamingPolicy.NEVER, _ -> {}),
                  new Measurement("stored/warm", stored, StreamingPolicy.NEVER, _ -> {}))
              .filter(measurement -> measurement.name.matches(arguments[3]))
              .toList();
      Map<String, PlanNode> plans =
          Maps.filterKeys(benchmark.createPlans(), name -> name.matches(arguments[2]));
      long endNanos = System.nanoTime() + WARM_UP_TIME.toNanos();
      while (!plans.isEmpty() && System.nanoTime() - endNanos < 0) {
        plans
            .values()
            .forEach(
                plan -> measurements.forEach(measurement -> benchmark.warmUp(plan, measurement)));
      }
      plans.forEach((name, plan) -> benchmark.measurePlan(name, plan, measurements));
    }
  }

  private void addShards(DataFile file) {
    if (STRIPE_COUNT > 1) {
      int bucket =
          Collections.max(file.hotBucketRowCounts().entrySet(), Map.Entry.comparingByValue())
              .getKey();
      for (int stripe = 0; stripe < STRIPE_COUNT; stripe++) {
        shards.add(new Shard(new BucketRange(bucket, bucket + 1), stripe, STRIPE_COUNT));
      }
      return;
    }
    int width = Buckets.BUCKET_COUNT / SHARD_COUNT;
    for (int start = 0; start < Buckets.BUCKET_COUNT; start += width) {
      shards.add(Shard.of(new BucketRange(start, start + width)));
    }
  }

  private void fillTables(TestTable plain, TestTable stored) {
    double rowsPerSecond = 1000.0 * FILE_ROWS / FILE_MILLIS;
    RowGenerator generator =
        profile == TableProfile.REFERENCE
            ? RowGenerator.create(
                new EventGenerator(
                    1, rowsPerSecond, Long.getLong("scan.keyCount", 100_000), true, 0))
            : profile.createGenerator(1, (long) (rowsPerSecond * profile.getHistory().toSeconds()));
    for (int index = 0; index < FILE_COUNT; index++) {
      long startMillis = START_MILLIS + index * FILE_MILLIS;
      List<Batch> rows =
          profile.generateBatches(generator, startMillis, startMillis + FILE_MILLIS, index, 0);
      // The first files are written by code that is not compiled yet.
      boolean isMeasured = index >= FILE_COUNT / 2;
      appendFile(
          plain, rows, SegmentSection.Encoder.NONE, isMeasured ? plainWriteNanos : new LongAdder());
      appendFile(
          stored,
          rows,
          SegmentEncoder.selectEncoder(LEVEL),
          isMeasured ? storedWriteNanos : new LongAdder());
    }
    double measuredRowCount =
        plain.getSnapshot().files().stream()
            .skip(FILE_COUNT / 2)
            .mapToLong(DataFile::rowCount)
            .sum();
    System.out.printf(
        "%s: rowCount=%d; bytes/row: pages=%.2f stored=%.2f; writer ns/row: pages=%.0f stored=%.0f%n",
        profile,
        plain.getSnapshot().getRowCount(),
        computeRowBytes(plain),
        computeRowBytes(stored),
        plainWriteNanos.sum() / measuredRowCount,
        storedWriteNanos.sum() / measuredRowCount);
    DataFile file = stored.getSnapshot().files().getLast();
    SegmentVerifier.measureStreams(
            DataFileReader.open(stored.store, file, ReadPriority.SCAN).join(), stored.schema)
        .forEach(
            (name, bytes) -> System.out.printf(" %s=%.2f", name, (double) bytes / file.rowCount()));
    System.out.println();
  }

  private static void appendFile(
      TestTable table, List<Batch> rows, SegmentSection.Encoder encoder, LongAdder nanos) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    DataFileWriter writer = new DataFileWriter(table.schema, LEVEL);
    writer.appendRows(rows, RowSorter.sortRows(table.schema, rows));
    EncodedFile encoded = writer.finishFile(table.getSnapshot().version() + ".parquet", encoder);
    nanos.add(THREADS.getCurrentThreadCpuTime() - startNanos);
    table.store.writeObject(encoded.file().path(), encoded.content()).join();
    table.commitChange(TableChange.Operation.APPEND, List.of(encoded.file()), List.of());
  }

  private static void saveFiles(TestTable table, Path directory) throws IOException {
    Files.createDirectories(directory);
    Files.write(directory.resolve("files.json"), Json.encode(table.getSnapshot().files()));
    for (DataFile file : table.getSnapshot().files()) {
      Files.write(directory.resolve(file.path()), table.store.readObject(file.path()).join());
    }
  }

  private static void readFiles(TestTable table, Path directory) throws IOException {
    for (DataFile file :
        Json.decode(Files.readAllBytes(directory.resolve("files.json")), DataFile[].class)) {
      table
          .store
          .writeObject(file.path(), Files.readAllBytes(directory.resolve(file.path())))
          .join();
      table.commitChange(TableChange.Operation.APPEND, List.of(file), List.of());
    }
  }

  private static double computeRowBytes(TestTable table) {
    return (double) table.getSnapshot().files().stream().mapToLong(DataFile::sizeBytes).sum()
        / table.getSnapshot().getRowCount();
  }

  /** Leaves the open files, dictionaries and key ordinals, as an eviction does. */
  private void dropBlocks(TestTable table) {
    TableCache cache = table.service.getCache().getTable(table.getSnapshot());
    shards.stream()
        .flatMap(shard -> cache.getShard(shard).listSegments().stream())
        .forEach(segment -> cache.getBlocks().dropBlocks(segment.getBlocks(), _ -> true));
  }

  private Map<String, PlanNode> createPlans() {
    Plans plans = new Plans(profile.getSchema());
    ColumnRoles roles = profile.getRoles();
    List<String> steps =
        List.of(
            roles.steps().getFirst(),
            roles.steps().get(roles.steps().size() / 2),
            roles.steps().getLast());
    Expression user = plans.column(roles.user().name());
    Expression campaign = plans.column(roles.campaign().name());
    List<Expression> arguments =
        new ArrayList<>(
            List.of(
                new Expression.Literal(3_600_000L, DataType.BIGINT),
                plans.column(roles.time().name())));
    steps.forEach(step -> arguments.add(plans.compare(roles.type().name(), "=", step)));
    List<Plans.Measure> measures =
        List.of(
            Plans.Measure.of("count"),
            new Plans.Measure("count", true, List.of(user), null),
            Plans.Measure.of("sum", plans.column(roles.money().name())));
    List<Object> filter =
        switch (profile) {
          case REFERENCE -> List.of("channel", EventSchema.CHANNELS.getFirst());
          case NO_SESSIONS -> List.of("entry_point", "feed");
          case VISITORS -> List.of("utm_source", "source_0");
        };
    Expression isChannel = plans.compare((String) filter.getFirst(), "=", filter.getLast());
    Expression region =
        roles.region() instanceof SqlExpression.ColumnValue column
            ? plans.column(column.name())
            : new Expression.Call(
                "element_at",
                List.of(plans.column("context"), Plans.text("geo")),
                DataType.VARCHAR);
    return ImmutableMap.of(
        "funnel",
        Plans.countLevels(
            Plans.aggregate(
                plans.scan(List.of(plans.compare(roles.type().name(), "in", steps.toArray()))),
                List.of(user),
                List.of(new Plans.Measure(AggregateCall.FUNNEL_FUNCTION, false, arguments, null)))),
        "top",
        Plans.aggregate(
            plans.scan(List.of(Plans.call("not", Plans.call("is_null", campaign)))),
            List.of(campaign),
            measures),
        "channel/type",
        Plans.aggregate(
            plans.scan(List.of(isChannel)), List.of(plans.column(roles.type().name())), measures),
        "channel/region",
        Plans.aggregate(plans.scan(List.of(isChannel)), List.of(region), measures));
  }

  private void warmUp(PlanNode plan, Measurement measurement) {
    long endNanos = System.nanoTime() + TURN_TIME.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      var _ = measureScan(plan, measurement);
    }
  }

  /** Alternates between the measurements, and prints the median of each round with its loads. */
  private void measurePlan(String name, PlanNode plan, List<Measurement> measurements) {
    Map<Measurement, List<String>> results = new LinkedHashMap<>();
    Set<Map<List<Object>, Long>> answers = new HashSet<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (Measurement measurement : measurements) {
        warmUp(plan, measurement);
        Cost median =
            Stream.generate(() -> measureScan(plan, measurement))
                .limit(TIMED_COUNT)
                .sorted(Comparator.comparingDouble(Cost::totalNanos))
                .toList()
                .get(TIMED_COUNT / 2);
        TestTable table = measurement.table;
        List<String> line = results.computeIfAbsent(measurement, _ -> new ArrayList<>());
        line.add("%.2f (%.2f)".formatted(median.totalNanos, median.loadNanos));
        if (round == ROUND_COUNT - 1) {
          line.add(
              "bytes/row=%.2f"
                  .formatted(
                      (double) table.store.readBytes.get() / table.getSnapshot().getRowCount()));
          measurement.preparation.accept(table);
          answers.add(
              TestTable.countRows(
                  Lists.transform(
                      table.execute(
                          plan,
                          table.getSnapshot(),
                          shards,
                          new SimpleQueryContext(),
                          measurement.policy),
                      StoredSegmentBenchmark::roundDoubles)));
        }
      }
    }
    results.forEach(
        (measurement, line) ->
            System.out.printf(
                "%-15s %-15s ns/row=%s%n", name, measurement.name, String.join(" ", line)));
    Preconditions.checkState(answers.size() <= 1, "The answers differ: plan=%s", name);
  }

  /** The result of the scan stays in its batches. */
  private Cost measureScan(PlanNode plan, Measurement measurement) {
    TestTable table = measurement.table;
    measurement.preparation.accept(table);
    table.store.readBytes.set(0);
    Map<Long, Long> startNanos = readThreadCpuNanos();
    long ownStartNanos = THREADS.getCurrentThreadCpuTime();
    QueryContext context = new SimpleQueryContext();
    var _ =
        Engine.execute(
                plan,
                table.service.createSource(
                    table.getSnapshot(), shards, context, measurement.policy),
                context)
            .readAll();
    long ownNanos = THREADS.getCurrentThreadCpuTime() - ownStartNanos;
    double otherNanos =
        readThreadCpuNanos().entrySet().stream()
            .mapToDouble(
                entry ->
                    Math.max(0, entry.getValue() - startNanos.getOrDefault(entry.getKey(), 0L)))
            .sum();
    long rowCount = table.getSnapshot().getRowCount();
    return new Cost((ownNanos + otherNanos) / rowCount, otherNanos / rowCount);
  }

  /** A sum of doubles depends on the order of the rows. Money has whole cents. */
  private static List<Object> roundDoubles(List<Object> row) {
    return row.stream()
        .map(value -> value instanceof Double number ? (Object) Math.round(100 * number) : value)
        .toList();
  }

  /** Returns the CPU time of each other thread. */
  private static Map<Long, Long> readThreadCpuNanos() {
    return Arrays.stream(THREADS.getAllThreadIds())
        .filter(id -> id != Thread.currentThread().threadId())
        .boxed()
        .collect(Collectors.toMap(id -> id, THREADS::getThreadCpuTime));
  }
}
