package io.loglake.scan.task;

import static io.loglake.core.ShortLists.allMatch;
import static io.loglake.core.ShortLists.anyMatch;

import com.google.common.collect.Streams;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.expression.TemporalRewrites;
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
public record ScanPipeline(
    PlanNode.TableScan scan, List<Expression> conjuncts, List<Expression> outputs) {
  /** Returns null if {@code node} is anything else, or its expressions would grow too large. */
  public static @Nullable ScanPipeline tryMatch(PlanNode node) {
    if (node instanceof PlanNode.TableScan scan) {
      return new ScanPipeline(scan, List.of(), Expressions.createReferences(scan.getOutputTypes()));
    }
    ScanPipeline input =
        node instanceof PlanNode.Filter || node instanceof PlanNode.Project
            ? tryMatch(node.getChildren().getFirst())
            : null;
    if (input == null || !allMatch(input.outputs, Expressions::isDeterministic)) {
      return null;
    }
    if (node instanceof PlanNode.Filter filter) {
      List<Expression> predicates = input.tryInlineOutputs(List.of(filter.predicate()));
      return predicates == null ? null : input.addConjunct(predicates.getFirst());
    }
    List<Expression> outputs = input.tryInlineOutputs(((PlanNode.Project) node).expressions());
    return outputs == null ? null : new ScanPipeline(input.scan, input.conjuncts, outputs);
  }

  /** As the other overload, for a scan of {@code table} only. */
  public static @Nullable ScanPipeline tryMatch(PlanNode node, TableDefinition table) {
    return tryMatch(node) instanceof ScanPipeline pipeline
            && pipeline.scan.tableId() == table.tableId()
        ? pipeline
        : null;
  }

  public ScanPipeline addConjunct(Expression predicate) {
    return new ScanPipeline(
        scan,
        Stream.concat(
                conjuncts.stream(),
                TemporalRewrites.rewriteConjuncts(predicate).stream()
                    .flatMap(conjunct -> Expressions.splitConjuncts(conjunct).stream()))
            .toList(),
        outputs);
  }

  public @Nullable Expression getPredicate() {
    return conjuncts.isEmpty()
        ? null
        : conjuncts.size() == 1
            ? conjuncts.getFirst()
            : new Call("and", conjuncts, DataType.BOOLEAN);
  }

  public ScanPredicates extractPredicates(TableSchema schema) {
    return ScanPredicates.extract(schema, scan.columns(), getPredicate());
  }

  /** Returns the table column that {@code expression} is, or null. */
  public @Nullable Column findColumn(Expression expression) {
    return expression instanceof ColumnReference reference
        ? scan.columns().get(reference.index())
        : null;
  }

  public boolean isColumn(Expression expression, int fieldId) {
    Column column = findColumn(expression);
    return column != null && column.fieldId() == fieldId;
  }

  /** Returns {@code expressions} in terms of the scan's columns, or null if they grow too large. */
  private @Nullable List<Expression> tryInlineOutputs(List<Expression> expressions) {
    List<Expression> inlined = Expressions.tryInlineColumns(expressions, outputs);
    return inlined != null && anyMatch(outputs, Expression.Literal.class::isInstance)
        ? Streams.zip(
                expressions.stream(),
                inlined.stream(),
                (source, result) ->
                    readsLiteralOutput(source) ? ExpressionCompiler.foldConstants(result) : result)
            .toList()
        : inlined;
  }

  /** The result of a scalar subquery is a literal output. */
  private boolean readsLiteralOutput(Expression expression) {
    return Expressions.findColumns(expression).stream()
        .anyMatch(column -> outputs.get(column) instanceof Expression.Literal);
  }
}
