package io.loglake.sql;

import static io.loglake.sql.SystemSchema.createRow;

import io.loglake.core.table.Column;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.RelationName;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.type.DataType;
import io.loglake.core.type.PostgresType;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.sql.SystemSchema.Dependency;
import io.loglake.sql.binder.RelationId;
import io.loglake.sql.binder.ViewDefinition;
import io.loglake.sql.binder.ViewDefinition.ViewColumn;
import io.loglake.sql.parser.TableReference;
import io.loglake.sql.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system tables that describe relations and their columns. */
final class CatalogTables {
  /** PostgreSQL gives user objects identifiers from here on. */
  private static final long FIRST_TABLE_OID = 16384;

  private static final long FIRST_INDEX_OID = 1_650_000_000L;

  /** View identifiers descend from here, so they do not meet those of tables. */
  private static final long LAST_VIEW_OID = Integer.MAX_VALUE;

  /**
   * The columns of {@code system.relations} other than {@code row_count} and {@code size_bytes}.
   */
  private static final Set<Integer> RELATION_DEFINITION_COLUMN_INDEXES =
      Set.of(0, 1, 2, 3, 5, 6, 7, 9, 10, 11, 12, 13, 14);

  private static final int RELATION_DEFINITION_COLUMN_INDEX = 7;
  private static final int RELATION_SIZE_COLUMN_INDEX = 8;
  private static final int RELATION_ACL_COLUMN_INDEX = 14;

  private final SystemSchema systemSchema;

  CatalogTables(SystemSchema systemSchema) {
    this.systemSchema = systemSchema;
  }

  void defineRelationTables() {
    systemSchema.defineSource(
        "relations",
        "schema_name text, table_name text, table_oid oid, column_count int4, row_count int8, options text[], is_view bool, definition text, size_bytes int8, "
            + "schema_oid oid, owner_name text, owner_oid oid, is_visible bool, is_materialized bool, acl text[]",
        Dependency.createForDefinitionColumns(RELATION_DEFINITION_COLUMN_INDEXES),
        this::createRelationSource);
    systemSchema.defineTable(
        "columns",
        "schema_name text, table_name text, table_oid oid, column_name text, ordinal_position int4, data_type text, is_nullable bool, is_hidden bool, column_role text, type_oid oid, type_modifier int4",
        Dependency.DEFINITIONS,
        this::streamColumns);
  }

  /**
   * Computes {@code size_bytes}, {@code definition} and {@code acl} only for a plan that reads
   * them.
   */
  private Relation.Source createRelationSource(
      StatementEnvironment environment, List<ColumnReference> outputs) {
    return new Relation.Source(
        outputs,
        1000,
        true,
        (indexes, predicate) ->
            Relation.createSource(
                    outputs, 1000, true, () -> streamRelations(environment, indexes).iterator())
                .opener()
                .apply(indexes, predicate));
  }

  /** The figures of a table are NULL during its replay, so that clients' listings still work. */
  private Stream<List<@Nullable Object>> streamRelations(
      StatementEnvironment environment, List<Integer> columnIndexes) {
    boolean includesSizes = columnIndexes.contains(RELATION_SIZE_COLUMN_INDEX);
    Function<ViewDefinition, @Nullable String> formatter =
        columnIndexes.contains(RELATION_DEFINITION_COLUMN_INDEX)
            ? new ViewTexts(environment)::formatQuery
            : _ -> null;
    Map<Long, List<String>> aclsByOid =
        columnIndexes.contains(RELATION_ACL_COLUMN_INDEX)
            ? AccessControlLists.formatLists(PrivilegeTables.streamWholeRelationGrants(environment))
            : Map.of();
    Privileges viewer = environment.getPrivileges();
    Map<String, Long> roleOids = PrivilegeTables.computeRoleOids(viewer);
    return Stream.concat(
        environment.listAccessibleTables().stream()
            .map(
                table ->
                    describeTable(
                        environment, roleOids, table, includesSizes, formatter, aclsByOid)),
        streamViews(environment)
            .map(
                view ->
                    createRow(
                        view.name().schemaName(),
                        view.name().name(),
                        view.oid(),
                        view.columns().size(),
                        null,
                        null,
                        true,
                        view.definition() instanceof ViewDefinition stored
                            ? formatter.apply(stored)
                            : null,
                        null,
                        computeSchemaOid(viewer, view.name()),
                        view.ownerName(),
                        roleOids.get(view.ownerName()),
                        isVisible(environment, view.name()),
                        false,
                        aclsByOid.get(view.oid()))));
  }

  private static List<@Nullable Object> describeTable(
      StatementEnvironment environment,
      Map<String, Long> roleOids,
      TableSnapshot table,
      boolean includesSize,
      Function<ViewDefinition, @Nullable String> formatter,
      Map<Long, List<String>> aclsByOid) {
    Privileges viewer = environment.getPrivileges();
    TableDefinition definition = table.getDefinition();
    RelationId id = RelationId.ofTable(definition.tableId());
    RelationName name = viewer.parseCatalogName(definition.name());
    String ownerName = Ownership.getOwnerName(viewer.getCatalog(), id);
    Optional<ViewDefinition> query = MaterializedViews.findQuery(viewer.getCatalog(), id.id());
    boolean isComplete = !ReplayCheck.isIncomplete(environment, table);
    return createRow(
        name.schemaName(),
        name.name(),
        computeOid(id),
        definition.schema().columns().size() - Column.HIDDEN_COLUMNS.size(),
        isComplete && viewer.canSelectAnyColumn(definition) ? table.getRowCount() : null,
        definition.options().isEmpty()
            ? null
            : definition.options().entrySet().stream()
                .map(option -> option.getKey() + "=" + option.getValue())
                .sorted()
                .toList(),
        false,
        query.map(formatter).orElse(null),
        isComplete && includesSize && viewer.canSelectAll(id)
            ? SystemTables.sumSizeBytes(SystemTables.listFiles(table))
            : null,
        computeSchemaOid(viewer, name),
        ownerName,
        roleOids.get(ownerName),
        isVisible(environment, name),
        query.isPresent(),
        aclsByOid.get(computeOid(id)));
  }

  private static long computeSchemaOid(Privileges viewer, RelationName name) {
    return PrivilegeTables.computeSchemaOid(viewer.getCatalog(), name.schemaName());
  }

  /** Returns whether the search path resolves the unqualified name to {@code name}. */
  private static boolean isVisible(StatementEnvironment environment, RelationName name) {
    return environment
        .findName(new TableReference(null, name.name()))
        .filter(name::equals)
        .isPresent();
  }

  /** A user's view or a system table, which clients see as a view. */
  private record View(
      RelationName name,
      long oid,
      String ownerName,
      List<ViewColumn> columns,
      IntPredicate columnFilter,
      @Nullable ViewDefinition definition) {}

  private Stream<View> streamViews(StatementEnvironment environment) {
    return Stream.concat(
        environment.listAccessibleViews().stream()
            .map(view -> describeView(environment.getPrivileges(), view)),
        systemSchema.getTables().entrySet().stream()
            .map(entry -> describeSystemTable(entry.getKey(), entry.getValue())));
  }

  private static View describeView(Privileges viewer, ViewDefinition view) {
    RelationId id = RelationId.ofView(view.viewId());
    return new View(
        viewer.parseCatalogName(view.name()),
        computeOid(id),
        Ownership.getOwnerName(viewer.getCatalog(), id),
        view.columns(),
        viewer.createColumnFilter(id),
        view);
  }

  private static View describeSystemTable(String name, SystemSchema.Table table) {
    return new View(
        new RelationName("system", name),
        table.oid(),
        UserDirectory.ADMIN_NAME,
        IntStream.range(0, table.names().size())
            .mapToObj(
                index -> new ViewColumn(index, table.names().get(index), table.types().get(index)))
            .toList(),
        _ -> true,
        null);
  }

  private Stream<List<@Nullable Object>> streamColumns(StatementEnvironment environment) {
    return Stream.concat(
        environment.listAccessibleTables().stream()
            .flatMap(
                table -> streamTableColumns(environment.getPrivileges(), table.getDefinition())),
        streamViews(environment)
            .flatMap(
                view ->
                    IntStream.range(0, view.columns().size())
                        .filter(
                            index -> view.columnFilter().test(view.columns().get(index).fieldId()))
                        .mapToObj(index -> describeColumn(view, index))));
  }

  private static Stream<List<@Nullable Object>> streamTableColumns(
      Privileges viewer, TableDefinition table) {
    RelationName name = viewer.parseCatalogName(table.name());
    IntPredicate columnFilter = viewer.createColumnFilter(RelationId.ofTable(table.tableId()));
    List<Column> columns = table.schema().columns();
    return IntStream.range(0, columns.size())
        .filter(
            index ->
                !columns.get(index).isDropped() && columnFilter.test(columns.get(index).fieldId()))
        .mapToObj(index -> describeColumn(name, table, index));
  }

  private static List<@Nullable Object> describeColumn(View view, int index) {
    DataType type = view.columns().get(index).type();
    return createRow(
        view.name().schemaName(),
        view.name().name(),
        view.oid(),
        view.columns().get(index).name(),
        index + 1,
        type.toString(),
        true,
        false,
        null,
        PostgresType.getOid(type),
        PostgresType.getModifier(type));
  }

  private static List<@Nullable Object> describeColumn(
      RelationName name, TableDefinition table, int index) {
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
    if (PrimaryKey.listColumnNames(table.options()).contains(column.name())) {
      roles.add(PrimaryKey.COLUMNS_OPTION);
    }
    if (column.name().equals(table.options().get(PrimaryKey.SEQUENCE_COLUMN_OPTION))) {
      roles.add(PrimaryKey.SEQUENCE_COLUMN_OPTION);
    }
    if (column.path() != null) {
      roles.add("path " + column.path());
    }
    return createRow(
        name.schemaName(),
        name.name(),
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

  /**
   * Table ids have up to 52 bits, and an OID must fit in 31. A restore advances the ids by a
   * multiple of a billion; a modulus of the golden ratio times that keeps the resulting ranges
   * apart.
   */
  static long computeOid(long tableId) {
    return FIRST_TABLE_OID + tableId % 1_618_033_989L;
  }

  /** Returns the OID of a table's primary key and of its index, between tables and views. */
  static long computeIndexOid(long tableId) {
    return FIRST_INDEX_OID + tableId % 381_966_011L;
  }

  static long computeOid(ViewDefinition view) {
    return computeOid(RelationId.ofView(view.viewId()));
  }

  static long computeOid(RelationId relation) {
    return relation.isView() ? LAST_VIEW_OID - relation.id() : computeOid(relation.id());
  }
}
