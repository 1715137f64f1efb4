package io.loglake.query.plan;

import com.google.common.collect.Sets;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.KeyColumns;
import io.loglake.engine.plan.PlanNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stage under construction.
 *
 * @param keys per partitioning key, the output columns that equal it; null if there is no such key
 * @param needsWholeKeys whether {@code plan} relies on seeing all rows of a bucket key together
 */
record StageBuilder(
    PlanNode plan,
    StagePlacement placement,
    Map<Integer, StageInput> inputs,
    @Nullable List<Set<Integer>> keys,
    boolean needsWholeKeys) {
  boolean isOnCoordinator() {
    return placement instanceof StagePlacement.Coordinator;
  }

  /** Returns whether rows with equal values of {@code columns} are always processed together. */
  boolean isPartitionedBy(List<Integer> columns) {
    return isOnCoordinator()
        || (keys != null
            && keys.stream()
                .noneMatch(equalColumns -> Collections.disjoint(equalColumns, columns)));
  }

  /** Returns the columns whose values each occur in one shard or partition only. */
  Set<Integer> getDisjointColumns() {
    return keys != null && keys.size() == 1 ? keys.getFirst() : Set.of();
  }

  /**
   * As {@link #getDisjointColumns}, with the bucket keys that an outer join may replace by NULL.
   */
  Set<Integer> findNullableKeys(CatalogSnapshot snapshot) {
    return needsWholeKeys
            && placement instanceof StagePlacement.Shards
            && KeyColumns.find(
                    plan,
                    tableId ->
                        snapshot
                            .findTable(tableId)
                            .orElseThrow()
                            .getDefinition()
                            .schema()
                            .bucketFieldId())
                instanceof KeyColumns columns
        ? Sets.union(getDisjointColumns(), columns.nullable())
        : getDisjointColumns();
  }

  /** Adds the single-input operator {@code node} on top. */
  StageBuilder append(PlanNode node) {
    return replacePlan(node.withChildren(List.of(plan)));
  }

  /** Replaces the plan by {@code extendedPlan}, a chain of single-input operators above it. */
  StageBuilder replacePlan(PlanNode extendedPlan) {
    return new StageBuilder(
        extendedPlan,
        placement,
        inputs,
        keys == null
            ? null
            : keys.stream().map(columns -> traceColumns(extendedPlan, columns)).toList(),
        needsWholeKeys);
  }

  Map<Integer, StageInput> mergeInputs(StageBuilder other) {
    Map<Integer, StageInput> merged = new HashMap<>(inputs);
    merged.putAll(other.inputs);
    return merged;
  }

  StageBuilder requireWholeKeys() {
    return new StageBuilder(plan, placement, inputs, keys, true);
  }

  @SuppressWarnings("ReferenceEquality") // Finds this builder's own plan instance in the chain.
  private Set<Integer> traceColumns(PlanNode node, Set<Integer> columns) {
    return node == plan
        ? columns
        : mapColumns(node, traceColumns(node.getChildren().getFirst(), columns));
  }

  /**
   * Returns the output columns of a single-input operator that copy one of {@code inputColumns}.
   */
  static Set<Integer> mapColumns(PlanNode node, Set<Integer> inputColumns) {
    return switch (node) {
      case PlanNode.Project project ->
          findIndexes(
              project.expressions(),
              expression ->
                  expression instanceof Expression.ColumnReference reference
                      && inputColumns.contains(reference.index()));
      case PlanNode.Aggregate aggregate ->
          findIndexes(aggregate.groupColumns(), inputColumns::contains);
      default -> inputColumns;
    };
  }

  static <T> Set<Integer> findIndexes(List<T> elements, Predicate<T> predicate) {
    return IntStream.range(0, elements.size())
        .filter(index -> predicate.test(elements.get(index)))
        .boxed()
        .collect(Collectors.toSet());
  }
}
