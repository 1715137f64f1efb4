package io.loglake.query.coordinator;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.cost.BlockKind;
import io.loglake.core.cost.CostModel;
import io.loglake.core.table.Column;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates from a plan alone what a scanned row costs once its columns are cached. Operators above
 * an aggregation see few rows, and count as free.
 */
final class PlanCost {
  /** These work on the codes of a text column. Any other function may have to read each value. */
  private static final Set<String> CODE_FUNCTIONS =
      Set.of("=", "<>", "in", "is_null", "is_distinct_from", "case", "coalesce");

  private final CatalogSnapshot snapshot;

  private PlanCost(CatalogSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Returns the sum over all scans of {@code plan}, or 0 if it has none. */
  static double estimateNanosPerRow(PlanNode plan, CatalogSnapshot snapshot) {
    return new PlanCost(snapshot).estimateTree(plan);
  }

  private double estimateTree(PlanNode node) {
    double nanos = node instanceof PlanNode.TableScan ? CostModel.KERNEL_NANOS_PER_ROW : 0;
    boolean readsScannedRows = false;
    for (PlanNode child : node.getChildren()) {
      nanos += estimateTree(child);
      readsScannedRows |= hasScannedRows(child);
    }
    return readsScannedRows ? nanos + estimateOperator(node) : nanos;
  }

  private static boolean hasScannedRows(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan _ -> true;
      case PlanNode.Aggregate _ -> false;
      case PlanNode.Sort sort when sort.limit() >= 0 -> false;
      default -> node.getChildren().stream().anyMatch(PlanCost::hasScannedRows);
    };
  }

  private double estimateOperator(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter filter -> estimateExpressions(List.of(filter.predicate()));
      case PlanNode.Project project -> estimateExpressions(project.expressions());
      case PlanNode.Aggregate aggregate -> estimateAggregate(aggregate);
      case PlanNode.Sort sort -> sort.limit() < 0 ? CostModel.SORT_NANOS_PER_ROW : 0;
      case PlanNode.Window _ -> CostModel.SORT_NANOS_PER_ROW;
      case PlanNode.Join join when isOnBucketKey(join) && join.type() == PlanNode.JoinType.SEMI ->
          0;
      case PlanNode.Join _, PlanNode.Replicate _ -> CostModel.HASH_NANOS_PER_ROW;
      case PlanNode.TableScan _, PlanNode.Input _, PlanNode.UnionAll _ -> 0;
    };
  }

  private static double estimateExpressions(List<Expression> expressions) {
    double nanos = 0;
    for (Expression expression : expressions) {
      if (expression instanceof Expression.Call call) {
        for (Expression argument : call.arguments()) {
          nanos +=
              argument instanceof Expression.ColumnReference ? estimateRead(call, argument) : 0;
        }
        nanos += estimateExpressions(call.arguments());
      }
    }
    return nanos;
  }

  private static double estimateRead(Expression.Call call, Expression column) {
    return switch (column.type().kind()) {
      case MAP -> CostModel.getStreamingNanosPerRow(BlockKind.DERIVED_COLUMN);
      case VARCHAR, BINARY ->
          CODE_FUNCTIONS.contains(call.function())
              ? 0
              : CostModel.getStreamingNanosPerRow(BlockKind.WIDE_COLUMN);
      default -> 0;
    };
  }

  /** The rows of a bucket key are adjacent, so only other keys need a large hash table. */
  private double estimateAggregate(PlanNode.Aggregate aggregate) {
    double nanos = 0;
    for (int index : aggregate.groupColumns()) {
      nanos += isOtherId(findSource(aggregate.input(), index)) ? CostModel.HASH_NANOS_PER_ROW : 0;
    }
    for (AggregateCall call : aggregate.calls()) {
      if (!call.ordering().isEmpty()) {
        nanos += CostModel.SORT_NANOS_PER_ROW;
      } else if (call.distinct()
          && isOtherId(findSource(aggregate.input(), call.arguments().getFirst()))) {
        nanos += CostModel.HASH_NANOS_PER_ROW;
      }
    }
    return nanos;
  }

  private boolean isOnBucketKey(PlanNode.Join join) {
    return join.leftKeys().size() == 1
        && findSource(join.left(), join.leftKeys().getFirst()) instanceof Source source
        && isBucketKey(source);
  }

  /** The catalog has no counts of distinct values, so a 64-bit integer is taken to be an id. */
  private boolean isOtherId(@Nullable Source source) {
    return source != null && source.column.type().kind() == TypeKind.BIGINT && !isBucketKey(source);
  }

  private boolean isBucketKey(Source source) {
    return source.column.fieldId()
        == snapshot
            .findTable(source.tableId)
            .orElseThrow()
            .getDefinition()
            .schema()
            .bucketFieldId();
  }

  private record Source(long tableId, Column column) {}

  /** Returns the stored column that the output {@code index} of {@code node} is, or null. */
  private static @Nullable Source findSource(PlanNode node, int index) {
    return switch (node) {
      case PlanNode.TableScan scan -> new Source(scan.tableId(), scan.columns().get(index));
      case PlanNode.Filter filter -> findSource(filter.input(), index);
      case PlanNode.Project project
          when project.expressions().get(index) instanceof Expression.ColumnReference reference ->
          findSource(project.input(), reference.index());
      case PlanNode.Join join when index < join.left().getOutputTypes().size() ->
          findSource(join.left(), index);
      default -> null;
    };
  }
}
