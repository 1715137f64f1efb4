package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Runs {@code loglake} and the real clients that {@code scripts/install-test-clients} provides. */
public final class Programs {
  public static final Path REPOSITORY_ROOT = Path.of("..").toAbsolutePath().normalize();

  private Programs() {}

  /** How a program ended. */
  public record Outcome(int exitCode, String output, String errorOutput) {
    /** Asserts success and returns the standard output. */
    public String requireSuccess() {
      assertThat(exitCode).as("exit code; output: %s%s", output, errorOutput).isZero();
      return output;
    }
  }

  /**
   * Returns the path of a client, such as {@code python} (with psycopg, SQLAlchemy and pyiceberg),
   * {@code minio}, {@code psql} or {@code kcat}.
   */
  public static String findProgram(String name) {
    Path installed = REPOSITORY_ROOT.resolve(".tools/clients/bin").resolve(name);
    return Files.isExecutable(installed) ? installed.toString() : name;
  }

  /** Returns the command line of {@code loglake} on the classes under test. */
  public static List<String> createLogLakeCommand(String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseSerialGC",
                "-Xmx2g",
                "-cp",
                System.getProperty("java.class.path")));
    if (arguments.length > 0 && Set.of("server", "bench").contains(arguments[0])) {
      command.add("--add-modules=jdk.incubator.vector");
    }
    command.add(Main.class.getName());
    command.addAll(List.of(arguments));
    return command;
  }

  public static Outcome runLogLake(String... arguments) {
    return run(createLogLakeCommand(arguments), "");
  }

  /** Runs {@code script}, which reads {@code arguments} from {@code sys.argv[1:]}. */
  public static Outcome runPython(String script, String... arguments) {
    return run(Stream.concat(Stream.of("python", "-"), Stream.of(arguments)).toList(), script);
  }

  /** Runs psql on {@code sql} with unaligned output and no headers: {@code a|b} lines. */
  public static Outcome runPsql(String url, String sql) {
    return run(
        List.of(
            "psql",
            url,
            "--no-psqlrc",
            "--no-align",
            "--tuples-only",
            "--set=ON_ERROR_STOP=1",
            "--command",
            sql),
        "");
  }

  /** Runs {@code command} with {@code input} as its standard input, for at most three minutes. */
  public static Outcome run(List<String> command, String input) {
    List<String> resolved = new ArrayList<>(command);
    resolved.set(0, findProgram(command.getFirst()));
    try {
      Path directory =
          Files.createTempDirectory(Files.createDirectories(Path.of("target", "programs")), "run-");
      Path output = directory.resolve("output");
      Path errorOutput = directory.resolve("error-output");
      ProcessBuilder builder =
          new ProcessBuilder(resolved)
              .redirectInput(Files.writeString(directory.resolve("input"), input).toFile())
              .redirectOutput(output.toFile())
              .redirectError(errorOutput.toFile());
      builder
          .environment()
          .putAll(Map.of("AWS_EC2_METADATA_DISABLED", "true", "LC_ALL", "C.UTF-8"));
      Process process = builder.start();
      if (!process.waitFor(Duration.ofMinutes(3))) {
        process.destroy();
        throw new AssertionError(
            "%s timed out: %s%s"
                .formatted(
                    command.getFirst(), Files.readString(output), Files.readString(errorOutput)));
      }
      return new Outcome(
          process.exitValue(), Files.readString(output), Files.readString(errorOutput));
    } catch (IOException | InterruptedException exception) {
      throw new AssertionError(
          "Cannot run %s; scripts/install-test-clients installs the clients"
              .formatted(command.getFirst()),
          exception);
    }
  }
}
