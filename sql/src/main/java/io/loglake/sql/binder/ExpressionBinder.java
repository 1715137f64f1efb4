package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.type.DataType;
import io.loglake.engine.function.TypeRules;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.parser.PostgresOperators;
import io.loglake.sql.plan.Ordering;
import io.loglake.sql.plan.Predicates;
import io.loglake.sql.plan.ScalarExpressions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.fun.SqlCase;

/**
 * Binds the expressions of one clause.
 *
 * @param windows the definitions of the query's WINDOW clause
 */
record ExpressionBinder(
    Binder binder,
    Scope scope,
    DeferredColumns deferred,
    Clause clause,
    Map<String, SqlWindow> windows) {
  ExpressionBinder withClause(Clause newClause) {
    return new ExpressionBinder(binder, scope, deferred, newClause, windows);
  }

  ExpressionBinder withScope(Scope newScope) {
    return new ExpressionBinder(binder, newScope, deferred, clause, windows);
  }

  TypeCoercion getCoercion() {
    return binder.getCoercion();
  }

  DeclaredTypeRules getTypeRules() {
    return new DeclaredTypeRules(getCoercion());
  }

  List<Expression> bindExpressions(List<SqlNode> nodes) {
    return nodes.stream().map(this::bindExpression).toList();
  }

  Expression bindCondition(SqlNode node, String construct) {
    Expression condition = bindExpression(node);
    return binder.bindNested(node, () -> getCoercion().requireBoolean(condition, construct));
  }

  Expression bindExpression(SqlNode node) {
    return binder.bindNested(
        node,
        () ->
            switch (node) {
              case SqlIdentifier identifier -> bindIdentifier(identifier);
              case SqlLiteral literal -> bindLiteral(literal);
              case SqlDynamicParam parameter -> getCoercion().bindParameter(parameter.getIndex());
              case SqlCase caseNode -> bindCase(caseNode);
              case SqlCall call when call.isA(SqlKind.QUERY) ->
                  new SubqueryBinder(this).bindScalar(call);
              case SqlCall call -> bindCall(call);
              default -> throw BindErrors.createUnsupportedError(node, "this expression");
            });
  }

  /** Binds ORDER BY terms. NULL sorts as the largest value unless the term says otherwise. */
  List<Ordering> bindOrdering(List<SqlNode> terms, Function<SqlNode, Expression> termBinder) {
    List<Ordering> ordering = new ArrayList<>();
    for (SqlNode term : terms) {
      boolean hasNullOrder =
          term.getKind() == SqlKind.NULLS_FIRST || term.getKind() == SqlKind.NULLS_LAST;
      SqlNode directedTerm = hasNullOrder ? ((SqlCall) term).operand(0) : term;
      boolean descending = directedTerm.getKind() == SqlKind.DESCENDING;
      ordering.add(
          new Ordering(
              JsonOperands.requireComparable(
                  termBinder.apply(
                      descending ? ((SqlCall) directedTerm).operand(0) : directedTerm)),
              descending,
              hasNullOrder ? term.getKind() == SqlKind.NULLS_FIRST : descending));
    }

    return ordering;
  }

  private Expression bindIdentifier(SqlIdentifier identifier) {
    if (identifier.isStar()) {
      throw BindErrors.createUnsupportedError(identifier, "* in an expression");
    }
    return FunctionBinder.isNiladicFunction(identifier, scope)
        ? new FunctionBinder(this).bindScalarFunction(identifier.getSimple(), List.of(), identifier)
        : scope.resolveColumn(identifier);
  }

  private Expression bindLiteral(SqlLiteral literal) {
    if (literal instanceof SqlNumericLiteral number) {
      BigDecimal value = number.getValueAs(BigDecimal.class);
      int bitLength = number.isExact() ? value.toBigInteger().bitLength() : Integer.MAX_VALUE;
      if (bitLength < Long.SIZE) {
        return new Literal(
            value.longValueExact(), bitLength < Integer.SIZE ? DataType.INTEGER : DataType.BIGINT);
      }
      BigDecimal decimal = value.setScale(Math.max(0, value.scale()), RoundingMode.UNNECESSARY);
      int precision = Math.max(decimal.precision(), decimal.scale());
      return precision > DataType.MAX_DECIMAL_PRECISION
          ? new Literal(decimal, DataType.NUMERIC)
          : new Literal(
              decimal.unscaledValue().longValueExact(),
              DataType.createDecimal(precision, decimal.scale()));
    }
    if (literal.getValue() instanceof Boolean value) {
      return value ? Predicates.TRUE : Predicates.FALSE;
    }
    return getCoercion()
        .createUntypedLiteral(literal.getValue() == null ? null : literal.getValueAs(String.class));
  }

  private Expression bindCase(SqlCase node) {
    Expression operand =
        node.getValueOperand() == null
            ? null
            : PredicateBinder.requireStable(bindExpression(node.getValueOperand()));
    List<Expression> conditions =
        node.getWhenOperands().stream()
            .map(
                when ->
                    operand == null
                        ? bindCondition(when, "CASE/WHEN")
                        : getCoercion().createCall("=", operand, bindExpression(when)))
            .toList();
    List<Expression> results = new ArrayList<>(bindExpressions(node.getThenOperands()));
    results.add(
        node.getElseOperand() == null
            ? getCoercion().createUntypedLiteral(null)
            : bindExpression(node.getElseOperand()));
    results = getCoercion().unifyTypes(new ObjectIdentifiers(this).resolveQuotedNames(results));
    List<Expression> arguments = new ArrayList<>();
    for (int index = 0; index < conditions.size(); index++) {
      arguments.add(conditions.get(index));
      arguments.add(results.get(index));
    }
    arguments.add(results.getLast());
    return ScalarExpressions.checkSize(getCoercion().createCall("case", arguments));
  }

  private Expression bindCall(SqlCall call) {
    SqlOperator operator = call.getOperator();
    if (operator.equals(PostgresOperators.CAST)) {
      return new CastBinder(this).bindCast(call);
    }
    if (operator instanceof SqlUnresolvedFunction) {
      return new FunctionBinder(this).bindFunction(call);
    }
    PredicateBinder predicates = new PredicateBinder(this);
    return switch (call.getKind()) {
      case OVER, FILTER, WITHIN_GROUP -> new FunctionBinder(this).bindFunction(call);
      case AND, OR -> bindConnective(call);
      case NOT -> BoundExpressions.createNot(bindCondition(call.operand(0), "NOT"));
      case EQUALS, NOT_EQUALS, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
          predicates.bindComparison(call);
      case IS_DISTINCT_FROM -> bindOperator("is_distinct_from", call);
      case IS_NOT_DISTINCT_FROM ->
          BoundExpressions.createNot(bindOperator("is_distinct_from", call));
      case IS_NULL, IS_UNKNOWN -> bindOperator("is_null", call);
      case IS_NOT_NULL -> BoundExpressions.createNot(bindOperator("is_null", call));
      case IS_TRUE, IS_FALSE -> bindOperator(call.getKind().lowerName, call);
      case IS_NOT_TRUE, IS_NOT_FALSE ->
          BoundExpressions.createNot(
              bindOperator(call.getKind().lowerName.replace("not_", ""), call));
      case BETWEEN -> predicates.bindBetween(call);
      case IN -> predicates.bindIn(call);
      case NOT_IN -> BoundExpressions.createNot(predicates.bindIn(call));
      case SOME, ALL -> predicates.bindQuantifiedComparison(call);
      case LIKE, SIMILAR -> predicates.bindPatternMatch(call);
      case EXISTS -> new SubqueryBinder(this).bindExists(call.operand(0));
      case PLUS, MINUS, TIMES, DIVIDE, MOD -> bindOperator(operator.getName(), call);
      case MINUS_PREFIX -> bindOperator("negate", call);
      case PLUS_PREFIX ->
          BoundExpressions.createIdentity(getCoercion(), "+", bindExpression(call.operand(0)));
      case ITEM -> bindSubscript(call);
      case ARRAY_VALUE_CONSTRUCTOR ->
          call.operandCount() == 0
              ? getCoercion().createUntypedLiteral("{}")
              : bindOperator("array", call);
      case ARRAY_QUERY_CONSTRUCTOR -> new SubqueryBinder(this).bindArray(call.operand(0));
      case DOT -> bindFieldSelection(call);
      case OTHER -> bindNamedOperator(call);
      default ->
          throw BindErrors.createUnsupportedError(
              call,
              call.getKind() == SqlKind.ROW
                  ? "a row value outside a comparison"
                  : operator.getName());
    };
  }

  /** These columns have PostgreSQL's type {@code name}, whose characters have subscripts from 0. */
  private static boolean isCatalogName(SqlNode node) {
    return node instanceof SqlIdentifier identifier
        && identifier.names.getLast().matches("(att|nsp|rel|rol|typ)name");
  }

  private Expression bindSubscript(SqlCall call) {

    List<SqlNode> indexes =
        call.operand(1) instanceof SqlCall range && range.getOperator().getName().equals(":")
            ? range.getOperandList()
            : List.of(call.<SqlNode>operand(1));
    List<Expression> arguments = new ArrayList<>(List.of(bindExpression(call.operand(0))));

    DataType type = arguments.getFirst().type();
    if (call.operand(0).getKind() == SqlKind.ITEM
        && type.elementType() == null
        && !type.equals(DataType.JSONB)
        && !type.equals(DataType.MAP)) {
      throw BindErrors.createUnsupportedError(call, "a subscript of several dimensions");
    }
    for (Expression index : bindExpressions(indexes)) {
      arguments.add(
          TypeRules.isNumber(index.type())
              ? getCoercion().castExpression(index, DataType.INTEGER)
              : index);
    }
    if (indexes.size() == 1 && type.equals(DataType.VARCHAR) && isCatalogName(call.operand(0))) {
      Expression one = new Expression.Literal(1L, DataType.INTEGER);
      return getCoercion()
          .createCall(
              "substr",
              arguments.getFirst(),
              getCoercion().createCall("+", arguments.getLast(), one),
              one);
    }
    return getCoercion().createCall(indexes.size() == 1 ? "element_at" : "array_slice", arguments);
  }

  private Expression bindNamedOperator(SqlCall call) {
    return switch (call.getOperator().getName()) {
      case "~", "~*", "!~", "!~*", "~~", "~~*", "!~~", "!~~*" ->
          new PredicateBinder(this).bindPatternMatch(call);
      case "^@" -> throw BindErrors.createUnsupportedError(call, "the operator ^@");
      case "=>" -> throw BindErrors.createUnsupportedError(call, "a named argument");
      case "->", "->>" ->
          JsonOperands.bindArrow(
              getCoercion(), call.getOperator().getName(), bindExpressions(call.getOperandList()));
      case PostgresOperators.COLLATE -> bindCollation(call);
      case PostgresOperators.AT_TIME_ZONE ->
          new TemporalBinder(this)
              .bindTimeZone(bindExpression(call.operand(0)), bindExpression(call.operand(1)));
      default -> bindOperator(call.getOperator().getName(), call);
    };
  }

  /** Every supported collation compares by code point. */
  private Expression bindCollation(SqlCall call) {
    Expression value = bindExpression(call.operand(0));
    if (!Objects.requireNonNullElse(value.type().elementType(), value.type())
        .equals(DataType.VARCHAR)) {
      throw BindErrors.createError(
          ErrorCode.DATATYPE_MISMATCH,
          call,
          "collations are not supported by type " + value.type());
    }
    return BoundExpressions.createIdentity(
        getCoercion(), "collate " + call.<SqlIdentifier>operand(1).getSimple(), value);
  }

  /**
   * There are no composite values, but drivers select fields in queries over empty catalog tables,
   * and those of {@code _pg_expandarray}, which returns an array of {@code x} and {@code n}.
   */
  private Expression bindFieldSelection(SqlCall call) {
    Expression value = bindExpression(call.operand(0));
    if (deferred.isInputEmpty()
        || ExpressionSimplifier.simplifyExpression(value) instanceof Literal literal
            && literal.value() == null) {
      return new Literal(null, DataType.INTEGER);
    }
    int fieldIndex = List.of("x", "n").indexOf(call.<SqlIdentifier>operand(1).names.getLast());
    if (fieldIndex >= 0 && value.type().equals(DataType.createArray(DataType.INTEGER))) {
      return getCoercion()
          .createCall("element_at", value, new Literal(fieldIndex + 1L, DataType.INTEGER));
    }
    throw BindErrors.createUnsupportedError(call, "field selection");
  }

  private Expression bindOperator(String function, SqlCall call) {
    return new ObjectIdentifiers(this).createCall(function, bindExpressions(call.getOperandList()));
  }

  /** Walks a left-deep chain iteratively, because generated queries have thousands of terms. */
  private Expression bindConnective(SqlCall call) {
    Deque<SqlNode> terms = new ArrayDeque<>();
    SqlNode rest = call;
    for (; rest.getKind() == call.getKind(); rest = ((SqlCall) rest).operand(0)) {
      terms.addFirst(((SqlCall) rest).operand(1));
    }
    terms.addFirst(rest);
    List<Expression> operands =
        terms.stream().map(term -> bindCondition(term, call.getKind().name())).toList();
    return call.getKind() == SqlKind.AND
        ? BoundExpressions.createAnd(operands)
        : BoundExpressions.createOr(operands);
  }
}
