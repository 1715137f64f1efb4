package io.loglake.core.config;

import java.util.List;

/** The settings that the listeners and clients of all modules share. */
public final class NodeSettings {
  public static final Setting<String> BIND_HOST =
      Setting.ofString(
          "node.bind_host", "127.0.0.1", "Address on which every listener of the node binds.");
  public static final Setting<String> ADVERTISED_HOST =
      Setting.ofString(
          "node.advertised_host",
          "",
          "Host name under which other nodes and clients reach the node. Empty: `node.bind_host`.");
  public static final Setting<String> ZONE =
      Setting.ofString(
          "node.zone",
          "default",
          "Failure domain of the node. Replicas go to different zones where possible.");
  public static final Setting<String> CLUSTER_SECRET =
      Setting.ofString(
          "cluster.secret",
          "",
          "Secret that authenticates calls between nodes. Required; at least 16 characters.");
  public static final Setting<String> TLS_CERTIFICATE_FILE =
      Setting.ofString(
          "tls.certificate_file",
          "",
          "PEM certificate chain of the node. When set, every listener requires TLS.");
  public static final Setting<String> TLS_KEY_FILE =
      Setting.ofString("tls.key_file", "", "PKCS #8 PEM private key of `tls.certificate_file`.");
  public static final Setting<String> TLS_CA_FILE =
      Setting.ofString(
          "tls.ca_file",
          "",
          "PEM certificates that the node trusts when it connects to other nodes.");
  public static final List<Setting<?>> SETTINGS =
      List.of(
          BIND_HOST,
          ADVERTISED_HOST,
          ZONE,
          CLUSTER_SECRET,
          TLS_CERTIFICATE_FILE,
          TLS_KEY_FILE,
          TLS_CA_FILE);

  private NodeSettings() {}

  public static boolean isTlsEnabled(Settings settings) {
    return !settings.get(TLS_CERTIFICATE_FILE).isEmpty();
  }

  public static String getAdvertisedHost(Settings settings) {
    String advertisedHost = settings.get(ADVERTISED_HOST);
    return advertisedHost.isEmpty() ? settings.get(BIND_HOST) : advertisedHost;
  }
}
