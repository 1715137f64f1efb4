package io.loglake.cli;

import io.loglake.core.LogLakeException;
import io.loglake.server.config.ResourcePlan;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;

/**
 * Prints the JVM flags for the arguments of {@code loglake server} on one line, with a prefix that
 * distinguishes it from the output of the JVM. The launcher runs it first.
 */
public final class ServerJvmOptions {
  private ServerJvmOptions() {}

  public static void main(String[] arguments) {
    System.out.print(
        "\nloglake-jvm-options: " + String.join(" ", computeOptions(arguments)) + "\n");
  }

  static List<String> computeOptions(String... arguments) {
    ServerCommand command = new ServerCommand();
    try {
      Main.configureParser(new CommandLine(command))
          .parseArgs(Arrays.copyOfRange(arguments, 1, arguments.length));
      return ResourcePlan.create(command.getRoles(), command.loadSettings()).getServerJvmOptions();
    } catch (CommandLine.ParameterException | LogLakeException reportedByMain) {
      return List.of();
    }
  }
}
