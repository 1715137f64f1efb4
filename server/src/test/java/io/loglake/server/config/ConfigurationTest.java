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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "catalog.request_timeout,0s",
    "catalog.node_timeout,5ms",
    "catalog.election_timeout,0s",
    "catalog.upload_timeout,0s",
    "catalog.claim_interval,0s",
    "catalog.commit_interval,999999d",
    "catalog.log_snapshot_entries,-1",
    "compaction.target_file_size,0",
    "writer.checkpoint_interval,0s",
    "writer.checkpoint_size,0",
    "query.max_concurrency,0",
    "rpc.silence_timeout,0s",
    "server.max_connections,0",
    "server.max_request_size,4GiB",
    "http.max_result_size,0",
    "sql.query_history_size,-1",
    "sql.port,65536"
  })
  void rejectsValueOutsideItsRange(String key, String value) {
    assertThatThrownBy(() -> Configuration.validate(Map.of(key, value)))
        .hasMessageContainingAll(key, "expected a value", value);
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
