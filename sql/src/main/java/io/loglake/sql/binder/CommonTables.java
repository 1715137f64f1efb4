package io.loglake.sql.binder;

import com.google.common.collect.Sets;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.sql.plan.LateralDomains;
import io.loglake.sql.plan.PlanBuilder;
import io.loglake.sql.plan.Relation;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlWith;

/**
 * Makes all references to a WITH query see the same rows, although a scalar subquery runs as a plan
 * of its own while the statement is bound.
 */
@SuppressWarnings("ReferenceEquality") // The readers of a common table share its instance.
final class CommonTables {
  private static final long MAX_STORED_ROW_COUNT = 1000;

  private final BindEnvironment environment;
  private final Set<Relation> repeatedTables = Sets.newIdentityHashSet();
  private final IdentityHashMap<Relation, Relation> storedTables = new IdentityHashMap<>();

  CommonTables(BindEnvironment environment) {
    this.environment = environment;
  }

  /**
   * Registers an item of {@code with}. A column called {@code name} counts as a reference, which is
   * safe.
   */
  void addTable(SqlWith with, String name, Relation relation) {
    long referenceCount =
        SyntaxTrees.streamNodes(with)
                .filter(
                    node ->
                        node instanceof SqlIdentifier identifier
                            && identifier.names.equals(List.of(name)))
                .limit(3)
                .count()
            - 1;
    if (referenceCount > 1) {
      repeatedTables.add(relation);
    }
  }

  /**
   * Returns whether {@code relation} can run before the statement's plan, after {@link
   * #storeTables}.
   */
  boolean canEvaluateSeparately(Relation relation, Scope scope) {
    return listVaryingTables(relation, scope).stream()
        .allMatch(table -> hasFewRows(table.relation()));
  }

  /**
   * Evaluates the common tables in {@code relation} whose readers could disagree, and returns it
   * over their rows.
   */
  Relation storeTables(Relation relation, Scope scope) {
    for (BoundQuery table : listVaryingTables(relation, scope)) {
      if (!storedTables.containsKey(table.relation())) {
        storedTables.put(table.relation(), evaluateTable(table));
      }
    }
    return replaceStoredTables(relation);
  }

  Relation replaceStoredTables(Relation relation) {
    return storedTables.isEmpty()
        ? relation
        : relation.replaceInstances(new IdentityHashMap<>(storedTables));
  }

  Relation restrictLateralDomains(Relation from, Expression condition) {
    return LateralDomains.restrictDomains(from, condition, repeatedTables);
  }

  private List<BoundQuery> listVaryingTables(Relation relation, Scope scope) {
    return scope
        .streamCommonTables()
        .filter(
            table ->
                repeatedTables.contains(table.relation())
                    && relation.containsOperator(operator -> operator == table.relation())
                    && !table.relation().isRepeatable())
        .toList();
  }

  private Relation evaluateTable(BoundQuery table) {
    List<ColumnReference> outputs =
        table.columns().stream()
            .filter(ColumnReference.class::isInstance)
            .map(ColumnReference.class::cast)
            .distinct()
            .toList();
    List<DataType> types = outputs.stream().map(ColumnReference::type).toList();
    return Relation.createValues(
        outputs,
        environment
            .evaluateRows(PlanBuilder.buildPlan(replaceStoredTables(table.relation()), outputs))
            .stream()
            .flatMap(batch -> Vectors.toRows(types, batch).stream())
            .toList());
  }

  private static boolean hasFewRows(Relation relation) {
    return switch (relation) {
      case Relation.Sort sort when sort.limit() >= 0 && sort.limit() <= MAX_STORED_ROW_COUNT ->
          true;
      case Relation.Aggregate aggregate when aggregate.keys().isEmpty() -> true;
      case Relation.Replicate _ -> false;
      default -> relation.getInputs().size() == 1 && hasFewRows(relation.getInputs().getFirst());
    };
  }
}
