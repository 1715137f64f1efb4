package io.loglake.sql.binder;

import io.loglake.core.type.DataType;
import io.loglake.engine.function.TypeRules;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.plan.Predicates;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Builds the nodes of a bound expression, which keeps everything that the statement wrote so that
 * it can be matched with group keys and select items. {@link ExpressionSimplifier} removes what
 * does not affect the value.
 */
final class BoundExpressions {
  /** Its arguments are a value and the name of an operator that leaves it unchanged. */
  static final String IDENTITY_OPERATOR = "identity_operator";

  /** Its arguments are a value that is fixed for one statement, and the name of its source. */
  static final String STATEMENT_VALUE = "statement_value";

  /** Its arguments are the result of an evaluated subquery, and a unique name. */
  static final String SUBQUERY_VALUE = "subquery_value";

  private static final Literal ARRAY_COMPARISON = new Literal("ANY", DataType.VARCHAR);
  private static final Literal ROW_COMPARISON = new Literal("ROW", DataType.VARCHAR);

  private static final Set<String> MIXED_TYPE_OPERATORS =
      Set.of("+", "-", "*", "/", "=", "<>", "<", "<=", ">", ">=", "is_distinct_from");

  private BoundExpressions() {}

  static Expression createNot(Expression operand) {
    return new Call("not", List.of(operand), DataType.BOOLEAN);
  }

  static Expression createAnd(List<Expression> operands) {
    return operands.isEmpty() ? Predicates.TRUE : new Call("and", operands, DataType.BOOLEAN);
  }

  static Expression createOr(List<Expression> operands) {
    return operands.isEmpty() ? Predicates.FALSE : new Call("or", operands, DataType.BOOLEAN);
  }

  /** Marks the AND or OR of ANY or ALL over an array, which is one operator in PostgreSQL. */
  static Expression createArrayComparison(Expression comparisons) {
    return new Call(IDENTITY_OPERATOR, List.of(comparisons, ARRAY_COMPARISON), DataType.BOOLEAN);
  }

  /** Marks the OR of an ordering comparison of rows, which is one operator in PostgreSQL. */
  static Expression createRowComparison(Expression comparisons) {
    return new Call(IDENTITY_OPERATOR, List.of(comparisons, ROW_COMPARISON), DataType.BOOLEAN);
  }

  static boolean isRowComparison(Call call) {
    return call.function().equals(IDENTITY_OPERATOR)
        && call.arguments().getLast().equals(ROW_COMPARISON);
  }

  static boolean isArrayComparison(Call call) {
    return call.function().equals(IDENTITY_OPERATOR)
        && call.arguments().getLast().equals(ARRAY_COMPARISON);
  }

  /** Returns unary plus or COLLATE. An untyped literal stays one. */
  static Expression createIdentity(TypeCoercion coercion, String operator, Expression value) {
    return coercion.isUntyped(value)
        ? value
        : wrapValue(coercion, IDENTITY_OPERATOR, operator, value);
  }

  /**
   * PostgreSQL has operators for mixed integer types and for mixed date and timestamp types. This
   * keeps the casts that {@code call} adds to such {@code operands} from matching a written cast.
   */
  static Call distinguishImplicitCasts(
      TypeCoercion coercion, Call call, List<Expression> operands) {
    if (!MIXED_TYPE_OPERATORS.contains(call.function())) {
      return call;
    }
    List<Expression> arguments = new ArrayList<>(call.arguments());
    for (int index = 0; index < operands.size(); index++) {
      Expression operand = operands.get(index);
      if (arguments.get(index) instanceof Call cast
          && !cast.type().equals(operand.type())
          && (cast.type().equals(DataType.BIGINT) || TypeRules.isDateOrTimestamp(cast.type()))) {
        List<Expression> castArguments = new ArrayList<>(cast.arguments());
        castArguments.set(0, createIdentity(coercion, "implicit cast", operand));
        arguments.set(index, new Call(cast.function(), castArguments, cast.type()));
      }
    }
    return new Call(call.function(), arguments, call.type());
  }

  /** Returns {@code value} as the result of {@code source}, such as {@code current_date}. */
  static Expression createStatementValue(TypeCoercion coercion, String source, Expression value) {
    return wrapValue(coercion, STATEMENT_VALUE, source, value);
  }

  static Expression createSubqueryValue(TypeCoercion coercion, int subqueryId, Expression value) {
    return wrapValue(coercion, SUBQUERY_VALUE, String.valueOf(subqueryId), value);
  }

  private static Expression wrapValue(
      TypeCoercion coercion, String function, String name, Expression value) {
    return coercion
        .getDeclaredTypes()
        .inheritType(
            new Call(function, List.of(value, new Literal(name, DataType.VARCHAR)), value.type()),
            value);
  }
}
