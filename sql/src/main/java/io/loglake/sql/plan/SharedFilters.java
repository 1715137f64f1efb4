package io.loglake.sql.plan;

import io.loglake.engine.plan.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Collects the filters of all readers of one {@link Relation.Shared} result. */
final class SharedFilters {
  private final Relation.Shared shared;
  private final List<List<Expression>> conjunctsByReader = new ArrayList<>();

  SharedFilters(Relation.Shared shared) {
    this.shared = shared;
  }

  Relation.Shared getShared() {
    return shared;
  }

  void addReader(List<Expression> conjuncts) {
    conjunctsByReader.add(
        conjuncts.stream()
            .filter(
                conjunct ->
                    !ScalarExpressions.isVolatile(conjunct) && !EvaluationErrors.canFail(conjunct))
            .toList());
  }

  /**
   * Returns conjuncts that are true for each row that any reader keeps. Each column has its own,
   * because only a conjunct over keys can move below a window or an aggregation.
   */
  List<Expression> deriveConjuncts() {
    return Stream.concat(
            shared.outputs().stream().map(column -> ScalarExpressions.findColumns(List.of(column))),
            Stream.of(shared.findOutputIds()))
        .flatMap(ids -> Predicates.splitFilter(createDisjunction(ids)).stream())
        .distinct()
        .toList();
  }

  private Expression createDisjunction(BitSet ids) {
    return Predicates.createOr(
        conjunctsByReader.stream()
            .map(
                conjuncts ->
                    Predicates.createAnd(
                        conjuncts.stream()
                            .filter(conjunct -> ScalarExpressions.readsOnly(conjunct, ids))
                            .toList()))
            .distinct()
            .toList());
  }
}
