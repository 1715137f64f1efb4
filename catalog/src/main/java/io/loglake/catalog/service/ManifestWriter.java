package io.loglake.catalog.service;

import com.google.common.collect.Lists;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.CommandResult;
import io.loglake.catalog.state.Delta;
import io.loglake.catalog.state.ManifestReference;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.catalog.state.TableState;
import io.loglake.core.table.DataFile;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Moves the oldest files of large tables into manifests, which bounds the replicated state. */
final class ManifestWriter {
  private static final int MANIFESTS_PER_SETTLEMENT = 16;

  private final CatalogState state;
  private final Function<Command, CommandResult> submitter;
  private final int inlineFileLimit;
  private final RandomGenerator random;

  ManifestWriter(
      CatalogState state,
      Function<Command, CommandResult> submitter,
      int inlineFileLimit,
      RandomGenerator random) {
    this.state = state;
    this.submitter = submitter;
    this.inlineFileLimit = Math.max(2, inlineFileLimit);
    this.random = random;
  }

  /** One settlement covers one span of time, and each of its manifests a part of the buckets. */
  void writeManifests() {
    for (TableState table : state.getLatestSnapshot().tables().values()) {
      if (table.getInlineFiles().size() < inlineFileLimit) {
        continue;
      }
      long tableId = table.getDefinition().tableId();
      // Files of level 0 come last, because compaction is about to replace them.
      List<DataFile> files =
          table.getInlineFiles().listFiles().stream()
              .sorted(
                  Comparator.comparing((DataFile file) -> file.level() == 0)
                      .thenComparingLong(file -> file.times().maxMillis()))
              .limit(inlineFileLimit / 2)
              .sorted(
                  Comparator.comparingInt(file -> file.buckets().start() + file.buckets().end()))
              .toList();
      List<ManifestReference> manifests =
          Lists.partition(files, Math.max(2, files.size() / MANIFESTS_PER_SETTLEMENT)).stream()
              .map(
                  group ->
                      state
                          .getManifestStore()
                          .writeManifest(
                              ObjectPaths.createTablePath(
                                  state.getHeader(), tableId, "manifest", random),
                              group))
              .toList();
      var _ =
          submitter.apply(
              new Command.SettleFiles(
                  new Delta.Settlement(
                      tableId, files.stream().map(DataFile::path).toList(), manifests)));
    }
  }
}
