package io.loglake.bench.querynode;

import com.google.common.base.Splitter;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.MarkdownTable;
import io.loglake.bench.common.ThreadTimes;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.QueryGenerator;
import io.loglake.bench.table.BackfillOptions;
import io.loglake.cli.Main;
import io.loglake.cli.SettingConsumer;
import io.loglake.core.Futures;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.server.config.ResourcePlan;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code loglake bench query-node}: what scans cost one query node of the full-size peak. */
@Command(
    name = "query-node",
    description =
        "Measure the CPU time of scans by the length of their range, on one two-core query node with the shards, files and live commits that it has in the full-size peak.")
public final class QueryNodeCommand implements Callable<Integer> {
  private static final String CLIENT_THREAD_PREFIX = "client-";
  private static final int DIGEST_SCAN_COUNT = 200;
  private static final ResourcePlan RESOURCES =
      new ResourcePlan(Set.of(Role.BLOB, Role.QUERY), NodeCluster.CORE_COUNT, 8L << 30);

  /** The columns and required indexes of one shard at scale 1. */
  private static final long SHARD_BYTES = 110 << 20;

  private static final int TIMELINE_INTERVAL_SECONDS = 20;

  @Spec private @Nullable CommandSpec specification;

  @Option(
      names = "--dir",
      paramLabel = "D",
      required = true,
      description = "Keep the table's files here, 3.5 GB at scale 1, and reuse them.")
  private Path directory = Path.of("");

  @Option(
      names = "--scale",
      paramLabel = "S",
      description = "Multiplies the rows and the users. Default: 1.")
  private double scale = 1;

  @Option(
      names = "--warmup",
      paramLabel = "T",
      description = "Time under load before the measurement. Default: 80s.")
  private Duration warmup = Duration.ofSeconds(80);

  @Option(
      names = "--duration",
      paramLabel = "T",
      description = "Measured time; level 0 is merged every 40 s. Default: 40s.")
  private Duration duration = Duration.ofSeconds(40);

  @Option(
      names = "--scan-clients",
      paramLabel = "N",
      description = "Closed-loop clients. Default: ${DEFAULT-VALUE}.")
  private int clientCount = 40;

  @Option(
      names = "--standby-shards",
      paramLabel = "N",
      description =
          "Withhold the memory that this many shards of other nodes take. Default: ${DEFAULT-VALUE}.")
  private int standbyShardCount = 10;

  @Option(
      names = "--max-range",
      paramLabel = "T",
      description = "Longest range of the measured scans, to profile short ones. Default: 10000s.")
  private Duration maxRange = Duration.ofMillis(NodeTable.HISTORY_MILLIS);

  @Option(
      names = "--fresh-steps",
      paramLabel = "SHARE",
      description = "As for bench peak. Default: 0.")
  private double freshStepShare;

  @Option(
      names = "--set",
      parameterConsumer = SettingConsumer.class,
      paramLabel = "KEY=VALUE",
      description = "A setting of the node.")
  private Map<String, String> settings = new HashMap<>();

  @Option(
      names = "--in-process",
      description =
          "Measure in this JVM, instead of a new one with the flags of a query node and LOGLAKE_JAVA_OPTS.")
  private boolean isInProcess;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Benchmarks.requireValid(
        scale >= 0.01
            && scale <= 1
            && clientCount >= 1
            && duration.toSeconds() >= 1
            && !warmup.isNegative(),
        "Expected 0.01 <= --scale <= 1, --scan-clients >= 1, --duration >= 1s and --warmup >= 0s");
    Benchmarks.requireValid(
        maxRange.toSeconds() >= 50 && maxRange.toMillis() <= NodeTable.HISTORY_MILLIS,
        "Expected 50s <= --max-range <= 10000s, got " + maxRange);
    Benchmarks.requireValid(
        standbyShardCount >= 0 && standbyShardCount <= 20,
        "Expected 0 <= --standby-shards <= 20, got " + standbyShardCount);
    NodeTable table = new NodeTable(scale);
    NodeFiles files = new NodeFiles(Files.createDirectories(directory.resolve("scale-" + scale)));
    writeFiles(table, files);
    if (!isInProcess) {
      return runInNewJvm();
    }
    Path nodeDirectory = Files.createTempDirectory(directory, "nodes-");
    long offHeapBytes =
        RESOURCES.getOffHeapBytes(Role.QUERY) - (long) (scale * standbyShardCount * SHARD_BYTES);
    try (NodeCluster cluster =
        new NodeCluster(table, files, nodeDirectory, offHeapBytes, new Settings(settings))) {
      measureScans(cluster, table.createDataset(NodeCluster.TABLE_NAME));
    } finally {
      MoreFiles.deleteRecursively(nodeDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return 0;
  }

  private void writeFiles(NodeTable table, NodeFiles files) {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(new BackfillOptions().getThreadCount())) {
      table.planFiles((int) (warmup.toSeconds() + duration.toSeconds())).stream()
          .map(file -> executor.submit(() -> files.writeIfMissing(file)))
          .toList()
          .forEach(Futures::await);
    }
  }

  private int runInNewJvm() throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(RESOURCES.getJvmOptions());
    command.addAll(
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToList(System.getenv().getOrDefault("LOGLAKE_JAVA_OPTS", "")));
    Collections.addAll(command, "-cp", System.getProperty("java.class.path"), Main.class.getName());
    command.addAll(
        Objects.requireNonNull(specification).root().commandLine().getParseResult().originalArgs());
    command.add("--in-process");
    return new ProcessBuilder(command).inheritIO().start().waitFor();
  }

  private void measureScans(NodeCluster cluster, Dataset dataset) {
    Duration fullRange = Duration.ofMillis(NodeTable.HISTORY_MILLIS);
    ScanCosts costs = new ScanCosts();
    AtomicReference<Consumer<ScanClient>> scan =
        new AtomicReference<>(client -> client.runScan(fullRange, new ScanCosts()));
    Timeline timeline =
        new Timeline(cluster, thread -> thread.getName().startsWith(CLIENT_THREAD_PREFIX));
    AtomicBoolean isStopped = new AtomicBoolean();
    PrintWriter output = Objects.requireNonNull(specification).commandLine().getOut();
    try (ExecutorService clients =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name(CLIENT_THREAD_PREFIX, 0).factory())) {
      List<Future<?>> loops = new ArrayList<>();
      try {
        for (int index = 0; index < clientCount; index++) {
          QueryGenerator generator = new QueryGenerator(dataset, index, freshStepShare);
          loops.add(
              clients.submit(
                  () -> {
                    try (ScanClient client = new ScanClient(cluster, generator)) {
                      while (!isStopped.get()) {
                        Objects.requireNonNull(scan.get()).accept(client);
                        timeline.addScan();
                      }
                    }
                  }));
        }
        commitCheckpoints(cluster, warmup, timeline);
        Benchmarks.printProgress("Measuring: pid=" + ProcessHandle.current().pid());
        scan.set(client -> client.runScan(maxRange, costs));
        ThreadTimes times = new ThreadTimes();
        commitCheckpoints(cluster, duration, timeline);
        output.println(timeline.getTable());
        output.println(createThreadTable(times, costs.countScans()));
        output.println(costs.createTable());
      } finally {
        isStopped.set(true);
      }
      loops.forEach(Futures::await);
    }
    output.printf(
        Locale.ROOT,
        "%,d rows; digest of %d answers, equal for equal flags: %s%n",
        cluster.countRows(),
        DIGEST_SCAN_COUNT,
        computeDigest(cluster, dataset, fullRange));
    output.flush();
  }

  private static void commitCheckpoints(NodeCluster cluster, Duration time, Timeline timeline) {
    long startMillis = System.currentTimeMillis();
    for (long second = 1; second <= time.toSeconds(); second++) {
      Benchmarks.sleepUntil(startMillis + second * 1000);
      cluster.commitCheckpoint();
      if (second % TIMELINE_INTERVAL_SECONDS == 0 || second == time.toSeconds()) {
        timeline.finishInterval();
      }
    }
  }

  /** The clients' threads parse and plan, which a cluster does once a scan and not once a node. */
  private MarkdownTable createThreadTable(ThreadTimes times, int scanCount) {
    Map<String, Long> nanosByName = new TreeMap<>();
    for (Thread thread : ThreadTimes.listThreads()) {
      nanosByName.computeIfAbsent(
          getPoolName(thread), name -> times.sumNanos(other -> getPoolName(other).equals(name)));
    }
    nanosByName.put(
        "all but clients",
        times.sumNanos(thread -> !thread.getName().startsWith(CLIENT_THREAD_PREFIX)));
    MarkdownTable table =
        new MarkdownTable(
            "Threads, at %d scans/s".formatted(scanCount / duration.toSeconds()),
            "ms a scan",
            "Percent of a core");
    nanosByName.forEach(
        (name, nanos) -> {
          double percent = 100.0 * nanos / duration.toNanos();
          if (percent >= 0.1) {
            table.addRow(
                name,
                String.format(Locale.ROOT, "%.3f", nanos / 1e6 / scanCount),
                String.format(Locale.ROOT, "%.1f", percent));
          }
        });
    return table;
  }

  private static String getPoolName(Thread thread) {
    return thread.getName().replaceAll("-?\\d+", "");
  }

  private HashCode computeDigest(NodeCluster cluster, Dataset dataset, Duration fullRange) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    try (ScanClient client =
        new ScanClient(cluster, new QueryGenerator(dataset, -1, freshStepShare))) {
      for (int index = 0; index < DIGEST_SCAN_COUNT; index++) {
        hasher.putUnencodedChars(client.runScan(fullRange, new ScanCosts()).toString());
      }
    }
    return hasher.hash();
  }
}
