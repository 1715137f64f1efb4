package io.loglake.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigurationTest {
  @TempDir Path directory;

  @Test
  void flagOverridesVariableWhichOverridesFile() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("settings"),
            "\uFEFFsql.port = 1\r\n# comment\r\nhttp.port=1\r\nnode.cores=1 \r\n");

    Settings settings =
        Configuration.load(
            file,
            Map.of(
                "LOGLAKE_HTTP_PORT",
                "2",
                "LOGLAKE_SQL_PORT",
                "2",
                "LOGLAKE_JAVA_OPTS",
                "-ea",
                "LOGLAKE_SERVICE_HOST",
                "x"),
            Map.of("sql.port", "3"));

    assertThat(settings.values())
        .isEqualTo(Map.of("sql.port", "3", "http.port", "2", "node.cores", "1"));
  }

  @Test
  void rejectsMisspelledKeysAndInvalidValues() {
    assertThatThrownBy(() -> Configuration.validate(Map.of("sql.prot", "1")))
        .hasMessage("Unknown setting sql.prot; the most similar is sql.port");
    assertThatThrownBy(() -> Configuration.load(null, Map.of("LOGLAKE_SLQ_PORT", "1"), Map.of()))
        .hasMessageContaining("LOGLAKE_SQL_PORT");
    assertThatThrownBy(() -> Configuration.validate(Map.of("node.memory", "4 gigs")))
        .hasMessageContaining("node.memory")
        .hasMessageContaining("4GiB");
    assertThatThrownBy(() -> Configuration.load(directory.resolve("absent"), Map.of(), Map.of()))
        .hasMessageEndingWith("no such file");
  }

  @Test
  void readsBackWhatItWrites() throws IOException {
    Map<String, String> values = Map.of("auth.admin_password", "a\\b=c: #ü\nd");

    assertThat(
            Configuration.readFile(
                Files.writeString(directory.resolve("settings"), Configuration.formatFile(values))))
        .isEqualTo(values);
  }

  @Test
  void everyDefaultIsValid() {
    Map<String, String> defaults =
        SettingRegistry.getSettingsByKey().values().stream()
            .collect(Collectors.toMap(Setting::key, Setting::defaultText));

    assertThat(Configuration.validate(defaults).values()).hasSameSizeAs(defaults);
  }

  @Test
  void everySetOfRolesFitsOneCoreAndFourGibibytes() {
    long memoryBytes = 4L << 30;
    for (Set<Role> roles :
        Sets.filter(Sets.powerSet(EnumSet.allOf(Role.class)), roles -> !roles.isEmpty())) {
      ResourcePlan plan = new ResourcePlan(roles, 1, memoryBytes);
      long heapBytes =
          plan.getJvmOptions().stream()
              .filter(option -> option.startsWith("-Xmx"))
              .mapToLong(option -> Long.parseLong(option.replaceAll("\\D", "")) << 20)
              .sum();

      assertThat(heapBytes + roles.stream().mapToLong(plan::getOffHeapBytes).sum())
          .as("%s", roles)
          .isBetween(memoryBytes / 3, memoryBytes - (600 << 20));
      assertThat(roles).allSatisfy(role -> assertThat(plan.getCoreCount(role)).isEqualTo(1));
    }
  }
}
