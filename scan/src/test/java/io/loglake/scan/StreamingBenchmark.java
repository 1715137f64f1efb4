package io.loglake.scan;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Ints;
import io.loglake.cache.source.FileReaders;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.format.DensePage;
import io.loglake.format.FetchedRows;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the CPU time of scans of one week of reference rows in daily files. Arguments: a
 * directory that receives the files for other engines, then settings as {@code key=value}. With
 * {@code -Dscan.splitTypes=true}, each frequent event type has its own files, and a funnel reads
 * only those of its steps.
 */
public final class StreamingBenchmark {
  private static final long START_MILLIS = 1_799_000_000_000L;
  private static final long FILE_MILLIS = Duration.ofDays(1).toMillis();
  private static final int FILE_COUNT = 7;
  private static final int WARM_UP_COUNT = 6;
  private static final int TIMED_COUNT = 5;
  private static final List<String> SPLIT_TYPES =
      Boolean.getBoolean("scan.splitTypes") ? EventSchema.EVENT_TYPES.subList(0, 8) : List.of();
  private static final Map<String, List<String>> STEPS_BY_FUNNEL =
      ImmutableMap.of(
          "funnel/frequent", List.of("impression", "click", "purchase"),
          "funnel/medium", List.of("item_view", "add_to_cart", "purchase"),
          "funnel/rare", List.of("add_to_cart", "checkout", "purchase"));

  /** {@code eventType} is empty for a file of several types. */
  private record TypedFile(DataFile file, String eventType) {}

  private StreamingBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path outputDirectory = Files.createDirectories(Path.of(arguments[0]));
    Map<String, String> settings =
        Arrays.stream(arguments)
            .skip(1)
            .map(argument -> argument.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    try (TestTable table =
        new TestTable(
            EventSchema.TABLE_SCHEMA,
            Files.createTempDirectory(outputDirectory, "node"),
            settings)) {
      List<TypedFile> typedFiles =
          IntStream.range(0, FILE_COUNT)
              .parallel()
              .boxed()
              .flatMap(day -> writeDay(table, day))
              .toList();
      List<DataFile> files = typedFiles.stream().map(TypedFile::file).toList();
      table.commitChange(TableChange.Operation.APPEND, files, List.of());
      for (DataFile file : files) {
        Files.write(
            outputDirectory.resolve(Path.of(file.path()).getFileName()),
            table
                .store
                .readRanges(
                    file.path(),
                    List.of(new ByteRange(0, (int) file.sizeBytes())),
                    ReadPriority.SCAN)
                .join()
                .getFirst());
      }
      System.out.printf(
          "stored bytes/row=%.2f%n",
          (double) files.stream().mapToLong(DataFile::sizeBytes).sum()
              / table.getSnapshot().getRowCount());
      createPlans()
          .forEach(
              (name, plan) -> {
                TableSnapshot snapshot =
                    pruneFiles(table, typedFiles, STEPS_BY_FUNNEL.getOrDefault(name, List.of()));
                measureCpu(
                    table,
                    name,
                    () -> table.execute(plan, snapshot, List.of(Shard.of(BucketRange.ALL))));
              });
      for (Column column : table.schema.columns()) {
        if (Set.of("user_id", "event_time", "event_type", "campaign_id", "amount", "url")
            .contains(column.name())) {
          measureCpu(table, "decode/" + column.name(), () -> decodeColumn(table, column));
        }
      }
    }
  }

  private static TableSnapshot pruneFiles(
      TestTable table, List<TypedFile> files, List<String> steps) {
    return SPLIT_TYPES.isEmpty() || steps.isEmpty()
        ? table.getSnapshot()
        : new TestTable.Snapshot(
            table.schema,
            0,
            0,
            files.stream()
                .filter(file -> steps.contains(file.eventType))
                .map(TypedFile::file)
                .toList());
  }

  private static Stream<TypedFile> writeDay(TestTable table, int day) {
    EventBatchBuilder builder = new EventBatchBuilder(1_500_000);
    new EventGenerator(1, 10, 100_000, true, 0)
        .generateEvents(
            START_MILLIS + day * FILE_MILLIS,
            START_MILLIS + (day + 1) * FILE_MILLIS,
            _ -> true,
            event -> builder.appendEvent(event, day, builder.getRowCount()));
    Batch rows = builder.build();
    List<List<Object>> types =
        Vectors.toRows(
            List.of(DataType.VARCHAR),
            Batches.selectColumns(
                rows,
                List.of(table.schema.getColumnIndex(table.schema.partitionFieldIds().getFirst()))));
    Map<String, List<Integer>> positionsByType =
        IntStream.range(0, rows.rowCount())
            .boxed()
            .collect(
                Collectors.groupingBy(
                    row ->
                        types.get(row).getFirst() instanceof String type
                                && SPLIT_TYPES.contains(type)
                            ? type
                            : ""));
    return positionsByType.entrySet().stream()
        .map(
            entry ->
                new TypedFile(
                    table.writeFile(
                        3,
                        List.of(
                            rows.gather(Ints.toArray(entry.getValue()), entry.getValue().size()))),
                    entry.getKey()));
  }

  private static Map<String, PlanNode> createPlans() {
    Plans plans = new Plans(EventSchema.TABLE_SCHEMA);
    Map<String, PlanNode> planByName = new LinkedHashMap<>();
    STEPS_BY_FUNNEL.forEach((name, steps) -> planByName.put(name, createFunnel(plans, steps)));
    planByName.put(
        "campaign/top",
        createReport(
            plans,
            Plans.call("not", Plans.call("is_null", plans.column("campaign_id"))),
            "campaign_id"));
    planByName.put(
        "campaign/channel",
        createReport(
            plans, plans.compare("channel", "=", EventSchema.CHANNELS.getFirst()), "event_type"));
    planByName.put(
        "campaign/ids",
        createReport(plans, plans.compare("campaign_id", "in", 3L, 77L, 437L), "region"));
    planByName.put(
        "campaign/items",
        createReport(plans, plans.compare("item_id", "in", 3L, 77L, 437L), "region"));
    Expression slot =
        new Expression.Call(
            "element_at",
            List.of(plans.column("properties"), new Expression.Literal("slot", DataType.VARCHAR)),
            DataType.VARCHAR);
    planByName.put(
        "campaign/map",
        createReport(
            plans,
            Plans.call("=", slot, new Expression.Literal("v4", DataType.VARCHAR)),
            "region"));
    planByName.put(
        "campaign/url", createReport(plans, plans.compare("url", "like", "%/p/760%"), "region"));
    return planByName;
  }

  private static PlanNode createFunnel(Plans plans, List<String> steps) {
    return Plans.countLevels(
        plans.funnel(
            List.of(plans.compare("event_type", "in", steps.toArray())),
            List.of(),
            Duration.ofHours(1).toMillis(),
            steps.stream().map(step -> plans.compare("event_type", "=", step)).toList()));
  }

  private static PlanNode createReport(Plans plans, Expression predicate, String groupName) {
    return Plans.aggregate(
        plans.scan(List.of(predicate)),
        List.of(plans.column(groupName)),
        List.of(
            Plans.Measure.of("count"),
            new Plans.Measure("count", true, List.of(plans.column("user_id")), null),
            Plans.Measure.of("sum", plans.column("amount"))));
  }

  /** Fetches and decodes a column into one reused vector, which bounds the cost of a scan. */
  private static void decodeColumn(TestTable table, Column column) {
    FileReaders readers = table.service.getCache().getTable(table.getSnapshot()).getReaders();
    DensePage values = null;
    for (DataFile file : table.getSnapshot().files()) {
      for (FetchedRows page :
          readers
              .openReader(file)
              .join()
              .fetchBuckets(List.of(column), BucketRange.ALL, TimeRange.ALL, ReadPriority.SCAN)
              .join()
              .splitByPage()) {
        values = page.decodeDensePage(0, values);
      }
    }
  }

  private static void measureCpu(TestTable table, String name, Runnable scan) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    double rowCount = (double) table.getSnapshot().getRowCount();
    IntStream.range(0, WARM_UP_COUNT).forEach(_ -> scan.run());
    table.store.readBytes.set(0);
    double[] nanosPerRow = new double[TIMED_COUNT];
    for (int index = 0; index < TIMED_COUNT; index++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      scan.run();
      nanosPerRow[index] = (threads.getCurrentThreadCpuTime() - startNanos) / rowCount;
    }
    Arrays.sort(nanosPerRow);
    System.out.printf(
        "%-20s ns/row: min=%.1f median=%.1f max=%.1f; bytes/row=%.2f, rowCount=%.0f%n",
        name,
        nanosPerRow[0],
        nanosPerRow[TIMED_COUNT / 2],
        nanosPerRow[TIMED_COUNT - 1],
        table.store.readBytes.get() / rowCount / TIMED_COUNT,
        rowCount);
  }
}
