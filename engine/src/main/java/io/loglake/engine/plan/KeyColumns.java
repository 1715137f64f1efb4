package io.loglake.engine.plan;

import io.loglake.core.table.Column;
import io.loglake.engine.plan.PlanNode.JoinType;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output columns that hold the bucket key, in a plan that computes each row from rows of one
 * key.
 *
 * @param exact the columns that equal the key in every row
 * @param nullable those and the columns in which an outer join may have replaced the key by NULL
 */
public record KeyColumns(Set<Integer> exact, Set<Integer> nullable) {
  /**
   * Returns null if {@code node} may combine rows of different keys.
   *
   * @param keyFieldIds maps a table id to the field id of its bucket key, or to null to reject the
   *     table
   */
  public static @Nullable KeyColumns find(
      PlanNode node, LongFunction<@Nullable Integer> keyFieldIds) {
    if (node instanceof PlanNode.TableScan scan) {
      if (!(keyFieldIds.apply(scan.tableId()) instanceof Integer fieldId)) {
        return null;
      }
      return new KeyColumns(Set.of(fieldId), Set.of(fieldId))
          .selectColumns(scan.columns().stream().map(Column::fieldId).toList());
    }
    KeyColumns keys =
        node.getChildren().isEmpty() ? null : find(node.getChildren().getFirst(), keyFieldIds);
    if (keys == null) {
      return null;
    }
    return switch (node) {
      case PlanNode.Filter _ -> keys;
      case PlanNode.Project project ->
          keys.selectColumns(
              project.expressions().stream()
                  .map(
                      expression ->
                          expression instanceof Expression.ColumnReference column
                              ? column.index()
                              : -1)
                  .toList());
      case PlanNode.Aggregate aggregate
          when !Collections.disjoint(keys.exact, aggregate.groupColumns()) ->
          keys.selectColumns(aggregate.groupColumns());
      case PlanNode.Window window
          when !Collections.disjoint(keys.exact, window.partitionColumns()) ->
          keys;
      case PlanNode.Join join when find(join.right(), keyFieldIds) instanceof KeyColumns right ->
          findAfterJoin(join, keys, right);
      default -> null;
    };
  }

  /** Returns whether {@code call} counts distinct keys. */
  public boolean isDistinctCount(AggregateCall call) {
    return call.distinct()
        && call.function().equals("count")
        && call.arguments().size() == 1
        && nullable.contains(call.arguments().getFirst());
  }

  /** Returns those of {@code columns} that may differ between the rows of one key. */
  public List<Integer> removeKeys(List<Integer> columns) {
    return columns.stream().filter(column -> !exact.contains(column)).toList();
  }

  /**
   * Returns the indexes of the equalities of {@code join} that do not compare one of {@code
   * leftColumns} with one of {@code rightColumns}.
   */
  public static List<Integer> listOtherEqualities(
      PlanNode.Join join, Set<Integer> leftColumns, Set<Integer> rightColumns) {
    return IntStream.range(0, join.leftKeys().size())
        .filter(
            index ->
                !(leftColumns.contains(join.leftKeys().get(index))
                    && rightColumns.contains(join.rightKeys().get(index))))
        .boxed()
        .toList();
  }

  private static @Nullable KeyColumns findAfterJoin(
      PlanNode.Join join, KeyColumns left, KeyColumns right) {
    if (listOtherEqualities(join, left.nullable, right.nullable).size() == join.leftKeys().size()) {
      return null;
    }
    JoinType type = join.type();
    if (type == JoinType.SEMI || type == JoinType.ANTI) {
      return left;
    }
    int leftWidth = join.left().getOutputTypes().size();
    return new KeyColumns(
        appendColumns(
            type == JoinType.INNER || type == JoinType.LEFT ? left.exact : Set.of(),
            leftWidth,
            type == JoinType.INNER || type == JoinType.RIGHT ? right.exact : Set.of()),
        appendColumns(left.nullable, leftWidth, right.nullable));
  }

  private static Set<Integer> appendColumns(Set<Integer> left, int leftWidth, Set<Integer> right) {
    return Stream.concat(left.stream(), right.stream().map(column -> leftWidth + column))
        .collect(Collectors.toSet());
  }

  private KeyColumns selectColumns(List<Integer> sources) {
    return new KeyColumns(findIndexes(sources, exact), findIndexes(sources, nullable));
  }

  private static Set<Integer> findIndexes(List<Integer> sources, Set<Integer> columns) {
    return IntStream.range(0, sources.size())
        .filter(index -> columns.contains(sources.get(index)))
        .boxed()
        .collect(Collectors.toSet());
  }
}
