package io.loglake.bench.peers;

import io.loglake.bench.oracle.Oracle;
import io.loglake.bench.peak.Backfill;
import io.loglake.bench.peak.BackfillOptions;
import io.loglake.bench.peak.BenchmarkCluster;
import io.loglake.bench.peak.DatasetOptions;
import io.loglake.bench.peak.PeakCommand;
import io.loglake.bench.peers.PeersReport.Cost;
import io.loglake.bench.peers.PeersReport.SystemResult;
import io.loglake.bench.query.Dataset;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code loglake bench peers}: the same rows and queries on LogLake, DuckDB and ClickHouse, one
 * system at a time.
 */
@Command(
    name = "peers",
    description =
        "Compare queries per core-second with DuckDB and ClickHouse, and compare the answers. Needs Node.js and npm.")
public final class PeersCommand implements Callable<Integer> {
  private static final int DEFAULT_CORE_COUNT = 8;
  private static final int COLD_QUERY_COUNT = 5;
  private static final long MEASURED_SEED = 1;
  private static final long COLD_SEED = 2;
  private static final long WARMUP_SEED = 3;

  @Mixin private BenchmarkCluster cluster = new BenchmarkCluster();
  @Mixin private DatasetOptions datasetOptions = new DatasetOptions(0.005);
  @Mixin private BackfillOptions backfill = new BackfillOptions();

  @Option(
      names = "--peers",
      split = ",",
      arity = "0..1",
      paramLabel = "PEER",
      description = "Of ${COMPLETION-CANDIDATES}; without a value, none. Default: all.")
  private List<Peer> peers = List.of(Peer.values());

  @Option(
      names = "--sort-orders",
      split = ",",
      paramLabel = "ORDER",
      description =
          "Sort orders to try on each peer, of ${COMPLETION-CANDIDATES}. Default: its best known one.")
  private List<Peer.SortOrder> sortOrders = List.of();

  @Option(
      names = "--shapes",
      split = ",",
      paramLabel = "SHAPE",
      description = "Of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Shape> shapes = List.of(Shape.values());

  @Option(
      names = "--warmup",
      paramLabel = "T",
      description =
          "Time for the JIT compiler before each reference class; other shapes get a quarter. Default: 40s.")
  private Duration warmup = Duration.ofSeconds(40);

  @Option(
      names = "--no-cold",
      description = "Skip the cold runs, which restart each system for each shape.")
  private boolean skipsCold;

  @Option(
      names = "--tools",
      paramLabel = "D",
      description = "Directory in which the peers are installed. Default: ${DEFAULT-VALUE}.")
  private Path toolDirectory = Path.of(".tools", "peers");

  @Option(names = "--json", description = "Print the report as JSON.")
  private boolean isJson;

  private final Map<Shape, List<List<List<String>>>> logLakeAnswers = new EnumMap<>(Shape.class);
  private final List<String> differences = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!peers.isEmpty()) {
      PeerRunner.installPeers(toolDirectory, peers);
    }
    int coreCount =
        cluster.getCoreCount(
            Math.min(DEFAULT_CORE_COUNT, Runtime.getRuntime().availableProcessors()));
    List<SystemResult> systems = new ArrayList<>();
    long rowCount;
    try (BenchmarkCluster.Running running =
        cluster.start(
            ClusterOptions.DEFAULTS
                .withSingleNodes()
                .withSetting("node.cores", Integer.toString(coreCount))
                .withSetting("compaction.enabled", "false"),
            0)) {
      LocalCluster localCluster = running.getCluster();
      Path parquetDirectory = Files.createTempDirectory(localCluster.getDirectory(), "parquet");
      Dataset dataset;
      try (ClusterConnection connection = running.connect()) {
        dataset = Backfill.prepareTable(connection, "events", datasetOptions, backfill);
        rowCount = linkDataFiles(connection, localCluster, parquetDirectory);
      }
      systems.add(
          new SystemResult(
              "loglake",
              "",
              measureSystem("loglake", new LogLakeRunner(localCluster), dataset, warmup)));
      for (Peer peer : peers) {
        for (Peer.SortOrder order :
            sortOrders.isEmpty() ? List.of(peer.getBestSortOrder()) : sortOrders) {
          try (PeerRunner runner =
              new PeerRunner(
                  peer,
                  toolDirectory,
                  localCluster.getDirectory(),
                  coreCount,
                  cluster.getMemoryBytes())) {
            PeakCommand.printProgress(
                "Loading %s sorted by %s".formatted(peer.getLabel(), order.getLabel()));
            runner.loadTable(parquetDirectory, order, dataset);
            systems.add(
                new SystemResult(
                    peer.getLabel(),
                    order.getLabel(),
                    measureSystem(peer.getLabel(), runner, dataset, Duration.ZERO)));
          }
        }
      }
      com.google.common.io.MoreFiles.deleteRecursively(
          parquetDirectory, com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE);
    }
    PeersReport report = new PeersReport(rowCount, coreCount, systems, differences);
    System.out.println(isJson ? PeakCommand.formatJson(report) : report.formatTables());
    if (!differences.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "%d answers differ; the first: %s".formatted(differences.size(), differences.getFirst()));
    }
    return 0;
  }

  /**
   * Hard-links the table's Parquet files, from which the peers load, and returns their row count.
   */
  private static long linkDataFiles(
      ClusterConnection connection, LocalCluster localCluster, Path directory) throws IOException {
    List<Path> objectDirectories =
        localCluster.getStatus().getNodes(Role.BLOB).stream()
            .map(node -> Path.of(node.dataDirectory(), "blob", "objects"))
            .toList();
    try (CatalogSnapshot snapshot = connection.getCatalog().openLatestSnapshot()) {
      TableSnapshot table = snapshot.findTable("events").orElseThrow();
      for (DataFile file : table.findFiles(BucketRange.ALL, TimeRange.ALL)) {
        Path replica =
            objectDirectories.stream()
                .map(objects -> objects.resolve(file.path()))
                .filter(Files::exists)
                .findFirst()
                .orElseThrow();
        Files.createLink(directory.resolve(replica.getFileName()), replica);
      }
      return table.getRowCount();
    }
  }

  private Map<Shape, Cost> measureSystem(
      String name, QueryRunner runner, Dataset dataset, Duration warmupTime) throws IOException {
    Map<Shape, QueryRunner.Outcome> coldOutcomes = new EnumMap<>(Shape.class);
    for (Shape shape : skipsCold ? List.<Shape>of() : shapes) {
      runner.restartProcess();
      coldOutcomes.put(
          shape,
          runner.runQueries(
              shape
                  .drawQueries(dataset, COLD_SEED)
                  .limit(shape.isReferenceClass() ? COLD_QUERY_COUNT : 1)
                  .toList()));
    }
    Map<Shape, Iterator<Shape.Query>> warmupQueries =
        com.google.common.collect.Maps.toMap(
            shapes, shape -> shape.drawQueries(dataset, WARMUP_SEED).iterator());
    // Shapes share code, so a shape is measured only after all have run.
    for (Shape shape : warmupTime.isZero() ? List.<Shape>of() : shapes) {
      warmUp(runner, shape, Objects.requireNonNull(warmupQueries.get(shape)), warmupTime);
    }
    Map<Shape, Cost> costs = new EnumMap<>(Shape.class);
    for (Shape shape : shapes) {
      warmUp(runner, shape, Objects.requireNonNull(warmupQueries.get(shape)), warmupTime);
      List<Shape.Query> queries =
          shape.drawQueries(dataset, MEASURED_SEED).limit(shape.getQueryCount()).toList();
      QueryRunner.Outcome warm = runner.runQueries(queries);
      QueryRunner.Outcome cold =
          coldOutcomes.getOrDefault(shape, new QueryRunner.Outcome(0, 0, List.of(), "skipped"));
      Cost cost =
          new Cost(
              warm.computeMean(warm.cpuSeconds()),
              warm.computeMean(warm.wallSeconds()),
              cold.computeMean(cold.cpuSeconds()),
              cold.computeMean(cold.wallSeconds()),
              warm.error());
      PeakCommand.printProgress("%s, %s: %s".formatted(name, shape.getLabel(), cost));
      costs.put(shape, cost);
      if (warm.error().isEmpty()) {
        compareAnswers(name, queries, warm.answers());
      }
    }
    return costs;
  }

  private static void warmUp(
      QueryRunner runner, Shape shape, Iterator<Shape.Query> queries, Duration duration)
      throws IOException {
    Iterator<List<Shape.Query>> batches =
        com.google.common.collect.Iterators.partition(
            queries, Math.ceilDiv(shape.getQueryCount(), 4));
    long endNanos = System.nanoTime() + duration.toNanos() / (shape.isReferenceClass() ? 2 : 8);
    boolean hasFailed;
    do {
      hasFailed = !runner.runQueries(batches.next()).error().isEmpty();
    } while (!hasFailed && System.nanoTime() - endNanos < 0);
  }

  /** The first system to answer a shape sets the expected answers. */
  private void compareAnswers(
      String name, List<Shape.Query> queries, List<List<List<String>>> answers) {
    Shape shape = queries.getFirst().shape();
    if (shape == Shape.LARGE_RESULT) {
      answers.forEach(rows -> rows.sort(Comparator.comparing(List::getFirst)));
    }
    List<List<List<String>>> expected = logLakeAnswers.computeIfAbsent(shape, _ -> answers);
    for (int index = 0; index < queries.size(); index++) {
      String sql = queries.get(index).sql();
      Oracle.findDifference(expected.get(index), answers.get(index))
          .ifPresent(
              difference -> differences.add("%s, %s, in: %s".formatted(name, difference, sql)));
    }
  }
}
