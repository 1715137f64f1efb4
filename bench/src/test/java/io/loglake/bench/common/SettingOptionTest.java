package io.loglake.bench.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.cli.Main;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The option {@code --set} of every benchmark. */
class SettingOptionTest {
  private final CommandLine root = Main.createCommandLine();
  private final List<CommandLine> commands =
      streamCommands(root.getSubcommands().get("bench"))
          .filter(command -> command.getCommandSpec().findOption("--set") != null)
          .toList();

  private static Stream<CommandLine> streamCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(SettingOptionTest::streamCommands));
  }

  private void parseArguments(CommandLine command, String arguments) {
    String path = command.getCommandSpec().qualifiedName().substring("loglake ".length());
    root.parseArgs((path + " " + arguments).split(" "));
  }

  @Test
  void printsNoValueOfAMalformedSetting() {
    assertThat(commands)
        .isNotEmpty()
        .allSatisfy(
            command ->
                assertThatThrownBy(
                        () -> parseArguments(command, "--set auth.admin_password:hunter2"))
                    .hasMessageContaining("key=value")
                    .hasMessageNotContaining("hunter2"));
  }

  @Test
  void keepsTheLastValueOfEachKey() {
    for (CommandLine command : commands) {
      parseArguments(command, "--help --set a=1 --set=b=x\"=y --set a=2");

      assertThat(command.getCommandSpec().findOption("--set").<Map<String, String>>getValue())
          .isEqualTo(Map.of("a", "2", "b", "x\"=y"));
    }
  }
}
