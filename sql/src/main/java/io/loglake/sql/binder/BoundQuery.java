package io.loglake.sql.binder;

import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.Relation;
import java.util.List;

/** A resolved query. Each of {@code columns} is an output of {@code relation} or a literal. */
public record BoundQuery(
    Relation relation, List<String> names, List<? extends Expression> columns) {
  /** Returns the same rows under new column ids, so that a query can be read several times. */
  BoundQuery renameColumns(ColumnAllocator allocator) {
    List<ColumnReference> outputs = allocator.createColumns(columns);
    return new BoundQuery(Relation.createProjection(relation, outputs, columns), names, outputs);
  }
}
