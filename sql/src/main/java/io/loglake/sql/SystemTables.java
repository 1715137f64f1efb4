package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.type.PostgresType;
import io.loglake.engine.Cancellation;
import io.loglake.engine.QueryContext.Counter;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.binder.ViewDefinition;
import io.loglake.sql.parser.StatementParser;
import io.loglake.sql.parser.TypeNames;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.Relation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of the schema {@code system}. Their rows are read when a plan opens them. */
final class SystemTables {
  /** PostgreSQL gives user objects identifiers from here on. */
  private static final long FIRST_TABLE_OID = 16384;

  /** View identifiers descend from here, so they do not meet those of tables. */
  private static final long LAST_VIEW_OID = Integer.MAX_VALUE;

  private static final long FIRST_SYSTEM_TABLE_OID = 12001;
  private static final int RECENT_QUERY_COUNT = 10;

  private final Catalog catalog;
  private final Map<String, Table> tables = new LinkedHashMap<>();

  private record Table(
      long oid,
      List<String> names,
      List<DataType> types,
      BiFunction<StatementEnvironment, List<ColumnReference>, Relation> source) {}

  SystemTables(
      Catalog catalog,
      ObjectStore objectStore,
      ClusterSessions sessions,
      UserDirectory users,
      Supplier<IngestControl> ingest) {
    this.catalog = catalog;
    defineCatalogTables();
    defineClusterTables(objectStore, sessions, users, ingest);
    defineQueryTable("recent_queries", sessions, RECENT_QUERY_COUNT);
    defineTable(
        "write_grants",
        "user_name text, table_name text, privilege text",
        environment -> streamWriteGrants(environment, users));
    defineTable(
        "grants",
        "user_name text, table_name text, table_oid oid",
        environment -> streamGrants(environment, users));
    defineTable(
        "cursors",
        "name text",
        environment -> environment.listCursorNames().stream().map(name -> createRow(name)));
  }

  private void defineCatalogTables() {
    defineTable(
        "snapshots",
        "table_name text, snapshot_id int8, committed_at timestamptz, operation text, row_count int8, file_count int8, metadata_bytes int8",
        this::streamSnapshots);
    defineTable(
        "source_offsets",
        "table_name text, source_partition int4, next_offset int8, topic_id text",
        environment ->
            environment.readTableContents().stream()
                .flatMap(
                    table ->
                        new TreeMap<>(table.getSourcePositions())
                            .entrySet().stream()
                                .map(
                                    entry ->
                                        createRow(
                                            table.getDefinition().name(),
                                            entry.getKey(),
                                            entry.getValue().nextOffset(),
                                            entry.getValue().topicId()))));
    defineTable(
        "files",
        "table_name text, path text, compaction_level int4, row_count int8, size_bytes int8, bucket_start int4, bucket_end int4, min_time timestamp, max_time timestamp",
        environment ->
            environment.readTableContents().stream()
                .flatMap(
                    table ->
                        listFiles(table).stream()
                            .map(
                                file ->
                                    createRow(
                                        table.getDefinition().name(),
                                        file.path(),
                                        file.level(),
                                        file.rowCount(),
                                        file.sizeBytes(),
                                        file.buckets().start(),
                                        file.buckets().end(),
                                        toTimestamp(file.times().minMillis()),
                                        toTimestamp(file.times().maxMillis())))));
    defineTable(
        "tables",
        "table_name text, table_oid oid, row_count int8, file_count int8, size_bytes int8, rejected_count int8, last_commit_at timestamptz, max_time timestamp, options map",
        this::streamTableSummaries);
    defineTable(
        "relations",
        "schema_name text, table_name text, table_oid oid, column_count int4, row_count int8, options text[], is_view bool, definition text",
        this::streamRelations);
    defineTable(
        "columns",
        "schema_name text, table_name text, table_oid oid, column_name text, ordinal_position int4, data_type text, is_nullable bool, is_hidden bool, column_role text, type_oid oid, type_modifier int4",
        this::streamColumns);
    defineTable(
        "keywords",
        "word text",
        _ -> StatementParser.listReservedWords().stream().map(word -> createRow(word)));
  }

  private void defineClusterTables(
      ObjectStore objectStore,
      ClusterSessions sessions,
      UserDirectory users,
      Supplier<IngestControl> ingest) {
    defineQueryTable("queries", sessions, Integer.MAX_VALUE);
    defineTable(
        "nodes",
        "node_id text, role text, zone text, state text, address text, core_count int4",
        _ ->
            catalog.getNodes().stream()
                .flatMap(
                    node ->
                        node.roles().stream()
                            .sorted()
                            .map(
                                role ->
                                    createRow(
                                        node.nodeId(),
                                        role,
                                        node.zone(),
                                        node.state(),
                                        node.rpcAddress(),
                                        node.coreCount()))));
    defineTable(
        "users",
        "user_name text, role text, query_limit int4, time_limit_ms int8, memory_limit_bytes int8",
        _ ->
            users.listAccounts().stream()
                .map(
                    user ->
                        createRow(
                            user.name(),
                            user.getRoleName(),
                            user.maxConcurrentQueries() == 0 ? null : user.maxConcurrentQueries(),
                            user.timeLimitMillis() == 0 ? null : user.timeLimitMillis(),
                            user.memoryLimitBytes() == 0 ? null : user.memoryLimitBytes())));
    defineTable(
        "settings",
        "name text, setting text",
        environment ->
            SessionParameters.listNames().stream()
                .map(
                    name ->
                        createRow(
                            SessionParameters.getDisplayName(name),
                            environment.getParameter(name))));
    defineTable(
        "ingest_partitions",
        "table_name text, source_partition int4, writer_ids text, next_offset int8, end_offset int8, lag_records int8, state text, error text",
        environment ->
            filterByTable(
                    environment, ingest.get().listPartitions(), partition -> partition.tableId())
                .map(
                    partition ->
                        createRow(
                            partition.tableName(),
                            partition.partition(),
                            String.join(",", partition.writerIds()),
                            partition.nextOffset(),
                            partition.endOffset(),
                            partition.lagRecords(),
                            partition.state(),
                            partition.error())));
    defineSource(
        "rejected_records",
        "table_name text, source_partition int4, source_offset int8, reason text, payload bytea, arrival_time timestamptz",
        (environment, outputs) ->
            new Relation.Source(
                outputs,
                1000,
                false,
                indexes ->
                    new RejectedRecordStream(
                        objectStore,
                        environment.readTableContents(),
                        indexes,
                        Cancellation.CONTEXT.get())));
  }

  private void defineQueryTable(String name, ClusterSessions sessions, int maxFinishedCount) {
    defineTable(
        name,
        "query_id text, user_name text, sql_text text, state text, snapshot_id int8, elapsed_ms int8, cpu_ms int8, rows_scanned int8, files_scanned int8, remote_bytes int8, "
            + "started_at timestamptz, cache_hits int8, cache_misses int8, error_code text, error_message text, node_id text, pid int4",
        environment ->
            sessions.listQueries(maxFinishedCount, environment::reserveMemory).stream()
                .map(query -> describeQuery(query, environment.getUser())));
  }

  Optional<BoundQuery> findTable(
      String name, ColumnAllocator allocator, StatementEnvironment environment) {
    return Optional.ofNullable(tables.get(name))
        .map(
            table -> {
              List<ColumnReference> outputs =
                  table.types().stream().map(allocator::createColumn).toList();
              return new BoundQuery(
                  table.source().apply(environment, outputs), table.names(), outputs);
            });
  }

  private void defineTable(
      String name,
      String columns,
      Function<StatementEnvironment, Stream<List<@Nullable Object>>> rows) {
    defineSource(
        name,
        columns,
        (environment, outputs) ->
            Relation.createSource(outputs, 1000, true, () -> rows.apply(environment).iterator()));
  }

  private void defineSource(
      String name,
      String columns,
      BiFunction<StatementEnvironment, List<ColumnReference>, Relation> source) {
    List<String[]> pairs = Stream.of(columns.split(", ")).map(column -> column.split(" ")).toList();
    tables.put(
        name,
        new Table(
            FIRST_SYSTEM_TABLE_OID + tables.size(),
            pairs.stream().map(pair -> pair[0]).toList(),
            pairs.stream().map(pair -> TypeNames.resolveType(pair[1])).toList(),
            source));
  }

  /**
   * Lists the commits up to the statement's snapshot, or all of them if the session is pinned to an
   * earlier one.
   */
  private Stream<List<@Nullable Object>> streamSnapshots(StatementEnvironment environment) {
    long lastSnapshotId =
        environment.getParameters().getSnapshotId().isPresent()
            ? Long.MAX_VALUE
            : environment.getSnapshot().getSnapshotId();
    return filterByTable(environment, catalog.listSnapshots(), Catalog.SnapshotSummary::tableId)
        .filter(commit -> commit.snapshotId() <= lastSnapshotId)
        .map(
            commit ->
                createRow(
                    commit.tableName(),
                    commit.snapshotId(),
                    commit.committedAtMillis(),
                    commit.operation(),
                    commit.rowCount(),
                    commit.fileCount(),
                    commit.metadataBytes()));
  }

  private Stream<List<@Nullable Object>> streamTableSummaries(StatementEnvironment environment) {
    List<TableSnapshot> snapshots = environment.readTableContents();
    Set<Long> versions =
        snapshots.stream().map(TableSnapshot::getVersion).collect(Collectors.toSet());
    Map<Long, Long> commitTimeBySnapshotId =
        catalog.listSnapshots().stream()
            .filter(commit -> versions.contains(commit.snapshotId()))
            .collect(
                Collectors.toMap(
                    Catalog.SnapshotSummary::snapshotId,
                    Catalog.SnapshotSummary::committedAtMillis,
                    Math::max));
    return snapshots.stream()
        .map(
            table -> {
              List<DataFile> files = listFiles(table);
              return createRow(
                  table.getDefinition().name(),
                  computeOid(table.getDefinition().tableId()),
                  table.getRowCount(),
                  files.size(),
                  files.stream().mapToLong(DataFile::sizeBytes).sum(),
                  table.getRejectedFiles().stream().mapToLong(DataFile::rowCount).sum(),
                  commitTimeBySnapshotId.get(table.getVersion()),
                  toTimestamp(
                      files.stream()
                          .mapToLong(file -> file.times().maxMillis())
                          .max()
                          .orElse(Long.MIN_VALUE)),
                  new TreeMap<>(table.getDefinition().options()));
            });
  }

  private Stream<List<@Nullable Object>> streamRelations(StatementEnvironment environment) {
    return Stream.concat(
        streamTables(environment)
            .map(
                table -> {
                  TableDefinition definition = table.getDefinition();
                  return createRow(
                      "public",
                      definition.name(),
                      computeOid(definition.tableId()),
                      definition.schema().columns().size() - Column.HIDDEN_COLUMNS.size(),
                      table.getRowCount(),
                      definition.options().isEmpty()
                          ? null
                          : definition.options().entrySet().stream()
                              .map(option -> option.getKey() + "=" + option.getValue())
                              .sorted()
                              .toList(),
                      false,
                      null);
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
                        view.definition())));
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
        tables.entrySet().stream()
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
      StatementEnvironment environment, UserDirectory users) {
    UserAccount viewer = environment.getUser();
    CatalogSnapshot snapshot = environment.getSnapshot();
    return users.listAccounts().stream()
        .filter(user -> viewer.isAdmin() || viewer.name().equals(user.name()))
        .flatMap(
            user ->
                user.writeGrants().stream()
                    .flatMap(
                        grant ->
                            snapshot.findTable(grant.tableId()).stream()
                                .map(
                                    table ->
                                        createRow(
                                            user.name(),
                                            table.getDefinition().name(),
                                            grant.privilege().name()))));
  }

  private static Stream<List<@Nullable Object>> streamGrants(
      StatementEnvironment environment, UserDirectory users) {
    List<TableDefinition> readableTables =
        streamTables(environment).map(TableSnapshot::getDefinition).toList();
    List<ViewDefinition> views = environment.listReadableViews();
    UserAccount viewer = environment.getUser();
    return users.listAccounts().stream()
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

  /** A read-only user sees the text and the error message of its own queries only. */
  private static List<@Nullable Object> describeQuery(
      QueryRegistry.QuerySummary query, UserAccount viewer) {
    boolean showsText = viewer.isAdmin() || viewer.getIdentity().equals(query.getUser());
    return createRow(
        query.queryId(),
        query.userName(),
        showsText ? query.sqlText() : null,
        query.state(),
        query.snapshotId(),
        query.elapsedMillis(),
        TimeUnit.NANOSECONDS.toMillis(query.getCount(Counter.CPU_NANOS)),
        query.getCount(Counter.ROWS_SCANNED),
        query.getCount(Counter.FILES_SCANNED),
        query.getCount(Counter.REMOTE_BYTES),
        query.startTimeMillis(),
        query.getCount(Counter.CACHE_HITS),
        query.getCount(Counter.CACHE_MISSES),
        query.errorCode(),
        showsText ? query.errorMessage() : null,
        query.nodeId(),
        query.processId());
  }

  private static Stream<TableSnapshot> streamTables(StatementEnvironment environment) {
    return environment.listReadableTables().stream();
  }

  /** Keeps the rows about tables that the user may read. Names are reused, and ids are not. */
  private static <T> Stream<T> filterByTable(
      StatementEnvironment environment, List<T> rows, ToLongFunction<T> tableId) {
    UserAccount reader = environment.getUser();
    return rows.stream().filter(row -> reader.canReadTable(tableId.applyAsLong(row)));
  }

  private static List<DataFile> listFiles(TableSnapshot table) {
    return table.findFiles(BucketRange.ALL, TimeRange.ALL);
  }

  private static @Nullable Long toTimestamp(long timeMillis) {
    return timeMillis == Long.MIN_VALUE ? null : timeMillis;
  }

  /** Boxes Java values as {@code Vectors} defines. */
  private static List<@Nullable Object> createRow(@Nullable Object... values) {
    return Stream.of(values)
        .<@Nullable Object>map(
            value ->
                switch (value) {
                  case Integer number -> number.longValue();
                  case Boolean flag -> flag ? 1L : 0L;
                  case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
                  case null, default -> value;
                })
        .toList();
  }

  /** Table ids have up to 52 bits, and an OID must fit in 31. */
  static long computeOid(long tableId) {
    return FIRST_TABLE_OID + tableId % 1_999_999_973L;
  }

  static long computeOid(ViewDefinition view) {
    return LAST_VIEW_OID - view.viewId();
  }
}
