package io.loglake.cli;

import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.server.ClusterConnection;
import io.loglake.server.Decommissioner;
import io.loglake.server.local.ClusterLocation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code loglake node}. */
@Command(name = "node", description = "List or remove the nodes of a running cluster.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class NodeCommand {
  @Spec private CommandSpec command;

  @Command(name = "list", description = "Print the nodes that the catalog knows.")
  void listNodes(@Mixin ClusterLocation location) {
    try (ClusterConnection connection = location.connect()) {
      List<List<@Nullable String>> rows = new ArrayList<>();
      for (NodeInfo node : connection.getCatalog().getNodes()) {
        String roles =
            node.roles().stream().sorted().map(Role::name).collect(Collectors.joining(","));
        rows.add(
            Arrays.asList(
                node.nodeId(),
                roles.toLowerCase(Locale.ROOT),
                node.state().name().toLowerCase(Locale.ROOT),
                node.zone(),
                node.rpcAddress(),
                node.findReleaseNumber()));
      }
      ResultPrinter.printTable(
          command.commandLine().getOut(),
          List.of("node", "roles", "state", "zone", "address", "version"),
          new boolean[6],
          rows);
    }
  }

  @Command(
      name = "decommission",
      description = "Move a node's data to the others, stop it and remove it.")
  void decommissionNode(
      @Mixin ClusterLocation location,
      @Option(
              names = "--accept-data-loss",
              description =
                  "Remove a stopped blob node even if it may hold the last copy of a file.")
          boolean acceptsDataLoss,
      @Parameters(paramLabel = "NODE") String nodeId) {
    try (ClusterConnection connection = location.connect()) {
      new Decommissioner(connection)
          .decommissionNode(nodeId, acceptsDataLoss, command.commandLine().getOut()::println);
    }
    location.findLocalCluster().ifPresent(cluster -> cluster.removeNode(nodeId));
  }

  @Command(
      name = "undrain",
      description = "Return a node to service after an interrupted decommission.")
  void undrainNode(
      @Mixin ClusterLocation location, @Parameters(paramLabel = "NODE") String nodeId) {
    try (ClusterConnection connection = location.connect()) {
      connection.getCatalog().setNodeDraining(nodeId, false);
    }
  }
}
