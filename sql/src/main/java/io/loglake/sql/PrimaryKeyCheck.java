package io.loglake.sql;

import io.loglake.catalog.PrimaryKeys;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.RelationName;
import io.loglake.core.table.RowConflictException;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableWrite;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.sql.binder.Binder;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.binder.KeyLookups;
import io.loglake.sql.binder.RelationId;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.ConflictClause;
import io.loglake.sql.parser.RowChange;
import io.loglake.sql.parser.StatementParser;
import io.loglake.sql.parser.TableReference;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement that would leave two rows with one primary key in its snapshot. The commit
 * finds the rows of later snapshots.
 */
record PrimaryKeyCheck(Transaction transaction, StatementEnvironment environment) {
  private static final String FIND_DUPLICATE =
      """
      SELECT concat_ws(', ', %1$s) FROM all_rows WHERE %2$s AND (%1$s) IN (SELECT %1$s FROM new_rows)
      GROUP BY %1$s HAVING count(*) > 1 LIMIT 1""";

  /** Returns whether {@code command} is a bound INSERT, UPDATE or MERGE of a table with a key. */
  boolean appliesTo(Command.Modification command) {
    Optional<TableReference> target =
        switch (command) {
          case Command.Insert insert -> Optional.of(insert.table());
          case Command.ChangeRows rows when rows.change().kind() != RowChange.Kind.DELETE ->
              Optional.of(TableReference.fromIdentifiers(rows.change().target().names));
          default -> Optional.empty();
        };
    return target
        .flatMap(environment::findName)
        .flatMap(name -> environment.getPrivileges().getCatalog().findTable(name.toCatalogName()))
        .filter(table -> table.options().containsKey(TableOptions.PRIMARY_KEY))
        .isPresent();
  }

  /** {@code writes} are those of the running statement, which the transaction does not have yet. */
  void checkWrites(PlanRunner runner, Command.Modification command, List<TableWrite> writes) {
    writes.stream()
        .filter(write -> write.table().options().containsKey(TableOptions.PRIMARY_KEY))
        .collect(Collectors.groupingBy(write -> write.table().tableId()))
        .values()
        .forEach(tableWrites -> checkTable(runner, command, tableWrites));
  }

  private static boolean canRepeatKey(Command.Modification command, List<String> keyNames) {
    return switch (command) {
      case Command.Insert insert when insert.onConflict() instanceof ConflictClause clause ->
          clause.change().updatesAny(keyNames);
      case Command.ChangeRows(RowChange change) ->
          change.updatesAny(keyNames)
              || change.listOperations().contains(Command.WritePrivilege.INSERT);
      default -> true;
    };
  }

  private void checkTable(
      PlanRunner runner, Command.Modification command, List<TableWrite> writes) {
    TableDefinition table = writes.getLast().table();
    TableWrite added = PendingChanges.mergeTableWrites(table, writes);
    if (added.countInsertedRows() == 0) {
      return;
    }
    if (environment.isSnapshotPinned()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "adding rows to a table with a primary key under snapshot_id is not supported");
    }
    if (PrimaryKey.findCanonicalKey(table).isEmpty()) {
      // The commit cannot search files for such a key.
      transaction.recordKeyCheck(table.tableId(), environment.getSnapshot().getSnapshotId());
    }
    TableWrite earlier = transaction.getChanges().mergeWrites(table);
    TableWrite all = PendingChanges.mergeTableWrites(table, List.of(earlier, added));
    if (canRepeatKey(command, PrimaryKey.listColumnNames(table.options()))) {
      checkUniqueKeys(runner, all, added, duplicates -> createViolation(table, duplicates));
    } else if (earlier.countInsertedRows() > 0) {
      // The statement may have updated its transaction's row and a later committed one of that key.
      checkUniqueKeys(runner, all, added, _ -> new RowConflictException(table.name()));
    }
  }

  /** {@code all} has the transaction's changes, and ends with {@code added}. */
  private void checkUniqueKeys(
      PlanRunner runner,
      TableWrite all,
      TableWrite added,
      Function<Batch, LogLakeException> errorFactory) {
    TableDefinition table = added.table();
    Column bucketKey = table.schema().getColumn(table.schema().bucketFieldId());
    List<@Nullable Object> bucketKeys = KeyLookups.listBucketKeys(added);
    String filter =
        bucketKeys.isEmpty()
            ? "true"
            : StatementParser.quoteIdentifier(bucketKey.name()) + " = ANY($1)";
    BoundQuery query =
        new Binder(
                environment, List.of(DataType.createArray(bucketKey.type())), List.of(bucketKeys))
            .bindOverWrites(
                FIND_DUPLICATE.formatted(formatColumnList(table), filter),
                Map.of("all_rows", all, "new_rows", added.selectInsertedRows()));
    ModificationPlanner.runQuery(
        runner,
        query,
        batch -> {
          throw errorFactory.apply(batch);
        });
  }

  private LogLakeException createViolation(TableDefinition table, Batch duplicates) {
    RelationName name = environment.getPrivileges().parseCatalogName(table.name());
    return new LogLakeException(
        ErrorCode.UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \"%s\": table=%s, %s"
            .formatted(
                PrimaryKeys.getConstraintName(table, name),
                table.name(),
                describeKey(table, duplicates)));
  }

  private static String formatColumnList(TableDefinition table) {
    return PrimaryKey.listColumnNames(table.options()).stream()
        .map(StatementParser::quoteIdentifier)
        .collect(Collectors.joining(", "));
  }

  private String describeKey(TableDefinition table, Batch duplicates) {
    return environment.getPrivileges().canSelectAll(RelationId.ofTable(table.tableId()))
        ? "columns=(%s), values=(%s)"
            .formatted(
                formatColumnList(table),
                Vectors.getValue(duplicates.getColumn(0), DataType.VARCHAR, 0))
        : "values=hidden";
  }
}
