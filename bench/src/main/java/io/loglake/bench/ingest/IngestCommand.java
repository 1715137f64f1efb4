package io.loglake.bench.ingest;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.bench.peers.IngestPeers;
import io.loglake.bench.query.Dataset;
import io.loglake.cli.SettingConsumer;
import io.loglake.core.cluster.Role;
import io.loglake.server.config.ServerSettings;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.LaunchCustomizer;
import io.loglake.server.local.LocalCluster;
import io.loglake.workload.EventGenerator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code loglake bench ingest}. */
@Command(
    name = "ingest",
    description =
        "Measure writers on a local cluster: the cost of a backlog, compared with peers, or a steady load.",
    showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class IngestCommand implements Callable<Integer> {
  private static final long WRITER_MEMORY_BYTES_PER_CORE = 2L << 30;

  private static final Map<String, String> PROMPT_COMPACTION =
      Map.of("compaction.level0_delay", "3s", "compaction.level1_delay", "6s");

  private enum Scenario {
    BACKLOG,
    STEADY,
    DRAIN,
    LAYOUT,
    COPIES,
    CHANGES
  }

  private enum PeerName {
    CLICKHOUSE,
    PAIMON
  }

  @Spec private CommandSpec command;

  @Option(
      names = "--scenario",
      description =
          "backlog, steady, drain (a backlog under continued traffic), layout (one packed file against a file per partition and bucket), copies (a backlog with and without first_row), or changes (Debezium events for a table with a primary key).")
  private Scenario scenario = Scenario.BACKLOG;

  @Option(names = "--rate", description = "Records a second of the generated traffic.")
  private int recordsPerSecond = 125_000;

  @Option(
      names = "--duration",
      description =
          "Length of the traffic: the backlog, the measured part of a steady load, or the checkpoint of a layout.")
  private Duration duration = Duration.ofSeconds(80);

  @Option(names = "--warm-up", description = "Steady load before the measurement.")
  private Duration warmUp = Duration.ofSeconds(30);

  @Option(names = "--rounds", description = "Measured loads of the backlog by each system.")
  private int roundCount = 3;

  @Option(names = "--writers", description = "Writer processes.")
  private int writerCount = 1;

  @Option(
      names = "--cores",
      description = "Cores of each writer, with 2 GiB of memory a core. Peers get the total.")
  private int coreCount = 2;

  @Option(
      names = "--writer-cpus",
      split = ",",
      description =
          "CPU numbers to which taskset pins the writers, each to the next --cores of them.")
  private List<Integer> writerCpus = List.of();

  @Option(names = "--blob-nodes", description = "Blob processes; three hold three replicas.")
  private int blobNodeCount = 3;

  @Option(names = "--partitions", description = "Kafka partitions; each is one writer task.")
  private int partitionCount = 16;

  @Option(
      names = "--hot-share",
      description = "Fraction of the sessions sent to partition 0, on top of the skew of the keys.")
  private double hotShare;

  @Option(
      names = "--copy-share",
      description =
          "Fraction of the events that are sent twice. The scenario copies has at least 0.01.")
  private double copyShare;

  @Option(
      names = "--first-row",
      description =
          "Give the table of a steady load a primary key with first_row. Needs --copy-share.")
  private boolean keepsFirstRows;

  @Option(names = "--keys", description = "Rows of the table of the scenario changes.")
  private int keyCount = 50_000_000;

  @Option(
      names = "--node-cpus",
      description = "CPU list to which taskset pins all nodes that --writer-cpus does not.")
  private @Nullable String nodeCpus;

  @Option(names = "--compression", description = "The producers' compression.type.")
  private String compression = "zstd";

  @Option(
      names = "--restart-writer",
      description = "Kill and restart one writer during a steady load.")
  private boolean restartsWriter;

  @Option(
      names = "--add-writer",
      description = "Start the last writer during a steady load, and stop it again.")
  private boolean addsWriter;

  @Option(
      names = "--peers",
      split = ",",
      description =
          "clickhouse, paimon or both, installed on demand. They need npm, and Maven and JDK 17.")
  private List<PeerName> peers = List.of();

  @Option(names = "--peer-java", description = "The java command of a JDK 17, for Flink.")
  private String peerJavaCommand = "java";

  @Option(names = "--tools", description = "Directory in which the peers are installed.")
  private Path toolDirectory = Path.of(".tools", "peers");

  @Option(names = "--base-port", description = "First of the cluster's 1,000 ports.")
  private @Nullable Integer basePort;

  @Option(
      names = "--set",
      parameterConsumer = SettingConsumer.class,
      paramLabel = "KEY=VALUE",
      description = "A setting of all nodes.")
  private Map<String, String> settings = new HashMap<>();

  @Option(
      names = "--writer-java-option",
      description = "A JVM flag of the writers, such as a profiler agent.")
  private List<String> writerJavaOptions = List.of();

  @Option(names = "--seed", description = "Seed of the generator.")
  private long seed = 1;

  @Option(names = "--no-compaction", description = "Skip the backlog rounds with compaction.")
  private boolean skipsCompaction;

  @Option(
      names = "--no-comparison",
      description =
          "Skip the queries, the UPDATE and the table without a key of the scenario changes.")
  private boolean skipsComparison;

  @Option(names = "--json", description = "Print the figures as JSON.")
  private boolean isJson;

  /** Without compaction until the backlog benchmark enables it. */
  private Map<String, String> writerSettings = Map.of();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    if (keepsFirstRows && copyShare <= 0) {
      throw new ParameterException(
          command.commandLine(), "--first-row needs a positive --copy-share");
    }
    if (!writerCpus.isEmpty() && writerCpus.size() != writerCount * coreCount) {
      throw new ParameterException(
          command.commandLine(),
          "--writer-cpus needs %d CPU numbers, one for each core of each writer"
              .formatted(writerCount * coreCount));
    }
    Path directory = Files.createTempDirectory("loglake-bench");
    LocalCluster nodes =
        new LocalCluster(
            directory.resolve("cluster"),
            new LaunchCustomizer() {
              @Override
              public Map<String, String> getSettings(String nodeId) {
                return getNodeSettings(nodeId);
              }

              @Override
              public List<String> getCommandPrefix(String nodeId) {
                return getPinningCommand(nodeId);
              }

              @Override
              public List<String> getJvmOptions(String nodeId) {
                return nodeId.startsWith("writer") ? writerJavaOptions : List.of();
              }
            });
    Thread cleanUp = new Thread(() -> deleteCluster(nodes, directory));
    Runtime.getRuntime().addShutdownHook(cleanUp);
    writerSettings =
        switch (scenario) {
          case BACKLOG -> Map.of("compaction.enabled", "false");
          case COPIES -> PROMPT_COMPACTION;
          default -> Map.of();
        };
    Map<String, String> clusterSettings = new HashMap<>(Map.of("catalog.snapshot_retention", "1m"));
    clusterSettings.putAll(settings);
    Figures figures = new Figures();
    try {
      nodes.start(
          new ClusterOptions(
              basePort,
              Map.of(
                  Role.CATALOG,
                  1,
                  Role.BLOB,
                  blobNodeCount,
                  Role.QUERY,
                  1,
                  Role.KAFKA,
                  1,
                  Role.WRITER,
                  writerCount),
              null,
              null,
              clusterSettings));
      try (IngestCluster cluster = new IngestCluster(nodes, partitionCount)) {
        runScenario(cluster, figures, directory);
      }
    } finally {
      Runtime.getRuntime().removeShutdownHook(cleanUp);
      deleteCluster(nodes, directory);
    }
    command.commandLine().getOut().println(isJson ? figures.formatJson() : figures.formatTable());
    return 0;
  }

  private void runScenario(IngestCluster cluster, Figures figures, Path directory)
      throws IOException, InterruptedException, SQLException {
    Dataset dataset =
        new Dataset(
            IngestCluster.TOPIC,
            EventGenerator.create(seed, recordsPerSecond),
            0,
            System.currentTimeMillis(),
            partitionCount,
            true);
    EventProducer producer =
        new EventProducer(
            cluster,
            dataset,
            hotShare,
            scenario == Scenario.COPIES ? Math.max(0.01, copyShare) : copyShare,
            compression);
    switch (scenario) {
      case BACKLOG ->
          runBacklog(cluster, producer, figures, Files.createDirectory(directory.resolve("input")));
      case STEADY -> {
        new SteadyBenchmark(
                cluster,
                figures,
                partitionCount,
                keepsFirstRows ? FirstRowBenchmark.KEY_OPTIONS : Map.of())
            .measureLoad(
                producer,
                warmUp,
                duration,
                addsWriter
                    ? SteadyBenchmark.WriterChange.ADD
                    : restartsWriter
                        ? SteadyBenchmark.WriterChange.RESTART
                        : SteadyBenchmark.WriterChange.NONE);
        addMemory(cluster, figures);
      }
      case DRAIN -> {
        new DrainBenchmark(cluster, figures, recordsPerSecond).measureDrain(producer, duration);
        addMemory(cluster, figures);
      }
      case COPIES -> {
        producer.produceEvents(duration, false, null, (_, _) -> {});
        new FirstRowBenchmark(cluster, figures, producer, dataset)
            .compareTables(duration, roundCount);
        addMemory(cluster, figures);
      }
      case CHANGES -> {
        new ChangeBenchmark(cluster, figures, keyCount, partitionCount, seed, !skipsComparison)
            .measureChanges(recordsPerSecond, warmUp, duration, roundCount);
        addMemory(cluster, figures);
      }
      case LAYOUT ->
          new LayoutBenchmark(cluster, figures, dataset, duration).measureLayouts(roundCount);
    }
    producer.addFigures(figures);
  }

  private void runBacklog(
      IngestCluster cluster, EventProducer producer, Figures figures, Path inputDirectory)
      throws IOException, InterruptedException {
    printProgress("Producing the backlog");
    producer.produceEvents(duration, false, peers.isEmpty() ? null : inputDirectory, (_, _) -> {});
    BacklogBenchmark benchmark =
        new BacklogBenchmark(cluster, figures, producer.getRecordCount(), roundCount);
    printProgress("Loading LogLake");
    benchmark.measureIngest();
    if (!skipsCompaction) {
      printProgress("Loading and compacting LogLake");
      cluster.getLocalCluster().stopNodes(cluster.getWriterIds());
      writerSettings = PROMPT_COMPACTION;
      cluster.getLocalCluster().startNodes(cluster.getWriterIds());
      benchmark.measureCompaction();
    }
    addMemory(cluster, figures);
    cluster.getLocalCluster().killAllNodes();
    int totalCoreCount = writerCount * coreCount;
    IngestPeers runner =
        new IngestPeers(
            toolDirectory,
            inputDirectory,
            totalCoreCount,
            2 * totalCoreCount * WRITER_MEMORY_BYTES_PER_CORE);
    for (PeerName peer : peers) {
      String name = peer == PeerName.CLICKHOUSE ? "ClickHouse" : "Flink with Paimon";
      printProgress("Loading " + name);
      benchmark.addPeer(
          name,
          peer == PeerName.CLICKHOUSE
              ? runner.runClickHouse(roundCount + 1)
              : runner.runPaimon(roundCount + 1, peerJavaCommand));
    }
  }

  private void addMemory(IngestCluster cluster, Figures figures) throws IOException {
    figures.addValue(
        "Peak writer memory in GiB a core",
        (double) cluster.getPeakWriterMemoryBytes() / (1 << 30) / coreCount);
  }

  private List<String> getPinningCommand(String nodeId) {
    if (writerCpus.isEmpty() || !nodeId.startsWith("writer")) {
      return nodeCpus == null ? List.of() : List.of("taskset", "--cpu-list", nodeCpus);
    }
    int writerIndex = Integer.parseInt(nodeId.substring("writer-".length())) - 1;
    return List.of(
        "taskset",
        "--cpu-list",
        Joiner.on(',').join(Lists.partition(writerCpus, coreCount).get(writerIndex)));
  }

  private Map<String, String> getNodeSettings(String nodeId) {
    boolean isWriter = nodeId.startsWith("writer");
    Map<String, String> values = new HashMap<>(isWriter ? writerSettings : Map.of());
    values.put(ServerSettings.CORES.key(), Integer.toString(isWriter ? coreCount : 4));
    values.put(
        ServerSettings.MEMORY.key(),
        Long.toString(
            isWriter
                ? coreCount * WRITER_MEMORY_BYTES_PER_CORE
                : nodeId.startsWith("kafka") || (nodeId.startsWith("query") && runsQueries())
                    ? 6L << 30
                    : 2L << 30));
    return values;
  }

  private boolean runsQueries() {
    return scenario == Scenario.COPIES || scenario == Scenario.CHANGES;
  }

  private void printProgress(String message) {
    command.commandLine().getErr().println(message);
  }

  private static void deleteCluster(LocalCluster nodes, Path directory) {
    if (nodes.exists()) {
      nodes.killAllNodes();
    }
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
