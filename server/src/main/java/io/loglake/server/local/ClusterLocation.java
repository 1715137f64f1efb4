package io.loglake.server.local;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import io.loglake.server.ClusterConnection;
import io.loglake.server.config.Configuration;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags by which a tool finds a cluster. Use it as a picocli {@code @Mixin}. */
public final class ClusterLocation {
  @Option(names = "--dir", paramLabel = "D", description = "Directory of a local cluster.")
  private @Nullable Path directory;

  @Option(
      names = "--config",
      paramLabel = "F",
      description = "Configuration file of a cluster on other machines.")
  private @Nullable Path configurationFile;

  public Settings loadSettings() {
    if ((directory == null) == (configurationFile == null)) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION, "Expected exactly one of --dir and --config");
    }
    return directory != null
        ? new LocalCluster(directory).getSettings()
        : Configuration.load(configurationFile, System.getenv(), Map.of());
  }

  public Optional<LocalCluster> findLocalCluster() {
    return Optional.ofNullable(directory).map(LocalCluster::new);
  }

  public ClusterConnection connect() {
    return ClusterConnection.open(loadSettings());
  }
}
