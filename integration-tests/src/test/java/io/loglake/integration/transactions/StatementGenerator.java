package io.loglake.integration.transactions;

import io.loglake.integration.ValueType;
import io.loglake.integration.transactions.Database.Column;
import io.loglake.integration.transactions.Database.Row;
import io.loglake.integration.transactions.Database.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates random queries, row changes and DDL, each with its meaning in a {@link Database}. */
final class StatementGenerator {
  static final String VIEW_NAME = "history_ids";
  static final List<String> TABLE_NAMES = List.of("history_a", "history_b", "history_c");

  /** Holds a table only within one step. */
  static final String SCHEMA_NAME = "history_moves";

  private final Random random;
  private final ValueType type;
  private long lastId;

  enum Kind {
    QUERY,
    /** A row change that deletes no selected row. */
    WRITE,
    DELETION,
    DEFINITION
  }

  /**
   * SQL that has been bound in one state.
   *
   * @param expectedResult the sorted rows of a query, or else the sum of the update counts
   * @param readTableId the table whose rows it reads, or 0
   * @param change applies it to the same or a later state; null for a query
   */
  record Step(
      Kind kind,
      String sql,
      List<String> expectedResult,
      long readTableId,
      @Nullable UnaryOperator<Database> change) {}

  StatementGenerator(Random random, ValueType type) {
    this.type = type;
    this.random = random;
  }

  /** Replaces a table, and makes the view read it. {@code bound} is null if there is no table. */
  Step createTable(String name, @Nullable Table bound) {
    List<Column> columns = List.of(new Column(++lastId, "x"), new Column(++lastId, "y"));
    long id = ++lastId;
    Table table = new Table(++lastId, columns, List.of(createRow(id, columns)));
    return createChange(
        Kind.DEFINITION,
        "DROP TABLE IF EXISTS %1$s CASCADE; CREATE TABLE %1$s AS SELECT %2$d::bigint AS id, %4$s AS x, %5$s AS y; %3$s"
            .formatted(
                name,
                id,
                formatView(name),
                type.formatLiteral(getNumber("x", id)),
                type.formatLiteral(getNumber("y", id))),
        1,
        0,
        state -> {
          if (bound != null) {
            state.requireTable(name, bound);
          }
          return state.withTable(name, table).withView(table);
        });
  }

  /** {@code pinnedState} is the committed state at {@code pinnedSnapshotId}. */
  Step generateStep(Database state, long pinnedSnapshotId, Database pinnedState) {
    int tableIndex = random.nextInt(TABLE_NAMES.size());
    String name = TABLE_NAMES.get(tableIndex);
    String otherName = TABLE_NAMES.get((tableIndex + 1) % TABLE_NAMES.size());
    String sourceName = random.nextBoolean() ? name : otherName;
    Table table = state.getTable(name);
    return switch (random.nextInt(20)) {
      case 0, 1, 2, 3 ->
          new Step(Kind.QUERY, "TABLE " + name, table.formatRows(), table.tableId(), null);
      case 4, 5 ->
          new Step(
              Kind.QUERY, "TABLE " + VIEW_NAME, state.formatViewRows(), state.viewTableId(), null);
      case 6, 7, 8 -> insertValues(name, table);
      case 9, 10 -> copyRows(name, table, sourceName, state.getTable(sourceName), 0);
      case 11 ->
          copyRows(name, table, sourceName, pinnedState.getTable(sourceName), pinnedSnapshotId);
      case 12 -> deleteRows(name, table);
      case 13 -> updateRows(name, table);
      case 14 ->
          createChange(
              Kind.WRITE,
              "TRUNCATE " + name,
              0,
              0,
              later ->
                  later.withTable(
                      name, later.requireDefinition(name, table).removeRows(_ -> true)));
      case 15 -> createTable(name, table);
      case 16 -> swapTables(name, table, otherName, state.getTable(otherName));
      case 17 -> replaceColumn(name, table);
      case 18 -> swapColumns(name, table);
      default ->
          createChange(
              Kind.DEFINITION,
              formatView(name),
              0,
              0,
              later -> later.withView(later.requireDefinition(name, table)));
    };
  }

  private Step insertValues(String name, Table table) {
    long id = ++lastId;
    return insertRows(
        "INSERT INTO %1$s (id, x, y) VALUES (%2$d, '%3$s', '%4$s')"
            .formatted(
                name,
                id,
                type.formatValue(getNumber("x", id)),
                type.formatValue(getNumber("y", id))),
        name,
        table,
        List.of(createRow(id, table.columns())),
        0);
  }

  /** {@code snapshotId} is 0 unless {@code source} is read at a pinned snapshot. */
  private Step copyRows(
      String name, Table table, String sourceName, Table source, long snapshotId) {
    int remainder = random.nextInt(2);
    List<Row> rows =
        source.rows().stream()
            .filter(row -> row.id() % 2 == remainder)
            .map(
                row -> {
                  Map<Long, String> values = new HashMap<>();
                  for (int index = 0; index < source.columns().size(); index++) {
                    values.put(
                        table.columns().get(index).columnId(),
                        row.valuesByColumnId().get(source.columns().get(index).columnId()));
                  }
                  return new Row(++lastId, row.id(), values);
                })
            .toList();
    String sql =
        "INSERT INTO %s SELECT * FROM %s WHERE id %% 2 = %d".formatted(name, sourceName, remainder);
    if (snapshotId == 0 && random.nextBoolean()) {
      // The temporary table hides the target from this session, and must not from the others.
      Step copy = insertRows(sql, name, table, rows, source.tableId());
      return createChange(
          Kind.WRITE,
          "CREATE TEMP TABLE %1$s AS SELECT * FROM %2$s WHERE id %% 2 = %3$d; INSERT INTO public.%1$s TABLE %1$s; DROP TABLE %1$s"
              .formatted(name, sourceName, remainder),
          2 * rows.size(),
          source.tableId(),
          copy.change());
    }
    return snapshotId == 0
        ? insertRows(sql, name, table, rows, source.tableId())
        : insertRows(
            "SET snapshot_id = %d; %s; RESET snapshot_id".formatted(snapshotId, sql),
            name,
            table,
            rows,
            0);
  }

  private static Step insertRows(
      String sql, String name, Table table, List<Row> rows, long readTableId) {
    return createChange(
        Kind.WRITE,
        sql,
        rows.size(),
        readTableId,
        later -> later.withTable(name, later.requireDefinition(name, table).addRows(rows)));
  }

  private Step deleteRows(String name, Table table) {
    int remainder = random.nextInt(3);
    List<Row> rows = table.rows().stream().filter(row -> row.id() % 3 == remainder).toList();
    return createChange(
        rows.isEmpty() ? Kind.WRITE : Kind.DELETION,
        "DELETE FROM %s WHERE id %% 3 = %d".formatted(name, remainder),
        rows.size(),
        table.tableId(),
        later -> later.withTable(name, removeRows(later.requireDefinition(name, table), rows)));
  }

  private Step updateRows(String name, Table table) {
    int remainder = random.nextInt(3);
    List<Row> rows = table.rows().stream().filter(row -> row.id() % 3 == remainder).toList();
    List<Row> newRows =
        rows.stream().map(row -> new Row(++lastId, row.id() + 1, row.valuesByColumnId())).toList();
    return createChange(
        rows.isEmpty() ? Kind.WRITE : Kind.DELETION,
        "UPDATE %s SET id = id + 1 WHERE id %% 3 = %d".formatted(name, remainder),
        rows.size(),
        table.tableId(),
        later ->
            later.withTable(
                name, removeRows(later.requireDefinition(name, table), rows).addRows(newRows)));
  }

  private static Table removeRows(Table table, List<Row> rows) {
    Database.checkPrecondition(table.rows().containsAll(rows));
    return table.removeRows(rows::contains);
  }

  private static Step swapTables(String name, Table table, String otherName, Table other) {
    return createChange(
        Kind.DEFINITION,
        "ALTER TABLE %1$s SET SCHEMA %3$s; ALTER TABLE %2$s RENAME TO %1$s; ALTER TABLE %3$s.%1$s RENAME TO %2$s; ALTER TABLE %3$s.%2$s SET SCHEMA public"
            .formatted(name, otherName, SCHEMA_NAME),
        0,
        0,
        later ->
            later
                .withTable(name, later.requireTable(otherName, other))
                .withTable(otherName, later.requireTable(name, table)));
  }

  private Step replaceColumn(String name, Table table) {
    Column dropped = table.columns().getFirst();
    Column added = new Column(++lastId, dropped.name());
    return createChange(
        Kind.DEFINITION,
        "ALTER TABLE %1$s DROP COLUMN %2$s, ADD COLUMN %2$s %3$s"
            .formatted(name, dropped.name(), type.getSqlName()),
        0,
        0,
        later -> {
          Table current = later.requireTable(name, table);
          Database.checkPrecondition(current.columns().contains(dropped));
          return later.withTable(
              name,
              current.withColumns(
                  Stream.concat(
                          current.columns().stream().filter(column -> !column.equals(dropped)),
                          Stream.of(added))
                      .toList()));
        });
  }

  private static Step swapColumns(String name, Table table) {
    List<Column> columns =
        table.columns().stream()
            .map(column -> new Column(column.columnId(), column.name().equals("x") ? "y" : "x"))
            .toList();
    return createChange(
        Kind.DEFINITION,
        "ALTER TABLE %1$s RENAME COLUMN x TO z; ALTER TABLE %1$s RENAME COLUMN y TO x; ALTER TABLE %1$s RENAME COLUMN z TO y"
            .formatted(name),
        0,
        0,
        later -> later.withTable(name, later.requireDefinition(name, table).withColumns(columns)));
  }

  private Row createRow(long id, List<Column> columns) {
    Map<Long, String> values = new HashMap<>();
    columns.forEach(
        column -> values.put(column.columnId(), type.formatValue(getNumber(column.name(), id))));
    return new Row(++lastId, id, values);
  }

  private static long getNumber(String columnName, long id) {
    return 2 * id + (columnName.equals("x") ? 0 : 1);
  }

  private static String formatView(String tableName) {
    return "CREATE OR REPLACE VIEW %s AS SELECT id FROM %s".formatted(VIEW_NAME, tableName);
  }

  private static Step createChange(
      Kind kind, String sql, int rowCount, long readTableId, UnaryOperator<Database> change) {
    return new Step(kind, sql, List.of(Integer.toString(rowCount)), readTableId, change);
  }
}
