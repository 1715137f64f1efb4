package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.server.local.PortRange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DelayedKafkaStartTest {
  private static final String PASSWORD = "a-password-of-this-test";

  @Test
  void answersQueriesWhileKafkaWaitsForItsControllers(@TempDir Path directory) throws Exception {
    Path log = directory.resolve("server.log");
    try (PortRange ports = PortRange.reserve()) {
      int port = ports.getBasePort();
      Process server =
          new ProcessBuilder(
                  Programs.createLogLakeCommand(
                      "server",
                      "--role=catalog,blob,query,kafka",
                      "--node.memory=4GiB",
                      "--node.cores=2",
                      "--server.warm_up_timeout=0s",
                      "--node.data_dir=" + directory.resolve("data"),
                      "--auth.admin_password=" + PASSWORD,
                      "--cluster.secret=" + PASSWORD,
                      "--catalog.addresses=127.0.0.1:" + port,
                      "--rpc.port=" + port,
                      "--sql.port=" + (port + 1),
                      "--http.port=" + (port + 2),
                      "--kafka.port=" + (port + 3),
                      "--kafka.controller_port=" + (port + 4),
                      "--kafka.controller_count=3"))
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        await()
            .atMost(TestCluster.TIMEOUT)
            .failFast(() -> assertThat(server.isAlive()).as(Files.readString(log)).isTrue())
            .ignoreExceptions()
            .until(() -> selectOne(port + 1), List.of("1")::equals);
        assertThat(log).content().doesNotContain("Ready: ");
      } finally {
        server.destroyForcibly().waitFor();
      }
    }
  }

  private static List<String> selectOne(int sqlPort) throws Exception {
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/loglake".formatted(sqlPort), "admin", PASSWORD);
        Statement statement = connection.createStatement()) {
      return TestCluster.readRows(statement.executeQuery("SELECT 1"));
    }
  }
}
