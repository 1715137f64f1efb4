package io.loglake.sql.binder;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.plan.Predicates;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds group keys inside larger expressions. As in PostgreSQL 15, an immutable constant counts by
 * its value there: {@code x + (1 + 1)} is the key {@code x + 2}, and {@code upper('a')} is no key.
 */
final class GroupKeyMatcher {
  /** PostgreSQL's implementations of these read session settings. */
  private static final Set<String> STABLE_FUNCTIONS =
      Set.of(
          BoundExpressions.STATEMENT_VALUE,
          BoundExpressions.SUBQUERY_VALUE,
          "concat",
          "concat_ws",
          "format",
          "array_to_string",
          "to_char",
          "to_date");

  private static final Set<TypeKind> KINDS_WITH_STABLE_TEXT =
      Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.INTERVAL, TypeKind.ARRAY);

  private final Map<Expression, Expression> keyByFoldedForm = new HashMap<>();

  GroupKeyMatcher(Collection<Expression> keys) {
    for (Expression key : keys) {
      Expression folded = foldImmutableConstants(key);
      if (!(folded instanceof Literal)) {
        keyByFoldedForm.putIfAbsent(normalizeCondition(folded), key);
      }
    }
  }

  /**
   * Returns the key that equals {@code node}, a part of a {@link #foldImmutableConstants} result.
   */
  @Nullable Expression findKey(Expression node) {
    return node instanceof Literal ? null : keyByFoldedForm.get(normalizeCondition(node));
  }

  /**
   * Returns whether PostgreSQL may split or form a key when it factors the common conjuncts out of
   * an OR in {@code filter}.
   */
  boolean canFactorKey(Expression filter) {
    return keyByFoldedForm.keySet().stream().anyMatch(GroupKeyMatcher::isConnective)
        && hasCommonConjunct(normalizeCondition(filter));
  }

  private static boolean hasCommonConjunct(Expression condition) {
    if (!(condition instanceof Call call) || !isConnective(call)) {
      return false;
    }
    List<Expression> common = new ArrayList<>(listOperands(call.arguments().getFirst(), "and"));
    call.arguments().forEach(operand -> common.retainAll(listOperands(operand, "and")));
    return (call.function().equals("or") && !common.isEmpty())
        || call.arguments().stream().anyMatch(GroupKeyMatcher::hasCommonConjunct);
  }

  private static boolean isConnective(Expression node) {
    return ScalarExpressions.isCall(node, "and") || ScalarExpressions.isCall(node, "or");
  }

  private static List<Expression> listOperands(Expression node, String connective) {
    return ScalarExpressions.isCall(node, connective) ? ((Call) node).arguments() : List.of(node);
  }

  /**
   * Replaces the parts that have the same value in every statement, and removes those that cannot
   * affect an AND, an OR or a comparison of booleans.
   */
  static Expression foldImmutableConstants(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    List<Expression> arguments = new ArrayList<>(call.arguments());
    arguments.replaceAll(GroupKeyMatcher::foldImmutableConstants);
    if (call.function().equals("and") || call.function().equals("or")) {
      Expression neutral = call.function().equals("and") ? Predicates.TRUE : Predicates.FALSE;
      if (arguments.removeIf(neutral::equals) && arguments.size() < 2) {
        return arguments.isEmpty() ? neutral : arguments.getFirst();
      }
    }
    if (call.function().equals("=") || call.function().equals("<>")) {
      for (Expression constant : List.of(Predicates.TRUE, Predicates.FALSE)) {
        if (!arguments.stream().allMatch(Literal.class::isInstance) && arguments.remove(constant)) {
          return constant.equals(Predicates.TRUE) == call.function().equals("=")
              ? arguments.getFirst()
              : BoundExpressions.createNot(arguments.getFirst());
        }
      }
    }
    Call result = new Call(call.function(), arguments, call.type());
    return arguments.stream().anyMatch(Literal.class::isInstance)
            && !isStable(call)
            && ExpressionSimplifier.simplifyCall(result) instanceof Literal value
        ? value
        : result;
  }

  private static boolean isStable(Call call) {
    DataType source = call.arguments().getFirst().type();
    if (call.function().equals("cast")) {
      return source.withTimeZone() != call.type().withTimeZone()
          || (call.type().equals(DataType.VARCHAR)
              && KINDS_WITH_STABLE_TEXT.contains(source.kind()));
    }
    return STABLE_FUNCTIONS.contains(call.function())
        || (!ScalarExpressions.COMPARISONS.contains(call.function())
            && call.arguments().stream().anyMatch(argument -> argument.type().withTimeZone()));
  }

  /**
   * Pushes NOT down and flattens AND and OR: {@code NOT a > b} and {@code a <= b} are one key in
   * PostgreSQL. Unlike {@link Predicates}, this keeps repeated operands.
   */
  private static Expression normalizeCondition(Expression node) {
    return normalizeCondition(node, ConditionPosition.OPERAND);
  }

  private static Expression normalizeCondition(Expression node, ConditionPosition position) {
    if (node instanceof Call call) {
      ConditionPosition operandPosition = position.enterCall(call);
      if (call.function().equals("not")) {
        return normalizeCondition(call.arguments().getFirst(), operandPosition);
      }
      if (operandPosition.connective() instanceof String connective) {
        List<Expression> operands = new ArrayList<>();
        for (Expression argument : call.arguments()) {
          operands.addAll(listOperands(normalizeCondition(argument, operandPosition), connective));
        }
        return new Call(connective, operands, DataType.BOOLEAN);
      }
    }
    return position.isNegated() ? Predicates.createNot(node) : node;
  }
}
