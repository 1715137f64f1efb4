package io.loglake.workload.varied;

import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.RowGenerator;
import io.loglake.workload.sql.Select;
import io.loglake.workload.sql.Select.Output;
import java.util.List;

/** A grouped report. The first of {@code measures} is a count, by which top lists are ordered. */
record CampaignShape(
    String name, List<ConditionKind> conditions, List<GroupKind> groups, List<MeasureKind> measures)
    implements VariedShape {
  @Override
  public ShapeClass getShapeClass() {
    return ShapeClass.CAMPAIGN;
  }

  @Override
  public boolean readsSession() {
    return measures.contains(MeasureKind.SESSION_COUNT);
  }

  @Override
  public Select drawQuery(ColumnRoles roles, RowGenerator rows, QueryScope scope) {
    QueryBuilder query = new QueryBuilder(this, roles, rows, scope);
    query.addScanConditions(conditions);
    List<Output> keys = groups.stream().map(group -> group.drawKey(query)).toList();
    List<Output> aggregates = measures.stream().map(measure -> measure.drawMeasure(query)).toList();
    return query.buildReport(query.buildSource(), keys, aggregates, GroupKind.needsTopList(groups));
  }
}
