package io.loglake.sql.parser;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ON CONFLICT clause of an INSERT.
 *
 * @param columnNames the columns of the conflict target, if it lists any
 * @param change a merge whose last action inserts. The binder adds its source, its condition and
 *     the inserted values.
 */
public record ConflictClause(
    List<String> columnNames, @Nullable String constraintName, RowChange change) {
  public boolean hasTarget() {
    return !columnNames.isEmpty() || constraintName != null;
  }

  public boolean updatesRows() {
    return change.actions().getFirst().isMatched();
  }
}
