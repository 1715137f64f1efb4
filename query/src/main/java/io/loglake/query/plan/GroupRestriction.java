package io.loglake.query.plan;

import com.google.common.collect.Lists;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SemiJoins;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restricts an aggregate to some of its groups with an IN list for each group column. Other
 * combinations of their values pass too, and every group that passes keeps all its rows.
 */
final class GroupRestriction {
  private GroupRestriction() {}

  /** Returns whether {@code aggregate} can be computed again for some of its groups. */
  static boolean canRestrict(PlanNode.Aggregate aggregate) {
    return !aggregate.groupColumns().isEmpty()
        && isRepeatable(aggregate.input())
        && aggregate.getOutputTypes().stream()
            .limit(aggregate.groupColumns().size())
            .allMatch(type -> type.isLongBacked() || type.kind() == TypeKind.VARCHAR);
  }

  /**
   * Filters the input of {@code aggregate} by the first {@code columnCount} columns of {@code
   * groups}.
   */
  static PlanNode restrictInput(PlanNode.Aggregate aggregate, int columnCount, List<Batch> groups) {
    List<Expression> tests =
        createTests(aggregate.input(), aggregate.groupColumns().subList(0, columnCount), groups);
    List<DataType> types = aggregate.getOutputTypes();
    // Testing a function of the time costs more than grouping by it.
    List<Expression> cheapTests =
        IntStream.range(0, tests.size())
            .filter(
                index ->
                    !Set.of(TypeKind.TIMESTAMP, TypeKind.DATE).contains(types.get(index).kind()))
            .mapToObj(tests::get)
            .toList();
    PlanNode input = aggregate.input();
    for (Expression test : cheapTests.isEmpty() ? tests : cheapTests) {
      input = filterScan(input, test);
    }
    return aggregate.withChildren(List.of(input));
  }

  /** Returns whether {@code node} is a scan, or a funnel over one, with the same rows each time. */
  private static boolean isRepeatable(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate inner ->
          KeylessFunnel.isFunnelByUnit(inner) && SemiJoins.isScanWithCohorts(inner.input());
      case PlanNode.Project project ->
          project.expressions().stream().allMatch(Expressions::isDeterministic)
              && isRepeatable(project.input());
      default -> SemiJoins.isScanWithCohorts(node);
    };
  }

  /**
   * Applies {@code test} on an output of {@code node} to its scan, unless it tests the result of a
   * call.
   */
  private static PlanNode filterScan(PlanNode node, Expression test) {
    if (!isProjectedAggregate(node)) {
      return new PlanNode.Filter(node, test);
    }
    PlanNode input = node.getChildren().getFirst();
    List<Expression> outputs =
        node instanceof PlanNode.Aggregate inner
            ? Lists.transform(
                inner.groupColumns(), Expressions.createReferences(input.getOutputTypes())::get)
            : ((PlanNode.Project) node).expressions();
    return Expressions.findColumns(test).length() > outputs.size()
        ? node
        : node.withChildren(
            List.of(
                filterScan(
                    input,
                    Expressions.replaceColumns(test, column -> outputs.get(column.index())))));
  }

  /** Filters the first {@code columnCount} columns of {@code rows} by those of {@code groups}. */
  static PlanNode restrictOutput(PlanNode rows, int columnCount, List<Batch> groups) {
    return createFilter(
        rows, createTests(rows, IntStream.range(0, columnCount).boxed().toList(), groups));
  }

  private static boolean isProjectedAggregate(PlanNode node) {
    return node instanceof PlanNode.Project project
        ? isProjectedAggregate(project.input())
        : node instanceof PlanNode.Aggregate;
  }

  private static PlanNode createFilter(PlanNode input, List<Expression> tests) {
    return new PlanNode.Filter(
        input, tests.size() == 1 ? tests.getFirst() : new Call("and", tests, DataType.BOOLEAN));
  }

  private static List<Expression> createTests(
      PlanNode input, List<Integer> columns, List<Batch> groups) {
    List<DataType> types = input.getOutputTypes();
    List<Expression> tests = new ArrayList<>();
    for (int column : columns) {
      Set<@Nullable Object> values = new HashSet<>();
      for (Batch batch : groups) {
        for (int row = 0; row < batch.rowCount(); row++) {
          values.add(Vectors.getValue(batch.getColumn(tests.size()), types.get(column), row));
        }
      }
      tests.add(createTest(new ColumnReference(column, types.get(column)), values));
    }
    return tests;
  }

  /** Tests whether {@code column} is one of {@code values}, from which it removes null. */
  static Expression createTest(Expression column, Set<@Nullable Object> values) {
    boolean hasNull = values.remove(null);
    Expression isNull = new Call("is_null", List.of(column), DataType.BOOLEAN);
    if (values.isEmpty()) {
      return hasNull ? isNull : new Literal(0L, DataType.BOOLEAN);
    }
    Expression isListed =
        new Call(
            "in",
            Stream.concat(
                    Stream.of(column),
                    values.stream().map(value -> new Literal(value, column.type())))
                .toList(),
            DataType.BOOLEAN);
    return hasNull ? new Call("or", List.of(isListed, isNull), DataType.BOOLEAN) : isListed;
  }
}
