package io.loglake.bench.query;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.analysis.AnalysisQuery;
import io.loglake.workload.profile.RowGenerator;
import io.loglake.workload.profile.TableProfile;
import io.loglake.workload.sql.Select;
import io.loglake.workload.sql.SqlRenderer;
import io.loglake.workload.varied.QueryScope;
import io.loglake.workload.varied.ShapeSet;
import io.loglake.workload.varied.VariedShape;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One query of the reference workload. Every result has a total order, so answers can be compared
 * row by row.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface WorkloadQuery {
  /** The classes that the report distinguishes. */
  enum QueryClass {
    LOOKUP,
    CAMPAIGN,
    FUNNEL,
    VARIED_SCAN,
    VARIED_LOOKUP,
    DASHBOARD,
    AD_HOC,
    LONG_SCAN;

    public boolean isReferenceScan() {
      return this == CAMPAIGN || this == FUNNEL;
    }
  }

  /** The aggregates of a campaign report, in column order. */
  enum Measure {
    RECORD_COUNT,
    USER_COUNT,
    REVENUE
  }

  QueryClass getQueryClass();

  Range range();

  /**
   * Returns the statement; {@code extraColumns} is empty, or text such as {@code ", 1"} that ends
   * the select list.
   */
  String toSql(String table, String extraColumns);

  /**
   * Event times from {@code startMillis} up to {@code endMillis}, which is {@link #OPEN} for a
   * range that ends now.
   *
   * @param startSql an expression of {@code now()} that stands for {@code startMillis}, or null
   */
  record Range(long startMillis, long endMillis, long rowCount, @Nullable String startSql) {
    public static final long OPEN = Long.MAX_VALUE;
    private static final DateTimeFormatter FORMAT =
        DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    public Range(long startMillis, long endMillis, long rowCount) {
      this(startMillis, endMillis, rowCount, null);
    }

    public String toSql() {
      return "event_time >= "
          + (startSql == null ? formatTimestamp(startMillis) : startSql)
          + (endMillis == OPEN ? "" : " AND event_time < " + formatTimestamp(endMillis));
    }

    private static String formatTimestamp(long millis) {
      return "TIMESTAMP '" + FORMAT.format(Instant.ofEpochMilli(millis)) + "'";
    }
  }

  /** {@code attribute} is one of {@code values}, or is not NULL if there are none. */
  record Condition(Attribute attribute, List<Integer> values) {
    public String toSql() {
      String literals =
          values.stream().map(attribute::formatLiteral).collect(Collectors.joining(", "));
      return attribute.getSql()
          + switch (values.size()) {
            case 0 -> " IS NOT NULL";
            case 1 -> " = " + literals;
            default -> " IN (" + literals + ")";
          };
    }
  }

  /**
   * A query of the varied class on the rows of {@code generator}.
   *
   * @param range the whole table for a lookup
   */
  record Varied(
      EventGenerator generator,
      ShapeSet set,
      int shapeIndex,
      long seed,
      Range range,
      long nowMillis)
      implements WorkloadQuery {
    @Override
    public QueryClass getQueryClass() {
      return findShape().getShapeClass() == VariedShape.ShapeClass.LOOKUP
          ? QueryClass.VARIED_LOOKUP
          : QueryClass.VARIED_SCAN;
    }

    @Override
    public String toSql(String table, String extraColumns) {
      return new SqlRenderer(table).renderStatement(buildSelect(), extraColumns);
    }

    public VariedShape findShape() {
      return set.listShapes(TableProfile.REFERENCE).get(shapeIndex);
    }

    public Select buildSelect() {
      return findShape()
          .drawQuery(
              TableProfile.REFERENCE.getRoles(),
              RowGenerator.create(generator),
              new QueryScope(
                  seed,
                  range.startMillis(),
                  Math.min(range.endMillis(), nowMillis),
                  range.endMillis() == Range.OPEN));
    }
  }

  /** A query of the analysis class, which runs only among the long scans. */
  record Analysis(AnalysisQuery query, Range range) implements WorkloadQuery {
    @Override
    public QueryClass getQueryClass() {
      return QueryClass.LONG_SCAN;
    }

    @Override
    public String toSql(String table, String extraColumns) {
      return query.toSql(TableProfile.REFERENCE.getRoles(), table, extraColumns);
    }
  }

  /** A user's latest records, or that user's counts by event type. */
  record Lookup(long userId, boolean isCountByType) implements WorkloadQuery {
    public static final int RECORD_LIMIT = 100;

    @Override
    public Range range() {
      return new Range(0, Range.OPEN, 0);
    }

    @Override
    public QueryClass getQueryClass() {
      return QueryClass.LOOKUP;
    }

    @Override
    public String toSql(String table, String extraColumns) {
      return isCountByType
          ? "SELECT event_type, count(*) AS record_count%s FROM %s WHERE user_id = %d GROUP BY event_type ORDER BY event_type"
              .formatted(extraColumns, table, userId)
          : "SELECT *%s FROM %s WHERE user_id = %d ORDER BY event_time DESC, event_id DESC LIMIT %d"
              .formatted(extraColumns, table, userId, RECORD_LIMIT);
    }
  }

  /**
   * Records, distinct users and revenue by {@code group}: all groups, or the top ones by {@code
   * topMeasure}.
   */
  record Campaign(Range range, Condition condition, Attribute group, @Nullable Measure topMeasure)
      implements WorkloadQuery {
    public static final int TOP_LIMIT = 20;

    @Override
    public QueryClass getQueryClass() {
      return QueryClass.CAMPAIGN;
    }

    @Override
    public String toSql(String table, String extraColumns) {
      String order =
          topMeasure == null
              ? "group_key"
              : topMeasure.name().toLowerCase(Locale.ROOT)
                  + " DESC NULLS LAST, group_key LIMIT "
                  + TOP_LIMIT;
      return "SELECT %s AS group_key, count(*) AS record_count, count(DISTINCT user_id) AS user_count, sum(amount) AS revenue%s FROM %s WHERE %s AND %s GROUP BY %s ORDER BY %s"
          .formatted(
              group.getSql(),
              extraColumns,
              table,
              range.toSql(),
              condition.toSql(),
              group.getSql(),
              order);
    }
  }

  /**
   * Users by funnel level. {@code steps} are event type numbers; {@code group} is fixed within a
   * session.
   */
  record Funnel(
      Range range,
      List<Integer> steps,
      int windowMinutes,
      @Nullable Condition condition,
      @Nullable Attribute group)
      implements WorkloadQuery {
    @Override
    public QueryClass getQueryClass() {
      return QueryClass.FUNNEL;
    }

    @Override
    public String toSql(String table, String extraColumns) {
      return wrapLevels(
          "SELECT %suser_id, window_funnel(INTERVAL '%d' MINUTE, event_time, %s) AS funnel_level FROM %s WHERE %s GROUP BY %suser_id"
              .formatted(
                  getGroupPrefix(),
                  windowMinutes,
                  getStepsSql(),
                  table,
                  getFilterSql(),
                  getGroupPrefix()),
          extraColumns);
    }

    /**
     * Returns the statement that counts the rows of {@code levelsSql}: one per group and user, with
     * {@code funnel_level}.
     */
    public String wrapLevels(String levelsSql, String extraColumns) {
      String keys = getGroupPrefix() + "funnel_level";
      return "SELECT %s, count(*) AS user_count%s FROM (%s) AS per_user GROUP BY %s ORDER BY %s"
          .formatted(keys, extraColumns, levelsSql, keys, keys);
    }

    /** Returns the group column and a comma, or nothing. */
    public String getGroupPrefix() {
      return group == null ? "" : group.getSql() + ", ";
    }

    public String getStepsSql() {
      return steps.stream()
          .map(step -> new Condition(Attribute.EVENT_TYPE, List.of(step)).toSql())
          .collect(Collectors.joining(", "));
    }

    public String getFilterSql() {
      return range.toSql()
          + " AND "
          + new Condition(Attribute.EVENT_TYPE, steps).toSql()
          + (condition == null ? "" : " AND " + condition.toSql());
    }
  }
}
