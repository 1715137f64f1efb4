package io.loglake.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.server.config.ServerSettings;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterLayoutTest {
  private static final String VERSION_1 =
      """
      {"formatVersion": 1, "basePort": 7000, "coreCount": 2, "memoryBytes": 6442450944, "nodes": [
        {"id": "catalog-1", "role": "CATALOG", "host": "127.0.0.1", "firstPort": 7000},
        {"id": "blob-1", "role": "BLOB", "host": "127.0.0.1", "firstPort": 7010},
        {"id": "blob-2", "role": "BLOB", "host": "127.0.0.1", "firstPort": 7020}]}""";

  private static ClusterLayout decode(String json) {
    return ClusterLayout.decode(json.getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void readsVersion1AndRejectsOthers() {
    assertThat(decode(VERSION_1).joinAddresses(Role.BLOB, ClusterLayout.Listener.HTTP))
        .isEqualTo("127.0.0.1:7011,127.0.0.1:7021");
    assertThatThrownBy(
            () -> decode(VERSION_1.replace("\"formatVersion\": 1", "\"formatVersion\": 2")))
        .hasMessageContaining("formatVersion=2");
  }

  @Test
  void growsWithoutMovingOrRenamingNodes() {
    ClusterLayout grown =
        decode(VERSION_1)
            .withoutNode("blob-1")
            .applyOptions(
                ClusterOptions.DEFAULTS.withNodeCount(Role.BLOB, 3), LaunchCustomizer.NONE);

    assertThat(grown.nodes())
        .map(node -> node.id() + " " + node.firstPort())
        .containsExactly("catalog-1 7000", "blob-2 7020", "blob-3 7010", "blob-4 7030");
    assertThatThrownBy(
            () ->
                grown.applyOptions(
                    ClusterOptions.DEFAULTS.withNodeCount(Role.CATALOG, 3), LaunchCustomizer.NONE))
        .hasMessageContaining("cannot change");
    assertThatThrownBy(
            () ->
                grown.applyOptions(
                    ClusterOptions.DEFAULTS.withBasePort(8000), LaunchCustomizer.NONE))
        .hasMessageContaining("cannot change");
  }

  @ParameterizedTest
  @CsvSource({"2, 6", "32, 96"})
  void dividesTheMemoryAmongAllNodes(int coreCount, long gibibytes) {
    ClusterLayout layout =
        ClusterLayout.create(
            ClusterOptions.DEFAULTS.withResources(coreCount, gibibytes << 30),
            LaunchCustomizer.NONE);

    long totalBytes =
        layout.nodes().stream()
            .mapToLong(
                node -> new Settings(layout.getResourceSettings(node)).get(ServerSettings.MEMORY))
            .sum();

    assertThat(totalBytes).isBetween((gibibytes << 30) - (16 << 20), gibibytes << 30);
  }
}
