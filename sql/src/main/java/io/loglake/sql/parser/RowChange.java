package io.loglake.sql.parser;

import io.loglake.sql.parser.Command.WritePrivilege;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWith;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE, DELETE or MERGE. The first two have one unconditional action, for matched rows.
 *
 * @param with the WITH clause, whose body lists the other nodes of the statement
 * @param source the FROM or USING list
 * @param condition the WHERE or ON condition
 */
public record RowChange(
    Kind kind,
    @Nullable SqlWith with,
    SqlIdentifier target,
    @Nullable String alias,
    @Nullable SqlNode source,
    SqlNode condition,
    List<Action> actions) {
  /** The statement's name. */
  public enum Kind {
    UPDATE,
    DELETE,
    MERGE,
    /** With a {@link ConflictClause}. */
    INSERT
  }

  /** A WHEN clause. {@code operation} is null for DO NOTHING. */
  public record Action(
      boolean isMatched,
      @Nullable SqlNode condition,
      @Nullable WritePrivilege operation,
      List<Assignment> assignments) {}

  /**
   * Values for columns. An INSERT without {@code columnNames} fills the first columns.
   *
   * @param isSubquery whether {@code values} is one subquery that yields all the columns
   */
  public record Assignment(List<String> columnNames, List<SqlNode> values, boolean isSubquery) {}

  public TableReference getTable() {
    return TableReference.fromIdentifiers(target.names);
  }

  /** Returns the privileges that the actions need, whether or not a row reaches them. */
  public Set<WritePrivilege> listOperations() {
    Set<WritePrivilege> operations = EnumSet.noneOf(WritePrivilege.class);
    for (Action action : actions) {
      if (action.operation() != null) {
        operations.add(action.operation());
      }
    }
    return operations;
  }

  /** Returns whether an action may set one of {@code columnNames} in an existing row. */
  public boolean updatesAny(List<String> columnNames) {
    return actions.stream()
        .filter(Action::isMatched)
        .flatMap(action -> action.assignments().stream())
        .flatMap(assignment -> assignment.columnNames().stream())
        .anyMatch(columnNames::contains);
  }

  /** Returns whether an action yields a new row, or a new version of a row. */
  public boolean storesRows() {
    return listOperations().stream().anyMatch(operation -> operation != WritePrivilege.DELETE);
  }
}
