package io.loglake.scan;

import com.sun.management.OperatingSystemMXBean;
import io.loglake.cache.source.FileReaders;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TimeRange;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.format.DensePage;
import io.loglake.format.FetchedRows;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import java.io.IOException;
import java.lang.management.ManagementFactory;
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

/**
 * Measures the process CPU time of scans of one week of reference rows in 28 files. Arguments: a
 * directory that receives the files for other engines, then settings as {@code key=value}.
 */
public final class StreamingBenchmark {
  private static final long START_MILLIS = 1_799_000_000_000L;
  private static final long FILE_MILLIS = Duration.ofHours(6).toMillis();
  private static final int FILE_COUNT = 28;
  private static final int WARM_UP_COUNT = 14;
  private static final int TIMED_COUNT = 9;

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
      List<DataFile> files =
          IntStream.range(0, FILE_COUNT)
              .parallel()
              .mapToObj(index -> writeFile(table, index))
              .toList();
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
      createPlans()
          .forEach(
              (name, plan) ->
                  measureCpu(
                      table,
                      name,
                      () ->
                          table.execute(
                              plan, table.getSnapshot(), List.of(Shard.of(BucketRange.ALL)))));
      for (Column column : table.schema.columns()) {
        if (Set.of("user_id", "event_time", "event_type", "campaign_id", "amount")
            .contains(column.name())) {
          measureCpu(table, "decode/" + column.name(), () -> decodeColumn(table, column));
        }
      }
    }
  }

  private static DataFile writeFile(TestTable table, int index) {
    EventBatchBuilder rows = new EventBatchBuilder(1_500_000);
    new EventGenerator(1, 20, 100_000, true, 0)
        .generateEvents(
            START_MILLIS + index * FILE_MILLIS,
            START_MILLIS + (index + 1) * FILE_MILLIS,
            _ -> true,
            event -> rows.appendEvent(event, index, rows.getRowCount()));
    return table.writeFile(2, List.of(rows.build()));
  }

  private static Map<String, PlanNode> createPlans() {
    Plans plans = new Plans(EventSchema.TABLE_SCHEMA);
    Map<String, PlanNode> planByName = new LinkedHashMap<>();
    planByName.put(
        "funnel/frequent", createFunnel(plans, List.of("impression", "click", "purchase")));
    planByName.put(
        "funnel/rare", createFunnel(plans, List.of("item_view", "add_to_cart", "purchase")));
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
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    double rowCount = (double) table.getSnapshot().getRowCount();
    IntStream.range(0, WARM_UP_COUNT).forEach(_ -> scan.run());
    table.store.readBytes.set(0);
    double[] nanosPerRow = new double[TIMED_COUNT];
    for (int index = 0; index < TIMED_COUNT; index++) {
      long startNanos = system.getProcessCpuTime();
      scan.run();
      nanosPerRow[index] = (system.getProcessCpuTime() - startNanos) / rowCount;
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
