package io.loglake.sql.plan;

import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode.JoinType;
import io.loglake.sql.plan.Relation.Join;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Applies a WHERE clause to both readers of the left side of a LATERAL join. Predicate pushdown
 * reaches only one, so the subquery would run for the rows that the clause rejects too.
 */
@SuppressWarnings("ReferenceEquality")
public final class LateralDomains {
  private LateralDomains() {}

  /** Returns a relation with the same rows as {@code from} where {@code condition} is true. */
  public static Relation restrictDomains(Relation from, Expression condition) {
    if (from instanceof Relation.Filter || from instanceof Relation.Extend) {
      Relation input = restrictDomains(from.getInputs().getFirst(), condition);
      return input == from.getInputs().getFirst() ? from : from.transformInputs(_ -> input);
    }
    if (!(from instanceof Join join)
        || (join.type() != JoinType.INNER && join.type() != JoinType.LEFT)) {
      return from;
    }
    BitSet leftIds = join.left().findOutputIds();
    List<Expression> conjuncts =
        Predicates.splitFilter(condition).stream()
            .filter(
                conjunct ->
                    ScalarExpressions.readsAny(conjunct, leftIds)
                        && ScalarExpressions.readsOnly(conjunct, leftIds)
                        && !ScalarExpressions.isVolatile(conjunct)
            .toList();
    if (conjuncts.isEmpty()) {
      return from;
    }
    Relation left = restrictDomains(join.left(), condition);
    if (join.right().containsOperator(operator -> operator == join.left())) {
      left = new Relation.Filter(left, Predicates.createAnd(conjuncts));
    }
    IdentityHashMap<Relation, Relation> replacements = new IdentityHashMap<>();
    replacements.put(join.left(), left);
    return left == join.left() ? from : replaceInstances(from, replacements);
  }

  /** Keeps a relation with several readers one instance. */
  private static Relation replaceInstances(
      Relation relation, IdentityHashMap<Relation, Relation> replacements) {
    Relation result = replacements.get(relation);
    if (result == null) {
      result =
          relation.getInputs().stream()
                  .allMatch(input -> replaceInstances(input, replacements) == input)
              ? relation
              : relation.transformInputs(input -> replaceInstances(input, replacements));
      replacements.put(relation, result);
    }
    return result;
  }
}
