package io.loglake.sql;

import static io.loglake.sql.SystemSchema.createRow;

import com.google.common.collect.Lists;
import io.loglake.catalog.PrimaryKeys;
import io.loglake.core.table.Column;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.RelationName;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.sql.SchemaDirectory.Schema;
import io.loglake.sql.SystemSchema.Dependency;
import io.loglake.sql.binder.RelationId;
import io.loglake.sql.binder.ViewDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The system tables of comments, dropped columns, primary keys, and the relations that views read.
 */
final class DescriptionTables {
  private DescriptionTables() {}

  static void defineTables(SystemSchema systemSchema) {
    systemSchema.defineTable(
        "comments",
        "object_oid oid, is_schema bool, column_number int4, description text",
        Dependency.DEFINITIONS,
        DescriptionTables::streamComments);
    systemSchema.defineTable(
        "view_dependencies",
        "view_oid oid, relation_oid oid",
        Dependency.DEFINITIONS,
        DescriptionTables::streamDependencies);
    systemSchema.defineTable(
        "dropped_columns",
        "table_oid oid, ordinal_position int4, type_oid oid",
        Dependency.DEFINITIONS,
        environment ->
            environment.listAccessibleTables().stream()
                .flatMap(table -> streamDroppedColumns(table.getDefinition())));
    systemSchema.defineTable(
        "primary_keys",
        "schema_name text, table_name text, constraint_name text, column_names text[], column_numbers int4[], table_oid oid, index_oid oid",
        Dependency.DEFINITIONS,
        environment ->
            environment.listAccessibleTables().stream()
                .flatMap(table -> streamKeys(environment.getPrivileges(), table.getDefinition())));
  }

  /** Omits a key with a column whose name {@code viewer} may not see. */
  private static Stream<List<@Nullable Object>> streamKeys(
      Privileges viewer, TableDefinition table) {
    RelationName name = viewer.parseCatalogName(table.name());
    IntPredicate columnFilter = viewer.createColumnFilter(RelationId.ofTable(table.tableId()));
    return PrimaryKey.findKey(table).stream()
        .map(PrimaryKey::columns)
        .filter(columns -> columns.stream().mapToInt(Column::fieldId).allMatch(columnFilter))
        .map(
            columns ->
                createRow(
                    name.schemaName(),
                    name.name(),
                    PrimaryKeys.getConstraintName(table, name),
                    columns.stream().map(Column::name).toList(),
                    columns.stream()
                        .map(column -> table.schema().getColumnIndex(column.fieldId()) + 1L)
                        .toList(),
                    CatalogTables.computeOid(table.tableId()),
                    CatalogTables.computeIndexOid(table.tableId())));
  }

  private static Stream<List<@Nullable Object>> streamDroppedColumns(TableDefinition table) {
    List<Column> columns = table.schema().columns();
    return IntStream.range(0, columns.size())
        .filter(index -> columns.get(index).isDropped())
        .mapToObj(index -> createRow(CatalogTables.computeOid(table.tableId()), index + 1, 0));
  }

  private static Stream<List<@Nullable Object>> streamComments(StatementEnvironment environment) {
    Privileges viewer = environment.getPrivileges();
    CatalogReader catalog = viewer.getCatalog();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Schema schema : PrivilegeTables.streamListedSchemas(viewer).toList()) {
      long oid = PrivilegeTables.computeSchemaOid(catalog, schema.name());
      Comments.findComment(catalog, schema)
          .ifPresent(text -> rows.add(createRow(oid, true, 0, text)));
    }
    for (TableSnapshot table : environment.listAccessibleTables()) {
      TableDefinition definition = table.getDefinition();
      addComments(
          viewer,
          RelationId.ofTable(definition.tableId()),
          Lists.transform(
              definition.schema().columns(),
              column ->
                  column.isDropped() ? OptionalInt.empty() : OptionalInt.of(column.fieldId())),
          rows);
    }
    for (ViewDefinition view : environment.listAccessibleViews()) {
      addComments(
          viewer,
          RelationId.ofView(view.viewId()),
          Lists.transform(view.columns(), column -> OptionalInt.of(column.fieldId())),
          rows);
    }
    return rows.stream();
  }

  /** {@code fieldIds} has an element for each column number, which is empty for a dropped one. */
  private static void addComments(
      Privileges viewer,
      RelationId relation,
      List<OptionalInt> fieldIds,
      List<List<@Nullable Object>> rows) {
    long oid = CatalogTables.computeOid(relation);
    IntPredicate columnFilter = viewer.createColumnFilter(relation);
    Comments.findComment(viewer.getCatalog(), relation)
        .ifPresent(text -> rows.add(createRow(oid, false, 0, text)));
    for (int index = 0; index < fieldIds.size(); index++) {
      int columnNumber = index + 1;
      fieldIds.get(index).stream()
          .filter(columnFilter)
          .boxed()
          .flatMap(fieldId -> Comments.findComment(viewer.getCatalog(), relation, fieldId).stream())
          .forEach(text -> rows.add(createRow(oid, false, columnNumber, text)));
    }
  }

  private static Stream<List<@Nullable Object>> streamDependencies(
      StatementEnvironment environment) {
    Map<Long, ViewDefinition> queriesByOid = new LinkedHashMap<>();
    environment
        .listAccessibleViews()
        .forEach(view -> queriesByOid.put(CatalogTables.computeOid(view), view));
    for (TableSnapshot table : environment.listAccessibleTables()) {
      long tableId = table.getDefinition().tableId();
      MaterializedViews.findQuery(environment.getPrivileges().getCatalog(), tableId)
          .ifPresent(query -> queriesByOid.put(CatalogTables.computeOid(tableId), query));
    }
    return queriesByOid.entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().dependencies().stream()
                    .map(
                        dependency ->
                            createRow(
                                entry.getKey(),
                                CatalogTables.computeOid(dependency.getRelationId()))));
  }
}
