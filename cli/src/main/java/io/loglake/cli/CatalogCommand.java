package io.loglake.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.ReplayProgress;
import io.loglake.catalog.RestoreKeys;
import io.loglake.catalog.RestoreOptions;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterLocation;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code loglake catalog}: disaster recovery of the catalog. */
@Command(name = "catalog", description = "Recover the catalog.")
final class CatalogCommand {
  private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration REPLAY_POLL_INTERVAL = Duration.ofMillis(100);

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
          @Nullable String backupPath,
      @Option(
              names = "--clone",
              description =
                  "Use this cluster's own Kafka nodes instead of waiting for those of the backup.")
          boolean isClone,
      @Option(
              names = "--omit-table",
              paramLabel = "TABLE",
              description =
                  "Do not restore this table, and delete its remaining files. Repeatable.")
          @Nullable Set<String> omittedTableNames,
      @Option(
              names = "--omit-missing-files",
              paramLabel = "TABLE",
              description = "Restore this table without the rows of its missing files. Repeatable.")
          @Nullable Set<String> partialTableNames) {
    var options =
        new RestoreOptions(
            backupPath,
            isClone,
            Objects.requireNonNullElse(omittedTableNames, Set.of()),
            Objects.requireNonNullElse(partialTableNames, Set.of()));
    try (ClusterConnection connection = location.connect()) {
      String source =
          connection
              .getCatalog()
              .restoreBackup(
                  options, Objects.requireNonNull(specification).commandLine().getOut()::println)
              .orElse("the catalog's own state, which no backup is newer than");
      Objects.requireNonNull(specification).commandLine().getOut().println("Restored " + source);
      if (!isClone && mayShareTopics(connection.getCatalog())) {
        Objects.requireNonNull(specification)
            .commandLine()
            .getOut()
            .println(
                "This cluster may be a copy, so it trims no topic of an external Kafka, and deleted rows stay there. If the original cluster is gone for good, run: loglake catalog adopt-topics");
      }
      long pendingCount = awaitReplay(connection.getCatalog());
      if (pendingCount > 0) {
        Objects.requireNonNull(specification)
            .commandLine()
            .getOut()
            .println(
                "Some tables fail with 58030 until writers have read the records since the backup again: tableCount="
                    + pendingCount);
      }
    }
  }

  @Command(
      name = "adopt-topics",
      description =
          "Let a restored cluster trim the topics that LogLake created in an external Kafka. No other cluster may still need their records.")
  void adoptTopics(@Mixin ClusterLocation location) {
    try (ClusterConnection connection = location.connect()) {
      Catalog catalog = connection.getCatalog();
      catalog.changeDefinitions(batch -> batch.setProperty(RestoreKeys.ORIGINAL_CLUSTER_KEY, ""));
      Objects.requireNonNull(specification)
          .commandLine()
          .getOut()
          .println("This cluster trims the topics that LogLake created");
    }
  }

  private static boolean mayShareTopics(Catalog catalog) {
    return catalog.isRestored()
        && catalog.findPropertyValue(RestoreKeys.ORIGINAL_CLUSTER_KEY).isEmpty()
        && KafkaRegistry.openProperty(catalog).read().value() == null;
  }

  /** Returns the number of tables that are not yet readable. */
  private static long awaitReplay(Catalog catalog) {
    long deadlineNanos = System.nanoTime() + REPLAY_TIMEOUT.toNanos();
    while (true) {
      long pendingCount =
          ReplayProgress.listAll(catalog).stream().filter(ReplayProgress::isPending).count();
      boolean hasWriter =
          catalog.getNodes().stream()
              .anyMatch(
                  node -> node.roles().contains(Role.WRITER) && node.state() == NodeInfo.State.UP);
      if (pendingCount == 0 || !hasWriter || System.nanoTime() - deadlineNanos > 0) {
        return pendingCount;
      }
      Uninterruptibles.sleepUninterruptibly(REPLAY_POLL_INTERVAL);
    }
  }
}
