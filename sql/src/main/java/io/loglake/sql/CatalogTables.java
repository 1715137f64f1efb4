package io.loglake.sql;

import static io.loglake.sql.SystemSchema.createRow;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.type.DataType;
import io.loglake.core.type.PostgresType;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.sql.SystemSchema.Dependency;
import io.loglake.sql.binder.ViewDefinition;
import io.loglake.sql.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system tables that describe relations, their columns and their grants. */
final class CatalogTables {
  /** PostgreSQL gives user objects identifiers from here on. */
  private static final long FIRST_TABLE_OID = 16384;

  /** View identifiers descend from here, so they do not meet those of tables. */
  private static final long LAST_VIEW_OID = Integer.MAX_VALUE;

  /**
   * The columns of {@code system.relations} other than {@code row_count} and {@code size_bytes}.
   */
  private static final Set<Integer> RELATION_DEFINITION_COLUMN_INDEXES =
      Set.of(0, 1, 2, 3, 5, 6, 7);

  private static final int RELATION_SIZE_COLUMN_INDEX = 8;

  private final SystemSchema systemSchema;

  CatalogTables(SystemSchema systemSchema) {
    this.systemSchema = systemSchema;
  }

  void defineRelationTables() {
    systemSchema.defineSource(
        "relations",
        "schema_name text, table_name text, table_oid oid, column_count int4, row_count int8, options text[], is_view bool, definition text, size_bytes int8",
        Dependency.createForDefinitionColumns(RELATION_DEFINITION_COLUMN_INDEXES),
        this::createRelationSource);
    systemSchema.defineTable(
        "columns",
        "schema_name text, table_name text, table_oid oid, column_name text, ordinal_position int4, data_type text, is_nullable bool, is_hidden bool, column_role text, type_oid oid, type_modifier int4",
        Dependency.DEFINITIONS,
        this::streamColumns);
  }

  void defineGrantTables() {
    systemSchema.defineTable(
        "write_grants",
        "user_name text, table_name text, privilege text",
        Dependency.DEFINITIONS,
        CatalogTables::streamWriteGrants);
    systemSchema.defineTable(
        "grants",
        "user_name text, table_name text, table_oid oid",
        Dependency.DEFINITIONS,
        CatalogTables::streamGrants);
  }

  /** Lists the tables' files only for a plan that reads {@code size_bytes}. */
  private Relation.Source createRelationSource(
      StatementEnvironment environment, List<ColumnReference> outputs) {
    return new Relation.Source(
        outputs,
        1000,
        true,
        indexes ->
            Relation.createSource(
                    outputs,
                    1000,
                    true,
                    () ->
                        streamRelations(environment, indexes.contains(RELATION_SIZE_COLUMN_INDEX))
                            .iterator())
                .opener()
                .apply(indexes));
  }

  /** The figures of a table are NULL during its replay, so that clients' listings still work. */
  private Stream<List<@Nullable Object>> streamRelations(
      StatementEnvironment environment, boolean includesSizes) {
    return Stream.concat(
        streamTables(environment)
            .map(
                table -> {
                  TableDefinition definition = table.getDefinition();
                  boolean isComplete = !ReplayCheck.isIncomplete(environment, table);
                  return createRow(
                      "public",
                      definition.name(),
                      computeOid(definition.tableId()),
                      definition.schema().columns().size() - Column.HIDDEN_COLUMNS.size(),
                      isComplete ? table.getRowCount() : null,
                      definition.options().isEmpty()
                          ? null
                          : definition.options().entrySet().stream()
                              .map(option -> option.getKey() + "=" + option.getValue())
                              .sorted()
                              .toList(),
                      false,
                      null,
                      isComplete && includesSizes
                          ? SystemTables.sumSizeBytes(SystemTables.listFiles(table))
                          : null);
                }),
        streamViews(environment)
            .map(
                view ->
                    createRow(
                        view.schema(),
                        view.name(),
                        view.oid(),
                        view.names().size(),
                        null,
                        null,
                        true,
                        view.definition(),
                        null)));
  }

  /** A user's view or a system table, which clients see as a view. */
  private record View(
      String schema,
      String name,
      long oid,
      List<String> names,
      List<DataType> types,
      @Nullable String definition) {}

  private Stream<View> streamViews(StatementEnvironment environment) {
    return Stream.concat(
        environment.listReadableViews().stream()
            .map(
                view ->
                    new View(
                        "public",
                        view.name(),
                        computeOid(view),
                        view.columns().stream().map(ViewDefinition.ViewColumn::name).toList(),
                        view.columns().stream().map(ViewDefinition.ViewColumn::type).toList(),
                        view.queryText())),
        systemSchema.getTables().entrySet().stream()
            .map(
                entry ->
                    new View(
                        "system",
                        entry.getKey(),
                        entry.getValue().oid(),
                        entry.getValue().names(),
                        entry.getValue().types(),
                        null)));
  }

  /** A restricted user sees only its own grants. */
  private static Stream<List<@Nullable Object>> streamWriteGrants(
      StatementEnvironment environment) {
    UserAccount viewer = environment.getUser();
    return environment.listAccounts().stream()
        .filter(user -> viewer.isAdmin() || viewer.name().equals(user.name()))
        .flatMap(
            user ->
                user.writeGrants().stream()
                    .flatMap(
                        grant ->
                            environment.findTableName(grant.tableId()).stream()
                                .map(
                                    tableName ->
                                        createRow(
                                            user.name(), tableName, grant.privilege().name()))));
  }

  private static Stream<List<@Nullable Object>> streamGrants(StatementEnvironment environment) {
    List<TableDefinition> readableTables =
        streamTables(environment).map(TableSnapshot::getDefinition).toList();
    List<ViewDefinition> views = environment.listReadableViews();
    UserAccount viewer = environment.getUser();
    return environment.listAccounts().stream()
        .filter(
            user ->
                user.isRestricted()
                    && (!viewer.isRestricted() || viewer.name().equals(user.name())))
        .flatMap(
            user ->
                Stream.concat(
                    readableTables.stream()
                        .filter(table -> user.canReadTable(table.tableId()))
                        .map(
                            table ->
                                createRow(user.name(), table.name(), computeOid(table.tableId()))),
                    views.stream()
                        .filter(view -> user.canReadView(view.viewId()))
                        .map(view -> createRow(user.name(), view.name(), computeOid(view)))));
  }

  private Stream<List<@Nullable Object>> streamColumns(StatementEnvironment environment) {
    return Stream.concat(
        streamTables(environment)
            .map(TableSnapshot::getDefinition)
            .flatMap(
                table ->
                    IntStream.range(0, table.schema().columns().size())
                        .filter(index -> !table.schema().columns().get(index).isDropped())
                        .mapToObj(index -> describeColumn(table, index))),
        streamViews(environment)
            .flatMap(
                view ->
                    IntStream.range(0, view.names().size())
                        .mapToObj(index -> describeColumn(view, index))));
  }

  private static List<@Nullable Object> describeColumn(View view, int index) {
    DataType type = view.types().get(index);
    return createRow(
        view.schema(),
        view.name(),
        view.oid(),
        view.names().get(index),
        index + 1,
        type.toString(),
        true,
        false,
        null,
        PostgresType.getOid(type),
        PostgresType.getModifier(type));
  }

  private static List<@Nullable Object> describeColumn(TableDefinition table, int index) {
    TableSchema schema = table.schema();
    Column column = schema.columns().get(index);
    List<String> roles = new ArrayList<>();
    if (column.fieldId() == schema.timeFieldId()) {
      roles.add("time_column");
    }
    if (schema.partitionFieldIds().contains(column.fieldId())) {
      roles.add("partition_by");
    }
    if (column.fieldId() == schema.bucketFieldId()) {
      roles.add("bucket_by");
    }
    if (column.path() != null) {
      roles.add("path " + column.path());
    }
    return createRow(
        "public",
        table.name(),
        computeOid(table.tableId()),
        column.name(),
        index + 1,
        column.type().toString(),
        column.nullable(),
        column.isHidden(),
        roles.isEmpty() ? null : String.join(", ", roles),
        PostgresType.getOid(column.type()),
        PostgresType.getModifier(column.type()));
  }

  private static Stream<TableSnapshot> streamTables(StatementEnvironment environment) {
    return environment.listReadableTables().stream();
  }

  /**
   * Table ids have up to 52 bits, and an OID must fit in 31. A restore advances the ids by a
   * multiple of a billion; a modulus of the golden ratio times that keeps the resulting ranges
   * apart.
   */
  static long computeOid(long tableId) {
    return FIRST_TABLE_OID + tableId % 1_618_033_989L;
  }

  static long computeOid(ViewDefinition view) {
    return LAST_VIEW_OID - view.viewId();
  }
}
