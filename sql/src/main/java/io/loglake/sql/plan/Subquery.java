package io.loglake.sql.plan;

import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A relation that is evaluated for each row of an outer relation.
 *
 * @param arguments for each parameter column that {@code relation} reads, its value as an
 *     expression over the outer row
 */
public record Subquery(Relation relation, Map<ColumnReference, Expression> arguments) {
  public Subquery withRelation(Relation newRelation) {
    return new Subquery(newRelation, arguments);
  }

  public Subquery transformArguments(UnaryOperator<Expression> transform) {
    return new Subquery(
        relation,
        new LinkedHashMap<>(
            com.google.common.collect.Maps.transformValues(arguments, transform::apply)));
  }
}
