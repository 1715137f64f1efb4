package io.loglake.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.Json;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.server.config.ServerSettings;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.ClusterStatus;
import io.loglake.server.local.LocalCluster;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code loglake cluster}. */
@Command(
    name = "cluster",
    description = "Manage a cluster of processes on this machine.",
    subcommands = {
      ClusterCommand.Start.class,
      ClusterCommand.Status.class,
      ClusterCommand.Stop.class,
      ClusterCommand.Restart.class
    })
final class ClusterCommand {
  /** What all subcommands have. */
  @SuppressWarnings("NullAway.Init") // Picocli sets the fields.
  abstract static class Subcommand implements Runnable {
    @Spec CommandSpec command;

    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "Directory of the cluster's configuration, data and logs.")
    Path directory;

    void printStatus(ClusterStatus status) {
      PrintWriter output = command.commandLine().getOut();
      List<List<@Nullable String>> rows = new ArrayList<>();
      status
          .nodes()
          .forEach(
              node ->
                  rows.add(
                      Arrays.asList(
                          node.id(),
                          node.state(),
                          Objects.toString(node.pid(), null),
                          node.httpUrl())));
      ResultPrinter.printTable(
          output, List.of("node", "state", "pid", "http"), new boolean[4], rows);
      output.println();
      output.println("Kafka:   " + status.kafka());
      status.sqlUrls().forEach(url -> output.println("SQL:     " + url));
      status.httpUrls().forEach(url -> output.println("Console: " + url));
    }
  }

  /** {@code loglake cluster start}. */
  @Command(
      name = "start",
      sortOptions = false,
      description =
          "Create the cluster if it is missing, start the nodes that are not running, and wait until they serve.")
  static final class Start extends Subcommand {
    private ClusterOptions options = ClusterOptions.DEFAULTS;

    @Option(
        names = "--cores",
        paramLabel = "N",
        description = "Cores that all nodes share. Default: all.")
    private @Nullable Integer coreCount;

    @Option(
        names = "--memory",
        paramLabel = "SIZE",
        description =
            "Memory that all nodes share, such as 16GiB. Default: three quarters of the machine's.")
    private @Nullable String memory;

    @Option(
        names = "--set",
        paramLabel = "key=value",
        description =
            "A setting of all nodes. It is saved, and applies to each node when that next starts. catalog.trust_local_state and kafka.accept_data_loss apply to this start only.")
    private List<SettingArgument> settings = new ArrayList<>();

    @Option(
        names = "--base-port",
        paramLabel = "P",
        description = "Use the ports P to P+999. Default: 7000.")
    void setBasePort(int port) {
      options = options.withBasePort(port);
    }

    @Option(names = "--catalog", paramLabel = "N", description = "Catalog nodes. Default: 3.")
    void setCatalogCount(int count) {
      options = options.withNodeCount(Role.CATALOG, count);
    }

    @Option(names = "--blob", paramLabel = "N", description = "Blob nodes. Default: 3.")
    void setBlobCount(int count) {
      options = options.withNodeCount(Role.BLOB, count);
    }

    @Option(names = "--writer", paramLabel = "N", description = "Writer nodes. Default: 2.")
    void setWriterCount(int count) {
      options = options.withNodeCount(Role.WRITER, count);
    }

    @Option(names = "--query", paramLabel = "N", description = "Query nodes. Default: 2.")
    void setQueryCount(int count) {
      options = options.withNodeCount(Role.QUERY, count);
    }

    @Option(names = "--kafka", paramLabel = "N", description = "Kafka nodes. Default: 1.")
    void setKafkaCount(int count) {
      options = options.withNodeCount(Role.KAFKA, count);
    }

    @Override
    public void run() {
      Long memoryBytes =
          memory == null
              ? null
              : new Settings(Map.of(ServerSettings.MEMORY.key(), memory))
                  .get(ServerSettings.MEMORY);
      printStatus(
          new LocalCluster(directory)
              .start(
                  new ClusterOptions(
                      options.basePort(),
                      options.nodeCounts(),
                      coreCount,
                      memoryBytes,
                      SettingArgument.collectSettings(settings))));
    }
  }

  /** {@code loglake cluster status}. */
  @Command(name = "status", description = "Print the nodes and the addresses for clients.")
  static final class Status extends Subcommand {
    @Option(names = "--json", description = "Print JSON.")
    private boolean printsJson;

    @Override
    public void run() {
      ClusterStatus status = new LocalCluster(directory).getStatus();
      if (printsJson) {
        command.commandLine().getOut().println(Json.MAPPER.valueToTree(status).toPrettyString());
      } else {
        printStatus(status);
      }
    }
  }

  /** {@code loglake cluster stop}. */
  @Command(name = "stop", description = "Stop every node. Data stays.")
  static final class Stop extends Subcommand {
    @Override
    public void run() {
      new LocalCluster(directory).stop();
    }
  }

  /** {@code loglake cluster restart}. */
  @Command(
      name = "restart",
      description = "Restart the nodes one at a time on this release, so that queries go on.")
  static final class Restart extends Subcommand {
    /** pgjdbc does not try a host again for this long after it refused a connection. */
    private static final Duration CLIENT_RECHECK_INTERVAL = Duration.ofSeconds(11);

    @Override
    public void run() {
      LocalCluster cluster = new LocalCluster(directory);
      cluster.checkRollingRestart(ClusterVersion.getActive());
      boolean hasRestartedQueryNode = false;
      ClusterStatus status = cluster.getStatus();
      for (List<String> nodeIds : cluster.getRestartGroups()) {
        boolean hasQueryNode = nodeIds.stream().anyMatch(id -> status.getNode(id).sqlUrl() != null);
        if (hasQueryNode && hasRestartedQueryNode) {
          Uninterruptibles.sleepUninterruptibly(CLIENT_RECHECK_INTERVAL);
        }
        hasRestartedQueryNode |= hasQueryNode;
        cluster.stopNodesInOrder(nodeIds);
        cluster.startNodes(nodeIds);
        nodeIds.forEach(id -> command.commandLine().getOut().println("Restarted " + id));
      }
    }
  }
}
