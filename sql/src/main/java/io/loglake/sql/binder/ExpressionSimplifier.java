package io.loglake.sql.binder;

import io.loglake.engine.expression.CallSimplifier;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.plan.Predicates;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Turns a {@linkplain BoundExpressions bound expression} into the canonical form of a plan. Every
 * expression passes here before it enters a relation, and after its group keys are matched.
 */
final class ExpressionSimplifier {
  /** BETWEEN, CASE and row comparisons repeat the instance of an operand. */
  private final IdentityHashMap<Call, Expression> results = new IdentityHashMap<>(4);

  private ExpressionSimplifier() {}

  static Expression simplifyExpression(Expression expression) {
    return expression instanceof Call
        ? new ExpressionSimplifier().simplifyNode(expression)
        : expression;
  }

  static List<Expression> simplifyAll(Collection<? extends Expression> expressions) {
    return new ExpressionSimplifier().simplifyNodes(expressions);
  }

  private List<Expression> simplifyNodes(Collection<? extends Expression> nodes) {
    List<Expression> simplified = new ArrayList<>(nodes.size());
    for (Expression node : nodes) {
      simplified.add(simplifyNode(node));
    }
    return simplified;
  }

  private Expression simplifyNode(Expression node) {
    if (!(node instanceof Call call)) {
      return node;
    }
    Expression result = results.get(call);
    if (result == null) {
      result =
          simplifyCall(new Call(call.function(), simplifyNodes(call.arguments()), call.type()));
      results.put(call, result);
    }
    return result;
  }

  /** Simplifies {@code call} itself, and not its arguments. */
  static Expression simplifyCall(Call call) {
    return switch (call.function()) {
      case BoundExpressions.IDENTITY_OPERATOR,
          BoundExpressions.STATEMENT_VALUE,
          BoundExpressions.SUBQUERY_VALUE ->
          call.arguments().getFirst();
      case "and" -> Predicates.createAnd(call.arguments());
      case "or" -> Predicates.createOr(call.arguments());
      case "not" -> Predicates.createNot(call.arguments().getFirst());
      case "coalesce" -> simplifyCoalesce(call);
      case "array_contains" -> simplifyArrayMembership(call);
      case "case" -> simplifyCase(call);
      default -> CallSimplifier.simplifyCall(call);
    };
  }

  /** Compares a value with the elements of an array constructor without building the array. */
  private static Expression simplifyArrayMembership(Call call) {
    Expression value = call.arguments().getLast();
    if (call.arguments().getFirst() instanceof Call array
        && array.function().equals("array")
        && !ScalarExpressions.isVolatile(value)) {
      List<Expression> operands = new ArrayList<>(array.arguments());
      operands.addFirst(value);
      return CallSimplifier.simplifyCall(
          new Call(operands.size() == 2 ? "=" : "in", operands, call.type()));
    }
    return CallSimplifier.simplifyCall(call);
  }

  private static Expression simplifyCoalesce(Call call) {
    List<Expression> operands =
        call.arguments().stream()
            .dropWhile(operand -> operand instanceof Literal literal && literal.value() == null)
            .toList();
    if (operands.isEmpty()) {
      return call.arguments().getFirst();
    }
    return operands.size() == 1 || operands.getFirst() instanceof Literal
        ? operands.getFirst()
        : call;
  }

  /** Returns the result that constant conditions select, or else {@code call}. */
  private static Expression simplifyCase(Call call) {
    List<Expression> arguments = call.arguments();
    for (int index = 0; index < arguments.size() - 1; index += 2) {
      if (!(arguments.get(index) instanceof Literal condition)) {
        return call;
      }
      if (condition.equals(Predicates.TRUE)) {
        return arguments.get(index + 1);
      }
    }
    return arguments.getLast();
  }
}
