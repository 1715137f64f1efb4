package io.loglake.sql.plan;

import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.PlanNode.JoinType;
import io.loglake.sql.plan.Relation.Join;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Applies a WHERE clause to both readers of the left side of a LATERAL join. Predicate pushdown
 * reaches only one, so the subquery would run for the rows that the clause rejects too.
 */
@SuppressWarnings("ReferenceEquality")
public final class LateralDomains {

  private final Set<Relation> commonTables;
  private final IdentityHashMap<Relation, Relation> replacements = new IdentityHashMap<>();

  private LateralDomains(Set<Relation> commonTables) {
    this.commonTables = commonTables;
  }

  /**
   * Returns a relation with the same rows as {@code from} where {@code condition} is true. The
   * instances in {@code commonTables} have other readers, and stay unchanged.
   */
  public static Relation restrictDomains(
      Relation from, Expression condition, Set<Relation> commonTables) {
    if (!from.containsOperator(Join.class::isInstance)) {
      return from;
    }
    LateralDomains domains = new LateralDomains(commonTables);
    domains.addFilters(from, Predicates.splitFilter(condition), List.of());
    return from.replaceInstances(domains.replacements);
  }

  /** Filters each relation from {@code relation} down that one of {@code rightSides} reads too. */
  private void addFilters(
      Relation relation, List<Expression> candidates, List<Relation> rightSides) {
    BitSet ids = relation.findOutputIds();
    List<Expression> conjuncts =
        candidates.stream()
            .filter(
                conjunct ->
                    ScalarExpressions.readsAny(conjunct, ids)
                        && ScalarExpressions.readsOnly(conjunct, ids)
                        && !ScalarExpressions.isVolatile(conjunct))
            .toList();
    if (conjuncts.isEmpty() || commonTables.contains(relation)) {
      return;
    }
    switch (relation) {
      case Relation.Extend extend -> addFilters(extend.input(), conjuncts, rightSides);
      case Relation.Filter _, Relation.Replicate _ ->
          addFilters(
              relation.getInputs().getFirst(),
              conjuncts.stream()
                  .filter(
                      conjunct ->
                          !EvaluationErrors.hasRestrictedDomain(conjunct)
                              || rightSides.stream().anyMatch(EvaluationErrors::expandsJson))
                  .toList(),
              rightSides);
      case Relation.Union union when union.inputs().size() == 1 -> {
        Map<ColumnReference, Expression> columns =
            ScalarExpressions.zipColumns(union.outputs(), union.projections().getFirst());
        addFilters(
            union.inputs().getFirst(),
            conjuncts.stream()
                .map(conjunct -> ScalarExpressions.replaceColumns(conjunct, columns))
                .toList(),
            rightSides);
      }
      case Join join when join.type() != JoinType.RIGHT && join.type() != JoinType.FULL -> {
        addFilters(
            join.left(),
            conjuncts,
            Stream.concat(rightSides.stream(), Stream.of(join.right())).toList());
      }
      default -> {}
    }
    if (rightSides.stream()
        .anyMatch(side -> side.containsOperator(operator -> operator == relation))) {
      replacements.put(relation, relation.replaceInstances(replacements).applyFilter(conjuncts));
    }
  }
}
