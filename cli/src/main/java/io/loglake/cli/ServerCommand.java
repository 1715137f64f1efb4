package io.loglake.cli;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.server.NodeProcess;
import io.loglake.server.config.Configuration;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Unmatched;

/** {@code loglake server}. */
@Command(
    name = "server",
    description = "Run one node in the foreground.",
    footer =
        "%nAny setting is also a flag (--sql.port=5433) or an environment variable (LOGLAKE_SQL_PORT).")
final class ServerCommand implements Runnable {
  @Option(
      names = "--role",
      required = true,
      split = ",",
      paramLabel = "R",
      description = "catalog, blob, writer, query or kafka.")
  private Set<Role> roles = new LinkedHashSet<>();

  @Option(names = "--config", paramLabel = "F", description = "File of key=value settings.")
  private @Nullable Path configurationFile;

  @Option(names = "--set", paramLabel = "key=value", description = "A setting.")
  private List<SettingArgument> settings = new ArrayList<>();

  @Unmatched private List<String> settingFlags = new ArrayList<>();

  @Override
  public void run() {
    NodeProcess.run(roles, loadSettings());
  }

  Set<Role> getRoles() {
    return roles;
  }

  Settings loadSettings() {
    Map<String, String> flags = SettingArgument.collectSettings(settings);
    for (Iterator<String> arguments = settingFlags.iterator(); arguments.hasNext(); ) {
      String[] parts = arguments.next().split("=", 2);
      if (!parts[0].startsWith("--") || (parts.length == 1 && !arguments.hasNext())) {
        // The argument may be part of an unquoted password.
        throw new LogLakeException(
            ErrorCode.INVALID_CONFIGURATION,
            "Expected a setting as --key=value: quote a value that has spaces");
      }
      flags.put(parts[0].substring(2), parts.length == 2 ? parts[1] : arguments.next());
    }
    return Configuration.load(configurationFile, System.getenv(), flags);
  }
}
