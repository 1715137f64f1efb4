package io.loglake.bench.common;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.cli.SettingConsumer;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Units;
import io.loglake.server.ClusterConnection;
import io.loglake.server.config.ResourcePlan;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.ClusterStatus;
import io.loglake.server.local.LaunchCustomizer;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a benchmark's local cluster, and its life cycle. */
public final class BenchmarkCluster {
  /** Stored bytes a row, with room for files that compaction has replaced. */
  private static final long REPLICA_BYTES_PER_ROW = 40;

  private static final long CACHE_BYTES_PER_ROW = 20;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "Keep the cluster's data here, and reuse its table. A cluster that is running stays up. Default: a temporary directory.")
  @Nullable Path directory;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "First of the cluster's 1,000 ports.")
  @Nullable Integer basePort;

  @Option(
      names = "--nodes",
      paramLabel = "ROLE=N",
      split = ",",
      description =
          "Nodes by role, such as query=4,blob=3. Default: those of cluster start, or for bench history six query nodes with the blob role; but one blob node if the disk is too small for three replicas.")
  Map<Role, Integer> nodeCounts = new HashMap<>();

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "Cores that the nodes share. Default: all.")
  @Nullable Integer coreCount;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Memory that the nodes share. Default: three quarters of the machine's.")
  @Nullable String memory;

  @Option(
      names = "--set",
      parameterConsumer = SettingConsumer.class,
      paramLabel = "KEY=VALUE",
      description = "A setting of all nodes.")
  Map<String, String> settings = new HashMap<>();

  /**
   * A started cluster. Closing it, or the exit of this process, stops the cluster unless it was
   * already running.
   */
  public static final class Running implements AutoCloseable {
    private final LocalCluster cluster;
    private final boolean isTemporary;
    private final boolean wasRunning;
    private final Thread shutdownHook = new Thread(this::stopCluster);

    private Running(Path directory, LaunchCustomizer customizer, boolean isTemporary) {
      cluster = new LocalCluster(directory, customizer);
      this.isTemporary = isTemporary;
      wasRunning =
          cluster.exists()
              && cluster.getStatus().nodes().stream().anyMatch(ClusterStatus.NodeStatus::isUp);
      Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    public LocalCluster getCluster() {
      return cluster;
    }

    public ClusterConnection connect() {
      return ClusterConnection.open(cluster.getSettings());
    }

    private void stopCluster() {
      if (cluster.exists() && !wasRunning) {
        cluster.killAllNodes();
      }
      try {
        if (isTemporary) {
          MoreFiles.deleteRecursively(cluster.getDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    @Override
    public void close() {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
      stopCluster();
    }
  }

  public int getCoreCount(int defaultCount) {
    return coreCount == null ? defaultCount : coreCount;
  }

  /** Restarts the query nodes with {@code values}, which {@code --set} overrides. */
  public void restartQueryNodes(LocalCluster cluster, Map<String, String> values) {
    Map<String, String> merged = new HashMap<>(values);
    merged.putAll(settings);
    cluster.stopNodes(
        cluster.getStatus().getNodes(Role.QUERY).stream()
            .map(ClusterStatus.NodeStatus::id)
            .toList());
    cluster.start(new ClusterOptions(null, Map.of(), null, null, merged));
  }

  public long getMemoryBytes() {
    return memory == null ? ResourcePlan.getMachineMemoryBytes() / 4 * 3 : Units.parseBytes(memory);
  }

  /**
   * Starts a cluster for a table of {@code rowCount} rows. Flags override {@code defaults}. If
   * those have no blob node, the nodes are {@link ZonedNodes}.
   */
  public Running start(ClusterOptions defaults, long rowCount) throws IOException {
    LocalCluster existing =
        new LocalCluster(
            directory == null ? Files.createTempDirectory("loglake-bench") : directory);
    Map<Role, Integer> counts = new HashMap<>();
    Map<String, String> values = new HashMap<>();
    if (!existing.exists()) {
      counts.putAll(defaults.nodeCounts());
      long usableBytes =
          Files.getFileStore(Files.createDirectories(existing.getDirectory().resolveSibling("")))
              .getUsableSpace();
      if (usableBytes < rowCount * (3 * REPLICA_BYTES_PER_ROW + CACHE_BYTES_PER_ROW)) {
        counts.put(Role.BLOB, 1);
      }

      // All nodes share one disk, which cannot hold an hour of replaced files.
      values.putAll(Map.of("catalog.snapshot_retention", "2m", "kafka.trim_delay", "30s"));
      values.putAll(defaults.settings());
    }
    counts.putAll(nodeCounts);
    values.putAll(settings);
    boolean lacksBlobNodes =
        existing.exists()
            ? existing.getStatus().getNodes(Role.BLOB).isEmpty()
            : Objects.equals(counts.get(Role.BLOB), 0);
    Running running =
        new Running(
            existing.getDirectory(),
            Objects.equals(defaults.nodeCounts().get(Role.BLOB), 0)
                ? new ZonedNodes(lacksBlobNodes)
                : LaunchCustomizer.NONE,
            directory == null);
    ClusterStatus status =
        running.cluster.start(
            new ClusterOptions(
                basePort,
                counts,
                coreCount,
                memory == null ? null : Units.parseBytes(memory),
                values));
    Benchmarks.printProgress(
        "Cluster in %s: %s"
            .formatted(
                running.cluster.getDirectory(),
                status.nodes().stream()
                    .collect(
                        Collectors.groupingBy(
                            ClusterStatus.NodeStatus::role, TreeMap::new, Collectors.counting()))));
    return running;
  }
}
