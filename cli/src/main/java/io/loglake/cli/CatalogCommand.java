package io.loglake.cli;

import io.loglake.server.ClusterConnection;
import io.loglake.server.ClusterLocation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code loglake catalog}: disaster recovery of the catalog. */
@Command(name = "catalog", description = "Recover the catalog.")
final class CatalogCommand {
  @Spec private @Nullable CommandSpec specification;

  @Command(
      name = "restore",
      description =
          "Load a backup from the object store into a catalog that is suspended or has no tables.")
  void restoreBackup(
      @Mixin ClusterLocation location,
      @Option(
              names = "--backup",
              paramLabel = "PATH",
              description = "Default: the newest state that exists.")
          @Nullable String backupPath) {
    try (ClusterConnection connection = location.connect()) {
      String source =
          connection
              .getCatalog()
              .restoreBackup(backupPath)
              .orElse("the catalog's own state, which no backup is newer than");
      Objects.requireNonNull(specification).commandLine().getOut().println("Restored " + source);
    }
  }
}
