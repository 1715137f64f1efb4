package io.loglake.bench.common;

import com.google.common.net.HostAndPort;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.server.ClusterConnection;
import io.loglake.server.auth.Authenticator;
import io.loglake.server.config.ServerSettings;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Finds the listeners of the nodes of a running cluster. */
public final class NodeAddresses {
  private NodeAddresses() {}

  /** Returns the URLs of the query nodes that are up. */
  public static List<String> listSqlUrls(ClusterConnection cluster) {
    Settings settings = cluster.getSettings();
    String options =
        NodeSettings.isTlsEnabled(settings)
            ? "?sslmode=verify-full&sslrootcert="
                + encodeUrlPart(settings.get(NodeSettings.TLS_CA_FILE))
            : "?sslmode=disable";
    List<String> urls =
        cluster.getCatalog().getNodes().stream()
            .filter(node -> node.roles().contains(Role.QUERY) && node.state() == NodeInfo.State.UP)
            .map(
                node ->
                    "postgresql://%s:%s@%s/loglake%s&connectTimeout=3&loginTimeout=20"
                        .formatted(
                            Authenticator.ADMIN_USER,
                            encodeUrlPart(settings.get(ServerSettings.ADMIN_PASSWORD)),
                            getListenerAddress(node, settings, ServerSettings.SQL_PORT),
                            options))
            .toList();
    if (urls.isEmpty()) {
      throw new LogLakeException(ErrorCode.UNAVAILABLE, "No query node is up");
    }
    return urls;
  }

  static String getListenerAddress(NodeInfo node, Settings settings, Setting<Integer> port) {
    return HostAndPort.fromParts(
            HostAndPort.fromString(node.rpcAddress()).getHost(),
            Integer.parseInt(
                node.attributes().getOrDefault(port.key(), settings.get(port).toString())))
        .toString();
  }

  private static String encodeUrlPart(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
