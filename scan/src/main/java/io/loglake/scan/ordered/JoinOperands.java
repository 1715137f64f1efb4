package io.loglake.scan.ordered;

import io.loglake.core.type.DataType;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Appends to each side of a join the parts of the condition that read only that side, which are
 * then computed once a row and not once a pair.
 */
final class JoinOperands {
  private static final Set<String> INEQUALITY_OPERATORS = Set.of("<", "<=", ">", ">=");

  final Side left;
  final Side right;

  private final int leftWidth;
  private final @Nullable Expression condition;

  /**
   * The columns of one side followed by its operands, and those of them that the condition reads.
   */
  record Side(List<Expression> expressions, BitSet readColumns) {
    private Side(PlanNode node) {
      this(new ArrayList<>(Expressions.createReferences(node.getOutputTypes())), new BitSet());
    }

    private int addOperand(Expression operand) {
      if (!expressions.contains(operand)) {
        expressions.add(operand);
      }
      int index = expressions.indexOf(operand);
      readColumns.set(index);
      return index;
    }
  }

  /** The condition includes the {@code equalities}, which index the keys of {@code join}. */
  JoinOperands(PlanNode.Join join, List<Integer> equalities) {
    left = new Side(join.left());
    right = new Side(join.right());
    leftWidth = left.expressions.size();
    List<Expression> conjuncts = new ArrayList<>();
    for (int index : equalities) {
      int rightKey = join.rightKeys().get(index);
      conjuncts.add(
          new Call(
              "=",
              List.of(
                  left.expressions.get(join.leftKeys().get(index)),
                  new ColumnReference(
                      leftWidth + rightKey, right.expressions.get(rightKey).type())),
              DataType.BOOLEAN));
    }
    if (join.condition() instanceof Expression residual) {
      conjuncts.add(residual);
    }
    condition = conjuncts.isEmpty() ? null : new Call("and", conjuncts, DataType.BOOLEAN);
    if (condition != null) {
      // The indexes of the right columns are final only after all left operands are known.
      var _ = replaceOperands(condition);
    }
  }

  JoinPairs.@Nullable Condition compileCondition() {
    if (condition == null) {
      return null;
    }
    Expression predicate = replaceOperands(condition);
    return new JoinPairs.Condition(
        ExpressionCompiler.compile(predicate),
        left.readColumns,
        right.readColumns,
        listInequalities(predicate));
  }

  private List<JoinRanges.Inequality> listInequalities(Expression predicate) {
    int firstRightColumn = left.expressions.size();
    List<JoinRanges.Inequality> inequalities = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (conjunct instanceof Call call
          && INEQUALITY_OPERATORS.contains(call.function())
          && call.arguments().getFirst() instanceof ColumnReference first
          && call.arguments().getLast() instanceof ColumnReference second
          && first.type().isLongBacked()
          && first.type().equals(second.type())
          && (first.index() < firstRightColumn) != (second.index() < firstRightColumn)) {
        inequalities.add(
            new JoinRanges.Inequality(
                Math.min(first.index(), second.index()),
                Math.max(first.index(), second.index()) - firstRightColumn,
                call.function().startsWith("<") == (first.index() < firstRightColumn),
                !call.function().endsWith("=")));
      }
    }
    return inequalities;
  }

  private Expression replaceOperands(Expression expression) {
    BitSet columns = Expressions.findColumns(expression);
    if (columns.isEmpty()) {
      return expression;
    }
    boolean readsLeft = columns.nextSetBit(0) < leftWidth;
    if (expression instanceof Call call
        && ((readsLeft && columns.length() > leftWidth) || !Expressions.isDeterministic(call))) {
      return new Call(
          call.function(),
          call.arguments().stream().map(this::replaceOperands).toList(),
          call.type());
    }
    int index =
        readsLeft
            ? left.addOperand(expression)
            : left.expressions.size()
                + right.addOperand(
                    Expressions.replaceColumns(
                        expression,
                        column -> new ColumnReference(column.index() - leftWidth, column.type())));
    return new ColumnReference(index, expression.type());
  }
}
