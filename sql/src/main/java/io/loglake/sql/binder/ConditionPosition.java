package io.loglake.sql.binder;

import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The position of a node among NOT, AND and OR. PostgreSQL 15 pushes NOT down and flattens nested
 * AND and OR before it searches for group keys, so the position decides whether it finds a key.
 *
 * @param isNegated whether an odd number of NOT operators is pushed down to the node
 * @param connective the enclosing "and" or "or" after NOT was pushed down
 * @param isGenerated whether the node is a condition that an array or row comparison was expanded
 *     to
 */
record ConditionPosition(boolean isNegated, @Nullable String connective, boolean isGenerated) {
  /** A whole expression, or an operand of any other function. */
  static final ConditionPosition OPERAND = new ConditionPosition(false, null, false);

  /** A filter is a list of conjuncts. */
  static final ConditionPosition FILTER = new ConditionPosition(false, "and", false);

  private static final ConditionPosition GENERATED = new ConditionPosition(false, null, true);

  /** Like the comparisons, these have a negated form that replaces NOT. */
  private static final Set<String> NEGATABLE_FUNCTIONS =
      Set.of(
          "and",
          "or",
          "not",
          "in",
          "array_contains",
          "is_null",
          "is_true",
          "is_false",
          "like",
          "ilike",
          "similar_to",
          "~",
          "~*");

  /** Returns the position of the operands of {@code call}, which is at this position. */
  ConditionPosition enterCall(Call call) {
    return switch (call.function()) {
      case "not" -> isGenerated ? this : new ConditionPosition(!isNegated, connective, false);
      case "and", "or" ->
          isGenerated
              ? this
              : new ConditionPosition(isNegated, applyNegation(call.function()), false);
      default ->
          BoundExpressions.isArrayComparison(call) || BoundExpressions.isRowComparison(call)
              ? GENERATED
              : OPERAND;
    };
  }

  /** Returns whether {@code node} is replaced by its negated form or flattened. */
  boolean isRestructured(Expression node) {
    return isFlattened(node)
        || (isNegated
            && node instanceof Call call
            && (NEGATABLE_FUNCTIONS.contains(call.function())
                || ScalarExpressions.COMPARISONS.contains(call.function())
                || BoundExpressions.isArrayComparison(call)));
  }

  /** Returns whether the operands of {@code node} move into the enclosing AND or OR. */
  boolean isFlattened(Expression node) {
    return node instanceof Call call
        && switch (call.function()) {
          case "not" -> enterCall(call).isFlattened(call.arguments().getFirst());
          case "and", "or" -> applyNegation(call.function()).equals(connective);
          // An IN list that has columns is an OR of equalities.
          case "in" ->
              applyNegation("or").equals(connective)
                  && !ScalarExpressions.findColumns(
                          call.arguments().subList(1, call.arguments().size()))
                      .isEmpty();
          default -> false;
        };
  }

  private String applyNegation(String function) {
    return function.equals("and") == isNegated ? "or" : "and";
  }
}
