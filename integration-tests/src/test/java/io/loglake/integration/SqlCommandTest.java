package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code bin/loglake} on the classes under test. */
final class SqlCommandTest {
  @TempDir static Path installation;

  @BeforeAll
  static void installLauncher() throws IOException {
    Files.createDirectory(installation.resolve("bin"));
    for (String path : List.of("bin/loglake", "bin/toolchain.sh")) {
      Files.copy(Programs.REPOSITORY_ROOT.resolve(path), installation.resolve(path));
    }
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Splitter.on(File.pathSeparator)
                .splitToStream(System.getProperty("java.class.path"))
                .map(path -> Path.of(path).toUri().toString())
                .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectory(installation.resolve("lib")).resolve("classes.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LC_ALL=C sql -c \"SELECT ascii('é')\"",
        "LC_ALL=missing.UTF-8 sql -c \"SELECT ascii('é')\"",
        "echo \"\uFEFFSELECT ascii('é')\" | sql"
      })
  void decodesUtf8(String script) {
    assertThat(runShell(script).requireSuccess()).isEqualTo("[{\"ascii\":233}]\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sql -c $'SELECT \\'\\xe9\\''", "printf \"SELECT '\\xe9'\" | sql"})
  void refusesInvalidEncoding(String script) {
    Programs.Outcome outcome = runShell(script);

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(outcome.errorOutput()).contains("not valid UTF-8");
  }

  @Test
  void appliesTimeZoneOfUrl() {
    assertThat(
            runShell("url+='?options=-cTimeZone%3DAsia/Seoul'; sql -c 'SHOW TimeZone'")
                .requireSuccess())
        .contains("Asia/Seoul");
  }

  @Test
  void printsUniqueJsonKeys() {
    assertThat(runShell("sql -c 'SELECT 1 AS a, 2 AS a, 3 AS a_2'").requireSuccess())
        .isEqualTo("[{\"a\":1,\"a_3\":2,\"a_2\":3}]\n");
  }

  @Test
  void keepsTransactionBoundariesOfScript() {
    Programs.Outcome outcome =
        runShell(
            """
        sql -c 'DISCARD ALL; BEGIN; SELECT 1 AS a; COMMIT AND CHAIN; SET LOCAL lock_timeout = 7;
          SELECT 2 AS a; SHOW lock_timeout; COMMIT; SELECT 3 AS a; SET LOCAL lock_timeout = 8'""");

    assertThat(outcome.output().lines())
        .containsExactly(
            "[{\"a\":1}]", "[{\"a\":2}]", "[{\"lock_timeout\":\"7ms\"}]", "[{\"a\":3}]");
    assertThat(outcome.errorOutput()).contains("25P01");
  }

  @Test
  void launcherReadsNoJvmOutputAsFlags() {
    assertThat(
            runShell(
                    "JAVA_TOOL_OPTIONS='-Xlog:gc -XX:+PrintCommandLineFlags' loglake server --help")
                .requireSuccess())
        .contains("Usage: loglake server");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JAVA_TOOL_OPTIONS=-verbose:gc",
        "_JAVA_OPTIONS=-Xlog:gc",
        "JAVA_TOOL_OPTIONS=-XX:+UseG1GC",
        "LOGLAKE_JAVA_OPTS=-XX:+UseZGC",
        "LOGLAKE_JAVA_OPTS=-Xmx200m",
        "LOGLAKE_JAVA_OPTS=-XX:MaxHeapSize=200m",
        "_JAVA_OPTIONS=-Xmx200m",
        "LOGLAKE_JAVA_OPTS=@flags; cd \"$2\"; echo -Xmx200m >flags"
      })
  void launcherCombinesTheUsersFlagsWithTheComputedOnes(String variable) {
    // Without a password, the server exits before it binds a port.
    Programs.Outcome outcome =
        runShell(
            """
            export JDK_JAVA_OPTIONS=-XX:+PrintCommandLineFlags %s
            loglake server --role writer --node.memory=1GiB --node.data_dir="$2/data" --catalog.addresses=127.0.0.1:1
            loglake node --help
            """
                .formatted(variable));

    assertThat(outcome.requireSuccess())
        .contains("-XX:+ExitOnOutOfMemoryError", "Usage: loglake node");
    assertThat(outcome.errorOutput()).contains("auth.admin_password needs");
  }

  private static Programs.Outcome runShell(String script) {
    return Programs.run(
        List.of(
            "bash",
            "-s",
            System.getProperty("java.home"),
            installation.toString(),
            TestCluster.getShared().getSqlUrl()),
        """
        export JAVA_HOME=$1 PATH=$2/bin:$PATH
        url=$3
        sql() { loglake sql --url "$url" --format json "$@"; }
        """
            + script);
  }
}
