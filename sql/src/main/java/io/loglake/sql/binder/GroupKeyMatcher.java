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
      // PostgreSQL evaluates each mention of a subquery separately.
      if (!(folded instanceof Literal)
          && !(containsSubqueryValue(folded)
              && ScalarExpressions.findColumns(List.of(folded)).isEmpty())) {
        keyByFoldedForm.putIfAbsent(negateComparison(folded), key);
      }
    }
  }

  /**
   * Returns the key that equals {@code node}, a part of a {@link #foldImmutableConstants} result.
   */
  @Nullable Expression findKey(Expression node) {
    return node instanceof Literal ? null : keyByFoldedForm.get(negateComparison(node));
  }

  /**
   * Replaces the parts that have the same value in every statement, and removes those that cannot
   * affect an AND or OR.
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
    Call result = new Call(call.function(), arguments, call.type());
    return arguments.stream().anyMatch(Literal.class::isInstance)
            && !isStable(call)
            && ExpressionSimplifier.simplifyCall(result) instanceof Literal value
        ? value
        : result;
  }

  private static boolean containsSubqueryValue(Expression expression) {
    return expression instanceof Call call
        && (call.function().equals(BoundExpressions.SUBQUERY_VALUE)
            || call.arguments().stream().anyMatch(GroupKeyMatcher::containsSubqueryValue));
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

  /** {@code NOT a > b} and {@code a <= b} are one key in PostgreSQL. */
  private static Expression negateComparison(Expression node) {
    return node instanceof Call call
            && call.function().equals("not")
            && call.arguments().getFirst() instanceof Call operand
            && ScalarExpressions.COMPARISONS.contains(operand.function())
        ? Predicates.createNot(operand)
        : node;
  }
}
