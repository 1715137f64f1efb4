package io.loglake.workload.varied;

import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.RowCursor;
import io.loglake.workload.profile.RowGenerator;
import io.loglake.workload.sql.Select;
import io.loglake.workload.sql.Select.Output;
import io.loglake.workload.sql.Select.SortKey;
import io.loglake.workload.sql.SqlExpression.ColumnValue;
import io.loglake.workload.sql.SqlExpression.InList;
import io.loglake.workload.varied.VariedShape.ShapeClass;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A search of the whole table for a few ids. Without {@code measures}, it returns the latest rows.
 */
record LookupShape(
    String name, Key key, int maxIdCount, List<GroupKind> groups, List<MeasureKind> measures)
    implements VariedShape {
  private static final int ROW_LIMIT = 200;

  /** The column that is searched. Only the user is the bucket key. */
  enum Key {
    USER_ID,
    SESSION_ID,
    ORDER_ID
  }

  @Override
  public ShapeClass getShapeClass() {
    return ShapeClass.LOOKUP;
  }

  @Override
  public boolean readsSession() {
    return key == Key.SESSION_ID;
  }

  @Override
  public Select drawQuery(ColumnRoles roles, RowGenerator rows, QueryScope scope) {
    QueryBuilder query = new QueryBuilder(this, roles, rows, scope);
    ColumnValue column =
        switch (key) {
          case USER_ID -> roles.user();
          case SESSION_ID -> query.getSession();
          case ORDER_ID -> roles.order();
        };
    // A bot has so many rows that reading them is a scan.
    Predicate<RowCursor> isEligible =
        row ->
            !row.isBot()
                && (key != Key.ORDER_ID
                    || roles.steps().getLast().equals(row.getValue(roles.type().name())));
    int idCount = query.random.nextInt(Math.ceilDiv(maxIdCount, 4), maxIdCount + 1);
    query.addCondition(
        new InList(
            column,
            Stream.generate(() -> query.drawValue(column, isEligible))
                .limit(idCount)
                .distinct()
                .toList()));
    if (measures.isEmpty()) {
      ColumnValue map = new ColumnValue(roles.mapValues().getFirst().column(), false, false);
      return new Select(
          query.buildSource(),
          Stream.of(
                  roles.time(),
                  roles.rowId(),
                  roles.type(),
                  roles.user(),
                  roles.item(),
                  roles.campaign(),
                  roles.url(),
                  roles.money(),
                  map)
              .map(QueryBuilder::createOutput)
              .toList(),
          List.of(),
          List.of(new SortKey(0, true), new SortKey(1, true)),
          ROW_LIMIT);
    }
    List<Output> keys =
        Stream.concat(
                Stream.of(QueryBuilder.createOutput(column)),
                groups.stream().map(group -> group.drawKey(query)))
            .toList();
    return query.buildReport(
        query.buildSource(),
        keys,
        measures.stream().map(measure -> measure.drawMeasure(query)).toList(),
        false);
  }
}
