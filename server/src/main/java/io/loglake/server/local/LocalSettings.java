package io.loglake.server.local;

import io.loglake.catalog.CatalogSettings;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.NodeSettings;
import io.loglake.ingest.IngestSettings;
import io.loglake.rpc.RpcOptions;
import io.loglake.server.auth.Secrets;
import io.loglake.server.config.ServerSettings;
import io.loglake.server.local.ClusterLayout.Listener;
import java.nio.file.Path;
import java.util.Map;

/** The settings that tie the nodes of a local cluster together. */
final class LocalSettings {
  private LocalSettings() {}

  /** Returns the shared settings of a new cluster, with fresh secrets. */
  static Map<String, String> createClusterSettings(ClusterLayout layout) {
    return Map.of(
        NodeSettings.CLUSTER_SECRET.key(),
        Secrets.generateSecret(),
        ServerSettings.ADMIN_PASSWORD.key(),
        Secrets.generateSecret(),
        CatalogSettings.ADDRESSES.key(),
        layout.joinAddresses(Role.CATALOG, Listener.RPC),
        IngestSettings.CONTROLLER_COUNT.key(),
        layout.getNodes(Role.KAFKA).size() < 3 ? "1" : "3");
  }

  static Map<String, String> createNodeSettings(ClusterLayout.LocalNode node, Path dataDirectory) {
    return Map.of(
        ServerSettings.NODE_ID.key(),
        node.id(),
        ServerSettings.DATA_DIRECTORY.key(),
        dataDirectory.toString(),
        NodeSettings.ADVERTISED_HOST.key(),
        node.host(),
        RpcOptions.PORT.key(),
        Integer.toString(node.getPort(Listener.RPC)),
        ServerSettings.HTTP_PORT.key(),
        Integer.toString(node.getPort(Listener.HTTP)),
        ServerSettings.SQL_PORT.key(),
        Integer.toString(node.getPort(Listener.SQL)),
        IngestSettings.PORT.key(),
        Integer.toString(node.getPort(Listener.KAFKA)),
        IngestSettings.CONTROLLER_PORT.key(),
        Integer.toString(node.getPort(Listener.KAFKA_CONTROLLER)));
  }
}
