package io.loglake.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.blob.BlobService;
import io.loglake.catalog.CatalogSettings;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.ingest.IngestSettings;
import io.loglake.rpc.Tls;
import io.loglake.rpc.TlsChecks;
import io.loglake.server.ClusterConnection;
import io.loglake.server.auth.Authenticator;
import io.loglake.server.auth.LdapOptions;
import io.loglake.server.config.Configuration;
import io.loglake.server.config.PrivateFiles;
import io.loglake.server.config.ServerSettings;
import io.loglake.server.local.ClusterLayout.Listener;
import io.loglake.server.local.ClusterLayout.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A cluster of one process per node on this machine, as {@code loglake cluster} manages it. All
 * state is in the directory, so any number of instances and processes may refer to one cluster.
 * Nodes are named {@code catalog-1}, {@code blob-1} and so on, and outlive this object.
 */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final long MIN_PROGRESS_BYTES = 16 << 20;

  /** A blob node reports a loss also while the catalog has yet to notice that a peer is down. */
  private static final int NODE_TIMEOUTS_PER_DATA_LOSS = 3;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Each group needs the later ones to shut down cleanly. */
  private static final List<Set<Role>> STOP_ORDER =
      List.of(Set.of(Role.QUERY, Role.WRITER), Set.of(Role.KAFKA, Role.BLOB), Set.of(Role.CATALOG));

  private final Path directory;
  private final LaunchCustomizer customizer;

  public LocalCluster(Path directory) {
    this(directory, LaunchCustomizer.NONE);
  }

  public LocalCluster(Path directory, LaunchCustomizer customizer) {
    try {
      this.directory = directory.toFile().getCanonicalFile().toPath();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    this.customizer = customizer;
  }

  public Path getDirectory() {
    return directory;
  }

  public boolean exists() {
    return Files.exists(getLayoutFile());
  }

  /**
   * Returns the settings that all nodes share, with which a tool can connect. A new secret or
   * certificate authority counts only once the nodes have restarted.
   */
  public Settings getSettings() {
    return RestartPlan.getToolSettings(readRunningSettings(), readSavedSettings());
  }

  private List<Settings> readRunningSettings() {
    return readLayout().nodes().stream()
        .map(node -> new NodeLauncher(directory, node))
        .filter(launcher -> launcher.findProcess().isPresent())
        .map(NodeLauncher::readLaunchSettings)
        .toList();
  }

  private Settings readSavedSettings() {
    readLayout();
    return Configuration.validate(
        LocalSettings.removeOverrides(Configuration.readFile(getConfigurationFile())));
  }

  public Path getConfigurationFile() {
    return directory.resolve("loglake.properties");
  }

  /**
   * Creates the cluster if it is missing, starts the nodes that are not running, and waits until
   * all but the paused nodes serve.
   */
  public ClusterStatus start(ClusterOptions options) {
    return start(options, ClusterVersion.getActive());
  }

  /** Starts no node beside one that fails {@link #checkRollingRestart}. */
  @VisibleForTesting
  public ClusterStatus start(ClusterOptions options, int minClusterVersion) {
    if (exists()) {
      int runningCount = readRunningSettings().size();
      if (runningCount > 0
          && (runningCount < getNodeIds().size() || !options.nodeCounts().isEmpty())) {
        checkRollingRestart(minClusterVersion);
      }
      stopNodesAwaitingOverride(options);
    }
    // A node that was shutting down counted as running, and needs another launch.
    Map<LocalNode, Process> launched = new LinkedHashMap<>();
    do {
      launched.putAll(launchNodes(options, _ -> true));
    } while (!waitUntilReady(launched, findResponsiveProcesses()));
    return getStatus();
  }

  /** Returns the node ids in restart order. The nodes of a group must be stopped together. */
  public List<List<String>> getRestartGroups() {
    checkStartable(readSavedSettings());
    Tls tls = Tls.create(readSavedSettings());
    readLayout().nodes().stream()
        .map(LocalNode::host)
        .distinct()
        .forEach(host -> TlsChecks.checkHandshake(tls, host));
    return RestartPlan.createGroups(readLayout(), readRunningSettings(), readSavedSettings());
  }

  /** Throws if no node could start with the secrets or the TLS files of {@code settings}. */
  private static void checkStartable(Settings settings) {
    var _ = ClusterConnection.requireSecret(settings);
    ServerSettings.checkAdminPassword(settings);
    var _ = LdapOptions.parse(settings);
    var _ = Tls.create(settings);
  }

  /** Starts those of {@code nodeIds} that are not running, and waits until they serve. */
  public void startNodes(Collection<String> nodeIds) {
    waitUntilReady(launchNodes(ClusterOptions.DEFAULTS, nodeIds::contains), Map.of());
  }

  /**
   * Starts those of {@code nodeIds} that are not running, without waiting: they may lack a quorum.
   */
  public void launchNodes(Collection<String> nodeIds) {
    launchNodes(ClusterOptions.DEFAULTS, nodeIds::contains);
  }

  /**
   * Throws if a running node does not support {@code minClusterVersion}, or has activated a version
   * that this build does not support.
   */
  public void checkRollingRestart(int minClusterVersion) {
    Settings settings = getSettings();
    try (NodeProbe probe = new NodeProbe(settings)) {
      for (LocalNode node : readLayout().nodes()) {
        NodeProbe.VersionRange versions =
            findProcess(node.id()).flatMap(_ -> probe.findVersions(node)).orElse(null);
        if (versions == null) {
          continue;
        }
        ClusterVersion.checkSupported(versions.activeVersion());
        if (versions.latestVersion() < minClusterVersion) {
          throw new LogLakeException(
              ErrorCode.FEATURE_NOT_SUPPORTED,
              "Node %s runs a version that cannot be mixed with this one, so no node was restarted. Upgrade with loglake cluster stop --dir %s, then loglake cluster start --dir %s"
                  .formatted(node.id(), directory, directory));
        }
      }
    }
  }

  /** Returns the process of a node, which may be paused. */
  public Optional<ProcessHandle> findProcess(String nodeId) {
    return new NodeLauncher(directory, getNode(nodeId)).findProcess();
  }

  /** Shuts down every node gracefully. Data stays. */
  public void stop() {
    stopNodesInOrder(getNodeIds());
  }

  /** Shuts down each of {@code nodeIds} before those on which it depends. */
  public void stopNodesInOrder(Collection<String> nodeIds) {
    List<LocalNode> nodes = nodeIds.stream().map(this::getNode).toList();
    STOP_ORDER.forEach(
        roles ->
            stopNodes(
                nodes.stream()
                    .filter(node -> roles.contains(node.role()))
                    .map(LocalNode::id)
                    .toList()));
  }

  /**
   * Sends SIGTERM and waits for the exit. A node that is paused or that overruns its shutdown
   * timeout is killed.
   */
  public void stopNodes(Collection<String> nodeIds) {
    Duration shutdownTimeout =
        readRunningSettings().stream()
            .map(settings -> settings.get(ServerSettings.SHUTDOWN_TIMEOUT))
            .max(Duration::compareTo)
            .orElse(Duration.ZERO);
    List<ProcessHandle> processes =
        nodeIds.stream().flatMap(id -> findProcess(id).stream()).toList();
    processes.forEach(
        process -> {
          if (NodeProcesses.isPaused(process)) {
            process.destroyForcibly();
          } else {
            process.destroy();
          }
        });
    NodeProcesses.waitForExit(processes, shutdownTimeout.plusSeconds(30));
    killNodes(nodeIds);
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killNodes(Collection<String> nodeIds) {
    List<ProcessHandle> processes =
        nodeIds.stream().flatMap(id -> findProcess(id).stream()).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    NodeProcesses.waitForExit(processes, Duration.ofSeconds(30));
  }

  /** Kills every node, including any that another thread is launching. */
  public void killAllNodes() {
    synchronized (LocalCluster.class) {
      killNodes(getNodeIds());
    }
  }

  /** Stops a decommissioned node and forgets it, so that {@link #start} does not start it again. */
  public void removeNode(String nodeId) {
    stopNodes(List.of(nodeId));
    try {
      writeLayout(readLayout().withoutNode(nodeId));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public List<String> getNodeIds() {
    return readLayout().nodes().stream().map(LocalNode::id).toList();
  }

  public ClusterStatus getStatus() {
    ClusterLayout layout = readLayout();
    Settings settings = getSettings();
    try (NodeProbe probe = new NodeProbe(settings)) {
      List<ClusterStatus.NodeStatus> nodes =
          layout.nodes().stream().map(node -> probeNode(probe, settings, node)).toList().stream()
              .map(Futures::await)
              .toList();
      List<LocalNode> queryNodes = layout.getNodes(Role.QUERY);
      String kafka =
          layout.getNodes(Role.KAFKA).isEmpty()
              ? settings.get(IngestSettings.BOOTSTRAP_SERVERS)
              : layout.joinAddresses(Role.KAFKA, Listener.KAFKA);
      return new ClusterStatus(
          kafka,
          queryNodes.stream().map(node -> getSqlUrl(settings, node)).toList(),
          queryNodes.stream().map(probe::getHttpUrl).toList(),
          nodes);
    }
  }

  private CompletableFuture<ClusterStatus.NodeStatus> probeNode(
      NodeProbe probe, Settings settings, LocalNode node) {
    NodeLauncher launcher = new NodeLauncher(directory, node);
    Optional<ProcessHandle> process = launcher.findProcess();
    boolean isRunning = process.isPresent() && !NodeProcesses.isPaused(process.get());
    return (isRunning ? probe.checkHealth(node) : CompletableFuture.completedFuture(false))
        .thenApply(
            isUp ->
                new ClusterStatus.NodeStatus(
                    node.id(),
                    node.role().name().toLowerCase(Locale.ROOT),
                    process.map(ProcessHandle::pid).orElse(null),
                    isUp ? "up" : "down",
                    launcher.getDataDirectory().toString(),
                    node.role() == Role.QUERY ? getSqlUrl(settings, node) : null,
                    probe.getHttpUrl(node),
                    launcher.getLogFile().toString()));
  }

  /** Returns the running nodes, except those that are paused or have other TLS settings. */
  private Map<LocalNode, ProcessHandle> findResponsiveProcesses() {
    Settings settings = readSavedSettings();
    Map<LocalNode, ProcessHandle> processes = new LinkedHashMap<>();
    for (LocalNode node : readLayout().nodes()) {
      NodeLauncher launcher = new NodeLauncher(directory, node);
      launcher
          .findProcess()
          .filter(process -> !NodeProcesses.isPaused(process))
          .filter(_ -> RestartPlan.canConnect(launcher.readLaunchSettings(), settings))
          .ifPresent(process -> processes.put(node, process));
    }
    return processes;
  }

  /** An override is not saved, so a node that waits for it must start again with it now. */
  private void stopNodesAwaitingOverride(ClusterOptions options) {
    Configuration.validate(options.settings());
    Settings settings = readSavedSettings();
    Map<LocalNode, ProcessHandle> processes = findResponsiveProcesses();
    try (NodeProbe probe = new NodeProbe(settings)) {
      processes
          .entrySet()
          .removeIf(
              entry ->
                  LocalSettings.createOverrides(entry.getKey().role(), options).isEmpty()
                      || probe.isReady(entry.getKey(), entry.getValue()));
    }
    stopNodesInOrder(processes.keySet().stream().map(LocalNode::id).toList());
  }

  private Map<LocalNode, Process> launchNodes(
      ClusterOptions options, Predicate<String> isSelected) {
    Configuration.validate(options.settings());
    try {
      PrivateFiles.createDirectory(directory);
      // A file lock excludes other processes; within this one it would throw.
      synchronized (LocalCluster.class) {
        try (FileChannel lockFile =
                FileChannel.open(
                    directory.resolve("cluster.lock"),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE);
            var _ = lockFile.lock()) {
          ClusterLayout layout = saveCluster(options);
          Map<LocalNode, Process> processes = new LinkedHashMap<>();
          for (LocalNode node : layout.nodes()) {
            NodeLauncher launcher = new NodeLauncher(directory, node);
            if (isSelected.test(node.id()) && launcher.findProcess().isEmpty()) {
              Map<String, String> values = new HashMap<>(layout.getResourceSettings(node));
              values.put(NodeSettings.BIND_HOST.key(), node.host());
              values.put(ServerSettings.WARM_UP_TIMEOUT.key(), "0s");
              if (layout.getNodes(Role.BLOB).equals(List.of(node))) {
                values.put(BlobService.MIN_REPLICAS.key(), "1");
              }
              values.putAll(readSavedSettings().values());
              values.putAll(LocalSettings.createNodeSettings(node, launcher.getDataDirectory()));
              values.putAll(customizer.getSettings(node.id()));
              processes.put(
                  node,
                  launcher.launch(
                      new Settings(values),
                      LocalSettings.createOverrides(node.role(), options),
                      customizer));
            }
          }
          return processes;
        }
      }
    } catch (IOException exception) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Cannot start a cluster in %s: %s".formatted(directory, exception),
          exception);
    }
  }

  private ClusterLayout saveCluster(ClusterOptions options) throws IOException {
    boolean exists = exists();
    ClusterLayout layout =
        exists
            ? readLayout().applyOptions(options, customizer)
            : ClusterLayout.create(options, customizer);
    if (!exists || !options.settings().isEmpty()) {
      Map<String, String> values =
          new HashMap<>(
              exists ? readSavedSettings().values() : LocalSettings.createClusterSettings(layout));
      values.putAll(LocalSettings.removeOverrides(options.settings()));
      checkStartable(new Settings(values));
      PrivateFiles.writeFile(getConfigurationFile(), Configuration.formatFile(values));
    }
    writeLayout(layout);
    return layout;
  }

  private void writeLayout(ClusterLayout layout) throws IOException {
    PrivateFiles.writeFile(
        getLayoutFile(),
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(layout) + "\n");
  }

  /**
   * If one of {@code launched} exits, the others are killed, so a failed start leaves no process.
   * Returns false if another of {@code running} exits.
   */
  private boolean waitUntilReady(
      Map<LocalNode, Process> launched, Map<LocalNode, ProcessHandle> running) {
    Settings settings = readSavedSettings();
    Map<LocalNode, ProcessHandle> processes = new LinkedHashMap<>(running);
    launched.forEach((node, process) -> processes.put(node, process.toHandle()));
    Set<LocalNode> pendingNodes = new LinkedHashSet<>(processes.keySet());
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    Map<LocalNode, Long> dataBytes = new HashMap<>();
    Duration dataLossTimeout =
        settings.get(CatalogSettings.NODE_TIMEOUT).multipliedBy(NODE_TIMEOUTS_PER_DATA_LOSS);
    Stopwatch dataLossStopwatch = Stopwatch.createStarted();
    try (NodeProbe probe = new NodeProbe(settings)) {
      while (!pendingNodes.isEmpty()) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        for (LocalNode node : pendingNodes) {
          if (NodeProcesses.hasExited(Objects.requireNonNull(processes.get(node)))) {
            if (!launched.containsKey(node)) {
              return false;
            }
            launched.values().forEach(Process::destroyForcibly);
            NodeLauncher launcher = new NodeLauncher(directory, node);
            throw new LogLakeException(
                ErrorCode.UNAVAILABLE,
                "Node %s exited: %s (log: %s)"
                    .formatted(node.id(), launcher.readFailure(), launcher.getLogFile()));
          }
        }
        if (hasCopiedData(pendingNodes.iterator().next(), dataBytes)) {
          deadline = Instant.now().plus(START_TIMEOUT);
        }
        if (Instant.now().isAfter(deadline)) {
          throw new LogLakeException(
              ErrorCode.UNAVAILABLE,
              "Nodes %s are not ready after %d s (logs: %s)"
                  .formatted(
                      pendingNodes.stream().map(LocalNode::id).toList(),
                      START_TIMEOUT.toSeconds(),
                      directory.resolve("logs")));
        }
        pendingNodes.removeAll(
            pendingNodes.stream()
                .takeWhile(node -> probe.isReady(node, Objects.requireNonNull(processes.get(node))))
                .collect(Collectors.toSet()));
        if (!pendingNodes.isEmpty() && probe.needsRestore(pendingNodes.iterator().next())) {
          throw new LogLakeException(
              ErrorCode.UNAVAILABLE,
              "The catalog is suspended (logs: %s). The nodes keep running; continue with loglake catalog restore --dir %s"
                  .formatted(directory.resolve("logs"), directory));
        }
        if (pendingNodes.isEmpty() || !probe.reportsDataLoss(pendingNodes.iterator().next())) {
          dataLossStopwatch.reset().start();
        } else if (dataLossStopwatch.elapsed().compareTo(dataLossTimeout) > 0) {
          throw new LogLakeException(
              ErrorCode.UNAVAILABLE,
              "Node %s is not ready: %s (logs: %s). The nodes keep running"
                  .formatted(
                      pendingNodes.iterator().next().id(),
                      BlobService.DATA_LOSS_REASON,
                      directory.resolve("logs")));
        }
      }
      return true;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** A Kafka node on a new disk is ready only after a copy, which may take any time. */
  private boolean hasCopiedData(LocalNode node, Map<LocalNode, Long> previousBytes) {
    long bytes = node.role() == Role.KAFKA ? new NodeLauncher(directory, node).getDataBytes() : 0;
    if (bytes - previousBytes.computeIfAbsent(node, _ -> bytes) < MIN_PROGRESS_BYTES) {
      return false;
    }
    previousBytes.put(node, bytes);
    return true;
  }

  private static String getSqlUrl(Settings settings, LocalNode node) {
    String url =
        "postgresql://%s:%s@%s/loglake"
            .formatted(
                Authenticator.ADMIN_USER,
                encodeUrlPart(settings.get(ServerSettings.ADMIN_PASSWORD)),
                node.getAddress(Listener.SQL));
    return NodeSettings.isTlsEnabled(settings)
        ? url
            + "?sslmode=verify-full&sslrootcert="
            + encodeUrlPart(settings.get(NodeSettings.TLS_CA_FILE))
        : url;
  }

  private static String encodeUrlPart(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  private LocalNode getNode(String nodeId) {
    return readLayout().nodes().stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.UNDEFINED_OBJECT,
                    "The cluster in %s has no node %s".formatted(directory, nodeId)));
  }

  private Path getLayoutFile() {
    return directory.resolve("cluster.json");
  }

  private ClusterLayout readLayout() {
    try {
      return ClusterLayout.decode(Files.readAllBytes(getLayoutFile()));
    } catch (IOException exception) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "No cluster in %s: cannot read cluster.json; create one with loglake cluster start"
              .formatted(directory),
          exception);
    }
  }
}
