package io.loglake.catalog.service;

import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.TableOptions;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.SnapshotState;
import io.loglake.catalog.state.TableState;
import io.loglake.catalog.state.TableUpdate;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.DataFile;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Rejected records, and rows that expire by their arrival time, are kept for {@code retention}
 * after their commit time. They must not be committed while that time is known to be early.
 */
final class CommitTimeCheck {
  private CommitTimeCheck() {}

  /**
   * Throws {@code UNAVAILABLE}, which clients retry, if {@code command} must wait for the clock.
   */
  static void checkCommand(Command command, SnapshotState snapshot, BooleanSupplier isClockBehind) {
    if (needsCommitTime(command, snapshot) && isClockBehind.getAsBoolean()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The catalog's clock is behind its last commit, so retention could delete these rows"
              + " early. Correct the clocks if they are slow; otherwise a majority of the hosts must"
              + " confirm them, so start or decommission the nodes that are down");
    }
  }

  private static boolean needsCommitTime(Command command, SnapshotState snapshot) {
    return switch (command) {
      case Command.CommitCheckpoint(Checkpoint checkpoint) ->
          addsExpiringRows(
              snapshot, checkpoint.tableId(), checkpoint.dataFiles(), checkpoint.rejectedFiles());
      case Command.ReplaceFiles replace ->
          insertsRows(replace.update()) && addsExpiringRows(snapshot, replace.update());
      case Command.CommitTransaction transaction ->
          transaction.fileUpdates().stream()
              .filter(CommitTimeCheck::insertsRows)
              .anyMatch(
                  update ->
                      addsExpiringRows(snapshot, update)
                          || transaction.tableCommands().stream()
                              .anyMatch(CommitTimeCheck::setsRetention));
      default -> false;
    };
  }

  private static boolean insertsRows(TableUpdate update) {
    return update.operation().rewritesFiles()
        ? update.minInsertedMillis() != null
        : !update.addedFiles().isEmpty() || !update.addedRejectedFiles().isEmpty();
  }

  private static boolean setsRetention(Command.TableCommand command) {
    return switch (command) {
      case Command.CreateTable create -> create.options().containsKey(TableOptions.RETENTION);
      case Command.SetTableOptions set -> set.options().containsKey(TableOptions.RETENTION);
      default -> false;
    };
  }

  private static boolean addsExpiringRows(SnapshotState snapshot, TableUpdate update) {
    return addsExpiringRows(
        snapshot, update.tableId(), update.addedFiles(), update.addedRejectedFiles());
  }

  private static boolean addsExpiringRows(
      SnapshotState snapshot, long tableId, List<DataFile> files, List<DataFile> rejectedFiles) {
    return snapshot.tables().get(tableId) instanceof TableState table
        && (!rejectedFiles.isEmpty()
            || (!files.isEmpty() && table.getDefinition().schema().usesArrivalTime()))
        && TableOptions.parse(table.getDefinition()).retention() != null;
  }
}
