package io.loglake.integration.transactions;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An immutable model of tables and one view. Tables, columns and rows have identities, so a change
 * that was bound in one state can tell whether it still applies to another.
 *
 * @param viewTableId the table whose column {@code id} the view selects
 */
record Database(Map<String, Table> tables, long viewTableId) {
  /** A column of the tested type. Each table also has the column {@code id}. */
  record Column(long columnId, String name) {}

  record Row(long rowId, long id, Map<Long, String> valuesByColumnId) {}

  record Table(long tableId, List<Column> columns, List<Row> rows) {
    Table addRows(List<Row> addedRows) {
      return new Table(tableId, columns, Stream.concat(rows.stream(), addedRows.stream()).toList());
    }

    Table removeRows(Predicate<Row> condition) {
      return new Table(tableId, columns, rows.stream().filter(condition.negate()).toList());
    }

    Table withColumns(List<Column> newColumns) {
      return new Table(tableId, newColumns, rows);
    }

    /** Returns the sorted rows of {@code SELECT *}, with the name of each column. */
    List<String> formatRows() {
      List<String> lines = new ArrayList<>();
      for (Row row : rows) {
        StringBuilder line = new StringBuilder("id=" + row.id());
        for (Column column : columns) {
          line.append(
              " %s=%s".formatted(column.name(), row.valuesByColumnId().get(column.columnId())));
        }
        lines.add(line.toString());
      }
      return lines.stream().sorted().toList();
    }
  }

  /** A change does not apply to a state. */
  static final class ConflictException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  Table getTable(String name) {
    return tables.get(name);
  }

  Table getTable(long tableId) {
    return tables.values().stream()
        .filter(table -> table.tableId() == tableId)
        .findFirst()
        .orElseThrow(ConflictException::new);
  }

  /** Returns the table called {@code name}, which must have the id of {@code bound}. */
  Table requireTable(String name, Table bound) {
    checkPrecondition(getTable(name).tableId() == bound.tableId());
    return getTable(name);
  }

  /** As {@link #requireTable}; it must also have the same columns. */
  Table requireDefinition(String name, Table bound) {
    checkPrecondition(getTable(name).columns().equals(bound.columns()));
    return requireTable(name, bound);
  }

  Database withTable(String name, Table table) {
    return new Database(
        ImmutableMap.<String, Table>builder().putAll(tables).put(name, table).buildKeepingLast(),
        viewTableId);
  }

  Database withView(Table table) {
    return new Database(tables, table.tableId());
  }

  List<String> formatViewRows() {
    return getTable(viewTableId).withColumns(List.of()).formatRows();
  }

  static void checkPrecondition(boolean holds) {
    if (!holds) {
      throw new ConflictException();
    }
  }
}
