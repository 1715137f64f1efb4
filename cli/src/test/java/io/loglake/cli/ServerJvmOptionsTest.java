package io.loglake.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ServerJvmOptionsTest {
  @Test
  void readsASettingInEitherForm() {
    assertThat(
            ServerJvmOptions.computeOptions("server", "--role=query", "--set", "node.memory=2GiB"))
        .anyMatch(option -> option.startsWith("-Xmx"))
        .isEqualTo(ServerJvmOptions.computeOptions("server", "--role=query", "--node.memory=2GiB"))
        .isNotEqualTo(
            ServerJvmOptions.computeOptions("server", "--role=query", "--node.memory=3GiB"));
  }
}
