package io.loglake.bench.faults;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.blob.BlobObjectStore;
import io.loglake.catalog.CatalogSettings;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Role;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.KafkaSecurity;
import io.loglake.server.ClusterConnection;
import io.loglake.server.auth.Secrets;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.ClusterStatus;
import io.loglake.server.local.LaunchCustomizer;
import io.loglake.server.local.LocalCluster;
import io.loglake.server.local.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster with three or more nodes of each role, and the means to disturb and to inspect
 * them.
 */
final class FaultCluster implements AutoCloseable {
  static final Map<Role, Integer> NODE_COUNTS =
      Map.of(Role.CATALOG, 3, Role.BLOB, 4, Role.WRITER, 3, Role.QUERY, 3, Role.KAFKA, 3);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

  /**
   * Short intervals make checkpoints, compaction, expiry, collection, trimming and repair overlap
   * with the faults.
   */
  private static final Map<String, String> SETTINGS =
      Map.ofEntries(
          Map.entry("writer.checkpoint_interval", "1s"),
          Map.entry("catalog.snapshot_retention", "20s"),
          Map.entry("catalog.upload_timeout", "40s"),
          Map.entry("catalog.inline_file_limit", "16"),
          Map.entry("catalog.log_snapshot_entries", "200"),
          Map.entry("cache.erasure_interval", "20s"),
          Map.entry("kafka.trim_delay", "10s"),
          Map.entry("blob.repair_interval", "5s"),
          Map.entry("blob.repair_delay", "10s"),
          Map.entry("blob.scrub_interval", "10s"),
          Map.entry("compaction.level0_delay", "8s"),
          Map.entry("compaction.level1_delay", "40s"),
          Map.entry("compaction.target_file_size", "1MiB"),
          Map.entry("query.min_shard_rows", "10000"),
          Map.entry("log.format", "text"));

  private final Path directory;
  private final boolean usesDiskAgent;
  private final List<String> nodeIds =
      Arrays.stream(Role.values()).flatMap(role -> getNodeIds(role).stream()).toList();
  private final PortRange ports = PortRange.reserve();
  private final @Nullable Sandbox sandbox;
  private final LocalCluster cluster;
  private final Thread shutdownHook;

  FaultCluster(Path directory, boolean usesSandbox, boolean usesDiskAgent) throws IOException {
    this.usesDiskAgent = usesDiskAgent;
    this.directory = directory;
    this.sandbox = usesSandbox ? new Sandbox(nodeIds, directory.resolve("data")) : null;
    AgentTransformer.writeJar(directory.resolve("clock-agent.jar"), ClockAgent.class);
    AgentTransformer.writeJar(directory.resolve("disk-agent.jar"), DiskAgent.class);
    for (String nodeId : nodeIds) {
      Files.createDirectories(getWitnessDirectory(nodeId));
      setClockOffset(nodeId, Duration.ZERO);
    }
    this.cluster = new LocalCluster(directory, new Launch());
    this.shutdownHook = new Thread(cluster::killAllNodes);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  static List<String> getNodeIds(Role role) {
    return IntStream.rangeClosed(1, NODE_COUNTS.getOrDefault(role, 0))
        .mapToObj(number -> role.name().toLowerCase(Locale.ROOT) + "-" + number)
        .toList();
  }

  ClusterStatus start(Map<String, String> extraSettings) {
    Map<String, String> settings = new HashMap<>(SETTINGS);
    settings.put(IngestSettings.PASSWORD.key(), Secrets.generateSecret());
    settings.putAll(extraSettings);
    return cluster.start(
        new ClusterOptions(ports.getBasePort(), NODE_COUNTS, 6, 14L << 30, settings));
  }

  LocalCluster getLocalCluster() {
    return cluster;
  }

  List<String> getAllNodeIds() {
    return nodeIds;
  }

  Sandbox getSandbox() {
    return Objects.requireNonNull(sandbox, "sandbox");
  }

  Path getDataDirectory(String nodeId) {
    return directory.resolve("data").resolve(nodeId);
  }

  Path getWitnessDirectory(String nodeId) {
    return directory.resolve("witness").resolve(nodeId);
  }

  void sendSignal(String nodeId, String signal) {
    cluster
        .findProcess(nodeId)
        .ifPresent(
            process -> Commands.runCommand("sh", "-c", "kill -" + signal + " " + process.pid()));
  }

  void setClockOffset(String nodeId, Duration offset) throws IOException {
    Files.move(
        Files.writeString(directory.resolve("clock.tmp"), Long.toString(offset.toMillis())),
        getClockFile(nodeId),
        StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns the file whose existence hangs the node's disk. */
  Path getHangMarker(String nodeId) {
    return getWitnessDirectory(nodeId).resolveSibling(nodeId + ".hung");
  }

  List<String> findExitedNodeIds() {
    return nodeIds.stream().filter(nodeId -> cluster.findProcess(nodeId).isEmpty()).toList();
  }

  /**
   * Waits until every live file has all its replicas intact and every source partition all its
   * replicas in sync.
   */
  void waitUntilReplicated(String table) {
    try (ClusterConnection connection = ClusterConnection.open(cluster.getSettings());
        Admin admin =
            Admin.create(
                KafkaSecurity.createClientProperties(
                    cluster.getSettings(), cluster.getStatus().kafka()))) {
      long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
      for (Optional<String> problem = findMissingReplica(connection, admin, table);
          problem.isPresent();
          problem = findMissingReplica(connection, admin, table)) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new LogLakeException(
              ErrorCode.UNAVAILABLE,
              "Replicas were not repaired in %d s: %s"
                  .formatted(RECOVERY_TIMEOUT.toSeconds(), problem.get()));
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      }
    }
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    try (ports) {
      if (cluster.exists()) {
        cluster.killAllNodes();
      }
    }
  }

  private static Optional<String> findMissingReplica(
      ClusterConnection connection, Admin admin, String table) {
    try (CatalogSnapshot snapshot = connection.getCatalog().openLatestSnapshot()) {
      var store = (BlobObjectStore) connection.getObjectStore();
      return snapshot.listObjectPaths().stream().map(store::checkReplicas).toList().stream()
          .map(Futures::await)
          .filter(report -> !report.isFullyReplicated())
          .findFirst()
          .map(Object::toString)
          .or(
              () ->
                  Futures.await(admin.describeTopics(List.of(table)).allTopicNames())
                      .values()
                      .stream()
                      .flatMap(topic -> topic.partitions().stream())
                      .filter(partition -> partition.isr().size() < partition.replicas().size())
                      .findFirst()
                      .map(Object::toString));
    } catch (LogLakeException exception) {
      return Optional.of(String.valueOf(exception.getMessage()));
    }
  }

  private Path getClockFile(String nodeId) {
    return getWitnessDirectory(nodeId).resolveSibling(nodeId + ".clock");
  }

  private final class Launch implements LaunchCustomizer {
    @Override
    public List<String> getCommandPrefix(String nodeId) {
      return sandbox == null ? List.of() : sandbox.getCommandPrefix(nodeId);
    }

    @Override
    public String getHost(String nodeId) {
      return sandbox == null ? "127.0.0.1" : sandbox.getHost(nodeId);
    }

    /**
     * Nodes live for minutes under a light load, where the optimizing compiler costs more than it
     * gains.
     */
    @Override
    public List<String> getJvmOptions(String nodeId) {
      List<String> options =
          Lists.newArrayList(
              "-javaagent:" + directory.resolve("clock-agent.jar") + "=" + getClockFile(nodeId),
              "-XX:TieredStopAtLevel=1");
      if (usesDiskAgent) {
        options.add(
            "-javaagent:" + directory.resolve("disk-agent.jar") + "=" + getHangMarker(nodeId));
      }
      return options;
    }

    @Override
    public Map<String, String> getSettings(String nodeId) {
      return Map.of(
          CatalogSettings.WITNESS_DIRECTORY.key(), getWitnessDirectory(nodeId).toString());
    }
  }
}
