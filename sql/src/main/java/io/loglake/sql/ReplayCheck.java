package io.loglake.sql;

import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.ReplayProgress;
import io.loglake.catalog.TableOptions;
import io.loglake.core.table.TableSnapshot;
import io.loglake.sql.parser.Command;
import java.util.Collections;
import java.util.Set;

/** Keeps statements from the rows of a restored table until its {@link ReplayProgress} ends. */
final class ReplayCheck {
  private static final Set<String> DECODING_OPTIONS =
      Set.of(TableOptions.FORMAT, TableOptions.EPOCH_UNIT, TableOptions.ROUND_DECIMALS);

  private ReplayCheck() {}

  /** Refuses {@code command} if the replay would then decode saved records differently. */
  static void checkAlteration(DefinitionBatch batch, Command.AlterTable command) {
    boolean changesDecoding =
        switch (command) {
          case Command.AddColumn _,
              Command.AlterColumnType _,
              Command.RenameColumn _,
              Command.DropColumn _ ->
              true;
          case Command.SetTableOptions set ->
              !Collections.disjoint(set.options().keySet(), DECODING_OPTIONS);
          case Command.RenameTable _, Command.ResumeIngest _ -> false;
        };
    if (changesDecoding) {
      batch
          .findTable(command.tableName())
          .ifPresent(table -> ReplayProgress.checkNotPending(batch, table));
    }
  }

  /** Returns {@code table}. Under {@code snapshot_id}, a statement asks for that state as it is. */
  static TableSnapshot requireComplete(StatementEnvironment environment, TableSnapshot table) {
    if (!environment.isSnapshotPinned()) {
      ReplayProgress.checkComplete(environment.getSnapshot(), table.getDefinition());
    }
    return table;
  }
}
