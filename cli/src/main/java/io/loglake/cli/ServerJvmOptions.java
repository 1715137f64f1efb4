package io.loglake.cli;

import io.loglake.core.LogLakeException;
import io.loglake.server.config.ResourcePlan;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;

/**
 * Prints the JVM flags for the arguments of {@code loglake server}, one a line. The launcher runs
 * it first.
 */
public final class ServerJvmOptions {
  private ServerJvmOptions() {}

  public static void main(String[] arguments) {
    ServerCommand command = new ServerCommand();
    List<String> options;
    try {
      new CommandLine(command)
          .setCaseInsensitiveEnumValuesAllowed(true)
          .setExpandAtFiles(false)
          .parseArgs(Arrays.copyOfRange(arguments, 1, arguments.length));
      options =
          ResourcePlan.create(command.getRoles(), command.loadSettings()).getServerJvmOptions();
    } catch (CommandLine.ParameterException | LogLakeException reportedByMain) {
      options = List.of();
    }
    options.forEach(System.out::println);
  }
}
