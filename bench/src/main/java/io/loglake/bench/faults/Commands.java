package io.loglake.bench.faults;

import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Runs operating system commands. */
final class Commands {
  private Commands() {}

  /** Runs a command and throws if it fails. */
  static void runCommand(Object... arguments) {
    List<String> command = Arrays.stream(arguments).map(Object::toString).toList();
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (Futures.await(process.onExit()).exitValue() != 0) {
        throw new LogLakeException(
            ErrorCode.INTERNAL_ERROR,
            "Command failed: command=%s, output=%s".formatted(command, output.strip()));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
