package io.loglake.workload.varied;

import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.RowGenerator;
import io.loglake.workload.sql.Select;

/**
 * A combination of query dimensions. It fixes the columns of its queries but not their literals.
 */
public sealed interface VariedShape permits FunnelShape, CampaignShape, LookupShape {
  /** The jobs of an analyst. */
  enum ShapeClass {
    FUNNEL,
    CAMPAIGN,
    LOOKUP,
    ANALYSIS
  }

  /** Returns a unique name that starts with the class, such as {@code funnel_by_item}. */
  String name();

  ShapeClass getShapeClass();

  /** Returns whether the shape needs a session column. */
  boolean readsSession();

  /** Returns a query with a total result order. */
  Select drawQuery(ColumnRoles roles, RowGenerator rows, QueryScope scope);
}
