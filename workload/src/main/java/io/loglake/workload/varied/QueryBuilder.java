package io.loglake.workload.varied;

import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.RowCursor;
import io.loglake.workload.profile.RowGenerator;
import io.loglake.workload.sql.Select;
import io.loglake.workload.sql.Select.Output;
import io.loglake.workload.sql.Select.SortKey;
import io.loglake.workload.sql.SqlExpression;
import io.loglake.workload.sql.SqlExpression.ColumnValue;
import io.loglake.workload.sql.SqlExpression.InList;
import io.loglake.workload.sql.SqlExpression.MapValue;
import io.loglake.workload.sql.SqlOperator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws the columns and literals of one query, and collects its joins and conditions. */
final class QueryBuilder {
  private static final List<String> TIME_ZONES =
      List.of(
          "Asia/Tokyo", "Asia/Kolkata", "Europe/Berlin", "America/New_York", "America/Los_Angeles");
  private static final List<Integer> TOP_LIMITS = List.of(20, 50, 100);

  final ColumnRoles roles;
  final SplittableRandom random;
  private final RowGenerator rows;
  private final QueryScope scope;
  private final Set<Select.Join> joins = new LinkedHashSet<>();
  private final Set<SqlExpression> conditions = new LinkedHashSet<>();
  private int attributeIndex;
  private int mapValueIndex;

  QueryBuilder(VariedShape shape, ColumnRoles roles, RowGenerator rows, QueryScope scope) {
    this.roles = roles;
    this.rows = rows;
    this.scope = scope;
    random = new SplittableRandom(scope.seed());
    attributeIndex = shape.name().hashCode() >>> 8;
    mapValueIndex = shape.name().length();
  }

  /** Returns the next attribute. The order depends only on the shape. */
  SqlExpression takeAttribute() {
    return roles.attributes().get(attributeIndex++ % roles.attributes().size());
  }

  /** Returns the next map value. The order depends only on the shape. */
  SqlExpression takeMapValue() {
    return roles.mapValues().get(mapValueIndex++ % roles.mapValues().size());
  }

  ColumnValue getSession() {
    return Objects.requireNonNull(roles.session(), "The profile has no session column");
  }

  String drawTimeZone() {
    return drawElement(TIME_ZONES);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Draws a non-NULL value of a column or map key by traffic. */
  Object drawValue(SqlExpression source) {
    return drawValue(source, _ -> true);
  }

  Object drawValue(SqlExpression source, Predicate<RowCursor> isEligible) {
    RowCursor row =
        rows.drawRow(
            random,
            scope.startMillis(),
            scope.endMillis(),
            isEligible.and(candidate -> readValue(source, candidate) != null));
    return Objects.requireNonNull(readValue(source, row));
  }

  /** Returns {@code source IN (...)} with the distinct values of {@code drawCount} draws. */
  SqlExpression drawInList(SqlExpression source, int drawCount) {
    return new InList(
        source, Stream.generate(() -> drawValue(source)).limit(drawCount).distinct().toList());
  }

  private static @Nullable Object readValue(SqlExpression source, RowCursor row) {
    return source instanceof MapValue value
        ? ((Map<?, ?>) Objects.requireNonNull(row.getValue(value.column()))).get(value.key())
        : row.getValue(((ColumnValue) source).name());
  }

  SqlExpression createTypeCondition(String type) {
    return new InList(roles.type(), List.of(type));
  }

  SqlExpression createPurchaseCondition() {
    return createTypeCondition(roles.steps().getLast());
  }

  List<SqlExpression> createRangeConditions() {
    return scope.createConditions(roles.time());
  }

  /** Adds the time range and one condition of each kind. */
  void addScanConditions(List<ConditionKind> kinds) {
    conditions.addAll(createRangeConditions());
    kinds.forEach(kind -> conditions.add(kind.drawCondition(this)));
  }

  void addCondition(SqlExpression condition) {
    conditions.add(condition);
  }

  void excludeNulls(SqlExpression expression) {
    if (expression.isNullable()) {
      conditions.add(SqlOperator.IS_NOT_NULL.createCall(expression));
    }
  }

  /** Joins {@code table} unless it is joined already, and returns one of its text columns. */
  SqlExpression joinTable(SqlExpression key, Select.SmallTable table, int columnIndex) {
    joins.add(new Select.Join(key, table));
    return new ColumnValue(table.columns().get(columnIndex), true, false);
  }

  Select.Source buildSource() {
    return new Select.Source(null, List.copyOf(joins), List.copyOf(conditions));
  }

  /**
   * Returns all groups in key order or, if {@code isTopList}, the largest by the first aggregate.
   */
  Select buildReport(
      Select.Source source, List<Output> keys, List<Output> aggregates, boolean isTopList) {
    List<SortKey> order = new ArrayList<>();
    if (isTopList) {
      order.add(new SortKey(keys.size(), true));
    }
    IntStream.range(0, keys.size()).forEach(index -> order.add(new SortKey(index, false)));
    return new Select(source, keys, aggregates, order, isTopList ? drawElement(TOP_LIMITS) : 0);
  }

  /** Returns a column under its own name, or a map value under its key. */
  static Output createOutput(SqlExpression source) {
    return new Output(
        source, source instanceof MapValue value ? value.key() : ((ColumnValue) source).name());
  }
}
