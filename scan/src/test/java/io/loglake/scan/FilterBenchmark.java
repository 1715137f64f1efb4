package io.loglake.scan;

import com.sun.management.ThreadMXBean;
import io.loglake.cache.segment.DictionaryLease;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.shard.TableCache;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.UsageTracker;
import io.loglake.scan.task.ScanResources;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.Split;
import io.loglake.scan.task.TableRead;
import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.RowGenerator;
import io.loglake.workload.profile.TableProfile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Measures the CPU time of conditions with fresh literals, up to their selections, in one shard of
 * a table profile. Arguments: the profile, its rows, a regular expression of shapes, then settings
 * as {@code key=value}.
 */
public final class FilterBenchmark {
  private static final long END_MILLIS = 1_800_000_000_000L;
  private static final int FILE_COUNT = 12;
  private static final int MIN_QUERY_COUNT = 6;
  private static final Duration PASS_CPU_TIME = Duration.ofSeconds(1);
  private static final List<Shard> SHARDS = List.of(Shard.of(BucketRange.ALL));
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final TestTable table;
  private final Plans plans;
  private final ScanResources resources;
  private final Random random = new Random(1);
  private final List<Batch> sampleRows = new ArrayList<>();

  private FilterBenchmark(TestTable table, boolean buildsIndexes) {
    resources = new ScanResources(true, new UsageTracker(buildsIndexes), 1);
    this.table = table;
    plans = new Plans(table.schema);
  }

  public static void main(String[] arguments) throws IOException {
    TableProfile profile =
        TableProfile.valueOf(arguments[0].toUpperCase(Locale.ROOT).replace('-', '_'));
    Map<String, String> settings = new HashMap<>();
    Arrays.stream(arguments)
        .skip(3)
        .map(argument -> argument.split("="))
        .forEach(pair -> settings.put(pair[0], pair[1]));
    try (TestTable table =
        new TestTable(
            profile.getSchema(), Files.createTempDirectory("filter-benchmark"), settings)) {
      FilterBenchmark benchmark =
          new FilterBenchmark(table, !"false".equals(settings.get("scan.adaptive_indexes")));
      benchmark.appendHistory(profile, Long.parseLong(arguments[1]));
      Map<String, Supplier<Expression>> shapes = benchmark.createShapes(profile.getRoles());
      shapes.keySet().removeIf(name -> !name.matches(arguments[2]));
      shapes.values().forEach(benchmark::measureNanosPerRow);
      shapes.forEach(
          (name, shape) ->
              System.out.printf("%-14s %7.3f ns/row%n", name, benchmark.measureNanosPerRow(shape)));
      System.out.printf(
          "cache: %.1f bytes/row%n",
          (double) table.service.getCache().getMemoryBytes() / table.getSnapshot().getRowCount());
    }
  }

  private double measureNanosPerRow(Supplier<Expression> shape) {
    long nanos = 0;
    int queryCount = 0;
    for (; queryCount < MIN_QUERY_COUNT || nanos < PASS_CPU_TIME.toNanos(); queryCount++) {
      PlanNode plan = plans.scan(List.of(shape.get()));
      long startNanos = THREADS.getCurrentThreadCpuTime();
      selectRows(plan);
      nanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    }
    return (double) nanos / queryCount / table.getSnapshot().getRowCount();
  }

  private void selectRows(PlanNode plan) {
    TableCache cache = table.service.getCache().getTable(table.getSnapshot());
    try (DictionaryLease dictionaries = cache.leaseDictionaries()) {
      selectRows(
          plan,
          new ScanScope(
              cache,
              dictionaries,
              table.getSnapshot(),
              SHARDS,
              List.of(),
              new SimpleQueryContext(),
              resources));
    }
  }

  private static void selectRows(PlanNode plan, ScanScope scope) {
    ScanTask task = scope.createTask(TableRead.tryMatch(plan, scope.getDefinition()));

    try (Split split = task.getSplitLoader().loadSplit(SHARDS.getFirst(), List.of())) {
      ScanFilter filter = split.getFilter();
      for (SegmentReader segment : split.getSegments()) {
        filter.selectRows(segment, task.context);
        segment.close();
      }
    }
  }

  private Map<String, Supplier<Expression>> createShapes(ColumnRoles roles) {
    String duration = roles.duration().name();
    String url = roles.url().name();
    Supplier<Expression> substring =
        () ->
            plans.compare(
                url,
                "like",
                "%"
                    + roles
                        .urlFragment()
                        .matcher((String) drawValue(url))
                        .results()
                        .findFirst()
                        .orElseThrow()
                        .group()
                    + "%");
    Map<String, Supplier<Expression>> shapes = new LinkedHashMap<>();
    shapes.put(
        "key_not_null", () -> Plans.call("not", plans.compare(roles.user().name(), "is_null")));
    shapes.put(
        "range",
        () -> {
          long minimum = random.nextLong(2, 60);
          return Plans.call(
              "and",
              plans.compare(duration, ">=", minimum),
              plans.compare(duration, "<=", minimum + random.nextLong(100, 1500)));
        });
    shapes.put(
        "money", () -> plans.compare(roles.money().name(), ">", drawValue(roles.money().name())));
    shapes.put("campaigns", () -> drawInList(roles.campaign().name(), 4));
    shapes.put("items", () -> drawInList(roles.item().name(), 35));
    shapes.put(
        "or",
        () ->
            Plans.call(
                "or",
                drawInList(roles.campaign().name(), 4),
                plans.compare(roles.type().name(), "=", roles.steps().getLast())));
    shapes.put("order", () -> drawInList(roles.order().name(), 1));
    if (roles.session() != null) {
      shapes.put("session", () -> drawInList(roles.session().name(), 1));
    }
    shapes.put("like", substring);
    shapes.put(
        "step_like", () -> Plans.call("and", drawInList(roles.type().name(), 1), substring.get()));
    return shapes;
  }

  private Expression drawInList(String columnName, int valueCount) {
    return plans.compare(
        columnName, "in", Stream.generate(() -> drawValue(columnName)).limit(valueCount).toArray());
  }

  /** Draws a value other than NULL by traffic. */
  private Object drawValue(String columnName) {
    ColumnReference column = (ColumnReference) plans.column(columnName);
    return Stream.generate(() -> sampleRows.get(random.nextInt(sampleRows.size())))
        .map(
            rows ->
                Vectors.getValue(
                    rows.getColumn(column.index()), column.type(), random.nextInt(rows.rowCount())))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  private void appendHistory(TableProfile profile, long rowCount) {
    RowGenerator generator = profile.createGenerator(1, rowCount);
    long fileMillis = profile.getHistory().toMillis() / FILE_COUNT;
    for (int index = 0; index < FILE_COUNT; index++) {
      long startMillis = END_MILLIS - (FILE_COUNT - index) * fileMillis;
      List<Batch> batches =
          profile.generateBatches(generator, startMillis, startMillis + fileMillis, index, 0);
      sampleRows.add(batches.getLast());
      table.commitChange(
          TableChange.Operation.APPEND, List.of(table.writeFile(1, batches)), List.of());
    }
  }
}
