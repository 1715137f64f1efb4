package io.loglake.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.config.Settings;
import io.loglake.ingest.IngestSettings;
import io.loglake.rpc.RpcOptions;
import io.loglake.server.config.ServerSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PortRangeTest {
  @Test
  void offersNoDefaultPort() {
    Settings defaults = new Settings(Map.of());
    for (int port :
        List.of(
            ClusterLayout.DEFAULT_BASE_PORT,
            defaults.get(ServerSettings.SQL_PORT),
            defaults.get(ServerSettings.HTTP_PORT),
            defaults.get(RpcOptions.PORT),
            defaults.get(IngestSettings.PORT))) {
      assertThat(PortRange.listBasePorts())
          .isNotEmpty()
          .noneMatch(basePort -> basePort <= port && port < basePort + PortRange.PORT_COUNT);
    }
  }
}
