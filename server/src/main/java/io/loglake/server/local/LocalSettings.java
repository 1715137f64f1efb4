package io.loglake.server.local;

import com.google.common.collect.Maps;
import io.loglake.blob.BlobService;
import io.loglake.catalog.CatalogSettings;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.core.config.SingleStartOverride;
import io.loglake.ingest.IngestSettings;
import io.loglake.rpc.RpcOptions;
import io.loglake.server.auth.Secrets;
import io.loglake.server.config.ServerSettings;
import io.loglake.server.local.ClusterLayout.Listener;
import java.nio.file.Path;
import java.util.Map;

/** The settings that tie the nodes of a local cluster together. */
final class LocalSettings {
  /** The settings that are never saved, and the role to which each applies. */
  private static final Map<Role, Setting<Boolean>> SINGLE_START_OVERRIDES =
      Map.of(
          Role.CATALOG,
          CatalogSettings.TRUST_LOCAL_STATE,
          Role.BLOB,
          BlobService.ACCEPT_DATA_LOSS,
          Role.KAFKA,
          IngestSettings.ACCEPT_DATA_LOSS);

  private LocalSettings() {}

  static Map<String, String> removeOverrides(Map<String, String> values) {
    return Maps.filterKeys(
        values,
        key ->
            SINGLE_START_OVERRIDES.values().stream()
                .noneMatch(setting -> setting.key().equals(key)));
  }

  /**
   * Returns the override that {@code options} enables for {@code role}, if any, with a new token.
   */
  static Map<String, String> createOverrides(Role role, ClusterOptions options) {
    Setting<Boolean> setting = SINGLE_START_OVERRIDES.get(role);
    return setting != null && new Settings(options.settings()).get(setting)
        ? Map.of(setting.key(), SingleStartOverride.createUniqueToken())
        : Map.of();
  }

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
