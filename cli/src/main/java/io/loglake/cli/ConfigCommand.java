package io.loglake.cli;

import io.loglake.catalog.CatalogSettings;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Setting;
import io.loglake.ingest.IngestSettings;
import io.loglake.rpc.RpcOptions;
import io.loglake.server.auth.Secrets;
import io.loglake.server.config.Configuration;
import io.loglake.server.config.PrivateFiles;
import io.loglake.server.config.ServerSettings;
import io.loglake.server.config.SettingRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code loglake config}. */
@Command(name = "config", description = "Generate a configuration file, or list the settings.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class ConfigCommand {
  @Spec private CommandSpec command;

  @Command(
      name = "generate",
      description =
          "Write the configuration file of a new cluster, with fresh secrets, readable only by its owner.")
  void generateFile(
      @Option(
              names = "--output",
              required = true,
              paramLabel = "F",
              description = "File to create.")
          Path file,
      @Option(
              names = "--catalog",
              required = true,
              split = ",",
              paramLabel = "HOST[:PORT]",
              description = "The catalog nodes: 3 or 5.")
          List<String> catalogHosts,
      @Option(names = "--set", paramLabel = "key=value", description = "A further setting.")
          @Nullable List<SettingArgument> settings)
      throws IOException {
    if (Files.exists(file)) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION, "%s exists; its secrets would be lost".formatted(file));
    }
    Map<String, String> values =
        SettingArgument.collectSettings(Objects.requireNonNullElse(settings, List.of()));
    int rpcPort = Configuration.validate(values).get(RpcOptions.PORT);
    values.put(
        CatalogSettings.ADDRESSES.key(),
        catalogHosts.stream()
            .map(host -> host.contains(":") ? host : host + ":" + rpcPort)
            .collect(Collectors.joining(",")));
    List<Setting<String>> secrets =
        new ArrayList<>(List.of(NodeSettings.CLUSTER_SECRET, ServerSettings.ADMIN_PASSWORD));
    if (!values.containsKey(IngestSettings.BOOTSTRAP_SERVERS.key())) {
      secrets.add(IngestSettings.PASSWORD);
      secrets.add(IngestSettings.PRODUCER_PASSWORD);
    }
    secrets.forEach(secret -> values.putIfAbsent(secret.key(), Secrets.generateSecret()));
    PrivateFiles.writeFile(file.toAbsolutePath(), Configuration.formatFile(values));
  }

  @Command(name = "reference", description = "Print every setting as a Markdown table.")
  void printReference() {
    command.commandLine().getOut().println("| Setting | Default | Meaning |\n|---|---|---|");
    for (Setting<?> setting : SettingRegistry.getSettingsByKey().values()) {
      command
          .commandLine()
          .getOut()
          .printf(
              "| `%s` | %s | %s |%n",
              setting.key(),
              setting.defaultText().isEmpty() ? "" : "`" + setting.defaultText() + "`",
              setting.description().replace("|", "\\|"));
    }
  }
}
