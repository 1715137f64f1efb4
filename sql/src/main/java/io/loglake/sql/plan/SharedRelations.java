package io.loglake.sql.plan;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.sql.plan.Relation.Aggregate;
import io.loglake.sql.plan.Relation.Extend;
import io.loglake.sql.plan.Relation.Shared;
import io.loglake.sql.plan.Relation.Union;
import io.loglake.sql.plan.Relation.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes all readers of a relation see the same rows. A relation has several readers if the same
 * instance is an input of several operators, whether through WITH, decorrelation or grouping sets.
 *
 * <p>A repeatable relation stays in each reader's plan, where it takes that reader's predicates and
 * runs on the shards. A window becomes repeatable through tie-breakers. Anything else is computed
 * once, as a {@link Shared} operator.
 */
final class SharedRelations {
  private final BitSet usedIds;
  private final Set<Relation> visitedRelations = Sets.newIdentityHashSet();
  private final Set<Relation> repeatedRelations = Sets.newIdentityHashSet();
  private final IdentityHashMap<Relation, Rewrite> rewrites = new IdentityHashMap<>();
  private int nextSharedId;

  /** A repeatable relation, and an estimate of the rows that it stores for that purpose. */
  private record Rewrite(Relation relation, double storedRowCount) {}

  private SharedRelations(BitSet outputIds) {
    usedIds = outputIds;
  }

  static Relation shareRepeatedRelations(Relation root, List<? extends Expression> outputs) {
    SharedRelations sharing = new SharedRelations(ScalarExpressions.findColumns(outputs));
    sharing.findRepeatedRelations(root);
    if (sharing.repeatedRelations.isEmpty()) {
      return root;
    }
    sharing.findUsedColumns(root);
    return sharing.rewriteRelation(root);
  }

  private void findRepeatedRelations(Relation relation) {
    if (visitedRelations.add(relation)) {
      relation.getInputs().forEach(this::findRepeatedRelations);
    } else {
      repeatedRelations.add(relation);
    }
  }

  /** Visits a relation once per reader, so that the columns of all readers count. */
  private void findUsedColumns(Relation relation) {
    if (relation instanceof Union union) {
      for (List<Expression> projection : union.projections()) {
        usedIds.or(
            ScalarExpressions.findColumns(
                selectUsed(ScalarExpressions.zipColumns(union.outputs(), projection)).values()));
      }
    } else {
      usedIds.or(ScalarExpressions.findColumns(removeUnusedDefinitions(relation).getExpressions()));
    }
    relation.getInputs().forEach(this::findUsedColumns);
  }

  private Relation rewriteRelation(Relation relation) {
    return repeatedRelations.contains(relation)
        ? makeRepeatable(relation).relation()
        : relation.transformInputs(this::rewriteRelation);
  }

  /** Stores the smallest results that cover all operators that are not repeatable. */
  private Rewrite makeRepeatable(Relation relation) {
    Rewrite rewrite = rewrites.get(relation);
    if (rewrite != null) {
      return rewrite;
    }
    Relation operator =
        removeUnusedDefinitions(relation)
            .transformInputs(input -> makeRepeatable(input).relation());
    // What a repeated input stores is needed by its other readers in any case.
    double storedRowCount =
        relation.getInputs().stream()
            .filter(input -> !repeatedRelations.contains(input))
            .mapToDouble(input -> makeRepeatable(input).storedRowCount())
            .sum();
    boolean isRepeatable = operator.isRepeatableOperator();
    if (!isRepeatable && operator instanceof Window window && canBreakTies(window)) {
      operator = breakTies(window);
      isRepeatable = true;
    }
    double rowCount = operator.estimateRowCount();
    rewrite =
        isRepeatable && storedRowCount <= rowCount
            ? new Rewrite(operator, storedRowCount)
            : new Rewrite(
                new Shared(
                    nextSharedId++,
                    relation.transformInputs(this::rewriteRelation),
                    listUsedOutputs(relation)),
                rowCount);
    rewrites.put(relation, rewrite);
    return rewrite;
  }

  private static boolean canBreakTies(Window window) {
    WindowDefinition definition = window.definition();
    // Users rely on the order of a sorted subquery, a row source or VALUES.
    return !window.containsOperator(
            operator ->
                operator instanceof Relation.Sort
                    || operator instanceof Relation.Replicate
                    || operator instanceof Relation.Source)
        && !window.callsVolatileFunction()
        && window.calls().values().stream()
            .allMatch(
                call -> definition.ignoresPeerOrder(call) || definition.allowsTieBreakers(call));
  }

  /**
   * Moves the calls that depend on the order of peers to a window that also sorts by every used
   * column. No reader can tell apart the rows that still tie.
   */
  private Relation breakTies(Window window) {
    WindowDefinition definition = window.definition();
    List<Ordering> ordering = new ArrayList<>(definition.ordering());
    listUsedOutputs(window.input()).stream()
        .filter(column -> !definition.getExpressions().contains(column))
        .forEach(column -> ordering.add(new Ordering(column, false, false)));
    return new Window(
        new Window(
            window.input(),
            definition,
            Maps.filterValues(window.calls(), definition::ignoresPeerOrder)),
        new WindowDefinition(
            definition.partitioning(), ordering, definition.getFrameForTieBreakers()),
        Maps.filterValues(window.calls(), call -> !definition.ignoresPeerOrder(call)));
  }

  private Relation removeUnusedDefinitions(Relation operator) {
    return switch (operator) {
      case Extend node -> new Extend(node.input(), selectUsed(node.definitions()));
      case Aggregate node -> new Aggregate(node.input(), node.keys(), selectUsed(node.calls()));
      case Window node -> new Window(node.input(), node.definition(), selectUsed(node.calls()));
      default -> operator;
    };
  }

  private List<ColumnReference> listUsedOutputs(Relation relation) {
    return relation.listOutputs().stream()
        .filter(column -> usedIds.get(column.index()))
        .distinct()
        .toList();
  }

  private <T> Map<ColumnReference, T> selectUsed(Map<ColumnReference, T> definitions) {
    return new LinkedHashMap<>(Maps.filterKeys(definitions, column -> usedIds.get(column.index())));
  }
}
