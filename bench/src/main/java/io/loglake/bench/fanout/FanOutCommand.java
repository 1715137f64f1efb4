package io.loglake.bench.fanout;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.bench.common.MarkdownTable;
import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.Campaign;
import io.loglake.bench.query.WorkloadQuery.Condition;
import io.loglake.bench.query.WorkloadQuery.Funnel;
import io.loglake.bench.query.WorkloadQuery.Measure;
import io.loglake.bench.query.WorkloadQuery.Range;
import io.loglake.cli.SettingConsumer;
import io.loglake.core.config.Settings;
import io.loglake.core.table.TimeRange;
import io.loglake.sql.SqlSession;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code loglake bench fan-out}: what a scan costs on a large cluster, apart from scanning. */
@Command(
    name = "fan-out",
    subcommands = SlowNodesCommand.class,
    description =
        "Measure the CPU time, bytes and calls that distributing a scan costs. Query nodes run in this process, over sockets, and return precomputed partial results.")
public final class FanOutCommand implements Callable<Integer> {
  /** The mean range of the reference workload. */
  private static final Duration RANGE_DURATION = Duration.ofMinutes(32);

  private static final Duration TABLE_DURATION = Duration.ofSeconds(10_000);

  @Spec private @Nullable CommandSpec specification;

  @Option(names = "--count", description = "Number of query nodes. Default: 1000.")
  private int nodeCount = 1000;

  @Option(names = "--rows", description = "Rows of a node in the scanned range. Default: 4000000.")
  private long rowCount = 4_000_000;

  @Option(
      names = "--duration",
      description = "Length of the warm-up and of the measurement of each shape. Default: 4s.")
  private Duration duration = Duration.ofSeconds(4);

  @Option(
      names = "--set",
      parameterConsumer = SettingConsumer.class,
      paramLabel = "KEY=VALUE",
      description = "A setting of the nodes.")
  private Map<String, String> settings = new HashMap<>();

  @Option(names = "--shape", description = "Measure only the shapes whose name contains this text.")
  private String shapeFilter = "";

  /** A query and its approximate share of the scans of the reference workload. */
  private record Shape(String name, double share, WorkloadQuery query) {}

  private record Cost(double cpuMicros, double kilobytes, double callCount) {}

  @Override
  public Integer call() throws IOException {
    long endMillis = System.currentTimeMillis();
    Range range = new Range(endMillis - RANGE_DURATION.toMillis(), Range.OPEN, rowCount);
    Path directory = Files.createTempDirectory("loglake-fan-out-");
    SampledScans scans =
        new SampledScans(
            FanOutCluster.createNodeContext("scans", directory, new Settings(settings)),
            range,
            endMillis);
    try (FanOutCluster cluster =
        new FanOutCluster(
            nodeCount,
            new TimeRange(endMillis - TABLE_DURATION.toMillis(), endMillis),
            FanOutCluster.HOT_KEY_SHARES,
            (_, _, _, _) -> scans,
            directory,
            new Settings(settings))) {
      Objects.requireNonNull(specification)
          .commandLine()
          .getOut()
          .println(measureShapes(cluster, range));
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return 0;
  }

  private static List<Shape> createShapes(Range range) {
    Condition campaigns = new Condition(Attribute.CAMPAIGN, List.of(2, 40, 900));
    Condition channel = new Condition(Attribute.CHANNEL, List.of(1));
    List<Integer> steps = List.of(1, 3, 5, 7);
    return List.of(
        new Shape(
            "campaigns by minute", 0.13, new Campaign(range, campaigns, Attribute.MINUTE, null)),
        new Shape(
            "campaigns by region", 0.25, new Campaign(range, campaigns, Attribute.REGION, null)),
        new Shape("channel by page", 0.13, new Campaign(range, channel, Attribute.PAGE, null)),
        new Shape("top 20 by users", 0.06, createTopList(range, Measure.USER_COUNT)),
        new Shape("top 20 by revenue", 0.03, createTopList(range, Measure.REVENUE)),
        new Shape("funnel", 0.37, new Funnel(range, steps, 10, null, null)),
        new Shape("funnel by region", 0.03, new Funnel(range, steps, 10, null, Attribute.REGION)));
  }

  private static Campaign createTopList(Range range, Measure measure) {
    return new Campaign(
        range, new Condition(Attribute.CAMPAIGN, List.of()), Attribute.CAMPAIGN, measure);
  }

  private String measureShapes(FanOutCluster cluster, Range range) {
    List<Shape> shapes =
        createShapes(range).stream().filter(shape -> shape.name.contains(shapeFilter)).toList();
    SqlSession session = cluster.createSqlService(0).openSession("admin", Map.of());
    // The first execution computes the samples' results.
    shapes.forEach(shape -> runQueries(session, shape, Duration.ZERO));
    shapes.forEach(shape -> runQueries(session, shape, duration));
    MarkdownTable table =
        new MarkdownTable(
            "Shape",
            "CPU a node (us)",
            "Bytes a node (kB)",
            "Calls a node",
            "Most bytes to one node (kB)",
            "Peers of the coordinator",
            "Pairs of nodes");
    Cost mean = new Cost(0, 0, 0);
    for (Shape shape : shapes) {
      Cost cost = measureShape(cluster, session, shape, table);
      mean =
          new Cost(
              mean.cpuMicros + shape.share * cost.cpuMicros,
              mean.kilobytes + shape.share * cost.kilobytes,
              mean.callCount + shape.share * cost.callCount);
    }
    table.addRow(
        "weighted sum",
        Math.round(mean.cpuMicros),
        format(mean.kilobytes),
        format(mean.callCount),
        "",
        "",
        "");
    return table.toString();
  }

  private Cost measureShape(
      FanOutCluster cluster, SqlSession session, Shape shape, MarkdownTable table) {

    cluster.network.callCount.reset();
    cluster.network.peersByAddress.clear();
    cluster.network.receivedBytesByAddress.clear();

    Map<Long, Long> startCpuNanos = readCpuNanosByThread();
    int queryCount = runQueries(session, shape, duration);
    long cpuNanos =
        readCpuNanosByThread().entrySet().stream()
            .mapToLong(
                thread ->
                    Math.max(
                        0, thread.getValue() - startCpuNanos.getOrDefault(thread.getKey(), 0L)))
            .sum();
    LongSummaryStatistics bytes =
        cluster.network.receivedBytesByAddress.values().stream()
            .mapToLong(LongAdder::sum)
            .summaryStatistics();
    double divisor = (double) queryCount * nodeCount;
    Cost cost =
        new Cost(
            cpuNanos / 1e3 / divisor,
            bytes.getSum() / 1e3 / divisor,
            cluster.network.callCount.sum() / divisor);
    table.addRow(
        shape.name,
        Math.round(cost.cpuMicros),
        format(cost.kilobytes),
        format(cost.callCount),
        Math.max(0, bytes.getMax()) / 1000 / queryCount,
        cluster.countPeers(0),
        cluster.network.peersByAddress.values().stream().mapToInt(Set::size).sum() / 2);
    return cost;
  }

  /** Runs the query at least once, until {@code minDuration} has passed, and returns how often. */
  private static int runQueries(SqlSession session, Shape shape, Duration minDuration) {
    long endNanos = System.nanoTime() + minDuration.toNanos();
    int queryCount = 0;
    do {
      session
          .prepareStatement(shape.query.toSql(FanOutCluster.TABLE_NAME, ""), List.of())
          .execute(List.of())
          .rows()
          .readAll();
      session.finishRequest();
      queryCount++;
    } while (System.nanoTime() < endNanos);
    return queryCount;
  }

  /** Leaves out timers, compilers and garbage collectors, whose work no single query causes. */
  private static Map<Long, Long> readCpuNanosByThread() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Stream.of(threads.getThreadInfo(threads.getAllThreadIds()))
        .filter(thread -> thread != null && !thread.getThreadName().startsWith("query-timer-"))
        .map(ThreadInfo::getThreadId)
        .collect(Collectors.toMap(threadId -> threadId, threads::getThreadCpuTime));
  }

  private static String format(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
