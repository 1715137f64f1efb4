package io.loglake.sql;

import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.ReplayProgress;
import io.loglake.catalog.RestoreKeys;
import io.loglake.catalog.TableOptions;
import io.loglake.core.table.TableSnapshot;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.parser.Command;
import io.loglake.sql.plan.Predicates;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Keeps statements from the rows of a restored table until its {@link ReplayProgress} ends. */
final class ReplayCheck {
  private static final Set<String> DECODING_OPTIONS =
      Set.of(TableOptions.FORMAT, TableOptions.EPOCH_UNIT, TableOptions.ROUND_DECIMALS);

  private ReplayCheck() {}

  /**
   * Refuses {@code command} if the replay would then decode saved records differently. After the
   * restore of an older backup, the replay needs the commands that the restore has undone.
   */
  static void checkAlteration(DefinitionBatch batch, Command.AlterTable command) {
    boolean changesDecoding =
        switch (command) {
          case Command.AddColumn _,
              Command.AlterColumnType _,
              Command.DropNotNull _,
              Command.RenameColumn _,
              Command.DropColumn _ ->
              true;
          case Command.SetTableOptions set ->
              !Collections.disjoint(set.options().keySet(), DECODING_OPTIONS);
          case Command.RenameTable _, Command.SetRelationOwner _, Command.ResumeIngest _ -> false;
        };
    if (changesDecoding && batch.findProperty(RestoreKeys.OLDER_BACKUP_KEY).isEmpty()) {
      batch
          .findTable(command.tableName())
          .ifPresent(table -> ReplayProgress.checkNotPending(batch, table));
    }
  }

  /**
   * Throws if {@code predicate} may accept a system table's row about an incomplete table. {@code
   * columnsByName} are the outputs of that system table.
   */
  static void requireCompleteMatches(
      StatementEnvironment environment,
      Map<String, ColumnReference> columnsByName,
      Expression predicate) {
    for (TableSnapshot table : environment.listReadableTables()) {
      if (isIncomplete(environment, table)) {
        Map<ColumnReference, Literal> values = new HashMap<>();
        Map.<String, Object>of(
                "table_name", table.getDefinition().name(),
                "table_oid", CatalogTables.computeOid(table.getDefinition().tableId()))
            .forEach(
                (name, value) -> {
                  if (columnsByName.get(name) instanceof ColumnReference column) {
                    values.put(column, new Literal(value, column.type()));
                  }
                });
        if (!Predicates.isNeverTrue(
            ExpressionCompiler.foldConstants(
                ScalarExpressions.replaceColumns(predicate, values)))) {
          var _ = requireComplete(environment, table);
        }
      }
    }
  }

  /** Returns whether {@link #requireComplete} would throw. */
  static boolean isIncomplete(StatementEnvironment environment, TableSnapshot table) {
    return !environment.isSnapshotPinned()
        && ReplayProgress.isIncomplete(environment.getSnapshot(), table.getDefinition());
  }

  /** Returns {@code table}. Under {@code snapshot_id}, a statement asks for that state as it is. */
  static TableSnapshot requireComplete(StatementEnvironment environment, TableSnapshot table) {
    if (!environment.isSnapshotPinned()) {
      ReplayProgress.checkComplete(environment.getSnapshot(), table.getDefinition());
    }
    return table;
  }
}
