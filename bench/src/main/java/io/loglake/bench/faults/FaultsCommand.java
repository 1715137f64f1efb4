package io.loglake.bench.faults;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.FormatMethod;
import io.loglake.cli.SettingConsumer;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Role;
import io.loglake.ingest.KafkaSecurity;
import io.loglake.server.config.Configuration;
import io.loglake.server.local.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code loglake bench faults}: runs a checked workload while nodes fail. */
@Command(
    name = "faults",
    description = {
      "Inject faults into a temporary local cluster under load, and check everything that clients saw.",
      "With --sql-url, run only the workload and the checker against a running cluster."
    })
public final class FaultsCommand implements Callable<Integer> {
  private static final int PRINTED_VIOLATIONS_PER_KIND = 3;
  private static final Duration FAULT_GAP = Duration.ofSeconds(3);

  @Spec private @Nullable CommandSpec specification;

  @Option(names = "--seed", description = "Decides records, queries and faults. Default: 1.")
  private long seed = 1;

  @Option(
      names = "--count",
      description =
          "Number of faults; each 19 include every kind but hang_disk and corrupt_log. Default: 20.")
  private int faultCount = 20;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND[:ROLE]",
      description = "Inject these instead, such as kill:blob,restart_all.")
  private List<String> faultNames = List.of();

  @Option(
      names = "--fault-duration",
      description =
          "How long each fault lasts; over 5m tests freshness during it. Default: 4s to 65s.")
  private @Nullable Duration faultDuration;

  @Option(
      names = "--ddl",
      description = "Also change tables, retention and users, and check each change.")
  private boolean runsDdl;

  @Option(
      names = "--keys",
      description =
          "Also change three tables with primary keys, each at half of --rate, and check their snapshots.")
  private boolean checksKeys;

  @Option(names = "--rate", description = "Records a second. Default: 2000.")
  private int recordsPerSecond = 2000;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Empty directory for logs and history.json.gz. Default: a temporary one.")
  private @Nullable Path directory;

  @Option(
      names = "--set",
      parameterConsumer = SettingConsumer.class,
      paramLabel = "KEY=VALUE",
      description = "A setting of the cluster, or of the Kafka client with --sql-url.")
  private Map<String, String> settings = Map.of();

  @Option(
      names = "--sql-url",
      split = "\\s+",
      splitSynopsisLabel = " ",
      paramLabel = "U",
      description = "A query node of a running cluster; repeat for more.")
  private List<String> sqlUrls = List.of();

  @Option(
      names = "--kafka",
      paramLabel = "HOST:PORT,...",
      description = "The running cluster's Kafka brokers.")
  private String kafkaAddresses = "";

  @Option(
      names = "--config",
      paramLabel = "F",
      description = "The running cluster's configuration, for Kafka's password and TLS.")
  private @Nullable Path configurationFile;

  @Option(names = "--duration", description = "How long to load a running cluster. Default: 5m.")
  private Duration duration = Duration.ofMinutes(5);

  @Option(names = "--in-namespaces", hidden = true)
  private boolean isInNamespaces;

  @Override
  public Integer call() throws IOException, SQLException {
    if (recordsPerSecond < 1 || sqlUrls.isEmpty() != kafkaAddresses.isEmpty()) {
      throw new CommandLine.ParameterException(
          getCommandLine(), "Expected --rate above 0, and --sql-url together with --kafka");
    }
    if (runsDdl && !sqlUrls.isEmpty()) {
      throw new CommandLine.ParameterException(
          getCommandLine(), "--ddl cannot be combined with --sql-url");
    }
    List<FaultInjector.Plan> plans = drawPlans();
    if (sqlUrls.isEmpty()
        && !isInNamespaces
        && plans.stream().anyMatch(plan -> plan.kind().needsNamespaces())) {
      return restartInNamespaces();
    }
    Path output =
        (directory == null
                ? Files.createTempDirectory("loglake-faults-")
                : Files.createDirectories(directory))
            .toRealPath();
    try (Stream<Path> entries = Files.list(output)) {
      if (entries.findAny().isPresent()) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE, "--dir must be empty: " + output);
      }
    }
    printLine("Seed %d; logs and history are in %s", seed, output);
    List<Violation> violations = new ArrayList<>();
    History history =
        sqlUrls.isEmpty()
            ? runWithFaults(output, plans, violations)
            : runAgainstCluster(violations);
    history.writeFile(output.resolve("history.json.gz"));
    HistoryChecker.Report report = HistoryChecker.checkHistory(history, sqlUrls.isEmpty());
    violations.addAll(report.violations());
    printLine(
        "faults=%d records=%d acknowledged=%d checked_reads=%d errors=%s",
        history.faults().size(),
        report.recordCount(),
        report.acknowledgedCount(),
        report.checkedReadCount(),
        report.errorCounts());
    printLine(
        "deletions=%d committed=%d slowest=%.1f s",
        history.deletions().size(),
        history.finalDeletionIds().size(),
        history.deletions().stream()
                .mapToLong(deletion -> deletion.endMicros() - deletion.startMicros())
                .max()
                .orElse(0)
            / 1e6);
    printLine(
        "freshness p50=%.1f s p99=%.1f s max=%.1f s; slowest send=%.1f s; slowest read=%.1f s",
        report.freshnessP50Seconds(),
        report.freshnessP99Seconds(),
        report.freshnessMaxSeconds(),
        history.computeMaxSendSeconds(),
        history.computeMaxReadSeconds());
    violations.stream()
        .collect(Collectors.groupingBy(Violation::kind, TreeMap::new, Collectors.toList()))
        .forEach(
            (kind, group) ->
                group.stream()
                    .limit(PRINTED_VIOLATIONS_PER_KIND)
                    .forEach(
                        violation ->
                            printLine(
                                "%s (1 of %d): %s",
                                kind,
                                group.size(),
                                Ascii.truncate(violation.detail(), 2000, "..."))));
    if (!violations.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.INTERNAL_ERROR,
          "The history breaks promises: seed=%d, violationCount=%d"
              .formatted(seed, violations.size()));
    }
    printLine("No violation");
    return 0;
  }

  private List<FaultInjector.Plan> drawPlans() {
    var random = new Random(new SplittableRandom(seed).nextLong());
    List<String> names = new ArrayList<>(faultNames);
    while (faultNames.isEmpty() && names.size() < faultCount) {
      List<FaultKind> kinds = new ArrayList<>(FaultKind.listDrawnKinds());
      Collections.shuffle(kinds, random);
      kinds.stream().limit(faultCount - names.size()).forEach(kind -> names.add(kind.name()));
    }
    List<FaultInjector.Plan> plans = new ArrayList<>();
    for (String name : names) {
      String[] parts = name.toUpperCase(Locale.ROOT).split(":", 2);
      try {
        plans.add(
            FaultInjector.drawPlan(
                FaultKind.valueOf(parts[0]),
                parts.length == 1 ? null : Role.valueOf(parts[1]),
                faultNames.isEmpty(),
                random));
      } catch (IllegalArgumentException exception) {
        throw new CommandLine.ParameterException(
            getCommandLine(),
            "Unknown fault '%s'; the kinds are %s and the roles %s"
                .formatted(name, List.of(FaultKind.values()), List.of(Role.values())),
            exception);
      }
    }
    Duration fixedDuration = faultDuration;
    if (fixedDuration != null) {
      plans.replaceAll(plan -> plan.withDuration(fixedDuration));
    }
    return plans;
  }

  private int restartInNamespaces() throws IOException {
    List<String> command = new ArrayList<>(Sandbox.UNSHARE_COMMAND);
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+PerfDisableSharedMem",
            "-XX:MaxRAMPercentage=25",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-cp",
            System.getProperty("java.class.path"),
            getCommandLine().getCommandSpec().root().userObject().getClass().getName()));
    command.addAll(
        getCommandLine().getCommandSpec().root().commandLine().getParseResult().originalArgs());
    command.add("--in-namespaces");
    Process process = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    return Futures.await(process.onExit()).exitValue();
  }

  private History runAgainstCluster(List<Violation> violations) throws SQLException {
    Map<String, Object> kafkaProperties =
        KafkaSecurity.createClientProperties(
            Configuration.load(configurationFile, System.getenv(), settings), kafkaAddresses);
    try (var workload = new Workload(seed, recordsPerSecond, sqlUrls, kafkaProperties);
        KeyWorkload keyWorkload = startKeyWorkload(sqlUrls, kafkaProperties)) {
      workload.waitUntilQueryable();
      printLine("Loading table %s for %d s", workload.getTableName(), duration.toSeconds());
      Uninterruptibles.sleepUninterruptibly(duration);
      finishKeyWorkload(keyWorkload, violations);
      return workload.finishRun(List.of());
    }
  }

  private @Nullable KeyWorkload startKeyWorkload(
      List<String> urls, Map<String, Object> kafkaProperties) throws SQLException {
    return checksKeys
        ? new KeyWorkload(seed, Math.ceilDiv(recordsPerSecond, 2), urls, kafkaProperties)
        : null;
  }

  private void finishKeyWorkload(@Nullable KeyWorkload workload, List<Violation> violations) {
    if (workload != null) {
      KeyWorkload.Report report = workload.finishRun();
      printLine("keyed_records=%d outcomes=%s", report.recordCount(), report.outcomeCounts());
      violations.addAll(report.violations());
    }
  }

  private History runWithFaults(
      Path output, List<FaultInjector.Plan> plans, List<Violation> violations)
      throws IOException, SQLException {
    boolean usesDiskAgent = plans.stream().anyMatch(plan -> plan.kind() == FaultKind.HANG_DISK);
    try (var cluster = new FaultCluster(output, isInNamespaces, usesDiskAgent)) {
      ClusterStatus status = cluster.start(settings);
      Map<String, Object> kafkaProperties =
          KafkaSecurity.createClientProperties(
              cluster.getLocalCluster().getSettings(), status.kafka());
      try (var workload = new Workload(seed, recordsPerSecond, status.sqlUrls(), kafkaProperties);
          DdlWorkload ddlWorkload =
              runsDdl ? new DdlWorkload(seed, status.sqlUrls(), kafkaProperties) : null;
          KeyWorkload keyWorkload = startKeyWorkload(status.sqlUrls(), kafkaProperties)) {
        var injector = new FaultInjector(cluster, seed);
        List<History.Fault> faults = new ArrayList<>();
        workload.waitUntilQueryable();
        try {
          for (FaultInjector.Plan plan : plans) {
            if (plan.kind().destroysData()) {
              cluster.waitUntilReplicated(workload.getTableName());
            }
            long startMicros = workload.getElapsedMicros();
            printLine("%tT %4d s  %s", System.currentTimeMillis(), startMicros / 1_000_000, plan);
            try {
              injector.injectFault(plan);
            } finally {
              faults.add(
                  new History.Fault(
                      plan.kind(), plan.toString(), startMicros, workload.getElapsedMicros()));
            }
            Uninterruptibles.sleepUninterruptibly(FAULT_GAP);
            List<String> exitedIds = cluster.findExitedNodeIds();
            if (!exitedIds.isEmpty()) {
              violations.add(
                  new Violation(
                      Violation.Kind.NO_RECOVERY,
                      "Nodes %s exited by themselves after %s".formatted(exitedIds, plan)));
              cluster.getLocalCluster().startNodes(exitedIds);
            }
          }
          cluster.waitUntilReplicated(workload.getTableName());
        } catch (LogLakeException exception) {
          printLine("The cluster did not recover: %s", String.valueOf(exception.getMessage()));
          violations.add(
              new Violation(Violation.Kind.NO_RECOVERY, String.valueOf(exception.getMessage())));
        }
        if (ddlWorkload != null) {
          DdlWorkload.Report report = ddlWorkload.finishRun();
          printLine("ddl_rounds=%d", report.completedRoundCount());
          violations.addAll(report.violations());
        }
        finishKeyWorkload(keyWorkload, violations);
        return workload.finishRun(faults);
      }
    }
  }

  private CommandLine getCommandLine() {
    return Objects.requireNonNull(specification).commandLine();
  }

  @FormatMethod
  private void printLine(String format, Object... arguments) {
    getCommandLine().getOut().println(String.format(Locale.ROOT, format, arguments));
  }
}
