package io.loglake.bench.peers;

import com.google.common.collect.ImmutableList;
import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.Condition;
import io.loglake.bench.query.WorkloadQuery.Funnel;
import io.loglake.workload.analysis.AnalysisQuery;
import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.TableProfile;
import io.loglake.workload.sql.SqlRenderer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The systems that LogLake is compared with: how each is installed, tuned and loaded, and its
 * spelling of the queries.
 */
enum PeerSystem {
  DUCKDB("@duckdb/node-api@2.0.1-r.2", SortOrder.WINDOW_USER) {
    @Override
    List<String> getSessionStatements(int threadCount, long memoryBytes) {
      return List.of(
          "SET threads = " + threadCount,
          "SET memory_limit = '%dMiB'".formatted(memoryBytes >> 20));
    }

    @Override
    List<String> getLoadStatements(Path parquetDirectory, SortOrder order, ComparedTable table) {
      String rows =
          "SELECT * EXCLUDE (_source_partition, _source_offset, _arrival_time) REPLACE (%1$s::TIMESTAMP AS %1$s) FROM read_parquet('%2$s/*.parquet')"
              .formatted(table.profile().getRoles().time().name(), parquetDirectory);
      return List.of(
          order == SortOrder.PARQUET
              ? "CREATE VIEW events AS " + rows
              : "CREATE TABLE events AS %s ORDER BY %s, %s"
                  .formatted(
                      rows,
                      order.expandTemplate(
                          "floor((greatest(epoch_ms({time}), {start}) - {start}) / {length})",
                          table),
                      order.getColumns(table)),
          "CREATE TABLE events_markets AS FROM (VALUES %s) AS markets (%s)"
              .formatted(
                  createRenderer().renderRows(TableProfile.MARKETS),
                  String.join(", ", TableProfile.MARKETS.columns())),
          "CHECKPOINT");
    }

    @Override
    SqlRenderer createRenderer() {
      return new DuckDbRenderer();
    }

    @Override
    String renderAnalysis(AnalysisQuery query, ColumnRoles roles) {
      return query.toSql(roles, ComparedTable.NAME, "");
    }

    @Override
    String translateQuery(String sql, @Nullable WorkloadQuery structure) {
      if (!(structure instanceof Funnel funnel)) {
        return sql;
      }
      return funnel.wrapLevels(
          DuckDbRenderer.renderFunnel(
              funnel.getGroupPrefix() + "user_id, epoch_ms(event_time) AS t",
              "FROM events WHERE " + funnel.getFilterSql(),
              List.of((funnel.getGroupPrefix() + "user_id").split(", ")),
              funnel.steps().stream()
                  .map(step -> new Condition(Attribute.EVENT_TYPE, List.of(step)).toSql())
                  .toList(),
              Duration.ofMinutes(funnel.windowMinutes()),
              null),
          "");
    }
  },

  /** NULL is stored as 0 or the empty text, because Nullable columns are slower. */
  CLICKHOUSE("chdb@3.4.0", SortOrder.WINDOW_CAMPAIGN_USER, SortOrder.WINDOW_USER) {
    @Override
    List<String> getSessionStatements(int threadCount, long memoryBytes) {
      return List.of(
          "SET max_threads = %d, max_insert_threads = %d, max_memory_usage = %d, session_timezone = 'UTC', use_query_cache = 0, use_query_condition_cache = 0, use_uncompressed_cache = 1, "
                  .formatted(threadCount, threadCount, memoryBytes)
              + "output_format_json_quote_64bit_integers = 1, output_format_json_quote_decimals = 1, output_format_decimal_trailing_zeros = 1");
    }

    @Override
    List<String> getLoadStatements(Path parquetDirectory, SortOrder order, ComparedTable table) {
      Benchmarks.requireValid(
          order != SortOrder.PARQUET, "Expected --peers duckdb with --sort-orders parquet");
      return List.of(
          "CREATE TABLE events (%s) ENGINE = MergeTree PARTITION BY %s ORDER BY (%s) SETTINGS old_parts_lifetime = 0"
              .formatted(
                  ClickHouseRenderer.renderColumnsAndIndexes(table.profile()),
                  order.expandTemplate(
                      "intDiv(greatest(toUnixTimestamp64Milli({time}), {start}) - {start}, {length})",
                      table),
                  order.getColumns(table)),
          "INSERT INTO events SELECT * EXCEPT (_source_partition, _source_offset, _arrival_time) FROM file('%s/*.parquet') "
              .formatted(parquetDirectory),
          "OPTIMIZE TABLE events FINAL",
          "CREATE TABLE events_markets ENGINE = MergeTree ORDER BY () AS SELECT * FROM values('%s', %s)"
              .formatted(
                  TableProfile.MARKETS.columns().stream()
                      .map(column -> column + " LowCardinality(String)")
                      .collect(Collectors.joining(", ")),
                  createRenderer().renderRows(TableProfile.MARKETS)));
    }

    @Override
    SqlRenderer createRenderer() {
      return new ClickHouseRenderer();
    }

    @Override
    String renderAnalysis(AnalysisQuery query, ColumnRoles roles) {
      return query.expandTemplate(
          ClickHouseAnalysis.getTemplate(query.kind()), roles, createRenderer());
    }

    @Override
    String translateQuery(String sql, @Nullable WorkloadQuery structure) {
      return sql.replaceAll("TIMESTAMP ('[^']+')", "toDateTime64($1, 3, 'UTC')")
          .replaceAll(
              "window_funnel\\(INTERVAL '(\\d+)' MINUTE, event_time",
              "windowFunnel($1 * 60000)(toUInt64(toUnixTimestamp64Milli(event_time))")
          .replaceAll(
              "percentile_disc(\\([\\d.]+\\)) WITHIN GROUP \\(ORDER BY (\\w+)\\)",
              "quantileExactWeighted$1($2, 1)")
          .replaceAll(
              "\\(VALUES (.*)\\) AS m \\(region, market\\)",
              "values('region LowCardinality(String), market LowCardinality(String)', $1) AS m")
          .replace(
              "SELECT * FROM",
              "SELECT * REPLACE (nullIf(campaign_id, 0) AS campaign_id, nullIf(item_id, 0) AS item_id, nullIf(shop_id, 0) AS shop_id, nullIf(category_id, 0) AS category_id, nullIf(amount, 0) AS amount) FROM")
          .replace("count(DISTINCT user_id)", "uniqExactIf(user_id, user_id != 0)")
          .replace("sum(amount)", "nullIf(sum(amount), 0)")
          .replace(" IS NOT NULL", " != 0");
    }
  };

  /**
   * The candidate sort orders of a peer's table. Time windows come first, so that short ranges read
   * few rows.
   */
  enum SortOrder {
    /** No table of the peer's own: it reads LogLake's Parquet files. */
    PARQUET(1, ""),
    USER(1, "{user}, {time}"),
    WINDOW_USER(16, "{user}, {time}"),
    WINDOW_TYPE_USER(16, "{type}, {user}, {time}"),
    WINDOW_CAMPAIGN_USER(16, "{campaign}, {user}, {time}");

    private final int windowCount;
    private final String columns;

    SortOrder(int windowCount, String columns) {
      this.windowCount = windowCount;
      this.columns = columns;
    }

    String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }

    /**
     * Fills the column names, the table's start time and the length of a window into {@code
     * template}.
     */
    String expandTemplate(String template, ComparedTable table) {
      ColumnRoles roles = table.profile().getRoles();
      return template
          .replace("{time}", roles.time().name())
          .replace("{user}", roles.user().name())
          .replace("{type}", roles.type().name())
          .replace("{campaign}", roles.campaign().name())
          .replace("{start}", Long.toString(table.getStartMillis()))
          .replace("{length}", Long.toString(table.historyMillis() / windowCount + 1));
    }

    String getColumns(ComparedTable table) {
      return expandTemplate(columns, table);
    }
  }

  private final String npmPackage;

  private final ImmutableList<SortOrder> bestSortOrders;

  PeerSystem(String npmPackage, SortOrder... bestSortOrders) {
    this.npmPackage = npmPackage;
    this.bestSortOrders = ImmutableList.copyOf(bestSortOrders);
  }

  /** Returns the orders that cost least on some table (journal/design/benchmark-design.md). */
  List<SortOrder> getBestSortOrders() {
    return bestSortOrders;
  }

  String getNpmPackage() {
    return npmPackage;
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  abstract List<String> getSessionStatements(int threadCount, long memoryBytes);

  abstract List<String> getLoadStatements(
      Path parquetDirectory, SortOrder order, ComparedTable table);

  /** Returns the renderer of varied queries. */
  abstract SqlRenderer createRenderer();

  abstract String renderAnalysis(AnalysisQuery query, ColumnRoles roles);

  /** Translates a statement of a {@link ReferenceShape}. */
  abstract String translateQuery(String sql, @Nullable WorkloadQuery structure);
}
