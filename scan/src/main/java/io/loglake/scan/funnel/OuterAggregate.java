package io.loglake.scan.funnel;

import static io.loglake.core.ShortLists.allMatch;
import static io.loglake.core.ShortLists.anyMatch;
import static io.loglake.core.ShortLists.mapList;

import io.loglake.core.type.DataType;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over the units of a funnel. The kernel omits the columns that it does not read, and
 * can often replace equal rows by one row with their count, the weight.
 *
 * @param conjuncts the filter between the two aggregates, over the funnel's output
 * @param outputs the input of {@code outer}, over the funnel's output
 */
record OuterAggregate(
    PlanNode.Aggregate outer,
    List<Expression> conjuncts,
    List<Expression> outputs,
    PlanNode.Aggregate funnel) {

  static @Nullable OuterAggregate tryMatch(PlanNode.Aggregate outer) {
    PlanNode source = outer.input();
    while (source instanceof PlanNode.Filter || source instanceof PlanNode.Project) {
      source = source.getChildren().getFirst();
    }
    if (!(source instanceof PlanNode.Aggregate funnel && FunnelQuery.hasFunnel(funnel))) {
      return null;
    }
    List<Expression> conjuncts = new ArrayList<>();
    List<Expression> outputs =
        new ArrayList<>(Expressions.createReferences(outer.input().getOutputTypes()));
    PlanNode node = outer.input();
    for (; !(node instanceof PlanNode.Aggregate); node = node.getChildren().getFirst()) {
      if (node instanceof PlanNode.Filter filter
          && Expressions.isDeterministic(filter.predicate())) {
        conjuncts.addFirst(filter.predicate());
      } else if (node instanceof PlanNode.Project project
          && allMatch(project.expressions(), Expressions::isDeterministic)) {
        List<Expression> inlinedConjuncts =
            Expressions.tryInlineColumns(conjuncts, project.expressions());
        List<Expression> inlinedOutputs =
            Expressions.tryInlineColumns(outputs, project.expressions());
        if (inlinedConjuncts == null || inlinedOutputs == null) {
          return null;
        }
        Collections.copy(conjuncts, inlinedConjuncts);
        Collections.copy(outputs, inlinedOutputs);
      } else {
        return null;
      }
    }

    Set<Integer> readOutputs = new HashSet<>(outer.groupColumns());
    for (AggregateCall call : outer.calls()) {
      readOutputs.addAll(AggregateRegistry.listInputColumns(call));
      readOutputs.add(call.filterColumn());
    }
    for (int index = 0; index < outputs.size(); index++) {
      if (!readOutputs.contains(index)) {
        outputs.set(index, new Literal(null, outputs.get(index).type()));
      }
    }
    return new OuterAggregate(outer, conjuncts, outputs, funnel);
  }

  /**
   * Returns an equal aggregate that depends only on whether {@code keyColumn} is NULL, or null. It
   * drops DISTINCT from counts of the key where no outer group can have a key twice.
   */
  @Nullable OuterAggregate tryIgnoreKeyValues(int keyColumn) {
    List<Expression> groups = mapList(outer.groupColumns(), outputs::get);
    List<Expression> columns = Expressions.createReferences(funnel.getOutputTypes());
    boolean hasUniqueKeys =
        IntStream.range(0, funnel.groupColumns().size())
            .allMatch(column -> column == keyColumn || groups.contains(columns.get(column)));
    List<Expression> others = new ArrayList<>(conjuncts);
    others.addAll(groups);
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : outer.calls()) {
      if (call.function().equals("count")
          && call.arguments().size() == 1
          && (hasUniqueKeys || !call.distinct())
          && isKeyOrNull(outputs.get(call.arguments().getFirst()), keyColumn)) {
        calls.add(
            new AggregateCall(
                "count",
                call.arguments(),
                call.constants(),
                false,
                call.filterColumn(),
                List.of(),
                call.type()));
      } else {
        calls.add(call);
        AggregateRegistry.listInputColumns(call).forEach(column -> others.add(outputs.get(column)));
      }
      if (call.filterColumn() >= 0) {
        others.add(outputs.get(call.filterColumn()));
      }
    }
    return anyMatch(others, expression -> Expressions.findColumns(expression).get(keyColumn))
        ? null
        : new OuterAggregate(
            new PlanNode.Aggregate(outer.input(), outer.groupColumns(), calls),
            conjuncts,
            outputs,
            funnel);
  }

  /** Returns {@code outer} over an input of the funnel's columns. */
  PlanNode createPlan() {
    return outer.withChildren(
        List.of(new PlanNode.Project(filterInput(funnel.getOutputTypes()), outputs)));
  }

  /** Returns the filter over an input of {@code types}, which start with the funnel's. */
  PlanNode filterInput(List<DataType> types) {
    PlanNode input = new PlanNode.Input(0, types);
    for (Expression conjunct : conjuncts) {
      input = new PlanNode.Filter(input, conjunct);
    }
    return input;
  }

  /** Matches the key, and {@code CASE WHEN condition THEN key END}. */
  private static boolean isKeyOrNull(Expression expression, int keyColumn) {
    return expression instanceof Call call
        ? call.function().equals("case")
            && call.arguments().size() == 3
            && !Expressions.findColumns(call.arguments().getFirst()).get(keyColumn)
            && isKeyOrNull(call.arguments().get(1), keyColumn)
            && call.arguments().getLast() instanceof Literal otherwise
            && otherwise.value() == null
        : expression instanceof ColumnReference column && column.index() == keyColumn;
  }
}
