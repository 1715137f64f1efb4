package io.loglake.scan;

import com.sun.management.ThreadMXBean;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.engine.Engine;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import io.loglake.workload.FunnelSteps;
import io.loglake.workload.Session;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the CPU time of each reference query shape on two shards of the peak workload: 25
 * million rows over 10,000 seconds. Arguments: queries per shape, a regular expression of shapes,
 * then settings as {@code key=value}.
 */
public final class ScanBenchmark {
  private static final long END_MILLIS = 1_800_000_000_000L;
  private static final long HISTORY_MILLIS = 10_000_000;
  private static final int RECORDS_PER_SECOND = 2500;
  private static final int USER_COUNT = Integer.getInteger("scan.userCount", 62_500);

  /**
   * With this property the table is one time stripe of the hot keys, and plans are those of a
   * stripe.
   */
  private static final boolean IS_STRIPE = Boolean.getBoolean("scan.stripe");

  /** With this property, funnels have {@link FunnelSteps#drawFreshSteps fresh steps}. */
  private static final boolean HAS_FRESH_STEPS = Boolean.getBoolean("scan.freshSteps");

  /** With this property, each query starts with CPU caches that other data has filled. */
  private static final long[] EVICTION_BUFFER =
      new long[Boolean.getBoolean("scan.coldCpuCache") ? 6 << 20 : 0];

  /** With this property, every file has a deletion vector with that share of its rows. */
  private static final int DELETED_PERCENT = Integer.getInteger("scan.deletedPercent", 0);

  private static final Shard STRIPE = new Shard(BucketRange.ALL, 0, 4);
  private static final int WARM_UP_PASSES = 10;
  private static final int TIMED_PASSES = 4;
  private static final int SHARD_COUNT = 2;

  /** The share of each shape in the campaign class. A drawn mix has few of its costly queries. */
  private static final Map<String, Double> CAMPAIGN_SHAPE_SHARES =
      Map.of(
          "campaign/minute", 0.1625,
          "campaign/page", 0.1625,
          "campaign/region", 0.1625,
          "campaign/event_type", 0.1625,
          "channel/minute", 0.05,
          "channel/page", 0.05,
          "channel/region", 0.05,
          "channel/event_type", 0.05,
          "top", 0.15);

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final EventGenerator generator =
      new EventGenerator(
          1, RECORDS_PER_SECOND * (IS_STRIPE ? 10 * STRIPE.stripeCount() : 1), USER_COUNT, true, 0);
  private final Plans plans = new Plans(EventSchema.TABLE_SCHEMA);
  private final List<Shard> shards =
      IS_STRIPE
          ? List.of(STRIPE)
          : IntStream.range(0, SHARD_COUNT)
              .mapToObj(
                  index ->
                      Shard.of(
                          new BucketRange(
                              index * Buckets.BUCKET_COUNT / SHARD_COUNT,
                              (index + 1) * Buckets.BUCKET_COUNT / SHARD_COUNT)))
              .toList();
  private final Random random = new Random();

  private ScanBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Map<String, String> settings = new HashMap<>();
    Arrays.stream(arguments)
        .skip(2)
        .map(argument -> argument.split("="))
        .forEach(pair -> settings.put(pair[0], pair[1]));
    try (TestTable table =
        new TestTable(
            EventSchema.TABLE_SCHEMA, Files.createTempDirectory("scan-benchmark"), settings)) {
      new ScanBenchmark().run(table, Integer.parseInt(arguments[0]), arguments[1]);
    }
  }

  private void run(TestTable table, int queryCount, String shapePattern) {
    table.service.scheduleMaintenance();
    appendHistory(table);
    if (DELETED_PERCENT > 0) {
      table
          .getSnapshot()
          .files()
          .forEach(file -> table.markDeletedRows(file, _ -> random.nextInt(100) < DELETED_PERCENT));
    }
    Map<String, Function<List<Expression>, PlanNode>> shapes = createShapes();
    shapes.keySet().removeIf(name -> !name.matches(shapePattern));
    table.service.setOwnedShards(table.getSnapshot(), shards);
    long startNanos = System.nanoTime();
    for (int round = 0; round < 3; round++) {
      shapes
          .values()
          .forEach(
              shape -> table.execute(shape.apply(new ArrayList<>()), table.getSnapshot(), shards));
      table.runMaintenance();
    }
    System.out.printf(
        "load: %.1f s, %.1f fetched bytes/row%n",
        (System.nanoTime() - startNanos) / 1e9,
        (double) table.getLoadedBytes() / table.getSnapshot().getRowCount());
    Map<String, long[]> nanosByShape = new HashMap<>();
    for (int pass = 0; pass < WARM_UP_PASSES; pass++) {
      shapes.values().forEach(shape -> measureShape(table, shape, new long[queryCount]));
    }
    Duration startCpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    long startBytes = table.getLoadedBytes();
    measureShapes(table, shapes, queryCount, nanosByShape);
    System.out.printf(
        "timed passes with cache misses: %d ms of process CPU, %d bytes fetched%n",
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().minus(startCpu).toMillis(),
        table.getLoadedBytes() - startBytes);
    double rowCount =
        IntStream.range(0, queryCount).mapToLong(ScanBenchmark::getRangeMillis).sum()
            / 1000.0
            * RECORDS_PER_SECOND;
    for (String name : shapes.keySet()) {
      LongSummaryStatistics nanos = Arrays.stream(nanosByShape.get(name)).summaryStatistics();
      System.out.printf(
          "%-20s %6.3f ns/row  mean %8.1f us  min %7.1f us%n",
          name, nanos.getSum() / rowCount, nanos.getAverage() / 1e3, nanos.getMin() / 1e3);
    }
    if (nanosByShape.keySet().containsAll(CAMPAIGN_SHAPE_SHARES.keySet())) {
      System.out.printf(
          "%-20s %6.3f ns/row%n",
          "weighted/campaign",
          CAMPAIGN_SHAPE_SHARES.entrySet().stream()
                  .mapToDouble(
                      share ->
                          share.getValue() * Arrays.stream(nanosByShape.get(share.getKey())).sum())
                  .sum()
              / rowCount);
    }
    System.out.printf(
        "cache: %.1f bytes/row%n",
        (double) table.service.getCache().getMemoryBytes() / table.getSnapshot().getRowCount());
  }

  private static long getRangeMillis(int query) {
    return (long) (HISTORY_MILLIS / Math.pow(200, query * 0.618034 % 1));
  }

  private void measureShapes(
      TestTable table,
      Map<String, Function<List<Expression>, PlanNode>> shapes,
      int queryCount,
      Map<String, long[]> nanosByShape) {
    for (int pass = 0; pass < TIMED_PASSES; pass++) {
      shapes.forEach(
          (name, shape) ->
              measureShape(
                  table, shape, nanosByShape.computeIfAbsent(name, _ -> new long[queryCount])));
    }
  }

  /**
   * Keeps the best time of each query in {@code nanosByQuery}, which discards the noise of a shared
   * machine. Fresh steps differ in each pass, so their times are averaged.
   */
  private void measureShape(
      TestTable table, Function<List<Expression>, PlanNode> shape, long[] nanosByQuery) {
    // Repeated passes would let the indexes memorize fresh steps.
    random.setSeed(HAS_FRESH_STEPS ? random.nextLong() : 1);
    for (int query = 0; query < nanosByQuery.length; query++) {
      long durationMillis = getRangeMillis(query);
      List<Expression> conjuncts = new ArrayList<>();
      long endMillis =
          random.nextInt(5) > 0
              ? END_MILLIS
              : END_MILLIS - random.nextLong(HISTORY_MILLIS - durationMillis + 1);
      conjuncts.add(plans.compare("event_time", ">=", endMillis - durationMillis));
      if (endMillis < END_MILLIS) {
        conjuncts.add(plans.compare("event_time", "<", endMillis));
      }
      PlanNode plan = shape.apply(conjuncts);
      QueryContext context = new SimpleQueryContext();
      for (int index = 0; index < EVICTION_BUFFER.length; index += Long.BYTES) {
        EVICTION_BUFFER[index]++;
      }
      long startNanos = THREADS.getCurrentThreadCpuTime();
      Engine.execute(
              plan, table.service.createSource(table.getSnapshot(), shards, context), context)
          .readAll();
      long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
      nanosByQuery[query] =
          HAS_FRESH_STEPS
              ? nanosByQuery[query] + nanos / TIMED_PASSES
              : nanosByQuery[query] == 0 ? nanos : Math.min(nanos, nanosByQuery[query]);
    }
  }

  private Map<String, Function<List<Expression>, PlanNode>> createShapes() {
    Map<String, Function<List<Expression>, PlanNode>> shapes = new LinkedHashMap<>();
    List<String> campaignGroups = List.of("minute", "page", "region", "event_type");
    List<String> funnelConditions = List.of("platform", "region", "campaign_id", "category_id");
    List<String> funnelGroups = List.of("platform", "channel", "app_version", "region");
    for (String group : campaignGroups) {
      shapes.put("campaign/" + group, conjuncts -> createReport(conjuncts, "campaign_id", group));
    }
    for (String group : campaignGroups) {
      shapes.put("channel/" + group, conjuncts -> createReport(conjuncts, "channel", group));
    }
    shapes.put("top", conjuncts -> createReport(conjuncts, null, "campaign_id"));
    for (String condition : List.of("campaign_id", "channel")) {
      shapes.put(
          "dense/" + condition,
          conjuncts -> createReport(conjuncts, condition, draw(campaignGroups), "duration_ms"));
    }
    for (int minutes : new int[] {1, 5, 30}) {
      shapes.put(
          "funnel/" + minutes + "min", conjuncts -> createFunnel(conjuncts, minutes, null, null));
    }
    for (String condition : funnelConditions) {
      shapes.put(
          "funnel/" + condition,
          conjuncts -> createFunnel(conjuncts, drawWindow(), condition, null));
    }
    shapes.put(
        "funnel/grouped",
        conjuncts -> createFunnel(conjuncts, drawWindow(), null, draw(funnelGroups)));
    shapes.put(
        "mix/campaign",
        conjuncts -> {
          double shape = random.nextDouble();
          return shape < 0.15
              ? createReport(conjuncts, null, "campaign_id")
              : createReport(
                  conjuncts, shape < 0.35 ? "channel" : "campaign_id", draw(campaignGroups));
        });
    shapes.put(
        "mix/funnel",
        conjuncts ->
            createFunnel(
                conjuncts,
                drawWindow(),
                random.nextBoolean() ? draw(funnelConditions) : null,
                random.nextInt(4) == 0 ? draw(funnelGroups) : null));
    shapes.put(
        "lookup/latest",
        _ -> plans.latestRows(List.of(drawCondition("user_id", 1)), true, true, 100));
    shapes.put(
        "lookup/counts",
        _ ->
            Plans.aggregate(
                plans.scan(List.of(drawCondition("user_id", 1))),
                List.of(plans.column("event_type")),
                List.of(Measure.of("count"))));
    return shapes;
  }

  private PlanNode createReport(List<Expression> conjuncts, String condition, String group) {
    return createReport(conjuncts, condition, group, "amount");
  }

  private PlanNode createReport(
      List<Expression> conjuncts, String condition, String group, String measure) {
    conjuncts.add(
        condition == null
            ? Plans.call("not", Plans.call("is_null", plans.column(group)))
            : drawCondition(condition, condition.equals("channel") ? 1 : random.nextInt(1, 6)));
    Expression groupKey =
        group.equals("minute")
            ? Plans.call("date_trunc", Plans.text(group), plans.column("event_time"))
            : plans.column(group);
    if (IS_STRIPE) {
      return Plans.aggregate(
          plans.scan(conjuncts),
          List.of(groupKey, plans.column("user_id")),
          List.of(Measure.of("count"), Measure.of("sum", plans.column(measure))));
    }
    return Plans.aggregate(
        plans.scan(conjuncts),
        List.of(groupKey),
        List.of(
            Measure.of("count"),
            new Measure("count", true, List.of(plans.column("user_id")), null),
            Measure.of("sum", plans.column(measure))));
  }

  private PlanNode createFunnel(
      List<Expression> conjuncts, int windowMinutes, String condition, String group) {
    List<String> steps =
        (HAS_FRESH_STEPS
                ? FunnelSteps.drawFreshSteps(generator, random)
                : FunnelSteps.drawReferenceSteps(random))
            .stream().map(EventSchema.EVENT_TYPES::get).toList();
    conjuncts.add(plans.compare("event_type", "in", steps.toArray()));
    if (condition != null) {
      conjuncts.add(drawCondition(condition, 1));
    }
    PlanNode funnel =
        plans.funnel(
            conjuncts,
            Stream.ofNullable(group).map(plans::column).toList(),
            windowMinutes * 60_000L,
            steps.stream().map(step -> plans.compare("event_type", "=", step)).toList());
    return IS_STRIPE ? Plans.addStepMask(funnel) : Plans.countLevels(funnel);
  }

  /** Draws values by traffic. */
  private Expression drawCondition(String column, int valueCount) {
    Object[] values =
        Stream.generate(
                () ->
                    generator.openSession(
                        random.nextLong(
                            generator.findSessionIndex(END_MILLIS - HISTORY_MILLIS),
                            generator.findSessionIndex(END_MILLIS))))
            .filter(Session::advance)
            .map(
                session ->
                    switch (column) {
                      case "channel" ->
                          (Object) EventSchema.CHANNELS.get(session.getChannelIndex());
                      case "platform" -> EventSchema.PLATFORMS.get(session.getPlatformIndex());
                      case "region" -> EventSchema.REGIONS.get(session.getRegionIndex());
                      case "campaign_id" -> (long) session.getCampaignId();
                      case "category_id" -> (long) Session.getCategoryId(session.getItemId());
                      default -> session.isBot() ? Session.NULL : session.getUserId();
                    })
            .filter(value -> !value.equals((long) Session.NULL))
            .limit(valueCount)
            .distinct()
            .toArray();
    return plans.compare(column, values.length == 1 ? "=" : "in", values);
  }

  private int drawWindow() {
    return draw(List.of(1, 5, 10, 30, 60));
  }

  private <T> T draw(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** Commits files of 200 seconds, then ever shorter ones up to the present. */
  private void appendHistory(TestTable table) {
    List<Long> ages = new ArrayList<>();
    for (long age = HISTORY_MILLIS; age > 2000; age -= Math.min(200_000, age / 3)) {
      ages.add(age);
    }
    ages.add(0L);
    IntStream.range(1, ages.size())
        .parallel()
        .mapToObj(
            index -> {
              EventBatchBuilder rows =
                  new EventBatchBuilder(
                      (int) ((ages.get(index - 1) - ages.get(index)) * RECORDS_PER_SECOND / 800)
                          + 1_500_000);
              generator.generateEvents(
                  END_MILLIS - ages.get(index - 1),
                  END_MILLIS - ages.get(index),
                  session -> !IS_STRIPE || session.isBot(),
                  event -> {
                    if (!IS_STRIPE || STRIPE.containsTime(event.getEventTimeMillis())) {
                      rows.appendEvent(event, index, rows.getRowCount());
                    }
                  });
              return table.writeFile(ages.get(index) > 100_000 ? 1 : 0, List.of(rows.build()));
            })
        .toList()
        .forEach(
            file -> {
              table.commitChange(TableChange.Operation.APPEND, List.of(file), List.of());
              table.execute(
                  plans.latestRows(List.of(), true, false, 1), table.getSnapshot(), shards);
              table.runMaintenance();
              table.advanceClock(Duration.ofSeconds(11));
            });
  }
}
