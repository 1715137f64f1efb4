package io.loglake.server.local;

import io.loglake.core.cluster.Role;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.ingest.IngestSettings;
import io.loglake.rpc.Tls;
import io.loglake.rpc.TlsChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Which nodes must restart together, because they cannot connect while their settings differ. */
final class RestartPlan {
  private static final List<Setting<?>> CLUSTER_WIDE_SETTINGS =
      List.of(NodeSettings.CLUSTER_SECRET, NodeSettings.TLS_CA_FILE);
  private static final List<Setting<?>> KAFKA_WIDE_SETTINGS =
      List.of(IngestSettings.USERNAME, IngestSettings.PASSWORD);

  private RestartPlan() {}

  /**
   * Returns whether a node or tool with {@code current} can call a node that has {@code running}.
   */
  static boolean canConnect(Settings running, Settings current) {
    return areEqual(List.of(NodeSettings.CLUSTER_SECRET), running, current)
        && (hasSameContent(Tls.getTrustFile(running), Tls.getTrustFile(current))
            || (trustsServer(running, current) && trustsServer(current, running)));
  }

  private static boolean trustsServer(Settings client, Settings server) {
    return TlsChecks.isTrusted(
        server.get(NodeSettings.TLS_CERTIFICATE_FILE), Tls.getTrustFile(client));
  }

  /** Returns whether the paths are equal, or name readable files with equal content. */
  static boolean hasSameContent(String firstPath, String secondPath) {
    try {
      return Files.mismatch(Path.of(firstPath), Path.of(secondPath)) < 0;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Returns the node ids in restart order. {@code running} has the settings of each running node.
   */
  static List<List<String>> createGroups(
      ClusterLayout layout, List<Settings> running, Settings current) {
    boolean restartsAll = !running.stream().allMatch(settings -> canConnect(settings, current));
    boolean restartsKafka =
        !running.stream().allMatch(settings -> areEqual(KAFKA_WIDE_SETTINGS, settings, current));
    List<List<String>> groups = new ArrayList<>();
    List<String> lastGroup = new ArrayList<>();
    for (ClusterLayout.LocalNode node : layout.nodes()) {
      if (restartsAll || (restartsKafka && node.role() == Role.KAFKA)) {
        lastGroup.add(node.id());
      } else {
        groups.add(List.of(node.id()));
      }
    }
    if (!lastGroup.isEmpty()) {
      groups.add(lastGroup);
    }
    return groups;
  }

  /**
   * Returns {@code saved}, with the secret and TLS files of the running nodes if none accepts it.
   */
  static Settings getToolSettings(List<Settings> running, Settings saved) {
    if (running.isEmpty() || running.stream().anyMatch(settings -> canConnect(settings, saved))) {
      return saved;
    }
    Map<String, String> values = new HashMap<>(saved.values());
    Stream.concat(
            CLUSTER_WIDE_SETTINGS.stream(),
            Stream.of(NodeSettings.TLS_CERTIFICATE_FILE, NodeSettings.TLS_KEY_FILE))
        .forEach(
            setting ->
                values.compute(setting.key(), (key, _) -> running.getFirst().values().get(key)));
    return new Settings(values);
  }

  private static boolean areEqual(List<Setting<?>> keys, Settings first, Settings second) {
    return keys.stream().allMatch(key -> first.get(key).equals(second.get(key)));
  }
}
