package io.loglake.sql.plan;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Boolean expressions in three-valued logic. */
public final class Predicates {
  public static final Literal TRUE = new Literal(1L, DataType.BOOLEAN);
  public static final Literal FALSE = new Literal(0L, DataType.BOOLEAN);
  public static final Literal UNKNOWN = new Literal(null, DataType.BOOLEAN);
  public static final Map<String, String> NEGATED_COMPARISONS =
      Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");

  private Predicates() {}

  public static Expression createAnd(List<Expression> operands) {
    return createConnective("and", operands, TRUE, FALSE);
  }

  public static Expression createOr(List<Expression> operands) {
    return createConnective("or", operands, FALSE, TRUE);
  }

  private static Expression createConnective(
      String function, List<Expression> operands, Literal identity, Literal absorbingElement) {
    List<Expression> flattened = new ArrayList<>();
    for (Expression operand : operands) {
      if (absorbingElement.equals(operand)) {
        return absorbingElement;
      }
      if (operand instanceof Call call && call.function().equals(function)) {
        flattened.addAll(call.arguments());
      } else if (!identity.equals(operand)) {
        flattened.add(operand);
      }
    }
    if (flattened.isEmpty()) {
      return identity;
    }
    return flattened.size() == 1 || flattened.stream().allMatch(UNKNOWN::equals)
        ? flattened.getFirst()
        : new Call(function, flattened, DataType.BOOLEAN);
  }

  /** Negates, moving NOT below AND, OR and comparisons. */
  public static Expression createNot(Expression operand) {
    if (operand instanceof Literal literal) {
      return literal.value() == null ? UNKNOWN : literal.equals(TRUE) ? FALSE : TRUE;
    }
    if (operand instanceof Call call) {
      String negatedComparison = NEGATED_COMPARISONS.get(call.function());
      if (negatedComparison != null) {
        return new Call(negatedComparison, call.arguments(), DataType.BOOLEAN);
      }
      if (call.function().equals("not")) {
        return call.arguments().getFirst();
      }
      if (call.function().equals("and") || call.function().equals("or")) {
        List<Expression> operands = call.arguments().stream().map(Predicates::createNot).toList();
        return call.function().equals("and") ? createOr(operands) : createAnd(operands);
      }
    }
    return new Call("not", List.of(operand), DataType.BOOLEAN);
  }

  public static Expression createIsNull(Expression operand) {
    return ScalarExpressions.createCall("is_null", operand);
  }

  public static Expression createNullSafeEquality(Expression left, Expression right) {
    return createNot(ScalarExpressions.createCall("is_distinct_from", left, right));
  }

  /** Returns the operands of IS NOT DISTINCT FROM, or an empty list for any other predicate. */
  static List<Expression> findNullSafeOperands(Expression predicate) {
    return predicate instanceof Call negation
            && negation.function().equals("not")
            && negation.arguments().getFirst() instanceof Call call
            && call.function().equals("is_distinct_from")
        ? call.arguments()
        : List.of();
  }

  /** Returns the conjuncts of a predicate in a context where unknown counts as false. */
  public static List<Expression> splitFilter(Expression predicate) {
    Expression simplified = replaceUnknown(predicate);
    return simplified.equals(TRUE) ? List.of() : Expressions.splitConjuncts(simplified);
  }

  private static Expression replaceUnknown(Expression predicate) {
    if (predicate instanceof Call call
        && (call.function().equals("and") || call.function().equals("or"))) {
      List<Expression> operands =
          call.arguments().stream().map(Predicates::replaceUnknown).toList();
      return call.function().equals("and")
          ? createAnd(operands)
          : factorDisjunction(createOr(operands));
    }
    return isNeverTrue(predicate) ? FALSE : predicate;
  }

  /**
   * Moves the conjuncts that all disjuncts share out of OR, where they can prune or become join
   * keys.
   */
  private static Expression factorDisjunction(Expression predicate) {
    if (!(predicate instanceof Call call)
        || !call.function().equals("or")
        || ScalarExpressions.isVolatile(call)) {
      return predicate;
    }
    Set<Expression> common =
        new LinkedHashSet<>(Expressions.splitConjuncts(call.arguments().getFirst()));
    call.arguments()
        .forEach(operand -> common.retainAll(new HashSet<>(Expressions.splitConjuncts(operand))));
    if (common.isEmpty()) {
      return predicate;
    }
    List<Expression> conjuncts = new ArrayList<>(common);
    conjuncts.add(
        createOr(
            call.arguments().stream()
                .map(
                    operand ->
                        createAnd(
                            Expressions.splitConjuncts(operand).stream()
                                .filter(conjunct -> !common.contains(conjunct))
                                .toList()))
                .toList()));
    return createAnd(conjuncts);
  }

  public static boolean isNeverTrue(Expression predicate) {
    return predicate instanceof Literal && !predicate.equals(TRUE);
  }

  /** Returns whether {@code predicate} cannot be true when all columns of {@code ids} are NULL. */
  static boolean rejectsNulls(Expression predicate, BitSet ids) {
    if (!(predicate instanceof Call call)) {
      return false;
    }
    List<Expression> strictOperands =
        ScalarExpressions.COMPARISONS.contains(call.function())
            ? call.arguments()
            : Set.of("in", "like", "ilike").contains(call.function())
                ? call.arguments().subList(0, 1)
                : List.of();
    return strictOperands.stream()
        .anyMatch(operand -> operand instanceof ColumnReference column && ids.get(column.index()));
  }

  static double estimateSelectivity(Expression predicate) {
    return Expressions.splitConjuncts(predicate).stream()
        .mapToDouble(
            conjunct ->
                ScalarExpressions.isCall(conjunct, "=")
                    ? 0.05
                    : ScalarExpressions.isCall(conjunct, "in") ? 0.1 : 0.5)
        .reduce(1, (left, right) -> left * right);
  }
}
