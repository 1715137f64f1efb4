package io.loglake.workload.varied;

import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.RowGenerator;
import io.loglake.workload.sql.Select;
import io.loglake.workload.sql.Select.Output;
import io.loglake.workload.sql.SqlExpression;
import io.loglake.workload.sql.SqlExpression.Aggregate;
import io.loglake.workload.sql.SqlExpression.AggregateFunction;
import io.loglake.workload.sql.SqlExpression.ColumnValue;
import io.loglake.workload.sql.SqlExpression.InList;
import io.loglake.workload.sql.SqlExpression.WindowFunnel;
import io.loglake.workload.sql.SqlOperator;
import io.loglake.workload.varied.VariedShape.ShapeClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A funnel of three to five steps, with a window of 1 minute to 7 days.
 *
 * @param stepConditions further conditions of the leading steps, besides their event types
 */
record FunnelShape(
    String name,
    Unit unit,
    List<ConditionKind> stepConditions,
    List<ConditionKind> conditions,
    List<GroupKind> groups,
    Layout layout)
    implements VariedShape {
  private static final List<Duration> WINDOWS =
      Stream.of(1, 5, 15, 30, 60, 120, 360, 1440, 3 * 1440, 7 * 1440)
          .map(Duration::ofMinutes)
          .toList();
  private static final ColumnValue LEVEL = new ColumnValue("funnel_level", false, false);

  /** What passes through the funnel. */
  enum Unit {
    PER_USER,
    PER_SESSION,
    PER_USER_AND_ITEM
  }

  /** The form of the result. */
  enum Layout {
    /** A row for each level. */
    LEVEL_ROWS,
    /** The same, with a second aggregate beside the funnel. */
    LEVEL_ROWS_WITH_VALUE,
    /** A column for each step, written with {@code FILTER}. */
    FILTER_COLUMNS,
    /** A column for each step, written with {@code CASE}. */
    CASE_COLUMNS
  }

  @Override
  public ShapeClass getShapeClass() {
    return ShapeClass.FUNNEL;
  }

  @Override
  public boolean readsSession() {
    return unit == Unit.PER_SESSION;
  }

  @Override
  public Select drawQuery(ColumnRoles roles, RowGenerator rows, QueryScope scope) {
    QueryBuilder query = new QueryBuilder(this, roles, rows, scope);
    query.addScanConditions(conditions);
    WindowFunnel funnel = drawFunnel(query);
    List<Output> groupKeys = groups.stream().map(group -> group.drawKey(query)).toList();
    Set<Output> unitKeys = new LinkedHashSet<>(groupKeys);
    for (ColumnValue column : listUnitColumns(query)) {
      query.excludeNulls(column);
      unitKeys.add(QueryBuilder.createOutput(column));
    }
    List<Output> unitAggregates = new ArrayList<>(List.of(new Output(funnel, LEVEL.name())));
    List<Output> keys =
        new ArrayList<>(groupKeys.stream().map(FunnelShape::createOuterKey).toList());
    List<Output> aggregates = new ArrayList<>();
    if (layout == Layout.FILTER_COLUMNS || layout == Layout.CASE_COLUMNS) {
      for (long step = 1; step <= funnel.steps().size(); step++) {
        aggregates.add(
            new Output(
                new Aggregate(
                    AggregateFunction.COUNT,
                    null,
                    SqlOperator.AT_LEAST.createCall(LEVEL, step),
                    layout == Layout.CASE_COLUMNS),
                "step_" + step));
      }
    } else {
      keys.add(QueryBuilder.createOutput(LEVEL));
      aggregates.add(
          new Output(new Aggregate(AggregateFunction.COUNT, null, null, false), "unit_count"));
    }
    if (layout == Layout.LEVEL_ROWS_WITH_VALUE) {
      Output value = MeasureKind.PURCHASE_VALUE.drawMeasure(query);
      unitAggregates.add(value);
      aggregates.add(
          new Output(
              new Aggregate(
                  AggregateFunction.SUM, new ColumnValue(value.alias(), false, true), null, false),
              "total_value"));
    }
    Select perUnit =
        new Select(query.buildSource(), List.copyOf(unitKeys), unitAggregates, List.of(), 0);
    return query.buildReport(
        new Select.Source(perUnit, List.of(), List.of()),
        keys,
        aggregates,
        GroupKind.needsTopList(groups));
  }

  private List<ColumnValue> listUnitColumns(QueryBuilder query) {
    return switch (unit) {
      case PER_USER -> List.of(query.roles.user());
      case PER_SESSION -> List.of(query.getSession());
      case PER_USER_AND_ITEM -> List.of(query.roles.user(), query.roles.item());
    };
  }

  /** Draws the steps, which end with the purchase, and restricts the query to their event types. */
  private WindowFunnel drawFunnel(QueryBuilder query) {
    List<String> allTypes = query.roles.steps();
    int lastIndex = allTypes.size() - 1;
    int leadingCount = Math.min(lastIndex, query.random.nextInt(2, 5));
    List<String> types =
        IntStream.concat(
                IntStream.generate(() -> query.random.nextInt(lastIndex))
                    .distinct()
                    .limit(leadingCount),
                IntStream.of(lastIndex))
            .sorted()
            .mapToObj(allTypes::get)
            .toList();
    query.addCondition(new InList(query.roles.type(), types));
    List<SqlExpression> steps =
        new ArrayList<>(types.stream().map(query::createTypeCondition).toList());
    for (int index = 0; index < stepConditions.size(); index++) {
      steps.set(
          index,
          SqlOperator.AND.createCall(
              steps.get(index), stepConditions.get(index).drawCondition(query)));
    }
    return new WindowFunnel(query.drawElement(WINDOWS), query.roles.time(), steps);
  }

  private static Output createOuterKey(Output inner) {
    SqlExpression expression = inner.expression();
    return QueryBuilder.createOutput(
        new ColumnValue(inner.alias(), expression.isText(), expression.isNullable()));
  }
}
