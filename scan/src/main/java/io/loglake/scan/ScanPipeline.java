package io.loglake.scan;

import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.engine.function.TemporalRewrites;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Projections and filters over a table scan, with every expression in terms of the scan's columns.
 */
record ScanPipeline(PlanNode.TableScan scan, List<Expression> conjuncts, List<Expression> outputs) {
  /** Returns null if {@code node} is anything else, or its expressions would grow too large. */
  static @Nullable ScanPipeline tryMatch(PlanNode node) {
    if (node instanceof PlanNode.TableScan scan) {
      return new ScanPipeline(scan, List.of(), Expressions.createReferences(scan.getOutputTypes()));
    }
    ScanPipeline input =
        node instanceof PlanNode.Filter || node instanceof PlanNode.Project
            ? tryMatch(node.getChildren().getFirst())
            : null;
    if (input == null || !input.outputs.stream().allMatch(Expressions::isDeterministic)) {
      return null;
    }
    if (node instanceof PlanNode.Filter filter) {
      List<Expression> predicates =
          Expressions.tryInlineColumns(List.of(filter.predicate()), input.outputs);
      return predicates == null ? null : input.addConjunct(predicates.getFirst());
    }
    List<Expression> outputs =
        Expressions.tryInlineColumns(((PlanNode.Project) node).expressions(), input.outputs);
    return outputs == null ? null : new ScanPipeline(input.scan, input.conjuncts, outputs);
  }

  ScanPipeline addConjunct(Expression predicate) {
    return new ScanPipeline(
        scan,
        Stream.concat(
                conjuncts.stream(),
                TemporalRewrites.rewriteConjuncts(predicate).stream()
                    .flatMap(conjunct -> Expressions.splitConjuncts(conjunct).stream()))
            .toList(),
        outputs);
  }

  @Nullable Expression getPredicate() {
    return conjuncts.isEmpty()
        ? null
        : conjuncts.size() == 1
            ? conjuncts.getFirst()
            : new Call("and", conjuncts, DataType.BOOLEAN);
  }

  /** Returns the table column that {@code expression} is, or null. */
  @Nullable Column findColumn(Expression expression) {
    return expression instanceof ColumnReference reference
        ? scan.columns().get(reference.index())
        : null;
  }

  boolean isColumn(Expression expression, int fieldId) {
    Column column = findColumn(expression);
    return column != null && column.fieldId() == fieldId;
  }
}
