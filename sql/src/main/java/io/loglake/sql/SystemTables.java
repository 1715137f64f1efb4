package io.loglake.sql;

import static io.loglake.sql.SystemSchema.createRow;

import io.loglake.catalog.Catalog;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.RelationName;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.engine.memory.Cancellation;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.sql.SystemSchema.Dependency;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.parser.StatementParser;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of the schema {@code system}. Their rows are read when a plan opens them. */
final class SystemTables {
  private static final int RECENT_QUERY_COUNT = 10;
  private static final String QUERY_COLUMNS =
      "query_id text, user_name text, sql_text text, state text, snapshot_id int8, elapsed_ms int8, cpu_ms int8, rows_scanned int8, files_scanned int8, remote_bytes int8, "
          + "started_at timestamptz, cache_hits int8, cache_misses int8, error_code text, error_message text, node_id text, pid int4";

  /** {@code table_name}, {@code table_oid} and {@code options} of {@code system.tables}. */
  private static final Set<Integer> TABLE_DEFINITION_COLUMN_INDEXES = Set.of(0, 1, 8);

  private final Catalog catalog;
  private final SystemSchema schema = new SystemSchema();

  SystemTables(
      Catalog catalog,
      ObjectStore objectStore,
      ClusterSessions sessions,
      Supplier<IngestControl> ingest) {
    this.catalog = catalog;
    CatalogTables catalogTables = new CatalogTables(schema);
    defineContentTables();
    catalogTables.defineRelationTables();
    schema.defineTable(
        "keywords",
        "word text",
        Dependency.NONE,
        _ -> StatementParser.listReservedWords().stream().map(word -> createRow(word)));
    defineClusterTables(objectStore, sessions, ingest);
    defineQueryTable("recent_queries", sessions, RECENT_QUERY_COUNT);
    PrivilegeTables.defineGrantTables(schema);
    schema.defineTable(
        "cursors",
        "name text",
        Dependency.NONE,
        environment -> environment.listCursorNames().stream().map(name -> createRow(name)));
    PrivilegeTables.defineRoleTables(schema);
    DescriptionTables.defineTables(schema);
    QueryLogTable.defineTable(schema, QUERY_COLUMNS, sessions::findQueryLog);
  }

  private void defineContentTables() {
    schema.defineTable(
        "snapshots",
        "table_name text, snapshot_id int8, committed_at timestamptz, operation text, row_count int8, file_count int8, metadata_bytes int8",
        this::streamSnapshots);
    schema.defineTable(
        "source_offsets",
        "table_name text, source_partition int4, next_offset int8, topic_id text",
        Dependency.CONTENTS.withReplayCheck(),
        environment ->
            environment.listReadableTables().stream()
                .flatMap(
                    table ->
                        new TreeMap<>(table.getSourcePositions())
                            .entrySet().stream()
                                .map(
                                    entry ->
                                        createRow(
                                            table.getDefinition().name(),
                                            entry.getKey(),
                                            table.getVisibleOffset(entry.getKey()),
                                            entry.getValue().topicId()))));
    schema.defineTable(
        "files",
        "table_name text, path text, compaction_level int4, row_count int8, size_bytes int8, bucket_start int4, bucket_end int4, min_time timestamp, max_time timestamp, segment_bytes int8",
        Dependency.CONTENTS.withReplayCheck(),
        environment ->
            environment.listReadableTables().stream()
                .flatMap(
                    table ->
                        listFiles(table).stream()
                            .map(
                                file ->
                                    createRow(
                                        table.getDefinition().name(),
                                        file.path(),
                                        file.level(),
                                        table.getKeyState().countLiveRows(file),
                                        file.sizeBytes(),
                                        file.buckets().start(),
                                        file.buckets().end(),
                                        toTimestamp(file.times().minMillis()),
                                        toTimestamp(file.times().maxMillis()),
                                        (long) file.segmentBytes()))));
    schema.defineTable(
        "tables",
        "table_name text, table_oid oid, row_count int8, file_count int8, size_bytes int8, rejected_count int8, last_commit_at timestamptz, max_time timestamp, options map",
        Dependency.createForDefinitionColumns(TABLE_DEFINITION_COLUMN_INDEXES).withReplayCheck(),
        environment -> streamTableSummaries(environment.listReadableTables()));
  }

  private void defineClusterTables(
      ObjectStore objectStore, ClusterSessions sessions, Supplier<IngestControl> ingest) {
    defineQueryTable("queries", sessions, Integer.MAX_VALUE);
    schema.defineTable(
        "nodes",
        "node_id text, role text, zone text, state text, address text, core_count int4, version text,"
            + " supported_cluster_version int4, active_cluster_version int4",
        Dependency.NONE,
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
                                        node.coreCount(),
                                        node.findReleaseNumber(),
                                        node.getLatestClusterVersion(),
                                        ClusterVersion.getActive()))));
    schema.defineTable(
        "users",
        "user_name text, role text, query_limit int4, time_limit_ms int8, memory_limit_bytes int8",
        Dependency.DEFINITIONS,
        environment ->
            environment.listAccounts().stream()
                .filter(UserAccount::canLogIn)
                .map(
                    user ->
                        createRow(
                            user.name(),
                            new Privileges(environment.getPrivileges().getCatalog(), user)
                                .getRoleName(),
                            user.maxConcurrentQueries() == 0 ? null : user.maxConcurrentQueries(),
                            user.timeLimitMillis() == 0 ? null : user.timeLimitMillis(),
                            user.memoryLimitBytes() == 0 ? null : user.memoryLimitBytes())));
    schema.defineTable(
        "settings",
        "name text, setting text",
        Dependency.NONE,
        environment ->
            SessionParameters.listNames().stream()
                .map(
                    name ->
                        createRow(
                            SessionParameters.getDisplayName(name),
                            environment.getParameter(name))));
    schema.defineTable(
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
    schema.defineSource(
        "rejected_records",
        "table_name text, source_partition int4, source_offset int8, reason text, payload bytea, arrival_time timestamptz",
        Dependency.CONTENTS.withReplayCheck(),
        (environment, outputs) ->
            new Relation.Source(
                outputs,
                1000,
                false,
                indexes ->
                    new RejectedRecordStream(
                        objectStore,
                        environment.readRejectedRecordTables(),
                        environment.getPrivileges()::canReadRejectedContent,
                        indexes,
                        Cancellation.CONTEXT.get())));
  }

  private void defineQueryTable(String name, ClusterSessions sessions, int maxFinishedCount) {
    schema.defineTable(
        name,
        QUERY_COLUMNS,
        Dependency.NONE,
        environment ->
            sessions
                .listQueries(maxFinishedCount, environment::reserveMemory)
                .map(query -> describeQuery(query, environment)));
  }

  Optional<BoundQuery> findTable(
      String name, ColumnAllocator allocator, StatementEnvironment environment) {
    return schema.findTable(name, allocator, environment);
  }

  /**
   * Lists the commits up to the statement's snapshot, or all of them if the session is pinned to an
   * earlier one.
   */
  private Stream<List<@Nullable Object>> streamSnapshots(StatementEnvironment environment) {
    long lastSnapshotId =
        environment.isSnapshotPinned() ? Long.MAX_VALUE : environment.getSnapshot().getSnapshotId();
    return filterByTable(environment, catalog.listSnapshots(), Catalog.SnapshotSummary::tableId)
        .filter(commit -> commit.snapshotId() <= lastSnapshotId)
        .filter(commit -> !RelationName.isTemporaryRelation(commit.tableName()))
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

  private Stream<List<@Nullable Object>> streamTableSummaries(List<TableSnapshot> snapshots) {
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
                  CatalogTables.computeOid(table.getDefinition().tableId()),
                  table.getRowCount(),
                  files.size(),
                  sumSizeBytes(files),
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

  /**
   * A read-only user sees the text and the error message of its own queries only. A restricted user
   * sees counters only of its own queries that read no hidden value.
   */
  private static List<@Nullable Object> describeQuery(
      QueryRegistry.QuerySummary query, StatementEnvironment environment) {
    UserAccount viewer = environment.getEffectiveUser();
    boolean isOwnQuery = viewer.getIdentity().equals(query.getUser());
    boolean showsText = viewer.isAdmin() || isOwnQuery;
    boolean showsCounts = !environment.isRestricted() || (isOwnQuery && !query.readsHiddenValues());
    return createRow(
        query.queryId(),
        query.userName(),
        showsText ? query.sqlText() : null,
        query.state(),
        query.snapshotId(),
        query.elapsedMillis(),
        showsCounts ? TimeUnit.NANOSECONDS.toMillis(query.getCount(Counter.CPU_NANOS)) : null,
        showsCounts ? query.getCount(Counter.ROWS_SCANNED) : null,
        showsCounts ? query.getCount(Counter.FILES_SCANNED) : null,
        showsCounts ? query.getCount(Counter.REMOTE_BYTES) : null,
        query.startTimeMillis(),
        showsCounts ? query.getCount(Counter.CACHE_HITS) : null,
        showsCounts ? query.getCount(Counter.CACHE_MISSES) : null,
        query.errorCode(),
        showsText ? query.errorMessage() : null,
        query.nodeId(),
        query.processId());
  }

  /** Keeps the rows about tables that the user may read. Names are reused, and ids are not. */
  private static <T> Stream<T> filterByTable(
      StatementEnvironment environment, List<T> rows, ToLongFunction<T> tableId) {
    if (!environment.isRestricted()) {
      return rows.stream();
    }
    Privileges reader = environment.getPrivileges();
    return rows.stream().filter(row -> reader.canReadTable(tableId.applyAsLong(row)));
  }

  static long sumSizeBytes(List<DataFile> files) {
    return files.stream().mapToLong(DataFile::sizeBytes).sum();
  }

  static List<DataFile> listFiles(TableSnapshot table) {
    return table.findFiles(BucketRange.ALL, TimeRange.ALL);
  }

  private static @Nullable Long toTimestamp(long timeMillis) {
    return timeMillis == Long.MIN_VALUE ? null : timeMillis;
  }
}
