package io.loglake.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MainTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errorOutput = new StringWriter();
  @TempDir Path directory;

  private int runCommand(String line) {
    return Main.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errorOutput, true))
        .execute(
            Arrays.stream(line.split(" "))
                .map(word -> word.replace("DIRECTORY", directory.toString()))
                .toArray(String[]::new));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      clutser                                                | Unmatched argument
      cluster start                                          | Missing required option: '--dir=D'
      cluster start --dir DIRECTORY --set sql.prot=1         | Unknown setting sql.prot
      cluster start --dir DIRECTORY --catalog 0              | at least one catalog node
      cluster start --dir DIRECTORY --query -1               | Expected at least 0 query nodes, got -1
      cluster start --dir DIRECTORY --query 1000             | at most 100 nodes
      cluster start --dir DIRECTORY --base-port 65000        | base port
      cluster start --dir DIRECTORY --memory lots            | a size such as
      cluster status --dir DIRECTORY --json                  | No cluster in
      cluster stop --dir DIRECTORY                           | No cluster in
      server --role reader                                   | expected one of
      server --role query --sql.prot=1                       | Unknown setting sql.prot
      server --role query --sql.port many                    | Invalid value of setting sql.port
      server --role query --config DIRECTORY/absent          | no such file
      server --role query                                    | auth.admin_password
      sql -c x                                               | exactly one of --dir and --url
      sql --url mysql://x                                    | Expected a URL
      demo --duration soon                                   | a duration such as
      verify --table t                                       | exactly one of --dir and --config
      """)
  void failsWithOneLine(String line, String expectedText) {
    assertThat(runCommand(line)).isNotZero();

    assertThat(errorOutput.toString().lines())
        .singleElement()
        .asString()
        .startsWith("loglake: ")
        .contains(expectedText);
    assertThat(directory.resolve("cluster.json")).doesNotExist();
  }

  @Test
  void generatesAPrivateConfigurationFileOnce() throws IOException {
    String line = "config generate --output DIRECTORY/settings --catalog a,b:1,c";

    assertThat(runCommand(line)).isZero();
    String content = Files.readString(directory.resolve("settings"));
    assertThat(runCommand(line)).isEqualTo(1);

    assertThat(content)
        .contains("catalog.addresses=a:7400,b:1,c:7400\n")
        .containsPattern("cluster.secret=\\p{XDigit}{36}\n");
    assertThat(directory.resolve("settings")).hasContent(content);
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(directory.resolve("settings"))))
        .isEqualTo("rw-------");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "config generate --output DIRECTORY/settings --catalog a",
        "cluster start --dir DIRECTORY --catalog 0",
        "server --role query --sql.prot=1"
      })
  void printsNoValueOfASetting(String command) {
    PrintStream standardError = System.err;
    ByteArrayOutputStream warnings = new ByteArrayOutputStream();
    System.setErr(new PrintStream(warnings, true, StandardCharsets.UTF_8));
    try {
      runCommand(command + " --set auth.admin_password=first\"hunter2");
      assertThat(runCommand(command + " --set auth.admin_password:hunter2")).isEqualTo(2);
    } finally {
      System.setErr(standardError);
    }

    assertThat(errorOutput.toString()).contains("key=value");
    assertThat(warnings.toString(StandardCharsets.UTF_8) + output + errorOutput)
        .doesNotContain("hunter2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      config generate --output DIRECTORY/settings --catalog a --set auth.admin_password=first hunter2 | 2
      cluster start --dir DIRECTORY --set=auth.admin_password=first --hunter2 third                  | 2
      sql --url postgresql://admin:first hunter2@localhost/loglake                                   | 2
      server --role query --set auth.admin_password=first hunter2                                    | 1
      server --role query --auth.admin_password=first hunter2                                        | 1
      """)
  void printsNoWordOfAnUnquotedPassword(String command, int expectedExitCode) {
    assertThat(runCommand(command)).isEqualTo(expectedExitCode);

    assertThat(output + errorOutput.toString())
        .as("the output of a usage error")
        .doesNotContain("hunter2");
  }

  @Test
  void configurationPageListsEverySetting() throws IOException {
    assertThat(runCommand("config reference")).isZero();

    assertThat(
            Files.readString(Path.of("../docs/reference/configuration.md"))
                .lines()
                .dropWhile(line -> !line.startsWith("| Setting |")))
        .as("docs/reference/configuration.md; run scripts/update-configuration-reference")
        .containsExactlyElementsOf(output.toString().lines().toList());
  }
}
