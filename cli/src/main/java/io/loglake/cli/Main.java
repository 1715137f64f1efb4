package io.loglake.cli;

import com.google.common.collect.Iterables;
import io.loglake.core.LogLakeException;
import io.loglake.core.Release;
import io.loglake.core.config.Units;
import io.loglake.server.NodeProcess;
import io.loglake.server.config.Logging;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.Function;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/**
 * The {@code loglake} command. A failure prints one line and exits with 1, or 2 for wrong usage.
 */
@Command(
    name = "loglake",
    description = "A log warehouse: records from Kafka, exact answers in SQL.",
    versionProvider = Main.VersionProvider.class,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    usageHelpAutoWidth = true,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      ServerCommand.class,
      SqlCommand.class,
      ImportCommand.class,
      VerifyCommand.class,
      CatalogCommand.class,
      ConfigCommand.class,
      NodeCommand.class,
    })
public final class Main {
  private static final Pattern SECRET_OPTION =
      Pattern.compile("--(set|url|sql-url)(=.*)?", Pattern.DOTALL);

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"LogLake " + Release.NUMBER};
    }
  }

  private Main() {}

  public static void main(String[] arguments) {
    Logging.configureTool();
    CommandLine commandLine =
        createCommandLine()
            .setOut(
                new PrintWriter(
                    new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8))
            .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8));
    int exitCode = commandLine.execute(arguments);
    if (commandLine.getOut().checkError() && exitCode == 0) {
      printFailure(commandLine, "Cannot write to standard output");
      exitCode = CommandLine.ExitCode.SOFTWARE;
    }
    System.exit(exitCode);
  }

  /** Returns the parser of all commands, for tests that run one in their own process. */
  public static CommandLine createCommandLine() {
    CommandLine root = new CommandLine(new Main());
    ServiceLoader.load(CommandPlugin.class).forEach(root::addSubcommand);
    return configureParser(root)
        .setParameterExceptionHandler(
            (exception, arguments) -> {
              printFailure(
                  exception.getCommandLine(),
                  "%s (see %s --help)"
                      .formatted(
                          describeUsageError(exception, List.of(arguments)),
                          exception.getCommandLine().getCommandSpec().qualifiedName()));
              return CommandLine.ExitCode.USAGE;
            })
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              printFailure(commandLine, describeFailure(exception));
              if (System.getenv("LOGLAKE_STACK_TRACE") != null) {
                exception.printStackTrace(commandLine.getErr());
              }
              return CommandLine.ExitCode.SOFTWARE;
            });
  }

  /** An unmatched argument after {@code --set} or a URL may be part of an unquoted password. */
  private static String describeUsageError(
      CommandLine.ParameterException exception, List<String> arguments) {
    if (exception instanceof CommandLine.UnmatchedArgumentException unmatched) {
      int secretIndex =
          Iterables.indexOf(arguments, argument -> SECRET_OPTION.matcher(argument).matches());
      for (int index = secretIndex + 1; secretIndex >= 0 && index < arguments.size(); index++) {
        if (unmatched.getUnmatched().contains(arguments.get(index))) {
          return "Unmatched argument at index %d: check its spelling, and quote a value that has spaces"
              .formatted(index);
        }
      }
    }
    return String.valueOf(exception.getMessage());
  }

  static String describeFailure(Exception failure) {
    return failure instanceof SQLException exception
        ? exception.getMessage() + " (SQLSTATE " + exception.getSQLState() + ")"
        : String.valueOf(LogLakeException.from(failure).getMessage());
  }

  static <T> T convertValue(Function<String, T> parser, String text) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException exception) {
      throw new CommandLine.TypeConversionException(exception.getMessage());
    }
  }

  private static void printFailure(CommandLine commandLine, String message) {
    commandLine
        .getErr()
        .println(NodeProcess.FAILURE_PREFIX + message.replaceAll("\\s*\\R\\s*", "; "));
  }

  /** {@link ServerJvmOptions} must accept the same arguments as the command that follows it. */
  static CommandLine configureParser(CommandLine parser) {
    return parser
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .registerConverter(Duration.class, text -> convertValue(Units::parseDuration, text))
        .registerConverter(SettingArgument.class, SettingArgument::parseArgument);
  }
}
