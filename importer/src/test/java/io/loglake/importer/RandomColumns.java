package io.loglake.importer;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A table with a random history of ADD, RENAME, DROP and ALTER COLUMN, and a model of the manual.
 */
final class RandomColumns {
  /** The spellings of each field. */
  static final List<List<String>> SPELLINGS =
      List.of(
          List.of("user_id", "userId", "USER_ID"),
          List.of("amount", "Amount"),
          List.of("status"),
          List.of("_day"));

  static final List<String> NESTED_PATHS = List.of("geo.code", "geo.tags[1]", "geo.city.zip");

  final List<ModelColumn> columns = new ArrayList<>();
  final List<String> history = new ArrayList<>();
  final FieldKind kind;
  private final Random random;

  /** {@code ownedNames} are those that it has had, and that no column has taken since. */
  static final class ModelColumn {
    final Set<String> ownedNames = new LinkedHashSet<>();
    String name;
    DataType type;
    String path;
    boolean isDropped;
  }

  RandomColumns(Catalog catalog, String tableName, String format, FieldKind kind, Random random) {
    this.kind = kind;
    this.random = random;
    catalog.createTable(
        tableName,
        List.of(new ColumnDefinition("id", DataType.BIGINT, false)),
        Map.of("format", format));
    for (int stepCount = 4 + random.nextInt(16); history.size() < stepCount; ) {
      List<ModelColumn> visible = listVisibleColumns();
      int action = visible.isEmpty() ? 0 : random.nextInt(6);
      ModelColumn column = action < 3 ? createColumn() : drawElement(visible);
      String oldName = column.name;
      String name =
          column.path != null || (action >= 3 && random.nextBoolean())
              ? "column_" + history.size()
              : drawElement(drawElement(SPELLINGS));
      if (action == 5) {
        column.isDropped = true;
        history.add("DROP " + oldName);
        catalog.changeDefinitions(batch -> batch.dropColumn(tableName, oldName));
      } else if (visible.stream().noneMatch(other -> other.name.equals(name))) {
        takeName(column, name);
        if (action < 3) {
          columns.add(column);
          history.add("ADD %s %s PATH %s".formatted(name, column.type, column.path));
          catalog.addColumn(
              tableName, new ColumnDefinition(name, column.type, true, false, column.path));
        } else {
          history.add("RENAME %s TO %s".formatted(oldName, name));
          catalog.changeDefinitions(batch -> batch.renameColumn(tableName, oldName, name));
        }
      }
    }
  }

  /** Widens the columns that files store in 32 bits. */
  void widenColumns(Catalog catalog, String tableName) {
    for (ModelColumn column : listVisibleColumns()) {
      if (column.type.equals(DataType.INTEGER) || column.type.equals(FieldKind.NARROW_DECIMAL)) {
        column.type =
            column.type.equals(DataType.INTEGER) ? DataType.BIGINT : DataType.createDecimal(15, 2);
        history.add("ALTER %s TYPE %s".formatted(column.name, column.type));
        catalog.alterColumnType(tableName, column.name, column.type);
      }
    }
  }

  private ModelColumn createColumn() {
    ModelColumn column = new ModelColumn();
    column.type = drawElement(kind.listColumnTypes());
    column.path =
        switch (random.nextInt(5)) {
          case 0 -> drawElement(NESTED_PATHS);
          case 1 -> drawElement(drawElement(SPELLINGS));
          default -> null;
        };
    if (getSourceKind(column) != kind) {
      column.type = drawElement(getSourceKind(column).listColumnTypes());
    }
    return column;
  }

  FieldKind getSourceKind(ModelColumn column) {
    return column.path != null && NESTED_PATHS.contains(column.path) ? kind.getNestedKind() : kind;
  }

  private void takeName(ModelColumn column, String name) {
    for (ModelColumn other : columns) {
      if (other != column) {
        other.ownedNames.removeIf(
            owned ->
                normalizeName(owned).equals(normalizeName(name))
                    && (other.isDropped || !owned.equals(other.name)));
      }
    }
    column.name = name;
    column.ownedNames.add(name);
  }

  List<ModelColumn> listVisibleColumns() {
    return columns.stream().filter(column -> !column.isDropped).toList();
  }

  /** Returns the column without a PATH that has the field {@code name}, or null. */
  ModelColumn findOwner(String name) {
    for (UnaryOperator<String> key :
        List.<UnaryOperator<String>>of(
            text -> text, text -> text.toLowerCase(Locale.ROOT), RandomColumns::normalizeName)) {
      for (ModelColumn column : columns) {
        if (!Collections.disjoint(
            column.ownedNames.stream().map(key).toList(), List.of(key.apply(name)))) {
          return column;
        }
      }
    }
    return null;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("(?<!^)_", "");
  }
}
