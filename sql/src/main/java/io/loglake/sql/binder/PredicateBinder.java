package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.plan.DeclaredTypes;
import io.loglake.sql.plan.Predicates;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;
import org.jspecify.annotations.Nullable;

/** Binds comparisons, BETWEEN, IN, ANY, ALL and pattern matches. */
final class PredicateBinder {
  private final ExpressionBinder expressions;
  private final TypeCoercion coercion;

  PredicateBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
    coercion = expressions.getCoercion();
  }

  Expression bindComparison(SqlCall call) {
    return compareRows(
        call.getOperator().getName(), bindRow(call.operand(0)), bindRow(call.operand(1)));
  }

  Expression bindBetween(SqlCall call) {
    SqlBetweenOperator operator = (SqlBetweenOperator) call.getOperator();
    List<Expression> operands = expressions.bindExpressions(call.getOperandList());

    Expression value = requireStable(operands.getFirst());
    Expression predicate = createRange(value, operands.get(1), operands.get(2));
    if (operator.flag == SqlBetweenOperator.Flag.SYMMETRIC) {
      predicate =
          BoundExpressions.createOr(
              List.of(predicate, createRange(value, operands.get(2), operands.get(1))));
    }
    return ScalarExpressions.checkSize(
        operator.isNegated() ? BoundExpressions.createNot(predicate) : predicate);
  }

  private Expression createRange(Expression value, Expression lowerBound, Expression upperBound) {
    return BoundExpressions.createAnd(
        List.of(
            coercion.createCall(">=", value, lowerBound),
            coercion.createCall("<=", value, upperBound)));
  }

  Expression bindIn(SqlCall call) {
    List<Expression> row = bindRow(call.operand(0));

    if (!(call.operand(1) instanceof SqlNodeList candidates)) {
      return new SubqueryBinder(expressions).bindAny("=", row, call.operand(1));
    }
    return row.size() == 1
        ? bindInList(row.getFirst(), bindCandidates(row.getFirst(), candidates))
        : ScalarExpressions.checkSize(
            BoundExpressions.createOr(
                candidates.stream()
                    .map(candidate -> compareRows("=", row, bindRow(candidate)))
                    .toList()));
  }

  /** PostgreSQL compares a single candidate by the operator of {@code oid}, which reads no name. */
  private List<Expression> bindCandidates(Expression value, SqlNodeList nodes) {
    List<Expression> candidates = expressions.bindExpressions(nodes);
    if (!value.type().isOidAlias() || candidates.size() == 1) {
      return candidates;
    }
    return new ObjectIdentifiers(expressions)
        .resolveQuotedNames(Stream.concat(Stream.of(value), candidates.stream()).toList())
        .subList(1, candidates.size() + 1);
  }

  /** PostgreSQL rounds some candidates to real, depending on which of them read columns. */
  private Expression bindInList(Expression value, List<Expression> candidates) {
    DeclaredTypeRules rules = expressions.getTypeRules();
    if (candidates.size() > 1
        && !rules.isDoublePrecision(value)
        && !candidates.stream()
            .allMatch(
                candidate ->
                    coercion.getDeclaredTypes().hasType(candidate, DeclaredTypes.Type.REAL))) {
      rules.rejectType(
          Stream.concat(Stream.of(value), candidates.stream()).toList(),
          DeclaredTypes.Type.REAL,
          "an IN list of mixed types");
    }
    Map<Boolean, List<Expression>> byConstancy =
        candidates.stream()
            .collect(
                Collectors.partitioningBy(
                    candidate ->
                        candidate instanceof Literal
                            || !expressions
                                .scope()
                                .hasAnyLocalColumn(
                                    expressions
                                        .deferred()
                                        .findOperandColumns(List.of(candidate)))));
    List<Expression> variables = Objects.requireNonNull(byConstancy.get(false));
    // As in PostgreSQL, only the candidates without columns are converted to a common type.
    if (candidates.size() > 1
        && variables.stream().anyMatch(variable -> !variable.type().equals(value.type()))) {
      requireStable(value);
      return ScalarExpressions.checkSize(
          BoundExpressions.createOr(
              Stream.concat(
                      Stream.of(createIn(value, Objects.requireNonNull(byConstancy.get(true)))),
                      variables.stream().map(variable -> createIn(value, List.of(variable))))
                  .toList()));
    }
    return createIn(value, candidates);
  }

  private Expression createIn(Expression value, List<Expression> candidates) {
    if (candidates.isEmpty()) {
      return Predicates.FALSE;
    }
    if (candidates.size() > 1
        && ScalarExpressions.isVolatile(value)
        && !ExpressionSimplifier.simplifyAll(candidates).stream()
            .allMatch(Literal.class::isInstance)) {
      requireStable(value);
    }
    return coercion.createCall(
        candidates.size() == 1 ? "=" : "in",
        Stream.concat(Stream.of(value), candidates.stream()).toList());
  }

  /** {@code x op ALL (...)} is {@code NOT x negated_op ANY (...)}. */
  Expression bindQuantifiedComparison(SqlCall call) {
    boolean isAll = call.getKind() == SqlKind.ALL;
    String writtenOperator = ((SqlQuantifyOperator) call.getOperator()).comparisonKind.sql;
    String operator =
        isAll
            ? Predicates.NEGATED_COMPARISONS.getOrDefault(writtenOperator, writtenOperator)
            : writtenOperator;
    List<Expression> row = bindRow(call.operand(0));
    Expression any;
    if (!(call.operand(1) instanceof SqlNodeList list)) {
      any = new SubqueryBinder(expressions).bindAny(operator, row, call.operand(1));
    } else if (list.size() == 1 && row.size() == 1) {
      any = bindArrayComparison(operator, row.getFirst(), list.get(0));
    } else {
      throw BindErrors.createError(
          ErrorCode.SYNTAX_ERROR, list, "syntax error: ANY and ALL take one array or one subquery");
    }
    return isAll ? BoundExpressions.createNot(any) : any;
  }

  private Expression bindArrayComparison(String operator, Expression value, SqlNode arrayNode) {
    Expression array = bindArray(arrayNode, value, operator.equals("="));
    List<Expression> elements = listElements(array);
    // The array as a whole may be a group key.
    boolean keepsArray =
        operator.equals("=")
            && !ScalarExpressions.findColumns(List.of(array)).isEmpty()
            && Stream.of(array, value)
                .allMatch(
                    operand ->
                        coercion.getDeclaredTypes().hasType(operand, DeclaredTypes.Type.OTHER));
    if (elements == null || keepsArray) {
      if (!operator.equals("=")) {
        throw BindErrors.createUnsupportedError(
            arrayNode, "this comparison with the elements of an array column");
      }
      return coercion.createCall("array_contains", array, value);
    }
    return operator.equals("=")
        ? createIn(value, elements)
        : ScalarExpressions.checkSize(
            BoundExpressions.createArrayComparison(
                BoundExpressions.createOr(
                    elements.stream()
                        .map(
                            element -> coercion.createCall(operator, requireStable(value), element))
                        .toList())));
  }

  /**
   * The elements of an untyped array get the type of {@code value}. If {@code ignoresOrder}, JSON
   * numbers can become text.
   */
  private Expression bindArray(SqlNode node, Expression value, boolean ignoresOrder) {
    Expression operand = expressions.bindExpression(node);
    if (ignoresOrder && !coercion.isUntyped(value) && value.type().equals(DataType.VARCHAR)) {
      operand = coercion.quoteJsonNumber(operand);
    }
    if (coercion.isUntyped(operand)) {
      expressions
          .getTypeRules()
          .rejectType(
              List.of(value), DeclaredTypes.Type.REAL, "a comparison with an untyped array");
    }
    DataType defaultElementType = value.type();
    Expression array =
        coercion.assignType(
            operand,
            DataType.createArray(
                defaultElementType.kind() == TypeKind.DECIMAL
                    ? DataType.NUMERIC
                    : defaultElementType));
    if (array.type().kind() != TypeKind.ARRAY) {
      throw BindErrors.createError(
          ErrorCode.DATATYPE_MISMATCH, node, "ANY and ALL require an array on the right side");
    }
    return array;
  }

  /**
   * Returns the elements of a constant array or of an array constructor, or null. A NULL array
   * compares like one NULL element.
   */
  private @Nullable List<Expression> listElements(Expression array) {
    DataType elementType = Objects.requireNonNull(array.type().elementType());
    List<Expression> elements;
    if (ScalarExpressions.isCall(array, "array")) {
      elements = ((Call) array).arguments();
    } else if (ExpressionSimplifier.simplifyExpression(array) instanceof Literal literal) {
      elements =
          literal.value() instanceof List<?> values
              ? values.stream().<Expression>map(value -> new Literal(value, elementType)).toList()
              : List.of(new Literal(null, elementType));
    } else {
      return null;
    }
    // A smallint compares as an integer, so psycopg's long lists need no type for each element.
    DeclaredTypes types = coercion.getDeclaredTypes();
    return types.getType(array).isSmallint()
        ? elements
        : elements.stream().map(element -> types.inheritType(element, array)).toList();
  }

  Expression bindPatternMatch(SqlCall call) {
    String name = call.getOperator().getName().toLowerCase(Locale.ROOT);
    boolean isNegated = name.startsWith("not ") || name.startsWith("!");
    String positiveName = name.replace("not ", "").replace("!", "");
    String function =
        switch (positiveName) {
          case "~~" -> "like";
          case "~~*" -> "ilike";
          case "similar to" -> "similar_to";
          default -> positiveName;
        };
    UnaryOperator<Expression> applyNegation =
        match -> isNegated ? BoundExpressions.createNot(match) : match;
    if (call.operand(1) instanceof SqlCall quantifier
        && quantifier.getOperator() instanceof SqlUnresolvedFunction
        && quantifier.operandCount() == 1
        && Set.of("any", "some", "all").contains(FunctionBinder.getFunctionName(quantifier))) {
      Expression value = requireStable(expressions.bindExpression(call.operand(0)));
      List<Expression> patterns =
          listElements(bindArray(quantifier.operand(0), new Literal(null, DataType.VARCHAR), true));
      if (patterns == null) {
        throw BindErrors.createUnsupportedError(
            quantifier, "matching the patterns of an array column");
      }
      List<Expression> matches =
          patterns.stream()
              .map(pattern -> applyNegation.apply(coercion.createCall(function, value, pattern)))
              .toList();
      return ScalarExpressions.checkSize(
          BoundExpressions.createArrayComparison(
              FunctionBinder.getFunctionName(quantifier).equals("all")
                  ? BoundExpressions.createAnd(matches)
                  : BoundExpressions.createOr(matches)));
    }
    return applyNegation.apply(
        coercion.createCall(function, expressions.bindExpressions(call.getOperandList())));
  }

  /**
   * Compares two rows, or two scalars as rows of one field. Ordering comparisons are lexicographic.
   */
  Expression compareRows(
      String operator, List<? extends Expression> left, List<? extends Expression> right) {
    if (left.size() != right.size()) {
      throw new LogLakeException(
          ErrorCode.SYNTAX_ERROR,
          "unequal number of entries in row expressions: %d and %d"
              .formatted(left.size(), right.size()));
    }
    if (left.size() == 1) {
      return coercion.createCall(operator, left.getFirst(), right.getFirst());
    }
    if (left.size() > 100) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED, "row expressions can have at most 100 entries");
    }
    Expression firstEquals =
        coercion.createCall("=", requireStable(left.getFirst()), requireStable(right.getFirst()));
    Expression rest =
        compareRows(operator, left.subList(1, left.size()), right.subList(1, right.size()));
    return ScalarExpressions.checkSize(
        switch (operator) {
          case "=" -> BoundExpressions.createAnd(List.of(firstEquals, rest));
          case "<>" ->
              BoundExpressions.createOr(List.of(BoundExpressions.createNot(firstEquals), rest));
          default ->
              BoundExpressions.createRowComparison(
                  BoundExpressions.createOr(
                      List.of(
                          coercion.createCall(
                              operator.substring(0, 1), left.getFirst(), right.getFirst()),
                          BoundExpressions.createAnd(List.of(firstEquals, rest)))));
        });
  }

  private List<Expression> bindRow(SqlNode node) {
    return expressions.bindExpressions(
        node.getKind() == SqlKind.ROW ? ((SqlCall) node).getOperandList() : List.of(node));
  }

  /** Checks an operand that the rewrite evaluates more than once. */
  static Expression requireStable(Expression operand) {
    if (ScalarExpressions.isVolatile(operand)) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "a volatile operand is not supported here; compute it in a subquery");
    }
    return operand;
  }
}
