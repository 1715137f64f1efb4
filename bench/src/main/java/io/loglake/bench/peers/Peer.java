package io.loglake.bench.peers;

import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery.Condition;
import io.loglake.bench.query.WorkloadQuery.Funnel;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/**
 * The systems that LogLake is compared with: how each is installed, tuned and loaded, and its
 * spelling of the queries.
 */
enum Peer {
  DUCKDB("@duckdb/node-api@2.0.1-r.2", SortOrder.WINDOW_USER) {
    @Override
    List<String> getSessionStatements(int threadCount, long memoryBytes) {
      return List.of(
          "SET threads = " + threadCount,
          "SET memory_limit = '%dMiB'".formatted(memoryBytes >> 20));
    }

    @Override
    List<String> getLoadStatements(Path parquetDirectory, SortOrder order, Dataset dataset) {
      return List.of(
          "CREATE TABLE events AS SELECT * EXCLUDE (_source_partition, _source_offset, _arrival_time) REPLACE (event_time::TIMESTAMP AS event_time) FROM read_parquet('%s/*.parquet') ORDER BY %s"
              .formatted(
                  parquetDirectory,
                  order.getWindowSql(
                          "floor((greatest(epoch_ms(event_time), {start}) - {start}) / {length})",
                          dataset)
                      + ", "
                      + order.getColumns()),
          "CHECKPOINT");
    }

    /**
     * DuckDB has no funnel function. Each step's rows take the start time of the latest row of the
     * previous step.
     */
    @Override
    String translateQuery(Shape.Query query) {
      if (!(query.reference() instanceof Funnel funnel)) {
        return query.sql();
      }
      String keys = funnel.getGroupPrefix() + "user_id";
      StringBuilder steps =
          new StringBuilder(
              "WITH base AS MATERIALIZED (SELECT %scoalesce(user_id, 0) AS user_id, epoch_ms(event_time) AS t, event_type FROM events WHERE %s)"
                  .formatted(funnel.getGroupPrefix(), funnel.getFilterSql()));
      StringBuilder levels = new StringBuilder("SELECT %s, 0 AS step FROM base".formatted(keys));
      for (int step = 1; step <= funnel.steps().size(); step++) {
        String rows =
            "(SELECT %s, t FROM base WHERE %s) AS b"
                .formatted(
                    keys,
                    new Condition(Attribute.EVENT_TYPE, List.of(funnel.steps().get(step - 1)))
                        .toSql());
        steps.append(
            ", s%d AS MATERIALIZED (%s)"
                .formatted(
                    step,
                    step == 1
                        ? "SELECT b.*, t AS start_t FROM " + rows
                        : "SELECT b.*, p.start_t FROM %s ASOF JOIN s%d AS p ON %s AND b.t >= p.t WHERE b.t - p.start_t <= %d"
                            .formatted(
                                rows,
                                step - 1,
                                keys.replaceAll("\\w+", "b.$0 = p.$0").replace(",", " AND"),
                                funnel.windowMinutes() * 60_000)));
        levels.append(" UNION ALL SELECT %s, %d FROM s%d".formatted(keys, step, step));
      }
      return funnel.wrapLevels(
          "%s SELECT %s, max(step) AS funnel_level FROM (%s) GROUP BY %s"
              .formatted(steps, keys, levels, keys),
          "");
    }
  },

  /** NULL is stored as 0, because Nullable columns are slower. */
  CLICKHOUSE("chdb@3.4.0", SortOrder.WINDOW_CAMPAIGN_USER) {
    @Override
    List<String> getSessionStatements(int threadCount, long memoryBytes) {
      return List.of(
          "SET max_threads = %d, max_insert_threads = %d, max_memory_usage = %d, session_timezone = 'UTC', use_query_cache = 0, use_query_condition_cache = 0, use_uncompressed_cache = 1, "
                  .formatted(threadCount, threadCount, memoryBytes)
              + "output_format_json_quote_64bit_integers = 1, output_format_json_quote_decimals = 1, output_format_decimal_trailing_zeros = 1");
    }

    @Override
    List<String> getLoadStatements(Path parquetDirectory, SortOrder order, Dataset dataset) {
      return List.of(
          """
          CREATE TABLE events (event_id Int64 CODEC(ZSTD(1)), event_time DateTime64(3, 'UTC'), event_type LowCardinality(String), user_id Int64, session_id Int64, campaign_id Int32,
            channel LowCardinality(String), page LowCardinality(String), url String CODEC(ZSTD(1)), item_id Int64, shop_id Int32 CODEC(ZSTD(1)), category_id Int32, platform LowCardinality(String),
            app_version LowCardinality(String), region LowCardinality(String), duration_ms Int32, amount Decimal(12, 2), properties Map(LowCardinality(String), LowCardinality(String)),
            INDEX users user_id TYPE bloom_filter(0.001) GRANULARITY 1, INDEX times event_time TYPE minmax GRANULARITY 1)
          ENGINE = MergeTree PARTITION BY %s ORDER BY (%s) SETTINGS old_parts_lifetime = 0"""
              .formatted(
                  order.getWindowSql(
                      "intDiv(greatest(toUnixTimestamp64Milli(event_time), {start}) - {start}, {length})",
                      dataset),
                  order.getColumns()),
          "INSERT INTO events SELECT * EXCEPT (_source_partition, _source_offset, _arrival_time) FROM file('%s/*.parquet') "
              .formatted(parquetDirectory),
          "OPTIMIZE TABLE events FINAL");
    }

    @Override
    String translateQuery(Shape.Query query) {
      return query
          .sql()
          .replaceAll("TIMESTAMP ('[^']+')", "toDateTime64($1, 3, 'UTC')")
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
    USER(1, "user_id, event_time"),
    WINDOW_USER(16, "user_id, event_time"),
    WINDOW_TYPE_USER(16, "event_type, user_id, event_time"),
    WINDOW_CAMPAIGN_USER(16, "campaign_id, user_id, event_time");

    private final int windowCount;
    private final String columns;

    SortOrder(int windowCount, String columns) {
      this.windowCount = windowCount;
      this.columns = columns;
    }

    String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** Fills the table's start time and the length of a window into {@code template}. */
    String getWindowSql(String template, Dataset dataset) {
      return template
          .replace("{start}", Long.toString(dataset.getStartMillis()))
          .replace("{length}", Long.toString(dataset.historyMillis() / windowCount + 1));
    }

    String getColumns() {
      return columns;
    }
  }

  private final String npmPackage;

  private final SortOrder bestSortOrder;

  Peer(String npmPackage, SortOrder bestSortOrder) {
    this.npmPackage = npmPackage;
    this.bestSortOrder = bestSortOrder;
  }

  /** Returns the order that cost least when all were tried (journal/design/benchmark-design.md). */
  SortOrder getBestSortOrder() {
    return bestSortOrder;
  }

  String getNpmPackage() {
    return npmPackage;
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  abstract List<String> getSessionStatements(int threadCount, long memoryBytes);

  abstract List<String> getLoadStatements(Path parquetDirectory, SortOrder order, Dataset dataset);

  abstract String translateQuery(Shape.Query query);
}
